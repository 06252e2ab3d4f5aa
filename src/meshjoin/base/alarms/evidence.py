"""The readings that examinations need: which are at hand, and which must be asked of the sources' logs.

They are kept apart from the windows' evidence, which lets go of a window once it is final. Nothing here is
saved: after a restart the logs are asked again.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from itertools import pairwise

import numpy as np

from meshjoin.alarms.findings import Place
from meshjoin.alarms.verdicts import Window
from meshjoin.base.alarms.examination import Case
from meshjoin.base.alarms.places import Watch, lacking
from meshjoin.base.alarms.samples import Lacking, Life, Logs, Samples, Source
from meshjoin.base.alarms.trials import widened
from meshjoin.base.catalog import Entry
from meshjoin.base.catalog.fleet import RETIRED
from meshjoin.base.evidence.ledger import Ledger, Span
from meshjoin.deployment import DAY_MS, Deployment
from meshjoin.planner.placement import READINGS_PER_SUMMARY, pane_ms
from meshjoin.query.boxes import Boxes
from meshjoin.query.logical import Totals
from meshjoin.query.model import TRUE
from meshjoin.query.windowing import HOUR_MS
from meshjoin.wire.band import NOTHING
from meshjoin.wire.lapses import ALL
from meshjoin.wire.messages import Bounded, Hole, Logged
from meshjoin.wire.model import Reading

RECENT_MS, RECENT_PERIODS = 900_000, 12  # the longer is fetched of a long total whose sources tell of no gap


class ClearingEvidence:
    def __init__(self, deployment: Deployment, live: Callable[[], Ledger]) -> None:
        """`live` gives the windows' evidence."""
        self.ledger, self._live, self._asked = Ledger(deployment, 0), live, set[int]()
        self._versions: dict[int, int] = {}  # by index: the ledger's, when its log last answered

    def readings(self, index: int, start_ms: int, end_ms: int) -> tuple[np.ndarray, np.ndarray]:
        """As `Logs`."""
        if lacked := self.lacking(index, start_ms, end_ms):
            raise lacked
        return self.ledger.readings(start_ms, end_ms, [index])[1:]

    def lacking(self, index: int, start_ms: int, end_ms: int) -> Lacking | None:
        """The span to ask for next. No long stretch that is here already is asked for again."""
        while spans := [each for each in self.ledger.unseen(index, start_ms, end_ms) if not each.lost]:
            if not self.copy(index, spans[0].start_ms, spans[-1].end_ms):
                later = (b.start_ms for a, b in pairwise(spans) if b.start_ms - a.end_ms > RECENT_MS)
                return Lacking(max(later, default=spans[0].start_ms), spans[-1].end_ms)
        return None

    def has_hole(self, index: int, start_ms: int, end_ms: int) -> bool:
        return bool(self.ledger.unseen(index, start_ms, end_ms))

    def has_news(self, indexes: Iterable[int], version: int) -> bool:
        return any(self._versions.get(index, 0) > version for index in indexes)

    def take(self, index: int, fact: Logged | Bounded | Hole, readings: Sequence[Reading]) -> None:
        if index in self._asked and isinstance(fact, Logged):
            self.ledger.add_readings(index, readings)
            self.ledger.narrow(index, Span(fact.start_ms, fact.end_ms, NOTHING))
        elif index in self._asked and isinstance(fact, Hole):
            self.ledger.narrow(
                index, Span(fact.start_ms, fact.end_ms, self.ledger.anything[index], lost=True)
            )
        self._versions[index] = self.ledger.version

    def copy(self, index: int, start_ms: int, end_ms: int) -> bool:
        """Whatever the windows' evidence has all the readings of. Returns whether any was new."""
        self._asked.add(index)
        live, unseen = self._live(), self.ledger.unseen(index, *(whole := (start_ms, end_ms)))
        for span in [*live.unseen(index, start_ms, end_ms), Span(end_ms, end_ms, NOTHING)]:
            if start_ms < span.start_ms and not live.was_down(index, start_ms, span.start_ms):
                self.ledger.add_readings(index, live.readings_of(index, start_ms, span.start_ms))
                self.ledger.narrow(index, Span(start_ms, span.start_ms, NOTHING))
            start_ms = span.end_ms
        return self.ledger.unseen(index, *whole) != unseen

    def forget_before(self, floor_ms: int) -> None:
        if self._asked:
            self.ledger.forget_before(floor_ms)
            self._asked.intersection_update(self.ledger.heard_after(floor_ms))
        self.ledger.floor_ms = 0  # an older flood may yet be learnt of


def _is_long_total(entry: Entry) -> bool:
    """Whether its windows are of over an hour, and each source adds up its own."""
    query, tables = entry.query, entry.deployment.settings.tables
    return bool(query.size_ms > HOUR_MS and query.over_partials) and all(
        type(each.result) is Totals
        and len(each.tables) == 1
        and pane_ms(query) >= READINGS_PER_SUMMARY * tables[each.tables[0]].period_ms
        for each in query.blocks
    )


def told_of_gaps(live: Ledger, entry: Entry, start_ms: int, end_ms: int) -> list[int] | None:
    """The nodes that have told of a missing sample beside a long total: see `wire.lapses`. None if that is
    not known."""
    if not (entry.is_long or (_is_long_total(entry) and live.floor_ms <= start_ms)):
        return None
    return [
        entry.deployment.stations[at].node
        for at in sorted({at for join in entry.joins for at in join.indexes.tolist()})
        if live.told_skips(at, start_ms, end_ms)
        or any(live.lapses(at, start_ms, end_ms, column) for column in (ALL, *live.nulls[at]))
    ]


class Gathering:
    """For the places of one window, in one step."""

    def __init__(self, logs: Logs, watch: Watch, window: Window) -> None:
        self._logs, self._watch, self._entry, self._window = logs, watch, watch.entry, window
        self._found: dict[tuple[int, int, Life], Samples | Lacking] = {}
        self._is_dry: dict[tuple[int, int, int, Life, bool], bool] = {}

    @property
    def count(self) -> int:
        """Of the sources that it has looked at."""
        return len(self._found)

    def of(
        self, place: Place, life: Life, may_wait: bool, is_overdue: bool = False
    ) -> tuple[Case | str, dict[int, Lacking | None]]:
        """Its samples that are in, or why it is unknown. And the awaited sources, with what to ask."""
        deployment, stations = self._entry.deployment, self._entry.deployment.stations
        nodes, added_ms = self._watch.sources.at(place), deployment.fleet.added_ms
        own = sorted(deployment.index_of[node] for node in nodes if added_ms[node] < self._window.end_ms)
        kinds = Counter(stations[index].kind for index in own)
        shared = frozenset(kind for kind, count in kinds.items() if count > 1)
        dropped, common = self._dropped(place, life), life._replace(value=None, shared=shared)
        start_ms = (
            self._window.start_ms if dropped and not self._entry.is_long else self._start_ms(place, own)
        )
        samples, awaited = self._needed(own, start_ms, common, may_wait, is_overdue)
        life = life._replace(is_partial=start_ms > self._window.start_ms)
        faults = {stations[s].node: each.fault for s, each in samples.items() if each.fault}
        faults |= {stations[s].node: RETIRED for s, span in awaited.items() if span and stations[s].is_absent}
        found = {index: self._samples(index, start_ms, common) for index in dropped}
        awaited |= {s: each for s, each in found.items() if isinstance(each, Lacking) and not is_overdue}
        former = {s: each for s, each in found.items() if isinstance(each, Samples) and not each.fault}
        return (lacking(faults, faults), {}) if faults else (Case(samples, life, former), awaited)

    def _dropped(self, place: Place, life: Life) -> set[int]:
        """The sources that only a table has taken from it. If one has failed, that may be why."""
        deployment, nodes = self._entry.deployment, self._watch.sources.at(place)
        lost = ((past, deployment.index_of[n]) for past in life.pasts for n in past.sources.at(place) - nodes)
        return {s for past, s in lost if past.entry.deployment.stations[s] == deployment.stations[s]}

    def _start_ms(self, place: Place, indexes: Collection[int]) -> int:
        """From when its readings can decide. A total that lacks no sample leaves only its last minutes in
        doubt, unless a reading may have been left out of it."""
        watch, window, bearings = self._watch, self._window, self._watch.bearings
        nodes = self._entry.deployment.registry.nodes_at(indexes)
        is_tried = (
            bearings.searched or bearings.lowered or bearings.restored or watch.rivals_in(place, indexes)
        )
        is_told = self._entry.is_long or (window.skipping is not None and _is_long_total(self._entry))
        if is_tried or not is_told or {*nodes}.intersection(window.skipping or ()):
            return window.start_ms
        columns = (table.columns[at] for table, at in watch.columns_named(watch.deciding))
        if watch.covers or any((each.least, each.most, each.step) != (None,) * 3 for each in columns):
            return max(window.start_ms, window.end_ms - DAY_MS)  # which the logs hold
        period_ms = max(each.period_ms for each in watch.tables)
        return max(window.start_ms, window.end_ms - max(RECENT_MS, RECENT_PERIODS * period_ms))

    def _needed(
        self, indexes: Collection[int], start_ms: int, life: Life, may_wait: bool, is_overdue: bool
    ) -> tuple[dict[int, Samples], dict[int, Lacking | None]]:
        """A source is spared if all its partners are dry. So it is not asked while they may yet prove so.
        A side column that is too low spares only one that has failed, or `is_overdue`."""
        is_recent, is_own = (
            start_ms > self._window.start_ms,
            np.zeros(len(self._entry.deployment.stations), bool),
        )
        found = {index: self._samples(index, start_ms, life) for index in indexes}
        doubtful = {s for s, each in found.items() if isinstance(each, Lacking) or each.fault}
        needed, waiting = doubtful.copy() if self._watch.covers or is_recent else set(), set[int]()
        is_own[[*indexes]] = True
        for number, join in enumerate(self._entry.joins if doubtful - needed else ()):
            pairs, sides = is_own[join.left] & is_own[join.right], range(len(join.block.tables))
            first = min(sides, key=lambda side: (join.block.own[side] == TRUE, join.paired[side].sum()))
            for ends in zip(join.left[pairs].tolist(), join.right[pairs].tolist(), strict=True):
                lead = ends[first]
                has_sides = not is_overdue and any(isinstance(found[each], Lacking) for each in ends)
                if not any(
                    self._is_dry_at(number, side, ends[side], found[ends[side]], life, has_sides)
                    for side in sides
                ):
                    is_early = may_wait and join.block.own[first] != TRUE and isinstance(found[lead], Lacking)
                    waiting.update(ends)
                    needed.update([lead] if is_early else ends)
        awaited = {s: each if s in needed else None for s, each in found.items() if isinstance(each, Lacking)}
        samples = {
            s: each
            for s, each in found.items()
            if isinstance(each, Samples) and (s in needed or not each.fault)
        }
        return samples, {s: each for s, each in awaited.items() if s in needed or s in waiting}

    def _samples(self, index: int, start_ms: int, life: Life) -> Samples | Lacking:
        key = index, start_ms, life
        if key not in self._found:
            try:
                self._found[key] = Source(self._logs, self._watch, index).samples(
                    self._window, start_ms, life
                )
            except Lacking as span:
                self._found[key] = span
        return self._found[key]

    def _is_dry_at(
        self, number: int, side: int, index: int, samples: Samples | Lacking, life: Life, has_sides: bool
    ) -> bool:
        """Whether none of its samples, not even a missing one, could pass its own predicate, in any trial."""
        if isinstance(samples, Lacking) or samples.fault:
            return False
        if (key := (number, side, index, life, has_sides)) not in self._is_dry:
            indexes, boxes = np.array([index]), Boxes(samples.least[None], samples.most[None])
            boxes = widened(self._watch, indexes, boxes, has_sides)
            joins = (join for each in (self._watch, *life.pasts) for join in each.entry.joins[number:][:1])
            passes = any(join.each_may_pass(side, boxes, indexes)[0] for join in joins)
            self._is_dry[key] = not (len(samples.ts) and passes)
        return self._is_dry[key]
