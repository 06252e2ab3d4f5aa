"""Publishes reports again, under new numbers, in a store that no base has open.

A backup may hold reports that clients have since been told to discard. Under their old numbers they lie
behind every cursor. Under new ones they are sent again, and the first `follows` the last that was never lost.
"""

import sqlite3

from meshjoin.store.tables import Report

PAGE_REPORTS = 1_000


def renumber(db: sqlite3.Connection, after: int, number: int) -> None:
    """Inside a transaction. All the reports after `after` go, in order, to `number` and those above it."""
    sql, first = "SELECT * FROM reports WHERE report > ? AND report < ? ORDER BY report LIMIT ?", number
    last_of: dict[str, int] = {}  # by the name of the query
    while page := db.execute(sql, [after, first, PAGE_REPORTS]).fetchall():
        for old in map(Report.of_row, page):
            row = old._replace(
                report=number,
                follows=number - 1 if number > first else old.follows,
                follows_in_query=last_of.get(old.query.lower(), old.follows_in_query),
            ).as_row()
            db.execute("DELETE FROM reports WHERE report = ?", [old.report])
            db.execute(f"INSERT INTO reports VALUES ({', '.join('?' * len(row))})", row)
            for table in ("answers", "newest"):
                db.execute(f"UPDATE {table} SET report = ? WHERE report = ?", [number, old.report])
            last_of[old.query.lower()], number = number, number + 1
