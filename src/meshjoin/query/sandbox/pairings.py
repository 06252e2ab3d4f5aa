"""Under a join of sensor tables, a reading is in many rows. Its node and ts then fix only its own columns.

This finds the values that an order plainly leaves open. As in `ordering`, any doubt goes to the query.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.tree import Node, column_name, function_name, walk


@dataclass(frozen=True)
class Pairing:
    """The measured columns of each sensor table that one SELECT joins, by alias."""

    select: Node
    measured: Mapping[str, Collection[str]]
    identifying: Collection[str]

    @classmethod
    def of(
        cls, select: Node, tables: Mapping[str, Collection[str]], identifying: Collection[str]
    ) -> "Pairing":
        joined = _multiplying(select.get("from_table", {}))
        return cls(select, {alias: tables[name] for alias, name in joined if name in tables}, identifying)

    def leaves_open(self, keys: list[Node], column: Node) -> bool:
        """Whether rows that agree in all the keys may hold different readings of that column, or star."""
        name = column_name(column)
        for alias in self._owners(column) if len(self.measured) > 1 else ():
            named = {column_name(key) for key in keys if self._speaks_for(key, alias)}
            is_static = bool(name) and name != "ts" and name not in self.measured[alias]
            if named.isdisjoint(self.identifying) or not (is_static or "ts" in named):
                return True
        return False

    def _owners(self, column: Node) -> list[str]:
        name, table = column_name(column), _table_of(column)
        if table or not name:
            return [alias for alias in self.measured if table in ("", alias)]
        return [alias for alias, columns in self.measured.items() if name in columns]

    def _speaks_for(self, key: Node, alias: str) -> bool:
        """A bare name means the column that is shown under it. One also stands for its equal elsewhere."""
        name = column_name(key)
        table = _table_of(key) or self._shown.get(name, self._shown.get("", ""))
        is_equal = frozenset([(table, name), (alias, name)]) in self._equated
        return table in ("", alias) or name in self._shared or is_equal

    @cached_property
    def _shown(self) -> dict[str, str]:
        """The table of the first column that is shown under each name. A star has no name."""
        plain = (each for each in reversed(self.select.get("select_list", [])) if "alias" not in each)
        return {
            column_name(each): _table_of(each) for each in plain if each["class"] in ("COLUMN_REF", "STAR")
        }

    @cached_property
    def _shared(self) -> set[str]:
        return {
            fold_case(name)
            for part in walk(self.select["from_table"])
            for name in part.get("using_columns", [])
        }

    @cached_property
    def _equated(self) -> set[frozenset[tuple[str, str]]]:
        parts = walk({key: self.select.get(key) for key in ("from_table", "where_clause")})
        return {
            frozenset(
                (_table_of(each), column_name(each)) for each in map(_shifted, (part["left"], part["right"]))
            )
            for part in parts
            if part.get("type") == "COMPARE_EQUAL" and "left" in part
        }


def _shifted(side: Node) -> Node:
    """The column of which it is a sum with constants, as in `ts - 10000`, or else itself."""
    columns = [part for part in walk(side) if column_name(part)]
    is_sum = all(function_name(part) in ("", "+", "-") for part in walk(side))
    return columns[0] if is_sum and len(columns) == 1 else side


def star_table(star: Node) -> list[str]:
    """Empty for a bare star."""
    return [star["relation_name"]] if "relation_name" in star else []


def _table_of(column: Node) -> str:
    return fold_case(["", *column.get("column_names", [*star_table(column), "*"])][-2])


def _multiplying(table: Node) -> Iterator[tuple[str, str]]:
    """The alias and name of each table in FROM, but for those that give a row at most one partner."""
    if table.get("type") == "JOIN":
        yield from _multiplying(table["left"])
        if table["ref_type"] not in ("ASOF", "NEAREST") and table["join_type"] not in ("SEMI", "ANTI"):
            yield from _multiplying(table["right"])
    elif "table_name" in table and "column_name_alias" not in table:
        yield fold_case(table.get("alias") or table["table_name"]), fold_case(table["table_name"])
