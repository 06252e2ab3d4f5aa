"""What the mesh's batches and slices say of one window of a rolling join.

They are kept from one judging to the next, since most news is a single source's word, and changes little.
"""

from collections.abc import Sequence

import numpy as np

from meshjoin.base.evidence.rounds import Said
from meshjoin.digest import Digest
from meshjoin.query.join import Join
from meshjoin.query.logical import Partials, Totals
from meshjoin.wire.sections import HOLES


class Joined:
    """Of sums that share a source only the largest counts. Flags may, if it had the same holes in both.

    After wide damage there are thousands of small batches, so few may go through all the pairs."""

    def __init__(self, join: Join, batches: Sequence[Said]) -> None:
        left, right, size = join.left, join.right, len(join.sources)
        self.batches, self.results = len(batches), list[Partials]()
        self.parts: tuple[dict[int, Digest], ...] = {}, {}, {}
        self.pairs = np.zeros(len(left), bool)  # that one batch covers
        self.is_spent = np.zeros(size, bool)  # its partners' digests may have been dropped on the way
        first, holes = np.zeros(size, np.int32), self.parts[HOLES]  # by index: the first batch to cover it
        for number, (coverage, rolled) in enumerate(
            sorted(batches, key=lambda each: -len(each[0].covered)), 1
        ):
            before = first[indexes := np.array(coverage.covered, int)]
            if before.any():
                if isinstance(join.block.result, Totals):
                    continue
                differing = (
                    s for s in {*holes, *rolled.parts[HOLES]} if holes.get(s) != rolled.parts[HOLES].get(s)
                )
                if not set(differing).isdisjoint(indexes[before > 0].tolist()):
                    continue
                if before.min() != before.max():
                    inside = np.zeros(size, bool)
                    inside[indexes] = True
                    self.pairs |= inside.take(left) & inside.take(right)
                first[indexes[before == 0]] = number
            else:
                first[indexes] = number
            self.is_spent[np.setdiff1d(indexes, rolled.long_holed) if rolled.long_holed else indexes] = True
            self.results.append(rolled.results or {})
            for own, more in zip(self.parts, rolled.parts, strict=False):
                own.update(more)
        self.covered = first > 0
        self.pairs |= self.covered[left] & (first[left] == first[right])


class Sorted:
    """A window's evidence, in the order in which it came."""

    def __init__(self, join: Join) -> None:
        self._join, self._seen = join, 0
        self.batches: list[Said] = []
        self.unjoined: list[Said] = []  # each is one source's

    def follow(self, evidence: Sequence[Said]) -> None:
        """All of it, which only grows."""
        for each in evidence[self._seen :]:
            if each[1].uses == self._join.uses:  # not another release's
                (self.unjoined if each[1].results is None else self.batches).append(each)
        self._seen = len(evidence)


class Sliced:
    def __init__(self, stations: int, span: tuple[int, int]) -> None:
        self._span, self._seen = span, 0
        self.slices: list[Said] = []
        self.passes = np.zeros((2, stations), bool)  # by side: it has a reading that does

    def follow(self, slices: Sequence[Said]) -> None:
        """All that its block has, which only grow."""
        start_ms, end_ms = self._span
        new = [
            each for each in slices[self._seen :] if start_ms <= each[1].start_ms and each[1].end_ms <= end_ms
        ]
        self.slices, self._seen = self.slices + new, len(slices)
        for side, passes in enumerate(self.passes):
            passes[[index for _, each in new for index in each.parts[side]]] = True
