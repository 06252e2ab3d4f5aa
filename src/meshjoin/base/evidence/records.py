"""Evidence as the store keeps it: spans of the ledger and batches, in records.

Batches matter only while a window may need them. But readings are kept for good, and a summary of the past
can count them only with the proof that they are all that their source took. So when records are let go their
spans stay, joined up: a source that was heard in every round then takes one. So do the panes of long totals.
"""

import json
import zlib
from collections.abc import Collection, Iterable, Sequence
from itertools import chain

import numpy as np

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.base.results.publisher import Proof, UnsavedEvidence
from meshjoin.planner.placement import BlockKey
from meshjoin.store.retention import lower_evidence_floor
from meshjoin.store.store import Store

LEAST_LET_GO_MS = 600_000  # of records at once, so that their spans join up
MOST_LET_GO_MS = 1_800_000  # so that days of them, kept for a source that was away, never hold up the loop
DRAFTED_AT_ONCE = 8  # batches


class Draft:
    """The text of a record of two lists that only grow. It is written as they do, so that no one turn of the
    loop has a large mesh's whole round to write."""

    def __init__(self) -> None:
        self._spans, self._batches, self._written_spans = list[str](), list[str](), 0

    def follow(self, spans: Sequence[tuple[int, Span]], batches: Sequence[Coverage]) -> None:
        if len(batches) - len(self._batches) >= DRAFTED_AT_ONCE:
            self._write(spans, batches)

    def _write(self, spans: Sequence[tuple[int, Span]], batches: Sequence[Coverage]) -> None:
        if new := spans[self._written_spans :]:
            self._spans.append(json.dumps(new)[1:-1])
            self._written_spans = len(spans)
        self._batches += [json.dumps(batch.as_json()) for batch in batches[len(self._batches) :]]

    def packed(self, spans: Sequence[tuple[int, Span]], batches: Sequence[Coverage]) -> bytes:
        self._write(spans, batches)
        return zlib.compress(f"[[{', '.join(self._spans)}], [{', '.join(self._batches)}]]".encode(), 1)


def packed(spans: Sequence[tuple[int, Span]], batches: Iterable[Coverage]) -> bytes:
    return Draft().packed(spans, list(batches))


def unpacked(record: bytes) -> tuple[list[tuple[int, Span]], list[Coverage]]:
    spans, batches = json.loads(zlib.decompress(record))
    return _spans(spans), [Coverage.of_json(batch) for batch in batches]


def whole_spans(record: bytes) -> np.ndarray:
    """A row of index, start and end for each span of which the store has every reading."""
    listed = json.loads(zlib.decompress(record))[0]
    whole = [each for index, span in listed if not span[2] for each in (index, span[0], span[1])]
    return np.array(whole, np.int64).reshape(-1, 3)


def letting_go(
    store: Store, evidence: UnsavedEvidence, floor_ms: int, long_totals: Collection[BlockKey] = ()
) -> tuple[int, Proof | None]:
    """The floor to commit with this evidence, no higher than that one, and what stays of all below it."""
    oldest_ms = store.oldest_evidence_ms()
    if floor_ms < oldest_ms + LEAST_LET_GO_MS:
        return 0, None
    floor_ms = min(floor_ms, oldest_ms + MOST_LET_GO_MS)
    new = (record for last_ms, record in evidence.records if last_ms < floor_ms)
    spans, panes = [], list[Coverage]()
    for record in chain(store.evidence_before(floor_ms), new):
        listed, batches = json.loads(zlib.decompress(record))
        spans += _spans(listed)
        if long_totals:
            panes += filter(None, (Coverage.of_json(batch).only(long_totals) for batch in batches))
    spans = _joined_up(spans)
    if not (times_ms := [span[:2] for _, span in spans] + [batch[:2] for batch in panes]):
        return floor_ms, None
    return floor_ms, Proof(min(times_ms)[0], max(end_ms for _, end_ms in times_ms), packed(spans, panes))


def make_room(store: Store, start_ms: int) -> None:
    """Lowers the store's floor, so that evidence which is saved from now on is kept back to that time. Raises
    StoreError."""
    if max(start_ms, 0) < store.floor.evidence_ms:
        lower_evidence_floor(store, max(start_ms, 0), _since)


def _since(start_ms: int, record: bytes) -> bytes:
    spans, batches = unpacked(record)
    spans = [(at, s._replace(start_ms=max(s.start_ms, start_ms))) for at, s in spans if s.end_ms > start_ms]
    return packed(spans, (each for each in batches if each.start_ms >= start_ms))


def _spans(listed: Iterable[list]) -> list[tuple[int, Span]]:
    return [
        (index, Span(start_ms, end_ms, tuple(map(tuple, unseen)), *marks))
        for index, (start_ms, end_ms, unseen, *marks) in listed
    ]


def _joined_up(spans: list[tuple[int, Span]]) -> list[tuple[int, Span]]:
    joined: list[tuple[int, Span]] = []
    for index, span in sorted(spans, key=lambda each: (each[0], each[1][2:], each[1].start_ms)):
        before = joined[-1][1] if joined and joined[-1][0] == index else None
        if before and before[2:] == span[2:] and span.start_ms <= before.end_ms:
            joined[-1] = index, before._replace(end_ms=max(before.end_ms, span.end_ms))
        else:
            joined.append((index, span))
    return joined
