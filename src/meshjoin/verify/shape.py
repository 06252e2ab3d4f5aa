"""What kind of query a SELECT is, and the two rewritings that a listing allows.

Each row of a listing comes from one reading of each sensor table that it mentions, which is called a
side. So a listing can be answered for all its windows at once, by joining the sides on the window as
well, and each row can say which readings it came from.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import ClassVar

import duckdb
import sqlglot
from sqlglot import exp
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.generators.duckdb import DuckDBGenerator
from sqlglot.parsers.duckdb import DuckDBParser

from meshjoin.verify.question import NotAQuestion

HIDDEN = "hidden "  # begins our own names. A scenario's names are plain identifiers, so none can clash
OWN_COLUMNS = f"lambda c: c NOT LIKE '{HIDDEN}%'"  # for COLUMNS: those of the query

_LISTING_CLAUSES = {"distinct", "expressions", "from_", "joins", "where", "order"}
_INNER_JOIN_PARTS = {"this", "on", "using", "kind", "method"}
_WITH_KEYWORDS = ("CAST", "TRY_CAST", "EXTRACT", "OVERLAY", "POSITION", "SUBSTRING", "TRIM")


class _CallsAsWritten(DuckDB):
    """sqlglot translates the calls that it knows, and may change their meaning. So it is to know none."""

    class Parser(DuckDBParser):
        FUNCTIONS: ClassVar = {"COLUMNS": DuckDBParser.FUNCTIONS["COLUMNS"]}  # no call, and may follow a star
        FUNCTION_PARSERS: ClassVar = {name: DuckDBParser.FUNCTION_PARSERS[name] for name in _WITH_KEYWORDS}

    class Generator(DuckDBGenerator):
        withingroup_sql = sqlglot.Generator.withingroup_sql  # DuckDB's would make it a call that it lacks


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def hidden(name: str) -> str:
    return quoted(HIDDEN + name)


def parse(sql: str) -> exp.Query:
    try:
        tree = sqlglot.parse_one(sql, dialect=_CallsAsWritten)
    except sqlglot.errors.SqlglotError as error:
        raise NotAQuestion(str(error).splitlines()[0]) from None
    if not isinstance(tree, exp.Query):
        raise NotAQuestion("it is not a SELECT")
    return tree


def tables_in(tree: exp.Expr, among: Collection[str]) -> list[str]:
    """The tables among these that the query reads: once for each mention, in order, and spelt as in
    `among`."""
    spelling = {name.lower(): name for name in among}
    return [spelling[table.name.lower()] for table in _mentions(tree, among)]


def has_only_listing_clauses(tree: exp.Query) -> bool:
    """Whatever is not known to belong in a listing makes a summary. An aggregate with no GROUP BY has no
    clause of its own: see `with_a_bare_column`."""
    return (
        isinstance(tree, exp.Select)
        and _parts(tree) <= _LISTING_CLAUSES
        and not any(part is not tree for part in tree.find_all(exp.Query, exp.Window, exp.Pivot))
        and not any(map(_parts, tree.find_all(exp.Distinct)))
        and _has_only_inner_joins(tree)
    )


def _has_only_inner_joins(tree: exp.Query) -> bool:
    return all(
        _parts(join) <= _INNER_JOIN_PARTS
        and join.kind in ("", "INNER", "CROSS")
        and join.method in ("", "NATURAL")
        for join in tree.find_all(exp.Join)
    )


def with_a_bare_column(tree: exp.Query) -> str:
    """DuckDB refuses one beside an aggregate, so this finds any without a list of their names."""
    if isinstance(tree, exp.Select) and not tree.find(exp.From):
        tree = tree.from_("range(1)", dialect="duckdb")
    return tree.select(f"#1 AS {hidden('bare')}", dialect="duckdb").sql(_CallsAsWritten)


def written(part: exp.Expr) -> str:
    return part.sql(_CallsAsWritten)


def with_intervals_in_ms(tree: exp.Query) -> str:
    """`ts` is a number of milliseconds, so an INTERVAL beside it has to be one too."""
    tree = tree.copy()
    for interval in list(tree.find_all(exp.Interval)):
        item = interval.parent if isinstance(interval.parent, exp.Alias) else interval
        if not (item.parent is tree and item.arg_key == "expressions"):  # a column by itself stays one
            interval.replace(exp.Anonymous(this="epoch_ms", expressions=[interval.copy()]))
    return tree.sql(_CallsAsWritten)


def with_intervals_ordered(tree: exp.Query) -> exp.Query:
    """DuckDB binds any `=`, but `<` only where both sides have one type."""
    tree = tree.copy()
    for test in list(tree.find_all(exp.EQ, exp.NEQ)):
        if test.find(exp.Interval):
            test.replace(exp.LT(this=test.this, expression=test.expression))
    return tree


def with_rows_spelt_out(
    tree: exp.Query, columns: Mapping[str, Sequence[str]], sensor_tables: Collection[str]
) -> exp.Query:
    """A side's name stands for its whole row, unless a column has that name. Neither that nor `COLUMNS(*)`
    may take in the columns that `traced` adds."""
    tree, taken = tree.copy(), {name.lower() for names in columns.values() for name in names}
    sides = {side.alias_or_name.lower(): side for side in _mentions(tree, sensor_tables)}
    for column in list(tree.find_all(exp.Column)):
        side = sides.get(name := column.name.lower())
        if side and not (column.table or name in taken or side.alias_column_names):
            fields = (f"{each} := {quoted(name)}.{each}" for each in map(quoted, columns[side.name.lower()]))
            column.replace(exp.var(f"struct_pack({', '.join(fields)})"))
    for every in list(tree.find_all(exp.Columns)):
        if isinstance(every.this, exp.Star) and not _parts(every.this):
            every.set("this", exp.var(OWN_COLUMNS))
    return tree


def joins_two_sensor_tables(tree: exp.Query, sensor_tables: Collection[str]) -> bool:
    return len(tables_in(tree, sensor_tables)) == len(tree.args.get("joins") or ()) + 1 == 2


def static_pairs(tree: exp.Query, sensor_tables: Collection[str], static: Collection[str]) -> str:
    """The two sides' nodes, under only those conditions that mention nothing but `static` columns."""
    select, aliases = _with_numbered_sides(tree, sensor_tables)
    (join,), where = select.args["joins"], select.args.get("where")
    conditions = [*_conjuncts(join.args.get("on")), *_conjuncts(where and where.this)]
    shared = [name.name for name in join.args.get("using") or ()]
    for name in shared:
        if name.lower() in static:  # after USING, the column needs no qualifier
            for column in (c for each in conditions for c in each.find_all(exp.Column) if not c.table):
                column.set("table", aliases[0] if column.name.lower() == name.lower() else None)
    one, other = (alias.sql("duckdb") for alias in aliases)
    kept = [
        *(f"({each.sql('duckdb')})" for each in conditions if _names_in(each) <= set(static)),
        *(f"{one}.{quoted(name)} = {other}.{quoted(name)}" for name in shared if name.lower() in static),
    ]
    return (
        f"SELECT {one}.node AS one, {other}.node AS other "
        f"FROM {hidden('side 0')} {one}, {hidden('side 1')} {other} WHERE {' AND '.join(kept) or 'true'}"
    )


def is_plain_join_by_distance(tree: exp.Query, sensor_tables: Collection[str]) -> bool:
    """An inner join of two sensor tables, to which a further column in one of them makes no difference."""
    sides = _mentions(tree, sensor_tables)
    return (
        isinstance(tree, exp.Select)
        and joins_two_sensor_tables(tree, sensor_tables)
        and _has_only_inner_joins(tree)
        and any(call.name.lower() in ("st_dwithin", "st_distance") for call in tree.find_all(exp.Anonymous))
        and all(
            part is tree for part in tree.find_all(exp.Query, exp.Pivot, exp.Columns, exp.PositionalColumn)
        )
        and all(star.parent and star.parent.name.lower() == "count" for star in tree.find_all(exp.Star))
        and not any(
            side.alias_column_names or side.alias_or_name.lower() in _names_in(tree) for side in sides
        )
    )


def by_partner(tree: exp.Query, sensor_tables: Collection[str]) -> str:
    """Side k is read from "hidden side k", and side 0 has each reading once for each "hidden partner"."""
    select, (_, other) = _with_numbered_sides(tree, sensor_tables)
    return written(select.where(f"{hidden('partner')} = {other.sql('duckdb')}.node", dialect="duckdb"))


def traced(tree: exp.Query, sensor_tables: Collection[str], paired: bool) -> str:
    """The listing without DISTINCT, with the window and each side's node and ts before its select list.

    Side k is read from "hidden side k", which has a reading once for each "hidden window k" that holds
    it. If `paired`, side 0 has it once for each "hidden partner" too.
    """
    select, identifiers = _with_numbered_sides(tree, sensor_tables)
    aliases = [alias.sql("duckdb") for alias in identifiers]
    origins = [hidden("window 0"), *(f"{alias}.{name}" for alias in aliases for name in ("node", "ts"))]
    items = [parse(f"SELECT {sql} AS {hidden(str(n))}").expressions[0] for n, sql in enumerate(origins)]
    select.set("expressions", [*items, *select.expressions])
    select.set("distinct", None)
    select.set("order", None)
    ties = [f"{hidden('window 0')} = {hidden(f'window {k}')}" for k in range(1, len(aliases))]
    if paired:
        ties.append(f"{hidden('partner')} = {aliases[1]}.node")
    return select.where(*ties, dialect="duckdb").sql("duckdb")


def _parts(node: exp.Expr) -> set[str]:
    return {name for name, part in node.args.items() if part}


def _mentions(tree: exp.Expr, names: Collection[str]) -> list[exp.Table]:
    lowered = {name.lower() for name in names}
    return [table for table in tree.find_all(exp.Table, bfs=False) if table.name.lower() in lowered]


def _with_numbered_sides(tree: exp.Query, tables: Collection[str]) -> tuple[exp.Query, list[exp.Identifier]]:
    select, aliases = tree.copy(), []
    for number, table in enumerate(_mentions(select, tables)):
        if not table.alias:
            table.set("alias", exp.TableAlias(this=table.this))
        table.set("this", exp.to_identifier(f"{HIDDEN}side {number}", quoted=True))
        aliases.append(table.args["alias"].this)
    return select, aliases


def _conjuncts(condition: exp.Expr | None) -> Iterator[exp.Expr]:
    if isinstance(condition, exp.And | exp.Paren):
        for part in condition.iter_expressions():
            yield from _conjuncts(part)
    elif condition is not None:
        yield condition


def _names_in(condition: exp.Expr) -> set[str]:
    return {column.name.lower() for column in condition.find_all(exp.Column)}


def filters_only_by(tree: exp.Query, columns: set[str]) -> bool:
    """If those are measured, no station is ruled out by what it is or where it stands, or by a constant."""
    tested = (column for each in tree.find_all(exp.Where, exp.Having) for column in each.find_all(exp.Column))
    parts = (part for each in tree.find_all(exp.Where) for part in _conjuncts(each.this))
    is_measured = all(column.name.lower() in columns for column in tested)
    has_constant = any(not part.find(exp.Column) and not _is_true(part) for part in parts)
    return is_measured and not (has_constant or tree.find(exp.Join))


def _is_true(constant: exp.Expr) -> bool:
    try:
        with duckdb.connect(config={"enable_external_access": False, "threads": 1}) as db:
            return bool(db.execute(f"SELECT 1 WHERE {written(constant)}").fetchall())
    except duckdb.Error:  # it reads a table after all
        return False
