"""The base's alarms: their rules, what each report does to them, and what an operator can.

A report's alarms are written in its own transaction, so no kill can part them. The rows are looked through
beforehand, beside the loop. An operator's change is one commit, or raises and changes nothing.
"""

from collections.abc import Callable, Collection, Hashable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache, lru_cache, partial
from itertools import pairwise
from weakref import WeakKeyDictionary

import pyarrow as pa

from meshjoin.alarms import records
from meshjoin.alarms.acts import act, require_all_seen
from meshjoin.alarms.exercises import Exercises
from meshjoin.alarms.findings import Finding, Past, Place, Site, fitted
from meshjoin.alarms.judge import Judge
from meshjoin.alarms.model import Alarm, AlarmRefused, Change, Rule, Seen
from meshjoin.alarms.receivers import Receivers
from meshjoin.alarms.register import Cause, Register
from meshjoin.alarms.timeline import Timeline
from meshjoin.base.alarms.changes import Allowance, Comparison
from meshjoin.base.alarms.equipment import DEAD_SENSOR, Equipment
from meshjoin.base.alarms.lapses import skipped_in_flood, turned_null, with_lapses
from meshjoin.base.alarms.measures import Measure, note_measured
from meshjoin.base.alarms.places import (
    NARROWED,
    UNWATCHED,
    Names,
    Narrowing,
    Origins,
    Reach,
    Sighting,
    begins_late,
    may_be_blind,
    site_of,
)
from meshjoin.base.catalog import Catalog, Entry, NoSuchQuery
from meshjoin.base.catalog.handover import last_needed_ms, overlap_from_ms
from meshjoin.base.evidence.dossier import Dossier
from meshjoin.base.overview import Overview
from meshjoin.base.results.answers import Rows
from meshjoin.deployment import Deployment
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.model import QueryError
from meshjoin.query.sql.statement import read_windows
from meshjoin.store.store import QueryRecord, Report, Store, StoreError
from meshjoin.store.tables import ALARM_RULES

EVER_ALARMS, FORMER_RULES = "ever alarms", "former alarm rules"  # keys of the state
PLACE_ORIGINS = "alarm place origins"
STOPPED = "its query is"  # begins a reason for doubt
KEPT_COMPARISONS = 1_000  # of two texts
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
        dossier: Callable[[], Dossier],
    ) -> None:
        self._dossier = dossier
        self._store, self._catalog, self._register = store, catalog, Register(store)
        self.exercises = Exercises(store)
        self._equipment = Equipment(deployment, store, self._register, self.exercises, now_ms)
        self._sightings = WeakKeyDictionary[Hashable, Sighting]()
        self._reaches = WeakKeyDictionary[Entry, dict[Names, Reach]]()
        self._comparison = lru_cache(KEPT_COMPARISONS)(self._compare)
        self._trials = Allowance()
        self._last_judged: dict[str, Finding] = {}  # so that an outage's windows need not be read back
        self.receivers = Receivers(store, key)
        self.is_copied: Callable[[], Mapping[str, bool | None]] = dict
        """Whether changes and reports have a copy off the base's disk. Only a deployment says."""
        self._unset = dict(deployment.alarm_rules)
        self._expected: Rule | None = None
        self.load()

    def load(self) -> None:
        self._rules = {name: (rule, from_ms) for name, rule, from_ms in self._store.read(records.rules)}
        self._origins: dict[str, Origins] = self._store.state(PLACE_ORIGINS) or {}
        former = self._store.state(FORMER_RULES) or {}
        self._former = {name: [*map(Rule.model_validate_json, rules)] for name, rules in former.items()}

    # Rules

    def is_alarm(self, name: str) -> bool:
        return name in self._rules

    def require_columns(self, entry: Entry) -> None:
        """Raises QueryError if a new text would blind the alarm of its name."""
        if self._expected:
            _fitted(self._expected, entry.answerer)
        elif known := self._rules.get(entry.record.name):
            try:
                _fitted(known[0], entry.answerer)
            except AlarmRefused as error:
                raise QueryError.at(
                    entry.record.sql, 0, f"{error}: change or remove the alarm first"
                ) from None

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
        """Inside, a text is committed together with this rule. One that does not fit raises AlarmRefused."""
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
        self._set_rule(now_ms, self._catalog.entry(record.id), rule, newest)
        self.load()
        return record.name, self._rules[record.name][0]

    def _set_rule(self, now_ms: int, entry: Entry, rule: Rule, newest: Newest | None) -> None:
        name, rule = entry.record.name, _fitted(rule, entry.answerer)
        texts = [each for each in self._catalog.owing if each.record.name == name]
        texts += [entry] * (entry.record.state == "running")
        ends_ms = (t.query.windows.end_of(t.query.windows.last_before(t.next_start_ms)) for t in texts)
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
                origins = {each: kept for each, kept in self._origins.items() if each in self._rules}
                self._origins = origins | {name: entry.answerer.station_columns()}
                self._store.put_state(PLACE_ORIGINS, self._origins)
            if (old.place, old.severity_column) != (rule.place, rule.severity_column):
                self._keep_former(name, old)
            is_running = entry.record.state == "running"
            if is_running and newest and (end_ms := newest[0].window_end) >= max(from_ms, unbroken_ms):
                report = newest[0]
                text = self._catalog.entry(report.query_id).with_leavers(report.window_start)
                self._judge(
                    Cause(now_ms, report.report),
                    text,
                    report,
                    self._sight(rule, text, lambda: newest[1]),
                    end_ms,
                )

    def _keep_former(self, name: str, rule: Rule) -> None:
        """The latest first. They say which columns an earlier text's windows have."""
        rules = [*dict.fromkeys([rule, *self._former.get(name, ())])][:MOST_FORMER_RULES]
        self._former = {each: kept for each, kept in self._former.items() if each in self._rules} | {
            name: rules
        }
        stored = {each: [*map(Rule.model_dump_json, kept)] for each, kept in self._former.items()}
        self._store.put_state(FORMER_RULES, stored)

    def _unbroken_from_ms(self, latest: QueryRecord) -> int:
        """Just after the query was last dropped or paused, before this text."""
        texts = [each for each in self._catalog.named(latest.name) if each.admitted and each.id < latest.id]
        ends_ms = ((old.dropped_ms or 0, new.submitted_ms) for old, new in pairwise([*texts, latest]))
        return max((end_ms + 1 for end_ms, next_ms in ends_ms if end_ms <= next_ms), default=0)

    def set_given_rules(self, now_ms: int) -> None:
        """The deployment's, each when its query first runs, unless that has ever had a rule."""
        running = {entry.record.name for entry in self._catalog.running} if self._unset else ()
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
        """A replaced text may report on beside its successor, which alone counts from its first window: then
        this is -1. But one window may have time that no other has. It counts as ending with that time."""
        catalog, text, end_ms = self._catalog, self._catalog.entry(report.query_id), report.window_end
        for later in catalog.named(report.query):
            is_later = (later.renews or later.id) > (text.record.renews or text.record.id)
            if later.admitted and is_later and later.submitted_ms < report.window_end:
                windows = read_windows(later.sql, text.deployment.settings.start_unix_ms)
                first_ms = windows.end_of(start_ms := catalog.first_start_ms(later, windows))
                if first_ms <= min(report.window_end, later.dropped_ms or first_ms):
                    end_ms = min(end_ms, start_ms)
        is_needed = (
            end_ms == report.window_end or last_needed_ms(catalog, text, end_ms) == report.window_start
        )
        return end_ms if is_needed else -1

    def prepare(self, key: Hashable, entry: Entry, rows: Rows) -> None:
        """On any thread: the slow part of `note_report` with the same key."""
        if known := self._rules.get(entry.record.name):
            self._sightings[key] = self._sight(known[0], entry, rows)

    def note_report(self, key: Hashable, entry: Entry, rows: Rows, report: Report) -> None:
        """Inside the transaction that adds it."""
        known = self._rules.get(entry.record.name)
        if known and (end_ms := self._counts_until_ms(report)) >= known[1]:
            sighting = self._sightings.get(key)
            if not sighting or sighting.rule != known[0] or sighting.failure:
                sighting = self._sight(known[0], entry, rows)
            self._judge(Cause(report.reported_at, report.report), entry, report, sighting, end_ms)

    def dead_sensors(self) -> dict[int, int]:
        """By node: since when."""
        return {each.nodes[0]: each.since_ms for each in self._register.of(DEAD_SENSOR).values()}

    def note_round(self, overview: Overview) -> None:
        """Inside a transaction."""
        register, cause = self._register, Cause(now_ms := overview.now_ms)
        self._equipment.check(overview, {name: each.is_well for name, each in self.receivers.current.items()})
        self._equipment.check_copies(now_ms, self.is_copied())
        self.exercises.save()
        for alarm in register.superseded():
            register.change(cause._replace(note="its place has a later alarm"), alarm, Change.WITHDRAWN)
        for alarm in register.all():
            if alarm.shelved_until_ms is not None and alarm.shelved_until_ms <= now_ms:
                register.change(cause, alarm, Change.UNSHELVED)
        running = {entry.record.name for entry in self._catalog.running}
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
            return [
                act(self._register, cause, change, n, for_ms, views.get(n)) for n in dict.fromkeys(numbers)
            ]

    def _sight(self, rule: Rule, entry: Entry, rows: Rows) -> Sighting:
        former = self._former.get(entry.record.name, ())
        origins = self._origins.get(entry.record.name, {})
        return Sighting.of(rule, former, origins, entry, rows, self._reaches.setdefault(entry, {}))

    def _dry(self, rule: Rule, entry: Entry) -> Sighting:
        return self._sight(rule, entry, lambda: entry.answerer.schema.empty_table())

    def _compare(self, rule: Rule, *query_ids: int) -> Comparison:
        earlier, later = map(self._catalog.entry, query_ids)
        return Comparison(
            earlier, later, lambda text, rows: self._sight(rule, text, lambda: rows), self._trials
        )

    def _past(self, name: str, rule: Rule) -> Past:
        had_other_places = any(each.place != rule.place for each in self._former.get(name, ()))
        return Past(had_other_places, self.exercises.touch, self._catalog.wipe.ended_ms)

    def _judge(self, cause: Cause, entry: Entry, report: Report, sighting: Sighting, end_ms: int) -> None:
        name, rule, query = entry.record.name, sighting.rule, entry.query
        window, span = (end_ms, report.query_id), (report.window_start, report.window_end)
        timeline, matches = (
            Timeline(self._store, name, rule, self._past(name, rule), window),
            sighting.matches,
        )
        if is_exercise := self.exercises.touch(report.window_start, report.window_end):
            matches = {place: match._replace(exercise=True) for place, match in matches.items()}
        if (earlier := timeline.get(0)) and report.failure and not query.is_summary:
            matches = earlier.matches  # a listing's rows stay true
        alarms = self._register.of(name)
        self._trials.renew(cause.at_ms)
        before_ms = query.windows.end_of(query.windows.last_before(report.window_start))
        finding = Finding(*window, before_ms, matches, (), {}, {}, {}, set())
        finding = finding._replace(reaches_ms=report.window_end * (end_ms < report.window_end))
        before = self._last_judged.get(name)
        if not before or before[:2] != (before_ms, report.query_id):
            before = timeline.get(-1)
        finding = self._last_judged[name] = with_lapses(
            finding, entry, report, self._dossier().ledger, earlier, before
        )
        measured_ms = note_measured(self._store, self._dossier(), entry, report, finding, bool(alarms))
        why_blind = self._blindness(entry, sighting, alarms, span, is_exercise, finding, measured_ms)
        traced, doubts = sighting.doubts(report, finding.lapsed, alarms, why_blind)
        is_running = any(each.record.name == name for each in self._catalog.running)
        known, _ = self._rules.get(name, (None, 0))

        views: dict[tuple[int, int], Callable[[Collection[Place]], dict[Place, str]]] = {}

        def why_unwatched(seen: Finding, place: Place, alarm: Alarm) -> str | None:
            alarms[place] = alarm
            if seen[:2] not in views:
                text = self._catalog.entry(seen.query_id)
                its = text.query.windows.first_ending_from(seen.end_ms), seen.end_ms
                dry = self._dry(rule, text := text.with_leavers(its[0]))
                why_blind = self._blindness(
                    text, dry, alarms, its, self.exercises.touch(*its), seen, measured_ms
                )
                views[seen[:2]] = partial(dry.unwatched, why_blind=why_blind)
            return views[seen[:2]]([place]).get(place)

        site_at, overlap_ms = (
            partial(_site, entry, sighting),
            overlap_from_ms(self._catalog, entry, before_ms),
        )
        judge = Judge(self._register, cause, name, rule, timeline, site_at, why_unwatched, overlap_ms)
        judge.take(finding._replace(traced=traced, doubts=doubts), is_running, rule != known)

    def _blindness(
        self,
        entry: Entry,
        sighting: Sighting,
        alarms: Mapping[Place, Alarm],
        span: tuple[int, int],
        is_exercise: bool,
        finding: Finding,
        measured_ms: Mapping[Measure, int],
    ) -> Callable[[Place, bool], str | None]:
        """As `Sighting.doubts` takes it."""
        name = entry.record.name
        narrowing = cache(lambda query_id: Narrowing.between(self._catalog.entry(query_id), entry))
        successors = cache(lambda query_id: narrowing(query_id).successors())
        text_from = cache(lambda ms: self._store.read(lambda db: records.text_from(db, name, ms)))

        @cache
        def matched(end_ms: int) -> Sighting:
            """Of the text that had that window, with its leavers."""
            text = self._catalog.entry(entry.record.id if (found := text_from(end_ms)) is None else found)
            return self._dry(sighting.rule, text.with_leavers(text.query.windows.first_ending_from(end_ms)))

        @cache
        def first_from(end_ms: int) -> Finding | None:
            rule, past = sighting.rule, self._past(name, sighting.rule)
            found = self._store.read(lambda db: records.findings(db, name, rule, past, ">", (end_ms, -1), 1))
            return found[0] if found else finding if end_ms > span[0] else None

        nulled_since = cache(partial(turned_null, entry.deployment, finding, first_from, measured_ms))

        def why_unmatchable(place: Place, alarm: Alarm, first: int | None) -> str | None:
            """A real match is proof for its own text, unless a node that was leaving had a part in it."""
            last, own = text_from(end_ms := alarm.last_match_ms), entry.record.id
            text = self._catalog.entry(own if last is None else last)
            start_ms = text.query.windows.first_ending_from(end_ms)
            had_leavers = any(each.at_ms > start_ms for each in text.retired)
            texts = {
                each for each in (last, first if had_leavers else None) if each is not None and each < own
            }
            compared = (self._comparison(sighting.rule, each, own) for each in sorted(texts))
            return next(
                filter(None, (each.why_blind(place, alarm, alarms.values()) for each in compared)), None
            )

        def why_blind(place: Place, is_traced: bool) -> str | None:
            if (alarm := alarms[place]).exercise is False and is_exercise:
                return "its readings are those of an exercise"
            if _site(entry, sighting, place).is_other_than(alarm) or not sighting.reach.is_possible(place):
                return UNWATCHED
            if is_traced and sighting.has_lost_a_partner(place, matched(alarm.last_match_ms)):
                return UNWATCHED
            needed = [nodes for _, nodes in sighting.sources_at(place)] if is_traced else []
            first = text_from(alarm.since_ms - (span[1] - span[0]))
            if (sighting.reach.is_loose or not is_traced) and first not in (None, entry.record.id):
                if may_be_blind(alarm, narrowing(first)):
                    return NARROWED
                needed += successors(first)
            if why := why_unmatchable(place, alarm, first):
                return why
            if any(begins_late(entry, span[0], nodes) for nodes in needed):
                return "for a part of the window it had no source"
            causes = dict.fromkeys(skipped_in_flood(finding, span[0], alarm), "skipped samples")
            nulled = nulled_since(alarm.since_ms) | nulled_since(alarm.last_match_ms)
            causes |= dict.fromkeys(nulled, "a measure has turned NULL")
            return sighting.why_lacking(place, causes)

        return why_blind

    def _save(self, rules: Mapping[str, tuple[Rule, int]], forgotten: str | None) -> None:
        stored = [(name, rule.model_dump_json(), from_ms) for name, (rule, from_ms) in rules.items()]
        self._store.put_state(ALARM_RULES, stored)
        self._store.put_state(
            EVER_ALARMS, sorted({*rules, *self._rules, *(self._store.state(EVER_ALARMS) or ())})
        )
        self._store.raise_catalog_version()
        self._store.write("DELETE FROM alarm_windows WHERE rule = ?", [forgotten])


def _site(entry: Entry, sighting: Sighting, place: Place) -> Site:
    return site_of(
        entry.deployment, dict(zip(sighting.rule.place, place, strict=True)), sighting.node_columns
    )


def _spelling(rule: Rule | None) -> str | None:
    return rule.model_dump_json().lower() if rule else None


def _fitted(rule: Rule, answerer: Answerer) -> Rule:
    rule = fitted(rule, answerer.schema)
    if times := set(rule.place) & set(answerer.columns_showing("ts")):
        raise AlarmRefused(f"the alarm cannot take its place from {min(times)}, which is a time")
    return rule
