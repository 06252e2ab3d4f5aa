"""What placement allows for that history does not show."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.deployment import History
from meshjoin.planner.choice import ragged_tables
from meshjoin.planner.placement import place
from meshjoin.planner.plan import make_plan
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.wire.plan import Mode
from tests.planner.drawn import drawn_mixture
from tests.support.mesh import FLAGS, deployment_of, query
from tests.support.snapshots import GAUGES, PROBES, SIZE, WORKLOAD, queries_of, snapshot_of, storm


def test_a_table_is_ragged_if_most_of_its_readings_are_seen_to_be_large():
    seen = np.full(SIZE, np.nan)
    assert ragged_tables(WORKLOAD, seen, 30_000) == set()
    seen[GAUGES], seen[GAUGES[:2]], seen[PROBES[:3]] = 14, 300, 45  # two gauges are in a burst
    assert ragged_tables(WORKLOAD, seen, 30_000) == {"soil"}
    assert make_plan(WORKLOAD, snapshot_of(FLAGS, observed=replace(storm(), series_bits=seen))).ragged == {
        "soil"
    }


@pytest.mark.parametrize("ragged", [(), ("rain", "soil")])
def test_readings_that_keep_poor_time_are_joined_in_the_mesh_if_the_base_would_need_it(tmp_path, ragged):
    scenario = drawn_mixture(126, tmp_path / "mixture")
    queries = queries_of(*(each.sql for each in scenario.queries), deployment=scenario.deployment)
    placed = place(Workload(scenario.deployment), queries, Strategy.AUTO, 30_000, ragged=frozenset(ragged))
    assert {each.mode == Mode.FILTER for each in placed.values()} == {not ragged}


def test_flags_that_no_snapshot_passes_are_still_joined_in_the_mesh():
    deployment = deployment_of("base", "relay " * 4, *["rain soil soil " * 10] * 6)
    history = {}
    for table, value in (("rain", 30), ("soil", 700)):
        nodes = [station.node for station in deployment.stations if station.kind == table]
        history[table] = History(nodes, [0] * len(nodes), ([value] * len(nodes),))
    deployment = replace(deployment, history=history)
    usual = query("usual", "DISTINCT s.node", "r.mm > 1 AND s.saturation > 50", size_s=300)
    rare = query("rare", "DISTINCT s.node", "r.mm > 20 AND s.saturation > 98")
    placed = place(
        Workload(deployment), queries_of(usual, rare, deployment=deployment), Strategy.AUTO, 30_000
    )
    assert [each.mode for each in placed.values()] == [Mode.FLAGS, Mode.FLAGS]
