"""A SELECT's joins, made between stations instead of readings: which nodes can meet in a row at all.

Each sensor table is replaced by its rows of `nodes`, and only the static conditions are kept. A condition
or a table that is not understood is left out. That only lets more stations meet, so the result holds
every combination of them that any readings could give.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass

from sqlglot import exp

from meshjoin.query.pushdown.filters import Conjunct, conjuncts_in, qualified, required_of
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.scalars import columns_of, is_scalar
from meshjoin.query.sql.scope import NODES, Reference, Role, Scope, Scopes, Source, has_only


@dataclass(frozen=True)
class Use:
    """A use of a sensor table, and a FROM and WHERE that join it to the firm tables of its SELECT."""

    source: Source
    clauses: str
    pairs_readings: bool = True  # False for a subquery that looks at no reading of the outer SELECT


class StationJoin:
    def __init__(self, scope: Scope, scopes: Scopes) -> None:
        self._scope, self._scopes = scope, scopes
        self.firm = [source for source in scope.sources if source.role is Role.REQUIRED and source.columns]
        """The tables whose part in a row no other table's readings can change."""
        self._from = "FROM " + " CROSS JOIN ".join(map(_stations, self.firm))
        for source in scope.sources:
            if self.firm and source.role is Role.OPTIONAL and source.is_static and not source.filters_only:
                on = conjuncts_in(scope, source.on)
                if on and all(is_static(each, [*self.firm, source]) for each in on):
                    self.firm.append(source)
                    self._from += f" LEFT JOIN {_stations(source)} ON {' AND '.join(map(qualified, on))}"

    def uses(self) -> Iterator[Use]:
        """Those in FROM, and those in subqueries of WHERE."""
        scope, firm = self._scope, self.firm
        where = [qualified(each) for each in required_of(scope) if is_static(each, firm)]
        for source in scope.sensors(Role.REQUIRED):
            yield Use(source, self._from + _where(where))
        for source, links in self._loose_sources() if firm else ():
            if source.alias not in [each.alias for each in firm]:
                on = [qualified(each) for each in links if is_static(each, [*firm, source])]
                mentioned = [reference for each in links for reference in each.references() if reference]
                sees_readings = any(each.source in firm and not each.is_static for each in mentioned)
                clauses = f"{self._from} CROSS JOIN {_stations(source)}{_where(where + on)}"
                yield Use(source, clauses, sees_readings or source in scope.sources)

    def _loose_sources(self) -> Iterator[tuple[Source, list[Conjunct]]]:
        """Those under an outer join or in a subquery, each with what a reading must meet to count."""
        scope = self._scope
        for source in scope.sensors(Role.OPTIONAL):
            yield source, conjuncts_in(scope, source.on)
        for inner in (each for each in self._scopes if self._scopes.outer(each) is scope):
            compared = _links_of_in(scope, inner)
            of_stations = [
                each for each in compared or () if all(not r or r.is_static for r in each.references())
            ]
            for source in inner.sensors(Role.REQUIRED):
                yield source, [*required_of(inner, scope), *of_stations]


def is_static(conjunct: Conjunct, tables: Collection[Source]) -> bool:
    references = conjunct.references()
    return is_scalar(conjunct.node) and all(r and r.is_static and r.source in tables for r in references)


def _comparison_with(inner: Scope) -> exp.Expr | None:
    """The IN, ANY or ALL that compares a value with each of its rows."""
    node = inner.select.parent
    while isinstance(node, exp.Subquery | exp.Paren | exp.SetOperation):
        node = node.parent
    return node if isinstance(node, exp.In | exp.Any | exp.All) else None


def _links_of_in(outer: Scope, inner: Scope) -> list[Conjunct] | None:
    """In `a.zone IN (SELECT zone FROM ...)` only the readings of that same zone count. None where a reading
    could change the rows of other zones, or it is another comparison.

    NULL makes the answer unknown, which differs from false unless the IN is itself a conjunct."""
    if not (comparison := _comparison_with(inner)):
        return []
    select = inner.select
    if isinstance(comparison, exp.Any) and isinstance(comparison.parent, exp.EQ):
        comparison, query = comparison.parent, comparison.this
    else:
        query = comparison.args.get("query")
    while isinstance(query, exp.Subquery | exp.Paren) and has_only(query, "this"):
        query = query.this
    if query is not select or not _keeps_rows_apart(select):
        return None
    lefts = comparison.this.expressions if isinstance(comparison.this, exp.Tuple) else [comparison.this]
    is_conjunct, is_tuple = any(each is comparison for each in outer.conjuncts), len(lefts) > 1
    if len(lefts) != len(select.expressions) or (is_tuple and not is_conjunct):
        return None
    pairs = zip(
        conjuncts_in(outer, lefts),
        conjuncts_in(inner, [item.unalias() for item in select.expressions]),
        strict=True,
    )
    return [_equal(left, right, is_conjunct and not is_tuple) for left, right in pairs]


def _keeps_rows_apart(select: exp.Select) -> bool:
    """Whether an item with no aggregate has, in each row, the value of every reading behind that row."""
    is_plain = has_only(select, "expressions", "distinct", "from_", "joins", "where", "group", "having")
    is_plain &= all(has_only(each) for each in select.find_all(exp.Distinct) if each.parent is select)
    stars = (each for item in select.expressions for each in item.find_all(exp.Star, exp.Columns))
    mixing = select.find(exp.Window, exp.Rollup, exp.Cube, exp.GroupingSets)
    return is_plain and not mixing and all(isinstance(each.parent, exp.Count) for each in stars)


def _equal(left: Conjunct, right: Conjunct, is_strict: bool) -> Conjunct:
    references: dict[int, Reference | None] = {}

    def copy_of(side: Conjunct) -> exp.Expr:
        copy = exp.paren(side.node)
        references.update(zip(map(id, columns_of(copy)), side.references(), strict=True))
        return copy

    equal: exp.Expr = exp.EQ(this=copy_of(left), expression=copy_of(right))
    for side in () if is_strict else (left, right):
        equal = exp.Or(this=equal, expression=exp.Is(this=copy_of(side), expression=exp.null()))
    return Conjunct(equal, lambda column: references[id(column)])


def _stations(source: Source) -> str:
    alias, table = (printed(exp.to_identifier(name, quoted=True)) for name in (source.alias, source.table))
    if source.sensor:
        table = f"(SELECT * FROM {NODES} WHERE kind = {printed(exp.Literal.string(source.sensor.name))})"
    return f"{table} AS {alias}"


def _where(conditions: list[str]) -> str:
    return f" WHERE {' AND '.join(conditions) or 'TRUE'}"
