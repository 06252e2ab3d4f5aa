"""The base's durable state, in SQLite.

Nothing is confirmed to an operator, published or sent to the mesh before it is committed here and to the
commit log, so the base may be killed at any moment, and either copy may be lost: see `copies`.
A write either commits or raises `StoreError` and changes nothing.
Readings are stored in numbered chunks, and a report names the chunks that it was made from. Its rows are
either stored with it or made again from those chunks: see `results.answers`.

Both copies may have been emptied, or replaced by an old backup, and nothing in them can show that. So each
start of the base takes its numbers for reports, queries and chunks from the clock, above any that an
earlier start can have given out, and leaves a notice of the span that the store knows nothing about.
Whoever finds out that there was a loss begins an epoch: see `epochs`.

Reports and readings are kept for years (see `retention`), so a restart may read only their index whole.
"""

import json
import sqlite3
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

import numpy as np

from meshjoin.deployment import DAY_MS
from meshjoin.store.copies import Copies
from meshjoin.store.entries import Position
from meshjoin.store.epochs import EPOCHS, Epoch, epochs_of
from meshjoin.store.errors import StoreError
from meshjoin.store.file import require_whole
from meshjoin.store.lookups import TableVersion, table_versions
from meshjoin.store.patches import Original
from meshjoin.store.start_notice import TimeOf, start_notice
from meshjoin.store.tables import (
    ALARM_RULES,
    CATALOG_VERSION,
    FIRST_WIDTH,
    LEG,
    RECENT_NOTICES,
    WIPE,
    CatalogCopy,
    Floor,
    Notice,
    QueryRecord,
    Report,
    Wipe,
    floor_of,
    last_words,
    open_reports_starting,
    pack_readings,
    query_records,
    recent_notices,
    reports_back_from,
    state_of,
    unpack_readings,
    wipe_of,
)

ZLIB_LEVEL = 1  # the quickest already leaves only a quarter
NUMBERS_PER_MS = 1_000  # more than a base can give out, and with times below 2**40 they stay below 2**53
LATEST_MS = 2**62  # no span ends later
RECENT_QUESTIONS = 100
LONG_STATE_BYTES = 16_384

P = ParamSpec("P")
T = TypeVar("T")


def _reads(method: Callable[Concatenate["Store", P], T]) -> Callable[Concatenate["Store", P], T]:
    """Decorates a method that reads: if the store proves lost, it is rebuilt, and the method is called
    again."""

    @wraps(method)
    def repairing(store: "Store", /, *args: P.args, **options: P.kwargs) -> T:
        return store._copies.read_here(lambda: method(store, *args, **options))

    return repairing


class Store:
    def __init__(
        self,
        path: Path,
        durable: bool,
        now_ms: int,
        key: bytes = b"",
        given_out: int = 0,
        leg: int = 0,
        time_of: TimeOf = lambda _: None,
        is_whole: bool = False,  # its host has proved that it lacks nothing, as a shared log also does
    ) -> None:
        """Raises UnreadableStore, StoreInUse, or StoreError if there is no room even to open it.

        A new store is marked as that of the mesh which has this key. `given_out` is the highest number
        that may have been used although the mesh's clock does not show it, since that has been set back.
        `leg` names the part of the run since it was last resumed, and goes in with the first commit.
        `time_of` gives the date of a mesh's time, for notices, if it has a calendar."""
        followed = Copies.of(path)  # whoever follows a shared log keeps the store open
        self._copies = followed if followed and followed.shared else Copies(path, key, durable)
        self.refusal: str | None = None
        """While it is set, every write fails for that reason."""
        self.first_number = max(now_ms * NUMBERS_PER_MS, given_out) + 1
        """Every number below this may have been given out before this start, and then lost."""
        self._kept, self._epoch_number = self.last_report, self.epoch.number
        self._found_epoch = self._epoch_number
        self._path, self._now_ms, self._unsaved_leg = path, now_ms, leg
        self._unsaved_notices: list[Notice] = []
        self._long_states: dict[str, str] = {}  # by key
        if now_ms > (written_ms := self.written_ms) and not (is_whole or self._copies.shared):
            self.note_lost(start_notice(now_ms, written_ms or None, time_of))

    def close(self) -> None:
        if not self._copies.shared:
            self._copies.close()

    @property
    def position(self) -> Position:
        return self._copies.position

    @property
    def failure(self) -> str | None:
        """Why the latest write failed, if it did."""
        return self._copies.failure

    def scrub(self) -> None:
        """Reads both copies whole now, and rebuilds one that is damaged."""
        self._copies.scrub()

    @contextmanager
    def transaction(self, now_ms: int | None = None) -> Iterator[None]:
        """All the writes inside it, or none. One that is inside another is part of it."""
        if self.refusal:
            raise StoreError(self.refusal)
        if self._copies.in_transaction:
            yield
            return
        self._now_ms = self._now_ms if now_ms is None else now_ms
        with self._copies.transaction(self._now_ms):
            for notice in self._pending_notices():
                self._put("INSERT INTO notices", notice)
            saved = len(self._unsaved_notices)
            if self._unsaved_leg:
                self.put_state(LEG, self._unsaved_leg)
            if now_ms is not None:
                self._write("INSERT OR REPLACE INTO clock (rowid, written_ms) VALUES (1, ?)", [now_ms])
            yield
        self._unsaved_notices, self._unsaved_leg = self._unsaved_notices[saved:], 0

    # Numbers are read from the tables each time, so a transaction that is undone uses none up.

    @property
    def written_ms(self) -> int:
        """The latest time that it has seen, or 0."""
        return self._highest("written_ms", "clock")

    @property
    def last_report(self) -> int:
        return self._highest("report", "reports")

    @property
    def last_chunk(self) -> int:
        return self._highest("chunk", "readings")

    @property
    def next_report(self) -> int:
        return max(self.last_report + 1, self._epoch_number + 1, self.first_number)

    @property
    def epoch(self) -> Epoch:
        return (self.read(epochs_of) or [Epoch()])[-1]

    def begin_epoch(self, now_ms: int, floor_ms: int = 0, begun_again: Sequence[int] = ()) -> None:
        """This start is on a store that has lost reports. Windows resume where it ended, or after `floor_ms`
        if it is empty. A second call tells the readers again only if there is news. Raises StoreError."""
        epochs, last = self.read(epochs_of), self.epoch
        epoch = Epoch(self.next_report, now_ms, self.last_report, self._kept, max(floor_ms, last.floor_ms))
        epoch = epoch._replace(begun_again=(*last.begun_again, *begun_again))
        is_news = begun_again or (last.follows, last.floor_ms) != (epoch.follows, epoch.floor_ms)
        if is_news or last.number == self._found_epoch:
            self.put_state(EPOCHS, [*epochs, epoch])
            self._epoch_number = epoch.number

    def skip_to(self, number: int) -> None:
        """Every number up to that one may have been given out. Raises StoreError."""
        self.first_number = max(self.first_number, number + 1)
        self.raise_catalog_version()  # by which the next start knows

    def given_out_by(self, now_ms: int) -> int:
        """At most, by any copy that went on from this one, even if a wrong clock put its numbers ahead."""
        columns = ("report", "reports"), ("chunk", "readings"), ("event", "alarm_events"), ("line", "audit")
        highest = max(self.catalog_version, self._epoch_number, *(self._highest(*each) for each in columns))
        return highest + max(now_ms - self.written_ms, 0) * NUMBERS_PER_MS

    @property
    def next_query_id(self) -> int:
        return max(self._highest("id", "queries") + 1, self.first_number)

    @_reads
    def queries(self) -> list[QueryRecord]:
        return query_records(self._db)

    def put_query(self, record: QueryRecord) -> None:
        self._put("INSERT OR REPLACE INTO queries", record)

    @property
    def next_table_version(self) -> int:
        return max(self._highest("version", "lookups") + 1, self.first_number)

    @_reads
    def table_versions(self, upto: int | None = None) -> list[TableVersion]:
        """Those in force, now or as of that one."""
        return table_versions(self._db, upto)

    def add_table(self, table: TableVersion) -> None:
        self._put("INSERT INTO lookups", (*table[:3], json.dumps(table.lookup.as_json())))

    def raise_catalog_version(self) -> None:
        self.put_state(CATALOG_VERSION, max(self.catalog_version + 1, self.first_number))

    @property
    def catalog_version(self) -> int:
        return self.state(CATALOG_VERSION) or 0

    @property
    def floor(self) -> Floor:
        return self.read(floor_of)

    @property
    def wipe(self) -> Wipe:
        return self.read(wipe_of)

    def restore(self, now_ms: int | None, copy: CatalogCopy) -> None:
        """Takes only what is newer than its own."""
        with self.transaction(now_ms):
            if copy.version > self.catalog_version:
                self.put_state(CATALOG_VERSION, copy.version)
                self.put_state(ALARM_RULES, copy.alarm_rules)
                for row in copy.queries:
                    self.put_query(QueryRecord._make(row))
                for row in copy.tables:
                    self._put("INSERT OR REPLACE INTO lookups", row)
                for row in copy.questions:
                    self._write(
                        "INSERT INTO questions VALUES (?, ?, ?, ?) ON CONFLICT (id) DO UPDATE "
                        "SET unfinished = excluded.unfinished, record = excluded.record WHERE unfinished",
                        row,
                    )
            if copy.wipe.is_later_than(self.wipe):
                self.put_state(WIPE, copy.wipe.as_state())

    def add_report(self, report: Report, answer: bytes | None = None) -> None:
        with self.transaction():
            self._put("INSERT INTO reports", report.as_row())
            if answer:
                self._put("INSERT INTO answers", (report.report, answer))
            self._write(
                "INSERT INTO totals VALUES (?, ?, ?, 1, ?) ON CONFLICT (query, status, revised) "
                "DO UPDATE SET reports = reports + 1, rows = rows + excluded.rows",
                [report.query, report.status, report.revision > 0, report.rows],
            )
            self._write(
                "INSERT INTO newest VALUES (?, ?, ?, ?) ON CONFLICT (query_id) DO UPDATE "
                "SET report = excluded.report, window_start = max(window_start, excluded.window_start)",
                [report.query_id, report.query, report.report, report.window_start],
            )

    @_reads
    def answer(self, report: int) -> bytes | None:
        [data] = self._db.execute("SELECT data FROM answers WHERE report = ?", [report]).fetchone() or [None]
        return data

    def last_reports(self) -> dict[str, int]:
        """By each query's name in small letters. Not from an index, in which damage could hide one."""
        sql = "SELECT json_array(query, report) FROM newest ORDER BY report"
        return {
            query.lower(): report for query, report in self._checked(sql, [], "newest", decode=json.loads)
        }

    def last_window_start(self, query_id: int) -> int | None:
        sql = "SELECT window_start FROM newest WHERE query_id = ?"
        return max(self._checked(sql, [query_id], "newest"), default=None)

    @_reads
    def last_reported_ms(self) -> int:
        row = self._db.execute("SELECT reported_at FROM reports ORDER BY report DESC LIMIT 1").fetchone()
        return row[0] if row else 0

    @_reads
    def open_reports(self, since_ms: int) -> list[Report]:
        """The latest revision of each recent window, where more may follow."""
        since_ms = max(since_ms, floor_of(self._db).windows_ms)
        recent = last_words(self._db, since_ms)  # no window is reported before it ends
        return [each.parsed() for each in recent if each.window_end >= since_ms and not each.final][::-1]

    def newest_report(self) -> int:
        """By the table `newest`, in which no damage can hide it."""
        return max(self._checked("SELECT report FROM newest", [], "newest"), default=0)

    @_reads
    def reports_back_from(self, number: int, limit: int) -> list[Report]:
        return reports_back_from(self._db, number, limit)

    @_reads
    def open_reports_starting(self, from_ms: int, until_ms: int) -> list[Report]:
        return open_reports_starting(self._db, from_ms, until_ms)

    @_reads
    def first_kept_start_ms(self) -> int:
        """A window that starts earlier has ended below the floor."""
        lengths = "SELECT coalesce(max(window_end - window_start), 0) FROM reports"
        [(longest_ms,)] = self._db.execute(f"{lengths} WHERE report IN (SELECT report FROM newest)")
        clock_change_ms = min(longest_ms, DAY_MS)
        return floor_of(self._db).windows_ms - longest_ms - clock_change_ms

    def add_readings(self, rows: np.ndarray) -> None:
        number, data = max(self.last_chunk + 1, self.first_number), self._packed(rows)
        self._put("INSERT INTO readings", (number, int(rows[:, 1].min()), int(rows[:, 1].max()), data))

    def readings_since(self, since_ms: int, width: int, until_ms: int = LATEST_MS) -> Iterator[np.ndarray]:
        """Whole chunks, so some of the readings may lie outside the span."""
        sql = "SELECT data FROM readings WHERE last_ms >= ? AND first_ms < ?"
        return self._chunks(width, sql, [since_ms, until_ms], "readings_by_time")

    def add_evidence(self, records: Sequence[tuple[int, bytes]], floor_ms: int, first_ms: int = 0) -> None:
        """Each is kept until the time that stands beside it falls below a floor."""
        with self.transaction():
            for record in records:
                self._put("INSERT INTO evidence", (None, first_ms, *record))
            self._write("DELETE FROM evidence WHERE last_ms < ?", [floor_ms])

    def evidence_since(self, since_ms: int, until_ms: int = LATEST_MS) -> Iterator[bytes]:
        """In the order in which it was added."""
        sql = "SELECT data FROM evidence WHERE last_ms >= ? AND first_ms < ? ORDER BY +rowid"  # by the index
        return self._checked(sql, [since_ms, until_ms], "evidence_by_time")

    @_reads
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
        """Kept like readings, but outside the chunks that reports are made from."""
        self._put(
            "INSERT INTO recalled",
            (None, first_ms, last_ms, self._packed(rows), evidence),
        )

    def recalled_evidence(self, start_ms: int, end_ms: int) -> Iterator[bytes]:
        sql = "SELECT evidence FROM recalled WHERE last_ms >= ? AND first_ms < ?"
        return self._checked(sql, [start_ms, end_ms], "recalled_by_time")

    def readings_between(self, start_ms: int, end_ms: int, width: int) -> Iterator[np.ndarray]:
        """Live and recalled. Whole chunks, so some of the readings may lie outside the span."""
        where = "WHERE last_ms >= ?1 AND first_ms < ?2"
        sql = f"SELECT data FROM readings {where} UNION ALL SELECT readings FROM recalled {where}"
        return self._chunks(width, sql, [start_ms, end_ms], "readings_by_time", "recalled_by_time")

    def recalled_readings(self, start_ms: int, end_ms: int, width: int) -> Iterator[np.ndarray]:
        """Those that questions have fetched, in whole chunks."""
        sql = "SELECT readings FROM recalled WHERE last_ms >= ? AND first_ms < ?"
        return self._chunks(width, sql, [start_ms, end_ms], "recalled_by_time")

    def add_audit(self, now_ms: int, record: str) -> None:
        self._put(
            "INSERT INTO audit", (max(self._highest("line", "audit") + 1, self.first_number), now_ms, record)
        )

    def put_state(self, key: str, state: object) -> None:
        """Bytes, or whatever JSON can hold. Of a long text, only the changes go into the commit log.

        They are against what was last put, and not what is read, which may be damaged."""
        data = state if isinstance(state, bytes) else json.dumps(state)
        last = self._long_states.pop(key, None)
        is_stored = "SELECT 1 FROM state WHERE key = ? AND data = ?"
        with self.transaction():
            if not (
                last
                and isinstance(data, str)
                and self.read(lambda db: db.execute(is_stored, [key, last]).fetchall())
            ):
                self._put("INSERT OR REPLACE INTO state", (key, data))
            elif data != last:
                patch = Original(last.encode()).patch_for(data.encode())
                self._write("UPDATE state SET data = patched(data, ?) WHERE key = ?", [patch, key])
        if isinstance(data, str) and len(data) >= LONG_STATE_BYTES:
            self._long_states[key] = data

    @_reads
    def state(self, key: str) -> Any:
        return state_of(self._db, key)

    @_reads
    def read(self, read: Callable[[sqlite3.Connection], T]) -> T:
        """For the tables whose SQL is elsewhere, as the alarms' is. It may be called again."""
        return read(self._db)

    def write(self, sql: str, parameters: Sequence[object]) -> None:
        """Runs a statement whose SQL is elsewhere. Replayed on the same rows, it must do the same."""
        self._write(sql, parameters)

    def note_lost(self, text: str) -> None:
        """Leaves the operator a notice, once. It never fails: without room, it waits for the next write."""
        assert not self._copies.in_transaction, "a notice must not be undone with something else"
        if all(notice.text != text for notice in self.notices()):
            self._unsaved_notices.append(Notice(self._now_ms, text))
            with suppress(StoreError), self.transaction():
                pass

    def add_notice(self, text: str) -> None:
        """Leaves the operator a notice, as part of the transaction that it tells of."""
        self._put("INSERT INTO notices", Notice(self._now_ms, text))

    @_reads
    def first_undated_notice(self) -> int:
        """Its row, or that of the next. A store that is opened at time 0 cannot date them."""
        return self._db.execute("SELECT coalesce(max(rowid), 0) + 1 FROM notices WHERE at_ms").fetchone()[0]

    def date_notices(self, first: int, now_ms: int) -> None:
        self._write("UPDATE notices SET at_ms = ?2 WHERE rowid >= ?1 AND at_ms < ?2", [first, now_ms])
        self._now_ms = now_ms

    @_reads
    def notices(self) -> list[Notice]:
        """The most recent, oldest first."""
        return (recent_notices(self._db) + self._pending_notices())[-RECENT_NOTICES:]

    def _pending_notices(self) -> list[Notice]:
        while self._copies.news:
            self._unsaved_notices.append(Notice(self._now_ms, self._copies.news.pop(0)))
        return self._unsaved_notices

    @property
    def _db(self) -> sqlite3.Connection:
        """The connection. It is only for reading, in a method that `_reads`."""
        return self._copies.db

    def _checked(
        self, sql: str, parameters: Sequence[object], *parts: str, decode: Callable[[Any], Any] = lambda x: x
    ) -> Iterator[Any]:
        """A query's one column, from those parts of the store once they have been found whole."""

        def values(db: sqlite3.Connection) -> Iterator[Any]:
            require_whole(db, *parts)
            yield from (decode(value) for (value,) in db.execute(sql, parameters))

        return self._copies.stream(values)

    def _chunks(
        self, width: int, sql: str, parameters: Sequence[object], *parts: str
    ) -> Iterator[np.ndarray]:
        first = self.state(FIRST_WIDTH)
        return self._checked(sql, parameters, *parts, decode=lambda data: unpack_readings(data, width, first))

    def _packed(self, rows: np.ndarray) -> bytes:
        return zlib.compress(pack_readings(rows, self.state(FIRST_WIDTH)), ZLIB_LEVEL)

    def _write(self, sql: str, parameters: Sequence[object]) -> None:
        """Every write goes through here, and so into the commit log."""
        with self.transaction():
            self._copies.write(sql, parameters)

    def _put(self, insert: str, row: Sequence[object]) -> None:
        self._write(f"{insert} VALUES ({', '.join('?' * len(row))})", row)

    @_reads
    def _highest(self, column: str, table: str) -> int:
        return self._db.execute(f"SELECT coalesce(max({column}), 0) FROM {table}").fetchone()[0]
