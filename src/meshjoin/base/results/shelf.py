"""Which of the incomplete windows that have left memory wait for which source.

A log that has no power does not wrap, so no window is ever too old to be revised. But the base cannot keep
them all in memory. Their reports, readings and evidence are in the store, and all that is noted here is a
span for each source. When a source is back, its span is taken down a slice at a time, oldest first, since
that is what its log will overwrite first.

Those who keep a slice waiting lose their turn, until nobody else has one, so none can hold up the rest. Each
time that all have lost it, the base moves on a slice in its own span, whose oldest window may always fail.

What is taken down stays in the store's copy until it has been dealt with, so a crash loses none of it.
"""

from collections.abc import Iterable

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.net.ports import NEVER
from meshjoin.store.store import Store

SLICE_MS = 3_600_000  # of windows, that are brought back into memory at once
TURN_MS = 300_000  # for which a slice waits for its sources, while none of them answers

Spans = dict[int, tuple[int, int]]
"""By station: the starts of the first and the last window that may be waiting for it."""


class Shelf:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.spans = saved_spans(store)
        self._saved = self.spans
        self._waits, self._waiting_since_ms = 0, 0  # of the windows that were last taken down
        self.out_of_turn: set[int] = set()
        self._retried_ms = 0  # the start of the slice that the base last moved on to
        self.held_from_ms: int = store.state("held from") or NEVER
        """A restart must look back this far for the windows that are old, and yet not on the shelf."""

    @property
    def first_ms(self) -> int:
        """The store must keep the evidence for every window that starts from then on."""
        return min((first_ms for first_ms, _ in self._saved.values()), default=NEVER)

    def put(self, waits: Iterable[tuple[int, int]]) -> None:
        """Each is a station, and the start of a window that waits for it. Raises StoreError."""
        waits = list(waits)
        self._save(_widened(self._saved, waits))
        self.spans = _widened(self.spans, waits)

    def note_held(self, end_ms: int) -> None:
        """Raises StoreError."""
        if end_ms != self.held_from_ms:
            self._store.put_state("held from", end_ms)
            self.held_from_ms = end_ms

    def note_awaited(self, now_ms: int, stations: list[int]) -> None:
        """Each as often as one of the windows that were last taken down waits for it."""
        if len(stations) != self._waits:
            self._waits, self._waiting_since_ms = len(stations), now_ms
        elif now_ms - self._waiting_since_ms > TURN_MS:
            self.out_of_turn.update(stations)

    def take_down(self, reachable: np.ndarray) -> tuple[int, int] | None:
        """The span in which the next windows to reopen start. Those of the last must all be final by now,
        or have been put back. Raises StoreError."""
        floor_ms = self._store.first_kept_start_ms() if self.spans else 0
        self.spans = {
            s: (max(first, floor_ms), last) for s, (first, last) in self.spans.items() if last >= floor_ms
        }
        self._save(self.spans)
        back = {station for station in self.spans if reachable[station]}
        if all_have_lost := back <= self.out_of_turn:
            self.out_of_turn = set()
        if not back:
            return None
        from_ms = min(self.spans[station][0] for station in back - self.out_of_turn)
        if all_have_lost and BASE in back:
            (first_ms, last_ms), next_ms = self.spans[BASE], self._retried_ms + SLICE_MS
            from_ms = self._retried_ms = next_ms if first_ms < next_ms <= last_ms else first_ms
        until_ms = from_ms + SLICE_MS
        self.spans = {
            station: (first_ms if first_ms < from_ms else max(first_ms, until_ms), last_ms)
            for station, (first_ms, last_ms) in self.spans.items()
            if first_ms < from_ms or last_ms >= until_ms
        }
        return from_ms, until_ms

    def _save(self, spans: Spans) -> None:
        if spans != self._saved:
            self._store.put_state("shelf", [(station, *span) for station, span in spans.items()])
            self._saved = spans


def saved_spans(store: Store) -> Spans:
    return {station: (first, last) for station, first, last in store.state("shelf") or ()}


def _widened(spans: Spans, waits: Iterable[tuple[int, int]]) -> Spans:
    spans = dict(spans)
    for station, start_ms in waits:
        first_ms, last_ms = spans.get(station, (start_ms, start_ms))
        spans[station] = min(first_ms, start_ms), max(last_ms, start_ms)
    return spans
