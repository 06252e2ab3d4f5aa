"""Rule: a lookup table that is joined on one sensor table's static columns belongs to its stations.

The join is then made once, ahead of any reading. A station for which it finds no row is no source. If it
finds at most one row for every station, the lookup's columns are constants of the station, like its own.

It is safe when every row of the SELECT holds a reading of the sensor table, and the conditions used
mention only that table's static columns, the lookup, and lookups that belong to it already. For a
lookup under LEFT JOIN that must be true of the whole of its ON. `nodes` counts as a lookup table.
"""

from collections.abc import Collection
from dataclasses import dataclass, field

from sqlglot import exp

from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.scalars import columns_of, is_scalar
from meshjoin.query.sql.scope import Role, Scope, Source


@dataclass
class Lookups:
    """The static tables that belong to `source`, each with the conjuncts that join it."""

    source: Source
    tables: dict[Source, list[exp.Expr]] = field(default_factory=dict)

    def settles(self, conjunct: exp.Expr) -> bool:
        return any(conjunct is each for conjuncts in self.tables.values() for each in conjuncts)

    def from_clause(self, stations: str, scope: Scope) -> str:
        """The same joins, with the subquery `stations` in place of the sensor table."""
        clause = f"FROM {stations} AS {_quoted(self.source.alias)}"
        for lookup, conjuncts in self.tables.items():
            on = " AND ".join(f"({printed(qualified(conjunct, scope))})" for conjunct in conjuncts)
            join = "JOIN" if lookup.role is Role.REQUIRED else "LEFT JOIN"
            clause += f" {join} {_quoted(lookup.table)} AS {_quoted(lookup.alias)} ON {on or 'TRUE'}"
        return clause


def attach_lookups(scope: Scope) -> dict[Source, Lookups]:
    """For each sensor table of the scope. A lookup that is joined to none goes with the first."""
    attached = {source: Lookups(source) for source in scope.sources if source.sensor}
    owners = [attached[source] for source in scope.sensors(Role.REQUIRED)]
    loose = [s for s in scope.sources if s.is_static and s.role is not Role.UNKNOWN and not s.filters_only]
    while options := [
        (not _links(conjuncts, lookup, scope), lookup, owner, conjuncts)
        for lookup in loose
        for owner in owners
        if (conjuncts := _joining(lookup, owner, scope)) is not None
    ]:
        _, lookup, owner, conjuncts = min(options, key=lambda option: option[0])
        owner.tables[lookup] = conjuncts
        loose.remove(lookup)
    return attached


def qualified(node: exp.Expr, scope: Scope) -> exp.Expr:
    """A copy in which each column that the scope resolves is written with its table."""
    copy = node.copy()
    for column, twin in zip(columns_of(node), list(columns_of(copy)), strict=True):
        if reference := scope.resolve(column):
            twin.set("table", exp.to_identifier(reference.source.alias, quoted=True))
    return copy


def _joining(lookup: Source, owner: Lookups, scope: Scope) -> list[exp.Expr] | None:
    """The conjuncts by which the lookup would join this owner, or None if it cannot."""
    tables = {owner.source, lookup, *owner.tables}
    if lookup.role is Role.OPTIONAL:
        return lookup.on if all(_is_fixed(conjunct, tables, scope) for conjunct in lookup.on) else None
    fixed = (conjunct for conjunct in scope.conjuncts if _is_fixed(conjunct, tables, scope))
    return [conjunct for conjunct in fixed if lookup in _mentioned(conjunct, scope)]


def _links(conjuncts: list[exp.Expr], lookup: Source, scope: Scope) -> bool:
    return any(_mentioned(conjunct, scope) - {lookup} for conjunct in conjuncts)


def _is_fixed(conjunct: exp.Expr, tables: Collection[Source], scope: Scope) -> bool:
    references = map(scope.resolve, columns_of(conjunct))
    return is_scalar(conjunct) and all(r and r.is_static and r.source in tables for r in references)


def _mentioned(conjunct: exp.Expr, scope: Scope) -> set[Source]:
    return {reference.source for reference in map(scope.resolve, columns_of(conjunct)) if reference}


def _quoted(name: str) -> str:
    return printed(exp.to_identifier(name, quoted=True))
