"""One block bound to one deployment: which stations pair up, which readings match, and what they add up to.

The mesh may send the base too many readings, so `matches` and `partials` apply the whole predicate
again. `may_match` answers from bounds alone, and errs only toward "maybe", so a pair that it rules out
needs no readings to be proved empty. In a block of one table, each station is paired with itself, and
each reading that passes matches itself.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.digest import Digest, Form
from meshjoin.query.algebra import conjunction, timeless
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.digest_arrays import DigestArrays
from meshjoin.query.folding import Accumulator
from meshjoin.query.kernels import Rows, box_kernel, exact_kernel
from meshjoin.query.logical import Block, Flags, Matches, Pairs, Partials, Totals, pair_of
from meshjoin.query.model import TRUE, TS_LIMIT_MS, Measured
from meshjoin.query.monotone import direction_of
from meshjoin.query.pairs import static_pairs
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.statics import statics_of
from meshjoin.query.uses import uses_of

CHUNK_PAIRS = 32_768  # pairs of readings tested at once, which bounds the memory that non-matches take
MOST_PAIRS = 150_000_000  # tested for one window's answer, which takes as long as admission allows
LEAST_DIGESTED = 500  # pairs of readings for each pair of stations, from which on digests are the quicker

_ALL = slice(None)
_ANY_TIME = (0, TS_LIMIT_MS)
_NONE = np.empty(0, np.int64)


class Join:
    """`left[k]` and `right[k]` are the indexes of the k-th pair that passes the static predicate."""

    def __init__(self, block: Block, deployment: Deployment, needed: Sequence[Block] = ()) -> None:
        """Finds the block's pairs. If any of the `needed` blocks is of the same tables, it keeps only pairs
        that one of those has."""
        self.block = block
        self._statics = statics = statics_of(deployment).with_derived(block.derived)
        self._tables = [deployment.settings.tables[name] for name in block.tables]
        self._is_single = len(block.tables) == 1
        self.left, self.right = static_pairs(statics, block.tables, block.static)
        if others := [Join(each, deployment) for each in needed if each.tables == block.tables]:
            theirs = np.concatenate([pair_of(each.left, each.right) for each in others])
            is_needed = np.isin(pair_of(self.left, self.right), theirs)
            self.left, self.right = self.left[is_needed], self.right[is_needed]
        stations = len(deployment.stations)
        self.paired = [np.bincount(side, minlength=stations) > 0 for side in (self.left, self.right)]
        self.sources: np.ndarray = self.paired[0] | self.paired[1]
        self.indexes = np.flatnonzero(self.sources)
        """An array that is *by source* has an entry for each of these. In a large mesh they are few."""
        self._members = [statics.members(table) for table in block.tables]
        sides = tuple(range(len(block.tables)))
        self._may_match = box_kernel(conjunction(*block.own, block.joint), statics, sides)
        self._may_pass = [box_kernel(own, statics, sides=(side,)) for side, own in enumerate(block.own)]
        self._directions: dict[int, int] = {}
        self._own = [exact_kernel(own, statics) for own in block.own]
        self._joint = exact_kernel(block.joint, statics)
        self._terms = block.result.terms if isinstance(block.result, Totals) else ()
        self._term_values = [exact_kernel(term.expr, statics) for term in self._terms]

    def static_array(self, name: str) -> np.ndarray:
        """By index, the values of a `Static` of this block, or of one of its keys."""
        return self._statics.array(name)

    def static_row(self, station_index: int, static_columns: tuple[str, ...]) -> tuple[int, ...]:
        """A station's static values as predicate code expects them. A name means the same in every query."""
        return tuple(int(self.static_array(name)[station_index]) for name in static_columns)

    @cached_property
    def forms(self) -> list[Form]:
        """Of each side's digests."""
        is_counted, sides = isinstance(self.block.result, Totals), enumerate(self._tables)
        return [Form(uses_of(self.block, side, len(table.columns)), is_counted) for side, table in sides]

    @cached_property
    def uses(self) -> tuple[tuple[int, ...], ...]:
        return tuple(form.uses for form in self.forms)

    @property
    def has_bags(self) -> bool:
        """Whether a digest can have more than one row."""
        return any(form.keys for form in self.forms)

    def digests(self, side: int, readings: Readings) -> dict[int, Digest]:
        """By index, of those that have any."""
        rows = self.passing(side, readings)
        indexes, starts = np.unique(readings.indexes[rows], return_index=True)
        runs = zip(indexes.tolist(), np.split(readings.values[rows], starts[1:]), strict=False)
        return {index: self.forms[side].of(run.tolist()) for index, run in runs}

    def of_digests(self, lefts: Mapping[int, Digest], rights: Mapping[int, Digest], pairs: Rows) -> Partials:
        """What the chosen pairs add to the result. For `Matches`, that is which of them may match."""
        result, ends = self.block.result, (self.left[pairs], self.right[pairs])
        keys = (
            ends[result.side]
            if isinstance(result, Flags | Totals)
            else pair_of(np.int64(1) * ends[0], ends[1])
        )
        return self._digest_arrays.partials((lefts, rights), ends, keys)

    @cached_property
    def _digest_arrays(self) -> DigestArrays:
        terms = [(term.fold, values) for term, values in zip(self._terms, self._term_values, strict=True)]
        return DigestArrays(
            self.forms, exact_kernel(timeless(self.block.joint), self._statics), terms, _expand
        )

    def direction(self, side: int) -> int:
        """+1 if one side's largest value in a window decides its part in every flag, -1 if its smallest does.

        It is 0 if neither is proved to, if the table has several columns, or if the result is not `Flags`.
        """
        block = self.block
        if not isinstance(block.result, Flags) or side >= len(self._tables):
            return 0
        if len(self._tables[side].columns) != 1:
            return 0
        if side not in self._directions:
            self._directions[side] = direction_of(conjunction(*block.own, block.joint), Measured(side, 0))
        return self._directions[side]

    def may_match(
        self, left: Boxes, right: Boxes, pairs: np.ndarray | None = None, span: tuple[int, int] | None = None
    ) -> np.ndarray:
        """Over the pairs, or the chosen ones: False only where no readings in the boxes and span can join."""
        a, b = (self.left, self.right) if pairs is None else (self.left[pairs], self.right[pairs])
        start_ms, end_ms = span or _ANY_TIME
        return self._may_match(left, a, a, right, b, b, start_ms, end_ms - 1)

    def may_pass(self, side: int, boxes: Boxes, indexes: Rows = _ALL) -> np.ndarray:
        """Over stations: False for other tables, and where no reading in the box can pass `own[side]`."""
        side = 0 if self._is_single else side
        passes = self._may_pass[side](boxes, indexes, indexes, boxes, indexes, indexes, 0, TS_LIMIT_MS - 1)
        return passes & self._members[side][indexes]

    def each_may_pass(self, side: int, boxes: Boxes, indexes: np.ndarray) -> np.ndarray:
        """The same, with a box for each of these stations alone."""
        passes = self._may_pass[side](boxes, _ALL, indexes, boxes, _ALL, indexes, 0, TS_LIMIT_MS - 1)
        return passes & self._members[side][indexes]

    def matches(self, left: Readings, right: Readings) -> tuple[np.ndarray, np.ndarray]:
        """Indices into `left` and `right` of all pairs of readings that join, taken to share a window.

        With one table `right` is ignored, and both arrays are indexes into `left`.
        """
        found_i, found_j = zip((_NONE, _NONE), *self.match_chunks(left, right), strict=True)
        return np.concatenate(found_i), np.concatenate(found_j)

    def partials(self, readings: Readings, pairs: np.ndarray | None = None) -> Partials:
        """What one window's readings add to `Flags` or `Totals`, over all pairs or over the chosen ones.

        Each station stands for itself alone, even where it shares a group with others.
        """
        result = self.block.result
        if isinstance(result, Matches):
            raise ValueError("a block that needs its matches has no partials")
        counts = self._runs(readings.indexes)[1]
        is_long = not self._is_single and counts[self.left] @ counts[self.right] > LEAST_DIGESTED * len(
            self.left
        )
        if is_long and not self.has_bags:
            return self.of_digests(
                self.digests(0, readings), self.digests(1, readings), _ALL if pairs is None else pairs
            )
        if isinstance(result, Pairs):
            chunks, indexes = (
                self.window_chunks(readings, _ALL if pairs is None else pairs),
                readings.indexes,
            )
            found = (np.unique(pair_of(indexes[i].astype(np.int64), indexes[j])) for i, j in chunks)
            return {pair: (1,) for chunk in found for pair in chunk.tolist()}
        totals = Accumulator(len(self.sources), [term.fold for term in self._terms])
        for i, j in self.window_chunks(readings, _ALL if pairs is None else pairs):
            values = [np.broadcast_to(term(readings, i, readings, j), i.shape) for term in self._term_values]
            totals.add(readings.indexes[j if result.side else i], values)
        return dict.fromkeys(totals.partials(), (1,)) if isinstance(result, Flags) else totals.partials()

    def window_chunks(
        self, readings: Readings, pairs: Rows = _ALL
    ) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """The matches within one window. Raises QueryFailed if that is too much work."""
        for chunks, chunk in enumerate(self.match_chunks(readings, readings, pairs)):
            if chunks * CHUNK_PAIRS > MOST_PAIRS:
                raise QueryFailed(f"it joins more than {MOST_PAIRS:,} pairs of readings in one window")
            yield chunk

    def match_chunks(
        self, left: Readings, right: Readings, pairs: Rows = _ALL
    ) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """What `matches` gives, from about `CHUNK_PAIRS` tests at a time."""
        if not len(lefts := self.passing(0, left)):
            return
        if self._is_single:
            chosen = lefts[np.isin(left.indexes[lefts], self.left[pairs])]
            yield chosen, chosen
        elif len(rights := self.passing(1, right)):
            for i, j in self._candidates(left, lefts, right, rights, pairs):
                if self.block.joint != TRUE:
                    holds = np.flatnonzero(np.broadcast_to(self._joint(left, i, right, j), i.shape))
                    i, j = i[holds], j[holds]
                yield i, j

    def passing(self, side: int, readings: Readings) -> np.ndarray:
        passes = self._own[side](readings, _ALL, readings, _ALL)
        return (self.paired[side][readings.indexes] & passes).nonzero()[0]

    def _candidates(
        self, left: Readings, lefts: np.ndarray, right: Readings, rights: np.ndarray, pairs: Rows
    ) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """Chunks of the pairs of passing readings whose stations pair up, less some that cannot join."""
        left_starts, left_counts = self._runs(left.indexes[lefts])
        right_starts, right_counts = self._runs(right.indexes[rights])
        a, b = self.left[pairs], self.right[pairs]
        sizes = left_counts[a] * right_counts[b]
        a, b = a[sizes > 0], b[sizes > 0]
        # In a large join it pays to try each left reading against a right station's bounds first.
        is_large = self.block.joint != TRUE and sizes.sum() > CHUNK_PAIRS
        bounds = _bounds(right.values[rights], right_starts, right_counts) if is_large else None
        for pair, position in _expand(left_starts[a], left_counts[a]):
            i, partner = lefts[position], b[pair]
            if bounds is not None:
                points = Boxes(left.values, left.values)
                hopeful = self._may_match(points, i, a[pair], bounds, partner, partner, 0, TS_LIMIT_MS - 1)
                i, partner = i[hopeful], partner[hopeful]
            for row, right_position in _expand(right_starts[partner], right_counts[partner]):
                yield i[row], rights[right_position]

    def _runs(self, indexes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Where each station's run starts in a sorted array, and its length."""
        counts = np.bincount(indexes, minlength=len(self.sources))
        return counts.cumsum() - counts, counts


def _bounds(values: np.ndarray, starts: np.ndarray, counts: np.ndarray) -> Boxes:
    """The box around each station's run of values. It is meaningless for a station that has none."""
    present = counts.nonzero()[0]
    lo, hi = np.zeros((2, len(counts), values.shape[1]), np.int64)
    lo[present] = np.minimum.reduceat(values, starts[present])
    hi[present] = np.maximum.reduceat(values, starts[present])
    return Boxes(lo, hi)


def _expand(starts: np.ndarray, counts: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Every position in every run, beside the number of its run, about `CHUNK_PAIRS` at a time."""
    ends = counts.cumsum()
    shifts = starts - (ends - counts)
    first = done = 0
    while first < len(counts):
        last = max(int(ends.searchsorted(done + CHUNK_PAIRS, side="right")), first + 1)
        run = np.arange(first, last).repeat(counts[first:last])
        yield run, np.arange(done, done + len(run)) + shifts[run]
        first, done = last, done + len(run)
