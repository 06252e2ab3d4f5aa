"""Keeps every rule's alarms up to date with the published reports, and takes the operators' orders.

It only follows the store, so it cannot hold up a report or change what the mesh does. Nothing is visible
until it is committed. If a commit fails, all that is in memory is dropped and read again.
"""

import threading
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

from meshjoin.alarms import health
from meshjoin.alarms.errors import NotFound, Refusal
from meshjoin.alarms.model import Alarm, Kind, Rule, RuleStatus
from meshjoin.alarms.places import Gazetteer
from meshjoin.alarms.reader import Columns, Misfit, Reader
from meshjoin.alarms.records import Records, numbers
from meshjoin.alarms.tracker import Geography, Tracker
from meshjoin.base.errors import Expired
from meshjoin.base.results.archive import Archive
from meshjoin.base.store import QueryRecord, Report
from meshjoin.base.store.schema import alarms as tables
from meshjoin.deployment import Settings

REPORTS_AT_ONCE = 100  # to a commit. An operator's order waits for no more than these
WATCHED = {"query", "place", "value", "worst"}  # a rule in which one of these changes is another rule


class Annunciator:
    """Any thread may call it. A change is durable when its method returns, or else raises StoreError."""

    def __init__(
        self, records: Records, archive: Archive, gazetteer: Gazetteer, settings: Settings, first_number: int
    ) -> None:
        self._records, self._archive, self._gazetteer, self._settings = records, archive, gazetteer, settings
        self._alarm_ids = numbers(records.database, tables.alarms.c.id, first_number)
        self._event_numbers = numbers(records.database, tables.events.c.event, first_number)
        self._lock = threading.RLock()
        self._trackers: dict[str, Tracker] = {}  # empty until it is loaded
        self._readers: dict[str, Reader] = {}
        self._after: dict[str, int] = {}  # by rule: the last report that it has taken in
        self.looked_ms = -1

    def catch_up(self, most: int = REPORTS_AT_ONCE) -> bool:
        """Takes in the next reports. Returns whether there were any."""
        with self._loaded():
            page = self._archive.reports(min(self._after.values()), limit=most) if self._after else []
            for report in page:
                for name in self._readers:
                    self._take(name, report)
            self._save()
            return bool(page)

    def look(
        self, now_ms: int, nodes: Collection[Mapping[str, Any]], failing_channels: Collection[str]
    ) -> None:
        """At the base's health. `nodes` are as in its status."""
        with self._loaded():
            # A query that has been dropped goes on reporting the windows that had ended by then.
            stopped_ms = now_ms - 2 * self._settings.deadline_ms
            blind = [name for name in self._readers if self._problem(self._trackers[name].rule, stopped_ms)]
            for name in blind:
                self._trackers[name].lose_sight(now_ms)
            look = health.Health(now_ms, nodes, blind, failing_channels)
            for name, window in health.windows_of(
                look, self._settings, self._trackers["silent_node"].open
            ).items():
                self._trackers[name].observe(now_ms, window)
            self._save()
            self.looked_ms = now_ms

    def rules(self) -> list[RuleStatus]:
        own = {name: saved.rule for name, saved in self._records.rules().items() if saved.rule}
        return [self.status_of(name, rule) for name, rule in (own | health.RULES).items()]

    def status_of(self, name: str, rule: Rule) -> RuleStatus:
        return RuleStatus(
            **rule.model_dump(exclude={"title"}),
            title=rule.title_as(name),
            name=name,
            kind="health" if name in health.RULES else "query",
            problem=None if name in health.RULES else self._problem(rule),
            open=self._records.count_open(name),
        )

    def declare(self, rules: Mapping[str, Rule], after_report: int | None = None) -> None:
        """Adds those whose names the store has never had. Their queries need not have been submitted yet."""
        with self._loaded():
            for name in sorted(rules.keys() - self._records.rules().keys()):
                self._begin(name, rules[name], after_report)

    def put_rule(self, now_ms: int, name: str, rule: Rule, by: str) -> None:
        """Raises Refusal. Its alarms carry on unless it now watches something else."""
        if name in health.RULES:
            raise Refusal(f"{name} is built in, and cannot be changed")
        if problem := self._problem(rule, stopped_ms=-1):
            raise Refusal(problem)
        with self._loaded(), self._records.database.write():
            old = self._trackers.get(name)
            if old and old.rule.model_dump(include=WATCHED) == rule.model_dump(include=WATCHED):
                old.amend(rule)
                self._records.put_rule(name, rule, self._after[name])
                self._save()
                return
            if old:
                self._end(now_ms, old, by, "its rule was replaced")
            self._begin(name, rule)

    def delete_rule(self, now_ms: int, name: str, by: str) -> None:
        """Raises Refusal or NotFound."""
        if name in health.RULES:
            raise Refusal(f"{name} is built in, and cannot be deleted")
        with self._loaded(), self._records.database.write():
            if name not in self._readers:
                raise NotFound(f"there is no alarm rule named {name}")
            self._end(now_ms, self._trackers[name], by, "its rule was deleted")

    def acknowledge(self, now_ms: int, alarm_ids: Sequence[int], by: str, note: str = "") -> list[Alarm]:
        """All of them, or else raises NotFound. The first to acknowledge an alarm is the one on record."""
        with self._loaded():
            alarms = [self._alarm(alarm_id) for alarm_id in dict.fromkeys(alarm_ids)]
            for alarm in alarms:
                if tracker := self._trackers.get(alarm.rule):  # if not, it ended when its rule was deleted
                    tracker.acknowledge(now_ms, alarm, by, note)
            self._save()
            return [self._alarm(alarm.id) for alarm in alarms]

    def withdraw(self, now_ms: int, alarm_id: int, by: str, note: str) -> Alarm:
        """Raises NotFound."""
        with self._loaded():
            if (alarm := self._alarm(alarm_id)).is_open:
                self._trackers[alarm.rule].withdraw(now_ms, alarm, by, note)
                self._save()
            return self._alarm(alarm_id)

    @contextmanager
    def _loaded(self) -> Iterator[None]:
        with self._lock:
            try:
                if not self._trackers:
                    self._load()
                yield
            except NotFound:
                raise
            except BaseException:
                self._trackers = {}
                raise

    def _load(self) -> None:
        self._readers, self._after = {}, {}
        for name, rule in health.RULES.items():
            self._track(name, "health", rule, health.HealthGeography(rule, self._gazetteer))
        for name, saved in self._records.rules().items():
            if saved.rule:
                self._follow(name, saved.rule, saved.after_report)

    def _follow(self, name: str, rule: Rule, after_report: int) -> None:
        self._readers[name], self._after[name] = Reader(rule, self._archive, self._gazetteer), after_report
        self._track(name, "query", rule, self._readers[name])

    def _track(self, name: str, kind: Kind, rule: Rule, geography: Geography) -> None:
        windows = self._records.windows(name)
        alarms = self._records.lasting_until(name, min(w.start_ms for w in windows)) if windows else []
        self._trackers[name] = Tracker(name, kind, rule, geography, self._alarm_ids.__next__, windows, alarms)

    def _begin(self, name: str, rule: Rule, after_report: int | None = None) -> None:
        after_report = self._starting_point(rule) if after_report is None else after_report
        self._records.put_rule(name, rule, after_report)
        self._follow(name, rule, after_report)

    def _starting_point(self, rule: Rule) -> int:
        """Just before the query's newest window, so that a flood that is under way shows at once."""
        last = sum(report.report for report in self._archive.latest_reports(limit=1))
        query = self._query(rule)
        newest = self._archive.newest(query.id) if query and query.state == "running" else None
        return min(last, self._archive.revisions(newest)[0].follows) if newest else last

    def _end(self, now_ms: int, tracker: Tracker, by: str, note: str) -> None:
        for alarm in list(tracker.open.values()):
            tracker.withdraw(now_ms, alarm, by, note)
        self._save()
        self._records.put_rule(tracker.name, None, 0)
        self._records.forget_windows(tracker.name)
        del self._trackers[tracker.name], self._readers[tracker.name], self._after[tracker.name]

    def _take(self, name: str, report: Report) -> None:
        if report.report <= self._after[name]:
            return
        tracker, self._after[name] = self._trackers[name], report.report
        if report.query.lower() == tracker.rule.query.lower():
            try:
                window = self._readers[name].window(report)
            except (Misfit, Expired):
                tracker.lose_sight(report.reported_at)
            else:
                tracker.observe(report.reported_at, window, report.report, is_late=report.revision > 0)

    def _save(self) -> None:
        if changed := [tracker for tracker in self._trackers.values() if tracker.unsaved]:
            self._records.save(changed, min(self._after.values(), default=0), self._event_numbers)

    def _alarm(self, alarm_id: int) -> Alarm:
        if alarm := self._records.alarm(alarm_id):
            return alarm
        raise NotFound(f"there is no alarm {alarm_id}")

    def _query(self, rule: Rule) -> QueryRecord | None:
        named = (each for each in self._archive.queries()[::-1] if each.name.lower() == rule.query.lower())
        return next((each for each in named if each.admitted), None)

    def _problem(self, rule: Rule, stopped_ms: int | None = None) -> str | None:
        """With `stopped_ms`, a query that stopped after that is taken to be running."""
        if (query := self._query(rule)) is None:
            return f"there is no query named {rule.query}"
        try:
            Columns(rule, self._archive.answerer(query.id))
        except Misfit as misfit:
            return str(misfit)
        has_stopped = query.dropped_ms is not None and (stopped_ms is None or query.dropped_ms < stopped_ms)
        return f"{query.name} is {query.state}" if has_stopped else None
