"""Whether a place has no row only because its readings are too high for its query.

A rating has a top, be it a table, a CASE or a formula, and a river above it gives no row. So a place is quiet
only once that is ruled out. For most queries `slopes` proves it. Any other is answered again with the
readings cut down to every level that the sensor can read. If the place matches on the way down, then it has
risen past its flood, unless the rule shows that low is bad. Such a rule is also tried upward. Where that is
too much work, the place is unknown. See journal/decisions/headroom.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import dropwhile, islice, takewhile

import numpy as np

from meshjoin.alarms.findings import Match, Place
from meshjoin.base.alarms.places import Watch, named, tangled
from meshjoin.base.alarms.trials import READINGS_AT_ONCE, Stations, answered, passing, range_of
from meshjoin.deployment import Table, value_range
from meshjoin.query.boxes import Readings
from meshjoin.query.marks import as_queried, queried_tables
from meshjoin.query.model import fold_case

MOST_READINGS = 5_000_000  # at all the levels of one search for one place, which take a few seconds
LEAST_STEPS = 1_000  # that it may take, however many readings it has
GLIMPSES = 1 / (1 + np.exp(np.linspace(10, -10, 400)))  # shares of a range, closest at its ends

Steps = Iterator[np.ndarray]
"""Values for one place's readings of one column, each further from its own."""
Tried = list[tuple[int, Match | None]]
"""For each step, its highest value and what the place then has."""


class _Spoilt(Exception):
    """The query fails at some place's level, as a root of less than zero does. That must hide no other's."""


def overtopped(
    watch: Watch, end_ms: int, stations: Stations, readings: Readings
) -> Iterator[tuple[Place, str]]:
    """Each place for which a top is not ruled out, with the reason. Raises QueryFailed."""
    wet = stations if watch.may_fall else passing(watch, stations, readings)
    over, capped = _over_ceilings(watch, readings), watch.columns_named(watch.capped.open)
    low = {place: own for place, own in wet.items() if over.isdisjoint(own)}
    for some, columns in (low, capped), ({p: wet[p] for p in wet if p not in low}, watch.searched):
        if len(columns) > 1:
            yield from ((place, tangled(columns)) for place in some)
        groups = _apart(watch, some, columns[0][0]) if len(columns) == 1 else []
        while groups:
            cut = groups.pop()
            try:
                yield from _Search(watch, end_ms, cut, stations, readings, *columns[0]).reasons().items()
            except _Spoilt:
                groups += ({place: each} for place, each in cut.items())


def _over_ceilings(watch: Watch, readings: Readings) -> set[int]:
    """The stations that have such a reading."""
    deployment, over = watch.entry.deployment, set[int]()
    indexes, _, values = as_queried(readings, deployment)[0]
    for name, ceiling, may_equal in watch.capped.ceilings:
        for table, at in watch.columns_named([name]):
            scaled = ceiling.scaleb(queried_tables(deployment)[table.name].columns[at].scale)
            is_over = values[:, at] >= (math.floor(scaled) + 1 if may_equal else math.ceil(scaled))
            over.update(s for s in indexes[is_over].tolist() if deployment.stations[s].kind == table.name)
    return over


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


class _Search:
    """In one column. A place's stations are cut to one level, so that no difference between them grows."""

    def __init__(
        self, watch: Watch, end_ms: int, cut: Mapping[Place, list[int]], stations: Stations,
        readings: Readings, table: Table, at: int,
    ) -> None:  # fmt: skip
        self._watch, self._end_ms, self._stations, self._readings = watch, end_ms, stations, readings
        self._column, self._at = (column := table.columns[at]), at
        self._is_side = fold_case(column.name) in watch.bearings.sides
        is_known = (readings.values[:, at] != column.null) | (not column.nullable)
        rows = {
            place: np.flatnonzero(np.isin(readings.indexes, own) & is_known) for place, own in cut.items()
        }
        self._rows = {place: own for place, own in rows.items() if len(own)}
        self._values = {place: readings.values[own, at] for place, own in self._rows.items()}
        self._sizes = {place: int(np.isin(readings.indexes, [*stations[place]]).sum()) for place in cut}
        self._unfinished = set[Place]()

    def reasons(self) -> dict[Place, str]:
        """Down to zero every level is tried. So is each below it, unless the flood is seen to lie above."""
        values, (least, most) = self._values, range_of(self._column)
        floors = self._floors(value_range(self._column)[0])
        stops = {p: max(floors[p], least, -1 if own.min() >= 0 else least) for p, own in values.items()}
        down = self._tried({p: self._each_step(p, own, stops[p]) for p, own in values.items()})
        under = {p: np.minimum(own, stops[p]) for p, own in values.items() if not _has_end(down[p])}
        under = {p: own for p, own in under.items() if _run_in(down[p]) or least < stops[p]}
        unseen = self._passing({p: own for p, own in under.items() if not _run_in(down[p])})
        up = self._tried({p: _raised(_glimpses(-values[p], -most)) for p in unseen}, are_partners_wet=True)
        up = self._tried({p: _spikes(values[p], most) for p in unseen if not _run_in(up[p])}, up, True)
        steps = {p: _glimpses(own, floors[p]) for p, own in under.items() if _run_in(down[p])}
        steps |= {
            p: (_glimpses if _run_in(up[p]) else _cuts)(under[p], max(floors[p], least)) for p in unseen
        }
        down = self._tried(steps, down)
        found = {p: self._beyond(p, "above", "lower") for p in values if self._has_left(down[p], 1)}
        if (
            name := fold_case(self._column.name)
        ) in self._watch.leanings.spread and self._watch.bearings.worse.get(name) == 1:
            shifted = self._tried({p: _shifts(own) for p, own in values.items() if not _run_in(down[p])})
            found |= {p: self._beyond(p, "above", "lower") for p in values if _run_in(shifted[p])}
        if self._watch.may_fall and not self._is_side:
            up = self._tried({
                p: _raised(_glimpses(-own, -most) if _run_in(down[p]) else self._each_step(p, -own, -most))
                for p, own in values.items()
            })  # fmt: skip
            found |= {p: self._beyond(p, "below", "higher") for p in values if self._has_left(up[p], -1)}
        why = (
            f"{self._column.name} has too many levels to rule out a top. Give it limits, or the rule `covers`"
        )
        return dict.fromkeys(self._unfinished, why) | found

    def _has_left(self, tried: Tried, way: int) -> bool:
        """Whether the readings may have left those matches by their bad end, upward for a `way` of 1. They
        have not if the value is worst at the far end, or if the query's one column has no far end."""
        watch, run, name = self._watch, _run_in(tried), fold_case(self._column.name)
        if not run or self._is_side:
            return bool(run)
        if not (_has_end(tried) or watch.bearings.sides or len(watch.bearings.worse) > 1):
            return False
        badness = [watch.rule.sign * each.value for each in run if each.value is not None]
        if len({*badness}) > 1:
            return not badness[0] < badness[-1] == max(badness) if way > 0 else badness[0] == max(badness)
        return watch.bearings.worse[name] == way

    def _beyond(self, place: Place, side: str, other: str) -> str:
        stations = {*self._readings.indexes[self._rows[place]].tolist()}
        nodes = named(self._watch.entry.deployment.registry.nodes_at(stations))
        return f"{self._column.name} at {nodes} is {side} the query's reach: a {other} one would match"

    def _each_step(self, place: Place, values: np.ndarray, floor: int) -> Steps:
        """One reading at a time if they are added up, or a total could step over its band. All by the
        same if they are tested for being equal, which a cut would make them."""
        name, leanings = fold_case(self._column.name), self._watch.leanings
        if name in leanings.equated:
            return (values - each for each in range(1, values.max() - floor + 1))
        is_cheap = (values - floor).clip(0).sum() * self._sizes[place] < MOST_READINGS // 5
        is_fine = name in leanings.summed or (name in leanings.averaged and is_cheap)
        return _cuts(values, floor, self._readings.ts[self._rows[place]].argsort() if is_fine else None)

    def _most_steps(self, place: Place) -> int:
        return max(MOST_READINGS // self._sizes[place], LEAST_STEPS)

    def _floors(self, least: int) -> dict[Place, int]:
        """Down to which the query has an answer. A formula may have none below its datum."""
        if (
            not self._values
            or self._answers({p: [np.minimum(own, least)] for p, own in self._values.items()})[0]
        ):
            return dict.fromkeys(self._values, least)
        [(place, values)] = self._values.items()
        fails, holds = least, int(values.max())
        while holds - fails > 1:
            has_answer = self._answers({place: [np.minimum(values, level := (fails + holds) // 2)]})[0]
            fails, holds = (fails, level) if has_answer else (level, holds)
        return {place: holds}

    def _passing(self, cut: Mapping[Place, np.ndarray]) -> Stations:
        readings = self._readings._replace(values=self._readings.values.copy())
        for place, values in cut.items():
            readings.values[self._rows[place], self._at] = values
        return passing(self._watch, {place: self._stations[place] for place in cut}, readings)

    def _tried(
        self, steps: Mapping[Place, Steps], before: Mapping[Place, Tried] = {}, are_partners_wet: bool = False
    ) -> dict[Place, Tried]:
        """Each as far as the end of its first matches."""
        tried, left = {place: [*before.get(place, ())] for place in self._values}, dict(steps)
        while left:
            size = min(sum(map(self._sizes.__getitem__, left)), len(self._readings.ts))
            some = {p: [*islice(each, max(READINGS_AT_ONCE // size, 1))] for p, each in left.items()}
            some = {place: own for place, own in some.items() if own}
            numbers, matches = self._answers(some, are_partners_wet) if some else ([], {})
            for place, own in some.items():
                tops = np.max(own, axis=1).tolist()
                tried[place] += ((tops[at], matches.get((*place, at))) for at in numbers if at < len(own))
            left = {p: left[p] for p, own in some.items() if not _has_end(tried[p][-len(own) - 1 :])}
            self._unfinished.update(p for p in left if len(tried[p]) > self._most_steps(p))
            left = {place: each for place, each in left.items() if place not in self._unfinished}
        return tried

    def _answers(
        self, steps: Mapping[Place, Sequence[np.ndarray]], are_partners_wet: bool = False
    ) -> tuple[list[int], dict[Place, Match]]:
        """The steps at which the query does not fail, and its matches by place and step."""
        watch, count = self._watch, max(map(len, steps.values()))
        read = np.flatnonzero(np.isin(self._readings.indexes, [s for p in steps for s in self._stations[p]]))
        readings = Readings(*(each[read] for each in self._readings))
        values = np.repeat(readings.values[None], count, axis=0)
        for table in watch.tables if are_partners_wet else ():
            is_own = [
                watch.entry.deployment.stations[s].kind == table.name for s in readings.indexes.tolist()
            ]
            for at, column in enumerate(table.columns):
                if fold_case(column.name) in watch.leanings.rising:
                    values[:, is_own, at] = range_of(column)[1]
        for place, own in steps.items():
            values[: len(own), read.searchsorted(self._rows[place]), self._at] = own
        matches, failures = answered(watch, readings, values, self._end_ms)
        if failures and len(self._rows) > 1:
            raise _Spoilt
        return [at for at in range(count) if at not in failures], matches


def _cuts(values: np.ndarray, floor: int, order: np.ndarray | None = None) -> Steps:
    """With an `order`, one reading at a time, but for the step below zero."""
    for level in range(values.max() - 1, floor - 1, -1):
        is_high = values > level
        for at in [is_high] if order is None or level == -1 else order[is_high[order]]:
            values = values.copy()
            values[at] = level
            yield values


def _glimpses(values: np.ndarray, floor: int) -> Steps:
    """Only some levels. They may show where a flood lies, and never that there is none."""
    levels = np.unique([floor, *(floor + GLIMPSES * (values.max() - floor)).astype(int)])
    return (np.minimum(values, level) for level in levels[::-1])


def _shifts(values: np.ndarray) -> Steps:
    """All lower by the same, as far as zero. That keeps a rise which a cut would flatten."""
    return (values - each for each in np.unique((GLIMPSES * max(values.min(), 0)).astype(int))[1:])


def _spikes(values: np.ndarray, most: int) -> Steps:
    """Glimpses of the last reading alone, as it rises. A difference may match only so."""
    return (np.append(values[:-1], each) for each in _raised(_glimpses(-values[-1:], -most)))


def _raised(steps: Steps) -> Steps:
    return (-each for each in steps)


def _onward(tried: Tried) -> Tried:
    return [*dropwhile(lambda each: not each[1], tried)]


def _run_in(tried: Tried) -> list[Match]:
    """The first matches, up to the next step that has none."""
    return [*filter(None, takewhile(bool, (match for _, match in _onward(tried))))]


def _has_end(tried: Tried) -> bool:
    return len(_run_in(tried)) < len(_onward(tried))
