"""A report's rows as files. Each file says whether its window was complete, because files get passed on."""

import io
import json
from collections.abc import Callable, Generator, Iterable, Iterator
from itertools import chain
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from meshjoin.serve.columns import as_objects, each_distinct, joined, time_texts
from meshjoin.serve.results import Results
from meshjoin.serve.schemas import Format, Report, Scope, Value
from meshjoin.serve.values import plain, to_json

BATCH_ROWS, BATCH_BYTES = 5_000, 1 << 20  # the most of a file that is made at once
FORMULA = r"(?s)^(\s*[-=+@]|[\t\r]).*"

Chunks = Generator[bytes, None, None]


class Writer(NamedTuple):
    media_type: str
    write: Callable[[Results, Report, str, pa.Table], Chunks]


def plain_rows(table: pa.Table | pa.RecordBatch) -> list[list[Value]]:
    columns = ([plain(value) for value in column.to_pylist()] for column in table.columns)
    return [list(row) for row in zip(*columns, strict=True)]


def status_of(report: Report, scope: Scope) -> str:
    """A file that lacks the rows of earlier reports must not pass for its window."""
    is_part = scope == "report" and report.rows < report.total_rows
    return f"{report.status}-added-rows" if is_part else report.status


def file_name(report: Report, status: str, extension: Format) -> str:
    window = f"{report.window_start_ms // 1000}s-{report.window_end_ms // 1000}s"
    blind = f"-{len(report.no_reading)}-without-readings" if report.no_reading else ""
    blind += "-doubtful-time" if report.doubtful_time else ""
    return f"{report.query}-{window}-r{report.revision}{blind}-{status}.{extension}"


def batches(table: pa.Table) -> Iterator[pa.Table]:
    """At least one, so that a file with no rows still has its columns."""
    rows = max(1, min(BATCH_ROWS, BATCH_BYTES * len(table) // max(1, table.nbytes)))
    return (table.slice(start, rows) for start in range(0, max(1, len(table)), rows))


def as_csv(schema: pa.Schema, parts: Iterable[pa.Table]) -> Chunks:
    names = _as_cells(pa.array(schema.names)).to_pylist()
    for number, part in enumerate(chain([schema.empty_table()], parts)):
        out, cells = (
            io.BytesIO(),
            pa.table([_as_cells(each.combine_chunks()) for each in part.columns], names),
        )
        pyarrow.csv.write_csv(cells, out, pyarrow.csv.WriteOptions(include_header=number == 0))
        yield out.getvalue()


def _as_cells(values: pa.Array) -> pa.Array:
    """A list or a position is written as JSON. Text that a spreadsheet would run gets an apostrophe."""
    if pa.types.is_nested(values.type):
        return pa.array([None if v is None else to_json(plain(v)) for v in values.to_pylist()], pa.string())
    if values.type == pa.timestamp("ms", "UTC"):
        return joined(time_texts(values), "Z")
    if pa.types.is_string(values.type):
        coded = values.dictionary_encode()
        return pc.replace_substring_regex(coded.dictionary, FORMULA, r"'\0").take(coded.indices)
    return values


def as_parquet(schema: pa.Schema, parts: Iterable[pa.Table], **options: Any) -> Chunks:
    out = io.BytesIO()
    with pyarrow.parquet.ParquetWriter(out, schema, **options) as writer:
        for part in parts:
            writer.write_table(part)
            yield out.getvalue()
            out.seek(0)  # the writer keeps its own count of what it has written
            out.truncate()
    yield out.getvalue()


def _csv(_: Results, _report: Report, status: str, table: pa.Table) -> Chunks:
    field = pa.field("window_status", pa.string())
    parts = (batch.append_column(field, pa.repeat(status, len(batch))) for batch in batches(table))
    return as_csv(table.schema.append(field), parts)


def _parquet(_: Results, report: Report, status: str, table: pa.Table) -> Chunks:
    table = table.replace_schema_metadata({"report": report.model_dump_json(), "window_status": status})
    return as_parquet(table.schema, batches(table))


def _geojson(results: Results, report: Report, status: str, table: pa.Table) -> Chunks:
    """A feature for each row, at the nodes that it names; and one for each node that gave nothing."""
    units = "degrees" if results.origin else "metres"
    head = {"type": "FeatureCollection", "units": units, "report": report.model_dump(mode="json")}
    head["window_status"] = status
    yield f'{json.dumps(head)[:-1]}, "features": ['.encode()
    separator = ""
    for features in filter(None, _features(results, report, status, table)):
        yield (separator + ",".join(features)).encode()
        separator = ","
    yield b"]}"


def _features(results: Results, report: Report, status: str, table: pa.Table) -> Iterator[list[str]]:
    def feature(node: int, properties: dict[str, Any]) -> str:
        geometry = {"type": "MultiPoint", "coordinates": [results.position(node, report.query_id)]}
        return to_json(
            {"type": "Feature", "geometry": geometry, "properties": properties | {"window_status": status}}
        )

    def point(node: Any) -> str:
        return (
            f"{json.dumps(results.position(node, report.query_id))},"
            if results.is_node(node, report.query_id)
            else ""
        )

    for missing in report.missing:
        gaps = [gap.model_dump(mode="json") for gap in report.gaps if gap.node == missing.node]
        left_out = (
            {"excluded": missing.node in report.excluded, "gaps": gaps} if report.kind == "summary" else {}
        )
        yield [feature(missing.node, {"missing_node": missing.node, "cause": missing.cause} | left_out)]
    yield [feature(node, {"no_reading_node": node}) for node in report.no_reading]
    for doubt in report.doubtful_time:
        span = doubt.model_dump(mode="json", exclude={"node"})
        yield [feature(doubt.node, {"doubtful_time_node": doubt.node} | span)]
    node_columns = results.node_columns(report.query_id)
    for batch in batches(table):
        nodes = (each_distinct(batch[name].combine_chunks(), point).fill_null("") for name in node_columns)
        points = pc.utf8_rtrim(joined(pa.repeat("", len(batch)), *nodes), ",")
        geometry = pc.if_else(
            pc.equal(points, ""), "null", joined('{"type":"MultiPoint","coordinates":[', points, "]}")
        )
        properties = as_objects(batch.append_column("window_status", pa.repeat(status, len(batch))))
        yield joined('{"type":"Feature","geometry":', geometry, ',"properties":', properties, "}").to_pylist()


WRITERS: dict[Format, Writer] = {
    "csv": Writer("text/csv", _csv),
    "geojson": Writer("application/geo+json", _geojson),
    "parquet": Writer("application/vnd.apache.parquet", _parquet),
}
