"""A digest: all that one side of one join needs of one source's readings in one window.

It is a GROUP BY over the readings that pass the source's own predicate. Its keys are the columns that the
join must see exactly, and of the others it has at most a sum, a least and a greatest. So one form gives them
all:

    the join                             keys    count   and                  the digest is
    a flag, with no joint predicate                                           a bit
    a flag on r.mm > 100 - s.sat                         the greatest         a peak
    a flag on abs(a.sat - b.sat) > 20                    the least, greatest  a range
    sum(r.mm * s.sat)                            yes     the sum              two numbers
    count(*) where r.mm > 100 - s.sat    value   yes                          a sorted bag

A digest has no times, and two digests of spans that do not overlap add up to that of both.
"""

from collections.abc import Callable, Iterable, Sequence

from meshjoin.deployment import Values

EXACT, SUM, LEAST, GREATEST = 1, 2, 4, 8
"""What a join uses of a column: nothing, or the first of these, or any of the others."""

Row = tuple[int, ...]
Digest = tuple[Row, ...]
"""In order, and empty if no reading passed."""

_FOLDS: dict[int, Callable[[Sequence[int]], int]] = {SUM: sum, LEAST: min, GREATEST: max}


class Form:
    """A row is the keys, then the count if there is one, and then each other column's folds."""

    def __init__(self, uses: tuple[int, ...], is_counted: bool) -> None:
        self.uses, self.is_counted = uses, is_counted
        self.keys = [column for column, use in enumerate(uses) if use & EXACT]
        self.folded = [(column, fold) for column, use in enumerate(uses) for fold in _FOLDS if use & fold]
        self.width = len(self.keys) + is_counted + len(self.folded)

    def of(self, readings: Sequence[Values]) -> Digest:
        groups: dict[Row, list[Values]] = {(): list(readings)} if readings and not self.keys else {}
        for values in readings if self.keys else ():
            groups.setdefault(tuple([values[column] for column in self.keys]), []).append(values)
        rows = []
        for key, group in sorted(groups.items()):
            folded = [_FOLDS[fold]([values[column] for values in group]) for column, fold in self.folded]
            rows.append((*key, *[len(group)] * self.is_counted, *folded))
        return tuple(rows)

    def added_up(self, rows: Iterable[Row]) -> Digest:
        keys, groups = len(self.keys), dict[Row, Row]()
        folds = [_FOLDS[SUM]] * self.is_counted + [_FOLDS[fold] for _, fold in self.folded]
        for row in rows:
            key, rest = row[:keys], row[keys:]
            if before := groups.get(key):
                rest = tuple(
                    [fold((one, other)) for fold, one, other in zip(folds, before, rest, strict=True)]
                )
            groups[key] = rest
        return tuple(key + rest for key, rest in sorted(groups.items()))
