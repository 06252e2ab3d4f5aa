"""What the store's tables hold, and how to read those that both the base and the archive need.

A reader checks a table's checksum before it believes the table, so call each inside `damage_explained`.
"""

import json
import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from hashlib import blake2s
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from meshjoin.deployment import DAY_MS
from meshjoin.query.windowing import LONGEST_MS
from meshjoin.store.errors import DamagedStore, UnreadableStore
from meshjoin.store.file import require_whole, with_checksum, without_checksum
from meshjoin.store.migrations import OLDEST_VERSION, SCHEMA_VERSION

# Of a new store. Each change to it needs a file in `migrations`, too.
SCHEMA = """
CREATE TABLE queries (
    id INTEGER PRIMARY KEY, name TEXT, sql TEXT, admitted INT, reason TEXT, warning TEXT,
    submitted_ms INT, dropped_ms INT, paused INT, overridden TEXT, tables_version INT,
    renews INT, plan_id INT, at_once INT);
CREATE TABLE lookups (version INTEGER PRIMARY KEY, name TEXT, loaded_ms INT, data TEXT);
CREATE TABLE reports (
    report INTEGER PRIMARY KEY, query_id INT, query TEXT COLLATE NOCASE, window_start INT, window_end INT,
    reported_at INT, revision INT, missing TEXT, causes TEXT, rows INT, total_rows INT,
    after_chunk INT, upto_chunk INT, final INT, excluded TEXT, no_reading TEXT, follows INT,
    provisional_rows INT, failure TEXT, follows_in_query INT, gaps TEXT, checksum INT,
    UNIQUE (query_id, window_start, revision));
CREATE INDEX reports_by_query ON reports (query, report);
CREATE TABLE stand_ins (report INTEGER PRIMARY KEY, final INT, record TEXT);
CREATE TABLE answers (report INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE totals (
    query TEXT, status TEXT, revised INT, reports INT, rows INT, PRIMARY KEY (query, status, revised));
CREATE TABLE newest (query_id INTEGER PRIMARY KEY, query TEXT COLLATE NOCASE, report INT, window_start INT);
CREATE TABLE readings (chunk INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
CREATE INDEX readings_by_time ON readings (last_ms, first_ms);
CREATE TABLE evidence (number INTEGER PRIMARY KEY, first_ms INT, last_ms INT, data BLOB);
CREATE INDEX evidence_by_time ON evidence (last_ms, first_ms);
CREATE TABLE batches (first_ms INT, last_ms INT, data BLOB);
CREATE INDEX batches_by_time ON batches (last_ms);
CREATE TABLE questions (id INTEGER PRIMARY KEY, unfinished INT, record TEXT, answer BLOB);
CREATE TABLE recalled (number INTEGER PRIMARY KEY, first_ms INT, last_ms INT, readings BLOB, evidence BLOB);
CREATE INDEX recalled_by_time ON recalled (last_ms, first_ms);
CREATE TABLE alarms (alarm INTEGER PRIMARY KEY, record TEXT);
CREATE TABLE alarm_events (event INTEGER PRIMARY KEY, alarm INT, is_end INT, record BLOB);
CREATE INDEX events_by_alarm ON alarm_events (alarm);
CREATE TABLE alarm_windows (
    rule TEXT, end_ms INT, query_id INT, record BLOB, PRIMARY KEY (rule, end_ms, query_id));
CREATE TABLE alarm_floods (
    rule TEXT, place TEXT, first_ms INT, last_ms INT, record BLOB, PRIMARY KEY (rule, place, first_ms));
CREATE INDEX floods_by_end ON alarm_floods (rule, last_ms);
CREATE TABLE alarm_peaks (alarm INTEGER PRIMARY KEY, peak REAL, peak_ms INT);
CREATE TABLE audit (line INTEGER PRIMARY KEY, at_ms INT, record TEXT);
CREATE TABLE map_layers (name TEXT PRIMARY KEY, data BLOB);
CREATE TABLE lives (
    after_number INTEGER PRIMARY KEY, after_ms INT, after_digest TEXT, name TEXT, folder TEXT,
    began_unix_ns INT);
CREATE TABLE doubts (node INT, start_ms INT, end_ms INT, bound_ms INT, from_report INT);
CREATE TABLE archived (number INTEGER PRIMARY KEY, digest BLOB, name TEXT, coverage BLOB, rows BLOB);
CREATE INDEX archived_by_name ON archived (name, number, digest);
CREATE TABLE state (key TEXT PRIMARY KEY, data BLOB);
CREATE TABLE notices (at_ms INT, text TEXT);
CREATE TABLE clock (written_ms INT);
CREATE TABLE checksums (part TEXT PRIMARY KEY, total INT);
"""
RECENT_NOTICES = 10
CATALOG_VERSION, WIPE, MESH, LEG = "catalog version", "wipe", "mesh", "leg"  # keys of the state
FIRST_WIDTH = "first width"  # of readings, once a wider table has been added
ALARM_RULES = "alarm rules"
FLOOR = "floor"  # a key of the state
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
    renews: int | None = None  # the submission that it continues over a new table. 0 in an earlier release's
    plan_id: int | None = None  # an earlier one with the very same blocks, whose evidence it shares
    at_once: bool = False  # it begins with the next window to end, however long ago that started

    @property
    def state(self) -> str:
        if not self.admitted:
            return "refused"
        if self.dropped_ms is None:
            return "running"
        return "paused" if self.paused else "dropped"

    @property
    def precedence(self) -> tuple[bool, int]:
        """A name stands for the last submission that was confirmed, though that was refused afterwards.
        If none was, it stands for the last."""
        return self.admitted or self.dropped_ms is not None, self.id


class Gap(NamedTuple):
    """A span in which a summary leaves out one node's readings: from its start, until just before its end."""

    node: int
    start_ms: int
    end_ms: int


class Report(NamedTuple):
    report: int
    query_id: int
    query: str
    window_start: int
    window_end: int
    reported_at: int
    revision: int
    missing: list[int]
    causes: list[str]  # for each missing node: unreachable, hole, late or retired
    rows: int  # that this revision adds to a listing, or all of a summary's
    total_rows: int
    after_chunk: int
    upto_chunk: int
    final: bool  # no revision will follow: it is complete, or lacks only what no log holds
    excluded: tuple[int, ...] = ()  # the missing nodes of which a summary leaves out every reading
    no_reading: tuple[int, ...] = ()  # the sources that are known to have taken none in the window
    follows: int = 0  # the number of the report before it in the store, of any query
    provisional_rows: int | None = None  # of a summary's rows, those that what is left out could change
    failure: str | None = None  # why its answer could not be worked out. It then brings no rows
    follows_in_query: int = 0  # the number of the report before it under the same name
    gaps: tuple[Gap, ...] = ()  # what a summary leaves out of the other missing nodes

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
        return cls._make(without_checksum(row)).parsed()

    def parsed(self) -> "Report":
        """Of one whose fields are still as the store holds them."""
        fields = self._asdict()
        fields |= {name: json.loads(fields[name]) for name in ("missing", "causes")}
        fields |= {name: tuple(json.loads(fields[name])) for name in ("excluded", "no_reading")}
        fields["gaps"] = tuple(map(Gap._make, json.loads(fields["gaps"])))
        return Report(**fields)._replace(final=bool(fields["final"]))


class Total(NamedTuple):
    """Of all the reports of one kind."""

    query: str
    status: str
    revised: bool
    reports: int
    rows: int


class CatalogCopy(NamedTuple):
    """All or part of the queries, lookup tables and questions, in plain values, as an operator keeps them."""

    version: int = 0  # rises with every change
    tables_version: int = 0
    queries: Sequence[Row] = ()
    tables: Sequence[Row] = ()
    wiped_ms: int = 0  # when the base last came back from a wipe
    reported_ms: Sequence[tuple[int, int]] = ()  # by query id: the start of its last window before that
    outliving: Sequence[int] = ()  # the ids of the queries that go on, though they had stopped by then
    questions: Sequence[Row] = ()  # as they were asked or cancelled, with nothing that the mesh has told
    alarm_rules: Sequence[Row] = ()
    told: Sequence[tuple[int, bytes]] = ()  # see `alarms.told`

    @property
    def wipe(self) -> "Wipe":
        return Wipe(self.wiped_ms, dict(self.reported_ms), set(self.outliving))

    def with_wipe(self, wipe: "Wipe") -> "CatalogCopy":
        wiped_ms, reported_ms, outliving = wipe.as_state()
        return self._replace(wiped_ms=wiped_ms, reported_ms=reported_ms, outliving=outliving)


class Wipe(NamedTuple):
    """What the operator of a run has told the base of its latest wipe."""

    ended_ms: int
    reported_ms: dict[int, int]  # by the id of a text: the start of its last window that had a report
    outliving: set[int]  # the ids of the texts that were only paused by its end

    def is_later_than(self, other: "Wipe") -> bool:
        return self.ended_ms > other.ended_ms

    def as_state(self) -> Row:
        return self.ended_ms, list(self.reported_ms.items()), sorted(self.outliving)

    def took(self, record: QueryRecord, records: Iterable[QueryRecord]) -> bool:
        """Whether the text's query was dropped by the wipe's end, and so owes nothing more. One that was
        only replaced or paused goes on. `records` has all the submissions under its name, oldest first."""
        if not self.ended_ms or record.dropped_ms is None or record.dropped_ms > self.ended_ms:
            return False
        for later in (each for each in records if each.admitted and each.name.lower() == record.name.lower()):
            if later.id > record.id and later.submitted_ms < (record.dropped_ms or 0):
                record = later
        has_ended = record.dropped_ms is not None and record.dropped_ms <= self.ended_ms
        return has_ended and record.id not in self.outliving


class Floor(NamedTuple):
    """Below it, `retention` has removed things."""

    windows_ms: int = 0  # none that ends earlier is revised any more
    readings_ms: int = 0
    report: int = 0  # the last that has gone
    question: int = 0  # likewise
    alarm_event: int = 0  # likewise, though those of open alarms stay
    refetched_ms: int = 0  # how far below `readings_ms` a long total has had the mesh asked again

    @property
    def evidence_ms(self) -> int:
        """From then on, the store has the readings of all its evidence."""
        return self.readings_ms - self.refetched_ms


class Notice(NamedTuple):
    """Tells the operator what the store has lost, or may have."""

    at_ms: int
    text: str


def has_schema(db: sqlite3.Connection, path: Path, oldest: int = SCHEMA_VERSION) -> bool:
    """False for an empty file. Raises UnreadableStore if it is older than `oldest`, or too new."""
    sql = "SELECT user_version, (SELECT count(*) FROM sqlite_master) FROM pragma_user_version"
    try:
        version, tables = db.execute(sql).fetchone()
    except sqlite3.OperationalError:
        raise  # says nothing about what the file holds
    except sqlite3.DatabaseError as error:
        raise DamagedStore(f"{path} is not a store: {error}") from None
    if tables and not oldest <= version <= SCHEMA_VERSION:
        advice = "Read it with the meshjoin that wrote it"
        if version > SCHEMA_VERSION:
            advice = "A newer meshjoin wrote it: install that, or restore a backup from before the upgrade"
        elif version >= OLDEST_VERSION:
            advice = "It is upgraded when its base next starts"
        raise UnreadableStore(
            f"{path} is a store of schema version {version}, and this meshjoin reads only version "
            f"{SCHEMA_VERSION}. {advice}. It has not been changed"
        )
    return bool(tables)


def mark_of(key: bytes) -> bytes:
    """Tells the store of one mesh from that of another, and gives nothing of the key away."""
    return blake2s(key, digest_size=16, person=b"store").digest()


def floor_of(db: sqlite3.Connection) -> Floor:
    return Floor(*state_of(db, FLOOR) or ())


def query_records(db: sqlite3.Connection) -> list[QueryRecord]:
    require_whole(db, "queries")
    records = map(QueryRecord._make, db.execute("SELECT * FROM queries ORDER BY id"))
    return [
        r._replace(admitted=bool(r.admitted), paused=bool(r.paused), at_once=bool(r.at_once)) for r in records
    ]


def open_reports_starting(db: sqlite3.Connection, from_ms: int, until_ms: int) -> list[Report]:
    """The latest revision of each window that starts in this span, where more may follow.

    To check all later reports would take minutes. But one whose start is damaged has another length than
    its query's last, or is that last. So those are checked too."""
    length, last = "query_id, window_end - window_start", "report IN (SELECT report FROM newest)"
    is_odd = f"({length}) IN (SELECT {length} FROM reports WHERE {last}) IS NOT TRUE"
    among = f"window_start >= ?1 AND window_start < ?2 OR window_end <= ?3 AND ({last} OR {is_odd})"
    ids, floor_ms = {record.id for record in query_records(db)}, floor_of(db).windows_ms
    found = [
        each.parsed()
        for each in last_words(db, from_ms, among, [until_ms, until_ms + LONGEST_MS + DAY_MS])
        if from_ms <= each.window_start < until_ms and each.query_id in ids and not each.final
        if each.window_end >= floor_ms
    ]
    return sorted(found, key=lambda report: (report.window_start, report.report))


def last_words(
    db: sqlite3.Connection, since_ms: int, among: str = "true", parameters: Sequence[int] = ()
) -> Iterator[Report]:
    """The latest report on each window that had one since then, newest first. None is `parsed` yet.

    Damage can mislead any search, even by number. So this goes down the table from its end, and checks each
    row for which the SQL `among` holds, whose first parameter is `since_ms`. Read it to the end: only then
    is it known that no row is hidden, as the steps from each report to the next must cover the whole way."""
    sql = f"SELECT * FROM reports NOT INDEXED WHERE reported_at < ?1 OR {among} ORDER BY report DESC"
    seen, older = set(), floor_of(db).report
    with closing(db.execute(sql, [since_ms, *parameters])) as rows:
        for report in (Report._make(without_checksum(row)) for row in rows):
            if report.reported_at < since_ms:
                older = report.report
                break
            if (window := (report.query_id, report.window_start)) not in seen:
                seen.add(window)
                yield report
    require_whole(db, "newest")
    steps = "SELECT total(report - follows) FROM reports NOT INDEXED WHERE report > ?1"
    if db.execute(f"SELECT 1 FROM newest WHERE report - ?1 > ({steps})", [older]).fetchall():
        raise sqlite3.DatabaseError("a report cannot be found")


def reports_back_from(db: sqlite3.Connection, number: int, limit: int) -> list[Report]:
    """That one first. None is `parsed` yet. Each names the one before it, so damage can hide none."""
    removed = floor_of(db).report
    sql = "SELECT * FROM reports WHERE report > ? AND report <= ? ORDER BY report DESC LIMIT ?"
    page = [Report._make(without_checksum(row)) for row in db.execute(sql, [removed, number, limit])]
    *numbers, older = [number, *(report.follows for report in page)]
    if numbers != [report.report for report in page] or (len(page) < limit and older > removed):
        raise sqlite3.DatabaseError("a report cannot be found")
    return page


def catalog_copy(db: sqlite3.Connection, after_table: int) -> CatalogCopy:
    require_whole(db, "state", "question_records")
    [(tables_version,)] = db.execute("SELECT coalesce(max(version), 0) FROM lookups")
    if tables_version > after_table:
        require_whole(db, "lookups")
    questions = db.execute("SELECT record FROM questions").fetchall()
    return CatalogCopy(
        state_of(db, CATALOG_VERSION) or 0,
        tables_version,
        [tuple(record) for record in query_records(db)],
        db.execute("SELECT * FROM lookups WHERE version > ?", [after_table]).fetchall(),
        questions=[_as_asked(json.loads(record)) for (record,) in questions],
        alarm_rules=tuple(map(tuple, state_of(db, ALARM_RULES) or ())),
    ).with_wipe(wipe_of(db))


def wipe_of(db: sqlite3.Connection) -> Wipe:
    """Earlier releases kept more parts, or fewer."""
    parts = zip(("wiped_ms", "reported_ms", "outliving"), state_of(db, WIPE) or (), strict=False)
    return CatalogCopy(**dict(parts)).wipe


def stand_ins(db: sqlite3.Connection, where: str = "true", *parameters: int) -> list[Report]:
    """The reports that an earlier release made again after a wipe. They lie outside the chain of the others,
    and nothing adds to them any more."""
    rows = db.execute(f"SELECT record FROM stand_ins WHERE {where} ORDER BY report", parameters).fetchall()
    try:
        return [Report.of_row(json.loads(record)) for (record,) in rows]
    except (ValueError, TypeError):
        raise sqlite3.DatabaseError("a row is not the one that was written") from None


def _as_asked(question: dict[str, Any]) -> Row:
    is_cancelled = question["state"] == "cancelled"
    record = {key: question[key] for key in AS_ASKED} | {"state": "waiting", "is_repeated": True}
    if is_cancelled:
        record |= {"state": "cancelled", "ended_ms": question["ended_ms"]}
    return question["id"], not is_cancelled, json.dumps(record), None


def recent_notices(db: sqlite3.Connection) -> list[Notice]:
    newest = db.execute("SELECT * FROM notices ORDER BY rowid DESC LIMIT ?", [RECENT_NOTICES])
    return [Notice._make(row) for row in newest][::-1]


def pack_readings(rows: np.ndarray, first_width: int | None) -> bytes:
    """The bytes of a chunk. Once a table has been added that is wider than the first ones, each chunk ends
    with its width."""
    return rows.tobytes() + (bytes([rows.shape[1] - 2]) if first_width and rows.size else b"")


def unpack_readings(data: bytes, width: int, first_width: int | None = None) -> np.ndarray:
    """A row for each reading: station index, ts, and `width` values."""
    words, is_marked = divmod(len(plain := zlib.decompress(data)), 8)
    own = plain[-1] if is_marked else first_width or width
    rows = np.frombuffer(plain, np.int64, words).reshape(-1, 2 + own)
    return np.pad(rows, [(0, 0), (0, width - own)]) if own < width else rows[:, : 2 + width]


def state_of(db: sqlite3.Connection, key: str) -> Any:
    [data] = db.execute("SELECT data FROM state WHERE key = ?", [key]).fetchone() or [None]
    return json.loads(data) if isinstance(data, str) else data
