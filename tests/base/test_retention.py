"""The store lets the past go, but nothing that is still needed."""

import sqlite3
from contextlib import closing
from dataclasses import replace
from unittest.mock import Mock

import pytest

from meshjoin.alarms import records
from meshjoin.alarms.model import Rule
from meshjoin.base.catalog import Catalog, planning
from meshjoin.base.past.questions import Asked
from meshjoin.base.results import eviction
from meshjoin.base.results.batches import JoinedBatch, pack_batches
from meshjoin.base.results.evicted import saved_spans
from meshjoin.base.retention import Keeping
from meshjoin.emulator.board import MESHJOIN
from meshjoin.store import retention
from meshjoin.store.copies import Copies
from meshjoin.store.errors import Removed, StoreError
from meshjoin.store.paths import log_of
from tests.support import derived
from tests.support.fleet import change
from tests.support.mesh import DRY, FLASH_FLOOD, STORM, TOTAL, complete, line_of, query, summary

KEEP_MS = 600_000


@pytest.fixture
def mesh(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    monkeypatch.setattr(retention, "REPORTS_AT_ONCE", 7)
    mesh = line_of("base", "relay", "soil", "rain", seconds=15_000).running(FLASH_FLOOD, TOTAL)
    mesh.measure(**STORM)
    return mesh


def prune(mesh, **more):
    while mesh.base.retention.step(mesh.simulation.now_ms, Keeping(KEEP_MS, **more)):
        pass
    return mesh


def rows_by_report(mesh):
    archive = type(mesh.archive)(mesh.simulation.store_path, mesh.deployment)  # with nothing in its caches
    return {each.report: archive.rows(each, whole_window=True).to_pylist() for each in archive.reports()}


def pages_of(path):
    with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as db:
        return db.execute("PRAGMA page_count").fetchone()[0]


def test_both_copies_stop_growing_and_the_base_goes_on_through_a_crash_and_a_rebuild(mesh):
    path, pages = mesh.simulation.store_path, {}
    for at_s in range(600, 14_401, 600):
        before = rows_by_report(mesh.run_to(at_s))
        assert rows_by_report(prune(mesh)).items() <= before.items()
        pages[at_s] = pages_of(path), pages_of(log_of(path))
    assert all(late <= early + 2 for early, late in zip(pages[7_200], pages[14_400], strict=True)), pages
    path.unlink()
    mesh.fault("crash", 0, for_s=10)
    starts_s = [r.window_start // 1000 for r in mesh.run_to(14_700).reports() if r.query == "flash_flood"]
    assert starts_s == list(range(13_710, 14_641, 30))
    assert mesh.story_of(14_640) == [complete(rows=9), complete(rows=1)]


def test_a_window_under_way_that_outlasts_the_period_is_no_cause_for_a_warning(monkeypatch):
    monkeypatch.setattr("meshjoin.base.retention.DAY_MS", 900_000)
    text = summary("long", "SELECT sum(mm) FROM rain", "HOPPING (SIZE 1 HOUR, ADVANCE BY 5 MINUTES)")
    mesh = line_of("base", "rain", seconds=6_000).running(text)
    assert not prune(mesh.run_to(5_000)).base.retention.warnings
    assert mesh.base.store.floor.readings_ms <= mesh.base.catalog.owing[0].next_start_ms


def test_a_window_that_waits_for_a_node_keeps_all_that_it_needs_and_so_does_its_revision(mesh, monkeypatch):
    monkeypatch.setattr("meshjoin.base.retention.DAY_MS", 600_000)
    mesh.run_to(1_990).fault("sleep", 3, for_s=3_000)
    for at_s in range(2_100, 4_900, 300):
        prune(mesh.run_to(at_s))
    assert not mesh.reports(1_800) and "such as 3: retire" in mesh.base.retention.warnings[0]
    for at_s in range(4_980, 5_400, 30):
        prune(mesh.run_to(at_s))
    revision, _ = sorted(mesh.reports(2_010), key=lambda report: report.query)
    assert (revision.revision, revision.status) == (1, "complete") and not mesh.base.retention.warnings
    assert len(rows_by_report(mesh)[revision.report]) == 9
    assert mesh.archive.revisions(revision) == [revision]
    assert prune(mesh.run_to(7_000)).base.store.floor.readings_ms > 5_000_000


LONG = summary("long", "SELECT node, sum(mm) AS mm FROM fallen GROUP BY node", "TUMBLING (SIZE 30 MINUTES)")


@pytest.mark.parametrize("away_s", [300, 2_000])
def test_a_total_over_reports_that_outlasts_the_period_is_revised_and_then_goes(away_s, monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    mesh = derived.catchments(seconds=9_000).running(derived.FALLEN, LONG)
    mesh.measure(**STORM)
    mesh.run_to(3_500).fault("partition", derived.LOWER_GAUGE, for_s=away_s)
    for at_s in range(3_510, 3_900 + away_s, 5):
        prune(mesh.run_to(at_s))
    last = derived.reports(mesh, "long", 3_600)[-1]
    assert last.status == "complete" and [row[1] for row in derived.rows(mesh, last)] == [1_620, 1_620]
    assert prune(mesh.run_to(7_500)).base.store.floor.windows_ms > 5_400_000


def test_but_a_gauge_that_is_retired_does_not_hold_its_reports_for_ever(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    mesh = derived.catchments(seconds=9_000).running(derived.FALLEN, LONG)
    mesh.run_to(3_500).fault("crash", derived.LOWER_GAUGE)
    change(mesh.run_to(3_900), lambda fleet: fleet.retire(derived.LOWER_GAUGE))
    assert prune(mesh.run_to(7_500)).base.store.floor.windows_ms > 5_400_000


def test_a_question_never_takes_removed_readings_for_none(mesh):
    def ask(from_ms):
        return mesh.base.past.ask(
            mesh.simulation.now_ms, Asked("SELECT count(*) AS n FROM rain", from_ms, from_ms + 60_000)
        )

    mesh.run_to(3_000)
    first = ask(300_000)
    prune(mesh).run_to(3_200)
    assert mesh.archive.answer_to(first.id)["n"].to_pylist() == [6]
    floor_ms = prune(mesh).base.store.floor.readings_ms
    assert "keeps no more" in ask(floor_ms - 1).reason
    second = ask(floor_ms)
    prune(mesh.run_to(4_500))
    assert mesh.archive.answer_to(second.id)["n"].to_pylist() == [6]
    with pytest.raises(Removed):
        mesh.archive.answer_to(first.id)


def test_what_the_broker_lacks_stays(mesh):
    unsent = mesh.run_to(3_000).reports(600)[0]
    assert prune(mesh, unsent_ms=unsent.reported_at).reports()[0] == unsent


def test_a_report_that_goes_while_it_is_read_is_not_taken_for_damage(mesh):
    old = mesh.run_to(3_000).reports(600)
    notices = prune(mesh).base.store.notices()
    for report in old:
        for read in mesh.archive.rows, mesh.archive.matched_nodes, mesh.archive.revisions:
            with pytest.raises(Removed):
                read(report)
    assert mesh.base.store.notices() == notices


def test_a_window_that_always_fails_does_not_hold_the_store_for_ever(mesh):
    mesh.run_to(3_000).base.windows._evicted.put([(0, 300_000)])
    assert prune(mesh).base.store.floor.windows_ms > 2_000_000
    mesh.base.windows._evicted.release()
    assert not mesh.base.windows._evicted.spans


def test_only_the_history_of_an_alarm_that_has_ended_goes(mesh):
    def changes():
        return [
            event.change
            for event in prune(mesh).archive.read(records.events)
            if event.alarm.rule == "flash_flood"
        ]

    mesh.base.alarms.set_rule(mesh.simulation.now_ms, "flash_flood", Rule(place=["gauge"], value="mm"))
    mesh.run_to(400).measure(**DRY)
    mesh.run_to(600).measure(**STORM)
    mesh.run_to(700)
    assert changes() == ["raised", "cleared", "raised"]
    mesh.run_to(3_000).measure(**DRY)
    assert changes() == ["raised"]


def test_a_start_plans_no_text_that_has_ended(mesh, monkeypatch):
    for mm in range(3):
        mesh.run_to(600 * (mm + 1)).base.catalog_api.replace(
            mesh.simulation.now_ms, sql := query(where=f"r.mm > {mm}")
        )
    planned, plan_query = [], planning.plan_query
    monkeypatch.setattr(planning, "plan_query", lambda *a, **k: planned.append(a[0]) or plan_query(*a, **k))
    Catalog(mesh.deployment, mesh.run_to(2_400).base.store)
    assert planned == [TOTAL, sql]


def test_to_retire_a_dead_node_lets_its_windows_go(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    mesh = line_of("base", "soil", "rain", "soil", seconds=6_000)
    mesh.with_software(replace(MESHJOIN, base="tests.support.wired:Wired")).running(FLASH_FLOOD).measure(
        **STORM
    )
    mesh.run_to(400).fault("crash", 3)
    assert mesh.run_to(600).reports()[-1].missing == [3]

    def floor_after(time_s):
        base = mesh.run_to(time_s).base.base
        while base.retention.step(1000 * time_s, Keeping(KEEP_MS)):
            pass
        return base.store.floor

    assert floor_after(3_000).windows_ms < 400_000
    change(mesh, lambda fleet: fleet.retire(3))
    assert floor_after(4_500).readings_ms > 3_000_000
    assert not saved_spans(mesh.run_to(4_600).base.base.store)


def test_a_retired_node_holds_nothing_even_if_logs_last_longer_than_the_period_kept(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 10 * KEEP_MS)
    mesh = line_of("base", "soil", "rain", "soil", seconds=6_000)
    mesh.with_software(replace(MESHJOIN, base="tests.support.wired:Wired")).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(400).fault("crash", 3)
    change(mesh.run_to(500), lambda fleet: fleet.retire(3))
    base = mesh.run_to(3_000).base.base
    while base.retention.step(3_000_000, Keeping(KEEP_MS)):
        pass
    assert base.store.floor.windows_ms > 700_000, base.store.floor


@pytest.mark.parametrize("way", ["reload", "evicted"])
def test_a_young_window_that_starts_below_the_floor_is_still_revised(mesh, monkeypatch, way):
    if way == "reload":
        monkeypatch.setattr("meshjoin.base.program.RELOADS_FROM_MS", 0)
    prune(mesh.run_to(3_000)).fault("sleep", 3, for_s=1_500 if way == "evicted" else 400)
    soaked = summary(
        "soaked", "SELECT count(*) AS n FROM rain", "HOPPING (SIZE 15 MINUTES, ADVANCE BY 1 MINUTE)"
    )
    assert mesh.base.catalog_api.submit(3_000_000, soaked, at_once=True).admitted

    def first_window():
        return [r.status for r in mesh.reports() if (r.query, r.window_end) == ("soaked", 3_120_000)]

    assert mesh.run_to(3_200).base.store.floor.windows_ms > 2_220_000 and first_window() == ["incomplete"]
    if way != "evicted":
        mesh.fault("crash", 0, for_s=10)
    mesh.run_to(5_200)
    assert first_window()[-1] == "complete"


def test_a_round_that_cannot_be_saved_is_saved_with_the_next(mesh, monkeypatch):
    base = mesh.run_to(300).base
    base._inbox.joined, base.topology.is_saved = [batch := JoinedBatch(1_000, 7, ((1, 0, 1),))], False
    with monkeypatch.context() as patch:
        patch.setattr(Copies, "_require_room", Mock(side_effect=StoreError))
        base._checkpoint.save(300_000)
    assert not base.topology.is_saved
    base._checkpoint.save(300_000)
    saved = base.store.read(
        lambda db: db.execute("SELECT data FROM batches WHERE first_ms = 1000").fetchall()
    )
    assert saved == [(pack_batches([batch]),)]
