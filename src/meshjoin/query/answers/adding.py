"""Whether a query adds its readings up, so that each one which is lacking changes the answer."""

import re

from sqlglot import exp

from meshjoin.query.sql.dialect import call_name

_ADDING = re.compile("sum|count|product|histogram|^list$|(array|string)_agg|listagg|group_concat")
"""In a function's name. What gathers readings may go on to add them up."""


def adds_up(tree: exp.Query) -> bool:
    names = (call_name(each) or each.sql_name() for each in tree.find_all(exp.Func))
    return any(_ADDING.search(name.lower()) for name in names)
