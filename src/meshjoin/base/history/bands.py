"""What a batch proves about the values of the sources that sent no reading with it.

Such a source is *quiet*. That alone bounds nothing: it may have passed every filter, and then met all its
partners on the way without a match. But in these cases none of its readings can have passed a block's own
predicate, so all of them lie in the band around the values that fail it:

    the block ran as              the source                       since a reading that passed would have
    a filter                      is quiet                         been sent
    a join in the mesh            is quiet, and has a partner      been held for that partner, and so have
                                  that the batch does not cover    reached the base
    flags over one table          is not flagged                   raised the flag

Behind bands, a quiet source may instead have stayed within the band that it was given. And where a digest
was held in place of the readings, those that passed lie within its bounds.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache

import numpy as np

from meshjoin.base.evidence.ledger import Span
from meshjoin.base.evidence.rounds import Coverage
from meshjoin.deployment import VALUE_MAX, VALUE_MIN, Deployment
from meshjoin.planner import boxes as box
from meshjoin.planner.placement import BlockKey
from meshjoin.query.algebra import negation
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import Join
from meshjoin.query.kernels import box_kernel
from meshjoin.query.model import TS_LIMIT_MS, Derived, QueryError
from meshjoin.query.pushdown.binding import static_names
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.statics import statics_of
from meshjoin.wire.band import Band
from meshjoin.wire.plan import NO_WINDOW, Mode

CACHED_BLOCKS = 512

_Bound = tuple[tuple[int, int], np.ndarray, Boxes]  # a span, a mask of stations, and where their values lay


class Bands:
    def __init__(self, deployment: Deployment, join_of: Callable[[BlockKey], Join]) -> None:
        tables = deployment.settings.tables
        self._deployment, self._join_of = deployment, join_of
        self._columns = [len(tables[s.kind].columns) if s.kind in tables else 0 for s in deployment.stations]
        self._shape = len(deployment.stations), deployment.width
        self._failing = lru_cache(CACHED_BLOCKS)(self._find_failing)

    def proved_by(self, batch: Coverage) -> Iterator[tuple[int, Span]]:
        """Each with its station."""
        by_span: dict[tuple[int, int], Boxes] = {}
        try:
            bounds = list(self._of_quiet(batch))
        except (QueryError, QueryFailed):  # a text that can no longer be read, as after an upgrade
            return
        for span, stations, boxes in bounds:
            known = by_span.get(span) or box.unbounded(self._shape)
            by_span[span] = box.pick(stations, box.meet(known, boxes), known)
        for span, boxes in by_span.items():
            is_bounded = ((boxes.lo > VALUE_MIN) | (boxes.hi < VALUE_MAX)).any(axis=1)
            # An empty band would say that the base has every reading, and only the source may say that.
            for station in np.flatnonzero(is_bounded & box.overlap(boxes, boxes)).tolist():
                yield station, Span(*span, box.band_of(boxes, station, self._columns[station]))

    def _of_quiet(self, batch: Coverage) -> Iterator[_Bound]:
        quiet, uncovered = self._mask(batch.quiet), ~self._mask(batch.covered)
        for key, (mode, window, *_) in batch.blocks.items() if batch.quiet else ():
            join = self._join_of(key)
            sides = [(join.left, join.right), (join.right, join.left)][: len(join.block.tables)]
            due = window.due(batch.end_ms - batch.start_ms, batch.end_ms) if window != NO_WINDOW else ()
            for side, (own, partners) in enumerate(sides):
                failing = self._failing(key, side)
                if mode == Mode.BAND:
                    failing = box.hull(failing, self._boxes(batch.bands))
                if mode <= Mode.BAND:
                    yield (batch.start_ms, batch.end_ms), quiet & self._mask(own), failing
                for start_ms in due:
                    span = start_ms, start_ms + window.size_ms
                    if len(sides) == 2:
                        bounds = batch.bounds.get((key, start_ms), {})
                        is_bounded = self._mask(own[uncovered[partners]]) | self._mask(own) & self._mask(
                            tuple(bounds)
                        )
                        yield span, quiet & is_bounded, box.hull(failing, self._boxes(bounds))
                    elif mode == Mode.FLAGS:
                        flagged = self._mask(tuple(batch.results.get((key, start_ms), ())))
                        yield span, quiet & self._mask(own) & ~flagged, failing

    def _boxes(self, bands: Mapping[int, Band]) -> Boxes:
        if not bands:
            return box.empty(self._shape)
        return box.of_bands([bands.get(station, ()) for station in range(self._shape[0])], self._shape[1])

    def _find_failing(self, key: BlockKey, side: int) -> Boxes:
        """By station, a box around all the values that fail one side's own predicate."""
        join, every = self._join_of(key), slice(None)
        block, added = join.block, (0,) * (self._shape[0] - len(join.sources))
        as_it_was = (
            Derived(name, (*join.static_array(name).tolist(), *added)) for name in static_names(block)
        )
        statics = statics_of(self._deployment).with_derived(tuple(as_it_was))
        kernel = box_kernel(negation(block.own[side]), statics, sides=(side,))

        def may_fail(boxes: Boxes) -> np.ndarray:
            return kernel(boxes, every, every, boxes, every, every, 0, TS_LIMIT_MS - 1)

        failing = box.unbounded(self._shape)
        for column in range(len(self._deployment.settings.tables[block.tables[side]].columns)):
            failing.lo[:, column] = _furthest(may_fail, self._shape, column, outward=-1)
            failing.hi[:, column] = _furthest(may_fail, self._shape, column, outward=1)
        return box.pick(may_fail(box.unbounded(self._shape)), failing, box.empty(self._shape))

    def _mask(self, stations: tuple[int, ...] | np.ndarray) -> np.ndarray:
        return np.bincount(np.asarray(stations, int), minlength=self._shape[0]) > 0


def _furthest(
    may_fail: Callable[[Boxes], np.ndarray], shape: tuple[int, int], column: int, outward: int
) -> np.ndarray:
    """By station and by bisection: a value of the column beyond which no reading can fail."""
    ends = (VALUE_MIN - 1, VALUE_MAX) if outward > 0 else (VALUE_MAX + 1, VALUE_MIN)
    inside, edge = (np.full(shape[0], end) for end in ends)
    while (is_open := abs(edge - inside) > 1).any():
        middle, beyond = (inside + edge) // 2, box.unbounded(shape)
        (beyond.lo if outward > 0 else beyond.hi)[:, column] = middle + outward
        fails = may_fail(beyond)
        inside, edge = np.where(is_open & fails, middle, inside), np.where(is_open & ~fails, middle, edge)
    return edge
