"""An operator puts a backup in the place of both copies of the base's store, before or after other losses."""

import shutil
import sqlite3
from contextlib import closing
from dataclasses import replace
from itertools import count

import pytest

from meshjoin.lab.readers import Reader
from meshjoin.scenario.model import Fault
from meshjoin.store.errors import UnreadableStore
from meshjoin.verify.violation import Promise
from tests.support.admission import PROBES, RAIN, behind_six_gauges
from tests.support.copies import LOSSES, lose_every_copy
from tests.support.epochs import catch_up
from tests.support.known_issues import promised
from tests.support.mesh import FLASH_FLOOD, STORM, Mesh, line_of

EVERY_WINDOW = dict.fromkeys(range(240_000, 1_140_000, 30_000), 9)


def in_a_storm():
    mesh = line_of("base", "relay", "soil", "rain", seconds=900).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    return mesh


def backup_of(mesh):
    path = mesh.folder.with_name(f"{mesh.simulation.now_ms}.sqlite")
    with closing(sqlite3.connect(mesh.folder / "base.sqlite")) as store:
        store.execute("VACUUM INTO ?", [str(path)])
    return path


def restore(mesh, backup):
    """To the base and to the run's records, a stop and a resumption are a crash."""
    mesh.fault("crash", 0, for_s=10)
    lose_every_copy(mesh.run_to(mesh.simulation.now_ms / 1000 + 5).folder)
    if backup:
        backup.rename(mesh.folder / "base.sqlite")


def assert_has_every_window(mesh):
    verdict = mesh.verdict(operated=True)
    assert verdict.ok, "\n".join(map(str, verdict.violations))
    assert {report.window_start: report.total_rows for report in mesh.reports()} == EVERY_WINDOW


@pytest.mark.parametrize("back_s", [200, 500], ids=["to after the backup", "to before it"])
def test_a_rollback_does_not_bring_back_the_store_that_a_backup_has_replaced(back_s):
    mesh = in_a_storm().run_to(400)
    backup, kept = backup_of(mesh), mesh.reports()
    restore(mesh.run_to(700), backup)
    mesh.run_to(800).simulation.inject(Fault(800_000, 810_000, "rollback", (0,), back_s * 1000))
    assert_has_every_window(mesh)
    assert [report for report in mesh.reports() if report.reported_at < 800_000] == kept


@pytest.mark.parametrize("loss", ["deleted", "an old copy put in its place"])
def test_nor_one_that_stood_in_for_it_until_the_commit_log_had_rebuilt_it(loss):
    mesh = in_a_storm()
    old = backup_of(mesh.run_to(300))
    kept = mesh.run_to(500).reports()
    mesh.fault("crash", 0, for_s=10)
    LOSSES[loss](mesh.run_to(502).folder / "base.sqlite", old, 1)
    mesh.run_to(600).simulation.inject(Fault(600_000, 610_000, "rollback", (0,), 95_000))
    assert_has_every_window(mesh)
    assert mesh.reports()[: len(kept)] == kept


def test_a_rollback_to_before_the_backups_were_deleted_is_judged_by_what_it_took():
    mesh = in_a_storm().run_to(700)
    kept = mesh.reports()
    shutil.rmtree(mesh.folder / "base.backups")
    mesh.run_to(800).simulation.inject(Fault(800_000, 810_000, "rollback", (0,), 300_000))
    assert_has_every_window(mesh)
    assert mesh.reports()[: len(kept)] == kept


@pytest.mark.parametrize("restored_s", [605, 615, 800], ids=["inside it", "just after", "long after"])
@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_backup_makes_good_a_later_loss(kind, restored_s):
    mesh = in_a_storm().run_to(500)
    backup, kept = backup_of(mesh), mesh.reports()
    mesh.run_to(600).simulation.inject(Fault(600_000, 612_000, kind, (0,), 300_000))
    restore(mesh.run_to(restored_s), backup)
    assert_has_every_window(mesh)
    assert (reports := mesh.reports())[: len(kept)] == kept
    assert [(r.follows, r.follows_in_query) for r in reports] == [
        (n, n) for n in (0, *(r.report for r in reports[:-1]))
    ]


@pytest.mark.parametrize("loss", ["wipe", "rollback", "restore"])
def test_a_reader_is_told_of_each_change_of_copy_and_ends_with_every_window(loss):
    mesh = in_a_storm()
    older, newer = backup_of(mesh.run_to(400)), backup_of(mesh.run_to(600))
    reader, losses = Reader(), count()

    def all_agree_at(at_s):
        ends_ms = sorted(end_ms for _, end_ms in catch_up(reader, mesh.run_to(at_s)).held)
        is_unbroken = ends_ms == list(range(270_000, mesh.reports()[-1].window_end + 1, 30_000))
        return is_unbroken and len(reader.told) == next(losses)

    assert all_agree_at(620)
    if loss == "restore":
        restore(mesh, older)
    else:
        mesh.simulation.inject(Fault(620_000, 630_000, loss, (0,), 220_000))
    assert all_agree_at(760)
    replaced = backup_of(mesh)
    restore(mesh, newer)
    assert all_agree_at(860)
    mesh.simulation.inject(Fault(860_000, 870_000, "rollback", (0,), 300_000))
    assert all_agree_at(960)
    restore(mesh, replaced)
    assert all_agree_at(1_100)
    mesh.base.scrub()
    assert not any("rebuilt" in notice.text for notice in mesh.base.store.notices())
    assert mesh.verdict(operated=True).violations == ()


def test_but_not_an_earlier_wipe():
    mesh = in_a_storm()
    mesh.run_to(400).fault("wipe", 0, for_s=10)
    backup, kept = backup_of(mesh.run_to(600)), mesh.reports()
    mesh.run_to(650).fault("wipe", 0, for_s=10)
    restore(mesh.run_to(800), backup)
    assert mesh.verdict(operated=True).violations == ()
    assert [r.window_start for r in mesh.reports()] == [*range(kept[0].window_start, 1_140_000, 30_000)]


def test_a_restore_can_be_taken_back_by_another():
    mesh = in_a_storm()
    older, newer = backup_of(mesh.run_to(400)), backup_of(mesh.run_to(600))
    restore(mesh.run_to(700), older)
    restore(mesh.run_to(800), newer)
    assert_has_every_window(mesh)


@pytest.mark.parametrize("operated", [True, False])
def test_commits_that_vanish_in_a_crash_are_never_excused_in_silence(operated):
    mesh = in_a_storm()
    backup = backup_of(mesh.run_to(400))
    restore(mesh.run_to(500), backup)
    verdict = mesh.verdict(operated)
    [said] = verdict.caveats if operated else verdict.broken()[Promise.NOT_LOST]
    assert "had lost commits" in said and verdict.ok == operated


def test_a_query_that_the_base_refused_after_the_survey_stays_refused_as_it_was():
    mesh = behind_six_gauges(heard=1).running(PROBES, RAIN, until_s=5)
    decided = mesh.run_to(280).archive.queries()
    restore(mesh, None)
    assert mesh.run_to(400).archive.queries() == decided and decided[0].state == "refused"


def test_so_does_one_that_it_refused_just_before_a_kill():
    mesh = behind_six_gauges(heard=1).running(PROBES, RAIN, until_s=5)
    mesh.run_until(lambda: not mesh.base.catalog.latest("probes").admitted)
    mesh.fault("crash", *range(1, 43), for_s=10)
    restore(mesh, None)
    record = mesh.run_to(240).archive.queries()[0]
    promised(record.state == "refused", record)


def test_a_base_does_not_start_on_the_store_of_another_run():
    mesh, other = in_a_storm(), line_of("base", "relay", "soil", "rain").running(FLASH_FLOOD, seed=2)
    restore(mesh.run_to(400), backup_of(other))
    with pytest.raises(UnreadableStore, match="another run"):
        mesh.run_to(420)


def test_one_recovery_in_a_short_run_is_not_held_against_the_season():
    mesh = behind_six_gauges(heard=1).running()
    mesh.fault("crash", *range(1, 43), for_s=10)
    restore(mesh, None)
    spent_mj = mesh.run_to(420).radio_mj(1)
    assert mesh.run_to(600).radio_mj(1) == spent_mj
    promised((verdict := mesh.verdict(operated=True)).ok, verdict.violations)


def test_nor_does_a_recovery_let_the_quiet_after_the_run_hide_a_drain():
    deployment = behind_six_gauges(heard=6).deployment
    settings = replace(deployment.settings, duration_ms=840_000, drain_ms=1_200_000)
    mesh = Mesh(replace(deployment, settings=settings))
    mesh.in_air(loss=0.15, burst_ms=3_000, burst_from_ms=540_000, burst_until_ms=840_000).running(PROBES)
    mesh.fault("wipe", 0, for_s=5)
    assert list(mesh.verdict().broken()) == [Promise.WITHIN_BUDGET]


def test_but_a_drain_that_outlasts_the_recovery_is():
    mesh = behind_six_gauges(heard=1).running()
    mesh.fault("crash", *range(1, 43), for_s=10)
    restore(mesh, None)
    for time_s in range(390, 480, 30):
        mesh.run_to(time_s).base.repair.roll_call._next_at_ms = 0
    assert list(mesh.verdict(operated=True).broken()) == [Promise.WITHIN_BUDGET]
