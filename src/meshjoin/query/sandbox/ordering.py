"""Refuses a SELECT whose answer would depend on the order in which rows happen to be read.

LIMIT, DISTINCT ON, `first`, `list`, `row_number`, `lag` and their like need an ORDER BY that leaves no
tie between rows that differ. That cannot always be told from the text, so the doubt goes to the query
wherever its order names a node, but for what `pairings` and `set_operations` can tell.
`arg_max` and `arg_min` are let through too. What ties remain are
broken the same way for the same readings, since the sandbox sorts its tables and uses one thread. Any
other reading may change DuckDB's plan, and so break them another way: see `ties` and `steadiness`.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cache, cached_property
from itertools import takewhile

import pyarrow as pa

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.exclusion import Choice
from meshjoin.query.sandbox.joined import Opaque, StaticTable
from meshjoin.query.sandbox.layout import UNNAMED, Layout, Schema, place_of
from meshjoin.query.sandbox.pairings import Joined, Pairing, shifted, star_table
from meshjoin.query.sandbox.set_operations import Part, Places, SetOperation
from meshjoin.query.sandbox.tree import (
    Node,
    Refusal,
    alias_given,
    children,
    column_name,
    column_of,
    function_name,
    is_column,
    is_unnest,
    joins_in,
    keeps_one_row,
    shape_of,
    walk,
)

_ORDERED_AGGREGATES = {
    *("first", "last", "any_value", "arbitrary", "mode"),
    *("list", "array_agg", "string_agg", "group_concat", "listagg"),
}
_NEVER_ORDERED = {"json_group_array", "json_group_object", "json_group_structure", "variant_group_array"}
_ORDERED_WINDOWS = {"row_number", "ntile", "lag", "lead", "first_value", "last_value", "nth_value", "fill"}
_ORDER_BY_ALL = {"class": "STAR", "type": "STAR", "columns": True}
_NO_KEY, _ANY_COLUMN = {"class": "CONSTANT"}, {"class": "POSITIONAL_REFERENCE"}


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
    met: dict[Layout, "Block | SetOperation"] = field(default_factory=dict)  # each is looked into once


def check_ordering(query: Node, columns: Columns, schema: Schema | None = None) -> None:
    """Raises Refusal. With a schema, it looks into joins, subqueries and set operations."""
    only_counted = [node["subquery"]["node"] for node in walk(query) if node.get("subquery_type") == "EXISTS"]
    commons = (common for node in walk(query) for common in node.get("cte_map", {}).get("map", []))
    defined = {fold_case(common["key"]): common["value"] for common in commons}
    has_join = any("ref_type" in part or "subquery_type" in part for part in walk(query))
    columns = replace(columns, has_join=has_join, met={})
    aliases = {part["alias"] for part in walk(query) if "alias" in part}
    whole = schema and Layout(query, replace(schema, spellings={*schema.spellings, *aliases}), defined, {})
    for node in walk(query):
        if "cte_map" in node:
            block = _rows_of(whole.of(node), columns) if whole else Block(node, columns)
            if isinstance(block, Block):
                block.check_calls()
            if not any(node is other for other in only_counted):
                _check_modifiers(node, block, is_strict=bool(whole))


def goes_by_order(query: Node) -> bool:
    """Whether it has anything that `check_ordering` would ask an order of."""
    return any(
        part.get("type") == "LIMIT_MODIFIER"
        or "distinct_on_targets" in part
        or function_name(part) in _ORDERED_AGGREGATES | _ORDERED_WINDOWS
        or (part.get("class") == "WINDOW" and counts_rows(part))
        for part in walk(query)
    )


def _rows_of(layout: Layout, columns: Columns) -> "Block | SetOperation":
    if layout not in columns.met:
        columns.met[layout] = (
            SetOperation(layout, lambda part: _rows_of(part, columns), columns.measured)
            if layout.parts
            else Block(layout.query, columns, layout)
        )
    return columns.met[layout]


def _check_modifiers(query: Node, rows: "Block | SetOperation", is_strict: bool) -> None:
    modifiers = {modifier["type"]: modifier for modifier in query.get("modifiers", [])}
    order = keys_of(modifiers.get("ORDER_MODIFIER", {}).get("orders", []))
    stars = (key for key in order if key["class"] == "STAR")
    if any(not is_strict or shape_of(star) == _ORDER_BY_ALL for star in stars):  # COLUMNS('mm') is a star too
        return
    if (limit := modifiers.get("LIMIT_MODIFIER")) and not rows.is_settled_by(order):
        raise Refusal(limit, _ties("LIMIT", "ORDER BY"))
    on = modifiers.get("DISTINCT_MODIFIER", {}).get("distinct_on_targets", [])
    if on and not rows.is_settled_by([*on, *order]):
        raise Refusal(on[0], _ties("DISTINCT ON", "ORDER BY"))


class Block:
    """One SELECT, without the queries inside it. With no layout, a set operation passes for its first."""

    def __init__(self, query: Node, columns: Columns, layout: Layout | None = None) -> None:
        self._query, self._columns, self._layout = query, columns, layout
        self._pairing = Pairing.of(query, columns.measured, columns.identifying, self._looked_into)
        self.owner, self.fixes = "", cache(self._fixes)  # it may itself be `Joined`
        first = next(node for node in _branches(query) if node["type"] == "SELECT_NODE")
        self.outputs: list[Node] = first.get("select_list", [])
        self.groups = [self._read(key, is_group=True) for key in query.get("group_expressions", [])]
        if query.get("aggregate_handling") == "FORCE_AGGREGATES":  # GROUP BY ALL
            self.groups = [item for item in self._items or self.outputs if not _has_aggregate(item)]
        self._is_grouped = bool(self.groups) or any(map(_has_aggregate, self.outputs))
        tables = [node for node in own_parts(query) if node.get("type") == "BASE_TABLE"]
        self._reads_sensors = any(fold_case(node["table_name"]) in columns.sensor_tables for node in tables)

    def is_settled_by(self, order: list[Node]) -> bool:
        keys = list(map(self.resolved, order))
        if not self._layout:
            return any(key["class"] == "STAR" for key in keys) or self.settles(keys, self.outputs)
        keys += [
            each for key in order if key["class"] == "STAR" for each in self._layout.written_out(key) or ()
        ]
        return self.settles(keys, self.outputs) or bool(self._items and self.settles(keys, self._items))

    @property
    def _items(self) -> list[Node]:
        return (self._layout and self._layout.items) or []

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
            if not self.settles([self._read(key) for key in keys], [*values, *beside] or [call]):
                raise Refusal(call, _ties(name, "an ORDER BY inside OVER (...)"))

    def settles(self, keys: list[Node], values: list[Node], before_grouping: bool = False) -> bool:
        """Whether rows that agree in all the keys must agree in all the values."""
        is_one_group = self._is_grouped and not before_grouping
        if is_one_group and len(self._query.get("group_sets", [])) <= 1:
            keys = [*keys, *(group for group in self.groups if any(_dates(key, group) for key in keys))]
        names = {column_name(key) for key in keys}
        has_node = not names.isdisjoint(self._columns.identifying)
        shapes = [shape_of(key) for key in keys]
        loose = [
            column for value in (self.groups if is_one_group else values) for column in _loose(value, shapes)
        ]
        is_split = not before_grouping and any(shape_of(each) not in shapes for each in self._splits(values))
        if is_split or any(self._pairing.leaves_open(keys, column) for column in loose):
            return all(shape_of(value) in shapes for value in values)
        if has_node and ("ts" in names or not self._reads_sensors):
            return True

        def is_fixed(node: Node) -> bool:
            if shape_of(node) in shapes:
                return True
            if name := column_name(node):
                return has_node and name in self._columns.static
            is_opaque = node.get("class") in ("STAR", "SUBQUERY", "WINDOW", "POSITIONAL_REFERENCE")
            return not is_opaque and not _has_aggregate(node) and all(map(is_fixed, children(node)))

        return (is_one_group and all(map(is_fixed, self.groups))) or all(map(is_fixed, values))

    def _splits(self, values: list[Node]) -> list[Node]:
        """What makes several rows of one reading or group. Only a look with a layout heeds it."""
        if not self._layout:
            return []
        unnested = [value for value in values if any(map(is_unnest, own_parts({"value": value})))]
        rolled_up = self.groups if len(self._query.get("group_sets", [])) > 1 else []
        return [*unnested, *rolled_up, *(() if self._is_grouped else self._unpivoted)]

    @property
    def _unpivoted(self) -> list[Node]:
        """The columns that tell apart the rows which an UNPIVOT has made of one."""
        pivots = (pivot for part in own_parts(self._query) for pivot in part.get("pivots", ()))
        return [column_of(name) for pivot in pivots for name in pivot.get("unpivot_names", ())]

    def may_have(self, name: str) -> bool:
        return bool(self._shown_as(column_of(name)))

    def _fixes(self, known: frozenset[str], name: str) -> bool:
        keys = [each for key in sorted(known) for each in self._shown_as(column_of(key))]
        return self._fixes_items(keys, self._shown_as(column_of(name)) if name else self.outputs)

    def fixes_places(self, keys: Places, values: Places) -> bool:
        items = self._items
        if any(place >= len(items) for place in values):
            return keeps_one_row(self._query)
        return self._fixes_items([items[at] for at in keys if at < len(items)], [items[at] for at in values])

    def excludes(self, other: Part, keys: list[tuple[int, int]]) -> bool:
        its = other._choice if isinstance(other, Block) else None
        return bool(self._choice and its and self._choice.excludes(its, keys))

    @cached_property
    def _choice(self) -> Choice | None:
        if not self._layout:
            return None
        source, columns = self._query.get("from_table", {}), self._columns
        inner = self._joined(source) if source.get("type") in ("BASE_TABLE", "SUBQUERY") else None
        others = self._pairing.others
        tables = {alias: StaticTable(t.table) for alias, t in others.items() if isinstance(t, StaticTable)}
        is_plain = all((j["join_type"], j["ref_type"]) == ("INNER", "REGULAR") for j in joins_in(source))
        lookups = None
        if is_plain and len(self._pairing.measured) == 1 and len(tables) == len(others):
            lookups = Pairing({**self._query, "where_clause": None}, self._pairing.measured, tables, {"node"})
        choice = inner._choice if isinstance(inner, Block) else None
        return Choice(self._layout, self.groups, columns.measured, choice, lookups)

    def _fixes_items(self, keys: list[Node], items: list[Node]) -> bool:
        modifiers = {modifier["type"]: modifier for modifier in self._query.get("modifiers", [])}
        if not items or keeps_one_row(self._query):
            return True
        ways = [items]
        if on := modifiers.get("DISTINCT_MODIFIER", {}).get("distinct_on_targets"):
            ways.append(list(map(self.resolved, on)))
        if numbering := _first_of_each(self._query.get("qualify", {})):
            ways.append(list(map(self._read, numbering.get("partitions", []))))
        return any(self.settles(keys, values) or self._are_of_fixed_rows(keys, values) for values in ways)

    def _are_of_fixed_rows(self, keys: list[Node], values: list[Node]) -> bool:
        is_plain = all(value["class"] in ("COLUMN_REF", "STAR") for value in values)
        return is_plain and all(self._pairing.fixes(keys, value) for value in values)

    def _looked_into(self, table: Node) -> Joined | None:
        """With no join, the doubt goes to the query wherever its rows cannot be followed to their table."""
        joined = self._joined(table)
        is_followed = joined._is_plain if isinstance(joined, Block) else isinstance(joined, SetOperation)
        return joined if self._columns.has_join or is_followed else None

    @property
    def _is_plain(self) -> bool:
        """It numbers no rows, by which an outer query could keep one of each node."""
        has_table = bool(self._pairing.measured or self._pairing.others or self._unpivoted)
        return has_table and not any(part.get("class") == "WINDOW" for part in own_parts(self._query))

    def _joined(self, table: Node) -> Joined | None:
        """None for a sensor table."""
        assert self._layout
        name = fold_case(table.get("table_name", ""))
        if renamed := table.get("column_name_alias") or self._layout.defined.get(name, {}).get("aliases"):
            return Opaque(list(map(fold_case, renamed)))
        if inner := self._layout.behind(table):
            return _rows_of(inner, self._columns)
        if name in self._columns.tables:
            owner = self._columns.owners.get((name, fold_case(table.get("alias") or name)), "")
            return StaticTable(self._columns.tables[name], owner)
        return None if name else Opaque(())

    def _shown_as(self, column: Node) -> list[Node]:
        """The items of the select list that an outer query means by that column, or star."""
        name = column_name(column)
        if name.startswith(UNNAMED) and self._layout:
            shown = zip(self._layout.names or (), self._layout.items or (), strict=True)
            return [item for own, item in shown if own == name]
        named = [each for each in self.outputs if name in ("", alias_given(each) or column_name(each))]
        stars = [each for each in self.outputs if each.get("class") == "STAR"]
        starred = [{**column, "column_names": [*star_table(each), name]} for each in stars]
        return [*named, *starred][:1] if name else named

    def resolved(self, key: Node) -> Node:
        """The item of the select list that a key names by its alias or number, or else the key."""
        if self._layout and (place := place_of(key)) is not None:
            items = self._layout.items or [*takewhile(lambda each: each["class"] != "STAR", self.outputs)]
            return items[place] if 0 <= place < len(items) else _NO_KEY
        for number, output in enumerate(self.outputs, start=1):
            is_alias = len(key.get("column_names", [])) == 1 and column_name(key) == alias_given(output)
            if is_alias or key.get("literal", {}).get("text") == str(number):
                return output
        name = column_name(key) if len(key.get("column_names", [])) == 1 else None
        starred = (item for item in self._items if alias_given(item) == name)  # as by REPLACE
        return next((item for item in starred if column_name(shifted(item)) != name), key)

    def _read(self, key: Node, is_group: bool = False) -> Node:
        """In GROUP BY and OVER, `#2` is a column of FROM, and those come before aliases."""
        if not self._layout:
            return self.resolved(key)
        is_read = self._layout.reads(column_name(key)) or key["class"] == "POSITIONAL_REFERENCE"
        meant = key if is_read or not (is_group or is_column(key)) else self.resolved(key)
        return _ANY_COLUMN if meant is _NO_KEY else meant


def counts_rows(window: Node) -> bool:
    """Whether its frame may part rows that tie."""
    return "ROWS" in window["start"] + window["end"]


def _first_of_each(qualify: Node) -> Node | None:
    """The window of a `row_number() OVER (...) = 1`."""
    is_first = (
        qualify.get("type") == "COMPARE_EQUAL" and qualify["right"].get("literal", {}).get("text") == "1"
    )
    return qualify["left"] if is_first and function_name(qualify["left"]) == "row_number" else None


def _loose(value: Node, shapes: list[object]) -> Iterator[Node]:
    """The columns and stars in a value, outside any part that is itself a key."""
    if shape_of(value) not in shapes and "cte_map" not in value:
        if is_column(value) or value.get("class") == "STAR":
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


def _dates(key: Node, group: Node) -> bool:
    """Whether it is the first or last `ts` of a group that goes by that alone. No two of those share it."""
    times = [argument["expression"] for argument in key.get("arguments", [])]
    is_extreme = key["class"] == "FUNCTION" and function_name(key) in ("min", "max") and not key.get("filter")
    return (
        is_extreme
        and list(map(column_name, times)) == ["ts"]
        and not any(_loose(group, [shape_of(times[0])]))
    )


def own_parts(node: Node) -> Iterator[Node]:
    for child in children(node):
        if "cte_map" not in child:
            yield child
            yield from own_parts(child)


def keys_of(orders: list[Node]) -> list[Node]:
    return [order["expression"] for order in orders]


def _has_aggregate(node: Node) -> bool:
    calls = (part for part in [node, *own_parts(node)] if part.get("class") == "FUNCTION")
    return not all(map(is_row_wise, calls))
