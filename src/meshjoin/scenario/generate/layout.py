"""Where the nodes stand, and what they are.

Every node has a working route to the base: one that is drawn out of reach is drawn again.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy.spatial import KDTree

from meshjoin.deployment import GATEWAY, MAX_NODE_ID, Station
from meshjoin.scenario.generate.recipe import Recipe, Shape
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.topology import reaches_base, within

Points = NDArray[np.float64]
Scatter = Callable[[NDArray[np.bool_]], Points]  # draws a place for each sensor that the mask selects

LANDS = ("forest", "pasture", "moor", "town")
EVEN_NEIGHBOURS = 12.3  # if nodes were spread evenly; clusters bring the mean to about 13
CLUSTERED_SHARE = 0.3  # of gauges
GAUGES_PER_CLUSTER = 12
NODES_PER_CATCHMENT = 110
CENTRING_PASSES = 10
RELAY_STEP = 0.48  # of the range, so that a chain of relays survives the loss of any one


def place_stations(recipe: Recipe, rng: Generator) -> tuple[Station, ...]:
    relays = _relays(recipe)
    if len(relays) > recipe.nodes - 2:
        raise ScenarioError(f"this shape needs {len(relays)} relays and 2 sensors; ask for more nodes")
    kinds = _sensor_kinds(recipe, recipe.nodes - len(relays), rng)
    cluster = _clusters(kinds)
    scatter = _SCATTERS[recipe.shape](recipe, kinds, cluster, rng)
    xy = _connected(np.vstack([[(0, 0)], relays]).round(), scatter, len(kinds), recipe.radio.range_m)
    xy = np.vstack([xy, _gateways(xy, recipe)])
    static = _terrain(xy, rng) | {
        "cluster": [0] * (1 + len(relays)) + cluster.tolist() + [0] * recipe.gateways
    }
    if recipe.battery_spread:
        charge = rng.uniform(1 - recipe.battery_spread, 1, len(xy))
        static["battery_j"] = np.ceil(charge * recipe.hardware.battery_j).astype(int).tolist()
    ids = list(range(len(xy)))
    if recipe.sparse_ids:
        ids[1:] = sorted((1 + rng.choice(MAX_NODE_ID, len(xy) - 1, replace=False)).tolist())
    return tuple(
        Station(
            ids[i], kind, int(xy[i, 0]), int(xy[i, 1]), {name: column[i] for name, column in static.items()}
        )
        for i, kind in enumerate(
            ["base", *["relay"] * len(relays), *kinds.tolist(), *[GATEWAY] * recipe.gateways]
        )
    )


def _gateways(xy: Points, recipe: Recipe) -> Points:
    """Each stands beside the node in the middle of its district: k-means, with the base held in its place."""
    sites = xy[:1].copy()
    for _ in range(recipe.gateways):
        sites = np.vstack([sites, xy[KDTree(sites).query(xy)[0].argmax()]])
    for _ in range(CENTRING_PASSES):
        nearest = KDTree(sites).query(xy)[1]
        for site in np.unique(nearest[nearest > 0]):
            sites[site] = xy[nearest == site].mean(axis=0)
    return xy[KDTree(xy).query(sites[1:])[1]] + recipe.radio.range_m // 10


def _sensor_kinds(recipe: Recipe, count: int, rng: Generator) -> NDArray[np.str_]:
    """At least one gauge and one probe, whatever the shares."""
    gauges = min(max(round(count * recipe.gauge_share), 1), count - 1)
    streams = min(math.ceil(count * recipe.stream_share), count - gauges - 1)
    return rng.permutation(["rain"] * gauges + ["stream"] * streams + ["soil"] * (count - gauges - streams))


def _clusters(kinds: NDArray[np.str_]) -> NDArray[np.int64]:
    """Clusters count from 1, and there is always one. 0 is for the rest."""
    gauges = np.flatnonzero(kinds == "rain")
    members = gauges[: math.ceil(len(gauges) * CLUSTERED_SHARE)]
    cluster = np.zeros(len(kinds), dtype=np.int64)
    cluster[members] = 1 + np.arange(len(members)) % math.ceil(len(members) / GAUGES_PER_CLUSTER)
    return cluster


def _relays(recipe: Recipe) -> Points:
    if recipe.shape == Shape.BASIN:
        return np.zeros((0, 2))
    fork = np.array([recipe.distance_m, 0.0])
    roads = [(np.zeros(2), fork)]
    if recipe.shape == Shape.REGIONS:
        roads += [(fork, centre) for centre in _region_centres(recipe)]
    step_m = RELAY_STEP * recipe.radio.range_m
    return np.vstack([np.linspace(a, b, math.ceil(math.dist(a, b) / step_m) + 1)[1:] for a, b in roads])


def _region_centres(recipe: Recipe) -> Points:
    return np.array([(recipe.distance_m, side * recipe.separation_m / 2) for side in (1, -1)])


def _area_m2(recipe: Recipe, nodes: int) -> float:
    return nodes * math.pi * recipe.radio.range_m**2 / EVEN_NEIGHBOURS


def _in_disc(count: int, rng: Generator) -> Points:
    angle = rng.uniform(0, 2 * math.pi, count)
    return np.sqrt(rng.random((count, 1))) * np.column_stack([np.cos(angle), np.sin(angle)])


def _clustered(
    even: Callable[[int], Points], cluster: NDArray[np.int64], rng: Generator, radius_m: float
) -> Scatter:
    centres = 0.85 * even(int(cluster.max()) + 1)  # kept off the rim

    def scatter(chosen: NDArray[np.bool_]) -> Points:
        mine = cluster[chosen]
        centres[:] *= 0.99  # a cluster that is out of reach creeps toward the base
        huddled = centres[mine] + radius_m * _in_disc(len(mine), rng)
        return np.where(mine[:, None] > 0, huddled, even(len(mine)))

    return scatter


def _basin(recipe: Recipe, kinds: NDArray[np.str_], cluster: NDArray[np.int64], rng: Generator) -> Scatter:
    radius_m = math.sqrt(_area_m2(recipe, len(kinds)) / math.pi)

    def even(count: int) -> Points:
        return radius_m * (_in_disc(count, rng) * (1.12, 1 / 1.12) + (0.06, 0))

    return _clustered(even, cluster, rng, recipe.radio.range_m)


def _gorge(recipe: Recipe, kinds: NDArray[np.str_], cluster: NDArray[np.int64], rng: Generator) -> Scatter:
    width_m = _area_m2(recipe, len(kinds)) / max(recipe.distance_m, recipe.radio.range_m)

    def even(count: int) -> Points:
        return rng.uniform((0, -width_m / 2), (recipe.distance_m, width_m / 2), (count, 2))

    return _clustered(even, cluster, rng, min(width_m / 2, recipe.radio.range_m))


def _regions(recipe: Recipe, kinds: NDArray[np.str_], cluster: NDArray[np.int64], rng: Generator) -> Scatter:
    region = (kinds != "rain").astype(int)
    radii_m = np.sqrt([_area_m2(recipe, count) / (2 * math.pi) for count in np.bincount(region)])

    def scatter(chosen: NDArray[np.bool_]) -> Points:
        mine = region[chosen]
        return _region_centres(recipe)[mine] + radii_m[mine, None] * _in_disc(len(mine), rng)

    return scatter


_SCATTERS = {Shape.BASIN: _basin, Shape.GORGE: _gorge, Shape.REGIONS: _regions}


def _connected(fixed: Points, scatter: Scatter, sensors: int, range_m: float) -> Points:
    xy = np.vstack([fixed, np.zeros((sensors, 2))])
    astray = np.ones(sensors, dtype=bool)
    while astray.any():
        xy[len(fixed) :][astray] = scatter(astray).round()
        astray = ~reaches_base(within(xy, range_m), np.ones(len(xy), dtype=bool))[len(fixed) :]
    return xy


def _terrain(xy: Points, rng: Generator) -> dict[str, list[int] | list[str]]:
    """Catchments and land cover are patches around random nodes. The ground rises away from the base."""

    def patches(count: int) -> NDArray[np.int64]:
        return KDTree(xy[rng.choice(len(xy), count, replace=False)]).query(xy)[1]

    hills_m = 14 * np.sin(xy / 310 + rng.uniform(0, 2 * math.pi, 2)).sum(axis=1)
    return {
        "catchment": (1 + patches(max(2, round(len(xy) / NODES_PER_CATCHMENT)))).tolist(),
        "elevation": (80 + 0.04 * np.hypot(*xy.T) + hills_m).round().astype(int).tolist(),
        "land": [LANDS[patch % len(LANDS)] for patch in patches(max(len(LANDS), len(xy) // 25))],
    }
