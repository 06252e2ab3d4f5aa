"""Whether more readings can only add to a summary's groups, and never take one away.

`SELECT catchment, count(*) ... GROUP BY catchment` has a provisional row while a node of the catchment is
missing. That node may change the count, but the catchment will have a row whatever it measured. So an alarm
need not wait for it. Whatever is not understood here is taken to be able to remove a row.
"""

from collections.abc import Iterable

from sqlglot import exp

from meshjoin.query.model import fold_case
from meshjoin.query.sql.scalars import columns_of, is_constant, is_scalar
from meshjoin.query.sql.scope import Role, Scope, has_only

_CLAUSES = ("expressions", "distinct", "from_", "joins", "where", "group", "having", "order")
_UNSTEADY = (
    exp.Window,
    exp.Rollup,
    exp.Cube,
    exp.GroupingSets,
    exp.Collate,
    exp.Columns,
    exp.Explode,
    exp.Unnest,
)


def keeps_groups(scope: Scope, positions: Iterable[int]) -> bool:
    """True only if a row's values at these positions of the select list are still in some row, whatever
    readings are added. The scope is that of the whole statement."""
    select = scope.select
    distinct, having = select.args.get("distinct"), select.args.get("having")
    if not scope.is_plain or not has_only(select, *_CLAUSES) or (distinct and distinct.args.get("on")):
        return False
    parts = (part for part in select.walk(prune=is_constant) if part is not select and not is_constant(part))
    if any(isinstance(part, (exp.Query, *_UNSTEADY)) for part in parts):
        return False
    if not all(
        source.is_static or (source.sensor and source.role is Role.REQUIRED) for source in scope.sources
    ):
        return False
    items = select.expressions
    if any(item.is_star for item in items) or not all(
        _is_of_one_row(scope, items[at].unalias()) for at in positions
    ):
        return False
    return having is None or _stays_true(scope, having.this)


def _is_of_one_row(scope: Scope, node: exp.Expr) -> bool:
    return is_scalar(node) and all(scope.resolve(column) for column in columns_of(node))


def _stays_true(scope: Scope, condition: exp.Expr) -> bool:
    match condition := condition.unnest():
        case exp.And() | exp.Or():
            return _stays_true(scope, condition.this) and _stays_true(scope, condition.expression)
        case exp.GT() | exp.GTE():
            larger, smaller = condition.this, condition.expression
        case exp.LT() | exp.LTE():
            larger, smaller = condition.expression, condition.this
        case _:
            return False
    return _trend(scope, larger) in (0, 1) and _trend(scope, smaller) in (0, -1)


def _trend(scope: Scope, node: exp.Expr) -> int | None:
    """As a group gains rows: 1 if this can only rise, -1 if it can only fall, and 0 if it stays the same."""
    node = node.unnest() if isinstance(node, exp.Paren) else node
    if isinstance(node, exp.Column) and not node.table and (named := _items_named(scope, node.name)):
        # The name may mean either an item of the select list or a table's column.
        return None if len(named) > 1 or scope.candidates(node) else _trend_of_call(scope, named[0].unalias())
    is_clear = not any(_items_named(scope, column.name) for column in columns_of(node) if not column.table)
    return 0 if is_clear and _is_of_one_row(scope, node) else _trend_of_call(scope, node)


def _trend_of_call(scope: Scope, node: exp.Expr) -> int | None:
    match call := node.this if isinstance(node, exp.Filter) else node:
        case exp.Count():
            return 1
        case exp.Max() | exp.Min() if has_only(call, "this"):
            return 1 if isinstance(call, exp.Max) else -1
        case exp.Sum() if _is_never_negative(scope, call.this):
            return 1
    return None


def _is_never_negative(scope: Scope, node: exp.Expr) -> bool:
    """Whether the WHERE says so, as in `mm > 0`."""
    column = scope.resolve(node) if isinstance(node, exp.Column) else None
    bounds = (each for each in scope.conjuncts if isinstance(each, exp.GT | exp.GTE))
    return column is not None and any(
        isinstance(bound.this, exp.Column)
        and scope.resolve(bound.this) == column
        and isinstance(bound.expression, exp.Literal)  # a minus sign would be a node of its own
        and bound.expression.is_number
        for bound in bounds
    )


def _items_named(scope: Scope, name: str) -> list[exp.Expr]:
    aliased = (item for item in scope.select.expressions if isinstance(item, exp.Alias))
    return [item for item in aliased if fold_case(item.alias) == fold_case(name)]
