"""The scheduled MAC: when a frame may start, so that it and its acknowledgement collide with nothing.

Each frame is booked, as it is handed over, into the earliest gap that fits it. A booking is never
moved, so no frame starves, and a later frame overtakes an earlier one only through air that the
earlier one could not use.

The timetable holds the spans in which each node speaks, and those in which it listens. A node is *deaf*
while it or a node that it can hear is speaking, and *mute* while it is busy or a node that can hear it is
listening. A frame and its acknowledgement are booked as separate spans, so two exchanges run side by side
whenever their halves are compatible. That lets the base's neighbours receive while the base does.
"""

from meshjoin.emulator.links import Links
from meshjoin.wire.frame import BROADCAST

_LENGTH_BITS = 32  # of microseconds: no exchange takes an hour


class _Span:
    __slots__ = ("end_us", "search", "start_us")

    def __init__(self, start_us: int, end_us: int) -> None:
        self.start_us, self.end_us = start_us, end_us
        self.search = 0  # the latest that has met it: a broadcast is booked at all its listeners


class _Bookings:
    """The spans in which one node speaks, or those in which it listens. Some may have ended."""

    __slots__ = ("spans", "until_us")

    def __init__(self) -> None:
        self.spans: list[_Span] = []
        self.until_us = 0

    def add(self, span: _Span, now_us: int) -> None:
        spans = self.spans
        if self.until_us <= now_us:
            spans.clear()
        while spans and spans[0].end_us <= now_us:
            del spans[0]
        spans.append(span)
        if span.end_us > self.until_us:
            self.until_us = span.end_us


class _Air:
    """At one node: its own bookings, and all those that are in its way."""

    def __init__(self) -> None:
        self.speaking, self.listening = _Bookings(), _Bookings()
        self.listeners: list[_Air] = []
        self.mute_in = [self.speaking, self.listening]
        self.deaf_in = [self.speaking]
        self.broadcast_barred_in: list[_Bookings] = []  # worked out at its first


class Timetable:
    def __init__(self, links: Links, ack_us: int) -> None:
        self._ack_us = ack_us
        self._searches = 0
        self._air = {node: _Air() for node in links}
        for src, listeners in links.items():
            for dst in listeners:
                self._air[src].listeners.append(self._air[dst])
                self._air[src].mute_in.append(self._air[dst].listening)
                self._air[dst].deaf_in.append(self._air[src].speaking)

    def book(self, src: int, dst: int, airtime_us: int, earliest_us: int, now_us: int) -> int:
        """Reserve the air, and return when the frame starts. `earliest_us` is not in the past."""
        sender = self._air[src]
        if dst == BROADCAST:
            return self._book_broadcast(sender, airtime_us, earliest_us, now_us)
        receiver = self._air.get(dst, sender)  # if there is no such node, the frame still takes air
        barred: list[int] = []
        self._searches += 1
        self._bar(barred, sender.mute_in, earliest_us, airtime_us)
        self._bar(barred, receiver.deaf_in, earliest_us, airtime_us)
        self._searches += 1
        self._bar(barred, receiver.mute_in, earliest_us + airtime_us, self._ack_us)
        self._bar(barred, sender.deaf_in, earliest_us + airtime_us, self._ack_us)
        start_us = earliest_us + _first_gap(barred)
        frame = _Span(start_us, start_us + airtime_us)
        ack = _Span(frame.end_us, frame.end_us + self._ack_us)
        sender.speaking.add(frame, now_us)
        receiver.listening.add(frame, now_us)
        receiver.speaking.add(ack, now_us)
        sender.listening.add(ack, now_us)
        return start_us

    def _book_broadcast(self, sender: _Air, airtime_us: int, earliest_us: int, now_us: int) -> int:
        if not sender.broadcast_barred_in:
            rivals = [rival for reached in [sender, *sender.listeners] for rival in reached.deaf_in]
            sender.broadcast_barred_in = list(dict.fromkeys(sender.mute_in + rivals))
        barred: list[int] = []
        self._searches += 1
        self._bar(barred, sender.broadcast_barred_in, earliest_us, airtime_us)
        start_us = earliest_us + _first_gap(barred)
        span = _Span(start_us, start_us + airtime_us)
        sender.speaking.add(span, now_us)
        for listener in sender.listeners:
            listener.listening.add(span, now_us)
        return start_us

    def _bar(self, barred: list[int], in_the_way: list[_Bookings], from_us: int, length_us: int) -> None:
        """Adds the delays with which a span of this length, due at `from_us`, would overlap one of these.

        Each range of delays is one number, its start and then its length, since numbers sort fastest."""
        search = self._searches
        for bookings in in_the_way:
            if bookings.until_us > from_us:
                for span in bookings.spans:
                    if span.end_us > from_us and span.search != search:
                        span.search, first_us = search, span.start_us - length_us
                        barred.append(((first_us - from_us) << _LENGTH_BITS) + span.end_us - first_us)


def _first_gap(barred: list[int]) -> int:
    """The least delay that is strictly inside none of the ranges."""
    barred.sort()
    delay_us = 0
    for each in barred:
        first_us = each >> _LENGTH_BITS
        if first_us >= delay_us:
            break
        last_us = first_us + (each & (1 << _LENGTH_BITS) - 1)
        if last_us > delay_us:
            delay_us = last_us
    return delay_us
