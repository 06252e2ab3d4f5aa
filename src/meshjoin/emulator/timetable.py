"""The scheduled MAC: when a frame may start, so that it and its acknowledgement collide with nothing.

Each frame is booked, as it is handed over, into the earliest gap that fits it. A booking is never
moved, so no frame starves, and a later frame overtakes an earlier one only through air that the
earlier one could not use.

Every node has two lists of spans: when it is *deaf*, because it or a node that it can hear is
speaking, and when it is *mute*, because it is busy or a node that can hear it is listening. A frame and
its acknowledgement are booked as separate spans, so two exchanges run side by side whenever their
halves are compatible. That lets the base's neighbours receive while the base does.
"""

from meshjoin.emulator.links import Links
from meshjoin.wire.frame import BROADCAST

Span = tuple[int, int]


class Timetable:
    def __init__(self, links: Links, ack_us: int) -> None:
        self._links = links
        self._ack_us = ack_us
        self._deaf: dict[int, list[Span]] = {node: [] for node in links}
        self._mute: dict[int, list[Span]] = {node: [] for node in links}
        self._audible_at = {node: [node] for node in links}
        for src, listeners in links.items():
            for dst in listeners:
                self._audible_at[dst].append(src)
        self._deafened_by = {src: [self._deaf[node] for node in (src, *links[src])] for src in links}
        self._muted_for = {dst: [self._mute[node] for node in self._audible_at[dst]] for dst in links}
        self._muted_for_audience: dict[int, list[list[Span]]] = {}

    def book(self, src: int, dst: int, airtime_us: int, earliest_us: int, now_us: int) -> int:
        """Reserve the air, and return when the frame starts."""
        if dst == BROADCAST:
            return self._book_broadcast(src, airtime_us, earliest_us, now_us)
        if dst not in self._links:
            dst = src  # no such node: the frame still takes its sender's air
        exchange_us = airtime_us + self._ack_us
        barred = [
            (start - airtime_us, end)
            for spans in (self._mute[src], self._deaf[dst])
            for start, end in _prune(spans, now_us)
        ]
        barred += [
            (start - exchange_us, end - airtime_us)
            for spans in (self._mute[dst], self._deaf[src])
            for start, end in _prune(spans, now_us)
        ]
        start_us = _first_gap(barred, earliest_us)
        ack_start_us = start_us + airtime_us
        self._mark((start_us, ack_start_us), src, self._muted_for[dst])
        self._mark((ack_start_us, start_us + exchange_us), dst, self._muted_for[src])
        return start_us

    def forget_past(self, now_us: int) -> None:
        """Booking prunes the lists that it reads. This does so for nodes that never speak."""
        for spans in (*self._deaf.values(), *self._mute.values()):
            _prune(spans, now_us)

    def _book_broadcast(self, src: int, airtime_us: int, earliest_us: int, now_us: int) -> int:
        busy: set[Span] = set()
        for spans in (self._mute[src], *self._deafened_by[src]):
            busy.update(_prune(spans, now_us))
        start_us = _first_gap([(start - airtime_us, end) for start, end in busy], earliest_us)
        if src not in self._muted_for_audience:
            nodes = {node for listener in self._links[src] for node in self._audible_at[listener]}
            self._muted_for_audience[src] = [self._mute[node] for node in nodes]
        self._mark((start_us, start_us + airtime_us), src, self._muted_for_audience[src])
        return start_us

    def _mark(self, span: Span, speaker: int, muted: list[list[Span]]) -> None:
        self._mute[speaker].append(span)
        for spans in self._deafened_by[speaker]:
            spans.append(span)
        for spans in muted:
            spans.append(span)


def _prune(spans: list[Span], now_us: int) -> list[Span]:
    if spans:
        spans[:] = [span for span in spans if span[1] > now_us]
    return spans


def _first_gap(barred: list[Span], earliest_us: int) -> int:
    """The first moment from `earliest_us` on that is strictly inside none of the spans."""
    barred.sort()
    for start, end in barred:
        if start >= earliest_us:
            break
        if end > earliest_us:
            earliest_us = end
    return earliest_us
