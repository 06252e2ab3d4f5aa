"""The radio graph as the base believes it to be, with stations named by their index.

Sixteen beacons give a noisy figure for one link, so each figure is pulled toward the mean of links
of about the same length, by as much as their spread is explained by chance. Where nobody has
reported, the map stands in: such a link is a last resort, and trying it shows whether it is there.
"""

from collections.abc import Mapping
from dataclasses import replace
from functools import cached_property

import numpy as np
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import dijkstra

from meshjoin.deployment import BASE, Deployment
from meshjoin.wire.cadence import frame_ms
from meshjoin.wire.messages import QUALITY_STEPS, Hello

DOUBTFUL = 0.25  # the quality given to a link that only one end, or only the map, speaks for
CAUTION = 1.0  # standard errors
LENGTH_BINS = 8
NO_PARENT = -1
TRIP_FRAMES = 10
TRIP_WAIT_MS = 100  # at each hop, for company


class Mesh:
    """`quality[a, b]` is the share of a's frames that b hears. Links are used both ways or not at all."""

    def __init__(self, deployment: Deployment, quality: np.ndarray) -> None:
        self.deployment = deployment
        self.size = len(quality)
        self.quality = quality
        self.src, self.dst = np.nonzero(quality)
        self.tries = 1 / (quality[self.src, self.dst] * quality[self.dst, self.src]).astype(float)
        self._row_starts = np.searchsorted(self.src, np.arange(self.size + 1))

    @classmethod
    def surveyed(cls, deployment: Deployment, hellos: Mapping[int, Hello]) -> "Mesh":
        """`hellos` is by station index. With none, this is the map alone."""
        radio, size = deployment.settings.radio, len(deployment.stations)
        x, y = positions(deployment).astype(np.float32).T
        length_m = np.hypot(x[:, None] - x, y[:, None] - y)
        heard, counted = np.zeros((size, size), np.float32), np.zeros(size, bool)
        for index, hello in hellos.items():
            counted[index] = hello.surveyed
            for node, count in hello.neighbours:
                if node in deployment.index_of:
                    heard[deployment.index_of[node], index] = count / QUALITY_STEPS
        both_counted = counted[:, None] & counted
        measured = both_counted & (heard > 0)
        heard[measured] = _shrink(heard[measured], length_m[measured])
        in_range = length_m <= radio.range_m
        # A node that missed the survey neither counted beacons nor sent them: trust whatever there is.
        either, by_map = np.maximum(heard, heard.T), in_range * (1 - radio.loss) * (0.7 if hellos else 1)
        hearsay = np.where((counted[:, None] | counted) & (either > 0), either, np.maximum(either, by_map))
        quality = np.where(both_counted, heard, hearsay)
        linked = (quality > 0) | (quality.T > 0) | in_range
        np.fill_diagonal(linked, False)
        return cls(deployment, np.where(linked, np.maximum(quality, DOUBTFUL), 0).astype(np.float32))

    @cached_property
    def neighbours(self) -> list[list[int]]:
        return [self.dst[a:b].tolist() for a, b in zip(self._row_starts, self._row_starts[1:], strict=False)]

    def tree(self, root: int, cost: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each station's distance from `root` and its next hop toward it. `cost` is by link, from
        the end nearer the root to the end farther away; an infinite one is not used."""
        graph = csr_matrix((cost, self.dst, self._row_starts), shape=(self.size, self.size))
        distance, parent = dijkstra(graph, indices=root, return_predecessors=True)
        return distance, np.where(np.isfinite(distance) & (parent >= 0), parent, NO_PARENT)

    def priced(self, price: np.ndarray) -> np.ndarray:
        """Link costs, when a joule at each station is worth `price`."""
        return self.tries * (price[self.src] + price[self.dst]) / 2

    @cached_property
    def deepest(self) -> int:
        """The most hops on any station's best route to the base."""
        return int(depths(self.tree(BASE, self.tries)[1]).max())

    @cached_property
    def hop_ms(self) -> int:
        """How long a frame takes for a hop of the slowest of those routes. The settings may flatter it."""
        radio, parent = self.deployment.settings.radio, self.tree(BASE, self.tries)[1]
        children, link_ms = np.flatnonzero(parent != NO_PARENT), np.zeros(self.size)
        there, back = self.quality[children, parent[children]], self.quality[parent[children], children]
        link_ms[children] = [frame_ms(replace(radio, loss=1 - share)) for share in np.sqrt(there * back)]
        return max(frame_ms(radio), int(sums_to_root(parent, link_ms).max() / max(self.deepest, 1)))

    @cached_property
    def trip_ms(self) -> int:
        """For a short question to the farthest station, and its answer."""
        return (TRIP_FRAMES + 2 * self.deepest) * self.hop_ms + TRIP_WAIT_MS * self.deepest

    @cached_property
    def distances(self) -> np.ndarray:
        """Expected transmissions between any two stations."""
        graph = csr_matrix((self.tries, self.dst, self._row_starts), shape=(self.size, self.size))
        return dijkstra(graph).astype(np.float32)


def positions(deployment: Deployment) -> np.ndarray:
    return np.array([(station.x, station.y) for station in deployment.stations])


def route(parent: np.ndarray | list[int], station: int) -> list[int]:
    """From `station` to the root of a tree, both included."""
    hops = [station]
    while parent[hops[-1]] != NO_PARENT:
        hops.append(int(parent[hops[-1]]))
    return hops


def sums_to_root(parent: np.ndarray, own: np.ndarray) -> np.ndarray:
    """By station: the sum of `own` along its route, itself and the root included."""
    total, above = own.copy(), parent
    while (more := above != NO_PARENT).any():
        total += more * own[above]
        above = np.where(more, parent[above], NO_PARENT)
    return total


def depths(parent: np.ndarray) -> np.ndarray:
    """By station: hops to the root of its tree."""
    return sums_to_root(parent, np.ones(len(parent), int)) - 1


def _shrink(heard: np.ndarray, length_m: np.ndarray) -> np.ndarray:
    if not len(heard):
        return heard
    bins = (length_m / (length_m.max() + 1) * LENGTH_BINS).astype(int)
    for number in np.unique(bins):
        alike = heard[bins == number]
        mean = alike.mean()
        by_chance = mean * (1 - mean) / QUALITY_STEPS
        trust = max(0.15, 1 - by_chance / max(alike.var(), 1e-9))
        likely = mean + trust * (alike - mean)
        # The planner picks whichever links look best, and so those that were lucky. Doubt is charged for.
        heard[bins == number] = likely - CAUTION * trust * np.sqrt(likely * (1 - likely) / QUALITY_STEPS)
    return heard
