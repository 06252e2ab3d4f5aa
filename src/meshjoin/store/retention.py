"""Removes what is old from the store, a little at a time. These are commits, so every copy follows.

Reports go in the order of their numbers, so those that stay are still one chain. A listing's rows are made
from readings, so those stay for as long as any report on their window does. The `Floor` is raised in the
commit that first removes anything below it, and nothing below it may be believed, even if it is still there.
Only its `evidence_ms` can fall, together with the removal of all the evidence that lay below that.
The last row of each table always stays, since numbers go on from its.
"""

import json
import sqlite3
from collections.abc import Callable, Sequence
from itertools import takewhile

from meshjoin.store.file import require_whole, without_checksum
from meshjoin.store.store import Store
from meshjoin.store.tables import FLOOR, Floor, Report

REPORTS_AT_ONCE, SPANS_AT_ONCE, QUESTIONS_AT_ONCE = 500, 50, 5
ANSWERS_AT_ONCE_BYTES = 4 << 20  # each row that goes is read, for its checksum
SPANNING = "readings", "recalled", "batches"


def remove_before(store: Store, before_ms: int, margin_ms: int, alarm_events: Sequence[int]) -> bool:
    """Removes some of what is older than that time, and those alarm events. Readings stay for `margin_ms`
    longer.

    Returns whether anything went. Raises StoreError."""
    old = store.floor
    reports = store.read(lambda db: _old_reports(db, before_ms, store.last_report - 1))
    questions = store.read(lambda db: _old_questions(db, before_ms))
    evidence_ms = max(old.evidence_ms, store.read(lambda db: _first_start_ms(db, before_ms)) - margin_ms)
    readings_ms = max(old.readings_ms, evidence_ms)
    spans = store.read(lambda db: {table: _old_spans(db, table, evidence_ms) for table in SPANNING})
    lines = store.read(lambda db: _old_lines(db, before_ms))
    if not (reports or questions or alarm_events or lines or any(spans.values())):
        return False
    floor = Floor(
        max(old.windows_ms, before_ms),
        readings_ms,
        max([old.report, *reports]),
        max([old.question, *questions]),
        max([old.alarm_event, *alarm_events]),
        readings_ms - evidence_ms,
    )
    with store.transaction():
        store.put_state(FLOOR, floor)
        store.write("DELETE FROM reports WHERE report <= ?", [floor.report])
        store.write("DELETE FROM answers WHERE report <= ?", [floor.report])
        store.write("DELETE FROM questions WHERE id <= ?", [floor.question])
        store.write("DELETE FROM notices WHERE at_ms < ?", [before_ms])
        store.write("DELETE FROM audit WHERE line <= ?", [max(lines, default=0)])
        store.write(f"DELETE FROM alarm_events WHERE event IN ({_marks(alarm_events)})", alarm_events)
        for table, rows in spans.items():
            store.write(
                f"DELETE FROM {table} WHERE rowid IN ({_marks(rows)}) AND +last_ms < ?", [*rows, evidence_ms]
            )
    return True


def lower_evidence_floor(store: Store, to_ms: int, since: Callable[[int, bytes], bytes]) -> None:
    """`since` cuts from a record what it says of the time before some moment. Raises StoreError."""
    floor = store.floor

    def cut_records(db: sqlite3.Connection) -> list[tuple[str, list[object]]]:
        require_whole(db, "evidence_by_time", "recalled_by_time")
        return [
            (f"UPDATE {table} SET {column} = ? WHERE number = ?", [since(floor.evidence_ms, record), number])
            for table, column in (("evidence", "data"), ("recalled", "evidence"))
            for number, record in db.execute(
                f"SELECT number, {column} FROM {table} WHERE last_ms >= ? AND first_ms < ?",
                [to_ms, floor.evidence_ms],
            )
        ]

    writes = store.read(cut_records)
    with store.transaction():
        for each in writes:
            store.write(*each)
        store.put_state(FLOOR, floor._replace(refetched_ms=floor.readings_ms - to_ms))


def _old_reports(db: sqlite3.Connection, before_ms: int, last: int) -> list[int]:
    size = "SELECT length(data) FROM answers WHERE answers.report = reports.report"
    sql = f"SELECT coalesce(({size}), 0), * FROM reports WHERE report <= ? ORDER BY report LIMIT ?"
    numbers, total_bytes = [], 0
    for size_bytes, *row in db.execute(sql, [last, REPORTS_AT_ONCE]).fetchall():
        report = Report._make(without_checksum(row))
        if report.reported_at >= before_ms or total_bytes > ANSWERS_AT_ONCE_BYTES:
            break
        numbers.append(report.report)
        total_bytes += size_bytes
    return numbers


def _old_questions(db: sqlite3.Connection, before_ms: int) -> list[int]:
    require_whole(db, "question_records")
    rows = db.execute("SELECT record FROM questions ORDER BY id LIMIT ?", [QUESTIONS_AT_ONCE + 1]).fetchall()
    records = (json.loads(record) for (record,) in rows[:-1])
    return [
        each["id"] for each in takewhile(lambda each: (each["ended_ms"] or before_ms) < before_ms, records)
    ]


def _first_start_ms(db: sqlite3.Connection, latest_ms: int) -> int:
    """Of the windows that have a report."""
    first = "SELECT min(window_start) FROM reports WHERE query_id = newest.query_id"
    [(start_ms,)] = db.execute(f"SELECT coalesce(min(({first})), ?) FROM newest", [latest_ms])
    return min(start_ms, latest_ms)


def _old_spans(db: sqlite3.Connection, table: str, before_ms: int) -> list[int]:
    is_old = f"last_ms < ? AND +rowid < (SELECT max(rowid) FROM {table})"
    sql = f"SELECT rowid FROM {table} WHERE {is_old} ORDER BY last_ms LIMIT ?"
    return [row for (row,) in db.execute(sql, [before_ms, SPANS_AT_ONCE])]


def _old_lines(db: sqlite3.Connection, before_ms: int) -> list[int]:
    rows = db.execute("SELECT line, at_ms FROM audit ORDER BY line LIMIT ?", [SPANS_AT_ONCE]).fetchall()
    return [line for line, _ in takewhile(lambda row: row[1] < before_ms, rows[:-1])]


def _marks(values: Sequence[int]) -> str:
    return ", ".join("?" * len(values))
