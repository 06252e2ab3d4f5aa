"""Every state that a station has had, and so who stood where at any time.

Whatever looks at a past span asks `Fleet.during` and `Fleet.owed`, and not today's stations: a gauge that has
since been swapped, moved or renamed took that span's readings as it was then.
"""

from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

from meshjoin.registry import Station

STILL = 2**62  # the end of a stay that has not ended


class Stay(NamedTuple):
    """A span in which a node was in the fleet, at one point and with the same columns."""

    station: Station
    from_ms: int
    until_ms: int


@dataclass(frozen=True)
class Fleet:
    """Every state that a station has had. Versions are in the same sequence as those of lookup tables."""

    first: tuple[Station, ...]
    first_tables: int  # how many
    changes: tuple[tuple[int, Station], ...] = ()  # oldest first, each with its version
    version: int = 0
    """Of the last change that has happened."""
    changed_ms: tuple[tuple[int, int], ...] = field(default=(), compare=False)  # each version, and its time
    added_tables: tuple[tuple[int, str], ...] = field(default=(), compare=False)  # each with its version

    def during(self, start_ms: int, end_ms: int) -> list[Stay]:
        """Who stood where in that span, by index and then by time."""
        each = (stay for own in self.stays.values() for stay in own)
        return [stay for stay in each if max(start_ms, stay.from_ms) < min(end_ms, stay.until_ms)]

    def owed(self, node: int) -> tuple[int, int]:
        """From when it was added until it was retired, or STILL. It may have logged readings before."""
        own = self.stays[node]
        return (own[0].from_ms, own[-1].until_ms) if own else (0, 0)

    @cached_property
    def stays(self) -> dict[int, list[Stay]]:
        """By id, oldest first. They follow every change that is known, whatever the `version`."""
        stays = {each.node: [] if each.is_absent else [Stay(each, 0, STILL)] for each in self.first}
        # A change that a restored base has taken back may be dated before the version that precedes it.
        versions, times_ms = zip(*reversed(self.changed_ms), strict=True) if self.changed_ms else ((), ())
        at_ms = dict(zip(versions, accumulate(times_ms, min), strict=True))
        for version, station in self.changes:
            own, now_ms = stays.setdefault(station.node, []), at_ms[version]
            if own and own[-1].until_ms == STILL:
                if _place(own[-1].station) == _place(station):
                    continue
                own[-1] = own[-1]._replace(until_ms=now_ms)
            if not station.is_absent:
                own.append(Stay(station, now_ms if own else min(station.fitted_ms or now_ms, now_ms), STILL))
        return stays

    @cached_property
    def enrolled(self) -> tuple[Station, ...]:
        """Those that there have been so far, by index."""
        happened = (station for version, station in self.changes if version <= self.version)
        return tuple({station.node: station for station in (*self.first, *happened)}.values())

    @cached_property
    def added_ms(self) -> dict[int, int]:
        """By id."""
        oldest_last = reversed([*self.first, *(station for _, station in self.changes)])
        return {station.node: station.fitted_ms for station in oldest_last}

    @cached_property
    def moved(self) -> set[int]:
        """The ids of those that have ever been."""
        points: dict[int, tuple[int, int]] = {}
        states = *self.first, *(station for _, station in self.changes)
        return {s.node for s in states if points.setdefault(s.node, (s.x, s.y)) != (s.x, s.y)}

    @property
    def stations(self) -> tuple[Station, ...]:
        """With a blank for each that is added later, so that arrays are as long in every version."""
        stations = {station.node: station for station in self.enrolled}
        for _, later in self.changes:
            blank = replace(later, static=dict.fromkeys(later.static), is_absent=True)
            stations.setdefault(later.node, blank)
        return tuple(stations.values())


def _place(station: Station) -> Station:
    return replace(station, fitted_ms=0, fitted_j=0)
