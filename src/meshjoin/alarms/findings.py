"""What a window's rows say of each place, and what tells two places apart."""

import math
import re
import sys
from collections.abc import Iterable, Sequence
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.alarms.model import RANKS, Alarm, AlarmRefused, Cell, Rule, Severity

NUMBERS = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal
TEXTS = pa.types.is_string, pa.types.is_large_string
KINDS = {"place": (*NUMBERS, *TEXTS, pa.types.is_boolean), "value": NUMBERS, "severity": TEXTS}
SPELLING = re.compile(r"true|false|[-+]?([0-9]{1,40}\.?|[0-9]{0,40}\.[0-9]{1,40})")
CORRECTION_M = 50  # by which a node with no name may move, and still be at its place
MOST_PLACES = 20_000  # that match in one window. Beyond the worst so many, a place is unknown

Place = tuple[Cell, ...]
"""To serve as a key, it must come from `place_of`."""


class Match(NamedTuple):
    severity: Severity
    value: float | None = None
    provisional: bool = False
    exercise: bool | None = False  # None if an early release did not record it


Dated = tuple[int, Match]
"""With the end of its window."""


def worst_of(matches: Sequence[Dated]) -> Dated:
    """The first of the most severe."""
    return max(matches, key=lambda each: RANKS[each[1].severity])


class Site(NamedTuple):
    """A place as people know it."""

    name: str
    catchment: str | None
    nodes: list[int]
    x: int | None = None
    y: int | None = None
    is_named: bool = True

    def is_other_than(self, alarm: "Alarm | Site") -> bool:
        """Its node has been carried to another station. A name or a position alone is only corrected.
        But a node with no name goes by its position."""
        is_renamed = (self.name, self.catchment) != (alarm.name, alarm.catchment)
        if not self.is_named and self.x is not None and alarm.x is not None:
            is_renamed |= math.hypot(self.x - alarm.x, (self.y or 0) - (alarm.y or 0)) > CORRECTION_M
        return is_renamed and (self.x, self.y) != (alarm.x, alarm.y)


class _Spelt(str):
    """A text that equals the number or truth that it spells, but no other spelling of that."""

    value: Cell

    def __hash__(self) -> int:
        return hash(self.value)

    def __eq__(self, other: object) -> bool:
        return super().__eq__(other) if isinstance(other, str) else self.value == other

    def __ne__(self, other: object) -> bool:
        return not self == other


def place_of(values: Iterable[Any]) -> Place:
    """The same after a trip through JSON, and whatever type its columns are given."""
    return tuple(map(_cell, values))


@lru_cache(2 * MOST_PLACES, typed=True)
def _cell(value: Any) -> Cell:
    if not (isinstance(value, str) and (word := SPELLING.fullmatch(value.strip().lower()))):
        return _number(value) if isinstance(value, Decimal | float) else value
    text = _Spelt(value)
    text.value = word[0] == "true" if word[0].isalpha() else _number(Decimal(word[0]))
    return text


def fitted(rule: Rule, schema: pa.Schema) -> Rule:
    """With its columns spelt as the answer spells them. Raises AlarmRefused."""
    columns = {
        "place": tuple(dict.fromkeys(_column(schema, "place", name) for name in rule.place)),
        "value": rule.value and _column(schema, "value", rule.value),
        "severity_column": rule.severity_column and _column(schema, "severity", rule.severity_column),
    }
    return rule.model_copy(update=columns)


class Columns(NamedTuple):
    """Those of one text that give what a rule asks for. An earlier text may lack some."""

    place: tuple[str | None, ...]
    value: str | None
    severity: str | None

    @classmethod
    def of(cls, schema: pa.Schema, rule: Rule, former: Sequence[Rule]) -> "Columns":
        """A former rule may know another name for the severity. Its place or value would be another thing."""

        def first(purpose: str, *names: str | None) -> str | None:
            for name in filter(None, names):
                with suppress(AlarmRefused):
                    return _column(schema, purpose, name)
            return None

        return cls(
            tuple(first("place", name) for name in rule.place),
            first("value", rule.value),
            rule.severity_column and first("severity", *(each.severity_column for each in (rule, *former))),
        )


def _column(schema: pa.Schema, purpose: str, name: str) -> str:
    field = next((field for field in schema if field.name.lower() == name.lower()), None)
    if field is None:
        raise AlarmRefused(
            f"the alarm takes its {purpose} from {name}, and the query has only {', '.join(schema.names)}"
        )
    if not any(is_kind(field.type) for is_kind in KINDS[purpose]):
        raise AlarmRefused(f"the alarm cannot take its {purpose} from {name}, whose type is {field.type}")
    return field.name


def matches_in(
    rule: Rule, columns: Columns, rows: pa.Table, provisional: pa.ChunkedArray | None
) -> tuple[dict[Place, Match], dict[Place, float | None]]:
    """The worst of each place's rows, the worst place first. Under thresholds, also the places that neither
    match nor have come back, each with its value. That is None if it has none."""
    found = _worst_rows(rule, columns, rows, provisional)
    if not rule.thresholds:
        return found, {}
    matches, lingering = {}, {}
    for place, match in found.items():
        if match.value is not None and (severity := rule.severity_of(match.value)):
            matches[place] = match._replace(severity=severity)
        elif match.value is None or (
            rule.clear_at is not None and rule.sign * (match.value - rule.clear_at) > 0
        ):
            lingering[place] = match.value
    return matches, lingering


def _worst_rows(
    rule: Rule, columns: Columns, rows: pa.Table, provisional: pa.ChunkedArray | None
) -> dict[Place, Match]:
    if not len(rows):
        return {}
    rank = pa.repeat(RANKS[rule.severity], len(rows))
    if columns.severity:
        words = pc.utf8_lower(pc.utf8_trim_whitespace(rows[columns.severity]))
        rank = pc.index_in(words, pa.array([*map(str, Severity)])).fill_null(RANKS[rule.severity])
    nulls = pa.nulls(len(rows), pa.float64())
    keys = {f"place {at}": rows[name] if name else nulls for at, name in enumerate(columns.place)}
    facts = {
        "rank": rank,
        "value": _without_nan(rows[columns.value]) if columns.value else nulls,
        "provisional": pa.repeat(False, len(rows)) if provisional is None else provisional,
    }
    fold, order = ("max", "descending") if rule.worst == "highest" else ("min", "ascending")
    groups = pa.table(keys | facts).group_by(list(keys), use_threads=False)
    worst = groups.aggregate([("rank", "max"), ("value", fold), ("provisional", "all")])
    worst = worst.sort_by([("rank_max", "descending"), (f"value_{fold}", order)])[:MOST_PLACES]
    levels = list(Severity)
    return {
        place_of(row[key] for key in keys): Match(
            levels[row["rank_max"]], _finite(row[f"value_{fold}"]), row["provisional_all"]
        )
        for row in worst.to_pylist()
    }


def _without_nan(values: pa.ChunkedArray) -> pa.ChunkedArray:
    return pc.if_else(pc.is_nan(values), None, values) if pa.types.is_floating(values.type) else values


def _finite(value: Decimal | float | None) -> float | None:
    """JSON has no infinity, so the greatest number stands for it."""
    return None if value is None else max(-sys.float_info.max, min(float(value), sys.float_info.max))


def _number(value: Decimal | float) -> Cell:
    if math.isfinite(value) and value == int(value):
        return int(value)
    is_exact = math.isfinite(value) and Decimal(str(float(value))) == Decimal(str(value))
    return float(value) if is_exact else str(value)
