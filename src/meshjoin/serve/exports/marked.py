"""The columns by which an export of readings honours marks. It has them only if any bears on it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.deployment import Table
from meshjoin.query.marks import Mark, rows_under

MARK, MARKED_SINCE = "mark", "marked_since"  # a column of readings, and one of results


class Marked(NamedTuple):
    values: np.ndarray  # corrected
    is_bad: np.ndarray
    ids: pa.Array  # of each row's marks, or NULL

    @classmethod
    def of(
        cls, marks: Sequence[Mark], table: Table, nodes: np.ndarray, ts: np.ndarray, raw: np.ndarray
    ) -> "Marked":
        """A row that is no reading must have a node that no mark has."""
        values, is_bad, ids = raw.copy(), np.zeros(len(ts), bool), np.full(len(ts), "", object)
        for mark in (each for each in marks if len(ts) and each.touches(ts[0], ts[-1] + 1)):
            rows = rows_under(mark, nodes == mark.node, ts)
            is_bad[rows] = mark.is_bad
            ids[rows] = [f"{other} {mark.id}".strip() for other in ids[rows]]
            for at, column in enumerate(table.columns):
                if column.name == mark.column:
                    values[rows, at] = mark.corrected(raw[rows, at], column)
        return cls(values, is_bad, pa.array(ids, pa.string(), mask=ids == ""))
