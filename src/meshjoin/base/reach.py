"""Which nodes can be reached, and by which route.

A node is never written off for being silent. It takes *strikes*: a neighbour that we can reach tried
it a dozen times and got no acknowledgement. A node with enough strikes in this round is down, and so
is out of reach whatever lies only behind such nodes. Each round begins again from doubt, so a node
is named only on evidence that is newer than the window.
"""

from collections import Counter

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.planner.mesh import NO_PARENT, Mesh

STRIKES = 3.0
STRIKES_WHEN_DOWN_BEFORE = 1.0
STRIKES_IN_BURSTY_AIR = 6.0
GOOD_LINK = 0.4  # of round trips succeed. A failure on a worse link is half a strike
VERDICT_LIFE_MS = 200_000  # then a node is tried again, if some window still lacks it
BURST_BAN_MS = 4_000
FIRST_RECHECK_MS = 240_000  # a node that is down and that nothing waits for is tried ever more rarely
SILENT_HOPS = 6.0  # what it costs a route to pass through a node that has missed its round
UNHEARD_HOPS = 1.5  # or through one that hangs below such a node


class Reach:
    def __init__(self, mesh: Mesh) -> None:
        size = mesh.size
        self.heard_ms = np.full(size, -1)
        self.troubled_ms = np.full(size, -1)  # the latest sign that it was down or cut off
        self.doubted = np.zeros(size, bool)  # it has failed someone, and has not been heard since
        self.poor_links: set[tuple[int, int]] = set()  # that keep failing between living nodes
        self._mesh = mesh
        self._bursty = mesh.deployment.settings.radio.loss_burst_ms > 0
        self._round_ms = 0
        self._strikes = np.zeros(size)
        self._down_since_ms: dict[int, int] = {}
        self._tried_ms = np.zeros(size, int)
        self._banned_ms: dict[tuple[int, int], int] = {}
        self._link_failures: Counter[tuple[int, int]] = Counter()
        self._verdict_ms = np.full(size, -1)
        self._out_of_reach: np.ndarray | None = None

    def use(self, mesh: Mesh) -> None:
        self._mesh, self._out_of_reach = mesh, None

    @property
    def down(self) -> list[int]:
        return sorted(self._down_since_ms)

    def begin_round(self, end_ms: int) -> None:
        self._round_ms, self._out_of_reach = end_ms, None
        self._strikes[:] = 0
        self._banned_ms.clear()

    def heard(self, now_ms: int, station: int) -> None:
        self.heard_ms[station] = now_ms
        if self.doubted[station]:
            self.doubted[station], self._strikes[station], self._out_of_reach = False, 0, None
            if self._down_since_ms.pop(station, None) is None:
                self._blame_links(station)

    def broken(self, now_ms: int, sender: int, station: int, downward: bool) -> None:
        """Only a failure on the way down counts as a strike: only then is the sender known to be
        within reach, and to have had its own radio on just before."""
        self._banned_ms[sender, station], self._out_of_reach = now_ms, None
        if station == BASE:
            return
        self.doubted[station], self.troubled_ms[station] = True, now_ms
        if downward:
            quality = self._mesh.quality
            self._strikes[station] += (
                1 if quality[sender, station] * quality[station, sender] >= GOOD_LINK else 0.5
            )
            self._tried_ms[station] = now_ms

    def out_of_reach(self, now_ms: int) -> np.ndarray:
        """By station: the end of the latest round that found it out of reach, if it still seems so."""
        if self._out_of_reach is None:
            self._out_of_reach = self._find_out_of_reach(now_ms)
        return self._out_of_reach

    def to_check(self, now_ms: int, all_of_them: bool) -> list[int]:
        """Doubted nodes that have not been proved down in this round, and are worth a ping."""
        open_ = np.flatnonzero(self.doubted & ~self._proved_down()).tolist()
        return [
            station
            for station in open_
            if all_of_them
            or station not in self._down_since_ms
            or now_ms - self._tried_ms[station]
            > max(FIRST_RECHECK_MS, self._tried_ms[station] - self._down_since_ms[station])
        ]

    def routes(self, now_ms: int, cost: np.ndarray, parent: list[int], silent: np.ndarray) -> np.ndarray:
        """A tree down from the base that may end at a doubted node, but never passes through one.

        It prefers nodes that have been heard in this round to those that should have been and were not.
        """
        mesh = self._mesh
        risk = SILENT_HOPS * silent
        if silent.any():
            up, below = np.maximum(parent, 0), silent
            while (wider := below | below[up]).sum() > below.sum():
                below = wider
            risk += UNHEARD_HOPS * (below & (self.heard_ms < self._round_ms))
        cost = cost + risk[mesh.src] * mesh.tries
        cost[self.doubted[mesh.src] | self._proved_down()[mesh.dst] | self._banned(now_ms)] = np.inf
        return mesh.tree(BASE, cost)[1]

    def _proved_down(self) -> np.ndarray:
        needed = np.full(len(self._strikes), STRIKES_IN_BURSTY_AIR if self._bursty else STRIKES)
        needed[self.down] = STRIKES if self._bursty else STRIKES_WHEN_DOWN_BEFORE
        return self._strikes >= needed

    def _banned(self, now_ms: int) -> np.ndarray:
        """By link. In bursty air a failure says little about the link a few seconds later."""
        mesh = self._mesh
        recent = [
            sender * mesh.size + station
            for (sender, station), since_ms in self._banned_ms.items()
            if not self._bursty or now_ms - since_ms < BURST_BAN_MS
        ]
        return np.isin(mesh.src * mesh.size + mesh.dst, recent) if recent else np.zeros(len(mesh.src), bool)

    def _find_out_of_reach(self, now_ms: int) -> np.ndarray:
        mesh = self._mesh
        if not self.doubted.any() and not self._banned_ms:
            unlinked = self._unreached(np.zeros(len(mesh.src), bool))
            return np.where(unlinked, self._round_ms, -1)
        proved = self._proved_down()
        cut_off = self._unreached(proved[mesh.dst] | (self._banned(now_ms) & (not self._bursty)))
        self._verdict_ms[cut_off] = self._round_ms
        self.troubled_ms[cut_off] = np.maximum(self.troubled_ms[cut_off], self._round_ms)
        for station in np.flatnonzero(cut_off & self.doubted & (self._strikes > 0)).tolist():
            self._down_since_ms.setdefault(station, now_ms)
            self._strikes[station] = STRIKES_IN_BURSTY_AIR
        seems_so = cut_off | self._unreached(np.isin(mesh.dst, self.down))
        return np.where(
            seems_so & (self._round_ms - self._verdict_ms < VERDICT_LIFE_MS), self._verdict_ms, -1
        )

    def _unreached(self, closed: np.ndarray) -> np.ndarray:
        unreached = self._mesh.tree(BASE, np.where(closed, np.inf, 1.0))[1] == NO_PARENT
        unreached[BASE] = False
        return unreached

    def _blame_links(self, station: int) -> None:
        """The node was there after all, so the links to it that failed in this round are suspect."""
        for link in (link for link in self._banned_ms if link[1] == station and not self._bursty):
            self._link_failures[link] += 1
            if self._link_failures[link] >= 2:
                self.poor_links.add(link)
