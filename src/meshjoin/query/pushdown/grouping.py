"""What `flags` and `totals` share: a SELECT seen as aggregates over one side's groups, and its rewriting.

Both replace the matches by one row of `partials` for each source, or group of sources, that has any.
That row is given the side's alias and static columns, and its lookups are joined to it again. So all
that stands around the aggregates is kept as it was written, and DuckDB gives it the same meaning.

It is safe only if nothing outside the aggregates can tell such a row from the matches that it stands
for. So all of that must be scalar, and mention only the side's static columns. And the block must have
exactly the SELECT's conditions, none of which may depend on a reading's time.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from sqlglot import exp

from meshjoin.query.algebra import conjunction, fields
from meshjoin.query.logical import PARTIALS_TABLE, Flags, Pairs, Share, Totals, partials_columns
from meshjoin.query.model import Time, fold_case
from meshjoin.query.pushdown.constants import TableConstants
from meshjoin.query.pushdown.filters import Cover
from meshjoin.query.pushdown.lookups import Lookups
from meshjoin.query.sql.dialect import DIALECT, printed
from meshjoin.query.sql.scalars import columns_of, is_scalar, is_scalar_step
from meshjoin.query.sql.scope import NODES, Reference, Role, Scope, has_only

ROW = '"partial row"'  # the place in its station's `rows` of the lookups' row that a partial is joined to
_AGGREGATES = (exp.Count, exp.Sum, exp.Avg, exp.Min, exp.Max)
_AROUND_ROWS = (
    "distinct",
    "expressions",
    "group",
    "having",
    "windows",
    "qualify",
    "order",
    "limit",
    "offset",
)
_STRUCTURE = (
    *(exp.Alias, exp.Distinct, exp.Group, exp.Rollup, exp.Cube, exp.GroupingSets, exp.Tuple, exp.Having),
    *(exp.Window, exp.WindowSpec, exp.Qualify, exp.Order, exp.Ordered, exp.Var, exp.Limit, exp.Offset),
)


class NotApplicable(Exception):
    """Its text finishes the sentence "Readings are not summarised in the mesh, because ..."."""


@dataclass(frozen=True)
class Aggregate:
    """`node` is the call with its FILTER, if it has one. `argument` is None for count(*)."""

    node: exp.Expr
    call: exp.Expr
    argument: exp.Expr | None
    is_distinct: bool

    @property
    def ignores_repeats(self) -> bool:
        return self.is_distinct or isinstance(self.call, exp.Min | exp.Max)

    @property
    def condition(self) -> exp.Expr | None:
        return self.node.expression.this if isinstance(self.node, exp.Filter) else None


@dataclass(frozen=True)
class Grouping:
    """A SELECT's aggregates, and the `columns` that it mentions outside them and outside its conditions."""

    cover: Cover
    aggregates: list[Aggregate]
    columns: list[Reference]
    has_windows: bool

    @property
    def is_grouped(self) -> bool:
        return bool(self.aggregates or self.cover.scope.select.args.get("group"))

    def columns_in(self, *nodes: exp.Expr | None) -> list[Reference]:
        columns = [column for node in nodes if node for column in columns_of(node)]
        references = [reference for reference in map(self.cover.scope.resolve, columns) if reference]
        if len(references) < len(columns) or not all(is_scalar(node) for node in nodes if node):
            raise NotApplicable(f"{printed(next(filter(None, nodes)))} is not a plain expression")
        return references

    def side_of(self, columns: list[Reference], counts_rows: bool = False) -> int:
        """The side whose stations fix all these columns."""
        sides = self.cover.sides
        for side, stations in enumerate(sides):
            others_repeat = any(other.is_repeated_by_base for other in sides if other is not stations)
            is_fixed = all(r.is_static and r.source in stations.tables for r in columns)
            if is_fixed and not (counts_rows and others_repeat):
                return side
        raise NotApplicable("the answer needs more than the static columns of one table and totals over them")


@dataclass(frozen=True)
class Summary:
    result: Flags | Pairs | Totals
    select: exp.Select
    shares: tuple[Share, ...] = ()


def read_grouping(cover: Cover) -> Grouping:
    """Raises NotApplicable."""
    scope, block = cover.scope, cover.block
    if cover.tables != set(scope.sources) or any(s.source.role is not Role.REQUIRED for s in cover.sides):
        raise NotApplicable("the sensor tables are joined to something other than lookups on static columns")
    if cover.weakened:
        raise NotApplicable("nodes cannot test all the conditions")
    predicates = conjunction(*block.own, block.joint), *cover.by_rows.values()
    if any(isinstance(field, Time) for predicate in predicates for field in fields(predicate)):
        raise NotApplicable("a condition depends on the time of a reading")
    if (distinct := scope.select.args.get("distinct")) and distinct.args.get("on"):
        raise NotApplicable("DISTINCT ON chooses among whole rows")
    if _is_sorted_from_outside(scope.select):
        raise NotApplicable("an ORDER BY follows its parentheses")
    parts = [part for clause in _clauses(scope.select) for part in outside_aggregates(clause)]
    aggregates = [_aggregate(part) for part in parts if _is_aggregate(part)]
    for part in parts:
        is_window_function = isinstance(part.parent, exp.Window) and part.arg_key == "this"
        if not (
            _is_aggregate(part) or is_scalar_step(part) or isinstance(part, _STRUCTURE) or is_window_function
        ):
            is_counted = isinstance(part, exp.Star) and isinstance(part.parent, exp.Count)
            if not is_counted:
                raise NotApplicable(f"nodes cannot work out their share of {printed(part)}")
    if _spells_a_grouped_column_twice(parts):
        raise NotApplicable("its grouping sets spell one column in two ways, which DuckDB takes for two")
    group = scope.select.args.get("group")
    shown = (column for item in scope.select.expressions for column in columns_of(item))
    if group and group.args.get("all") and not aggregates and not any(map(scope.resolve, shown)):
        raise NotApplicable("GROUP BY ALL finds no column, so DuckDB does not group")
    is_grouped = bool(aggregates or group)
    named = (_meaning(part, scope, is_grouped) for part in parts if isinstance(part, exp.Column))
    has_windows = any(isinstance(part, exp.Window) for part in parts)
    return Grouping(cover, aggregates, list(filter(None, named)), has_windows)


def partial_column(stations: TableConstants, name: str) -> str:
    """How the rewritten SELECT names a column of `partials`. No column of nodes.csv has such a name."""
    return printed(exp.column(f"partial {name}", stations.source.alias, quoted=True))


def needs_lookups(stations: TableConstants, columns: list[Reference]) -> bool:
    return stations.is_repeated_by_base or any(r.source is not stations.source for r in columns)


def shows_rows(stations: TableConstants, columns: list[Reference]) -> bool:
    """Whether those columns can tell one station's `rows` apart."""
    return len(stations.rows) > 1 and any(r.source in stations.lookups.tables for r in columns)


def over_partials(
    grouping: Grouping,
    result: Flags | Pairs | Totals,
    columns: list[Reference],
    replacements: Mapping[int, str],
    row_matches: str | None = None,
) -> Summary:
    """`replacements` has the SQL for aggregates, by the `id` of their nodes. The rest is kept.

    With `row_matches`, only the lookups' rows that meet it are kept, and any SQL may mention `ROW`."""
    scope, stations = (
        grouping.cover.scope,
        grouping.cover.sides[0 if isinstance(result, Pairs) else result.side],
    )
    select = scope.select.copy()
    for node, twin in list(zip(scope.select.walk(), select.walk(), strict=True)):
        if id(node) in replacements:
            twin.replace(exp.maybe_parse(replacements[id(node)], dialect=DIALECT))
        elif isinstance(node, exp.Column) and node.parent_select is scope.select:
            may_be_output = fold_case(node.name) in scope.aliases or _sorts_by_output(node, scope)
            if not may_be_output and (reference := scope.resolve(node)):  # USING is gone, so say which table
                twin.set("table", exp.to_identifier(reference.source.alias, quoted=True))
    folded = "".join(f', p.{name} AS "partial {name}"' for name in partials_columns(result)[1:])
    rows = f"(SELECT n.*{folded} FROM {PARTIALS_TABLE} AS p JOIN {NODES} AS n ON n.node = p.node)"
    lookups = stations.lookups if needs_lookups(stations, columns) else Lookups(stations.source)
    joined = lookups.from_clause(rows, scope)
    if isinstance(result, Pairs):
        other = printed(exp.to_identifier(grouping.cover.sides[1].source.alias, quoted=True))
        joined += f" JOIN {NODES} AS {other} ON {other}.node = {partial_column(stations, 'partner')}"
    if row_matches:
        joined += f" {_numbered_rows(stations)} WHERE {row_matches}"
    tables: exp.Select = exp.maybe_parse(f"SELECT 1 {joined}", dialect=DIALECT)
    for clause in ("from_", "joins", "where"):
        select.set(clause, tables.args.get(clause))
    return Summary(result, select)


def _numbered_rows(stations: TableConstants) -> str:
    cells = {f'"partial cell {at}"': cell for at, cell in enumerate([stations.node, *stations.cells])}
    items = ", ".join(f"{cell} AS {name}" for name, cell in (cells | {ROW: stations.row_number}).items())
    on = " AND ".join(f"{name} IS NOT DISTINCT FROM {cell}" for name, cell in cells.items())
    return f'JOIN (SELECT DISTINCT {items} {stations.from_clause}) AS "partial rows" ON {on}'


def _spells_a_grouped_column_twice(parts: list[exp.Expr]) -> bool:
    """The rewriting gives each column one spelling."""
    spellings = {(fold_case(c.table), fold_case(c.name)) for c in parts if isinstance(c, exp.Column)}
    has_sets = any(isinstance(part, exp.Rollup | exp.Cube | exp.GroupingSets) for part in parts)
    return has_sets and any(table and ("", name) in spellings for table, name in spellings)


def _is_sorted_from_outside(query: exp.Expr) -> bool:
    """DuckDB takes such an ORDER BY into the SELECT, where it may use aggregates and hidden columns."""
    around = query.parent
    return isinstance(around, exp.Subquery) and bool(
        around.args.get("order") or _is_sorted_from_outside(around)
    )


def _clauses(select: exp.Select) -> Iterator[exp.Expr]:
    return (clause for clause in select.iter_expressions() if clause.arg_key in _AROUND_ROWS)


def outside_aggregates(clause: exp.Expr) -> Iterator[exp.Expr]:
    return clause.dfs(prune=_is_aggregate)


def _is_aggregate(node: exp.Expr) -> bool:
    """Under OVER, the same functions work on the groups' rows and not on matches."""
    whole = node.parent if isinstance(node.parent, exp.Filter) and node.arg_key == "this" else node
    call = node.this if isinstance(node, exp.Filter) else node
    return type(call) in _AGGREGATES and not (
        isinstance(whole.parent, exp.Window) and whole.arg_key == "this"
    )


def _aggregate(node: exp.Expr) -> Aggregate:
    call = node.this if isinstance(node, exp.Filter) else node
    argument, is_distinct = call.this, isinstance(call.this, exp.Distinct)
    if not has_only(call, "this", "big_int") or (is_distinct and len(argument.expressions) != 1):
        raise NotApplicable(f"nodes cannot work out their share of {printed(node)}")
    if is_distinct:
        argument = argument.expressions[0]
    return Aggregate(node, call, None if isinstance(argument, exp.Star) else argument, is_distinct)


def _meaning(column: exp.Column, scope: Scope, is_grouped: bool) -> Reference | None:
    """The column of a table that a name stands for, or None if it stands for an item of the select list.

    An item wins as a whole key of ORDER BY. Elsewhere a column wins, but after grouping a measured
    column is out of reach, so a query that DuckDB accepts can only have meant the item.
    """
    reference = scope.resolve(column)
    if _sorts_by_output(column, scope):
        return None
    if not column.table and fold_case(column.name) in scope.aliases:
        clause = column.find_ancestor(exp.Having, exp.Order, exp.Qualify)
        if not scope.candidates(column) or (is_grouped and clause and reference and not reference.is_static):
            return None
    if not reference:
        raise NotApplicable(f"the meaning of {printed(column)} is not certain")
    return reference


def _sorts_by_output(column: exp.Column, scope: Scope) -> bool:
    order = scope.select.args.get("order")
    items = (item for item in scope.select.expressions if isinstance(item, exp.Alias | exp.Column))
    is_output = not column.table and fold_case(column.name) in (fold_case(i.alias_or_name) for i in items)
    return is_output and bool(order and any(key.this.unnest() is column for key in order.expressions))
