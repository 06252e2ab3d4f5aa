"""Whether an answer is known not to depend on the order in which DuckDB meets the rows, once `ties` has run.

Two things still do: the last digits of a sum of doubles, and which is shown of two values that are equal
but spelt differently, as under a collation. Any reading may then change any row. No doubt is given here.
"""

import re
from collections.abc import Collection

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.ties import ORDERED_CALLS, RANKS
from meshjoin.query.sandbox.tree import Node, column_name, function_name, own_parts, walk

_STEADY_CALLS = {
    *("count", "count_star", "count_if", "countif", "min", "max", "bool_and", "bool_or"),
    *("median", "mad", "quantile", "quantile_cont", "quantile_disc"),
    *RANKS,
    *ORDERED_CALLS,
}
_SUMS = {"sum", "avg", "mean"}
_EXACT = {"+", "-", "*", "abs", "round", "greatest", "least", "min", "max", "sum", "count", "count_star"}


def is_steady(query: Node) -> bool:
    parts = list(walk(query))
    if any(part.get("type") in ("COLLATE", "RECURSIVE_CTE_NODE") for part in parts):
        return False
    has_exact_columns = _has_exact_columns(query)
    return all(
        function_name(call) in _STEADY_CALLS
        or (call["class"] == "FUNCTION" and is_row_wise(call))
        or (has_exact_columns and _adds_exact_numbers(call, select))
        for select in parts
        if "cte_map" in select or select.get("type") == "PIVOT"
        for call in own_parts(select)
        if call.get("class") in ("FUNCTION", "WINDOW")
    )


def _adds_exact_numbers(call: Node, select: Node) -> bool:
    """A name may also be the alias of another item."""
    inexact: list[str] = []
    for item in select.get("select_list", ()):
        if "alias" in item and not _is_exact(item, inexact) and all(part is not call for part in walk(item)):
            inexact.append(fold_case(item["alias"]))
    return function_name(call) in _SUMS and all(
        _is_exact(each, inexact) for each in call.get("arguments", [])
    )


def _has_exact_columns(query: Node) -> bool:
    """Tables hold no doubles, but FROM or a subquery may work some out."""
    inner = list(walk(query))[1:]
    makes_tables = any(part.get("type") in ("TABLE_FUNCTION", "EXPRESSION_LIST", "PIVOT") for part in inner)
    return not makes_tables and all(_is_exact(item) for part in inner for item in part.get("select_list", []))


def _is_exact(value: Node, inexact_names: Collection[str] = ()) -> bool:
    for part in walk(value):
        is_number = part.get("kind") in ("NUMERIC", "INTEGER")
        is_float = is_number and not re.fullmatch(r"-?[0-9.]{1,18}", part["text"])
        is_float |= len(part.get("column_names", ())) == 1 and column_name(part) in inexact_names
        if is_float or part.get("class") == "CAST" or function_name(part) not in {"", *_EXACT}:
            return False
    return True
