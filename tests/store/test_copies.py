"""Either copy of the store rebuilds the other, whatever has become of it, and nothing is lost."""

import multiprocessing
import os
import shutil
import signal
import sqlite3
import threading
from contextlib import closing
from itertools import count
from pathlib import Path
from random import Random

import numpy as np
import pytest

from meshjoin.base.results.published import Published
from meshjoin.store import log, open_copy, paths, recovery, scrubber
from meshjoin.store.copies import Copies
from meshjoin.store.entries import pack, unpack
from meshjoin.store.errors import DamagedStore, StoreError, StoreInUse, UnreadableStore
from meshjoin.store.file import _head_of, connect_to_read, require_whole_pages
from meshjoin.store.reader import Reader
from meshjoin.store.recovery import place_log
from meshjoin.store.snapshot import Snapshot
from meshjoin.store.store import Store
from meshjoin.store.watch import Watch
from tests.support.copies import COPIES, LOSSES, garble, keep_a_copy, run, whole
from tests.support.disk import Disk
from tests.support.mesh import deployment_of
from tests.support.served import eventually
from tests.support.stores import damage, publish

KEY = b"key"
DEPLOYMENT = deployment_of("base", "rain")
each_copy = pytest.mark.parametrize("copy", COPIES)
each_loss = pytest.mark.parametrize("loss", LOSSES)


@pytest.fixture
def path(tmp_path):
    (tmp_path / "run").mkdir()
    return tmp_path / "run" / "base.sqlite"


@pytest.fixture(autouse=True)
def short_tail(monkeypatch):
    """So that a few commits are enough for the log to trim itself, and for checkpoints."""
    monkeypatch.setattr(log, "MOST_ENTRIES", 8)
    monkeypatch.setattr("meshjoin.store.copies.CHECKPOINT_COMMITS", 7)


def opened(path):
    return closing(Store(path, True, 0, KEY))


def work(store, commits):
    for _ in range(commits):
        with store.transaction(1000 * (window := store.last_report)):
            publish(store, window)
            store.add_readings(np.array([[1, window, 85]] * 50, np.int64))
            store.add_evidence([(window, Random(window).randbytes(3000))], floor_ms=window - 5)
            store.put_state("shelf", window)


def contents(path):
    """But for the notice of a rebuild, and the commit that saves it."""
    with closing(connect_to_read(path)) as db:
        require_whole_pages(db)
        tables = "reports", "readings", "evidence", "totals", "newest", "clock"
        return [db.execute(f"SELECT rowid, * FROM {table}").fetchall() for table in tables]


@pytest.fixture(scope="module")
def undisturbed(tmp_path_factory):
    with opened(path := tmp_path_factory.mktemp("undisturbed") / "base.sqlite") as store:
        work(store, 40)
    return contents(path)


def assert_each_copy_is_enough(path, expected):
    for find in COPIES.values():
        run("rm", "-f", *whole(find(path)))
        with opened(path):
            assert contents(path) == expected


def work_past_an_old_copy(store, path, age=20):
    work(store, 30 - age)
    old = keep_a_copy(path, path.parent.parent / "old")
    work(store, age)
    return old


@each_copy
@each_loss
def test_a_copy_that_is_lost_under_the_running_base_is_rebuilt(path, undisturbed, copy, loss):
    with opened(path) as store:
        LOSSES[loss](lost := COPIES[copy](path), work_past_an_old_copy(store, lost), 1)
        work(store, 10)
        assert contents(path) == undisturbed
        [notice] = store.notices()
        assert notice.text.startswith(f"{lost.name} was") and "has been rebuilt" in notice.text
    assert_each_copy_is_enough(path, undisturbed)


@each_copy
@each_loss
@pytest.mark.parametrize("age", [2, 20], ids=["in the tail", "before it"])
@pytest.mark.parametrize("is_killed", [False, True], ids=["stopped", "killed"])
def test_so_is_one_that_is_lost_while_it_is_down(path, tmp_path, undisturbed, copy, loss, age, is_killed):
    with opened(path) as store:
        old = work_past_an_old_copy(store, COPIES[copy](path), age)
        run("cp", "-a", path.parent, tmp_path / "killed")
    path = tmp_path / "killed" / path.name if is_killed else path
    LOSSES[loss](COPIES[copy](path), old, 1)
    with opened(path) as store:
        work(store, 10)
    assert contents(path) == undisturbed
    assert_each_copy_is_enough(path, undisturbed)


@each_loss
def test_a_reader_is_never_shown_a_lost_store_though_the_base_is_idle(path, loss):
    with closing(Store(path, False, 0)) as store:
        old, archive = work_past_an_old_copy(store, path), Published(path, DEPLOYMENT)
        reports = archive.reports()
        LOSSES[loss](path, old, 1)
        assert archive.report(30) == reports[-1] and archive.reports() == reports


def test_nor_are_many_readers_while_it_commits_and_loses_one_copy_after_another(path):
    archive, stop, wrong = Published(path, DEPLOYMENT), threading.Event(), []

    def read():
        try:
            while not stop.is_set():
                least, numbers = confirmed, [report.report for report in archive.reports()]
                assert len(numbers) >= least and numbers == list(range(1, len(numbers) + 1))
        except Exception as error:
            wrong.append(error)

    with opened(path) as store:
        olds = {name: keep_a_copy(find(path), path.parent.parent / name) for name, find in COPIES.items()}
        confirmed, readers = 0, [threading.Thread(target=read) for _ in range(3)]
        for reader in readers:
            reader.start()
        try:
            for seed, lose in enumerate(LOSSES.values()):
                for name, find in COPIES.items():
                    lose(find(path), olds[name], seed)
                    work(store, 3)
                    confirmed += 3
        finally:
            stop.set()
            for reader in readers:
                reader.join()
    assert wrong == [] and len(archive.reports()) == confirmed


@each_copy
def test_a_loss_in_the_midst_of_a_transaction_does_not_fail_it(path, undisturbed, copy):
    with opened(path) as store:
        work(store, 30)
        with store.transaction(39_000):
            work(store, 5)
            run("rm", *whole(COPIES[copy](path)))
            work(store, 5)
    assert_each_copy_is_enough(path, undisturbed)


@each_copy
def test_no_commit_goes_on_top_of_a_restore_that_the_watch_has_missed(path, undisturbed, monkeypatch, copy):
    """As it does one that comes while the base writes."""
    monkeypatch.setattr(Watch, "is_disturbed", lambda _: False)
    with opened(path) as store:
        old = work_past_an_old_copy(store, COPIES[copy](path), age=2)
        LOSSES["an old copy restored into it"](COPIES[copy](path), old, 1)
        work(store, 10)
        assert contents(path) == undisturbed and store.notices()
    assert_each_copy_is_enough(path, undisturbed)


def test_a_long_read_goes_on_where_a_loss_interrupted_it(path):
    with opened(path) as store:
        work(store, 40)
        first = next(chunks := store.readings_since(0, 1))
        LOSSES["pages garbled"](path, None, 1)
        assert [rows[0, 1] for rows in (first, *chunks)] == list(range(40))


def test_even_both_may_be_deleted_under_the_running_base(path, undisturbed):
    with opened(path) as store:
        work(store, 30)
        run("rm", *whole(path), *whole(paths.log_of(path)))
        work(store, 10)
    assert_each_copy_is_enough(path, undisturbed)


@each_copy
def test_damage_that_leaves_no_trace_is_found_before_the_other_copy_is_needed(path, monkeypatch, copy):
    monkeypatch.setattr(scrubber, "LEAST_REST_S", 0.1)
    monkeypatch.setattr(scrubber, "REST", 1)
    with opened(path) as store:
        work(store, 40)
    with opened(path) as store:
        expected = contents(path)
        garble(COPIES[copy](path), 1, spots=200, length=1, is_silent=True)
        eventually(lambda: store._copies.news)
    assert_each_copy_is_enough(path, expected)


@each_copy
@pytest.mark.parametrize("is_read_at_the_start", [True, False], ids=["small", "large"])
def test_no_flipped_bit_of_either_file_is_believed(path, tmp_path, monkeypatch, copy, is_read_at_the_start):
    with opened(path) as store:
        work(store, 12)
    if not is_read_at_the_start:
        monkeypatch.setattr("meshjoin.store.copies.QUICKLY_READ_BYTES", 0)
    monkeypatch.setattr("meshjoin.disk.sync", lambda *_: None)
    expected, dice, files = contents(path), Random(1), [find(path) for find in COPIES.values()]
    whole_files = {file: file.read_bytes() for file in files}
    data = whole_files[harmed := COPIES[copy](path)]
    used = [at for at, byte in enumerate(data) if byte]
    for at in (*range(16, 100, 3), *dice.sample(used[:3000], 25), *dice.sample(used, 50)):
        for file in files:
            paths.remove(file)
            file.write_bytes(whole_files[file])
        harmed.write_bytes(data[:at] + bytes([data[at] ^ 1 << dice.randrange(8)]) + data[at + 1 :])
        with opened(path) as store:
            store.scrub()
            assert store.state("shelf") == 11, at
        paths.remove(files[harmed == path])
        with opened(path):
            assert contents(path) == expected, at


@pytest.mark.parametrize(
    "flip",
    [
        "reports SET gaps = CAST(gaps AS BLOB)",
        "state SET data = CAST(data AS BLOB) WHERE key = 'shelf'",
        "readings SET data = CAST(data AS TEXT)",
    ],
)
def test_nor_is_the_bit_that_tells_text_from_bytes(path, flip):
    with opened(path) as store:
        work(store, 12)
    expected = contents(path)
    with closing(sqlite3.connect(path)) as db, db:
        db.execute(f"UPDATE {flip}")
    with opened(path) as store:
        store.scrub()
        assert store.state("shelf") == 11
    assert contents(path) == expected


@pytest.mark.parametrize(("table", "last"), [("reports", Store.last_report), ("readings", Store.last_chunk)])
def test_a_start_that_does_not_read_it_all_still_goes_on_from_the_right_number(path, table, last):
    with opened(path) as store:
        work(store, 3)
    damage(path, table, b"\x0d\0\0\0\x03", b"\x0d\0\0\0\x02")  # the page's count of rows
    with closing(Store(path, False, 0)) as store:
        assert last.fget(store) == 3


def open_until_killed(path, step):
    """Just before that change to a folder, or that sync."""
    steps = count(1)

    def counted(call):
        return lambda *args: os.kill(os.getpid(), signal.SIGKILL) if next(steps) == step else call(*args)

    for name in ("unlink", "replace", "fsync"):
        setattr(os, name, counted(getattr(os, name)))
    Store(path, True, 0, KEY).close()


@each_copy
@pytest.mark.parametrize("loss", ["deleted", "an old copy moved over it", "pages garbled"])
def test_a_kill_at_any_step_of_a_rebuild_loses_nothing(path, tmp_path, undisturbed, copy, loss):
    with opened(path) as store:
        old = work_past_an_old_copy(store, COPIES[copy](path))
        work(store, 10)
        run("cp", "-a", path.parent, lost := tmp_path / "lost")
    LOSSES[loss](COPIES[copy](lost / path.name), old, 1)
    for step in count(1):
        shutil.rmtree(path.parent)
        shutil.copytree(lost, path.parent)
        (
            base := multiprocessing.get_context("fork").Process(target=open_until_killed, args=[path, step])
        ).start()
        base.join()
        with opened(path):
            assert contents(path) == undisturbed, step
        if base.exitcode != -signal.SIGKILL:
            break
    assert base.exitcode == 0 and step > 8
    assert_each_copy_is_enough(path, undisturbed)


def test_a_commit_that_reached_only_the_log_is_carried_out(path, undisturbed):
    with opened(path) as store:
        work(store, 39)
        behind = keep_a_copy(path, path.with_name("behind"))
        work(store, 1)
    behind.replace(path)
    with opened(path) as store:
        assert contents(path) == undisturbed and not store.notices()


@each_copy
def test_a_copy_from_before_a_rollback_of_both_does_not_bring_back_what_that_took(path, copy):
    with opened(path) as store:
        work(store, 5)
        backup = keep_a_copy(path, path.with_name("backup"))
        work(store, 20)
        abandoned = keep_a_copy(COPIES[copy](path), path.with_name("abandoned"))
    paths.remove_log(path)
    backup.replace(path)
    Store(path, True, 60_000, KEY).close()
    data = abandoned.read_bytes()
    abandoned.replace(COPIES[copy](path))
    with opened(path) as store:
        assert store.last_report == 5
    assert Path(f"{COPIES[copy](path)}.replaced").read_bytes() == data


@pytest.mark.parametrize(
    "change", ["DELETE FROM commits WHERE number = 2", "UPDATE commits SET data = data || x'00'"]
)
def test_a_log_whose_chain_is_broken_is_not_replayed(path, change):
    with opened(path) as store:
        work(store, 3)
    with closing(sqlite3.connect(paths.log_of(path))) as db, db:
        db.execute(change)
    paths.remove(path)
    with pytest.raises(DamagedStore, match=r"base\.sqlite is missing, and its commit log .* is damaged"):
        opened(path)


def test_if_both_are_damaged_the_base_does_not_start_and_neither_is_changed(path):
    with opened(path) as store:
        work(store, 20)
    files = [find(path) for find in COPIES.values()]
    for file in files:
        LOSSES["pages garbled"](file, None, 1)
    before = [file.read_bytes() for file in files]
    with pytest.raises(DamagedStore, match="put a backup or nothing"):
        opened(path)
    assert [file.read_bytes() for file in files] == before


@each_copy
def test_a_copy_of_another_meshs_store_is_refused(path, tmp_path, copy):
    with closing(Store(other := tmp_path / path.name, True, 0, b"other")) as store:
        work(store, 9)
    with opened(path) as store:
        work(store, 3)
    shutil.copyfile(COPIES[copy](other), COPIES[copy](path))
    with pytest.raises(UnreadableStore, match="of another run"):
        opened(path)


def test_the_log_stays_the_size_of_the_store_however_many_commits_it_has_had(path):
    with closing(Store(path, False, 0)) as store:
        for number in range(300):
            store.put_state("shelf", Random(number).randbytes(20_000))
        assert sum(Path(part).stat().st_size for part in whole(paths.log_of(path))) < 2_000_000


def test_a_commit_that_the_store_has_no_room_for_is_taken_back_from_the_log(path):
    with Disk().mounted() as disk, opened(path) as store:
        store.put_state("shelf", "confirmed")
        disk.fill()
        with pytest.raises(StoreError) as refusal:
            store.put_state("shelf", "refused")
        assert refusal.type is StoreError
    paths.remove(path)
    with opened(path) as store:
        assert store.state("shelf") == "confirmed"


def test_without_room_for_a_rebuild_nothing_is_committed_until_there_is_some(path, undisturbed, monkeypatch):
    with opened(path) as store:
        work(store, 30)
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda _: shutil._ntuple_diskusage(1, 1, 0))
            run("rm", *whole(path))
            with pytest.raises(StoreError, match="No space"):
                work(store, 1)
            assert store.failure and store.state("shelf") == 29
        work(store, 10)
        assert not store.failure
    assert_each_copy_is_enough(path, undisturbed)


def test_a_second_base_cannot_start_on_the_same_store(path):
    with opened(path), pytest.raises(StoreInUse):
        recovery.recover_stopped(path, KEY, True, False)


def test_an_entry_gives_back_each_value_as_it_was():
    statements = [
        ["a", [None, True, 2**63 - 1, 0.1, float("inf"), 'é\0\n{"blob":1}', b"", b"\n\xff"]],
        ["b", [b"x"]],
    ]
    assert list(unpack(pack(statements))) == statements


@pytest.fixture
def far(path, tmp_path):
    """A log on a second disk, which was moved there when the store was 30 commits old."""
    (tmp_path / "second disk").mkdir()
    with opened(path) as store:
        work(store, 30)
    place_log(path, far := tmp_path / "second disk" / "tonight.commits", KEY)
    with opened(path) as store:
        work(store, 10)
    return far


def test_a_log_on_a_second_disk_outlives_the_stores_whole_folder(path, far, tmp_path, undisturbed):
    shutil.rmtree(path.parent)
    place_log(new := tmp_path / "base.sqlite", far, KEY)
    assert_each_copy_is_enough(new, undisturbed)
    assert paths.log_of(new) == far


def test_its_own_folder_may_be_deleted_too(path, far, undisturbed):
    with opened(path) as store:
        shutil.rmtree(far.parent)
        store.put_state("shelf", 0)
    assert far.exists()
    assert_each_copy_is_enough(path, undisturbed)


def test_moving_the_log_does_not_lose_a_store_that_needs_it(path, far, undisturbed):
    paths.remove(path)
    place_log(path, far.with_name("other.commits"), KEY)
    assert contents(path) == undisturbed and not far.exists()


def test_a_copy_of_the_folder_does_not_share_the_log(path, far, tmp_path, undisturbed):
    copy = shutil.copytree(path.parent, tmp_path / "copy", symlinks=True) / path.name
    with pytest.raises(UnreadableStore, match="is the commit log of"):
        opened(copy)
    place_log(copy, far.with_name("copy.commits"), KEY)
    with opened(copy) as store:
        work(store, 1)
    assert_each_copy_is_enough(path, undisturbed)


def test_a_file_that_is_something_else_is_not_taken_for_the_log(path, far):
    (letter := far.with_name("letter.txt")).write_text("Dear all")
    for place in letter, far.parent, far.parent / "no folder" / "log":
        with pytest.raises(UnreadableStore, match="commit log"):
            place_log(path, place, KEY)
    assert letter.read_text() == "Dear all" and paths.log_of(path) == far


@pytest.mark.parametrize("loss", ["deleted", "an old copy moved over it"])
def test_the_loss_of_the_link_to_it_is_repaired_like_that_of_the_log(path, far, tmp_path, loss):
    with opened(path) as store:
        LOSSES[loss](path.with_suffix(".commits"), keep_a_copy(far, tmp_path / "old"), 1)
        work(store, 3)
        expected = contents(path)
    assert_each_copy_is_enough(path, expected)


def test_a_name_in_the_logs_schema_that_is_no_longer_text_is_damage_like_any_other(path, undisturbed):
    with opened(path) as store:
        work(store, 40)
    harmed = paths.log_of(path)
    harmed.write_bytes(harmed.read_bytes().replace(b"TEXT, data BLOB)", b"TEXT, data\xa0BLOB)"))
    with opened(path) as store:
        assert "base.commits was damaged" in store.notices()[0].text
    assert_each_copy_is_enough(path, undisturbed)


def test_a_checkpoint_while_a_backup_looks_at_the_store_is_not_taken_for_damage(path, tmp_path, monkeypatch):
    def head_after_a_checkpoint(file):
        monkeypatch.undo()
        shutil.copytree(later, seen, dirs_exist_ok=True)
        return _head_of(file)

    with opened(path) as store:
        work(store, 3)
        run("cp", "-a", path.parent, seen := tmp_path / "seen")
        work(store, 9)
        run("cp", "-a", path.parent, later := tmp_path / "later")
    monkeypatch.setattr("meshjoin.store.file._head_of", head_after_a_checkpoint)
    with closing(Snapshot(seen / path.name, KEY)) as snapshot:
        assert snapshot.copy_to(tmp_path / "copy").reports == 12


def test_a_start_without_the_logs_disk_says_how_to_go_on(path, tmp_path, undisturbed):
    (far := tmp_path / "mount" / "logs").mkdir(parents=True)
    place_log(path, far / "tonight", KEY)
    with opened(path) as store:
        work(store, 40)
    shutil.rmtree(far.parent)
    with pytest.raises(StoreError, match=r"delete the link .*base\.commits"):
        opened(path)
    paths.link_of(path).unlink()
    with opened(path):
        assert contents(path) == undisturbed
    assert_each_copy_is_enough(path, undisturbed)


@each_loss
def test_a_reader_is_not_misled_by_a_second_loss_just_after_the_rebuild(path, monkeypatch, loss):
    archive, repair = Published(path, DEPLOYMENT), Copies._repair_store
    with opened(path) as store:
        old = keep_a_copy(path, path.parent.parent / "old")
        work(store, 30)
        blows = [LOSSES[loss]]
        monkeypatch.setattr(
            Copies, "_repair_store", lambda own: (repair(own), blows and blows.pop()(path, old, 1))
        )
        run("rm", *whole(path))
        assert [report.report for report in archive.reports()] == list(range(1, 31)) and not blows


@each_copy
@pytest.mark.parametrize("moment", ["connect_to_write", "Watch"])
@pytest.mark.parametrize(
    "loss", ["deleted", "its wal deleted", "an old copy moved over it", "emptied", "bytes garbled"]
)
def test_nor_is_anything_lost_by_one_as_the_rebuilt_copy_is_opened(path, monkeypatch, copy, moment, loss):
    with opened(path) as store:
        old = keep_a_copy(lost := COPIES[copy](path), path.parent.parent / "old")
        work(store, 30)
        blows, step = [LOSSES[loss]], getattr(open_copy, moment)
        monkeypatch.setattr(
            open_copy, moment, lambda *given: (blows and blows.pop()(lost, old, 1), step(*given))[1]
        )
        run("rm", *whole(lost))
        work(store, 3)
        assert len(Published(path, DEPLOYMENT).reports()) == 33 and not blows
        [other] = COPIES.keys() - {copy}
        run("cp", "-r", path.parent, killed := path.parent.parent / "killed")
    run("rm", "-f", *whole(COPIES[other](killed / path.name)))
    with opened(killed / path.name) as store:
        assert len(Published(killed / path.name, DEPLOYMENT).reports()) == 33


@each_copy
def test_a_file_that_was_moved_over_a_copy_is_never_opened_with_that_copy_s_index(path, monkeypatch, copy):
    """SQLite would cut the -shm short, and a thread that was reading it would die of SIGBUS."""
    with opened(path) as store:
        old = keep_a_copy(lost := COPIES[copy](path), path.parent.parent / "old")
        work(store, 30)
        monkeypatch.setattr(Copies, "repair", lambda _: None)
        LOSSES["an old copy moved over it"](lost, old, 1)
        before = os.stat(f"{lost}-shm").st_ctime_ns
        if copy == "store":
            with pytest.raises(DamagedStore), Reader(path, lambda: None).snapshot():
                pass
        Copies.of(path).scrub()
        assert os.stat(f"{lost}-shm").st_ctime_ns == before
