"""Whether a query adds its readings up, so that each one which is lacking changes the answer."""

from sqlglot import exp


def adds_up(tree: exp.Query) -> bool:
    return any(not isinstance(each.this, exp.Distinct) for each in tree.find_all(exp.Sum, exp.Count))
