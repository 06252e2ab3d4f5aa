"""Which files pass for a sound store: all that a kill or a rollback leaves, and none that is damaged."""

import errno
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from itertools import product
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from meshjoin.base.results.answers import packed
from meshjoin.base.results.published import Published
from meshjoin.deployment import Lookup
from meshjoin.emulator.backups import Backups
from meshjoin.store import paths
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.store import QueryRecord, Report, Store, TableVersion
from meshjoin.store.watch import Watch
from tests.support.mesh import FLASH_FLOOD, STORM, deployment_of, line_of
from tests.support.stores import PAGE_BYTES, damage


def require_sound(path):
    """With no other copy to fall back on."""
    paths.remove_log(path)
    Published(path, deployment_of("base", "rain")).recover(b"", is_thorough=True)


def write(store, megabytes):
    """SQLite begins its log afresh after about four."""
    for number in range(10 * megabytes):
        store.put_state(f"key {number % 7}", Random(number).randbytes(100_000 + megabytes))


def as_a_kill_leaves(path, folder):
    folder.mkdir(exist_ok=True)
    for ending in ("", "-wal"):
        shutil.copyfile(f"{path}{ending}", folder / f"{path.name}{ending}")
    return folder / path.name


def by_vacuum(path, backup):
    with closing(sqlite3.connect(path)) as db:
        db.execute("VACUUM INTO ?", [str(backup)])


def page_by_page(path, backup):
    with closing(sqlite3.connect(path)) as db, closing(sqlite3.connect(backup)) as copy:
        db.backup(copy)


@pytest.mark.parametrize(("back_up", "later_mb"), [(by_vacuum, 1), (by_vacuum, 6), (page_by_page, 6)])
def test_a_backup_beside_the_log_of_the_store_that_it_replaced_is_refused_and_left_alone(
    tmp_path, back_up, later_mb
):
    path, backup = tmp_path / "base.sqlite", tmp_path / "backup.sqlite"
    with closing(Store(path, False, 0)) as store:
        write(store, 1)
        back_up(path, backup)
        write(store, later_mb)
        left = as_a_kill_leaves(path, tmp_path / "killed")
    shutil.copyfile(backup, left)
    log = Path(f"{left}-wal").read_bytes()
    with pytest.raises(UnreadableStore, match=r"its -wal belongs to another store"):
        require_sound(left)
    assert (left.read_bytes(), Path(f"{left}-wal").read_bytes()) == (backup.read_bytes(), log)
    Path(f"{left}-wal").unlink()
    require_sound(left)


def test_a_store_is_sound_whenever_it_is_killed_or_rolled_back(tmp_path):
    path, random = tmp_path / "base.sqlite", Random(1)
    store, backups = Store(path, False, 0), Backups(path, 600_000)
    for now_ms in range(1_000, 120_000, 1_000):
        store.put_state(f"key {random.randrange(5)}", random.randbytes(random.choice([10, 700_000])))
        backups.update(now_ms)
        if now_ms % 30_000 == 0:
            store.close()
            backups.roll_back(now_ms, 5_000)
            require_sound(as_a_kill_leaves(path, tmp_path / "killed"))
            store = Store(path, False, now_ms)
        require_sound(as_a_kill_leaves(path, tmp_path / "killed"))
        (tmp_path / "killed" / "base.sqlite-shm").unlink(missing_ok=True)
    store.close()


def test_whichever_page_is_damaged_the_store_is_refused_and_left_alone(tmp_path):
    Store(path := tmp_path / "base.sqlite", False, 0).close()
    whole = path.read_bytes()
    for at in range(0, len(whole), PAGE_BYTES):
        path.write_bytes(damaged := whole[:at] + b"\xff" * PAGE_BYTES + whole[at + PAGE_BYTES :])
        with pytest.raises(UnreadableStore, match=r"base\.sqlite is (damaged|not a store)"):
            require_sound(path)
        assert path.read_bytes() == damaged


def test_a_log_whose_store_was_moved_away_without_it_is_not_thrown_away(tmp_path):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_state("shelf", 1)
        left = as_a_kill_leaves(path, tmp_path / "killed")
    left.rename(tmp_path / "moved.sqlite")
    with pytest.raises(UnreadableStore, match=r"only its -wal is left"):
        require_sound(left)
    Path(f"{left}-wal").unlink()
    require_sound(left)


def test_damage_inside_a_stored_answer_is_noticed(tmp_path):
    answer = packed(pa.table({"mm": [8.5]})).replace(b"mm", b"cm")
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_question(1, False, {}, answer)
    with pytest.raises(UnreadableStore, match="is damaged"):
        Published(path, deployment_of("base", "rain")).answer_to(1)


def with_a_report(path):
    """It names node 77."""
    with closing(Store(path, False, 0)) as store:
        store.add_report(Report(1, 1, "wet\0é", 0, 30_000, 31_000, 0, [77], ["late"], 0, 0, 0, 0, False))
        store.put_state("shelf", [4321])
    require_sound(path)
    return path


@pytest.mark.parametrize(
    ("written", "read"), [(b"[77]", b"[  ]"), (b"[77]", b"[\xff7]"), (b"4321", b"4331"), (b"shelf", b"shelg")]
)
def test_damage_that_leaves_a_row_well_formed_is_refused_too(tmp_path, written, read):
    path = with_a_report(tmp_path / "base.sqlite")
    path.write_bytes(path.read_bytes().replace(written, read, 1))
    with pytest.raises(UnreadableStore, match="is damaged"):
        require_sound(path)


@pytest.mark.parametrize(
    ("written", "read"),
    [(b"[77]", b"[  ]"), (b"[77]", b"[7,]"), (b"late", b"hole"), (b"\x79\x18", b"\x79\x19")],
)
def test_a_report_that_is_damaged_while_the_base_runs_is_not_served(tmp_path, written, read):
    path = with_a_report(tmp_path / "base.sqlite")
    sound = Published(path, deployment_of("base", "rain")).report(1)
    path.write_bytes(path.read_bytes().replace(written, read, 1))
    with pytest.raises(UnreadableStore, match="is damaged"):
        Published(path, deployment_of("base", "rain")).report(1)
    with closing(Store(path, False, 0)) as store:
        assert store.open_reports(0) == [sound]


def test_a_sound_report_is_read_back_whatever_sqlite_makes_of_its_numbers(tmp_path):
    report = Report(2**53 - 1, 1, "007", 0, 30_000, 31_000.0, 0, [], [], -1, 0, 0, 0, True, failure="1e3\0é")
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.add_report(report)
    assert Published(path, deployment_of("base", "rain")).reports() == [report]


def test_damage_to_an_index_hides_no_readings_while_the_base_runs(tmp_path):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.add_readings(np.array([[1, 0x123456, 85]], np.int64))
    path.write_bytes(path.read_bytes().replace(b"\x12\x34\x56", b"\x02\x34\x56"))
    with closing(Store(path, False, 0)) as store:
        assert len(list(store.readings_since(0x123456, 1))) == 1, "a chunk of readings was passed over"


AT_MS = 0x123456
CHUNK = np.array([[1, AT_MS, 85]], np.int64)
SPANS = {
    "readings": (
        lambda store: store.add_readings(CHUNK),
        lambda store: store.readings_between(AT_MS, 2**40, 1),
    ),
    "evidence": (
        lambda store: store.add_evidence([(AT_MS, b"x")], 0),
        lambda store: store.evidence_since(AT_MS),
    ),
    "recalled": (
        lambda store: store.add_recalled(0, AT_MS, CHUNK, b"x"),
        lambda store: store.recalled_evidence(AT_MS, 2**40),
    ),
}


@pytest.mark.parametrize("table", SPANS)
def test_damage_to_an_index_alone_is_noticed_when_it_is_searched(tmp_path, table):
    add, find = SPANS[table]
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        add(store)
        assert len(list(find(store))) == 1
    damage(path, f"{table}_by_time", AT_MS.to_bytes(3), b"\x02\x34\x56")
    with closing(Store(path, False, 0)) as store:
        assert len(list(find(store))) == 1 and "rebuilt" in store.notices()[0].text


@pytest.mark.parametrize(
    ("table", "of_store", "of_archive"),
    [
        ("queries", Store.queries, Published.queries),
        ("lookups", Store.table_versions, Published.table_versions),
        ("questions", lambda store: store.question(1), lambda archive: archive.catalog(0)),
        ("state", lambda store: store.state("shelf"), lambda archive: archive.catalog(0)),
    ],
)
def test_a_small_table_that_is_damaged_while_the_base_runs_is_not_believed(
    tmp_path, table, of_store, of_archive
):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_query(QueryRecord(1, "wet", "mm > 4321", True, None, None, 0))
        store.add_table(TableVersion(1, "limits", 0, Lookup(("mm",), ((4321,),))))
        store.put_question(1, True, {"sql": "mm > 4321"}, None)
        store.put_state("shelf", [4321])
        right = of_store(store)
    damage(path, table, b"4321", b"4331")
    archive = Published(path, deployment_of("base", "rain"))
    for read in (of_archive, lambda archive: archive.catalog(0)):
        with pytest.raises(UnreadableStore, match="is damaged"):
            read(archive)
    with closing(Store(path, False, 0)) as store:
        assert of_store(store) == right


@pytest.fixture
def storm(tmp_path):
    """A copy of a store with some windows of rows, and a reader of it."""
    mesh = line_of("base", "soil", "rain").running(FLASH_FLOOD)
    mesh.measure(**STORM)
    page_by_page(mesh.run_to(400).simulation.store_path, path := tmp_path / "base.sqlite")
    return mesh, path, Published(path, mesh.deployment)


def test_a_listing_whose_readings_an_index_hides_is_not_served_short(storm):
    mesh, path, archive = storm
    with closing(sqlite3.connect(path)) as db:
        [(first_ms,)] = db.execute("SELECT first_ms FROM readings WHERE first_ms BETWEEN 300000 AND 329999")
    damage(path, "readings_by_time", first_ms.to_bytes(3), b"\x7f")
    with pytest.raises(UnreadableStore, match="is damaged"):
        archive.rows(mesh.reports(300)[0])


def test_a_report_that_cannot_be_found_is_not_passed_over_in_its_querys_stream(storm):
    _, path, archive = storm
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.execute("DELETE FROM reports WHERE report = 2")
    with pytest.raises(UnreadableStore, match="is damaged"):
        archive.reports(query="flash_flood")


def test_a_store_that_was_killed_before_it_noted_any_time_is_no_later_than_any_log(tmp_path):
    with closing(Store(path := tmp_path / "base.sqlite", durable=False, now_ms=0)):
        left = as_a_kill_leaves(path, tmp_path / "killed")
    assert Published(left, deployment_of("base", "rain")).progress() == (0, 0)


def test_the_statistics_that_sqlite_keeps_for_itself_are_no_damage(tmp_path):
    path = with_a_report(tmp_path / "base.sqlite")
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.execute("ANALYZE")
    require_sound(path)
    Store(path, False, 0).close()


@pytest.mark.parametrize("index", ["sqlite_autoindex_reports_1", "reports_by_query"])
def test_an_index_that_hides_the_last_report_does_not_make_the_base_go_on_from_an_earlier_one(
    tmp_path, index
):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        for number in (1, 2, 3):
            store.add_report(Report(number, 1, "wet", 10 * number, 40, 50, 0, [], [], 0, 0, 0, 0, True))
    damage(path, index, b"\x0a\0\0\0\x03", b"\x0a\0\0\0\x01")  # the page's count of entries
    with closing(Store(path, False, 0)) as store:
        assert (store.last_window_start(1), store.last_reports()["wet"]) == (30, 3)
    if index == "reports_by_query":
        with pytest.raises(UnreadableStore, match="is damaged"):
            Published(path, deployment_of("base", "rain")).reports(query="wet")


@pytest.mark.parametrize("index", ["sqlite_autoindex_reports_1", "reports_by_query"])
def test_no_flipped_bit_of_an_index_changes_the_latest_reports_or_a_windows_revisions(tmp_path, index):
    reports = []
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        for start_ms, revision in (10, 0), (20, 0), (10, 1), (20, 1), (10, 2):
            for query_id, name in (2, "a"), (3, "c"):
                n, final = len(reports), revision == 2
                report = Report(n + 1, query_id, name, start_ms, 40, 50, revision, [], [], 0, 0, 0, 0, final)
                reports.append(report._replace(follows=n, follows_in_query=max(n - 1, 0)))
                store.add_report(reports[-1])
    reads = [
        (lambda archive: archive.latest_reports("a"), reports[::2]),
        (lambda archive: archive.latest_reports("c", 2), reports[-3::2]),
        (lambda archive: archive.reports(query="a"), reports[::2]),
        (lambda archive: archive.revisions(reports[0]), reports[::4]),
        (lambda archive: archive.revisions(reports[3]), reports[3::4]),
        (lambda archive: archive.newest(2), reports[6]),
    ]
    deployment, whole = deployment_of("base", "rain"), path.read_bytes()
    with closing(sqlite3.connect(path)) as db:
        [(page,)] = db.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [index])
    assert all(read(Published(path, deployment)) == right for read, right in reads)
    start, end = (page - 1) * PAGE_BYTES, page * PAGE_BYTES
    for at, bit in product([*range(start, start + 28), *range(end - 100, end)], range(8)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :])
        with (archive := Published(path, deployment)).visit():
            for number, (read, right) in enumerate(reads):
                with suppress(UnreadableStore):
                    assert read(archive) == right, (at - start, bit, number)


def test_no_flipped_bit_of_an_index_hides_an_open_window_or_its_latest_revision(tmp_path):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_query(QueryRecord(2, "a", "", True, None, None, 0))
        for n, (start_ms, revision) in enumerate([(10, 0), (20, 0), (30, 0), (20, 1), (30, 1), (40, 0)], 1):
            end_ms = start_ms + 10
            store.add_report(
                Report(n, 2, "a", start_ms, end_ms, 15 * n, revision, [], [], 0, 0, 0, 0, n == 5)
            )
        right = store.open_reports_starting(20, 50)
        assert [report.report for report in right] == [4, 6]
        [(page,)] = store._db.execute("SELECT rootpage FROM sqlite_master WHERE name GLOB '*index_reports_1'")
    whole, end = path.read_bytes(), page * PAGE_BYTES
    for at, bit in product([end - PAGE_BYTES + 4, *range(end - 50, end)], range(8)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :])
        with closing(Store(path, False, 0)) as store:
            assert store.open_reports_starting(20, 50) == right, (at, bit)


RECENT, SHELVED = lambda store: store.open_reports(0), lambda store: store.open_reports_starting(10, 50)


@pytest.mark.parametrize(
    ("damage", "read"),
    [
        *product(["final = 1", "reported_at = -1"], [RECENT, SHELVED]),
        ("window_end = -1", RECENT),
        ("query_id = 3", SHELVED),
        ("window_start = 99", SHELVED),
        *product(["report = -1"], [RECENT, SHELVED]),
    ],
)
def test_nor_does_damage_to_its_row(tmp_path, damage, read):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_query(QueryRecord(2, "a", "", True, None, None, 0))
        store.add_report(Report(1, 2, "a", 10, 20, 25, 0, [], [], 0, 0, 0, 0, False))
        assert read(store)
    with closing(sqlite3.connect(path)) as db, db:
        db.execute(f"UPDATE reports SET {damage}")
    with closing(Store(path, False, 0)) as store:
        assert read(store), "it is hidden"


def on_opening(read):
    def opened(path):
        with closing(Store(path, False, 0)) as store:
            return read(store)

    return opened


def with_revised_windows(path):
    with closing(Store(path, False, 0)) as store:
        store.put_query(QueryRecord(2, "a", "", True, None, None, 0))
        for n, (start_ms, revision) in enumerate([(0, 0), (20, 0), (30, 0), (20, 1), (30, 1), (40, 0)], 1):
            report = Report(n, 2, "a", start_ms, start_ms + 10, 15 * n, revision, [], [], 0, 0, 0, 0, n == 5)
            store.add_report(report._replace(follows=n - 1))
    return path


def assert_no_flipped_bit_changes(read, path, part, offsets):
    """In the first page of that table or index."""
    with closing(sqlite3.connect(path)) as db:
        [(page,)] = db.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [part])
    whole, right = path.read_bytes(), read(path)
    assert right
    for offset, bit in product(offsets, range(8)):
        at = (page - 1) * PAGE_BYTES + offset % PAGE_BYTES
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :])
        with suppress(UnreadableStore):
            assert read(path) == right, (offset, bit)


@pytest.mark.parametrize(
    "read", [lambda store: store.open_reports(20), lambda store: store.open_reports_starting(20, 40)]
)
def test_nor_does_a_flipped_bit_of_its_number_its_times_or_its_page(tmp_path, read):
    path = with_revised_windows(tmp_path / "base.sqlite")
    assert_no_flipped_bit_changes(on_opening(read), path, "reports", [*range(20), *range(-200, -90)])


def test_no_flipped_bit_changes_where_a_wiped_base_is_told_to_go_on(tmp_path):
    archive = Published(path := with_revised_windows(tmp_path / "base.sqlite"), deployment_of("base", "rain"))
    assert archive.last_windows() == [(2, 40)]
    assert_no_flipped_bit_changes(
        lambda _: archive.last_windows(), path, "newest", [*range(20), *range(-50, 0)]
    )


def test_damaged_totals_are_not_served(tmp_path):
    damage(path := with_a_report(tmp_path / "base.sqlite"), "totals", b"wet", b"wat")
    with pytest.raises(UnreadableStore, match="is damaged"):
        Published(path, deployment_of("base", "rain")).totals()


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_store_is_opened_without_a_rollback_journal_which_a_kill_would_leave_behind(tmp_path, is_restored):
    path = tmp_path / "base.sqlite"
    if is_restored:
        by_vacuum(with_a_report(tmp_path / "old.sqlite"), path)
    Path(f"{path}-journal").symlink_to(tmp_path / "nowhere" / "journal")
    Store(path, True, 0).close()
    require_sound(path)


FAILING_SYNC = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int syncs, is_read_only;
int fsync(int file) {
    if (!getenv("GOOD_SYNCS") || syncs++ < atoi(getenv("GOOD_SYNCS"))) return 0;
    is_read_only = !!getenv("TURNS_READ_ONLY"), errno = ENOSPC;
    return -1;
}
int fdatasync(int file) { return fsync(file); }
ssize_t pwrite64(int file, const void *data, size_t size, off_t at) {
    return is_read_only ? (errno = EROFS, -1) : syscall(SYS_pwrite64, file, data, size, at);
}
"""
KILLED_AFTER_A_FAILED_WRITE = """
import os, pathlib, sys
from meshjoin.store.store import Store, StoreError
store = Store(pathlib.Path(sys.argv[1]), True, 0)
store.put_state("shelf", "confirmed")
if sys.argv[3] == "True":  # each -wal begins afresh, with a sync of its header
    store._copies.checkpoint()
os.environ["GOOD_SYNCS"] = sys.argv[2]
try:
    store.put_state("shelf", "refused")
except StoreError as error:
    print(type(error).__name__, flush=True)
try:
    store.put_state("shelf", "refused for sure")
except StoreError as error:
    print(type(error).__name__, flush=True)
    os._exit(9)
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="the failing disk is written in C")
@pytest.mark.parametrize(
    ("good_syncs", "is_afresh", "turns_read_only"),
    [(0, False, False), (1, False, False), (1, True, False), (3, True, False), (0, False, True)],
)
def test_a_write_that_failed_at_its_sync_does_not_take_effect_after_a_kill(
    tmp_path, good_syncs, is_afresh, turns_read_only
):
    """Unless the disk takes no write any more."""
    disk, path = tmp_path / "disk.so", tmp_path / "base.sqlite"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", disk], input=FAILING_SYNC, text=True, check=True
    )
    script = [sys.executable, "-c", KILLED_AFTER_A_FAILED_WRITE, path, str(good_syncs), str(is_afresh)]
    faults = {"LD_PRELOAD": str(disk)} | ({"TURNS_READ_ONLY": "1"} if turns_read_only else {})
    said = subprocess.run(script, env=os.environ | faults, check=False, capture_output=True, text=True).stdout
    # As no sync succeeds, a power cut could still bring the first back. The second is never written.
    assert said.split() == ["UncertainCommit", "StoreError"]
    with closing(Store(path, True, 0)) as store:
        assert store.state("shelf") in ("confirmed", "refused" if turns_read_only else "confirmed")
        assert not store.notices()


BACKED_UP_WHILE_SYNCS_FAIL = """
import contextlib, os, pathlib, sys
from meshjoin.store.store import Store, StoreError
from meshjoin.emulator.backups import Backups
path = pathlib.Path(sys.argv[1])
store, backups = Store(path, True, 0), Backups(path, 600_000)
store.put_state("shelf", "confirmed")
backups.update(0)
os.environ["GOOD_SYNCS"] = "0"
for second in range(1, 100):
    with contextlib.suppress(StoreError):
        store.put_state("shelf", "refused" * 10_000)
    backups.update(1000 * second)
os._exit(0)
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="the failing disk is written in C")
def test_the_backups_grow_no_faster_than_the_store_while_its_syncs_keep_failing(tmp_path):
    disk, path = tmp_path / "disk.so", tmp_path / "base.sqlite"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", disk], input=FAILING_SYNC, text=True, check=True
    )
    script = [sys.executable, "-c", BACKED_UP_WHILE_SYNCS_FAIL, path]
    subprocess.run(script, env=os.environ | {"LD_PRELOAD": str(disk)}, check=True)
    store_bytes, backup_bytes = (
        sum(each.stat().st_size for each in tmp_path.glob(files)) for files in ("base.sq*", "base.backups/*")
    )
    assert backup_bytes < 2 * store_bytes
    Backups(path, 600_000).roll_back(100_000, 50_000)
    with closing(Store(path, True, 0)) as store:
        assert store.state("shelf") == "confirmed"


# What a sync has written is copied to "<file>.kept". So is what the first bad one has, for all its error.
VOLATILE_DISK = """
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int bad_syncs;
int fsync(int file) {
    char copy[200];
    char name[200] = "";
    sprintf(copy, "/proc/self/fd/%d", file);
    if (readlink(copy, name, sizeof name - 1) < 0) abort();
    int is_bad = getenv("BAD_SYNCS") && strstr(name, getenv("BAD_FILE"))
        && bad_syncs < atoi(getenv("BAD_SYNCS"));
    sprintf(copy, "f=$(readlink /proc/%d/fd/%d); [ -d $f ] || cat $f > $f.kept", getpid(), file);
    if ((!is_bad || !bad_syncs++) && system(copy)) abort();
    return is_bad ? (errno = EIO, -1) : 0;
}
int fdatasync(int file) { return fsync(file); }
"""
POWER_CUT_AFTER_A_FAILED_WRITE = """
import os, pathlib, sys
from meshjoin.store import copies
from meshjoin.store.store import Store, StoreError
store = Store(pathlib.Path(sys.argv[1]), True, 0)
store.put_state("shelf", "confirmed")
if sys.argv[3] == "True":
    copies.CHECKPOINT_COMMITS = 1
os.environ["BAD_FILE"], os.environ["BAD_SYNCS"] = sys.argv[4], sys.argv[2]
try:
    store.put_state("shelf", "refused")
except StoreError as error:
    print(type(error).__name__, flush=True)
if sys.argv[3] == "True":
    copies.CHECKPOINT_COMMITS = 1000
    store.put_state("next", "confirmed")
os._exit(9)
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="the failing disk is written in C")
@pytest.mark.parametrize(("bad_syncs", "is_checkpoint_due"), [(1, False), (1, True), (9, False)])
@pytest.mark.parametrize("bad_file", ["base.commits", "base.sqlite"])
def test_nor_after_a_power_cut_which_takes_no_earlier_commit_either(
    tmp_path, bad_syncs, is_checkpoint_due, bad_file
):
    """Unless it was said that it might."""
    disk, path = tmp_path / "disk.so", tmp_path / "base.sqlite"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", disk], input=VOLATILE_DISK, text=True, check=True
    )
    script = [
        sys.executable,
        "-c",
        POWER_CUT_AFTER_A_FAILED_WRITE,
        path,
        bad_syncs,
        is_checkpoint_due,
        bad_file,
    ]
    said = subprocess.run(
        list(map(str, script)), env=os.environ | {"LD_PRELOAD": str(disk)}, check=False, capture_output=True
    ).stdout
    assert said.strip() == (b"StoreError" if bad_syncs == 1 else b"UncertainCommit")
    for index in tmp_path.glob("*-shm"):
        index.unlink()
    for kept in sorted(tmp_path.glob("*.kept"), key=lambda kept: ".new" not in kept.name):
        kept.replace(str(kept).removesuffix(".kept").removesuffix(".new"))
    with closing(Store(path, True, 0)) as store:
        assert (store.state("shelf"), store.notices()) == ("confirmed", []) or bad_syncs > 1


def test_a_read_that_fails_tells_the_watch_nothing_and_it_looks_again(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "the disk has failed")

    with closing(Store(path := tmp_path / "base.sqlite", False, 0)):
        watch = Watch(path)
        assert not watch.is_disturbed()
        path.write_bytes(b"")
        with monkeypatch.context() as patch:
            patch.setattr(os, "stat", fail)
            assert not watch.is_disturbed()
        assert watch.is_disturbed()


def test_a_log_that_its_last_reader_removes_just_as_it_is_looked_at_is_no_error(tmp_path, monkeypatch):
    reader, open_file = sqlite3.connect(path := with_a_report(tmp_path / "base.sqlite")), Path.open
    reader.execute("SELECT * FROM reports").fetchall()
    assert Path(f"{path}-wal").exists()
    monkeypatch.setattr(Path, "open", lambda *given: reader.close() or open_file(*given))
    require_sound(path)
