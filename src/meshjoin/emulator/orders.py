"""What an operator has told the base, worked out from its store, so that it can be told again.

Given to an empty store in the same order, these orders lead to the same queries and lookup tables. Each text
is followed at once by its end, if it has one, and a table comes just before the first text that saw it. So a
replacement or a change of a table needs no order of its own: the old text ends, and the new one begins.

An end names its own text, because an old store may already hold later ones. Equal orders are counted, and
never merged: a table may be changed and changed back.
"""

import json
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Sequence
from typing import Literal, NamedTuple

from meshjoin.base.store import FleetChange, QueryRecord, TableVersion


class Order(NamedTuple):
    """Made of plain values, so that it can be logged, and sent to another process. `action` is a method
    of the base."""

    action: Literal["submit", "submit_with_override", "drop", "pause", "load_table", "change_fleet"]
    name: str  # of the query or the table
    first_tried_ms: int
    text: str | None = None  # the query's SQL, or the table or the edits as JSON
    submitted_ms: int | None = None  # with the SQL, it says which text of a query a repeated end belongs to

    @property
    def is_submission(self) -> bool:
        return self.action in ("submit", "submit_with_override")

    def is_about(self, name: str) -> bool:
        return self.name.lower() == name.lower()

    @property
    def arguments(self) -> tuple[str | int | None, ...]:
        match self.action:
            case "drop" | "pause" if self.text:
                return self.name, self.first_tried_ms, self.text, self.submitted_ms
            case "drop" | "pause":
                return self.name, self.first_tried_ms
            case "load_table":
                return self.name, self.text, self.first_tried_ms
            case _:
                return self.text, self.first_tried_ms


def orders_behind(
    queries: Sequence[QueryRecord], tables: Sequence[TableVersion], changes: Sequence[FleetChange] = ()
) -> Iterator[Order]:
    """All come oldest first."""
    unloaded, unmade = deque(tables), deque(changes)
    newest = {query.name.lower(): query for query in queries if query.admitted}
    for query in queries:
        while unloaded and unloaded[0].version <= query.tables_version:
            yield _loading(unloaded.popleft())
        while unmade and unmade[0].first_query_id <= query.id:
            yield _changing(unmade.popleft())
        yield Order(
            "submit_with_override" if query.overridden else "submit",
            query.name,
            query.submitted_ms,
            query.sql,
        )
        if query.dropped_ms is not None:
            is_paused = query.paused and query is newest.get(query.name.lower())
            yield Order(
                "pause" if is_paused else "drop", query.name, query.dropped_ms, query.sql, query.submitted_ms
            )
    yield from map(_loading, unloaded)
    yield from map(_changing, unmade)


def without(orders: Iterable[Order], done: Sequence[Order]) -> Iterator[Order]:
    """Each that is done cancels the first that equals it. A scheduled drop is of no text in particular, and
    is done if a text ended at that moment, and no other had been submitted to follow it."""
    left = Counter(done)
    for place, end in enumerate(done):
        successors = (each for each in done[place:] if each.is_submission and each.is_about(end.name))
        if end.action == "drop" and all(each.first_tried_ms >= end.first_tried_ms for each in successors):
            left[Order("drop", end.name, end.first_tried_ms)] += bool(end.text)
    for order in orders:
        left[order] -= 1
        if left[order] < 0:
            yield order


def as_new(orders: Sequence[Order], now_ms: int) -> Iterator[Order]:
    """An empty store owes nothing of the past, so it never hears of a text that has been dropped."""
    for place, order in enumerate(orders):
        text = order.text, order.first_tried_ms if order.is_submission else order.submitted_ms
        drops = (
            later
            for later in orders[place:]
            if later.action == "drop" and later.is_about(order.name)
            if not later.text or (later.text, later.submitted_ms) == text
        )
        if order.action == "load_table" or not any(drop.first_tried_ms <= now_ms for drop in drops):
            submitted_ms = None if order.submitted_ms is None else max(order.submitted_ms, now_ms)
            yield order._replace(first_tried_ms=max(order.first_tried_ms, now_ms), submitted_ms=submitted_ms)


def _loading(table: TableVersion) -> Order:
    return Order("load_table", table.name, table.loaded_ms, json.dumps(table.lookup.as_json()))


def _changing(change: FleetChange) -> Order:
    return Order(
        "change_fleet", "", change.recorded_ms, json.dumps([edit.as_json() for edit in change.edits])
    )
