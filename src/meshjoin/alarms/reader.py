"""Reads a query's reports as one rule sees them: which places match, and which sources matter to each."""

import math
from collections.abc import Sequence
from decimal import Decimal
from functools import cached_property, lru_cache
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.alarms.model import Cell, Key, Place, Rule
from meshjoin.alarms.places import Gazetteer
from meshjoin.alarms.tracker import Window
from meshjoin.base.results.answers import PROVISIONAL
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import Report
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.influence import Reach
from meshjoin.query.model import fold_case, suggestion

CACHED_TEXTS = 4  # of one query: the old ones are revised for a while after it is replaced


class Misfit(Exception):
    """The rule names a column that the query does not have, or one that cannot serve."""


class Columns:
    """A rule's columns in one text of its query."""

    def __init__(self, rule: Rule, answerer: Answerer) -> None:
        """Raises Misfit."""
        self._answerer, schema = answerer, answerer.schema
        self.place = [_position(answerer, name) for name in rule.place]
        self.value = None if rule.value is None else _position(answerer, rule.value)
        if len(set(self.place)) < len(self.place):
            raise Misfit("a column of the place is named twice")
        for column in (schema[at] for at in self.place):
            if column.name in answerer.columns_showing("ts"):
                raise Misfit(f"{column.name} cannot identify a place, as it is the time of a reading")
            if not (_is_number(column.type) or column.type in (pa.string(), pa.large_string(), pa.bool_())):
                raise Misfit(f"{column.name} cannot identify a place, as it holds a {column.type}")
        if self.value is not None and not _is_number(schema[self.value].type):
            raise Misfit(f"{rule.value} cannot rank places, as it is not a number")
        showing = answerer.columns_showing("node")
        self.of_nodes = [
            name for name, at in zip(rule.place, self.place, strict=True) if schema[at].name in showing
        ]
        self.keeps_places = answerer.keeps_groups(self.place)

    def sources(self, key: Key) -> frozenset[int]:
        return frozenset(self.own_sources(key)).union(self._reach.everywhere)

    def own_sources(self, key: Key) -> set[int]:
        """Less those that could matter to any place at all."""
        return self._nodes.get(tuple(key[self.place.index(at)] for at in self._reach.positions), set())

    @cached_property
    def _reach(self) -> Reach:
        return self._answerer.reach(self.place)

    @cached_property
    def _nodes(self) -> dict[Key, set[int]]:
        by_key: dict[Key, set[int]] = {}
        for values, nodes in self._reach.nodes.items():
            by_key.setdefault(_key(values), set()).update(nodes)
        return by_key


class Reader:
    def __init__(self, rule: Rule, archive: Archive, gazetteer: Gazetteer) -> None:
        self._rule, self._archive, self._gazetteer = rule, archive, gazetteer
        self.columns = lru_cache(CACHED_TEXTS)(lambda query_id: Columns(rule, archive.answerer(query_id)))
        self._retired = lru_cache(CACHED_TEXTS)(lambda query_id: archive.fleet().of_query(query_id).retired)

    def window(self, report: Report) -> Window:
        """Raises Misfit."""
        columns = self.columns(report.query_id)
        return Window(
            report.window_start,
            report.window_end,
            next_ms=report.window_start + self._archive.answerer(report.query_id).query.advance_ms,
            matches=self._matches(columns, report) if report.total_rows else {},
            silent=frozenset([*report.missing, *report.no_reading, *self._retired(report.query_id)]),
            is_final=report.final,
            query_id=report.query_id,
        )

    def place(self, window: Window, key: Key) -> Place:
        columns, by_name = self.columns(window.query_id), dict(zip(self._rule.place, key, strict=True))
        return self._gazetteer.place(by_name, columns.of_nodes, columns.own_sources(key))

    def sources(self, window: Window, key: Key) -> frozenset[int]:
        """To retire a place's node, or its last source, must not sound the all-clear. It is then unknown."""
        columns, retired = self.columns(window.query_id), self._retired(window.query_id)
        named = (value for name, value in zip(self._rule.place, key, strict=True) if name in columns.of_nodes)
        return columns.sources(key) | retired.intersection(named) or retired

    def _matches(self, columns: Columns, report: Report) -> dict[Key, float | None]:
        rows = self._archive.rows(report, whole_window=True)
        if not columns.keeps_places:
            rows = rows.filter(pc.invert(rows[PROVISIONAL]))
        if not len(rows):
            return {}
        keys = {f"key_{number}": rows[at] for number, at in enumerate(columns.place)}
        if columns.value is None:
            values, fold = pa.repeat(1.0, len(rows)), "sum"
        else:
            values = (
                rows[columns.value].cast(pa.string()).cast(pa.float64())
            )  # a direct cast can be a digit out
            fold = "max" if self._rule.worst == "highest" else "min"
        grouped = pa.table(keys | {"value": values}).group_by(list(keys), use_threads=False)
        return {
            _key([row[name] for name in keys]): _finite(row[f"value_{fold}"])
            for row in grouped.aggregate([("value", fold)]).to_pylist()
        }


def _position(answerer: Answerer, name: str) -> int:
    names = answerer.schema.names
    for position, each in enumerate(names):
        if fold_case(each) == fold_case(name):
            return position
    raise Misfit(f"{answerer.query.name} has no column {name}{suggestion(name, names)}")


def _is_number(kind: pa.DataType) -> bool:
    return pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)


def _finite(value: float | None) -> float | None:
    return value if value is not None and math.isfinite(value) else None


def _key(values: Sequence[Any]) -> Key:
    return tuple(map(_cell, values))


def _cell(value: Any) -> Cell:
    """One that JSON can hold, and gives back as it was."""
    if isinstance(value, Decimal):
        return int(value) if value == int(value) else float(value)
    if isinstance(value, float):
        return value if math.isfinite(value) else str(value)
    return value if value is None or isinstance(value, int) else str(value)
