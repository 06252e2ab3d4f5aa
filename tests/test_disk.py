import os

import pytest

from meshjoin import disk
from meshjoin.serve.access import Access
from tests.support.disk import files_limited_to


@pytest.mark.parametrize("write", [disk.append, disk.put])
def test_a_write_that_does_not_fit_changes_nothing(tmp_path, write):
    (path := tmp_path / "file").write_bytes(b"old")
    with files_limited_to(5):
        had_room = disk.if_there_is_room(lambda: write(path, b"much longer"))
    assert (had_room, [each.read_bytes() for each in tmp_path.iterdir()]) == (False, [b"old"])


def test_the_tokens_are_synced_even_if_an_earlier_try_has_left_its_draft(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    (tmp_path / "api.json.new").touch()
    Access.new("127.0.0.1", 1).save(tmp_path)
    assert synced == [(tmp_path / "api.json").stat().st_ino, tmp_path.stat().st_ino]
    assert (tmp_path / "api.json").stat().st_mode & 0o777 == 0o600


def test_a_slow_writer_gives_the_name_to_its_own_draft_and_clears_away_only_a_dead_one(tmp_path):
    def cut_short():
        yield b"half of the second"
        raise ConnectionError

    def slow():
        yield b"all" * 10_000
        with pytest.raises(ConnectionError):
            disk.put(path, cut_short())
        yield b" of the first"

    (tmp_path / "out.csv.0123456789abcdef.new").write_text("left by a kill")
    disk.put(path := tmp_path / "out.csv", slow())
    assert path.read_bytes() == b"all" * 10_000 + b" of the first" and list(tmp_path.iterdir()) == [path]
