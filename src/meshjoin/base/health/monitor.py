"""Turns the mesh's reports into the detector's events, and the detector's states into who can be reached."""

from bisect import bisect_right
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from meshjoin.base.health.bursts import BurstDetector
from meshjoin.base.health.detector import ALIVE, Detector, Event
from meshjoin.base.health.failures import FAILURES_KEPT_MS, Failures
from meshjoin.base.health.reach import TRUSTED_ETX as TRUSTED_ETX
from meshjoin.base.health.reach import Reach as Reach
from meshjoin.base.health.reach import Searches
from meshjoin.base.health.reach import sharing as sharing
from meshjoin.base.health.sides import Sides
from meshjoin.base.health.topology import Topology
from meshjoin.net.timing import LONG_BURST_MS
from meshjoin.node.collection import SILENT_PARENT_MS

FALSE_ALARM_MS = 20_000
RECENT_MS = 30_000
WIDE_SHARE, WIDE_NODES = 0.05, 20  # of the mesh, that make damage wide
RETURNING_MS = 6_000
LONG_SILENCE_MS = 3 * SILENT_PARENT_MS // 2


class Presence(NamedTuple):
    """By index, for the status page. A verdict lapses with each round, and this does not flicker."""

    heard_ms: np.ndarray
    is_unreachable: np.ndarray  # it, or the way to it, has failed a ping since it was last heard
    is_doubted: np.ndarray  # there is no way to it through nodes that are ALIVE
    up_since_ms: np.ndarray  # its first word after the last sign that it may have been switched off


class _Tally(NamedTuple):
    """Of one zone's failures and returns, at one version of the detector."""

    version: int
    suspected_ms: list[int]  # of each that is not ALIVE, in order
    many_back_ms: int  # since when WIDE_NODES have returned


NO_TALLY = _Tally(-1, [], 0)


class Monitor:
    def __init__(self, topology: Topology, stations: int) -> None:
        self.topology, self.detector = topology, Detector(stations)
        self.detector.is_root[topology.roots] = True
        self.sides = Sides(stations)
        self.zone, self.has = 0, np.ones(stations, bool)
        """The stations whose failures and returns it counts."""
        self.own = np.arange(stations)
        """The same, by their indexes."""
        self.parts: dict[int, Monitor] = {}  # by zone, if there are several
        self._witnesses = self.has  # of what its links are like
        self.bursts = BurstDetector(stations, topology.deployment.settings.warmup_ms)
        self._counted_from_ms = self._called_ms = 0
        self._failures = Failures()
        self._missed_ms = np.full(stations, -1)  # when a neighbour last gave it up
        self._introduced_ms = np.full(stations, -1)  # when it was first heard, or last asked for a parent
        self._version = 0
        self._tally = NO_TALLY
        self._reach: Searches | None = None

    def presence(self) -> Presence:
        detector, reach = self.detector, self.reach
        has_failed = detector.found_down_since()
        is_behind = reach.cut_off | sharing(reach.area, has_failed)
        up_since_ms = np.maximum(self._introduced_ms, detector.returned_ms)
        return Presence(detector.heard_ms.copy(), is_behind & reach.severed, ~reach.reachable, up_since_ms)

    @property
    def is_untried(self) -> np.ndarray:
        """A mask: no neighbour has given it up since it was last heard. It may be silent only for a queue."""
        return self._missed_ms <= self.detector.heard_ms

    @property
    def has_unknown_way(self) -> np.ndarray:
        """A mask: no source route leads to it, yet it has been heard since the last failure in its area."""
        reach, detector = self.reach, self.detector
        away, failed_ms = np.flatnonzero(~reach.reachable), np.zeros(reach.mesh.size, int)
        np.maximum.at(failed_ms, reach.beyond[away], detector.suspected_ms[away])
        has_way = np.zeros(reach.mesh.size, bool)
        has_way[away] = detector.heard_ms[away] > failed_ms[reach.beyond[away]]
        return has_way

    @property
    def is_ping_conclusive(self) -> np.ndarray:
        """A mask. It is not over a link that only the map suggests. Nor is it with several roots: both sides
        of a partition can then be reached, and the ping may have come from the other."""
        return self.topology.is_known & (len(self.topology.roots) == 1)

    @property
    def entrances(self) -> np.ndarray | None:
        """By index: the root from which it should be approached, if links fail as at a partition."""
        return self.sides.believed if self._failures and len(self.topology.roots) > 1 else None

    def set_roots(self, now_ms: int, roots: list[int]) -> None:
        """A gateway that has ceased to be one is a suspect, until it is heard as a relay."""
        detector, before = self.detector, self.topology.roots
        detector.apply(now_ms, roots, Event.HEARD)
        detector.is_root[before], detector.is_root[roots] = False, True
        detector.apply(now_ms, before, Event.MISSED)
        self.topology.set_roots(roots)
        self.sides.forget(~detector.is_root[self.sides.heard_by])
        if returned := list(set(roots) - set(before)):
            self.sides.forget(np.isin(self.topology.mesh.nearest_root, returned))

    def note_isolation(self, now_ms: int) -> None:
        """Not one frame has come from any neighbour of a gateway, through several calls."""
        mesh = self.topology.mesh
        self._missed_ms[neighbours := mesh.dst[mesh.is_root[mesh.src]]] = now_ms
        self._version += 1
        self.end_roll_call(now_ms, neighbours)

    @property
    def new_failures(self) -> int:
        """The nodes that failed since the round began or the latest roll call ended, and are still silent."""
        return self._failed_since(self._counted_from_ms)

    def recent_failures(self, now_ms: int) -> int:
        """The same, but of the last half minute, in whichever round."""
        return self._failed_since(max(now_ms - RECENT_MS, self._called_ms))

    def _failed_since(self, since_ms: int) -> int:
        suspected_ms = self._tallied().suspected_ms
        return len(suspected_ms) - bisect_right(suspected_ms, since_ms)

    def _tallied(self) -> _Tally:
        if self._tally.version != (detector := self.detector).version:
            suspected_ms = detector.suspected_ms[self.own[detector.state[self.own] != ALIVE]]
            returned_ms = np.sort(detector.returned_ms[self.own])[-WIDE_NODES:]
            many_back_ms = int(returned_ms[0]) if len(returned_ms) == WIDE_NODES else 0
            self._tally = _Tally(detector.version, sorted(suspected_ms.tolist()), many_back_ms)
        return self._tally

    def farthest_etx(self) -> int:
        """Of those within reach. The ways round wide damage can be twice as long as the mesh is deep."""
        if self.zone not in (found := self._searches.farthest_etx):
            costs = self._searches.reached_etx()[self.own]
            found[self.zone] = int(
                costs[np.isfinite(costs) & self.topology.has_links[self.own]].max(initial=0)
            )
        return found[self.zone]

    def is_returning(self, now_ms: int) -> bool:
        """Many suspects have just been heard again, so the word of others may be queued behind theirs."""
        return self._tallied().many_back_ms > max(now_ms - RETURNING_MS, 0)

    def heard(self, now_ms: int, indexes: list[int], rebooted: Collection[int] = ()) -> None:
        heard, suspected_ms = np.array(indexes, int), self.detector.suspected_ms
        returned = set(heard[self.detector.state[heard] != ALIVE].tolist()).difference(rebooted)
        if returned and not self.bursts.is_bursty:
            one, other, _, failed_ms = self._failures.table
            is_false = np.bincount(list(returned), minlength=len(suspected_ms))[other] > 0
            is_false &= (now_ms - FALSE_ALARM_MS < suspected_ms[other]) & (suspected_ms[other] <= failed_ms)
            for link in zip(one[is_false].tolist(), other[is_false].tolist(), strict=True):
                self.topology.note_false_alarm(now_ms, *link)
        self._introduced_ms[[*heard[self._introduced_ms[heard] < 0], *rebooted]] = now_ms
        self.detector.apply(now_ms, indexes, Event.HEARD)

    def broken(self, now_ms: int, index: int, neighbour: int, pinged: bool) -> None:
        self._failures.note(now_ms, index, neighbour)
        self._version += 1
        if pinged:
            root = index if self.detector.is_root[index] else int(self.sides.heard_by[index])
            self.sides.note_failed_ping(neighbour, root)
        if self._tells_against(index, neighbour):
            self._missed_ms[neighbour] = now_ms
            self.detector.apply(now_ms, [neighbour], Event.PING_FAILED if pinged else Event.MISSED)

    def _tells_against(self, index: int, neighbour: int) -> bool:
        """Whether a failure of that link is held against the neighbour, and not only against the link.

        It is if the link is a fair one, or if the neighbour's links are unknown and so none can be fairer."""
        topology = self.topology
        if topology.quality(index, neighbour) * topology.quality(neighbour, index) * TRUSTED_ETX >= 1:
            return True
        if neighbour not in topology.hellos:
            return bool(self.detector.heard_ms[neighbour] < 0)
        return topology.is_crowded_out(neighbour, index)

    def wide_damage(self, now_ms: int) -> np.ndarray:
        """If there are many: those that are silent for longer than a burst could explain, or just were."""
        detector = self.detector
        until_ms = np.where(detector.state == ALIVE, detector.returned_ms, now_ms)
        least_ms = np.where(detector.state == ALIVE, RECENT_MS, LONG_BURST_MS)
        is_away = (until_ms - detector.suspected_ms > least_ms) & (now_ms - until_ms < FALSE_ALARM_MS)
        away = np.flatnonzero(is_away & (detector.heard_ms >= 0) & self._witnesses)
        return away if len(away) >= max(WIDE_SHARE * self._witnesses.sum(), WIDE_NODES) else away[:0]

    def burst(self, now_ms: int, index: int) -> None:
        for each in (self, *self.parts.values()):
            if each._witnesses[index] and not each._may_be_a_return(now_ms, index):
                each.bursts.note_burst(now_ms, index)

    def _may_be_a_return(self, now_ms: int, index: int) -> bool:
        """Nodes that return together from wide damage look like links that come out of a burst. Once its
        extent is known, that is so only at its edge. On bursty links, old suspects may be the channel's own
        work."""
        if not len(away := self.wide_damage(now_ms)):
            return False
        is_fresh = 2 * (now_ms - self.detector.suspected_ms[away] < FAILURES_KEPT_MS).sum() > len(away)
        is_at_edge = np.isin([index, *self.topology.neighbours(index)], away).any()
        return bool(is_fresh or (is_at_edge and not self.bursts.is_bursty))

    def begin_round(self, now_ms: int, speaks_unasked: np.ndarray) -> None:
        detector, everyone = self.detector, np.arange(len(speaks_unasked))
        is_long_silent = speaks_unasked & (now_ms - detector.suspected_ms > LONG_SILENCE_MS)
        detector.apply(now_ms, everyone[is_long_silent], Event.LONG_SILENCE)
        detector.apply(now_ms, everyone, Event.NEW_ROUND)
        self.topology.forgive(now_ms)
        self.sides.begin_round()
        self._version += self._failures.begin_round(now_ms) or self.entrances is not None
        for each in (self, *self.parts.values()):
            each._counted_from_ms = now_ms

    def end_roll_call(self, now_ms: int, silent: np.ndarray) -> None:
        self.detector.apply(now_ms, silent, Event.MISSED)
        for each in (self, *self.parts.values()):
            each._counted_from_ms = each._called_ms = now_ms

    @property
    def reach(self) -> Reach:
        return self._searches.reach

    @property
    def _searches(self) -> Searches:
        version = (mesh := self.topology.mesh, self._version, self.detector.version)
        searches = self._reach = self._reach or Searches(self.detector, self._failures, self.sides)
        if searches.version != version:
            searches.work_out(mesh, self.topology.is_known, self.is_untried)
            searches.version = version
        return searches
