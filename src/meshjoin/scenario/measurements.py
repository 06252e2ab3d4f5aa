"""Parquet files of measurements, both ways: exact decimals on disk, scaled integers in memory.

A decimal is stored as its scaled integer, so the conversion reinterprets bytes and never rounds.
A floating-point number stands for the shortest decimal that it prints as, which must fit just as exactly.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from meshjoin.deployment import WIDE_BITS, Column, Table, value_range
from meshjoin.scenario.model import ScenarioError, Trace

_WIDEST = 38  # digits in a 128-bit decimal


@dataclass(frozen=True, eq=False)
class Measurements:
    """Rows of one table: `values` has a row of scaled integers for each (node, ts)."""

    node: NDArray[np.int64]
    ts: NDArray[np.int64]
    values: NDArray[np.int32]

    def traces(self, nodes: Collection[int]) -> Iterator[tuple[int, Trace]]:
        order = np.lexsort((self.ts, self.node))
        by_node, ts, values = self.node[order], self.ts[order], self.values[order]
        for node in nodes:
            first, last = np.searchsorted(by_node, [node, node + 1])
            yield node, Trace(ts[first:last], values[first:last])


def widened(table: Table, paths: Collection[Path]) -> Table:
    """With more bits for each column whose values in these files need them."""
    for path in (path for path in paths if path.exists()):
        stored = _stored(path, [column.name for column in table.columns])
        table = replace(table, columns=tuple(_widened(path, stored, column) for column in table.columns))
    return table


def _widened(path: Path, stored: pa.Table, column: Column) -> Column:
    scaled, (least, most) = (
        _integers(path, stored, column.name, column.scale, column.nullable),
        value_range(column),
    )
    fits = least <= scaled.min(initial=0) and scaled.max(initial=0) <= most
    return column if fits else replace(column, bits=WIDE_BITS)


def _stored(path: Path, columns: list[str] | None = None) -> pa.Table:
    try:
        with pq.ParquetFile(path) as file:
            return file.read(columns)
    except (OSError, pa.ArrowException) as error:
        problem = "is not a readable Parquet file" if path.exists() else "is missing"
        raise ScenarioError.at(path, None, problem) from error


def read_measurements(path: Path, table: Table, sensors: Collection[int], earliest_ms: float) -> Measurements:
    stored = _stored(path)
    node, ts = (_integers(path, stored, name, scale=0) for name in ("node", "ts"))
    _refuse(path, ~np.isin(node, list(sensors)), f"the node is not a {table.name} sensor in nodes.csv")
    _refuse(path, ts < earliest_ms, "ts is before the start")
    order = np.lexsort((ts, node))
    repeated = np.zeros(len(order), dtype=bool)
    repeated[order[1:]] = (np.diff(node[order]) == 0) & (np.diff(ts[order]) == 0)
    _refuse(path, repeated, "the node already has a reading at this ts")
    values = np.empty((len(node), len(table.columns)), dtype=np.int32)
    for index, column in enumerate(table.columns):
        scaled = _integers(path, stored, column.name, column.scale, column.nullable)
        least, most = value_range(column)
        span = f"{least / 10**column.scale:.10g} and {most / 10**column.scale:.10g}"
        _refuse(path, (scaled < least) | (scaled > most), f"{column.name} must be between {span}")
        values[:, index] = np.where(stored[column.name].is_null().to_numpy(), column.null, scaled)
    return Measurements(node, ts, values)


def _integers(
    path: Path, stored: pa.Table, name: str, scale: int, nullable: bool = False
) -> NDArray[np.int64]:
    if (named := stored.column_names.count(name)) != 1:
        raise ScenarioError.at(path, None, f"has {'more than one' if named else 'no'} column {name}")
    column = stored[name]
    if not len(column):
        return np.zeros(0, dtype=np.int64)
    is_null = column.is_null().to_numpy()
    _refuse(path, is_null & (not nullable), f"{name} is empty")
    if not scale and pa.types.is_signed_integer(column.type):
        return np.asarray(column.fill_null(0).to_numpy(), np.int64)
    try:
        decimals = _exactly(column, pa.decimal128(_WIDEST, scale)).combine_chunks()
    except pa.ArrowException:
        problem = f"{name} must hold numbers with {scale} decimal places{_first_misfit(column, scale)}"
        raise ScenarioError.at(path, None, problem) from None
    low, high = np.frombuffer(decimals.buffers()[1], dtype=np.int64, count=2 * len(column)).reshape(-1, 2).T
    _refuse(path, (high != low >> 63) & ~is_null, f"{name} is too large")
    return np.where(is_null, 0, low)


def _exactly(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """Raises ArrowException. Arrow would round a double, and lose count of very long numbers in text."""
    if pa.types.is_integer(column.type) or pa.types.is_decimal(column.type):
        return column.cast(kind)
    text = column.cast(pa.string())
    decimals = text.cast(kind)
    if not decimals.cast(pa.string()).cast(pa.float64()).equals(text.cast(pa.float64())):
        raise pa.ArrowInvalid("a number has changed")
    return decimals


def _first_misfit(column: pa.ChunkedArray, scale: int) -> str:
    """With every digit, since most tools print a computed double as if it did fit."""
    if pa.types.is_floating(column.type):
        for row, text in enumerate(column.cast(pa.string()).to_pylist(), start=1):
            if text and round(float(text), scale) != float(text):
                return f", but row {row} has {text}. Round the column, or give it more"
    return ""


def _refuse(path: Path, bad: NDArray[np.bool_], problem: str) -> None:
    if bad.any():
        raise ScenarioError.at(path, None, f"row {bad.argmax() + 1}: {problem}")


def as_arrow(table: Table, rows: Measurements) -> pa.Table:
    columns = {"node": pa.array(rows.node, pa.int32()), "ts": pa.array(rows.ts, pa.int64())}
    for index, column in enumerate(table.columns):
        low = rows.values[:, index].astype(np.int64)
        words = pa.py_buffer(np.column_stack([low, low >> 63]).tobytes())
        kind = pa.decimal128(column.precision, column.scale)
        known = pa.array(low != column.null).buffers()[1] if column.nullable else None
        columns[column.name] = pa.Array.from_buffers(kind, len(low), [known, words])
    return pa.table(columns)


def gathered(table: Table, traces: Collection[tuple[int, Trace]]) -> Measurements:
    """The inverse of `Measurements.traces`."""
    no_times, no_values = np.zeros(0, np.int64), np.zeros((0, len(table.columns)), np.int32)
    return Measurements(
        np.concatenate([no_times, *(np.full(len(trace.ts), node) for node, trace in traces)]),
        np.concatenate([no_times, *(trace.ts for _, trace in traces)]),
        np.concatenate([no_values, *(trace.values for _, trace in traces)]),
    )


def write_measurements(path: Path, table: Table, rows: Measurements) -> None:
    path.parent.mkdir(exist_ok=True)
    pq.write_table(as_arrow(table, rows), path, compression="zstd")
