"""What can be exported, as Arrow tables that come a part at a time, so that no span is too long for memory.

Files get passed on, so each says for itself what it lacks. Every row of a result carries its window's status.
A window that is incomplete, or whose sensors took no reading, is never left out for having no rows.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from meshjoin.base import store
from meshjoin.query.sandbox.tables import decimal_column
from meshjoin.serve.data.source import Source, described
from meshjoin.serve.data.stations import Period
from meshjoin.serve.downloads import as_text

COVERAGE_PART_MS = 86_400_000
NODES = pa.list_(pa.int64())
WINDOW_FIELDS = {  # before the select list, in each row of a result
    "window_start": pa.int64(),
    "window_end": pa.int64(),
    "window_status": pa.string(),
    "window_revision": pa.int64(),
    "window_rows": pa.int64(),
    "window_missing": pa.int64(),
    "window_no_reading": pa.int64(),
}
REPORT_FIELDS = {
    **{name: WINDOW_FIELDS[name] for name in ("window_start", "window_end")},
    **{"status": pa.string(), "final": pa.bool_()},
    **dict.fromkeys(("report", "revision", "reported_at", "total_rows", "provisional_rows"), pa.int64()),
    **{"missing": NODES, "causes": pa.list_(pa.string()), "excluded": NODES, "no_reading": NODES},
}


class Export(NamedTuple):
    schema: pa.Schema
    parts: Iterable[pa.Table]
    node_columns: Sequence[str]  # which say where a row is on the map
    note: str
    time_column: str = "window_start"  # and when, since a node may have been moved


def readings(source: Source, name: str, stations: list[int], period: Period) -> Export:
    table = source.deployment.settings.tables[name]

    def part(station: np.ndarray, ts: np.ndarray, values: np.ndarray) -> pa.Table:
        own = {c.name: decimal_column(values[:, at], c) for at, c in enumerate(table.columns)}
        rows = pa.table({"node": source.nodes_of(station), "ts": ts, **own})
        return source.results.with_real_columns(rows, times=["ts"], nodes=["node"])

    nothing = np.empty(0, np.int64)
    return Export(
        part(nothing, nothing, np.empty((0, len(table.columns)))).schema,
        (part(*each) for each in source.history.readings(stations, *period)),
        ["node"],
        "Only the readings that reached the base. The others stay on the nodes, and are no random sample: "
        "the export of coverage says when these are all that were taken.",
        "ts",
    )


def coverage(source: Source, name: str, stations: list[int], period: Period) -> Export:
    """A day at a time, and within each, station by station."""
    table = source.deployment.settings.tables[name]
    edges = {f"{column.name}_{edge}": pa.float64() for column in table.columns for edge in ("low", "high")}
    fields = {"node": pa.int64(), "span_start": pa.int64(), "span_end": pa.int64(), "state": pa.string()}

    def rows_from(start_ms: int) -> Iterator[dict[str, Any]]:
        end_ms = min(start_ms + COVERAGE_PART_MS, period.to_ms)
        for station, spans in source.history.spans(stations, start_ms, end_ms).items():
            for span in (described(table, each) for each in spans):
                values = source.deployment.stations[station].node, span.from_ms, span.to_ms, span.state.value
                bounds = {f"{c}_{edge}": at for c, both in (span.bounds or {}).items() for edge, at in both}
                yield dict(zip(fields, values, strict=True)) | bounds

    def part(rows: Iterable[dict[str, Any]]) -> pa.Table:
        found = pa.Table.from_pylist(list(rows), pa.schema(fields | edges))
        return source.results.with_real_columns(found, times=["span_start", "span_end"], nodes=["node"])

    parts = (part(rows_from(start_ms)) for start_ms in range(*period, COVERAGE_PART_MS))
    return Export(
        part([]).schema,
        parts,
        ["node"],
        "Bounds hold for the readings that the base does not have.",
        "span_start",
    )


def windows(source: Source, query_ids: list[int], period: Period) -> Export:
    def part(reports: list[store.Report]) -> pa.Table:
        rows = [report._asdict() | {"status": report.status} for report in reports]
        found = pa.Table.from_pylist(rows, pa.schema(REPORT_FIELDS))
        return source.results.with_real_columns(found, times=["window_start", "window_end", "reported_at"])

    parts = map(part, source.results.archive.last_words(query_ids, *period))
    return Export(part([]).schema, parts, ["missing"], "The latest report on each window that has had one.")


def results(source: Source, query_ids: list[int], period: Period) -> Export:
    """A query that was replaced has the columns of all its texts."""
    archive = source.results.archive
    query_ids = [each for each in query_ids if any(archive.last_words([each], *period))] or query_ids[-1:]
    own = _union([source.results.schema(query_id) for query_id in query_ids])
    front = _windows_of(source, [], []).schema

    def parts() -> Iterator[pa.Table]:
        for page in archive.last_words(query_ids, *period):
            for report in (r for r in page if r.total_rows or r.missing or r.no_reading):
                rows = source.results.table(report.report, "window") if report.total_rows else pa.table({})
                count = max(len(rows), 1)
                columns = [_fitted(rows, field, count) for field in own]
                yield pa.table([*_windows_of(source, [report], [0] * count).columns, *columns], schema)

    names = _distinct(own.names, taken=front.names)
    schema = pa.schema([*front, *(field.with_name(names[field.name]) for field in own)])
    node_columns = {names[name]: None for each in query_ids for name in source.results.node_columns(each)}
    note = (
        "The latest revision of each window. One that is incomplete may lack rows, and in a summary its "
        "provisional rows may change. A row in which window_rows is 0 is no result: it stands for a window "
        "that has none so far, and is incomplete or has sensors without a reading."
    )
    return Export(schema, parts(), list(node_columns), note)


def _windows_of(source: Source, reports: list[store.Report], repeats: list[int]) -> pa.Table:
    values = (
        (r.window_start, r.window_end, r.status, r.revision, r.total_rows, len(r.missing), len(r.no_reading))
        for r in reports
    )
    rows = [dict(zip(WINDOW_FIELDS, each, strict=True)) for each in values]
    table = pa.Table.from_pylist(rows, pa.schema(WINDOW_FIELDS))
    table = source.results.with_real_columns(table, times=["window_start", "window_end"])
    return table.take(pa.array(repeats, pa.int64()))


def _union(schemas: list[pa.Schema]) -> pa.Schema:
    """A column whose type has changed becomes text."""
    kinds: dict[str, pa.DataType] = {}
    for field in (field for schema in schemas for field in schema):
        kinds[field.name] = field.type if kinds.get(field.name, field.type) == field.type else pa.string()
    return pa.schema(kinds)


def _fitted(rows: pa.Table, field: pa.Field, count: int) -> pa.Array | pa.ChunkedArray:
    if field.name not in rows.column_names:
        return pa.nulls(count, field.type)
    return rows[field.name] if rows[field.name].type == field.type else as_text(rows[field.name])


def _distinct(names: list[str], taken: list[str]) -> dict[str, str]:
    """A name that is taken gets underscores after it."""
    found: dict[str, str] = {}
    for name in names:
        found[name] = name
        while found[name] in taken or (found[name] != name and found[name] in names):
            found[name] += "_"
    return found
