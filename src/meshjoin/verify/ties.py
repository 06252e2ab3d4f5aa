"""Under a join, SQL leaves open which of several equal rows `arg_min`, `arg_max` or ASOF takes.

So an answer is true if some choice among the rows that tie for the extreme gives it. Nothing else is excused.
Where a choice shows only in a column of its own row, the query is run once more, with that column's
candidates beside it. Where it goes further, the query is run with each choice in turn, made alike in all
groups, and then `choices` lets them differ.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from sqlglot import exp

from meshjoin.verify import shape
from meshjoin.verify.choices import ONE_GROUP, Choice, combined, nearest, rank_by
from meshjoin.verify.question import NotAQuestion
from meshjoin.verify.truth import Meaning, Row, Truth, Variant
from meshjoin.verify.values import beyond

MOST_CHOICES = 32  # that are tried from each end of the tied values, unless the call is a whole column
MOST_GROUPS = 64  # with a tie, whose choices are followed into a total

_EXTREME_OF = {
    **dict.fromkeys(("arg_min", "argmin", "min_by"), "min"),
    **dict.fromkeys(("arg_max", "argmax", "max_by"), "max"),
}
_SCHEMAS = ("main", "system.main")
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
    may_tie = any(_is_extreme(each) or _is_asof(each) for each in meaning.tree.walk())
    if not may_tie or not (beyond(stated, rows) or beyond(rows, stated)):
        return rows

    def run(sql: str, lists: int) -> list[Row]:
        changed = replace(meaning, sql=sql, types=(*meaning.types, *["LIST"] * lists), by_partner=None)
        return truth.window_rows(changed, start_ms, variant)

    meaning = replace(meaning, tree=_in_plain_form(run, meaning.tree))
    if columns := _choices(meaning.tree):
        with suppress(NotAQuestion):
            return _row_by_row(run, meaning, columns, stated) if beyond(stated, rows) else rows
    for other in _under_each_choice(run, meaning.tree, stated):
        if not beyond(stated, other):
            if not beyond(other, stated):
                return other
            rows = other if beyond(stated, rows) else rows
    return rows


def _in_plain_form(run: _Run, tree: exp.Query) -> exp.Query:
    """`value.arg_max(key)` is the usual call, and DISTINCT does nothing to one extreme. A column is of an
    ASOF's table if it can be named so."""
    for each in list((tree := tree.copy()).walk()):
        if _is_extreme(each) and isinstance(dot := each.parent, exp.Dot) and each.arg_key == "expression":
            if shape.written(dot.this).lower() not in _SCHEMAS:
                each.set("expressions", [dot.this, *each.expressions])
            dot.replace(each)
        if _is_extreme(each) and isinstance(first := each.expressions[0], exp.Distinct):
            if len(arguments := first.expressions + each.expressions[1:]) == 2:
                each.set("expressions", arguments)
        elif _is_asof(each) and (on := each.args.get("on")):
            for column in [column for column in on.find_all(exp.Column) if not column.table]:
                column.set("table", exp.to_identifier(each.alias_or_name, quoted=True))
                try:
                    run(f"FROM ({shape.written(tree)}) LIMIT 0", 0)
                except NotAQuestion:
                    column.set("table", None)
    return tree


def _row_by_row(
    run: _Run, meaning: Meaning, columns: dict[int, exp.Expr], stated: Sequence[Row]
) -> list[Row]:
    def candidates(item: exp.Expr) -> str:
        if _is_choice(item):
            return _tied(item)
        if _is_ranking(item):
            return _ranked(item)
        return f"[{', '.join(shape.written(_choosing(item, [Choice(rank)])) for rank in _ranks())}]"

    width, unmatched, found = len(meaning.types), list(stated), []
    for row in run(shape.with_columns(meaning.tree, list(map(candidates, columns.values()))), len(columns)):
        ties = dict(zip(columns, row[width:], strict=True))
        for at in (at for at, item in columns.items() if _is_ranking(item)):
            ties[at] = [each[at] for each in unmatched if _ranks_alike(each[at], row[at], ties[at])]
        if (same := next((each for each in unmatched if _may_be(row[:width], ties, each)), None)) is not None:
            unmatched.remove(same)
        found.append(same or row[:width])
    return found


def _under_each_choice(run: _Run, tree: exp.Query, stated: Sequence[Row]) -> Iterator[list[Row]]:
    def answer(choices: Sequence[Choice]) -> list[Row]:
        return run(shape.written(_choosing(tree, choices)), 0)

    if not (_calls_in(tree) or any(map(_asof_keys, tree.walk()))):
        return
    by_rank: dict[int, list[Row]] = {}
    for rank in _ranks():
        with suppress(NotAQuestion):
            rows = answer([Choice(rank)])
            if all(beyond(rows, other) or beyond(other, rows) for other in by_rank.values()):
                yield by_rank.setdefault(rank, rows)
    if len(by_rank) > 1 and not beyond(stated, (row for rows in by_rank.values() for row in rows)):
        with suppress(NotAQuestion):
            yield nearest(answer, list(by_rank), stated)
    with suppress(NotAQuestion):
        yield from combined(answer, _groups_with_ties(run, tree), stated)


def _groups_with_ties(run: _Run, tree: exp.Query) -> dict[int, int]:
    """How many values tie, by the group's hash. No row need show a group, so each makes one run fail."""
    found: dict[int, int] = {}
    while len(found) <= MOST_GROUPS:
        try:
            run(shape.written(_choosing(tree, [Choice(0), *(Choice(1, ONE_GROUP, g) for g in found)])), 0)
            return found
        except NotAQuestion as error:
            if not (told := re.search(r"group (\d+) ties (\d+)", str(error))) or int(told[1]) in found:
                raise
            found[int(told[1])] = int(told[2])
    return {}


def _rank(choices: Sequence[Choice], hashed: str, count: str) -> str:
    """As SQL. A tie that is left to the rank 0 is an error, which says whose it is."""
    rank, told = rank_by(choices, hashed), f"concat('group ', {hashed} % {ONE_GROUP}, ' ties ', {count})"
    return (
        rank if choices[0].rank else f"(CASE WHEN {rank} = 0 AND {count} > 1 THEN error({told}) ELSE 1 END)"
    )


def _ranks_alike(values: Any, true: Any, ranked: list[dict[str, Any]]) -> bool:
    """Whether each of these values is of another row, and that has the key of its place in the ranking."""
    if not (isinstance(values, list) and isinstance(true, list) and len(values) == len(true)):
        return False
    pairs = [(each["k"], each["v"]) for each in ranked]
    return len(values) <= len(pairs) and not beyond(zip((k for k, _ in pairs), values, strict=False), pairs)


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
    items = {at: item.unalias() for at, item in enumerate(tree.selects) if any(map(_chooses, item.walk()))}
    for at, item in enumerate(each.unalias() for each in tree.selects):
        if _is_ranking(call := item.this if isinstance(item, exp.Filter) else item) and at in items:
            items[at] = call
    return {} if any(item.find(exp.Window) for item in items.values()) else items


def _calls_in(tree: exp.Expr) -> list[exp.Expr]:
    return [call for call in tree.walk() if _chooses(call) and _reads_a_join(call.parent_select)]


def _reads_a_join(select: exp.Select | None) -> bool:
    """Within one table the order of rows is documented, so there is no choice."""
    if select is None:
        return False
    joined = {common.alias.lower() for common in select.root().find_all(exp.CTE) if common.find(exp.Join)}
    return bool(select.find(exp.Join)) or any(t.name.lower() in joined for t in select.find_all(exp.Table))


def _is_extreme(call: exp.Expr) -> bool:
    return isinstance(call, exp.Anonymous) and call.name.lower() in _EXTREME_OF


def _is_choice(call: exp.Expr, arguments: int = 2) -> bool:
    return _is_extreme(call) and len(call.expressions) == arguments and not call.find(exp.Order, exp.Distinct)


def _is_ranking(call: exp.Expr) -> bool:
    """It lists the values of so many rows."""
    return _is_choice(call, arguments=3)


def _chooses(call: exp.Expr) -> bool:
    return _is_choice(call) or (_is_ranking(call) and _reads_a_join(call.parent_select))


def _is_asof(join: exp.Expr) -> bool:
    return isinstance(join, exp.Join) and join.method == "ASOF" and join.side in ("", "LEFT")


def _with_its_filter(call: exp.Expr) -> exp.Expr:
    return call.parent if isinstance(call.parent, exp.Filter) and call.arg_key == "this" else call


def _with_its_window(call: exp.Expr) -> exp.Expr:
    whole = _with_its_filter(call)
    return whole.parent if isinstance(whole.parent, exp.Window) and whole.arg_key == "this" else whole


def _over(call: exp.Expr) -> str:
    return shape.written(_with_its_window(call)).removeprefix(shape.written(_with_its_filter(call)))


def _asof_keys(join: exp.Expr) -> list[exp.Expr]:
    """Of an ASOF join: the rows of its table tie if they are alike in these."""
    if not _is_asof(join):
        return []
    if not (on := join.args.get("on")):
        return join.args.get("using") or []
    sides = [side for test in on.find_all(exp.Predicate) for side in test.iter_expressions()]
    tables = [{column.table.lower() for column in side.find_all(exp.Column)} for side in sides]
    name = join.alias_or_name.lower()
    own = [side for side, read in zip(sides, tables, strict=True) if read == {name}]
    return [] if any(read >= {name, ""} for read in tables) else own


def _ranks() -> Iterator[int]:
    return (sign * rank for rank in range(1, MOST_CHOICES + 1) for sign in (1, -1))


def _choosing(part: exp.Expr, choices: Sequence[Choice]) -> exp.Expr:
    """A copy that breaks its ties so."""
    open_to_choice, copy = {id(call) for call in _calls_in(part.root())}, exp.paren(part)
    for original, each in reversed(list(zip(part.walk(), copy.this.walk(), strict=True))):
        if id(original) in open_to_choice:
            hashed = f"sum(hash({_rows_read_by(original)})){_over(each)}"
            sql = (_turned if _is_ranking(each) else _chosen)(each, partial(_rank, choices, hashed))
            _with_its_window(each).replace(exp.var(f"({sql})"))
        elif keys := ", ".join(map(shape.written, _asof_keys(original))):
            name, tied = shape.quoted(each.alias_or_name), f"count(*) OVER (PARTITION BY {keys})"
            place = f"row_number() OVER (PARTITION BY {keys} ORDER BY {name})"
            rank = _rank(choices, f"hash({keys})", tied)
            chosen = f"if({rank} > 0, {place}, {tied} + 1 - {place}) = least(abs({rank}), {tied})"
            each.set("this", exp.var(f"(FROM {shape.written(each.this)} QUALIFY {chosen}) AS {name}"))
    return copy.this


def _chosen(call: exp.Expr, rank_among: Callable[[str], str]) -> str:
    tied = f"list_distinct({_tied(call)})"
    rank = rank_among(f"len({tied})")
    return f"if({rank} > 0, list_sort({tied}), list_reverse_sort({tied}))[:abs({rank})][-1]"


def _turned(call: exp.Expr, rank_among: Callable[[str], str]) -> str:
    """A ranking in which each run of tied rows is turned round by the rank, backwards if that is negative.

    So any of the tied can come to any of their places."""
    ranked, length = _ranked(call), shape.written(call.expressions[2])
    pair, other, at = map(shape.hidden, ("pair", "other", "at"))
    size = f"len([1 FOR {other} IN {ranked} IF {other}['k'] = {pair}['k']])"
    first = f"list_position([{other}['k'] FOR {other} IN {ranked}], {pair}['k'])"
    rank = rank_among(f"list_max([{size} FOR {pair} IN {ranked}[:{length}]])")
    place = f"{first} + (abs({rank}) + if({rank} > 0, {at} - {first}, {size} + {first} - {at})) % {size}"
    return f"list_transform({ranked}[:{length}], lambda {pair}, {at}: {ranked}[{place}]['v'])"


def _ranked(call: exp.Expr) -> str:
    order = "list_sort" if _EXTREME_OF[call.name.lower()] == "min" else "list_reverse_sort"
    return f"{order}({_pairs(call)[0]})"


def _rows_read_by(call: exp.Expr) -> str:
    clauses = call.parent_select.find_all(exp.From, exp.Join) if call.parent_select else ()
    names = (each.alias_or_name for each in clauses if each.parent_select is call.parent_select)
    return ", ".join(map(shape.quoted, filter(None, names)))


def _tied(call: exp.Expr) -> str:
    (pairs, extreme), pair = _pairs(call), shape.hidden("pair")
    return f"[{pair}['v'] FOR {pair} IN {pairs} IF {pair}['k'] = {extreme}]"


def _pairs(call: exp.Expr) -> tuple[str, str]:
    """As SQL: its keys with their values, and the extreme key. Like the call, it passes over any NULL."""
    value, key = (f"({shape.written(argument)})" for argument in call.expressions[:2])
    where = _with_its_filter(call).expression
    condition = f" AND ({shape.written(where.this)})" if where else ""
    counted = f"FILTER ({value} IS NOT NULL AND {key} IS NOT NULL{condition}){_over(call)}"
    return f"list({{k: {key}, v: {value}}}) {counted}", f"{_EXTREME_OF[call.name.lower()]}({key}) {counted}"
