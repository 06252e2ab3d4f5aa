"""A sensor's time, cut into spans by what is known of the readings in each.

As in the ledger, a span's band bounds the readings that the base does *not* hold, and whatever is said twice
of one moment is true both times. So spans may be stored and read in any order, and any number of times.
"""

import zlib
from collections.abc import Iterable, Iterator, Sequence
from enum import StrEnum
from functools import reduce
from itertools import groupby

import numpy as np

from meshjoin.base.evidence.ledger import Span
from meshjoin.deployment import VALUE_MAX, VALUE_MIN
from meshjoin.wire.band import NOTHING, everything, hull

STATION, START, END, LOST, WAS_DOWN, COLUMNS, BAND = range(7)
"""The columns of an array of spans. From `BAND` on come each column's low and high; `COLUMNS` counts them."""


class State(StrEnum):
    MEASURED = "measured"  # the base holds every reading that was taken
    BOUNDED = "bounded"  # any others lie within the band
    UNKNOWN = "unknown"  # the sensor has not said
    LOST = "lost"  # nor can it, as its log has a hole
    DOWN = "down"  # it was not running, and took none


def state_of(span: Span) -> State:
    if not span.unseen:
        return State.DOWN if span.was_down else State.MEASURED
    if any(bounds != (VALUE_MIN, VALUE_MAX) for bounds in span.unseen):
        return State.BOUNDED
    return State.LOST if span.lost else State.UNKNOWN


def can_be_fetched(span: Span) -> bool:
    return bool(span.unseen) and not span.lost


def tiled(spans: Iterable[Span], columns: int, start_ms: int, end_ms: int) -> list[Span]:
    """From sorted, disjoint spans: ones that cover [start_ms, end_ms) exactly, with no two alike in a row."""
    pieces, at_ms = [], start_ms
    for span in spans:
        pieces.append(Span(at_ms, min(span.start_ms, end_ms), everything(columns)))
        lost = span.lost and bool(span.unseen)  # what has reached the base cannot be lost
        pieces.append(
            span._replace(start_ms=max(span.start_ms, at_ms), end_ms=min(span.end_ms, end_ms), lost=lost)
        )
        at_ms = max(at_ms, span.end_ms)
    pieces.append(Span(at_ms, end_ms, everything(columns)))
    return _joined(piece for piece in pieces if piece.start_ms < piece.end_ms)


def coarsened(spans: Sequence[Span], buckets: int) -> list[Span]:
    """At most two spans for each bucket of time. Those within one give way to what is true of them all."""
    if len(spans) <= 2 * buckets:
        return list(spans)
    start_ms, bucket_ms = spans[0].start_ms, -(-(spans[-1].end_ms - spans[0].start_ms) // buckets)

    def buckets_of(span: Span) -> tuple[int, int]:
        return (span.start_ms - start_ms) // bucket_ms, (span.end_ms - 1 - start_ms) // bucket_ms

    return _joined(_weakest(list(group)) for _, group in groupby(spans, buckets_of))


def as_array(spans: Iterable[tuple[int, Span]], width: int) -> np.ndarray:
    """From spans, each with its station."""
    rows = [
        (
            station,
            *span[:2],
            *span[3:],
            len(span.unseen),
            *sum(span.unseen, ()),
            *(0, 0) * (width - len(span.unseen)),
        )
        for station, span in spans
    ]
    return np.array(rows, np.int64).reshape(-1, BAND + 2 * width)


def of_array(rows: np.ndarray) -> Iterator[tuple[int, Span]]:
    for station, start_ms, end_ms, lost, was_down, columns, *edges in rows.tolist():
        band = tuple(zip(edges[: 2 * columns : 2], edges[1 : 2 * columns : 2], strict=True))
        yield station, Span(start_ms, end_ms, band, bool(lost), bool(was_down))


def are_bounded(rows: np.ndarray) -> np.ndarray:
    """A mask of those whose state is `BOUNDED`."""
    is_narrow = (rows[:, BAND::2] > VALUE_MIN) | (rows[:, BAND + 1 :: 2] < VALUE_MAX)
    return np.logical_or.reduce(is_narrow & (np.arange(is_narrow.shape[1]) < rows[:, [COLUMNS]]), axis=1)


def packed(rows: np.ndarray) -> bytes:
    return zlib.compress(rows.T.tobytes())


def unpacked(data: bytes, width: int) -> np.ndarray:
    return np.frombuffer(zlib.decompress(data), np.int64).reshape(BAND + 2 * width, -1).T


def _weakest(spans: list[Span]) -> Span:
    unseen = reduce(hull, (span.unseen for span in spans), NOTHING)
    lost = bool(unseen) and not any(map(can_be_fetched, spans))
    return Span(spans[0].start_ms, spans[-1].end_ms, unseen, lost, all(span.was_down for span in spans))


def _joined(spans: Iterable[Span]) -> list[Span]:
    runs = (list(run) for _, run in groupby(spans, lambda span: span[2:]))
    return [run[0]._replace(end_ms=run[-1].end_ms) for run in runs]
