"""Rewrites a join whose answer ignores repeats, so that it meets one reading of each station and not all.

Three tables of 60 readings a station give 216,000 rows for each three stations that meet. If the SELECT is
DISTINCT, or has only `min`, `max` and `count(DISTINCT ...)`, all but one of them may be wasted. Among a
station's readings that pass their own table's filters:

    if the rest of the SELECT mentions                    then this one can stand for them all
    neither their time nor their values                   any
    one column once, as one side of an inequality         the highest, or the lowest

So such a table is replaced by those readings, and every condition stays where it was. A row that is no
longer made then has a twin that is, and that differs only in columns that the answer cannot see.
"""

from collections.abc import Iterator
from typing import NamedTuple

from sqlglot import exp, parse_one

from meshjoin.query.answers.station_joins import qualified
from meshjoin.query.model import fold_case
from meshjoin.query.pushdown.filters import Conjunct, required_of
from meshjoin.query.sql.dialect import DIALECT, printed
from meshjoin.query.sql.scalars import columns_of, is_scalar, is_scalar_step
from meshjoin.query.sql.scope import Role, Scope, Source, has_only

_AROUND_ROWS = ("distinct", "expressions", "group", "having", "order")
_STRUCTURE = (exp.Alias, exp.Distinct, exp.Group, exp.Having, exp.Order, exp.Ordered)
_GREATER_SIDE: dict[type, str] = {
    exp.GT: "this",
    exp.GTE: "this",
    exp.LT: "expression",
    exp.LTE: "expression",
}


class Thinned(NamedTuple):
    select: str
    sources: frozenset[Source]  # of which one reading of each station is left


def thinned(scope: Scope) -> Thinned | None:
    """None if it is not safe, or there is nothing to gain."""
    conjuncts, around = required_of(scope), list(_around_rows(scope.select))
    if len(scope.sensors(Role.REQUIRED)) < 2 or not _is_understood(scope, conjuncts, around):
        return None
    if not _ignores_repeats(scope.select, around):
        return None
    seen = [scope.resolve(part) for part in around if isinstance(part, exp.Column)]
    shown = {reference.source for reference in seen if reference and not reference.is_static}
    tables = {
        s: table
        for s in scope.sensors(Role.REQUIRED)
        if s not in shown and (table := _one_each(s, conjuncts))
    }
    select = scope.select.copy()
    for source, clause in zip(scope.sources, [select.args["from_"], *select.args["joins"]], strict=True):
        if source in tables:
            clause.set("this", tables[source])
    return Thinned(printed(select), frozenset(tables)) if tables else None


def _around_rows(select: exp.Select) -> Iterator[exp.Expr]:
    for clause in select.iter_expressions():
        if clause.arg_key in _AROUND_ROWS:
            yield from clause.walk()


def _is_understood(scope: Scope, conjuncts: list[Conjunct], around: list[exp.Expr]) -> bool:
    """It has only inner joins of plain tables, and each name is a known column or an item's alias."""
    columns = (part for part in around if isinstance(part, exp.Column) and not scope.resolve(part))
    return (
        scope.is_plain
        and has_only(scope.select, "from_", "joins", "where", *_AROUND_ROWS)
        and all(
            source.role is Role.REQUIRED and source.columns and not source.merged for source in scope.sources
        )
        and all(is_scalar(each.node) and all(each.references()) for each in conjuncts)
        and all(_is_alias(scope, column) for column in columns)
    )


def _is_alias(scope: Scope, column: exp.Column) -> bool:
    """A table's own name stands for its whole row."""
    name, tables = fold_case(column.name), {source.alias for source in scope.sources}
    return not column.table and name in scope.aliases - tables and not scope.candidates(column)


def _ignores_repeats(select: exp.Select, around: list[exp.Expr]) -> bool:
    aggregates = [part for part in around if not is_scalar_step(part) and not isinstance(part, _STRUCTURE)]
    distinct = select.args.get("distinct")
    if distinct and distinct.args.get("on"):
        return False
    return bool(distinct or aggregates or select.args.get("group")) and all(
        (isinstance(call, exp.Min | exp.Max) and has_only(call, "this"))
        or (isinstance(call, exp.Count) and isinstance(call.this, exp.Distinct))
        for call in aggregates
    )


def _one_each(source: Source, conjuncts: list[Conjunct]) -> exp.Subquery | None:
    """The readings that can stand for the table's, if one of each station can."""
    own = [each for each in conjuncts if all(r and r.source is source for r in each.references())]
    uses = [
        (each, column)
        for each in conjuncts
        if not any(each is other for other in own)
        for column, reference in zip(columns_of(each.node), each.references(), strict=True)
        if reference and reference.source is source and not reference.is_static
    ]
    order = ["node", "ts"]
    for each, column in uses:
        if len(uses) > 1 or column.parent is not each.node or type(each.node) not in _GREATER_SIDE:
            return None
        direction = "DESC" if column.arg_key == _GREATER_SIDE[type(each.node)] else "ASC"
        order.insert(1, f"{printed(exp.column(column.name, quoted=True))} {direction} NULLS LAST")
    alias, table = (printed(exp.to_identifier(name, quoted=True)) for name in (source.alias, source.table))
    where = " AND ".join(map(qualified, own)) or "TRUE"
    sql = f"SELECT DISTINCT ON (node) * FROM {table} AS {alias} WHERE {where} ORDER BY {', '.join(order)}"
    return parse_one(f"SELECT * FROM ({sql}) AS {alias}", DIALECT).args["from_"].this
