"""Panes: the spans for which the mesh has worked out a block's results, and what is kept of old ones.

A total of a week outlasts the nodes' logs, and all of a week's evidence would not fit the base's memory. So
below the floor of the other windows it is *thinned*, an hour at a time. What stays is the long totals' own
batches, and the ledger of each source that those do not cover. Word of a source always goes together with its
readings, so thinning can make the base ask again, but never make it wrong. Lapses stay too.

The store keeps the same batches in its `Proof`s. See journal/decisions/week-totals.md.
"""

from collections.abc import Collection, Iterator, Sequence
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.ledger import Ledger, Span, lapses_among
from meshjoin.base.evidence.records import unpacked
from meshjoin.base.evidence.rounds import Coverage, Round, Rounds, Stretch, counted, counted_stretches
from meshjoin.base.evidence.views import SpanView
from meshjoin.net.timing import next_multiple
from meshjoin.planner.placement import BlockKey
from meshjoin.query.boxes import Readings
from meshjoin.query.windowing import HOUR_MS
from meshjoin.store.store import Store
from meshjoin.wire.lapses import ALL, Lapses
from meshjoin.wire.plan import Mode

READINGS_AT_ONCE_MS = 3 * HOUR_MS


class Pane(NamedTuple):
    start_ms: int
    end_ms: int
    batches: list[Coverage]
    stretches: list[Stretch]


class LongTotal(NamedTuple):
    """A block, and a span in which some of its windows lie."""

    key: BlockKey
    sources: np.ndarray
    start_ms: int
    end_ms: int

    def holds(self, other: "LongTotal") -> bool:
        return self.key == other.key and self.start_ms <= other.start_ms and other.end_ms <= self.end_ms


def panes_of(key: BlockKey, rounds: list[Round], start_ms: int, end_ms: int) -> list[Pane]:
    rounds_of: dict[tuple[int, int], list[Round]] = {}
    for round_ in rounds:
        mode, size_ms = round_.blocks[key]
        if mode >= Mode.FLAGS:
            first_ms, last_ms = round_.span_of(key)
            for at_ms in range(max(first_ms, start_ms), min(last_ms, end_ms), size_ms):
                rounds_of.setdefault((at_ms, at_ms + size_ms), []).append(round_)
    batches = {span: counted(each, key) for span, each in rounds_of.items()}
    return [Pane(*span, each, counted_stretches(each, span[0])) for span, each in batches.items()]


class ThinView(SpanView):
    """Of a long window. It leaves out the readings that panes stand for, which may be tens of millions.

    It is made afresh, and never refreshed."""

    is_thin = True

    def __init__(self, ledger: Ledger, rounds: Rounds, total: LongTotal, width: int) -> None:
        self._rounds, self._total = rounds, total
        super().__init__(ledger, total.start_ms, total.end_ms, width)

    def _readings(self) -> Readings:
        ledger, (start_ms, end_ms), parts = self.ledger, self.span, []
        unshown = self._total.sources.copy()
        for hour_ms in _hours_ms(start_ms, end_ms):
            indexes = np.flatnonzero(_uncovered(self._rounds, [self._total], hour_ms)).tolist()
            parts.append(ledger.readings(max(hour_ms, start_ms), min(hour_ms + HOUR_MS, end_ms), indexes))
            unshown[parts[-1].indexes] = False
        # One reading shows that a sensor works. It lies in a pane that stands for it, so it is not counted.
        parts.append(ledger.readings(start_ms, end_ms, np.flatnonzero(unshown).tolist(), most=1))
        columns = [np.concatenate(each) for each in zip(*parts, strict=True)]
        order = np.argsort(columns[0], kind="stable")
        return Readings(*(column[order] for column in columns))


def thin(ledger: Ledger, rounds: Rounds, totals: Sequence[LongTotal], hour_ms: int) -> None:
    """A source with no reading in the hour keeps its word too, which may show that its sensor has stopped."""
    span, kept = (hour_ms, hour_ms + HOUR_MS), _sources(totals)
    kept[ledger.readings(*span, most=1).indexes] = False
    kept |= _uncovered(rounds, totals, hour_ms)
    thinned = np.flatnonzero(_sources(totals) & ~kept).tolist()
    lapses = [
        (at, each)
        for at in thinned
        for column in (ALL, *ledger.nulls[at])
        for each in ledger.lapses(at, *span, column)
    ]
    lapses += [(at, each) for at in thinned for each in ledger.told_skips(at, *span)]
    ledger.forget(np.flatnonzero(~kept).tolist(), *span)
    for index, lapse in lapses:
        ledger.narrow(index, ledger.span_of(index, lapse))
    rounds.keep_only({total.key for total in totals}, *span)


class SavedPanes:
    """Days of them take long to read, so each method yields after every piece. The base may go on then."""

    def __init__(self, store: Store, totals: Sequence[LongTotal]) -> None:
        self._store, self._totals = store, totals

    def read(self, keys: Collection[BlockKey], floor_ms: int) -> Iterator[None]:
        """The batches of those blocks. The records from the floor on are in memory already."""
        store, totals, sources = self._store, self._totals, _sources(self._totals).tolist()
        # The proof of readings that have been removed may have outlived them.
        start_ms = max(min(total.start_ms for total in totals), store.floor.evidence_ms)
        end_ms = max(total.end_ms for total in totals)
        self._spans, self.batches = list[tuple[int, Span]](), list[Coverage]()
        records = (
            store.recalled_evidence(start_ms, end_ms),
            store.evidence_since(start_ms, min(end_ms, floor_ms)),
        )
        for spans, batches in map(unpacked, list(chain(*records))):
            self._spans += (each for each in spans if sources[each[0]])
            self.batches += filter(None, (each.only(keys) for each in batches if each.start_ms >= start_ms))
            yield
        self.span = (
            start_ms,
            min(
                end_ms,
                max([floor_ms, *(s.end_ms for _, s in self._spans), *(b.end_ms for b in self.batches)]),
            ),
        )

    def load_ledger(self, ledger: Ledger, rounds: Rounds) -> Iterator[None]:
        """What `thin` would have left in it, once the batches are back."""
        start_ms, end_ms = self.span
        if not (hours_ms := _hours_ms(start_ms, end_ms)):
            return
        ledger.floor_ms = min(ledger.floor_ms, start_ms)
        uncovered = np.array([_uncovered(rounds, self._totals, hour_ms) for hour_ms in hours_ms])
        kept = np.tile(sources := _sources(self._totals), (len(hours_ms), 1))
        gaps: dict[tuple[int, int], Lapses] = {}
        for from_ms, until_ms in pairwise(
            [start_ms, *hours_ms[:: READINGS_AT_ONCE_MS // HOUR_MS][1:], end_ms]
        ):
            left_out = [np.empty((0, 2 + ledger.width), np.int64)]
            for rows in self._store.readings_since(from_ms, ledger.width, until_ms):
                rows = rows[(from_ms <= rows[:, 1]) & (rows[:, 1] < until_ms)]
                positions = (rows[:, 1] - hours_ms[0]) // HOUR_MS, rows[:, 0]
                kept[positions] = uncovered[positions]
                for index, ts, *values in rows[uncovered[positions]].tolist():
                    ledger.add_readings(index, [(ts, tuple(values))])
                left_out.append(rows[~uncovered[positions] & sources[rows[:, 0]]])
            gaps |= _gaps(ledger, np.concatenate(left_out))
            yield
        for index, span in self._spans:
            from_ms, until_ms = max(span.start_ms, start_ms), min(span.end_ms, end_ms)
            for hour_ms in _hours_ms(from_ms, until_ms):
                if span.is_skip or kept[hours_ms.index(hour_ms), index]:
                    first_ms, last_ms = max(from_ms, hour_ms), min(until_ms, hour_ms + HOUR_MS)
                    ledger.narrow(index, Span(first_ms, last_ms, *span[2:]))
                elif span.unseen:
                    for column in (
                        at for at, null in ledger.nulls[index].items() if span.unseen[at][1] == null
                    ):
                        lapse = max(from_ms, hour_ms), min(until_ms, hour_ms + HOUR_MS), column
                        ledger.narrow(index, ledger.span_of(index, lapse))
                elif not span.lost:
                    for first_ms, last_ms, column in gaps.get((index, hour_ms), ()):
                        if (first_ms := max(first_ms, from_ms)) < (last_ms := min(last_ms, until_ms)):
                            ledger.narrow(index, ledger.span_of(index, (first_ms, last_ms, column)))


def _gaps(ledger: Ledger, rows: np.ndarray) -> dict[tuple[int, int], Lapses]:
    """By index and hour: where these rows of index, time and values leave room for a lapse."""
    if not len(rows):
        return {}
    stride_ms = next_multiple(int(rows[:, 1].max()), HOUR_MS)
    keys, gaps = rows[:, 0] * stride_ms + rows[:, 1], dict[tuple[int, int], Lapses]()
    order = np.argsort(keys)
    for own in np.split(rows[order], np.flatnonzero(np.diff(keys[order] // HOUR_MS)) + 1):
        index, hour_ms = key = int(own[0, 0]), int(own[0, 1] - own[0, 1] % HOUR_MS)
        times = {ALL: own[:, 1]} | {
            at: own[own[:, 2 + at] != null, 1] for at, null in ledger.nulls[index].items()
        }
        for column, taken in times.items():
            if found := lapses_among(taken, hour_ms, hour_ms + HOUR_MS, ledger.lapse_ms[index], column):
                gaps[key] = gaps.get(key, ()) + found
    return gaps


def _uncovered(rounds: Rounds, totals: Sequence[LongTotal], hour_ms: int) -> np.ndarray:
    """A mask of the sources whose readings of that hour some total may need."""
    needed = np.zeros_like(totals[0].sources)
    for key, sources, start_ms, end_ms in totals:
        start_ms, end_ms = max(start_ms, hour_ms), min(end_ms, hour_ms + HOUR_MS)
        vouching, covered_ms = rounds.vouching(key, start_ms, end_ms), np.zeros(len(sources), int)
        if all(round_.blocks[key][0] >= Mode.FLAGS for round_ in vouching):  # others vouch for the ledger
            for pane in panes_of(key, vouching, start_ms, end_ms):
                covered_ms[[s for batch in pane.batches for s in batch.covered]] += (
                    pane.end_ms - pane.start_ms
                )
        needed |= sources & (covered_ms < end_ms - start_ms)
    return needed


def _sources(totals: Sequence[LongTotal]) -> np.ndarray:
    return np.logical_or.reduce([total.sources for total in totals])


def _hours_ms(start_ms: int, end_ms: int) -> range:
    return range(start_ms - start_ms % HOUR_MS, end_ms, HOUR_MS) if start_ms < end_ms else range(0)
