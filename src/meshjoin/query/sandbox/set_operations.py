"""Which columns of a UNION, an EXCEPT or an INTERSECT fix which others.

Each part that gives it rows must settle its own. Two parts of a UNION must also be told apart by a key or
by their conditions, or show the same reading for the same keys. The doubt does not go to the query: every
column can go in its order.
"""

import re
from collections.abc import Callable, Collection, Mapping
from decimal import Decimal
from functools import cache
from itertools import combinations, product
from typing import Protocol, cast

from meshjoin.query.sandbox.conditions import Value
from meshjoin.query.sandbox.layout import Kind, Layout, Origin, place_of
from meshjoin.query.sandbox.tree import Node, column_name, keeps_one_row, shape_of

Places = frozenset[int]


class Part(Protocol):
    def fixes_places(self, keys: Places, values: Places) -> bool:
        """Whether its rows that agree in the columns at some places agree in those at the others."""

    def excludes(self, other: "Part", keys: list[tuple[int, int]]) -> bool:
        """Whether their conditions let no row of each agree in those pairs of places."""


class SetOperation:
    """It may itself be `Joined`, or a `Part`."""

    owner = ""

    def __init__(
        self, layout: Layout, part_of: Callable[[Layout], Part], measured: Mapping[str, Collection[str]]
    ) -> None:
        self._layout, self._part_of, self._measured = layout, part_of, measured
        self._names = layout.names or []
        self._settles = cache(self._settles_afresh)

    def is_settled_by(self, order: list[Node]) -> bool:
        keys = frozenset(place for key in order if (place := self._place_of(key)) is not None)
        return bool(self._names) and self._settles(keys, frozenset(range(len(self._names))))

    def may_have(self, name: str) -> bool:
        return name in self._names or not self._names

    def fixes(self, known: frozenset[str], name: str) -> bool:
        keys = frozenset(self._names.index(key) for key in known if key in self._names)
        values = frozenset(place for place, each in enumerate(self._names) if name in ("", each))
        return bool(values) and self.fixes_places(keys, values)

    def fixes_places(self, keys: Places, values: Places) -> bool:
        return keeps_one_row(self._layout.query) or (bool(self._names) and self._settles(keys, values))

    def excludes(self, other: Part, keys: list[tuple[int, int]]) -> bool:
        return False

    def _place_of(self, key: Node) -> int | None:
        if (place := place_of(key)) is not None:
            return place
        if len(key.get("column_names", ())) == 1 and column_name(key) in self._names:
            return self._names.index(column_name(key))
        first = self._layout
        while first.parts:
            first = first.parts[0]
        shapes = list(map(shape_of, first.items or ()))
        return shapes.index(shape_of(key)) if shape_of(key) in shapes else None

    def _settles_afresh(self, keys: Places, values: Places) -> bool:
        layout, values = self._layout, values - keys
        if not values:
            return True
        within = (self._settles_within(part, keys, values) for part in layout.parts)
        match layout.query["setop_type"]:
            case "EXCEPT":
                return next(within)
            case "INTERSECT":
                return any(within)
        return all(within) and all(
            self._never_differ(*parts, keys, values) or self._exclude(*parts, keys)
            for parts in combinations(layout.parts, 2)
        )

    def _never_differ(self, first: Layout, second: Layout, keys: Places, values: Places) -> bool:
        return all(
            any(_are_apart(one[key], other[key]) for key in keys)
            or all(self._are_alike(one, other, keys, value) for value in values)
            for one, other in product(*map(self._layout.kinds_from, (first, second)))
        )

    def _exclude(self, first: Layout, second: Layout, keys: Places) -> bool:
        places = enumerate(zip(*map(self._layout.places_in, (first, second)), strict=True))
        pairs = [(one, other) for at, (one, other) in places if at in keys and None not in (one, other)]
        return self._part_of(first).excludes(self._part_of(second), cast(list[tuple[int, int]], pairs))

    def _settles_within(self, part: Layout, keys: Places, values: Places) -> bool:
        places = self._layout.places_in(part)
        its_keys, its_values = (
            frozenset(at for own, at in enumerate(places) if own in some and at is not None)
            for some in (keys, values)
        )
        return self._part_of(part).fixes_places(its_keys, its_values)

    def _are_alike(self, one: Kind, other: Kind, keys: Places, value: int) -> bool:
        """The same constant, or the same column of the same reading or station."""
        mine, its = one[value], other[value]
        if not mine.table:
            return mine == its and (mine.constant is not None or mine.is_null is True)
        shared = {
            one[key].column
            for key in keys
            if (one[key].use, other[key].use, one[key].column) == (mine.use, its.use, other[key].column)
        }
        is_static = mine.column != "ts" and mine.column not in self._measured[mine.table]
        is_same_column = (mine.table, mine.column) == (its.table, its.column)
        return is_same_column and "node" in shared and (is_static or "ts" in shared)


def _are_apart(one: Origin, other: Origin) -> bool:
    """No value is both's. A station is of one sensor table."""
    if one.constant is not None and type(one.constant) is type(other.constant):
        return one.constant != other.constant
    is_of_station = one.column == other.column and one.column in ("node", "kind")
    if (is_of_station and one.table != other.table) or {one.is_null, other.is_null} == {True, False}:
        return True
    mine, its = map(_values_of, (one, other))
    return mine is not None and its is not None and mine.isdisjoint(its) and _stay_distinct(mine, its)


def _values_of(origin: Origin) -> frozenset[Value] | None:
    if origin.is_null:
        return frozenset([None])
    return frozenset([origin.constant]) if isinstance(origin.constant, str | Decimal) else origin.cells


def _stay_distinct(*values: frozenset[Value]) -> bool:
    """Beside text, a UNION makes text of numbers."""
    both = [each for some in values for each in some]
    has_numbers = any(isinstance(each, Decimal) for each in both)
    return not (has_numbers and any(isinstance(each, str) and re.match(r"[-.\d]", each) for each in both))
