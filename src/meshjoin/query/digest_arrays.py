"""Joins the digests of many pairs of sources at once. It gives what `DigestJoin` gives on a node for each.

A row of a digest is stood for by a few points with whole values. For a least, a greatest or a flag they are
its ends. For a sum they lie around its mean, with weights that add up to its count and give its sums: the
term is linear there, so any such points will do.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from meshjoin.digest import GREATEST, LEAST, SUM, Digest, Form
from meshjoin.query.boxes import Readings
from meshjoin.query.kernels import ExactKernel
from meshjoin.query.logical import Fold, Partials

Chunks = Iterator[tuple[np.ndarray, np.ndarray]]
Expand = Callable[[np.ndarray, np.ndarray], Chunks]
"""Every position in some runs, which are given by their starts and lengths, beside the number of its run."""


class _Points(NamedTuple):
    """In the order of their stations."""

    readings: Readings
    weights: np.ndarray


class DigestArrays:
    def __init__(
        self,
        forms: Sequence[Form],
        joint: ExactKernel,
        terms: Sequence[tuple[Fold, ExactKernel]],
        expand: Expand,
    ) -> None:
        self._forms, self._joint, self._terms, self._expand = forms, joint, terms, expand

    def partials(
        self, digests: Sequence[Mapping[int, Digest]], pairs: Sequence[np.ndarray], keys: np.ndarray
    ) -> Partials:
        """`digests` and the ends of the `pairs` are by side. Each pair adds to the result under its key."""
        rows = [_rows(*each) for each in zip(self._forms, digests, pairs, strict=True)]
        if not all(len(indexes) for indexes, _ in rows):
            return {}
        distinct, positions = np.unique(keys, return_inverse=True)
        columns = np.zeros((1 + len(self._terms), len(distinct)), object)
        if self._forms[0].is_counted:
            self._add_up(
                columns, [_means(f, *r) for f, r in zip(self._forms, rows, strict=True)], pairs, positions
            )
        if not self._forms[0].is_counted or any(fold is not Fold.SUM for fold, _ in self._terms):
            self._fold(
                columns, [_ends(f, *r) for f, r in zip(self._forms, rows, strict=True)], pairs, positions
            )
        present = np.flatnonzero(columns[0])
        return dict(zip(distinct[present].tolist(), map(tuple, columns[:, present].T.tolist()), strict=True))

    def _add_up(
        self, columns: np.ndarray, sides: list[_Points], pairs: Sequence[np.ndarray], positions: np.ndarray
    ) -> None:
        left, right = sides
        for pair, i, j in self._matches(left.readings, right.readings, pairs):
            weights, (touched, at) = (
                left.weights[i] * right.weights[j],
                np.unique(positions[pair], return_inverse=True),
            )
            sums = ((n, term) for n, (fold, term) in enumerate(self._terms, 1) if fold is Fold.SUM)
            for number, values in (
                (0, 1),
                *((n, term(left.readings, i, right.readings, j)) for n, term in sums),
            ):
                fits = float(np.abs(values).max()) * np.abs(weights).sum(dtype=float) < 2**62
                totals = np.zeros(len(touched), np.int64 if fits else object)  # numpy wraps silently
                np.add.at(totals, at, weights.astype(totals.dtype) * np.asarray(values).astype(totals.dtype))
                columns[number, touched] += totals.astype(object)

    def _fold(
        self, columns: np.ndarray, sides: list[_Points], pairs: Sequence[np.ndarray], positions: np.ndarray
    ) -> None:
        """The ends say which keys have a match, since for `Extremes` the means cannot."""
        (left, _), (right, _), limits = *sides, np.iinfo(np.int64)
        has_match = np.zeros(columns.shape[1], bool)
        ends = {
            number: (term, np.minimum if fold is Fold.MIN else np.maximum, np.full(columns.shape[1], start))
            for number, (fold, term) in enumerate(self._terms, 1)
            if fold is not Fold.SUM
            for start in [limits.max if fold is Fold.MIN else limits.min]
        }
        for pair, i, j in self._matches(left, right, pairs):
            has_match[positions[pair]] = True
            for term, end, found in ends.values():
                end.at(found, positions[pair], term(left, i, right, j))
        columns[0] = np.where(has_match, np.maximum(columns[0], 1), 0)
        for number, (*_, found) in ends.items():
            columns[number] = found.astype(object)

    def _matches(
        self, left: Readings, right: Readings, pairs: Sequence[np.ndarray]
    ) -> Iterator[tuple[np.ndarray, np.ndarray, np.ndarray]]:
        """Chunks of the pair, the left point and the right point of each."""
        starts, counts = _runs(right.indexes, pairs[1])
        left_starts, left_counts = _runs(left.indexes, pairs[0])
        for outer, lefts in self._expand(left_starts, left_counts * (counts > 0)):
            for at, j in self._expand(starts[outer], counts[outer]):
                holds = np.broadcast_to(self._joint(left, lefts[at], right, j), j.shape)
                if len(at := at[holds]):
                    yield outer[at], lefts[at], j[holds]


def _runs(indexes: np.ndarray, wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    starts = indexes.searchsorted(wanted)
    return starts, indexes.searchsorted(wanted, "right") - starts


def _rows(form: Form, digests: Mapping[int, Digest], wanted: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Of those stations' digests, each with its station."""
    indexes = sorted(digests.keys() & set(wanted.tolist()))
    own = [digests[index] for index in indexes]
    owners = np.repeat(np.array(indexes, np.int64), np.array([*map(len, own)], int))
    values = np.fromiter(chain.from_iterable(chain.from_iterable(own)), np.int64)
    return owners, values.reshape(len(owners), form.width)


def _keyed(form: Form, rows: np.ndarray) -> np.ndarray:
    values = np.zeros((len(rows), len(form.uses)), np.int64)
    values[:, form.keys] = rows[:, : len(form.keys)]
    return values


def _means(form: Form, indexes: np.ndarray, rows: np.ndarray) -> _Points:
    """The mean rounded down, and for each summed column a step up, which carries the remainder."""
    floor, counts, rests = _keyed(form, rows), rows[:, len(form.keys)], {}
    for (column, fold), sums in zip(form.folded, rows.T[len(form.keys) + 1 :], strict=True):
        if fold == SUM:
            floor[:, column], rests[column] = np.divmod(sums, counts)
    steps = [floor + (np.arange(len(form.uses)) == column) for column in rests]
    return _points(indexes, [floor, *steps], [counts - sum(rests.values()), *rests.values()])


def _ends(form: Form, indexes: np.ndarray, rows: np.ndarray) -> _Points:
    least, greatest = _keyed(form, rows), _keyed(form, rows)
    for (column, fold), values in zip(form.folded, rows.T[len(form.keys) + form.is_counted :], strict=True):
        if fold != SUM:
            greatest[:, column] = values
            if not (fold == GREATEST and form.uses[column] & LEAST):
                least[:, column] = values
    return _points(indexes, [least, greatest], [np.ones(len(rows), int), (least != greatest).any(axis=1)])


def _points(indexes: np.ndarray, values: list[np.ndarray], weights: list[np.ndarray]) -> _Points:
    """Each of the lists has an entry for every row. Points with no weight are left out."""
    by_row = np.stack(weights, axis=1)
    is_kept = by_row != 0
    owners = np.broadcast_to(indexes[:, None], is_kept.shape)[is_kept]
    return _Points(
        Readings(owners, np.zeros_like(owners), np.stack(values, axis=1)[is_kept]), by_row[is_kept]
    )
