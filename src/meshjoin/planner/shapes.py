"""Trees that are drawn, not searched for: the shortest, the gathering ones, and a damaged one repaired."""

from collections.abc import Collection
from itertools import pairwise

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from meshjoin.planner.load import Load
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths, route, sums_to_root
from meshjoin.planner.stations import coordinates
from meshjoin.wire.sets import members

MOST_SHORT_CUTS = 40
REGION_RANGES = 3  # the side of a region, in radio ranges
SOUND_DETOUR = (
    2.0  # a parent's link may be this much worse than the tree search would take, before it is dropped
)


def shortest(mesh: Mesh, shunned: Collection[int] = (), root: int | None = None) -> list[int]:
    cost = np.where(np.isin(mesh.src, list(shunned)), np.inf, mesh.tries)
    return (mesh.forest(cost) if root is None else mesh.tree(root, cost))[1].tolist()


def gathering(mesh: Mesh, load: Load, shunned: Collection[int], by_region: bool) -> list[int]:
    """Sources that are linked by pairs send to the one nearest their centre, which sends on to the base."""
    pairs = np.array(
        [(a, b) for a, partners in enumerate(load.partners) for b in members(partners)], int
    ).reshape(-1, 2)
    points, to_base = coordinates(mesh.deployment), shortest(mesh, shunned)
    _, label = connected_components(coo_matrix((np.ones(len(pairs)), pairs.T), shape=(mesh.size, mesh.size)))
    cell = points // (REGION_RANGES * mesh.deployment.settings.radio.range_m) * by_region
    sources = np.array(
        [s for s in np.unique(pairs).tolist() if to_base[s] != NO_PARENT and s not in shunned], int
    )
    keys, parent = np.column_stack([label, cell])[sources], [NO_PARENT] * mesh.size
    for key in np.unique(keys, axis=0):
        group = sources[(keys == key).all(axis=1)]
        hub = int(group[np.hypot(*(points[group] - points[group].mean(axis=0)).T).argmin()])
        to_hub = shortest(mesh, shunned, hub)
        for hops in (route(to_base, hub), *(route(to_hub, source) for source in group.tolist())):
            for hop, onward in pairwise(hops):
                if mesh.is_root[hop] or parent[hop] != NO_PARENT:
                    break
                parent[hop] = onward
    return repaired(mesh, parent, shunned, np.inf)


def repaired(mesh: Mesh, parent: list[int], shunned: Collection[int], usable_etx: float) -> list[int]:
    """Every node whose way up is gone takes the shortest one, as far as the first node that has a sound one.

    A node to which there is no route keeps its parent, for when there is one again."""
    best, parent, quality = shortest(mesh, shunned), list(parent), mesh.quality
    is_sound = mesh.is_root.tolist()
    for root in mesh.roots:
        parent[root] = NO_PARENT

    nodes, before = np.arange(mesh.size), np.array(parent)
    with np.errstate(invalid="ignore"):
        is_fair = (quality[nodes, before] * quality[before, nodes] * usable_etx * SOUND_DETOUR > 1).tolist()

    def has_link(node: int) -> bool:
        above = parent[node]
        if above == NO_PARENT or above in shunned:
            return False
        return above == best[node] or is_fair[node]

    def check(node: int) -> bool:
        hops = [node]
        while not is_sound[hops[-1]] and has_link(hops[-1]):
            hops.append(parent[hops[-1]])
        for hop in hops if is_sound[hops[-1]] else ():
            is_sound[hop] = True
        return is_sound[node]

    for node in sorted(mesh.others, key=depths(np.array(best)).tolist().__getitem__):
        if best[node] == NO_PARENT or (node in shunned and parent[node] != NO_PARENT) or has_link(node):
            continue
        hops = route(best, node)
        first_sound = next(at for at, hop in enumerate(hops) if check(hop))
        for hop, onward in pairwise(hops[: first_sound + 1]):
            parent[hop] = onward
    return np.where(quality[nodes, np.array(parent)] > 0, parent, NO_PARENT).tolist()


def districts(mesh: Mesh, gateways: Collection[int], shunned: Collection[int]) -> list[int]:
    """The nodes within reach to which one of these gateways is the nearest, or would be if it worked."""
    nearest = np.array(Mesh(mesh.deployment, mesh.quality, sorted({*mesh.roots, *gateways})).shortest)
    is_theirs = sums_to_root(nearest, np.isin(np.arange(mesh.size), list(gateways)).astype(int)) > 0
    is_theirs &= np.array(shortest(mesh, shunned)) != NO_PARENT
    return [node for node in np.flatnonzero(is_theirs).tolist() if node not in shunned]


def shortened(
    mesh: Mesh, parent: list[int], shunned: Collection[int], usable_etx: float, deepest: int
) -> list[int]:
    """Repairing makes paths longer. Each that is now too long takes its best short cut, until none is."""
    parent = list(parent)
    for _ in range(MOST_SHORT_CUTS):
        depth = depths(np.array(parent))
        if depth.max() <= deepest:
            break
        is_served = (
            sums_to_root(np.array(parent), np.isin(np.arange(mesh.size), list(shunned)).astype(int)) == 0
        )
        is_served &= sums_to_root(np.array(parent), mesh.is_root.astype(int)) > 0
        farthest = int((depth * is_served).argmax())
        cuts = [
            (depth[hop] - depth[other] - 1, hop, other)
            for hop in route(parent, farthest)[:-1]
            for other in mesh.usable(usable_etx / 2)[hop]
            if is_served[other]
        ]
        saved, hop, other = max(cuts, default=(0, 0, 0))
        if depth[farthest] <= deepest or saved <= 0:
            break
        parent[hop] = other
    return parent
