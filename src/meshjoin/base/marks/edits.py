"""What an operator can do to marks: make one, end it and undo it. None is ever removed from the record.

Each edit is a pure function of the marks that there are, and gives the next version of one node's table.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from typing import NamedTuple

from meshjoin.deployment import Deployment, Lookup, Table
from meshjoin.query.marks import (
    MOST_BITS,
    MOST_GAIN,
    PLACES,
    PREFIX,
    Mark,
    as_lookup,
    corrected_table,
    marks_in,
)
from meshjoin.query.model import TS_LIMIT_MS, suggestion

MOST_MARKS = 500  # of one node, since each version of its table has them all
MOST_OFFSET = 10**9


class MarkRefused(Exception):
    """Nothing has changed."""


class NoSuchMark(MarkRefused):
    pass


class Edit(NamedTuple):
    mark: Mark
    lookup: Lookup | None  # None if it is so already

    @property
    def name(self) -> str:
        return f"{PREFIX}{self.mark.node}"


Editing = Callable[[Deployment, int], Edit]
"""From the newest tables and the time. Raises MarkRefused."""


def node_named(station: int | str, deployment: Deployment, start_ms: int, end_ms: int) -> int:
    """The one that stood there in that span, and nowhere else. A name goes before an id in text."""
    if isinstance(station, int):
        return station
    fleet, tables = deployment.fleet, deployment.settings.tables
    ever = {s.node for s, *_ in fleet.during(0, TS_LIMIT_MS) if station in s.names and s.kind in tables}
    if not ever:
        with suppress(ValueError):
            return int(station)
        raise NoSuchMark(f"there is no station {station!r} that measures anything")
    stays = [s for s, *_ in fleet.during(start_ms, max(end_ms, start_ms + 1)) if s.node in ever]
    nodes = {each.node for each in stays if station in each.names}
    if len(nodes) != 1:
        listed = ", ".join(map(str, sorted(nodes or ever)))
        had = (
            f"the nodes {listed} in that span"
            if nodes
            else f"no node in that span, and {listed} at other times"
        )
        raise MarkRefused(f"{station} has {had}: give the id of one")
    if any(each.node in nodes and station not in each.names for each in stays):
        raise MarkRefused(
            f"node {min(nodes)} is at {station} for only part of that span: give that part, or its id"
        )
    return min(nodes)


def make(wanted: Mark, deployment: Deployment, now_ms: int) -> Edit:
    """Its `column` may be "" if the table has only one. To repeat a mark changes nothing."""
    station = next((each for each in deployment.fleet.enrolled if each.node == wanted.node), None)
    if not (station and (table := deployment.settings.tables.get(station.kind))):
        raise NoSuchMark(f"there is no node {wanted.node} that measures anything")
    own = _of_node(deployment, wanted.node)
    mark = replace(wanted, number=len(own) + 1, table=table.name, made_ms=now_ms)
    mark = mark if mark.is_bad else _as_correction(mark, table)
    if any(
        each.bits > MOST_BITS
        for each in corrected_table(table, [*marks_in(deployment.lookups), mark]).columns
    ):
        raise MarkRefused(
            f"corrected values of {mark.column} would have too many digits: give fewer decimal places"
        )
    for old in own:
        if (
            replace(
                mark, number=old.number, made_ms=old.made_ms, as_of_ms=old.as_of_ms, is_rounded=old.is_rounded
            )
            == old
        ):
            return Edit(old, None)
    if len(own) >= MOST_MARKS:
        raise MarkRefused(f"node {mark.node} has {MOST_MARKS} marks, and may have no more")
    return _with(mark, own, now_ms)


def end(mark_id: str, end_ms: int, deployment: Deployment, now_ms: int) -> Edit:
    if (mark := _found(deployment, mark_id)).undone_ms is not None:
        raise MarkRefused(f"mark {mark.id} has been undone")
    if mark.end_ms == end_ms:
        return Edit(mark, None)
    return _with(replace(mark, end_ms=end_ms), _of_node(deployment, mark.node), now_ms)


def undo(mark_id: str, by: str | None, deployment: Deployment, now_ms: int) -> Edit:
    if (mark := _found(deployment, mark_id)).undone_ms is not None:
        return Edit(mark, None)
    return _with(replace(mark, undone_ms=now_ms, undone_by=by), _of_node(deployment, mark.node), now_ms)


def as_of(marks: Sequence[Mark], now_ms: int) -> list[Mark]:
    return [replace(each, as_of_ms=now_ms, is_rounded=0) for each in marks]


def _with(mark: Mark, own: Sequence[Mark], now_ms: int) -> Edit:
    if not 0 <= mark.start_ms < mark.end_ms <= TS_LIMIT_MS:
        raise MarkRefused("a mark must begin before it ends, and not before the mesh was started")
    for old in (each for each in own if each.number != mark.number and mark.undone_ms is None):
        if old.touches(mark.start_ms, mark.end_ms) and (old.is_bad or mark.column in (None, old.column)):
            raise MarkRefused(f"it would overlap mark {old.id} ({old.note!r}): end or undo that first")
    return Edit(mark, as_lookup(as_of([*own[: mark.number - 1], mark, *own[mark.number :]], now_ms)))


def _of_node(deployment: Deployment, node: int) -> list[Mark]:
    return [each for each in marks_in(deployment.lookups) if each.node == node]


def _found(deployment: Deployment, mark_id: str) -> Mark:
    if not (mark := next((each for each in marks_in(deployment.lookups) if each.id == mark_id), None)):
        raise NoSuchMark(f"there is no mark {mark_id}")
    return mark


def _as_correction(mark: Mark, table: Table) -> Mark:
    columns = {each.name.lower(): each for each in table.columns}
    if not mark.column and len(columns) > 1:
        raise MarkRefused(f"say which column of {table.name} to correct: {', '.join(columns)}")
    if not (column := columns.get((mark.column or table.columns[0].name).lower())):
        raise MarkRefused(
            f"{table.name} has no column {mark.column}{suggestion(str(mark.column), [*columns])}"
        )
    gain, offset = Decimal(mark.gain), Decimal(mark.offset)
    if not 0 < gain <= MOST_GAIN:
        raise MarkRefused(f"a gain must be above 0, and at most {MOST_GAIN:,}")
    if offset.copy_abs() > MOST_OFFSET:
        raise MarkRefused(f"an offset may be at most {MOST_OFFSET:,} either way")
    if any(each != round(each, PLACES) for each in (gain, offset)):
        raise MarkRefused(f"a gain or an offset may have at most {PLACES} decimal places")
    if (gain, offset) == (1, 0):
        raise MarkRefused("a gain of 1 and an offset of 0 correct nothing")
    gain_text, offset_text = (f"{(round(each, PLACES) + 0).normalize():f}" for each in (gain, offset))
    return replace(mark, column=column.name, gain=gain_text, offset=offset_text)
