"""The scheduled MAC: when a frame may start, so that it and its acknowledgement collide with nothing.

Each frame is booked, as it is handed over, into the earliest gap that fits it. A booking is never
moved, so no frame starves, and a later frame overtakes an earlier one only through air that the
earlier one could not use.

The timetable holds the spans in which each node speaks, and those in which it listens. A node is *deaf*
while it or a node that it can hear is speaking, and *mute* while it is busy or a node that can hear it is
listening. A frame and its acknowledgement are booked as separate spans, so two exchanges run side by side
whenever their halves are compatible. That lets the base's neighbours receive while the base does.
"""

from collections import defaultdict
from collections.abc import Iterable

from meshjoin.emulator.links import Links
from meshjoin.wire.frame import BROADCAST

Span = tuple[int, int]


class _Bookings(defaultdict[int, list[Span]]):
    """By node, for those that have any."""

    def among(self, nodes: Iterable[int], now_us: int) -> list[Span]:
        """All that have not ended, and perhaps some that have. Reading lets the past go."""
        found = []
        for node in self.keys() & nodes:
            spans = self[node]
            while spans and spans[0][1] <= now_us:
                del spans[0]
            if spans:
                found += spans
            else:
                del self[node]
        return found


class Timetable:
    def __init__(self, links: Links, ack_us: int) -> None:
        self._links = links
        self._ack_us = ack_us
        self._speaking, self._listening = _Bookings(list), _Bookings(list)
        self._reached_by = {src: (src, *listeners) for src, listeners in links.items()}
        self._audible_at = {node: [node] for node in links}
        for src, listeners in links.items():
            for dst in listeners:
                self._audible_at[dst].append(src)
        self._rivals: dict[int, tuple[int, ...]] = {}  # by sender: all who could drown its broadcast

    def book(self, src: int, dst: int, airtime_us: int, earliest_us: int, now_us: int) -> int:
        """Reserve the air, and return when the frame starts."""
        if dst == BROADCAST:
            return self._book_broadcast(src, airtime_us, earliest_us, now_us)
        if dst not in self._links:
            dst = src  # no such node: the frame still takes its sender's air
        exchange_us = airtime_us + self._ack_us
        barred = [(start - airtime_us, end) for start, end in self._in_the_way(src, dst, now_us)]
        barred += [
            (start - exchange_us, end - airtime_us) for start, end in self._in_the_way(dst, src, now_us)
        ]
        start_us = _first_gap(barred, earliest_us)
        ack_start_us = start_us + airtime_us
        self._mark((start_us, ack_start_us), src, (dst,))
        self._mark((ack_start_us, start_us + exchange_us), dst, (src,))
        return start_us

    def forget_past(self, now_us: int) -> None:
        """Booking prunes the lists that it reads. This does so for nodes that never speak."""
        for bookings in (self._speaking, self._listening):
            bookings.among(self._links, now_us)

    def _in_the_way(self, speaker: int, listener: int, now_us: int) -> set[Span]:
        """When the one is mute or the other deaf."""
        return {
            *self._listening.among(self._reached_by[speaker], now_us),
            *self._speaking.among(self._audible_at[listener], now_us),
            *self._speaking.get(speaker, ()),
        }

    def _book_broadcast(self, src: int, airtime_us: int, earliest_us: int, now_us: int) -> int:
        reached = self._reached_by[src]
        if src not in self._rivals:
            self._rivals[src] = tuple({rival for node in reached for rival in self._audible_at[node]})
        busy = {*self._listening.among(reached, now_us), *self._speaking.among(self._rivals[src], now_us)}
        start_us = _first_gap([(start - airtime_us, end) for start, end in busy], earliest_us)
        self._mark((start_us, start_us + airtime_us), src, self._links[src])
        return start_us

    def _mark(self, span: Span, speaker: int, listeners: Iterable[int]) -> None:
        self._speaking[speaker].append(span)
        for listener in listeners:
            self._listening[listener].append(span)


def _first_gap(barred: list[Span], earliest_us: int) -> int:
    """The first moment from `earliest_us` on that is strictly inside none of the spans."""
    barred.sort()
    for start, end in barred:
        if start >= earliest_us:
            break
        if end > earliest_us:
            earliest_us = end
    return earliest_us
