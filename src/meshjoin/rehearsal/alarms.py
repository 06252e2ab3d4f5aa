"""The alarms that a rule would have had, from its query's answers in order.

The base's own code says what matches, what makes a flood, and whether a place is quiet. What is left out is
only what a record cannot have: late readings, revisions, changes of version, and people.

Examinations mostly wait for the SQL engine, so storms are followed side by side, each as if no alarm had been
open when it began. Where one was, that storm is followed again in its turn.
"""

import os
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
import pyarrow as pa

from meshjoin.alarms.findings import MOST_PLACES, Match, Place, Site, matches_in
from meshjoin.alarms.floods import Mark, floods_in, is_long_before
from meshjoin.alarms.model import RANKS
from meshjoin.alarms.verdicts import QUIET, Verdict, Window
from meshjoin.base.alarms.places import Watch
from meshjoin.base.alarms.samples import Life
from meshjoin.query.answers.together import WINDOW, Answers
from meshjoin.rehearsal.examination import CompletenessCheck
from meshjoin.rehearsal.model import RehearsedAlarm
from meshjoin.rehearsal.record import Record

ROUNDING = 1e-9  # of a decimal to a double, which Arrow and Python may do differently
THREADS = min(max((os.cpu_count() or 1) // 2, 1), 4)  # the other cores are the base's
STORMS_AT_ONCE = 8 * THREADS
SHORTEST_CALM = 12  # windows, after which an alarm has as a rule cleared

Matches = dict[int, dict[Place, Match]]  # by window
Lingering = dict[int, dict[Place, float | None]]


@dataclass
class _Open:
    place: Place
    site: Site
    watch: Watch  # of its last match
    first: Window
    last: Window
    raised_ms: int
    worst: Match
    peak: tuple[int, float | None]
    quiet: int = 0  # of the newest windows
    why: str | None = None
    cleared_ms: int | None = None

    def note(self, window: Window, match: Match, sign: int) -> None:
        self.last, self.quiet = window, 0
        self.worst = max(self.worst, match, key=lambda each: RANKS[each.severity])
        if match.value is not None and (self.peak[1] is None or sign * match.value > sign * self.peak[1]):
            self.peak = window.end_ms, match.value


class Alarms:
    def __init__(self, watch: Watch, record: Record, check: Callable[[], None]) -> None:
        """`check` is called before each window that is followed, and may raise."""
        self._rule, self._record, self._check, self._all = watch.rule, record, check, list[_Open]()
        self.go_on_with(watch)
        self._open = dict[Place, _Open]()
        self._nearly = dict[Place, list[Mark]]()  # since a match that has raised nothing so far

    def go_on_with(self, watch: Watch) -> None:
        """The same text and rule, over another fleet."""
        self._watch, self._completeness = watch, CompletenessCheck(watch, self._record)

    def take(self, answers: Answers) -> None:
        found = self._found_in(answers)
        first, *later = _storms(sorted(found[0]), len(answers.spans))
        with ThreadPoolExecutor(THREADS) as threads:
            fresh = [self, *(Alarms(self._watch, self._record, self._check) for _ in later)]
            futures = [
                threads.submit(each._go_through, answers, own, *found)
                for each, own in zip(fresh, [first, *later], strict=True)
            ]
            try:
                futures[0].result()
                for own, apart, future in zip(later, fresh[1:], futures[1:], strict=True):
                    if self._open or self._nearly:
                        future.cancel()
                        self._go_through(answers, own, *found)
                    else:
                        future.result()
                        self._all += apart._all
                        self._open, self._nearly = apart._open, apart._nearly
            finally:
                threads.shutdown(cancel_futures=True)

    def _go_through(self, answers: Answers, numbers: range, matches: Matches, lingering: Lingering) -> None:
        answerer, windows = self._watch.entry.answerer, self._watch.entry.query.windows
        for at, (start_ms, end_ms) in zip(numbers, answers.spans[numbers].tolist(), strict=True):
            if at in matches or self._open or self._nearly:
                self._check()
                follows_ms, failure = windows.end_of(windows.last_before(start_ms)), answers.failures.get(at)
                window = Window(
                    end_ms, 0, answerer.reach_ms(start_ms), follows_ms,
                    stride=self._watch.stride(end_ms - start_ms, end_ms - follows_ms),
                    doubts={(): f"the window has no answer: {failure}"} if failure else {},
                    matches=matches.get(at, {}), lingering=lingering.get(at, {}),
                )  # fmt: skip
                self._follow(window)
                self._raise(window)

    def found(self) -> list[RehearsedAlarm]:
        return [
            RehearsedAlarm(
                place=dict(zip(self._rule.place, each.place, strict=True)), name=each.site.name,
                catchment=each.site.catchment, severity=each.worst.severity,
                since_ms=each.first.end_ms, raised_ms=each.raised_ms, last_match_ms=each.last.end_ms,
                cleared_ms=each.cleared_ms, peak=each.peak[1], peak_ms=each.peak[0], unknown_because=each.why,
            )
            for each in self._all
        ]  # fmt: skip

    def _follow(self, window: Window) -> None:
        lives = dict[Place, Life]()
        for place, alarm in self._open.items():
            if match := window.matches.get(place):
                alarm.note(window, match, self._rule.sign)
                alarm.watch = self._watch
            elif why := self._completeness.why_unwatched(place, alarm.watch):
                alarm.quiet, alarm.why = 0, why
            elif window.verdict(place) is Verdict.UNEXAMINED:
                last = alarm.last
                lives[place] = Life(
                    alarm.first.start_ms, last.start_ms, last.end_ms, last.matches[place].value
                )
            else:
                alarm.quiet, alarm.why = 0, window.why_unknown(place) or alarm.why
        results = self._completeness.examine(window, lives) if lives else {}
        for place, result in results.items():
            alarm = self._open[place]
            alarm.quiet, alarm.why = (alarm.quiet + 1, alarm.why) if result == QUIET else (0, result)
            if alarm.quiet >= self._rule.clear_after * window.stride:
                self._open.pop(place).cleared_ms = window.end_ms

    def _raise(self, window: Window) -> None:
        for place in [*dict.fromkeys([*self._nearly, *window.matches])]:
            if place in self._open:
                continue
            marks, verdict = self._nearly.setdefault(place, []), window.verdict(place)
            if verdict is Verdict.UNEXAMINED:
                verdict = Verdict.UNKNOWN if self._completeness.silence(window, place) else Verdict.QUIET
            marks.append(Mark(window, verdict))
            calm = marks[-self._rule.clear_after * window.stride :]
            if verdict is Verdict.MATCH and (floods := floods_in(marks, self._rule)):
                first, *later = (marks[at].window for at in floods[-1].matches)
                match, site = first.matches[place], self._watch.site(place)
                alarm = _Open(
                    place, site, self._watch, first, first, window.end_ms, match, (first.end_ms, match.value)
                )
                for each in later:
                    alarm.note(each, each.matches[place], self._rule.sign)
                self._all.append(self._open.setdefault(place, alarm))
                del self._nearly[place]
            elif all(each.verdict is Verdict.QUIET for each in calm) or is_long_before(
                next(each.window.end_ms for each in reversed(marks) if each.is_wet), window
            ):
                del self._nearly[place]

    def _found_in(self, answers: Answers) -> tuple[Matches, Lingering]:
        """As `matches_in`, by window. Its number counts as a part of the place."""
        rule, columns, is_kept = self._rule, self._watch.columns, np.ones(len(answers.rows), bool)
        if rule.thresholds and columns.value:
            levels = [*rule.thresholds.values(), *[rule.clear_at] * (rule.clear_at is not None)]
            least = min(rule.sign * each for each in levels if each is not None)
            values = rule.sign * answers.rows[columns.value].cast(pa.float64(), safe=False).to_numpy()
            is_kept = ~(np.isfinite(values) & (values < least - ROUNDING * abs(least)))
        rows = answers.rows.append_column(WINDOW, [answers.window]).filter(is_kept).sort_by(WINDOW)
        numbers, columns = rows[WINDOW].to_numpy(), columns._replace(place=(WINDOW, *columns.place))
        found: tuple[dict, dict] = defaultdict(dict), defaultdict(dict)
        first = 0
        while first < len(rows):
            edge = numbers[first + MOST_PLACES] if first + MOST_PLACES < len(rows) else numbers[-1] + 1
            stop = int(numbers.searchsorted(max(edge, numbers[first] + 1)))
            by_places: tuple[dict, dict] = matches_in(rule, columns, rows[first:stop], None)
            for by_window, by_place in zip(found, by_places, strict=True):
                for place, each in by_place.items():
                    by_window[place[0]][place[1:]] = each
            first = stop
        return found


def _storms(matching: list[int], count: int) -> list[range]:
    """So many windows, cut at the end of each of the longest calms between those that match."""
    calms = sorted(((later - earlier, later) for earlier, later in pairwise(matching)), reverse=True)
    cuts = sorted(at for length, at in calms[: STORMS_AT_ONCE - 1] if length >= SHORTEST_CALM)
    return [range(*each) for each in pairwise([0, *cuts, count])]
