"""Reading DuckDB's own parse tree, which comes as JSON.

Refusals rest on this tree and not on sqlglot's, so no text can mean one thing to the check and another
to the engine. Keys whose values are null or empty are absent.
"""

import re
from collections.abc import Iterator
from decimal import Decimal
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
        places = (part.get("query_location", _NOWHERE) for part in walk(node))
        self.offset_bytes: int = next((place for place in places if place != _NOWHERE), 0)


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
    """Without its table. Empty for anything but a column."""
    return fold_case(node["column_names"][-1]) if node.get("class") == "COLUMN_REF" else ""


def column_of(*path: str) -> Node:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": list(path)}


def constant_of(item: Node) -> str | bool | Decimal | None:
    match item:
        case {"literal": {"kind": "STRING", "text": text}}:
            return str(text)
        case {"literal": {"kind": "BOOLEAN", "text": text}}:
            return bool(text == "true")
        case {"literal": {"kind": "INTEGER" | "NUMERIC", "text": text}} if re.fullmatch(
            r"-?[0-9.]{1,15}", text
        ):
            return Decimal(text)
        case {"child": child} if is_cast_to_text(item):
            return text if isinstance(text := constant_of(child), str) else None
    return None


def is_cast_to_text(node: Node) -> bool:
    name = node.get("type_expr", {}).get("type_name", "")
    return node.get("class") == "CAST" and fold_case(name) in ("text", "varchar")


def is_column(node: Node) -> bool:
    """By its name, or by its place as in `#2`."""
    return node.get("class") in ("COLUMN_REF", "POSITIONAL_REFERENCE")


def is_unnest(node: Node) -> bool:
    return function_name(node) in ("unnest", "unlist")


def keeps_one_row(query: Node) -> bool:
    limits = (each for each in query.get("modifiers", ()) if each["type"] == "LIMIT_MODIFIER")
    return any(each.get("limit", {}).get("literal", {}).get("text") == "1" for each in limits)


def alias_given(node: Node) -> str:
    return fold_case(node.get("alias", ""))


def alias_of(table: Node) -> str:
    return fold_case(table.get("alias") or table.get("table_name") or str(id(table)))


def joins_in(table: Node) -> Iterator[Node]:
    if table.get("type") == "JOIN":
        yield from (table, *joins_in(table["left"]), *joins_in(table["right"]))


def shape_of(value: object) -> object:
    """Equal for expressions that differ only in case, place and alias."""
    if isinstance(value, dict):
        if value.get("class") == "COLUMN_REF":
            return [fold_case(name) for name in value["column_names"]]
        return {key: shape_of(part) for key, part in value.items() if key not in _COSMETIC}
    return [shape_of(part) for part in value] if isinstance(value, list) else value
