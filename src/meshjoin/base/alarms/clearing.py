"""Takes each open alarm to its all-clear: has its calm's readings fetched and examined, or says why not.

Only the results are stored. What is wanted follows from the stored windows, so a restart loses nothing.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import NamedTuple, Protocol

from meshjoin.alarms.calms import SLACK, calm_end, last_word, needed, to_examine
from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.findings import Place
from meshjoin.alarms.judge import Judge
from meshjoin.alarms.model import Alarm, Change, Rule
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.summaries import Summaries
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.verdicts import AWAITED, Key, Verdict, Window
from meshjoin.base.alarms.evidence import ClearingEvidence, Gathering
from meshjoin.base.alarms.examination import Case, examine
from meshjoin.base.alarms.places import UNSTATED, Watch, lacking, named
from meshjoin.base.alarms.samples import Lacking, Life
from meshjoin.base.evidence.ledger import Ledger
from meshjoin.base.repair.needs import Need, Needs, gathered
from meshjoin.base.results.workers import Workers
from meshjoin.deployment import DAY_MS, Deployment
from meshjoin.query.marks import MARKED, Mark, differing, marks_of
from meshjoin.store.store import Store

STEP_MS = 1_000
LEAD_MS = 20_000  # for which a source is not asked, since its partners may prove dry
PATIENCE_MS = 120_000  # after which an alarm says that it waits for readings
RETRY_MS = 60_000  # between two looks at a place of whose sources nothing has been heard
FOLLOW_MS = 600_000  # between two fetches of the readings whose steps an all-clear will need
SOURCES_AT_ONCE = 500  # that are looked at in one step, which holds up the loop
PLACES_AT_ONCE = 200  # after whose alarms have been gone through, other results wait for the next step
WAITING = "it waits for the log of"
REPLACED = "its node has been replaced, and the new one has an alarm"
UNWATCHED = "the query no longer reads {} for this place"


class Rules(Protocol):
    def rule(self, name: str) -> Rule | None: ...

    def watch(self, name: str, query_id: int, start_ms: int | None = None) -> Watch: ...

    def judge(self, cause: Cause, timeline: Timeline) -> Judge: ...

    def is_current(self, name: str, end_ms: int) -> bool: ...

    def marks(self) -> list[Mark]: ...


@dataclass
class _Wait:
    """Of one place, for the readings of one window."""

    since_ms: int
    due_ms: int = 0  # of the next look, unless one of `lacking` is heard from sooner
    version: int = 0  # of the evidence at the last
    lacking: Mapping[int, Lacking | None] = field(default_factory=dict)  # see `Gathering.of`


class Clearing:
    def __init__(
        self, deployment: Deployment, store: Store, register: Register, exercises: Exercises,
        workers: Workers, rules: Rules, live: Callable[[], Ledger],
    ) -> None:  # fmt: skip
        self._deployment, self._store, self._register, self._rules = deployment, store, register, rules
        self._exercises, self._workers, self.evidence = exercises, workers, ClearingEvidence(deployment, live)
        self.needs: Needs = {}
        self._wanted = defaultdict[tuple[str, Key], dict[Place, _Wait]](dict)
        self._awaited: Mapping[tuple[str, Place], Collection[int]] = {}  # the stations that are overdue
        self._jobs: dict[tuple[str, Key], tuple[Rule, Future[dict[Place, str]]]] = {}
        self._resumed: dict[str, Rule | None] = {}
        self._followed: dict[int, tuple[int, int]] = {}  # by index
        self._stepped_ms = self._forgot_ms = 0

    def note(self, cause: Cause, timeline: Timeline) -> None:
        """Inside the transaction that has changed its window 0."""
        name, alarms = timeline.name, self._register.of(timeline.name)
        if not alarms:
            return
        newest = Timeline.at_newest(self._store, name, timeline.rule) if timeline.get(1) else timeline
        if not (newest and self._rules.is_current(name, newest[0].end_ms)):
            return
        self._hand_over(cause, alarms)
        judge, is_present = self._rules.judge(cause, newest), self._is_present(cause.at_ms, newest)
        for place, alarm in alarms.items():
            at = self._calm_end(newest, place) if is_present else None
            last = newest.first_from(alarm.last_match_ms) if at is not None else None
            if at is not None and not (last and last.reaches_ms > newest[at].end_ms):
                judge.clear(place, at)
                continue
            word = newest[last_word(newest, place)]
            why = word.why_unknown(place)
            if word is not newest[0] and (overdue := self._awaited.get((name, place))):
                why = f"{WAITING} {named(self._deployment.registry.nodes_at(overdue))}"
            elif word is not newest[0] and word.verdict(place) is not Verdict.QUIET:
                why = why or alarm.unknown_because  # only an examination can make it known
            self._register.note_doubt(cause, alarm, why, max(word.follows_ms, alarm.last_match_ms))
            for each in dict.fromkeys([timeline, newest]):
                self._want(cause.at_ms, each, place, 0, bool(why))
        newest.save()
        self._keep_what_came(timeline, alarms)
        if any(
            place not in alarms or each.alarm != alarms[place].alarm
            for place, each in self._register.of(name).items()
        ):
            self.note(cause, newest)  # a clearing has parted two floods, and the other has been raised

    def step(self, now_ms: int, names: Collection[str]) -> None:
        """`names` are those of the rules. Raises StoreError, and then does the same again next time."""
        for name in [each for each in names if self._resumed.get(each) is not self._rules.rule(each)]:
            self._resume(now_ms, name)
        if now_ms - self._stepped_ms >= STEP_MS:
            if (until_ms := now_ms - now_ms % FOLLOW_MS) > self._stepped_ms:
                self._followed = {s: (ms, until_ms) for name in names for s, ms in self._with_steps(name)}
            self._stepped_ms, left = now_ms, SOURCES_AT_ONCE
            for name, key in [each for each in self._wanted if each not in self._jobs]:
                left -= self._gather(now_ms, name, key, left)
            self._ask(now_ms)
        left = PLACES_AT_ONCE
        for (name, key), (rule, job) in [*self._jobs.items()]:
            if job.done() and left > 0:
                if not job.exception() and rule == self._rules.rule(name):
                    self._conclude(now_ms, name, key, job.result())
                    left -= len(self._register.of(name)) + len(job.result())
                del self._jobs[name, key]
        if now_ms - self._forgot_ms >= PATIENCE_MS:
            self._forgot_ms, floors_ms = now_ms, (ms for name in names for ms in self._needed_from_ms(name))
            self.evidence.forget_before(min([now_ms - 2 * PATIENCE_MS, *floors_ms]))

    def _hand_over(self, cause: Cause, alarms: dict[Place, Alarm]) -> None:
        """A retired node's alarm could never clear. It is withdrawn once another node on its spot has one."""
        stations, index_of = self._deployment.stations, self._deployment.index_of
        own = {place: each for place, each in alarms.items() if len(each.nodes) == len(place) == 1}
        gone = {place for place, each in own.items() if stations[index_of[each.nodes[0]]].is_absent}
        spots = {
            (stations[index_of[a.nodes[0]]].kind, a.x, a.y) for p, a in own.items() if gone and p not in gone
        }
        for place in sorted(gone, key=repr):
            if (stations[index_of[own[place].nodes[0]]].kind, own[place].x, own[place].y) in spots:
                self._register.change(cause._replace(note=REPLACED), alarms.pop(place), Change.WITHDRAWN)

    def _is_present(self, now_ms: int, newest: Timeline) -> bool:
        """Whether no later window is overdue, as after an outage. The flood may be back in that."""
        windows = self._rules.watch(newest.name, newest[0].query_id).entry.query.windows
        next_ms = windows.end_of(windows.first_ending_from(newest[0].end_ms + 1))
        return now_ms <= next_ms + self._deployment.settings.deadline_ms

    def _calm_end(self, newest: Timeline, place: Place) -> int | None:
        """A window that was found quiet no longer is, once its sources' marks have changed."""
        while (last := calm_end(newest, place)) is not None:
            calm = islice(newest.walk(last, -1), needed(newest, last))
            whys = {at: why for at in calm if (why := self._why_marked(newest.name, newest[at], place))}
            for at, why in whys.items():
                newest.edit(at, examined={**newest[at].examined, place: why})
            if not whys:
                break
        return last

    def _resume(self, now_ms: int, name: str) -> None:
        """After a restart, or under a new rule: what its open alarms wait for."""
        alarms, rule = self._register.of(name), self._rules.rule(name)
        newest = Timeline.at_newest(self._store, name, rule) if alarms and rule else None
        for place, alarm in alarms.items() if newest else ():
            assert newest
            floods = Summaries(newest).touching(place, alarm.since_ms)
            last_ms = alarm.last_match_ms if floods else alarm.since_ms
            for from_ms, until_ms in [(last_ms, newest[0].end_ms), *(e for f in floods for e in f.lulls_ms)]:
                for at in range(newest.at(until_ms), newest.at(max(from_ms, alarm.since_ms)) - 1, -1):
                    if not at or newest[at].examined.get(place) == AWAITED:
                        self._want(now_ms, newest, place, at, bool(alarm.unknown_because))
        self._resumed[name] = rule

    def _want(self, now_ms: int, timeline: Timeline, place: Place, at: int, is_unknown: bool) -> None:
        wanted, stale = to_examine(timeline, place, at, is_unknown)
        for each in wanted:
            self._wanted[timeline.name, timeline[each].key].setdefault(place, _Wait(now_ms))
        for each in stale:
            self._wanted.get((timeline.name, timeline[each].key), {}).pop(place, None)

    def _keep_what_came(self, timeline: Timeline, places: Iterable[Place]) -> None:
        """The windows' evidence may have let go of it by the time that it is needed."""
        window = timeline[0]
        if unexamined := [place for place in places if window.verdict(place) is Verdict.UNEXAMINED]:
            sources = self._rules.watch(timeline.name, window.query_id, window.start_ms).sources
            for node in set[int]().union(*map(sources.at, unexamined)):
                start_ms = max(window.start_ms, window.follows_ms)
                self.evidence.copy(self._deployment.index_of[node], start_ms, window.end_ms)

    def _gather(self, now_ms: int, name: str, key: Key, most: int) -> int:
        """Sets about the places whose readings are in. Returns how many sources it has looked at."""
        rule, alarms, wanted = self._rules.rule(name), self._register.of(name), self._wanted[name, key]
        window = (timeline := Timeline(self._store, name, rule, key)).get(0) if rule else None
        for place in [*wanted]:
            if not (window and place in alarms and window.verdict(place) is Verdict.UNEXAMINED):
                del wanted[place]
        if not (rule and window and wanted):
            del self._wanted[name, key]
            return 0
        watch = self._rules.watch(name, window.query_id, window.start_ms)
        gathering = Gathering(self.evidence, watch, window)
        results, cases = dict[Place, str](), dict[Place, Case]()
        for place, wait in wanted.items():
            has_news = now_ms >= wait.due_ms or self.evidence.has_news(wait.lacking, wait.version)
            if not has_news or gathering.count >= most:
                continue
            flood, is_early = _Flood.of(timeline, alarms[place]), now_ms < wait.since_ms + LEAD_MS
            if why := self._why_unwatched(name, window, place, alarms[place], flood):
                results[place] = why
                continue
            life = flood.life._replace(
                value=alarms[place].value, pasts=self._pasts(name, watch, window, flood)
            )
            case, wait.lacking = gathering.of(place, life, is_early, now_ms >= wait.since_ms + PATIENCE_MS)
            if isinstance(case, str):
                results[place] = case
            elif not wait.lacking:
                cases[place] = case
            wait.version = self.evidence.ledger.version
            wait.due_ms = (wait.since_ms + LEAD_MS if is_early else now_ms + RETRY_MS) * bool(wait.lacking)
        if results or cases:
            work = partial(_examined, results, watch, window, cases)
            self._jobs[name, key] = rule, self._workers.start(("examination", name), work)
        return gathering.count

    def _with_steps(self, name: str) -> Iterator[tuple[int, int]]:
        """Each source in alarm that has a `step`, and since when. Its readings are fetched as the flood goes
        on, or the all-clear would wait for hours of them."""
        alarms, rule = self._register.of(name), self._rules.rule(name)
        if alarms and rule and (newest := Timeline.at_newest(self._store, name, rule)):
            watch, stations = self._rules.watch(name, newest[0].query_id), self._deployment.stations
            kinds = {
                t.name for t, at in watch.columns_named(watch.deciding) if t.columns[at].step is not None
            }
            before_ms = newest[0].end_ms - newest[0].start_ms
            for place, alarm in sorted(alarms.items(), key=lambda each: -each[1].since_ms) if kinds else ():
                for index in map(self._deployment.index_of.__getitem__, watch.sources.at(place)):
                    if stations[index].kind in kinds and not stations[index].is_absent:
                        yield index, max(alarm.since_ms - before_ms, 0)

    def _pasts(self, name: str, now: Watch, window: Window, flood: "_Flood") -> tuple[Watch, ...]:
        """The same text, as it was bound when the place matched."""
        ids = sorted({each.query_id for each in flood if each.query_id < window.query_id})
        pasts = (self._rules.watch(name, each) for each in ids)
        return tuple(each for each in pasts if each.entry.query.select == now.entry.query.select)

    def _ask(self, now_ms: int) -> None:
        """An alarm that has waited for long says so."""
        waits = [
            (name, place, wait) for (name, _), each in self._wanted.items() for place, wait in each.items()
        ]
        spans = {
            (s, span.start_ms, span.end_ms) for *_, wait in waits for s, span in wait.lacking.items() if span
        }
        for index, span in [*self._followed.items()]:
            if lacked := self.evidence.lacking(index, *span):
                spans.add((index, lacked.start_ms, lacked.end_ms))
            else:
                del self._followed[index]
        spans = {each for each in spans if each[2] <= now_ms}  # a source can answer only for the past
        self.needs = gathered(
            (s, Need(start_ms, end_ms, frozenset())) for s, start_ms, end_ms in sorted(spans)
        )
        late = {
            (name, place): w.lacking
            for name, place, w in waits
            if w.lacking and now_ms - w.since_ms >= PATIENCE_MS
        }
        news, self._awaited = late.keys() - self._awaited.keys(), late
        for name in sorted({name for name, _ in news}):
            self._conclude(now_ms, name, None, {})

    def _why_unwatched(
        self, name: str, window: Window, place: Place, alarm: Alarm, flood: "_Flood"
    ) -> str | None:
        """A flood may have rested on any source that watched it. Only another match shows that it did not."""
        if alarm.exercise is False and self._exercises.touch(window.start_ms, window.end_ms):
            return "its readings are those of an exercise"
        if why := self._why_marked(name, window, place):
            return why
        now, fleet = self._rules.watch(name, window.query_id), self._deployment.fleet
        if fleet.version != now.entry.deployment.fleet.version:  # a change is coming into force
            stays = ((node, fleet.stays[node][-1]) for node in now.sources.at(place))
            spots = {node: (it.station.x, it.station.y) for node, it in stays if it.from_ms < window.end_ms}
            if moved := [n for n, spot in spots.items() if spot != now.spot_of(n)[1:]]:
                return lacking(moved, dict.fromkeys(moved, "moved"))
        if now.covers is None:
            return UNSTATED.format(now.lookups)
        if now.site(place).is_other_than(alarm) or not now.sources.at(place):
            return UNWATCHED.format("any source")
        oldest = flood.behind_last if now.entry.answerer.inputs else flood.last
        for earlier, is_last in (flood.first, False), (oldest, True), (flood.last, True):
            then = self._rules.watch(name, earlier.query_id, earlier.start_ms)
            if (
                then is not now
                and earlier.key <= window.key
                and (lost := now.lost_since(then, place, is_last))
            ):
                return UNWATCHED.format(named(lost))
        return None

    def _why_marked(self, name: str, window: Window, place: Place) -> str | None:
        """Too lately for that window's report."""
        watch = self._rules.watch(name, window.query_id)
        then, now = marks_of(watch.entry.deployment), self._rules.marks()
        marked = differing(then, now, window.start_ms, window.end_ms)
        marked = marked and marked & watch.sources.at(place)
        return lacking(marked, dict.fromkeys(marked, MARKED)) if marked else None

    def _conclude(self, now_ms: int, name: str, key: Key | None, results: dict[Place, str]) -> None:
        """With no key, it only brings the reasons up to date."""
        if rule := self._rules.rule(name):
            timeline = (
                Timeline(self._store, name, rule, key) if key else Timeline.at_newest(self._store, name, rule)
            )
            if timeline and timeline.get(0):
                with self._store.transaction(now_ms):
                    cause = Cause(now_ms, timeline[0].report)
                    self._rules.judge(cause, timeline).take_examination(results)
                    self.note(cause, timeline)

    def _needed_from_ms(self, name: str) -> Iterator[int]:
        alarms, rule = self._register.of(name).values(), self._rules.rule(name)
        if alarms and rule and (newest := Timeline.at_newest(self._store, name, rule)):
            window, columns = (
                newest[0],
                [c for t in self._deployment.settings.tables.values() for c in t.columns],
            )
            ends_ms = [window.end_ms, *(key[0] for each, key in self._wanted if each == name)]
            has_steps = any(each.step is not None for each in columns)
            if has_steps or any(each.nullable for each in columns):
                ends_ms += (alarm.since_ms - DAY_MS * has_steps for alarm in alarms)
            before_ms = (needed(newest) + SLACK) * (window.end_ms - window.follows_ms)
            yield min(ends_ms) - (window.end_ms - window.start_ms) - before_ms


class _Flood(NamedTuple):
    """The first window that an alarm has matched in, and the last."""

    first: Window
    last: Window
    behind_last: Window  # the first that ended within the last. Its inputs' reports may have made that match

    @classmethod
    def of(cls, timeline: Timeline, alarm: Alarm) -> "_Flood":
        first, last = (timeline.first_from(ms) or timeline[0] for ms in (alarm.since_ms, alarm.last_match_ms))
        return cls(first, last, timeline.first_from(last.start_ms + 1) or last)

    @property
    def life(self) -> Life:
        return Life(self.first.start_ms, self.last.start_ms, self.last.end_ms)


def _examined(
    known: dict[Place, str], watch: Watch, window: Window, cases: dict[Place, Case]
) -> dict[Place, str]:
    return known | (examine(watch, window, cases) if cases else {})
