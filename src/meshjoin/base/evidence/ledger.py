"""What the base knows of each source: its readings, and bounds on the ones that it has not got.

For every moment, the ledger holds a band that any reading *not* in the ledger must lie in. With no
word from the source that is every value; with all its readings it is none. Evidence only narrows
the band, and readings are a set. So the order and number of arrivals cannot matter, and a window
that is proved once stays proved, whatever plan runs later.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import compress, count
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.planner import boxes as box
from meshjoin.query.boxes import Readings
from meshjoin.wire.band import NOTHING, Band, meet
from meshjoin.wire.lapses import (
    ALL,
    SKIP,
    Lapse,
    Lapses,
    Nulls,
    lapses_between,
    shortest_lapse_ms,
    united,
)
from meshjoin.wire.model import Reading

REMEMBERED_CHANGES = 20_000
FEW_READINGS = 200  # up to which a loop is quicker than numpy


class Span(NamedTuple):
    start_ms: int
    end_ms: int
    unseen: Band
    lost: bool = False  # the source's log has a hole here, so asking is no use
    was_down: bool = False  # and it is known to have saved nothing in it
    is_skip: bool = False  # the source has said so: see `wire.lapses`


class Ledger:
    def __init__(self, deployment: Deployment, floor_ms: int) -> None:
        tables = deployment.settings.tables
        self.columns = [len(tables[s.kind].columns) if s.kind in tables else 0 for s in deployment.stations]
        self.anything = deployment.limits
        numbers = {name: number for number, name in enumerate(tables, 1)}
        self.table_of = np.array([numbers.get(station.kind, 0) for station in deployment.stations])
        """By index, counting from 1. It is 0 for one that has no sensor."""
        self.lapse_ms = [
            shortest_lapse_ms(tables[s.kind].period_ms) if s.kind in tables else NEVER
            for s in deployment.stations
        ]
        nulls = {
            name: {at: c.null for at, c in enumerate(table.columns) if c.nullable}
            for name, table in tables.items()
        }
        self.nulls: list[Nulls] = [nulls.get(station.kind, {}) for station in deployment.stations]
        self.unbounded = box.unbounded(deployment)
        self.floor_ms = floor_ms
        self.version = 0
        self._changes = array("q")  # the index, start and end of each of the latest versions
        self._ever_down: set[int] = set()
        self.width = deployment.width
        self._spans: list[list[Span]] = [[] for _ in self.columns]
        self._times = [array("q") for _ in self.columns]
        self._values = [array("i") for _ in self.columns]  # `width` to a reading

    def narrow(self, index: int, span: Span) -> None:
        if span.end_ms > self.floor_ms:
            span = span._replace(start_ms=max(span.start_ms, self.floor_ms))  # as no older reading is kept
            self._spans[index] = _overlay(self._spans[index], span)
            self._touch(index, span.start_ms, span.end_ms)
            if span.was_down:
                self._ever_down.add(index)

    def add_readings(self, index: int, readings: Sequence[Reading]) -> list[tuple[int, ...]]:
        """Returns those that are new, as rows of index, time and `width` values."""
        times, width, rows = self._times[index], self.width, []
        for ts, values in readings:
            at = bisect_left(times, ts)
            if ts >= self.floor_ms and (at == len(times) or times[at] != ts):
                padded = (*values, *(0,) * (width - len(values)))
                self._values[index][at * width : at * width] = array("i", padded)
                times.insert(at, ts)
                rows.append((index, ts, *padded))
        if rows:
            self._touch(index, min(rows)[1], max(rows)[1] + 1)
        return rows

    def heard_after(self, time_ms: int) -> list[int]:
        """The stations that have any word for a later moment."""
        return [index for index, spans in enumerate(self._spans) if spans and spans[-1].end_ms > time_ms]

    def blank_until_ms(self, start_ms: int) -> int:
        """From the one moment to the other it has no reading, and its word on each source stays the same."""
        until_ms = NEVER
        for spans, times in zip(self._spans, self._times, strict=True):
            if (at := bisect_right(spans, start_ms, key=_end_of)) < len(spans):
                span = spans[at]
                until_ms = min(until_ms, span.start_ms if span.start_ms > start_ms else span.end_ms)
            if (at := bisect_left(times, start_ms)) < len(times):
                until_ms = min(until_ms, times[at])
        return until_ms

    def changed_since(self, version: int, start_ms: int, end_ms: int) -> list[int]:
        """The stations of which later versions say more in this span. All, if it is too long ago to tell."""
        first = len(self._changes) - 3 * (self.version - version)
        if first < 0:
            return list(range(len(self.columns)))
        if version == self.version:
            return []
        indexes, starts_ms, ends_ms = np.array(self._changes[first:]).reshape(-1, 3).T
        return sorted(set(indexes[(starts_ms < end_ms) & (start_ms < ends_ms)].tolist()))

    def was_down(self, index: int, start_ms: int, end_ms: int) -> bool:
        """Whether it is known to have been down at some moment of the span."""
        if index not in self._ever_down:
            return False
        return any(span.was_down for span in self._within(index, start_ms, end_ms))

    def told_skips(self, index: int, start_ms: int, end_ms: int) -> Lapses:
        skips = (span for span in self._within(index, start_ms, end_ms) if span.is_skip)
        return tuple((max(span.start_ms, start_ms), min(span.end_ms, end_ms), SKIP) for span in skips)

    def unseen(self, index: int, start_ms: int, end_ms: int) -> list[Span]:
        """The parts of [start_ms, end_ms) in which the source may have readings that are not here."""
        spans, found, at_ms = self._spans[index], [], start_ms
        for position in range(bisect_right(spans, start_ms, key=_end_of), len(spans)):
            span = spans[position]
            if span.start_ms >= end_ms:
                break
            if at_ms < span.start_ms:
                found.append(Span(at_ms, span.start_ms, self.anything[index]))
            at_ms = min(span.end_ms, end_ms)
            if span.unseen:
                found.append(Span(max(span.start_ms, start_ms), at_ms, span.unseen, span.lost))
        if at_ms < end_ms:
            found.append(Span(at_ms, end_ms, self.anything[index]))
        return found

    def span_of(self, index: int, lapse: Lapse) -> Span:
        """What that says of the source's readings."""
        start_ms, end_ms, column = lapse
        bounds = enumerate(self.anything[index])  # a column's least value stands for NULL
        unseen = tuple((least, least if at == column else most) for at, (least, most) in bounds)
        is_blank = column == ALL or (column == SKIP and not self.nulls[index])  # a skip may be only a NULL
        return Span(start_ms, end_ms, NOTHING if is_blank else unseen, is_skip=column == SKIP)

    def lapses(self, index: int, start_ms: int, end_ms: int, column: int = ALL) -> Lapses:
        """The source's known lapses, as far as they lie in that span. A column must be nullable."""
        least_ms = self.lapse_ms[index]
        if column != ALL:
            least_ms = min(least_ms, end_ms - start_ms)
        found: Lapses = ()
        for from_ms, until_ms, _ in self._whole(index, start_ms, end_ms, column):
            if until_ms - from_ms >= least_ms:
                taken = self.valued_ms(index, from_ms, until_ms, column)
                found += lapses_among(taken, from_ms, until_ms, least_ms, column)
        return found

    def readings_of(self, index: int, start_ms: int, end_ms: int) -> list[Reading]:
        times, values, width = self._times[index], self._values[index], self.width
        return [
            (times[at], tuple(values[at * width : at * width + self.columns[index]]))
            for at in range(bisect_left(times, start_ms), bisect_left(times, end_ms))
        ]

    def readings(
        self, start_ms: int, end_ms: int, indexes: Sequence[int] | None = None, most: int | None = None
    ) -> Readings:
        """Of those stations, which are in order, or of all. Perhaps at `most` so many of each."""
        times, values, counts, width = array("q"), array("i"), [], self.width
        indexes = list(compress(count(), self._times)) if indexes is None else indexes
        for index in indexes:
            own_times = self._times[index]
            first, last = bisect_left(own_times, start_ms), bisect_left(own_times, end_ms)
            last = last if most is None else min(last, first + most)
            counts.append(last - first)
            if last > first:
                times += own_times[first:last]
                values += self._values[index][first * width : last * width]
        owners = np.repeat(np.array(indexes, int), counts)
        return Readings(owners, np.array(times, np.int64), np.array(values, np.int64).reshape(-1, width))

    def forget_before(self, floor_ms: int) -> None:
        self.floor_ms = floor_ms
        for spans, times, values in zip(self._spans, self._times, self._values, strict=True):
            del spans[: bisect_right(spans, floor_ms, key=_end_of)]
            if spans and spans[0].start_ms < floor_ms:
                spans[0] = spans[0]._replace(start_ms=floor_ms)
            old = bisect_left(times, floor_ms)
            del times[:old], values[: old * self.width]

    def forget(self, indexes: list[int], start_ms: int, end_ms: int) -> None:
        """Drops all that is known of these sources in that span."""
        for index in indexes:
            spans, times, width = self._spans[index], self._times[index], self.width
            first, last = (bisect_right(spans, ms, key=_end_of) for ms in (start_ms, end_ms))
            before = [s._replace(end_ms=start_ms) for s in spans[first : first + 1] if s.start_ms < start_ms]
            after = [s._replace(start_ms=max(s.start_ms, end_ms)) for s in spans[last : last + 1]]
            spans[first : last + 1] = before + after
            first, last = bisect_left(times, start_ms), bisect_left(times, end_ms)
            del times[first:last], self._values[index][first * width : last * width]

    def _within(self, index: int, start_ms: int, end_ms: int) -> list[Span]:
        spans = self._spans[index]
        return spans[bisect_right(spans, start_ms, key=_end_of) : bisect_left(spans, end_ms, key=_start_of)]

    def _whole(self, index: int, start_ms: int, end_ms: int, column: int) -> Lapses:
        """The parts of that span of which every reading is here, or every one with a value in that column."""
        null = self.nulls[index].get(column)
        return united(
            (max(each.start_ms, start_ms), min(each.end_ms, end_ms), column)
            for each in self._within(index, start_ms, end_ms)
            if not each.lost and (not each.unseen or each.unseen[column][1] == null)
        )

    def valued_ms(self, index: int, start_ms: int, end_ms: int, column: int) -> np.ndarray:
        """The times of its readings in that span, or of those with a value in that column."""
        times, width = self._times[index], self.width
        first, last = bisect_left(times, start_ms), bisect_left(times, end_ms)
        if column == ALL:
            return np.array(times[first:last])
        values = np.array(self._values[index][first * width + column : last * width : width])
        return np.array(times[first:last])[values != self.nulls[index][column]]

    def _touch(self, index: int, start_ms: int, end_ms: int) -> None:
        self.version += 1
        self._changes.extend((index, start_ms, end_ms))
        if len(self._changes) > 2 * 3 * REMEMBERED_CHANGES:
            del self._changes[: 3 * REMEMBERED_CHANGES]


def lapses_among(times_ms: np.ndarray, start_ms: int, end_ms: int, least_ms: int, column: int) -> Lapses:
    """As `lapses_between`, but quick for a day's readings too."""
    if len(times_ms) <= FEW_READINGS:
        return lapses_between(times_ms.tolist(), start_ms, end_ms, least_ms, column)
    edges_ms = np.concatenate([[start_ms - 1], times_ms, [end_ms]])
    gaps = (edges_ms[at : at + 2].tolist() for at in np.flatnonzero(np.diff(edges_ms) > least_ms))
    return tuple(
        each
        for last_ms, next_ms in gaps
        for each in lapses_between((), last_ms + 1, next_ms, least_ms, column)
    )


def _start_of(span: Span) -> int:
    return span.start_ms


def _end_of(span: Span) -> int:
    return span.end_ms


def _overlay(spans: list[Span], new: Span) -> list[Span]:
    """Sorted, disjoint spans with `new` laid over them. Where both speak, both are true."""
    first = bisect_right(spans, new.start_ms, key=_end_of)
    last = bisect_right(spans, new.end_ms, key=_end_of) + 1
    pieces, at_ms, later = [], new.start_ms, spans[last:]
    for old in spans[first:last]:
        start_ms, end_ms = max(old.start_ms, new.start_ms), min(old.end_ms, new.end_ms)
        pieces += [
            old._replace(end_ms=min(old.end_ms, new.start_ms)),
            new._replace(start_ms=at_ms, end_ms=min(old.start_ms, new.end_ms)),
            Span(
                start_ms,
                end_ms,
                meet(old.unseen, new.unseen),
                old.lost or new.lost,
                old.was_down or new.was_down,
                old.is_skip or new.is_skip,
            ),
            old._replace(start_ms=max(old.start_ms, new.end_ms)),
        ]
        at_ms = max(at_ms, old.end_ms)
    del spans[first:]
    for piece in (*pieces, Span(at_ms, *new[1:])):
        if piece.start_ms >= piece.end_ms:
            continue
        if spans and spans[-1].end_ms == piece.start_ms and spans[-1][2:] == piece[2:]:
            spans[-1] = Span(spans[-1].start_ms, *piece[1:])
        else:
            spans.append(piece)
    spans += later
    return spans
