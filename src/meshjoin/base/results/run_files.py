"""Writes what a base has published into a run's folder, as files that need no store to read."""

import json
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.store.doubts import Doubt
from meshjoin.store.lookups import TableVersion
from meshjoin.store.tables import QueryRecord, Report

GROUP_ROWS = 250_000

REPORT_COLUMNS = pa.schema(
    [
        ("report", pa.int64()),
        ("query", pa.string()),
        ("window_start", pa.int64()),
        ("window_end", pa.int64()),
        ("reported_at", pa.int64()),
        ("revision", pa.int32()),
        ("status", pa.string()),
        ("missing", pa.list_(pa.int32())),
        ("excluded", pa.list_(pa.int32())),
        ("no_reading", pa.list_(pa.int32())),
        ("causes", pa.list_(pa.string())),
        ("rows", pa.int64()),
        ("query_id", pa.int64()),
        ("failure", pa.string()),
        ("gaps", pa.list_(pa.struct([("node", pa.int32()), ("start", pa.int64()), ("end", pa.int64())]))),
        (
            "doubtful_time",
            pa.list_(
                pa.struct({"node": pa.int32()} | dict.fromkeys(("start", "end", "bound_ms"), pa.int64()))
            ),
        ),
    ]
)


def write_results(
    run_folder: Path,
    queries: list[QueryRecord],
    versions: list[TableVersion],
    pages: Iterable[list[Report]],
    rows_of: Callable[[Report], pa.Table],
    doubts_of: Callable[[Report], list[Doubt]],
) -> None:
    """Writes queries.json, tables.json, admission.json, reports.parquet and rows/."""
    history = [record._asdict() for record in queries]
    (run_folder / "queries.json").write_text(json.dumps(history, indent=1) + "\n")
    tables = [each._asdict() | {"lookup": each.lookup.as_json()} for each in versions]
    (run_folder / "tables.json").write_text(json.dumps(tables) + "\n")
    latest = {record.name: record for record in sorted(queries, key=lambda record: record.admitted)}
    decisions = [
        {"query": r.name, "admitted": r.admitted, "reason": r.reason, "warning": r.warning}
        | {"overridden": r.overridden}
        for r in sorted(latest.values())
    ]
    (run_folder / "admission.json").write_text(json.dumps(decisions, indent=1) + "\n")
    write_reports(run_folder, pages, rows_of, doubts_of)


def write_reports(
    folder: Path,
    pages: Iterable[list[Report]],
    rows_of: Callable[[Report], pa.Table],
    doubts_of: Callable[[Report], list[Doubt]] = lambda _: [],
) -> None:
    rows = _RowFiles(folder / "rows")
    with pq.ParquetWriter(folder / "reports.parquet", REPORT_COLUMNS) as writer:
        for page in pages:
            fields = [
                report._asdict() | {"status": report.status, "doubtful_time": doubts_of(report)}
                for report in page
            ]
            writer.write_table(pa.Table.from_pylist(fields, REPORT_COLUMNS))
            for report in (report for report in page if report.rows):
                rows.add(report, rows_of(report))
    rows.close()


class _RowFiles:
    """A Parquet file for each query. One that was replaced by another select list gets a second file."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        self._writers: dict[tuple[str, pa.Schema], pq.ParquetWriter] = {}
        self._waiting: dict[tuple[str, int], list[pa.Table]] = {}
        self._waiting_rows = 0

    def add(self, report: Report, rows: pa.Table) -> None:
        numbered = rows.add_column(0, "report", pa.array(np.full(len(rows), report.report)))
        self._waiting.setdefault((report.query, report.query_id), []).append(numbered)
        self._waiting_rows += len(rows)
        if self._waiting_rows > GROUP_ROWS:
            self._flush()

    def close(self) -> None:
        self._flush()
        for writer in self._writers.values():
            writer.close()

    def _flush(self) -> None:
        for (name, _), parts in self._waiting.items():
            table = pa.concat_tables(parts).combine_chunks()
            if (name, table.schema) not in self._writers:
                earlier = sum(other == name for other, _ in self._writers)
                path = self._folder / (f"{name}.{earlier + 1}.parquet" if earlier else f"{name}.parquet")
                self._writers[name, table.schema] = pq.ParquetWriter(path, table.schema)
            self._writers[name, table.schema].write_table(table)
        self._waiting, self._waiting_rows = {}, 0
