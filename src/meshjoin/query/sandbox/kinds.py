"""Tells a listing, to which more readings can only add rows, from a summary, whose rows they may change.

A listing's rows are never taken back. So a SELECT is one only if every part of DuckDB's own tree is
listed here as known to be monotone. All else is a summary, which is right for any query.
"""

from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.tree import Node, walk

_CLAUSES = {"type", "modifiers", "cte_map", "select_list", "from_table", "where_clause", "aggregate_handling"}
_EXPRESSIONS = {
    *("COLUMN_REF", "POSITIONAL_REFERENCE", "STAR", "CONSTANT", "TYPE", "CAST", "COLLATE"),
    *("COMPARISON", "BETWEEN", "CONJUNCTION", "OPERATOR", "CASE", "LAMBDA"),
}


def is_listing(query: Node) -> bool:
    return (
        query["type"] == "SELECT_NODE"
        and all(key in _CLAUSES or key.startswith("query_location") for key in query)
        and not query["cte_map"]
        and query["aggregate_handling"] == "STANDARD_HANDLING"
        and all(map(_is_monotone_modifier, query.get("modifiers", [])))
        and _is_monotone_table(query["from_table"])
        and all(_is_row_wise(part) for part in walk(query) if "class" in part)
    )


def is_distinct(query: Node) -> bool:
    return any(modifier["type"] == "DISTINCT_MODIFIER" for modifier in query.get("modifiers", []))


def _is_monotone_modifier(modifier: Node) -> bool:
    return (
        modifier["type"] in ("ORDER_MODIFIER", "DISTINCT_MODIFIER") and "distinct_on_targets" not in modifier
    )


def _is_monotone_table(table: Node) -> bool:
    match table:
        case {"type": "JOIN", "join_type": "INNER", "ref_type": "REGULAR" | "CROSS" | "NATURAL"}:
            return _is_monotone_table(table["left"]) and _is_monotone_table(table["right"])
        case {
            "type": "SUBQUERY",
            "subquery": {"node": {"from_table": {"type": "EXPRESSION_LIST"}} as values},
        }:
            return is_listing(values)  # DuckDB wraps VALUES in a SELECT
    return table["type"] in ("BASE_TABLE", "TABLE_FUNCTION", "EXPRESSION_LIST", "EMPTY")


def _is_row_wise(expression: Node) -> bool:
    match expression:
        case {"class": "FUNCTION"}:
            return is_row_wise(expression)
        case {"subquery_type": "ANY", "subquery": {"node": {"from_table": {"type": "EMPTY"}}}}:
            return True  # DuckDB wraps the list of x = ANY([1, 2]) in a SELECT of no table
    return expression["class"] in _EXPRESSIONS
