"""A part of the store is deleted or replaced under the running base, with the operator's display on."""

import shutil
import sqlite3
import subprocess
from contextlib import closing

import numpy as np
import pytest

from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.cli.run_display import RunDisplay
from meshjoin.emulator.board import Software
from meshjoin.emulator.processes.driver import LiveRun, Options
from meshjoin.emulator.processes.remote_base import RemoteBase
from meshjoin.store.errors import StoreError, UnreadableStore
from meshjoin.store.store import Store
from tests.emulator.processes.test_restored_by_hand import (
    assert_ends_with_every_window,
    assert_has_every_window,
    back_up,
    restore,
    with_a_late_query,
)
from tests.support.processes import script
from tests.support.scenarios import fault


def live_through(act, scenario, run):
    live = LiveRun(scenario, run, Options(200))
    display = RunDisplay(scenario.deployment, run)

    def disturb():
        display.show_time_and_results(200_000)
        live.world.base.device.come_to_rest()
        act()

    live.world.agenda.at(160_000_000, back_up, run)
    live.world.agenda.at(200_000_000, disturb)
    live.run(display.show_time_and_results)
    return live


@pytest.mark.parametrize("parts", ["base.sqlite-wal", "base.sqlite-*"])
def test_a_log_that_is_deleted_is_made_good(tmp_path, parts):
    scenario, run = with_a_late_query(), tmp_path / "run"
    live = live_through(lambda: [part.unlink() for part in run.glob(parts)], scenario, run)
    assert live.failures == 0
    assert_has_every_window(scenario, run, unexplained=1)


@pytest.mark.parametrize("how", ["rm", "cp", "mv"])
def test_a_log_that_is_left_without_its_store_stops_the_run_and_nothing_is_spoilt(tmp_path, how):
    scenario, run, left = with_a_late_query(), tmp_path / "run", {}
    store, log, backup = run / "base.sqlite", run / "base.sqlite-wal", run.with_suffix(".sqlite")

    def act():
        left.update({log: log.read_bytes()} | ({} if how == "rm" else {store: backup.read_bytes()}))
        store.unlink() if how == "rm" else {"cp": shutil.copyfile, "mv": shutil.move}[how](backup, store)

    with pytest.raises(UnreadableStore, match="that is gone" if how == "rm" else "belongs to another store"):
        live_through(act, scenario, run)
    assert log.read_bytes().startswith(left.pop(log)) and not (run / "failures.log").exists()
    assert {path: path.read_bytes() for path in run.glob("base.sqlite")} == left
    for part in run.glob("base.sqlite-*"):
        part.unlink()
    assert_ends_with_every_window(scenario, run)


class CopiedOver(BaseWithRadio):
    """A backup lands on its store as a checkpoint begins, which then puts its own first page back.
    All that the backup lacks, and the checkpoint does not write, is a row that no export reads."""

    def on_timer(self, now_ms, battery_mj):
        super().on_timer(now_ms, battery_mj)
        store, backup = self.store, self.store._path.parent.with_suffix(".sqlite")
        if now_ms > 300_000 and not backup.exists():
            with closing(sqlite3.connect(backup)) as copy:
                store._db.backup(copy)
            store.add_recalled(0, 1, np.zeros((0, 3), int), b"")
            store._db.execute("PRAGMA wal_checkpoint(RESTART)")
            store.put_state("shelf", now_ms)
            subprocess.run(["cp", backup, store._path], check=True)
            store._db.execute("PRAGMA wal_checkpoint(PASSIVE)")


def test_a_run_does_not_finish_on_a_store_that_a_copy_has_spoilt_in_a_checkpoint(tmp_path):
    scenario, run = with_a_late_query(), tmp_path / "run"
    with pytest.raises(UnreadableStore, match="is damaged"):
        LiveRun(scenario, run, Options(200, software=Software(base=f"{__name__}:CopiedOver"))).run()
    restore(run, run.with_suffix(".sqlite"))
    assert_ends_with_every_window(scenario, run)


class SwappedWhileStarting(BaseWithRadio):
    """Its store is open by then."""

    def __init__(self, deployment, key, store_path, strategy, now_ms, *others, **options):
        super().__init__(deployment, key, store_path, strategy, now_ms, *others, **options)
        if now_ms == 260_000:
            restore(store_path.parent, store_path.parent.with_suffix(".sqlite"))


@pytest.mark.parametrize("how", ["deleted", "replaced", "replaced once open"])
def test_a_store_that_is_lost_while_the_base_is_starting_is_made_good(tmp_path, monkeypatch, how):
    scenario, run, boot = with_a_late_query(fault("crash", 250, 260, 0)), tmp_path / "run", RemoteBase.boot

    def boot_on_another_store(base, now_ms):
        if now_ms == 260_000 and how != "replaced once open":
            restore(run, run.with_suffix(".sqlite"))
            if how == "deleted":
                (run / "base.sqlite").unlink()
        boot(base, now_ms)

    monkeypatch.setattr(RemoteBase, "boot", boot_on_another_store)
    software = Software(base=f"{__name__}:{'SwappedWhileStarting' if 'open' in how else 'BaseWithRadio'}")
    script(live := LiveRun(scenario, run, Options(200, software=software)), (160, lambda: back_up(run)))
    assert live.failures == 0
    assert_has_every_window(scenario, run, unexplained=1)


def test_a_backup_that_is_copied_over_it_then_is_not_opened_under_the_old_log(tmp_path, monkeypatch):
    scenario, run, boot = with_a_late_query(fault("crash", 250, 260, 0)), tmp_path / "run", RemoteBase.boot

    def boot_on_another_store(base, now_ms):
        if now_ms == 260_000:
            shutil.copyfile(run.with_suffix(".sqlite"), run / "base.sqlite")
        boot(base, now_ms)

    monkeypatch.setattr(RemoteBase, "boot", boot_on_another_store)
    with pytest.raises(UnreadableStore, match="belongs to another store"):
        script(LiveRun(scenario, run, Options(200)), (160, lambda: back_up(run)))
    assert (run / "base.sqlite").read_bytes() == run.with_suffix(".sqlite").read_bytes()


def restore_through_sqlite(run):
    with (
        closing(sqlite3.connect(run.with_suffix(".sqlite"))) as backup,
        closing(sqlite3.connect(run / "base.sqlite")) as store,
    ):
        backup.backup(store)


def test_a_backup_that_sqlite_restores_into_the_running_store_is_made_good(tmp_path):
    scenario, run = with_a_late_query(), tmp_path / "run"
    live = LiveRun(scenario, run, Options(200))
    script(live, (160, lambda: back_up(run)), (260, lambda: restore_through_sqlite(run)))
    assert live.failures == 0
    assert_has_every_window(scenario, run, unexplained=1)


def test_no_commit_goes_on_top_of_such_a_restore_to_hide_it(tmp_path):
    (run := tmp_path / "run").mkdir()
    with closing(Store(run / "base.sqlite", True, 0)) as store:
        back_up(run)
        store.put_state("shelf", "confirmed")
        restore_through_sqlite(run)
        with pytest.raises(StoreError, match="another program"):
            store.put_state("shelf", "later")
        assert store.state("shelf") is None
