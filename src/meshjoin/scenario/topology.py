"""Who can hear whom, worked out from a scenario's files, and where that graph is weak.

Matrices are indexed by position in `Deployment.stations`, so the base is row 0.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import compress

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, shortest_path
from scipy.spatial import KDTree

from meshjoin.deployment import Station
from meshjoin.scenario.model import Scenario

WORKING_PDR = 0.5  # the promises count on a link only if it delivers this much each way


def coordinates(stations: Sequence[Station]) -> NDArray[np.float64]:
    return np.array([(station.x, station.y) for station in stations], dtype=float)


def within(xy: NDArray[np.float64], range_m: float) -> csr_array:
    one, other = KDTree(xy).query_pairs(range_m, output_type="ndarray").T
    ends = np.concatenate([one, other]), np.concatenate([other, one])
    return csr_array((np.ones(2 * len(one)), ends), shape=(len(xy), len(xy)))


def delivery_ratios(scenario: Scenario) -> csr_array:
    """Entry [src, dst] is the share of frames that the link delivers. It is absent if there is no link."""
    deployment, radio = scenario.deployment, scenario.deployment.settings.radio
    if scenario.links is None:
        return within(coordinates(deployment.stations), radio.range_m) * (1 - scenario.true_loss)
    src, dst = ([deployment.index_of[ends[side]] for ends in scenario.links] for side in (0, 1))
    size = len(deployment.stations)
    return csr_array((list(scenario.links.values()), (src, dst)), shape=(size, size), dtype=float)


def working_links(ratios: csr_array) -> csr_array:
    good = ratios >= WORKING_PDR
    return good.multiply(good.T).tocsr()


def reaches_base(
    links: csr_array, usable: NDArray[np.bool_], gateways: Sequence[int] = (0,)
) -> NDArray[np.bool_]:
    """Which nodes have a route to any of these gateways through `usable` nodes alone."""
    reached = np.zeros(len(usable), dtype=bool)
    if (is_root := np.isin(np.flatnonzero(usable), gateways)).any():
        _, component = connected_components(links[usable][:, usable], directed=False)
        reached[usable] = np.isin(component, component[is_root])
    return reached


def hops_to_base(links: csr_array, gateways: Sequence[int] = (0,)) -> NDArray[np.float64]:
    return shortest_path(links, unweighted=True, indices=list(gateways)).min(axis=0)


@dataclass(frozen=True)
class Survey:
    """`single_points` maps a node to the others that lose the base if it alone fails."""

    nodes: int
    mean_neighbours: float
    base_neighbours: int
    most_hops: int
    unreachable: tuple[int, ...]
    single_points: dict[int, tuple[int, ...]]
    silent_sensors: tuple[int, ...]


def out_of_reach(scenario: Scenario) -> list[Station]:
    """Those with no way to a gateway."""
    hops = hops_to_base(working_links(delivery_ratios(scenario)), scenario.deployment.gateways)
    return list(compress(scenario.deployment.stations, np.isinf(hops)))


def survey(scenario: Scenario) -> Survey:
    ids = np.array([station.node for station in scenario.deployment.stations])
    links = working_links(delivery_ratios(scenario))
    gateways = scenario.deployment.gateways
    hops, neighbours = hops_to_base(links, gateways), links.sum(axis=1)
    reached = np.isfinite(hops)
    single_points = {}
    # Of those that a node strands, the nearest has no other neighbour that is nearer to the base.
    nearer, farther = links.nonzero()
    nearer, farther = (ends[hops[nearer] < hops[farther]] for ends in (nearer, farther))
    for index in np.setdiff1d(nearer[np.bincount(farther)[farther] == 1], [0]):
        others = reached.copy()
        others[index] = False
        if len(stranded := ids[others & ~reaches_base(links, others, gateways)]):
            single_points[int(ids[index])] = tuple(stranded.tolist())
    return Survey(
        nodes=len(ids) - len(gateways),
        mean_neighbours=float(neighbours.mean()),
        base_neighbours=int(neighbours[0]),
        most_hops=int(hops[reached].max()),
        unreachable=tuple(ids[~reached].tolist()),
        single_points=single_points,
        silent_sensors=tuple(node for node, trace in scenario.readings.items() if not len(trace.ts)),
    )
