"""Whether a place has no row only because its readings are too high for its query.

A rating has a top, be it a table, a CASE or a formula, and a river above it gives no row. No spelling is
looked for. The query is answered again with the readings cut down, level by level. If the place matches on
the way down, and not further on, then it has risen past its flood and not come back from it. Unless low is
bad: then it matches all the way, or its value is worse at the lower levels.
See journal/decisions/headroom.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from itertools import dropwhile, takewhile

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
    wet = _not_dry(watch, stations, readings)
    for table in watch.tables:
        for at, column in enumerate(table.columns):
            groups = _apart(watch, wet, table) if fold_case(column.name) in watch.deciding else []
            while groups:
                cut = groups.pop()
                is_read = np.isin(readings.station, [s for place in cut for s in stations[place]])
                try:
                    yield from _cut_down(
                        watch, end_ms, cut, Readings(*(e[is_read] for e in readings)), at, column
                    )
                except _Spoilt:
                    groups += ({place: own} for place, own in cut.items())


def _not_dry(watch: Watch, stations: Stations, readings: Readings) -> Stations:
    """The places at which some lower readings could pass the query's filters. The others need no answers."""
    count, width = len(watch.entry.deployment.stations), readings.values.shape[1]
    least, most = np.full((count, width), 2**31), np.full((count, width), -(2**31))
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


def _cut_down(
    watch: Watch, end_ms: int, cut: Mapping[Place, list[int]], readings: Readings, at: int, column: Column
) -> Iterator[tuple[Place, str]]:
    """A place's stations are all cut to one level, so that no difference between them grows."""
    deployment, values = watch.entry.deployment, readings.values[:, at]
    highest, number = np.full(len(deployment.stations), column.null), np.full(len(deployment.stations), -1)
    np.maximum.at(highest, readings.station, values)
    for n, own in enumerate(cut.values()):
        number[own] = n
    tops = np.array([highest[own].max() for own in cut.values()])
    floors, of_reading = floor_of(tops).clip(min=column.null), number[readings.station]
    ladder = [floors + (share * (tops - floors)).astype(int) for share in SHARES]
    ladder += (np.clip(level, floors, tops) for level in _numbers_in(watch.entry.answerer, column))
    tried = defaultdict[Place, dict[int, Match | None]](dict)
    for levels in {each.tobytes(): each for each in ladder if (floors < tops).any()}.values():
        lower = readings.values.copy()
        lower[:, at] = np.where(of_reading < 0, values, np.minimum(values, levels[of_reading]))
        try:
            matches, _ = watch.matches(
                watch.entry.answerer.answer_window(readings._replace(values=lower), end_ms)
            )
        except QueryFailed as error:
            if error.is_overrun or len(cut) > 1:
                raise error if error.is_overrun else _Spoilt from None
            continue
        for place, level in zip(cut, levels.tolist(), strict=True):
            tried[place][level] = matches.get(place)
    for place, each in tried.items():
        if (level := _top_of_flood(each, watch.rule.sign)) is not None:
            nodes = named(deployment.registry.nodes_at([s for s in cut[place] if highest[s] > level]))
            yield place, f"{column.name} at {nodes} is above the query's reach: a lower one would match"


def _top_of_flood(tried: Mapping[int, Match | None], sign: int) -> int | None:
    """The highest level that matches, if the readings are above it, and it is not the matches' mild end."""
    downward = [*dropwhile(lambda level: not tried[level], sorted(tried, reverse=True))]
    run = [*takewhile(bool, map(tried.get, downward))]
    if len(run) == len(downward) or len(downward) == len(tried):
        return None
    badness = [sign * each.value for each in run if each and each.value is not None]
    return None if badness and badness[0] < badness[-1] == max(badness) else downward[0]


def _numbers_in(answerer: Answerer, column: Column) -> list[int]:
    """As readings, with those beside them. However narrow a flood is, it lies next to its written top."""
    trees = [each.tree for each in (answerer, *answerer.inputs.values())]
    written = (each for tree in trees for each in tree.find_all(exp.Literal) if each.is_number)
    numbers = [*dict.fromkeys(float(each.name) * 10**column.scale for each in written)][:MOST_NUMBERS]
    return [round(each) + step for each in numbers if abs(each) < column.limits[1] for step in (-1, 0, 1)]
