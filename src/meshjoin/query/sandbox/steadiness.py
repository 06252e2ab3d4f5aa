"""Whether an answer is known not to depend on the order in which DuckDB meets the rows.

That order follows from DuckDB's plan, which follows from the sizes of the tables. So where it matters, as
to a tie in `arg_max` or to the last digit of a sum of doubles, any reading may change any row. Unlike
`ordering`, which must not refuse a sensible query, this gives a query the benefit of no doubt.
"""

import re
from collections.abc import Collection, Iterator
from dataclasses import dataclass

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.ordering import Block, Columns, counts_rows, keys_of, own_parts
from meshjoin.query.sandbox.tree import Node, column_name, function_name, is_unnest, walk

_BLIND_TO_ORDER = {
    *("count", "count_star", "count_if", "countif", "min", "max", "bool_and", "bool_or"),
    *("median", "mad", "quantile", "quantile_cont", "quantile_disc"),
    *("rank", "dense_rank", "percent_rank", "cume_dist"),
}
_SUMS = {"sum", "avg", "mean"}
_CHOOSERS = {"arg_max", "arg_min", "argmax", "argmin", "max_by", "min_by"}
_EXACT = {"+", "-", "*", "abs", "round", "greatest", "least", "min", "max", "sum", "count", "count_star"}
_WHOLE_ROW = {"class": "STAR"}


def is_steady(query: Node, columns: Columns) -> bool:
    """The static and identifying `columns` are those of the query's table, if it reads only one."""
    parts = list(walk(query))
    if any(map(_picks_among_equals, parts)):
        return False
    defined = {
        fold_case(common["key"]) for part in parts for common in part.get("cte_map", {}).get("map", [])
    }
    stands_alone = not any("ref_type" in part or "subquery_type" in part for part in parts)
    sensor_tables, has_exact_columns = set(columns.sensor_tables) - defined, _has_exact_columns(query)
    for select in (part for part in parts if "cte_map" in part):
        sensors = set(_aliases(select.get("from_table", {}), sensor_tables))
        block = Block(select, columns if stands_alone and sensors else Columns((), (), ()))
        if not _Steadiness(select, block, sensors, has_exact_columns).holds():
            return False
    return True


@dataclass(frozen=True)
class _Steadiness:
    """Of one SELECT within a query. `sensors` are the aliases of its sensor tables."""

    select: Node
    block: Block
    sensors: Collection[str]
    has_exact_columns: bool

    def holds(self) -> bool:
        calls = (part for part in own_parts(self.select) if part.get("class") in ("FUNCTION", "WINDOW"))
        return self._has_steady_modifiers() and all(map(self._is_steady, calls))

    def _has_steady_modifiers(self) -> bool:
        modifiers = {modifier["type"]: modifier for modifier in self.select.get("modifiers", [])}
        order = keys_of(modifiers.pop("ORDER_MODIFIER", {}).get("orders", []))
        on = modifiers.pop("DISTINCT_MODIFIER", {}).get("distinct_on_targets", [])
        keys = [self.block.resolved(key) for key in [*on, *order]]
        is_plain = not any(map(_renames_or_multiplies, own_parts(self.select)))
        return not modifiers and (not on or (is_plain and self._settles(keys, self.block.outputs)))

    def _is_steady(self, call: Node) -> bool:
        name, values = function_name(call), [argument["expression"] for argument in call.get("arguments", [])]
        is_exact_sum = name in _SUMS and self._adds_exact_numbers(call)
        is_blind = is_exact_sum or name in _BLIND_TO_ORDER
        if call["class"] == "WINDOW":
            if is_blind and not counts_rows(call):
                return True
            keys = [*call.get("partitions", []), *keys_of(call.get("orders", []))]
            is_by_place = is_blind or call["type"] != "WINDOW_AGGREGATE"
            return is_by_place and "arg_orders" not in call and self._settles(keys, [_WHOLE_ROW])
        if is_blind or is_row_wise(call):
            return True
        order = values[1:2] if name in _CHOOSERS else keys_of(call["order_bys"].get("orders", []))
        return bool(order) and self._settles([*self.block.groups, *order], values, before_grouping=True)

    def _adds_exact_numbers(self, call: Node) -> bool:
        """A name may also be the alias of another item."""
        inexact: list[str] = []
        for item in self.block.outputs:
            if (
                "alias" in item
                and not _is_exact(item, inexact)
                and all(part is not call for part in walk(item))
            ):
                inexact.append(fold_case(item["alias"]))
        return self.has_exact_columns and all(_is_exact(each, inexact) for each in call.get("arguments", []))

    def _settles(self, keys: list[Node], values: list[Node], before_grouping: bool = False) -> bool:
        """Under any join, a table's node and ts fix its other columns."""
        named = set(map(_path, keys))
        fixed = {alias for alias in self.sensors if {(alias, "node"), (alias, "ts")} <= named}
        columns = (part for value in values for part in walk(value) if len(_path(part)) == 2)
        keys = keys + [column for column in columns if _path(column)[0] in fixed]
        has_one_grouping = len(self.select.get("group_sets", [])) <= 1
        return has_one_grouping and self.block.settles(keys, values, before_grouping)


def _aliases(table: Node, names: Collection[str]) -> Iterator[str]:
    """Of those tables that are joined in FROM just as they are."""
    if table.get("type") == "JOIN":
        yield from (*_aliases(table["left"], names), *_aliases(table["right"], names))
    elif fold_case(table.get("table_name", "")) in names and "column_name_alias" not in table:
        yield fold_case(table.get("alias") or table["table_name"])


def _path(node: Node) -> tuple[str, ...]:
    return tuple(map(fold_case, node.get("column_names", [])))


def _renames_or_multiplies(part: Node) -> bool:
    """Then a key called ts may be another column, or several rows may share it."""
    is_renaming = bool(part.keys() & {"replace_list", "rename_list"} or part.get("columns"))
    return is_renaming or is_unnest(part)


def _picks_among_equals(part: Node) -> bool:
    return part.get("ref_type") in ("ASOF", "NEAREST") or part.get("type") in (
        "COLLATE",
        "RECURSIVE_CTE_NODE",
        "POSITIONAL_REFERENCE",  # `#2` is one column in ORDER BY, and another in the select list
    )


def _has_exact_columns(query: Node) -> bool:
    """Tables hold no doubles, but FROM or a subquery may work some out."""
    inner = list(walk(query))[1:]
    makes_tables = any(part.get("type") in ("TABLE_FUNCTION", "EXPRESSION_LIST", "PIVOT") for part in inner)
    return not makes_tables and all(_is_exact(item) for part in inner for item in part.get("select_list", []))


def _is_exact(value: Node, inexact_names: Collection[str] = ()) -> bool:
    for part in walk(value):
        is_number = part.get("kind") in ("NUMERIC", "INTEGER")
        is_float = is_number and not re.fullmatch(r"-?[0-9.]{1,18}", part["text"])
        is_float |= len(_path(part)) == 1 and column_name(part) in inexact_names
        if is_float or part.get("class") == "CAST" or function_name(part) not in {"", *_EXACT}:
            return False
    return True
