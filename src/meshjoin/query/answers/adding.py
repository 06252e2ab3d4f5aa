"""Whether a query adds its readings up, so that each one which is lacking changes the answer."""

import re

from sqlglot import exp

from meshjoin.query.sql.dialect import call_name

_ADDING = re.compile("sum|count|product|histogram|^list$|(array|string)_agg|listagg|group_concat")
"""In a function's name. What gathers readings may go on to add them up."""
_RANKING = re.compile("row_number|rank|ntile|cume_dist")
_BY_ORDER = re.compile("arg_?(max|min)|(max|min)_by")  # with a third argument, these give a list


def adds_up(tree: exp.Query) -> bool:
    return (
        any(_ADDING.search(_name(each)) for each in tree.find_all(exp.Func))
        or any(_needs_several(each, tree) for each in tree.walk())
        or _counts_by_rank(tree)
    )


def _name(call: exp.Func) -> str:
    return (call_name(call) or call.sql_name()).lower()


def _needs_several(part: exp.Expr, tree: exp.Query) -> bool:
    """It takes a row by its position. But a step to the next reading only spans one that is lacking, and the
    answer's own groups are there without it."""
    if isinstance(part, exp.Offset):
        return not (part.parent is tree and tree.args.get("group"))
    if isinstance(part, exp.Max | exp.Min):
        return bool(part.args.get("count") or part.expressions)
    if (name := call_name(part)) in ("lag", "lead"):
        is_next = part.expressions[1:2] in ([], [exp.Literal.number(1)])
        return not (is_next and part.parent and isinstance(part.parent.parent, exp.Sub))
    return name in ("nth_value", "approx_top_k") or bool(_BY_ORDER.match(name) and part.expressions[2:])


def _counts_by_rank(tree: exp.Query) -> bool:
    """There is a third row only if three have come. But there is always a first, or a first few."""
    ranks = [
        each
        for each in tree.find_all(exp.Window)
        if isinstance(each.this, exp.Func) and _RANKING.search(_name(each.this))
    ]
    aliases = {each.parent.alias.lower() for each in ranks if isinstance(each.parent, exp.Alias)}
    named = (each for each in tree.find_all(exp.Column) if each.name.lower() in aliases)
    uses = [
        *(each for each in ranks if not (isinstance(each.parent, exp.Alias) or each.parent is tree)),
        *(each for each in named if not isinstance(each.parent, exp.Select | exp.Ordered | exp.Group)),
    ]
    return not all(map(_takes_the_first, uses))


def _takes_the_first(rank: exp.Expression) -> bool:
    match test := rank.parent:
        case exp.LT() | exp.LTE():
            return test.this is rank
        case exp.EQ():
            return exp.Literal.number(1) in (test.this, test.expression)
    return False
