"""Under a join, SQL leaves open which of several equal rows `arg_min` or `arg_max` takes.

So where such a call is a whole column of the answer, the value of any row that ties for the extreme is true.
Nothing else is excused. The query is run once more, with a list of each call's candidates beside its columns.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from sqlglot import exp

from meshjoin.verify import shape
from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.truth import Meaning, Row, Truth, Variant
from meshjoin.verify.values import beyond

_EXTREME_OF = {
    **dict.fromkeys(("arg_min", "argmin", "min_by"), "min"),
    **dict.fromkeys(("arg_max", "argmax", "max_by"), "max"),
}
_MAY_DEPEND_ON_THE_CHOICE = ("distinct", "having", "qualify", "limit", "offset")


def with_ties_as_in(
    truth: Truth,
    meaning: Meaning,
    start_ms: int,
    stated: Sequence[Row],
    rows: list[Row],
    variant: Variant | None = None,
) -> list[Row]:
    """`rows` are that window's. Each becomes one of `stated`, if they differ only in how a tie is broken."""
    if not (calls := _choices(meaning.tree)) or not beyond(stated, rows):
        return rows
    sql = shape.with_columns(meaning.tree, [_tied(call) for call in calls.values()])
    width = len(meaning.types)
    listing = replace(meaning, sql=sql, types=(*meaning.types, *["LIST"] * len(calls)))
    try:
        listed = truth.window_rows(listing, start_ms, variant)
    except NotAQuestion:
        return rows
    unmatched, found = list(stated), []
    for row in listed:
        ties = dict(zip(calls, row[width:], strict=True))
        if (same := next((each for each in unmatched if _may_be(row[:width], ties, each)), None)) is not None:
            unmatched.remove(same)
        found.append(same or row[:width])
    return found


def _may_be(row: Row, ties: dict[int, list[Any] | None], other: Row) -> bool:
    chosen = (other[at] if other[at] in (ties.get(at) or ()) else value for at, value in enumerate(row))
    return not beyond([other], [tuple(chosen)])


def _choices(tree: exp.Query) -> dict[int, exp.Expr]:
    """By the column's position."""
    if not isinstance(tree, exp.Select) or not tree.find(exp.Join):
        return {}
    if tree.is_star or tree.find(exp.Columns) or any(map(tree.args.get, _MAY_DEPEND_ON_THE_CHOICE)):
        return {}
    return {
        at: call
        for at, call in enumerate(item.unalias() for item in tree.selects)
        if isinstance(call, exp.Anonymous) and call.name.lower() in _EXTREME_OF and len(call.expressions) == 2
        if not call.find(exp.Order, exp.Distinct)
    }


def _tied(call: exp.Expr) -> str:
    """As SQL. Like the call, it passes over a row in which either argument is NULL."""
    value, key = (f"({shape.written(argument)})" for argument in call.expressions)
    counted = f"FILTER ({value} IS NOT NULL AND {key} IS NOT NULL)"
    extreme = f"{_EXTREME_OF[call.name.lower()]}({key}) {counted}"
    pair = shape.hidden("pair")
    return f"[{pair}.v FOR {pair} IN list({{v: {value}, k: {key}}}) {counted} IF {pair}.k = {extreme}]"
