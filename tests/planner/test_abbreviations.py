from random import Random

import pytest

from meshjoin.base.catalog.fleet import Fleet
from meshjoin.base.store import Edit, FleetChange
from meshjoin.node import fragments
from meshjoin.planner.compiler import compile_plan
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.join import Join
from meshjoin.query.pushdown.binding import bound_to
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.wire.sets import members
from tests.stories.mesh import FLAGS, TOTAL, query

STATEMENTS = query(within_m=150), query("wide", within_m=300), FLAGS, TOTAL


def drawn_edit(fleet, random, new_id):
    old = fleet.stations[
        random.choice([node for node in fleet.stations if node and node not in fleet.retired])
    ]
    return random.choice(
        [
            Edit("add", new_id, old.kind, x=old.x + 9, y=old.y),
            Edit("move", old.node, x=old.x + 99, y=old.y - 99),
            Edit("replace", old.node, by=new_id),
            Edit("retire", old.node),
        ]
    )


def compiled(fleet, previous):
    """For the queries of the newest two versions, side by side. Also each one's pairs, by its own fleet."""
    queries, pairs, nodes = {}, {}, list(fleet.stations)
    for version in filter(None, (fleet.before, fleet)):
        deployment = fleet.as_it_was(version)
        for planned in (plan_query(sql, deployment) for sql in STATEMENTS):
            join, number = Join(planned.blocks[0], deployment), len(queries)
            pairs[number, 0] = {(nodes[a], nodes[b]) for a, b in zip(join.left, join.right, strict=True)}
            queries[number] = bound_to(planned, deployment)
    workload = Workload(fleet.deployment)
    return compile_plan(workload, place(workload, queries, Strategy.PATH, 30_000), 30_000, previous), pairs


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_each_change_adds_a_little_to_the_plan_and_nodes_find_each_versions_own_pairs(tmp_path, seed):
    fleet, random = Fleet.of(build_scenario(Recipe("basin", nodes=200), tmp_path).deployment), Random(seed)
    log, added_bytes = compiled(fleet, b"")[0].log, []
    whole_bytes = len(log)
    for version in range(1, 11):
        fleet = fleet.after(FleetChange(version, 0, 0, 0, (drawn_edit(fleet, random, 999 - version),)))
        (longer, serves), pairs = compiled(fleet, log)
        assert longer.startswith(log)
        added_bytes.append(len(longer) - len(log))
        log = longer
        plan = fragments.load(log, fleet.deployment.settings)
        gauges = [source for source in range(plan.size) if plan.table_of[source] == 0]
        for key, [number] in serves.items():
            found = {
                (plan.nodes[g], plan.nodes[p])
                for g in gauges
                for p in members(plan.partners_in(number, 0, g))
            }
            assert found == pairs[key]
    assert sorted(added_bytes)[-2] < whole_bytes / 8
