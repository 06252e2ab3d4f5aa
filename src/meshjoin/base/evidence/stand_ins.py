"""Readings that came without their times, as they stand in for the ledger's in one window of one block.

The ledger knows a reading by its time, so it cannot hold these, nor tell which of its own they repeat. But a
tuple has all that its source took in a span. So in that span it stands *in place of* the ledger, and of any
other tuple, and nothing counts twice. A tuple is used only where its round vouches for its source, so it
never lies in a gap, whose ends may cut a pane.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.peaks import STATION, TIME, VALUES, Peaks
from meshjoin.base.evidence.rounds import Coverage, Round
from meshjoin.planner.placement import BlockKey
from meshjoin.query.boxes import Readings
from meshjoin.wire.model import Readings as SourceReadings
from meshjoin.wire.plan import Mode


class Piece(NamedTuple):
    """Tuples that each have all of this span."""

    start_ms: int
    end_ms: int
    peaks: Mapping[int, SourceReadings]
    sources: np.ndarray | None = None  # a mask of those that count, if not all


def pieces_of(
    key: BlockKey, rounds: Iterable[Round], counted: Iterable[tuple[int, int, list[Coverage]]]
) -> Iterator[Piece]:
    """`counted` are the panes that the mesh has worked out, each with the batches that count."""
    for each in rounds:
        if each.blocks[key][0] < Mode.FLAGS:
            yield Piece(*each.span_of(key), each.peaks, each.read)
    for start_ms, end_ms, batches in counted:
        yield from (Piece(start_ms, end_ms, batch.peaks) for batch in batches)


def uncut(key: BlockKey, rounds: list[Round]) -> list[Round]:
    """The rounds, less their word on a source whose own result begins or ends inside them.

    That is at a hole which its log has got since. Nothing shows which of the tuple's readings lie in it."""
    edges = [
        (stretch.node_index, ms)
        for each in rounds
        if each.stretches and (size_ms := each.blocks[key][1])
        for stretch in each.stretches
        for ms in (stretch.start_ms, stretch.end_ms)
        if ms % size_ms
    ]

    def without_them(round_: Round) -> Round:
        cut = [index for index, ms in edges if round_.start_ms < ms < round_.end_ms]
        if round_.blocks[key][1] or not (cut := [index for index in cut if index in round_.peaks]):
            return round_
        (read := round_.read.copy())[cut] = False
        return replace(round_, read=read)

    return list(map(without_them, rounds)) if edges else rounds


class StandIns:
    def __init__(self, pieces: Iterable[Piece], span: tuple[int, int], width: int) -> None:
        self._span, self._width = span, width
        self._pieces: list[tuple[int, int, np.ndarray]] = []
        for start_ms, end_ms, peaks, sources in sorted(pieces, key=lambda each: each[:2]):
            if len(rows := Peaks.of(peaks).padded(width) if peaks else ()):
                assert isinstance(rows, np.ndarray)
                rows = rows if sources is None else rows[sources[rows[:, STATION]]]
                self._pieces.append((max(start_ms, span[0]), min(end_ms, span[1]), rows))

    @cached_property
    def readings(self) -> Readings:
        """All of them, perhaps with repeats."""
        return self._as_readings([_between(rows, *span) for *span, rows in self._pieces])

    def beside(self, readings: Readings) -> Readings:
        """For flags, which a repeat cannot change. A peak says nothing of the rest of its pane."""
        return merged(readings, self.readings)

    def in_place_of(self, readings: Readings) -> Readings:
        """The ledger's, and these instead wherever there are any. They must be whole tuples."""
        if not self._pieces:
            return readings
        size = 1 + max(int(rows[:, STATION].max(initial=0)) for *_, rows in self._pieces)
        until_ms, stride_ms = np.zeros(size, np.int64), self._span[1] + 1
        taken, edges = [], []
        for start_ms, end_ms, rows in self._pieces:
            from_ms, indexes = np.maximum(until_ms, start_ms), np.unique(rows[:, STATION])
            taken.append(_between(rows, from_ms[rows[:, STATION]], end_ms))
            indexes = indexes[from_ms[indexes] < end_ms]
            edges += [indexes * stride_ms + from_ms[indexes], indexes * stride_ms + end_ms]
            until_ms[indexes] = end_ms
        positions = readings.indexes.astype(np.int64) * stride_ms + readings.ts
        is_kept = np.sort(np.concatenate(edges)).searchsorted(positions, "right") % 2 == 0
        kept, more = Readings(*(column[is_kept] for column in readings)), self._as_readings(taken)
        both = Readings(*map(np.concatenate, zip(kept, more, strict=True)))
        order = np.lexsort((both.ts, both.indexes))
        return Readings(*(column.take(order, axis=0) for column in both))

    def _as_readings(self, parts: Sequence[np.ndarray]) -> Readings:
        rows = np.concatenate([np.zeros((0, VALUES + self._width), np.int64), *parts])
        return Readings(rows[:, STATION], rows[:, TIME], rows[:, VALUES:])


def merged(readings: Readings, more: Readings) -> Readings:
    """In the order of their stations."""
    if not len(more.ts):
        return readings
    joined = [np.concatenate(both) for both in zip(readings, more, strict=True)]
    order = np.argsort(joined[0], kind="stable")
    return Readings(*(column.take(order, axis=0) for column in joined))


def with_those_of(indexes: Sequence[int], theirs: Readings, readings: Readings) -> Readings:
    """The readings, but for these stations those of `theirs`."""
    own, rest = np.isin(theirs.indexes, indexes), ~np.isin(readings.indexes, indexes)
    return merged(Readings(*(c[rest] for c in readings)), Readings(*(c[own] for c in theirs)))


def _between(rows: np.ndarray, start_ms: np.ndarray | int, end_ms: int) -> np.ndarray:
    within: np.ndarray = rows[(start_ms <= rows[:, TIME]) & (rows[:, TIME] < end_ms)]
    return within
