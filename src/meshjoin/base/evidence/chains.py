"""Reads the series that continue the round before, in whatever order they and their anchors arrive.

A source that is wanted in every round sends a chain of series, each anchored on the one before. One that
cannot be read yet is kept, so a lost round costs one request, and not one for every round after it.

An anchor is only ever a span of which the ledger has every reading. Nothing here is saved: after a restart
the logs are asked again.
"""

from collections.abc import Iterator
from typing import NamedTuple

from meshjoin.base.evidence.ledger import Ledger
from meshjoin.node.fragments import Fragments
from meshjoin.wire.batch import Readings, decode_tuple, since
from meshjoin.wire.bits import Malformed
from meshjoin.wire.series import Series, is_anchored

KEPT_ROUNDS = 64
"""Of each source's unread series. The oldest go first, and the log is asked instead."""


class Link(NamedTuple):
    """One source's series for one round."""

    series: Series
    plan: Fragments
    source: int
    end_ms: int

    @property
    def start_ms(self) -> int:
        return self.end_ms - self.plan.round_ms

    @property
    def is_anchored(self) -> bool:
        return is_anchored(self.series, self.plan.shape_of(self.source))

    @property
    def span(self) -> tuple[int, int]:
        """Whose readings it holds: its round if it is anchored, or else the whole tuple."""
        from_ms = self.start_ms if self.is_anchored else self.plan.tuple_start_ms(self.source, self.end_ms)
        return from_ms, self.end_ms

    @property
    def anchor_span(self) -> tuple[int, int]:
        return self.start_ms - self.plan.round_ms, self.start_ms


class Chains:
    def __init__(self) -> None:
        self._unread: dict[int, dict[int, Link]] = {}  # by station, and then by the end of the round

    def read(self, ledger: Ledger, station: int, link: Link) -> Readings | None:
        """Those of its span. None if it cannot be read. If that is for lack of its anchor, it is kept."""
        anchor = self._anchor(ledger, station, link) if link.is_anchored else ()
        if anchor is None:
            unread = self._unread.setdefault(station, {})
            unread[link.end_ms] = link
            if len(unread) > KEPT_ROUNDS:
                del unread[min(unread)]
            return None
        try:
            return since(decode_tuple(link.series, link.plan, link.source, link.end_ms, anchor), link.span[0])
        except Malformed:
            return None

    def resumed(self, ledger: Ledger, station: int) -> Iterator[Link]:
        """The kept series whose anchors have come, oldest first. Take in each before asking for the next."""
        unread = self._unread.get(station, {})
        for end_ms, link in sorted(unread.items()):
            if not ledger.unseen(station, *link.span):
                del unread[end_ms]  # its readings have come by another way
            elif self._anchor(ledger, station, link) is not None:
                yield unread.pop(end_ms)
            elif link.anchor_span[0] < ledger.floor_ms or any(
                span.lost for span in ledger.unseen(station, *link.anchor_span)
            ):
                del unread[end_ms]  # its anchor can never come
        if not unread:
            self._unread.pop(station, None)

    def lacking(self, since_ms: int) -> dict[int, tuple[int, int]]:
        """By station: the span whose readings would resume its chain, if that goes on until this moment."""
        spans = {}
        for station, unread in self._unread.items():
            if (first := unread[max(unread)]).end_ms >= since_ms:
                while first.start_ms in unread:
                    first = unread[first.start_ms]
                spans[station] = first.anchor_span
        return spans

    def _anchor(self, ledger: Ledger, station: int, link: Link) -> Readings | None:
        if ledger.unseen(station, *link.anchor_span):
            return None
        return tuple(ledger.readings_of(station, *link.anchor_span))
