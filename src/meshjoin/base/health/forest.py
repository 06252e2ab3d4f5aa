"""Searches of the mesh that are kept up to date, at a cost that goes by what has changed and not by its size.

Under damage some node fails or returns in every step, and changes the ways of a few dozen others. Each result
is what a search from nothing would give, but for the choice between ways that cost just the same.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import connected_components, dijkstra

from meshjoin.planner.mesh import NO_PARENT, Mesh

AFRESH_SHARE = 0.25  # of the stations. If more have lost their ways, a search from nothing is quicker


def links_out_of(mesh: Mesh, indexes: np.ndarray) -> np.ndarray:
    """Their places, station by index."""
    starts = mesh.row_starts[indexes]
    counts = mesh.row_starts[indexes + 1] - starts
    positions = (starts + counts - counts.cumsum()).repeat(counts)
    return positions + np.arange(len(positions))


def links_into(mesh: Mesh, indexes: np.ndarray) -> np.ndarray:
    """The same, since a link is used both ways or not at all."""
    return mesh.back[links_out_of(mesh, indexes)]


def areas_among(mesh: Mesh, indexes: np.ndarray, links: np.ndarray) -> np.ndarray:
    """By index: a label that only those share which these links join. Both ends of each link are among
    these stations. Both arrays ascend."""
    labels = np.arange(mesh.size)
    if len(links):
        starts = np.append(mesh.src[links].searchsorted(indexes), len(links)).astype(np.int32)
        rows = np.ones(len(links)), indexes.searchsorted(mesh.dst[links]).astype(np.int32), starts
        graph = csr_matrix(rows, shape=(len(indexes),) * 2)
        labels[indexes] = indexes[connected_components(graph, directed=False)[1]]
    return labels


class Forest:
    """The best way to each station from any source. Arrays are by index, and are never changed in place."""

    def __init__(self) -> None:
        self.distance, self.parent, self.root = np.zeros(0), np.zeros(0, int), np.zeros(0, int)
        """The last is the source at which its way begins, or NO_PARENT."""
        self._given: tuple[np.ndarray, list[int], np.ndarray, np.ndarray] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return Forest, ()

    def follow(self, mesh: Mesh, cost: np.ndarray, is_open: np.ndarray, sources: Sequence[int] = ()) -> None:
        """Ways lead through the stations that are open, by default from the roots, which must be.

        `cost` is by link, and is positive or infinite. Neither array may be changed afterwards."""
        before, self._given = self._given, (mesh.src, sources := list(sources or mesh.roots), cost, is_open)
        if before and before[0] is mesh.src and before[1] == sources:
            changed = np.zeros(0, int) if before[2] is cost else np.flatnonzero(before[2] != cost)
            toggled = np.flatnonzero(before[3] != is_open)
            if not (len(changed) or len(toggled)):
                return
            dearer = changed[cost[changed] > before[2][changed]]
            cut = mesh.dst[dearer][self.parent[mesh.dst[dearer]] == mesh.src[dearer]]
            if len(lost := self._below(np.concatenate([cut, toggled]))) <= AFRESH_SHARE * mesh.size:
                return self._repair(mesh, cost, is_open, lost, changed)
        distance, parent, root = dijkstra(
            mesh.graph(np.where(is_open[mesh.dst], cost, np.inf)), True, sources, True, min_only=True
        )
        is_reached = np.isfinite(distance)
        self.distance, self.root = distance, np.where(is_reached, root, NO_PARENT).astype(int)
        self.parent = np.where(is_reached & (parent >= 0), parent, NO_PARENT).astype(int)
        return None

    def _below(self, indexes: np.ndarray) -> np.ndarray:
        """These, and those whose ways lead through them."""
        is_below = np.zeros(len(self.parent) + 1, bool)  # the last is NO_PARENT
        while len(indexes):
            is_below[indexes] = True
            indexes = np.flatnonzero(is_below.take(self.parent) & ~is_below[:-1])
        return np.flatnonzero(is_below)

    def _repair(
        self, mesh: Mesh, cost: np.ndarray, is_open: np.ndarray, lost: np.ndarray, changed: np.ndarray
    ) -> None:
        """Each station that finds a better way offers it to its neighbours, until none does."""
        distance, parent, root = self.distance.copy(), self.parent.copy(), self.root.copy()
        distance[lost], parent[lost], root[lost] = np.inf, NO_PARENT, NO_PARENT
        links = np.concatenate([changed, links_into(mesh, lost[is_open[lost]])])
        while len(links):
            src, dst = mesh.src[links], mesh.dst[links]
            offered = distance[src] + cost[links]
            is_misled = (parent[dst] == src) & (root[dst] != root[src])  # by a gain that rounding has lost
            better = np.flatnonzero((offered < distance[dst]) & is_open[dst] | is_misled)
            src, dst, offered = src[better], dst[better], offered[better]
            np.minimum.at(distance, dst, offered)
            is_best = offered == distance[dst]
            parent[dst[is_best]] = src[is_best]
            moved = dst[is_best & (parent[dst] == src)]
            root[moved] = root[parent[moved]]
            links = links_out_of(mesh, moved)
        self.distance, self.parent, self.root = distance, parent, root


class Areas:
    """Which open stations are joined. Most lie in one area, which is kept as a `Forest`."""

    def __init__(self) -> None:
        self._largest, self._hub = Forest(), 0

    def labels(self, mesh: Mesh, cost: np.ndarray, is_open: np.ndarray) -> np.ndarray:
        """As `areas_among`, by the links whose cost is finite."""
        rest = np.flatnonzero(is_open)
        if has_hub := is_open[self._hub]:
            self._largest.follow(mesh, cost, is_open, [self._hub])
            rest = rest[self._largest.root[rest] == NO_PARENT]
        links = links_out_of(mesh, rest)
        labels = areas_among(mesh, rest, links[is_open[mesh.dst[links]] & (cost[links] < np.inf)])
        if has_hub:
            labels[self._largest.root != NO_PARENT] = self._hub
        if len(rest):
            largest = np.bincount(labels[is_open]).argmax()
            self._hub = self._hub if has_hub and largest == self._hub else int((labels == largest).argmax())
        return labels
