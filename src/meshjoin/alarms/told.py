"""The floods that every receiver has been told of, to their end. They outlive the store.

After a loss their windows are reported again, and would raise them again. So the last event of each such
alarm is kept where operators' changes are. A store that lacks it takes it into its history, and pages that
flood no more, unless it turns out longer or worse. One that was open, or owed to anybody, is raised again.
"""

import json
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache

from meshjoin.alarms import records
from meshjoin.alarms.findings import Dated, Place, place_of
from meshjoin.alarms.model import LAST_NUMBER, RANKS, Alarm, Event, Severity
from meshjoin.alarms.receivers import Receivers, stored_receivers
from meshjoin.store.store import Store

MOST_TOLD = 2_000  # the latest, of about 500 bytes each
TOLD_BEFORE = "floods told before a loss"  # a key of the state

Endings = Mapping[int, bytes]
"""Rows of `alarm_events`, by their numbers."""


def last_told(db: sqlite3.Connection, known: int) -> int:
    """The last ending that no receiver is owed, or that one if there is no later."""
    sql = "SELECT ifnull(max(event), ?1) FROM alarm_events WHERE is_end AND event > ?1 AND event <= ?2"
    if db.execute(sql, [known, LAST_NUMBER]).fetchone()[0] == known:
        return known
    taken = min((each.paged for each in stored_receivers(db)), default=LAST_NUMBER)
    return db.execute(sql, [known, taken]).fetchone()[0]


def endings(db: sqlite3.Connection, last: int, after: int = 0) -> Endings:
    sql = "SELECT event, record FROM alarm_events WHERE is_end AND event > ? AND event <= ?"
    return dict(db.execute(f"{sql} ORDER BY event DESC LIMIT ?", [after, last, MOST_TOLD]))


def put_back(store: Store, receivers: Receivers, told: Endings) -> None:
    """Takes in those that the store lacks. Raises StoreError, and may then be called again."""
    own = store.read(lambda db: endings(db, max(told, default=0), min(told, default=1) - 1))
    still_open = {each.alarm: each for each in store.read(records.open_alarms)}
    lacking = [
        alarm
        for number, row in sorted(told.items())
        if number not in own and number > store.floor.alarm_event
        for alarm in [
            Event.model_validate_json(zlib.decompress(row)).alarm.model_copy(update={"event": number})
        ]
        if not _has_outlasted(still_open.get(alarm.alarm), alarm)
    ]
    if not lacking:
        return
    if own.keys() <= told.keys():  # or this history's own may be owed, and the receivers get all
        for receiver in [*receivers.current.values()]:
            receivers.note(receiver, added=max(receiver.added, lacking[-1].event))
    with store.transaction():
        for each in lacking:
            row = [each.event, each.alarm, told[each.event]]
            store.write("INSERT OR IGNORE INTO alarm_events VALUES (?, ?, 1, ?)", row)
            store.write("DELETE FROM alarms WHERE alarm = ?", [each.alarm])
        spans = ((a.rule, [*a.place.values()], a.since_ms, a.last_match_ms, a.severity) for a in lacking)
        store.put_state(TOLD_BEFORE, [*(store.state(TOLD_BEFORE) or ()), *spans][-MOST_TOLD:])


def were_told(store: Store, rule: str, place: Place, matches: Iterable[Dated]) -> bool:
    """Whether each lies in a flood that a lost store has told, and is no worse than that."""
    spans = _by_place(store.read(_stored_spans)).get((rule, place), ())
    return all(
        any(first <= end_ms <= last and RANKS[match.severity] <= rank for first, last, rank in spans)
        for end_ms, match in matches
    )


def _has_outlasted(own: Alarm | None, ended: Alarm) -> bool:
    return bool(own and (own.event > ended.event or own.last_match_ms > ended.last_match_ms))


def _stored_spans(db: sqlite3.Connection) -> str:
    return (db.execute("SELECT data FROM state WHERE key = ?", [TOLD_BEFORE]).fetchone() or ["[]"])[0]


@lru_cache(1)
def _by_place(stored: str) -> dict[tuple[str, Place], list[tuple[int, int, int]]]:
    spans = defaultdict(list)
    for rule, place, first_ms, last_ms, severity in json.loads(stored):
        spans[rule, place_of(place)].append((first_ms, last_ms, RANKS[Severity(severity)]))
    return spans
