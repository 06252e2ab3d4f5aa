"""Refuses a SELECT that could give two answers for one window, read a file, or change anything.

The worker is shut off from files and settings whatever is decided here. This check is what tells the
operator why, and where, and it alone keeps out the clock, chance and DuckDB's view of itself. Kinds of
statement and of table are allowed by name, so one that a later DuckDB adds is refused.
"""

import re
from collections.abc import Collection

from meshjoin.query.model import fold_case, suggestion
from meshjoin.query.sandbox.tree import Node, Refusal, children, column_name, function_name, walk

_QUERIES = {"SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE"}
_TABLES = {"BASE_TABLE", "JOIN", "SUBQUERY", "TABLE_FUNCTION", "EXPRESSION_LIST", "PIVOT", "EMPTY"}
_JOINS = {"INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"}
_NEVER_ORDERED = {
    "json_group_array",
    "json_group_object",
    "json_group_structure",
    "variant_group_array",
    "variant_group_object",
}
_TABLE_FUNCTIONS = {"range", "generate_series", "unnest"}

_CLOCK = r"now|today|ago|age|transaction_timestamp|(get_)?current_(local)?(date|time|timestamp)|localtime\w*"
_CHANCE = r"random|setseed|gen_random_uuid|uuid|uuidv\d|reservoir_quantile"
_ENGINE = (
    r"current_\w+|session_user|user|version|txid_current|getvariable|in_search_path|stats|vector_type"
    r"|(pg|has|inet)_\w+|(col|obj|shobj)_description|format_(pg_)?type|get_block_size|index_key|in_polygon|__\w+"
    r"|json_(de)?serialize_\w+|finalize|combine|combine_aggr|to_aggregate_state"
)
_FORBIDDEN_CALLS = {
    _CLOCK: "reads the clock, so a window would have no single answer; use the readings' ts",
    _CHANCE: "is random, so a window would have no single answer",
    r"approx_\w+": "is an estimate that depends on the order of rows; use the exact aggregate",
    r"nextval|currval|setval|write_log|sleep_ms": "changes or holds up the database, which a query may not",
    _ENGINE: "asks about the SQL engine, and a query may read only readings, nodes and lookup tables",
}
# DuckDB takes these for calls even without parentheses.
_BARE_CALLS = r"current_(date|time|timestamp|catalog|schema|role|user)|localtime(stamp)?|session_user|user"


def screen(query: Node, tables: Collection[str], columns: Collection[str]) -> set[str]:
    """Returns those of `tables` that the query reads. All names are in lower case. Raises Refusal."""
    read: set[str] = set()

    def visit(node: Node, defined: frozenset[str]) -> None:
        _check_expression(node, columns)
        kind = node.get("type")
        if "cte_map" in node and kind not in _QUERIES:
            raise Refusal(node, "a query may not change a table")
        for common in node.get("cte_map", {}).get("map", []):
            visit(common["value"], defined)
            defined |= {fold_case(common["key"])}
        for table in _table_references(node):
            _check_table(table)
        if kind == "BASE_TABLE" and (name := fold_case(node.get("table_name", ""))) not in defined:
            if name not in tables:
                raise Refusal(node, _no_such_table(node.get("table_name", ""), [*tables, *sorted(defined)]))
            read.add(name)
        for child in children(node):
            if kind == "RECURSIVE_CTE_NODE" and child is node["right"]:
                visit(child, defined | {fold_case(node["cte_name"])})
            elif child is not node.get("cte_map"):
                visit(child, defined)

    visit(query, frozenset())
    return read


def check_new(query: Node) -> None:
    """Raises Refusal, for what is safe to run, but may not be admitted."""
    for call in (part for part in walk(query) if function_name(part) in _NEVER_ORDERED):
        raise Refusal(call, f"{function_name(call)} depends on the order of rows; use list(... ORDER BY ...)")
    for table in (table for node in walk(query) for table in _table_references(node)):
        if table.get("join_type", "INNER") not in _JOINS:
            raise Refusal(
                table, "a join must be INNER, LEFT, RIGHT, FULL, SEMI or ANTI; the others are DuckDB's own"
            )


def _table_references(node: Node) -> list[Node]:
    keys = {"SELECT_NODE": ["from_table"], "JOIN": ["left", "right"], "PIVOT": ["source"]}
    return [node[key] for key in keys.get(str(node.get("type")), [])]


def _check_table(table: Node) -> None:
    if table["type"] not in _TABLES:
        raise Refusal(table, "a query may read only readings, nodes and lookup tables")
    if (
        table["type"] == "TABLE_FUNCTION"
        and (name := function_name(table["function"])) not in _TABLE_FUNCTIONS
    ):
        raise Refusal(table, f"{name} reads a file or the SQL engine's own state, which a query may not")
    if table["type"] == "BASE_TABLE" and (table.get("schema_name") or table.get("catalog_name")):
        raise Refusal(
            table, "a query may read only readings, nodes and lookup tables, named without a schema"
        )
    if "at_clause" in table:
        raise Refusal(table, "a query sees only its own window, and no earlier version of a table")
    if table.get("ref_type") == "POSITIONAL":
        raise Refusal(table, "POSITIONAL JOIN depends on the order of rows, and readings have none")
    if table.get("nearest_approx"):
        raise Refusal(table, "an approximate join would give a window no single answer")


def _check_expression(node: Node, columns: Collection[str]) -> None:
    if "sample" in node:
        raise Refusal(node, "a sample is random, so a window would have no single answer")
    if node.get("class") == "PARAMETER":
        raise Refusal(node, "a continuous query has no parameters; write the value itself")
    if node.get("export_state"):
        raise Refusal(node, "the inner state of an aggregate is no part of an answer")
    name, column = function_name(node), column_name(node)
    if column == "rowid" and column not in columns:
        raise Refusal(node, "rowid depends on the order of rows; a reading is named by node and ts")
    is_qualified_column = column in columns and len(node.get("column_names", [])) > 1
    if re.fullmatch(_BARE_CALLS, column) and not is_qualified_column:
        name = column
    for pattern, why in _FORBIDDEN_CALLS.items():
        if re.fullmatch(pattern, name):
            raise Refusal(node, f"{name} {why}")


def _no_such_table(name: str, choices: list[str]) -> str:
    if re.search(r"[./:*]", name):
        return f"{name} looks like a file, which a query may not read; load it as a lookup table"
    return f"there is no table {name}{suggestion(name, choices)}"
