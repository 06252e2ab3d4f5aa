"""The routes that a batch of orders takes down from the base.

They are picked afresh for each batch. They keep off whatever has failed, prefer nodes that have shown life in
this round, and spare the batteries that are running low. Failures come in patches, so of the nodes that have
not been heard they keep off those that missed the round, those below them, and those beside a failure.
"""

import numpy as np

from meshjoin.base.muster import Muster
from meshjoin.base.steering import Steering
from meshjoin.deployment import BASE
from meshjoin.planner.energy import carried_by
from meshjoin.planner.mesh import NO_PARENT, Mesh, route, sums_to_root

MANY_ORDERS = 400  # so many follow the balanced tree
PLANNED_SHARE = 0.6  # of the cost of a hop, for one on that tree
HIGHEST_PRICE = 16.0
TRUNKS = 5
TRUNK_SHARE = 0.4  # of the cost of a hop, for an order that only makes a packet longer

SILENT_HOPS = 2.5  # what it costs a route to pass through a node that has missed its round
UNHEARD_HOPS = 0.7  # or through one that hangs below such a node
BESIDE_FAILURE_HOPS = 2.0  # or, for each, through a neighbour of nodes that have failed
UNSEEN_HOPS = 0.3  # or, when anyone is silent, through any node that has shown no life
SWALLOWED_HOPS = 1.0  # or through one that an unanswered ask went through
ABSENT_HOPS = 40.0  # or through one that missed a rally which is in doubt
DOUBTED_HOPS = 60.0  # or through one that has failed someone, times the square of how often
LIKELY_DOWN_HOPS = 2_000.0  # or that has failed a good link: more than any other way costs
FAILED_LINK_HOPS = 500.0  # for a link that failed, if its far end has been heard since


def tree_down(
    now_ms: int, steering: Steering, targets: list[int], on_trunks: bool, muster: Muster
) -> np.ndarray:
    """It may end at a node that is down or absent, but passes through none."""
    mesh, parent = steering.mesh, np.array(steering.rollout.parent)
    if len(targets) > MANY_ORDERS:
        cost = mesh.tries * np.where(parent[mesh.dst] == mesh.src, PLANNED_SHARE, 1.0)
    else:
        # An order that fails costs far more than its retries, so poor links count for more than those.
        cost = mesh.priced(np.minimum(steering.price, HIGHEST_PRICE)) * mesh.tries
    risk, failures = _risk(steering, parent, muster), _failures(now_ms, steering)
    trunk, tree = np.zeros(mesh.size, bool), mesh.tree(BASE, cost + risk + failures)[1]
    for _ in range(TRUNKS * on_trunks):
        if not _share_a_trunk(mesh, cost, tree, targets, trunk):
            break
        tree = mesh.tree(BASE, cost + risk + failures)[1]
    return tree


def _risk(steering: Steering, parent: np.ndarray, muster: Muster) -> np.ndarray:
    """By link: what it costs that its near end may have failed."""
    mesh, reach, silent = steering.mesh, steering.reach, muster.silent
    seems_alive = (reach.heard_ms >= muster.end_ms) | (carried_by(parent, muster.by_tree) > 0)
    seems_alive[BASE] = True
    failed_nearby = np.bincount(
        mesh.src, reach.doubted[mesh.dst] * mesh.quality[mesh.src, mesh.dst], mesh.size
    )
    risk = SILENT_HOPS * silent + UNHEARD_HOPS * (sums_to_root(parent, silent.astype(int)) > 0)
    risk = risk + BESIDE_FAILURE_HOPS * np.maximum(failed_nearby - 0.5, 0) + UNSEEN_HOPS * silent.any()
    risk = risk * ~seems_alive + (SWALLOWED_HOPS * muster.swallowed + ABSENT_HOPS * reach.absent)
    return risk[mesh.src] * mesh.tries


def _failures(now_ms: int, steering: Steering) -> np.ndarray:
    """By link: what it costs that it, or one of its ends, has failed."""
    mesh, reach = steering.mesh, steering.reach
    failed = reach.failed_links(now_ms)
    cost = (DOUBTED_HOPS * reach.strikes**2 + LIKELY_DOWN_HOPS * reach.is_suspect)[mesh.src]
    closed = reach.no_transit()[mesh.src] | (reach.proved_down() | reach.left_alone)[mesh.dst]
    return np.where(closed | (failed & reach.away[mesh.dst]), np.inf, cost + FAILED_LINK_HOPS * failed)


def _share_a_trunk(
    mesh: Mesh, cost: np.ndarray, tree: np.ndarray, targets: list[int], trunk: np.ndarray
) -> bool:
    """Makes the busiest route that is not a trunk yet cheap for the rest: a packet crosses it anyway."""
    below = carried_by(tree, np.isin(np.arange(mesh.size), targets))
    open_ = [target for target in targets if not trunk[target] and tree[target] != NO_PARENT]
    if not open_:
        return False
    hops = route(tree, open_[int(sums_to_root(tree, np.sqrt(below) * ~trunk)[open_].argmax())])
    is_new = np.isin(np.arange(mesh.size), hops) & ~trunk
    cost[is_new[mesh.dst] & (tree[mesh.dst] == mesh.src)] *= TRUNK_SHARE
    trunk[hops] = True
    return True
