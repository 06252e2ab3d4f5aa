"""Joins two sources' digests. Nodes and the base run the very same code.

A sum over all pairs of two groups of readings, of a term that is linear in each, is the number of pairs times
the term of the two means. A least or a greatest is found among the groups' ends. `query.uses` proves where
that is so.
"""

from collections.abc import Callable, Mapping, Sequence
from fractions import Fraction
from functools import lru_cache
from typing import Any, NamedTuple

from meshjoin.digest import GREATEST, LEAST, SUM, Digest, Form
from meshjoin.query.code import Row


class Function(NamedTuple):
    """Code, and for each source the start of its rows: a time of zero, and the static values it uses."""

    run: Callable[[Row, Row], Any]
    statics: Sequence[Row] | Mapping[int, Row]


class _Group(NamedTuple):
    """One row of a digest, as readings that stand for its own."""

    readings: int
    mean: tuple
    ends: set[Row]


class DigestJoin:
    def __init__(self, forms: Sequence[Form], joint: Function, terms: Sequence[tuple[int, Function]]) -> None:
        self.forms, self._joint, self._terms = forms, joint, terms

    def row(self, left: int, lefts: Digest, right: int, rights: Digest) -> Row:
        """The number of matches and each term folded over them, or (1,) for a flag. Empty with no match."""
        holds, statics = self._joint
        ones, twos = _groups(self.forms[0], lefts), _groups(self.forms[1], rights)
        if not self.forms[0].is_counted:
            ends = [statics[right] + end for b in twos for end in b.ends]
            return (1,) * any(
                holds(statics[left] + end, other) for a in ones for end in a.ends for other in ends
            )
        if self._terms and all(fold for fold, _ in self._terms):
            return self._extremes(left, ones, right, twos)
        own, others = (
            [(statics[left] + a.mean, a) for a in ones],
            [(statics[right] + b.mean, b) for b in twos],
        )
        if not (found := [(a, b) for one, a in own for other, b in others if holds(one, other)]):
            return ()
        row = [sum(a.readings * b.readings for a, b in found)]
        for fold, (run, statics) in self._terms:
            one, other = statics[left], statics[right]
            if fold:
                values = (run(one + x, other + y) for a, b in found for x in a.ends for y in b.ends)
                row.append(min(values) if fold == 1 else max(values))
            else:
                row.append(
                    int(sum(a.readings * b.readings * run(one + a.mean, other + b.mean) for a, b in found))
                )
        return tuple(row)

    def _extremes(self, left: int, ones: list[_Group], right: int, twos: list[_Group]) -> Row:
        """The predicate may read ends too. Then nothing reads the number of matches, which is too high."""
        (holds, statics), count, found = self._joint, 0, list[tuple[Row, Row]]()
        others = [(b, [(statics[right] + y, y) for y in b.ends]) for b in twos]
        for a in ones:
            own = [(statics[left] + x, x) for x in a.ends]
            for b, ends in others:
                if matches := [(x, y) for one, x in own for other, y in ends if holds(one, other)]:
                    count += a.readings * b.readings
                    found += matches
        terms = (
            (min if fold == 1 else max)(run(rows[left] + x, rows[right] + y) for x, y in found)
            for fold, (run, rows) in self._terms
        )
        return (count, *terms) if found else ()


@lru_cache(maxsize=1024)  # a source meets each of its partners with the same digest
def _groups(form: Form, digest: Digest) -> list[_Group]:
    groups, keys = [], len(form.keys)
    for row in digest:
        count, least = row[keys] if form.is_counted else 1, [0] * len(form.uses)
        for column, value in zip(form.keys, row, strict=False):
            least[column] = value
        mean, greatest = list[Any](least), list(least)
        for (column, fold), value in zip(form.folded, row[keys + form.is_counted :], strict=True):
            if fold == SUM:
                mean[column] = Fraction(value, count)
            else:
                greatest[column] = value
                least[column] = least[column] if fold == GREATEST and form.uses[column] & LEAST else value
        groups.append(_Group(count, tuple(mean), {tuple(least), tuple(greatest)}))
    return groups
