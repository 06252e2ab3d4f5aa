"""Under a join, a reading is in many rows. Its node and ts then fix only its own columns.

This finds the values that an order leaves open, among those of the other tables: sensor tables, lookup
tables and subqueries alike.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.tree import Node, alias_of, column_name, function_name, is_column, joins_in, walk


class Joined(Protocol):
    """Whatever is joined, other than a sensor table."""

    owner: str  # the alias of a sensor table, if this gives each of its stations at most one row

    def may_have(self, name: str) -> bool: ...

    def fixes(self, known: frozenset[str], name: str) -> bool:
        """Whether its rows that agree in the known columns agree in this one. A star has no name."""


@dataclass(frozen=True)
class Pairing:
    """The tables that one SELECT joins, by alias. Of a sensor table, its measured columns."""

    select: Node
    measured: Mapping[str, Collection[str]]
    others: Mapping[str, Joined]
    identifying: Collection[str]

    @classmethod
    def of(
        cls,
        select: Node,
        tables: Mapping[str, Collection[str]],
        identifying: Collection[str],
        other: Callable[[Node], Joined | None],
    ) -> "Pairing":
        measured, others = {}, {}
        for table in _multiplying(select["from_table"]) if tables and "from_table" in select else ():
            name, alias = fold_case(table.get("table_name", "")), alias_of(table)
            if joined := other(table):
                others[alias] = joined
            elif name in tables and "column_name_alias" not in table:
                measured[alias] = tables[name]
        return cls(select, measured, others, identifying)

    def leaves_open(self, keys: list[Node], column: Node) -> bool:
        """Whether rows that agree in all the keys may differ in that column, or star."""
        return (len(self.measured) > 1 or bool(self.others)) and self._differs(keys, column)

    def fixes(self, keys: list[Node], column: Node) -> bool:
        """The reverse, with no benefit of the doubt."""
        return bool(self._owners(column)) and not self._differs(keys, column)

    def _differs(self, keys: list[Node], column: Node) -> bool:
        aliases = [*self.measured, *self.others]
        known = {
            alias: {column_name(k) for k in keys if self._speaks_for(k, alias)} - {""} for alias in aliases
        }
        equal = [(alias, *each) for alias in aliases for each in self._equal_to(alias)]
        while found := [
            (alias, own)
            for alias, own, columns in equal
            if own not in known[alias] and all(self._is_fixed(known, *each) for each in columns)
        ]:
            for alias, own in found:
                known[alias].add(own)
        return not all(self._is_fixed(known, alias, column_name(column)) for alias in self._owners(column))

    def _is_fixed(self, known: Mapping[str, set[str]], alias: str, name: str) -> bool:
        if name in known[alias]:
            return True
        if joined := self.others.get(alias):
            is_its_stations = joined.owner in self.measured and self._is_fixed(known, joined.owner, "node")
            return is_its_stations or joined.fixes(frozenset(known[alias]), name)
        is_static = bool(name) and name != "ts" and name not in self.measured[alias]
        return not known[alias].isdisjoint(self.identifying) and (is_static or "ts" in known[alias])

    def _equal_to(self, alias: str) -> Iterator[tuple[str, list[tuple[str, str]]]]:
        """Its columns that a condition equates with something, each with the columns that make that up."""
        joins = [join for join in joins_in(self.select["from_table"]) if _binds(join, alias)]
        for name in {fold_case(name) for join in joins for name in join.get("using_columns", [])}:
            for other in (*self.measured, *self.others):
                if other != alias and self._may_have(alias, name) and self._may_have(other, name):
                    yield name, [(other, name)]
        for sides in _equations(
            [self.select.get("where_clause"), *(join.get("condition") for join in joins)]
        ):
            for own, equal in (sides, sides[::-1]):
                if column_name(own := shifted(own)) and alias in self._owners(own, with_static=True):
                    columns = [part for part in walk(equal) if is_column(part)]
                    owners = [(t, column_name(c)) for c in columns for t in self._owners(c, with_static=True)]
                    yield column_name(own), owners

    def _may_have(self, alias: str, name: str) -> bool:
        return alias in self.measured or self.others[alias].may_have(name)

    def _owners(self, column: Node, with_static: bool = False) -> list[str]:
        """A bare name that every sensor table has is left to the check of the whole order."""
        name, table = column_name(column), _table_of(column)
        if table or not name:
            return [alias for alias in (*self.measured, *self.others) if table in ("", alias)]
        owners = [alias for alias, columns in self.measured.items() if name in columns]
        if not owners and name not in self._shared:
            owners = [alias for alias, joined in self.others.items() if joined.may_have(name)]
        return owners or list(self.measured if with_static else ())

    def _speaks_for(self, key: Node, alias: str) -> bool:
        """A bare name means the column that is shown under it, or all that USING has made one."""
        name = column_name(key)
        table = _table_of(key) or self._shown.get(name, self._shown.get("", ""))
        return table in ("", alias) or (name in self._shared and not _table_of(key))

    @cached_property
    def _shown(self) -> dict[str, str]:
        """The table of the first column that is shown under each name. A star has no name."""
        plain = (each for each in reversed(self.select.get("select_list", [])) if "alias" not in each)
        return {
            column_name(each): _table_of(each) for each in plain if each["class"] in ("COLUMN_REF", "STAR")
        }

    @cached_property
    def _shared(self) -> set[str]:
        joins = list(joins_in(self.select["from_table"]))
        return {fold_case(name) for join in joins for name in join.get("using_columns", [])}


def _equations(conditions: list[Node | None]) -> Iterator[tuple[Node, Node]]:
    for part in (part for condition in filter(None, conditions) for part in _conjuncts(condition)):
        if part.get("type") in ("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM"):
            yield part["left"], part["right"]


def _binds(join: Node, alias: str) -> bool:
    """Whether its condition holds wherever that table has a row. An outer join keeps some that fail it."""
    kept = {"LEFT": ["left"], "RIGHT": ["right"], "FULL": ["left", "right"], "OUTER": ["left", "right"]}
    sides = (join[side] for side in kept.get(join["join_type"], ()))
    return join["join_type"] != "ANTI" and all(
        alias_of(t) != alias for side in sides for t in _multiplying(side)
    )


def shifted(side: Node) -> Node:
    """The column of which it is a sum with constants, as in `ts - 10000`, or else itself."""
    columns = [part for part in walk(side) if is_column(part)]
    is_sum = all(function_name(part) in ("", "+", "-") for part in walk(side))
    return columns[0] if is_sum and len(columns) == 1 else side


def star_table(star: Node) -> list[str]:
    """Empty for a bare star."""
    return [star["relation_name"]] if "relation_name" in star else []


def _table_of(column: Node) -> str:
    return fold_case(["", *column.get("column_names", [*star_table(column), "*"])][-2])


def _conjuncts(condition: Node) -> Iterator[Node]:
    if condition.get("type") == "CONJUNCTION_AND":
        yield from (part for child in condition["children"] for part in _conjuncts(child))
    else:
        yield condition


def _multiplying(table: Node) -> Iterator[Node]:
    """Each table in FROM, but for those that give a row at most one partner."""
    if table.get("type") == "JOIN":
        yield from _multiplying(table["left"])
        if table["ref_type"] not in ("ASOF", "NEAREST") and table["join_type"] not in ("SEMI", "ANTI"):
            yield from _multiplying(table["right"])
    else:
        yield table
