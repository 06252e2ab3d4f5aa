"""Which rows of a summary the readings of a node could change, whatever those readings are.

A **key** is an item of the select list that is worked out from static columns alone, such as a catchment.
If nothing in the SELECT lets rows with different keys affect each other, then a node can change only the
rows whose keys it can meet. Which those are is a question about `nodes`, which DuckDB answers once: see
`station_joins`.

Leaving out a condition, a table or a key can only put more rows in doubt. So whatever is not understood
is left out, and a use of a sensor table that is not understood puts every row in doubt. So does every
use, unless the answer is known not to depend on the order of rows: see `sandbox.steadiness`.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, replace

import pyarrow as pa
from sqlglot import exp

from meshjoin.query.answers.naming import PLAIN_TYPES
from meshjoin.query.answers.station_joins import StationJoin, Use, is_static
from meshjoin.query.model import QueryError, fold_case
from meshjoin.query.pushdown.filters import conjuncts_in, qualified
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.query.sandbox.session import Prepared, Sandbox
from meshjoin.query.sandbox.steadiness import is_steady
from meshjoin.query.sandbox.tree import walk
from meshjoin.query.sql.dialect import call_name, printed
from meshjoin.query.sql.scope import Scope, Scopes, has_only

_SUBTOTALS = (exp.Rollup, exp.Cube, exp.GroupingSets)
# Each of these lets a row appear, vanish or change because of rows with other keys.
_MIXING = (exp.Limit, exp.Fetch, exp.Offset, *_SUBTOTALS)

Met = dict[int, set[tuple[object, ...]]]
"""By node: the keys that it can meet."""


@dataclass(frozen=True)
class _Key:
    position: int
    name: str
    sql: str


class Influence:
    def __init__(self, tree: exp.Expr, scopes: Scopes, sandbox: Sandbox, prepared: Prepared) -> None:
        self._keys, uses = _trace(tree, scopes) if _is_traceable(prepared) else ([], [])
        self._by_use: list[tuple[Use, Met]] = []
        traced = set()
        for use in uses:
            own_node = printed(exp.column("node", use.source.alias, quoted=True))
            items = ", ".join([own_node, *(key.sql for key in self._keys)])
            try:
                met = sandbox.run(
                    sandbox.prepare(f"SELECT DISTINCT {items} {use.clauses}"), sandbox.no_readings
                )
            except (QueryError, QueryFailed):
                continue
            traced.add(id(use.source.node))
            self._by_use.append((use, defaultdict(set)))
            for node, key in zip(met[0].to_pylist(), _keys_of(met, range(1, met.num_columns)), strict=True):
                self._by_use[-1][1][node].add(key)
        seen = {fold_case(table.name) for _, table in scopes.uses()}
        untraced = {fold_case(table.name) for node, table in scopes.uses() if id(node) not in traced}
        untraced |= prepared.tables - seen  # DuckDB's own parser has the last word on which are read
        indexes = zip(sandbox.nodes["node"].to_pylist(), sandbox.nodes["kind"].to_pylist(), strict=True)
        self._everywhere = {node for node, kind in indexes if fold_case(kind) in untraced}

    def could_change(self, answer: pa.Table, nodes: Collection[int]) -> list[bool]:
        """For each row of an answer that lacks some or all of these nodes' readings."""
        if not self._everywhere.isdisjoint(nodes):
            return [True] * len(answer)
        in_doubt = set().union(*(met.get(node, ()) for _, met in self._by_use for node in nodes))
        return [key in in_doubt for key in _keys_of(answer, [key.position for key in self._keys])]


def _is_traceable(prepared: Prepared) -> bool:
    """`#2` is one column in ORDER BY and another in the select list. A star may rename a key."""
    parts = list(walk(prepared.tree))
    kinds = {part.get(key) for part in parts for key in ("type", "ref_type")}
    is_renamed = any(part.keys() & {"replace_list", "rename_list"} or part.get("columns") for part in parts)
    return (
        kinds.isdisjoint(("LIMIT_MODIFIER", "POSITIONAL_REFERENCE", "ASOF", "NEAREST"))
        and not (is_renamed and any("distinct_on_targets" in part for part in parts))
        and not prepared.objection
        and is_steady(prepared.tree)
    )


def _trace(select: exp.Expr, scopes: Scopes) -> tuple[list[_Key], list[Use]]:
    scope = next((scope for scope in scopes if scope.select is select), None)
    if scope is None or not scope.is_plain:
        return [], []
    if len(scope.sources) == 1 and (inner := _inner_select(scope.sources[0].node)):
        keys, uses = _trace(inner, scopes)
        return list(_passed_on(scope, keys)), uses
    join = StationJoin(scope, scopes)
    keys = [
        _Key(position, _name_of(item), qualified(each))
        for position, item in _separating_items(scope)
        for each in conjuncts_in(scope, [item.unalias()])
        if each.references() and is_static(each, join.firm) and _has_one_spelling(item)
    ]
    return keys, list(join.uses())


def _separating_items(scope: Scope) -> Iterator[tuple[int, exp.Expr]]:
    """The items, with their positions, by which rows are never mixed. GROUP BY needs no check: DuckDB
    accepts an item with no aggregate only if all the rows of a group agree in it."""
    select = scope.select
    own = list(select.walk(prune=lambda node: node is not select and isinstance(node, exp.Query)))
    if any(isinstance(node, _MIXING) for node in own) or select.args.get("windows"):
        return
    partitions = [node.args.get("partition_by") or [] for node in own if isinstance(node, exp.Window)]
    if (distinct := select.args.get("distinct")) and (on := distinct.args.get("on")):
        partitions.append([key for key in on.expressions if fold_case(key.name) not in scope.aliases])
    for position, item in enumerate(select.expressions):
        if any(map(_may_expand, item.walk())):
            return  # later positions are not known
        if all(item.unalias() in partition for partition in partitions):
            yield position, item


def _may_expand(node: exp.Expr) -> bool:
    """Whether it may make its item stand for several columns, or for none."""
    if isinstance(node, exp.Star):
        return not isinstance(node.parent, exp.Count)
    return isinstance(node, exp.Columns | exp.Explode | exp.Unnest) or call_name(node) in ("unnest", "unlist")


def _name_of(item: exp.Expr) -> str:
    """Empty where DuckDB names it after its text."""
    return fold_case(item.alias_or_name) if isinstance(item, exp.Alias | exp.Column) else ""


def _has_one_spelling(item: exp.Expr) -> bool:
    return all(kind.is_type(*PLAIN_TYPES) for kind in item.find_all(exp.DataType))


def _passed_on(scope: Scope, inner: list[_Key]) -> Iterator[_Key]:
    """The keys of a subquery in FROM that the SELECT around it hands on."""
    if has_only(scope.select, "with_", "expressions", "from_", "where", "order") and _is_only_star(scope):
        yield from inner
    by_name = {key.name: key for key in inner if key.name}
    for position, item in _separating_items(scope):
        column = item.unalias()
        is_own = isinstance(column, exp.Column) and fold_case(column.table) in ("", scope.sources[0].alias)
        if is_own and (key := by_name.get(fold_case(column.name))):
            yield replace(key, position=position, name=_name_of(item))


def _is_only_star(scope: Scope) -> bool:
    return scope.select.expressions == [exp.Star()]


def _inner_select(table: exp.Expr) -> exp.Expr | None:
    """What a subquery in FROM stands for, or a name that WITH defines and nothing else mentions."""
    holder: exp.Expr | None = table if isinstance(table, exp.Subquery) else None
    if isinstance(table, exp.Table) and (select := table.parent_select):
        name = fold_case(table.name)
        if sum(fold_case(other.name) == name for other in table.root().find_all(exp.Table)) == 1:
            holder = next((common for common in select.ctes if fold_case(common.alias) == name), None)
    if not holder or not all(
        has_only(n, "this", "alias") and not n.alias_column_names for n in (table, holder)
    ):
        return None
    names = (
        [fold_case(name) for name in holder.this.named_selects] if isinstance(holder.this, exp.Select) else []
    )
    return holder.this if names and len(set(names)) == len(names) else None


def _keys_of(table: pa.Table, positions: Iterable[int]) -> list[tuple[object, ...]]:
    """Lists and NaN are compared as text, since Python can neither hash the one nor match the other."""
    columns = [
        [repr(value) if isinstance(value, dict | list) or value != value else value for value in values]
        for values in (table[position].to_pylist() for position in positions)
    ]
    return [tuple(column[row] for column in columns) for row in range(len(table))]
