"""Rewrites a SELECT so that ties go to the smallest row, as docs/sql.md says.

DuckDB gives a tie to the row that it meets first. That follows from its plan, so from the sizes of the
tables, and so from which readings the strategy has left at home. Here every order that decides anything is
made total instead. Rows that still tie are equal in all that can be seen of them, so nothing need be proved.
"""

from collections.abc import Iterator, Mapping
from copy import deepcopy
from itertools import permutations, product
from typing import NamedTuple

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.calls import is_row_wise
from meshjoin.query.sandbox.draft import Draft, become, expression, printed, query, replaced, table_of
from meshjoin.query.sandbox.spellings import collated_columns, has_collation
from meshjoin.query.sandbox.tree import (
    Node,
    Refusal,
    children,
    function_name,
    is_column,
    is_unnest,
    modifiers_of,
    own_parts,
    shape_of,
    walk,
    with_receiver,
)

_EXTREMES = {
    *(f"arg_{end}{nulls}" for end in ("min", "max") for nulls in ("", "_null", "_nulls_last")),
    *("argmin", "argmax", "min_by", "max_by"),
}
_SEQUENCES = {"first", "last", "list", "array_agg", "string_agg", "group_concat", "listagg", "lttb"}
_BY_PLACE = {"row_number", "ntile", "lag", "lead", "fill"}
_BY_FRAME = {"first_value", "last_value", "nth_value"}
ORDERED_CALLS = {*_EXTREMES, *_SEQUENCES, *_BY_PLACE, *_BY_FRAME, "any_value", "arbitrary", "mode"}
RANKS = {"rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist"}  # which give tied rows one value

_INEQUALITIES = {  # whether the left operand is the greater, and whether it may be equal
    "COMPARE_GREATERTHANOREQUALTO": (True, True),
    "COMPARE_GREATERTHAN": (True, False),
    "COMPARE_LESSTHANOREQUALTO": (False, True),
    "COMPARE_LESSTHAN": (False, False),
}
_FORMS = "normalized_interval", ""  # of its operands. To a sort key, a day is more than 30 hours
_COLLATED = "cannot break ties under a collation; use lower(...) or strip_accents(...)"

Scope = Mapping[str, Node]
"""The queries that WITH has named."""


class Stored(NamedTuple):
    """A table of the deployment. No two of its rows that differ agree in the first `deciding` columns."""

    width: int
    deciding: int
    has_readings: bool


def goes_by_order(tree: Node) -> bool:
    return any(
        part.get("type") == "LIMIT_MODIFIER"
        or "distinct_on_targets" in part
        or part.get("ref_type") in ("ASOF", "NEAREST")
        or function_name(part) in ORDERED_CALLS
        or (part.get("class") == "WINDOW" and _counts_rows(part))
        for part in walk(tree)
    )


class TieBreaker:
    """Where it cannot do its work, or the result would surprise, it goes on and leaves an `objection`."""

    def __init__(self, draft: Draft, stored: Mapping[str, Stored]) -> None:
        self.draft, self.stored = draft, stored
        self.objection: Refusal | None = None
        self._has_collated_column = any(collated_columns(draft.root))
        self._added = set[int]()  # the orders that nobody wrote

    def select(self) -> str:
        self._visit(self.draft.root, {})
        return printed(self.draft.root)

    def _visit(self, node: Node, scope: Scope) -> None:
        """From the inside out. DuckDB names a column after its text, so a changed one is given its name."""
        named = [*node.get("select_list", ()), *(a if len(a := node.get("aggregates", ())) > 1 else ())]
        unnamed = [(item, deepcopy(item)) for item in named if not item.get("alias") and not _expands(item)]
        for common in node.get("cte_map", {}).get("map", ()):
            self._visit(common["value"], scope)
            scope = {**scope, fold_case(common["key"]): _query_in(common["value"])}
        if "cte_name" in node:
            scope = {**scope, fold_case(node["cte_name"]): node}
        for child in list(children(node)):
            if child is not node.get("cte_map"):
                self._visit(child, scope)
        if node.get("ref_type") == "ASOF":
            self._asof(node, scope)
        elif node.get("ref_type") == "NEAREST":
            ranking, is_greatest = node["ranking_expression"], node["nearest_order_type"] == "DESCENDING"
            row = _ascending(self._row(node["right"], scope))  # its places count within the right table
            node["ranking_expression"] = _ranked(ranking, row, is_greatest)
        elif node.get("type") == "PIVOT":
            for call in [part for each in node.get("aggregates", ()) for part in walk(each)]:
                self._aggregate(call, [])
        elif "cte_map" in node:
            self._calls(node, scope)
            self._kept_rows(node, scope)
        for item, before in unnamed:
            if item != before:
                item["alias"] = printed(query("SELECT $1", before)).removeprefix("SELECT ")

    def _kept_rows(self, select: Node, scope: Scope) -> None:
        """LIMIT, OFFSET and DISTINCT ON go by the row that is shown."""
        modifiers = modifiers_of(select)
        distinct, order = modifiers.get("DISTINCT_MODIFIER", {}), modifiers.get("ORDER_MODIFIER")
        if "LIMIT_MODIFIER" not in modifiers and "distinct_on_targets" not in distinct:
            return
        if order and [_is_all(each["expression"]) for each in order["orders"]] == [True]:
            return
        items = select.get("select_list", [])
        width = len(items) if items and not any(map(_expands, items)) else self.draft.width_of(select)
        positions = query(f"SELECT {', '.join(map(str, range(1, max(width, 1) + 1)))}")["select_list"]
        if not order:
            self._check_inner_order(select, scope, modifiers.get("LIMIT_MODIFIER", distinct))
            select["modifiers"].insert(bool(distinct), order := {"type": "ORDER_MODIFIER", "orders": []})
            self._added.add(id(order))
        elif distinct:  # a plain one would take a key that is not shown from any of the equal rows
            distinct.setdefault("distinct_on_targets", positions)
        order["orders"] += _ascending(positions)

    def _calls(self, select: Node, scope: Scope) -> None:
        source = select.get("from_table", {})
        table = self._stored(source, scope)
        for call in [part for part in own_parts(select) if part.get("class") in ("FUNCTION", "WINDOW")]:
            own_order = (
                call.get("orders") or call.get("arg_orders") or call.get("order_bys", {}).get("orders")
            )
            is_by_rows = call["class"] == "WINDOW" and _counts_rows(call)
            if (function_name(call) in _SEQUENCES | _BY_PLACE | _BY_FRAME or is_by_rows) and not own_order:
                self._check_inner_order(select, scope, call)
            if call["class"] == "WINDOW":
                self._window(call, select, scope)
            elif function_name(call) in ORDERED_CALLS:
                self._aggregate(call, self._row(source, scope) if table and table.has_readings else [])

    def _aggregate(self, call: Node, reading: list[Node]) -> None:
        """It goes by the reading, if its rows are those of one sensor table, and else by its arguments.

        `mode() WITHIN GROUP` has none, and its one order is its value."""
        if function_name(call) in ORDERED_CALLS and _arguments(call):
            keys = _ascending(reading if reading and not call["distinct"] else _arguments(call))
            orders = [*call["order_bys"].get("orders", ()), *keys]
            call["order_bys"]["orders"] = [] if self._extreme(call, orders) else orders

    def _extreme(self, call: Node, orders: list[Node]) -> bool:
        """Puts the order into the key of an `arg_max` or its like, which then need not hold all its rows."""
        name, given = function_name(call), call.get("arguments", [])
        at = 1 - (len(with_receiver(call).get("arguments", ())) - len(given))
        if name not in _EXTREMES or at >= len(given) or not orders:
            return False
        key, is_greatest = given[at]["expression"], "max" in name
        if self._may_be_collated(key, *orders):
            if given[at + 1 :]:  # with a count, it heeds no ORDER BY
                self._object(call, f"{name} with a count {_COLLATED}")
            return False
        if name.endswith("nulls_last"):
            key = expression(f"row($1 IS {'NOT' * is_greatest} NULL, $1)", key)
        given[at]["expression"] = _ranked(key, orders, is_greatest)
        return True

    def _window(self, call: Node, select: Node, scope: Scope) -> None:
        """A frame by RANGE or GROUPS keeps its order, which says what it holds. The call gets its own.

        A rank, a `lag` and their like heed the frame only if they have an order of their own."""
        name, orders, own = function_name(call), call.get("orders", []), call.get("arg_orders", [])
        if name == "row_number" and not (orders or _counts_rows(call)):
            orders, own, call["arg_orders"] = own, [], []  # over a bare scan, DuckDB forgets the call's own
        has_no_frame = name == "fill" or (name in RANKS | _BY_PLACE and not own)
        if (has_no_frame and name in RANKS) or not (name in ORDERED_CALLS or _counts_rows(call)):
            return
        total = [*deepcopy(orders), *(row := _ascending(self._windowed_row(select, scope)))]
        is_tested = any(part is call for part in walk(select.get("qualify", {})))
        if name == "row_number" and is_tested and len(orders) == 1 and not self._may_be_collated(*orders):
            total = [_as_one_key(orders[0], row)]  # DuckDB then finds the first few without a sort
        if has_no_frame or _counts_rows(call):
            if not has_no_frame and call["exclude_clause"] in ("GROUP", "TIES"):
                return self._object(call, "a frame of ROWS has no ties to exclude; write EXCLUDE CURRENT ROW")
            call["orders"] = total
        if name == "fill":
            call["arg_orders"] = own or orders
        elif name in ORDERED_CALLS:
            inner = [*own, *(_ascending(_arguments(call)) if call["distinct"] else deepcopy(total))]
            if self._extreme(call, inner):
                call["arg_orders"] = []
            elif own or call["distinct"] or call.get("orders") is not total:
                call["arg_orders"] = inner

    def _windowed_row(self, select: Node, scope: Scope) -> list[Node]:
        """A window function goes by the group, or else by the row of FROM."""
        items = select["select_list"]
        if select["aggregate_handling"] == "FORCE_AGGREGATES":  # GROUP BY ALL lets no window name a group
            keys = [item for item in items if not _aggregates(item) and any(map(is_column, walk(item)))]
            positions = [expression(str(items.index(key) + 1)) for key in keys]
            select |= {"aggregate_handling": "STANDARD_HANDLING", "group_expressions": positions}
            select["group_sets"] = [list(range(len(keys)))] * bool(keys)
        groups = []
        for key in select.get("group_expressions", ()):
            position = int(key["literal"]["text"]) if key.get("literal", {}).get("kind") == "INTEGER" else 0
            if any(map(_expands, items[:position])):
                self._object(key, "beside a window function, GROUP BY must name the columns of a star")
                return []
            groups.append(items[position - 1] if position else key)
        if len(select.get("group_sets", ())) > 1:
            groups += [expression("grouping($1)", key) for key in groups]
        if groups or "having" in select or _aggregates(select):
            return groups
        return self._row(select["from_table"], scope)

    def _asof(self, join: Node, scope: Scope) -> None:
        """The inequality comes to compare the right table's row too. Only the binder knows which comparison
        that is, and which way round, so each is tried."""
        if names := join.get("using_columns"):
            if join["join_type"] in ("RIGHT", "FULL") or join["right"]["type"] == "JOIN":
                return self._object(join, "to break its ties, this ASOF join needs ON, not USING")
            keys = [{"class": "COLUMN_REF", "type": "COLUMN_REF", "column_names": [name]} for name in names]
            on = ", ".join(f"${n + 1}" for n in range(len(keys)))
            right = join["right"]
            smallest = query(f"SELECT DISTINCT ON ({on}) * ORDER BY ALL", *keys) | {"from_table": right}
            join["right"] = table_of(smallest) | {"alias": right.get("alias") or right.get("table_name", "")}
            return None
        before = sum(self._shape(table, scope).width for table in _tables(join["left"]))
        row = _ascending(self._row(join["right"], scope, before))
        tests = [part for part in _conjuncts(join["condition"]) if part["type"] in _INEQUALITIES]
        for test, form, (own, other) in product(tests, _FORMS, permutations(("left", "right"))):
            is_greater, may_equal = _INEQUALITIES[test["type"]]
            is_greatest = is_greater == (own == "left")
            beyond = _ascending([expression("1" if is_greatest == may_equal else "-1")])
            rest = _ascending([expression("0")]) + (_reversed(row) if is_greatest else row)
            total = test | {
                own: _as_bytes(test, own, form, beyond),
                other: _as_bytes(test, other, form, rest),
            }
            if self._may_join_on(join, test) and self._may_join_on(join, total):
                if self._may_be_collated(test) and not self._compares_amounts(join, test):
                    return self._object(test, f"an ASOF join on text {_COLLATED}")
                return become(test, total)
        return self._object(join, "to break its ties, an ASOF join needs a plain inequality")

    def _may_be_collated(self, *keys: Node) -> bool:
        """A sort key knows no collation. One is written in the key, or comes with a column that it reads."""
        return self._has_collated_column or any(map(has_collation, keys))

    def _compares_amounts(self, join: Node, test: Node) -> bool:
        """Numbers, dates or intervals, and so no text."""
        probes = (
            expression(f"if({name}($1) IS NULL, $1, $1)", test["left"])
            for name in ("isfinite", "normalized_interval")
        )
        return any(self._may_join_on(join, test | {"left": probe}) for probe in probes)

    def _may_join_on(self, join: Node, condition: Node) -> bool:
        with replaced(join, join | {"condition": condition}):
            return not self.draft.mistake()

    def _row(self, source: Node, scope: Scope, before: int = 0) -> list[Node]:
        """The columns, by their places, that decide which row of these tables is the smallest."""
        positions: list[int] = []
        for table in _tables(source):
            width, deciding, _ = self._shape(table, scope)
            positions += range(before + 1, before + deciding + 1)
            before += width
        return [
            {"class": "POSITIONAL_REFERENCE", "type": "POSITIONAL_REFERENCE", "index": n} for n in positions
        ]

    def _shape(self, table: Node, scope: Scope) -> Stored:
        return self._stored(table, scope) or Stored(width := self.draft.width_of(table), width, False)

    def _stored(self, table: Node, scope: Scope) -> Stored | None:
        name = fold_case(table.get("table_name", ""))
        return None if name in scope else self.stored.get(name)

    def _check_inner_order(self, select: Node, scope: Scope, at: Node) -> None:
        """Whoever sorts in FROM, and not here, expects that order and not the smallest row."""
        source = select.get("from_table", {})
        inner = modifiers_of(scope.get(fold_case(source.get("table_name", ""))) or _query_in(source))
        is_one_row = inner.get("LIMIT_MODIFIER", {}).get("limit", {}).get("literal", {}).get("text") == "1"
        if (order := inner.get("ORDER_MODIFIER")) and not is_one_row and id(order) not in self._added:
            self._object(at, "the order of an inner query does not carry over; give this its own ORDER BY")

    def _object(self, at: Node, problem: str) -> None:
        self.objection = self.objection or Refusal(at, problem)


def _ranked(key: Node, orders: list[Node], is_greatest: bool) -> Node:
    """Sorts like the key. Among equals, the first in these orders is the greatest, or else the least."""
    rest = _sort_key(_reversed(orders) if is_greatest else orders)
    return expression("CASE WHEN $1 IS NOT NULL THEN row($1, $2) END", key, rest)


def _as_bytes(test: Node, side: str, form: str, rest: list[Node]) -> Node:
    """Sorts like that operand, and then in these orders. An ASOF join may not compare rows."""
    operand = test[side]
    alike = expression(f"{form}(cast_to_type($1, coalesce($2, $3)))", operand, test["left"], test["right"])
    key = _sort_key([*_ascending([alike]), *rest, *_ascending([expression("''::BLOB")])])  # or it is a number
    return expression("CASE WHEN $1 IS NOT NULL THEN $2 END", operand, key)


def _sort_key(orders: list[Node]) -> Node:
    ways = [
        f"${number}, '{'DESC' if order['type'] == 'DESCENDING' else 'ASC'} "
        f"NULLS {'FIRST' if order['null_order'] == 'NULLS FIRST' else 'LAST'}'"
        for number, order in enumerate(orders, start=1)
    ]
    keys = (order["expression"] for order in orders)
    return expression(f"create_sort_key({', '.join(ways)})" if ways else "0", *keys)


def _reversed(orders: list[Node]) -> list[Node]:
    return [
        order
        | {"type": "ASCENDING" if order["type"] == "DESCENDING" else "DESCENDING"}
        | {"null_order": "NULLS LAST" if order["null_order"] == "NULLS FIRST" else "NULLS FIRST"}
        for order in orders
    ]


def _as_one_key(order: Node, rest: list[Node]) -> Node:
    is_descending = order["type"] == "DESCENDING"
    is_null_low = (order["null_order"] == "NULLS FIRST") != is_descending
    key = expression(f"row($1 IS {'NOT' * is_null_low} NULL, $1)", order["expression"])
    return order | {"expression": _ranked(key, rest, is_descending)}


def _ascending(keys: list[Node]) -> list[Node]:
    return [
        {"type": "ASCENDING", "null_order": "NULLS LAST", "expression": deepcopy(key) | {"alias": ""}}
        for key in keys
        if key.get("literal", {}).get("kind", "INTEGER") == "INTEGER"  # DuckDB sorts by no other constant
    ]


def _arguments(call: Node) -> list[Node]:
    return [argument["expression"] for argument in with_receiver(call).get("arguments", ())]


def _counts_rows(window: Node) -> bool:
    return "ROWS" in window["start"] + window["end"]


def _is_all(key: Node) -> bool:
    """Of ORDER BY ALL."""
    return shape_of(key) == {"class": "STAR", "type": "STAR", "columns": True}


def _expands(item: Node) -> bool:
    """Whether it may stand for several columns."""
    return any(part.get("class") == "STAR" or is_unnest(part) for part in [item, *own_parts(item)])


def _aggregates(node: Node) -> bool:
    return any(part.get("class") == "FUNCTION" and not is_row_wise(part) for part in [node, *own_parts(node)])


def _query_in(holder: Node) -> Node:
    """Of a subquery in FROM, or of a name that WITH defines."""
    inner: Node = holder.get("query_node") or holder.get("subquery", {}).get("node", {})
    return inner


def _tables(source: Node) -> Iterator[Node]:
    """Those whose columns can be seen, in their order."""
    if source["type"] == "JOIN":
        yield from _tables(source["left"])
        yield from () if source["join_type"] in ("SEMI", "ANTI") else _tables(source["right"])
    elif source["type"] != "EMPTY":
        yield source


def _conjuncts(condition: Node) -> list[Node]:
    if condition["type"] != "CONJUNCTION_AND":
        return [condition]
    return [part for child in condition["children"] for part in _conjuncts(child)]
