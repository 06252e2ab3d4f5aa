"""How few rows a test of a window function keeps, as far as its text shows. Only prices depend on this.

A test that is not known to keep few is taken to keep all. Rows that could tie are taken to.
"""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from sqlglot import exp

from meshjoin.query.model import fold_case
from meshjoin.query.sql.dialect import DIALECT
from meshjoin.query.sql.scope import conjuncts_of

_RANKS = ("row_number", "rank", "dense_rank")


class Cut(NamedTuple):
    rows: float  # of each partition
    partition: list[exp.Expr]
    ranked_by: list[exp.Expr] | None  # if it also keeps all the rows that are alike in these


def narrowest_cut(select: exp.Select, tests: Iterable[exp.Expr]) -> Cut | None:
    """Of conditions on the SELECT's rows, which may name its columns."""
    cuts = (_cut(select, each) for test in tests for each in conjuncts_of(test))
    return min(filter(None, cuts), key=lambda cut: (cut.rows, len(cut.partition)), default=None)


def _cut(select: exp.Select, test: exp.Expr) -> Cut | None:
    named = {fold_case(item.alias): item.unalias() for item in select.expressions if item.alias}
    if isinstance(test, exp.Or):
        one, other = (_cut(select, each.unnest()) for each in (test.this, test.expression))
        if one and other and one.partition == other.partition:
            orders = [each.ranked_by for each in (one, other) if each.ranked_by is not None]
            ranked_by = [each for each in orders[0] if each in orders[-1]] if orders else None
            return Cut(one.rows + other.rows, one.partition, ranked_by)
        return None
    if isinstance(test, exp.Column):
        test = named.get(fold_case(test.name), test).unnest()
    for side in test.iter_expressions():
        window = named.get(fold_case(side.name), side) if isinstance(side, exp.Column) else side
        if isinstance(window := window.unnest(), exp.Window) and (rows := _kept(window, side, test)) < inf:
            shared = [each for each in select.args.get("windows") or () if each.name == window.alias]
            parts = (part for each in (window, *shared) for part in each.args.get("partition_by") or ())
            return Cut(max(rows, 1), list(parts), _ranked_by(window, shared, side, test))
    return None


def _ranked_by(
    window: exp.Window, shared: list[exp.Window], side: exp.Expr, test: exp.Expr
) -> list[exp.Expr] | None:
    if (call := _call_of(window)) in ("row_number", "lag", "lead"):
        return None
    if call in _RANKS:
        orders = filter(None, (each.args.get("order") for each in (window, *shared)))
        return [each.this for order in orders for each in order.expressions]
    tested = test.expression if side is test.this else test.this
    is_of_all = call == "first_value" or not any(map(_has_a_frame, (window, *shared)))
    return [tested] if is_of_all and [tested] == list(window.this.iter_expressions()) else []


def _has_a_frame(window: exp.Window) -> bool:
    """Then every row may be the extreme of its own."""
    return bool(window.args.get("order") or window.args.get("spec"))


def _call_of(window: exp.Window) -> str:
    return str(window.this.sql(DIALECT)).lower().partition("(")[0]


def _kept(window: exp.Window, side: exp.Expr, test: exp.Expr) -> float:
    """`side` is the part of the test that stands for the window."""
    call, is_first = _call_of(window), side is test.this
    other = test.expression if is_first else test.this
    below, above = (exp.EQ, exp.LT, exp.LTE), (exp.EQ, exp.GT, exp.GTE)
    is_at_most = isinstance(test, below if is_first else above)
    if call in _RANKS and isinstance(test, exp.In):
        return len(test.expressions) or inf
    if call in _RANKS and (is_at_most or isinstance(test, exp.Between)):
        most = test.args.get("high", other)
        return 1 if isinstance(test, exp.EQ) else most.to_py() if most.is_int else inf
    if call == "first_value" and isinstance(test, exp.EQ) and (order := window.args.get("order")):
        return 1 if [other] == list(window.this.iter_expressions()) == [order.expressions[0].this] else inf
    is_at_an_end = call in ("lag", "lead") and isinstance(test, exp.Is) and not test.args.get("negate")
    is_least = call == "min" and isinstance(test, above if is_first else below)
    return 1 if is_at_an_end or is_least or (call == "max" and is_at_most) else inf
