"""What no store can do. journal/decisions/lost-store.md has the reasons."""

import builtins
import io
import os
import sqlite3
from contextlib import closing
from unittest.mock import Mock

from meshjoin.base.results import eviction
from meshjoin.base.retention import Keeping
from meshjoin.deployment import Hardware
from meshjoin.store import paths
from meshjoin.store.errors import DamagedStore
from meshjoin.store.store import Store
from meshjoin.store.watch import Watch
from tests.support.known_issues import StillOpen, limit, promised
from tests.support.mesh import STORM, line_of, summary

RAINFALL = summary("rainfall", "SELECT sum(mm) AS mm FROM rain")


def test_the_watch_needs_no_read_of_the_store(tmp_path, monkeypatch):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)):
        watch = Watch(path)
        path.write_bytes(path.read_bytes())
        with monkeypatch.context() as patch:
            for module in builtins, io, os:
                patch.setattr(module, "open", Mock(side_effect=OSError("the disk fails every read")))
            is_noticed = watch.is_disturbed()
    assert is_noticed


@limit("latent-damage")
def test_a_store_outlives_the_loss_of_one_copy_while_the_other_has_unseen_damage(tmp_path):
    with closing(Store(path := tmp_path / "base.sqlite", False, 0)) as store:
        store.put_state("said", "this")
    paths.remove(paths.log_of(path))
    Store(path, False, 0).close()  # so that the log has it in its snapshot
    with closing(sqlite3.connect(paths.log_of(path))) as db, db:
        db.execute("UPDATE state SET data = '\"that\"' WHERE key = 'said'")
    paths.remove(path)
    try:
        with closing(Store(path, False, 0)) as store:
            assert store.state("said") == "this"
    except DamagedStore as error:
        raise StillOpen(error) from None


@limit("log-wraps")
def test_a_source_that_is_cut_off_for_longer_than_its_log_lasts_still_completes_its_windows():
    mesh = line_of("base", "rain rain", seconds=9_000, hardware=Hardware(flash_bytes=3_600)).running(RAINFALL)
    mesh.measure(**STORM)
    mesh.run_to(400).fault("partition", 2, for_s=7_000)
    last = mesh.run_to(8_000).reports(1_200)[-1]
    assert last.final and set(last.causes) <= {"hole"}
    promised(last.status == "complete", last)


@limit("store-grows")
def test_a_node_that_is_gone_for_good_does_not_hold_the_store(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    mesh = line_of("base", "rain rain", seconds=4_000).running(RAINFALL)
    mesh.run_to(400).fault("crash", 2)
    base = mesh.run_to(3_000).base
    assert mesh.reports(1_200)[-1].missing == [2]
    while base.retention.step(3_000_000, Keeping(600_000)):
        pass
    promised(not mesh.reports(1_200), base.store.floor)
