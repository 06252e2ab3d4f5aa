"""Reads alarms from the store, for the base and for any other process.

`alarms` holds the open ones, and is checked whole. A row of `alarm_events` or `alarm_windows` is compressed,
which gives it a checksum of its own. The events are both the history and the outbox.
"""

import sqlite3
import zlib
from collections.abc import Iterable
from contextlib import closing
from itertools import islice, takewhile

from meshjoin.alarms.model import Alarm, Event, Rule
from meshjoin.alarms.verdicts import Key, Window
from meshjoin.store.file import require_whole
from meshjoin.store.tables import ALARM_RULES, state_of

PAGE_EVENTS, REMOVED_AT_ONCE = 1_000, 100
_OF_SAME_ALARM = "SELECT 1 FROM alarm_events other WHERE other.alarm = alarm_events.alarm"
_IS_LAST = f"is_end AND NOT EXISTS ({_OF_SAME_ALARM} AND other.event > alarm_events.event)"
IS_FORGOTTEN = (
    "alarm = (SELECT min(alarm) FROM alarm_peaks) "
    "AND NOT EXISTS (SELECT 1 FROM alarm_events WHERE alarm = alarm_peaks.alarm)"
)
"""Of the oldest row of `alarm_peaks`: its alarm's history has been removed."""
_IS_OWED = (
    f"event > ?1 AND (event > ?2 OR NOT EXISTS ({_OF_SAME_ALARM} AND other.is_end AND other.event <= ?2))"
)
"""To a receiver that has got to one event, and was added at another: nothing of what was over by then."""


def rules(db: sqlite3.Connection) -> list[tuple[str, Rule, int]]:
    """Each with its query's name, and the end of the first window that it judges."""
    require_whole(db, "state")
    stored = state_of(db, ALARM_RULES) or ()
    return [(name, Rule.model_validate_json(rule), from_ms) for name, rule, from_ms in stored]


def open_alarms(db: sqlite3.Connection) -> list[Alarm]:
    """The worst first."""
    require_whole(db, "alarms")
    alarms = [Alarm.model_validate_json(record) for (record,) in db.execute("SELECT record FROM alarms")]
    sql = "SELECT coalesce(max(event), 0) FROM alarm_events WHERE alarm = ?"  # early releases did not keep it
    alarms = [
        each if each.event else each.model_copy(update={"event": db.execute(sql, [each.alarm]).fetchone()[0]})
        for each in alarms
    ]
    return sorted(alarms, key=lambda alarm: alarm.urgency)


def version(db: sqlite3.Connection) -> list[str]:
    """Another whenever an open alarm has changed, or there has been an event."""
    [(checksum,)] = db.execute("SELECT total FROM checksums WHERE part = 'alarms'")
    return [f"{last_event(db)}-{checksum}"]


def last_event(db: sqlite3.Connection) -> int:
    return db.execute("SELECT coalesce(max(event), 0) FROM alarm_events").fetchone()[0]


def count_after(db: sqlite3.Connection, after: int, added: int) -> int:
    return db.execute(f"SELECT count(*) FROM alarm_events WHERE {_IS_OWED}", [after, added]).fetchone()[0]


def events(db: sqlite3.Connection, after: int = 0, limit: int = PAGE_EVENTS) -> list[Event]:
    return _events(db, "event > ? ORDER BY event LIMIT ?", after, limit)


def events_between(db: sqlite3.Connection, after: int, last: int, added: int = 0) -> list[Event]:
    return _events(db, f"{_IS_OWED} AND event <= ?3 ORDER BY event", after, added, last)


def numbers_after(db: sqlite3.Connection, after: int, limit: int) -> list[int]:
    sql = "SELECT event FROM alarm_events WHERE event > ? ORDER BY event LIMIT ?"
    return [number for (number,) in db.execute(sql, [after, limit])]


def as_of(db: sqlite3.Connection, alarms: Iterable[int], last: int) -> list[Alarm]:
    """Each as its latest event up to that one left it."""
    where = "alarm = ? AND event <= ? ORDER BY event DESC LIMIT 1"
    return [event.alarm for alarm in alarms for event in _events(db, where, alarm, last)]


def with_peaks(db: sqlite3.Connection, alarms: Iterable[Alarm]) -> list[Alarm]:
    """An ended one's may have been learnt after its last event, as a higher peak alone calls nobody."""
    sql = "SELECT peak, peak_ms FROM alarm_peaks WHERE alarm = ?"
    found = ((alarm, db.execute(sql, [alarm.alarm]).fetchone()) for alarm in alarms)
    return [a.model_copy(update={"peak": row[0], "peak_ms": row[1]}) if row else a for a, row in found]


def past_events(db: sqlite3.Connection, before_ms: int, last: int) -> list[int]:
    """The numbers of a few, of alarms that had ended before then, and by that event. Never the newest."""
    is_past = f"{_IS_LAST} AND event <= ? AND event < ?"
    ends = _events(db, f"{is_past} ORDER BY event LIMIT ?", last, last_event(db), REMOVED_AT_ONCE)
    alarms = (end.alarm.alarm for end in takewhile(lambda end: end.at_ms < before_ms, ends))
    sql = "SELECT event FROM alarm_events WHERE alarm = ? ORDER BY event LIMIT ?"
    numbers = (n for alarm in alarms for (n,) in db.execute(sql, [alarm, REMOVED_AT_ONCE]).fetchall())
    return [*islice(numbers, REMOVED_AT_ONCE)]


def history(db: sqlite3.Connection, alarm: int) -> list[Event]:
    return _events(db, "alarm = ? ORDER BY event", alarm)


def endings(db: sqlite3.Connection, limit: int, since_ms: int = 0) -> list[Event]:
    """The last event of each alarm that has ended, the latest first."""
    sql = f"SELECT record FROM alarm_events WHERE {_IS_LAST} ORDER BY event DESC LIMIT ?"
    with closing(db.execute(sql, [limit])) as rows:
        return list(takewhile(lambda event: event.at_ms >= since_ms, map(_event, rows)))


def windows(db: sqlite3.Connection, name: str, rule: Rule, side: str, key: Key, limit: int) -> list[Window]:
    """Those on that side (<, =, >= or >) of a window's end and query id, the nearest first."""
    order = "DESC" if side == "<" else "ASC"
    sql = (
        f"SELECT record FROM alarm_windows WHERE rule = ? AND (end_ms, query_id) {side} (?, ?) "
        f"ORDER BY end_ms {order}, query_id {order} LIMIT ?"
    )
    return [Window.unpacked(record, rule) for (record,) in db.execute(sql, [name, *key, limit]).fetchall()]


def _events(db: sqlite3.Connection, where: str, *parameters: int) -> list[Event]:
    rows = db.execute(f"SELECT record FROM alarm_events WHERE {where}", parameters).fetchall()
    return [*map(_event, rows)]


def _event(row: tuple[bytes]) -> Event:
    event = Event.model_validate_json(zlib.decompress(row[0]))
    if event.alarm.event:
        return event
    return event.model_copy(update={"alarm": event.alarm.model_copy(update={"event": event.event})})
