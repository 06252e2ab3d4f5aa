from collections import Counter
from random import Random

import numpy as np
import pytest

from meshjoin.deployment import BASE
from meshjoin.planner.mesh import Mesh, route
from meshjoin.planner.routes import Tree, number_slots
from tests.stories.mesh import deployment_of

COLUMNS = "base", "relay " * 4, *["rain soil " * 3] * 4
RELAYS, SOURCES, SIZE = range(1, 5), range(5, 29), 29
BITS = 300.0 * np.isin(range(SIZE), SOURCES)


def grown(batteries_j=None):
    mesh = Mesh.surveyed(deployment_of(*COLUMNS, batteries_j=batteries_j), {})
    tree = Tree(mesh, mesh.tree(BASE, mesh.tries)[1].tolist(), BITS, np.zeros(SIZE), ())
    tree.grow()
    return mesh, tree


def sources_by_relay(parent):
    return Counter(route(parent, source)[-2] for source in SOURCES)


def assert_is_a_tree(mesh, parent, shunned=()):
    for station in range(1, SIZE):
        for _ in range(SIZE):
            assert mesh.quality[station, parent[station]] and parent[station] not in shunned
            if (station := parent[station]) == BASE:
                break
        assert station == BASE, "a loop"


def test_the_load_is_spread_over_the_neighbours_of_the_base():
    mesh, tree = grown()
    assert_is_a_tree(mesh, tree.parent)
    assert max(sources_by_relay(tree.parent).values()) <= 1.5 * len(SOURCES) / len(RELAYS)


@pytest.mark.parametrize("weak_j", [5_000, 3])
def test_a_relay_with_a_small_battery_carries_least(weak_j):
    mesh, tree = grown({2: weak_j})
    assert_is_a_tree(mesh, tree.parent)
    assert sources_by_relay(tree.parent)[2] <= len(SOURCES) / len(RELAYS) / 2


def test_traffic_moves_off_a_relay_that_has_worked_hard():
    mesh, tree = grown()
    (tired, before), *_ = sources_by_relay(tree.parent).most_common()
    tree = Tree(mesh, tree.parent, BITS, 5_000.0 * (np.arange(SIZE) == tired), ())
    tree.adjust(())
    assert sources_by_relay(tree.parent)[tired] < before


def test_and_off_one_that_is_busy_as_a_site_before_it_has_spent_anything():
    mesh, tree = grown()
    (site, before), *_ = sources_by_relay(tree.parent).most_common()
    tree = Tree(mesh, tree.parent, BITS, np.zeros(SIZE), (), busy_mj=30.0 * (np.arange(SIZE) == site))
    tree.adjust(())
    assert sources_by_relay(tree.parent)[site] < before


@pytest.mark.parametrize("seed", range(5))
def test_whatever_the_traffic_and_whoever_is_down_it_stays_a_tree_over_real_links(seed):
    (mesh, tree), random, rng = grown(), Random(seed), np.random.default_rng(seed)
    for _ in range(12):
        shunned = random.sample(range(1, SIZE), random.randint(0, 3))
        bits = BITS * rng.choice([0, 0, 0.01, 1, 20], SIZE)
        tree = Tree(mesh, tree.parent, bits, rng.uniform(0, random.choice([1, 1e5]), SIZE), shunned)
        tree.adjust(random.sample(range(1, SIZE), 5))
        assert_is_a_tree(mesh, tree.parent, shunned)
        assert np.isfinite(tree.price).all()


def test_the_gauges_under_one_relay_get_consecutive_slots():
    mesh, tree = grown()
    slots = number_slots(mesh, tree.parent)
    assert sorted(slots) == list(range(SIZE))
    for relay in RELAYS:
        below = sorted(slots[gauge] for gauge in SOURCES[::2] if relay in route(tree.parent, gauge))
        assert (np.diff(below) == 1).all()
