"""Reads the reports and the catalog in the base's store, from any thread or process.

Each report names the one before it, so a page of them is checked to be whole. Their rows are in `published`.
"""

import json
import sqlite3
from collections.abc import Callable, Mapping, Sequence
from functools import wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

import pyarrow as pa

from meshjoin.base.results.answers import unpacked
from meshjoin.store.borrowed import Borrowed
from meshjoin.store.epochs import Epoch, epochs_of
from meshjoin.store.errors import Removed, UnreadableStore
from meshjoin.store.file import damage_explained, require_whole
from meshjoin.store.lookups import TableVersion, every_table_version, table_versions
from meshjoin.store.reader import Reader
from meshjoin.store.recovery import recover_stopped
from meshjoin.store.tables import (
    CATALOG_VERSION,
    LEG,
    MESH,
    CatalogCopy,
    Floor,
    Notice,
    QueryRecord,
    Report,
    Total,
    Wipe,
    catalog_copy,
    floor_of,
    mark_of,
    query_records,
    recent_notices,
    stand_ins,
    state_of,
    wipe_of,
)

P = ParamSpec("P")
T = TypeVar("T")
S = TypeVar("S", bound="StoredReports")

PAGE_REPORTS = 1_000


def _repairing(method: Callable[Concatenate[S, P], T]) -> Callable[Concatenate[S, P], T]:
    """See `Reader.repairing`."""

    @wraps(method)
    def repairing(stored: S, /, *args: P.args, **options: P.kwargs) -> T:
        return stored.reader.repairing(lambda: method(stored, *args, **options))

    return repairing


def unless_removed(
    method: Callable[Concatenate[S, Report, P], T],
) -> Callable[Concatenate[S, Report, P], T]:
    """A report may go while it is being read. What was then found is neither an answer nor damage."""

    @wraps(method)
    def checked(stored: S, report: Report, /, *args: P.args, **options: P.kwargs) -> T:
        try:
            return method(stored, report, *args, **options)
        finally:
            stored.require_kept(report.report)

    return _repairing(checked)


class StoredReports:
    def __init__(self, store_path: Path, forget: Callable[[], None], borrowed: Borrowed | None) -> None:
        """`forget` is called when what has been read of the store may no longer hold."""
        self._path = store_path
        self.reader = Reader(store_path, forget, borrowed)
        self._snapshot, self.visit = self.reader.snapshot, self.reader.visit

    def recover(self, key: bytes, durable: bool = True, is_thorough: bool = False) -> None:
        """Before anything else opens a store that was left alone: rebuilds a copy that has been lost."""
        recover_stopped(self._path, key, durable, is_thorough)

    def require_own(self, key: bytes) -> None:
        """That it is the store of the mesh with this key, if there is one. Raises UnreadableStore."""
        with self._snapshot() as db:
            if db and state_of(db, MESH) not in (mark_of(key), None):
                require_whole(db, "state")
                raise UnreadableStore(
                    f"{self._path} is the store of another run, or mesh.key is not this run's. Put back this "
                    "run's own store, a backup of it or nothing, and resume the run"
                )

    def require_leg(self, until_ms: Mapping[int, float]) -> None:
        """That it was last written in one of these legs of the run, before that ended. Copies of a run
        share its key, but each goes on in a leg of its own. Raises UnreadableStore."""
        with self._snapshot() as db:
            if db and _progress(db)[0] >= until_ms.get(state_of(db, LEG) or 0, 0):
                raise UnreadableStore(
                    f"{self._path} is the store of a copy of this run, which has gone its own way. Put back "
                    "this run's own store, a backup of it or nothing, and resume the run"
                )

    def progress(self) -> tuple[int, int]:
        """The latest time that the store has seen, and the version of its catalog."""
        with self._snapshot() as db:
            return _progress(db) if db else (0, 0)

    def last_report(self, up_to: int) -> int:
        """Of the numbers up to that one."""
        sql = "SELECT coalesce(max(report), 0) FROM reports WHERE report <= ?"
        with self._snapshot() as db:
            return db.execute(sql, [up_to]).fetchone()[0] if db else 0

    @_repairing
    def answer_to(self, question_id: int) -> pa.Table:
        """Of a question about the past that has been answered."""
        found = self._select("SELECT answer FROM questions WHERE id = ?", [question_id])
        self.require_question_kept(question_id)
        [(stored,)] = found
        with damage_explained(self._path):
            return unpacked(stored)

    def ended_question(self, question_id: int) -> Any:
        """Its record, or None."""

        def read(db: sqlite3.Connection) -> list[Any]:
            require_whole(db, "question_records")
            sql = "SELECT record FROM questions WHERE id = ? AND NOT unfinished"
            return [json.loads(record) for (record,) in db.execute(sql, [question_id])]

        return next(iter(self._read(read)), None)

    def state(self, key: str) -> Any:
        def read(db: sqlite3.Connection) -> list[Any]:
            require_whole(db, "state")
            return [state_of(db, key)]

        return next(iter(self._read(read)), None)

    def queries(self) -> list[QueryRecord]:
        """Every submission, oldest first."""
        return self._read(query_records)

    def query(self, query_id: int) -> QueryRecord:
        return next(record for record in self.queries() if record.id == query_id)

    def table_versions(self, upto: int | None = None) -> list[TableVersion]:
        """Those in force, now or as of that one."""
        return self._read(lambda db: table_versions(db, upto))

    def every_table_version(self) -> list[TableVersion]:
        return self._read(every_table_version)

    def catalog(self, after_table: int) -> CatalogCopy:
        """Without the lookup tables up to that version."""
        with self._snapshot() as db:
            return catalog_copy(db, after_table) if db else CatalogCopy()

    def last_windows(self) -> list[tuple[int, int]]:
        """Each version's id, and the start of the newest window that it has reported. Nothing is left
        open."""
        with self._snapshot() as db:
            if not db:
                return []
            require_whole(db, "newest")
            return db.execute("SELECT query_id, window_start FROM newest").fetchall()

    def last_end_ms(self, query: str, up_to: int) -> int:
        """Of the last window under that name to have a first report with a number up to that one, or 0."""
        last = self._reports(
            "query = ? AND report <= ? AND NOT revision ORDER BY report DESC LIMIT 1", [query, up_to]
        )
        return max((report.window_end for report in last), default=0)

    def epochs(self) -> list[Epoch]:
        return self._read(epochs_of)

    def wipe(self) -> Wipe:
        return next(iter(self._read(lambda db: [wipe_of(db)])), CatalogCopy().wipe)

    def floor(self) -> Floor:
        return next(iter(self._read(lambda db: [floor_of(db)])), Floor())

    def require_kept(self, report: int) -> None:
        """Raises Removed."""
        if 0 < report <= (last := self.floor().report):
            raise Removed(f"the reports up to {last} have been removed, as older than the base keeps")

    def require_question_kept(self, question_id: int) -> None:
        if question_id <= (last := self.floor().question):
            raise Removed(f"the questions up to {last} have been removed, as older than the base keeps")

    def read(self, read: Callable[[sqlite3.Connection], list[T]]) -> list[T]:
        """For the tables whose SQL is elsewhere, as the alarms' is."""
        return self._read(read)

    def notices(self) -> list[Notice]:
        return self._read(recent_notices)

    @_repairing
    def reports(self, after: int = 0, query: str | None = None, limit: int = PAGE_REPORTS) -> list[Report]:
        """In order of publication, from the one after number `after`, or with 0 from the oldest that is kept.

        Raises Removed if some of those have gone."""
        last = self._last_of(query)
        page = self._reports(
            f"report > ? {_of(query)} ORDER BY report LIMIT ?", [after, *_given(query), limit]
        )
        self._require_chain(page, query, after, 0 if len(page) == limit else last)
        return page

    def kept_reports(self, after: int, limit: int = PAGE_REPORTS) -> list[Report]:
        """The same, but it passes over those that have gone."""
        try:
            return self.reports(after, limit=limit)
        except Removed:
            return self.reports(limit=limit)

    @_repairing
    def latest_reports(self, query: str | None = None, limit: int = PAGE_REPORTS) -> list[Report]:
        """The most recent ones, oldest first."""
        last = self._last_of(query)
        page = self._reports(f"true {_of(query)} ORDER BY report DESC LIMIT ?", [*_given(query), limit])[::-1]
        self._require_chain(page, query, page[0].report - 1 if len(page) == limit else 0, last)
        return page

    def latest_words(self, query: str | None, limit: int) -> list[Report]:
        """The last report on each of the newest windows, oldest first."""
        last = "SELECT max(report) FROM reports WHERE query_id = ? GROUP BY window_start"
        newest = f"report IN ({last} ORDER BY window_start DESC LIMIT ?)"
        found: list[Report] = []
        for (version,) in self._select(f"SELECT query_id FROM newest WHERE true {_of(query)}", _given(query)):
            found += self._reports(newest, [version, limit])
            found = sorted(found, key=lambda report: (report.window_end, report.query_id))[-limit:]
        return found

    def count_after(self, number: int) -> int:
        return sum(n for (n,) in self._select("SELECT count(*) FROM reports WHERE report > ?", [number]))

    def report(self, number: int) -> Report | None:
        return next(iter(self._reports("report = ?", [number]) or self.stand_ins(number)), None)

    def is_stand_in(self, report: Report) -> bool:
        return not report.follows and bool(self.stand_ins(report.report))

    def stand_ins(self, number: int = 0) -> list[Report]:
        """All that an earlier release has left, or the one with that number."""
        return self._read(lambda db: stand_ins(db, "report = ?", number) if number else stand_ins(db))

    @_repairing
    def newest(self, query_id: int) -> Report | None:
        """The last word on the query's newest window. A `+` keeps the search from an index."""
        for row in self._select(
            "SELECT report, query_id, window_start FROM newest WHERE query_id = ?", [query_id]
        ):
            found = self._reports(
                "report <= ? AND +query_id = ? AND +window_start = ? ORDER BY report DESC LIMIT 1", row
            )
            self._require(bool(found) or row[2] < self.floor().windows_ms, "the last report")
            return next(iter(found), None)
        return None

    def totals(self) -> list[Total]:
        def read(db: sqlite3.Connection) -> list[Total]:
            require_whole(db, "totals")
            return [Total._make(row) for row in db.execute("SELECT * FROM totals")]

        return [total._replace(revised=bool(total.revised)) for total in self._read(read)]

    def size_bytes(self) -> int:
        sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return sum(size_bytes for (size_bytes,) in self._select(sql, []))

    @unless_removed
    def revisions(self, report: Report) -> list[Report]:
        """Every report on the same window. What one index does not prove whole is looked for by the other."""
        if self.is_stand_in(report):
            return [report]
        window = report.query_id, report.window_start
        found = self._reports("query_id = ? AND window_start = ? ORDER BY revision", window)
        first = found[0].revision if found and report.window_start < self.floor().windows_ms else 0
        if report not in found or any(
            (each.query_id, each.window_start, each.revision) != (*window, n)
            for n, each in enumerate(found, first)
        ):
            found = []
        if found and found[-1].final:
            return found
        later = "query = ? AND report > ? AND +query_id = ? AND +window_start = ? AND revision >= ?"
        given = [
            report.query,
            found[-1].report if found else 0,
            *window,
            found[-1].revision + 1 if found else 0,
        ]
        return found + self._reports(f"{later} ORDER BY report", given)

    def _last_of(self, query: str | None) -> int:
        """Ask before the reports are read, since more may come meanwhile."""
        rows = self._select(f"SELECT report FROM newest WHERE true {_of(query)}", _given(query))
        return max((number for (number,) in rows), default=0)

    def _require_chain(self, page: Sequence[Report], query: str | None, after: int, up_to: int) -> None:
        """That these are all the reports between those numbers, and of no other query."""

        def is_next(follows: int) -> bool:
            if follows > after > 0:
                self.require_kept(follows)
            return follows <= after or follows <= self.floor().report

        for report in page:
            follows = report.follows if query is None else report.follows_in_query
            is_own = query is None or report.query.lower() == query.lower()
            self._require(is_own and after < report.report and is_next(follows), "a report")
            after = report.report
        self._require(is_next(up_to), "the last report")

    def _require(self, is_found: bool, what: str) -> None:
        """Damage to an index hides a row, so no checksum of the row's own can show it."""
        with damage_explained(self._path):
            if not is_found:
                raise sqlite3.DatabaseError(f"{what} cannot be found")

    def _reports(self, where: str, parameters: Sequence[object]) -> list[Report]:
        sql = f"SELECT * FROM reports WHERE {where}"
        return self._read(lambda db: [Report.of_row(row) for row in db.execute(sql, parameters).fetchall()])

    def _select(self, sql: str, parameters: Sequence[object]) -> list[Any]:
        return self._read(lambda db: db.execute(sql, parameters).fetchall())

    @_repairing
    def _read(self, read: Callable[[sqlite3.Connection], list[T]]) -> list[T]:
        with damage_explained(self._path):
            return read(db) if (db := self.reader.connection()) else []


def _progress(db: sqlite3.Connection) -> tuple[int, int]:
    require_whole(db, "state", "clock")
    sql = "SELECT max(written_ms), (SELECT CAST(data AS INT) FROM state WHERE key = ?) FROM clock"
    written_ms, version = db.execute(sql, [CATALOG_VERSION]).fetchone()
    return written_ms or 0, version or 0


def _of(query: str | None) -> str:
    return "" if query is None else "AND query = ?"


def _given(query: str | None) -> list[str]:
    return [] if query is None else [query]
