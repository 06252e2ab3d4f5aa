"""A digest: all that one side of one join needs of one source's readings in one window.

It is a GROUP BY over the readings that pass the source's own predicate. Its keys are the columns that the join
must see exactly, and of the others it has at most a sum, a least and a greatest. So one form gives them all:

    the join                             keys    count   and                  the digest is
    a flag, with no joint predicate                                           a bit
    a flag on r.mm > 100 - s.sat                         the greatest         a peak
    a flag on abs(a.sat - b.sat) > 20                    the least, greatest  a range
    sum(r.mm * s.sat)                            yes     the sum              two numbers
    count(*) where r.mm > 100 - s.sat    value   yes                          a sorted bag

A digest has no times, and two digests of spans that do not overlap add up to that of both.
"""

from collections.abc import Callable, Iterable
from operator import add

from meshjoin.deployment import Values

EXACT, SUM, LEAST, GREATEST = 1, 2, 4, 8
"""What a join uses of a column: nothing, or the first of these, or any of the others."""

LEFT, RIGHT, HOLES, PAIRS, RESULTS = range(5)
"""The parts of what a batch says of one window. Each has rows for some of the sources: their digests on either
side; the holes in their logs, as (start, end, whether it rebooted); and the partners that they matched.
Flags and totals take this form only to be coded."""

Row = tuple[int, ...]
Digest = tuple[Row, ...]
"""In order, and empty if no reading passed."""
Section = tuple[int, int, int]
"""A fragment's number, the start of one of its windows, and the part."""
Sections = dict[Section, dict[int, Digest]]
"""By source. Nothing in it is empty, and an inner dictionary is replaced, never changed."""

_FOLDS: dict[int, Callable[[int, int], int]] = {SUM: add, LEAST: min, GREATEST: max}


class Form:
    """A row is the keys, then the count if there is one, and then each other column's folds."""

    def __init__(self, uses: tuple[int, ...], is_counted: bool) -> None:
        self.uses, self.is_counted = uses, is_counted
        self.keys = [column for column, use in enumerate(uses) if use & EXACT]
        self.folded = [(column, fold) for column, use in enumerate(uses) for fold in _FOLDS if use & fold]
        self.width = len(self.keys) + is_counted + len(self.folded)

    def of(self, readings: Iterable[Values]) -> Digest:
        keys, folded, count = self.keys, self.folded, (1,) * self.is_counted
        return self.added_up(
            (*[values[column] for column in keys], *count, *[values[column] for column, _ in folded])
            for values in readings
        )

    def added_up(self, rows: Iterable[Row]) -> Digest:
        keys, groups = len(self.keys), dict[Row, Row]()
        folds = [_FOLDS[SUM]] * self.is_counted + [_FOLDS[fold] for _, fold in self.folded]
        for row in rows:
            key, rest = row[:keys], row[keys:]
            if before := groups.get(key):
                rest = tuple([fold(one, other) for fold, one, other in zip(folds, before, rest, strict=True)])
            groups[key] = rest
        return tuple(key + rest for key, rest in sorted(groups.items()))


OF_HOLES, OF_PAIRS = Form((EXACT,) * 3, False), Form((EXACT,), False)


def digest_bytes(digest: Digest) -> int:
    """In RAM: its source and length, and each number as a varint of its step from the row before."""
    size_bytes, before = 2, (0,) * len(digest[0]) if digest else ()
    for row in digest:
        for at, value in enumerate(row):
            size_bytes += (value - before[at]).bit_length() // 7 + 1
        before = row
    return size_bytes


def sections_bytes(sections: Sections) -> int:
    """A digest that several joins share is kept once."""
    entries = [entry for section in sections.values() for entry in section.items()]
    distinct = set(entries)
    return 4 * len(sections) + len(entries) - len(distinct) + sum(digest_bytes(each) for _, each in distinct)
