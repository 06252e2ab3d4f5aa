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
from meshjoin.query.sql.scalars import is_scalar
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
            for source in inner.sensors(Role.REQUIRED):
                yield source, [*required_of(inner, scope), *_same_node(scope, inner)]


def is_static(conjunct: Conjunct, tables: Collection[Source]) -> bool:
    references = conjunct.references()
    return is_scalar(conjunct.node) and all(r and r.is_static and r.source in tables for r in references)


def _same_node(outer: Scope, inner: Scope) -> Iterator[Conjunct]:
    """In `a.node IN (SELECT node FROM ...)` only that same node's readings count, as neither is ever NULL."""
    subquery, items = inner.select.parent, inner.select.expressions
    is_plain = has_only(inner.select, "expressions", "distinct", "from_", "where") and len(items) == 1
    if subquery and subquery.arg_key == "query" and isinstance(subquery.parent, exp.In) and is_plain:
        left, right = _node_in(outer, subquery.parent.this), _node_in(inner, items[0])
        if left and right and has_only(subquery, "this"):
            sides = {"left": left, "right": right}
            yield Conjunct(exp.column("left").eq(exp.column("right")), lambda column: sides[column.name])


def _node_in(scope: Scope, column: exp.Expr) -> Reference | None:
    reference = scope.resolve(column) if isinstance(column, exp.Column) else None
    if reference and reference.name == "node" and reference.source.role is Role.REQUIRED:
        return reference if reference.source.sensor or reference.source.table == NODES else None
    return None


def _stations(source: Source) -> str:
    alias, table = (printed(exp.to_identifier(name, quoted=True)) for name in (source.alias, source.table))
    if source.sensor:
        table = f"(SELECT * FROM {NODES} WHERE kind = {printed(exp.Literal.string(source.sensor.name))})"
    return f"{table} AS {alias}"


def _where(conditions: list[str]) -> str:
    return f" WHERE {' AND '.join(conditions) or 'TRUE'}"
