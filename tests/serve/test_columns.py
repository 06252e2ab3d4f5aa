"""A column that Arrow writes must read back as if Python had written each of its values."""

from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from meshjoin.serve.columns import rows_as_json
from meshjoin.serve.downloads import plain_rows
from meshjoin.serve.values import from_json, to_json

COLUMNS = {
    pa.int64(): [0, -(2**63), 2**53 + 1],
    pa.uint8(): [0, 255],
    pa.bool_(): [True, False],
    pa.float64(): [0.0, -0.0, 1.0, 0.1, 1e300, float("nan"), float("-inf")],
    pa.float32(): [0.1, 2.0],
    pa.decimal128(38, 0): [Decimal(0), Decimal(10**38 - 1)],
    pa.decimal128(30, 6): [Decimal(0), Decimal("-0.000001"), Decimal(100), Decimal("12345678901234567.891")],
    pa.decimal128(38, 20): [Decimal(0), Decimal("1e-20")],
    pa.string(): ["", '"],[\\', "\n\0é\u2028😀", "null"],
    pa.timestamp("ms", "UTC"): [datetime(2026, 3, 1, tzinfo=UTC), datetime(1969, 1, 2, 3, 4, 5, 6000, UTC)],
    pa.list_(pa.decimal128(4, 1)): [[], [Decimal("1.5"), None]],
    pa.null(): [],
}


@pytest.mark.parametrize("kind", COLUMNS, ids=str)
def test_every_value_keeps_its_type_and_its_digits(kind):
    column = pa.chunked_array([[None, *COLUMNS[kind]], [*COLUMNS[kind], None]], kind)
    table = pa.table({"one": column, "other": column})
    for part in table, table.slice(1), table.slice(2, 2), table.slice(len(table)), table.schema.empty_table():
        assert repr(from_json(rows_as_json(part))) == repr(from_json(to_json(plain_rows(part))))
