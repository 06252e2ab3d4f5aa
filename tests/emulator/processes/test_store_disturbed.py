"""One copy of the store is lost in a live run, with the operator's display on. It costs only a pause."""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from meshjoin.base.program import Base
from meshjoin.base.results.published import Published
from meshjoin.cli.run_display import RunDisplay
from meshjoin.emulator.board import Software
from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.emulator.processes.remote_base import RemoteBase
from meshjoin.emulator.run_folder import clear
from tests.emulator.processes.test_restored_by_hand import (
    assert_has_every_window,
    back_up,
    restore,
    with_a_late_query,
)
from tests.support.copies import COPIES, LOSSES, keep_a_copy
from tests.support.processes import eventually, pid_of, script
from tests.support.scenarios import fault, frames, table


def with_time_to_finish(*faults):
    """The loss of one copy earns no extra time. This is no more than a loss of both at 200 s would earn."""
    scenario = with_a_late_query(*faults)
    return replace(scenario, deployment=scenario.deployment.lasting_until(800_000))


def assert_lost_nothing(scenario, run, kept):
    assert_has_every_window(scenario, run)
    assert kept and Published(run / "base.sqlite", scenario.deployment).reports()[: len(kept)] == kept
    assert not json.loads((run / "run.json").read_text()).get("restored_ms")
    assert not (run / "failures.log").exists()


def reports_of(run, scenario):
    with (archive := Published(run / "base.sqlite", scenario.deployment)).visit():
        return archive.reports()


@pytest.mark.parametrize("copy", COPIES)
def test_the_base_goes_on_through_every_kind_of_loss_without_a_restart(tmp_path, capfd, copy):
    scenario, run, old, kept = with_time_to_finish(), tmp_path / "run", tmp_path / "old", []
    live, display = LiveRun(scenario, run, Options(200)), RunDisplay(scenario.deployment, run)
    path = COPIES[copy](run / "base.sqlite")

    def disturb(lose):
        live.world.base.device.come_to_rest()
        kept[:] = reports_of(run, scenario)
        capfd.readouterr()
        lose(path, old, 1)
        display.show_time_and_results(live.world.agenda.now_ms)
        eventually(lambda: "has been rebuilt" in capfd.readouterr().err)

    live.world.agenda.at(160_000_000, keep_a_copy, path, old)
    for number, lose in enumerate(LOSSES.values()):
        live.world.agenda.at((200 + 15 * number) * 1_000_000, disturb, lose)
    live.run(display.show_time_and_results)
    assert table(run / "outages.csv") == []
    assert_lost_nothing(scenario, run, kept)


@pytest.mark.parametrize("copy", COPIES)
def test_a_run_resumes_by_itself_after_a_loss_in_each_stop(tmp_path, copy):
    scenario, run, old = with_time_to_finish(), tmp_path / "run", tmp_path / "old"
    live, path = LiveRun(scenario, run, Options(200)), COPIES[copy](run / "base.sqlite")
    script(live, (160, lambda: keep_a_copy(path, old)), (220, live.stop))
    kept = reports_of(run, scenario)
    for at_s, loss in (240, "deleted"), (260, "an old copy copied over it"), (280, "pages garbled"):
        LOSSES[loss](path, old, 1)
        script(live := LiveRun(scenario, run, Options(200, resume=True)), (at_s, live.stop))
    LiveRun(scenario, run, Options(200, resume=True)).run()
    assert_lost_nothing(scenario, run, kept)


def test_a_wipe_strikes_a_log_on_a_second_disk_too(tmp_path):
    scenario, run, far = with_time_to_finish(fault("wipe", 250, 260, 0)), tmp_path / "run", tmp_path / "far"
    LiveRun(scenario, run, Options(200, commit_log=far)).run()
    reports = reports_of(run, scenario)
    assert reports and min(report.reported_at for report in reports) > 260_000
    LOSSES["deleted"](run / "base.sqlite", None, 1)
    Published(run / "base.sqlite", scenario.deployment).recover(b"")
    assert reports_of(run, scenario) == reports and (run / "base.commits").readlink() == far
    clear(run)
    assert not list(tmp_path.glob("far*"))


class CopiedOver(Base):
    """A backup lands on its store as a checkpoint begins, which then puts its own first page back.
    All that the backup lacks, and the checkpoint does not write, is a row that no export reads."""

    def step(self, now_ms):
        super().step(now_ms)
        store, backup = self.store, self.store._path.parent.with_suffix(".sqlite")
        if now_ms > 300_000 and not backup.exists():
            with closing(sqlite3.connect(backup)) as copy:
                store._db.backup(copy)
            store.add_recalled(0, 1, np.zeros((0, 3), int), b"")
            store._copies.checkpoint()
            store.put_state("shelf", now_ms)
            (watch := store._copies._store.watch).begin_writing(watch.file)
            subprocess.run(["cp", backup, store._path], check=True)
            store._db.execute("PRAGMA wal_checkpoint(PASSIVE)")
            watch.end_writing(watch.file)


def test_a_run_does_not_finish_on_a_store_that_a_copy_has_spoilt_in_a_checkpoint(tmp_path):
    scenario, run = with_time_to_finish(), tmp_path / "run"
    LiveRun(scenario, run, Options(200, software=Software(served=f"{__name__}:CopiedOver"))).run()
    assert_has_every_window(scenario, run)
    with closing(sqlite3.connect(run / "base.sqlite")) as store:
        assert store.execute("SELECT count(*) FROM recalled").fetchall() == [(1,)]


class SwappedWhileStarting(Base):
    """Its store is open by then."""

    def __init__(self, deployment, key, store_path, strategy, now_ms, *others, **options):
        super().__init__(deployment, key, store_path, strategy, now_ms, *others, **options)
        if now_ms == 260_000:
            restore(store_path.parent, store_path.parent.with_suffix(".sqlite"))


@pytest.mark.parametrize("how", ["deleted", "replaced", "replaced once open"])
def test_the_loss_of_both_copies_while_the_base_is_starting_is_made_good(tmp_path, monkeypatch, how):
    scenario, run, boot = with_time_to_finish(fault("crash", 250, 260, 0)), tmp_path / "run", RemoteBase.boot

    def boot_on_another_store(base, now_ms):
        if now_ms == 260_000 and how != "replaced once open":
            restore(run, run.with_suffix(".sqlite"))
            if how == "deleted":
                (run / "base.sqlite").unlink()
        boot(base, now_ms)

    monkeypatch.setattr(RemoteBase, "boot", boot_on_another_store)
    software = Software(served=f"{__name__}:{'SwappedWhileStarting' if 'open' in how else 'Base'}")
    script(live := LiveRun(scenario, run, Options(200, software=software)), (160, lambda: back_up(run)))
    assert live.failures == 0
    assert_has_every_window(scenario, run, unexplained="open" not in how)


def test_a_backup_that_is_copied_over_it_then_is_not_opened_under_the_old_log(tmp_path, monkeypatch):
    scenario, run, boot = with_time_to_finish(fault("crash", 250, 260, 0)), tmp_path / "run", RemoteBase.boot

    def boot_on_another_store(base, now_ms):
        if now_ms == 260_000:
            shutil.copyfile(run.with_suffix(".sqlite"), run / "base.sqlite")
        boot(base, now_ms)

    monkeypatch.setattr(RemoteBase, "boot", boot_on_another_store)
    script(LiveRun(scenario, run, Options(200)), (160, lambda: back_up(run)))
    assert_has_every_window(scenario, run)
    assert (run / "base.sqlite.replaced").read_bytes() == run.with_suffix(".sqlite").read_bytes()


class SlowToStartPlanning(Base):
    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self._runner._pool.submit(time.sleep, 4)


@pytest.mark.parametrize("base", ["Base", "SlowToStartPlanning"])
def test_the_gateway_goes_on_while_only_the_base_is_down(tmp_path, monkeypatch, base):
    monkeypatch.setattr("meshjoin.emulator.processes.remote.RESTART_AFTER_MS", 40_000)
    scenario, run = with_time_to_finish(), tmp_path / "run"
    live = LiveRun(scenario, run, Options(200, software=Software(served=f"{__name__}:{base}")))
    script(live, (200, lambda: os.kill(pid_of(run, 0), signal.SIGKILL)))
    assert any(0 in f["heard"] and 205e6 < f["start_us"] < 235e6 for f in frames(run))
    assert_has_every_window(scenario, run)
    assert len(json.loads((run / "run.json").read_text())["base_alone_ms"]) == 1
