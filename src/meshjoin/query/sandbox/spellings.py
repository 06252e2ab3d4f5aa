"""Refuses a DISTINCT listing in which two values could be equal, and yet be shown differently.

DuckDB keeps whichever it meets first, so a late reading could change a row that has been published.
That is so of Upper and upper under a collation, and of 24 hours and 1 day.
"""

import re
from collections.abc import Iterator

import pyarrow as pa

from meshjoin.query.sandbox.tree import Node, Refusal, children

_WHY = "DISTINCT could show equal values in two ways"


def check_collations(listing: Node) -> None:
    """Raises Refusal."""
    for source in (*listing["select_list"], listing["from_table"]):
        for collation in _collations_shown(source):
            raise Refusal(collation, f"under a collation, {_WHY}; use lower(...) or strip_accents(...)")


def check_types(schema: pa.Schema, type_names: list[str]) -> None:
    """Of the columns, as they are delivered and as DuckDB has them. Raises Refusal."""
    for column, name in zip(schema, type_names, strict=True):
        if column.type == pa.string() and re.search(r"\b(INTERVAL|VARIANT|DOUBLE|FLOAT)\b", name):
            raise Refusal({}, f"in {column.name}, {_WHY}; make it a number, or cast it to text")


def _collations_shown(node: Node) -> Iterator[Node]:
    """A comparison shows only its truth."""
    if node.get("class") == "COLLATE":
        yield node
    elif node.get("class") not in ("COMPARISON", "BETWEEN"):
        for child in children(node):
            if child is not node.get("condition"):
                yield from _collations_shown(child)
