"""Columns of an answer that keep stations apart, in forms that `influence` cannot trace.

Such a column shows a static one, and every station that a row rests on has that same value. So a place
loses nothing with a station that stands elsewhere.
"""

from collections.abc import Iterator

from sqlglot import exp

from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.model import fold_case
from meshjoin.query.sql.lineage import Tables, origins_of

_OWN = "own "  # begins the origin of a sensor table's column


def separating_columns(answerer: Answerer) -> dict[str, str]:
    """By their names: the static column of each. In a union, or a join by USING, of single tables' parts."""
    tree, uses = answerer.tree, answerer.scopes.uses()
    sensors = answerer.sandbox.columns_of({fold_case(table.name) for _, table in uses})
    tables: Tables = {table: [(name, _OWN + name) for name, _ in each] for table, each in sensors.items()}
    names = [*map(fold_case, answerer.schema.names)]
    origins = zip(names, origins_of(tree, tables, len(names)), strict=True)
    shown = {
        name: origin.removeprefix(_OWN) for name, origin in origins if origin and origin.startswith(_OWN)
    }
    parts = [node.parent_select for node, _ in uses]
    if not all(part and len([*part.find_all(exp.Table)]) == 1 for part in parts):
        return {}
    own = [
        {fold_case(item.alias_or_name): item.unalias() for item in part.expressions} for part in parts if part
    ]
    if {*map(id, parts)} == {*map(id, _branches(tree))}:
        plain = zip(names, *(each.values() for each in own), strict=False)
        kept = {name for name, *items in plain if all(isinstance(item, exp.Column) for item in items)}
    elif len([*tree.find_all(exp.Select)]) == len(parts) + 1 == len(tree.args.get("joins") or ()) + 2:
        keys = (
            {fold_case(key.name) for key in join.args.get("using") or ()} for join in tree.find_all(exp.Join)
        )
        kept = {
            name
            for name in set(shown).intersection(*keys)
            if all(_shows(e.get(name), shown[name]) for e in own)
        }
    else:
        kept = set()
    return {name: column for name, column in shown.items() if name in kept}


def _branches(query: exp.Expr) -> Iterator[exp.Expr]:
    if isinstance(query := query.unnest(), exp.Union):
        yield from (*_branches(query.this), *_branches(query.expression))
    else:
        yield query


def _shows(item: exp.Expr | None, column: str) -> bool:
    return isinstance(item, exp.Column) and fold_case(item.name) == column
