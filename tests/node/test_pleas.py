"""A node with no parent asks for one, but not without end while no query runs."""

from meshjoin.wire import messages as m
from tests.support.basin import compiled
from tests.support.channel import Air

HOUR_MS = 3_600_000


def test_pleas_die_down_while_no_query_runs_and_return_with_one():
    def pleas_in(span_ms):
        air.root.facts.clear()
        return sum(type(fact) is m.Unplaced for fact in air.run_for(span_ms).root.facts)

    idle, busy = compiled(), compiled("totals")
    air = Air((0, 1)).surveyed().publish(idle.log, idle.plan).run_for(HOUR_MS)
    assert 1 <= pleas_in(HOUR_MS) <= 2
    air.publish(busy.log, busy.plan)
    assert pleas_in(250_000) >= 2
