"""Which sources a source is paired with by a join's static predicate. Each is worked out when first
needed."""

from collections import defaultdict
from functools import lru_cache
from itertools import compress, repeat
from typing import NamedTuple

from meshjoin.query.code import Predicate, Row


class Pairs:
    """The pairs of sources that pass one static predicate.

    Partners in other zones all have the one bit `abroad`, beyond the directory. No batch covers it, so the
    tuple stays held, and the base finishes those pairs."""

    def __init__(self, program: bytes, columns: tuple[Row, ...], sides: tuple[int, ...], abroad: int) -> None:
        """A side is a set of sources. Rows are not kept, as they would be most of a node's memory."""
        self._abroad = abroad
        self._holds, self._columns, self._sides = Predicate(program).holds, columns, sides
        self._partners: dict[int, dict[int, int]] = defaultdict(dict)  # by side, then by source

    def partners(self, side: int, source: int) -> int:
        """With one table, a source that passes is its own partner."""
        if source not in self._partners[side]:
            own = (0, *[column[source] for column in self._columns])
            others = self._sides[1 - side] if len(self._sides) == 2 else 1 << source
            is_of_fleet = self._sides[side] >> source & 1
            found = self._matching(side, own, others) if others and is_of_fleet else 0
            self._partners[side][source] = found + (self._abroad if own[-1] >> side & 1 else 0)
        return self._partners[side][source]

    def _matching(self, side: int, own: Row, others: int) -> int:
        first, end = (others & -others).bit_length() - 1, others.bit_length()
        rows = zip(repeat(0, end - first), *[column[first:end] for column in self._columns], strict=True)
        held = map(self._holds, rows, repeat(own)) if side else map(self._holds, repeat(own), rows)
        return others & sum([1 << other for other in compress(range(first, end), held)])


pairs_of = lru_cache(maxsize=4_096)(Pairs)  # a base has those of every zone


class HeldPairs(NamedTuple):
    """In a window in which some of the sources also have a partner that has been retired since."""

    pairs: Pairs
    held: tuple[int, ...]  # by side
    abroad: int  # which stands for that partner too

    def partners(self, side: int, source: int) -> int:
        return self.pairs.partners(side, source) | (self.abroad if self.held[side] >> source & 1 else 0)
