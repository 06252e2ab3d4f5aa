"""The tables that a query may read, in Arrow's form: `nodes`, the lookup tables and a window's readings.

A sensor table is its readings joined to `nodes`, so its columns come in that order: node, ts, what it
measures, the columns of nodes.csv, and pos. Its rows are sorted by index and time, so that not even a
tie in an ORDER BY depends on the order in which readings arrived.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from meshjoin.deployment import (
    PRECISE_PRECISION,
    PRECISE_SCALE,
    STATIC_PRECISION,
    STATIC_SCALE,
    Column,
    ColumnType,
    Deployment,
    Lookup,
    StaticValue,
    Table,
    type_of,
)
from meshjoin.query.boxes import Readings
from meshjoin.query.logical import Flags, Pairs, Partials, Totals, ends_of, partials_columns

NODES_TABLE = "nodes"
WIDE_INTEGER = pa.decimal128(38, 0)  # Arrow has no integer of 128 bits


def nodes_table(deployment: Deployment) -> pa.Table:
    """A row for each station, in their order. One that is absent has no kind, and so no readings."""
    rows = [
        {"node": s.node, "kind": "" if s.is_absent else s.kind, "x": s.x, "y": s.y, **s.static}
        for s in deployment.stations
    ]
    names = dict.fromkeys(name for row in rows for name in row)
    columns = {name: _static_column([row.get(name) for row in rows]) for name in names}
    return pa.table(columns | {"pos": pa.StructArray.from_arrays([columns["x"], columns["y"]], ["x", "y"])})


def lookup_table(lookup: Lookup) -> pa.Table:
    columns = [_static_column([row[k] for row in lookup.rows], kind) for k, kind in enumerate(lookup.types)]
    return pa.table(columns, names=list(lookup.columns))


def measuring(table: Table, nodes: pa.Table) -> np.ndarray:
    """A mask of the table's stations."""
    kinds = nodes["kind"].combine_chunks().dictionary_encode()
    is_own = [kind == table.name for kind in kinds.dictionary.to_pylist()]
    return np.array(is_own)[kinds.indices.to_numpy()]


def sensor_table(table: Table, nodes: pa.Table, readings: Readings) -> pa.Table:
    """Those of the readings that belong to this table."""
    rows = np.flatnonzero(measuring(table, nodes)[readings.indexes])
    rows = rows[np.lexsort((readings.ts[rows], readings.indexes[rows]))]
    static = nodes.take(readings.indexes[rows])
    own = {
        column.name: decimal_column(readings.values[rows, position], column)
        for position, column in enumerate(table.columns)
    }
    columns = {"node": static["node"], "ts": pa.array(readings.ts[rows], pa.int64()), **own}
    return pa.table(columns | {name: static[name] for name in static.column_names if name not in columns})


def deciding_columns(table: pa.Table) -> int:
    """How many of its first columns tell all its rows apart, so that the others never decide an order."""
    numbered = table.rename_columns([str(number) for number in range(table.num_columns)])
    for count in range(1, table.num_columns):
        if len(numbered.group_by(numbered.column_names[:count], use_threads=False).aggregate([])) == len(
            table
        ):
            return count
    return int(table.num_columns)


def partials_table(result: Flags | Pairs | Totals, nodes: pa.Table, partials: Partials) -> pa.Table:
    indexes = sorted(partials)
    node, *folded = partials_columns(result)
    if isinstance(result, Pairs):
        ends = np.array([ends_of(pair) for pair in indexes], np.int64).reshape(-1, 2).T
        return pa.table([nodes[node].take(pa.array(end)) for end in ends], names=[node, *folded])
    columns = {node: nodes[node].take(pa.array(indexes, pa.int64()))}
    for position, name in enumerate(folded):
        values = [int(partials[index][position]) for index in indexes]
        fits = all(value.bit_length() < 64 for value in values)
        columns[name] = pa.array(values, pa.int64() if fits else WIDE_INTEGER)
    return pa.table(columns)


def decimal_column(scaled: np.ndarray, column: Column) -> pa.Array:
    """From integers in units of the last decimal place."""
    scaled = scaled.astype(np.int64, copy=False)
    words = np.column_stack((scaled, scaled >> 63))  # little-endian 128-bit two's complement
    known = pa.array(scaled != column.null).buffers()[1] if column.nullable else None
    kind = pa.decimal128(column.precision, column.scale)
    return pa.Array.from_buffers(kind, len(scaled), [known, pa.py_buffer(words)])


def _static_column(cells: Sequence[StaticValue], kind: ColumnType | None = None) -> pa.Array:
    match kind or type_of(cells):
        case "integer":
            return pa.array(cells, pa.int64())
        case "decimal":
            return pa.array(cells, pa.decimal128(STATIC_PRECISION, STATIC_SCALE))
        case "precise":
            return pa.array(cells, pa.decimal128(PRECISE_PRECISION, PRECISE_SCALE))
    return pa.array([None if cell is None else str(cell) for cell in cells], pa.string())
