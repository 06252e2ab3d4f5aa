"""Keeps a subquery in an outer join's condition from shifting the columns of the next join.

DuckDB 2.0 adds a column for such a subquery, and leaves it to the next join to drop it. One with no equality
does not, and then fails or gives other columns' values. So a join that removes no row is put between them.
See journal/bugs/answers/subquery-in-an-outer-join.md.
"""

from meshjoin.query.sandbox.draft import become, printed, query
from meshjoin.query.sandbox.tree import Node, walk

_FENCE = 'FROM t ANTI JOIN (SELECT 1 WHERE false) "no rows {}" ON true'


def fenced(select: str, tree: Node) -> str:
    """The same text, unless that `tree` of it has such a join. Raises QueryFailed."""
    if not _unsafe(tree):
        return select
    for number, join in enumerate(_unsafe(tree := query(select))):
        become(join, query(_FENCE.format(number))["from_table"] | {"left": {**join}})
    return printed(tree)


def _unsafe(tree: Node) -> list[Node]:
    sides = (part[side] for part in walk(tree) if part.get("type") == "JOIN" for side in ("left", "right"))
    return [
        join
        for join in sides
        if (join.get("join_type", "INNER") != "INNER" or join.get("ref_type") == "ASOF")
        and any(part.get("class") == "SUBQUERY" for part in walk(join.get("condition", {})))
    ]
