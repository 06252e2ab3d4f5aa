"""Rules, alarms and their histories in the base's store.

A rule's place in the reports is committed together with all that those reports did to its alarms. So after a
crash, or on a standby, each report is taken in exactly once.
"""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import asdict
from itertools import count
from typing import Any, NamedTuple

from sqlalchemy import Column, ColumnElement, Connection, delete, func, insert, select, update

from meshjoin.alarms.model import Alarm, Event, Kind, Rule, urgency, worst_first
from meshjoin.alarms.tracker import Tracker, Unsaved, Window
from meshjoin.base.store.database import Database
from meshjoin.base.store.schema.alarms import alarms, events, rules, windows

IS_OPEN = alarms.c.ended_ms.is_(None)


class SavedRule(NamedTuple):
    rule: Rule | None  # None if it has been deleted
    after_report: int


def numbers(database: Database, column: Column, first_number: int) -> Iterator[int]:
    """For new rows. See `Store.first_number`: none is used twice, even if the store is an old copy."""
    [(highest,)] = database.rows(select(func.coalesce(func.max(column), 0)))
    return count(max(highest + 1, first_number))


class Records:
    """Any thread may read."""

    def __init__(self, database: Database) -> None:
        self.database = database

    def rules(self) -> dict[str, SavedRule]:
        return {
            name: SavedRule(record and Rule.model_validate_json(record), after_report)
            for name, record, after_report in self.database.rows(select(rules).order_by(rules.c.name))
        }

    def windows(self, rule: str) -> list[Window]:
        rows = self.database.rows(select(windows.c.record).where(windows.c.rule == rule))
        return [_window_of(record) for (record,) in rows]

    def alarms(self, *conditions: ColumnElement[bool], limit: int | None = None) -> list[Alarm]:
        """The newest first."""
        statement = select(alarms.c.record).where(*conditions).order_by(alarms.c.id.desc()).limit(limit)
        return [Alarm.model_validate_json(record) for (record,) in self.database.rows(statement)]

    def alarm(self, alarm_id: int) -> Alarm | None:
        return next(iter(self.alarms(alarms.c.id == alarm_id)), None)

    def lasting_until(self, rule: str, from_ms: int) -> list[Alarm]:
        return self.alarms(alarms.c.rule == rule, IS_OPEN | (alarms.c.ended_ms >= from_ms))

    def find(self, state: str, rule: str | None, kind: Kind | None, limit: int) -> list[Alarm]:
        """Those that are open, worst first, and then those that have ended, newest first."""
        chosen, found = _chosen(rule, kind), []
        if state != "ended":
            found += sorted(self.alarms(IS_OPEN, *chosen), key=worst_first)[:limit]
        if state != "open":
            found += self.alarms(~IS_OPEN, *chosen, limit=limit - len(found))
        return found

    def open_at(self, at_ms: int, rule: str | None, kind: Kind | None) -> list[Alarm]:
        """Worst first, each as it was at its last event by then."""
        then = select(alarms.c.id).where(IS_OPEN | (alarms.c.ended_ms > at_ms), *_chosen(rule, kind))
        last = select(func.max(events.c.event)).where(events.c.alarm.in_(then), events.c.at_ms <= at_ms)
        found = self.events(events.c.event.in_(last.group_by(events.c.alarm)))
        return sorted((event.alarm for event in found), key=worst_first)

    def events(self, *conditions: ColumnElement[bool], limit: int | None = None) -> list[Event]:
        """The oldest first."""
        statement = select(events.c.record).where(*conditions).order_by(events.c.event).limit(limit)
        return [Event.model_validate_json(record) for (record,) in self.database.rows(statement)]

    def events_after(self, number: int, limit: int) -> list[Event]:
        return self.events(events.c.event > number, limit=limit)

    def event(self, number: int) -> Event | None:
        return next(iter(self.events(events.c.event == number)), None)

    def history(self, alarm_id: int) -> list[Event]:
        return self.events(events.c.alarm == alarm_id)

    def last_event(self) -> int:
        return sum(number or 0 for (number,) in self.database.rows(select(func.max(events.c.event))))

    def count_open(self, rule: str) -> int:
        return self.database.rows(select(func.count()).where(IS_OPEN, alarms.c.rule == rule))[0][0]

    def put_rule(self, name: str, rule: Rule | None, after_report: int) -> None:
        row = {"name": name, "record": rule and rule.model_dump_json(), "after_report": after_report}
        with self.database.write() as db:
            db.execute(self.database.upsert(rules), row)

    def forget_windows(self, rule: str) -> None:
        with self.database.write() as db:
            db.execute(delete(windows).where(windows.c.rule == rule))

    def save(self, trackers: Iterable[Tracker], after_report: int, event_numbers: Iterator[int]) -> None:
        with self.database.write() as db:
            behind = update(rules).where(rules.c.after_report < after_report)
            db.execute(behind.values(after_report=after_report))
            for tracker in trackers:
                self._save_windows(db, tracker)
                self._save_alarms(db, tracker.unsaved, event_numbers)
                tracker.unsaved = Unsaved()

    def _save_windows(self, db: Connection, tracker: Tracker) -> None:
        if changed := tracker.unsaved.windows.values():
            rows = [{"rule": tracker.name, "start_ms": w.start_ms, "record": _record_of(w)} for w in changed]
            db.execute(self.database.upsert(windows), rows)
            is_old = windows.c.start_ms < tracker.windows[0].start_ms
            db.execute(delete(windows).where(windows.c.rule == tracker.name, is_old))

    def _save_alarms(self, db: Connection, unsaved: Unsaved, event_numbers: Iterator[int]) -> None:
        if unsaved.alarms:
            db.execute(self.database.upsert(alarms), [_alarm_row(each) for each in unsaved.alarms.values()])
        if news := [Event(event=next(event_numbers), **change._asdict()) for change in unsaved.changes]:
            db.execute(insert(events), [_event_row(event) for event in news])


def _chosen(rule: str | None, kind: Kind | None) -> list[ColumnElement[bool]]:
    return [column == value for column, value in ((alarms.c.rule, rule), (alarms.c.kind, kind)) if value]


def _alarm_row(alarm: Alarm) -> dict[str, Any]:
    searched = alarm.model_dump(include={"id", "rule", "kind", "raised_ms", "acknowledged_ms", "ended_ms"})
    return searched | {"urgency": urgency(alarm.severity), "record": alarm.model_dump_json()}


def _event_row(event: Event) -> dict[str, Any]:
    alarm = event.alarm
    of_alarm = {"alarm": alarm.id, "kind": alarm.kind, "urgency": urgency(alarm.severity)}
    return (
        event.model_dump(include={"event", "at_ms", "type"}) | of_alarm | {"record": event.model_dump_json()}
    )


def _record_of(window: Window) -> dict[str, Any]:
    return asdict(window) | {"matches": list(window.matches.items()), "silent": sorted(window.silent)}


def _window_of(record: Mapping[str, Any]) -> Window:
    matches = {tuple(key): value for key, value in record["matches"]}
    return Window(**{**record, "matches": matches, "silent": frozenset(record["silent"])})
