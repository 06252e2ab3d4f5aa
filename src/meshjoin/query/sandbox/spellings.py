"""Refuses a query that shows one of two values which are equal, and yet are spelt differently.

DuckDB keeps whichever it meets first, so a late reading, or another query, could change a row.
That is so of Upper and upper under a collation, and of 24 hours and 1 day.
"""

import re
from collections.abc import Iterator

import pyarrow as pa

from meshjoin.query.sandbox.tree import Node, Refusal, children, function_name, walk

_WHY = "DISTINCT could show equal values in two ways"
_UNSHOWN = {
    *("condition", "where_clause", "having", "qualify", "modifiers", "filter", "filter_expr", "when_expr"),
    *("order_bys", "orders", "arg_orders", "partitions"),
}
_CHOOSERS = {"min", "max", "mode", "median", "quantile", "quantile_disc", "histogram"}


def collation_in_doubt(query: Node) -> Refusal | None:
    """Of a query that has a collated column, and makes one row or value of several."""
    collation = next(collated_columns(query), None)
    if collation is None or not any(map(_merges, walk(query))):
        return None
    problem = "under a collation, a row could show equal values in two ways"
    return Refusal(collation, f"{problem}; use lower(...) or strip_accents(...)")


def has_collation(node: Node) -> bool:
    return any(part.get("class") == "COLLATE" for part in walk(node))


def collated_columns(query: Node) -> Iterator[Node]:
    """The collations that a column of the query, or of any within it, may have."""
    for select in walk(query):
        for source in (*select.get("select_list", ()), *filter(None, [select.get("from_table")])):
            yield from _collations_shown(source)


def check_types(schema: pa.Schema, type_names: list[str]) -> None:
    """Of the columns, as they are delivered and as DuckDB has them. Raises Refusal."""
    for column, name in zip(schema, type_names, strict=True):
        if column.type == pa.string() and re.search(r"\b(INTERVAL|VARIANT|DOUBLE|FLOAT)\b", name):
            raise Refusal({}, f"in {column.name}, {_WHY}; make it a number, or cast it to text")


def _collations_shown(node: Node) -> Iterator[Node]:
    """A comparison shows only its truth, and a count its number. What only sorts or filters shows nothing."""
    if node.get("class") == "COLLATE":
        yield node
    elif node.get("class") not in ("COMPARISON", "BETWEEN") and function_name(node) != "count":
        for child in children({key: part for key, part in node.items() if key not in _UNSHOWN}):
            yield from _collations_shown(child)


def _merges(part: Node) -> bool:
    return (
        bool(part.get("group_expressions"))
        or part.get("aggregate_handling") == "FORCE_AGGREGATES"
        or part.get("type") in ("DISTINCT_MODIFIER", "PIVOT")
        or ("setop_type" in part and not (part.get("setop_all") and "UNION" in part["setop_type"]))
        or (function_name(part) in _CHOOSERS or bool(part.get("distinct")))
    )
