"""Rule: each conjunct is tested as early as what it mentions allows.

One that mentions only static columns chooses the pairs of stations, once. One about a single table is
tested at the source. The rest wait for the place where two readings meet. Conjuncts are called static,
or not, as they are written and before they are simplified, so the sources can be told from the text.

It is safe for any conditions that a reading, or a pair of readings, must meet in order to affect the
answer. The other rules say which those are. Whatever cannot be lowered is left out, which only weakens
the block. If a station has several rows in a lookup table, a reading passes if it does so for any of them.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import product

from sqlglot import exp

from meshjoin.query.algebra import conjunction, disjunction, split_by_side
from meshjoin.query.logical import Block, Matches
from meshjoin.query.model import TRUE, Expr, fold_case
from meshjoin.query.pushdown.constants import Constants, TableConstants
from meshjoin.query.pushdown.partners import among_partners
from meshjoin.query.sql.dialect import call_name, printed
from meshjoin.query.sql.lower import Lowering, NotANumber
from meshjoin.query.sql.scalars import columns_of, is_constant, is_scalar_step
from meshjoin.query.sql.scope import NODES, Reference, Scope, Source

Resolve = Callable[[exp.Column], Reference | None]
Rows = tuple[int, ...]  # for each side, a place in its `rows`
_PLAIN = exp.Func, exp.Collate, exp.Var, exp.Tuple  # beside scalars. In WHERE, no call is an aggregate
_NOT_PLAIN = exp.Columns, exp.JSONExtract  # these reach other values than they name: an arrow may be a lambda


@dataclass(frozen=True)
class Conjunct:
    node: exp.Expr
    resolve: Resolve

    def references(self) -> list[Reference | None]:
        return [self.resolve(column) for column in columns_of(self.node)]

    def is_fixed_for(self, sides: Sequence[TableConstants]) -> bool:
        tables = {table for side in sides for table in side.tables}
        is_plain = all(
            is_scalar_step(part) or is_constant(part) or isinstance(part, _PLAIN)
            for part in self.node.walk(prune=is_constant)
        ) and not self.node.find(*_NOT_PLAIN)
        return is_plain and all(r and r.is_static and r.source in tables for r in self.references())

    def mentions(self, side: TableConstants) -> bool:
        return any(reference and reference.source in side.tables for reference in self.references())


@dataclass(frozen=True)
class Cover:
    """A block, and the uses of sensor tables that it covers. It tests only some conjuncts in full."""

    block: Block
    scope: Scope
    sides: Sequence[TableConstants]
    covers: Sequence[Source]
    tested: Sequence[Conjunct]
    weakened: Sequence[Conjunct]
    by_rows: Mapping[Rows, Expr]  # what a match must also meet to be one for those rows of the lookups

    @property
    def depends_on_rows(self) -> bool:
        return set(self.by_rows.values()) != {TRUE}

    @property
    def tables(self) -> set[Source]:
        return {table for side in self.sides for table in side.tables}


def required_of(scope: Scope, outer: Scope | None = None) -> list[Conjunct]:
    return conjuncts_in(scope, scope.conjuncts, outer)


def conjuncts_in(scope: Scope, nodes: Iterable[exp.Expr], outer: Scope | None = None) -> list[Conjunct]:
    return [Conjunct(node, lambda column: scope.resolve(column, outer)) for node in nodes]


def about(conjuncts: Iterable[Conjunct], side: TableConstants) -> list[Conjunct]:
    """Those that mention nothing but this table and its lookups."""
    return [each for each in conjuncts if all(r and r.source in side.tables for r in each.references())]


def qualified(conjunct: Conjunct) -> str:
    """Its text, with each column's table named."""
    copy = exp.paren(conjunct.node)
    for column, reference in zip(list(columns_of(copy)), conjunct.references(), strict=True):
        assert reference
        column.replace(exp.column(reference.name, reference.source.alias, quoted=True))
    return printed(copy)


def each_row(sides: Sequence[TableConstants]) -> dict[Rows, list[TableConstants]]:
    positions = product(*(range(len(side.rows)) for side in sides))
    return {rows: [side.rows[row] for side, row in zip(sides, rows, strict=True)] for rows in positions}


def cover(
    scope: Scope, sides: Sequence[TableConstants], conjuncts: Iterable[Conjunct], covers: Sequence[Source]
) -> Cover:
    static = [stations.has_lookup_rows(side) for side, stations in enumerate(sides)]
    dynamic: list[Expr] = []
    tested: list[Conjunct] = []
    weakened: list[Conjunct] = []
    varying: list[dict[Rows, Expr]] = []
    for conjunct in conjuncts:
        if not any(stations.lookups.settles(conjunct.node) for stations in sides):
            is_static = all(reference and reference.is_static for reference in conjunct.references())
            predicates, is_exact = _lowered(conjunct, sides, is_static)
            (static if is_static else dynamic).append(disjunction(*predicates.values()))
            (tested if is_exact else weakened).append(conjunct)
            varying += [predicates] * (len(set(predicates.values())) > 1)
    by_rows = {rows: conjunction(*(each[rows] for each in varying)) for rows in each_row(sides)}
    has_old_rules = sides[0].constants.has_old_rules
    written = (
        weakened if has_old_rules and scope.select.parent else [_written_out(c, scope) for c in weakened]
    )
    unsettled = [each for each in written if each.is_fixed_for(sides)]
    opaque = () if has_old_rules else (c for c in weakened if _names_only_statics(c, scope, sides))
    as_written = [printed(exp.paren(c.node)) for c in opaque]
    if len(sides) == 2 and (unsettled or as_written):
        fixed = [*map(qualified, [*unsettled, *(each for each in tested if each.is_fixed_for(sides))])]
        tries = [[*fixed, *as_written]] * bool(as_written) + [fixed] * bool(unsettled)
        found = (among_partners(sides[0], sides[1], conditions) for conditions in tries)
        static.append(next((each for each in found if each != TRUE), TRUE))
    whole = conjunction(*dynamic, disjunction(*by_rows.values()))
    left, right, joint = split_by_side(whole) if len(sides) == 2 else (whole, TRUE, TRUE)
    tables = tuple(stations.source.sensor.name for stations in sides if stations.source.sensor)
    block = Block(tables, conjunction(*static), (left, right), joint, Matches())
    return Cover(block, scope, sides, covers, tested, weakened, by_rows)


def _lowered(
    conjunct: Conjunct, sides: Sequence[TableConstants], is_static: bool
) -> tuple[dict[Rows, Expr], bool]:
    """The condition as a predicate for each choice of lookup rows, and whether that is exact."""
    lowering = Lowering(sides, conjunct.resolve)
    for_all = lowering.predicate(conjunct.node)
    if not (lowering.is_exact or (is_static and not sides[0].constants.is_for_base)):
        lowerings = {rows: Lowering(each, conjunct.resolve) for rows, each in each_row(sides).items()}
        with suppress(NotANumber):  # which earlier releases admitted here
            predicates = {rows: each.predicate(conjunct.node) for rows, each in lowerings.items()}
            return predicates, all(each.is_exact for each in lowerings.values())
    return {(): for_all}, lowering.is_exact


def _names_only_statics(conjunct: Conjunct, scope: Scope, sides: Sequence[TableConstants]) -> bool:
    """For one with a lambda or a correlated subquery, whose names only DuckDB can resolve.

    DuckDB takes the innermost meaning of a name. So the condition means the same over the two sides' stations
    alone, if it binds there at all, provided that each word which could name one of their tables or columns
    could name no other, and that no word is spelt like a reading's column, an alias or a sensor table."""
    node, scopes = conjunct.node, {side.scope for side in sides}
    if conjunct.is_fixed_for(sides) or node.parent_select is not scope.select:
        return False
    deployment = sides[0].constants.deployment
    measured = (column.name for table in deployment.settings.tables.values() for column in table.columns)
    barred = {"ts", *map(fold_case, [*measured, *deployment.settings.tables])}
    barred |= {alias for each in scopes for alias in each.aliases}
    static_tables = {NODES, *map(fold_case, deployment.lookups)}
    static_tables -= {fold_case(common.alias) for common in node.root().find_all(exp.CTE)}
    rows = {source.alias for each in scopes for source in each.sources}
    words = list(node.find_all(exp.Identifier, exp.Var))
    return (
        barred.isdisjoint(fold_case(word.name) for word in words)
        and not (scope.hides_aliases and len(scopes) > 1)
        and all(_keeps_its_meaning(word, node, scope, sides) for word in words)
        and all(fold_case(table.name) in static_tables for table in node.find_all(exp.Table))
        and all(_qualifies_a_column(word) for word in words if fold_case(word.name) in rows)
        and all(star.parent and call_name(star.parent) == "count" for star in node.find_all(exp.Star))
        and not node.find(exp.Columns, exp.PositionalColumn)
    )


def _keeps_its_meaning(
    word: exp.Expr, condition: exp.Expr, scope: Scope, sides: Sequence[TableConstants]
) -> bool:
    """Whether a name means the same when all tables but the sides' are taken away, and all of those are
    brought into view."""
    if isinstance(column := word.parent, exp.Column) and word is not column.parts[0]:
        return True
    name = fold_case(word.name)
    return all(
        side.scope.may_mean_only(table, name, condition) and (side.scope is scope or not scope.may_bear(name))
        for side in sides
        for table in side.tables
        if name == table.alias or name in (table.columns or ())
    )


def _qualifies_a_column(word: exp.Expr) -> bool:
    """Anywhere else a table's name may stand for its whole row."""
    return isinstance(word.parent, exp.Column) and word.arg_key == "table"


def _written_out(conjunct: Conjunct, scope: Scope) -> Conjunct:
    """The condition, with the select list's aliases written out. A table or a column of that name goes
    first."""
    select, copy = scope.select, exp.paren(conjunct.node)
    if (
        not scope.sees_no_other
        or scope.hides_aliases
        or conjunct.node.parent_select is not select
        or not all(s.columns for s in scope.sources)
    ):
        return conjunct
    for column in [each for each in columns_of(copy) if not (each.table or scope.candidates(each))]:
        items = [item.this for item in select.expressions if fold_case(item.alias) == fold_case(column.name)]
        if len(items) == 1 and all(source.alias != fold_case(column.name) for source in scope.sources):
            column.replace(exp.paren(items[0]))
    return conjunct if copy.this == conjunct.node else Conjunct(copy, conjunct.resolve)


def partner_among(
    candidates: Iterable[Source],
    scope: Scope,
    side: TableConstants,
    links: list[Conjunct],
    constants: Constants,
) -> TableConstants | None:
    """The first of the scope's `candidates` that some conjunct mentions together with `side`."""
    partners = (constants.of(scope, candidate) for candidate in candidates)
    return next((p for p in partners if any(c.mentions(p) and c.mentions(side) for c in links)), None)
