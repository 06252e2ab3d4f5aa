"""DuckDB's tree of a SELECT, while it is being rewritten.

DuckDB itself parses what is put in, prints the result and counts columns. So nothing here needs to know what
a star, a `WITH` name or a correlated column stands for.
"""

import json
import re
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from copy import deepcopy

import pyarrow as pa

from meshjoin.query.sandbox.process import QueryFailed, ask
from meshjoin.query.sandbox.tree import Node, walk

_NO_SUCH_COLUMN = 1_000_003
_COUNTED = re.compile(rf"reference {_NO_SUCH_COLUMN} out of range \(total (\d+) columns")


class Draft:
    def __init__(self, select: str, tables: Mapping[str, pa.Table], start_unix_ms: int | None) -> None:
        """Any method may raise QueryFailed."""
        self.root = _parsed(select)
        self._tables, self._start_unix_ms = tables, start_unix_ms

    def mistake(self) -> str:
        """Why it does not bind as it stands, if it does not."""
        plan = ask("bind", printed(self.root), self._tables, self._start_unix_ms)
        return str(json.loads(plan)["error_message"]) if plan.startswith('{"error":true') else ""

    def width_of(self, rows: Node) -> int:
        """Of a query or a table within it. The binder tells, when asked in place for a column too many."""
        is_query = "cte_map" in rows
        asking = query(f"SELECT #{_NO_SUCH_COLUMN}") | {
            "from_table": table_of(rows) if is_query else {**rows}
        }
        with replaced(rows, asking if is_query else table_of(asking)):
            mistake = self.mistake()
        if counted := _COUNTED.search(mistake):
            return int(counted[1])
        if mistake:
            raise QueryFailed(mistake, {"exception_type": "Binder"})
        return 0  # nothing reads it


@contextmanager
def replaced(node: Node, other: Node) -> Iterator[None]:
    before = {**node}
    become(node, other)
    try:
        yield
    finally:
        become(node, before)


def become(node: Node, other: Node) -> None:
    node.clear()
    node.update(other)


def query(select: str, *parts: Node) -> Node:
    """With copies of these expressions for $1, $2 and so on."""
    tree = _parsed(select)
    for place in [part for part in walk(tree) if part.get("class") == "PARAMETER"]:
        become(place, deepcopy(parts[int(place["identifier"]) - 1]) | {"alias": ""})
    return tree


def expression(text: str, *parts: Node) -> Node:
    item: Node = query(f"SELECT {text}", *parts)["select_list"][0]
    return item


def table_of(inner: Node) -> Node:
    return {"type": "SUBQUERY", "subquery": {"node": {**inner}}}


def printed(tree: Node) -> str:
    return str(ask("write", json.dumps({"error": False, "statements": [{"node": tree}]})))


def _parsed(select: str) -> Node:
    tree: Node = json.loads(ask("parse", select))["statements"][0]["node"]
    return tree
