"""Source routes for a set of orders: trees that share a trunk, and spare the nodes whose energy is dear."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import pairwise

import numpy as np
from scipy.sparse.csgraph import dijkstra

from meshjoin.base.health.forest import links_into, links_out_of
from meshjoin.base.health.monitor import TRUSTED_ETX, Reach
from meshjoin.base.health.sides import UNKNOWN
from meshjoin.deployment import BASE
from meshjoin.planner.mesh import NO_PARENT, Mesh, route
from meshjoin.wire.messages import Branch, Order

TRUNK_SHARE = 0.3  # of its cost at the lowest price, for a link that the dispatch takes anyway
TARGET_SHARE = 0.5  # for a link into a node that gets an order anyway
TRUNKS = 3
OTHER_SIDE_PRICE, OTHER_ROOT_PRICE = 20, 1e3  # times its cost, for a link that may lie beyond a partition
LAST_RESORT = 1e4  # times its cost, for a link that may work one way only, and twice over out of a suspect


def routes_to(
    reach: Reach, targets: Collection[int], price: np.ndarray, is_bursty: bool = False
) -> dict[int, list[int]]:
    """From a root, which is left out, to each target that is not cut off. On bursty links every hop may have
    a burst to sit out, so no route goes round to share its way with others."""
    mesh, indexes = reach.mesh, np.array(sorted(targets), int)
    cost = reach.link_etx * (price.repeat(fanout := np.diff(mesh.row_starts)) + price.take(mesh.dst))
    cost[links_into(mesh, indexes)] *= 1 if is_bursty else TARGET_SHARE
    cost[mesh.tries > TRUSTED_ETX] *= LAST_RESORT
    cost[links_out_of(mesh, np.flatnonzero(~reach.reachable & (fanout > 0)))] *= LAST_RESORT**2
    cost[links_out_of(mesh, np.flatnonzero(reach.cut_off))] = np.inf
    distance, parent = mesh.forest(cost)
    found = indexes[np.isfinite(distance[indexes])]
    for _ in range(0 if is_bursty or not len(found) else min(TRUNKS, len(targets))):
        trunk = route(parent, int(found[distance[found].argmax()]))
        links = [above * mesh.size + index for index, above in pairwise(trunk) if reach.reachable[above]]
        on_trunk = mesh.quality.links.searchsorted(links)
        shared = np.minimum(cost[on_trunk], TRUNK_SHARE * 2 * reach.link_etx[on_trunk])
        if set(trunk).issuperset(found.tolist()) or (shared == cost[on_trunk]).all():
            break  # no route would change
        cost[on_trunk] = shared
        distance, parent = _searched_again(mesh, cost, distance, parent, found)
    return {target: route(parent, target)[-2::-1] for target in targets if parent[target] != NO_PARENT}


def _searched_again(
    mesh: Mesh, cost: np.ndarray, distance: np.ndarray, parent: np.ndarray, targets: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """After links on the targets' ways have become cheaper. That brings in no other root, nor longer way."""
    if len(mesh.roots) == 1:
        return mesh.forest(cost)
    roots = sorted({route(parent, target)[-1] for target in targets.tolist()})
    distance, parent, _ = dijkstra(mesh.graph(cost), True, roots, True, False, distance[targets].max(), True)
    return distance, np.maximum(parent, NO_PARENT)


def from_one_side(reach: Reach, root: int, entrances: np.ndarray) -> Reach:
    """So that routes begin at that root if they can, and keep to the nodes that it has heard."""
    mesh, is_elsewhere = reach.mesh, (entrances != root) & (entrances != UNKNOWN)
    etx = reach.link_etx * np.where(is_elsewhere, float(OTHER_SIDE_PRICE), 1).take(mesh.dst)
    etx[links_out_of(mesh, np.array([each for each in mesh.roots if each != root], int))] *= OTHER_ROOT_PRICE
    return reach._replace(link_etx=etx)


def from_every_side(
    orders: Mapping[int, Order], reach: Reach, entrances: np.ndarray | None
) -> Iterator[tuple[Mapping[int, Order], np.ndarray | None]]:
    """The orders, and then a ping from each further side that is untried. With each lot, its entrances."""
    untried = {index: roots for index, roots in reach.untried.items() if index in orders}
    if not untried:
        yield orders, entrances
    for turn in range(max(map(len, untried.values()), default=0)):
        root_of = {index: roots[turn] for index, roots in untried.items() if turn < len(roots)}
        sides = np.full(reach.mesh.size, UNKNOWN) if entrances is None else entrances.copy()
        sides[list(root_of)] = list(root_of.values())
        yield dict.fromkeys(root_of, Order(ping=True)) if turn else orders, sides


def gateway_to(reach: Reach, first_hop: int) -> int:
    """The root from which `routes_to` enters the mesh at that node."""
    mesh = reach.mesh
    into = links_into(mesh, np.array([first_hop]))
    at_root = dict(zip(mesh.src[into].tolist(), into.tolist(), strict=True))
    links = ((root, at_root[root]) for root in mesh.roots if root in at_root)
    cost = {root: reach.link_etx[at] * LAST_RESORT ** (mesh.tries[at] > TRUSTED_ETX) for root, at in links}
    return min(cost, key=cost.__getitem__)


def routes_down(reach: Reach, parent: list[int], targets: Iterable[int]) -> dict[int, list[int]]:
    """The same along the planned tree, to each target whose way is not known to fail."""
    mesh, ways = reach.mesh, dict[int, list[int]]({NO_PARENT: []})

    def way_to(index: int) -> list[int]:
        if index not in ways:
            ways[index] = [*way_to(parent[index]), index]
        return ways[index]

    routes = {target: way[1:] for target in targets if mesh.is_root[(way := way_to(target))[0]]}
    src, dst = np.array([way[-2:] for way in ways.values() if len(way) > 1], int).reshape(-1, 2).T
    is_open = (mesh.quality[src, dst] > 0) & reach.reachable[dst]
    is_open[is_open] = (
        reach.link_etx[mesh.quality.links.searchsorted((src * mesh.size + dst)[is_open])] < np.inf
    )
    closed = set(dst[~is_open].tolist())
    return {target: hops for target, hops in routes.items() if closed.isdisjoint(hops)}


def laying(
    routes: Mapping[int, list[int]],
    orders: Mapping[int, Order],
    node_of: list[int],
    root: int = BASE,
    pings: bool = True,
) -> dict[int, Branch]:
    """As `tree_of`, but every node on the way is to take the one before it as its parent, so that no loss can
    close a loop (docs/protocol.md). The last of each branch answers, which speaks for all before it: at once
    if it `pings`, and otherwise in the next wave."""
    above = {index: before for hops in routes.values() for before, index in pairwise((root, *hops))}
    relays = set(above.values())
    laid = {
        s: (orders[s] if s in routes else Order())._replace(
            parent=node_of[before], ping=pings and s not in relays
        )
        for s, before in above.items()
    }
    return tree_of(
        {s: hops[: at + 1] for hops in routes.values() for at, s in enumerate(hops)}, laid, node_of
    )


def tree_of(
    routes: Mapping[int, list[int]], orders: Mapping[int, Order], node_of: list[int]
) -> dict[int, Branch]:
    """By first hop. Nodes are named by id."""
    onward: dict[int, dict[int, Branch]] = {NO_PARENT: {}}
    for hops in routes.values():
        for above, index in zip((NO_PARENT, *hops), hops, strict=False):
            if index not in onward:
                onward[index] = {}
                onward[above][node_of[index]] = Branch(
                    orders.get(index) if index in routes else None, onward[index]
                )
    return onward[NO_PARENT]
