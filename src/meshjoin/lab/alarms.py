"""Makes some of a trial's queries alarms, and checks their events against a model of the manual.

The model sees only the reports, and when each sensor truly sampled. It shares no code with the alarms, and
cannot tell which sources matter to a place. So it is sure that a window is quiet only if that lacks nobody
and has no lapse, and that it is in doubt if it lacks the place's own node, or has a long lapse of that.
Under a sum or a count, a late sample may also put a clearing off, for as long as the manual says.
For the rest it has hindsight: no revision may find a match in a window that has cleared an alarm.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise, takewhile
from random import Random

import numpy as np

from meshjoin.alarms import records
from meshjoin.alarms.model import Event, Rule
from meshjoin.base.results.archive import Archive
from meshjoin.deployment import BASE
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Scenario
from meshjoin.store.store import Report, StoreError

MOST_RULES = 3
SURE_LAPSES = 4.2  # so many times the shortest are always noticed, with room for rounding to seconds
EVERYTHING = 1 << 40

Place = tuple[object, ...]


class AlarmTrial:
    def __init__(self, scenario: Scenario, simulation: Simulation) -> None:
        self._scenario, self._simulation = scenario, simulation
        self._set_after: dict[str, int] = {}  # by query: the last report before it had its rule
        self._sources: dict[tuple[str, int], set[int]] = {}  # by query and text
        self._adding: dict[str, set[str]] = {}  # by query with a sum or a count: what all its texts test

    def set_rules(self, now_ms: int) -> None:
        base = self._simulation.base
        if not self._simulation.world.motes[BASE].running or base.is_stuck:
            return
        for entry in base.catalog.running:
            if (text := (entry.record.name, entry.record.id)) not in self._sources:
                stations = entry.deployment.stations
                self._sources[text] = {stations[at].node for join in entry.joins for at in join.stations}
                if re.search(
                    r"(sum|count|product|histogram|list|_agg|_concat)\w*\s*\(",
                    entry.record.sql,
                    re.IGNORECASE,
                ):
                    names = set(entry.answerer.deciding_names)
                    self._adding[entry.record.name] = self._adding.get(entry.record.name, names) & names
            if (name := entry.record.name) not in self._set_after and len(self._set_after) < MOST_RULES:
                dice, nodes = Random(f"{name} {self._scenario.seed}"), entry.answerer.columns_showing("node")
                columns = nodes or [each for each in entry.answerer.schema.names if each == "catchment"]
                place = tuple(dice.sample(columns, min(len(columns), 1)))
                rule = Rule(place=place, raise_after=dice.randint(1, 3), clear_after=dice.randint(1, 3))
                with suppress(StoreError):
                    base.alarms.set_rule(now_ms, name, rule)
                    self._set_after[name] = base.store.last_report

    def problems(self) -> list[str]:
        """Once the run has ended."""
        archive, problems = Archive(self._simulation.store_path, self._scenario.deployment), list[str]()
        with archive.visit():
            events = archive.read(lambda db: records.events(db, 0, EVERYTHING))
            rules = archive.read(records.rules)
            for name, rule, from_ms in rules:
                reports = archive.reports(self._set_after[name], name, EVERYTHING)
                seen = (
                    (each, _places(archive, each, rule)) for each in reports if each.window_end >= from_ms
                )
                own = [event for event in events if event.alarm.rule == name]
                read = {node for text, nodes in self._sources.items() if text[0] == name for node in nodes}
                skipping = partial(self._skipping, read if name in self._adding else set())
                problems += (
                    f"alarms: {name}: {each}"
                    for each in check(rule, seen, own, partial(self._lapsed, read), skipping)
                )
        return problems + ["alarms: a rule was lost"] * (len(rules) < len(self._set_after))

    def _lapsed(self, nodes: set[int], report: Report) -> tuple[set[int], set[int]]:
        """Those whose sensors may count as lapsed in its window, and those that must."""
        deployment, may, must = self._scenario.deployment, set(), set()
        span = report.window_start, report.window_end
        for node in nodes & self._scenario.readings.keys():
            ts, kind = self._scenario.readings[node].ts, deployment.stations[deployment.index_of[node]].kind
            first, last = ts.searchsorted(span)
            gaps_ms = np.diff([max(span[0], 0) - 1, *ts[first:last], span[1]]) - 1
            gap_ms = gaps_ms.max()
            if gaps_ms[0] >= deployment.settings.tables[kind].period_ms:  # it is measured from its own start
                gaps_ms[0] += span[0] - (ts[first - 1] if first else 0)
            least_ms = max(3 * deployment.settings.tables[kind].period_ms, 30_000)
            if gaps_ms.max() >= np.clip((span[1] - span[0]) // 20, least_ms, 2 * least_ms):
                may.add(node)
            if gap_ms >= SURE_LAPSES * least_ms:
                must.add(node)
        return may, must

    def _skipping(self, nodes: set[int], report: Report) -> set[int]:
        """Those of which a sample was skipped or NULL in its window, beside a reading that may add."""
        deployment, found = self._scenario.deployment, set()
        for node in nodes & self._scenario.readings.keys():
            ts, values = self._scenario.readings[node].ts, self._scenario.readings[node].values
            table = deployment.settings.tables[deployment.stations[deployment.index_of[node]].kind]
            first, last = ts.searchsorted([report.window_start, report.window_end])
            jitter_ms = table.period_ms // 2 * (table.burst > 1)
            end_ms = min([report.window_end + jitter_ms, *ts[last : last + 1]])
            gap_ms = np.diff([ts[first - 1] if first else -1, *ts[first:last], end_ms]).max()
            near = values[max(first - 1, 0) : last + 1]
            has_null = any(c.nullable and c.null in near[:, at] for at, c in enumerate(table.columns))
            is_dry = not near.any() and self._adding[report.query] & {c.name.lower() for c in table.columns}
            if has_null or (gap_ms >= table.period_ms + max(jitter_ms, 1) and not is_dry):
                found.add(node)
        return found


@dataclass
class _Window:
    report: Report
    places: set[Place]
    told: set[Place] = field(default_factory=set)  # matched here while in alarm
    begun: set[Place] = field(default_factory=set)  # has an alarm that began here
    cleared: set[Place] = field(default_factory=set)  # on this window's word
    lapsed: set[int] = field(default_factory=set)
    long_lapsed: set[int] = field(default_factory=set)
    skipping: set[int] = field(default_factory=set)

    def is_quiet(self, place: Place) -> bool:
        is_whole = self.report.status == "complete" and not (self.report.no_reading or self.lapsed)
        return is_whole and place not in self.places


def check(
    rule: Rule,
    reports: Iterable[tuple[Report, set[Place]]],
    events: Sequence[Event],
    lapsed_in: Callable[[Report], tuple[set[int], set[int]]],
    skipping_in: Callable[[Report], set[int]],
) -> Iterator[str]:
    """Each report comes with the places of all its window's rows."""
    by_end: dict[int, _Window] = {}
    in_alarm, caused = set[Place](), defaultdict[tuple[int | None, str], list[Place]](list)
    for event in events:
        caused[event.report, event.change].append(tuple(event.alarm.place.values()))
    since_ms: dict[tuple[int | None, Place], int] = {
        (e.report, tuple(e.alarm.place.values())): e.alarm.since_ms for e in events if e.change == "raised"
    }
    for report, places in reports:
        window = by_end.setdefault(report.window_end, _Window(report, set()))
        new, window.report, window.places = places - window.places, report, places
        window.lapsed, window.long_lapsed = lapsed_in(report)
        window.skipping = skipping_in(report)
        windows = [by_end[end_ms] for end_ms in sorted(by_end)]
        last = windows[-rule.clear_after :]
        raised, cleared = (caused.pop((report.report, change), []) for change in ("raised", "cleared"))
        wrong = dict.fromkeys(places & window.cleared, "was cleared by a window that matches")
        wrong |= dict.fromkeys(in_alarm.intersection(raised), "was raised twice")
        in_alarm.update(raised)
        window.told |= places & in_alarm
        for place in {*raised, *(new - in_alarm)}:
            is_parted = place not in places and report.revision > 0  # it may have made two spells of one
            at = sorted(by_end).index(since_ms[report.report, place] if is_parted else report.window_end)
            sides = windows[at::-1], windows[at + 1 :]
            is_news = place in new
            if is_parted:
                here = windows.index(window)
                beyond = windows[here:] if at < here else windows[: here + 1]
                is_news = place in windows[at].places - windows[at].begun
                is_news &= any(place in each.told for each in beyond)
            if place in in_alarm:
                windows[at].told.add(place)
                by_end[since_ms[report.report, place]].begun.add(place)
            run = [each for side in sides for each in takewhile(lambda w: not w.is_quiet(place), side)]  # noqa: B023
            in_a_row = sum(len([*takewhile(lambda w: place in w.places, side)]) for side in sides)  # noqa: B023
            if place in in_alarm and (not is_news or sum(place in w.places for w in run) < rule.raise_after):
                wrong[place] = "was raised by too few matches"
            spell = (each for side in sides for each in _until_cleared(rule, side, place))
            if in_a_row >= rule.raise_after and not any(place in each.told for each in spell):
                wrong[place] = "matched, and nobody was told"
        for place in cleared:
            if (
                place not in in_alarm
                or len(last) < rule.clear_after
                or any(_may_match(rule, w, place) for w in last)
            ):
                wrong[place] = "was cleared without proof"
            for each in last:
                each.cleared.add(place)
        in_alarm.difference_update(cleared)
        if len(last) == rule.clear_after and all(
            a.report.query_id == b.report.query_id for a, b in pairwise(last)
        ):
            over = (place for place in in_alarm if all(w.is_quiet(place) for w in last))
            wrong |= {p: "was not cleared" for p in over if not any(_is_put_off(windows, w, p) for w in last)}
        if len(windows) >= rule.raise_after:
            matching = set.intersection(*(each.places for each in windows[-rule.raise_after :]))
            wrong |= dict.fromkeys(matching - in_alarm, "matches, and is not in alarm")
        yield from (f"at report {report.report}, the place {place} {what}" for place, what in wrong.items())
    yield from (
        f"{places} {change} by no report"
        for (_, change), places in caused.items()
        if change in ("raised", "cleared")
    )


def _is_put_off(windows: Sequence[_Window], window: _Window, place: Place) -> bool:
    """By a skip within a window's length of the last match, or by a source that has skipped ever since."""
    end_ms, length_ms = window.report.window_end, window.report.window_end - window.report.window_start
    near_ms = max((w.report.window_end for w in windows if place in w.places | w.told), default=0) + length_ms
    since = (w for w in windows if near_ms + length_ms <= w.report.window_end < end_ms)
    return bool(
        window.skipping.intersection(*({*w.skipping, *w.report.missing, *w.report.no_reading} for w in since))
    )


def _until_cleared(rule: Rule, windows: Sequence[_Window], place: Place) -> Iterator[_Window]:
    quiet = 0
    for window in windows:
        if (quiet := quiet + 1 if window.is_quiet(place) else 0) == rule.clear_after:
            return
        yield window


def _may_match(rule: Rule, window: _Window, place: Place) -> bool:
    lacked = {*window.report.missing, *window.report.no_reading, *window.long_lapsed}
    is_lacked = bool(lacked) and rule.place != ("catchment",) and lacked.issuperset(place)
    return place in window.places or bool(window.report.failure) or is_lacked


def _places(archive: Archive, report: Report, rule: Rule) -> set[Place]:
    if not (report.total_rows and rule.place):
        return {()} if report.total_rows else set()
    return {(cell,) for cell in archive.rows(report, whole_window=True)[rule.place[0]].unique().to_pylist()}
