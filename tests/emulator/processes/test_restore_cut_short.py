"""A loss that is not seen through: the run is killed in the midst of making it good, or reaches its end."""

import json
import multiprocessing
import os
import shutil
import signal
from dataclasses import replace
from pkgutil import resolve_name

import pytest

from meshjoin.base.program import Base
from meshjoin.base.results.published import Published
from meshjoin.emulator.board import Software
from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.lab.readers import Reader
from meshjoin.scenario.model import Fault
from meshjoin.scenario.read import as_it_happened
from meshjoin.verify.verdict import verify
from tests.emulator.processes.test_restored_by_hand import (
    assert_has_every_window,
    back_up,
    restore,
    with_a_late_query,
)
from tests.support.processes import hang, script
from tests.support.scenarios import fault

ROLLED_BACK = with_a_late_query(replace(fault("rollback", 230, 235, 0), back_ms=60_000))
STEPS = {
    "logging": "meshjoin.emulator.run_folder:RunFolder.write_ahead",
    "dropping the history": "meshjoin.emulator.backups:Backups._remove_generations",
    "the whole restore": "meshjoin.emulator.base_mote:BaseMote.note_restore",
}


def resume_until_killed_after(step, run):
    owner, name = STEPS[step].rsplit(".", 1)
    do = resolve_name(STEPS[step])

    def do_and_die(*args):
        do(*args)
        if (run / "resume.log").stat().st_size > logged_bytes or step != "logging":
            os.kill(os.getpid(), signal.SIGKILL)

    logged_bytes = (run / "resume.log").stat().st_size
    setattr(resolve_name(owner), name, do_and_die)
    LiveRun(ROLLED_BACK, run, Options(200, resume=True)).run()


def go_on_until(at_s, run, reader):
    """Then a client reads on. It must be told of the loss, once, and have every window that the store has."""
    live, told = LiveRun(ROLLED_BACK, run, Options(200, resume=True)), len(reader.told)
    script(live, (at_s, live.stop))
    reader.read(archive := Published(run / "base.sqlite", ROLLED_BACK.deployment))
    assert not reader.problems and len(reader.told) == told + 1
    assert {(each.query_id, each.window_end) for each in archive.reports()} <= reader.held.keys()


@pytest.mark.parametrize("step", STEPS)
def test_a_client_lacks_no_report_though_the_run_is_killed_in_the_midst_of_a_restore(tmp_path, step):
    run, backup, replaced = tmp_path / "run", tmp_path / "backup.sqlite", tmp_path / "run.sqlite"
    live = LiveRun(ROLLED_BACK, run, Options(200))
    script(live, (225, lambda: (back_up(run), shutil.move(replaced, backup))), (290, live.stop))
    (reader := Reader()).read(Published(run / "base.sqlite", ROLLED_BACK.deployment))
    back_up(run)
    restore(run, backup)
    medium = multiprocessing.get_context("spawn").Process(target=resume_until_killed_after, args=[step, run])
    medium.start()
    medium.join()
    assert medium.exitcode == -signal.SIGKILL
    go_on_until(330, run, reader)
    restore(run, replaced)
    go_on_until(380, run, reader)
    assert len(json.loads((run / "run.json").read_text())["restored_ms"]) == 2


@pytest.mark.parametrize("is_stopped", [True, False], ids=["in a stop", "as the run goes on"])
@pytest.mark.parametrize("is_replaced", [True, False], ids=["old store", "no store"])
def test_confirmed_changes_outlast_a_restore_after_which_the_base_never_returns(
    tmp_path, is_stopped, is_replaced
):
    def lose_the_store():
        restore(run, run.with_suffix(".sqlite"))
        if not is_replaced:
            (run / "base.sqlite").unlink()

    scenario, run = with_a_late_query(Fault(300_000, None, "crash", (0,))), tmp_path / "run"
    live = LiveRun(scenario, run, Options(400))
    script(live, (190, lambda: back_up(run)), (320, live.stop if is_stopped else lose_the_store))
    if is_stopped:
        lose_the_store()
        LiveRun(scenario, run, Options(400, resume=True)).run()
    assert [text["name"] for text in json.loads((run / "queries.json").read_text())] == ["wet", "late"]
    assert not (run / "resume.log").exists()
    assert verify(as_it_happened(scenario, run), run, operated=True).violations == ()


class StuckOverTheEnd(Base):
    def step(self, now_ms):
        self.store._db.execute(f"PRAGMA query_only = {300_000 < now_ms < 500_000}")
        super().step(now_ms)


def test_a_run_does_not_end_while_its_store_takes_no_commit(tmp_path, caplog):
    scenario = with_a_late_query()
    LiveRun(scenario, tmp_path, Options(200, software=Software(served=f"{__name__}:StuckOverTheEnd"))).run()
    reports = Published(tmp_path / "base.sqlite", scenario.deployment).reports(query="wet")
    assert [r.window_start // 1000 for r in reports if r.status == "complete"] == [*range(120, 390, 30)]
    assert caplog.text.count("store cannot be written") == 1


class StuckWithNothingToDo(Base):
    has_failed = False

    def step(self, now_ms):
        super().step(now_ms)
        if now_ms > 380_000 and not self.has_failed:
            self.store._copies.failure, self.has_failed = "a change was refused", True
        elif 400_000 < now_ms < 700_000:
            self.store._copies.failure = "another was"


def test_but_a_write_that_failed_once_does_not_keep_it_from_ending(tmp_path):
    software = Software(served=f"{__name__}:StuckWithNothingToDo")
    live = LiveRun(with_a_late_query(), tmp_path, Options(400, software=software))
    script(live, (2_000, live.stop))
    assert live.is_over


@pytest.mark.parametrize("how", ["rollback", "by hand"])
def test_nor_before_it_has_made_good_a_loss_in_a_drill_that_outlasts_the_scenario(tmp_path, how):
    scenario, run = with_a_late_query(), tmp_path / "run"
    live = LiveRun(scenario, run, Options(200))
    drill = Fault(390_000, 450_000, "crash" if how == "by hand" else how, (0,), 200_000)
    steps = [(190, lambda: back_up(run)), (390, lambda: live.world.inject(drill))]
    script(live, *steps, *[(395, lambda: restore(run, run.with_suffix(".sqlite")))] * (how == "by hand"))
    assert_has_every_window(scenario, run, unexplained=how == "by hand")


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_loss_that_the_scenario_puts_over_its_end_leaves_the_queries_on_record(tmp_path, kind):
    scenario = with_a_late_query(Fault(390_000, 450_000, kind, (0,), 200_000))
    summary = LiveRun(scenario, tmp_path, Options(200)).run()
    assert summary.ended_ms == scenario.deployment.settings.finish_ms
    assert [text["name"] for text in json.loads((tmp_path / "queries.json").read_text())] == ["wet", "late"]
    assert verify(as_it_happened(scenario, tmp_path), tmp_path).violations == ()


class ChangedEveryMinute(Base):
    changed_ms = 0

    def step(self, now_ms):
        super().step(now_ms)
        if now_ms > self.changed_ms + 60_000:
            self.changed_ms = now_ms
            with self.store.transaction(now_ms):
                self.store.raise_catalog_version()


def test_changes_of_the_catalog_do_not_prolong_the_extra_time(tmp_path):
    software = Software(served=f"{__name__}:ChangedEveryMinute")
    live = LiveRun(with_a_late_query(), tmp_path, Options(400, software=software))
    drill = Fault(300_000, 310_000, "rollback", (0,), 30_000)
    script(live, (300, lambda: live.world.inject(drill)), (1_200, live.stop))
    assert live.is_over and live.world.agenda.now_ms == 910_000


def test_but_reports_do(tmp_path, monkeypatch):
    monkeypatch.setattr("meshjoin.emulator.processes.overtime.CATCH_UP_MS", 1_000)
    scenario = with_a_late_query()
    settings = replace(scenario.deployment.settings, drain_ms=30_000)
    scenario = replace(scenario, deployment=replace(scenario.deployment, settings=settings))
    live = LiveRun(scenario, tmp_path, Options(200))
    script(live, (420, lambda: live.world.inject(Fault(420_000, 429_500, "rollback", (0,), 1_000))))
    [last] = Published(tmp_path / "base.sqlite", scenario.deployment).latest_reports(limit=1)
    assert live.world.agenda.now_ms >= last.reported_at + 120_000 > 430_500


def test_a_run_does_not_end_while_its_base_hangs(tmp_path):
    """As it does in a sync that never returns."""
    scenario = with_a_late_query()
    live, wakes = LiveRun(scenario, tmp_path, Options(200)), []
    script(live, (300, lambda: wakes.append(hang(live, 0, patience_s=6))), (700, lambda: wakes.pop()()))
    assert_has_every_window(scenario, tmp_path)


def test_a_restore_in_a_stop_is_excused_though_an_older_release_kept_no_list_of_stops(tmp_path):
    live = LiveRun(scenario := with_a_late_query(), run := tmp_path / "run", Options(200))
    script(live, (200, lambda: back_up(run)), (300, live.stop))
    restore(run, run.with_suffix(".sqlite"))
    LiveRun(scenario, run, Options(200, resume=True)).run()
    facts = json.loads((run / "run.json").read_text())
    del facts["resumed_ms"]
    (run / "run.json").write_text(json.dumps(facts))
    assert facts["restored_ms"]
    assert_has_every_window(scenario, run)
