"""Keeps the mesh, which sees only raw values, from deciding anything about a station that is marked.

Such a station's readings must reach the base with their times, where the marks are applied.

    the query                        becomes
    flags or totals of one table     the same over the other stations, and a second block that has all the
                                     readings of the marked ones. The base folds the two together
    any other                        blocks of matches, in which every reading that will be corrected passes
                                     its own predicate and the joint one

Both are safe because a block of matches may be weaker than the SQL. Leaving bad readings out only takes
matches away, so those need no weaker predicate. See journal/decisions/marks.md.
"""

from collections.abc import Collection, Iterable
from dataclasses import replace
from hashlib import blake2s

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.query.algebra import comparison, conjunction, disjunction, negation
from meshjoin.query.code import Op
from meshjoin.query.logical import Block, Matches, Query
from meshjoin.query.marks import Mark, marks_of
from meshjoin.query.model import TRUE, TS_LIMIT_MS, Constant, Derived, Expr, Static
from meshjoin.query.pairs import static_pairs
from meshjoin.query.statics import statics_of
from meshjoin.query.windowing import Windowing

_TIMED = Derived("timed", ())
"""No code reads it. It makes a block another, so that readings which came without times do not serve it."""


def bearing(marks: Iterable[Mark], windows: Windowing) -> list[Mark]:
    """Those that a window could touch which had not ended when they were stored."""
    return [each for each in marks if each.touches(windows.first_ending_from(each.as_of_ms), TS_LIMIT_MS)]


def with_marks(query: Query, deployment: Deployment, may_split: bool = True) -> Query:
    marks = bearing(marks_of(deployment), query.windows)
    by_block = [_on_sources(marks, block, deployment) for block in query.blocks]
    if not (nodes := sorted({mark.node for own in by_block for mark in own})):
        return query
    note = (
        f"The readings of marked nodes go to the base, which applies the marks: {', '.join(map(str, nodes))}."
    )
    was_timed = query.reads_times
    query = replace(query, exact_blocks=query.blocks, exact_form=(query.over_partials, was_timed))
    query = replace(query, notes=(*query.notes, note), reads_times=True)
    if query.is_by_pane and may_split and _has_like_terms(query):
        return replace(query, blocks=_split(query.blocks[0], _flags(nodes, deployment)))
    blocks = (weakened(block, own, deployment) for block, own in zip(query.blocks, by_block, strict=True))
    timed = (each if was_timed else replace(each, derived=(*each.derived, _TIMED)) for each in blocks)
    return replace(query, blocks=tuple(timed), over_partials=None)


def without_marks(query: Query) -> Query:
    """Undoes `with_marks`."""
    if not query.exact_blocks:
        return query
    over_partials, reads_times = query.exact_form
    query = replace(query, blocks=query.exact_blocks, over_partials=over_partials, reads_times=reads_times)
    return replace(query, notes=query.notes[:-1], exact_blocks=(), exact_form=Query.exact_form)


def weakened(block: Block, marks: Iterable[Mark], deployment: Deployment) -> Block:
    """A block of matches that has, among the raw readings, all that match once they have been corrected."""
    own, joint, derived = list(block.own), block.joint, block.derived
    for side, table in enumerate(block.tables):
        if nodes := {mark.node for mark in marks if mark.table == table and not mark.is_bad}:
            flags = _flags(nodes, deployment)
            own[side], joint = (disjunction(each, _is_set(flags, side)) for each in (own[side], joint))
            derived = (*derived, flags)
    return replace(
        block, own=(own[0], own[1]), joint=joint, result=Matches(), derived=(*dict.fromkeys(derived),)
    )


def _has_like_terms(query: Query) -> bool:
    """Whether the mesh's partials, of raw values, can be turned into those of the corrected plan."""
    if not (wide := query.corrected):
        return True
    results = [
        (bool(q.over_partials), type(q.blocks[0].result), [s.rows for s in q.shares]) for q in (query, wide)
    ]
    return results[0] == results[1]


def _split(block: Block, flags: Derived) -> tuple[Block, Block]:
    is_marked, block = _is_set(flags, 0), replace(block, derived=(*dict.fromkeys((*block.derived, flags)),))
    return (
        replace(block, static=conjunction(block.static, negation(is_marked))),
        replace(block, static=conjunction(block.static, is_marked), own=(TRUE, TRUE), result=Matches()),
    )


def _on_sources(marks: Iterable[Mark], block: Block, deployment: Deployment) -> list[Mark]:
    """One that has been retired counts, so that the plan has the same shape in the window that it left in."""
    if not (marks := [each for each in marks if each.table in block.tables]):
        return []
    ends = static_pairs(statics_of(deployment).with_derived(block.derived), block.tables, block.static)
    indexes = np.array([deployment.index_of[each.node] for each in marks])
    is_source = np.isin(indexes, ends) | [deployment.stations[at].is_absent for at in indexes]
    return [each for each, counts in zip(marks, is_source, strict=True) if counts]


def _flags(nodes: Collection[int], deployment: Deployment) -> Derived:
    values = tuple(int(station.node in nodes) for station in deployment.fleet.enrolled)
    return Derived(f"derived {blake2s(repr(values).encode(), digest_size=8).hexdigest()}", values)


def _is_set(flags: Derived, side: int) -> Expr:
    return comparison(Op.NE, Static(side, flags.name), Constant(0))
