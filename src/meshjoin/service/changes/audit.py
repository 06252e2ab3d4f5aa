"""The last lines of the audit log go with the journal, so a change that comes back still says who made it."""

import json
import sqlite3
from contextlib import suppress

from meshjoin.service.changes.contents import Parts
from meshjoin.store.store import Store

MOST_LINES = 2_000
LONGEST_BYTES = 4_096  # of a line that keeps its request's body. The journal has a table's rows anyway


def with_later_lines(lines: Parts, db: sqlite3.Connection) -> Parts:
    """By their numbers, in order."""
    sql = "SELECT * FROM audit WHERE line > ? ORDER BY line DESC LIMIT ?"
    rows = db.execute(sql, [int(next(reversed(lines), 0)), MOST_LINES])
    later = [(str(line), json.dumps((at_ms, _shortened(record))).encode()) for line, at_ms, record in rows]
    return dict([*lines.items(), *reversed(later)][-MOST_LINES:]) if later else lines


def put_lines(store: Store, lines: Parts) -> None:
    """Inside a transaction."""
    for line, data in lines.items():
        store.write("INSERT OR IGNORE INTO audit VALUES (?, ?, ?)", [int(line), *json.loads(data)])


def _shortened(record: str) -> str:
    with suppress(ValueError, TypeError):  # an earlier release's file may have been edited
        if len(record) > LONGEST_BYTES:
            return f"{json.dumps(json.loads(record) | {'body': ''})}\n"
    return record
