"""The base's durable state, in SQLite.

Nothing is confirmed to an operator, published or sent to the mesh before it is committed here, so
the base may be killed at any moment. A write either commits or raises `StoreError` and changes nothing.
Readings are stored in numbered chunks, and a report names the chunks that it was made from. Its rows are
either stored with it or made again from those chunks: see `results.answers`.

The file may have been emptied, or replaced by an old backup, and nothing in it can show that. So each
start of the base takes its numbers for reports, queries and chunks from the clock, above any that an
earlier start can have given out, and leaves a notice of the span that the store knows nothing about.

Reports and readings are kept for good, so nothing that a restart does may read them all.
"""

import json
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from meshjoin.base.errors import StoreError, UnreadableStore
from meshjoin.base.store_file import (
    count_commit,
    damage_explained,
    keep_checksum,
    with_checksum,
    without_checksum,
)
from meshjoin.deployment import Lookup

SCHEMA_VERSION = 4
SCHEMA = """
CREATE TABLE queries (
    id INTEGER PRIMARY KEY, name TEXT, sql TEXT, admitted INT, reason TEXT, warning TEXT,
    submitted_ms INT, dropped_ms INT, paused INT, overridden TEXT, tables_version INT);
CREATE TABLE lookups (version INTEGER PRIMARY KEY, name TEXT, loaded_ms INT, data TEXT);
CREATE TABLE reports (
    report INTEGER PRIMARY KEY, query_id INT, query TEXT COLLATE NOCASE, window_start INT, window_end INT,
    reported_at INT, revision INT, missing TEXT, causes TEXT, rows INT, total_rows INT,
    after_chunk INT, upto_chunk INT, final INT, excluded TEXT, no_reading TEXT, follows INT,
    provisional_rows INT, failure TEXT, follows_in_query INT, checksum INT,
    UNIQUE (query_id, window_start, revision));
CREATE INDEX reports_by_query ON reports (query, report);
CREATE TABLE answers (report INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE totals (
    query TEXT, status TEXT, revised INT, reports INT, rows INT, PRIMARY KEY (query, status, revised));
CREATE TABLE readings (chunk INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
CREATE INDEX readings_by_time ON readings (last_ms, first_ms);
CREATE TABLE evidence (first_ms INT, last_ms INT, data BLOB);
CREATE INDEX evidence_by_time ON evidence (last_ms, first_ms);
CREATE TABLE batches (first_ms INT, last_ms INT, data BLOB);
CREATE INDEX batches_by_time ON batches (last_ms);
CREATE TABLE questions (id INTEGER PRIMARY KEY, unfinished INT, record TEXT, answer BLOB);
CREATE TABLE recalled (first_ms INT, last_ms INT, readings BLOB, evidence BLOB);
CREATE INDEX recalled_by_time ON recalled (last_ms, first_ms);
CREATE TABLE state (key TEXT PRIMARY KEY, data BLOB);
CREATE TABLE notices (at_ms INT, text TEXT);
CREATE TABLE clock (written_ms INT);
CREATE TABLE checksum (total INT);
INSERT INTO checksum VALUES (0);
"""
ZLIB_LEVEL = 1  # the quickest already leaves only a quarter
NUMBERS_PER_MS = 1_000  # more than a base can give out, and with times below 2**40 they stay below 2**53
LATEST_MS = 2**62  # no span ends later
RECENT_NOTICES = 10
RECENT_QUESTIONS = 100
CATALOG_VERSION, WIPE = "catalog version", "wipe"  # keys of the state
NO_WIPE = 0, (), (), ()
AS_ASKED = "id", "asked", "asked_ms", "tables_version", "cost", "warning", "overridden"  # of a question

Row = tuple[Any, ...]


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
    overridden: str | None = None  # the objection over which an operator had it admitted
    tables_version: int = 0  # the newest `TableVersion` that it sees

    @property
    def state(self) -> str:
        if not self.admitted:
            return "refused"
        if self.dropped_ms is None:
            return "running"
        return "paused" if self.paused else "dropped"


class Report(NamedTuple):
    report: int
    query_id: int
    query: str
    window_start: int
    window_end: int
    reported_at: int
    revision: int
    missing: list[int]
    causes: list[str]  # for each missing node: unreachable, hole or late
    rows: int  # that this revision adds to a listing, or all of a summary's
    total_rows: int
    after_chunk: int
    upto_chunk: int
    final: bool  # no revision will follow: it is complete, or lacks only what no log holds
    excluded: tuple[int, ...] = ()  # the missing nodes whose readings a summary leaves out
    no_reading: tuple[int, ...] = ()  # the sources that are known to have taken none in the window
    follows: int = 0  # the number of the report before it in the store, of any query
    provisional_rows: int | None = None  # of a summary's rows, those that the excluded could change
    failure: str | None = None  # why its answer could not be worked out. It then brings no rows
    follows_in_query: int = 0  # the number of the report before it under the same name

    @property
    def status(self) -> str:
        return "incomplete" if self.missing or self.failure else "complete"

    @property
    def is_summary(self) -> bool:
        return self.provisional_rows is not None

    def as_row(self) -> list[Any]:
        return with_checksum([json.dumps(each) if isinstance(each, list | tuple) else each for each in self])

    @classmethod
    def of_row(cls, row: Sequence[Any]) -> "Report":
        fields = dict(zip(cls._fields, without_checksum(row), strict=True))
        fields |= {name: json.loads(fields[name]) for name in ("missing", "causes")}
        fields |= {name: tuple(json.loads(fields[name])) for name in ("excluded", "no_reading")}
        return cls(**fields)._replace(final=bool(fields["final"]))


class Total(NamedTuple):
    """Of all the reports of one kind."""

    query: str
    status: str
    revised: bool
    reports: int
    rows: int


class TableVersion(NamedTuple):
    """A lookup table as an operator loaded it. Versions rise across all tables."""

    version: int
    name: str
    loaded_ms: int
    lookup: Lookup


class CatalogCopy(NamedTuple):
    """All or part of the queries, lookup tables and questions, in plain values, as an operator keeps them."""

    version: int = 0  # rises with every change
    tables_version: int = 0
    queries: Sequence[Row] = ()
    tables: Sequence[Row] = ()
    wiped_ms: int = 0  # when the base last came back from a wipe
    reported_ms: Sequence[tuple[int, int]] = ()  # by query id: the start of its last window before that
    paused: Sequence[int] = ()  # the ids of the queries that were paused then
    questions: Sequence[Row] = ()  # as they were asked or cancelled, with nothing that the mesh has told
    unsettled_ms: Sequence[tuple[int, Sequence[int]]] = ()  # by query id: see `Wipe`


class Wipe(NamedTuple):
    """What the base has been told of its latest. Windows go by their starts, under the id of their query."""

    ended_ms: int
    reported_ms: dict[int, int]  # the last window before it
    paused: set[int]
    unsettled_ms: dict[int, Sequence[int]]  # in order: the windows whose last word has not reached a reader


class Notice(NamedTuple):
    """Tells the operator what the store has lost, or may have."""

    at_ms: int
    text: str


def has_schema(db: sqlite3.Connection, path: Path) -> bool:
    """False for an empty file. Raises UnreadableStore."""
    sql = "SELECT user_version, (SELECT count(*) FROM sqlite_master) FROM pragma_user_version"
    try:
        version, tables = db.execute(sql).fetchone()
    except sqlite3.OperationalError:
        raise  # says nothing about what the file holds
    except sqlite3.DatabaseError as error:
        raise UnreadableStore(f"{path} is not a store: {error}") from None
    if tables and version != SCHEMA_VERSION:
        raise UnreadableStore(
            f"{path} is a store of schema version {version}, and this meshjoin reads only version "
            f"{SCHEMA_VERSION}. It has not been changed: read it with the meshjoin that wrote it"
        )
    return bool(tables)


def query_records(db: sqlite3.Connection) -> list[QueryRecord]:
    records = map(QueryRecord._make, db.execute("SELECT * FROM queries ORDER BY id"))
    return [record._replace(admitted=bool(record.admitted), paused=bool(record.paused)) for record in records]


def table_versions(db: sqlite3.Connection) -> list[TableVersion]:
    rows = db.execute("SELECT * FROM lookups ORDER BY version")
    return [
        TableVersion(version, name, at_ms, Lookup.of_json(json.loads(data)))
        for version, name, at_ms, data in rows
    ]


def catalog_copy(db: sqlite3.Connection, after_table: int) -> CatalogCopy:
    [(tables_version,)] = db.execute("SELECT coalesce(max(version), 0) FROM lookups")
    wiped_ms, reported_ms, paused, _ = _state(db, WIPE) or NO_WIPE
    return CatalogCopy(
        _state(db, CATALOG_VERSION) or 0,
        tables_version,
        [tuple(record) for record in query_records(db)],
        db.execute("SELECT * FROM lookups WHERE version > ?", [after_table]).fetchall(),
        wiped_ms,
        reported_ms,
        paused,
        [_as_asked(json.loads(record)) for (record,) in db.execute("SELECT record FROM questions")],
    )


def _as_asked(question: dict[str, Any]) -> Row:
    is_cancelled = question["state"] == "cancelled"
    record = {key: question[key] for key in AS_ASKED} | {"state": "waiting", "is_repeated": True}
    if is_cancelled:
        record |= {"state": "cancelled", "ended_ms": question["ended_ms"]}
    return question["id"], not is_cancelled, json.dumps(record), None


def recent_notices(db: sqlite3.Connection) -> list[Notice]:
    newest = db.execute("SELECT * FROM notices ORDER BY rowid DESC LIMIT ?", [RECENT_NOTICES])
    return [Notice._make(row) for row in newest][::-1]


def unpack_readings(data: bytes, width: int) -> np.ndarray:
    """A row for each reading: station index, ts, values."""
    return np.frombuffer(zlib.decompress(data), np.int64).reshape(-1, 2 + width)


class Store:
    def __init__(self, path: Path, durable: bool, now_ms: int) -> None:
        """Raises UnreadableStore, or StoreError if there is no room even to open it."""
        try:
            self._db = db = sqlite3.connect(path, isolation_level=None)
            is_new = not has_schema(db, path)
            db.execute("PRAGMA journal_mode = WAL")
            db.execute(f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}")
            if is_new:
                db.executescript(f"BEGIN; {SCHEMA} PRAGMA user_version = {SCHEMA_VERSION}; COMMIT;")
            keep_checksum(db)
        except sqlite3.OperationalError as error:
            raise StoreError(f"the base's store cannot be opened: {error}") from error
        self.refusal: str | None = None
        """While it is set, every write fails for that reason."""
        self.failure: str | None = None
        """Why the latest write failed, if it did."""
        self.first_number = now_ms * NUMBERS_PER_MS + 1
        """Every number below this may have been given out before this start, and then lost."""
        self._path, self._now_ms = path, now_ms
        self._unsaved_notices: list[Notice] = []
        [(written_ms,)] = db.execute("SELECT max(written_ms) FROM clock")
        if now_ms > (written_ms or 0):
            self.note_lost(_start_notice(now_ms, written_ms))

    def close(self) -> None:
        self._db.close()

    @contextmanager
    def transaction(self, now_ms: int | None = None) -> Iterator[None]:
        """All the writes inside it, or none. One that is inside another is part of it."""
        db = self._db
        if self.refusal:
            raise StoreError(self.refusal)
        if db.in_transaction:
            yield
            return
        try:
            with db:
                db.execute("BEGIN IMMEDIATE")
                changes = db.total_changes
                db.executemany("INSERT INTO notices VALUES (?, ?)", self._unsaved_notices)
                if now_ms is not None:
                    self._now_ms = now_ms
                    db.execute("INSERT OR REPLACE INTO clock (rowid, written_ms) VALUES (1, ?)", [now_ms])
                yield
                if db.total_changes > changes:
                    count_commit(db)
        except sqlite3.OperationalError as error:
            self.failure = f"the base's store cannot be written: {error}"
            raise StoreError(self.failure) from error
        self.failure, self._unsaved_notices = None, []

    # Numbers are read from the tables each time, so a transaction that is undone uses none up.

    @property
    def last_report(self) -> int:
        return self._highest("report", "reports")

    @property
    def last_chunk(self) -> int:
        return self._highest("chunk", "readings")

    @property
    def next_report(self) -> int:
        return max(self.last_report + 1, self.first_number)

    @property
    def next_query_id(self) -> int:
        return max(self._highest("id", "queries") + 1, self.first_number)

    def queries(self) -> list[QueryRecord]:
        return query_records(self._db)

    def put_query(self, record: QueryRecord) -> None:
        self._put("INSERT OR REPLACE INTO queries", record)

    @property
    def next_table_version(self) -> int:
        return max(self._highest("version", "lookups") + 1, self.first_number)

    def table_versions(self) -> list[TableVersion]:
        return table_versions(self._db)

    def add_table(self, table: TableVersion) -> None:
        self._put("INSERT INTO lookups", (*table[:3], json.dumps(table.lookup.as_json())))

    def raise_catalog_version(self) -> None:
        self.put_state(CATALOG_VERSION, max(self.catalog_version + 1, self.first_number))

    @property
    def catalog_version(self) -> int:
        return self.state(CATALOG_VERSION) or 0

    @property
    def wipe(self) -> Wipe:
        ended_ms, reported_ms, paused, unsettled_ms = self.state(WIPE) or NO_WIPE
        return Wipe(ended_ms, dict(reported_ms), set(paused), dict(unsettled_ms))

    def restore(self, now_ms: int, copy: CatalogCopy) -> None:
        """Takes only what is newer than its own."""
        with self.transaction(now_ms):
            if copy.version > self.catalog_version:
                self.put_state(CATALOG_VERSION, copy.version)
                for row in copy.queries:
                    self.put_query(QueryRecord._make(row))
                for row in copy.tables:
                    self._put("INSERT OR REPLACE INTO lookups", row)
                self._db.executemany(
                    "INSERT INTO questions VALUES (?, ?, ?, ?) ON CONFLICT (id) DO UPDATE "
                    "SET unfinished = excluded.unfinished, record = excluded.record WHERE unfinished",
                    copy.questions,
                )
            if copy.wiped_ms > self.wipe.ended_ms:
                self.put_state(WIPE, (copy.wiped_ms, copy.reported_ms, copy.paused, copy.unsettled_ms))

    def add_report(self, report: Report, answer: bytes | None = None) -> None:
        with self.transaction():
            self._put("INSERT INTO reports", report.as_row())
            if answer:
                self._put("INSERT INTO answers", (report.report, answer))
            self._db.execute(
                "INSERT INTO totals VALUES (?, ?, ?, 1, ?) ON CONFLICT (query, status, revised) "
                "DO UPDATE SET reports = reports + 1, rows = rows + excluded.rows",
                [report.query, report.status, report.revision > 0, report.rows],
            )

    def answer(self, report: int) -> bytes | None:
        [data] = self._db.execute("SELECT data FROM answers WHERE report = ?", [report]).fetchone() or [None]
        return data

    def last_report_of(self, query: str) -> int:
        sql = "SELECT max(report) FROM reports WHERE query = ?"
        return self._db.execute(sql, [query]).fetchone()[0] or 0

    def last_window_start(self, query_id: int) -> int | None:
        return self._db.execute(
            "SELECT max(window_start) FROM reports WHERE query_id = ?", [query_id]
        ).fetchone()[0]

    def last_reported_ms(self) -> int:
        row = self._db.execute("SELECT reported_at FROM reports ORDER BY report DESC LIMIT 1").fetchone()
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
        return self._reports(sql, [since_ms])

    def open_reports_starting(self, from_ms: int, until_ms: int) -> list[Report]:
        """The same, of the windows that start in this span, however long ago."""
        latest = (
            "SELECT max(report) FROM reports WHERE query_id IN (SELECT id FROM queries) "
            "AND window_start >= ? AND window_start < ? GROUP BY query_id, window_start"
        )
        sql = f"SELECT * FROM reports WHERE report IN ({latest}) AND NOT final ORDER BY window_start, report"
        return self._reports(sql, [from_ms, until_ms])

    def add_readings(self, rows: np.ndarray) -> None:
        number, data = max(self.last_chunk + 1, self.first_number), zlib.compress(rows.tobytes(), ZLIB_LEVEL)
        self._put("INSERT INTO readings", (number, int(rows[:, 1].min()), int(rows[:, 1].max()), data))

    def readings_since(self, since_ms: int, width: int, until_ms: int = LATEST_MS) -> Iterator[np.ndarray]:
        """Whole chunks, so some of the readings may lie outside the span."""
        sql = "SELECT data FROM readings WHERE last_ms >= ? AND first_ms < ?"
        for (data,) in self._db.execute(sql, [since_ms, until_ms]):
            yield unpack_readings(data, width)

    def add_evidence(self, records: Sequence[tuple[int, bytes]], floor_ms: int, first_ms: int = 0) -> None:
        """Each is kept until the time that stands beside it falls below a floor."""
        with self.transaction():
            self._db.executemany(
                "INSERT INTO evidence VALUES (?, ?, ?)", [(first_ms, *each) for each in records]
            )
            self._db.execute("DELETE FROM evidence WHERE last_ms < ?", [floor_ms])

    def evidence_since(self, since_ms: int, until_ms: int = LATEST_MS) -> Iterator[bytes]:
        """In the order in which it was added."""
        sql = "SELECT data FROM evidence WHERE last_ms >= ? AND first_ms < ? ORDER BY +rowid"  # by the index
        return (data for (data,) in self._db.execute(sql, [since_ms, until_ms]))

    def add_batches(self, first_ms: int, last_ms: int, data: bytes) -> None:
        """See `results.batches`."""
        self._put("INSERT INTO batches", (first_ms, last_ms, data))

    # Questions about the past, and what the nodes' logs have told them

    @property
    def next_question_id(self) -> int:
        return max(self._highest("id", "questions") + 1, self.first_number)

    def put_question(self, number: int, unfinished: bool, record: object, answer: bytes | None) -> None:
        with self.transaction():
            self._put("INSERT OR REPLACE INTO questions", (number, unfinished, json.dumps(record), answer))
            self.raise_catalog_version()

    def question(self, number: int) -> Any:
        row = self._db.execute("SELECT record FROM questions WHERE id = ?", [number]).fetchone()
        return row and json.loads(row[0])

    def questions(self, unfinished: bool) -> list[Any]:
        """All the unfinished ones, or the most recent others. Oldest first."""
        sql = "SELECT record FROM questions WHERE unfinished = ? ORDER BY id DESC LIMIT ?"
        newest = self._db.execute(sql, [unfinished, -1 if unfinished else RECENT_QUESTIONS])
        return [json.loads(record) for (record,) in newest][::-1]

    def add_recalled(self, first_ms: int, last_ms: int, rows: np.ndarray, evidence: bytes) -> None:
        """Kept for good, but outside the chunks that reports are made from."""
        self._put(
            "INSERT INTO recalled", (first_ms, last_ms, zlib.compress(rows.tobytes(), ZLIB_LEVEL), evidence)
        )

    def recalled_evidence(self, start_ms: int, end_ms: int) -> Iterator[bytes]:
        sql = "SELECT evidence FROM recalled WHERE last_ms >= ? AND first_ms < ?"
        return (data for (data,) in self._db.execute(sql, [start_ms, end_ms]))

    def readings_between(self, start_ms: int, end_ms: int, width: int) -> Iterator[np.ndarray]:
        """Live and recalled. Whole chunks, so some of the readings may lie outside the span."""
        where = "WHERE last_ms >= ?1 AND first_ms < ?2"
        sql = f"SELECT data FROM readings {where} UNION ALL SELECT readings FROM recalled {where}"
        return (unpack_readings(data, width) for (data,) in self._db.execute(sql, [start_ms, end_ms]))

    def put_state(self, key: str, state: object) -> None:
        """Bytes, or whatever JSON can hold."""
        data = state if isinstance(state, bytes) else json.dumps(state)
        self._put("INSERT OR REPLACE INTO state", (key, data))

    def state(self, key: str) -> Any:
        return _state(self._db, key)

    def note_lost(self, text: str) -> None:
        """Leaves the operator a notice, once. It never fails: without room, it waits for the next write."""
        assert not self._db.in_transaction, "a notice must not be undone with something else"
        if all(notice.text != text for notice in self.notices()):
            self._unsaved_notices.append(Notice(self._now_ms, text))
            with suppress(StoreError), self.transaction():
                pass

    def notices(self) -> list[Notice]:
        """The most recent, oldest first."""
        return (recent_notices(self._db) + self._unsaved_notices)[-RECENT_NOTICES:]

    def _reports(self, sql: str, parameters: Sequence[int]) -> list[Report]:
        with damage_explained(self._path):
            return [Report.of_row(row) for row in self._db.execute(sql, parameters)]

    def _put(self, insert: str, row: Sequence[object]) -> None:
        with self.transaction():
            self._db.execute(f"{insert} VALUES ({', '.join('?' * len(row))})", row)

    def _highest(self, column: str, table: str) -> int:
        return self._db.execute(f"SELECT coalesce(max({column}), 0) FROM {table}").fetchone()[0]


def _state(db: sqlite3.Connection, key: str) -> Any:
    [data] = db.execute("SELECT data FROM state WHERE key = ?", [key]).fetchone() or [None]
    return json.loads(data) if isinstance(data, str) else data


def _start_notice(now_ms: int, written_ms: int | None) -> str:
    """A restored backup looks just like a long outage, so this says only what is true of both."""
    if written_ms is None:
        return (
            f"the base started at {now_ms // 1000:,} s with no queries or reports in its store. "
            "If it has run before, its reports are lost. Its lookup tables, queries and "
            "questions about the past are put back from the run folder"
        )
    return (
        f"the base started at {now_ms // 1000:,} s, and its store holds no report or change of query after "
        f"{written_ms // 1000:,} s. If the store was restored from a backup, those of the "
        f"{now_ms // 1000 - written_ms // 1000:,} s between are lost: those windows are reported again, and "
        "lookup tables, queries and questions about the past are put back from the run folder"
    )
