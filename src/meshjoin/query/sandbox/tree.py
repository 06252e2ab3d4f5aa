"""Reading DuckDB's own parse tree, which comes as JSON.

Refusals rest on this tree and not on sqlglot's, so no text can mean one thing to the check and another
to the engine. Keys whose values are null or empty are absent.
"""

from collections.abc import Iterator
from typing import Any

from meshjoin.query.model import fold_case

Node = dict[str, Any]

_NOWHERE = 2**64 - 1
_COSMETIC = ("alias", "query_location", "query_location_length")
_SCHEMAS = ("main", "system", "pg_catalog")


class Refusal(Exception):
    """What may not be done, and the offset in bytes within the SELECT at which it is written."""

    def __init__(self, node: Node, problem: str) -> None:
        super().__init__(problem)
        self.problem = problem
        positions = (part.get("query_location", _NOWHERE) for part in walk(node))
        self.offset_bytes: int = next((position for position in positions if position != _NOWHERE), 0)


def with_receiver(node: Node) -> Node:
    """DuckDB's parser takes the mm of `mm.sum()` for a schema. Here it becomes the first argument."""
    path = node.get("qualified_name", {}).get("path", [])[:-1] if "function_name" in node else []
    if not path or fold_case(path[-1]) in _SCHEMAS:
        return node
    receiver = {"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": path}
    return node | {"arguments": [{"expression": receiver}, *node.get("arguments", [])]}


def children(node: Node) -> Iterator[Node]:
    pending = list(node.values())[::-1]
    while pending:
        value = pending.pop()
        if isinstance(value, dict):
            yield value
        elif isinstance(value, list):
            pending += value[::-1]


def walk(node: Node) -> Iterator[Node]:
    yield node
    for child in children(node):
        yield from walk(child)


def function_name(node: Node) -> str:
    """Empty for anything but a call."""
    return fold_case(node.get("function_name", ""))


def column_name(node: Node) -> str:
    """A column's name, without its table. Empty for anything but a column."""
    return fold_case(node["column_names"][-1]) if node.get("class") == "COLUMN_REF" else ""


def is_column(node: Node) -> bool:
    """By its name, or by its place as in `#2`."""
    return node.get("class") in ("COLUMN_REF", "POSITIONAL_REFERENCE")


def is_unnest(node: Node) -> bool:
    return function_name(node) in ("unnest", "unlist")


def modifiers_of(query: Node) -> dict[str, Node]:
    return {modifier["type"]: modifier for modifier in query.get("modifiers", ())}


def own_parts(node: Node) -> Iterator[Node]:
    """Those that lie outside any inner query or pivot."""
    for child in children(node):
        if "cte_map" not in child and child.get("type") != "PIVOT":
            yield child
            yield from own_parts(child)


def shape_of(value: object) -> object:
    """Equal for expressions that differ only in case, place and alias."""
    if isinstance(value, dict):
        if value.get("class") == "COLUMN_REF":
            return [fold_case(name) for name in value["column_names"]]
        return {key: shape_of(part) for key, part in value.items() if key not in _COSMETIC}
    return [shape_of(part) for part in value] if isinstance(value, list) else value
