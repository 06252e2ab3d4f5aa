"""Result rows: a matrix of scaled integers inside the base, and typed columns once they leave it."""

from math import prod

import numpy as np
import pyarrow as pa

from meshjoin.query.model import Decimal, Output, Text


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


def arrow_table(outputs: tuple[Output, ...], rows: np.ndarray) -> pa.Table:
    columns = np.asarray(rows, np.int64).reshape(-1, len(outputs)).T
    return pa.table({o.name: _arrow_column(o, column) for o, column in zip(outputs, columns, strict=True)})


def _arrow_column(output: Output, values: np.ndarray) -> pa.Array:
    match output.type:
        case Text(dictionary):
            return pa.array(dictionary, pa.string()).take(values >> 1)
        case Decimal(precision, scale):
            words = np.column_stack((values, values >> 63))  # little-endian 128-bit two's complement
            buffers = [None, pa.py_buffer(words)]
            return pa.Array.from_buffers(pa.decimal128(precision, scale), len(values), buffers)
    return pa.array(values, pa.int64())
