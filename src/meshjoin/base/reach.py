"""Which nodes can be reached, and by which route.

A node is never written off for being silent. The evidence against it is a neighbour within our reach
that tried it a dozen times and got no acknowledgement, weighed by how unlikely that is on a working
link. With enough evidence in this round a node is down, and whatever lies only behind such nodes is
cut off. Each round starts again from doubt, so a node is named only on evidence newer than the window.

When a whole area falls silent, sending every ask into it again would only choke the air. So its
nodes are *fenced*: routes may end at one but not pass through it. The base then feels along the edge,
and wherever a node answers, the fence is taken down for a few hops around it.
"""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from meshjoin.base.muster import Muster
from meshjoin.deployment import BASE
from meshjoin.node.link import TRIES
from meshjoin.planner.energy import carried_by
from meshjoin.planner.mesh import NO_PARENT, Mesh, sums_to_root

# Evidence is in powers of ten: 5 means that a living node fails so once in 100,000 times.
PROOF = 5.0
PROOF_WHEN_DOWN_BEFORE = 3.0
MOST_FROM_ONE_LINK = 4.5  # so that a first verdict rests on two neighbours
MOST_FROM_ONE_LINK_IN_BURSTS = 1.8
QUALITY_DOUBT = 0.1

VERDICT_LIFE_MS = 200_000  # then a node is tried again, if some window still lacks it
BURST_BAN_MS = 3_000
FIRST_RECHECK_MS = 240_000  # a node that is down and that nothing waits for is tried ever more rarely
SILENT_HOPS = 2.5  # what it costs a route to pass through a node that has missed its round
UNHEARD_HOPS = 0.7  # or through one that hangs below such a node
BESIDE_FAILURE_HOPS = 2.0  # or, for each, through a neighbour of nodes that have failed
UNSEEN_HOPS = 0.3  # or, when anyone is silent, through any node that has shown no life
SWALLOWED_HOPS = 1.0  # or through one that an unanswered ask went through
FENCED_HOPS = 10.0  # or, as a last resort, through one that is fenced
DOUBTED_HOPS = 60.0  # or through one that has just failed someone: only if there is no other way
FENCE_FROM_NODES = 12
FENCE_LIFE_MS = 150_000
FENCE_OPENS_HOPS = 3


class Reach:
    def __init__(self, mesh: Mesh) -> None:
        size = mesh.size
        self.heard_ms = np.full(size, -1)
        self.troubled_ms = np.full(size, -1)  # the latest sign that it was down or cut off
        self.cut_off_ms = np.full(size, -1)  # the end of the latest round that proved it so
        self.doubted = np.zeros(size, bool)  # it has failed someone, and has not been heard since
        self.poor_links: set[tuple[int, int]] = set()  # that keep failing between living nodes
        self._mesh = mesh
        self._bursty = mesh.deployment.settings.radio.loss_burst_ms > 0
        self._round_end_ms = 0
        self._evidence = np.zeros(size)
        self._down_since_ms: dict[int, int] = {}
        self._tried_ms = np.zeros(size, int)
        self._fenced_until_ms = np.zeros(size, int)
        self._failed_ms: dict[tuple[int, int], int] = {}  # links, in this round
        self._link_failures: Counter[tuple[int, int]] = Counter()
        self._out_of_reach: np.ndarray | None = None

    def use(self, mesh: Mesh) -> None:
        self._mesh, self._out_of_reach = mesh, None

    @property
    def down(self) -> list[int]:
        return sorted(self._down_since_ms)

    def begin_round(self, end_ms: int) -> None:
        self._round_end_ms, self._out_of_reach = end_ms, None
        self._evidence[:] = 0
        self._failed_ms.clear()

    def heard(self, now_ms: int, station: int) -> None:
        self.heard_ms[station] = now_ms
        self._fenced_until_ms[station] = 0
        if self.doubted[station]:
            self.doubted[station], self._evidence[station], self._out_of_reach = False, 0, None
            if self._down_since_ms.pop(station, None) is None:
                self._blame_links(station)

    def answered(self, now_ms: int, route: list[int], was_fenced: bool) -> None:
        """An answer came back along this route, so every node on it is alive."""
        nearby = {route[-1]}
        for _ in range(FENCE_OPENS_HOPS if was_fenced else 0):
            nearby = {other for station in nearby for other in self._mesh.neighbours[station]}
        self._fenced_until_ms[list(nearby)] = 0
        for station in route:
            self.heard(now_ms, station)

    def broken(self, now_ms: int, sender: int, station: int, is_evidence: bool) -> None:
        """Only the failure of this round's orders is evidence: only then is the sender known to be within
        reach, and to have had its own radio on just before."""
        self._failed_ms[sender, station], self._out_of_reach = now_ms, None
        if station == BASE:
            return
        self.doubted[station], self.troubled_ms[station] = True, now_ms
        if is_evidence:
            there, back = (
                max(0.0, self._mesh.quality[link] - QUALITY_DOUBT)
                for link in ((sender, station), (station, sender))
            )
            most = MOST_FROM_ONE_LINK_IN_BURSTS if self._bursty else MOST_FROM_ONE_LINK
            self._evidence[station] += min(most, -TRIES * math.log10(1 - there * back))
            self._tried_ms[station] = now_ms

    def fence(self, now_ms: int, stations: Iterable[int]) -> None:
        """These are probably cut off."""
        self._fenced_until_ms[list(stations)] = now_ms + FENCE_LIFE_MS

    def fenced(self, now_ms: int) -> np.ndarray:
        fenced = self._fenced_until_ms > now_ms
        return fenced & (fenced.sum() >= FENCE_FROM_NODES)

    def out_of_reach(self, now_ms: int) -> np.ndarray:
        """By station: the end of the latest round that found it out of reach, if it still seems so."""
        if self._out_of_reach is None:
            self._out_of_reach = self._find_out_of_reach(now_ms)
        return self._out_of_reach

    def in_the_way(self, now_ms: int) -> set[int]:
        """The nodes that routes keep off, but that have not been proved down in this round."""
        return set(np.flatnonzero((self.doubted | self.fenced(now_ms)) & ~self._proved_down()).tolist())

    def in_the_way_of(self, now_ms: int, stranded: list[int]) -> set[int]:
        """Of those, the ones that border the part of the mesh in which these stations lie."""
        mesh = self._mesh
        barred = np.isin(mesh.src, self.down) | (self.fenced(now_ms) | self._proved_down())[mesh.src]
        beyond = self._unreached(barred)
        inside = beyond[mesh.src] & beyond[mesh.dst]
        links = coo_matrix(
            (np.ones(inside.sum()), (mesh.src[inside], mesh.dst[inside])), (mesh.size, mesh.size)
        )
        part = connected_components(links, directed=False)[1]
        return self.in_the_way(now_ms) & set(mesh.src[np.isin(part, part[stranded])[mesh.dst]].tolist())

    def worth_a_ping(self, now_ms: int) -> set[int]:
        """Doubted nodes whose fate is open, and those that have been down long enough to try again."""
        return {
            station
            for station in np.flatnonzero(self.doubted & ~self._proved_down()).tolist()
            for tried_ms, since_ms in [(self._tried_ms[station], self._down_since_ms.get(station))]
            if since_ms is None or now_ms - tried_ms > max(FIRST_RECHECK_MS, tried_ms - since_ms)
        }

    def seems_alive(self, parent: np.ndarray, muster: Muster) -> np.ndarray:
        """Heard in this round, or on the tree above a source that was."""
        alive = (self.heard_ms >= self._round_end_ms) | (carried_by(parent, muster.by_tree) > 0)
        alive[BASE] = True
        return alive

    def routes(
        self, now_ms: int, cost: np.ndarray, parent: np.ndarray, muster: Muster, over_fences: bool
    ) -> np.ndarray:
        """A tree down from the base that may end at a node that is down or fenced, but passes through none.

        It prefers nodes that have shown life in this round. Failures come in patches, so of the others it
        keeps off those that missed the round, those below them, and those beside a node that has failed.
        """
        mesh, silent = self._mesh, muster.silent
        alive = self.seems_alive(parent, muster)
        failed_nearby = np.bincount(
            mesh.src, self.doubted[mesh.dst] * mesh.quality[mesh.src, mesh.dst], mesh.size
        )
        risk = SILENT_HOPS * silent + UNHEARD_HOPS * (sums_to_root(parent, silent.astype(int)) > 0)
        risk = (
            risk + BESIDE_FAILURE_HOPS * np.maximum(failed_nearby - 0.5, 0) + UNSEEN_HOPS * silent.any()
        ) * ~alive
        risk += SWALLOWED_HOPS * muster.swallowed
        cost = cost + risk[mesh.src] * mesh.tries
        cost += DOUBTED_HOPS * self.doubted[mesh.src]
        fenced = self.fenced(now_ms) & ~alive
        cost += FENCED_HOPS * fenced[mesh.src]
        no_transit = fenced & (not over_fences)
        no_transit[self.down] = True
        cost[no_transit[mesh.src] | self._proved_down()[mesh.dst] | self._failed(now_ms)] = np.inf
        return mesh.tree(BASE, cost)[1]

    def _proved_down(self) -> np.ndarray:
        needed = np.full(len(self._evidence), PROOF)
        needed[self.down] = PROOF_WHEN_DOWN_BEFORE
        return self._evidence >= needed

    def _failed(self, now_ms: int) -> np.ndarray:
        """By link. In bursty air a failure says little about the link a few seconds later."""
        mesh = self._mesh
        recent = [
            sender * mesh.size + station
            for (sender, station), since_ms in self._failed_ms.items()
            if not self._bursty or now_ms - since_ms < BURST_BAN_MS
        ]
        return np.isin(mesh.src * mesh.size + mesh.dst, recent) if recent else np.zeros(len(mesh.src), bool)

    def _find_out_of_reach(self, now_ms: int) -> np.ndarray:
        mesh = self._mesh
        cut_off = self._unreached(self._proved_down()[mesh.dst] | (self._failed(now_ms) & (not self._bursty)))
        self.cut_off_ms[cut_off] = self._round_end_ms
        self.troubled_ms[cut_off] = np.maximum(self.troubled_ms[cut_off], self._round_end_ms)
        for station in np.flatnonzero(cut_off & (self._evidence > 0)).tolist():
            self._down_since_ms.setdefault(station, now_ms)
        if self._down_since_ms:
            cut_off |= self._unreached(np.isin(mesh.dst, self.down))
        return np.where(
            cut_off & (self._round_end_ms - self.cut_off_ms < VERDICT_LIFE_MS), self.cut_off_ms, -1
        )

    def _unreached(self, closed: np.ndarray) -> np.ndarray:
        unreached = self._mesh.tree(BASE, np.where(closed, np.inf, 1.0))[1] == NO_PARENT
        unreached[BASE] = False
        return unreached

    def _blame_links(self, station: int) -> None:
        """The node was there after all, so the links to it that failed in this round are suspect."""
        for link in (link for link in self._failed_ms if link[1] == station and not self._bursty):
            self._link_failures[link] += 1
            if self._link_failures[link] >= 2:
                self.poor_links.add(link)
