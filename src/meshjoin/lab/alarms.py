"""Makes some of a trial's queries alarms, and checks their events against a model of the manual.

The model shares no code with the alarms. It sees the reports, and what each sensor would have read had none
skipped or failed. An all-clear is wrong if those readings match in a window of its calm, but for the one
assumption: a sample that was skipped counts as no worse than those around it.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import groupby, pairwise
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

from meshjoin.alarms import records
from meshjoin.alarms.model import Event, Rule
from meshjoin.base.results.published import Published
from meshjoin.deployment import BASE
from meshjoin.emulator.virtual import PROGRESS_STEP_MS, Simulation
from meshjoin.lab.stamped import by_stamps
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.boxes import Readings
from meshjoin.query.sandbox.process import QueryFailed
from meshjoin.scenario.model import Scenario, Trace
from meshjoin.store.store import Report, StoreError
from meshjoin.verify.outages import SLACK_MS, Outages

MOST_RULES = 3
CLEARING_MS = 180_000  # after a calm, by which its alarm must have cleared
RECOVERY_MS = 600_000  # after one of its sources was out of reach, for which that is not demanded
EVERYTHING = 1 << 40
LITERAL = re.compile(r"\bmm (BETWEEN|IN)\b|\+mm < 13\b|ORDER BY r\.mm LIMIT")
"""Queries that are bands, and mean what they say: above the band, a place is quiet. The last lists
the least readings over a threshold."""

Place = tuple[object, ...]
Own = set[int] | None
"""A place's sources, or None if all those of its query count."""


@dataclass(frozen=True)
class Truth:
    """What a trial knows beyond its scenario."""

    readings: Mapping[int, Trace] = field(default_factory=dict)  # had no sensor skipped or failed
    rules: Mapping[str, Rule] = field(default_factory=dict)
    texts: Mapping[str, Answerer] = field(default_factory=dict)  # what a query means, if a table hides that
    sources: Mapping[tuple[str, Place], set[int]] = field(default_factory=dict)  # by query and place


@dataclass
class _Window:
    report: Report  # its last
    places: set[Place]
    ever: set[Place]
    hidden: set[Place] = field(default_factory=set)  # that match by what the query means
    unsound: set[int] | None = None  # its sources that are not whole
    true: set[Place] | None = None


class AlarmTrial:
    def __init__(self, scenario: Scenario, simulation: Simulation, truth: Truth | None = None) -> None:
        self._scenario, self._simulation, self._truth = scenario, simulation, truth or Truth()
        self._set_after: dict[str, int] = {}  # by query: the last report before it had its rule
        self._sources: dict[int, set[int]] = {}  # by query id
        self.delays_ms: list[int] = []
        """Of each all-clear, after the report on the last window of its calm."""

    def set_rules(self, now_ms: int) -> None:
        base = self._simulation.base
        if not self._simulation.world.motes[BASE].running or base.is_stuck:
            return
        for entry in base.catalog.running:
            if entry.record.id not in self._sources:
                stations = (entry.deployment.stations[at] for join in entry.joins for at in join.indexes)
                self._sources[entry.record.id] = {each.node for each in stations}
            if (name := entry.record.name) not in self._set_after and len(self._set_after) < MOST_RULES:
                dice, nodes = Random(f"{name} {self._scenario.seed}"), entry.answerer.columns_showing("node")
                columns = nodes or [each for each in entry.answerer.schema.names if each == "catchment"]
                place = tuple(dice.sample(columns, min(len(columns), 1)))
                rule = Rule(place=place, raise_after=dice.randint(1, 3), clear_after=dice.randint(1, 3))
                if LITERAL.search(entry.record.sql):
                    rule = rule.model_copy(update={"covers": "true"})
                with suppress(StoreError):
                    base.alarms.set_rule(now_ms, name, self._truth.rules.get(name, rule))
                    self._set_after[name] = base.store.last_report

    def run_until(self, time_ms: int) -> None:
        """With the rules that a whole run would have had by then."""
        for now_ms in range(PROGRESS_STEP_MS, time_ms + 1, PROGRESS_STEP_MS):
            self._simulation.run_until(now_ms)
            self.set_rules(now_ms)
        self._simulation.run_until(time_ms)

    def problems(self, run: Path | None = None) -> list[str]:
        """Once the run has ended."""
        self._readings = {**self._scenario.readings, **self._truth.readings}
        if run and self._scenario.air.drift_ppm:
            self._readings = by_stamps(self._readings, run)
            self._scenario = replace(self._scenario, readings=by_stamps(self._scenario.readings, run))
        self._outages = Outages(self._scenario, self._scenario.faults, SLACK_MS)
        archive, problems = Published(self._simulation.store_path, self._scenario.deployment), list[str]()
        losses = (f for f in self._scenario.faults if BASE in f.nodes and f.kind in ("wipe", "rollback"))
        losses_ms = [each.end_ms or EVERYTHING for each in losses]
        lost_ms = max(losses_ms, default=-1)
        with archive.visit():
            events, rules = (
                archive.read(lambda db: records.events(db, 0, EVERYTHING)),
                archive.read(records.rules),
            )
            for name, rule, from_ms in rules:
                by_end: dict[int, _Window] = {}
                matching = defaultdict[Place, list[Report]](list)  # after each of these, it must be in alarm
                for report in archive.reports(self._set_after[name], name, EVERYTHING):
                    if report.window_end >= from_ms:
                        places, known = _places(archive, report, rule), by_end.get(report.window_end)
                        by_end[report.window_end] = _Window(
                            report, places, places | (known.ever if known else set())
                        )
                        for place in _matching_now(rule, by_end, losses_ms):
                            matching[place].append(report)
                windows, by_place = (
                    [by_end[ms] for ms in sorted(by_end)],
                    defaultdict[Place, list[Event]](list),
                )
                for window in windows if name in self._truth.texts else ():
                    window.hidden = self._true_places(archive, window.report, rule)
                for event in (each for each in events if each.alarm.rule == name):
                    by_place[tuple(event.alarm.place.values())].append(event)
                for place in sorted(
                    {*by_place, *matching}.union(*(each.places for each in windows)), key=repr
                ):
                    own, kept = by_place[place], [w for w in windows if w.report.window_start > lost_ms]
                    sources = self._truth.sources.get((name, place)) or _own_node(archive, kept, rule, place)
                    found = [
                        *self._false_all_clears(archive, rule, windows, place, own, lost_ms),
                        *_not_in_alarm(matching[place], own, lost_ms),
                        *self._untold(rule, kept, place, own, sources),
                        *self._uncleared(rule, kept, place, own, sources),
                    ]
                    found += _needless(rule, windows, place, own) if lost_ms < 0 else ()
                    problems += (f"alarms: {name}: the place {place} {each}" for each in found)
        return problems + ["alarms: a rule was lost"] * (len(rules) < len(self._set_after))

    def _false_all_clears(
        self,
        archive: Published,
        rule: Rule,
        windows: Sequence[_Window],
        place: Place,
        events: Sequence[Event],
        lost_ms: int,
    ) -> Iterator[str]:
        for event in (each for each in events if each.change == "cleared"):
            if not (last := archive.report(event.report or 0)):
                if event.at_ms > lost_ms:  # an ending outlives the loss of its report
                    yield f"was cleared without proof, by event {event.event}"
                continue
            self.delays_ms.append(event.at_ms - last.reported_at)
            for window in [w for w in windows if w.report.window_end <= last.window_end][-rule.clear_after :]:
                if window.true is None:
                    window.true = set()
                    with suppress(QueryFailed):
                        window.true = self._true_places(archive, window.report, rule)
                if place in window.places or place in window.true:
                    yield f"was cleared without proof: it matches at {window.report.window_end}"

    def _untold(
        self, rule: Rule, windows: Sequence[_Window], place: Place, events: Sequence[Event], own: Own
    ) -> Iterator[str]:
        """Each flood needs an alarm, and a page of its own if a sure calm parts it from the others."""
        pages = [e.alarm for e in events if e.change in ("raised", "escalated")]
        paged_ms = {ms for each in pages for ms in (each.severity_ms, each.again_ms)}
        for episode in self._episodes(rule, windows, place, own):
            runs = ([*run] for is_wet, run in groupby(episode, lambda each: place in each.places) if is_wet)
            if first := next((run[0].report for run in runs if len(run) >= rule.raise_after), None):
                ends_ms = {each.report.window_end for each in episode}
                is_owed = episode[0] is not windows[0] or not any(
                    ms and ms < first.window_end for ms in paged_ms
                )
                is_open = (
                    events
                    and events[-1].alarm.ended_ms is None
                    and not (self._is_settled(first.window_end, first, own))
                )
                if is_owed and ends_ms.isdisjoint(paged_ms) and not is_open:
                    yield f"matched, and nobody was told: in the window to {first.window_end}"

    def _episodes(
        self, rule: Rule, windows: Sequence[_Window], place: Place, own: Own
    ) -> Iterator[list[_Window]]:
        episode = list[_Window]()
        for is_quiet, run in groupby(windows, lambda each: self._is_surely_quiet(each, place, own)):
            if len(some := [*run]) >= rule.clear_after and is_quiet:
                yield episode
                episode = []
            else:
                episode += some
        yield episode

    def _uncleared(
        self, rule: Rule, windows: Sequence[_Window], place: Place, events: Sequence[Event], own: Own
    ) -> Iterator[str]:
        """Once its own sources have been whole and quiet for long enough."""
        for is_quiet, run in groupby(windows, lambda each: self._is_surely_quiet(each, place, own)):
            calm = [each.report for each in run]
            for last, later in zip(calm[rule.clear_after - 1 :] if is_quiet else (), calm, strict=False):
                due_ms, until_ms = last.reported_at + CLEARING_MS, calm[-1].window_end
                state = [each.alarm for each in events if each.at_ms <= due_ms][-1:]
                is_open = state and state[0].ended_ms is None and state[0].raised_ms <= last.reported_at
                if is_open and self._is_ignored(windows, place, events, last):
                    yield f"was not cleared by {due_ms}, and gave no reason"
                    break
                if (
                    is_open
                    and due_ms <= until_ms
                    and later.query_id == calm[-1].query_id
                    and self._is_settled(due_ms, last, own)
                ):
                    yield f"was not cleared by {due_ms}: {state[0].unknown_because}"
                    break

    def _is_ignored(
        self, windows: Sequence[_Window], place: Place, events: Sequence[Event], last: Report
    ) -> bool:
        """Whatever the mesh's faults, a running base follows a calm with an all-clear or a reason."""
        from_ms, due_ms = last.reported_at, last.reported_at + CLEARING_MS
        faults = (each for each in self._scenario.faults if BASE in each.nodes)
        return not (
            due_ms > self._scenario.deployment.settings.duration_ms
            or any(each.start_ms <= due_ms and from_ms <= (each.end_ms or EVERYTHING) for each in faults)
            or any(place in w.ever and last.window_end < w.report.window_end <= due_ms for w in windows)
            or any(from_ms <= each.at_ms <= due_ms for each in events)
            or [each for each in events if each.at_ms <= due_ms][-1].alarm.unknown_because
        )

    def _is_settled(self, time_ms: int, report: Report, own: Own) -> bool:
        """Whether the place's sources have had a route to the base for long enough to give their readings."""
        nodes, index_of = own or self._sources.get(report.query_id, set()), self._scenario.deployment.index_of
        is_cut_off = self._outages.maybe_cut_off(time_ms - RECOVERY_MS, time_ms)
        return not any(is_cut_off[index_of[node]] for node in {BASE, *nodes})

    def _is_surely_quiet(self, window: _Window, place: Place, own: Own) -> bool:
        report = window.report
        if window.unsound is None:
            nodes = self._sources.get(report.query_id, ())
            window.unsound = {
                *report.missing,
                *report.no_reading,
                *(n for n in nodes if not self._is_whole(n, report)),
            }
        is_lacking = report.failure or (window.unsound if own is None else own & window.unsound)
        return not (is_lacking or place in window.ever or place in window.hidden)

    def _is_whole(self, node: int, report: Report) -> bool:
        """Its samples in that window and just before were sound, and none was even late."""
        deployment, trace, true = (
            self._scenario.deployment,
            self._scenario.readings.get(node),
            self._readings.get(node),
        )
        if not (trace and true):
            return False
        period_ms = deployment.settings.tables[deployment.stations[deployment.index_of[node]].kind].period_ms
        span = report.window_start - period_ms, report.window_end
        taken, due = (slice(*each.ts.searchsorted(span)) for each in (trace, true))
        gaps_ms = np.diff([span[0], *trace.ts[taken], span[1]])
        is_even = gaps_ms.max() <= period_ms and len(np.unique(gaps_ms[1:-1])) <= 1
        return bool(is_even and np.array_equal(trace.values[taken], true.values[due]))

    def _true_places(self, archive: Published, report: Report, rule: Rule) -> set[Place]:
        answerer = self._truth.texts.get(report.query) or archive.answerer(report.query_id)
        deployment, parts = answerer.deployment, [answerer.sandbox.no_readings]
        windows = answerer.query.windows
        before_ms = report.window_start - windows.advance_ms
        for node, true in sorted(self._readings.items(), key=lambda each: deployment.index_of[each[0]]):
            ts, values = (
                each[slice(*true.ts.searchsorted([report.window_start, report.window_end]))]
                for each in (true.ts, true.values)
            )
            taken = self._scenario.readings[node]
            if len(around := taken.values[slice(*taken.ts.searchsorted([before_ms, report.window_end]))]):
                likely = values.clip(around.min(axis=0), around.max(axis=0))
                values = np.where(np.isin(ts, taken.ts)[:, None], values, likely)
            padded = np.pad(values, ((0, 0), (0, deployment.width - values.shape[1])))
            parts.append(Readings(np.full(len(ts), deployment.index_of[node]), ts, padded))
        rows = answerer.answer(Readings(*map(np.concatenate, zip(*parts, strict=True))))
        return _places_in(rows, rule)


def _matching_now(rule: Rule, by_end: Mapping[int, _Window], losses_ms: Sequence[int]) -> set[Place]:
    """The places that match in as many of the newest windows as raise an alarm, with no loss among those."""
    newest = [by_end[ms] for ms in sorted(by_end)[-rule.raise_after :]]
    first_ms, last_ms = newest[0].report.window_end, newest[-1].report.reported_at
    if len(newest) < rule.raise_after or (newest[1:] and any(first_ms <= ms <= last_ms for ms in losses_ms)):
        return set()
    return set.intersection(*(each.places for each in newest))


def _not_in_alarm(reports: Sequence[Report], events: Sequence[Event], lost_ms: int = -1) -> Iterator[str]:
    """So a raising comes with its report, and no later, unless a lost store has told that flood."""
    over = [e for e in events if e.alarm.ended_ms is not None and e.at_ms <= lost_ms]
    for report in reports:
        earlier = (each.alarm for each in over if each.at_ms < report.reported_at)
        if any(a.since_ms <= report.window_end <= a.last_match_ms for a in earlier):
            continue
        told = [e.alarm for e in events if e.at_ms <= report.reported_at and (e.report or 0) <= report.report]
        if all(each.ended_ms is not None for each in {each.alarm: each for each in told}.values()):
            yield f"matches, and is not in alarm: at report {report.report}"
            return


def _needless(rule: Rule, windows: Sequence[_Window], place: Place, events: Sequence[Event]) -> Iterator[str]:
    ever_ms = [each.report.window_end for each in windows if place in each.ever]
    raised = [each.alarm for each in events if each.change == "raised"]
    for alarm in raised:
        if sum(alarm.since_ms <= ms <= alarm.last_match_ms for ms in ever_ms) < rule.raise_after:
            yield f"was raised by too few matches, as alarm {alarm.alarm}"
    if len({each.severity_ms for each in raised}) < len(raised):
        yield "was raised twice for one window"
    ends = [each.change == "raised" for each in events if each.change in ("raised", "cleared", "withdrawn")]
    if any(one and other for one, other in pairwise(ends)):
        yield "was raised while it had an open alarm"


def _own_node(archive: Published, windows: Sequence[_Window], rule: Rule, place: Any) -> Own:
    """If the text plainly shows that no other matters."""
    sql = archive.query(windows[0].report.query_id).sql if windows else ""
    is_plain = len(re.findall(r"\b(FROM|JOIN|OVER|LIMIT|ON)\b", sql, re.IGNORECASE)) == 1
    is_plain = is_plain and not re.search(r"FROM \w+( \w+)?,", sql)
    return {*place} if is_plain and rule.place == ("node",) else None


def _places(archive: Published, report: Report, rule: Rule) -> set[Place]:
    if not (report.total_rows and rule.place):
        return {()} if report.total_rows else set()
    return _places_in(archive.rows(report, whole_window=True), rule)


def _places_in(rows: Any, rule: Rule) -> set[Place]:
    if not rule.place:
        return {()} if len(rows) else set()
    return {(cell,) for cell in rows[rule.place[0]].unique().to_pylist()}
