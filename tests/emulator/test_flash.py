import errno
import os
from random import Random

import pytest

from meshjoin.emulator.flash import Chip, PowerCut

SIZE_BYTES = 64


@pytest.fixture(params=["memory", "file"])
def chip(request, tmp_path):
    in_file = request.param == "file"
    return Chip.in_file(tmp_path / "1.flash", SIZE_BYTES) if in_file else Chip.in_memory(SIZE_BYTES)


def save(chip, at_s, offset, data):
    chip.now_ms = at_s * 1000
    chip.write(offset, data)
    chip.sync()


def test_unsynced_bytes_can_be_read_until_the_power_is_cut(chip):
    save(chip, 0, 0, b"abcd")
    chip.write(2, b"XYZ")
    assert chip.read(1, 3) + chip.read(4, 2) == b"bXYZ\0"
    chip.cut_power()
    assert chip.read(0, 6) == b"abcd\0\0"


def test_a_torn_write_keeps_a_prefix_and_one_byte_of_anything():
    kept = set()
    for seed in range(40):
        chip = Chip.in_memory(SIZE_BYTES)
        chip.fail_during_next_sync(Random(seed))
        with pytest.raises(PowerCut):
            save(chip, 0, 0, b"abcd")
        kept.add(chip.read(0, 8).rstrip(b"\0")[:-1])
    assert kept == {b"", b"a", b"ab", b"abc"}


def test_a_rollback_restores_what_was_there_ten_minutes_before(chip):
    for at_s, data in [(100, b"old"), (700, b"kept"), (701, b"lost!"), (1250, b"gone")]:
        save(chip, at_s, 0, data)
    chip.roll_back(1_300_000, 600_000)
    assert chip.read(0, 5) == b"kept\0"


def test_a_rollback_reaches_back_past_a_wipe(chip):
    save(chip, 0, 60, b"last")
    chip.wipe(500_000)
    assert chip.read(0, SIZE_BYTES) == bytes(SIZE_BYTES)
    chip.roll_back(700_000, 600_000)
    assert chip.read(60, 4) == b"last"


def test_another_process_finds_the_synced_bytes_and_can_roll_them_back(tmp_path):
    first = Chip.in_file(tmp_path / "1.flash", SIZE_BYTES)
    save(first, 0, 0, b"a")
    save(first, 650, 1, b"b")
    first.write(2, b"c")
    second = Chip.in_file(tmp_path / "1.flash", SIZE_BYTES)
    assert second.read(0, 3) == b"ab\0"
    second.roll_back(700_000, 600_000)
    assert second.read(0, 3) == b"a\0\0"


def test_nothing_is_written_past_the_end(chip):
    with pytest.raises(ValueError, match="outside"):
        chip.write(SIZE_BYTES - 1, b"ab")


def test_what_a_write_replaces_is_safe_on_the_disk_before_it_is_replaced(tmp_path, monkeypatch):
    chip, synced = Chip.in_file(tmp_path / "1.flash", SIZE_BYTES), []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append((os.fstat(file).st_ino, on_chip())))

    def on_chip():
        return (tmp_path / "1.flash").read_bytes()[:3]

    save(chip, 1, 0, b"new")
    for name in ("1.undo", "1.undo/0"):
        assert ((tmp_path / name).stat().st_ino, bytes(3)) in synced


@pytest.mark.parametrize("torn", [bytes(7), bytes(23), b"\1" * 20])
def test_a_history_that_a_power_cut_has_torn_can_be_added_to(tmp_path, torn):
    save(Chip.in_file(tmp_path / "1.flash", SIZE_BYTES), 1, 0, b"old")
    with (tmp_path / "1.undo" / "0").open("ab") as history:
        history.write(torn)
    save(chip := Chip.in_file(tmp_path / "1.flash", SIZE_BYTES), 20, 0, b"new")
    chip.roll_back(30_000, 15_000)
    assert chip.read(0, 3) == b"old"


@pytest.mark.parametrize("failing", range(3))
def test_a_sync_that_fails_is_waited_out_and_is_no_fault_of_the_program(tmp_path, monkeypatch, failing):
    chip, syncs = Chip.in_file(path := tmp_path / "1.flash", SIZE_BYTES), iter(range(100))

    def fsync(_):
        if next(syncs) == failing:
            path.write_bytes(bytes(SIZE_BYTES))  # the pages are dropped
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "fsync", fsync)
    save(chip, 1, 0, b"new")
    assert path.read_bytes()[:3] == b"new"


def test_a_draft_that_a_kill_left_in_the_history_is_no_part_of_it(tmp_path):
    save(Chip.in_file(tmp_path / "1.flash", SIZE_BYTES), 1, 0, b"old")
    (tmp_path / "1.undo" / "0.new").write_bytes((tmp_path / "1.undo" / "0").read_bytes())
    save(chip := Chip.in_file(tmp_path / "1.flash", SIZE_BYTES), 2, 0, b"new")
    assert chip.read(0, 3) == b"new"
