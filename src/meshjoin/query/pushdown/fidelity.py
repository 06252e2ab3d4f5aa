"""Checks that sqlglot has read a SELECT as DuckDB does, before any rule relies on its tree.

The tree is printed twice: plainly, and with every operation in parentheses. DuckDB parses both, and must
find in each what it finds in the user's own text. The first shows that a printed part means what was
written, and the second that the tree groups the operators as DuckDB does. So no mistake of sqlglot's needs
to be known in advance. Where the check fails, less is pushed down, which costs energy and never an answer.
"""

from collections.abc import Iterator
from typing import Any

from sqlglot import exp
from sqlglot.errors import SqlglotError

from meshjoin.query.logical import Fidelity
from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import parse
from meshjoin.query.sandbox.tree import Node, Refusal, walk
from meshjoin.query.sql.dialect import printed
from meshjoin.query.sql.statement import Statement

_COSMETIC = {"query_location", "query_location_length", "is_operator", "is_legacy_function_call"}
# Each is one thing to DuckDB, which sqlglot prints in another spelling.
_SYNONYMS = {
    "function_name": {"^": "power", "**": "power", "@": "abs", "^@": "starts_with"},
    "type_name": {
        **dict.fromkeys(("varchar", "string", "char", "bpchar"), "text"),
        **dict.fromkeys(("int", "int4"), "integer"),
        **{"int8": "bigint", "numeric": "decimal", "float8": "double", "real": "float", "bool": "boolean"},
    },
    "null_order": {"NULLS LAST": "ORDER_DEFAULT"},
}
_NEGATED = {"OPERATOR_IS_NOT_NULL": "OPERATOR_IS_NULL", "COMPARE_DISTINCT_FROM": "COMPARE_NOT_DISTINCT_FROM"}


def fidelity_of(statement: Statement) -> Fidelity:
    return fidelity_to(statement.select, statement.tree)


def fidelity_to(select: str, tree: exp.Expr) -> Fidelity:
    try:
        texts = select, printed(tree), printed(_parenthesised(tree))
        written, *copies = (_normal(parse(text)) for text in texts)
    except (Refusal, QueryFailed, SqlglotError, RecursionError):
        return Fidelity.NONE
    if all(copy == written for copy in copies):
        return Fidelity.WHOLE
    same_conditions = all(_conditions(copy) == _conditions(written) for copy in copies)
    return Fidelity.CONDITIONS if same_conditions else Fidelity.NONE


def _parenthesised(tree: exp.Expr) -> exp.Expr:
    tree = tree.copy()
    for node in list(tree.find_all(exp.Binary, exp.Not, exp.Neg, exp.Between, exp.In)):
        is_chain = isinstance(node, exp.Connector) and type(node.parent) is type(node)
        is_operand = isinstance(node.parent, exp.Binary | exp.Unary | exp.Between | exp.In)
        if is_operand and not is_chain and not isinstance(node.parent, exp.Paren | exp.Escape | exp.Dot):
            node.replace(parentheses := exp.Paren())
            parentheses.set("this", node)
    return tree


def _conditions(query: Node) -> list[object]:
    """What decides which rows reach each select list, and the names by which it may refer to that list."""
    return [
        (
            node.get("from_table"),
            node.get("where_clause"),
            [item.get("alias") for item in node.get("select_list", [])],
            [common["key"] for common in node["cte_map"].get("map", [])],
        )
        for node in walk(query)
        if "cte_map" in node
    ]


def _normal(value: Any) -> Any:
    """Equal for trees that differ only in their places and spellings."""
    if isinstance(value, list):
        return [_normal(part) for part in value]
    if not isinstance(value, dict):
        return value
    node = {key: _normal(part) for key, part in value.items() if key not in _COSMETIC}
    for key in _SYNONYMS.keys() & node.keys():
        name = node[key] if key == "null_order" else fold_case(node[key])
        node[key] = _SYNONYMS[key].get(name, name)
        if len(node.get("qualified_name", {}).get("path", [])) == 1:
            del node["qualified_name"]
    if node.get("class") == "CONJUNCTION":
        node["children"] = list(_operands(node))
    if positive := _NEGATED.get(str(node.get("type"))):
        test = {key: part for key, part in node.items() if key != "alias"} | {"type": positive}
        alias = {"alias": node["alias"]} if "alias" in node else {}
        return {"class": "OPERATOR", "type": "OPERATOR_NOT", "children": [test], **alias}
    if node.get("kind") not in (None, "STRING") and str(node.get("text")).startswith("."):
        node["text"] = "0" + node["text"]
    return node


def _operands(conjunction: Node) -> Iterator[Node]:
    for child in conjunction["children"]:
        yield from child["children"] if child["type"] == conjunction["type"] else [child]
