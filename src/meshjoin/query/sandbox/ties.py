"""Under a join, a tie in `arg_min` or `arg_max` goes to the least of the tied values.

DuckDB would take the row that it meets first. That follows from its plan, so from the sizes of the tables,
and so from which readings the strategy has left at home. Within one table the order of rows is fixed.

Other ties cannot be settled in the text. A query that `may_tie` is answered from the needed readings alone.
That takes in LIMIT and its like: `ordering` gives some the benefit of the doubt, and earlier releases more.
"""

import re
from collections.abc import Iterator

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.ordering import goes_by_order, own_parts
from meshjoin.query.sandbox.tree import Node, column_name, function_name, walk

_MACROS = {  # of the worker
    **dict.fromkeys(("arg_min", "argmin", "min_by"), b"least_arg_min"),
    **dict.fromkeys(("arg_max", "argmax", "max_by"), b"least_arg_max"),
}


_CHOOSER = re.compile(r"arg_?(min|max)\w*|(min|max)_by")


def may_tie(query: Node, untied: str | None) -> bool:
    """Whether DuckDB's plan could choose among its rows, though it is run as that text, if any."""
    parts = list(walk(query))
    if any(part.get("ref_type") in ("ASOF", "NEAREST") for part in parts):
        return True
    calls = {part["query_location"] for part in parts if _CHOOSER.fullmatch(function_name(part))}
    settled = sum((untied or "").count(name.decode()) for name in set(_MACROS.values()))
    has_plans = any(part.keys() & {"ref_type", "subquery_type", "setop_type"} for part in parts)
    return has_plans and (len(calls) > settled or goes_by_order(query))


def with_ties_broken(select: str, query: Node) -> str:
    text = select.encode()
    for at, name in sorted({(c["query_location"], function_name(c)) for c in _calls(query)}, reverse=True):
        if re.match(rf"(?i){name}\s*\(".encode(), text[at:]):
            text = text[:at] + _MACROS[name] + text[at + len(name) :]
    return text.decode()


def _calls(query: Node) -> Iterator[Node]:
    parts = list(walk(query))
    if not any(map(_is_plain_call, parts)) or any(part.get("type") in ("COLLATE", "PIVOT") for part in parts):
        return  # a sort key knows no collation, and a pivot names its columns after the call
    if _may_show_a_name(parts):
        return
    commons = (common for part in parts for common in part.get("cte_map", {}).get("map", []))
    joined = {fold_case(each["key"]) for each in commons if any("ref_type" in part for part in walk(each))}
    for select in (part for part in parts if "cte_map" in part):
        if any(
            "ref_type" in part or fold_case(part.get("table_name", "")) in joined for part in walk(select)
        ):
            yield from filter(_is_plain_call, own_parts(select))


def _may_show_a_name(parts: list[Node]) -> bool:
    """An inner SELECT's column is named after the text of its call, and a whole row may become a value."""
    items = (item for part in parts[1:] for item in part.get("select_list", ()) if not item.get("alias"))
    if not any(_is_plain_call(part) for item in items for part in walk(item)):
        return False
    tables = (part for part in parts if "class" not in part)
    names = {fold_case(str(part.get(key))) for part in tables for key in ("alias", "table_name")}
    return any(
        column_name(part) in {*names, "unnamed_subquery"} - {""}
        or part.get("columns")
        or function_name(part) == "alias"
        for part in parts
    )


def _is_plain_call(part: Node) -> bool:
    if function_name(part) not in _MACROS or part["class"] != "FUNCTION":
        return False
    has_clause = part["order_bys"].get("orders") or part.get("filter") or part.get("distinct")
    return len(part.get("arguments", ())) == 2 and not has_clause
