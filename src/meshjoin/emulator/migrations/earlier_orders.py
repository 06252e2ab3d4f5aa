"""What version 1 had yet to give back to a base whose store had been wiped or rolled back.

It kept a list of orders: each text, followed at once by its end if it had one, and each table just before the
first text that saw it. Later versions keep a copy of the catalog. The orders do not say which texts were
refused. So one that may still be running stays an order, and is judged again, as version 1 would have done.
"""

import sqlite3
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

CATALOG_VERSION = 2  # that of an upgraded store is at most 1
REFUSED, OVERRIDDEN = "it was refused, for a reason that was lost with the store", "energy"

Row = tuple[Any, ...]


class _Order(NamedTuple):
    action: str
    name: str
    given_ms: int
    text: str | None  # SQL, or a table as JSON. A drop with none is the scenario's
    submitted_ms: int | None  # of the text that it ends

    def ends(self, submission: "_Order") -> bool:
        return (self.text, self.submitted_ms) == (submission.text, submission.given_ms)


class _Record(NamedTuple):
    id: int
    name: str
    sql: str | None
    admitted: bool
    reason: str | None
    warning: str | None
    submitted_ms: int
    dropped_ms: int | None
    paused: bool
    overridden: str | None
    tables_version: int


def as_catalog(listed: Sequence[Row], store: Path, wiped_by_ms: int) -> tuple[Row, list[Row]]:
    """A copy of what the store lacks, and the orders that are left. After a wipe, no text owes the past."""
    records = [*map(_Record._make, _stored(store, "queries", ", ".join(_Record._fields)))]
    tables, orders = _stored(store, "lookups", "*"), [_Order(*each) for each in listed]
    if wiped_by_ms:
        orders = _begun_anew(orders, wiped_by_ms)
    held = [*((r.name, r.submitted_ms, r.sql) for r in records), *(table[1:] for table in tables)]
    left = []
    for at, order in enumerate(orders):
        version = tables[-1][0] if tables else 0
        if order.submitted_ms is not None:
            text = order.text, order.submitted_ms
            for position in [
                n for n, r in enumerate(records) if r.admitted and (r.sql, r.submitted_ms) == text
            ][-1:]:
                records[position] = records[position]._replace(
                    dropped_ms=order.given_ms, paused=order.action == "pause"
                )
        elif order[1:4] in held:
            held.remove(order[1:4])
        elif order.action == "load_table":
            tables.append((version + 1, *order[1:4]))
        elif record := _decided(order, orders[at + 1 :], records[-1].id + 1 if records else 1, version):
            records.append(record)
        else:
            left.append(order[:4])
    ended_id = max((record.id for record in records if record.dropped_ms is not None), default=0)
    copy = CATALOG_VERSION, tables[-1][0] if tables else 0, [*map(tuple, records)], tables
    return copy, [(*order, ended_id) for order in left]


def _decided(order: _Order, later: Sequence[_Order], id_: int, tables_version: int) -> _Record | None:
    """A text that has ended was admitted. One that has not, though a later one of its name has, was not."""
    ends = [
        each for each in later if each.submitted_ms is not None and each.name.lower() == order.name.lower()
    ]
    overridden = OVERRIDDEN if order.action == "submit_with_override" else None
    if order.action == "drop" or not (ends or overridden):
        return None
    reason = None if overridden or later[0].ends(order) else REFUSED
    decision = reason is None, reason, None
    return _Record(
        id_, order.name, order.text, *decision, order.given_ms, None, False, overridden, tables_version
    )


def _begun_anew(orders: Sequence[_Order], now_ms: int) -> list[_Order]:
    """The orders, without those of queries that have been dropped or replaced."""
    kept: list[_Order] = []
    for order in orders:
        if order.action != "drop":
            kept.append(order)
        elif order.text:
            kept = kept[:-1] if kept and order.ends(kept[-1]) else kept
        else:
            kept = [
                each
                for each in kept
                if each.action == "load_table" or each.name.lower() != order.name.lower()
            ]
    return [
        each._replace(given_ms=now_ms, submitted_ms=None if each.submitted_ms is None else now_ms)
        for each in kept
    ]


def _stored(store: Path, table: str, columns: str) -> list[Row]:
    if not store.exists():
        return []
    try:
        with closing(sqlite3.connect(f"{store.resolve().as_uri()}?mode=ro", uri=True)) as db:
            has_table = db.execute("SELECT 1 FROM sqlite_master WHERE name = ?", [table]).fetchone()
            return db.execute(f"SELECT {columns} FROM {table} ORDER BY 1").fetchall() if has_table else []
    except sqlite3.DatabaseError as error:
        raise OSError(f"{store} cannot be read: {error}") from None
