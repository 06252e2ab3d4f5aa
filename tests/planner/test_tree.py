from collections import Counter
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from meshjoin.planner import shapes
from meshjoin.planner.load import IDLE_WEIGHT, Load
from meshjoin.planner.mesh import Mesh, depths, route
from meshjoin.planner.quality import Quality
from meshjoin.planner.tree import USABLE_ETX, Tree
from tests.support.mesh import deployment_of
from tests.support.snapshots import COLUMNS, GAUGES, MESH, RELAYS, SIZE, SOURCES, assert_is_a_tree

IS_SOURCE = np.isin(range(SIZE), SOURCES)
SHIPPING = Load(1.0 * IS_SOURCE, 300.0 * IS_SOURCE, [0] * SIZE, 0, 0.0, ())
FRESH, DEEPEST = np.zeros(SIZE), 10


def laid(load=SHIPPING, mesh=MESH, burden_mj=FRESH, deepest=DEEPEST):
    tree = Tree(mesh, shapes.shortest(mesh), load, burden_mj, (), deepest)
    tree.anneal(8, Random(1))
    tree.improve(range(1, SIZE), 0.0)
    assert_is_a_tree(mesh, tree.parent)
    return tree


def sources_by_relay(parent):
    return Counter(route(parent, source)[-2] for source in SOURCES)


def partners_of(pairs):
    partners = [0] * SIZE
    for one, other in pairs:
        partners[one] |= 1 << other
        partners[other] |= 1 << one
    return partners


def random_load(random):
    speaks = np.array([random.choice([1, 1, IDLE_WEIGHT]) for _ in range(SIZE)]) * IS_SOURCE
    bits = np.array([random.choice([0, 0, 3, 300, 6_000]) for _ in range(SIZE)]) * speaks
    partners = partners_of(random.sample(SOURCES, 2) for _ in range(random.choice([0, 10, 60])))
    holding, *groups = (sum(1 << s for s in random.sample(SOURCES, 8)) for _ in range(4))
    return Load(speaks, bits, partners, holding, 40.0, tuple((group, 22.0) for group in groups))


@pytest.mark.parametrize("seed", range(10))
def test_whatever_the_load_and_whoever_is_down_it_stays_a_tree_whose_costs_are_those_of_one_built_afresh(
    seed,
):
    random, rng = Random(seed), np.random.default_rng(seed)
    mesh = Mesh(
        MESH.deployment,
        Quality.of_matrix(MESH.quality.toarray() * rng.uniform(0.55, 1.15, (SIZE, SIZE)).astype(np.float32)),
    )
    parent, moves = shapes.shortest(mesh), 0
    for _ in range(6):
        load, shunned = random_load(random), random.sample(range(1, SIZE), random.randint(0, 3))
        burden_mj = rng.uniform(0, random.choice([1, 1e5]), SIZE)
        tree = Tree(
            mesh, shapes.repaired(mesh, parent, shunned, USABLE_ETX), load, burden_mj, shunned, DEEPEST
        )
        for search, arguments in (
            (tree.anneal, (2, random)),
            (tree.reroute, (tree.hottest_first(), 0.0)),
            (tree.improve, (range(1, SIZE), 0.0)),
        ):
            search(*arguments)
            assert_is_a_tree(mesh, tree.parent, shunned)
            afresh = Tree(mesh, tree.parent, load, burden_mj, shunned, DEEPEST)
            assert tree.energy_mj == pytest.approx(afresh.energy_mj, abs=1e-6)
            for node in range(1, SIZE):
                assert tree.bits(node) == pytest.approx(afresh.bits(node), abs=1e-6)
        assert np.isfinite(tree.price).all()
        moves, parent = moves + (tree.parent != parent), tree.parent
    assert moves


def test_the_load_is_spread_over_the_neighbours_of_the_base():
    assert max(sources_by_relay(laid().parent).values()) <= 1.5 * len(SOURCES) / len(RELAYS)


@pytest.mark.parametrize("weak_j", [5_000, 3])
def test_a_relay_with_a_small_battery_carries_least(weak_j):
    tree = laid(mesh=Mesh.mapped(deployment_of(*COLUMNS, batteries_j={2: weak_j})))
    assert sources_by_relay(tree.parent)[2] <= len(SOURCES) / len(RELAYS) / 2


def test_traffic_moves_off_a_relay_that_has_worked_hard():
    parent = laid().parent
    (tired, before), *_ = sources_by_relay(parent).most_common()
    tree = Tree(MESH, parent, SHIPPING, 250.0 * (np.arange(SIZE) == tired), (), DEEPEST)
    tree.improve(tree.hottest_first(), 0.0)
    assert sources_by_relay(tree.parent)[tired] < before


def joining():
    partners = partners_of((gauge, gauge + 1) for gauge in GAUGES)
    return replace(SHIPPING, base_bits=FRESH, partners=partners, holding=(1 << SIZE) - 1, tuple_bits=300.0)


def test_a_tuple_is_held_on_just_the_links_below_the_node_where_it_meets_its_last_partner():
    tree = Tree(MESH, parent := laid().parent, joining(), FRESH, (), DEEPEST)
    apart = [set(route(parent, gauge)) ^ set(route(parent, gauge + 1)) for gauge in GAUGES]
    assert [tree.bits(node)[0] for node in range(1, SIZE)] == [
        sum(node in links for links in apart) for node in range(1, SIZE)
    ]


def test_paths_are_laid_through_partners_so_that_no_tuple_reaches_the_base():
    tree = laid(joining())
    assert [tree.bits(relay)[0] for relay in RELAYS] == [0] * len(RELAYS)


def test_no_path_grows_longer_than_the_deadline_allows():
    assert depths(np.array(laid(joining(), deepest=MESH.deepest).parent)).max() == MESH.deepest


def test_a_branch_that_is_as_deep_as_it_may_be_hangs_its_end_higher_to_go_round_a_worn_relay():
    links = [(0, 1), (1, 4), (0, 2), (2, 3), (3, 4), (4, 5), (5, 6), (4, 6)]
    quality = np.zeros((7, 7), np.float32)
    quality[*zip(*links, strict=True)] = 0.85
    mesh = Mesh(deployment_of("base", "relay " * 3, "rain " * 3), Quality.of_matrix(quality + quality.T))
    is_source = np.arange(7) > 3
    load = Load(1.0 * is_source, 300.0 * is_source, [0] * 7, 0, 0.0, ())
    tree = Tree(mesh, [-1, 0, 0, 2, 1, 4, 5], load, 250.0 * (np.arange(7) == 1), (), deepest=4)
    assert tree.reroute([4], 6.0) > 0
    assert tree.parent == [-1, 0, 0, 2, 3, 4, 4]
