"""The real base is killed with its run, a backup replaces both copies of its store, and the run resumes."""

import json
import multiprocessing
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from dataclasses import replace
from types import SimpleNamespace

import pyarrow.parquet as pq
import pytest

from meshjoin.base.program import Base
from meshjoin.base.results.published import Published
from meshjoin.emulator.backups import Backups
from meshjoin.emulator.board import Software
from meshjoin.emulator.flash_migrations import LABEL
from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.emulator.processes.service import Service
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.scenario.read import as_it_happened
from meshjoin.serve.backend import Backend
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.paths import remove, remove_log
from meshjoin.verify.verdict import verify
from tests.support.copies import lose_every_copy
from tests.support.processes import eventually, pid_of, script, status_of
from tests.support.run_folders import copy_of_run
from tests.support.scenarios import fault, line, table


def wet(mm):
    return f"CREATE QUERY wet AS SELECT node, ts FROM rain WHERE mm > {mm} WINDOW TUMBLING (SIZE 30 SECONDS)"


SCENARIO = line(1, 300, queries=[ScheduledQuery("wet", wet(500))])


def operator(handle):
    """A service. It takes a backup, replaces the query, and kills the run as soon as that is confirmed."""
    eventually(lambda: handle.call(lambda base, _: bool(base.catalog.running)))
    with closing(sqlite3.connect(handle.store_path)) as store:
        store.execute("VACUUM INTO ?", [str(handle.store_path.with_name("backup.sqlite"))])
    handle.call(lambda base, now_ms: base.catalog_api.submit(now_ms, wet(-1), 1_000, replace=True))
    os.kill(os.getppid(), signal.SIGKILL)


def live_until_killed(run):
    LiveRun(SCENARIO, run, Options(1, service=Service(f"{__name__}:operator"))).run()


def kill(run):
    medium = multiprocessing.get_context("spawn").Process(target=live_until_killed, args=[run])
    medium.start()
    medium.join()
    assert medium.exitcode == -signal.SIGKILL
    eventually(lambda: not any(status_of(pid_of(run, path.stem)) for path in run.glob("nodes/*.pid")))


def _is_index(path):
    return path.name.endswith("-shm") or (path.name.endswith("-wal") and not path.stat().st_size)


def files_in(run):
    """But for what SQLite makes anew to read a file: its index, and an empty -wal."""
    return {p.name: p.read_bytes() for p in run.iterdir() if p.is_file() and not _is_index(p)}


def assert_is_refused(run, complaint, scenario=SCENARIO):
    before = files_in(run)
    with pytest.raises(UnreadableStore, match=complaint):
        LiveRun(scenario, run, Options(100, resume=True))
    assert files_in(run) == before


def test_a_backup_beside_a_stale_log_and_a_damaged_store_are_refused_and_nothing_is_changed(tmp_path):
    kill(tmp_path)
    store, backup = tmp_path / "base.sqlite", (tmp_path / "backup.sqlite").read_bytes()
    remove_log(store)
    store.write_bytes(backup)
    assert_is_refused(tmp_path, "-wal belongs to another store")
    (tmp_path / "base.sqlite-wal").unlink()
    store.write_bytes(backup[:-4096] + bytes(4096))
    assert_is_refused(tmp_path, "is damaged")


@pytest.mark.parametrize("is_restored", [True, False], ids=["old store", "no store"])
@pytest.mark.parametrize("is_log_lost", [True, False], ids=["both copies", "one"])
def test_a_change_that_was_confirmed_just_before_a_kill_is_in_force_after_a_restore(
    tmp_path, is_restored, is_log_lost
):
    kill(tmp_path)
    if is_log_lost:
        remove_log(tmp_path / "base.sqlite")
    remove(tmp_path / "base.sqlite")
    if is_restored:
        (tmp_path / "backup.sqlite").rename(tmp_path / "base.sqlite")
    LiveRun(SCENARIO, tmp_path, Options(100, resume=True)).run()
    reports = pq.read_table(tmp_path / "reports.parquet").to_pylist()
    texts = json.loads((tmp_path / "queries.json").read_text())
    assert [(text["sql"], text["dropped_ms"]) for text in texts] == [(wet(500), 150_000), (wet(-1), None)]
    assert all(r["query_id"] == texts[r["window_start"] >= 150_000]["id"] for r in reports)


@pytest.mark.parametrize("is_restored", [True, False], ids=["old store", "no store"])
def test_what_the_store_lost_while_the_run_was_stopped_is_recorded_as_a_rollback(tmp_path, is_restored):
    scenario, backup = line(1, 400, queries=SCENARIO.queries), tmp_path / "backup.sqlite"
    live = LiveRun(scenario, run := tmp_path / "run", Options(100))

    def back_up():
        with closing(sqlite3.connect(run / "base.sqlite")) as store:
            store.execute("VACUUM INTO ?", [str(backup)])

    script(live, (230, back_up), (350, live.stop))
    lose_every_copy(run)
    if is_restored:
        backup.rename(run / "base.sqlite")
    kept_ms = Published(run / "base.sqlite", scenario.deployment).progress()[0]
    LiveRun(scenario, run, Options(100, resume=True)).run()
    [loss] = [outage for outage in table(run / "outages.csv") if outage["kind"] == "rollback"]
    assert (loss["nodes"], round(1000 * (float(loss["start_s"]) - float(loss["back_s"])))) == ("0", kept_ms)


def back_up(run):
    with closing(sqlite3.connect(run / "base.sqlite")) as store:
        store.execute("VACUUM INTO ?", [str(run.with_suffix(".sqlite"))])


def restore(run, backup):
    lose_every_copy(run)
    backup.rename(run / "base.sqlite")


def test_a_store_that_is_a_link_is_refused_until_it_is_put_back(tmp_path):
    live = LiveRun(SCENARIO, run := tmp_path / "run", Options(100))
    script(live, (130, live.stop))
    store = run / "base.sqlite"
    store.symlink_to(far := store.rename(tmp_path / "far.sqlite"))
    assert_is_refused(run, "is a link")
    far.replace(store)
    LiveRun(SCENARIO, run, Options(100, resume=True)).run()
    assert json.loads((run / "run.json").read_text())["finished"]


def assert_ends_with_every_window(scenario, run):
    LiveRun(scenario, run, Options(200, resume=True)).run()
    assert_has_every_window(scenario, run)


def assert_has_every_window(scenario, run, unexplained=0):
    """But for so many losses of commits while the run went on, the verifier must find nothing."""
    reports = pq.read_table(run / "reports.parquet").to_pylist()
    for name in ("wet", "late"):
        starts_s = {report["window_start"] // 1000 for report in reports if report["query"] == name}
        assert starts_s == {*range(120 if name == "wet" else 330, 390, 30)}
    assert json.loads((run / "run.json").read_text())["finished"] and not (run / "resume.log").exists()
    violations = verify(as_it_happened(scenario, run), run).violations
    assert ["had lost commits" in each.detail for each in violations] == [True] * unexplained, violations


def with_a_late_query(*faults):
    late = ScheduledQuery("late", wet(-1).replace("wet", "late"), 205_000)
    scenario = line(1, 400, faults, [*SCENARIO.queries, late])
    settings = replace(scenario.deployment.settings, must_last_season=False)
    return replace(scenario, deployment=replace(scenario.deployment, settings=settings))


def test_a_store_that_is_found_damaged_as_the_run_ends_is_made_good_from_a_backup(tmp_path, monkeypatch):
    def export(*_):
        raise UnreadableStore("it is damaged")

    scenario, run = with_a_late_query(), tmp_path / "run"
    with monkeypatch.context() as patch, pytest.raises(UnreadableStore):
        patch.setattr(Published, "export", export)
        script(LiveRun(scenario, run, Options(200)), (200, lambda: back_up(run)))
    restore(run, run.with_suffix(".sqlite"))
    assert_ends_with_every_window(scenario, run)


class StuckLater(Base):
    """Its store takes back the catalog, and then nothing for longer than the extra time."""

    def step(self, now_ms):
        self.store._db.execute(f"PRAGMA query_only = {now_ms < 1_100_000}")
        super().step(now_ms)


class StuckAtOnce(StuckLater):
    def restore(self, now_ms, *copy):
        self.store._db.execute("PRAGMA query_only = true")
        super().restore(now_ms, *copy)


def restored_near_the_end(run, **options):
    live = LiveRun(scenario := with_a_late_query(), run, Options(200))
    script(live, (200, lambda: back_up(run)), (390, live.stop))
    restore(run, run.with_suffix(".sqlite"))
    return LiveRun(scenario, run, Options(400, resume=True, **options))


@pytest.mark.parametrize("base", ["StuckAtOnce", "StuckLater"])
def test_time_in_which_a_restored_store_takes_no_commit_does_not_count(tmp_path, base):
    live = restored_near_the_end(run := tmp_path / "run", software=Software(served=f"{__name__}:{base}"))
    live.run()
    reports = pq.read_table(run / "reports.parquet").to_pylist()
    assert {r["window_start"] for r in reports if r["query"] == "late"} == {330_000, 360_000}
    assert len({r["window_start"] for r in reports if r["query"] == "wet"}) == 9
    assert live.is_over and live.failures == 0


def doorman(handle):
    """A service. It notes the times at which the API would take a change, and those at which it would not."""
    while True:
        has_ended = handle.call(lambda *_: Backend.has_ended(SimpleNamespace(host=handle)))
        with handle.store_path.with_name("ended" if has_ended else "open").open("a") as file:
            file.write(f"{handle.now_ms}\n")


def test_changes_are_taken_for_as_long_as_an_outage_has_prolonged_the_run(tmp_path):
    live = restored_near_the_end(run := tmp_path / "run", service=Service(f"{__name__}:doorman"))
    (run / "ended").touch()
    live.world.agenda.at(500_000_000, live.world.inject, fault("crash", 500, 800, 0))
    live.run()
    assert max(map(int, (run / "open").read_text().split())) > 1_200_000
    assert all(int(at_ms) >= 1_400_000 for at_ms in (run / "ended").read_text().split())


def test_a_backup_that_is_restored_while_a_wipe_lasts_is_not_wiped(tmp_path):
    scenario, run = with_a_late_query(fault("wipe", 250, 300, 0)), tmp_path / "run"
    live = LiveRun(scenario, run, Options(200))
    script(live, (200, lambda: back_up(run)), (255, live.stop))
    kept = Published(run.with_suffix(".sqlite"), scenario.deployment).reports()
    restore(run, run.with_suffix(".sqlite"))
    assert_ends_with_every_window(scenario, run)
    again = Published(run / "base.sqlite", scenario.deployment).reports()[: len(kept)]
    assert kept and again == kept


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
@pytest.mark.parametrize("is_restored", [True, False], ids=["a backup", "nothing"])
def test_nor_is_one_that_is_restored_after_a_kill_in_the_midst_of_it(tmp_path, kind, is_restored):
    loss = replace(fault(kind, 250, 300, 0), back_ms=200_000 if is_restored else 40_000)
    scenario, run = with_a_late_query(loss), tmp_path / "run"
    medium = multiprocessing.get_context("spawn").Process(target=live_until_spoilt, args=[scenario, run])
    medium.start()
    medium.join()
    assert medium.exitcode == -signal.SIGKILL
    eventually(lambda: not any(status_of(pid_of(run, path.stem)) for path in run.glob("nodes/*.pid")))
    kept = Published(run.with_suffix(".sqlite"), scenario.deployment).reports()
    if is_restored:
        restore(run, run.with_suffix(".sqlite"))
    LiveRun(scenario, run, Options(200, resume=True)).run()
    is_kept = Published(run / "base.sqlite", scenario.deployment).reports()[: len(kept)] == kept
    assert kept and is_kept == (is_restored or kind == "rollback")
    assert verify(as_it_happened(scenario, run), run).violations == ()


def live_until_spoilt(scenario, run):
    remove = Backups._remove_store
    Backups._remove_store = lambda backups: (remove(backups), os.kill(os.getpid(), signal.SIGKILL))
    script(LiveRun(scenario, run, Options(200)), (200, lambda: back_up(run)))


def test_a_log_that_is_put_back_while_its_nodes_wipe_lasts_is_not_wiped(tmp_path):
    scenario, run = with_a_late_query(fault("wipe", 250, 300, 1)), tmp_path / "run"
    flash, copy = run / "nodes" / "1.flash", tmp_path / "1.flash"
    live = LiveRun(scenario, run, Options(200))
    script(live, (245, lambda: shutil.copy(flash, copy)), (255, live.stop))
    assert any(copy.read_bytes().removesuffix(LABEL)) and not any(flash.read_bytes().removesuffix(LABEL))
    shutil.copy(copy, flash)
    live = LiveRun(scenario, run, Options(200, resume=True))
    script(live, (270, live.stop))
    assert flash.read_bytes() == copy.read_bytes()
    LiveRun(scenario, run, Options(200, resume=True)).run()
    assert verify(as_it_happened(scenario, run), run).violations == ()


def test_commits_that_vanish_in_a_crash_of_the_base_are_not_excused_as_a_restore(tmp_path):
    """One that is made in a stop of the same run is."""
    scenario, run = with_a_late_query(fault("crash", 250, 260, 0)), tmp_path / "run"
    live = LiveRun(scenario, run, Options(200))
    backup = run.with_suffix(".sqlite")
    script(
        live,
        (200, lambda: back_up(run)),
        (255, lambda: restore(run, backup)),
        (280, lambda: back_up(run)),
        (340, live.stop),
    )
    restore(run, backup)
    LiveRun(scenario, run, Options(200, resume=True)).run()
    verdict = verify(as_it_happened(scenario, run), run)
    [violation], [excused_ms] = verdict.violations, verdict.restored_ms
    assert "had lost commits" in violation.detail and excused_ms > 340_000


def test_the_backup_of_another_run_is_refused_and_nothing_is_changed(tmp_path):
    kill(run := tmp_path / "run")
    kill(other := tmp_path / "other")
    restore(run, other / "backup.sqlite")
    assert_is_refused(run, "another run")


def numbers_until(at_s, run, is_resumed=True):
    """Of the reports, once the run has been stopped then."""
    live = LiveRun(scenario := with_a_late_query(), run, Options(200, resume=is_resumed))
    script(live, (at_s, live.stop))
    return [report.report for report in Published(run / "base.sqlite", scenario.deployment).reports()]


def test_no_number_is_used_again_after_a_whole_copy_of_the_run_is_put_back(tmp_path):
    kept = numbers_until(200, run := tmp_path / "run", is_resumed=False)
    copy = copy_of_run(run, tmp_path / "copy")
    lost, fresh = (numbers_until(300, folder)[len(kept) :] for folder in (run, copy))
    assert max(kept) < min(lost) and max(lost) < min(fresh) and max(fresh) < 2**53


def test_nor_after_a_restore_on_a_machine_whose_clock_has_been_set_back(tmp_path, monkeypatch):
    kept = numbers_until(200, run := tmp_path / "run", is_resumed=False)
    back_up(run)
    lost = numbers_until(300, run)[len(kept) :]
    restore(run, run.with_suffix(".sqlite"))
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    assert max(lost) < min(numbers_until(400, run)[len(kept) :])


@pytest.mark.parametrize("is_own_resumed_first", [False, True])
def test_the_store_of_a_copy_that_has_gone_its_own_way_is_refused(tmp_path, is_own_resumed_first):
    numbers_until(200, run := tmp_path / "run", is_resumed=False)
    if is_own_resumed_first:
        numbers_until(215, run)
    numbers_until(260, copy := copy_of_run(run, tmp_path / "copy"))
    numbers_until(320, run)
    back_up(copy)
    restore(run, copy.with_suffix(".sqlite"))
    assert_is_refused(run, "gone its own way", with_a_late_query())


def test_so_is_that_of_a_run_which_went_on_after_it_was_copied(tmp_path):
    live = LiveRun(scenario := with_a_late_query(), run := tmp_path / "run", Options(200))
    copy = tmp_path / "copy"

    def take_a_snapshot():
        live._wait_until(live._all_settled)
        subprocess.run(["cp", "-a", run, copy], check=True)

    script(live, (200, take_a_snapshot), (260, live.stop))
    numbers_until(320, copy)
    back_up(run)
    restore(copy, run.with_suffix(".sqlite"))
    assert_is_refused(copy, "gone its own way", scenario)


def test_but_not_a_backup_from_before_the_copies_parted_nor_one_from_an_earlier_leg(tmp_path):
    numbers_until(200, run := tmp_path / "run", is_resumed=False)
    back_up(run)
    numbers_until(240, copy := copy_of_run(run, tmp_path / "copy"))
    back_up(copy)
    for at_s, backup in (280, run.with_suffix(".sqlite")), (320, copy.with_suffix(".sqlite")):
        restore(copy, backup)
        numbers_until(at_s, copy)
    assert_ends_with_every_window(with_a_late_query(), copy)


READER = """import sqlite3, sys
store = sqlite3.connect(sys.argv[1])
store.executescript("BEGIN; SELECT count(*) FROM state;")
print(flush=True)
sys.stdin.read()"""


def test_a_reader_of_a_restored_store_does_not_hold_up_the_base(tmp_path):
    kill(tmp_path)
    restore(tmp_path, tmp_path / "backup.sqlite")
    command = [sys.executable, "-c", READER, tmp_path / "base.sqlite"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        reader.stdout.readline()
        LiveRun(SCENARIO, tmp_path, Options(100, resume=True)).run()
        assert reader.poll() is None
    assert not (tmp_path / "failures.log").exists()
    assert pq.read_table(tmp_path / "reports.parquet")


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_resumed_run_speaks_of_a_loss_only_if_there_was_one(tmp_path, is_lost):
    live = LiveRun(SCENARIO, tmp_path, Options(100))
    script(live, (200, live.stop))
    if is_lost:
        lose_every_copy(tmp_path)
    LiveRun(SCENARIO, tmp_path, Options(100, resume=True)).run()
    notices = Published(tmp_path / "base.sqlite", SCENARIO.deployment).notices()
    assert any("the base started at" in each.text for each in notices) == is_lost
