"""A base that reads its past a piece at a time says what one does that has read it all first."""

import gc
import sqlite3
from contextlib import closing

import pytest

from meshjoin.base import program
from meshjoin.base.catalog import planning
from meshjoin.base.evidence import panes
from meshjoin.base.results import eviction, reload
from meshjoin.base.results.windows import Windows
from meshjoin.base.retention import Keeping
from meshjoin.store.tables import reports_back_from
from tests.support.days import HOUR, TOTALS, TWO_DAYS, slow_mesh
from tests.support.known_issues import known_issue, promised
from tests.support.mesh import FLAGS, FLASH_FLOOD, STORM, TOTAL, line_of, summary

HOURLY = summary("hourly", "SELECT count(*), sum(saturation) FROM soil", "TUMBLING (SIZE 1 HOURS)")


@pytest.fixture(autouse=True)
def in_small_pieces(monkeypatch):
    monkeypatch.setattr(program, "RELOADS_FROM_MS", 0)
    monkeypatch.setattr(program, "RELOADING_S", 0)
    monkeypatch.setattr(reload, "REPORTS_AT_ONCE", 3)
    monkeypatch.setattr(reload, "EVIDENCE_AT_ONCE_MS", 9_001)


def restarted(at_s):
    """The gauge has been away once already, so some windows have been revised."""
    mesh = line_of("base", "soil", "rain", seconds=8_400).running(FLASH_FLOOD, TOTAL, HOURLY)
    mesh.measure(**STORM)
    mesh.run_to(400).fault("sleep", 2, for_s=300)
    mesh.run_to(1_000).fault("sleep", 2, for_s=at_s - 990)
    before = mesh.run_to(at_s).base.windows.incomplete_windows
    mesh.fault("crash", 0, for_s=2)
    return mesh.run_to(at_s + 5), before


@pytest.mark.parametrize("at_s", [5_000, 7_190])
def test_new_windows_do_not_wait_for_the_past_and_nothing_of_that_is_lost(at_s, monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 3_000 * HOUR)  # so that there is much to read
    mesh, before = restarted(at_s)
    last = mesh.base.store.last_report
    base = mesh.run_to(at_s + 70).base
    assert base.windows.is_reloading and base.store.last_report > last
    assert base.windows.incomplete_windows < before > 150
    assert base.retention.heard_ms and not base.retention.step(1000 * (at_s + 70), Keeping(60_000))
    assert base.store.oldest_evidence_ms() < 1_000_000
    mesh.fault("crash", 0, for_s=2)
    windows = mesh.run_to(at_s + 600).base.windows
    assert not windows.is_reloading and not windows.incomplete_windows
    assert mesh.verdict().violations == ()


@pytest.mark.parametrize("hidden", ["min(report)", "min(report) + 2", "max(report)"])
def test_a_report_that_damage_has_hidden_is_missed(tmp_path, hidden):
    mesh = line_of("base", "soil", "rain").running(FLASH_FLOOD).run_to(500)
    newest = mesh.base.store.newest_report()
    with closing(sqlite3.connect(tmp_path / "copy")) as db:
        mesh.base.store.read(lambda own: own.backup(db))
        assert len(reports_back_from(db, newest, 100)) > 5
        db.execute(f"DELETE FROM reports WHERE report = (SELECT {hidden} FROM reports)")
        with pytest.raises(sqlite3.DatabaseError, match="cannot be found"):
            reports_back_from(db, newest, 100)


def test_an_ended_text_is_planned_once_for_all_its_open_windows_and_no_two_in_one_step(monkeypatch):
    monkeypatch.setattr(reload, "REPORTS_AT_ONCE", 1_000)
    monkeypatch.setattr(reload, "EVIDENCE_AT_ONCE_MS", 600_000)
    mesh = line_of("base", "soil", "rain", seconds=900).running(FLASH_FLOOD, TOTAL, FLAGS)
    mesh.measure(**STORM)
    mesh.run_to(300).fault("sleep", 2, for_s=600)
    for name in "flash_flood", "total":
        mesh.run_to(600).base.drop(600_000, name)
    mesh.run_to(800).fault("crash", 0, for_s=2)
    planned, plan_query = [], planning.plan_query

    def plan(sql, *given, **more):
        planned.append((sql, mesh.now_s))
        return plan_query(sql, *given, **more)

    monkeypatch.setattr(planning, "plan_query", plan)
    assert mesh.run_to(850).base.windows.incomplete_windows > 30
    assert not mesh.run_to(1_100).base.windows.incomplete_windows
    gc.collect()
    mesh.base.catalog.entry(1)  # as for each report, while an alarm that it raised is open
    texts, times_s = zip(*(each for each in planned if each[0] != FLAGS), strict=True)
    assert sorted(texts) == [FLASH_FLOOD, TOTAL] and len(set(times_s)) == 2


def test_a_second_restart_after_a_long_outage_forgets_no_old_window(monkeypatch):
    monkeypatch.setattr(eviction, "HORIZON_MS", 300_000)
    mesh = line_of("base", "soil", "rain", seconds=2_700).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(310).fault("sleep", 2, for_s=1_700)
    mesh.run_to(420).fault("crash", 0, for_s=1_400)
    with monkeypatch.context() as slow_disk:
        slow_disk.setattr(Windows, "reload", lambda _: False)
        assert mesh.run_to(1_900).reports()[-1].reported_at > 1_820_000
        mesh.fault("crash", 0, for_s=2)
    assert mesh.run_to(2_800).story_of(330) == [(0, {2: "unreachable"}), (9, {})]


def with_a_slow_store(monkeypatch, piece_ms):
    """It reads one piece in each step, and has restarted just before the end of an hour's window."""
    monkeypatch.setattr(reload, "HURRYING_S", 0)
    monkeypatch.setattr(reload, "EVIDENCE_AT_ONCE_MS", piece_ms)
    mesh = line_of("base", "soil", "rain", seconds=7_500).running(HOURLY, FLASH_FLOOD)
    mesh.run_to(5_000).measure(**STORM)
    mesh.run_to(7_195).fault("crash", 0, for_s=2)
    reports = (each for each in mesh.run_to(7_500).reports() if each.window_end == 7_200_000)
    return mesh, {each.query: each.reported_at for each in reports if not each.revision}


def test_a_window_whose_evidence_is_still_being_read_holds_up_no_other_query(monkeypatch):
    mesh, reported_ms = with_a_slow_store(monkeypatch, 8_001)
    assert reported_ms["flash_flood"] + 10_000 < reported_ms["hourly"] <= 7_260_000
    assert mesh.verdict().violations == ()


def test_nor_does_a_total_of_days_whose_panes_are_still_being_read(monkeypatch):
    monkeypatch.setattr(reload, "HURRYING_S", 0)
    monkeypatch.setattr(reload, "EVIDENCE_AT_ONCE_MS", 600_000)
    monkeypatch.setattr(program, "IDLE_STEP_MS", 20_000)
    mesh, read_ms, unpacked = slow_mesh(54), [], panes.unpacked
    mesh.running(summary("days", TOTALS, TWO_DAYS), summary("hourly", TOTALS, "TUMBLING (SIZE 1 HOUR)"))
    end_ms = (days := mesh.base.catalog.entry(1)).query.windows.end_of(days.next_start_ms)
    mesh.measure(**STORM)
    mesh.run_to(end_ms / 1000 - 5).fault("crash", 0, for_s=2)
    monkeypatch.setattr(
        panes, "unpacked", lambda each: read_ms.append(mesh.simulation.now_ms) or unpacked(each)
    )
    mesh.keeps_every_promise()
    reported_ms = {each.query: each.reported_at for each in mesh.reports() if each.window_end == end_ms}
    assert read_ms[0] <= reported_ms["hourly"] < read_ms[-1] < reported_ms["days"]


def test_a_dead_sensors_word_that_comes_before_the_panes_are_read_is_kept(monkeypatch):
    monkeypatch.setattr(program, "IDLE_STEP_MS", 20_000)
    mesh = slow_mesh(54).not_sampling(3, 0, 60 * HOUR)
    mesh.running(summary("days", TOTALS, TWO_DAYS), strategy="filter-only").measure(**STORM)
    mesh.run_to(11.9 * HOUR).fault("crash", 0, for_s=HOUR / 3)
    assert [report.no_reading for report in mesh.run_to(52 * HOUR).reports()] == [(3,)]


@known_issue("takeover-before-a-long-window")
def test_that_window_is_itself_on_time_though_its_evidence_takes_over_a_minute_to_read(monkeypatch):
    _, reported_ms = with_a_slow_store(monkeypatch, 3_001)
    assert reported_ms["flash_flood"] <= 7_260_000
    promised(reported_ms["hourly"] <= 7_260_000, reported_ms)
