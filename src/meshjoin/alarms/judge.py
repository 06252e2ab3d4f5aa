"""Pages each flood that no page covers, and clears an alarm whose newest windows have been examined as quiet.

So each flood is told at its worst, in whatever order its windows are learnt. A page goes to the alarm that
its flood already has, even if that has cleared, or else to the place's open one, or else to a new one.
See journal/decisions/measured-all-clear.md.
"""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import islice, takewhile
from typing import NamedTuple

from meshjoin.alarms.findings import Dated, Match, Place, Site, worst_of
from meshjoin.alarms.floods import SILENT_WINDOWS, Flood, Mark, floods_in, lulls_in, reach
from meshjoin.alarms.model import OPEN, RANKS, Alarm, Change, State
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.summaries import Summaries, Summary
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.told import TOLD_BEFORE
from meshjoin.alarms.verdicts import AWAITED, QUIET, Key, Page, Verdict, Window

MOVED = "its node has been moved, and has an alarm where it now stands"
DRILLED = "it was an exercise, and the place now has a real alarm"


class _Region(NamedTuple):
    windows: range
    before: Summary | None  # of the flood that goes on beyond its first, if one does
    after: Summary | None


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
        self._summaries = Summaries(timeline)
        self._sent: dict[Place, dict[Key, list[Page]]] = {}  # and not yet in a summary
        self._nearby: dict[int, set[Place]] = {}

    def take(self, window: Window, is_new_rule: bool = False) -> None:
        """A report's word on it."""
        timeline, earlier = self._timeline, self._timeline.get(0)
        window = window.revising(earlier) if earlier else self._with_lost_pages(window)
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
            if not (is_new_rule or earlier) and (flood := self._flood_that_goes_on(place)):
                dated = [(window.end_ms, match)]
                news = [] if self._was_told(place, window) else dated
                self._note(place, self._open[place], dated, news, is_told=True)
                self._sum_up_further(place, flood)
            elif is_new_rule or before != match:
                self._weigh(place, is_worse)
        is_same = earlier and (earlier.doubts, earlier.matches, earlier.lingering) == (
            window.doubts,
            window.matches,
            window.lingering,
        )
        if is_new_rule or (not is_same and (earlier or timeline.get(1))):
            for place in sorted(
                (self._wet_nearby(-1) | self._wet_nearby(1)).difference(window.matches), key=repr
            ):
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
        floods = self._summaries.touching(place, alarm.since_ms)
        lulls_ms = [
            ms for each in floods for lull in each.lulls_ms if lull[1] > alarm.since_ms for ms in lull
        ]
        if lulls_ms := lulls_ms if floods else [alarm.since_ms, alarm.last_match_ms]:
            self._weigh(place, around=range(timeline.at(min(lulls_ms)), timeline.at(max(lulls_ms)) + 1))

    def close(self, place: Place, at: int = 0) -> None:
        self._timeline.edit(at, closed=self._timeline[at].closed | {place})

    def _flood_that_goes_on(self, place: Place) -> Summary | None:
        """The usual case, which needs no weighing: the newest window follows the open alarm's flood too
        closely for a calm, and is no worse than that."""
        timeline, alarm, window = self._timeline, self._open.get(place), self._timeline[0]
        if not alarm or timeline.get(1) or alarm.exercise != window.matches[place].exercise:
            return None
        for at in islice(timeline.walk(-1, -1), min(self._rule.clear_after * window.stride, SILENT_WINDOWS)):
            each = timeline[at]
            if each.query_id != window.query_id or each.end_ms != timeline[at + 1].follows_ms:
                break
            if place in each.matches:
                for flood in self._summaries.touching(place, each.end_ms, each.end_ms):
                    is_paged = any(page.alarm == alarm.alarm for _, page in flood.pages)
                    is_worse = RANKS[window.matches[place].severity] > flood.rank_by(each.end_ms)
                    return flood if is_paged and not is_worse else None
                break
            if place in each.closed or place in each.taken_back:
                break
        return None

    def _sum_up_further(self, place: Place, flood: Summary) -> None:
        window = self._timeline[0]
        longer = flood.followed_by(window.end_ms, window.query_id, window.matches[place])
        for page in self._sent.pop(place, {}).get(window.key, ()):
            longer = longer._replace(pages=[*longer.pages, (window.end_ms, page)])
        self._summaries.replace(place, flood.last_ms, window.end_ms, [longer])

    def _wet_nearby(self, step: int) -> set[Place]:
        """The places that have ever had a row, on that side of window 0, within reach of its floods."""
        if step not in self._nearby:
            timeline, count = self._timeline, 2 * SILENT_WINDOWS * self._timeline[0].stride
            near = map(timeline.__getitem__, islice(timeline.walk(step, step), count))
            parts = (part for each in near for part in (each.matches, each.lingering, each.taken_back))
            self._nearby[step] = set[Place]().union(*parts)
        return self._nearby[step]

    def _mark(self, place: Place, at: int) -> Mark:
        window, alarm = self._timeline[at], self._open.get(place)
        if (verdict := window.verdict(place)) is Verdict.UNEXAMINED:
            is_awaited = alarm and alarm.since_ms < window.end_ms and place in window.examined
            verdict = Verdict.UNKNOWN if is_awaited else Verdict.QUIET
        elif verdict is Verdict.UNKNOWN and window.has_lost_its_log(place):
            verdict = Verdict.QUIET  # enough to part two floods, though it clears nothing
        facts = window.pages.get(place, ()), place in window.taken_back, place in window.closed
        if match := window.matches.get(place):
            site = self._site_of(window.query_id, place)
            return Mark(window, verdict, RANKS[match.severity], *facts, match.exercise, site)
        return Mark(window, verdict, -1, *facts)

    def _edge(self, place: Place, start: int, step: int, may_sum: bool) -> tuple[int, Summary | None]:
        """The end of that window's episode. Or one that is well inside a flood, with the summary of that."""
        timeline, summary, summed_at = self._timeline, None, None
        if not start and timeline.get(1) and place not in self._wet_nearby(step):
            return start, None

        def marks() -> Iterator[Mark]:
            nonlocal summary, summed_at
            inside = 0
            for at in timeline.walk(start, step):
                yield (mark := self._mark(place, at)).as_ever
                end_ms = mark.window.end_ms
                if may_sum and at != start and mark.rank >= 0 and not mark.window.reaches_ms:
                    if not (summary and summary.first_ms <= end_ms <= summary.last_ms):
                        summary, inside = next(iter(self._summaries.touching(place, end_ms, end_ms)), None), 0
                    if summary and (inside := inside + 1) >= self._rule.raise_after:
                        summed_at = at
                        return

        edge = start + step * (reach(marks(), self._rule.clear_after) - 1)
        return edge, summary if edge == summed_at else None

    def _region(self, place: Place, around: range, summed: Collection[int]) -> _Region:
        """The episodes that touch those windows, and any others that a replaced version's last window has."""
        timeline, region = self._timeline, around
        while True:
            first, before = self._edge(place, region[0], -1, -1 in summed)
            last, after = self._edge(place, region[-1], 1, 1 in summed)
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
                return _Region(region, before, after)

    def _marks(self, place: Place, region: _Region) -> list[Mark]:
        marks, before, after = [self._mark(place, at) for at in region.windows], region.before, region.after
        earlier = before.marks(place, marks[0].window.end_ms, -1) if before else []
        return [*earlier, *marks, *(after.marks(place, marks[-1].window.end_ms, 1) if after else ())]

    def _weigh(self, place: Place, is_worse: bool = False, around: range = range(1)) -> None:
        """`is_worse` if its match in window 0 is news."""
        alarm, own = self._open.get(place), self._timeline[0].key
        alarmed_ms = alarm.last_match_ms if alarm else None
        for summed in (-1, 1), (-1,), ():
            marks = self._marks(place, region := self._region(place, around, summed))
            floods = floods_in(marks, self._rule, alarmed_ms)
            is_contested = len(floods) > 1 and any(each.pages and each.rank < 0 for each in marks)
            if not is_contested and all(self._is_shown(place, region, marks, each) for each in floods):
                break
        kin = {page.alarm for mark in marks for page in mark.pages}
        for flood in floods:
            windows = [marks[at].window for at in flood.matches]
            if not flood.is_covered or any(each.key == own for each in windows):
                self._tell(place, flood, windows, kin, is_worse)
        self._sum_up(place, region, marks, floods)

    def _is_shown(self, place: Place, region: _Region, marks: Sequence[Mark], flood: Flood) -> bool:
        """Whether the summaries give its worst. Before a page, all that follows is read. If it has had none,
        so is all that came before, for its peak."""
        own = [marks[at] for at in flood.matches]
        is_cut = region.before and own[0].window.end_ms <= self._timeline[region.windows[0]].end_ms
        is_doubted = (region.after and not flood.is_covered) or (is_cut and not flood.pages)
        if is_doubted and not all(self._was_told(place, each.window) for each in own):
            return False
        if not (region.after and own[-1].is_summed):
            return True
        end_ms = self._timeline[region.windows[-1]].end_ms
        worst = max((each.rank for each in own if each.window.end_ms <= end_ms), default=-1)
        return worst >= region.after.rank_by(end_ms)

    @cached_property
    def _told_until_ms(self) -> int:
        return max((last_ms for *_, last_ms, _ in self._timeline.store.state(TOLD_BEFORE) or ()), default=-1)

    def _was_told(self, place: Place, window: Window) -> bool:
        """Its match, by a store that has since been lost."""
        dated = [(window.end_ms, window.matches[place])]
        return window.end_ms <= self._told_until_ms and self._register.was_told(
            self._timeline.name, place, dated
        )

    def _with_lost_pages(self, window: Window) -> Window:
        """The last match of an alarm that has come back may be unknown now, as if it had been taken back."""
        pages = {
            place: [Page(alarm.alarm, alarm.severity)]
            for place, alarm in self._open.items()
            if alarm.last_match_ms == window.end_ms
            and window.why_unknown(place)
            and self._register.was_told(alarm.rule, place, [(window.end_ms, Match(alarm.severity))])
        }
        return window._replace(pages=pages, taken_back=frozenset(pages)) if pages else window

    def _sum_up(self, place: Place, region: _Region, marks: list[Mark], floods: Sequence[Flood]) -> None:
        """With the pages that have just been sent."""
        from_ms, until_ms = (self._timeline[region.windows[at]].end_ms for at in (0, -1))
        if sent := self._sent.pop(place, None):
            marks = [m._replace(pages=[*m.pages, *sent.pop(m.window.key, ())]) for m in marks]
            floods = floods_in(marks, self._rule)
        lulls_ms = [
            *(each for each in (region.before.lulls_ms if region.before else ()) if each[1] <= from_ms),
            *lulls_in(marks, place, self._rule.clear_after),
            *(each for each in (region.after.lulls_ms if region.after else ()) if each[0] >= until_ms),
        ]
        summaries = [Summary.of(place, marks, flood, lulls_ms) for flood in floods]
        self._summaries.replace(place, from_ms, until_ms, summaries)

    def _tell(
        self, place: Place, flood: Flood, windows: Sequence[Window], kin: Collection[int], is_worse: bool
    ) -> None:
        """`kin` are the alarms of the floods beside it, which may have been raised for both."""
        timeline, register, cause = self._timeline, self._register, self._cause
        if told := [each for each in windows if self._was_told(place, each)]:
            pages, lost = flood.pages, self._open.get(place)
            if lost and lost.since_ms <= told[-1].end_ms and Page(lost.alarm, lost.severity) not in pages:
                pages = [*pages, Page(lost.alarm, lost.severity)]  # it has come back, but not its windows
                self._page(place, told[-1].end_ms, pages[-1])
            if not (windows := [each for each in windows if not self._was_told(place, each)]):
                return
            rank = max(RANKS[each.matches[place].severity] for each in windows)
            flood = flood._replace(pages=pages, is_covered=any(RANKS[e.severity] >= rank for e in pages))
        dated = [(each.end_ms, each.matches[place]) for each in windows]
        worst, last, since_ms = worst_of(dated), dated[-1], dated[0][0]
        site, current = self._site_of(windows[-1].query_id, place), self._open.get(place)
        numbers = [page.alarm for page in flood.pages]
        own = current if current and current.alarm in numbers else numbers and register.numbered(numbers[-1])
        if not numbers:
            own = next(
                (a for a in map(register.numbered, sorted(kin)) if a and since_ms <= a.since_ms <= last[0]),
                None,
            )
        is_newest = windows[-1].key == timeline.newest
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
            news = [
                each for each, window in zip(dated, windows, strict=True) if window.key == timeline[0].key
            ]
            return self._note(place, alarm, dated, news * is_worse, is_told)
        is_late = bool(timeline.get(1))
        alarm = register.begin(
            cause, timeline.name, self._rule, place, site, dated, since_ms=since_ms, late=is_late
        )
        self._page(place, worst[0], Page(alarm.alarm, alarm.severity))
        if current:
            register.give_way(cause._replace(note=MOVED), alarm, current)
        else:
            self._open[place] = alarm

    def _note(self, place: Place, old: Alarm, dated: list[Dated], news: list[Dated], is_told: bool) -> None:
        alarm = self._register.note_matches(self._cause, old, self._rule, dated, news, is_told)
        if alarm.severity != old.severity:
            self._page(place, worst_of(dated)[0], Page(alarm.alarm, alarm.severity))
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
        self._sent.setdefault(place, {}).setdefault(timeline[at].key, []).append(page)
        timeline.edit(at, pages={**pages, place: [*pages.get(place, ()), page]})
