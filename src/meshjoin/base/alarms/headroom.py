"""Whether a place has no row only because its readings are too high for its query.

A rating has a top, be it a table, a CASE or a formula, and a river above it gives no row. No spelling is
looked for. The query is answered again with the readings cut down, level by level. If the place matches on
the way down, and not further on, then it has risen past its flood and not come back from it. Unless low is
bad: then it matches all the way, or its value is worse at the lower levels. A river can fall below a rating
too, so a rule whose lowest value is the worst is also tried upward. See journal/decisions/headroom.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import dropwhile, product, takewhile

import numpy as np
from sqlglot import exp

from meshjoin.alarms.findings import Match, Place
from meshjoin.base.alarms.places import Watch, named
from meshjoin.deployment import Column, Table, value_range
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.answers.together import answer_versions
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.model import fold_case

LEVELS, FINE_LEVELS = 48, 200  # which find a flood that is a third as wide as its distance, or 7%
MOST_NUMBERS = 40  # of a query's own, beside each of which it is tried too
READINGS_AT_ONCE = 100_000  # of all levels, so that no report waits long for the SQL engine
DOWN, UP = 1, -1
BEYOND = 2**40  # any reading

Stations = Mapping[Place, Collection[int]]


class _Spoilt(Exception):
    """The query fails at some place's level, as a root of less than zero does. That must hide no other's."""


def floor_of(top: np.ndarray) -> np.ndarray:
    """The lowest level that is tried. It is not zero, which many queries take for a fault."""
    return np.where(top < 0, np.minimum(4 * top, -(2**15)), top.clip(max=1))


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
            is_read = np.isin(readings.indexes, [s for place in cut for s in stations[place]])
            own = Readings(*(each[is_read] for each in readings))
            try:
                yield from _Cut(watch, end_ms, cut, own, at, table.columns[at], way).passed()
            except _Spoilt:
                groups += ({place: each} for place, each in cut.items())


def _not_dry(watch: Watch, stations: Stations, readings: Readings) -> Stations:
    """The places at which some lower readings could pass the query's filters. The others need no answers."""
    count, width = len(watch.entry.deployment.stations), readings.values.shape[1]
    least, most = np.full((count, width), BEYOND), np.full((count, width), -BEYOND)
    np.minimum.at(least, readings.indexes, readings.values)
    np.maximum.at(most, readings.indexes, readings.values)
    read, is_wet = np.unique(readings.indexes), np.zeros(count, bool)
    boxes = Boxes(floor_of(least[read]), most[read])
    for join in watch.entry.joins:
        passes = [read[join.each_may_pass(side, boxes, read)] for side in range(len(join.block.tables))]
        is_wet[join.left[pairs := np.isin(join.left, passes[0]) & np.isin(join.right, passes[-1])]] = True
        is_wet[join.right[pairs]] = True
    return {place: own for place, own in stations.items() if is_wet[[*own]].any()}


def _apart(watch: Watch, stations: Stations, table: Table) -> list[dict[Place, list[int]]]:
    """Each place's stations to cut, which its rivals for a rank are not. Those of one group can be cut at
    once, since they share all of that table's stations or none."""
    deployment, alike = watch.entry.deployment, defaultdict[tuple, dict[Place, list[int]]](dict)
    for place, every in stations.items():
        own, nodes = [s for s in every if deployment.stations[s].kind == table.name], watch.watchers.at(place)
        if cut := [s for s in own if not nodes or deployment.stations[s].node in nodes]:
            alike[frozenset(own), frozenset(cut)][place] = cut
    groups = list[tuple[dict[Place, list[int]], set[int]]]()
    for (shared, _), places in alike.items():
        if not (group := next((each for each in groups if each[1].isdisjoint(shared)), None)):
            groups.append(group := ({}, set()))
        group[0].update(places)
        group[1].update(shared)
    return [places for places, _ in groups]


class _Cut:
    """One column of some places' readings. A place's stations are all cut to one level, so that no difference
    between them grows. On the way up, all levels are negated."""

    def __init__(
        self, watch: Watch, end_ms: int, cut: Mapping[Place, list[int]], readings: Readings, at: int,
        column: Column, way: int,
    ) -> None:  # fmt: skip
        self._watch, self._end_ms, self._cut, self._readings = watch, end_ms, cut, readings
        self._at, self._column, self._way = at, column, way
        self._highest = np.full(len(watch.entry.deployment.stations), -BEYOND)
        numbers = np.full_like(self._highest, -1)
        for number, own in enumerate(cut.values()):
            numbers[own] = number
        self._is_cut = (numbers[readings.indexes] >= 0) & (readings.values[:, at] != column.null)
        index, self._values = readings.indexes[self._is_cut], way * readings.values[self._is_cut, at]
        self._numbers = numbers[index]
        np.maximum.at(self._highest, index, self._values)

    def passed(self) -> Iterator[tuple[Place, str]]:
        tried, deployment = defaultdict[Place, dict[int, Match | None]](dict), self._watch.entry.deployment
        ladder = [*{each.tobytes(): each for each in self._ladder()}.values()]
        count = max(READINGS_AT_ONCE // max(len(self._readings.ts), 1), 1)
        for some in (ladder[first : first + count] for first in range(0, len(ladder), count)):
            found = self._matches([np.minimum(self._values, levels[self._numbers]) for levels in some])
            for at, matches in found.items():
                for place, level in zip(self._cut, some[at].tolist(), strict=True):
                    tried[place][level] = matches.get(place)
        side, other = ("above", "lower") if self._way == DOWN else ("below", "higher")
        for place, each in tried.items():
            if (level := _edge_passed(each, self._watch.rule.sign, self._way)) is not None:
                nodes = deployment.registry.nodes_at(
                    [s for s in self._cut[place] if self._highest[s] > level]
                )
                what = f"{self._column.name} at {named(nodes)}"
                yield place, f"{what} is {side} the query's reach: a {other} one would match"

    def _ladder(self) -> Iterator[np.ndarray]:
        """Levels for each place. They lie closest at both ends, and are finer if the query may have a top."""
        answerer, (least, most) = self._watch.entry.answerer, value_range(self._column)
        tops = np.array([self._highest[own].max() for own in self._cut.values()])
        floors = np.minimum(tops, floor_of(tops).clip(min=least) if self._way == DOWN else -most)
        if (floors < tops).any():
            extreme = np.full_like(self._values, most if self._way == DOWN else -least)
            is_open = self._cut.keys() <= self._matches([extreme]).get(0, {}).keys()
            shares = 1 / (1 + np.exp(np.linspace(7, -7, LEVELS if is_open else FINE_LEVELS)))
            yield from (floors + (share * (tops - floors)).astype(int) for share in (0, *shares, 1))
            yield from (np.clip(self._way * n, floors, tops) for n in _numbers_in(answerer, self._column))

    def _matches(self, versions: Sequence[np.ndarray]) -> dict[int, dict[Place, Match]]:
        """With each of these in place of the readings, unless the query then fails."""
        changed = [self._readings._replace(values=self._readings.values.copy()) for _ in versions]
        for readings, values in zip(changed, versions, strict=True):
            readings.values[self._is_cut, self._at] = self._way * values
        answers = answer_versions(self._watch.entry.answerer, changed, self._end_ms)
        if answers.failures and len(self._cut) > 1:
            raise _Spoilt
        answered = (at for at in range(len(versions)) if at not in answers.failures)
        return {at: self._watch.matches(answers.rows.filter(answers.window == at))[0] for at in answered}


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
