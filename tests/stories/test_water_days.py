"""Windows that follow a clock, and totals of several days. The verifier judges each run."""

from dataclasses import replace

import pytest

from meshjoin.base.retention import Keeping
from meshjoin.emulator.board import MESHJOIN
from meshjoin.node.log import horizon_ms
from tests.support.days import DAY, HOUR, TOTALS, TWO_DAYS, slow_mesh
from tests.support.fleet import change
from tests.support.mesh import STORM, line_of, summary

MARCH_28_MS, OCTOBER_24_MS = 1_774_656_000_000, 1_792_800_000_000  # 2026: the clocks change on the next day
PAIRS = "FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) WHERE r.mm > 8 AND s.saturation >= 95"
SELECTS = {
    "totals": TOTALS,
    "basin": "SELECT sum(mm) FROM rain",
    "wet": "SELECT DISTINCT node FROM rain WHERE mm > 8",
    "pairs": f"SELECT r.node, count(*), sum(s.saturation) {PAIRS} GROUP BY r.node",
    "listed": f"SELECT r.node, r.ts, s.node AS probe, s.ts AS wet_ts {PAIRS} AND r.mm > 9.8",
}
AT_NINE = "OFFSET 9 HOURS, TIME ZONE 'Europe/London'"


@pytest.fixture
def unhurried(monkeypatch):
    """Most of a quiet day's cost is the base's step in each second."""
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)


@pytest.mark.parametrize(
    "window",
    [
        "TUMBLING (SIZE 1 MINUTE, OFFSET 30 SECONDS)",
        "TUMBLING (SIZE 30 SECONDS, OFFSET 7 SECONDS)",
        "HOPPING (SIZE 30 SECONDS, ADVANCE BY 2 MINUTES, OFFSET 90 SECONDS)",
        "HOPPING (SIZE 6 MINUTES, ADVANCE BY 3 MINUTES, OFFSET 90 SECONDS)",
    ],
)
def test_any_query_may_have_an_offset(window):
    mesh = line_of("base", "relay", "rain", "soil", seconds=660).noisy(9)
    mesh.running(*(summary(name, select, window) for name, select in SELECTS.items())).measure(**STORM)
    mesh.run_to(400).fault("crash", 2, for_s=50)
    mesh.run_to(620).fault("crash", 0, for_s=40)
    mesh.keeps_every_promise()
    assert {report.query for report in mesh.reports() if report.total_rows} == set(SELECTS)


@pytest.mark.parametrize(("began_ms", "hours"), [(MARCH_28_MS, (9, 32)), (OCTOBER_24_MS, (8, 33))])
@pytest.mark.parametrize(
    "names", [("totals", "basin", "wet"), pytest.param(("pairs", "listed"), marks=pytest.mark.slow)]
)
def test_a_water_day_ends_at_nine_when_the_clocks_change(unhurried, began_ms, hours, names):
    mesh = slow_mesh(33, began_ms, flash_bytes=20_000)
    mesh.running(*(summary(name, SELECTS[name], f"TUMBLING (SIZE 1 DAY, {AT_NINE})") for name in names))
    mesh.measure(**STORM)
    mesh.run_to(24.9 * HOUR).fault("crash", 0, for_s=HOUR / 2)
    mesh.keeps_every_promise()
    assert [(r.window_start / 3.6e6, r.window_end / 3.6e6, r.status) for r in mesh.reports()] == [
        (*hours, "complete")
    ] * len(names)


@pytest.mark.parametrize("strategy", ["auto", pytest.param("filter-only", marks=pytest.mark.slow)])
def test_a_total_outlasts_the_logs_and_the_period_that_the_store_keeps(unhurried, strategy):
    mesh = slow_mesh(54).not_sampling(3, 0, 60 * HOUR)
    assert horizon_ms(mesh.deployment.settings.tables["rain"], 3_600) < 1000 * DAY
    mesh.running(*(summary(name, SELECTS[name], TWO_DAYS) for name in ("totals", "wet")), strategy=strategy)
    mesh.measure(**STORM)
    mesh.run_to(4.5 * HOUR).fault("partition", 1, for_s=5 * HOUR)
    for hour in 11.9, 30, 50.5:
        mesh.run_to(hour * HOUR)
        while mesh.base.retention.step(mesh.simulation.now_ms, Keeping(1000 * HOUR)):
            pass
        mesh.fault("crash", 0, for_s=HOUR / 3)
    mesh.keeps_every_promise()
    assert [(r.status, r.total_rows, r.no_reading) for r in mesh.reports()] == [("complete", 2, (3,))] * 4


def test_a_long_total_keeps_no_other_querys_evidence_in_memory(unhurried):
    every = summary("every", "SELECT node, ts, mm FROM rain", "TUMBLING (SIZE 1 HOUR)")
    mesh = slow_mesh(51).running(summary("totals", TOTALS, TWO_DAYS), every)
    for hour in 20, 22:  # the second time, from the store
        evidence = mesh.run_to(hour * HOUR + 1_800).base.windows.evidence
        assert evidence.ledger.readings(0, 1000 * DAY).ts.min() >= 1000 * HOUR * (hour - 1)
        old = [batch for batch in evidence._rounds.batches if batch.end_ms <= 1000 * HOUR * (hour - 1)]
        assert {(key[0], batch.end_ms / 3.6e6) for batch in old for key in batch.blocks} == {
            (1, h) for h in range(4, hour)
        }
        mesh.fault("crash", 0, for_s=10)


@pytest.mark.slow
def test_a_reboot_leaves_only_a_gap_and_a_gauge_that_returns_after_days_completes_its_windows(unhurried):
    mesh = slow_mesh(84).running(summary("totals", TOTALS, TWO_DAYS))
    mesh.measure(**STORM)
    mesh.run_to(4.5 * HOUR).fault("crash", 1, for_s=600)
    mesh.run_to(50.5 * HOUR).fault("pause", 2, for_s=30 * HOUR)
    mesh.run_to(79 * HOUR).fault("crash", 0, for_s=600)
    assert mesh.run_to(80 * HOUR).base.windows._evicted.spans
    mesh.keeps_every_promise()
    first, *_, last = mesh.reports(3 * HOUR)
    assert [gap.node for gap in first.gaps] == [1, 2] and first.gaps[1].start_ms == 50_000 * HOUR
    [gap] = last.gaps
    assert gap.node == 1 and gap.end_ms - gap.start_ms < 1_500_000


@pytest.mark.slow
def test_a_new_threshold_goes_on_with_the_old_texts_panes(unhurried):
    mesh = slow_mesh(54).running(summary("totals", f"{TOTALS} HAVING sum(mm) > 9000", TWO_DAYS))
    mesh.measure(**STORM)
    lower = summary("totals", f"{TOTALS} HAVING sum(mm) > 100", TWO_DAYS)
    assert (
        mesh.run_to(52 * HOUR).base.catalog_api.replace(mesh.simulation.now_ms, lower, at_once=True).admitted
    )
    mesh.run_to(53.5 * HOUR).fault("crash", 0, for_s=60)
    assert not mesh.verdict(operated=True).violations
    assert [(r.status, r.total_rows) for r in mesh.reports()] == [("complete", 0), ("complete", 3)]


@pytest.mark.slow
def test_a_total_that_begins_at_once_has_a_gap_where_the_logs_no_longer_reach(unhurried):
    mesh = slow_mesh(54).running(until_s=52 * HOUR)
    assert mesh.base.catalog_api.submit(
        mesh.simulation.now_ms, summary("totals", TOTALS, TWO_DAYS), at_once=True
    )
    assert not mesh.verdict(operated=True).violations
    [report] = mesh.reports()
    assert list(report.causes) == ["hole"] * 3 and all(24 < gap.end_ms / 3.6e6 < 38 for gap in report.gaps)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_panes_that_the_store_loses_are_fetched_again_as_far_as_the_logs_reach(unhurried, kind):
    mesh = slow_mesh(51).running(summary("totals", TOTALS, TWO_DAYS))
    mesh.run_to(30.1 * HOUR).fault(kind, 0, for_s=60)
    mesh.keeps_every_promise()
    [report] = mesh.reports()
    assert [gap.end_ms < 15_000 * HOUR for gap in report.gaps] == [True] * 3 * (kind == "wipe")


@pytest.mark.slow
def test_the_panes_outlast_a_change_of_the_fleet(unhurried):
    mesh = slow_mesh(51).with_software(replace(MESHJOIN, base="tests.support.wired:Wired"))
    mesh.running(summary("totals", TOTALS, TWO_DAYS))
    for hour, y in (30.5, 50), (30.51, 60), (40, 70):
        change(mesh.run_to(hour * HOUR), lambda edits, y=y: edits.move(1, (170, y)))
    change(mesh.run_to(41.5 * HOUR), lambda edits: edits.retire(3))
    change(mesh.run_to(43 * HOUR), lambda edits: edits.move(2, (180, 15)))
    mesh.run_to(45.5 * HOUR).fault("crash", 0, for_s=60)
    [(rows, _)] = mesh.run_to(51.2 * HOUR).answers(3 * HOUR)
    assert [(*row[:2], row[-1]) for row in rows] == [
        (1, 48 * 12, False),
        (2, 48 * 12, False),
        (3, 38.5 * 12, False),
    ]


@pytest.mark.slow
@pytest.mark.parametrize("hour", [52, 53.98])
def test_they_come_back_to_a_base_that_reads_its_past_while_it_runs(unhurried, monkeypatch, hour):
    monkeypatch.setattr("meshjoin.base.program.RELOADS_FROM_MS", 0)
    monkeypatch.setattr("meshjoin.base.program.RELOADING_S", 0)
    every = summary("every", "SELECT node, ts, mm FROM rain", "TUMBLING (SIZE 1 HOUR)")
    mesh = slow_mesh(57).running(summary("totals", TOTALS, TWO_DAYS), every)
    mesh.measure(**STORM)
    mesh.run_to(46.5 * HOUR).fault("partition", 1, for_s=8 * HOUR)
    mesh.run_to(hour * HOUR).fault("crash", 0, for_s=60)
    assert mesh.run_to(hour * HOUR + 65).base.windows.is_reloading
    mesh.keeps_every_promise()
    first, *_, last = (report for report in mesh.reports(3 * HOUR) if report.query == "totals")
    assert (first.status, last.status) == ("incomplete", "complete")
