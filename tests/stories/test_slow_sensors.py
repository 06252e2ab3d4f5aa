"""A round that is shorter than a sensor's period does not show that it is dead."""

import pytest

from meshjoin.alarms import records
from tests.support.mesh import columns_of, summary

TOTALS = "SELECT node, sum(mm), count(*) FROM rain GROUP BY node"


@pytest.mark.parametrize("minutes", [1, 10])
def test_only_the_slow_sensor_that_has_stopped_is_in_alarm(minutes):
    mesh = columns_of("base", "rain rain", seconds=2_400).sampling_every(60_000, "rain")
    mesh.not_sampling(2, 1_000, 9_000).running(summary("q", TOTALS, f"TUMBLING (SIZE {minutes} MINUTES)"))
    mesh.measure(rain=10)
    events = mesh.run_to(2_500).base.store.read(records.events)
    assert [(e.alarm.nodes, e.change) for e in events if e.alarm.rule == "mesh.dead_sensor"] == [
        ([2], "raised")
    ]
