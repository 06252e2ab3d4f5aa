"""The base's alarms: their rules, what each report does to them, and what an operator can.

A report's alarms are written in its own transaction, so no kill can part them. The rows are looked through
beforehand, beside the loop. An operator's change is one commit, or raises and changes nothing.
"""

from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from itertools import chain, pairwise
from weakref import WeakKeyDictionary

import pyarrow as pa

from meshjoin.alarms import records
from meshjoin.alarms.acts import act, require_all_seen
from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.findings import Place, Site, place_of
from meshjoin.alarms.judge import Judge
from meshjoin.alarms.model import Alarm, AlarmRefused, Change, Rule, Seen
from meshjoin.alarms.receivers import Receivers
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.timeline import Timeline
from meshjoin.alarms.verdicts import Window
from meshjoin.base.alarms.clearing import Clearing
from meshjoin.base.alarms.coverage import Coverage
from meshjoin.base.alarms.equipment import DEAD_SENSOR, RULES, ArchiveHealth, Equipment
from meshjoin.base.alarms.evidence import told_of_gaps
from meshjoin.base.alarms.fitting import fitted_to
from meshjoin.base.alarms.levels import for_earlier_text, measure_of, why_idle, why_unreachable
from meshjoin.base.alarms.places import Origins, Sighting, Watch
from meshjoin.base.catalog import Catalog, Entry, NoSuchQuery
from meshjoin.base.catalog.handover import last_needed_ms, overlap_from_ms
from meshjoin.base.catalog_api import LONG_WAIT_MS
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.overview import Overview
from meshjoin.base.repair.needs import Needs, gathered
from meshjoin.base.results.answers import Rows
from meshjoin.base.results.workers import AtOnce, Workers
from meshjoin.deployment import Deployment
from meshjoin.query.marks import Mark, marks_of
from meshjoin.query.model import QueryError
from meshjoin.query.sql.statement import read_windows
from meshjoin.store.store import LATEST_MS, QueryRecord, Report, Store, StoreError
from meshjoin.store.tables import ALARM_RULES
from meshjoin.wire.messages import Bounded, Hole, Logged
from meshjoin.wire.model import Reading

EVER_ALARMS, FORMER_RULES = "ever alarms", "former alarm rules"  # keys of the state
PLACE_ORIGINS, EARLIER_TEXTS = "alarm place origins", "alarm rules of earlier texts"
STOPPED = "its query is"  # begins a reason for doubt
KEPT_WATCHES = 200  # of versions, besides one for each rule
MOST_FORMER_RULES = 20  # of one query, which named other columns

Newest = tuple[Report, pa.Table]
"""The last word on a query's newest window, with all its rows."""


class Alarms:
    def __init__(
        self,
        deployment: Deployment,
        store: Store,
        catalog: Catalog,
        key: bytes,
        now_ms: int,
        evidence: Callable[[], Evidence],
        workers: Workers | None = None,
    ) -> None:
        self._evidence = evidence
        self._store, self._catalog, self._register = store, catalog, Register(store)
        self.exercises = Exercises(store)
        self._equipment = Equipment(deployment, store, self._register, self.exercises, now_ms)
        self._sightings = WeakKeyDictionary[Hashable, Sighting]()
        self._watches: dict[tuple[object, ...], Watch] = {}  # the least lately used first
        parts = store, self._register, self.exercises, workers or AtOnce()
        self._clearing = Clearing(deployment, *parts, self, lambda: evidence().ledger)
        self._coverage = Coverage(deployment, *parts, self, lambda: evidence().ledger)
        self.receivers = Receivers(store, key)
        self.is_copied: Callable[[], Mapping[str, bool | None]] = dict
        """Whether changes and reports have a copy off the base's disk. Only a deployment says."""
        self.archive_health: Callable[[int], ArchiveHealth] | None = None
        self._unset = dict(deployment.alarm_rules)
        self._expected: Rule | None = None
        self.load()

    def load(self) -> None:
        self._rules = {name: (rule, from_ms) for name, rule, from_ms in self._store.read(records.rules)}
        self._origins: dict[str, Origins] = self._store.state(PLACE_ORIGINS) or {}
        former = self._store.state(FORMER_RULES) or {}
        self._former = {name: [*map(Rule.model_validate_json, rules)] for name, rules in former.items()}
        self._of_earlier_texts = {  # the present measure, and each rule with the first text it was not for
            name: (measure, [(text, Rule.model_validate_json(rule)) for text, rule in rules])
            for name, (measure, rules) in (self._store.state(EARLIER_TEXTS) or {}).items()
        }

    # Rules

    def is_alarm(self, name: str) -> bool:
        return name in self._rules

    def rule(self, name: str) -> Rule | None:
        return self._rules[name][0] if name in self._rules else None

    def warnings(self) -> list[str]:
        return [*self.receivers.warnings([*self._rules, *RULES])]

    def marks(self) -> list[Mark]:
        return marks_of(self._catalog.deployment_with(None))

    def is_current(self, name: str, end_ms: int) -> bool:
        """Whether the query has run ever since that window."""
        versions = [each.record for each in self._catalog.all_running if each.record.name == name]
        return bool(versions) and end_ms >= self._unbroken_from_ms(versions[-1])

    def unwatched(self, table: str | None = None) -> dict[str, Callable[[], str | None]]:
        """By running query that is an alarm, or that also reads that table. Any thread may make the call."""
        versions = (each for each in self._catalog.all_running if each.record.name in self._rules)
        return {
            each.record.name: self.watch(each.record.name, each.record.id).caveats
            for each in versions
            if table is None or table.lower() in each.answerer.tables
        }

    def require_columns(self, entry: Entry) -> None:
        """Raises QueryError if a new version would blind the alarm of its name."""
        if self._expected:
            _require_reachable(fitted_to(self._expected, entry.answerer), entry)
        elif (known := self._rules.get(entry.record.name)) and not self._is_replaced(entry):
            try:
                fitted_to(known[0], entry.answerer)
                if not entry.record.renews and (why := why_unreachable(known[0], entry.answerer)):
                    raise AlarmRefused(why)
            except AlarmRefused as error:
                raise QueryError.at(
                    entry.record.sql, 0, f"{error}: change or remove the alarm first"
                ) from None

    def _is_replaced(self, entry: Entry) -> bool:
        """Whether it renews a text that only finishes its windows, and need not fit its successor's rule."""
        latest = self._catalog.latest(entry.record.name)
        return bool(latest and entry.record.renews and entry.record.renews < (latest.renews or latest.id))

    def require_reachable(self, name: str, rule: Rule) -> None:
        """Raises AlarmRefused if the query's present text hides rows that this rule needs."""
        if (record := self._catalog.latest(name)) and record.state in ("running", "paused"):
            _require_reachable(rule, self._catalog.entry(record.id))

    def blind_until_ms(self, now_ms: int, name: str) -> int | None:
        """The end of its first window, if that is far off and no earlier text reports meanwhile."""
        waits = [
            (each.query.windows, self._catalog.first_start_ms(each.record, each.query.windows))
            for each in self._catalog.all_owing
            if each.record.name == name
        ]
        skipped_ms = [windows.end_of(windows.last_before(first_ms)) for windows, first_ms in waits]
        from_ms = max(now_ms, self._catalog.deployment_with(None).settings.warmup_ms)
        is_far = min(skipped_ms, default=0) >= from_ms + LONG_WAIT_MS
        return min(windows.end_of(first_ms) for windows, first_ms in waits) if is_far else None

    def why_idle(self, name: str) -> str | None:
        """If its latest text has a threshold that its rule overrides."""
        texts = {
            _text_of(each): each.answerer for each in self._catalog.all_owing if each.record.name == name
        }
        if len(texts) < 2 or not (rule := self.rule(name)):
            return None
        return why_idle(rule, *(texts[each] for each in sorted(texts)[-2:]))

    def require_rule(self, name: str, *rules: Rule | None) -> None:
        """Raises AlarmRefused unless the query has one of these, where None is no rule."""
        known = next((rule for each, (rule, _) in self._rules.items() if each.lower() == name.lower()), None)
        if _spelling(known) not in map(_spelling, rules):
            raise AlarmRefused(
                f"the rule of {name} has been changed since you read it, and nothing has changed now: "
                "read it again, and make your change to that"
            )

    @contextmanager
    def expecting(self, now_ms: int, rule: Rule, newest: Newest | None) -> Iterator[None]:
        """Inside, a version is committed together with this rule. One that does not fit raises
        AlarmRefused."""
        self._expected = rule
        self._catalog.along_with = lambda entry: self._set_rule(now_ms, entry, rule, newest)
        try:
            yield
        finally:
            self._expected = self._catalog.along_with = None
            self.load()

    def set_rule(self, now_ms: int, name: str, rule: Rule, newest: Newest | None = None) -> tuple[str, Rule]:
        """For the query's newest window and all later ones. The rule that it has already takes no commit."""
        record = self._catalog.latest(name)
        if not record or record.state not in ("running", "paused"):
            raise NoSuchQuery(f"there is no running or paused query named {name}")
        try:
            self._set_rule(now_ms, self._catalog.entry(record.id), rule, newest)
        finally:
            self.load()
        return record.name, self._rules[record.name][0]

    def _set_rule(self, now_ms: int, entry: Entry, rule: Rule, newest: Newest | None) -> None:
        name, rule = entry.record.name, fitted_to(rule, entry.answerer)
        versions = [each for each in self._catalog.all_owing if each.record.name == name]
        versions += [entry] * (entry.record.state == "running")
        ends_ms = (t.query.windows.end_of(t.query.windows.last_before(t.next_start_ms)) for t in versions)
        unbroken_ms = self._unbroken_from_ms(entry.record)
        first_ms = max(min([now_ms, *ends_ms]), unbroken_ms)
        old, from_ms = self._rules.get(name, (rule, first_ms))
        if old == rule and name in self._rules:
            return
        is_moved = [*map(str.lower, old.place)] != [*map(str.lower, rule.place)]
        if is_moved and self._register.of(name):
            raise AlarmRefused(f"{name} has open alarms by other places: remove its rule first")
        with self._store.transaction(now_ms):
            self._save(self._rules | {name: (rule, from_ms)}, forgotten=None)
            if is_moved:
                self._keep(PLACE_ORIGINS, name, entry.answerer.station_columns())
            if (old.place, old.severity_column) != (rule.place, rule.severity_column):
                former = [old, *(each for each in self._former.get(name, ()) if each != old)]
                self._keep(FORMER_RULES, name, [*map(Rule.model_dump_json, former[:MOST_FORMER_RULES])])
            if old != rule or name in self._of_earlier_texts:
                earlier = dict(self._of_earlier_texts.get(name, ("", []))[1])
                earlier = {_text_of(entry): old} | earlier if name in self._rules else {}
                kept = [(text, earlier[text].model_dump_json()) for text in sorted(earlier)]
                self._keep(EARLIER_TEXTS, name, [measure_of(rule, entry.answerer), kept[-MOST_FORMER_RULES:]])
            self.load()  # the caller does so again, in case the commit fails
            is_running = entry.record.state == "running"
            if is_running and newest and (end_ms := newest[0].window_end) >= max(from_ms, unbroken_ms):
                report = newest[0]
                version = self._catalog.entry(report.query_id).with_leavers(report.window_start)
                sighting = Sighting.of(self._watch(rule, version), lambda: newest[1])
                self._take(Cause(now_ms, report.report), report, sighting, end_ms, is_new_rule=True)

    def _keep(self, key: str, name: str, value: object) -> None:
        """In a part of the state that goes by rule."""
        kept = {each: own for each, own in (self._store.state(key) or {}).items() if each in self._rules}
        self._store.put_state(key, kept | {name: value})

    def _unbroken_from_ms(self, latest: QueryRecord) -> int:
        """Just after the query was last dropped or paused, before this version."""
        versions = [
            each for each in self._catalog.named(latest.name) if each.admitted and each.id < latest.id
        ]
        ends_ms = ((old.dropped_ms or 0, new.submitted_ms) for old, new in pairwise([*versions, latest]))
        return max((end_ms + 1 for end_ms, next_ms in ends_ms if end_ms <= next_ms), default=0)

    def step(self, now_ms: int) -> None:
        self._set_given_rules(now_ms)
        with suppress(StoreError, OSError):  # it waits for room on the disk, or for the SQL engine
            self._clearing.step(now_ms, self._rules)
            self._coverage.step(now_ms, self._covered())

    @property
    def needs(self) -> Needs:
        """What to ask of the sources' logs."""
        return gathered(chain(self._clearing.needs.items(), self._coverage.needs.items()))

    def _covered(self) -> dict[str, Watch]:
        """By query, for the rules that name tables which must cover their readings."""
        names = {name for name, (rule, _) in self._rules.items() if rule.covered_by}
        versions = (each.record for each in (self._catalog.all_running if names else ()))
        return {each.name: self.watch(each.name, each.id) for each in versions if each.name in names}

    def _set_given_rules(self, now_ms: int) -> None:
        """The deployment's, each when its query first runs, unless that has ever had a rule."""
        running = {entry.record.name for entry in self._catalog.all_running} if self._unset else ()
        for name in [name for name in self._unset if name in running]:
            try:
                if name not in (self._store.state(EVER_ALARMS) or ()) and name not in self._rules:
                    self.set_rule(now_ms, name, Rule.model_validate_json(self._unset[name]))
            except AlarmRefused as error:
                self._store.note_lost(f"{name} is not an alarm, though alarms.toml says so: {error}")
            except StoreError:
                return
            del self._unset[name]

    def remove_rule(self, cause: Cause, name: str, seen_event: int | None = None) -> None:
        """Its open alarms are withdrawn, not cleared. Raises AlarmRefused if one is news since that event."""
        if seen_event is not None:
            require_all_seen(self._register, name, seen_event)
        rules = {each: known for each, known in self._rules.items() if each != name}
        with self._store.transaction(cause.at_ms):
            self._save(rules, forgotten=name)
            for alarm in self._register.of(name).values():
                self._register.change(cause, alarm, Change.WITHDRAWN)
        self._rules = rules

    # Reports, and the mesh

    def speaks(self, report: Report) -> bool:
        """For the time at which its window ends."""
        return self._counts_until_ms(report) == report.window_end

    def _counts_until_ms(self, report: Report) -> int:
        """A replaced version may report on beside its successor, which alone counts from its first window:
        then this is -1. But one window may have time that no other has. It counts as ending with that
        time."""
        catalog, version, end_ms = self._catalog, self._catalog.entry(report.query_id), report.window_end
        for later in catalog.named(report.query):
            is_later = (later.renews or later.id) > (version.record.renews or version.record.id)
            if later.admitted and is_later and later.submitted_ms < report.window_end:
                windows = read_windows(later.sql, version.deployment.settings.start_unix_ms)
                first_ms = windows.end_of(start_ms := catalog.first_start_ms(later, windows))
                if first_ms <= min(report.window_end, later.dropped_ms or first_ms):
                    end_ms = min(end_ms, start_ms)
        is_needed = (
            end_ms == report.window_end or last_needed_ms(catalog, version, end_ms) == report.window_start
        )
        return end_ms if is_needed else -1

    def prepare(self, key: Hashable, entry: Entry, rows: Rows) -> None:
        """On any thread: the slow part of `note_report` with the same key."""
        if known := self._rules.get(entry.record.name):
            self._sightings[key] = Sighting.of(self._watch(known[0], entry), rows)

    def note_report(self, key: Hashable, entry: Entry, rows: Rows, report: Report) -> None:
        """Inside the transaction that adds it."""
        known = self._rules.get(entry.record.name)
        if known and (end_ms := self._counts_until_ms(report)) >= known[1]:
            sighting = self._sightings.get(key)
            if not sighting or sighting.watch.rule != self._rule_for(known[0], entry) or sighting.failure:
                sighting = Sighting.of(self._watch(known[0], entry), rows)
            self._take(Cause(report.reported_at, report.report), report, sighting, end_ms)

    def take_fact(self, index: int, fact: Logged | Bounded | Hole, readings: Sequence[Reading]) -> None:
        for job in self._clearing, self._coverage:
            job.evidence.take(index, fact, readings)

    def dead_sensors(self) -> dict[int, int]:
        """By node: since when."""
        return {each.nodes[0]: each.since_ms for each in self._register.of(DEAD_SENSOR).values()}

    def note_round(self, overview: Overview) -> None:
        """Inside a transaction."""
        register, cause = self._register, Cause(now_ms := overview.now_ms)
        self._equipment.check(overview, {name: each.is_well for name, each in self.receivers.current.items()})
        self._equipment.check_copies(now_ms, self.is_copied())
        if self.archive_health:
            self._equipment.check_archive(now_ms, self.archive_health(now_ms))
        self.exercises.save()
        self._coverage.withdraw_others(cause, self._covered())
        for alarm in register.superseded():
            register.change(cause._replace(note="its place has a later alarm"), alarm, Change.WITHDRAWN)
        for alarm in register.all():
            if alarm.shelved_until_ms is not None and alarm.shelved_until_ms <= now_ms:
                register.change(cause, alarm, Change.UNSHELVED)
        running = {entry.record.name for entry in self._catalog.all_running}
        for alarm in register.all():
            if alarm.rule in running and (alarm.unknown_because or "").startswith(STOPPED):
                register.note_doubt(cause, alarm, "its query has had no window since it began again", now_ms)
        for name in (name for name in self._rules if name not in running):
            record = self._catalog.latest(name)
            why = f"{STOPPED} {record.state if record else 'gone'}"
            for alarm in register.of(name).values():
                register.note_doubt(cause, alarm, why, (record and record.dropped_ms) or now_ms)

    # Operators

    def act(
        self,
        cause: Cause,
        change: Change,
        numbers: Collection[int],
        for_ms: int = 0,
        seen: Collection[Seen] = (),
    ) -> list[Alarm]:
        """On all of them or none. It is safe to repeat, and leaves alone one that has ended meanwhile."""
        views = {each.alarm: each for each in seen}
        with self._store.transaction(cause.at_ms):
            return [self._act(cause, change, n, for_ms, views.get(n)) for n in dict.fromkeys(numbers)]

    def _act(self, cause: Cause, change: Change, number: int, for_ms: int, seen: Seen | None) -> Alarm:
        before = self._register.numbered(number)
        alarm = act(self._register, cause, change, number, for_ms, seen)
        rule = self.rule(alarm.rule) if change == Change.WITHDRAWN and alarm != before else None
        if rule and (newest := Timeline.at_newest(self._store, alarm.rule, rule)):
            self.judge(cause, newest).close(place_of(alarm.place.values()))
            newest.save()
        return alarm

    # Windows

    def watch(self, name: str, query_id: int, start_ms: int | None = None) -> Watch:
        """With the leavers of a window whose readings start then."""
        entry = self._catalog.entry(query_id)
        return self._watch(
            self._rules[name][0], entry if start_ms is None else entry.with_leavers_since(start_ms)
        )

    def watch_at(self, name: str, time_ms: int) -> tuple[Watch, int]:
        """That of the version which the query then had, and when the next came."""
        versions = [each for each in self._catalog.named(name) if each.admitted]
        then = next((each for each in reversed(versions) if each.submitted_ms <= time_ms), versions[0])
        later_ms = (each.submitted_ms for each in versions if each.submitted_ms > time_ms)
        return self.watch(name, then.id), min(later_ms, default=LATEST_MS)

    def _watch(self, rule: Rule, entry: Entry) -> Watch:
        """On any thread."""
        name, key = entry.record.name, (entry.record.id, *entry.left_ms)
        watch, rule = self._watches.pop(key, None), self._rule_for(rule, entry)
        if not watch or watch.rule != rule:
            watch = Watch(rule, self._former.get(name, ()), self._origins.get(name, {}), entry)
        self._watches[key] = watch
        for old in [*self._watches][: -KEPT_WATCHES - len(self._rules)]:
            self._watches.pop(old, None)
        return watch

    def _rule_for(self, rule: Rule, entry: Entry) -> Rule:
        """A replaced text may keep the levels that it had."""
        measure, earlier = self._of_earlier_texts.get(entry.record.name, ("", []))
        own = next((each for text, each in earlier if text > _text_of(entry)), None)
        return for_earlier_text(rule, measure, own, entry.answerer) if own else rule

    def judge(self, cause: Cause, timeline: Timeline) -> Judge:
        catalog, name = self._catalog, timeline.name

        @cache
        def site_of(query_id: int, place: Place) -> Site:
            return self.watch(name, query_id).site(place)

        overlap = cache(lambda ms: overlap_from_ms(catalog, catalog.entry(timeline[0].query_id), ms))
        return Judge(self._register, cause, timeline, site_of, overlap)

    def _take(
        self, cause: Cause, report: Report, sighting: Sighting, end_ms: int, is_new_rule: bool = False
    ) -> None:
        watch, span, matches = sighting.watch, (report.window_start, report.window_end), sighting.matches
        entry, windows = watch.entry, watch.entry.query.windows
        rule, (traced, doubts) = self._rules[entry.record.name][0], sighting.doubts(report)
        timeline = Timeline(self._store, entry.record.name, rule, (end_ms, report.query_id))
        reach_ms = entry.answerer.reach_ms(span[0])
        if why := why_unreachable(watch.rule, entry.answerer):
            traced, doubts = (), {(): why}
        if (watch.rule.value, watch.rule.worst) != (rule.value, rule.worst):
            matches = {place: match._replace(value=None) for place, match in matches.items()}
        if self.exercises.touch(reach_ms, span[1]):
            matches = {place: match._replace(exercise=True) for place, match in matches.items()}
        if (earlier := timeline.get(0)) and report.failure and not entry.query.is_summary:
            matches = earlier.matches  # a listing's rows stay true
        follows_ms = windows.end_of(windows.last_before(span[0]))
        window = Window(
            end_ms, report.query_id, reach_ms, follows_ms, span[1] * (end_ms < span[1]), report.report,
            watch.stride(span[1] - span[0], span[1] - follows_ms),
            told_of_gaps(self._evidence().ledger, entry, *span),
            traced, doubts, matches, sighting.lingering,
        )  # fmt: skip
        self.judge(cause, timeline).take(window, is_new_rule)
        self._clearing.note(cause, timeline)

    def _save(self, rules: Mapping[str, tuple[Rule, int]], forgotten: str | None) -> None:
        stored = [(name, rule.model_dump_json(), from_ms) for name, (rule, from_ms) in rules.items()]
        self._store.put_state(ALARM_RULES, stored)
        self._store.put_state(
            EVER_ALARMS, sorted({*rules, *self._rules, *(self._store.state(EVER_ALARMS) or ())})
        )
        self._store.raise_catalog_version()
        for table in "alarm_windows", "alarm_floods":
            self._store.write(f"DELETE FROM {table} WHERE rule = ?", [forgotten])


def _require_reachable(rule: Rule, entry: Entry) -> None:
    if why := why_unreachable(rule, entry.answerer):
        raise AlarmRefused(f"{why}: change the query's filter first")


def _text_of(entry: Entry) -> int:
    """The id of the submission that gave it its text."""
    return entry.record.renews or entry.record.id


def _spelling(rule: Rule | None) -> str | None:
    return rule.model_dump_json().lower() if rule else None
