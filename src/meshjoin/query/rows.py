"""Result rows: a matrix of scaled integers, and finding the distinct ones."""

from math import prod

import numpy as np


def unique_rows(rows: np.ndarray) -> np.ndarray:
    """The distinct rows, sorted. Where a row packs into one integer, that is much the faster to sort."""
    if len(rows) < 2:
        return rows
    lows = [int(column.min()) for column in rows.T]
    spans = [int(column.max()) - low + 1 for column, low in zip(rows.T, lows, strict=True)]
    if prod(spans) >= 2**63:
        rows = rows[np.lexsort(rows.T[::-1])]
        return rows[np.append(True, (rows[1:] != rows[:-1]).any(axis=1))]
    keys = np.zeros(len(rows), np.int64)
    for column, low, span in zip(rows.T, lows, spans, strict=True):
        keys *= span
        keys += column - low
    keys.sort()
    keys = keys[np.append(True, keys[1:] != keys[:-1])]
    unique = np.empty((len(keys), len(spans)), np.int64)
    for position in reversed(range(len(spans))):
        keys, unique[:, position] = np.divmod(keys, spans[position])
    return unique + lows
