"""The true rows of each window: the client's own SQL, run by DuckDB over the scenario's readings.

A reading at the edge of a fault may or may not have been taken. It may be in a row, but is not owed.
"""

import re
from collections import defaultdict
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import duckdb
import sqlglot
from sqlglot import exp

from tests.outside.outages import NOT_SAMPLING, Outages
from tests.outside.record import Row

STATEMENT = re.compile(
    r"CREATE QUERY (?P<name>\w+) AS\s+(?P<select>.*)WINDOW \w+ \(SIZE (?P<size>\d+) (?P<size_unit>\w+)"
    r"(?:, ADVANCE BY (?P<advance>\d+) (?P<advance_unit>\w+))?\)",
    re.DOTALL,
)
UNIT_MS = {"SECONDS": 1_000, "MINUTES": 60_000}


class Fate(IntEnum):
    NEVER_TAKEN = 0
    PERHAPS_TAKEN = 1
    SAVED = 2  # and perhaps wiped or rolled back later
    SURVIVING = 3


class Match(NamedTuple):
    row: Row
    left: int
    right: int
    fate: int  # the worse of its two readings'


class Question:
    def __init__(self, sql: str) -> None:
        parts = STATEMENT.search(sql)
        assert parts, sql
        self.name, self.sql = parts["name"], sql.strip()
        self.size_ms = self.advance_ms = int(parts["size"]) * UNIT_MS[parts["size_unit"]]
        if parts["advance"]:
            self.advance_ms = int(parts["advance"]) * UNIT_MS[parts["advance_unit"]]
        select = sqlglot.parse_one(parts["select"])
        self.distinct = bool(select.args.get("distinct"))
        self.items = ", ".join(item.sql() for item in select.expressions)
        self.sides = [(table.name, table.alias) for table in select.find_all(exp.Table)]
        self.conditions = list(
            exp.and_(select.args["joins"][0].args["on"], select.args["where"].this).flatten()
        )


class Truth:
    def __init__(self, scenario: Path, outages: Outages) -> None:
        self._db = db = duckdb.connect(config={"threads": 2})
        self._columns = {name: list(table["columns"]) for name, table in outages.settings["tables"].items()}
        self._measured = {"ts"}.union(*(table["columns"] for table in outages.settings["tables"].values()))
        db.sql("CREATE MACRO st_dwithin(a, b, m) AS (a.x-b.x) * (a.x-b.x) + (a.y-b.y) * (a.y-b.y) <= m * m")
        db.sql(f"CREATE TABLE nodes AS SELECT *, {{x: x, y: y}} AS pos FROM '{scenario}/nodes.csv'")
        for table in outages.settings["tables"]:
            db.sql(
                f"CREATE TABLE {table} AS SELECT *, {_fate(outages)} AS fate "
                f"FROM '{scenario}/readings/{table}.parquet' JOIN nodes USING (node)"
            )

    def matches(self, question: Question, starts_ms: list[int]) -> dict[int, list[Match]]:
        """By the start of the window."""
        (_, a), (_, b) = question.sides
        sides = ", ".join(
            f"(FROM {table} JOIN unnest({starts_ms}::BIGINT[]) w(start) "
            f"ON start <= ts AND ts < start + {question.size_ms} WHERE fate > 0) {alias}"
            for table, alias in question.sides
        )
        found = self._db.sql(
            f"SELECT {'DISTINCT' * question.distinct} {a}.start, {a}.node, {b}.node, "
            f"least({a}.fate, {b}.fate), {question.items} FROM {sides} "
            f"WHERE {a}.start = {b}.start AND {_all_of(question.conditions)}"
        )
        matches = defaultdict(list)
        for start_ms, left, right, fate, *row in found.fetchall():
            matches[start_ms].append(Match(tuple(row), left, right, fate))
        return matches

    def could_have_matched(self, question: Question, start_ms: int, node: int) -> set[int]:
        """The partners that a reading which this node was down for could match, at some value of its table.
        A partner's readings are those that it saved, and any value at all for those that it was down for."""
        in_window = f"ts >= {start_ms} AND ts < {start_ms + question.size_ms}"
        partners = set()
        for (own, alias), (other, other_alias) in (question.sides, question.sides[::-1]):
            found = self._db.sql(
                f"SELECT DISTINCT {other_alias}.node "
                f"FROM ({self._untaken(own, f'node = {node} AND {in_window}')}) {alias}, "
                f"(FROM {other} WHERE fate >= {Fate.SAVED:d} AND {in_window} "
                f"UNION ALL BY NAME {self._untaken(other, in_window)}) {other_alias} "
                f"WHERE {_all_of(question.conditions)}"
            )
            partners |= {partner for (partner,) in found.fetchall()}
        return partners

    def _untaken(self, table: str, where: str) -> str:
        """As SQL: each node's first reading that was never taken, with every value that its table has."""
        columns = ", ".join(self._columns[table])
        return (
            f"FROM (SELECT DISTINCT ON (node) * EXCLUDE ({columns}) FROM {table} "
            f"WHERE fate = {Fate.NEVER_TAKEN:d} AND {where} ORDER BY ts), "
            f"(SELECT DISTINCT {columns} FROM {table})"
        )

    def sources(self, question: Question) -> set[int]:
        (_, a), (_, b) = question.sides
        sides = ", ".join(f"(FROM nodes WHERE kind = '{table}') {alias}" for table, alias in question.sides)
        static = [
            part
            for condition in question.conditions
            for part in (condition.flatten() if isinstance(condition, exp.And) else [condition])
            if self._measured.isdisjoint(column.name for column in part.find_all(exp.Column))
        ]
        pairs = self._db.sql(f"SELECT {a}.node, {b}.node FROM {sides} WHERE {_all_of(static)}").fetchall()
        return {node for pair in pairs for node in pair}


def _all_of(conditions: list[exp.Expr]) -> str:
    return " AND ".join(["TRUE", *(f"({condition.sql()})" for condition in conditions)])


def _fate(outages: Outages) -> str:
    """As SQL over `node` and `ts`."""
    spans = [
        (fate, sorted(o.nodes), from_ms, until_ms)
        for o in outages.all
        if o.kind in NOT_SAMPLING
        for fate, from_ms, until_ms in (
            (Fate.NEVER_TAKEN, o.surely_from_ms, o.surely_until_ms),
            (Fate.PERHAPS_TAKEN, o.earliest_ms, o.latest_ms),
            (Fate.SAVED, min(o.lost_from_ms, o.latest_ms), o.latest_ms),
        )
    ]
    cases = (f"WHEN node IN {n} AND ts BETWEEN {a} AND {b} THEN {fate:d}" for fate, n, a, b in sorted(spans))
    return f"CASE WHEN FALSE THEN 0 {' '.join(cases)} ELSE {Fate.SURVIVING:d} END"
