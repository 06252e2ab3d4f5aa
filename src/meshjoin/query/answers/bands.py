"""A UNION ALL whose parts share one table's readings by their values, as the one SELECT that it equals.

No reading is in two of its parts. If each were priced as the whole table, it would count many times.
Only prices depend on this.
"""

from collections.abc import Iterator, Sequence
from decimal import Decimal
from functools import reduce
from itertools import combinations

from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query.model import fold_case
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import has_only

Edge = tuple[Decimal, int]
"""A number, and whether the edge lies just below it (-1), on it or just above it."""
Span = tuple[Edge, Edge]

_ALL: Span = (Decimal("-inf"), 0), (Decimal("inf"), 0)


def merge_bands(tree: exp.Expr, deployment: Deployment) -> None:
    """Those that a subquery or a WITH holds."""
    for union in list(tree.find_all(exp.Union)):
        parts = list(_parts_of(union))
        if isinstance(union.parent, exp.Subquery | exp.CTE) and _are_bands(parts, deployment):
            merged, tests = parts[0].copy(), [part.args["where"].this for part in parts]
            columns = zip(*(part.expressions for part in parts), strict=True)
            merged.set("expressions", [_chosen(items, tests) for items in columns])
            merged.args["where"].set("this", exp.or_(*tests))
            union.replace(merged)


def _parts_of(query: exp.Expr) -> Iterator[exp.Expr]:
    if isinstance(query, exp.Union) and has_only(query, "this", "expression"):
        yield from (*_parts_of(query.this), *_parts_of(query.expression))
    elif isinstance(query, exp.Subquery) and has_only(query, "this"):
        yield from _parts_of(query.this)
    else:
        yield query


def _are_bands(parts: Sequence[exp.Expr], deployment: Deployment) -> bool:
    if not all(_picks_by_value(part, deployment) and _outline(part) == _outline(parts[0]) for part in parts):
        return False
    return all(
        any(not _common(one[value], other[value]) for value in one.keys() & other.keys())
        for one, other in combinations([_values_passing(part.args["where"].this) for part in parts], 2)
    )


def _picks_by_value(part: exp.Expr, deployment: Deployment) -> bool:
    read, where = map(part.args.get, ("from_", "where"))
    if not (read and where and has_only(part, "expressions", "from_", "where")):
        return False
    if not (isinstance(read.this, exp.Table) and has_only(read.this, "this")):
        return False
    tables = (
        t for t in deployment.settings.tables.values() if fold_case(t.name) == fold_case(read.this.name)
    )
    measured = {fold_case(column.name) for table in tables for column in table.columns}
    is_plain = all(item.is_star or is_scalar(item.unalias()) for item in part.expressions)
    return is_plain and {fold_case(each.name) for each in where.find_all(exp.Column)} <= measured


def _outline(part: exp.Expr) -> list[exp.Expr | None]:
    """What it reads and shows, but for constants such as the band's name."""
    shown = (item.unalias() for item in part.expressions)
    return [part.args["from_"], *(None if isinstance(item, exp.Literal) else item for item in shown)]


def _values_passing(test: exp.Expr, is_negated: bool = False) -> dict[exp.Expr, list[Span]]:
    """By what it compares with numbers: the spans outside of which it cannot hold."""
    if isinstance(test, exp.Paren | exp.Not):
        return _values_passing(test.this, is_negated != isinstance(test, exp.Not))
    if isinstance(test, exp.And | exp.Or):
        parts = [_values_passing(each, is_negated) for each in test.flatten()]
        join = _common if isinstance(test, exp.And) != is_negated else _either
        values = {value for part in parts for value in part}
        return {value: reduce(join, (part.get(value, [_ALL]) for part in parts)) for value in values}
    if (spans := _spans(test)) is None or not is_scalar(test.this):
        return {}
    return {test.this: _outside(spans) if is_negated else spans}


def _spans(test: exp.Expr) -> list[Span] | None:
    """Exactly those in which a comparison with numbers holds."""
    operands = [each for each in test.iter_expressions() if each is not test.this]
    if not operands or not all(each.is_number for each in operands) or test.args.get("symmetric"):
        return None
    numbers = [Decimal(each.to_py()) for each in operands]
    if isinstance(test, exp.In | exp.EQ | exp.NEQ):
        points = [((number, 0), (number, 0)) for number in sorted(set(numbers))]
        return _outside(points) if isinstance(test, exp.NEQ) else points
    if isinstance(test, exp.Between):
        low, high = (Decimal(test.args[end].to_py()) for end in ("low", "high"))
        return [((low, 0), (high, 0))] * (low <= high)
    if isinstance(test, exp.GT | exp.GTE):
        return [((numbers[0], int(isinstance(test, exp.GT))), _ALL[1])]
    if isinstance(test, exp.LT | exp.LTE):
        return [(_ALL[0], (numbers[0], -isinstance(test, exp.LT)))]
    return None


def _outside(spans: list[Span]) -> list[Span]:
    gaps, low = [], _ALL[0]
    for (first, below), (last, above) in sorted(spans):
        gaps.append((low, (first, below - 1)))
        low = max(low, (last, above + 1))
    return [(low, high) for low, high in (*gaps, (low, _ALL[1])) if low <= high]


def _common(some: list[Span], others: list[Span]) -> list[Span]:
    return _outside(_outside(some) + _outside(others))


def _either(some: list[Span], others: list[Span]) -> list[Span]:
    return some + others


def _chosen(items: Sequence[exp.Expr], tests: Sequence[exp.Expr]) -> exp.Expr:
    if len({item.unalias() for item in items}) == 1:
        return items[0].copy()
    case = exp.case()
    for test, item in zip(tests, items, strict=True):
        case = case.when(test, item.unalias())
    return exp.alias_(case, items[0].output_name, quoted=True)
