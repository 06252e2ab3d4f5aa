"""Under a join, SQL leaves open which of several equal rows `arg_min` or `arg_max` takes.

So an answer is true if some choice among the rows that tie for the extreme gives it. Nothing else is excused.
Where a choice shows only in a column of its own row, the query is run once more, with that column's
candidates beside it. Where it goes further, the query is run with each choice in turn, made alike in all
groups: to try every combination would take too long.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from sqlglot import exp

from meshjoin.verify import shape
from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.truth import Meaning, Row, Truth, Variant
from meshjoin.verify.values import beyond

MOST_CHOICES = 32  # that are tried from each end of the tied values, unless the call is a whole column

_EXTREME_OF = {
    **dict.fromkeys(("arg_min", "argmin", "min_by"), "min"),
    **dict.fromkeys(("arg_max", "argmax", "max_by"), "max"),
}
_MAY_DEPEND_ON_THE_CHOICE = ("distinct", "having", "qualify", "limit", "offset")

_Run = Callable[[str, int], list[Row]]
"""Gives the rows of some SQL, which has so many lists after the query's own columns."""


def with_ties_as_in(
    truth: Truth,
    meaning: Meaning,
    start_ms: int,
    stated: Sequence[Row],
    rows: list[Row],
    variant: Variant | None = None,
) -> list[Row]:
    """`rows` are that window's. Each becomes one of `stated`, if they differ only in how a tie is broken."""
    if not _calls_in(meaning.tree) or not (beyond(stated, rows) or beyond(rows, stated)):
        return rows

    def run(sql: str, lists: int) -> list[Row]:
        changed = replace(meaning, sql=sql, types=(*meaning.types, *["LIST"] * lists), by_partner=None)
        return truth.window_rows(changed, start_ms, variant)

    if columns := _choices(meaning.tree):
        with suppress(NotAQuestion):
            return _row_by_row(run, meaning, columns, stated) if beyond(stated, rows) else rows
    for other in _under_each_choice(run, meaning.tree):
        if not beyond(stated, other):
            if not beyond(other, stated):
                return other
            rows = other if beyond(stated, rows) else rows
    return rows


def _row_by_row(
    run: _Run, meaning: Meaning, columns: dict[int, exp.Expr], stated: Sequence[Row]
) -> list[Row]:
    def candidates(item: exp.Expr) -> str:
        if _is_choice(item):
            return _tied(item)
        return f"[{', '.join(shape.written(_choosing(item, rank)) for rank in _ranks())}]"

    width, unmatched, found = len(meaning.types), list(stated), []
    for row in run(shape.with_columns(meaning.tree, list(map(candidates, columns.values()))), len(columns)):
        ties = dict(zip(columns, row[width:], strict=True))
        if (same := next((each for each in unmatched if _may_be(row[:width], ties, each)), None)) is not None:
            unmatched.remove(same)
        found.append(same or row[:width])
    return found


def _under_each_choice(run: _Run, tree: exp.Query) -> Iterator[list[Row]]:
    for rank in _ranks():
        with suppress(NotAQuestion):
            yield run(shape.written(_choosing(tree, rank)), 0)


def _may_be(row: Row, ties: dict[int, list[Any] | None], other: Row) -> bool:
    chosen = (other[at] if other[at] in (ties.get(at) or ()) else value for at, value in enumerate(row))
    return not beyond([other], [tuple(chosen)])


def _choices(tree: exp.Query) -> dict[int, exp.Expr]:
    """By position, the columns that hold a choice. None, unless each shows only there, and in its own row."""
    if not isinstance(tree, exp.Select) or any(call.parent_select is not tree for call in _calls_in(tree)):
        return {}
    if tree.is_star or tree.find(exp.Columns) or any(map(tree.args.get, _MAY_DEPEND_ON_THE_CHOICE)):
        return {}
    items = {at: item.unalias() for at, item in enumerate(tree.selects) if any(map(_is_choice, item.walk()))}
    return {} if any(item.find(exp.Window) for item in items.values()) else items


def _calls_in(tree: exp.Expr) -> list[exp.Expr]:
    """Within one table the order of rows is documented, so there is no choice."""
    joined = {common.alias.lower() for common in tree.find_all(exp.CTE) if common.find(exp.Join)}

    def reads_a_join(select: exp.Select | None) -> bool:
        tables = select.find_all(exp.Table) if select else ()
        return bool(select and select.find(exp.Join)) or any(each.name.lower() in joined for each in tables)

    return [call for call in tree.walk() if _is_choice(call) and reads_a_join(call.parent_select)]


def _is_choice(call: exp.Expr) -> bool:
    is_call = isinstance(call, exp.Anonymous) and call.name.lower() in _EXTREME_OF
    whole = _with_its_filter(call)
    is_plain = not (isinstance(whole.parent, exp.Window) and whole.arg_key == "this")
    return is_call and is_plain and len(call.expressions) == 2 and not call.find(exp.Order, exp.Distinct)


def _with_its_filter(call: exp.Expr) -> exp.Expr:
    return call.parent if isinstance(call.parent, exp.Filter) and call.arg_key == "this" else call


def _ranks() -> Iterator[int]:
    return (sign * rank for rank in range(1, MOST_CHOICES + 1) for sign in (1, -1))


def _choosing(part: exp.Expr, rank: int) -> exp.Expr:
    """A copy whose calls take the tied value of this rank, or the last. Negative ones count down."""
    open_to_choice, copy = {id(call) for call in _calls_in(part.root())}, exp.paren(part)
    for original, call in list(zip(part.walk(), copy.this.walk(), strict=True)):
        if id(original) in open_to_choice:
            ordered = f"{'list_sort' if rank > 0 else 'list_reverse_sort'}(list_distinct({_tied(call)}))"
            _with_its_filter(call).replace(exp.var(f"({ordered}[:{abs(rank)}][-1])"))
    return copy.this


def _tied(call: exp.Expr) -> str:
    """As SQL. Like the call, it passes over a row in which either argument is NULL."""
    value, key = (f"({shape.written(argument)})" for argument in call.expressions)
    where = _with_its_filter(call).expression
    condition = f" AND ({shape.written(where.this)})" if where else ""
    counted = f"FILTER ({value} IS NOT NULL AND {key} IS NOT NULL{condition})"
    extreme = f"{_EXTREME_OF[call.name.lower()]}({key}) {counted}"
    pair = shape.hidden("pair")
    return f"[{pair}['v'] FOR {pair} IN list({{v: {value}, k: {key}}}) {counted} IF {pair}['k'] = {extreme}]"
