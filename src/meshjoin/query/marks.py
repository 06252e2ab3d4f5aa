"""What operators have said of a station's readings over a span: that they are bad, or need correcting.

A reading is stored as it was measured, and marks are applied whenever it is used. Each node's marks are
kept as a lookup table, under a name that no other can have. So a query is bound to the marks that there
were when it was admitted, and they are saved, copied and restored like any table.

A corrected value is exact. So to a query, a column that any mark corrects has the places and the range that
its corrections need, at every station. The mesh still works in the raw column's units.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import astuple, dataclass, fields, replace
from decimal import Decimal
from typing import Any

import numpy as np

from meshjoin.deployment import Column, ColumnType, Deployment, Lookup, Table, value_range
from meshjoin.memo import kept_with_first
from meshjoin.query.boxes import Readings
from meshjoin.query.model import TS_LIMIT_MS

MARKED = "marked"  # the cause for which a report names a source that is marked as bad
PREFIX = "marks of node "
PLACES = 6  # of a gain or an offset
MOST_GAIN = 1_000  # so that a wide reading times a gain, in millionths, fits 64 bits
MOST_BITS = 63  # of a corrected value
# DuckDB multiplies decimals of up to 18 digits in 18 digits, and fails if that overflows.
LEAST_DIGITS = 19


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
    is_rounded: int = 0
    """As an earlier release stored it, and as its reports have it: into the raw column's places and range."""

    @property
    def id(self) -> str:
        return f"{self.node}-{self.number}"

    @property
    def is_bad(self) -> bool:
        return self.column is None

    def touches(self, start_ms: int, end_ms: int) -> bool:
        return self.undone_ms is None and self.start_ms < end_ms and start_ms < self.end_ms

    def line(self, raw: Column, scale: int) -> tuple[int, int]:
        """The factor and the addend that give a corrected value, in units of that place."""
        return int(Decimal(self.gain).scaleb(scale - raw.scale)), int(Decimal(self.offset).scaleb(scale))

    def corrected(self, scaled: np.ndarray, raw: Column, scale: int) -> np.ndarray:
        """Raw values, corrected and in units of that place."""
        factor, addend = self.line(raw, raw.scale + PLACES if self.is_rounded else scale)
        exact = scaled.astype(np.int64) * factor + addend
        if not self.is_rounded:
            return exact
        rounded = np.sign(exact) * ((np.abs(exact) + 10**PLACES // 2) // 10**PLACES)
        return rounded.clip(*value_range(raw)) * 10 ** (scale - raw.scale)


_COLUMNS = tuple(each.name for each in fields(Mark))
_TYPES: tuple[ColumnType, ...] = tuple(
    "integer" if name in ("node", "number", "is_rounded") or name.endswith("_ms") else "text"
    for name in _COLUMNS
)


def as_lookup(marks: Iterable[Mark]) -> Lookup:
    return Lookup(_COLUMNS, tuple(map(astuple, marks)), _TYPES)


def marks_in(lookups: Mapping[str, Lookup]) -> list[Mark]:
    """With those that have been undone, by node and number."""
    rows: list[Any] = [row for name, each in lookups.items() if name.startswith(PREFIX) for row in each.rows]
    whole = (row if len(row) == len(_COLUMNS) else (*row, 1) for row in rows)
    return sorted((Mark(*row) for row in whole), key=lambda mark: (mark.node, mark.number))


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


def corrected_table(table: Table, marks: Iterable[Mark]) -> Table:
    """With columns that hold every value that those marks can give."""
    own = [each for each in marks if each.table == table.name and each.undone_ms is None]
    columns = (
        _holding(raw, [m for m in own if m.column == raw.name and not m.is_rounded]) for raw in table.columns
    )
    return replace(table, columns=tuple(columns))


def _holding(raw: Column, marks: Sequence[Mark]) -> Column:
    if not marks:
        return raw
    scale = max(max(raw.scale + _places(each.gain), _places(each.offset)) for each in marks)
    lines = [(10 ** (scale - raw.scale), 0), *(each.line(raw, scale) for each in marks)]
    most = max(abs(end * factor + addend) for factor, addend in lines for end in raw.limits)
    digits = max(len(str(most)), raw.precision + scale - raw.scale, LEAST_DIGITS)
    return Column(raw.name, digits, scale, raw.nullable, most.bit_length() + 1)


def _places(number: str) -> int:
    return max(-int(Decimal(number).normalize().as_tuple().exponent), 0)


@kept_with_first()
def queried_tables(deployment: Deployment) -> Mapping[str, Table]:
    """The sensor tables, as a query sees them."""
    marks = marks_of(deployment)
    return {name: corrected_table(table, marks) for name, table in deployment.settings.tables.items()}


@kept_with_first()
def as_if_measured(deployment: Deployment) -> Deployment:
    """With no marks, and with sensors that measure what `as_queried` gives."""
    lookups = {name: each for name, each in deployment.lookups.items() if not name.startswith(PREFIX)}
    settings = replace(deployment.settings, tables=queried_tables(deployment))
    return replace(deployment, settings=settings, lookups=lookups, history={})


def as_queried(readings: Readings, deployment: Deployment) -> tuple[Readings, np.ndarray]:
    """The readings under the marks, in the units of `queried_tables`, and a mask of those that are left. The
    given ones stay as they are."""
    is_kept, marks = np.ones(len(readings.ts), bool), marks_of(deployment)
    span = (int(readings.ts.min()), int(readings.ts.max()) + 1) if len(readings.ts) else (0, 0)
    if not (names := {each.table for each in marks if each.touches(*span) or not each.is_bad}):
        return readings, is_kept
    values, nodes = readings.values.astype(np.int64), np.array(deployment.registry.nodes)[readings.indexes]
    for name in names:
        is_its = np.array([each.kind == name for each in deployment.stations])[readings.indexes]
        own = [each for each in marks if each.table == name and each.touches(*span)]
        tables = deployment.settings.tables[name], queried_tables(deployment)[name]
        values[is_its], is_bad = under(own, *tables, nodes[is_its], readings.ts[is_its], values[is_its])
        is_kept[is_its] = ~is_bad
    return Readings(readings.indexes[is_kept], readings.ts[is_kept], values[is_kept]), is_kept


def under(
    marks: Iterable[Mark], table: Table, corrected: Table, nodes: np.ndarray, ts: np.ndarray, raw: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """One table's readings in the units of its `corrected_table`, and a mask of the bad ones."""
    values, is_bad = raw.copy(), np.zeros(len(ts), bool)
    marked = [(each, rows_under(each, nodes == each.node, ts)) for each in marks]
    for at, (column, wide) in enumerate(zip(table.columns, corrected.columns, strict=True)):
        values[:, at] *= 10 ** (wide.scale - column.scale)
        for mark, rows in marked:
            is_bad[rows] |= mark.is_bad
            if mark.column == column.name:
                values[rows, at] = mark.corrected(raw[rows, at], column, wide.scale)
        if column.nullable:
            values[raw[:, at] == column.null, at] = wide.null
    return values, is_bad


def rows_under(mark: Mark, is_its_node: np.ndarray, ts: np.ndarray) -> np.ndarray:
    rows = np.flatnonzero(is_its_node)
    return rows[(mark.start_ms <= ts[rows]) & (ts[rows] < mark.end_ms)]
