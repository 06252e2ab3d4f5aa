"""Whether a query adds its readings up, so that each one which is lacking changes the answer."""

import re

from sqlglot import exp

from meshjoin.query.sql.dialect import call_name

_ADDING = re.compile("sum|count|product|histogram|^list$|(array|string)_agg|listagg|group_concat")
"""In a function's name. What gathers readings may go on to add them up."""
_RANKING = re.compile("row_number|rank|ntile|cume_dist")


def adds_up(tree: exp.Query) -> bool:
    return any(_ADDING.search(_name(each)) for each in tree.find_all(exp.Func)) or _counts_by_rank(tree)


def _name(call: exp.Func) -> str:
    return (call_name(call) or call.sql_name()).lower()


def _counts_by_rank(tree: exp.Query) -> bool:
    """There is a third row only if three have come. But there is always a first, or a first few."""
    ranks = [
        each
        for each in tree.find_all(exp.Window)
        if isinstance(each.this, exp.Func) and _RANKING.search(_name(each.this))
    ]
    aliases = {each.parent.alias.lower() for each in ranks if isinstance(each.parent, exp.Alias)}
    uses = [
        *(each for each in ranks if not isinstance(each.parent, exp.Alias | exp.Select)),
        *(
            each
            for each in tree.find_all(exp.Column)
            if each.name.lower() in aliases and each.find_ancestor(exp.Predicate)
        ),
    ]
    return not all(map(_takes_the_first, uses))


def _takes_the_first(rank: exp.Expression) -> bool:
    match test := rank.parent:
        case exp.LT() | exp.LTE():
            return test.this is rank
        case exp.EQ():
            return exp.Literal.number(1) in (test.this, test.expression)
    return False
