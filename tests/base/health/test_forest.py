"""Searches that are kept up to date give what a search from nothing does, whatever changes."""

import numpy as np
import pytest

from meshjoin.base.health.forest import Areas, Forest
from meshjoin.planner.mesh import NO_PARENT, Mesh, route
from tests.support.mesh import deployment_of

DEPLOYMENT = deployment_of("base", *["relay rain soil"] * 14, "relay gateway", *["relay rain soil"] * 14)


def changes(seed):
    """Stations fail and return, a few at a time or in crowds, and links grow dearer, cheaper or useless."""
    dice, mesh = np.random.default_rng(seed), Mesh.mapped(DEPLOYMENT)
    is_open, cost = np.ones(mesh.size, bool), mesh.tries
    for _ in range(150):
        is_open, cost = is_open.copy(), cost.copy()
        indexes = dice.integers(mesh.size, size=dice.choice([0, 1, 2, 30]))
        is_open[indexes], is_open[mesh.roots] = dice.random(len(indexes)) < 0.7, True
        links = dice.integers(len(cost), size=dice.choice([0, 1, 20]))
        cost[links] = dice.choice([1, 1.1, 2.5, 7, np.inf], len(links))
        yield mesh, np.maximum(cost, cost[mesh.back]), is_open


@pytest.mark.parametrize("seed", range(10))
def test_a_forest_has_the_best_way_to_each_station(seed):
    forest = Forest()
    for mesh, cost, is_open in changes(seed):
        forest.follow(mesh, cost, is_open)
        assert np.array_equal(forest.distance, mesh.forest(np.where(is_open[mesh.dst], cost, np.inf))[0])
        is_reached = np.isfinite(forest.distance)
        ends = [route(forest.parent, index)[-1] for index in range(mesh.size)]
        assert np.array_equal(forest.root, np.where(is_reached, ends, NO_PARENT))
        for index in np.flatnonzero(is_reached & ~mesh.is_root):
            above = forest.parent[index]
            assert forest.distance[index] == forest.distance[above] + cost[mesh.link_index(above, index)]


@pytest.mark.parametrize("seed", range(10))
def test_areas_are_shared_by_just_the_stations_that_are_joined(seed):
    areas = Areas()
    for mesh, cost, is_open in changes(seed):
        is_open = is_open & ~mesh.is_root
        labels = areas.labels(mesh, cost, is_open)
        fresh = mesh.areas(is_open[mesh.src] & is_open[mesh.dst] & np.isfinite(cost))
        assert np.array_equal(labels == labels[:, None], fresh == fresh[:, None])
