"""The readings of a window that every strategy brings to the base: those with a match in some block.

Whatever else has come depends on the strategy and on other queries. It changes no row by itself. But it
changes the sizes of the tables, so DuckDB's plan, and so the order of rows: see `sandbox.steadiness`.
"""

from collections.abc import Sequence

import numpy as np

from meshjoin.query.boxes import Readings
from meshjoin.query.join import MOST_PAIRS, Join
from meshjoin.query.model import TRUE


def needed(joins: Sequence[Join], readings: Readings) -> Readings:
    is_needed = np.zeros(len(readings.ts), bool)
    for join in joins:
        sides = [join.passing(side, readings) for side in range(len(join.block.tables))]
        counts = [np.bincount(readings.indexes[rows], minlength=len(join.sources)) for rows in sides]
        tests = counts[0][join.left] * counts[-1][join.right]
        # With too many to test, the pairs that might match are better than a window that fails.
        if join.block.joint == TRUE or tests.sum() > MOST_PAIRS:
            for rows, ends in zip(sides, (join.left, join.right), strict=False):
                is_needed[rows] |= np.isin(readings.indexes[rows], ends[tests > 0])
        else:
            for lefts, rights in join.match_chunks(readings, readings):
                is_needed[lefts] = is_needed[rights] = True
    return Readings(*(column[is_needed] for column in readings))
