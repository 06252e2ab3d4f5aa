"""Pages each flood that no page covers, and clears an alarm whose newest windows have been examined as quiet.

So each flood is told at its worst, in whatever order its windows are learnt. A page goes to the alarm that
its flood already has, even if that has cleared, or else to the place's open one, or else to a new one.
See journal/decisions/measured-all-clear.md.
"""

from collections.abc import Callable, Collection, Mapping
from itertools import islice, takewhile

from meshjoin.alarms.findings import Dated, Place, Site, worst_of
from meshjoin.alarms.floods import SILENT_WINDOWS, Flood, Mark, floods_in, reach
from meshjoin.alarms.model import OPEN, RANKS, Alarm, Change, State
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.verdicts import AWAITED, QUIET, Page, Verdict, Window

MOVED = "its node has been moved, and has an alarm where it now stands"
DRILLED = "it was an exercise, and the place now has a real alarm"


class Judge:
    """Of a timeline's window 0, inside a transaction."""

    def __init__(
        self,
        register: Register,
        cause: Cause,
        timeline: Timeline,
        site_of: Callable[[int, Place], Site],  # by query id
        overlap_from_ms: Callable[
            [int], int
        ],  # how far back a replaced version's window may lie that has a moment
    ) -> None:
        self._register, self._cause, self._timeline, self._rule = register, cause, timeline, timeline.rule
        self._site_of, self._overlap_from_ms = site_of, overlap_from_ms
        self._open = register.of(timeline.name)

    def take(self, window: Window, is_new_rule: bool = False) -> None:
        """A report's word on it."""
        timeline, earlier = self._timeline, self._timeline.get(0)
        window = window.revising(earlier) if earlier else window
        examined = {place: why for place, why in window.examined.items() if why == QUIET}
        awaited = (
            place
            for place, alarm in self._open.items()
            if alarm.since_ms < window.end_ms
            and (not earlier or place in earlier.examined or earlier.verdict(place) is not Verdict.UNEXAMINED)
        )
        awaited = (place for place in awaited if place not in window.matches)
        timeline.put(window._replace(examined=dict.fromkeys(awaited, AWAITED) | examined))
        for place, match in window.matches.items():
            before = earlier and earlier.matches.get(place)
            is_worse = not before or RANKS[before.severity] < RANKS[match.severity]
            if not is_new_rule and not earlier and self._only_goes_on(place):
                dated = window.end_ms, match
                self._note(place, self._open[place], dated, dated, [dated], is_told=True)
            elif is_new_rule or before != match:
                self._weigh(place, is_worse)
        is_same = earlier and (earlier.doubts, earlier.matches, earlier.lingering) == (
            window.doubts,
            window.matches,
            window.lingering,
        )
        if is_new_rule or (not is_same and (earlier or timeline.get(1))):
            for place in sorted(self._matched_nearby().difference(window.matches), key=repr):
                if is_new_rule or not earlier or earlier.verdict(place) != window.verdict(place):
                    self._weigh(place)
        timeline.save()

    def take_examination(self, results: Mapping[Place, str]) -> None:
        timeline = self._timeline
        timeline.edit(0, examined={**timeline[0].examined, **results})
        for place in results if timeline.get(1) else ():
            self._weigh(place)
        timeline.save()

    def clear(self, place: Place, at: int) -> None:
        """On that window's word. Any that it leaves unexamined may now part two floods."""
        timeline, alarm = self._timeline, self._open.pop(place)
        self._register.change(self._cause._replace(report=timeline[at].report), alarm, Change.CLEARED)
        self.close(place, at)
        own = takewhile(lambda each: timeline[each].end_ms >= alarm.since_ms, timeline.walk(at, -1))
        awaited = [each for each in own if timeline[each].examined.get(place) == AWAITED]
        if awaited and timeline[awaited[-1]].end_ms < alarm.last_match_ms:
            self._weigh(place, around=range(awaited[-1], at))

    def close(self, place: Place, at: int = 0) -> None:
        self._timeline.edit(at, closed=self._timeline[at].closed | {place})

    def _only_goes_on(self, place: Place) -> bool:
        """Whether the windows just before it make a flood that is as bad. Then that has its page."""
        timeline, alarm, window = self._timeline, self._open.get(place), self._timeline[0]
        earlier = [timeline[at] for at in islice(timeline.walk(-1, -1), self._rule.raise_after)]
        match = window.matches[place]
        return bool(
            alarm
            and len(earlier) == self._rule.raise_after
            and alarm.last_match_ms == earlier[0].end_ms == window.follows_ms
            and alarm.exercise == match.exercise
            and all(each.query_id == window.query_id and place in each.matches for each in earlier)
            and RANKS[match.severity] <= max(RANKS[each.matches[place].severity] for each in earlier)
        )

    def _matched_nearby(self) -> set[Place]:
        timeline, count = self._timeline, 2 * SILENT_WINDOWS * self._timeline[0].stride
        near = (timeline[at] for step in (-1, 1) for at in islice(timeline.walk(0, step), count))
        return {place for window in near for place in window.matches}

    def _mark(self, place: Place, at: int) -> Mark:
        window, alarm = self._timeline[at], self._open.get(place)
        if (verdict := window.verdict(place)) is Verdict.UNEXAMINED:
            is_awaited = alarm and alarm.since_ms < window.end_ms and place in window.examined
            verdict = Verdict.UNKNOWN if is_awaited else Verdict.QUIET
        facts = window.pages.get(place, ()), place in window.taken_back, place in window.closed
        if match := window.matches.get(place):
            site = self._site_of(window.query_id, place)
            return Mark(window, verdict, RANKS[match.severity], *facts, match.exercise, site)
        return Mark(window, verdict, -1, *facts)

    def _region(self, place: Place, around: range) -> range:
        """The episodes that touch those windows, and any others that a replaced version's last window has."""
        timeline, region = self._timeline, around

        def edge(at: int, step: int) -> int:
            marks = (self._mark(place, each).as_ever for each in timeline.walk(at, step))
            return at + step * (reach(marks, self._rule.clear_after) - 1)

        while True:
            first, last = edge(region[0], -1), edge(region[-1], 1)
            follows_ms = timeline[first].follows_ms
            from_ms = min(self._overlap_from_ms(follows_ms), timeline[first].end_ms)
            near = takewhile(lambda at, ms=from_ms: timeline[at].end_ms >= ms, timeline.walk(last, -1))  # type: ignore[misc]
            longer = [
                at for at in near if timeline[at].reaches_ms > follows_ms and place in timeline[at].matches
            ]
            until_ms = max((timeline[at].reaches_ms for at in longer), default=0)
            inner = takewhile(lambda at, ms=until_ms: timeline[at].follows_ms < ms, timeline.walk(last, 1))  # type: ignore[misc]
            region = range(min([first, *longer]), max([last, *inner]) + 1)
            if region == range(first, last + 1):
                return region

    def _weigh(self, place: Place, is_worse: bool = False, around: range = range(1)) -> None:
        """`is_worse` if its match in window 0 is news."""
        region, alarm = self._region(place, around), self._open.get(place)
        marks = [self._mark(place, at) for at in region]
        kin = {page.alarm for mark in marks for page in mark.pages}
        for flood in floods_in(marks, self._rule, alarm.last_match_ms if alarm else None):
            windows = [region[at] for at in flood.matches]
            if 0 in windows or not flood.is_covered:
                self._tell(place, flood._replace(matches=windows), kin, is_worse)

    def _tell(self, place: Place, flood: Flood, kin: Collection[int], is_worse: bool) -> None:
        """`kin` are the alarms of the floods beside it, which may have been raised for both."""
        timeline, register, cause = self._timeline, self._register, self._cause
        dated = {at: (timeline[at].end_ms, timeline[at].matches[place]) for at in flood.matches}
        if told := [at for at in dated if register.was_told(timeline.name, place, [dated[at]])]:
            pages, lost = flood.pages, self._open.get(place)
            if lost and lost.since_ms <= dated[told[-1]][0] and Page(lost.alarm, lost.severity) not in pages:
                pages = [
                    *pages,
                    Page(lost.alarm, lost.severity),
                ]  # it has come back, but its windows have not
                self._page(place, dated[told[-1]][0], pages[-1])
            if not (dated := {at: each for at, each in dated.items() if at not in told}):
                return
            rank = max(RANKS[match.severity] for _, match in dated.values())
            flood = Flood([*dated], pages, any(RANKS[each.severity] >= rank for each in pages))
        worst, last, since_ms = (
            worst_of([*dated.values()]),
            dated[flood.matches[-1]],
            dated[flood.matches[0]][0],
        )
        site, current = self._site_of(timeline[flood.matches[-1]].query_id, place), self._open.get(place)
        numbers = [page.alarm for page in flood.pages]
        own = current if current and current.alarm in numbers else numbers and register.numbered(numbers[-1])
        if not numbers:
            own = next(
                (a for a in map(register.numbered, sorted(kin)) if a and since_ms <= a.since_ms <= last[0]),
                None,
            )
        is_newest = not timeline.get(flood.matches[-1] + 1)
        if (
            own
            and own.state not in OPEN
            and (is_newest or (own.state == State.WITHDRAWN and not flood.is_covered))
        ):
            own = None
        alarm, is_told = own or current, bool(own and flood.is_covered)
        if alarm and alarm.exercise is False and last[1].exercise:
            return
        is_moved = bool(alarm and site.is_other_than(alarm))
        if alarm and alarm is current and (is_moved or (alarm.exercise and not last[1].exercise)):
            if not is_moved or last[0] > alarm.last_match_ms:
                register.change(cause._replace(note=MOVED if is_moved else DRILLED), alarm, Change.WITHDRAWN)
                current = None
            alarm = None
        if alarm:
            return self._note(
                place, alarm, worst, last, [dated[0]] if is_worse and 0 in dated else [], is_told
            )
        is_late = bool(timeline.get(1))
        alarm = register.begin(
            cause, timeline.name, self._rule, place, site, worst, last, since_ms=since_ms, late=is_late
        )
        self._page(place, worst[0], Page(alarm.alarm, alarm.severity))
        if current:
            register.give_way(cause._replace(note=MOVED), alarm, current)
        else:
            self._open[place] = alarm

    def _note(
        self, place: Place, old: Alarm, worst: Dated, last: Dated, news: list[Dated], is_told: bool
    ) -> None:
        alarm = self._register.note_matches(self._cause, old, self._rule, worst, last, news, is_told)
        if alarm.severity != old.severity:
            self._page(place, worst[0], Page(alarm.alarm, alarm.severity))
        elif alarm.event != old.event:
            self._page(place, alarm.again_ms or 0, Page(alarm.alarm, alarm.repeated_severities[-1]))
        if alarm.state in OPEN:
            self._open[place] = self._dated_back(place, alarm) if is_told else alarm

    def _dated_back(self, place: Place, alarm: Alarm) -> Alarm:
        """If window 0 is the one just before its first, it began with the run which that ends."""
        timeline = self._timeline
        if not timeline[0].end_ms < alarm.since_ms <= (timeline.get(1) or timeline[0]).end_ms:
            return alarm
        run = [*takewhile(lambda at: place in timeline[at].matches, timeline.walk(0, -1))]
        return self._register.date_back(alarm, timeline[run[-1]].end_ms) if run else alarm

    def _page(self, place: Place, end_ms: int, page: Page) -> None:
        timeline = self._timeline
        at = next(
            at
            for at in timeline.walk(0, 1 if end_ms > timeline[0].end_ms else -1)
            if timeline[at].end_ms == end_ms and place in timeline[at].matches
        )
        pages = timeline[at].pages
        timeline.edit(at, pages={**pages, place: [*pages.get(place, ()), page]})
