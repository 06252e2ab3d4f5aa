"""The open alarms, and every change to one, each of which is written with its event.

Call it inside the transaction that holds the cause. That may yet fail, so what is held in memory counts
only while the table's checksum is the one that the last write here left.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from meshjoin.alarms import records
from meshjoin.alarms.findings import Dated, Match, Place, Site, place_of, worst_of
from meshjoin.alarms.model import (
    LAST_NUMBER,
    OPEN,
    RANKS,
    TRANSITIONS,
    Alarm,
    AlarmRefused,
    Change,
    Event,
    Rule,
    State,
)
from meshjoin.alarms.told import were_told
from meshjoin.store.store import Store


class Cause(NamedTuple):
    at_ms: int
    report: int | None = None
    user: str | None = None
    note: str | None = None


class Register:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._open: dict[str, dict[Place, Alarm]] = defaultdict(dict)
        self._by_number: dict[int, Alarm] = {}
        self._checksum: int | None = None

    def of(self, rule: str) -> dict[Place, Alarm]:
        self._refresh()
        return dict(self._open[rule])

    def all(self) -> list[Alarm]:
        self._refresh()
        return [alarm for alarms in self._open.values() for alarm in alarms.values()]

    def superseded(self) -> list[Alarm]:
        """Early releases raised a second alarm for a place whose column had been given another type."""
        current = {alarm.alarm for alarm in self.all()}
        return [alarm for number, alarm in self._by_number.items() if number not in current]

    def numbered(self, number: int) -> Alarm | None:
        """Open or ended, unless its history has been removed."""
        self._refresh()
        if alarm := self._by_number.get(number):
            return alarm
        ended = self._store.read(lambda db: records.with_peaks(db, records.as_of(db, [number], LAST_NUMBER)))
        return next(iter(ended), None)

    def history(self, number: int) -> list[Event]:
        return self._store.read(lambda db: records.history(db, number))

    def was_told(self, rule: str, place: Place, matches: Iterable[Dated]) -> bool:
        """By a store that has since been lost."""
        return were_told(self._store, rule, place, matches)

    def begin(
        self,
        cause: Cause,
        name: str,
        rule: Rule,
        place: Place,
        site: Site,
        matches: Sequence[Dated],
        **fields: Any,
    ) -> Alarm:
        """`matches` are those of its flood, in order."""
        fields |= site._asdict() | _as_last(rule, *matches[-1]) | _as_worst(*worst_of(matches))
        fields |= _as_peak(rule, matches) | {"exercise": matches[-1][1].exercise}
        fields |= {"place": dict(zip(rule.place, place, strict=True)), "raised_ms": cause.at_ms}
        return self._record(
            cause, Change.RAISED, Alarm(alarm=self._next_event, rule=name, state=State.RAISED, **fields)
        )

    def change(self, cause: Cause, alarm: Alarm, change: Change, **fields: Any) -> Alarm:
        """Raises AlarmRefused."""
        if not (state := TRANSITIONS.get((alarm.state, change))):
            raise AlarmRefused(f"alarm {alarm.alarm} is {alarm.state}, so it cannot be {change}")
        if state != State.SHELVED:
            fields |= {"shelved_by": None, "shelved_until_ms": None}
        if state == State.RAISED:
            fields |= {"acknowledged_by": None, "answered_severity": None}
        if state not in OPEN and alarm.state in OPEN:
            fields["ended_ms"] = cause.at_ms
        if change in (Change.KNOWN, Change.CLEARED):
            fields |= {"unknown_since_ms": None, "unknown_because": None}
        return self._record(cause, change, alarm.model_copy(update=fields | {"state": state}))

    def note_matches(
        self,
        cause: Cause,
        alarm: Alarm,
        rule: Rule,
        matches: Sequence[Dated],
        news: Sequence[Dated] = (),
        is_told: bool = True,
    ) -> Alarm:
        """It escalates if it was never so bad, if the worst of this flood is not told, or if news is worse
        than a person has answered."""
        worst, last = worst_of(matches), matches[-1]
        is_latest = last[0] >= alarm.last_match_ms
        again = worst_of([*news, *[last] * is_latest]) if news or is_latest else None
        fields = _as_last(rule, *last) if is_latest else {}
        if is_latest and RANKS[last[1].severity] > RANKS[alarm.last_severity or alarm.severity]:
            fields["worsened_after"] = alarm.event
        if (alarm.measure, alarm.worst) == (rule.value, rule.worst):
            peak = _as_peak(rule, [(alarm.peak_ms or 0, Match(alarm.severity, alarm.peak)), *matches])
            fields |= peak if peak["peak"] != alarm.peak else {}
        elif is_latest:
            fields |= _as_peak(rule, matches) | {"severity_value": None}
        if alarm.state not in OPEN and "peak" in fields:
            row = alarm.alarm, fields["peak"], fields["peak_ms"]
            self._store.write("REPLACE INTO alarm_peaks VALUES (?, ?, ?)", row)
            self._store.write(f"DELETE FROM alarm_peaks WHERE {records.IS_FORGOTTEN}", [])
        if alarm.state in (State.ACKNOWLEDGED, State.SHELVED):  # early releases did not keep it
            fields["answered_severity"] = alarm.answered_severity or alarm.last_severity or alarm.severity
        answered = fields.get("answered_severity")
        if RANKS[worst[1].severity] > RANKS[alarm.severity]:
            fields |= _as_worst(*worst) | {"earlier_severities": [*alarm.earlier_severities, alarm.severity]}
            if not is_latest and alarm.measure != rule.value:
                fields["severity_value"] = None
            if alarm.state not in OPEN:
                fields["since_ms"] = min(alarm.since_ms, worst[0])
        elif not is_told or (again and answered and RANKS[again[1].severity] > RANKS[answered]):
            again_ms, match = again if again and is_told else worst
            fields |= {
                "again_ms": again_ms,
                "repeated_severities": [*alarm.repeated_severities, match.severity],
            }
        else:
            return self._put(alarm.model_copy(update=fields)) if fields and alarm.state in OPEN else alarm
        return self.change(cause, alarm, Change.ESCALATED, **fields)

    def date_back(self, alarm: Alarm, since_ms: int) -> Alarm:
        """An open one. It is no news to anybody, so there is no event."""
        return self._put(alarm.model_copy(update={"since_ms": since_ms}))

    def give_way(self, cause: Cause, alarm: Alarm, other: Alarm) -> Alarm:
        """Withdraws one that has just been raised at a place that has another."""
        withdrawn = self.change(cause, alarm, Change.WITHDRAWN)
        self._put(other)
        return withdrawn

    def note_doubt(self, cause: Cause, alarm: Alarm, why: str | None, since_ms: int) -> None:
        """With None, the place is known."""
        if why and not alarm.unknown_because:
            self.change(cause, alarm, Change.UNKNOWN, unknown_since_ms=since_ms, unknown_because=why)
        elif alarm.unknown_because and not why:
            self.change(cause, alarm, Change.KNOWN)
        elif why != alarm.unknown_because:
            self._put(alarm.model_copy(update={"unknown_because": why}))

    @property
    def _next_event(self) -> int:
        return max(self._store.read(records.last_event) + 1, self._store.first_number)

    def _record(self, cause: Cause, change: Change, alarm: Alarm) -> Alarm:
        alarm = alarm.model_copy(update={"event": self._next_event})
        event = Event(event=alarm.event, change=change, alarm=alarm, **cause._asdict())
        row = (
            event.event,
            alarm.alarm,
            alarm.state not in OPEN,
            zlib.compress(event.model_dump_json().encode()),
        )
        self._store.write("INSERT INTO alarm_events VALUES (?, ?, ?, ?)", row)
        return self._put(alarm)

    def _put(self, alarm: Alarm) -> Alarm:
        place, self._checksum = place_of(alarm.place.values()), None
        if alarm.state in OPEN:
            self._store.write("REPLACE INTO alarms VALUES (?, ?)", [alarm.alarm, alarm.model_dump_json()])
            self._open[alarm.rule][place] = self._by_number[alarm.alarm] = alarm
        elif self._by_number.pop(alarm.alarm, None):
            self._store.write("DELETE FROM alarms WHERE alarm = ?", [alarm.alarm])
            if (held := self._open[alarm.rule].get(place)) and held.alarm == alarm.alarm:
                del self._open[alarm.rule][place]
        self._checksum = self._stored_checksum()
        return alarm

    def _refresh(self) -> None:
        if (checksum := self._stored_checksum()) != self._checksum:
            self._open.clear()
            self._by_number.clear()
            self._checksum = None
            for alarm in self._store.read(records.open_alarms):
                self._by_number[alarm.alarm], place = alarm, place_of(alarm.place.values())
                if self._open[alarm.rule].get(place, alarm).alarm <= alarm.alarm:
                    self._open[alarm.rule][place] = alarm
            self._checksum = checksum

    def _stored_checksum(self) -> int:
        sql = "SELECT total FROM checksums WHERE part = 'alarms'"
        return self._store.read(lambda db: db.execute(sql).fetchone()[0])


def _as_last(rule: Rule, end_ms: int, match: Match) -> dict[str, Any]:
    fields = {"last_match_ms": end_ms, "last_severity": match.severity, "provisional": match.provisional}
    return fields | {"value": match.value, "measure": rule.value, "worst": rule.worst}


def _as_worst(end_ms: int, match: Match) -> dict[str, Any]:
    return {"severity": match.severity, "severity_ms": end_ms, "severity_value": match.value}


def _as_peak(rule: Rule, matches: Sequence[Dated]) -> dict[str, Any]:
    valued = [(match.value, end_ms) for end_ms, match in matches if match.value is not None]
    peak, end_ms = max(valued, key=lambda each: (rule.sign * each[0], -each[1])) if valued else (None, None)
    return {"peak": peak, "peak_ms": end_ms}
