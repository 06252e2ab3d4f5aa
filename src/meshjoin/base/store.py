"""The base's durable state, in SQLite.

Nothing is confirmed to an operator, published or sent to the mesh before it is committed here, so
the base may be killed at any moment. Rows are not stored: readings are, in numbered chunks, and a
report names the chunks that it was made from. `archive` writes the rows out on demand.

Reports and readings are kept for good, so nothing that a restart does may read them all.
"""

import json
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

SCHEMA = """
CREATE TABLE IF NOT EXISTS queries (
    id INTEGER PRIMARY KEY, name TEXT, sql TEXT, admitted INT, reason TEXT, warning TEXT,
    submitted_ms INT, dropped_ms INT, paused INT);
CREATE TABLE IF NOT EXISTS reports (
    report INTEGER PRIMARY KEY, query_id INT, query TEXT, window_start INT, window_end INT,
    reported_at INT, revision INT, missing TEXT, causes TEXT, rows INT, total_rows INT,
    after_chunk INT, upto_chunk INT, final INT, UNIQUE (query_id, window_start, revision));
CREATE INDEX IF NOT EXISTS reports_by_query ON reports (query, report);
CREATE TABLE IF NOT EXISTS totals (
    query TEXT, status TEXT, revised INT, reports INT, rows INT, PRIMARY KEY (query, status, revised));
CREATE TABLE IF NOT EXISTS readings (chunk INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
CREATE INDEX IF NOT EXISTS readings_by_time ON readings (last_ms, first_ms);
CREATE TABLE IF NOT EXISTS evidence (last_ms INT, data TEXT);
CREATE INDEX IF NOT EXISTS evidence_by_time ON evidence (last_ms);
CREATE TABLE IF NOT EXISTS state (key TEXT PRIMARY KEY, data TEXT);
"""
ZLIB_LEVEL = 1  # the quickest already leaves only a quarter


class QueryRecord(NamedTuple):
    """One submission. A name may be used again once its query has been dropped."""

    id: int
    name: str
    sql: str
    admitted: bool
    reason: str | None  # for a refusal
    warning: str | None
    submitted_ms: int
    dropped_ms: int | None = None
    paused: bool = False  # dropped, but meant to be resumed


class Report(NamedTuple):
    report: int
    query_id: int
    query: str
    window_start: int
    window_end: int
    reported_at: int
    revision: int
    missing: list[int]
    causes: list[str]  # for each missing node, a `proof.Cause`
    rows: int  # that this revision adds
    total_rows: int
    after_chunk: int
    upto_chunk: int
    final: bool  # no revision will follow: it is complete, or lacks only what no log holds

    @property
    def status(self) -> str:
        return "incomplete" if self.missing else "complete"

    @classmethod
    def of_row(cls, row: Sequence[Any]) -> "Report":
        return cls._make([*row[:7], json.loads(row[7]), json.loads(row[8]), *row[9:-1], bool(row[-1])])


class Total(NamedTuple):
    """Of all the reports of one kind."""

    query: str
    status: str
    revised: bool
    reports: int
    rows: int


def query_records(db: sqlite3.Connection) -> list[QueryRecord]:
    records = map(QueryRecord._make, db.execute("SELECT * FROM queries ORDER BY id"))
    return [record._replace(admitted=bool(record.admitted), paused=bool(record.paused)) for record in records]


def unpack_readings(data: bytes, width: int) -> np.ndarray:
    """A row for each reading: station index, ts, values."""
    return np.frombuffer(zlib.decompress(data), np.int64).reshape(-1, 2 + width)


class Store:
    def __init__(self, path: Path, durable: bool) -> None:
        self._db = db = sqlite3.connect(path, isolation_level=None)
        db.execute("PRAGMA journal_mode = WAL")
        db.execute(f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}")
        db.executescript(f"BEGIN; {SCHEMA} COMMIT;")
        self.last_chunk = self._highest("chunk", "readings")
        self.last_report = self._highest("report", "reports")

    def close(self) -> None:
        self._db.close()

    @contextmanager
    def transaction(self) -> Iterator[None]:
        with self._db:
            self._db.execute("BEGIN IMMEDIATE")
            yield

    def queries(self) -> list[QueryRecord]:
        return query_records(self._db)

    def put_query(self, record: QueryRecord) -> None:
        self._db.execute("INSERT OR REPLACE INTO queries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", record)

    def add_report(self, report: Report) -> None:
        row = (*report[:7], json.dumps(report.missing), json.dumps(report.causes), *report[9:])
        self._db.execute(f"INSERT INTO reports VALUES ({', '.join('?' * len(row))})", row)
        self._db.execute(
            "INSERT INTO totals VALUES (?, ?, ?, 1, ?) ON CONFLICT (query, status, revised) "
            "DO UPDATE SET reports = reports + 1, rows = rows + excluded.rows",
            [report.query, report.status, report.revision > 0, report.rows],
        )
        self.last_report = report.report

    def last_window_start(self, query_id: int) -> int | None:
        return self._db.execute(
            "SELECT max(window_start) FROM reports WHERE query_id = ?", [query_id]
        ).fetchone()[0]

    def last_reported_ms(self) -> int:
        row = self._db.execute(
            "SELECT reported_at FROM reports WHERE report = ?", [self.last_report]
        ).fetchone()
        return row[0] if row else 0

    def open_reports(self, since_ms: int) -> list[Report]:
        """The latest revision of each recent window, where more may follow."""
        # No window is reported before it ends, so the search can start from the last report before that.
        older = "SELECT report FROM reports WHERE reported_at < ?1 ORDER BY report DESC LIMIT 1"
        latest = (
            f"SELECT max(report) FROM reports NOT INDEXED WHERE report > coalesce(({older}), 0) "
            "AND window_end >= ?1 GROUP BY query_id, window_start"
        )
        sql = f"SELECT * FROM reports WHERE report IN ({latest}) AND NOT final ORDER BY report"
        return [Report.of_row(row) for row in self._db.execute(sql, [since_ms])]

    def add_readings(self, rows: np.ndarray) -> None:
        self.last_chunk += 1
        data = zlib.compress(rows.tobytes(), ZLIB_LEVEL)
        chunk = (self.last_chunk, int(rows[:, 1].min()), int(rows[:, 1].max()), data)
        self._db.execute("INSERT INTO readings VALUES (?, ?, ?, ?)", chunk)

    def readings_since(self, since_ms: int, width: int) -> Iterator[np.ndarray]:
        for (data,) in self._db.execute("SELECT data FROM readings WHERE last_ms >= ?", [since_ms]):
            yield unpack_readings(data, width)

    def add_evidence(self, last_ms: int, evidence: object, forget_before_ms: int) -> None:
        self._db.execute("INSERT INTO evidence VALUES (?, ?)", [last_ms, json.dumps(evidence)])
        self._db.execute("DELETE FROM evidence WHERE last_ms < ?", [forget_before_ms])

    def evidence_since(self, since_ms: int) -> Iterator[Any]:
        for (data,) in self._db.execute(
            "SELECT data FROM evidence WHERE last_ms >= ? ORDER BY rowid", [since_ms]
        ):
            yield json.loads(data)

    def put_state(self, key: str, state: object) -> None:
        self._db.execute("INSERT OR REPLACE INTO state VALUES (?, ?)", [key, json.dumps(state)])

    def state(self, key: str) -> Any:
        row = self._db.execute("SELECT data FROM state WHERE key = ?", [key]).fetchone()
        return row and json.loads(row[0])

    def _highest(self, column: str, table: str) -> int:
        return self._db.execute(f"SELECT coalesce(max({column}), 0) FROM {table}").fetchone()[0]
