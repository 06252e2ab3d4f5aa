"""Reads the series that continue the round before, in whatever order they and their anchors arrive.

A source that is wanted in every round sends a chain of series, each anchored on the one before. One that
cannot be read yet is kept, so a lost round costs one request, and not one for every round after it.

An anchor is only ever what the source itself sent for that round under the same plan, or is made from a span
of which the ledger has every reading. Nothing here is saved: after a restart the logs are asked again.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from meshjoin.base.evidence.ledger import Ledger
from meshjoin.node.fragments import Fragments
from meshjoin.planner.placement import BlockKey
from meshjoin.wire.batch import Readings, decode_tuple
from meshjoin.wire.bits import Malformed
from meshjoin.wire.plan import Mode
from meshjoin.wire.series import Series

KEPT_ROUNDS = 64
"""Of each source's unread series, and of its peaks. The oldest go first, and the log is asked instead."""


class Link(NamedTuple):
    """One source's series for one round, and the blocks that its batch ran."""

    series: Series
    plan: Fragments
    source: int
    end_ms: int
    blocks: Mapping[BlockKey, tuple[Mode, int]]

    @property
    def start_ms(self) -> int:
        return self.end_ms - self.plan.round_ms

    @property
    def tuple_span(self) -> tuple[int, int]:
        return self.plan.tuple_start_ms(self.source, self.end_ms), self.end_ms

    @property
    def anchor_span(self) -> tuple[int, int]:
        """The round before, and any earlier part of the tuple."""
        return min(self.start_ms - self.plan.round_ms, self.tuple_span[0]), self.start_ms


class Chains:
    def __init__(self) -> None:
        # Both by station, and then by the end of the round. Peaks never enter the ledger, so they are here.
        self._unread: dict[int, dict[int, Link]] = {}
        self._peaks: dict[int, dict[int, tuple[int, Readings]]] = {}  # with their plan's checksum

    def read(self, ledger: Ledger, station: int, link: Link) -> Readings | None:
        """None if it cannot be read. If that is for lack of its anchor, it is kept."""
        anchor = self._anchor(ledger, station, link) if link.series.anchored else ()
        if anchor is None:
            _keep(self._unread.setdefault(station, {}), link.end_ms, link)
            return None
        try:
            return decode_tuple(link.series, link.plan, link.source, link.end_ms, anchor)
        except Malformed:
            return None

    def note_peaks(self, station: int, plan: Fragments, end_ms: int, peaks: Readings) -> None:
        _keep(self._peaks.setdefault(station, {}), end_ms, (plan.checksum, peaks))

    def resumed(self, ledger: Ledger, station: int) -> Iterator[Link]:
        """The kept series whose anchors have come, oldest first. Take in each before asking for the next."""
        unread = self._unread.get(station, {})
        for end_ms, link in sorted(unread.items()):
            if not ledger.unseen(station, *link.tuple_span):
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
        checksum, peaks = self._peaks.get(station, {}).get(link.start_ms, (None, ()))
        if checksum == link.plan.checksum:
            return peaks
        if ledger.unseen(station, *link.anchor_span):
            return None
        return link.plan.thinned(link.source, tuple(ledger.readings_of(station, *link.anchor_span)))


def _keep(by_end: dict, end_ms: int, item: object) -> None:
    by_end[end_ms] = item
    if len(by_end) > KEPT_ROUNDS:
        del by_end[min(by_end)]
