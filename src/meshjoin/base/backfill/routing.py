"""Source routes for a set of orders: trees that share a trunk, and spare the nodes whose energy is dear."""

from collections.abc import Collection, Mapping

import numpy as np

from meshjoin.base.health.monitor import TRUSTED_ETX, Reach
from meshjoin.deployment import BASE
from meshjoin.planner.mesh import NO_PARENT, route
from meshjoin.wire.messages import Branch, Order

TRUNK_SHARE = 0.3  # of its cost at the lowest price, for a link that the dispatch takes anyway
TARGET_SHARE = 0.5  # for a link into a node that gets an order anyway
TRUNKS = 3
LAST_RESORT = 1e4  # times its cost, for a link that may work one way only, and twice over out of a suspect


def routes_to(reach: Reach, targets: Collection[int], price: np.ndarray) -> dict[int, list[int]]:
    """From the base, which is left out, to each target that is not cut off."""
    mesh, is_target = reach.mesh, np.zeros(reach.mesh.size, bool)
    is_target[list(targets)] = True
    cost = (
        reach.link_etx * (price[mesh.src] + price[mesh.dst]) * np.where(is_target[mesh.dst], TARGET_SHARE, 1)
    )
    cost[mesh.tries > TRUSTED_ETX] *= LAST_RESORT
    cost[~reach.reachable[mesh.src]] *= LAST_RESORT**2
    cost[reach.cut_off[mesh.src]] = np.inf
    for _ in range(min(TRUNKS, len(targets))):
        distance, parent = mesh.tree(BASE, cost)
        farthest = int(np.where(is_target & np.isfinite(distance), distance, -1).argmax())
        on_trunk = np.isin(mesh.dst, route(parent, farthest)) & (parent[mesh.dst] == mesh.src)
        on_trunk &= reach.reachable[mesh.src]
        cost[on_trunk] = np.minimum(cost[on_trunk], TRUNK_SHARE * 2 * reach.link_etx[on_trunk])
    parent = mesh.tree(BASE, cost)[1].tolist()
    return {target: route(parent, target)[-2::-1] for target in targets if parent[target] != NO_PARENT}


def tree_of(
    routes: Mapping[int, list[int]], orders: Mapping[int, Order], node_of: list[int]
) -> dict[int, Branch]:
    """By first hop. Nodes are named by id."""
    onward: dict[int, dict[int, Branch]] = {BASE: {}}
    for hops in routes.values():
        for above, station in zip((BASE, *hops), hops, strict=False):
            if station not in onward:
                onward[station] = {}
                onward[above][node_of[station]] = Branch(
                    orders.get(station) if station in routes else None, onward[station]
                )
    return onward[BASE]
