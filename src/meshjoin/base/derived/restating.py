"""An input's published rows, as they hold under its reader's marks and in its present columns.

A report is never rewritten, so it may rest on readings that have since been marked. A row that is one
station's plain sum, least, greatest or mean can be corrected exactly, if one correction covers its whole
window. Any other row that such readings could reach is left out, and so are all the sources behind it.
"""

from collections.abc import Collection, Sequence
from contextlib import suppress
from decimal import Decimal, localcontext
from typing import Any, NamedTuple

import pyarrow as pa
from sqlglot import exp

from meshjoin.memo import kept_with_first
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.derived import nodes_behind
from meshjoin.query.answers.sources import Sources, sources_of
from meshjoin.query.answers.tracing import Role
from meshjoin.query.logical import Fidelity
from meshjoin.query.marks import Mark, marks_of
from meshjoin.query.model import fold_case
from meshjoin.query.sql.scope import has_only

Span = tuple[int, int]
Line = tuple[Decimal, Decimal]  # a gain and an offset
_RAW: Line = Decimal(1), Decimal(0)
_DIGITS = 80  # so that nothing is rounded


class Restated(NamedTuple):
    rows: pa.Table | None
    blank: frozenset[str] = frozenset()  # the columns that the report lacks, in lower case
    left_out: frozenset[int] = frozenset()


def conformed(rows: pa.Table | None, schema: pa.Schema) -> Restated:
    """A table or a correction may have given the same text other columns, or other types of exact number."""
    if rows is None or rows.schema == schema:
        return Restated(rows)
    found = {field.name: _as(rows, field) for field in schema}
    columns = [pa.nulls(len(rows), f.type) if found[f.name] is None else found[f.name] for f in schema]
    blank = frozenset(fold_case(name) for name, column in found.items() if column is None)
    return Restated(pa.table(columns, schema=schema), blank)


def _as(rows: pa.Table, field: pa.Field) -> pa.ChunkedArray | None:
    if field.name not in rows.column_names:
        return None
    if (column := rows[field.name]).type == field.type:
        return column
    if all(pa.types.is_decimal(each) or pa.types.is_integer(each) for each in (column.type, field.type)):
        with suppress(pa.ArrowInvalid):
            return column.cast(pa.decimal128(38, getattr(column.type, "scale", 0))).cast(field.type)
    return None


def restated(
    rows: pa.Table | None, span: Span, nodes: Collection[int], then: Answerer, now: Answerer
) -> Restated:
    """The marks of those nodes differ, in the span of the report's readings, between the two versions."""
    factors = {node: _corrections(node, span, then, now) for node in nodes}
    nodes = {node for node, each in factors.items() if each != {}}
    left_out = {node for node, each in factors.items() if each is None}
    if rows is None or not nodes:
        return conformed(rows, now.schema)._replace(left_out=frozenset(left_out))
    (traced, behind), everyone = _behind_rows(then), nodes_behind(then)
    keys = zip(*(rows[at].to_pylist() for at in traced), strict=True) if traced else [()] * len(rows)
    is_kept, corrected = [], []
    for at, key in enumerate(keys):
        own = behind.get(key, everyone)
        is_kept.append(own.isdisjoint(nodes))
        if not is_kept[-1] and len(own) == 1 and (lines := factors[min(own)]):
            cells = enumerate(column[at].as_py() for column in rows.columns)
            corrected.append(
                {now.schema[k].name: _moved(c, *lines[k]) if k in lines else c for k, c in cells}
            )
        elif not is_kept[-1]:
            left_out |= own
    kept = conformed(rows.filter(is_kept), now.schema)
    both = pa.concat_tables([kept.rows, pa.Table.from_pylist(corrected, now.schema)])
    return Restated(both, kept.blank, frozenset(left_out))


def _corrections(node: int, span: Span, then: Answerer, now: Answerer) -> dict[int, tuple[Line, Line]] | None:
    """By column of the answer: the correction that it has, and the one that it should have. None if the
    node's rows cannot be put right. A bad span that has been undone is a gap that the report states."""
    old, new = (
        [m for m in marks_of(e.deployment) if m.node == node and m.touches(*span)] for e in (then, now)
    )
    known = [_within(each, span) for each in old if each.is_bad]
    for start_ms, end_ms in (_within(each, span) for each in new if each.is_bad):
        if not any(from_ms <= start_ms and end_ms <= until_ms for from_ms, until_ms in known):
            return None
    lines = {}
    for column in {each.column for each in (*old, *new) if each.column}:
        both = [[each for each in marks if each.column == column] for marks in (old, new)]
        effects = [{(_within(each, span), each.gain, each.offset) for each in own} for own in both]
        if effects[0] == effects[1]:
            continue
        if (folds := _folds(now)) is None:
            return None
        for at, fold in ((at, fold) for at, fold, of in folds if of == fold_case(column)):
            before, after = (_line(own, span) for own in both)
            if not (before and after) or (fold is exp.Sum and (before[1] or after[1])):
                return None
            lines[at] = before, after
    return lines


def _within(mark: Mark, span: Span) -> Span:
    return max(mark.start_ms, span[0]), min(mark.end_ms, span[1])


def _line(marks: Sequence[Mark], span: Span) -> Line | None:
    """If one holds throughout the span."""
    if not marks:
        return _RAW
    is_whole = _within(mark := marks[0], span) == span and not mark.is_rounded
    return (Decimal(mark.gain), Decimal(mark.offset)) if is_whole else None


def _moved(cell: Any, before: Line, after: Line) -> Decimal | float | None:
    if cell is None:
        return None
    with localcontext(prec=_DIGITS):
        value = ((Decimal(cell) - before[1]) / before[0] * after[0] + after[1]).normalize()
    return float(value) if isinstance(cell, float) else value


@kept_with_first()
def _folds(version: Answerer) -> list[tuple[int, type, str]] | None:
    """The place, the aggregate and the measured column of each item that has one. None unless measured
    values reach the answer in no other way."""
    tree, static = version.tree, {*map(fold_case, version.sandbox.nodes.column_names)}
    is_plain = version.station_columns() and has_only(tree, "expressions", "from_", "where", "group")
    clauses = filter(None, map(tree.args.get, ("where", "group")))
    names = {fold_case(each.name) for clause in clauses for each in clause.find_all(exp.Column)}
    if not (is_plain and names <= static):
        return None
    folds = []
    for at, item in enumerate(each.unalias() for each in tree.expressions):
        is_fold = isinstance(item, exp.Sum | exp.Min | exp.Max | exp.Avg | exp.Count)
        column = item.this if is_fold else item
        if isinstance(item, exp.Count) and isinstance(column, exp.Star | exp.Column):
            continue
        if not (isinstance(column, exp.Column) and (is_fold or fold_case(column.name) in static)):
            return None
        if is_fold and not has_only(item, "this"):
            return None
        folds += [(at, type(item), fold_case(column.name))] * is_fold
    return folds


@kept_with_first()
def _behind_rows(version: Answerer) -> Sources:
    is_traced = version.query.fidelity == Fidelity.WHOLE
    return sources_of(version, version.schema.names, Role.MATTERS) if is_traced else Sources((), {})
