"""Refuses a query that needs a cast which DuckDB does not have, as from a number to an interval.

DuckDB binds any `=`, `IN` or CAST, whatever the types, and fails only when the first row comes. So such a
query passes over no readings, and then fails in every window. Its plan shows the cast.
"""

import re

from meshjoin.query.sandbox.tree import Node, Refusal, walk

# No value of one kind can become one of another.
_KINDS = {
    r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL|FLOAT|DOUBLE": "a number",
    r"INTERVAL": "an interval",
    r"DATE|TIMESTAMP.*": "a date or a timestamp",
    r"LIST": "a list",
    r"STRUCT": "a position or a struct",
}
_ADVICE = {
    "an interval": "; beside ts, write an interval in one unit, from MILLISECONDS to DAYS",
    "a date or a timestamp": "; ts is a number of milliseconds, and epoch_ms(ts) is a timestamp",
}


def check_possible(plan: Node) -> None:
    """Raises Refusal."""
    for cast in (part for part in walk(plan) if part.get("type") == "OPERATOR_CAST"):
        given, wanted = _kind(cast["children"][0]), _kind(cast)
        if given and wanted and given != wanted and not cast.get("function_data", {}).get("try_cast"):
            advice = _ADVICE.get(wanted, "") if given == "a number" else ""
            raise Refusal(cast, f"{given} cannot be compared with {wanted}, or cast to one{advice}")


def _kind(bound: Node) -> str:
    """Empty for what may be a bare NULL, which can become anything. A column of those is an INTEGER."""
    constant = bound["value"] if bound["type"] == "VALUE_CONSTANT" else {}
    name = (constant.get("type") or bound.get("return_type", {})).get("id", "")
    if constant.get("is_null") or (name == "INTEGER" and bound["type"] == "BOUND_REF"):
        return ""
    return next((kind for pattern, kind in _KINDS.items() if re.fullmatch(pattern, name)), "")
