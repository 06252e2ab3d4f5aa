"""Writes an export as CSV, Parquet or GeoJSON, giving out bytes as soon as it has them."""

import io
import json
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Any

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from meshjoin.serve.data.source import Source
from meshjoin.serve.data.tables import Export
from meshjoin.serve.downloads import BATCH_ROWS, flattened, plain_rows
from meshjoin.serve.schemas import Format

GROUP_ROWS = 100_000


def _csv(_: Source, export: Export, about: dict[str, Any]) -> Iterator[bytes]:
    for at, part in enumerate(chain([export.schema.empty_table()], _gathered(export, BATCH_ROWS))):
        pyarrow.csv.write_csv(
            flattened(part), out := io.BytesIO(), pyarrow.csv.WriteOptions(include_header=not at)
        )
        yield out.getvalue()


def _parquet(_: Source, export: Export, about: dict[str, Any]) -> Iterator[bytes]:
    """The writer keeps its own count of bytes, so what it has written can be taken away."""
    schema, out = export.schema.with_metadata({"export": json.dumps(about)}), io.BytesIO()
    writer = pyarrow.parquet.ParquetWriter(out, schema, compression="zstd")
    for part in _gathered(export, GROUP_ROWS):
        writer.write_table(part)
        yield _taken(out)
    writer.close()  # not after a failure, or what has been sent would pass for a whole file
    yield _taken(out)


def _geojson(source: Source, export: Export, about: dict[str, Any]) -> Iterator[bytes]:
    """A feature for each row, at the nodes that it names."""
    results = source.results
    head = {
        "type": "FeatureCollection",
        "units": "degrees" if results.has_place else "metres",
        "export": about,
    }
    newest = results.archive.fleet()

    def feature(row: dict[str, Any]) -> dict[str, Any]:
        cells = (row[name] for name in export.node_columns)
        nodes = (node for cell in cells for node in (cell if isinstance(cell, list) else [cell]))
        fleet = newest.at(row[export.time_column])
        points = [place for node in nodes if (place := results.place(fleet, node))]
        geometry = {"type": "MultiPoint", "coordinates": points} if points else None
        return {"type": "Feature", "geometry": geometry, "properties": row}

    yield f'{json.dumps(head)[:-1]}, "features": [\n'.encode()
    batches = (batch for part in export.parts for batch in part.to_batches(BATCH_ROWS) if len(batch))
    for at, batch in enumerate(batches):
        rows = (dict(zip(export.schema.names, row, strict=True)) for row in plain_rows(batch))
        yield (",\n" * bool(at) + ",\n".join(json.dumps(feature(row)) for row in rows)).encode()
    yield b"\n]}\n"


def _gathered(export: Export, least_rows: int) -> Iterator[pa.Table]:
    waiting, rows = [], 0
    for part in export.parts:
        waiting.append(part)
        if (rows := rows + len(part)) >= least_rows:
            yield pa.concat_tables(waiting)
            waiting, rows = [], 0
    if rows:
        yield pa.concat_tables(waiting)


def _taken(out: io.BytesIO) -> bytes:
    data = out.getvalue()
    out.seek(0)
    out.truncate()
    return data


FORMATS: dict[Format, Callable[[Source, Export, dict[str, Any]], Iterator[bytes]]] = {
    "csv": _csv,
    "geojson": _geojson,
    "parquet": _parquet,
}
