"""Raises, escalates and clears a query's alarms, from what its windows say of each place.

A match *counts* once its spell has had a run of as many as the rule asks, with no quiet window between. After
each report, every match that counts belongs to an alarm that is at least as severe: the one that its spell
already has, even if that has cleared, or else the place's open one, or else a new one. So a flood is told at
its worst, in whatever order its windows are learnt.

Only the newest windows clear an alarm. See journal/decisions/alarms.md.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import groupby

from meshjoin.alarms.findings import Dated, Finding, Match, Place, Site
from meshjoin.alarms.model import OPEN, RANKS, Alarm, Change, Rule, State
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.timeline import SPELL_WINDOWS, Spell, Timeline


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
    ) -> None:
        self._register, self._cause, self._name, self._rule = register, cause, name, rule
        self._timeline, self._site_of = timeline, site_of
        self._open, self._raised = register.of(name), set[Place]()
        self._newest: list[Finding] = []
        self._untold = set[Place]()  # whose match in this window is new, or worse than it was

    def take(self, finding: Finding, is_running: bool, is_new_rule: bool) -> None:
        """While the query is not running, no window makes a place known."""
        timeline, earlier = self._timeline, self._timeline.get(0)
        finding.alarms.update(earlier.alarms if earlier else {})
        finding.spanned.update(earlier.spanned if earlier else ())
        timeline.revise(finding)
        self._newest, before_report = timeline.newest(), dict(self._open)
        for place, match in finding.matches.items():
            alarm, before = self._open.get(place), earlier and earlier.matches.get(place)
            if not (place in finding.alarms and before and RANKS[before.severity] >= RANKS[match.severity]):
                self._untold.add(place)
            if alarm and finding.end_ms >= alarm.since_ms:
                self._tell(place, alarm, [0])
            elif place in self._untold:
                self._take_match(place)
        for place in sorted({*finding.alarms, *finding.spanned}.difference(finding.matches), key=repr):
            if earlier and finding.is_quiet(place) and not earlier.is_quiet(place):
                self._split(place)
        for place, alarm in before_report.items():
            was = earlier and (place in earlier.matches, earlier.is_quiet(place))
            if was != (place in finding.matches, finding.is_quiet(place)) and not finding.doubt_of(place):
                self._tell_of_a_further_flood(place, is_told=self._open[place].event != alarm.event)
        if is_new_rule and finding.doubts:
            self._weigh_unknown()
        self._follow_newest(is_running)
        timeline.save()

    def _follow_newest(self, is_running: bool) -> None:
        newest, may_clear = self._newest[0], self._timeline.would_clear(self._newest)
        for place, alarm in self._open.items():
            if may_clear and all(each.is_quiet(place) for each in self._newest):
                self._register.change(self._cause, alarm, Change.CLEARED)
            elif is_running and (self._is_newest(0) or place in self._raised):
                since_ms = max(newest.follows_ms, alarm.last_match_ms)
                self._register.note_doubt(self._cause, alarm, newest.doubt_of(place), since_ms)

    def _tell_of_a_further_flood(self, place: Place, is_told: bool) -> None:
        """If this window shows a calm between two of the open alarm's matches, or is the match after one."""
        timeline, alarm = self._timeline, self._open[place]
        if timeline[0].end_ms > alarm.last_match_ms:
            return
        if timeline.calm_beside(place) > (alarm.again_ms or alarm.since_ms):
            later = filter(None, map(timeline.get, range(SPELL_WINDOWS)))
            if match := next((each.matches[place] for each in later if place in each.matches), None):
                self._open[place] = self._register.note_further_flood(
                    self._cause, alarm, match.severity, is_told
                )

    def _take_match(self, place: Place) -> None:
        """A neighbour that has an alarm is of the same spell, and saves reading the rest of that."""
        if place in self._open or place not in self._newest[0].matches:
            for at in 0, -1, 1:
                if self._is_told(place, at):
                    return self._tell(place, self._alarm_of(place, at), [0])
        self._weigh(place, self._timeline.spell(place, 0))

    def _weigh_unknown(self) -> None:
        """A new rule may be content with the matches from before a place was cut off."""
        earlier = filter(None, map(self._timeline.get, range(-SPELL_WINDOWS, 0)))
        for place in sorted({place for each in earlier for place in each.matches}, key=repr):
            if place not in self._open and self._timeline[0].doubt_of(place):
                self._weigh(place, self._timeline.spell(place, 0))

    def _split(self, place: Place) -> None:
        """What passed for one spell may be two, of which one has had no alarm."""
        timeline = self._timeline
        for step in -1, 1:
            beside = range(step, step * (self._rule.clear_after + 1), step)
            at = next((at for at in beside if (each := timeline.get(at)) and not each.is_quiet(place)), None)
            if at is None:
                continue
            spell = timeline.spell(place, at)
            told = [at for at in spell.windows if self._is_told(place, at)]
            for number, windows in groupby(told, lambda at: timeline[at].alarms[place]):
                alarm = self._register.numbered(number)
                if alarm and alarm.state not in OPEN and not _overlap(alarm, spell):
                    for window in list(windows):
                        del timeline.editing(window).alarms[place]
            self._weigh(place, spell)

    def _weigh(self, place: Place, spell: Spell) -> None:
        timeline, counted, run = self._timeline, list[int](), list[int]()
        for _, windows in groupby(spell.windows, lambda at: timeline[at].is_quiet(place)):
            run = [at for at in windows if place in timeline[at].matches or self._is_told(place, at)]
            if counted or len(run) >= self._rule.raise_after or any(map(partial(self._is_told, place), run)):
                counted += run
        told = [at for at in counted if self._is_told(place, at)]
        news = [at for at in counted if place in timeline[at].matches and (at == 0 or at not in told)]
        if not news:
            return
        run = [at for at in run if place in timeline[at].matches]
        if len(run) >= self._rule.raise_after and self._is_newest(run[-1]) and news[-1] in run:
            return self._tell(place, None, sorted({*news, run[-1]}))  # it goes on, whatever has ended
        is_young = len(run) < self._rule.raise_after and not set(run) & set(told)
        if is_young and place not in self._open and self._is_newest(spell.windows[-1]):
            news = [
                at for at in news if at not in run
            ]  # it may yet raise one, which an ended one must not hide
        if not news:
            return
        nearest = max((at for at in told if at <= news[0]), default=min(told, default=None))
        self._tell(place, None if nearest is None else self._alarm_of(place, nearest), news)
        ends = [*news, news[0] if nearest is None else nearest]
        for at in range(min(ends), max(ends)):
            if timeline[at].doubt_of(place) and place not in timeline[at].spanned:
                timeline.editing(at).spanned.add(place)

    def _tell(self, place: Place, alarm: Alarm | None, windows: Sequence[int]) -> None:
        """Makes these matches that alarm's, if it can take them."""
        register, cause, rule = self._register, self._cause, self._rule
        matches = [(self._timeline[at].end_ms, self._timeline[at].matches[place]) for at in windows]
        matches = [each for each in matches if not each[1].exercise] or matches
        worst = max(reversed(matches), key=lambda each: RANKS[each[1].severity])
        site = self._site_of(place)
        if not (alarm and _can_take(alarm, site, worst[1], matches[-1][0])):
            alarm = self._open.get(place)
        if alarm and alarm.exercise is False and worst[1].exercise:
            return
        if alarm and (note := _why_outdated(alarm, site, matches[-1])):
            register.change(cause._replace(note=note), alarm, Change.WITHDRAWN)
            alarm = None
        if alarm:
            untold = (at for at in windows if (not self._is_told(place, at) if at else place in self._untold))
            news = [self._timeline[at].matches[place] for at in untold]
            real = [each.severity for each in news if each.exercise == worst[1].exercise]
            alarm = register.note_matches(cause, alarm, rule, worst, matches[-1], real)
        else:
            self._raised.add(place)
            alarm = register.begin(
                cause, self._name, rule, place, site, worst, matches[-1],
                since_ms=matches[0][0], late=not self._is_newest(0),
            )  # fmt: skip
        if alarm.state in OPEN:
            self._open[place] = alarm
        for at in windows:
            self._timeline.editing(at).alarms[place] = alarm.alarm

    def _is_told(self, place: Place, at: int) -> bool:
        finding = self._timeline.get(at)
        return bool(finding and place in finding.alarms and not finding.is_quiet(place))

    def _alarm_of(self, place: Place, at: int) -> Alarm | None:
        return self._register.numbered(self._timeline[at].alarms[place])

    def _is_newest(self, at: int) -> bool:
        return self._timeline[at][:2] == self._newest[0][:2]


def _can_take(alarm: Alarm, site: Site, match: Match, last_ms: int) -> bool:
    is_more = RANKS[match.severity] > RANKS[alarm.severity] or last_ms > (alarm.ended_ms or 0)
    if alarm.state == State.WITHDRAWN and is_more:
        return False
    return alarm.exercise in (None, match.exercise) and not site.is_other_than(alarm)


def _why_outdated(alarm: Alarm, site: Site, last: Dated) -> str | None:
    """Why an open alarm must give way to a new one for this match."""
    if alarm.exercise and not last[1].exercise:
        return "it was an exercise, and the place now has a real alarm"
    if site.is_other_than(alarm) and last[0] > alarm.last_match_ms:
        return "its node has been moved, and has an alarm where it now stands"
    return None


def _overlap(alarm: Alarm, spell: Spell) -> bool:
    return alarm.since_ms < spell.before_ms and spell.after_ms < alarm.last_match_ms
