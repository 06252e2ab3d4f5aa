"""Days of a total's panes are fetched in a few requests. The verifier judges each run."""

from collections import Counter

import pytest

from meshjoin.wire.messages import Bounded, Logged, Subtotal
from tests.support.days import HOUR, TOTALS, slow_mesh
from tests.support.mesh import STORM, summary

BY_QUARTER, BY_HOUR = (f"HOPPING (SIZE 25 HOURS, ADVANCE BY {step})" for step in ("15 MINUTES", "1 HOUR"))
WET = summary("wet", "SELECT DISTINCT node FROM rain WHERE mm > 8", BY_HOUR)
ROLLING = summary(
    "rolling",
    "SELECT r.node, count(*) FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200) "
    "WHERE r.mm > 8 GROUP BY 1",
    "HOPPING (SIZE 3 HOURS, ADVANCE BY 15 MINUTES)",
)


@pytest.fixture(autouse=True)
def unhurried(monkeypatch):
    monkeypatch.setattr("meshjoin.base.program.IDLE_STEP_MS", 20_000)


def begin_at_once(mesh, hour, *queries):
    said = mesh.run_to(hour * HOUR).transcript()
    for sql in queries:
        assert mesh.base.catalog_api.submit(mesh.simulation.now_ms, sql, at_once=True).admitted
    assert not mesh.verdict(operated=True).violations
    return [fact for _, message in said for fact in getattr(message, "facts", ())]


def test_a_hundred_panes_take_a_few_facts_from_each_gauge_and_show_its_dead_sensor():
    mesh = slow_mesh(27, flash_bytes=20_000).not_sampling(3, 0, 30 * HOUR).running(until_s=9 * HOUR)
    mesh.measure(**STORM)
    facts = begin_at_once(mesh, 26.01, summary("totals", TOTALS, BY_QUARTER))
    assert max(Counter(fact.node for fact in facts if isinstance(fact, Subtotal | Bounded)).values()) <= 4
    assert {(r.status, r.total_rows, r.no_reading) for r in mesh.reports()} == {("complete", 2, (3,))}


@pytest.mark.slow
def test_runs_stop_at_holes_and_serve_panes_of_two_lengths_beside_a_rolling_join():
    mesh = slow_mesh(28, flash_bytes=20_000).not_sampling(3, 5 * HOUR, 12.1 * HOUR).running(ROLLING)
    for hour, node, hours in (3.1, 1, 0.1), (8.2, 1, 2), (14, 2, 0.25), (24.4, 2, 1.59):
        mesh.run_to(hour * HOUR).fault("crash", node, for_s=hours * HOUR)
        mesh.measure(**STORM)
    facts = begin_at_once(mesh, 26.01, summary("totals", TOTALS, BY_QUARTER), WET)
    assert max(fact.end_ms - fact.start_ms for fact in facts if isinstance(fact, Logged)) <= 3_000 * HOUR
    firsts = [r for r in mesh.reports(2 * HOUR) if r.query != "rolling"]
    assert [(r.query, *r.missing, *r.causes) for r in firsts] == [
        (q, 1, 2, "hole", "hole") for q in ("totals", "wet")
    ]
    assert [gap.node for gap in firsts[0].gaps] == [1, 1, 2, 2]
