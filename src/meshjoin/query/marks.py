"""What operators have said of a station's readings over a span: that they are bad, or need correcting.

A reading is stored as it was measured, and marks are applied whenever it is used. Each node's marks are
kept as a lookup table, under a name that no other can have. So a query is bound to the marks that there
were when it was admitted, and they are saved, copied and restored like any table.
"""

from collections.abc import Iterable, Mapping
from dataclasses import astuple, dataclass, fields
from decimal import Decimal
from typing import Any

import numpy as np

from meshjoin.deployment import Column, ColumnType, Deployment, Lookup, value_range
from meshjoin.memo import kept_with_first
from meshjoin.query.boxes import Readings
from meshjoin.query.model import TS_LIMIT_MS

MARKED = "marked"  # the cause for which a report names a source that is marked as bad
PREFIX = "marks of node "
PLACES = 6  # of a gain or an offset
MOST_GAIN = 1_000  # so that a wide reading times a gain, in millionths, fits 64 bits


@dataclass(frozen=True)
class Mark:
    """From its start until just before its end. With no `column`, the readings are bad."""

    node: int
    number: int
    table: str
    start_ms: int
    end_ms: int = TS_LIMIT_MS
    column: str | None = None
    gain: str = "1"
    offset: str = "0"
    note: str = ""
    made_ms: int = 0
    made_by: str | None = None
    undone_ms: int | None = None
    undone_by: str | None = None
    as_of_ms: int = 0
    """When its node's marks were last stored. No window that ended before then is answered by this copy."""

    @property
    def id(self) -> str:
        return f"{self.node}-{self.number}"

    @property
    def is_bad(self) -> bool:
        return self.column is None

    def touches(self, start_ms: int, end_ms: int) -> bool:
        return self.undone_ms is None and self.start_ms < end_ms and start_ms < self.end_ms

    def corrected(self, scaled: np.ndarray, column: Column) -> np.ndarray:
        """Rounded to the column's last place, halves away from zero, and kept within its range."""
        gain, offset = Decimal(self.gain).scaleb(PLACES), Decimal(self.offset).scaleb(PLACES + column.scale)
        exact = scaled.astype(np.int64) * int(gain) + int(offset)
        rounded = np.sign(exact) * ((np.abs(exact) + 10**PLACES // 2) // 10**PLACES)
        is_null = column.nullable & (scaled == column.null)
        return np.where(is_null, scaled, rounded.clip(*value_range(column)))


_COLUMNS = tuple(each.name for each in fields(Mark))
_TYPES: tuple[ColumnType, ...] = tuple(
    "integer" if name in ("node", "number") or name.endswith("_ms") else "text" for name in _COLUMNS
)


def as_lookup(marks: Iterable[Mark]) -> Lookup:
    return Lookup(_COLUMNS, tuple(map(astuple, marks)), _TYPES)


def marks_in(lookups: Mapping[str, Lookup]) -> list[Mark]:
    """With those that have been undone, by node and number."""
    rows: list[Any] = [row for name, each in lookups.items() if name.startswith(PREFIX) for row in each.rows]
    return sorted((Mark(*row) for row in rows), key=lambda mark: (mark.node, mark.number))


@kept_with_first()
def marks_of(deployment: Deployment) -> list[Mark]:
    """Those that are in force."""
    marks = marks_in(deployment.lookups)
    return [each for each in marks if each.undone_ms is None and each.node in deployment.index_of]


def tables_changed_by(name: str, lookup: Lookup) -> set[str]:
    """In lower case: those whose rows a new version of that lookup table changes."""
    return {mark.table.lower() for mark in marks_in({name: lookup})} | {name.lower()}


def differing(then: Iterable[Mark], now: Iterable[Mark], start_ms: int, end_ms: int) -> set[int]:
    """The nodes whose readings of that span the two treat differently."""

    def effects(marks: Iterable[Mark]) -> set[tuple[int, object]]:
        return {
            (m.node, (max(m.start_ms, start_ms), min(m.end_ms, end_ms), m.column, m.gain, m.offset))
            for m in marks
            if m.touches(start_ms, end_ms)
        }

    return {node for node, _ in effects(then) ^ effects(now)}


def applied(readings: Readings, deployment: Deployment) -> tuple[Readings, np.ndarray]:
    """The readings as a query sees them under the marks, and a mask of those that are left. The given ones
    stay as they are."""
    is_kept, values = np.ones(len(readings.ts), bool), readings.values
    span = (int(readings.ts.min()), int(readings.ts.max()) + 1) if len(readings.ts) else (0, 0)
    if not (marks := [each for each in marks_of(deployment) if each.touches(*span)]):
        return readings, is_kept
    values = values.copy()
    for mark in marks:
        rows = rows_under(mark, readings.indexes == deployment.index_of[mark.node], readings.ts)
        is_kept[rows] &= not mark.is_bad
        for at, column in enumerate(deployment.settings.tables[mark.table].columns):
            if column.name == mark.column:
                values[rows, at] = mark.corrected(values[rows, at], column)
    return Readings(readings.indexes[is_kept], readings.ts[is_kept], values[is_kept]), is_kept


def rows_under(mark: Mark, is_its_node: np.ndarray, ts: np.ndarray) -> np.ndarray:
    rows = np.flatnonzero(is_its_node)
    return rows[(mark.start_ms <= ts[rows]) & (ts[rows] < mark.end_ms)]
