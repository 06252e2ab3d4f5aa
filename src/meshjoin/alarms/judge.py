"""Raises, escalates and clears a query's alarms, from what its windows say of each place.

A match *counts* once its spell has had a run of as many as the rule asks, with no quiet window between.
A *page*, which is a raising or an escalation, is kept with the one window that it was about, and so is in
only one spell, however revisions part those. After each report, every spell has a page at least as severe as
each of its matches that count. So each flood is told at its worst, in whatever order its windows are learnt.

A page goes to the alarm that its spell already has, even if that has cleared, or else to the place's open
one, or else to a new one. Only the newest windows clear an alarm. See journal/decisions/alarm-spells.md.
"""

from collections.abc import Callable, Collection, Sequence
from functools import partial
from itertools import chain, count, islice, takewhile

from meshjoin.alarms.findings import Dated, Finding, Match, Page, Place, Site, worst_of
from meshjoin.alarms.model import OPEN, RANKS, Alarm, Change, Rule, State
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.timeline import SPELL_WINDOWS, Timeline

MOVED = "its node has been moved, and has an alarm where it now stands"


class Judge:
    """Of one report, inside its transaction."""

    def __init__(
        self,
        register: Register,
        cause: Cause,
        name: str,
        rule: Rule,
        timeline: Timeline,
        site_of: Callable[[Place], Site],
        why_unwatched: Callable[[Finding, Place, Alarm], str | None],
        overlap_ms: int,
    ) -> None:
        self._overlap_ms = overlap_ms  # as `Timeline.around` takes it
        self._why_unwatched = why_unwatched  # which a finding says only of the places that were then in alarm
        self._register, self._cause, self._name, self._rule = register, cause, name, rule
        self._timeline, self._site_of = timeline, site_of
        self._open, self._raised = register.of(name), set[Place]()
        self._worse = set[Place]()  # whose match in this window is new, or worse than it was

    def take(self, finding: Finding, is_running: bool, is_new_rule: bool) -> None:
        """While the query is not running, no window makes a place known."""
        timeline, earlier = self._timeline, self._timeline.get(0)
        if earlier:
            finding = finding._replace(pages=earlier.pages, told=earlier.told, spanned=earlier.spanned)
        timeline.revise(finding)
        for place, match in finding.matches.items():
            before = earlier and earlier.matches.get(place)
            if not before or RANKS[before.severity] < RANKS[match.severity]:
                self._worse.add(place)
            if place in self._worse or place in self._open or place not in finding.told:
                self._take_match(place)
                self._date_back(place)
        for place in sorted({*finding.told, *finding.spanned}.difference(finding.matches), key=repr):
            if earlier and finding.is_quiet(place) and not earlier.is_quiet(place):
                self._take_quiet(place)
        if earlier and earlier.doubts:
            self._review_overlap(earlier)
        if finding.doubts and (is_new_rule or (not earlier and timeline.get(1))):
            self._weigh_unknown()
        self._follow_newest(is_running)
        timeline.save()

    def _follow_newest(self, is_running: bool) -> None:
        newest = self._timeline.newest
        for place, alarm in self._open.items():
            why = newest.doubt_of(place)
            is_over = self._timeline.is_over(place) and not self._awaits_overlap(place)
            if (place in self._raised and newest.is_quiet(place)) or (is_over and not self._is_newest(0)):
                why = self._why_unwatched(newest, place, alarm)
            if is_over and not (
                why or any(self._why_unwatched(each, place, alarm) for each in self._timeline.last[1:])
            ):
                self._register.change(self._cause, alarm, Change.CLEARED)
            elif is_running and (self._is_newest(0) or place in self._raised):
                self._register.note_doubt(
                    self._cause, alarm, why, max(newest.follows_ms, alarm.last_match_ms)
                )

    def _awaits_overlap(self, place: Place) -> bool:
        """This window's match may lie in minutes that the next text has yet to report."""
        return (
            place in self._timeline[0].matches and self._timeline.newest.end_ms < self._timeline[0].reaches_ms
        )

    def _take_match(self, place: Place) -> None:
        """The nearest match that is told mostly saves reading the rest of the spell."""
        timeline, match = self._timeline, self._timeline[0].matches[place]
        self._take_over_page(place)
        earlier = (at for at in timeline.walk(place, 0, -1) if place in timeline[at].matches)
        near = next(chain(filter(partial(self._is_told, place), (0, -1, 1)), earlier), 0)
        if self._is_told(place, near) and (alarm := self._alarm_of(place, near)):
            page = timeline[near].told[place]
            is_plain = page.covers(match) or RANKS[match.severity] > RANKS[alarm.severity]
            if is_plain and (alarm.state in OPEN or place not in self._timeline.newest.matches):
                self._span(place, [near, 0])
                return self._tell(place, alarm, [0], [page])
        if not self._join_overlapping(place, spell := timeline.spell(place, 0)):
            self._weigh(place, spell)

    def _join_overlapping(self, place: Place, spell: range) -> bool:
        """A match that two texts have in the same minutes is one flood. Returns whether this is one."""
        timeline, match = self._timeline, self._timeline[0].matches[place]
        others = [at for at in timeline.around(self._overlap_ms) if self._is_told(place, at)]
        others += self._told_within(place, 0)
        if not others or any(place in timeline[at].matches for at in spell if at):
            return False
        at = max(others, key=lambda at: (timeline[at].told[place].covers(match), at))
        page, alarm = timeline[at].told[place], self._alarm_of(place, at)
        if at > 0 and place not in self._worse and self._is_told(place, 0) and page.covers(match):
            return True  # it was joined before, whatever has flooded since
        if not alarm or (alarm.state not in OPEN and place in timeline.newest.matches):
            return False
        if not (page.covers(match) or RANKS[match.severity] > RANKS[alarm.severity]):
            return False
        if at < 0:  # the longer window's page can stand for only one flood of the shorter ones
            if place not in timeline[at].pages:
                return False
            self._move_page(place, at, 0)
        self._tell(place, alarm, [0], [page])
        return True

    def _told_within(self, place: Place, at: int) -> list[int]:
        """The told matches that may be that window's: those inside it, or in the spell of an unknown one."""
        timeline = self._timeline
        inside = [*timeline.within(at)]
        unknown = [each for each in inside if timeline[each].doubt_of(place)]
        beyond = timeline.walk(place, unknown[-1], 1) if unknown else ()
        is_told = partial(self._is_told, place)
        return [*filter(is_told, inside), *islice(filter(is_told, beyond), 1)]

    def _review_overlap(self, earlier: Finding) -> None:
        """A replaced text's match may have been taken for a flood that this revision shows it was not."""
        timeline = self._timeline
        for at in [*timeline.around(self._overlap_ms)]:
            for place, match in timeline[at].matches.items():
                if earlier.doubt_of(place) and self._is_told(place, at):
                    pages = (timeline[each].told[place] for each in self._told_within(place, at))
                    if not any(page.covers(match) for page in pages):
                        self._weigh(place, timeline.spell(place, at))

    def _date_back(self, place: Place) -> None:
        """If this is the window just before the open alarm's first, that began with the run which it ends."""
        timeline, alarm = self._timeline, self._open.get(place)

        def is_its(at: int) -> bool:
            page = timeline[at].told.get(place) if self._is_told(place, at) else None
            return bool(alarm and page and page.alarm == alarm.alarm and place in timeline[at].matches)

        is_just_before = (
            alarm and timeline[0].end_ms < alarm.since_ms <= (timeline.get(1) or timeline[0]).end_ms
        )
        if alarm and is_just_before and (run := [*takewhile(is_its, count(0, -1))]):
            self._open[place] = self._register.date_back(alarm, timeline[run[-1]].end_ms)

    def _take_quiet(self, place: Place) -> None:
        """What passed for one spell may be two, or a row that people were called for may have gone."""
        timeline, page = self._timeline, self._timeline[0].pages.get(place)
        sides = [at for step in (1, -1) for at in islice(timeline.walk(place, 0, step), 1)]
        for at in sides:
            if page and (told := timeline[at].told.get(place)) and told.alarm == page.alarm:
                self._move_page(place, 0, at)
                page = None
        if page or (len(sides) == 2 and sides[0] not in timeline.walk(place, sides[1], 1)):
            for at in reversed(sides):
                self._weigh(place, timeline.spell(place, at))

    def _take_over_page(self, place: Place) -> None:
        """The open alarm's, if the row that it was for has gone, and no calm has followed."""
        alarm = self._open.get(place)
        if not alarm or any(self._is_told(place, at) for at in (0, -1)):
            return
        for at in range(-1, -self._rule.clear_after, -1):
            if not (finding := self._timeline.get(at)) or not finding.is_quiet(place):
                return
            if (page := finding.pages.get(place)) and page.alarm == alarm.alarm:
                return self._move_page(place, at, 0)

    def _weigh_unknown(self) -> None:
        """A new rule may be content with the matches from before a place was cut off. And a window that
        is judged out of turn, after a wipe, may make one run of those on either side."""
        earlier = filter(None, map(self._timeline.get, range(-SPELL_WINDOWS, 0)))
        for place in sorted({place for each in earlier for place in each.matches}, key=repr):
            if place not in self._open and self._timeline[0].doubt_of(place):
                self._weigh(place, self._timeline.spell(place, 0))

    def _weigh(self, place: Place, spell: range) -> None:
        """Tells those of its matches that count, and that none of its own pages is known to cover."""
        timeline, counted, run = self._timeline, list[int](), list[int]()
        pages = self._forget_other_spells(place, spell)
        needed = 1 if self._follows_long_silence(place, spell) else self._rule.raise_after
        for windows in timeline.runs(place, spell):
            run = [at for at in windows if place in timeline[at].matches or self._is_told(place, at)]
            if counted or len(run) >= needed or any(map(partial(self._is_told, place), run)):
                counted += run
        told = [at for at in counted if self._is_told(place, at)]
        news = [
            at
            for at in counted
            if place in timeline[at].matches and (at == 0 or not timeline[at].is_covered(place))
        ]
        if not news:
            return
        self._span(place, counted)
        run = [at for at in run if place in timeline[at].matches]
        goes_on = len(run) >= self._rule.raise_after and self._is_newest(run[-1]) and news[-1] in run
        latest = self._alarm_of(place, run[-1]) if goes_on and run[-1] in told else None
        if goes_on and not (latest and latest.state in OPEN):
            return self._tell(place, None, sorted({*news, run[-1]}), pages)  # it goes on, whatever has ended
        is_young = len(run) < self._rule.raise_after and not set(run) & set(told)
        if is_young and place not in self._open and self._is_newest(spell[-1]):
            news = [
                at for at in news if at not in run
            ]  # it may yet raise one, which an ended one must not hide
        if not news:
            return
        nearest = max((at for at in told if at <= news[0]), default=min(told, default=None))
        self._tell(place, None if nearest is None else self._alarm_of(place, nearest), news, pages)

    def _follows_long_silence(self, place: Place, spell: range) -> bool:
        """It may be the open alarm's own, whose page is too far back to be found."""
        alarm, before = self._open.get(place), self._timeline.get(spell[0] - 1)
        return bool(alarm and before and alarm.since_ms <= before.end_ms and not before.is_quiet(place))

    def _forget_other_spells(self, place: Place, spell: range) -> set[Page]:
        """Returns this one's own pages."""
        timeline, told = self._timeline, [at for at in spell if self._is_told(place, at)]
        pages = {timeline[at].pages[place] for at in told if place in timeline[at].pages}
        for at in told:
            known = timeline[at].told[place]
            if not any(page.alarm == known.alarm and page.covers(known) for page in pages):
                del timeline.editing(at).told[place]
                if own := timeline[at].pages.get(place):
                    timeline[at].told[place] = own
        return pages

    def _span(self, place: Place, windows: Collection[int]) -> None:
        timeline = self._timeline
        for at in range(min(windows), max(windows)):
            if place not in timeline[at].matches and place not in timeline[at].spanned:
                timeline.editing(at).spanned.add(place)

    def _tell(
        self, place: Place, alarm: Alarm | None, windows: Sequence[int], pages: Collection[Page]
    ) -> None:
        """Makes these matches that alarm's, if it can take them. The pages are their spell's."""
        register, cause, rule = self._register, self._cause, self._rule
        matches = [(self._timeline[at].end_ms, self._timeline[at].matches[place]) for at in windows]
        matches = [each for each in matches if not each[1].exercise] or matches
        worst, site = worst_of(matches), self._site_of(place)
        covering = {page.alarm: page for page in sorted(pages, key=_rank) if page.covers(worst[1])}
        if not (alarm and _can_take(alarm, site, worst[1], matches[-1][0], alarm.alarm in covering)):
            alarm = self._open.get(place)
        if alarm and alarm.exercise is False and worst[1].exercise:
            return
        if alarm and (note := _why_outdated(alarm, site, matches[-1])):
            register.change(cause._replace(note=note), alarm, Change.WITHDRAWN)
            alarm = None
        elsewhere = alarm if alarm and site.is_other_than(alarm) else None
        if before := None if elsewhere else alarm:
            untold = (
                at for at in windows if not self._is_told(place, at) or (at == 0 and place in self._worse)
            )
            ends_ms = {self._timeline[at].end_ms for at in untold}
            news = [each for each in matches if each[0] in ends_ms]
            alarm = register.note_matches(
                cause, before, rule, worst, matches[-1], news, before.alarm in covering
            )
        else:
            self._raised.add(place)
            alarm = register.begin(
                cause, self._name, rule, place, site, worst, matches[-1],
                since_ms=matches[0][0], late=not self._is_newest(0),
            )  # fmt: skip
            if elsewhere:
                alarm = register.give_way(cause._replace(note=MOVED), alarm, elsewhere)
        if alarm.state in OPEN:
            self._open[place] = alarm
        if not before or before.event != alarm.event:
            end_ms, page = _page_of(before, alarm)
            self._keep_page(place, next(at for at in windows if self._timeline[at].end_ms == end_ms), page)
            covering.setdefault(alarm.alarm, page)
        for at in windows:
            self._timeline.editing(at).told[place] = covering[alarm.alarm]

    def _move_page(self, place: Place, at: int, to: int) -> None:
        self._keep_page(place, to, self._timeline.editing(at).pages.pop(place))

    def _keep_page(self, place: Place, at: int, page: Page) -> None:
        finding = self._timeline.editing(at)
        if not ((kept := finding.pages.get(place)) and kept.alarm == page.alarm and kept.covers(page)):
            finding.pages[place] = finding.told[place] = page

    def _is_told(self, place: Place, at: int) -> bool:
        finding = self._timeline.get(at)
        return bool(finding and place in finding.told and not finding.is_quiet(place))

    def _alarm_of(self, place: Place, at: int) -> Alarm | None:
        return self._register.numbered(self._timeline[at].told[place].alarm)

    def _is_newest(self, at: int) -> bool:
        return self._timeline[at][:2] == self._timeline.newest[:2]


def _rank(page: Page) -> int:
    return RANKS[page.severity]


def _page_of(before: Alarm | None, alarm: Alarm) -> tuple[int | None, Page]:
    """What its latest event called people for, with the end of that window."""
    if before and before.severity == alarm.severity:
        return alarm.again_ms, Page(alarm.alarm, alarm.repeated_severities[-1])
    return alarm.severity_ms if before else alarm.since_ms, Page(alarm.alarm, alarm.severity)


def _can_take(alarm: Alarm, site: Site, match: Match, last_ms: int, is_told: bool) -> bool:
    if alarm.state == State.WITHDRAWN and (not is_told or last_ms > (alarm.ended_ms or 0)):
        return False
    return alarm.exercise in (None, match.exercise) and not site.is_other_than(alarm)


def _why_outdated(alarm: Alarm, site: Site, last: Dated) -> str | None:
    """Why an open alarm must give way to a new one for this match."""
    if alarm.exercise and not last[1].exercise:
        return "it was an exercise, and the place now has a real alarm"
    if site.is_other_than(alarm) and last[0] > alarm.last_match_ms:
        return MOVED
    return None
