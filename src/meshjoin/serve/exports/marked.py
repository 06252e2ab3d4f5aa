"""The columns by which an export of readings honours marks. It has them only if any bears on it."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.deployment import Table
from meshjoin.query.marks import Mark, corrected_table, rows_under, under

MARK = "mark"  # a column of readings
MARKED_SINCE, CALIBRATED = "marked_since", "calibrated"  # of results


class Marked(NamedTuple):
    table: Table  # whose columns hold the values
    values: np.ndarray  # corrected
    is_bad: np.ndarray
    ids: pa.Array  # of each row's marks, or NULL

    @classmethod
    def of(
        cls, marks: Sequence[Mark], table: Table, nodes: np.ndarray, ts: np.ndarray, raw: np.ndarray
    ) -> "Marked":
        """A row that is no reading must have a node that no mark has."""
        marks = [replace(each, is_rounded=0) for each in marks]
        corrected, ids = corrected_table(table, marks), np.full(len(ts), "", object)
        marks = [each for each in marks if len(ts) and each.touches(ts[0], ts[-1] + 1)]
        for mark in marks:
            rows = rows_under(mark, nodes == mark.node, ts)
            ids[rows] = [f"{other} {mark.id}".strip() for other in ids[rows]]
        values, is_bad = under(marks, table, corrected, nodes, ts, raw)
        return cls(corrected, values, is_bad, pa.array(ids, pa.string(), mask=ids == ""))
