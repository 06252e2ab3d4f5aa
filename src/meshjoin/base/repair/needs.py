"""From what the windows lack to the orders that will fetch it, or show that it cannot be had."""

from collections.abc import Iterable, Mapping
from enum import IntEnum
from functools import cache
from typing import NamedTuple

import numpy as np

from meshjoin.base.health.detector import ALIVE, Detector
from meshjoin.base.health.monitor import Reach, sharing
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.node.health import HEALTH_MS
from meshjoin.planner.workload import Workload
from meshjoin.query.join import Join
from meshjoin.wire.band import NOTHING
from meshjoin.wire.messages import DIGESTS, READINGS, FragmentName, Order, Request

FEW_SOURCES, MANY_SOURCES = (
    12,
    50,
)  # that can be asked for in about one second of air time, and in two or three
CROWD = 30  # sources, that are cheaper to call than to reach one by one through a damaged mesh
LAST_CHANCE_SHARE = 0.3  # of the deadline
BACKLOG_PING_MS = 200_000  # so that a node which returns in silence is found well within ten minutes
LONGEST_SILENCE_MS = HEALTH_MS + 120_000


class Shortcut(NamedTuple):
    """A span in which one fragment's subtotals or digests would serve in place of many readings."""

    start_ms: int
    end_ms: int
    names: tuple[tuple[int, FragmentName], ...]  # each with its zone


class Need(NamedTuple):
    """Of one source: the span that is lacking, and the joins that lack it.

    A digest is asked for by the last moment of its window."""

    start_ms: int
    end_ms: int
    joins: frozenset[Join]
    asks: int = READINGS
    shortcut: Shortcut | None = None  # which is asked for first, but by no call

    def round_end_ms(self, round_ms: int) -> int:
        """Of the round in which it ends."""
        return next_multiple(self.end_ms - 1, round_ms)

    def outside(self, start_ms: int, end_ms: int) -> "Need | None":
        """Its part before that span, or else its part after it. A shortcut has no parts."""
        if self.shortcut:
            return None
        if self.start_ms < start_ms:
            return self._replace(end_ms=min(self.end_ms, start_ms))
        return self._replace(start_ms=max(self.start_ms, end_ms)) if end_ms < self.end_ms else None

    def along_with(self, other: "Need | None") -> "Need":
        if other is None:
            return self
        shortcut = None
        if self.shortcut or other.shortcut:
            earlier, later = sorted((self, other), key=lambda need: (need.end_ms, need.shortcut or ()))
            if not (earlier.shortcut and later.shortcut and earlier.shortcut.names == later.shortcut.names):
                return later  # a request can name only one fragment, so the other must wait
            shortcut = later.shortcut._replace(start_ms=min(earlier.shortcut, later.shortcut).start_ms)
        return Need(
            min(self.start_ms, other.start_ms),
            max(self.end_ms, other.end_ms),
            self.joins | other.joins,
            self.asks | other.asks,
            shortcut,
        )


Needs = dict[int, Need]


class Urgency(IntEnum):
    """Of the earliest window that is still waiting."""

    EARLY = 0
    LATE = 1  # half of its time has gone
    LAST_CHANCE = 2  # nothing is waited for any longer


class Lacking(NamedTuple):
    """What the windows that have no report yet are waiting for."""

    urgent: Needs
    earliest: Needs  # those of the urgent whose deadline comes first, or whose last chance has begun
    deadline_ms: int  # that deadline
    excused: Needs  # that a report may rightly name: they were cut off, or the base was down

    def urgency(self, now_ms: int, allowed_ms: int) -> Urgency:
        left_ms = self.deadline_ms - now_ms
        return Urgency((2 * left_ms < allowed_ms) + (left_ms < LAST_CHANCE_SHARE * allowed_ms))


NOTHING_LACKING = Lacking({}, {}, NEVER, {})


def oldest_run(needs: Iterable[Need]) -> Need:
    """Of one source. To ask for one long span would fetch again whatever lies between its gaps."""
    first, *later = sorted(needs, key=lambda need: need[:2])
    for need in later:
        if need.start_ms > first.end_ms and need.asks | first.asks != DIGESTS:
            break
        first = first.along_with(need)
    return first


def gathered(each: Iterable[tuple[int, Need]]) -> Needs:
    """For each station, one need that covers all of its own, as far as one request can."""
    needs: Needs = {}
    along_with = cache(Need.along_with)  # thousands of sources may lack the same
    for index, need in each:
        if (before := needs.setdefault(index, need)) is not need:
            needs[index] = along_with(before, need)
    return needs


def orders_for(
    needs: Mapping[int, Need], reach: Reach, workload: Workload, most_pings: int = NEVER
) -> dict[int, Order]:
    """A request for each source that can be reached or pinged, and pings that open the way to the others.

    A source may answer "nothing that passes my own predicate" in place of its readings.
    A few are asked even through suspects, which each take a round trip to clear, but not through the dead."""
    is_asked = reach.reachable | reach.border | (~(reach.cut_off | reach.lost) & (len(needs) <= MANY_SOURCES))
    orders, hidden = {}, []
    for index, (start_ms, end_ms, joins, asks, shortcut) in needs.items():
        if is_asked[index]:
            band = workload.failing_bands(joins)[index] if joins else NOTHING
            request = Request(start_ms, end_ms, band, asks)
            if shortcut and (name := dict(shortcut.names).get(workload.zones.of[index])):
                request = Request(shortcut.start_ms, shortcut.end_ms, band, READINGS, name)
            orders[index] = Order(request=request)
        if not (reach.reachable[index] or reach.border[index] or reach.cut_off[index]):
            hidden.append(index)
    in_the_way = reach.border & sharing(reach.area, hidden)
    in_the_way &= np.count_nonzero(in_the_way) <= (CROWD if is_asked[hidden].all() else most_pings)
    if reach.untried:
        ajar = reach.ajar & sharing(reach.beyond, list(needs))
        in_the_way |= ajar & (np.count_nonzero(ajar) <= CROWD)
    return dict.fromkeys(np.flatnonzero(in_the_way).tolist(), Order(ping=True)) | orders


class Rechecks:
    """When to try a node that no live window is waiting for. The longer it has been away, the more rarely."""

    def __init__(self, stations: int, now_ms: int) -> None:
        self._tried_ms = np.full(stations, now_ms)
        self.is_wanted = np.zeros(stations, bool)
        """A mask of those that are due however lately they were heard, until they have been tried."""

    def note_try(self, now_ms: int, indexes: list[int]) -> None:
        self._tried_ms[indexes], self.is_wanted[indexes] = now_ms, False

    def note_stopped_short(self, indexes: list[int]) -> None:
        """A try that met another dead node on its way does not count."""
        self._tried_ms[indexes] = 0

    def due(self, now_ms: int, detector: Detector, is_owing: np.ndarray) -> np.ndarray:
        """A mask. `is_owing` are the sources that are waited for, and the nodes in the way to them."""
        since_ms = np.maximum(
            self._tried_ms, np.where(detector.state == ALIVE, detector.heard_ms, detector.suspected_ms)
        )
        away_ms = np.clip(since_ms - detector.suspected_ms, BACKLOG_PING_MS, LONGEST_SILENCE_MS)
        gap_ms = np.where(
            detector.state == ALIVE, LONGEST_SILENCE_MS, np.where(is_owing, BACKLOG_PING_MS, away_ms)
        )
        return (now_ms - since_ms >= gap_ms) | self.is_wanted
