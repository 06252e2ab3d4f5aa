"""Removes what has grown old, a little at a time, so that the store stops growing.

A window goes with all its reports at once, and only when the last of them is old. A query's windows go oldest
first. Readings go only when no report that remains was made from them. Nothing goes that the base still
needs, however old it is: it says from when that is.

What remains therefore never changes, and `Archive` can tell what is gone from what never was.
"""

from itertools import takewhile

from sqlalchemy import ColumnElement, Connection, Table, func, select, tuple_

from meshjoin.base.store.schema import all_tables
from meshjoin.base.store.schema.core import answers, expired, queries, questions, reports
from meshjoin.base.store.store import KEPT_FROM, Store

# In one transaction, for which the base's loop waits.
MOST_REPORTS = 1_000
MOST_ROWS = 200  # of each other table


def expire(store: Store, before_ms: int, needed_from_ms: int) -> bool:
    """Removes some of what is older than both. Returns whether there may be more. Raises StoreError."""
    with store.transaction() as db:
        room, kept_from_ms = MOST_REPORTS, min(before_ms, needed_from_ms)
        for query_id, start_ms in _oldest_windows(db):
            if room > 0 and start_ms < kept_from_ms:
                room -= _expire_windows(store, db, query_id, before_ms, needed_from_ms, room)
        kept_from_ms = min([kept_from_ms, *(start_ms for _, start_ms in _oldest_windows(db))])
        _expire_questions(db, before_ms)
        if kept_from_ms <= 0:
            return room <= 0
        store.put_state(KEPT_FROM, max(kept_from_ms, store.kept_from_ms))
        removed = [
            _delete_some(db, table, is_expired(table, kept_from_ms))
            for table in reversed(all_tables())
            if (is_expired := table.info.get("expired"))
        ]
    return room <= 0 or MOST_ROWS in removed


def _oldest_windows(db: Connection) -> list[tuple[int, int]]:
    """Of each query that has reports: its id, and that window's start."""
    oldest = select(func.min(reports.c.window_start)).where(reports.c.query_id == queries.c.id)
    found = db.execute(select(queries.c.id, oldest.scalar_subquery()).where(queries.c.admitted))
    return [(query_id, start_ms) for query_id, start_ms in found if start_ms is not None]


def _expire_windows(
    store: Store, db: Connection, query_id: int, before_ms: int, needed_from_ms: int, most: int
) -> int:
    """Returns how many reports went."""
    report, of_query = reports.c, reports.c.query_id == query_id
    windows = (
        select(report.window_start, func.max(report.reported_at), func.max(report.report))
        .where(of_query, report.window_start < min(before_ms, needed_from_ms))
        .group_by(report.window_start)
        .order_by(report.window_start)
    )
    if not (
        old := list(takewhile(lambda window: window[1] < before_ms, db.execute(windows.limit(most)).all()))
    ):
        return 0
    is_old = of_query, report.window_start <= (last_start_ms := old[-1][0])
    highest = max(db.scalar(select(expired.c.report).filter_by(query_id=query_id)) or 0, *(w[2] for w in old))
    mark = {"query_id": query_id, "window_start": last_start_ms, "report": highest}
    db.execute(store.database.upsert(expired), mark)
    db.execute(answers.delete().where(answers.c.report.in_(select(report.report).where(*is_old))))
    return db.execute(reports.delete().where(*is_old)).rowcount


def _expire_questions(db: Connection, before_ms: int) -> None:
    """The newest stays, since the next takes its number from it."""
    question, newest = questions.c, select(func.max(questions.c.id)).scalar_subquery()
    ended = select(question.id, question.record).where(~question.unfinished, question.id < newest)
    oldest = db.execute(ended.order_by(question.id).limit(MOST_ROWS)).all()
    if old := [number for number, record in oldest if record["ended_ms"] < before_ms]:
        db.execute(questions.delete().where(question.id.in_(old)))


def _delete_some(db: Connection, table: Table, is_expired: ColumnElement[bool]) -> int:
    some = select(*table.primary_key).where(is_expired).limit(MOST_ROWS).correlate(None)
    return db.execute(table.delete().where(tuple_(*table.primary_key).in_(some))).rowcount
