"""Rule: a static condition on two tables that no node can test still chooses the stations that take part.

DuckDB finds the pairs of stations that pass, once. Stations that such pairs link, however indirectly, form a
group, and the block pairs only those of one group that are no farther apart than the farthest true pair.
That is exact for an equality or a distance, however it is written. In any case a station with no partner is
no source, so it is neither asked nor named.

It is safe because every true pair passes. The condition itself is still left to the base.
"""

from collections.abc import Sequence

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from meshjoin.query import fixed
from meshjoin.query.algebra import conjunction
from meshjoin.query.code import Op
from meshjoin.query.model import FALSE, TRUE, Expr
from meshjoin.query.pushdown.constants import TableConstants
from meshjoin.query.sql.lower import CannotLower


def among_partners(left: TableConstants, right: TableConstants, conditions: Sequence[str]) -> Expr:
    """Holds for every pair that meets them all. It is TRUE if DuckDB cannot tell which do."""
    constants, where = left.constants, " AND ".join(conditions)
    tables = f"{left.from_clause}, {right.from_clause.removeprefix('FROM ')}"
    try:
        nodes = constants.rows(f"SELECT DISTINCT {left.node}, {right.node} {tables} WHERE {where}")
        if not nodes:
            return FALSE
        index_of = constants.deployment.index_of
        a, b = np.array([[index_of[node] for node in pair] for pair in nodes]).T
        return conjunction(_in_one_group(left, right, a, b), _no_farther(left, right, a, b))
    except (CannotLower, OverflowError):
        return TRUE


def _in_one_group(left: TableConstants, right: TableConstants, a: np.ndarray, b: np.ndarray) -> Expr:
    """A station that has no partner is a group by itself."""
    size = len(left.constants.deployment.fleet.enrolled)
    links = coo_matrix((np.ones(len(a)), (a, b + size)), shape=(2 * size, 2 * size))
    groups = connected_components(links, directed=False)[1].reshape(2, size).tolist()
    numbers = (
        each.constants.number(side, {index: groups[side][index] for index in each.members})
        for side, each in enumerate((left, right))
    )
    return fixed.compare(Op.EQ, *numbers)


def _no_farther(left: TableConstants, right: TableConstants, a: np.ndarray, b: np.ndarray) -> Expr:
    dx, dy = (fixed.subtract(left.column(0, axis).number, right.column(1, axis).number) for axis in "xy")
    squared = fixed.add(fixed.multiply(dx, dx), fixed.multiply(dy, dy))
    x, y = map(left.constants.statics.array, "xy")
    farthest = int(((x[a] - x[b]) ** 2 + (y[a] - y[b]) ** 2).max())
    return fixed.compare(Op.LE, squared, fixed.constant(farthest, squared.scale))
