"""Which of the incomplete windows that have left memory wait for what.

A log that has no power does not wrap, so no window is ever too old to be revised. The reports, readings and
evidence of old windows are in the store, and all that is noted here is a span for each thing that they await:

| a window awaits | its span is due |
|---|---|
| a source | when that is back |
| the base, as its answer failed | after a rest |
| `PARTNERS`, whose readings will be needed if the source returns | before their logs could wrap |

A span that is due is taken down a slice at a time, oldest first, since that is what a log overwrites first.
Sources that keep a slice waiting lose their turn, until nobody else has one, so none can hold up the rest.

What is taken down stays in the store's copy until it has been dealt with, so a crash loses none of it.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.net.ports import NEVER
from meshjoin.store.store import Store

PARTNERS = -1  # in place of a station
TURN_MS = 300_000  # for which a slice waits for its sources, while none of them answers
RETRIED_MS = 3_600_000  # of failed windows, that are tried in one slice
REST_MS = 900_000  # after a slice of them has failed again

Spans = dict[int, tuple[int, int]]
"""By index: the starts of the first and the last window that may be waiting for it."""


class Slice(NamedTuple):
    """The windows that start in this span, and may wait for one of these stations."""

    from_ms: int
    until_ms: int
    indexes: frozenset[int]

    @property
    def is_for_all(self) -> bool:
        return not self.indexes.isdisjoint((BASE, PARTNERS))


class EvictedWindows:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.spans = self._saved = _stored(store)
        self._waits, self._waiting_since_ms = 0, 0  # of the windows that were last taken down
        self.out_of_turn: set[int] = set()
        self.resting_until_ms = 0  # the failed windows
        self._retried_ms = 0  # where their last slice ended. The oldest may always fail, so they take turns

    @property
    def first_ms(self) -> int:
        """The store must keep the evidence for every window that starts from then on."""
        return min((first_ms for first_ms, _ in self._saved.values()), default=NEVER)

    @property
    def sources(self) -> Spans:
        return {index: span for index, span in self.spans.items() if index not in (BASE, PARTNERS)}

    def put(self, waits: Iterable[tuple[int, int]]) -> None:
        """Notes each station, with the start of a window that waits for it. Raises StoreError."""
        new = _widened({}, waits)
        ends = [(index, start_ms) for index, span in new.items() for start_ms in span]
        self._save(_widened(self._saved, ends))
        self.spans = _widened(self.spans, ends)

    def note_awaited(self, now_ms: int, indexes: list[int]) -> None:
        """Takes each as often as one of the windows that were last taken down waits for it."""
        if len(indexes) != self._waits:
            self._waits, self._waiting_since_ms = len(indexes), now_ms
        elif now_ms - self._waiting_since_ms > TURN_MS:
            self.out_of_turn.update(indexes)

    def release(self) -> None:
        """Forgets what has been taken down, which must all be final by now, or have been put back, and what
        the store has let go. Raises StoreError."""
        floor_ms = self._store.first_kept_start_ms() if self.spans else 0
        kept = {
            s: (max(first, floor_ms), last) for s, (first, last) in self.spans.items() if last >= floor_ms
        }
        self.spans = {} if kept.keys() == {PARTNERS} else kept
        self._save(self.spans)

    def put_back(self) -> None:
        """Returns all that has been taken down since the last release."""
        self.spans = self._saved

    def next_slice(self, now_ms: int, is_back: np.ndarray, aged_ms: int, most_ms: int) -> Slice | None:
        """The oldest that is due. Partners are asked for the windows that start by `aged_ms`."""
        back = {index: span for index, span in self.sources.items() if is_back[index]}
        if back.keys() <= self.out_of_turn:
            self.out_of_turn = set()
        if due := {index: span for index, span in back.items() if index not in self.out_of_turn}:
            from_ms = min(first_ms for first_ms, _ in due.values())
            return _slice_of(due, from_ms, from_ms + most_ms)
        if (span := self.spans.get(PARTNERS)) and span[0] <= aged_ms:
            return _slice_of({PARTNERS: span}, span[0], min(span[0] + most_ms, aged_ms + 1))
        if (span := self.spans.get(BASE)) and now_ms >= self.resting_until_ms:
            from_ms = self._retried_ms if span[0] < self._retried_ms <= span[1] else span[0]
            self._retried_ms = from_ms + min(most_ms, RETRIED_MS)
            return _slice_of({BASE: span}, from_ms, self._retried_ms)
        return None

    def slice_within(self, is_back: np.ndarray, from_ms: int, until_ms: int) -> Slice | None:
        """For the sources that are back, and whose first windows start in that span."""
        due = {
            index: span
            for index, span in self.sources.items()
            if is_back[index] and index not in self.out_of_turn and from_ms <= span[0] < until_ms
        }
        return _slice_of(due, min(first_ms for first_ms, _ in due.values()), until_ms) if due else None

    def take_down(self, slice_: Slice) -> None:
        """Notes that its windows are in memory."""
        spans = dict(self.spans)
        for index in self.spans if slice_.is_for_all else slice_.indexes:
            first_ms, last_ms = spans[index]
            if slice_.from_ms <= first_ms < slice_.until_ms:
                spans[index] = slice_.until_ms, last_ms
        self.spans = {index: span for index, span in spans.items() if span[0] <= span[1]}

    def _save(self, spans: Spans) -> None:
        if spans != self._saved:
            self._store.put_state("shelf", [(index, *span) for index, span in spans.items()])
            self._saved = spans


def saved_spans(store: Store) -> Spans:
    """Those of the stations."""
    return {index: span for index, span in _stored(store).items() if index != PARTNERS}


def _stored(store: Store) -> Spans:
    return {index: (first, last) for index, first, last in store.state("shelf") or ()}


def _slice_of(due: Spans, from_ms: int, until_ms: int) -> Slice:
    within = {index: last_ms for index, (first_ms, last_ms) in due.items() if first_ms < until_ms}
    return Slice(from_ms, min(until_ms, max(within.values()) + 1), frozenset(within))


def _widened(spans: Spans, waits: Iterable[tuple[int, int]]) -> Spans:
    spans = dict(spans)
    for index, start_ms in waits:
        first_ms, last_ms = spans.get(index, (start_ms, start_ms))
        spans[index] = min(first_ms, start_ms), max(last_ms, start_ms)
    return spans
