"""The base's durable state, in SQLite.

Nothing is confirmed to an operator, published or sent to the mesh before it is committed here, so
the base may be killed at any moment. A write either commits or raises `StoreError` and changes nothing.
Readings are stored in numbered chunks, and a report names the chunks that it was made from. Its rows are
either stored with it or made again from those chunks: see `results.answers`.

The file may have been emptied, or replaced by an old backup, and nothing in it can show that. So each
start of the base takes its numbers for reports, queries and chunks from the clock, above any that an
earlier start can have given out, and leaves a notice of the span that the store knows nothing about.

Reports and readings are kept for good, so a restart may read only their index whole.
"""

import json
import sqlite3
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from meshjoin.query.sql.statement import MAX_WINDOW_MS
from meshjoin.store.errors import StoreError, UncertainCommit
from meshjoin.store.file import (
    begin_checksums,
    begin_log,
    commits_in,
    connect,
    count_commit,
    damage_explained,
    keep_checksum,
    require_whole,
    write_over_failed_commit,
)
from meshjoin.store.migrations import OLDEST_VERSION, SCHEMA_VERSION, migrate
from meshjoin.store.renumbering import renumber
from meshjoin.store.tables import (
    CATALOG_VERSION,
    LEG,
    MESH,
    NO_WIPE,
    RECENT_NOTICES,
    SCHEMA,
    WIPE,
    CatalogCopy,
    Notice,
    QueryRecord,
    Report,
    TableVersion,
    Wipe,
    has_schema,
    last_words,
    mark_of,
    query_records,
    recent_notices,
    state_of,
    table_versions,
    unpack_readings,
)

ZLIB_LEVEL = 1  # the quickest already leaves only a quarter
NUMBERS_PER_MS = 1_000  # more than a base can give out, and with times below 2**40 they stay below 2**53
LATEST_MS = 2**62  # no span ends later
RECENT_QUESTIONS = 100
AFTER_THE_LAST_FRAME = (
    "SQLITE_IOERR_FSYNC",
    "SQLITE_IOERR_SHMSIZE",
    "SQLITE_IOERR_SHMMAP",
)  # a commit can fail so


class Store:
    def __init__(
        self,
        path: Path,
        durable: bool,
        now_ms: int,
        key: bytes = b"",
        given_out: int = 0,
        leg: int = 0,
        on_open: Callable[[], None] = lambda: None,
    ) -> None:
        """Raises UnreadableStore, StoreInUse, or StoreError if there is no room even to open it.

        A new store is marked as that of the mesh which has this key. `given_out` is the highest number
        that may have been used although the mesh's clock does not show it, since that has been set back.
        `leg` names the part of the run since it was last resumed, and goes in with the first commit.
        `on_open` is called before that."""
        try:
            self._db = db = connect(path, isolation_level=None)
            is_new = not has_schema(db, path, OLDEST_VERSION)
            if db.execute("PRAGMA journal_mode").fetchone() != ("wal",):
                begin_log(db)
            db.execute(f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}")
            if is_new:
                db.executescript(f"BEGIN; {SCHEMA} PRAGMA user_version = {SCHEMA_VERSION};")
                begin_checksums(db)
            else:
                with damage_explained(path):
                    migrate(db)
            keep_checksum(db)
            if is_new:
                db.execute("INSERT INTO state VALUES (?, ?)", [MESH, mark_of(key)])
                db.execute("COMMIT")
            with damage_explained(path):
                require_whole(db, "state")
            self._commits = commits_in(db)
        except sqlite3.OperationalError as error:
            raise StoreError(f"the base's store cannot be opened: {error}") from error
        on_open()
        self.refusal: str | None = None
        """While it is set, every write fails for that reason."""
        self.failure: str | None = None
        """Why the latest write failed, if it did."""
        self.first_number = max(now_ms * NUMBERS_PER_MS, given_out) + 1
        """Every number below this may have been given out before this start, and then lost."""
        self._path, self._now_ms = path, now_ms
        self._unsaved_notices: list[Notice] = []
        self._unsaved_leg = leg
        [(written_ms,)] = db.execute("SELECT max(written_ms) FROM clock")
        if now_ms > (written_ms or 0):
            self.note_lost(_start_notice(now_ms, written_ms))

    def close(self) -> None:
        self._db.close()

    @property
    def is_rewritten(self) -> bool:
        """By another program, as when SQLite restores a backup into it. A commit on top would hide that."""
        with suppress(sqlite3.OperationalError), damage_explained(self._path):
            return commits_in(self._db) != self._commits
        return False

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
                changes, commits = db.total_changes, commits_in(db)
                if commits != self._commits:
                    raise StoreError("the base's store has been written over by another program")
                db.executemany("INSERT INTO notices VALUES (?, ?)", self._unsaved_notices)
                if self._unsaved_leg:
                    self.put_state(LEG, self._unsaved_leg)
                if now_ms is not None:
                    self._now_ms = now_ms
                    db.execute("INSERT OR REPLACE INTO clock (rowid, written_ms) VALUES (1, ?)", [now_ms])
                yield
                if db.total_changes > changes:
                    commits = count_commit(db)
        except sqlite3.OperationalError as error:
            self.failure = f"the base's store cannot be written: {error}"
            if error.sqlite_errorname in AFTER_THE_LAST_FRAME:
                is_ruled_out = write_over_failed_commit(db, self._path)
                with suppress(sqlite3.OperationalError):
                    self._commits = commits_in(db)
                if not is_ruled_out:
                    raise UncertainCommit(self.failure) from error
            raise StoreError(self.failure) from error
        self._commits = commits
        self.failure, self._unsaved_notices, self._unsaved_leg = None, [], 0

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
        with damage_explained(self._path):
            return query_records(self._db)

    def put_query(self, record: QueryRecord) -> None:
        self._put("INSERT OR REPLACE INTO queries", record)

    @property
    def next_table_version(self) -> int:
        return max(self._highest("version", "lookups") + 1, self.first_number)

    def table_versions(self) -> list[TableVersion]:
        with damage_explained(self._path):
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
        ended_ms, reported_ms, outliving, unsettled_ms = self.state(WIPE) or NO_WIPE
        return Wipe(ended_ms, dict(reported_ms), set(outliving), dict(unsettled_ms))

    def restore(self, now_ms: int | None, copy: CatalogCopy) -> None:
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
                self.put_state(WIPE, (copy.wiped_ms, copy.reported_ms, copy.outliving, copy.unsettled_ms))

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
            self._db.execute(
                "INSERT INTO newest VALUES (?, ?, ?, ?) ON CONFLICT (query_id) DO UPDATE "
                "SET report = excluded.report, window_start = max(window_start, excluded.window_start)",
                [report.query_id, report.query, report.report, report.window_start],
            )

    def publish_again(self, after: int) -> None:
        with damage_explained(self._path), self.transaction():
            renumber(self._db, after, self.next_report)

    def answer(self, report: int) -> bytes | None:
        [data] = self._db.execute("SELECT data FROM answers WHERE report = ?", [report]).fetchone() or [None]
        return data

    def last_report_of(self, query: str) -> int:
        """Not by an index of the reports, in which damage could hide the last one."""
        return max(self._checked("SELECT report FROM newest WHERE query = ?", [query], "newest"), default=0)

    def last_window_start(self, query_id: int) -> int | None:
        sql = "SELECT window_start FROM newest WHERE query_id = ?"
        return max(self._checked(sql, [query_id], "newest"), default=None)

    def last_reported_ms(self) -> int:
        row = self._db.execute("SELECT reported_at FROM reports ORDER BY report DESC LIMIT 1").fetchone()
        return row[0] if row else 0

    def open_reports(self, since_ms: int) -> list[Report]:
        """The latest revision of each recent window, where more may follow."""
        with damage_explained(self._path):
            recent = last_words(self._db, since_ms)  # no window is reported before it ends
            return [each.parsed() for each in recent if each.window_end >= since_ms and not each.final][::-1]

    def open_reports_starting(self, from_ms: int, until_ms: int) -> list[Report]:
        """The same, of the windows that start in this span, however long ago.

        To check all later reports would take minutes. But one whose start is damaged has another length than
        its query's last, or is that last. So those are checked too."""
        length, last = "query_id, window_end - window_start", "report IN (SELECT report FROM newest)"
        is_odd = f"({length}) IN (SELECT {length} FROM reports WHERE {last}) IS NOT TRUE"
        among = f"window_start >= ?1 AND window_start < ?2 OR window_end <= ?3 AND ({last} OR {is_odd})"
        ids = {record.id for record in self.queries()}
        with damage_explained(self._path):
            found = [
                each.parsed()
                for each in last_words(self._db, from_ms, among, [until_ms, until_ms + MAX_WINDOW_MS])
                if from_ms <= each.window_start < until_ms and each.query_id in ids and not each.final
            ]
        return sorted(found, key=lambda report: (report.window_start, report.report))

    def add_readings(self, rows: np.ndarray) -> None:
        number, data = max(self.last_chunk + 1, self.first_number), zlib.compress(rows.tobytes(), ZLIB_LEVEL)
        self._put("INSERT INTO readings", (number, int(rows[:, 1].min()), int(rows[:, 1].max()), data))

    def readings_since(self, since_ms: int, width: int, until_ms: int = LATEST_MS) -> Iterator[np.ndarray]:
        """Whole chunks, so some of the readings may lie outside the span."""
        sql = "SELECT data FROM readings WHERE last_ms >= ? AND first_ms < ?"
        return self._chunks(self._checked(sql, [since_ms, until_ms], "readings_by_time"), width)

    def add_evidence(self, records: Sequence[tuple[int, bytes]], floor_ms: int, first_ms: int = 0) -> None:
        """Each is kept until the time that stands beside it falls below a floor."""
        with self.transaction():
            self._db.executemany(
                "INSERT INTO evidence VALUES (NULL, ?, ?, ?)", [(first_ms, *each) for each in records]
            )
            self._db.execute("DELETE FROM evidence WHERE last_ms < ?", [floor_ms])

    def evidence_since(self, since_ms: int, until_ms: int = LATEST_MS) -> Iterator[bytes]:
        """In the order in which it was added."""
        sql = "SELECT data FROM evidence WHERE last_ms >= ? AND first_ms < ? ORDER BY +rowid"  # by the index
        return self._checked(sql, [since_ms, until_ms], "evidence_by_time")

    def oldest_evidence_ms(self) -> int:
        """The earliest of the times that stand beside the records."""
        return self._db.execute("SELECT coalesce(min(last_ms), ?) FROM evidence", [LATEST_MS]).fetchone()[0]

    def evidence_before(self, floor_ms: int) -> Iterator[bytes]:
        """What that floor would let go."""
        return self._checked("SELECT data FROM evidence WHERE last_ms < ?", [floor_ms], "evidence_by_time")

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
        records = self._checked("SELECT record FROM questions WHERE id = ?", [number], "question_records")
        return next(map(json.loads, list(records)), None)

    def questions(self, unfinished: bool) -> list[Any]:
        """All the unfinished ones, or the most recent others. Oldest first."""
        sql = "SELECT record FROM questions WHERE unfinished = ? ORDER BY id DESC LIMIT ?"
        newest = self._checked(sql, [unfinished, -1 if unfinished else RECENT_QUESTIONS], "question_records")
        return [json.loads(record) for record in newest][::-1]

    def add_recalled(self, first_ms: int, last_ms: int, rows: np.ndarray, evidence: bytes) -> None:
        """Kept for good, but outside the chunks that reports are made from."""
        self._put(
            "INSERT INTO recalled",
            (None, first_ms, last_ms, zlib.compress(rows.tobytes(), ZLIB_LEVEL), evidence),
        )

    def recalled_evidence(self, start_ms: int, end_ms: int) -> Iterator[bytes]:
        sql = "SELECT evidence FROM recalled WHERE last_ms >= ? AND first_ms < ?"
        return self._checked(sql, [start_ms, end_ms], "recalled_by_time")

    def readings_between(self, start_ms: int, end_ms: int, width: int) -> Iterator[np.ndarray]:
        """Live and recalled. Whole chunks, so some of the readings may lie outside the span."""
        where = "WHERE last_ms >= ?1 AND first_ms < ?2"
        sql = f"SELECT data FROM readings {where} UNION ALL SELECT readings FROM recalled {where}"
        return self._chunks(
            self._checked(sql, [start_ms, end_ms], "readings_by_time", "recalled_by_time"), width
        )

    def put_state(self, key: str, state: object) -> None:
        """Bytes, or whatever JSON can hold."""
        data = state if isinstance(state, bytes) else json.dumps(state)
        self._put("INSERT OR REPLACE INTO state", (key, data))

    def state(self, key: str) -> Any:
        return state_of(self._db, key)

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

    def _checked(self, sql: str, parameters: Sequence[object], *parts: str) -> Iterator[Any]:
        """A query's one column, unless those parts of the store are damaged."""
        with damage_explained(self._path):
            require_whole(self._db, *parts)
            yield from (value for (value,) in self._db.execute(sql, parameters))

    def _chunks(self, packed: Iterator[bytes], width: int) -> Iterator[np.ndarray]:
        with damage_explained(self._path):
            yield from (unpack_readings(data, width) for data in packed)

    def _put(self, insert: str, row: Sequence[object]) -> None:
        with self.transaction():
            self._db.execute(f"{insert} VALUES ({', '.join('?' * len(row))})", row)

    def _highest(self, column: str, table: str) -> int:
        return self._db.execute(f"SELECT coalesce(max({column}), 0) FROM {table}").fetchone()[0]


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
