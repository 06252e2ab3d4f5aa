"""Under a join, SQL leaves open which of several equal rows `arg_min`, `arg_max` or ASOF takes.

So an answer is true if some choice among the rows that tie for the extreme gives it. Nothing else is excused.
Where a choice shows only in a column of its own row, the query is run once more, with that column's
candidates beside it. Where it goes further, the query is run with each choice in turn, made alike in all
groups, and then `choices` lets them differ.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from sqlglot import exp

from meshjoin.verify import shape
from meshjoin.verify.choices import Choice, nearest, rank_by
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
    has_ties = _calls_in(meaning.tree) or any(map(_asof_keys, meaning.tree.walk()))
    if not has_ties or not (beyond(stated, rows) or beyond(rows, stated)):
        return rows

    def run(sql: str, lists: int) -> list[Row]:
        changed = replace(meaning, sql=sql, types=(*meaning.types, *["LIST"] * lists), by_partner=None)
        return truth.window_rows(changed, start_ms, variant)

    if columns := _choices(meaning.tree):
        with suppress(NotAQuestion):
            return _row_by_row(run, meaning, columns, stated) if beyond(stated, rows) else rows
    for other in _under_each_choice(run, meaning.tree, stated):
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
        return f"[{', '.join(shape.written(_choosing(item, [Choice(rank)])) for rank in _ranks())}]"

    width, unmatched, found = len(meaning.types), list(stated), []
    for row in run(shape.with_columns(meaning.tree, list(map(candidates, columns.values()))), len(columns)):
        ties = dict(zip(columns, row[width:], strict=True))
        if (same := next((each for each in unmatched if _may_be(row[:width], ties, each)), None)) is not None:
            unmatched.remove(same)
        found.append(same or row[:width])
    return found


def _under_each_choice(run: _Run, tree: exp.Query, stated: Sequence[Row]) -> Iterator[list[Row]]:
    def answer(choices: Sequence[Choice]) -> list[Row]:
        return run(shape.written(_choosing(tree, choices)), 0)

    by_rank: dict[int, list[Row]] = {}
    for rank in _ranks():
        with suppress(NotAQuestion):
            rows = answer([Choice(rank)])
            if all(beyond(rows, other) or beyond(other, rows) for other in by_rank.values()):
                yield by_rank.setdefault(rank, rows)
    if len(by_rank) > 1 and not beyond(stated, (row for rows in by_rank.values() for row in rows)):
        with suppress(NotAQuestion):
            yield nearest(answer, list(by_rank), stated)


def _may_be(row: Row, ties: dict[int, list[Any] | None], other: Row) -> bool:
    chosen = (other[at] if other[at] in (ties.get(at) or ()) else value for at, value in enumerate(row))
    return not beyond([other], [tuple(chosen)])


def _choices(tree: exp.Query) -> dict[int, exp.Expr]:
    """By position, the columns that hold a choice. None, unless each shows only there, and in its own row."""
    if not isinstance(tree, exp.Select) or any(call.parent_select is not tree for call in _calls_in(tree)):
        return {}
    if any(map(_asof_keys, tree.walk())):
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
    return is_call and len(call.expressions) == 2 and not call.find(exp.Order, exp.Distinct)


def _with_its_filter(call: exp.Expr) -> exp.Expr:
    return call.parent if isinstance(call.parent, exp.Filter) and call.arg_key == "this" else call


def _with_its_window(call: exp.Expr) -> exp.Expr:
    whole = _with_its_filter(call)
    return whole.parent if isinstance(whole.parent, exp.Window) and whole.arg_key == "this" else whole


def _over(call: exp.Expr) -> str:
    return shape.written(_with_its_window(call)).removeprefix(shape.written(_with_its_filter(call)))


def _asof_keys(join: exp.Expr) -> list[exp.Expr]:
    """Of an ASOF join: the rows of its table tie if they are alike in these."""
    if not (isinstance(join, exp.Join) and join.method == "ASOF" and join.side in ("", "LEFT")):
        return []
    if not (on := join.args.get("on")):
        return join.args.get("using") or []
    sides = [side for test in on.find_all(exp.Predicate) for side in test.iter_expressions()]
    tables = [{column.table.lower() for column in side.find_all(exp.Column)} for side in sides]
    own = [side for side, read in zip(sides, tables, strict=True) if read == {join.alias_or_name.lower()}]
    return [] if any("" in read for read in tables) else own


def _ranks() -> Iterator[int]:
    return (sign * rank for rank in range(1, MOST_CHOICES + 1) for sign in (1, -1))


def _choosing(part: exp.Expr, choices: Sequence[Choice]) -> exp.Expr:
    """A copy that breaks its ties so."""
    open_to_choice, copy = {id(call) for call in _calls_in(part.root())}, exp.paren(part)
    for original, each in reversed(list(zip(part.walk(), copy.this.walk(), strict=True))):
        if id(original) in open_to_choice:
            rank = rank_by(choices, f"sum(hash({_rows_read_by(original)})){_over(each)}")
            tied = f"list_distinct({_tied(each)})"
            ordered = f"if({rank} > 0, list_sort({tied}), list_reverse_sort({tied}))"
            _with_its_window(each).replace(exp.var(f"({ordered}[:abs({rank})][-1])"))
        elif keys := ", ".join(map(shape.written, _asof_keys(original))):
            rank, name = rank_by(choices, f"hash({keys})"), shape.quoted(each.alias_or_name)
            place, tied = (
                f"row_number() OVER (PARTITION BY {keys} ORDER BY {name})",
                f"count(*) OVER (PARTITION BY {keys})",
            )
            chosen = f"if({rank} > 0, {place}, {tied} + 1 - {place}) = least(abs({rank}), {tied})"
            each.set("this", exp.var(f"(FROM {shape.written(each.this)} QUALIFY {chosen}) AS {name}"))
    return copy.this


def _rows_read_by(call: exp.Expr) -> str:
    clauses = call.parent_select.find_all(exp.From, exp.Join) if call.parent_select else ()
    names = (each.alias_or_name for each in clauses if each.parent_select is call.parent_select)
    return ", ".join(map(shape.quoted, filter(None, names)))


def _tied(call: exp.Expr) -> str:
    """As SQL. Like the call, it passes over a row in which either argument is NULL."""
    value, key = (f"({shape.written(argument)})" for argument in call.expressions)
    where = _with_its_filter(call).expression
    condition = f" AND ({shape.written(where.this)})" if where else ""
    counted = f"FILTER ({value} IS NOT NULL AND {key} IS NOT NULL{condition}){_over(call)}"
    extreme = f"{_EXTREME_OF[call.name.lower()]}({key}) {counted}"
    pair = shape.hidden("pair")
    return f"[{pair}['v'] FOR {pair} IN list({{v: {value}, k: {key}}}) {counted} IF {pair}['k'] = {extreme}]"
