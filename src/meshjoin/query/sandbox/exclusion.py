"""Whether the conditions of two parts of a UNION keep them from sharing a key.

Both must choose among the same rows, or the same groups, by something that the keys fix. That must be proved:
unlike the rest of the check, this gives a query no benefit of the doubt.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

from meshjoin.query.sandbox.conditions import Condition
from meshjoin.query.sandbox.layout import Layout
from meshjoin.query.sandbox.pairings import Pairing
from meshjoin.query.sandbox.tree import Node, alias_given, column_name, is_column, is_unnest, shape_of, walk


@dataclass(frozen=True, eq=False)
class Choice:
    """What one SELECT takes of its FROM."""

    layout: Layout
    groups: Sequence[Node]
    measured: Mapping[str, Collection[str]]
    inner: "Choice | None"  # if its FROM is just one SELECT
    lookups: Pairing | None  # if it is one sensor table with inner joins to lookup tables. It has no WHERE

    def excludes(self, other: "Choice", places: Sequence[tuple[int, int]]) -> bool:
        """Whether no row of each can agree in those pairs of places."""
        items, its = self._items, other._items
        if not (items and its) or self._from != other._from:
            return False
        named = [{alias_given(item): shape_of(item) for item in each} for each in (items, its)]
        unlike = {name for name in {*named[0], *named[1]} - {""} if named[0].get(name) != named[1].get(name)}
        while more := {alias_given(each) for each in (*items, *its) if _uses([each], unlike)} - {"", *unlike}:
            unlike |= more  # an alias of an alias
        unread = {name for name in unlike if not self.layout.reads(name)}
        pairs = [(items[one], its[at]) for one, at in places if one < len(items) and at < len(its)]
        keys = [key for key, same in pairs if shape_of(key) == shape_of(same) and not _uses([key], unread)]
        return any(
            not _uses(subject, unread) and self._fix_in_a_row(keys, subject)
            for subject in self.layout.where.conflicts_with(other.layout.where)
        ) or (
            self._grouping == other._grouping
            and not _uses(self.groups, unread)
            and self._fix_a_group(keys)
            and any(not _uses(subject, unlike) for subject in self._having.conflicts_with(other._having))
        )

    def _fix_a_group(self, keys: list[Node]) -> bool:
        shapes = list(map(shape_of, keys))
        return bool(self.groups) and all(
            shape_of(group) in shapes or self._fix_a_reading(keys, group) for group in self.groups
        )

    def _fix_in_a_row(self, keys: list[Node], subject: list[Node]) -> bool:
        parts = [part for each in subject for part in walk(each)]
        if any("cte_map" in part or part.get("class") == "STAR" for part in parts):
            return False
        keys = [key for key in keys if self.layout.reads(column_name(key))]
        if self.inner and self.inner._has_one_row_for({column_name(key) for key in keys}):
            return True
        of_readings = [key for key in keys if self.layout.origin_of(key).column in ("node", "ts")]
        return all(
            shape_of(column) in map(shape_of, keys)
            or self._fix_a_reading(keys, column)
            or (self.lookups and column_name(column) and self.lookups.fixes(of_readings, column))
            for column in filter(is_column, parts)
        )

    def _fix_a_reading(self, keys: list[Node], column: Node) -> bool:
        """Whether it is a sensor table's column, and they have that row's node, and its time if need be."""
        if not (own := self.layout.origin_of(column)).table:
            return False
        known = {each.column for each in map(self.layout.origin_of, keys) if each.use == own.use}
        is_static = own.column != "ts" and own.column not in self.measured[own.table]
        return "node" in known and (is_static or "ts" in known)

    def _has_one_row_for(self, names: Collection[str]) -> bool:
        shown = zip(self.layout.names or (), self._items, strict=False)
        is_distinct = len({*(self.layout.names or ())}) == len(self._items)
        return is_distinct and self._fix_a_group([item for name, item in shown if name in names])

    @cached_property
    def _items(self) -> list[Node]:
        """Empty if a row or a group may give several."""
        items = self.layout.items or []
        is_unnested = any(is_unnest(part) for item in items for part in walk(item))
        return [] if is_unnested or len(self.layout.query.get("group_sets", ())) > 1 else items

    @cached_property
    def _from(self) -> object:
        """Equal for two that read the same rows under the same names."""
        parts = {key: self.layout.query.get(key, {}) for key in ("from_table", "cte_map")}
        return shape_of(parts), [alias_given(part) for part in walk(parts)]

    @cached_property
    def _grouping(self) -> object:
        """A WHERE may use an alias, so one that does is like no other."""
        where = self.layout.query.get("where_clause", {})
        aliases = {name for name in map(alias_given, self._items) if name and not self.layout.reads(name)}
        return self if _uses([where], aliases) else shape_of([where, list(self.groups)])

    @cached_property
    def _having(self) -> Condition:
        return Condition(self.layout.query.get("having"))


def _uses(expressions: Sequence[Node], names: Collection[str]) -> bool:
    return any(column_name(part) in names for each in expressions for part in walk(each))
