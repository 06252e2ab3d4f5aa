"""Reads what the base has published, from any thread or process.

Most answers are stored with their reports. The rows of a plain listing of pairs are the join of the
readings that the base held when the report was published, less the join of those that it held at the
revision before. Chunks never change, so neither do the rows.
"""

import json
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, lru_cache, partial, wraps
from itertools import chain
from pathlib import Path
from random import Random
from typing import Any, Concatenate, ParamSpec, TypeVar

import numpy as np
import pyarrow as pa

from meshjoin.base.catalog.fleet import Retirement, is_in_service, leavers_among, retirements
from meshjoin.base.catalog.inputs import Inputs
from meshjoin.base.catalog.queries import answerer_with
from meshjoin.base.catalog.tables import with_tables
from meshjoin.base.results.answers import ADDED, PROVISIONAL, listing, unpacked
from meshjoin.base.results.batches import PassingReadings, count_pairs, unpack_batches
from meshjoin.base.results.chunks import OF_A_REPORT, readings_in
from meshjoin.base.results.run_files import write_reports, write_results
from meshjoin.deployment import FOR_EVER_MS, Deployment
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.derived import answerer_of, plan_derived
from meshjoin.query.answers.pair_listing import PairListing
from meshjoin.query.boxes import Readings
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.store.borrowed import Borrowed
from meshjoin.store.doubts import Doubt, DoubtReader
from meshjoin.store.epochs import Epoch, epochs_of
from meshjoin.store.errors import Removed, UnreadableStore
from meshjoin.store.file import damage_explained, require_whole
from meshjoin.store.reader import Reader
from meshjoin.store.recovery import recover_stopped
from meshjoin.store.tables import (
    CATALOG_VERSION,
    FIRST_WIDTH,
    LEG,
    MESH,
    CatalogCopy,
    Floor,
    Notice,
    QueryRecord,
    Report,
    TableVersion,
    Total,
    Wipe,
    catalog_copy,
    floor_of,
    mark_of,
    query_records,
    recent_notices,
    stand_ins,
    state_of,
    table_versions,
    unpack_readings,
    wipe_of,
)

P = ParamSpec("P")
T = TypeVar("T")

PAGE_REPORTS = 1_000
RECALLED = 2**63 - 1  # in the place of a chunk's number, for a reading that only a question has saved
SAMPLED_WINDOWS, SAMPLED_MATCHES = 10_000, 20_000_000  # `joined_in_mesh` stops at whichever comes first


def _repairing(method: Callable[Concatenate["Archive", P], T]) -> Callable[Concatenate["Archive", P], T]:
    """See `Reader.repairing`."""

    @wraps(method)
    def repairing(archive: "Archive", /, *args: P.args, **options: P.kwargs) -> T:
        return archive.reader.repairing(lambda: method(archive, *args, **options))

    return repairing


def _unless_removed(
    method: Callable[Concatenate["Archive", Report, P], T],
) -> Callable[Concatenate["Archive", Report, P], T]:
    """A report may go while it is being read. What was then found is neither an answer nor damage."""

    @wraps(method)
    def checked(archive: "Archive", report: Report, /, *args: P.args, **options: P.kwargs) -> T:
        try:
            return method(archive, report, *args, **options)
        finally:
            archive.require_kept(report.report)

    return _repairing(checked)


class Archive:
    def __init__(self, store_path: Path, deployment: Deployment, borrowed: Borrowed | None = None) -> None:
        self._path = store_path
        self._deployment, self.settings = deployment, deployment.settings
        self.reader = Reader(store_path, self._forget_readings, borrowed)
        self._snapshot, self.visit = self.reader.snapshot, self.reader.visit
        self.answerer = lru_cache(maxsize=512)(self._load_answerer)
        self._retired = lru_cache(maxsize=512)(self._load_retired)
        self._with_leavers = lru_cache(maxsize=64)(answerer_with)
        self.doubts = DoubtReader(self.read)
        self._forget_readings()

    def doubts_of(self, report: Report) -> list[Doubt]:
        if not (self.settings.drift_ppm and len(self.doubts.all())):
            return []
        answerer = self.answerer(report.query_id)
        tables = {table for join in answerer.joins for table in join.block.tables}
        sources = {station.node for station in answerer.deployment.stations if station.kind in tables}
        return self.doubts.before(
            report.report, answerer.reach_ms(report.window_start), report.window_end, sources
        )

    def _forget_readings(self) -> None:
        self._chunk = lru_cache(maxsize=64)(self._load_chunk)
        self._window = lru_cache(maxsize=16)(self._load_window)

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

    def table_versions(self) -> list[TableVersion]:
        """Every lookup table that an operator has loaded, oldest first."""
        return self._read(table_versions)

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

    def joining_in_mesh(self) -> set[int]:
        """The ids of the queries that the mesh joined in the latest round in which it joined any."""
        newest = self._select("SELECT data FROM batches ORDER BY rowid DESC LIMIT 1", [])
        return {id_ for (data,) in newest for batch in unpack_batches(data) for id_, *_ in batch.fragments}

    def joined_in_mesh(self, saved: Readings, found: np.ndarray) -> float | None:
        """Of the pairs of sources that matched in a window, the share whose match a battery node found.

        `found` is the emulator's record of those matches: see `emulator.found`. The share is over all the
        windows reported, or a fixed random sample of them if there are many."""
        found = found[found["window_ms"].argsort()]
        found_ms, fragments = found["window_ms"].copy(), defaultdict(set)
        for (data,) in self._select("SELECT data FROM batches", []):
            for batch in unpack_batches(data):
                for query_id, at, number in batch.fragments:
                    fragments[query_id, at].add(batch.checksum << 16 | number)
        indexes_of = self._deployment.registry.indexes_of
        sql = "SELECT query_id, window_start, window_end FROM reports WHERE revision = 0 ORDER BY report"
        windows, counts = self._select(sql, []), np.zeros(3, int)
        plan_ids = {record.id: record.plan_id or record.id for record in self.queries()}
        passing = cache(partial(PassingReadings, saved))
        for query_id, start_ms, end_ms in Random(0).sample(windows, min(len(windows), SAMPLED_WINDOWS)):
            for at, join in enumerate(() if (version := self.answerer(query_id)).inputs else version.joins):
                if len(join.block.tables) == 2 and (readings := passing(join).during(start_ms, end_ms)):
                    then = found[slice(*found_ms.searchsorted([start_ms, start_ms + 1]))]
                    by_fragment = then["plan"].astype(np.int64) << 16 | then["fragment"]
                    own = then[np.isin(by_fragment, list(fragments[plan_ids[query_id], at]))]
                    left, right = (np.array(indexes_of(own[end].tolist()), int) for end in ("left", "right"))
                    counts += count_pairs(join, readings, (left, right))
            if counts[2] > SAMPLED_MATCHES:
                break
        return round(float(counts[1] / counts[0]), 4) if counts[0] else None

    def size_bytes(self) -> int:
        sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return sum(size_bytes for (size_bytes,) in self._select(sql, []))

    @_unless_removed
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

    @_unless_removed
    def rows(self, report: Report, whole_window: bool = False) -> pa.Table:
        """A summary's whole answer, with its column `provisional`. Of a listing, the rows that this report
        adds to its window, or else all that the window had by then."""
        rows = self._rows(report, whole_window)
        self._require(len(rows) >= (report.total_rows if whole_window else report.rows), "a row of a report")
        return rows

    def _rows(self, report: Report, whole_window: bool) -> pa.Table:
        answerer = self._answerer_of(report)
        if not (report.total_rows if whole_window else report.rows):
            flags = [pa.field(PROVISIONAL, pa.bool_())] if report.is_summary else []
            return pa.schema([*answerer.schema, *flags]).empty_table()
        [(stored,)] = self._select("SELECT data FROM answers WHERE report = ?", [report.report]) or [(None,)]
        if stored is None and not report.is_summary:
            if pairs := answerer.pair_listing:
                report = report._replace(after_chunk=0, rows=report.total_rows) if whole_window else report
                return pairs.to_arrow(self._pair_rows(pairs, report))
            stored = self._made_again(answerer, report)
        with damage_explained(self._path):
            rows = unpacked(stored)
        if report.is_summary:
            return rows
        return (rows if whole_window else rows.filter(rows[ADDED])).drop_columns(ADDED)

    @_unless_removed
    def matched_nodes(self, report: Report) -> list[int]:
        """The sources of the rows that its window had as of this report, as far as those rows tell."""
        answerer = self._answerer_of(report)
        if answerer.pair_listing:
            readings, _ = self._readings_of(report)
            indexes = answerer.pair_listing.matched_indexes(readings)
            return answerer.deployment.registry.nodes_at(indexes)
        rows = self.rows(report, whole_window=True)
        named = {node for name in answerer.columns_showing("node") for node in rows[name].to_pylist()}
        return sorted(named & answerer.deployment.index_of.keys())

    def export(self, run_folder: Path) -> None:
        """What an earlier release made again after a wipe is kept apart, as that release did."""
        wipe, records, afresh = self.wipe(), self.queries(), list[Report]()
        up_to_ms = wipe.reported_ms | {each.id: FOR_EVER_MS for each in records if wipe.took(each, records)}

        def new_in(page: list[Report]) -> list[Report]:
            afresh.extend(each for each in page if each.window_start <= up_to_ms.get(each.query_id, -1))
            return [each for each in page if each.window_start > up_to_ms.get(each.query_id, -1)]

        write_results(
            run_folder, records, self.table_versions(), map(new_in, self._pages()), self.rows, self.doubts_of
        )
        if afresh:
            write_reports(run_folder / "afresh", [afresh], self.rows)
        if remade := self.stand_ins():
            write_reports(run_folder / "stand-ins", [remade], self.rows)

    def _pages(self) -> Iterator[list[Report]]:
        page = self.reports()
        while page:
            yield page
            page = self.reports(after=page[-1].report)

    def _pair_rows(self, pairs: PairListing, report: Report) -> np.ndarray:
        readings, chunks = self._readings_of(report)
        rows = pairs.rows(readings, is_new=chunks > report.after_chunk)
        if len(rows) >= report.rows:
            return rows
        # The release a52fd728 could count readings that only a question had saved, at any of the revisions.
        sql = "SELECT number FROM recalled WHERE last_ms >= ? AND first_ms < ? ORDER BY +number"
        for (number,) in self._select(sql, [report.window_start, report.window_end]):
            readings, chunks = self._readings_of(report, number)
            for are_new in True, False:
                more = pairs.rows(
                    readings, np.where(chunks == RECALLED, are_new, chunks > report.after_chunk)
                )
                if len(more) == report.rows:
                    return more
        return rows

    def _made_again(self, answerer: Answerer, report: Report) -> bytes | None:
        """Its version was a plain listing of pairs when it was reported, and is planned otherwise now."""
        readings, chunks = self._readings_of(report)
        earlier = Readings(*(column[chunks <= report.after_chunk] for column in readings))
        return listing(answerer, readings, None, listing(answerer, earlier, None, None).stored).stored

    def _readings_of(self, report: Report, upto_recalled: int = 0) -> tuple[Readings, np.ndarray]:
        """Of the stations that its answerer knows. Any that has been added since is nothing to its text."""
        deployment = self.answerer(report.query_id).deployment
        span = report.window_start, report.window_end, report.upto_chunk, upto_recalled
        readings, chunks = self._window(*span, len(deployment.stations), deployment.width)
        if left_ms := self._leavers_of(report):
            is_kept = is_in_service(readings, left_ms)
            return Readings(*(column[is_kept] for column in readings)), chunks[is_kept]
        return readings, chunks

    def _answerer_of(self, report: Report) -> Answerer:
        answerer, left_ms = self.answerer(report.query_id), self._leavers_of(report)
        return self._with_leavers(answerer, tuple(left_ms)) if left_ms else answerer

    def _leavers_of(self, report: Report) -> dict[int, int]:
        answerer, retired = self.answerer(report.query_id), self._retired(report.query_id)
        return leavers_among(retired, report.window_start, answerer.deployment, answerer.tables)

    def _load_retired(self, query_id: int) -> list[Retirement]:
        deployment = self.answerer(query_id).deployment
        return retirements(deployment, self.table_versions()) if deployment.changed_fleet else []

    def _load_window(
        self, start_ms: int, end_ms: int, upto_chunk: int, upto_recalled: int, stations: int, width: int
    ) -> tuple[Readings, np.ndarray]:
        sql = f"SELECT chunk FROM readings WHERE {OF_A_REPORT}"
        numbers = self._select(sql, [start_ms, end_ms, upto_chunk])
        chunks = ((number, self._chunk(number, width)) for (number,) in numbers)
        sql = "SELECT readings FROM recalled WHERE last_ms >= ? AND first_ms < ? AND number <= ?"
        found = self._select(sql, [start_ms, end_ms, upto_recalled]) if upto_recalled else []
        recalled = ((RECALLED, self._unpacked(data, width)) for (data,) in found)
        return readings_in(chain(chunks, recalled), start_ms, end_ms, stations, width)

    def _load_chunk(self, number: int, width: int) -> np.ndarray:
        [(data,)] = self._select("SELECT data FROM readings WHERE chunk = ?", [number]) or [(b"",)]
        return self._unpacked(data, width)

    def _unpacked(self, data: bytes, width: int) -> np.ndarray:
        [first_width] = self._read(lambda db: [state_of(db, FIRST_WIDTH)]) or [None]
        with damage_explained(self._path):
            return unpack_readings(data, width, first_width)

    def _load_answerer(self, query_id: int) -> Answerer:
        record = self.query(query_id)
        deployment = with_tables(self._deployment, self.table_versions(), record.tables_version)
        inputs = Inputs(self.queries(), partial(with_tables, self._deployment, self.table_versions())).of(
            record
        )
        if inputs:
            return answerer_of(plan_derived(record.sql, inputs, deployment, is_admitted=True), deployment)
        return Answerer(plan_query(record.sql, deployment, is_admitted=True), deployment)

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
