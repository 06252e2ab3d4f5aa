"""A CREATE QUERY statement, turned into plain SQL that DuckDB can answer.

Only two things are translated: the window clause and ST_DWithin. DuckDB gives the rest its meaning,
so the truth owes nothing to the engine's own compiler.
"""

import re
from collections.abc import Collection, Iterator
from dataclasses import dataclass

import sqlglot
from sqlglot import exp

from meshjoin.deployment import Settings
from meshjoin.scenario.model import ScheduledQuery

SETTLING_MS = 120_000  # a query owes no window that starts sooner than this after its submission

_SPAN = r"(\d+)\s+(SECOND|MINUTE)S?"
_QUOTED_OR_COMMENT = re.compile(r"""('[^']*'|"[^"]*")|--[^\n]*|/\*.*?\*/""", re.DOTALL)
_STATEMENT = re.compile(
    rf"\s*CREATE\s+QUERY\s+\S+\s+AS\s+(.*)\bWINDOW\s+(?:TUMBLING|HOPPING)\s*"
    rf"\(\s*SIZE\s+{_SPAN}\s*(?:,\s*ADVANCE\s+BY\s+{_SPAN}\s*)?\)[\s;]*",
    re.IGNORECASE | re.DOTALL,
)


class NotAQuestion(Exception):
    """The statement is not one that the contract gives a meaning to."""


@dataclass(frozen=True)
class Question:
    """`tables` and `aliases` have one entry for each side. The conditions are SQL, to be ANDed."""

    name: str
    tables: tuple[str, ...]
    aliases: tuple[str, ...]
    select: tuple[str, ...]
    distinct: bool
    static_conditions: tuple[str, ...]
    other_conditions: tuple[str, ...]
    size_ms: int
    advance_ms: int
    owed_starts_ms: range


def understand(query: ScheduledQuery, settings: Settings) -> Question:
    match = _STATEMENT.fullmatch(_QUOTED_OR_COMMENT.sub(lambda found: found[1] or " ", query.sql))
    if not match:
        raise NotAQuestion("it is not CREATE QUERY ... AS SELECT ... WINDOW ...")
    size_ms = _span_ms(match[2], match[3])
    advance_ms = _span_ms(match[4], match[5]) if match[4] else size_ms
    select = _parse_join(match[1])
    join = select.args["joins"][0]
    sides = [select.args["from_"].this, join.this]
    where = select.args.get("where")
    conditions = [*_conjuncts(join.args.get("on")), *_conjuncts(where and where.this)]
    varying = {"ts"} | {column.name.lower() for table in settings.tables.values() for column in table.columns}
    first_ms = max(settings.warmup_ms, query.submit_ms + SETTLING_MS)
    last_ms = settings.duration_ms if query.drop_ms is None else min(settings.duration_ms, query.drop_ms)
    return Question(
        name=query.name,
        tables=tuple(side.name for side in sides),
        aliases=tuple(side.alias_or_name for side in sides),
        select=tuple(_sql(item.unalias()) for item in select.expressions),
        distinct=bool(select.args.get("distinct")),
        static_conditions=tuple(_sql(c) for c in conditions if not _mentions(c, varying)),
        other_conditions=tuple(_sql(c) for c in conditions if _mentions(c, varying)),
        size_ms=size_ms,
        advance_ms=advance_ms,
        owed_starts_ms=range(first_ms + -first_ms % advance_ms, last_ms - size_ms + 1, advance_ms),
    )


def _span_ms(count: str, unit: str) -> int:
    if not int(count):
        raise NotAQuestion("its window is empty")
    return int(count) * (60_000 if unit.upper() == "MINUTE" else 1000)


def _parse_join(sql: str) -> exp.Select:
    try:
        select = sqlglot.parse_one(sql, dialect="duckdb")
    except sqlglot.errors.SqlglotError as error:
        raise NotAQuestion(str(error).splitlines()[0]) from None
    if not isinstance(select, exp.Select) or len(select.args.get("joins") or ()) != 1:
        raise NotAQuestion("it is not a join of two tables")
    clauses = {name for name, clause in select.args.items() if clause}
    if clauses - {"expressions", "distinct", "from_", "joins", "where"} or select.args["joins"][0].side:
        raise NotAQuestion("it is more than an inner join")
    return select


def _conjuncts(condition: exp.Expr | None) -> Iterator[exp.Expr]:
    if isinstance(condition, exp.And | exp.Paren):
        for part in condition.iter_expressions():
            yield from _conjuncts(part)
    elif condition is not None:
        yield condition


def _mentions(condition: exp.Expr, columns: Collection[str]) -> bool:
    return any(column.name.lower() in columns for column in condition.find_all(exp.Column))


def _sql(expression: exp.Expr) -> str:
    return f"({expression.transform(_spell_out_distance).sql(dialect='duckdb')})"


def _spell_out_distance(node: exp.Expr) -> exp.Expr:
    """Squares of whole metres are exact, where a square root would not be."""
    if not (isinstance(node, exp.Anonymous) and node.name.lower() == "st_dwithin"):
        return node
    if len(node.expressions) != 3:
        raise NotAQuestion("ST_DWithin takes two positions and a distance")
    one, other, metres = (f"({argument.sql(dialect='duckdb')})" for argument in node.expressions)
    east, north = (f"({one}['{axis}'] - {other}['{axis}'])" for axis in "xy")
    within = f"({metres} >= 0 AND {east} * {east} + {north} * {north} <= 1::HUGEINT * {metres} * {metres})"
    return sqlglot.parse_one(within, dialect="duckdb")
