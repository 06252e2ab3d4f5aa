"""Refuses a SELECT whose answer would depend on the order in which rows happen to be read.

LIMIT, DISTINCT ON, `first`, `list`, `row_number`, `lag` and their like need an ORDER BY that leaves no
tie between rows that differ. That cannot always be told from the text, so the doubt goes to the query
wherever its order names a node, but for what `pairings` can tell.
`arg_max` and `arg_min` are let through too. What ties remain are
broken the same way for the same readings, since the sandbox sorts its tables and uses one thread. Any
other reading may change DuckDB's plan, and so break them another way: see `steadiness`.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cache, cached_property

import pyarrow as pa

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.joined import Opaque, StaticTable
from meshjoin.query.sandbox.pairings import Joined, Pairing, star_table
from meshjoin.query.sandbox.tree import Node, Refusal, children, column_name, function_name, walk

_ORDERED_AGGREGATES = {
    *("first", "last", "any_value", "arbitrary", "mode"),
    *("list", "array_agg", "string_agg", "group_concat", "listagg"),
}
_NEVER_ORDERED = {"json_group_array", "json_group_object", "json_group_structure", "variant_group_array"}
_ORDERED_WINDOWS = {"row_number", "ntile", "lag", "lead", "first_value", "last_value", "nth_value", "fill"}
_COSMETIC = ("alias", "query_location", "query_location_length")


@dataclass(frozen=True)
class Columns:
    """Lower-case names. The `identifying` columns of `nodes`, such as node itself, have no value twice."""

    sensor_tables: Collection[str]
    static: Collection[str]
    identifying: Collection[str]
    measured: Mapping[str, Collection[str]] = field(
        default_factory=dict
    )  # by table, if joins are looked into
    tables: Mapping[str, pa.Table] = field(default_factory=dict)  # then also `nodes` and the lookup tables
    owners: Mapping[tuple[str, str], str] = field(default_factory=dict)  # by name and alias: see `Joined`
    has_join: bool = True  # anywhere in the query. With none, rows are always met in one order
    is_in_union: bool = False  # then no other is looked into: each might double the work


def check_ordering(query: Node, columns: Columns) -> None:
    """Raises Refusal."""
    only_counted = [node["subquery"]["node"] for node in walk(query) if node.get("subquery_type") == "EXISTS"]
    commons = (common for node in walk(query) for common in node.get("cte_map", {}).get("map", []))
    defined = {fold_case(common["key"]): common["value"] for common in commons}
    columns = replace(
        columns, has_join=any("ref_type" in part or "subquery_type" in part for part in walk(query))
    )
    for node in walk(query):
        if "cte_map" in node:
            block = Block(node, columns, defined)
            block.check_calls()
            if not any(node is other for other in only_counted):
                block.check_modifiers()


class Block:
    """One SELECT, or one set operation, without the queries inside it."""

    def __init__(self, query: Node, columns: Columns, defined: Mapping[str, Node] = {}) -> None:
        """`defined` is what WITH has named."""
        self._query, self._columns, self._defined = query, columns, defined
        self._pairing = Pairing.of(query, columns.measured, columns.identifying, self._looked_into)
        self.owner, self.fixes = "", cache(self._fixes)  # it may itself be `Joined`
        first = next(node for node in _branches(query) if node["type"] == "SELECT_NODE")
        self.outputs: list[Node] = first.get("select_list", [])
        self.groups = [self.resolved(key) for key in query.get("group_expressions", [])]
        if query.get("aggregate_handling") == "FORCE_AGGREGATES":  # GROUP BY ALL
            self.groups = [output for output in self.outputs if not _has_aggregate(output)]
        self._is_grouped = bool(self.groups) or any(map(_has_aggregate, self.outputs))
        tables = [node for node in own_parts(query) if node.get("type") == "BASE_TABLE"]
        self._reads_sensors = any(fold_case(node["table_name"]) in columns.sensor_tables for node in tables)

    def check_modifiers(self) -> None:
        modifiers = {modifier["type"]: modifier for modifier in self._query.get("modifiers", [])}
        order = [self.resolved(key) for key in keys_of(modifiers.get("ORDER_MODIFIER", {}).get("orders", []))]
        if any(key["class"] == "STAR" for key in order):  # ORDER BY ALL
            return
        if (limit := modifiers.get("LIMIT_MODIFIER")) and not self.settles(order, self.outputs):
            raise Refusal(limit, _ties("LIMIT", "ORDER BY"))
        on = modifiers.get("DISTINCT_MODIFIER", {}).get("distinct_on_targets", [])
        if on and not self.settles([*map(self.resolved, on), *order], self.outputs):
            raise Refusal(on[0], _ties("DISTINCT ON", "ORDER BY"))

    def check_calls(self) -> None:
        for call in own_parts(self._query):
            name = function_name(call)
            values = [argument["expression"] for argument in call.get("arguments", [])]
            if name in _NEVER_ORDERED:
                raise Refusal(call, f"{name} depends on the order of rows; use list(... ORDER BY ...)")
            if call.get("class") == "WINDOW":
                self._check_window(call, name, values)
            elif name in _ORDERED_AGGREGATES:
                keys = [*self.groups, *keys_of(call["order_bys"].get("orders", []))]
                if not self.settles(keys, values, before_grouping=True):
                    raise Refusal(call, _ties(name, f"an ORDER BY inside {name}(...)"))

    def _check_window(self, call: Node, name: str, values: list[Node]) -> None:
        if name in _ORDERED_WINDOWS or name in _ORDERED_AGGREGATES or counts_rows(call):
            keys = [
                *call.get("partitions", []),
                *keys_of(call.get("orders", []) + call.get("arg_orders", [])),
            ]
            beside = [output for output in self.outputs if all("start" not in part for part in walk(output))]
            if not self.settles([self.resolved(key) for key in keys], [*values, *beside] or [call]):
                raise Refusal(call, _ties(name, "an ORDER BY inside OVER (...)"))

    def settles(self, keys: list[Node], values: list[Node], before_grouping: bool = False) -> bool:
        """Whether rows that agree in all the keys must agree in all the values."""
        if not self._each_part_settles(keys, values):
            return False
        is_one_group = self._is_grouped and not before_grouping
        if is_one_group and len(self._query.get("group_sets", [])) <= 1:
            keys = [*keys, *(group for group in self.groups if any(_dates(key, group) for key in keys))]
        names = {column_name(key) for key in keys}
        has_node = not names.isdisjoint(self._columns.identifying)
        shapes = [_shape(key) for key in keys]
        loose = [
            column for value in (self.groups if is_one_group else values) for column in _loose(value, shapes)
        ]
        if any(self._pairing.leaves_open(keys, column) for column in loose):
            return all(_shape(value) in shapes for value in values)
        if has_node and ("ts" in names or not self._reads_sensors):
            return True

        def is_fixed(node: Node) -> bool:
            if _shape(node) in shapes:
                return True
            if name := column_name(node):
                return has_node and name in self._columns.static
            is_opaque = node.get("class") in ("STAR", "SUBQUERY", "WINDOW", "POSITIONAL_REFERENCE")
            return not is_opaque and not _has_aggregate(node) and all(map(is_fixed, children(node)))

        return (is_one_group and all(map(is_fixed, self.groups))) or all(map(is_fixed, values))

    def _each_part_settles(self, keys: list[Node], values: list[Node]) -> bool:
        """Rows that tie within one part of a UNION tie in the whole. Between parts, it has the doubt."""
        return all(
            part._fixes_items(self._items_of(part, keys), self._items_of(part, values))
            for part in self._parts
            if part._is_plain
        )

    @cached_property
    def _parts(self) -> list["Block"]:
        """Of a UNION by position."""
        selects = _united(self._query) if self._query["type"] != "SELECT_NODE" else ()
        return [Block(each, replace(self._columns, is_in_union=True), self._defined) for each in selects]

    def _items_of(self, part: "Block", items: list[Node]) -> list[Node]:
        """Those in the same places. Beside a star, only the first part's are known."""
        meant = [*items, *(each for item in items if column_name(item) for each in self._shown_as(item))]
        if part.outputs is self.outputs:
            return meant
        if any(each["class"] == "STAR" for each in (*self.outputs, *part.outputs)):
            return []
        shapes = list(map(_shape, meant))
        return [its for own, its in zip(self.outputs, part.outputs, strict=False) if _shape(own) in shapes]

    def may_have(self, name: str) -> bool:
        return bool(self._shown_as(_column(name)))

    def _fixes(self, known: frozenset[str], name: str) -> bool:
        keys = [each for key in sorted(known) for each in self._shown_as(_column(key))]
        values = self._shown_as(_column(name)) if name else self.outputs
        return self._each_part_settles(keys, values) if self._parts else self._fixes_items(keys, values)

    def _fixes_items(self, keys: list[Node], items: list[Node]) -> bool:
        modifiers = {modifier["type"]: modifier for modifier in self._query.get("modifiers", [])}
        if (
            not items
            or modifiers.get("LIMIT_MODIFIER", {}).get("limit", {}).get("literal", {}).get("text") == "1"
        ):
            return True
        ways = [items]
        if on := modifiers.get("DISTINCT_MODIFIER", {}).get("distinct_on_targets"):
            ways.append(list(map(self.resolved, on)))
        if numbering := _first_of_each(self._query.get("qualify", {})):
            ways.append(list(map(self.resolved, numbering.get("partitions", []))))
        return any(self.settles(keys, values) or self._are_of_fixed_rows(keys, values) for values in ways)

    def _are_of_fixed_rows(self, keys: list[Node], values: list[Node]) -> bool:
        is_plain = all(value["class"] in ("COLUMN_REF", "STAR") for value in values)
        return is_plain and all(self._pairing.fixes(keys, value) for value in values)

    def _looked_into(self, table: Node) -> Joined | None:
        """With no join, the doubt goes to the query wherever its rows cannot be followed to their table."""
        joined = self._joined(table)
        return joined if self._columns.has_join or (isinstance(joined, Block) and joined._is_plain) else None

    @property
    def _is_plain(self) -> bool:
        """It numbers no rows, by which an outer query could keep one of each node."""
        has_table = bool(self._pairing.measured or self._pairing.others or self._parts)
        return has_table and not any(part.get("class") == "WINDOW" for part in own_parts(self._query))

    def _joined(self, table: Node) -> Joined | None:
        """None for a sensor table."""
        name = fold_case(table.get("table_name", ""))
        common = self._defined.get(name, {})
        if renamed := table.get("column_name_alias") or common.get("aliases"):
            return Opaque(list(map(fold_case, renamed)))
        if inner := next((node for node in walk(table.get("subquery") or common) if "cte_map" in node), None):
            others = {key: value for key, value in self._defined.items() if key != name}
            is_opaque = self._columns.has_join or self._columns.is_in_union or inner.get("modifiers")
            if inner["type"] == "SELECT_NODE" or not is_opaque:
                return Block(inner, self._columns, others)
            first = next(node for node in _branches(inner) if node["type"] == "SELECT_NODE")
            return Opaque([_alias(each) or column_name(each) for each in first["select_list"]])
        if name in self._columns.tables:
            owner = self._columns.owners.get((name, fold_case(table.get("alias") or name)), "")
            return StaticTable(self._columns.tables[name], owner)
        return None if name else Opaque(())

    def _shown_as(self, column: Node) -> list[Node]:
        """The items of the select list that an outer query means by that column, or star."""
        name = column_name(column)
        named = [each for each in self.outputs if name in ("", _alias(each) or column_name(each))]
        stars = [each for each in self.outputs if each.get("class") == "STAR"]
        starred = [{**column, "column_names": [*star_table(each), name]} for each in stars]
        return [*named, *starred][:1] if name else named

    def resolved(self, key: Node) -> Node:
        """The item of the select list that a key names by its alias or number, or else the key."""
        for number, output in enumerate(self.outputs, start=1):
            is_alias = len(key.get("column_names", [])) == 1 and column_name(key) == _alias(output)
            if is_alias or key.get("literal", {}).get("text") == str(number):
                return output
        return key


def counts_rows(window: Node) -> bool:
    """Whether its frame may part rows that tie."""
    return "ROWS" in window["start"] + window["end"]


def _column(name: str) -> Node:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": [name]}


def _first_of_each(qualify: Node) -> Node | None:
    """The window of a `row_number() OVER (...) = 1`."""
    is_first = (
        qualify.get("type") == "COMPARE_EQUAL" and qualify["right"].get("literal", {}).get("text") == "1"
    )
    return qualify["left"] if is_first and function_name(qualify["left"]) == "row_number" else None


def _loose(value: Node, shapes: list[object]) -> Iterator[Node]:
    """The columns and stars in a value, outside any part that is itself a key."""
    if _shape(value) not in shapes and "cte_map" not in value:
        if value.get("class") in ("COLUMN_REF", "STAR"):
            yield value
        else:
            yield from (column for child in children(value) for column in _loose(child, shapes))


def _ties(what: str, order: str) -> str:
    return (
        f"the result of {what} depends on the order of rows; "
        f"give it {order} that leaves no ties, such as one that ends with node, or with node and ts, "
        "of each joined table, or else with every column that is shown"
    )


def _branches(query: Node) -> Iterator[Node]:
    yield query
    for branch in query.get("children", [query["left"]] if "left" in query else []):
        yield from _branches(branch)


def _united(query: Node) -> Iterator[Node]:
    """The SELECTs whose rows are all in its answer."""
    if query["type"] == "SELECT_NODE":
        yield query
    elif query.get("setop_type") == "UNION":
        for part in query.get("children") or [query["left"], query["right"]]:
            if part["type"] == "SELECT_NODE" or not part.get("modifiers"):
                yield from _united(part)


def _dates(key: Node, group: Node) -> bool:
    """Whether it is the first or last `ts` of a group that goes by that alone. No two of those share it."""
    times = [argument["expression"] for argument in key.get("arguments", [])]
    is_extreme = key["class"] == "FUNCTION" and function_name(key) in ("min", "max") and not key.get("filter")
    return (
        is_extreme and list(map(column_name, times)) == ["ts"] and not any(_loose(group, [_shape(times[0])]))
    )


def own_parts(node: Node) -> Iterator[Node]:
    for child in children(node):
        if "cte_map" not in child:
            yield child
            yield from own_parts(child)


def keys_of(orders: list[Node]) -> list[Node]:
    return [order["expression"] for order in orders]


def _alias(output: Node) -> str:
    return fold_case(output.get("alias", ""))


def _has_aggregate(node: Node) -> bool:
    calls = (part for part in [node, *own_parts(node)] if part.get("class") == "FUNCTION")
    return not all(map(is_row_wise, calls))


def _shape(value: object) -> object:
    """Equal for expressions that differ only in case, place and alias."""
    if isinstance(value, dict):
        if value.get("class") == "COLUMN_REF":
            return [fold_case(name) for name in value["column_names"]]
        return {key: _shape(part) for key, part in value.items() if key not in _COSMETIC}
    return [_shape(part) for part in value] if isinstance(value, list) else value
