"""Which nodes can be reached.

A node is never written off for being silent. The evidence against it is a neighbour within our reach
that tried it a dozen times and got no acknowledgement, weighed by how unlikely that is on a working
link. With enough evidence in this round a node is down, and whatever lies only behind such nodes is
cut off. Each round starts again from doubt, so a node is named only on evidence newer than the window.

When a whole area falls silent, sending every ask into it again would only choke the air. So the base
calls a rally. Whoever fails to answer is *absent*: routes may end at such a node but not pass through it.
A missed rally is evidence too, and for a node that was down before, it is enough.
"""

import math
from collections import Counter

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from meshjoin.deployment import BASE
from meshjoin.node.link import TRIES
from meshjoin.node.ports import NEVER
from meshjoin.planner.mesh import DOUBTFUL, NO_PARENT, Mesh, depths

# Evidence is in powers of ten: 5 means that a living node fails so once in 100,000 times.
PROOF = 5.0
PROOF_WHEN_DOWN_BEFORE = 3.0
MOST_FROM_ONE_LINK = 4.5  # so that a first verdict rests on two neighbours
MOST_FROM_ONE_LINK_IN_BURSTS = 2.0
FROM_A_RALLY = 3.0
MERELY_A_POOR_LINK = 1.0  # so little casts no doubt on a node that has just been heard
QUALITY_DOUBT = 0.1

OVERLAP_MS = 2_000  # for news of a failure to arrive
FEW_AWAY = 2  # within two hops
OPENED_BY_NODES = 2
VERDICT_LIFE_MS = 200_000  # then a node is tried again, if some window still lacks it
RALLY_IN_DOUBT = 8  # once so many that missed it have been heard, it is the rally that failed
STRIKES_TO_BAR = 3  # failures, after which no route passes through a node
ENOUGH_MISSED = 2  # rallies, after which nothing is done just in case a node should answer
JUST_RETURNED_MS = 15_000  # before a rally
LATELY_MS = 90_000
BURST_BAN_MS = 3_000
FIRST_RECHECK_MS = 240_000  # a node that is down and that nothing waits for is tried ever more rarely


class Reach:
    def __init__(self, mesh: Mesh) -> None:
        size = mesh.size
        self.heard_ms = np.full(size, -1)
        self.troubled_ms = np.full(size, -1)  # the latest sign that it was down or cut off
        self.cut_off_ms = np.full(size, -1)  # the end of the latest round that proved it so
        self.verdicts = np.full(size, -1)  # what `out_of_reach` last found, for those who must only look
        self.doubted = np.zeros(size, bool)  # it has failed someone, and has not been heard since
        self.called = np.zeros(size, bool)  # the rally that is under way awaits its answer
        self.is_hushed = False  # it has so many answers coming that those who owe one are left alone
        self.absent = np.zeros(size, bool)  # it has not answered a rally, nor been heard since
        self.absent_ms = np.full(size, -1)  # of the latest rally that it missed
        self.missed_rallies = np.zeros(size, int)  # since it was last heard
        self.certain_ms = 0  # before this, those that have missed a rally may yet answer it
        self.poor_links: set[tuple[int, int]] = set()  # that keep failing between living nodes
        self._mesh = mesh
        self._bursty = mesh.deployment.settings.radio.loss_burst_ms > 0
        self._round_end_ms = 0
        self._evidence = np.zeros(size)
        self._down_since_ms: dict[int, int] = {}
        self.is_suspect = np.zeros(size, bool)  # it has failed a good link since it was last heard
        self._returned_ms = np.full(size, -NEVER)  # when it was heard again, after it had been written off
        self._found_absent = 0  # nodes that missed the latest rally, and have been heard since
        self.strikes = np.zeros(size)  # failures since it was last heard
        self._cut_off_before_ms = self.cut_off_ms.copy()  # the latest rally was counted
        self._tried_ms = np.zeros(size, int)
        self._missed_rally = np.zeros(size, bool)  # in this round
        self._failed_ms: dict[tuple[int, int], int] = {}  # links, in this round
        self._link_failures: Counter[tuple[int, int]] = Counter()
        self._out_of_reach: np.ndarray | None = None

    def use(self, mesh: Mesh) -> None:
        self._mesh, self._out_of_reach = mesh, None

    @property
    def down(self) -> list[int]:
        return sorted(self._down_since_ms)

    @property
    def away(self) -> np.ndarray:
        """The nodes that nothing should be planned through."""
        return self.doubted | self.absent

    @property
    def left_alone(self) -> np.ndarray:
        """Nothing is sent to these, or through them, until they answer the rally or it is over."""
        return self.called & (self.absent | self.is_hushed)

    @property
    def written_off(self) -> set[int]:
        """Those that have been found out of reach, and have not been heard since."""
        return set(np.flatnonzero((self.cut_off_ms > self.heard_ms) & self.away).tolist())

    @property
    def is_changing(self) -> bool:
        """Whether a node has come back in this round, beside others that are still absent."""
        mesh = self._mesh
        return bool(self.absent[mesh.dst[(self._returned_ms >= self._round_end_ms)[mesh.src]]].any())

    @property
    def likely_down(self) -> np.ndarray:
        """Those that have failed a good link in this round, or any link if they were down before."""
        was_down = np.isin(np.arange(len(self._evidence)), self.down)
        return self._evidence > np.where(was_down, 0, PROOF_WHEN_DOWN_BEFORE)

    def deepest(self) -> int:
        """The most hops to a node that has lately been heard, going round those that are away."""
        mesh = self._mesh
        if not self.doubted.any():
            return mesh.deepest
        hops = depths(mesh.tree(BASE, np.where(self.away[mesh.dst], np.inf, mesh.tries))[1])
        return int(hops[self.heard_ms > self._round_end_ms - LATELY_MS].max(initial=mesh.deepest))

    def begin_round(self, end_ms: int) -> None:
        self._round_end_ms, self._out_of_reach = end_ms, None
        self._evidence[:], self._missed_rally[:] = 0, False
        self._failed_ms.clear()

    def heard(self, now_ms: int, station: int) -> None:
        if self.cut_off_ms[station] > self.heard_ms[station]:
            self._returned_ms[station] = now_ms
        self.heard_ms[station] = now_ms
        self.called[station], self.missed_rallies[station] = False, 0
        if now_ms < self.certain_ms:  # it may only have been slow to answer the rally
            self.cut_off_ms[station] = self._cut_off_before_ms[station]
        self._found_absent += bool(self.absent[station]) and station not in self._down_since_ms
        if self.doubted[station] or self.absent[station]:
            self.doubted[station] = self.absent[station] = self._missed_rally[station] = False
            self.is_suspect[station] = False
            self._evidence[station], self.strikes[station], self._out_of_reach = 0, 0, None
            if self._down_since_ms.pop(station, None) is None:
                self._blame_links(station)

    def broken(self, now_ms: int, sender: int, station: int, is_evidence: bool) -> None:
        """Only the failure of this round's orders is evidence: only then is the sender known to be within
        reach, and to have had its own radio on just before."""
        self._failed_ms[sender, station], self._out_of_reach = now_ms, None
        if station == BASE:
            return
        there, back = (
            max(0.0, self._mesh.quality[link] - QUALITY_DOUBT)
            for link in ((sender, station), (station, sender))
        )
        most = MOST_FROM_ONE_LINK_IN_BURSTS if self._bursty else MOST_FROM_ONE_LINK
        evidence = -TRIES * math.log10(1 - there * back)
        self.troubled_ms[station] = now_ms
        if evidence < MERELY_A_POOR_LINK and self.heard_ms[station] >= self._round_end_ms:
            self._blame_links(station)
            return
        if not self.doubted[station]:
            self._reopen_around(now_ms, station, is_sure=min(most, evidence) >= PROOF_WHEN_DOWN_BEFORE)
        self.doubted[station] = True
        self.strikes[station] += 1
        self.is_suspect[station] |= evidence >= MERELY_A_POOR_LINK and not self._bursty
        if is_evidence:
            self._evidence[station] += min(most, evidence)
            self._tried_ms[station] = now_ms

    def count_absent(self, called_ms: int, certain_ms: int | None) -> None:
        """The rally is over. Silence means something only if the air has emptied: then `certain_ms` is when
        even an answer that had to go a long way round would have come. And it proves nothing in an area whose
        neighbours have just come back, as the rest have probably done so too."""
        missed, self.called = self.called, np.zeros_like(self.called)
        self._found_absent = 0
        if not certain_ms:
            return
        self.absent |= missed
        self.absent_ms[missed], self.missed_rallies[missed] = called_ms, self.missed_rallies[missed] + 1
        mesh, area = self._mesh, self._areas(missed)
        has_returned = self._returned_ms > called_ms - JUST_RETURNED_MS
        missed &= ~np.isin(area, area[mesh.dst[has_returned[mesh.src]]])
        if called_ms >= self._round_end_ms and missed.any():
            self._missed_rally |= missed
            self._cut_off_before_ms = self.cut_off_ms.copy()
            self._tried_ms[missed], self.certain_ms, self._out_of_reach = called_ms, certain_ms, None

    def is_opening(self, was_absent: np.ndarray) -> bool:
        """Whether nodes have come back at the edge of an area that is still absent."""
        mesh, size = self._mesh, len(self.absent)
        beside_absent = np.bincount(mesh.src, self.absent[mesh.dst], size) > 0
        beside_present = np.bincount(mesh.src, ~self.absent[mesh.dst], size) > 0
        returned = was_absent & ~self.absent & beside_absent
        return returned.sum() >= OPENED_BY_NODES and bool((self.absent & ~beside_present).any())

    def out_of_reach(self, now_ms: int) -> np.ndarray:
        """By station: the end of the latest round that found it out of reach, if it still seems so."""
        if self._out_of_reach is None:
            self.verdicts = self._out_of_reach = self._find_out_of_reach(now_ms)
        return self._out_of_reach

    def in_the_way(self) -> set[int]:
        """The nodes that routes keep off, but that have not been proved down in this round."""
        return set(np.flatnonzero(self.away & ~self.proved_down()).tolist())

    def in_the_way_of(self, now_ms: int, stranded: list[int]) -> set[int]:
        """Of those, the ones that border the part of the mesh in which these stations lie."""
        mesh = self._mesh
        beyond = self._unreached(
            (self.no_transit() | self.proved_down())[mesh.src] | self.failed_links(now_ms)
        )
        part = self._areas(beyond)
        return self.in_the_way() & set(mesh.src[np.isin(part, part[stranded])[mesh.dst]].tolist())

    def worth_a_ping(self, now_ms: int) -> set[int]:
        """Nodes whose fate is open, and those that have been down long enough to try again."""
        is_open = self.out_of_reach(now_ms) < self._round_end_ms
        return {
            station
            for station in np.flatnonzero((self.doubted | self.no_transit()) & is_open).tolist()
            for tried_ms, since_ms in [(self._tried_ms[station], self._down_since_ms.get(station))]
            if since_ms is None or now_ms - tried_ms > max(FIRST_RECHECK_MS, tried_ms - since_ms)
        }

    def no_transit(self) -> np.ndarray:
        """Routes may end at these nodes, but not pass through them."""
        barred = self.absent & (self._found_absent < RALLY_IN_DOUBT)
        barred[self.down] = True
        barred |= self.strikes >= STRIKES_TO_BAR
        return barred

    def proved_down(self) -> np.ndarray:
        needed = np.full(len(self._evidence), PROOF)
        needed[self.down] = PROOF_WHEN_DOWN_BEFORE
        return self._evidence + FROM_A_RALLY * self._missed_rally >= needed

    def failed_links(self, now_ms: int) -> np.ndarray:
        """By link. In bursty air a failure says little about the link a few seconds later."""
        mesh = self._mesh
        recent = [
            sender * mesh.size + station
            for (sender, station), since_ms in self._failed_ms.items()
            if not self._bursty or now_ms - since_ms < BURST_BAN_MS
        ]
        return np.isin(mesh.src * mesh.size + mesh.dst, recent) if recent else np.zeros(len(mesh.src), bool)

    def _reopen_around(self, now_ms: int, station: int, is_sure: bool) -> None:
        """Two nodes cut a third off only if both are down at once, and those nearby that failed earlier may
        have come back before this one went. A few are all tried again. Of many, or where the air may
        be to blame for this failure, only those that this one is known to have outlived."""
        nearby = {far for near in self._mesh.neighbours[station] for far in self._mesh.neighbours[near]}
        stale, alive_ms = nearby - {station}, now_ms
        if not is_sure or self.away[list(stale)].sum() > FEW_AWAY:
            alive_ms = self.heard_ms[station]
            stale = {o for o in nearby if self.away[o] and self._tried_ms[o] < alive_ms - OVERLAP_MS}
        self._evidence[list(stale)], self._missed_rally[list(stale)] = 0, False
        self._failed_ms = {
            link: ms for link, ms in self._failed_ms.items() if link[1] not in stale or ms > alive_ms
        }

    def _areas(self, stations: np.ndarray) -> np.ndarray:
        """A number for each station, shared by those of the mask that hang together."""
        mesh = self._mesh
        inside = stations[mesh.src] & stations[mesh.dst]
        links = coo_matrix(
            (np.ones(inside.sum()), (mesh.src[inside], mesh.dst[inside])), (mesh.size, mesh.size)
        )
        return connected_components(links, directed=False)[1]

    def _find_out_of_reach(self, now_ms: int) -> np.ndarray:
        mesh = self._mesh
        # A link that neither end found in the survey is no working route, so it need not be tried first.
        hopeless = (mesh.tries >= 1 / DOUBTFUL**2) | (self.failed_links(now_ms) & (not self._bursty))
        cut_off = self._unreached(self.proved_down()[mesh.dst] | (hopeless & self.away[mesh.dst]))
        cut_off &= self.heard_ms <= max(
            [*self._failed_ms.values(), *self._tried_ms[self._missed_rally], self._round_end_ms]
        )
        self.cut_off_ms[cut_off] = self._round_end_ms
        self.troubled_ms[cut_off] = np.maximum(self.troubled_ms[cut_off], self._round_end_ms)
        for station in np.flatnonzero(cut_off & ((self._evidence > 0) | self._missed_rally)).tolist():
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
