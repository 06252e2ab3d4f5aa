"""Rule: where only the presence of a source's matches counts, a source sends one bit for each window.

It is safe, on top of what `grouping` asks, when repeating a match cannot change the answer. That is so
if every aggregate is a min, a max or DISTINCT, and is over the one side's static columns. With no
aggregate and no GROUP BY, the SELECT must be DISTINCT, or be the whole of an IN or EXISTS, and must
have no window function, which would count the repeats first.

If the static columns are of both sides, the bit is for a pair of sources, and neither may have a lookup
table.
"""

from sqlglot import exp

from meshjoin.query.logical import Flags, Pairs
from meshjoin.query.pushdown.grouping import (
    Grouping,
    NotApplicable,
    Summary,
    needs_lookups,
    over_partials,
    shows_rows,
)
from meshjoin.query.pushdown.totals import row_flags
from meshjoin.query.sql.scope import has_only


def flags(grouping: Grouping, may_pair: bool = False) -> Summary:
    """Raises NotApplicable."""
    if not all(aggregate.ignores_repeats for aggregate in grouping.aggregates):
        raise NotApplicable("the number of matches counts")
    if not grouping.is_grouped and (grouping.has_windows or not _is_a_set(grouping.cover.scope.select)):
        raise NotApplicable("the answer has a row for each match")
    columns = list(grouping.columns)
    for aggregate in grouping.aggregates:
        columns += grouping.columns_in(aggregate.argument, aggregate.condition)
    if grouping.cover.depends_on_rows and any(shows_rows(side, columns) for side in grouping.cover.sides):
        if grouping.cover.sides[0].constants.is_for_base:
            return row_flags(grouping, columns)
        raise NotApplicable("the answer shows which row of a lookup table matched")
    try:
        result: Flags | Pairs = Flags(grouping.side_of(columns))
    except NotApplicable:
        sides, result = grouping.cover.sides, Pairs()
        is_plain = all(reference.is_static for reference in columns) and not any(
            needs_lookups(side, [reference for reference in columns if reference.source is not other.source])
            for side, other in zip(sides, sides[::-1], strict=True)
        )
        if not (may_pair and len(sides) == 2 and is_plain):
            raise
    return over_partials(grouping, result, columns, {})


def _is_a_set(select: exp.Select) -> bool:
    if select.args.get("distinct"):
        return True
    parent = select.parent
    is_listed = isinstance(parent, exp.Subquery) and has_only(parent, "this") and parent.arg_key == "query"
    is_cut = select.args.get("limit") or select.args.get("offset")
    return (is_listed or isinstance(parent, exp.Exists)) and not is_cut
