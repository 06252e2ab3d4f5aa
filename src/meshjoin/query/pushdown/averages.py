"""Rule: an average is folded only where its last digit is known, or decides nothing.

DuckDB has two ways to work one out. Its own `avg` divides the exact sum by the count. But where there are
no groups, or a count is at hand, its optimiser first rounds the sum to a double. Readings of 12.7 then
have a mean of 12.700000000000001, which passes `HAVING avg(mm) > 12.7`. The rewriting must do the same.
"""

from sqlglot import exp

from meshjoin.query.model import TRUE, Measured, fold_case
from meshjoin.query.pushdown.grouping import Aggregate, Grouping, NotApplicable, outside_aggregates
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.lower import Value
from meshjoin.query.sql.scope import has_only

_CHOOSING_NO_ROW = ("expressions", "from_", "joins", "where", "group", "having", "order")


def rounds_the_sum_first(average: Aggregate, value: Value, grouping: Grouping) -> bool:
    """Raises NotApplicable if that is not known, and may matter."""
    select = grouping.cover.scope.select
    if not (group := select.args.get("group")) and not average.condition:
        return True
    if group and _has_plain_keys(select):
        beside = [each for each in grouping.aggregates if _may_share_a_part(each, average)]
        if not beside:
            return False
        is_measured = isinstance(average.argument, exp.Column) and isinstance(value.number.expr, Measured)
        counts_rows = any(each.argument is None and not each.condition for each in beside)
        # In a subquery, the optimiser may drop the count.
        if (
            is_measured
            and value.known == TRUE
            and counts_rows
            and not average.condition
            and not select.parent
        ):
            return True
    if _is_only_shown(average, grouping):
        return False
    raise NotApplicable(f"the last digit of {printed(average.node)} could change the answer")


def _may_share_a_part(other: Aggregate, average: Aggregate) -> bool:
    """Its sum or its count. Averages of two columns with no NULL have one count."""
    is_another_average = isinstance(other.call, exp.Avg) and other.node != average.node
    return not other.is_distinct and (is_another_average or isinstance(other.call, exp.Sum | exp.Count))


def _has_plain_keys(select: exp.Select) -> bool:
    if has_only(group := select.args["group"], "all"):
        return any(isinstance(item.unalias(), exp.Column) for item in select.expressions)
    return has_only(group, "expressions") and all(
        isinstance(k, exp.Column | exp.Literal) for k in group.expressions
    )


def _is_only_shown(aggregate: Aggregate, grouping: Grouping) -> bool:
    """Whether it reaches the answer scaled at most, and chooses no row."""
    select, item = grouping.cover.scope.select, aggregate.node
    while isinstance(item.parent, exp.Paren | exp.Mul | exp.Div | exp.Alias | exp.Ordered | exp.Order):
        item = item.parent
    if select.parent or not has_only(select, *_CHOOSING_NO_ROW) or item.parent is not select:
        return False
    clauses = [*select.expressions, *filter(None, [select.args.get("having")])]
    parts = (part for clause in clauses for part in outside_aggregates(clause))
    names = {fold_case(part.name) for part in parts if isinstance(part, exp.Column) and not part.table}
    return fold_case(item.alias) not in names
