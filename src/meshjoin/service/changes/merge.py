"""Merges a node's state, or its marks, that two histories have both changed. It is pure.

Each is a set of properties, such as a position, a battery or the end of one mark. Two changes contradict each
other only if they give one property different values, neither of which the other history has gone on from.
"""

import json
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import groupby
from typing import Any, NamedTuple

from meshjoin.base.catalog import fleet
from meshjoin.deployment import Lookup, Station
from meshjoin.query import marks
from meshjoin.query.marks import Mark
from meshjoin.service.changes.contents import CATALOG, NODE, RECORD, TABLE, Contents, rows_of, version_named

MARKS = TABLE + marks.PREFIX
Properties = Mapping[Hashable, Any]


class Merged(NamedTuple):
    contents: Contents
    """The thing as it should be, with the rows that it names. Empty if the store has it so already."""
    is_contradicted: bool
    """Some change of the journal's has been left out."""


def merged(
    thing: str, own: Contents, theirs: Contents, first: Sequence[Station], is_own_later: bool, now_ms: int
) -> Merged | None:
    """None for a thing that has no properties, or that only one of them has. `first` is the first fleet."""
    if thing not in own or thing not in theirs:
        return None
    if thing.startswith(NODE):
        return _node(thing, own, theirs, first, is_own_later)
    return _marks(thing, own, theirs, is_own_later, now_ms) if thing.startswith(MARKS) else None


def _node(
    thing: str, own: Contents, theirs: Contents, first: Sequence[Station], is_own_later: bool
) -> Merged:
    def states(side: Contents) -> list[Station]:
        versions = [*_versions(fleet.FLEET, side, own), Lookup.of_json(json.loads(side[thing][RECORD]))]
        stations = [*first, *(each for version in versions for each in fleet.contents_of(version)[0])]
        return [each for each in stations if f"{NODE}{each.node}" == thing]

    def properties(each: Station) -> Properties:
        named: Properties = {("static", name): value for name, value in each.static.items()}
        return {"point": (each.x, each.y), "battery": (each.fitted_ms, each.fitted_j), **named}

    ours, its = states(own), states(theirs)
    if ours[-1].kind != its[-1].kind or ours[-1].is_absent:  # a retirement is for good
        return Merged({}, ours[-1].kind != its[-1].kind)
    found, is_contradicted = _latest([*map(properties, ours)], [*map(properties, its)], is_own_later)
    (x, y), (fitted_ms, fitted_j) = found["point"], found["battery"]
    static = {name: found["static", name] for name in {**ours[-1].static, **its[-1].static}}
    station = replace(its[-1], x=x, y=y, static=static, fitted_ms=fitted_ms, fitted_j=fitted_j)
    record = json.dumps(fleet.as_lookup([station]).as_json()).encode()
    return Merged({} if station == ours[-1] else {thing: {RECORD: record}}, is_contradicted)


def _marks(thing: str, own: Contents, theirs: Contents, is_own_later: bool, now_ms: int) -> Merged:
    """The store's marks keep their numbers, and the journal's others follow them."""
    name = thing.removeprefix(TABLE)
    ours, its = (
        [_by_origin(marks.marks_in({name: version})) for version in _versions(name, side, own)]
        for side in (own, theirs)
    )

    def properties(version: Mapping[Hashable, Mark]) -> Properties:
        ends = {(key, "end"): each.end_ms for key, each in version.items()}
        return ends | {(key, "undone"): (each.undone_ms, each.undone_by) for key, each in version.items()}

    found, is_contradicted = _latest([*map(properties, ours)], [*map(properties, its)], is_own_later)
    kept = dict(ours[-1])
    for key, lost in sorted(its[-1].items(), key=lambda each: each[0] not in kept):
        mark = kept.get(key) or replace(lost, number=len(kept) + 1)
        undone_ms, undone_by = found[key, "undone"]
        mark = replace(mark, end_ms=found[key, "end"], undone_ms=undone_ms, undone_by=undone_by)
        rivals = [each for other, each in kept.items() if other != key and _overlap(each, mark)]
        if any(_effect(each) != _effect(mark) or not mark.is_bad for each in rivals):
            is_contradicted |= not all(_covers(each, mark) for each in rivals)
        elif key in kept or not any(_covers(each, mark) for each in rivals):  # or it has been repeated here
            kept[key] = mark
    if kept == ours[-1]:
        return Merged({}, is_contradicted)
    if [replace(each, as_of_ms=0) for each in kept.values()] == [
        replace(each, as_of_ms=0) for each in its[-1].values()
    ]:
        return Merged({thing: theirs[thing]}, is_contradicted)
    data = json.dumps(marks.as_lookup(replace(each, as_of_ms=now_ms) for each in kept.values()).as_json())
    rows = version_named(data)
    contents = {thing: {RECORD: json.dumps((name, rows)).encode()}, rows: {RECORD: data.encode()}}
    return Merged(contents, is_contradicted)


def _latest(
    ours: Sequence[Properties], theirs: Sequence[Properties], is_own_later: bool
) -> tuple[Properties, bool]:
    """From two histories, oldest first: each property's value, and whether one of theirs is contradicted."""
    found, is_contradicted = {**theirs[-1], **ours[-1]}, False
    for key in ours[-1].keys() & theirs[-1].keys():
        own, its = (
            [value for value, _ in groupby(each[key] for each in side if key in each)]
            for side in (ours, theirs)
        )
        we_have_had, they_have_had = _has_had(own, its), _has_had(its, own)
        if not (we_have_had if we_have_had != they_have_had else is_own_later):
            found[key] = its[-1]
        is_contradicted |= found[key] != its[-1] and not we_have_had
    return found, is_contradicted


def _has_had(values: list[Any], others: list[Any]) -> bool:
    """The last of the others, and as often, since to set a value back is a change too."""
    return values.count(others[-1]) >= others.count(others[-1])


def _versions(name: str, side: Contents, own: Contents) -> Iterator[Lookup]:
    """Of that table, oldest first, as far as either has their rows."""
    for _, each, _, rows in rows_of(side.get(CATALOG, {}), TABLE):
        if each == name and (parts := side.get(rows) or own.get(rows)):
            yield Lookup.of_json(json.loads(parts[RECORD]))


def _by_origin(of_a_node: Sequence[Mark]) -> dict[Hashable, Mark]:
    """By what no edit changes. A number will not do, since each history gives out its own."""
    found, counts = dict[Hashable, Mark](), Counter[Hashable]()
    for mark in of_a_node:
        counts[origin := (mark.made_ms, mark.start_ms, mark.note, _effect(mark))] += 1
        found[origin, counts[origin]] = mark
    return found


def _effect(mark: Mark) -> Hashable:
    return mark.column, mark.gain, mark.offset


def _overlap(one: Mark, other: Mark) -> bool:
    is_of_same_column = one.is_bad or other.is_bad or one.column == other.column
    return is_of_same_column and other.undone_ms is None and one.touches(other.start_ms, other.end_ms)


def _covers(one: Mark, other: Mark) -> bool:
    return _effect(one) == _effect(other) and one.start_ms <= other.start_ms and other.end_ms <= one.end_ms
