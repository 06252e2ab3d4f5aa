"""Relays that take turns, on a drawn basin of 300 nodes with one total over neighbouring pairs."""

from dataclasses import replace
from functools import cache
from pathlib import Path
from random import Random

import numpy as np
import pytest

from meshjoin.deployment import Hardware
from meshjoin.planner import shapes, turns
from meshjoin.planner.load import Load, Observed, load_of, partner_sets
from meshjoin.planner.mesh import Mesh, depths
from meshjoin.planner.placement import place
from meshjoin.planner.plan import Effort, Search, find_tree
from meshjoin.planner.quality import Quality
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.tree import USABLE_ETX, Tree
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from tests.support.mesh import FLAGS, TOTAL, WETTER, deployment_of
from tests.support.snapshots import WORKLOAD, assert_is_a_tree, snapshot_of

ROUND_MS, UNMET_BITS = 30_000, 2_000


@cache
def basin():
    deployment = build_scenario(Recipe(seed=5, nodes=300, queries=1), Path("unwritten")).deployment
    places, size = np.array([(each.x, each.y) for each in deployment.stations]), len(deployment.stations)
    is_near = np.linalg.norm(places[:, None] - places, axis=2) <= 200
    is_gauge, is_ping = (np.array([s.kind == kind for s in deployment.stations]) for kind in ("rain", "soil"))
    partners = partner_sets(size, [np.nonzero(is_near & is_gauge[:, None] & is_ping)])
    load = Load(1.0 * (is_gauge | is_ping), np.zeros(size), partners, 0, 40.0, (), UNMET_BITS, 40.0)
    return Mesh.mapped(deployment), turns.all_held(load)


def wear_mj(load, rounds):
    mesh, spent_mj, parent = basin()[0], np.zeros(len(load.partners)), None
    for number, effort in enumerate([Effort.SKETCH, Effort.LAY, *[Effort.ADJUST] * rounds]):
        search = Search(
            mesh, load, parent, frozenset(), frozenset(), spent_mj, mesh.deployment.settings,
            Strategy.AUTO, effort, False, number, ROUND_MS, 2 * ROUND_MS,
        )  # fmt: skip
        parent, energy_mj, _ = find_tree(search)
        assert_is_a_tree(mesh, parent)
        spent_mj = spent_mj + energy_mj * (effort == Effort.ADJUST)
    return spent_mj


@pytest.mark.slow
def test_by_turns_the_most_worn_node_has_spent_less_than_on_an_even_tree():
    load = replace(basin()[1], tuple_bits=120.0)
    assert wear_mj(load, 100).max() < 0.8 * wear_mj(replace(load, unmet_bits=0), 100).max()


@pytest.mark.slow
def test_with_the_narrow_tuples_of_a_real_total_that_takes_some_hours():
    """Over the first 100 rounds, turns lose."""
    load = replace(basin()[1], tuple_bits=15.0, wet_tuple_bits=15.0)
    assert wear_mj(load, 1_000).max() < 0.8 * wear_mj(replace(load, unmet_bits=0), 1_000).max()


@pytest.mark.parametrize("seed", range(3))
def test_relief_leaves_a_tree_that_is_no_deeper_and_whose_costs_are_those_of_one_built_afresh(seed):
    (mesh, load), random = basin(), Random(seed)
    shunned, burden_mj = random.sample(range(1, mesh.size), 10), np.random.default_rng(seed).random(mesh.size)
    parent = shapes.repaired(mesh, shapes.shortest(mesh), shunned, USABLE_ETX)
    tree = Tree(mesh, parent, load, 30 * burden_mj, shunned, 0, turns.TURN_SOFTNESS)
    assert turns.relieve(tree, mesh, 1.0, random) > 0 and tree.parent != parent
    assert_is_a_tree(mesh, tree.parent, shunned)
    assert depths(np.array(tree.parent)).max() <= depths(np.array(parent)).max()
    assert tree.energy_mj == pytest.approx(Tree(mesh, tree.parent, load, burden_mj, shunned, 0).energy_mj)


def test_a_worn_junction_hands_both_partners_to_a_stand_in_where_neither_could_go_alone():
    deployment = deployment_of("base", "relay relay", "rain soil")
    links = np.array([[0, 1, 1, 0, 0], [1, 0, 1, 1, 1], [1, 1, 0, 1, 1], [0, 1, 1, 0, 0], [0, 1, 1, 0, 0]])
    mesh = Mesh(deployment, Quality.of_matrix(links.astype(np.float32)))
    load = Load(np.array([0, 0, 0, 1, 1.0]), np.zeros(5), [0, 0, 0, 1 << 4, 1 << 3], 0b11000, 2_000.0, ())
    tree = Tree(mesh, [-1, 0, 0, 1, 1], load, np.array([0, 80.0, 50.0, 0, 0]), (), 2, turns.TURN_SOFTNESS)
    assert tree.improve(range(1, 5), 1.0) == 0
    assert turns.relieve(tree, mesh, 1.0, Random(1)) > 0 and tree.parent[3:] == [2, 2]


def test_turns_grow_with_the_time_over_which_their_orders_are_spread():
    mesh, load = basin()
    energy_mj = Tree(mesh, shapes.shortest(mesh), load, np.zeros(mesh.size), (), 20).energy_mj
    lengths = [turns.next_turn(mesh, energy_mj, seen * energy_mj).rounds for seen in (0, 64, 400, 10**6)]
    assert lengths == pytest.approx([8, 8, 20, 40])


@pytest.mark.parametrize(
    ("texts", "unmet_values", "ram_bytes", "pays"),
    [
        ((TOTAL, FLAGS), 400, 32_768, True),
        ((TOTAL,), 40, 32_768, False),
        ((TOTAL,), 400, 8_192, False),
        ((FLAGS,), 400, 32_768, False),
        ((TOTAL, WETTER), 400, 32_768, False),
    ],
)
def test_relays_take_turns_only_where_many_of_a_totals_tuples_are_seen_to_arrive_unmet(
    texts, unmet_values, ram_bytes, pays
):
    placed = place(WORKLOAD, snapshot_of(*texts).queries, Strategy.AUTO, ROUND_MS)
    load = load_of(WORKLOAD, placed, ROUND_MS, replace(Observed.nothing(WORKLOAD), unmet_values=unmet_values))
    settings = replace(WORKLOAD.deployment.settings, hardware=Hardware(ram_bytes=ram_bytes))
    assert turns.turns_pay(load, settings) == pays
