from random import Random

import numpy as np
import pytest

from meshjoin.planner import shapes
from meshjoin.planner.load import load_of
from meshjoin.planner.mesh import route
from meshjoin.planner.placement import place
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.tree import USABLE_ETX
from tests.support.mesh import TOTAL
from tests.support.snapshots import MESH, RELAYS, SIZE, SOURCES, WORKLOAD, assert_is_a_tree, queries_of, storm

LOAD = load_of(WORKLOAD, place(WORKLOAD, queries_of(TOTAL), Strategy.PATH, 60_000), 60_000, storm())


def meeting_places(parent):
    return set.intersection(*(set(route(parent, source)) for source in SOURCES)) - {0}


def test_a_centroid_gathers_all_partners_at_one_source():
    parent = shapes.gathering(MESH, LOAD, (), by_region=False)
    assert_is_a_tree(MESH, parent)
    assert meeting_places(parent) & set(SOURCES)


@pytest.mark.parametrize("by_region", [False, True])
def test_a_shunned_node_neither_gathers_nor_relays(by_region):
    down = meeting_places(shapes.gathering(MESH, LOAD, (), by_region=False))
    assert_is_a_tree(MESH, shapes.gathering(MESH, LOAD, down, by_region), down)


@pytest.mark.parametrize("seed", range(20))
def test_repairing_moves_only_nodes_whose_way_up_is_gone_and_makes_no_loop(seed):
    random = Random(seed)
    parent = MESH.tree(0, np.random.default_rng(seed).exponential(1, len(MESH.src)) ** 3)[1].tolist()
    shunned = set(random.sample(range(1, SIZE), 3))
    repaired = shapes.repaired(MESH, parent, shunned, USABLE_ETX)
    assert_is_a_tree(MESH, repaired, shunned)
    assert all(repaired[s] == parent[s] for s in range(SIZE) if shunned.isdisjoint(route(parent, s)))


def test_a_node_to_which_there_is_no_route_keeps_its_parent_for_when_there_is_one():
    parent = shapes.shortest(MESH)
    assert shapes.repaired(MESH, parent, set(RELAYS), USABLE_ETX) == parent
