"""Whether a place has no row only because something hides its flood. The query is answered again to see.

| the readings are tried             | and the place is unknown if they then match                       |
|------------------------------------|-------------------------------------------------------------------|
| without its rivals for a rank      | always                                                            |
| under a column's top               | always                                                            |
| with a side column at other levels | unless the query still sees it: worse readings would match today  |
| under the tables that raised it    | likewise, so a higher threshold clears it and a blank one does not |

See journal/decisions/all-clear-by-trial.md.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import islice

import numpy as np
from sqlglot import exp

from meshjoin.alarms.findings import MOST_PLACES, Match, Place
from meshjoin.base.alarms.bearings import is_stated
from meshjoin.base.alarms.places import Watch, named
from meshjoin.base.alarms.samples import Life
from meshjoin.deployment import Column, value_range
from meshjoin.query.answers.reading import names_read
from meshjoin.query.answers.together import WINDOW, answer_versions
from meshjoin.query.boxes import Boxes, Readings
from meshjoin.query.model import fold_case

READINGS_AT_ONCE = 100_000  # so that no report waits long for the SQL engine
WORSE = 1_000, 30, 4, 1, 0.3, 0.1, 0.03  # shares of a reading by which it is made worse
GUARDED = 10  # a test of a second sensor that this reading passes only guards against its failure
BEYOND = 2**40  # any reading

Stations = Mapping[Place, Collection[int]]


def range_of(column: Column) -> tuple[int, int]:
    least, most = value_range(column)
    return least if column.least is None else column.least, most if column.most is None else column.most


def _highest(watch: Watch, column: Column) -> int:
    """To which a side column is raised. What a second sensor measures may truly fall, as soil dries."""
    tested = watch.columns_named([*watch.bearings.worse, *watch.bearings.sides])
    beside = (table for table, at in tested if table.columns[at] != column and column in table.columns)
    return range_of(column)[1] if any(beside) else min(GUARDED * 10**column.scale, range_of(column)[1])


def widened(watch: Watch, indexes: np.ndarray, boxes: Boxes, has_sides: bool = True) -> Boxes:
    """Those stations' boxes, with every level at which their readings may be tried."""
    kinds, bearings = np.array([watch.entry.deployment.stations[s].kind for s in indexes]), watch.bearings
    least, most, restored = *map(np.copy, boxes), bearings.restored if has_sides else set()
    for table, at in watch.columns_named(bearings.searched | bearings.lowered | restored):
        least[kinds == table.name, at] = value_range(table.columns[at])[0]
    for table, at in watch.columns_named(restored):
        most[kinds == table.name, at] = most[kinds == table.name, at].clip(_highest(watch, table.columns[at]))
    return Boxes(least, most)


def passing(watch: Watch, stations: Stations, readings: Readings) -> Stations:
    """The places at which these readings could pass the query's filters, at some such level."""
    count, width = len(watch.entry.deployment.stations), readings.values.shape[1]
    least, most = np.full((count, width), BEYOND), np.full((count, width), -BEYOND)
    np.minimum.at(least, readings.indexes, readings.values)
    np.maximum.at(most, readings.indexes, readings.values)
    read, is_wet = np.unique(readings.indexes), np.zeros(count, bool)
    boxes = widened(watch, read, Boxes(least[read], most[read]))
    for join in watch.entry.joins:
        passes = [read[join.each_may_pass(side, boxes, read)] for side in range(len(join.block.tables))]
        is_wet[join.left[pairs := np.isin(join.left, passes[0]) & np.isin(join.right, passes[-1])]] = True
        is_wet[join.right[pairs]] = True
    return {place: own for place, own in stations.items() if is_wet[[*own]].any()}


def answered(
    watch: Watch, readings: Readings, values: np.ndarray, end_ms: int, may_linger: bool = False
) -> tuple[dict[Place, Match], Mapping[int, Exception]]:
    """With each of these in place of the readings' values: the matches, by place and number, and the
    failures. One that is not back at `clear_at` counts if it `may_linger`."""
    answers, found = answer_versions(watch.entry.answerer, readings, values, end_ms), dict[Place, Match]()
    rows = answers.rows.append_column(WINDOW, [answers.window])
    for first in range(0, len(rows), MOST_PLACES):
        matches, lingering = watch.matches(rows[first : first + MOST_PLACES], WINDOW)
        found |= matches | {p: Match(watch.rule.severity, v) for p, v in lingering.items() if may_linger}
    return found, answers.failures


class Scene:
    """Some sources' readings in the window that ends then."""

    def __init__(self, watch: Watch, end_ms: int, readings: Readings) -> None:
        self.watch, self.end_ms, self.readings = watch, end_ms, readings
        self._kinds = np.array([each.kind for each in watch.entry.deployment.stations])

    def of(self, indexes: Iterable[int]) -> "Scene":
        is_kept = np.isin(self.readings.indexes, [*indexes])
        return Scene(self.watch, self.end_ms, Readings(*(each[is_kept] for each in self.readings)))

    def matches(
        self, versions: Iterable[np.ndarray], watch: Watch | None = None, must_answer: bool = False
    ) -> dict[Place, Match]:
        """In any of those versions of its values. If it must answer, one that fails raises QueryFailed."""
        found, left = dict[Place, Match](), iter(versions)
        while some := [*islice(left, max(READINGS_AT_ONCE // max(len(self.readings.ts), 1), 1))]:
            matches, failures = answered(
                watch or self.watch, self.readings, np.array(some), self.end_ms, True
            )
            for failure in failures.values() if must_answer else ():
                raise failure
            found |= {place[:-1]: each for place, each in matches.items()}
        return found

    def cells(self, names: Collection[str]) -> Iterator[tuple[Column, tuple[np.ndarray, int]]]:
        """For each of those columns, where it has values."""
        indexes, _, values = self.readings
        for table, at in self.watch.columns_named(names):
            is_known = (values[:, at] != (column := table.columns[at]).null) | (not column.nullable)
            if len(rows := np.flatnonzero((self._kinds[indexes] == table.name) & is_known)):
                yield column, (rows, at)

    def lowered(self, level: int) -> np.ndarray:
        values = self.readings.values.copy()
        for column, cells in self.cells(self.watch.bearings.lowered):
            values[cells] = values[cells].clip(max=max(level, range_of(column)[0]))
        return values

    def restored(self) -> Iterator[np.ndarray]:
        """Those of which more can only help are at their highest. Each other is tried just under its
        readings, and at each number of the query."""
        watch, values = self.watch, self.readings.values.copy()
        for column, cells in self.cells(watch.bearings.restored & watch.leanings.rising):
            values[cells] = values[cells].clip(_highest(watch, column))
        yield from [values] * bool(watch.bearings.restored & watch.leanings.rising)
        for column, cells in self.cells(watch.bearings.restored - watch.leanings.rising):
            own = values[cells]
            levels = [own - 1, own * 9 // 10, own * 3 // 4]
            if not is_stated(watch.rule, column.name):
                numbers = {round(n * 10**column.scale) + step for n in _numbers(watch) for step in (-1, 0, 1)}
                levels += [own + 1, *numbers.union(np.geomspace(1, value_range(column)[1], 24).astype(int))]
            for level in levels:
                changed = values.copy()
                changed[cells] = np.clip(level, value_range(column)[0], own.clip(_highest(watch, column)))
                yield changed

    def worse(self, index: int) -> Iterator[np.ndarray]:
        for share in WORSE:
            values = self.readings.values.copy()
            for column, (rows, at) in self.cells(self.watch.bearings.worse):
                own = values[cells := (rows[self.readings.indexes[rows] == index], at)]
                more = self.watch.bearings.worse[fold_case(column.name)] * np.ceil(share * (abs(own) + 1))
                values[cells] = (own + more).clip(*range_of(column))
            yield values

    def always_matches(self, place: Place, watch: Watch | None = None) -> bool:
        """Whether no readings could be calm, as under a rank with no threshold, or a forecast alone."""
        calms = [self.readings.values.copy() for _ in range(2)]
        for column, cells in self.cells(self.watch.bearings.worse):
            calms[0][cells] = 0
            calms[1][cells] = range_of(column)[self.watch.bearings.worse[fold_case(column.name)] < 0]
        return all(place in self.matches([each], watch) for each in calms)

    def unseen(self, place: Place, past: Watch | None = None) -> set[int]:
        """The place's nodes at which no worse reading would match."""
        watch, indexes = self.watch, self.readings.indexes
        own = {s for _, (rows, _) in self.cells(watch.bearings.worse) for s in indexes[rows].tolist()}
        blind = (s for s in watch.own_among(place, own) if place not in self.matches(self.worse(s), past))
        return {*watch.entry.deployment.registry.nodes_at([*blind])}


def hidden(scene: Scene, stations: Stations, lives: Mapping[Place, Life]) -> Iterator[tuple[Place, str]]:
    """Each place whose flood may be hidden, with the reason. Raises QueryFailed."""
    watch, present = scene.watch, [scene.readings.values]
    yield from _behind_a_column(scene, stations)
    for past in {each for life in lives.values() for each in life.pasts}:
        matches = scene.matches(present, past)
        for place, life in lives.items():
            if past in life.pasts and (place in matches or life.is_partial):
                alone = scene.of(stations[place])
                nodes = alone.unseen(place) - (alone.unseen(place, past) if life.is_partial else set())
                if _blanks(watch) - _blanks(past) and place in matches:  # which a backstop would hide
                    nodes = nodes or watch.watchers.at(place)
                if nodes and not alone.always_matches(place, past):
                    yield place, f"a change of a table or the fleet hides the readings at {named(nodes)}"
    for place, every in stations.items():
        if rivals := watch.rivals_in(place, every):
            own = {*every} - rivals
            alone, last = scene.of(own), lives[place].value
            if not (match := alone.matches([alone.readings.values]).get(place)):
                yield from _behind_a_column(alone, {place: own})
            elif not alone.always_matches(place) or (
                last is not None and match.value is not None and watch.rule.sign * (match.value - last) >= 0
            ):
                yield place, "it is only outranked by another place"


def _behind_a_column(scene: Scene, stations: Stations) -> Iterator[tuple[Place, str]]:
    watch, bearings = scene.watch, scene.watch.bearings
    if not (bearings.lowered or bearings.restored):
        return
    if wet := passing(watch, stations, scene.readings):
        scene = scene.of(set[int]().union(*wet.values()))
        tops, sides = (" or ".join(sorted(each)) for each in (bearings.lowered, bearings.restored))
        for place in wet.keys() & scene.matches(map(scene.lowered, [0, -BEYOND] * bool(tops))):
            yield place, f"{tops} is above the query's reach: a lower one would match"
        for place in wet.keys() & scene.matches(scene.restored()):
            if nodes := scene.of(wet[place]).unseen(place):
                yield place, f"only {sides} keeps the readings at {named(nodes)} from matching"


def _blanks(watch: Watch) -> Counter[tuple[str, str]]:
    """The empty cells of its lookup tables, by each column that it may read."""
    lookups, blanks = watch.entry.deployment.lookups, Counter[tuple[str, str]]()
    for name in (name for name in lookups if fold_case(name) in watch.entry.answerer.tables):
        columns = [*map(fold_case, lookups[name].columns)]
        for column in set[str]().union(*(names_read(tree, columns) for tree in watch.trees)):
            at = columns.index(column)
            blanks[name, column] = sum(row[at] is None for row in lookups[name].rows)
    return blanks


def _numbers(watch: Watch) -> set[float]:
    literals = (each for tree in watch.trees for each in tree.find_all(exp.Literal) if each.is_number)
    return {sign * min(float(each.name), BEYOND) for each in literals for sign in (1, -1)}
