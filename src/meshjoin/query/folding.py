"""Folds the values of many matches into one tuple for each station, exactly, and a chunk at a time.

Every value fits 64 bits, but a sum of them need not, and numpy wraps silently. So the upper and lower
32 bits are summed apart, which is exact for up to 2**31 matches of one station.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from meshjoin.query.logical import Block, Fold, Partials, Totals

_HALF_BITS = 32
_IDENTITIES = {Fold.SUM: 0, Fold.MIN: np.iinfo(np.int64).max, Fold.MAX: np.iinfo(np.int64).min}


def folded(block: Block, parts: Iterable[Partials]) -> Partials:
    """Of all their matches together."""
    if not isinstance(block.result, Totals):
        return {key: (1,) for part in parts for key in part}
    folds, rows = [sum, *((sum, min, max)[term.fold] for term in block.result.terms)], dict[int, list]()
    for index, row in (item for part in parts for item in part.items()):
        rows.setdefault(index, []).append(row)
    columns = {index: zip(folds, zip(*own, strict=False), strict=False) for index, own in rows.items()}
    return {index: tuple(fold(column) for fold, column in own) for index, own in columns.items()}


class Accumulator:
    def __init__(self, stations: int, folds: Sequence[Fold]) -> None:
        self._folds = folds
        self._counts = np.zeros(stations, np.int64)
        self._lower = [np.full(stations, _IDENTITIES[fold], np.int64) for fold in folds]
        self._upper = np.zeros((len(folds), stations), np.int64)  # stays zero but for sums

    def add(self, indexes: np.ndarray, values: Sequence[np.ndarray]) -> None:
        """Match `k` belongs to `stations[k]`, and gives term `t` the value `values[t][k]`."""
        self._counts += np.bincount(indexes, minlength=len(self._counts))
        for fold, lower, upper, column in zip(self._folds, self._lower, self._upper, values, strict=True):
            if fold is Fold.SUM:
                np.add.at(lower, indexes, column & (2**_HALF_BITS - 1))
                np.add.at(upper, indexes, column >> _HALF_BITS)
            else:
                (np.minimum if fold is Fold.MIN else np.maximum).at(lower, indexes, column)

    def partials(self) -> Partials:
        present = self._counts.nonzero()[0]
        columns = [self._counts[present].tolist()]
        for lower, upper in zip(self._lower, self._upper, strict=True):
            halves = zip(lower[present].tolist(), upper[present].tolist(), strict=True)
            columns.append([(high << _HALF_BITS) + low for low, high in halves])
        return dict(zip(present.tolist(), zip(*columns, strict=True), strict=True))
