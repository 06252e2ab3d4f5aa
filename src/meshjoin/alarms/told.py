"""What has become of alarms, and how far each receiver has been told of it. That outlives the store.

A store that lacks those events takes them into its history. So an open alarm goes on under its own number and
with its acts, and each receiver is owed what it was owed. The lost windows are reported again, and page
nobody for matches that those alarms had, unless they turn out worse.
"""

import json
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import Any, NamedTuple

from meshjoin.alarms import records
from meshjoin.alarms.findings import Dated, Place, place_of
from meshjoin.alarms.model import LAST_NUMBER, OPEN, RANKS, Alarm, Event, Severity, State
from meshjoin.alarms.receivers import Receivers, stored_receivers
from meshjoin.store.store import Store

MOST_TOLD = 2_000  # endings: the latest, of about 500 bytes each
MOST_EVENTS = 6_000  # of any kind, besides. One act may be on 5,000 alarms
TOLD_BEFORE = "floods told before a loss"  # a key of the state
PUT_BACK = "last event put back"  # another
PROGRESS = {"added", "done", "sending", "message", "paged"}  # of a receiver
_ANSWER = {"state", "answered_severity", "acknowledged_by", "shelved_by", "shelved_until_ms"}  # of an alarm

Events = Mapping[int, bytes]
"""Rows of `alarm_events`, by their numbers."""


class Told(NamedTuple):
    events: Events
    """The latest, the latest endings, and the last of each open alarm."""
    whole_from: int = LAST_NUMBER
    """From that number on, it has every event."""
    progress: Mapping[str, Mapping[str, Any]] = {}
    """By receiver. One that is not named is owed nothing of the alarms that have ended."""

    @classmethod
    def of(cls, db: sqlite3.Connection) -> "Told":
        rows = "SELECT event, record FROM alarm_events"
        latest = dict(db.execute(f"{rows} ORDER BY event DESC LIMIT ?", [MOST_EVENTS]))
        if len(latest) < MOST_EVENTS:
            return cls(latest, 0, _progress_in(db))
        last = "SELECT (SELECT max(event) FROM alarm_events e WHERE e.alarm = alarms.alarm) FROM alarms"
        events = {**endings(db, LAST_NUMBER), **dict(db.execute(f"{rows} WHERE event IN ({last})")), **latest}
        return cls(events, min(latest), _progress_in(db))


def _progress_in(db: sqlite3.Connection) -> dict[str, dict[str, Any]]:
    return {each.name: each.model_dump(include=PROGRESS) for each in stored_receivers(db)}


def last_told(db: sqlite3.Connection, known: int) -> int:
    """The last ending that no receiver is owed, or that one if there is no later."""
    sql = "SELECT ifnull(max(event), ?1) FROM alarm_events WHERE is_end AND event > ?1 AND event <= ?2"
    if db.execute(sql, [known, LAST_NUMBER]).fetchone()[0] == known:
        return known
    taken = min((each.done for each in stored_receivers(db)), default=LAST_NUMBER)
    return db.execute(sql, [known, taken]).fetchone()[0]


def endings(db: sqlite3.Connection, last: int, after: int = 0) -> Events:
    sql = "SELECT event, record FROM alarm_events WHERE is_end AND event > ? AND event <= ?"
    return dict(db.execute(f"{sql} ORDER BY event DESC LIMIT ?", [after, last, MOST_TOLD]))


def put_back(store: Store, receivers: Receivers, *kept: Any) -> None:
    """Takes in the events that the store lacks, from the fields of a `Told`. Raises StoreError, and may then
    be called again."""
    told = Told(*kept)
    sql, first = "SELECT event FROM alarm_events WHERE event >= ?", min([told.whole_from, *told.events])
    own = {number for (number,) in store.read(lambda db: db.execute(sql, [first]).fetchall())}
    lacking, floor = defaultdict[int, list[Event]](list), store.floor.alarm_event
    for number in sorted(number for number in told.events.keys() - own if number > floor):
        event = Event.model_validate_json(zlib.decompress(told.events[number]))
        alarm = event.alarm.model_copy(update={"event": number})
        lacking[alarm.alarm].append(event.model_copy(update={"event": number, "alarm": alarm}))
    own_only = {number for number in own - told.events.keys() if number >= told.whole_from}
    last = max((events[-1].event for events in lacking.values()), default=0)
    heard = min(_go_on(receivers, told, own_only, last), default=LAST_NUMBER)
    still_open = {each.alarm: each for each in store.read(records.open_alarms)}
    with store.transaction():
        alarms = [_take(store, told, events, still_open.get(number)) for number, events in lacking.items()]
        spans = [
            (each.rule, [*each.place.values()], each.since_ms, each.last_match_ms, each.severity)
            for each in alarms
            if each and each.event <= heard
        ]
        if last:
            store.put_state(PUT_BACK, last)
        if spans:
            earlier = store.state(TOLD_BEFORE) or ()
            store.put_state(TOLD_BEFORE, [*earlier, *spans][-max(MOST_TOLD, len(spans)) :])


def _go_on(receivers: Receivers, told: Told, own_only: set[int], last: int) -> Iterable[int]:
    """Moves each receiver on to where it had got, unless it would miss events that only this store has.

    Yields the last event of any that will never get the later ones, since it has gone past their numbers."""
    for receiver in [*receivers.current.values()]:
        its, owed = told.progress.get(receiver.name), [n for n in own_only if n > receiver.done]
        if its is None:
            if not owed and last > receiver.added:
                receivers.note(receiver, added=last)
        elif its["done"] < max(receiver.done, receiver.sending) and receiver.sending in own_only:
            yield its["done"]
        elif its["sending"] >= receiver.sending and not any(number <= its["sending"] for number in owed):
            paged = min([its["paged"], *(number - 1 for number in own_only if number > receiver.paged)])
            further = {"added": max(its["added"], receiver.added), "paged": max(paged, receiver.paged)}
            if further != {"added": receiver.added, "paged": receiver.paged} or its["done"] > receiver.done:
                receivers.note(receiver, **{**its, **further, "done": max(its["done"], receiver.done)})


def _take(store: Store, told: Told, events: list[Event], own: Alarm | None) -> Alarm | None:
    """Those of one alarm, which may be open here. Returns it as they left it, unless it has gone on here."""
    theirs = events[-1].alarm
    history = store.read(lambda db: records.history(db, theirs.alarm))
    has_ended = bool(history) and not own
    is_later = bool(own and own.event > theirs.event)
    has_gone_on = (is_later and theirs.state in OPEN) or bool(
        own and (own.last_match_ms > theirs.last_match_ms or RANKS[own.severity] > RANKS[theirs.severity])
    )
    for event in events:  # no open alarm has an ending in its history, and none that has ended opens again
        is_end = event.alarm.state not in OPEN
        if not (has_gone_on if is_end else has_ended and event.event > history[-1].event):
            row = [event.event, theirs.alarm, is_end, told.events[event.event]]
            store.write("INSERT INTO alarm_events VALUES (?, ?, ?, ?)", row)
    if own and has_gone_on:
        if theirs.state in OPEN:
            fields = {"event": max(own.event, theirs.event)}
            has_acted = any(each.user and each.event > events[0].event for each in history)
            answered, now = theirs.answered_severity, own.last_severity or own.severity
            if answered and RANKS[now] <= RANKS[answered] and own.state == State.RAISED and not has_acted:
                fields |= theirs.model_dump(include=_ANSWER)
            own = own.model_copy(update=fields)
            store.write("REPLACE INTO alarms VALUES (?, ?)", [own.alarm, own.model_dump_json()])
        return None
    if theirs.state not in OPEN:
        store.write("DELETE FROM alarms WHERE alarm = ?", [theirs.alarm])
        if is_later:  # its history must end with its end
            number = max(store.read(records.last_event) + 1, store.first_number)
            again = {"event": number, "alarm": theirs.model_copy(update={"event": number})}
            record = zlib.compress(events[-1].model_copy(update=again).model_dump_json().encode())
            store.write("INSERT INTO alarm_events VALUES (?, ?, 1, ?)", [number, theirs.alarm, record])
    elif not has_ended:
        store.write("REPLACE INTO alarms VALUES (?, ?)", [theirs.alarm, theirs.model_dump_json()])
    return theirs


def were_told(store: Store, rule: str, place: Place, matches: Iterable[Dated]) -> bool:
    """Whether each lies in a flood that a lost store has told, and is no worse than that."""
    spans = _by_place(store.read(_stored_spans)).get((rule, place), ())
    return all(
        any(first <= end_ms <= last and RANKS[match.severity] <= rank for first, last, rank in spans)
        for end_ms, match in matches
    )


def _stored_spans(db: sqlite3.Connection) -> str:
    return (db.execute("SELECT data FROM state WHERE key = ?", [TOLD_BEFORE]).fetchone() or ["[]"])[0]


@lru_cache(1)
def _by_place(stored: str) -> dict[tuple[str, Place], list[tuple[int, int, int]]]:
    spans = defaultdict(list)
    for rule, place, first_ms, last_ms, severity in json.loads(stored):
        spans[rule, place_of(place)].append((first_ms, last_ms, RANKS[Severity(severity)]))
    return spans
