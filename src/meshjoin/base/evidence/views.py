"""The evidence over one span of time, as arrays by index: first the ledger's, then as one block sees it."""

from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from functools import cached_property, reduce
from itertools import pairwise
from operator import or_
from typing import NamedTuple

import numpy as np

from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.base.evidence.stand_ins import StandIns, merged
from meshjoin.planner import boxes as box
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.wire import band
from meshjoin.wire.band import NOTHING, Band

Spans = list[tuple[int, int]]  # in order, and none overlaps another


class Voucher(NamedTuple):
    """In this span these sources hold back nothing that matters, or nothing outside their bands."""

    start_ms: int
    end_ms: int
    sources: np.ndarray
    bands: Mapping[int, Band]


class SpanView:
    """What the ledger alone says. It is kept up to date for the sources that have changed."""

    is_thin = False

    def __init__(self, ledger: Ledger, start_ms: int, end_ms: int, width: int) -> None:
        self.ledger, self.span = ledger, (start_ms, end_ms)
        self.version = ledger.version
        shape, has_sensor = (len(ledger.columns), width), ledger.table_of > 0
        self.unseen = box.pick(has_sensor, ledger.unbounded, box.empty(shape))
        self.askable, self.unheard = np.ones(shape[0], bool), np.ones(shape[0], bool)
        self.has_lost, self.was_down = np.zeros(shape[0], bool), np.zeros(shape[0], bool)
        self.pattern = ledger.table_of.copy()
        """By index: a number that only those share which lack just the same."""
        self._patterns: dict[tuple, int] = {}
        self.readings = self._readings()
        self.seen = _around(box.empty(shape), self.readings)
        self._read(ledger.heard_after(start_ms))

    def refresh(self) -> "SpanView":
        ledger = self.ledger
        stale, self.version = ledger.changed_since(self.version, *self.span), ledger.version
        if stale:
            fresh = ledger.readings(*self.span, stale)
            is_kept = np.bincount(stale, minlength=len(ledger.columns))[self.readings.indexes] == 0
            self.readings = merged(Readings(*(c.compress(is_kept, axis=0) for c in self.readings)), fresh)
            self.seen = _around(self.seen, fresh)
            self._read(stale)
        return self

    def _read(self, indexes: list[int]) -> None:
        ledger = self.ledger
        lacking, patterns = {index: ledger.unseen(index, *self.span) for index in indexes}, []
        for index, spans in lacking.items():
            anything = ledger.anything[index]
            key = (*spans, *[span.unseen is anything for span in spans])
            patterns.append(self._patterns.setdefault(key, -1 - len(self._patterns)))
        self.pattern[indexes] = patterns
        _summarise(self, indexes, _firsts(patterns, indexes), lacking.__getitem__)
        self.was_down[indexes] = [ledger.was_down(index, *self.span) for index in indexes]
        self.is_whole = ~box.overlap(self.unseen, self.unseen)

    def _readings(self) -> Readings:
        return self.ledger.readings(*self.span)


class View:
    """`unseen` bounds the readings that could matter to the block, and that the base does not have."""

    def __init__(
        self,
        of: SpanView,
        vouchers: Sequence[Voucher],
        stand_ins: StandIns | None = None,
        summed: Mapping[int, Spans] | None = None,
        earlier: "tuple[View, np.ndarray] | None" = None,
    ) -> None:
        """`summed` are the spans for which single sources have given their own results.

        It takes the place of an `earlier` view, which comes with a mask of those that have spoken since.
        Only what those lack is worked out again."""
        self.summed, self._is_thin = summed or {}, of.is_thin
        self.ledger, self.version, self.span, self.was_down = of.ledger, of.version, of.span, of.was_down
        self.unseen = Boxes(of.unseen.lo.copy(), of.unseen.hi.copy())
        self.askable = of.askable.copy()  # the source could still narrow `unseen`
        self.unheard = of.unheard.copy()  # for part of the span there is no word from it at all
        self.has_lost = of.has_lost.copy()  # part of `unseen` can never be narrowed
        self.logged, self._stand_ins, is_whole = of.readings, stand_ins, of.is_whole
        self.seen = _around(of.seen, stand_ins.readings) if stand_ins else of.seen
        self.no_reading = is_whole & ~box.overlap(self.seen, self.seen) & ~of.was_down
        edges = {min(max(ms, of.span[0]), of.span[1]) for voucher in vouchers for ms in voucher[:2]}
        self._lacking: dict[int, list[Span]] = {}
        self._to_ask_for: dict[int, tuple[int, int] | None] = {}
        self._slices = [
            (start_ms, end_ms, [v for v in vouchers if v.start_ms <= start_ms and end_ms <= v.end_ms])
            for start_ms, end_ms in pairwise(sorted({*edges, *of.span}))
        ]
        nobody = np.zeros(len(is_whole), bool)
        self._vouched = vouched = np.array(
            [reduce(or_, (v.sources for v in each), nobody) for *_, each in self._slices]
        )
        banded = [index for voucher in vouchers for index in voucher.bands]
        self._pattern, apart = of.pattern.copy(), np.array([*banded, *self.summed], int)
        self._pattern[apart] = len(nobody) + 1 + apart  # each of these is like no other
        throughout, in_part = np.asarray(vouched.all(axis=0)), np.asarray(vouched.any(axis=0))
        throughout[banded] = False
        settled = np.flatnonzero(throughout)
        self.unseen.lo[settled], self.unseen.hi[settled] = box.empty((1, 1))
        self.askable[settled] = self.unheard[settled] = self.has_lost[settled] = False
        in_part[list(self.summed)] = True
        is_open = in_part & ~throughout & ~is_whole
        others = np.flatnonzero(self._take_over(is_open, *earlier) if earlier else is_open).tolist()
        _summarise(self, others, self.alike(others), self.lacking)
        self.either = box.hull(self.seen, self.unseen)

    def _take_over(self, is_open: np.ndarray, earlier: "View", has_spoken: np.ndarray) -> np.ndarray:
        """Returns a mask of the open stations that are left. A sum can displace another, and so unsay it."""
        if [each[:2] for each in self._slices] != [each[:2] for each in earlier._slices]:
            return is_open
        is_stale = has_spoken | (self._vouched != earlier._vouched).any(axis=0)
        is_stale[
            [s for s in {*self.summed, *earlier.summed} if self.summed.get(s) != earlier.summed.get(s)]
        ] = True
        kept = np.flatnonzero(is_open & ~is_stale)
        for own, its in zip(self._summary, earlier._summary, strict=True):
            own[kept] = its[kept]
        self._lacking, self._to_ask_for = earlier._lacking, earlier._to_ask_for
        for found in self._lacking, self._to_ask_for:
            indexes = np.fromiter(found, int, len(found))
            for index in indexes[is_stale[indexes]].tolist():
                del found[index]
        return is_open & is_stale

    @property
    def _summary(self) -> tuple[np.ndarray, ...]:
        return *self.unseen, self.askable, self.unheard, self.has_lost

    @cached_property
    def readings(self) -> Readings:
        return self._stand_ins.in_place_of(self.logged) if self._stand_ins else self.logged

    def alike(self, indexes: list[int], *masks: np.ndarray) -> list[int]:
        """For each, the first of them that lacks the same, and is the same in the masks. Under wide damage
        thousands lack the same few things, so what follows from that is worked out once for them all."""
        if len(indexes) <= 1:
            return indexes
        at = np.array(indexes)
        bits = np.packbits(np.vstack([self._vouched[:, at], *(mask[at] for mask in masks)]), axis=0)
        return _firsts(zip(self._pattern[at].tolist(), *bits.tolist(), strict=True), indexes)

    def span_to_ask_for(self, index: int) -> tuple[int, int] | None:
        """From the first to the last moment that is lacking and not lost. In a long window days may lie
        between those, so it is only the first stretch of which nothing is known, or else the first of all."""
        if index not in self._to_ask_for:
            spans = [span for span in self.lacking(index) if not span.lost]
            if self._is_thin:
                spans = [span for span in spans if span.unseen is self.ledger.anything[index]] or spans
                breaks = (at for at in range(1, len(spans)) if spans[at - 1].end_ms < spans[at].start_ms)
                spans = spans[: next(breaks, None)]
            self._to_ask_for[index] = (spans[0].start_ms, spans[-1].end_ms) if spans else None
        return self._to_ask_for[index]

    def may_be_bounded(self, index: int) -> bool:
        """Whether bounds on the `span_to_ask_for` would be any gain. They leave it lacking, so they settle no
        source that has lost a part, and in a long window the same stretch would be asked for again."""
        return not self.has_lost[index] and (bool(self.unheard[index]) or not self._is_thin)

    def lacking(self, index: int) -> list[Span]:
        """The parts of the span in which the source may have readings that matter and are not here."""
        if index not in self._lacking:
            self._lacking[index] = self._find_lacking(index)
        return self._lacking[index]

    def _find_lacking(self, index: int) -> list[Span]:
        found, may_have_band = [], self._pattern[index] > len(self._pattern)
        for (start_ms, end_ms, vouchers), is_vouched in zip(
            self._slices, self._vouched[:, index].tolist(), strict=True
        ):
            if not is_vouched:
                found += self.ledger.unseen(index, start_ms, end_ms)
            elif may_have_band and index in (voucher := next(v for v in vouchers if v.sources[index])).bands:
                for span in self.ledger.unseen(index, start_ms, end_ms):
                    if narrower := band.meet(span.unseen, voucher.bands[index]):
                        found.append(span._replace(unseen=narrower))
        return _beyond(found, merged_spans(self.summed.get(index, [])))


class Without(View):
    """A view in which some sources lack nothing in some spans, since those are accounted for elsewhere."""

    def __init__(self, view: View, spans: Mapping[int, Spans]) -> None:
        vars(self).update({k: v.copy() if isinstance(v, np.ndarray) else v for k, v in vars(view).items()})
        self.unseen = Boxes(view.unseen.lo.copy(), view.unseen.hi.copy())
        self._whole, self._spans, self._to_ask_for = view, spans, {}
        _summarise(self, list(spans), list(spans), self.lacking)

    def alike(self, indexes: list[int], *masks: np.ndarray) -> list[int]:
        return indexes

    def lacking(self, index: int) -> list[Span]:
        return _beyond(self._whole.lacking(index), self._spans.get(index, []))


def _beyond(found: list[Span], spans: Spans) -> list[Span]:
    """The parts of those that lie in none of the spans."""
    for start_ms, end_ms in spans:
        before = (span._replace(end_ms=min(span.end_ms, start_ms)) for span in found)
        after = (span._replace(start_ms=max(span.start_ms, end_ms)) for span in found)
        found = [span for span in (*before, *after) if span.start_ms < span.end_ms]
    return found


def _firsts(keys: Iterable[Hashable], indexes: list[int]) -> list[int]:
    return list(map(dict[Hashable, int]().setdefault, keys, indexes))


def _summarise(
    view: SpanView | View, indexes: list[int], alike: list[int], lacking: Callable[[int], list[Span]]
) -> None:
    """Each station takes after its entry in `alike`."""
    if not indexes:
        return
    rows, anything = [], view.ledger.anything
    firsts, row_of = np.unique(alike, return_inverse=True)
    for index in firsts.tolist():
        unseen, askable, unheard, has_lost = NOTHING, False, False, False
        for span in lacking(index):
            unseen = band.hull(unseen, span.unseen)
            askable |= not span.lost
            unheard |= not span.lost and span.unseen is anything[index]
            has_lost |= span.lost
        rows.append((unseen, askable, unheard, has_lost))
    at, (bands, *flags) = np.array(indexes), zip(*rows, strict=True)
    view.askable[at], view.unheard[at], view.has_lost[at] = np.array(flags)[:, row_of]
    lo, hi = box.of_bands(bands, view.unseen.lo.shape[1])
    view.unseen.lo[at], view.unseen.hi[at] = lo[row_of], hi[row_of]


def of_indexes(readings: Readings, indexes: np.ndarray) -> Readings:
    """Both must be in the order of stations. The time does not grow with the readings of others."""
    starts = readings.indexes.searchsorted(indexes)
    counts = readings.indexes.searchsorted(indexes, "right") - starts
    rows = (starts + counts - counts.cumsum()).repeat(counts)
    if len(rows) == len(readings.ts):
        return readings
    rows += np.arange(len(rows))
    return Readings(*(column.take(rows, axis=0) for column in readings))


def merged_spans(spans: Spans) -> Spans:
    merged: Spans = []
    for start_ms, end_ms in sorted(spans):
        if merged and start_ms <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end_ms)
        else:
            merged.append((start_ms, end_ms))
    return merged


def outside(readings: Readings, spans: Mapping[int, Spans]) -> Readings:
    """Those that lie in no span of their station. They must be in the order of their stations."""
    if not spans:
        return readings
    is_kept = np.ones(len(readings.ts), bool)
    for index, own_spans in spans.items():
        own = slice(*readings.indexes.searchsorted([index, index + 1]))
        is_kept[own] = np.ravel(own_spans).searchsorted(readings.ts[own], "right") % 2 == 0
    return Readings(*(column[is_kept] for column in readings))


def _around(boxes: Boxes, readings: Readings) -> Boxes:
    """Those boxes, widened to hold the readings. They themselves may be shared, and stay as they are."""
    if not len(readings.ts):
        return boxes
    wider = Boxes(boxes.lo.copy(), boxes.hi.copy())
    for column, values in enumerate(readings.values.T):  # numpy is quick only along one axis
        np.minimum.at(wider.lo[:, column], readings.indexes, values)
        np.maximum.at(wider.hi[:, column], readings.indexes, values)
    return wider
