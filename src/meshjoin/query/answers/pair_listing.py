"""Rows of the plainest listing, which only picks columns from matching pairs of readings.

Such queries make nearly all the rows that a base ever publishes, and `Join` finds their matches many
times faster than DuckDB does: see journal/decisions/answers.md. It is safe because the block holds every one
of
the SELECT's conditions, and no value is computed: each is copied from a reading or from `nodes`.

Until they leave the base, rows are a matrix of integers. A static value is stood for by the first
station that has it, so two rows are equal exactly when their integers are.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from sqlglot import exp

from meshjoin.memo import kept_with_first
from meshjoin.query.boxes import Readings
from meshjoin.query.join import Join
from meshjoin.query.model import fold_case
from meshjoin.query.pushdown.constants import Constants
from meshjoin.query.pushdown.inner_joins import inner_joins
from meshjoin.query.rows import unique_rows
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import Sandbox
from meshjoin.query.sandbox.tables import decimal_column
from meshjoin.query.sql.scope import Reference, Role, Scope, has_only

MOST_ROWS = 4_000_000
"""In one window. A download holds them all in memory, at about 100 bytes each."""

_MERGE_ROWS = 500_000  # a DISTINCT query drops its repeats whenever it has gathered this many more


@kept_with_first(64)
def _first_alike(sandbox: Sandbox, column: str) -> np.ndarray:
    """By index: the first that has the same value."""
    values, first = enumerate(sandbox.nodes[column].to_pylist()), dict[str, int]()
    return np.array([first.setdefault(repr(value), index) for index, value in values])


class _Item:
    """One column of the select list."""

    def __init__(self, side: int, reference: Reference, sandbox: Sandbox) -> None:
        assert reference.source.sensor
        self.side = side
        measured = [fold_case(column.name) for column in reference.source.sensor.columns]
        self._position = measured.index(reference.name) if reference.name in measured else None
        self._columns = reference.source.sensor.columns
        self._static: pa.Array | None = None
        if reference.is_static:
            name = next(name for name in sandbox.nodes.column_names if fold_case(name) == reference.name)
            self._static = sandbox.nodes[name].combine_chunks()
            self._first_alike = _first_alike(sandbox, name)

    def integers(self, readings: Readings, rows: np.ndarray) -> np.ndarray:
        if self._static is not None:
            return self._first_alike[readings.indexes[rows]]
        return readings.ts[rows] if self._position is None else readings.values[rows, self._position]

    def column(self, integers: np.ndarray, kind: pa.DataType) -> pa.Array:
        if self._static is not None:
            return self._static.take(integers).cast(kind)
        if self._position is None:
            return pa.array(integers, kind)
        return decimal_column(integers, self._columns[self._position])


class PairListing:
    def __init__(self, join: Join, items: Sequence[_Item], is_distinct: bool, schema: pa.Schema) -> None:
        self._join = join
        self._items = items
        self._is_distinct = is_distinct
        self._schema = schema

    @classmethod
    def of(cls, scope: Scope, join: Join, constants: Constants, schema: pa.Schema) -> "PairListing | None":
        """None unless the scope, which is the whole of a listing, is this plain."""
        select, sensors = scope.select, scope.sensors(Role.REQUIRED)
        is_plain = has_only(select, "expressions", "distinct", "from_", "joins", "where")
        if not is_plain or len(sensors) != 2 or len(scope.sources) != 2:
            return None
        [cover] = inner_joins(scope, [], constants)
        sides = [side.source for side in cover.sides]
        items = []
        for item in select.expressions:
            column = item.unalias()
            if (
                cover.weakened
                or not isinstance(column, exp.Column)
                or not (reference := scope.resolve(column))
            ):
                return None
            items.append(_Item(sides.index(reference.source), reference, constants.sandbox))
        return cls(join, items, bool(select.args.get("distinct")), schema)

    def count(self, readings: Readings) -> int:
        """Of a window's rows. Raises QueryFailed if there are too many to publish."""
        rows = (
            len(self.rows(readings))
            if self._is_distinct
            else sum(len(i) for i, _ in self._join.window_chunks(readings))
        )
        _check_size(rows)
        return rows

    def rows(self, readings: Readings, is_new: np.ndarray | None = None) -> np.ndarray:
        """With a mask over the readings, only the rows that the others alone would not have given."""
        if is_new is None or is_new.all():
            return self._gathered(
                self._projected(readings, i, j) for i, j in self._join.window_chunks(readings)
            )
        if self._is_distinct:
            rows, earlier = (
                self.rows(readings),
                self.rows(Readings(*(column[~is_new] for column in readings))),
            )
            known = set(map(tuple, earlier.tolist()))
            return rows[np.array([tuple(row) not in known for row in rows.tolist()], bool)]
        masked = ((i, j, is_new[i] | is_new[j]) for i, j in self._join.window_chunks(readings))
        return self._gathered(self._projected(readings, i[new], j[new]) for i, j, new in masked)

    def to_arrow(self, rows: np.ndarray) -> pa.Table:
        items = zip(self._items, rows.T, self._schema.types, strict=True)
        return pa.table([item.column(integers, kind) for item, integers, kind in items], schema=self._schema)

    def matched_indexes(self, readings: Readings) -> np.ndarray:
        is_matched = np.zeros(len(readings.ts), bool)
        for i, j in self._join.window_chunks(readings):
            is_matched[i] = is_matched[j] = True
        return np.unique(readings.indexes[is_matched])

    def _projected(self, readings: Readings, i: np.ndarray, j: np.ndarray) -> np.ndarray:
        columns = np.empty((len(self._items), len(i)), np.int64)
        for position, item in enumerate(self._items):
            columns[position] = item.integers(readings, j if item.side else i)
        return columns.T

    def _gathered(self, chunks: Iterator[np.ndarray]) -> np.ndarray:
        parts, fresh_rows = [np.empty((0, len(self._items)), np.int64)], 0
        for chunk in chunks:
            parts.append(unique_rows(chunk) if self._is_distinct else chunk)
            if self._is_distinct and (fresh_rows := fresh_rows + len(parts[-1])) > _MERGE_ROWS:
                parts, fresh_rows = [unique_rows(np.concatenate(parts))], 0
                _check_size(len(parts[0]))
        rows = parts[1] if len(parts) == 2 else np.concatenate(parts)
        return unique_rows(rows) if self._is_distinct and len(parts) > 2 else rows


def _check_size(rows: int) -> None:
    if rows > MOST_ROWS:
        raise QueryFailed(f"it has more than {MOST_ROWS:,} rows in one window")
