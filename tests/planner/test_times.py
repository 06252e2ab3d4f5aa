"""Which tables have panes, and which blocks a plan with panes can serve."""

import pytest

from meshjoin.planner.compiler import compile_plan, served_by
from meshjoin.planner.placement import peaks, place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.times import timeless
from meshjoin.query.pushdown.driver import plan_query
from tests.support.mesh import FLASH_FLOOD, summary
from tests.support.offline import workload_of

WORKLOAD = workload_of("rain soil")
MEDIAN = "SELECT median(mm) FROM rain"
EVERY_15_S = "HOPPING (SIZE 45 SECONDS, ADVANCE BY 15 SECONDS)"


def planned(*texts, round_ms=30_000):
    queries = {at: plan_query(sql, WORKLOAD.deployment) for at, sql in enumerate(texts)}
    placed = place(WORKLOAD, queries, Strategy.PATH, round_ms)
    return queries, placed, peaks(WORKLOAD, queries, placed, round_ms)


@pytest.mark.parametrize(
    ("texts", "round_ms", "panes_ms"),
    [
        ([summary("a", MEDIAN)], 30_000, [10_000]),
        ([summary("a", MEDIAN, EVERY_15_S)], 20_000, [5_000]),
        ([summary("a", MEDIAN)], 25_000, []),
        ([summary("a", MEDIAN, "TUMBLING (SIZE 2 HOURS)")], 30_000, []),
        ([summary("a", "SELECT node, mm FROM rain")], 30_000, []),
        ([summary("a", f"{MEDIAN} WHERE mm > 1"), FLASH_FLOOD], 30_000, []),
    ],
)
def test_panes_divide_every_window_and_both_lengths_of_round(texts, round_ms, panes_ms):
    assert [each.pane_ms for each in planned(*texts, round_ms=round_ms)[2]] == panes_ms


@pytest.mark.parametrize(
    ("later", "is_served"),
    [
        (summary("b", "SELECT mad(mm) FROM rain"), True),
        (summary("b", "SELECT mad(ts) FROM rain"), False),
        (summary("b", MEDIAN, EVERY_15_S), False),
    ],
)
def test_an_earlier_plan_serves_no_block_that_needs_finer_times_than_it_sent(later, is_served):
    queries, placed, thinned = planned(summary("a", MEDIAN))
    log = compile_plan(WORKLOAD, placed, 30_000, thinned, b"", 0, timeless(queries, placed)).log
    assert bool(served_by(WORKLOAD, *planned(later)[:2], log)) == is_served
