"""Publishes reports again, under new numbers.

After the loss of every copy, a backup may hold reports that clients have since been told to discard.
Under their old numbers they lie behind every cursor. Under new ones they are sent again, and the first
`follows` the last that was never lost.
"""

import json
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from meshjoin.store.tables import Report

PAGE_REPORTS = 1_000
RENUMBERED = "renumbered"  # a key of the state: the first and last old number, if readers were at work


def events_by_cause(db: sqlite3.Connection, after: int) -> dict[int, list[dict[str, Any]]]:
    """Those of alarms, by the report that they name, if it is above that number."""
    caused = defaultdict[int, list[dict[str, Any]]](list)
    for (record,) in db.execute("SELECT record FROM alarm_events"):
        if ((event := json.loads(zlib.decompress(record))).get("report") or 0) > after:
            caused[event["report"]].append(event)
    return caused


def renumber(
    between: Callable[[int, int, int], list[Report]],
    write: Callable[[str, Sequence[object]], None],
    caused: Mapping[int, list[dict[str, Any]]],
    after: int,
    number: int,
) -> None:
    """Inside a transaction. All the reports after `after` go, in order, to `number` and those above it."""
    first = number
    last_of: dict[str, int] = {}  # by the name of the query
    while page := between(after, first, PAGE_REPORTS):
        for old in page:
            row = old._replace(
                report=number,
                follows=number - 1 if number > first else old.follows,
                follows_in_query=last_of.get(old.query.lower(), old.follows_in_query),
            ).as_row()
            write("DELETE FROM reports WHERE report = ?", [old.report])
            write(f"INSERT INTO reports VALUES ({', '.join('?' * len(row))})", row)
            for table in ("answers", "newest"):
                write(f"UPDATE {table} SET report = ? WHERE report = ?", [number, old.report])
            for event in caused.get(old.report, ()):
                record = zlib.compress(json.dumps(event | {"report": number}).encode())
                write("UPDATE alarm_events SET record = ? WHERE event = ?", [record, event["event"]])
            last_of[old.query.lower()], number = number, number + 1
