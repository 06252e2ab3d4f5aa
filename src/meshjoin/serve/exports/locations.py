"""The station whose time series a node's values belong to, in each version of the fleet.

A station has one series for each kind of sensor, and one node at a time speaks for it: the one that has been
there longest. So the series goes on when a gauge is replaced, and no change of the fleet alters its past.
Nodes that came to a station together have nothing to choose between them, and keep series of their own.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.base.catalog.fleet import FLEET, contents_of
from meshjoin.deployment import Station
from meshjoin.store.lookups import TableVersion

Post = tuple[str, str]  # a kind, and a station's code


class Location(NamedTuple):
    version: int  # of the fleet, from which this holds
    station: Station
    code: str | None = None  # of the station for which it speaks, if it does
    is_shown: bool = True  # not if it is out of the fleet, while another speaks in its place
    whole_from_ms: int = 0  # a window that starts before this is shared with the node that it followed


class _Arrival(NamedTuple):
    at_ms: int
    is_alone: bool


class Locations:
    def __init__(self, first: Sequence[Station], versions: Sequence[TableVersion]) -> None:
        self._changes = [each for each in versions if each.name == FLEET]
        self._history: dict[int, list[Location]] = defaultdict(list)  # by id
        self._present: dict[Post, dict[int, _Arrival]] = defaultdict(dict)  # in the order of their coming
        self._speakers: dict[Post, int] = {}  # one that is retired stays so, until another follows it
        self._left_ms: dict[int, int] = {}
        self._note_change(0, 0, first)
        for each in self._changes:
            self._note_change(each.version, each.loaded_ms, contents_of(each.lookup)[0])

    def versions_at(self, times_ms: np.ndarray) -> np.ndarray:
        """A change that a restored base has taken back may be dated before the version that precedes it."""
        from_ms = np.minimum.accumulate([each.loaded_ms for each in reversed(self._changes)])[::-1]
        passed = np.searchsorted(from_ms, times_ms, "right")
        return np.array([0, *(each.version for each in self._changes)])[passed]

    def of(self, node: int, version: int) -> Location | None:
        """None if there is no such node."""
        if not (history := self._history.get(node)):
            return None
        version = max(version, history[0].version)  # it may have logged readings before it was added
        return history[bisect_right(history, version, key=lambda each: each.version) - 1]

    def _note_change(self, version: int, at_ms: int, stations: Sequence[Station]) -> None:
        coming: dict[Post, list[int]] = {}  # also the posts that a node leaves
        for station in stations:
            node, post, history = station.node, _post_of(station), self._history[station.node]
            before = _post_of(history[-1].station) if history else None
            if not history and post in self._present:
                history.append(Location(0, station, is_shown=False))
            if station.is_absent:
                self._left_ms[node] = at_ms
            if before and (before != post or station.is_absent):
                self._present[before].pop(node, None)
                coming.setdefault(before, [])
            if history and before == post:
                history.append(history[-1]._replace(version=version, station=station))
                continue
            history.append(Location(version, station))
            if before and self._speakers.get(before) == node:
                del self._speakers[before]
            if post and not station.is_absent:
                coming.setdefault(post, []).append(node)
        for post, nodes in coming.items():
            self._present[post] |= dict.fromkeys(nodes, _Arrival(at_ms, len(nodes) == 1))
            self._choose_speaker(version, post)

    def _choose_speaker(self, version: int, post: Post) -> None:
        old, new = self._speakers.get(post), next(iter(self._present[post]), None)
        if new is None or new == old or not (arrival := self._present[post][new]).is_alone:
            return
        self._speakers[post], from_ms = new, 0
        if old is not None:
            self._history[old].append(self._history[old][-1]._replace(version=version, is_shown=False))
            from_ms = min(arrival.at_ms, self._left_ms[old])
        station = self._history[new][-1].station
        self._history[new].append(Location(version, station, post[1], whole_from_ms=from_ms))


def _post_of(station: Station) -> Post | None:
    return None if (code := station.cell("station")) is None else (station.kind, str(code))
