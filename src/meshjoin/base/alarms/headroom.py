"""Whether a place has no row only because its readings are too high for its query.

A rating has a top, be it a table, a CASE or a formula, and a river above it gives no row. No spelling is
looked for. The query is answered again with the readings cut down, level by level. If the place matches on
the way down, and not further on, then it has risen past its flood and not come back from it. Unless low is
bad: then it matches all the way, or its value is worse at the lower levels. A river can fall below a rating
too, so a rule whose lowest value is the worst is also tried upward. See journal/decisions/headroom.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from itertools import dropwhile, product, takewhile

import numpy as np
from sqlglot import exp

from meshjoin.alarms.findings import Match, Place
from meshjoin.base.alarms.places import Watch, named
from meshjoin.deployment import Column, Table
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.model import fold_case
from meshjoin.query.sandbox.process import QueryFailed

SHARES = np.r_[0, 1 / (1 + np.exp(np.linspace(7, -7, 48))), 1]
"""Of the way from the floor to the reading. They lie closest at both ends, and 7% apart in the middle."""
MOST_NUMBERS = 40  # of a query's own, beside each of which it is tried too
DOWN, UP = 1, -1
BEYOND = 2**40  # any reading

Stations = Mapping[Place, Collection[int]]


class _Spoilt(Exception):
    """The query fails at some place's level, as a root of less than zero does. That must hide no other's."""


def floor_of(top: np.ndarray) -> np.ndarray:
    """The lowest level that is tried. It is not zero, which many queries take for a fault."""
    return np.where(top < 0, 4 * top, top.clip(max=1))


def overtopped(
    watch: Watch, end_ms: int, stations: Stations, readings: Readings
) -> Iterator[tuple[Place, str]]:
    """Each such place, with the reason. Raises QueryFailed if the answers take too long."""
    ways = {DOWN: _not_dry(watch, stations, readings)} | ({UP: stations} if watch.rule.sign < 0 else {})
    columns = [(table, at) for table in watch.tables for at in range(len(table.columns))]
    for way, (table, at) in product(ways, columns):
        is_deciding = fold_case(table.columns[at].name) in watch.deciding
        groups = _apart(watch, ways[way], table) if is_deciding else []
        while groups:
            cut = groups.pop()
            is_read = np.isin(readings.station, [s for place in cut for s in stations[place]])
            own = Readings(*(each[is_read] for each in readings))
            try:
                yield from _cut(watch, end_ms, cut, own, at, table.columns[at], way)
            except _Spoilt:
                groups += ({place: each} for place, each in cut.items())


def _not_dry(watch: Watch, stations: Stations, readings: Readings) -> Stations:
    """The places at which some lower readings could pass the query's filters. The others need no answers."""
    count, width = len(watch.entry.deployment.stations), readings.values.shape[1]
    least, most = np.full((count, width), BEYOND), np.full((count, width), -BEYOND)
    np.minimum.at(least, readings.station, readings.values)
    np.maximum.at(most, readings.station, readings.values)
    read, is_wet = np.unique(readings.station), np.zeros(count, bool)
    boxes = Boxes(floor_of(least[read]), most[read])
    for join in watch.entry.joins:
        passes = [read[join.each_may_pass(side, boxes, read)] for side in range(len(join.block.tables))]
        is_wet[join.left[pairs := np.isin(join.left, passes[0]) & np.isin(join.right, passes[-1])]] = True
        is_wet[join.right[pairs]] = True
    return {place: own for place, own in stations.items() if is_wet[[*own]].any()}


def _apart(watch: Watch, stations: Stations, table: Table) -> list[dict[Place, list[int]]]:
    """Each place's stations to cut, which its rivals for a rank are not. Those of one group can be cut at
    once, since none matters to another's place."""
    deployment, groups = watch.entry.deployment, list[tuple[dict[Place, list[int]], set[int]]]()
    for place, every in stations.items():
        own = [s for s in every if deployment.stations[s].kind == table.name]
        nodes = watch.watchers.at(place)
        if cut := [s for s in own if not nodes or deployment.stations[s].node in nodes]:
            if not (group := next((each for each in groups if each[1].isdisjoint(own)), None)):
                groups.append(group := ({}, set()))
            group[0][place] = cut
            group[1].update(own)
    return [cut for cut, _ in groups]


def _cut(
    watch: Watch, end_ms: int, cut: Mapping[Place, list[int]], readings: Readings, at: int, column: Column,
    way: int,
) -> Iterator[tuple[Place, str]]:  # fmt: skip
    """A place's stations are all cut to one level, so that no difference between them grows. On the way up,
    all levels are negated."""
    answerer, count = watch.entry.answerer, len(watch.entry.deployment.stations)
    highest, number = np.full(count, -BEYOND), np.full(count, -1)
    for n, own in enumerate(cut.values()):
        number[own] = n
    is_cut = (number[readings.station] >= 0) & (readings.values[:, at] != column.null)
    station, values = readings.station[is_cut], way * readings.values[is_cut, at]
    np.maximum.at(highest, station, values)
    tops = np.array([highest[own].max() for own in cut.values()])
    floors = np.minimum(tops, floor_of(tops).clip(min=column.null + 1) if way == DOWN else -column.limits[1])
    ladder = [floors + (share * (tops - floors)).astype(int) for share in SHARES]
    ladder += (np.clip(way * level, floors, tops) for level in _numbers_in(answerer, column))
    tried = defaultdict[Place, dict[int, Match | None]](dict)
    for levels in {each.tobytes(): each for each in ladder if (floors < tops).any()}.values():
        changed = readings.values.copy()
        changed[is_cut, at] = way * np.minimum(values, levels[number[station]])
        try:
            matches, _ = watch.matches(answerer.answer_window(readings._replace(values=changed), end_ms))
        except QueryFailed as error:
            if error.is_overrun or len(cut) > 1:
                raise error if error.is_overrun else _Spoilt from None
            continue
        for place, level in zip(cut, levels.tolist(), strict=True):
            tried[place][level] = matches.get(place)
    side, other = ("above", "lower") if way == DOWN else ("below", "higher")
    for place, each in tried.items():
        if (level := _edge_passed(each, watch.rule.sign, way)) is not None:
            nodes = named(
                answerer.deployment.registry.nodes_at([s for s in cut[place] if highest[s] > level])
            )
            yield place, f"{column.name} at {nodes} is {side} the query's reach: a {other} one would match"


def _edge_passed(tried: Mapping[int, Match | None], sign: int, way: int) -> int | None:
    """The nearest level that matches, if the readings have left the matches by their bad end. That is the
    high one, unless the value is worst at the low."""
    onward = [*dropwhile(lambda level: not tried[level], sorted(tried, reverse=True))]
    run = [*takewhile(bool, map(tried.get, onward))]
    if len(run) == len(onward) or len(onward) == len(tried):
        return None
    badness = [sign * each.value for each in run[::way] if each and each.value is not None]
    is_low_bad = bool(badness) and badness[0] < badness[-1] == max(badness)
    return onward[0] if is_low_bad == (way == UP) else None


def _numbers_in(answerer: Answerer, column: Column) -> list[int]:
    """As readings, with those beside them. However narrow a flood is, it lies next to its written top."""
    trees = [each.tree for each in (answerer, *answerer.inputs.values())]
    written = (each for tree in trees for each in tree.find_all(exp.Literal) if each.is_number)
    numbers = [*dict.fromkeys(float(each.name) * 10**column.scale for each in written)][:MOST_NUMBERS]
    return [round(each) + step for each in numbers if abs(each) < column.limits[1] for step in (-1, 0, 1)]
