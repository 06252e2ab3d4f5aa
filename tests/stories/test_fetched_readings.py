"""A window that reaches back rests on all the readings that the store has, whoever fetched them."""

import pytest

from meshjoin.base.past.questions import Asked
from tests.support.days import HOUR, TOTALS, slow_mesh
from tests.support.mesh import STORM, columns_of, summary
from tests.support.rolling_joins import NEAR

SIX_HOURS = "HOPPING (SIZE 6 HOURS, ADVANCE BY 1 HOUR)"


def test_they_are_in_a_listings_rows_and_outlast_a_restart(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)
    mesh = slow_mesh(50).running(until_s=6 * HOUR)
    mesh.measure(**STORM)
    mesh.run_to(6.25 * HOUR).measure(rain=0, soil=40)
    past = mesh.run_to(6.4 * HOUR).base.past
    number = past.ask(mesh.simulation.now_ms, Asked(TOTALS, 6_000 * HOUR, 6_300 * HOUR)).id
    assert mesh.run_to(6.5 * HOUR) and past.get(number).state == "complete"
    for sql in (
        summary("days", TOTALS, "HOPPING (SIZE 2 DAYS, ADVANCE BY 1 HOUR)"),
        summary("hours", "SELECT count(*), median(mm) FROM rain", SIX_HOURS),
        summary(
            "pairs", f"SELECT r.node, r.ts, s.node, s.ts {NEAR} WHERE mm > 8 AND saturation > 95", SIX_HOURS
        ),
    ):
        assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, sql, at_once=True).admitted
        mesh.run_to(6.7 * HOUR)
    mesh.run_to(7.5 * HOUR).fault("crash", 0, for_s=60)
    reports = mesh.run_to(8.5 * HOUR).reports()
    assert {report.status for report in reports} == {"complete"}
    assert [mesh.archive.rows(r)[0][0].as_py() for r in reports if r.query == "hours"] == [3 * 72] * 2
    assert [len(mesh.archive.rows(r)) for r in reports if r.query == "pairs"] == [3 * 3 * 3] * 2


@pytest.mark.parametrize("fault", ["wipe", "crash"])
@pytest.mark.parametrize("by", ["a listing", "a question"])
def test_a_total_that_begins_at_once_counts_the_stored_readings_of_a_gauge_that_has_lost_them(by, fault):
    select = "SELECT node, count(*) FROM rain GROUP BY node"
    mesh = columns_of("base", "rain rain", seconds=7_000).noisy(9)
    mesh.running(
        summary("all", f"SELECT node, ts, mm FROM rain WHERE mm > {-1 if by == 'a listing' else 99}")
    )
    mesh.run_to(5_700)
    if by == "a question":
        mesh.base.past.ask(5_700_000, Asked(select, 3_600_000, 5_700_000))
    mesh.run_to(5_800).fault(fault, 1, for_s=5 if fault == "wipe" else None)
    hourly = summary("hourly", select, "TUMBLING (SIZE 1 HOUR)")
    assert mesh.run_to(5_900).base.catalog_api.submit(5_900_000, hourly, at_once=True).admitted
    assert not mesh.verdict(operated=True).violations
    [(node, from_ms, _)] = [each for each in mesh.reports(3_600) if each.query == "hourly"][-1].gaps
    assert node == 1 and from_ms >= 5_700_000
