"""docs/sql.md, "Ties": they go to the smallest row. This writes that rule into a query's text.

It shares nothing with the base's rewriting, and spares no effort: it sorts by every column, and finds out
what a query may say by trying whether DuckDB accepts it. It uses DuckDB's own parser, since sqlglot drops
parts of some calls.
"""

import json
import re
from bisect import bisect_left
from collections.abc import Callable, Collection, Iterator
from copy import deepcopy
from dataclasses import dataclass, field
from itertools import permutations, product
from typing import Any

import duckdb

Tree = dict[str, Any]

_EXTREME = re.compile(r"arg_?(min|max)\w*|(min|max)_by")
_IN_ORDER = re.compile(
    r"first|last|any_value|arbitrary|mode|list|listagg|(array|string)_agg|group_concat|lttb"
)
_COUNTING = re.compile(r"row_number|ntile|lag|lead|fill")
_RANKING = re.compile(r"(dense_|percent_)?rank(_dense)?|cume_dist")
_AGGREGATES = "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'"
_MOST_COLUMNS = 1 << 14


def with_ties_broken(
    db: duckdb.DuckDBPyConnection, sql: str, sensor_tables: Collection[str], binds: Callable[[str], bool]
) -> str:
    rule = _Rule(db, binds, {name.lower() for name in sensor_tables})
    rule.whole = rule.read(sql)
    before = deepcopy(rule.whole)
    rule.apply(rule.whole, frozenset())
    return rule.write(rule.whole) if rule.whole != before and rule.holds() else sql


@dataclass
class _Rule:
    db: duckdb.DuckDBPyConnection
    binds: Callable[[str], bool]
    sensor_tables: set[str]
    whole: Tree = field(default_factory=dict)

    def read(self, sql: str) -> Tree:
        [(text,)] = self.db.execute("SELECT json_serialize_sql(?)", [sql]).fetchall()
        return dict(json.loads(text)["statements"][0]["node"])

    def write(self, query: Tree) -> str:
        text = json.dumps({"error": False, "statements": [{"node": query}]})
        return str(self.db.execute("SELECT json_deserialize_sql(?)", [text]).fetchall()[0][0])

    def value(self, sql: str) -> Tree:
        return dict(self.read(f"SELECT {sql}")["select_list"][0])

    def text(self, value: Tree) -> str:
        return self.write(self.read("SELECT 1") | {"select_list": [value | {"alias": ""}]})[len("SELECT ") :]

    def holds(self, part: Tree | None = None, **changes: object) -> bool:
        """Whether the whole binds, with these changes to a part of it."""
        part = {} if part is None else part
        kept = dict(part)
        part.update(changes)
        is_bound = self.binds(self.write(self.whole))
        part.update(kept)
        return is_bound

    def apply(self, part: Tree, hidden: frozenset[str], select: Tree | None = None) -> None:
        """`hidden` are the names that WITH has taken, and `select` is what the part belongs to."""
        items = part.get("select_list") or (part["aggregates"] if part.get("aggregates", [])[1:] else [])
        as_written = deepcopy(items)
        select = part if "cte_map" in part or part.get("type") == "PIVOT" else select
        for common in part.get("cte_map", {}).get("map", []):
            self.apply(common["value"], hidden)
            hidden |= {common["key"].lower()}
        for inner in list(_parts_of({key: each for key, each in part.items() if key != "cte_map"})):
            self.apply(inner, hidden | {part.get("cte_name", "").lower()}, select)
        for side in ("left", "right") if part.get("type") == "JOIN" else ():
            part[side] = self._closed(part[side])
        if "cte_map" in part:
            self._limit(part)
        elif part.get("ref_type") in ("ASOF", "NEAREST"):
            self._join(part)
        elif select and part.get("class") == "WINDOW":
            self._window(part, select)
        elif select and part.get("class") == "FUNCTION" and _takes_an_order(part) and self._arguments(part):
            table = select.get("from_table", {}).get("table_name", "").lower()
            is_by_reading = table in self.sensor_tables - hidden and not part["distinct"]
            keys = [self.value("#1"), self.value("#2")] if is_by_reading else self._arguments(part)
            part["order_bys"]["orders"] += _upwards(keys)
            self._ranking(part, part["order_bys"]["orders"])
        for item, old in zip(items, as_written, strict=True):
            if item != old and not item["alias"] and "COLUMNS(" not in (name := self.text(old)):
                item["alias"] = name

    def _closed(self, table: Tree) -> Tree:
        """Or the next join may misread it: see journal/bugs/answers/subquery-in-an-outer-join.md."""
        is_outer = table.get("join_type", "INNER") != "INNER" or table.get("ref_type") == "ASOF"
        if not (is_outer and any(each.get("subquery") for each in _all(table.get("condition") or {}))):
            return table
        nothing = f'(SELECT 1 WHERE false) "nothing {id(table)}"'
        return dict(self.read(f"FROM t ANTI JOIN {nothing} ON true")["from_table"], left=table)

    def _limit(self, query: Tree) -> None:
        own = {each["type"].removesuffix("_MODIFIER"): each for each in query["modifiers"]}
        distinct, order = own.get("DISTINCT"), own.get("ORDER", {"type": "ORDER_MODIFIER", "orders": []})
        if "LIMIT" not in own and not (distinct and distinct["distinct_on_targets"]):
            return
        if "ORDER" not in own:
            query["modifiers"].insert(1 if distinct else 0, order)
        if [self.text(each["expression"]) for each in order["orders"]] == ["COLUMNS(*)"]:
            return  # ORDER BY ALL
        places = self._columns("", lambda place: self.holds(order, orders=_upwards([place])))
        order["orders"] += _upwards(places or [self.value("1")])
        if distinct and not distinct["distinct_on_targets"]:
            distinct["distinct_on_targets"] = places

    def _columns(self, sign: str, accepts: Callable[[Tree], bool]) -> list[Tree]:
        """All the numbered columns that are accepted. None, in a part that DuckDB never looks at."""
        numbers = range(1, _MOST_COLUMNS + 1)
        count = bisect_left(numbers, True, key=lambda n: not accepts(self.value(f"{sign}{n}")))
        return [self.value(f"{sign}{n}") for n in numbers[: count % _MOST_COLUMNS]]

    def _window(self, call: Tree, select: Tree) -> None:
        name, by_rows = call["function_name"].lower(), "ROWS" in call["start"] + call["end"]
        is_counting, is_chooser = _COUNTING.fullmatch(name), _takes_an_order(call) or name.endswith("_value")
        if (_RANKING.fullmatch(name) and not call["arg_orders"]) or not (
            by_rows or is_counting or is_chooser
        ):
            return
        if by_rows and not is_counting and call["exclude_clause"] in ("GROUP", "TIES"):
            return  # which is refused
        if name == "row_number" and not by_rows and not call["orders"]:  # DuckDB may ignore its own order
            call["orders"], call["arg_orders"] = call["arg_orders"], []
        written = call["orders"]
        total = written + _upwards(self._groups(select) or self._row(call))
        if by_rows or name == "fill" or (is_counting and not call["arg_orders"]):  # else it has a frame
            call["orders"] = total
        if name == "fill":
            call["arg_orders"] = call["arg_orders"] or written
        elif is_chooser or (call["arg_orders"] and is_counting):
            call["arg_orders"] += _upwards(self._arguments(call)) if call["distinct"] else total
            self._ranking(call, call["arg_orders"])

    def _row(self, call: Tree) -> list[Tree]:
        return self._columns("#", lambda place: self.holds(call, partitions=[place]))

    def _groups(self, select: Tree) -> list[Tree]:
        items = select["select_list"]
        if select["aggregate_handling"] == "FORCE_AGGREGATES":
            aggregates = {name for (name,) in self.db.execute(_AGGREGATES).fetchall()}
            select["group_expressions"] = keys = [
                self.value(str(number))
                for number, item in enumerate(items, start=1)
                if not any(each.get("function_name") in aggregates or "start" in each for each in _all(item))
                and any("column_names" in each for each in _all(item))
            ]
            select.update(aggregate_handling="STANDARD_HANDLING", group_sets=[[*range(len(keys))]])
        texts = map(self.text, select["group_expressions"])
        texts_meant = [self.text(items[int(text) - 1]) if text.isdigit() else text for text in texts]
        subtotals = [f"grouping({text})" for text in texts_meant if select["group_sets"][1:]]
        return [self.value(text) for text in texts_meant + subtotals]

    def _arguments(self, call: Tree) -> list[Tree]:
        """With the x of `x.first()`."""
        *path, _ = call["qualified_name"]["path"]
        is_chained = path and path[-1].lower() not in ("main", "system")
        receiver = [self.value("x") | {"column_names": path}] if is_chained else []
        return receiver + [each["expression"] for each in call["arguments"]]

    def _ranking(self, call: Tree, orders: list[Tree]) -> None:
        """`arg_max(value, key, n)` heeds no ORDER BY among equal keys, so the key must hold it."""
        name = call["function_name"].lower()
        if _EXTREME.fullmatch(name) and len(self._arguments(call)) == 3 and orders:
            key, is_max = self.text(call["arguments"][-2]["expression"]), "max" in name
            if name.endswith("nulls_last"):
                key = f"row(({key}) IS {'NOT NULL' if is_max else 'NULL'}, {key})"
            call["arguments"][-2]["expression"] = self._keyed(key, orders, is_max)
            orders.clear()

    def _keyed(self, key: str, orders: list[Tree], is_reversed: bool) -> Tree:
        """Compares as the key, and then in these orders."""
        keys = [
            f"create_sort_key({self.text(each['expression'])}, "
            f"'{('ASC', 'DESC')[(each['type'] == 'DESCENDING') ^ is_reversed]} NULLS "
            f"{('LAST', 'FIRST')[(each['null_order'] == 'NULLS FIRST') ^ is_reversed]}')"
            for each in orders
        ]
        return self.value(f"if(({key}) IS NULL, NULL, row({key}, row({', '.join(keys)})))")

    def _join(self, join: Tree) -> None:
        if names := join["using_columns"]:
            if join["join_type"] not in ("RIGHT", "FULL"):
                on = ", ".join(self.text(self.value("x") | {"column_names": [name]}) for name in names)
                table = self.read(f"FROM (SELECT DISTINCT ON ({on}) * ORDER BY ALL)")["from_table"]
                table["subquery"]["node"]["from_table"] = right = join["right"]
                join["right"] = table | {"alias": right["alias"] or right.get("table_name", "")}
            return
        if join["ref_type"] == "NEAREST":
            row = _upwards(self._columns("#", lambda place: self.holds(join, ranking_expression=place)))
            is_reversed = join["nearest_order_type"] == "DESCENDING"
            join["ranking_expression"] = self._keyed(self.text(join["ranking_expression"]), row, is_reversed)
            return
        places = self._columns("#", lambda place: self._may_test(join, place, join["right"]))
        left = self._columns(
            "#", lambda place: self._may_test(join, place, self.read("FROM range(1)")["from_table"])
        )
        row = places[len(left) - 1 :]
        for test in [each for each in _all(join["condition"]) if "THAN" in each.get("type", "")]:
            if self.holds(test, type="COMPARE_EQUAL"):
                continue  # the join can do without it
            if " COLLATE " in self.write(self.whole) and self._is_of_text(test):
                return  # the manual leaves that open
            for (probing, probed), plain in product(
                permutations(("left", "right")), ("normalized_interval", "")
            ):
                looks_back = ("GREATER" in test["type"]) == (probing == "left")
                common = f"if(true, {self.text(test['left'])}, {self.text(test['right'])})"
                way = "DESC NULLS FIRST" if looks_back else "ASC NULLS LAST"
                after = {
                    probing: f"{(-1, 1)[looks_back == ('EQUAL' in test['type'])]}, 'ASC NULLS LAST'",
                    probed: "0, 'ASC NULLS LAST'" + "".join(f", {self.text(each)}, '{way}'" for each in row),
                }
                sides = {
                    side: self.value(
                        f"if(({(own := self.text(test[side]))}) IS NULL, NULL, create_sort_key("
                        f"{plain}(cast_to_type({own}, {common})), 'ASC NULLS LAST', "
                        f"{rest}, '', 'ASC NULLS LAST'))"
                    )
                    for side, rest in after.items()
                }
                if self.holds(join, condition=test | sides):
                    return test.update(sides)

    def _is_of_text(self, test: Tree) -> bool:
        return self.holds(test, left=self.value(f"({self.text(test['left'])}) COLLATE NOCASE"))

    def _may_test(self, join: Tree, place: Tree, right: Tree) -> bool:
        """Whether a join of the same left table and this right one has that column. Its own rows are kept."""
        tried = self.read(f"FROM a SEMI JOIN (FROM a JOIN b ON {self.text(place)} IS NULL) ON true")[
            "from_table"
        ]
        tried["right"]["subquery"]["node"]["from_table"] |= {"left": join["left"], "right": right}
        return self.holds(join, **tried | {"left": dict(join)})


def _takes_an_order(call: Tree) -> bool:
    name = call["function_name"].lower()
    return bool(_EXTREME.fullmatch(name) or _IN_ORDER.fullmatch(name))


def _upwards(keys: list[Tree]) -> list[Tree]:
    """DuckDB refuses to sort by a constant, unless it could be a column's number."""
    kept = (key for key in keys if key["class"] != "CONSTANT" or key["literal"]["kind"] == "INTEGER")
    return [{"type": "ASCENDING", "null_order": "NULLS LAST", "expression": deepcopy(key)} for key in kept]


def _parts_of(tree: Tree | list[Any]) -> Iterator[Tree]:
    for each in tree.values() if isinstance(tree, dict) else tree:
        if isinstance(each, dict):
            yield each
        elif isinstance(each, list):
            yield from _parts_of(each)


def _all(value: Tree) -> Iterator[Tree]:
    """Its parts, but for those of any query within it."""
    yield value
    for part in _parts_of(value):
        yield from () if "cte_map" in part else _all(part)
