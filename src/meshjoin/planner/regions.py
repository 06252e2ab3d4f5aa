"""Cuts the search for a tree into parts that share no link, so that each is small and can run apart.

A batch is merged only in its own zone. Beyond that it travels as a packet of its own, in full and with
acknowledgements. So the tree stays inside each zone, but for *stranded* nodes, which have no fair way to one
of its gateways. Those gather at a few *exits*. Zones that exits join are searched together, as one *region*.
"""

from collections.abc import Collection, Iterator
from dataclasses import replace

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.load import Load
from meshjoin.planner.mesh import NO_PARENT, Mesh, depths, sums_to_root
from meshjoin.planner.quality import Quality
from meshjoin.wire.sets import members

BORDER_ETX = 10.0  # that a way must save to be worth a border. No search moves a node to so poor a link
NODES_PER_EXIT = 32  # more exits mean more packets and fewer joins; fewer mean long ways and hot relays
ABROAD_BITS = 2.0  # that one bit of a full batch becomes, in frames of its own that are acknowledged


class Region:
    """Some stations, numbered afresh, with a root first."""

    def __init__(
        self, whole: Mesh, indexes: np.ndarray, zone_of: np.ndarray, is_stranded: np.ndarray
    ) -> None:
        self.indexes = indexes = indexes[np.argsort(~whole.is_root[indexes], kind="stable")]
        self._zone_of, self._is_stranded, size = zone_of, is_stranded[indexes], len(indexes)
        self._position = position = np.full(whole.size + 1, NO_PARENT)  # the last is that of NO_PARENT
        position[indexes] = np.arange(size)
        own = np.flatnonzero(position[whole.src] != NO_PARENT)
        order = np.argsort(links := position[whole.src[own]] * size + position[whole.dst[own]])
        rows = tuple(whole.deployment.stations[index] for index in indexes.tolist())
        self.mesh = mesh = Mesh(
            Deployment(whole.deployment.settings, rows),
            Quality(size, links[order], whole.quality.shares[own[order]]),
            sorted(self.among(whole.roots)),
        )
        mesh.tries += BORDER_ETX * _is_crossing(mesh, zone_of[indexes])

    def among(self, indexes: Collection[int]) -> frozenset[int]:
        return frozenset(self._position[list(indexes)].tolist()) - {NO_PARENT}

    def own_parents(self, parent: np.ndarray) -> list[int]:
        return self._position[parent[self.indexes]].tolist()

    def as_indexes(self, positions: list[int]) -> np.ndarray:
        return np.append(self.indexes, NO_PARENT)[positions]

    def own_load(self, load: Load, packed_bits: np.ndarray | None) -> Load:
        """The first root stands for any partner in another zone or region, as a tuple is held all the way."""
        indexes, position, zone_of = self.indexes.tolist(), self._position.tolist(), self._zone_of.tolist()
        inside = sum(1 << index for index in indexes)

        def renumbered(some: int) -> int:
            return sum(1 << position[index] for index in members(some & inside))

        def partners(index: int) -> int:
            zone, others = zone_of[index], members(load.partners[index])
            return sum(
                {1 << position[s] if zone_of[s] == zone and position[s] != NO_PARENT else 1 for s in others}
            )

        base_bits = load.base_bits[indexes]
        full_bits = np.maximum(base_bits, 0 if packed_bits is None else packed_bits[indexes])
        return replace(
            load,
            speaks=load.speaks[indexes],
            base_bits=np.where(self._is_stranded, ABROAD_BITS * full_bits, base_bits),
            partners=list(map(partners, indexes)),
            holding=renumbered(load.holding),
            groups=tuple((renumbered(group), bits) for group, bits in load.groups if group & inside),
        )


def regions_of(mesh: Mesh, zone_of: np.ndarray, parent: np.ndarray, shunned: Collection[int]) -> list[Region]:
    """`parent` is the present tree. A station with no link toward any root is in none."""
    is_crossing, is_alive = _is_crossing(mesh, zone_of), ~np.isin(np.arange(mesh.size), list(shunned))
    cost, best = mesh.forest(np.where(is_alive[mesh.src], mesh.tries + BORDER_ETX * is_crossing, np.inf))
    is_stranded = is_alive & (sums_to_root(best, _leaves_its_zone(best, zone_of).astype(int)) > 0)
    part = mesh.areas(~is_crossing & is_stranded[mesh.src] & is_stranded[mesh.dst])
    is_in_use = is_stranded & _leaves_its_zone(parent, zone_of) & (is_alive & np.isfinite(cost))[parent]
    beyond = np.where(is_in_use, parent, NO_PARENT)
    for index in _new_exits(best, cost, zone_of, np.where(is_stranded, part, -1), is_in_use):
        beyond[index] = best[index]
    is_kept = ~is_crossing | (beyond[mesh.src] == mesh.dst) | (beyond[mesh.dst] == mesh.src)
    fenced = Mesh(mesh.deployment, mesh.quality.where(is_kept), mesh.roots)
    area = mesh.areas(is_kept)
    return [
        Region(fenced, np.flatnonzero(area == label), zone_of, is_stranded)
        for label in np.unique(area[mesh.roots])
    ]


def _new_exits(
    best: np.ndarray, cost: np.ndarray, zone_of: np.ndarray, part: np.ndarray, is_in_use: np.ndarray
) -> Iterator[int]:
    """For each stranded part of a zone: those that most of its best routes take. Its cheapest is always one,
    so that no parts lead only into each other."""
    if (part < 0).all():
        return
    is_exit, behind = _leaves_its_zone(best, zone_of), np.ones(len(best), int)
    inner = np.flatnonzero((part >= 0) & ~is_exit)
    for index in inner[np.argsort(-depths(best)[inner], kind="stable")].tolist():
        behind[best[index]] += behind[index]
    for label in np.unique(part[part >= 0]):
        own = np.flatnonzero(part == label)
        yield (cheapest := int(own[cost[own].argmin()]))
        taken = {cheapest, *own[is_in_use[own]].tolist()}
        spare = sorted(set(own[is_exit[own]].tolist()) - taken, key=lambda s: (-behind[s], s))
        yield from spare[: max(len(own) // NODES_PER_EXIT + 1 - len(taken), 0)]


def _is_crossing(mesh: Mesh, zone_of: np.ndarray) -> np.ndarray:
    return zone_of[mesh.src] != zone_of[mesh.dst]


def _leaves_its_zone(parent: np.ndarray, zone_of: np.ndarray) -> np.ndarray:
    return (parent != NO_PARENT) & (zone_of[parent] != zone_of)
