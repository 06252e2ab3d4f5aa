"""What the base reads from its store, and writes to it.

Nothing is confirmed to an operator, published or sent to the mesh before it is committed here, so
the base may be killed at any moment. A write either commits or raises `StoreError` and changes nothing.
Readings are stored in numbered chunks, and a report names the chunks that it was made from. Its rows are
either stored with it or made again from those chunks: see `results.answers`.

The store may have been emptied, or replaced by an old backup, and nothing in it can show that. So each
start of the base takes its numbers for reports, queries and chunks from the clock, above any that an
earlier start can have given out, and tells the operator what may be lost: see `notices`.

Reports and readings are kept for a season or more, so nothing that a restart does may read them all.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any, cast

import numpy as np
from sqlalchemy import Column, Connection, Executable, Row, Table, bindparam, exists, func, select, union_all

from meshjoin.base.errors import StoreError
from meshjoin.base.store.database import Database
from meshjoin.base.store.notices import STOPPED_AT, forget_stop, start_notice
from meshjoin.base.store.records import (
    Edit,
    FleetChange,
    Notice,
    QueryRecord,
    Report,
    TableVersion,
    pack_readings,
    unpack_readings,
)
from meshjoin.base.store.schema import core as tables
from meshjoin.base.store.schema.core import evidence, expired, questions, readings, recalled, reports, totals
from meshjoin.base.store.schema.fleet import fleet_changes
from meshjoin.base.store.schema.history import uncondensed
from meshjoin.deployment import Lookup

NUMBERS_PER_MS = 1_000  # more than a base can give out, and with times below 2**40 they stay below 2**53
RECENT_NOTICES = 10
RECENT_QUESTIONS = 100
KEPT_FROM = "kept from"  # the state that says before when retention may have removed readings

Rows = Callable[[Executable], Sequence[Row[*tuple[Any, ...]]]]


def query_records(rows: Rows) -> list[QueryRecord]:
    return [QueryRecord._make(row) for row in rows(select(tables.queries).order_by(tables.queries.c.id))]


def table_versions(rows: Rows) -> list[TableVersion]:
    return [
        TableVersion(version, name, at_ms, Lookup.of_json(data))
        for version, name, at_ms, data in rows(select(tables.lookups).order_by(tables.lookups.c.version))
    ]


def changes_of_fleet(rows: Rows) -> list[FleetChange]:
    changes = map(FleetChange._make, rows(select(fleet_changes).order_by(fleet_changes.c.version)))
    return [
        change._replace(edits=tuple(Edit(**edit) for edit in cast(Any, change.edits))) for change in changes
    ]


def recent_notices(rows: Rows) -> list[Notice]:
    notice = tables.notices.c
    newest = rows(select(notice.at_ms, notice.text).order_by(notice.id.desc()).limit(RECENT_NOTICES))
    return [Notice._make(row) for row in newest][::-1]


def state_of(rows: Rows, key: str) -> Any:
    for as_json, as_bytes in rows(select(*tables.state.c["json", "bytes"]).where(tables.state.c.key == key)):
        return as_json if as_bytes is None else as_bytes
    return None


def put_state(database: Database, key: str, state: object) -> None:
    """Bytes, or whatever JSON can hold."""
    as_json, as_bytes = (None, state) if isinstance(state, bytes) else (state, None)
    with database.write() as db:
        db.execute(database.upsert(tables.state), {"key": key, "json": as_json, "bytes": as_bytes})


class Store:
    def __init__(self, location: Path | Database, durable: bool, now_ms: int) -> None:
        """Raises UnreadableStore, or StoreError if there is no room even to open it."""
        self._owns_database = not isinstance(location, Database)
        self.database = database = location if isinstance(location, Database) else Database(location, durable)
        database.migrate()
        self.first_number = now_ms * NUMBERS_PER_MS + 1
        """Every number below this may have been given out before this start, and then lost."""
        self._now_ms = now_ms
        self._unsaved_notices: list[Notice] = []
        self._add_to_total = database.insert(totals).on_conflict_do_update(
            index_elements=list(totals.primary_key),
            set_={"reports": totals.c.reports + 1, "rows": totals.c.rows + bindparam("more_rows")},
        )
        written_ms = self._value(select(tables.clock.c.written_ms))
        if (stopped_ms := self.state(STOPPED_AT)) is not None:
            with self.transaction() as db:
                forget_stop(db)
        if notice := start_notice(now_ms, written_ms, stopped_ms):
            self.note_lost(notice)

    def close(self) -> None:
        if self._owns_database:
            self.database.close()

    @property
    def failure(self) -> str | None:
        """Why the latest write failed, if it did."""
        return self.database.failure

    @contextmanager
    def transaction(self, now_ms: int | None = None) -> Iterator[Connection]:
        """All the writes inside it, or none. One that is inside another is part of it."""
        is_outermost = not self.database.is_writing
        with self.database.write() as db:
            if is_outermost and self._unsaved_notices:
                db.execute(tables.notices.insert(), [notice._asdict() for notice in self._unsaved_notices])
            if is_outermost and now_ms is not None:
                self._now_ms = now_ms
                db.execute(tables.clock.update(), {"written_ms": now_ms})
            yield db
        if is_outermost:
            self._unsaved_notices = []

    # Numbers are read from the tables each time, so a transaction that is undone uses none up.

    def next_number(self, column: Column[int]) -> int:
        """One that this column has never held, provided that its highest is never deleted."""
        return max(self._value(_highest(column)) + 1, self.first_number)

    @property
    def last_report(self) -> int:
        return self._value(_highest(reports.c.report, expired.c.report))

    @property
    def last_chunk(self) -> int:
        return self._value(_highest(readings.c.chunk))

    @property
    def next_report(self) -> int:
        return max(self.last_report + 1, self.first_number)

    @property
    def next_query_id(self) -> int:
        return self.next_number(tables.queries.c.id)

    def queries(self) -> list[QueryRecord]:
        return query_records(self._rows)

    def put_query(self, record: QueryRecord) -> None:
        self._put(self.database.upsert(tables.queries), record._asdict())

    @property
    def next_table_version(self) -> int:
        return self.next_number(tables.lookups.c.version)

    def table_versions(self) -> list[TableVersion]:
        return table_versions(self._rows)

    def add_table(self, table: TableVersion) -> None:
        self._put(tables.lookups.insert().values((*table[:3], table.lookup.as_json())))

    @property
    def next_fleet_version(self) -> int:
        return self.next_number(fleet_changes.c.version)

    def fleet_changes(self) -> list[FleetChange]:
        return changes_of_fleet(self._rows)

    def add_fleet_change(self, change: FleetChange) -> None:
        edits = [edit.as_json() for edit in change.edits]
        self._put(fleet_changes.insert(), change._asdict() | {"edits": edits})

    def add_report(self, report: Report, answer: bytes | None = None) -> None:
        kind = {"query": report.query, "status": report.status, "revised": report.revision > 0}
        with self.transaction() as db:
            db.execute(reports.insert(), report._asdict())
            if answer:
                db.execute(tables.answers.insert(), {"report": report.report, "data": answer})
            db.execute(
                self._add_to_total, kind | {"reports": 1, "rows": report.rows, "more_rows": report.rows}
            )

    def answer(self, report: int) -> bytes | None:
        return self._value(select(tables.answers.c.data).where(tables.answers.c.report == report))

    def last_window_start(self, query_id: int) -> int | None:
        """Retention removes a query's oldest windows first, and may have removed them all."""
        held = select(func.max(reports.c.window_start)).where(reports.c.query_id == query_id)
        removed = select(expired.c.window_start).where(expired.c.query_id == query_id)
        return self._value(select(func.coalesce(held.scalar_subquery(), removed.scalar_subquery())))

    def last_reported_ms(self) -> int:
        return self._value(select(reports.c.reported_at).order_by(reports.c.report.desc()).limit(1)) or 0

    def open_reports(self, since_ms: int) -> list[Report]:
        """The latest revision of each recent window, where more may follow."""
        # No window is reported before it ends, so the search can start from the last report before that.
        report, query = reports.c, tables.queries.c
        older = select(report.report).where(report.reported_at < since_ms).order_by(report.report.desc())
        is_recent = report.report > (self._value(older.limit(1)) or 0), report.window_end >= since_ms
        later = reports.alias("later").c
        is_revised = exists().where(
            later.query_id == report.query_id,
            later.window_start == report.window_start,
            later.revision > report.revision,
        )
        suspended = select(query.id).where(query.suspended.is_not(None))
        is_open = ~report.final, ~is_revised, report.query_id.not_in(suspended)
        found = self._rows(select(reports).where(*is_recent, *is_open).order_by(report.report))
        return [Report.of_row(row) for row in found]

    def add_readings(self, rows: np.ndarray) -> None:
        span = {"first_ms": int(rows[:, 1].min()), "last_ms": int(rows[:, 1].max())}
        chunk = {"chunk": self.next_number(readings.c.chunk), "data": pack_readings(rows)}
        self._put(readings.insert(), span | chunk)

    def readings_since(self, since_ms: int, width: int) -> Iterator[np.ndarray]:
        """Whole chunks, so some of the readings may be older."""
        chunks = select(readings.c.data).where(readings.c.last_ms >= since_ms).order_by(*_in_time(readings))
        return (unpack_readings(data, width) for (data,) in self._rows(chunks))

    def add_evidence(self, records: Sequence[tuple[int, bytes]], floor_ms: int) -> None:
        """Each is kept until the time that stands beside it falls below a floor. `history` gets a copy."""
        with self.transaction() as db:
            if records:
                db.execute(evidence.insert(), [{"last_ms": int(ms), "data": data} for ms, data in records])
                db.execute(uncondensed.insert(), [{"data": data} for _, data in records])
            db.execute(evidence.delete().where(evidence.c.last_ms < int(floor_ms)))

    def evidence_since(self, since_ms: int) -> Iterator[bytes]:
        """In the order in which it was added."""
        records = select(evidence.c.data).where(evidence.c.last_ms >= since_ms).order_by(evidence.c.id)
        return (data for (data,) in self._rows(records))

    def add_batches(self, first_ms: int, last_ms: int, data: bytes) -> None:
        """See `results.batches`."""
        self._put(tables.batches.insert(), {"first_ms": first_ms, "last_ms": last_ms, "data": data})

    # Questions about the past, and what the nodes' logs have told them

    @property
    def next_question_id(self) -> int:
        return self.next_number(questions.c.id)

    def put_question(self, number: int, unfinished: bool, record: object, answer: bytes | None) -> None:
        question = {"id": number, "unfinished": unfinished, "record": record, "answer": answer}
        self._put(self.database.upsert(questions), question)

    def question(self, number: int) -> Any:
        return self._value(select(questions.c.record).where(questions.c.id == number))

    def questions(self, unfinished: bool) -> list[Any]:
        """The most recent, oldest first."""
        records = select(questions.c.record).where(questions.c.unfinished == unfinished)
        newest = self._rows(records.order_by(questions.c.id.desc()).limit(RECENT_QUESTIONS))
        return [record for (record,) in newest][::-1]

    def add_recalled(self, first_ms: int, last_ms: int, rows: np.ndarray, evidence: bytes) -> None:
        """Kept like other readings, but outside the chunks that reports are made from."""
        span = {"id": self.next_number(recalled.c.id), "first_ms": first_ms, "last_ms": last_ms}
        self._put(recalled.insert(), span | {"readings": pack_readings(rows), "evidence": evidence})

    def recalled_evidence(self, start_ms: int, end_ms: int) -> Iterator[bytes]:
        return self._between(recalled.c.evidence, start_ms, end_ms)

    def readings_between(self, start_ms: int, end_ms: int, width: int) -> Iterator[np.ndarray]:
        """Live and recalled. Whole chunks, so some of the readings may lie outside the span."""
        for column in (readings.c.data, recalled.c.readings):
            yield from (unpack_readings(data, width) for data in self._between(column, start_ms, end_ms))

    def put_state(self, key: str, state: object) -> None:
        with self.transaction():
            put_state(self.database, key, state)

    def state(self, key: str) -> Any:
        return state_of(self._rows, key)

    @property
    def kept_from_ms(self) -> int:
        return self.state(KEPT_FROM) or 0

    def note_lost(self, text: str) -> None:
        """Leaves the operator a notice, once. It never fails: without room, it waits for the next write."""
        assert not self.database.is_writing, "a notice must not be undone with something else"
        if all(notice.text != text for notice in self.notices()):
            self._unsaved_notices.append(Notice(self._now_ms, text))
            with suppress(StoreError), self.transaction():
                pass

    def notices(self) -> list[Notice]:
        """The most recent, oldest first."""
        return (recent_notices(self._rows) + self._unsaved_notices)[-RECENT_NOTICES:]

    def _put(self, statement: Executable, values: Mapping[str, Any] | None = None) -> None:
        with self.transaction() as db:
            db.execute(statement, values)

    def _rows(self, statement: Executable) -> Sequence[Row[*tuple[Any, ...]]]:
        with self.database.own_connection() as db:
            return db.execute(statement).all()

    def _value(self, statement: Executable) -> Any:
        return next((value for (value,) in self._rows(statement)), None)

    def _between(self, column: Column[bytes], start_ms: int, end_ms: int) -> Iterator[bytes]:
        row = column.table.c
        overlapping = select(column).where(row.last_ms >= start_ms, row.first_ms < end_ms)
        return (data for (data,) in self._rows(overlapping.order_by(*_in_time(column.table))))


@cache
def _highest(*columns: Column[int]) -> Executable:
    each = union_all(*(select(func.max(column).label("number")) for column in columns)).subquery()
    return select(func.coalesce(func.max(each.c.number), 0))


def _in_time(table: Table) -> list[Any]:
    """The order of the table's index, which PostgreSQL would not keep to unless asked."""
    return [table.c.last_ms, table.c.first_ms, *table.primary_key]
