"""A query as it would be if its tables of ranges, such as ratings, had no end on one side.

A reading beyond the last band finds no row, and so gives no result, just as a dry one does. Here each band
reaches to the next, and the last has no bound. If that gives a row, the reading has fallen off the table.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query.answers.naming import Names, Table
from meshjoin.query.sql.dialect import DIALECT, printed
from meshjoin.query.sql.scope import conjuncts_of

BEYOND = "1e18"


class _Bound(NamedTuple):
    test: exp.Expr
    reading: exp.Expr
    edge: exp.Expr
    is_upper: bool


class Range(NamedTuple):
    """One that a table's rows set to something that is measured."""

    table: Table
    edges: dict[bool, _Bound]  # by whether it is the upper
    keys: list[str]  # what else chooses among the table's rows


def conjuncts_in(select: exp.Select, names: Names) -> list[exp.Expr]:
    clauses = [select.args.get("where"), select.args.get("having")]
    tests = [each.this for each in clauses if each] + [each.join.args.get("on") for each in names.tables]
    return [conjunct for test in tests if test for conjunct in conjuncts_of(test)]


def ranges_in(scopes: Sequence[tuple[exp.Select, Names]]) -> Iterator[Range]:
    """Those are a `Tracer`'s. An upper bound alone is a threshold, unless only the nearest row is taken."""
    for select, names in {id(select): (select, names) for select, names in scopes}.values():
        conjuncts = conjuncts_in(select, names)
        for table in (each for each in names.tables if not each.has_sources):
            by_reading = defaultdict[str, dict[bool, _Bound]](dict)
            for bound in (each for test in conjuncts for each in _bounds(test, table, names)):
                by_reading[printed(bound.reading)][bound.is_upper] = bound
            picks_one = table.join.text("method") or select.args.get("limit") or select.args.get("qualify")
            found = [
                edges for edges in by_reading.values() if len(edges) == 2 or (picks_one and True in edges)
            ]
            keys = [*map(printed, table.join.args.get("using") or ())]
            keys += [printed(e) for t in conjuncts if isinstance(t, exp.EQ) for e in _edges(t, table, names)]
            keys += [printed(bound.edge) for edges in found for bound in edges.values()]
            for edges in found:
                own = [printed(each.edge) for each in edges.values()]
                yield Range(table, edges, [key for key in keys if key not in own])


def stretched(tree: exp.Expr, ranges: Sequence[Range], is_upward: bool) -> str | None:
    """None if no range has that side."""
    copy, columns = tree.copy(), defaultdict[int, list[str]](list)
    twins = {id(old): new for old, new in zip(tree.walk(), copy.walk(), strict=True)}
    for number, (table, edges, keys) in enumerate(each for each in ranges if is_upward in each.edges):
        columns[id(table.join.this)].append(f"{_reach(edges, keys, is_upward)} AS reach_{number}")
        _loosen(twins, edges[is_upward], exp.column(f"reach_{number}"))
    for item, more in ((twins[each], ", ".join(columns[each])) for each in columns):
        wider: exp.Select = exp.maybe_parse(f"SELECT *, {more} FROM {printed(item)}", dialect=DIALECT)
        item.replace(wider.subquery(exp.to_identifier(item.alias_or_name, quoted=True)))
    return printed(copy) if columns else None


def _bounds(test: exp.Expr, table: Table, names: Names) -> Iterator[_Bound]:
    if isinstance(test, exp.Between) and not names.cell_of(test.this):
        low, high = test.args["low"], test.args["high"]
        if names.cell_of(low) and names.cell_of(high) and [*_edges(test, table, names)]:
            yield from (_Bound(test, test.this, low, False), _Bound(test, test.this, high, True))
    elif isinstance(test, exp.EQ | exp.LT | exp.LTE | exp.GT | exp.GTE):
        for edge in _edges(test, table, names):
            reading = test.this if edge is test.expression else test.expression
            is_upper = isinstance(test, exp.LT | exp.LTE) == (edge is test.expression)
            if not names.cell_of(reading):
                sides = (False, True) if isinstance(test, exp.EQ) else (is_upper,)
                yield from (_Bound(test, reading, edge, side) for side in sides)


def _edges(test: exp.Expr, table: Table, names: Names) -> Iterator[exp.Expr]:
    """Its operands that come from that table alone."""
    cells = ((each, names.cell_of(each)) for each in test.iter_expressions())
    return (each for each, cell in cells if cell and cell.is_listed and cell.sources == {table.alias})


def _reach(edges: dict[bool, _Bound], keys: list[str], is_upward: bool) -> str:
    """Where the next band begins, unless this one ends later."""
    own, other = (printed(edges.get(side, edges[is_upward]).edge) for side in (is_upward, not is_upward))
    window = f"{'PARTITION BY ' * bool(keys)}{', '.join(keys)} ORDER BY {other} {'DESC' * (not is_upward)}"
    later = f"first({other}) OVER ({window} GROUPS BETWEEN 1 FOLLOWING AND 1 FOLLOWING)"
    if len(edges) == 1:  # each band begins where the one before it ends
        later = f"if({later} IS NULL, NULL, {own})"
    end = f"coalesce({later}, {'-' * (not is_upward)}{BEYOND})"
    return f"{'greatest' if is_upward else 'least'}({own}, {end})"


def _loosen(twins: dict[int, exp.Expr], bound: _Bound, reach: exp.Expr) -> None:
    test, reading, edge = (twins[id(each)] for each in bound[:3])
    if isinstance(bound.test.find_ancestor(exp.Having, exp.Select), exp.Having):
        reach = exp.Max(this=reach)
    if isinstance(test, exp.EQ):
        near, far = (exp.GTE, exp.LT) if bound.is_upper else (exp.LTE, exp.GT)
        ends = near(this=reading.copy(), expression=edge.copy()), far(this=reading.copy(), expression=reach)
        test.replace(exp.paren(exp.and_(*ends)))
    else:
        edge.replace(reach)
