"""Resolves a static predicate, once, into the pairs of stations that pass it."""

from functools import lru_cache

import numpy as np

from meshjoin.query.algebra import split_by_side
from meshjoin.query.boxes import Readings
from meshjoin.query.kernels import exact_kernel
from meshjoin.query.model import Expr
from meshjoin.query.statics import Statics

_BLOCK_PAIRS = 16_384  # tested at once: the temporaries stay in the processor's cache


@lru_cache(maxsize=256)
def static_pairs(statics: Statics, tables: tuple[str, ...], static: Expr) -> tuple[np.ndarray, np.ndarray]:
    """Station indexes, sorted by left and then by right. Queries share them, so they are read-only.

    With one table, each station that passes is paired with itself.
    """
    *own, joint = split_by_side(static)
    index = np.arange(len(statics.array("node")))
    indexes = Readings(index, ts=index[:0], values=index[:0])  # a static predicate reads only `station`
    if len(tables) == 1:
        passes = statics.members(tables[0]) & exact_kernel(static, statics)(indexes, index, indexes, index)
        return _read_only(np.flatnonzero(passes), np.flatnonzero(passes))
    left, right = (
        np.flatnonzero(statics.members(table) & exact_kernel(term, statics)(indexes, index, indexes, index))
        for table, term in zip(tables, own, strict=True)
    )
    holds = exact_kernel(joint, statics)
    passes = np.empty((len(left), len(right)), bool)
    step = 1 + _BLOCK_PAIRS // max(len(right), 1)
    for start in range(0, len(left), step):
        passes[start : start + step] = holds(indexes, left[start : start + step, None], indexes, right)
    i, j = np.divmod(np.flatnonzero(passes), max(len(right), 1))
    return _read_only(left[i], right[j])


def _read_only(left: np.ndarray, right: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    left.flags.writeable = right.flags.writeable = False
    return left, right
