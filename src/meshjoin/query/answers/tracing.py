"""Which sources lie behind which rows of an answer, through any depth of joins, subqueries and unions.

The query is rewritten as one over stations: each sensor table becomes its rows of `nodes`, and each row
carries a node. Conditions on static columns are kept. Any other is left out, which only lets more stations
meet. A column stays a *key* while nothing lets rows that differ in it affect each other. So the result holds
every node whose readings, whatever they are, could change the rows with a key.
"""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from enum import Enum, auto
from itertools import count
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query.answers.naming import Cell, Names, Untraceable
from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import call_name, printed
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import NODES, has_only

MOST_PARTS = 300  # SELECTs, with each use of a CTE counted
_COMPARISONS = exp.EQ, exp.NEQ, exp.GT, exp.GTE, exp.LT, exp.LTE, exp.Between
_ARITHMETIC = exp.Add, exp.Sub, exp.Mul, exp.Div, exp.IntDiv, exp.Pow, exp.Neg, exp.Abs, exp.Paren, exp.Cast
_OF_NO_NULL = "round", "floor", "ceil", "ceiling", "sqrt", "ln", "log", "log10", "exp", "sign", "pow", "power"
_SUBTOTALS = exp.Rollup, exp.Cube, exp.GroupingSets


class Role(Enum):
    """Of the sources that are asked for."""

    MATTERS = auto()  # could change the row
    WATCHES = auto()  # could bring it about. A rival for a rank only matters
    IS_READ = auto()  # would watch it, if no table lacked a row and no threshold were NULL
    IS_COVERED = auto()  # would watch it, if only some given tables could lack a row


class Traced(NamedTuple):
    """`sql` has the column `c3` if the fourth is a key, and a node or NULL in `n`."""

    sql: str
    columns: list[tuple[str, Cell | None]]
    has_sources: bool
    is_listed: bool = True  # `columns` are all that it has


Commons = Mapping[str, tuple[exp.CTE, "Commons"]]
_NO_COMMONS: Commons = {}


class Tracer:
    def __init__(
        self,
        tables: Mapping[str, Sequence[str]],
        measured: Mapping[str, tuple[str, set[str]]],
        role: Role,
        covering: Collection[str] = (),
        given: Mapping[str, Traced] = {},  # the tables that are other queries' reports
    ) -> None:
        """`tables` has the columns of each, and `measured` each sensor table's own name and columns."""
        self._tables, self._measured, self._role = tables, measured, role
        self._numbers, self._covering, self._given = count(), covering, given

    def query(self, query: exp.Expr, outer: Names | None = None, commons: Commons = _NO_COMMONS) -> Traced:
        """Raises Untraceable."""
        while isinstance(query, exp.Subquery | exp.Paren) and has_only(query, "this", "alias"):
            query = query.this
        if next(self._numbers) > MOST_PARTS or not isinstance(query, exp.Select | exp.SetOperation):
            raise Untraceable
        for common in query.ctes:
            commons = {**commons, fold_case(common.alias): (common, commons)}
        if isinstance(query, exp.Select):
            return self._select(query, outer, commons)
        left, right = (self.query(each, outer, commons) for each in (query.this, query.expression))
        if query.args.get("by_name") or not (left.is_listed and right.is_listed):
            raise Untraceable
        is_cut = self._role is Role.MATTERS and (query.args.get("limit") or query.args.get("offset"))
        pairs = zip(left.columns, right.columns, strict=True)
        columns = [(name, None if is_cut or not (a and b) else a.mixed(b)) for (name, a), (_, b) in pairs]
        keys = [f"c{at}" for at, (_, cell) in enumerate(columns) if cell]
        sides = [f"SELECT {', '.join([*keys, 'n'])} FROM ({each.sql})" for each in (left, right)]
        sql = " UNION ".join(sides)
        if isinstance(query, exp.Except) and keys and self._role is Role.WATCHES and not right.has_sources:
            sql = f"FROM ({sides[0]}) a ANTI JOIN ({sides[1]}) b USING ({', '.join(keys)})"
        return Traced(sql, columns, left.has_sources or right.has_sources)

    def _select(self, select: exp.Select, outer: Names | None, commons: Commons) -> Traced:
        names = Names(select, outer, sees_through_aggregates=self._role is not Role.MATTERS)

        def inner(query: exp.Expr) -> Traced:
            return self.query(query, names, commons)

        tables, nodes = self._from(select, names, commons, inner)
        for query in (each for each in _own_parts(select) if isinstance(each, exp.Query)):
            if (traced := inner(query)).has_sources:
                link = self._link(query.parent, traced, names, may_be_null=True)
                nodes.append(f"(SELECT list(DISTINCT n) FROM ({traced.sql}) s WHERE {link})")
        has_subtotals = any(isinstance(each, _SUBTOTALS) for each in _own_parts(select))
        clauses = [
            "where",
            *["having"] * (not has_subtotals),
            *["qualify"] * (self._role is not Role.MATTERS),
        ]
        kept = [
            self._relaxed(each.this, names, inner) for each in filter(None, map(select.args.get, clauses))
        ]
        columns = [*names.outputs()]
        if nodes and self._role is Role.MATTERS:
            is_key = _keeps_apart(select, names)
            columns = [(name, cell if cell and is_key(cell) else None) for name, cell in columns]
        is_one_group = not any(cell and cell.sources for _, cell in columns)
        if is_one_group := is_one_group and not all(
            map(is_scalar, (e.unalias() for e in select.expressions))
        ):
            columns = [(name, None) for name, _ in columns]
        items = [f"{cell.sql} AS c{at}" for at, (_, cell) in enumerate(columns) if cell]
        items += [f"unnest(list_concat([NULL::BIGINT], {', '.join(nodes) or '[]'})) AS n"]
        sql = f"SELECT DISTINCT {', '.join(items)} FROM {tables} WHERE {' AND '.join(kept) or 'true'}"
        if is_one_group and (self._role is Role.MATTERS or select.find(exp.Count)):
            sql += " UNION SELECT NULL"  # an aggregate of nothing is a row too
        return Traced(sql, columns if names.lists_outputs else [], bool(nodes), names.lists_outputs)

    def _from(
        self, select: exp.Select, names: Names, commons: Commons, inner: Callable[[exp.Expr], Traced]
    ) -> tuple[str, list[str]]:
        """The joins, and for each table that has sources, a list of its row's node."""
        sql, nodes, first = f"(SELECT 1) t{next(self._numbers)}", [], select.args.get("from_")
        for join in [*filter(None, [first]), *(select.args.get("joins") or ())]:
            side, kind, method = map(join.text, ("side", "kind", "method"))
            if (
                method.upper() not in ("", "ASOF", "NATURAL")
                or join.this.args.get("joins")
                or join.this.args.get("pivots")
            ):
                raise Untraceable
            traced, alias = self._table(join.this, names, commons), f"t{next(self._numbers)}"
            if len(earlier := [*names.tables]) > 1 and side.upper() in ("RIGHT", "FULL"):
                raise Untraceable
            equal = names.add(join, alias, traced.columns, traced.is_listed, traced.has_sources)
            on = [self._relaxed(each, names, inner) for each in filter(None, [join.args.get("on")])]
            on += [f"{one.sql} = {other.sql}" for one, other in equal]
            side = "LEFT" if kind.upper() == "ANTI" else side.upper()
            if side == "LEFT" and kind.upper() != "ANTI" and fold_case(join.this.name) in self._covering:
                side = ""
            is_lateral = isinstance(join.this, exp.Lateral | exp.Subquery) and not side
            sql += f" {side} JOIN {'LATERAL' * is_lateral} ({traced.sql}) {alias}"
            sql += f" ON {' AND '.join(on) or 'true'}"
            nodes += [f"[{alias}.n]"] * traced.has_sources
            for table in [
                *earlier * (side in ("RIGHT", "FULL")),
                *names.tables[-1:] * (side in ("LEFT", "FULL")),
            ]:
                sql += (
                    f" CROSS JOIN (VALUES (true), (false)) {table.alias}_found(it)"  # whichever stations meet
                )
                table.make_optional(f"{table.alias}_found.it")
            names.close(join, is_nearest=method.upper() == "ASOF" and self._role is Role.MATTERS)
        return sql, nodes

    def _table(self, item: exp.Expr, names: Names, commons: Commons) -> Traced:
        name = fold_case(item.name) if isinstance(item, exp.Table) else ""
        if name in commons:
            common, earlier = commons[name]
            return _renamed(_renamed(self.query(common.this, None, earlier), common), item)
        is_recursive = (item.root().find(exp.With) or item).args.get("recursive")
        if (name in self._given or name in self._tables) and not is_recursive:
            return _renamed(self._given.get(name) or self._stored(name), item)
        if isinstance(item, exp.Subquery) or (isinstance(item, exp.Lateral) and item.find(exp.Subquery)):
            return _renamed(self.query(item.this, names, commons), item)
        if name or item.find(exp.Query):
            raise Untraceable
        return Traced("SELECT NULL AS n", [], has_sources=False, is_listed=False)  # such as VALUES

    def _stored(self, name: str) -> Traced:
        kind, measured = self._measured.get(name, ("", set()))
        is_lookup, columns, items = not kind and name != NODES, list[tuple[str, Cell | None]](), []
        is_ignored = (
            is_lookup and self._role in (Role.IS_READ, Role.IS_COVERED) and name not in self._covering
        )
        for at, column in enumerate(self._tables[name]):
            is_known = not (is_ignored or column in measured or (kind and column == "ts"))
            cell, value = Cell("", is_lookup, not is_lookup), printed(exp.column(column, quoted=True))
            columns.append((column, cell if is_known else None))
            items += [f"{value} AS c{at}"] * is_known
        rows, node = printed(exp.to_identifier(name, quoted=True)), "NULL"
        if kind:
            rows, node = f"{NODES} WHERE kind = {printed(exp.Literal.string(kind))}", "node"
        sql = f"SELECT {', '.join([*items, f'{node} AS n'])}" + f" FROM {rows}" * bool(items)
        return Traced(sql, columns, bool(kind))

    def _relaxed(self, test: exp.Expr, names: Names, inner: Callable[[exp.Expr], Traced]) -> str:
        """A condition on stations that holds wherever this one does."""
        if isinstance(test := test.unnest(), exp.And | exp.Or):
            sides = (self._relaxed(each, names, inner) for each in (test.this, test.expression))
            return f"({f' {test.key} '.join(sides)})"
        if cell := names.cell_of(test):
            is_data = cell.is_listed and not cell.is_own and len(cell.sources) == 1
            if not (is_data and test.find(exp.GT, exp.GTE, exp.LT, exp.LTE, exp.Between)):
                return f"({cell.sql})"  # and not a dry forecast, say, which is no reason to stop watching
        query = test.this if isinstance(test, exp.Exists) else _compared_query(test)
        if query:
            traced = inner(query)
            return f"EXISTS (FROM ({traced.sql}) s WHERE {self._link(query.parent, traced, names, False)})"
        if self._role is Role.WATCHES and (counted := _counted(test, names)):
            return self._relaxed(counted, names, inner)
        if isinstance(test, _COMPARISONS) and self._role is not Role.IS_READ:
            return (
                f"({' AND '.join(self._has_value(each, names, inner) for each in test.iter_expressions())})"
            )
        return "true"

    def _has_value(self, value: exp.Expr, names: Names, inner: Callable[[exp.Expr], Traced]) -> str:
        """A condition on stations that holds wherever this is not NULL."""
        if cell := names.cell_of(value := names.meaning_of(value)):
            return f"({cell.sql}) IS NOT NULL"
        if self._role is Role.WATCHES and (table := names.table_of(value)) and table.has_sources:
            return f"{table.alias}.n IS NOT NULL"
        if isinstance(value, exp.Subquery):
            traced = inner(value)
            known = " WHERE c0 IS NOT NULL" * bool(traced.columns and traced.columns[0][1])
            return f"EXISTS (FROM ({traced.sql}) s{known})"
        if isinstance(value, exp.Case):
            branches = filter(
                None, [*(each.args["true"] for each in value.args["ifs"]), value.args.get("default")]
            )
            return f"({' OR '.join(self._has_value(each, names, inner) for each in branches)})"
        is_total = isinstance(value, exp.Sum | exp.Avg | exp.Max | exp.Min) and self._role is Role.WATCHES
        parts = [e for e in value.iter_expressions() if not isinstance(e, exp.DataType)]
        parts *= is_total or isinstance(value, _ARITHMETIC) or call_name(value) in _OF_NO_NULL
        return f"({' AND '.join(self._has_value(each, names, inner) for each in parts) or 'true'})"

    def _link(self, test: exp.Expr | None, traced: Traced, names: Names, may_be_null: bool) -> str:
        """In `zone IN (SELECT zone ...)` only the rows of that zone count, and any NULL."""
        test = test.parent if isinstance(test, exp.Any) else test
        if not (test and _compared_query(test)):
            return "true"
        values, links = test.this.expressions if isinstance(test.this, exp.Tuple) else [test.this], ["true"]
        for at, (value, (_, key)) in enumerate(zip(values, traced.columns, strict=False)):
            if key and (cell := names.cell_of(value)):
                links.append(f"coalesce(({cell.sql}) = s.c{at}, {may_be_null})")
        return " AND ".join(links)


def _compared_query(test: exp.Expr) -> exp.Expr | None:
    """Of an IN, or of its other spelling."""
    if isinstance(test, exp.EQ) and isinstance(test.expression, exp.Any):
        return query if isinstance(query := test.expression.this, exp.Query) else None
    return test.args.get("query") if isinstance(test, exp.In) else None


def _counted(test: exp.Expr, names: Names) -> exp.Expr | None:
    """The condition of `count(*) FILTER (condition) > 0`, or of any such test that none would fail."""
    if not (isinstance(test, exp.GT | exp.GTE) and test.right.is_number):
        return None
    count, wants_one = (
        names.meaning_of(test.left),
        test.right.to_py() > 0 or (test.key, test.right.name) == ("gt", "0"),
    )
    is_counted = isinstance(count, exp.Filter) and isinstance(count.this, exp.Count)
    return count.expression.this if is_counted and wants_one else None


def _own_parts(select: exp.Select) -> Iterator[exp.Expr]:
    """Those of its expressions, down to each subquery."""
    for clause in select.iter_expressions():
        parts = clause.iter_expressions() if isinstance(clause, exp.From | exp.Join) else [clause]
        for part in parts:
            if not isinstance(part, exp.With) and not (part is not clause and part is clause.this):
                yield from part.walk(prune=lambda each: isinstance(each, exp.Query))


def _keeps_apart(select: exp.Select, names: Names) -> Callable[[Cell], bool]:
    """Whether rows that differ in a value cannot affect each other. GROUP BY needs no check: DuckDB takes an
    item with no aggregate only if all the rows of a group agree in it."""
    parts, distinct = [*_own_parts(select)], select.args.get("distinct")
    if any(isinstance(each, (exp.Limit, exp.Fetch, exp.Offset, *_SUBTOTALS)) for each in parts):
        return lambda _: False
    partitions = [each.args.get("partition_by") or [] for each in parts if isinstance(each, exp.Window)]
    if distinct and (on := distinct.args.get("on")):
        partitions.append(on.expressions if isinstance(on, exp.Tuple) else [on])
    kept = [{cell.sql for cell in map(names.cell_of, each) if cell} for each in partitions]
    return lambda cell: all(cell.sql in each for each in kept)


def _renamed(traced: Traced, item: exp.Expr) -> Traced:
    """By the names that follow its alias, as in `AS t(a, b)`."""
    given = [*map(fold_case, item.alias_column_names)]
    columns = [(given[at] if at < len(given) else name, c) for at, (name, c) in enumerate(traced.columns)]
    return traced._replace(columns=columns)
