"""A UNION ALL whose parts share one table's readings by their values, as the one SELECT that it equals.

No reading is in two of its parts. If each were priced as the whole table, it would count many times.
Only prices depend on this.
"""

from collections.abc import Iterator, Sequence
from decimal import Decimal
from itertools import combinations

from sqlglot import exp

from meshjoin.deployment import Deployment
from meshjoin.query.model import fold_case
from meshjoin.query.sql.scalars import is_scalar
from meshjoin.query.sql.scope import conjuncts_of, has_only

Edge = tuple[Decimal, int]
"""A number, and whether the edge lies just below it (-1), on it or just above it."""

_LOWER: dict[type, int] = {exp.GT: 1, exp.GTE: 0, exp.EQ: 0}
_UPPER: dict[type, int] = {exp.LT: -1, exp.LTE: 0, exp.EQ: 0}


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
    return all(_picks_by_value(part, deployment) for part in parts) and all(
        _outline(one) == _outline(other) and (_lies_below(one, other) or _lies_below(other, one))
        for one, other in combinations(parts, 2)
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


def _lies_below(one: exp.Expr, other: exp.Expr) -> bool:
    lower = list(_edges(other, _LOWER, "low"))
    return any(a == b and top < bottom for a, top in _edges(one, _UPPER, "high") for b, bottom in lower)


def _edges(part: exp.Expr, sides: dict[type, int], end_of_between: str) -> Iterator[tuple[exp.Expr, Edge]]:
    for test in conjuncts_of(part.args["where"].this):
        number = test.expression if type(test) in sides else test.args.get(end_of_between)
        if number and number.is_number and is_scalar(test.this):
            yield test.this, (Decimal(number.to_py()), sides.get(type(test), 0))


def _chosen(items: Sequence[exp.Expr], tests: Sequence[exp.Expr]) -> exp.Expr:
    if len({item.unalias() for item in items}) == 1:
        return items[0].copy()
    case = exp.case()
    for test, item in zip(tests, items, strict=True):
        case = case.when(test, item.unalias())
    return exp.alias_(case, items[0].output_name, quoted=True)
