"""Alarms in the shapes that leave the base, read from its store alone."""

import sqlite3
from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

from meshjoin.alarms import model, records
from meshjoin.alarms.receivers import StoredReceiver
from meshjoin.serve.alarms import Alarm, Event, Receiver
from meshjoin.serve.results import Results

P = ParamSpec("P")
T = TypeVar("T")

TIMES = "since", "last_match", "raised", "unknown_since", "shelved_until", "ended"


class Board:
    def __init__(self, results: Results) -> None:
        self._results = results
        self.run_id = results.run_id

    def read(
        self, read: Callable[Concatenate[sqlite3.Connection, P], list[T]], *args: P.args, **more: P.kwargs
    ) -> list[T]:
        return self._results.archive.read(lambda db: read(db, *args, **more))

    def open_alarms(self) -> list[Alarm]:
        return [self.alarm(alarm) for alarm in self.read(records.open_alarms)]

    def history(self, alarm: int) -> list[Event]:
        return [self.event(event) for event in self.read(records.history, alarm)]

    def alarm(self, alarm: model.Alarm) -> Alarm:
        results, fields = self._results, vars(alarm)
        times = {
            name: None if (ms := fields[f"{name}_ms"]) is None else results.time_of(ms) for name in TIMES
        }
        east = north = None
        if results.origin and alarm.x is not None and alarm.y is not None:
            east, north = results.position_at(alarm.x, alarm.y)
        more = {"id": f"{self.run_id}-{alarm.alarm}", "latitude": north, "longitude": east}
        for name in "severity", "again", "peak":
            times[f"{name}_at"] = None if (ms := fields[f"{name}_ms"]) is None else results.time_of(ms)
        return Alarm.model_validate(fields | times | more)

    def event(self, event: model.Event) -> Event:
        more = {"id": f"{self.run_id}-{event.event}", "at": self._results.time_of(event.at_ms)}
        epoch = self._results.epoch_by(event.at_ms)
        return Event.model_validate(vars(event) | more | {"epoch": epoch, "alarm": self.alarm(event.alarm)})

    def receiver(self, receiver: StoredReceiver) -> Receiver:
        waiting = sum(self.read(lambda db: [records.count_after(db, receiver.done, receiver.added)]))
        return Receiver.model_validate(vars(receiver) | {"waiting": waiting})
