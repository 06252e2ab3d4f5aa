from decimal import Decimal

import pyarrow as pa
import pytest

from meshjoin.deployment import Column, Table
from meshjoin.query.marks import Mark, apply_marks

RAIN = Table("rain", 1_000, 1, (Column("mm", 5, 1, nullable=True),))
MARKS = [
    Mark(1, 1, "rain", 10, 20),
    Mark(1, 2, "rain", 20, column="mm", gain="1.5"),
    Mark(2, 1, "rain", 0, undone_ms=5),
    Mark(2, 2, "soil", 0),
]


@pytest.mark.parametrize("kind", [pa.decimal128(5, 1), pa.float64()])
def test_bad_rows_go_and_others_are_rounded_away_from_zero_within_the_columns_range(kind):
    raw = "0.1", "0.1", "0.1", "0.1", "-0.1", None, "3000.0", "0.1"
    values = pa.array([each and Decimal(each) for each in raw]).cast(pa.string()).cast(kind)
    readings = pa.table({"node": [1] * 7 + [2], "ts": [9, 10, 19, 20, 21, 22, 23, 24], "mm": values})
    marked = apply_marks(readings, MARKS, RAIN)
    assert marked.schema == readings.schema
    assert marked["ts"].to_pylist() == [9, 20, 21, 22, 23, 24]
    assert [each and float(each) for each in marked["mm"].to_pylist()] == [0.1, 0.2, -0.2, None, 3276.7, 0.1]
