"""The client's calls for alarms and their receivers."""

import re
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any

from meshjoin.alarms.model import OPEN, Kind, Seen, State
from meshjoin.query.statements import NAME
from meshjoin.serve.alarms import RECEIVER_NAME, Alarm, Event, NamedRule, Receiver
from meshjoin.serve.calls import Calls
from meshjoin.serve.errors import ApiError

Named = int | Alarm | Seen


class AlarmCalls(Calls):
    """An act takes alarms as they were read, and covers nothing worse. A number stands for its alarm as this
    client last read it."""

    _listed_event = 0  # the latest in the last list of open alarms

    @cached_property
    def _alarms_read(self) -> dict[int, Alarm]:
        return {}

    def alarms(self) -> list[Alarm]:
        """The open ones, the worst first."""
        alarms = self._get(list[Alarm], "/alarms")
        self._alarms_read = {each.alarm: each for each in alarms}
        self._listed_event = max((each.event for each in alarms), default=0)
        return alarms

    def ended_alarms(self, limit: int = 100) -> list[Alarm]:
        return self._get(list[Alarm], "/alarms/ended", limit=limit)

    def alarm_history(self, alarm: int) -> list[Event]:
        history = self._get(list[Event], f"/alarms/{alarm:d}/history")
        self._note_read(history[-1].alarm)
        return history

    def alarm_events(self, after: int = 0) -> Iterator[Event]:
        """All so far, in order."""
        while page := self._get(list[Event], "/alarm-events", after=after, limit=1_000):
            for event in page:
                self._note_read(event.alarm)
                yield event
            after = page[-1].event

    def acknowledge(self, *alarms: Named, user: str | None = None, note: str | None = None) -> list[Alarm]:
        """`user` counts only with a token that is no user's own."""
        return self._act("acknowledge", alarms, user=user, note=note)

    def shelve(
        self, *alarms: Named, for_s: int, user: str | None = None, note: str | None = None
    ) -> list[Alarm]:
        return self._act("shelve", alarms, for_s=for_s, user=user, note=note)

    def unshelve(self, *alarms: Named, user: str | None = None, note: str | None = None) -> list[Alarm]:
        return self._act("unshelve", alarms, user=user, note=note)

    def withdraw(self, *alarms: Named, user: str | None = None, note: str | None = None) -> list[Alarm]:
        return self._act("withdraw", alarms, user=user, note=note)

    def alarm_rules(self) -> list[NamedRule]:
        return self._get(list[NamedRule], "/alarm-rules")

    def set_alarm(self, query: str, **rule: Any) -> NamedRule:
        """Takes the fields of `NewRule`."""
        return self._send(NamedRule, "PUT", _rule_path(query), **{"place": (), **rule})

    def remove_alarm(self, query: str, event: int | None = None) -> NamedRule:
        """It is refused if an open alarm is news since that event, or else since this client listed them."""
        event = self._listed_event if event is None else event
        return self._send(NamedRule, "DELETE", f"{_rule_path(query)}?event={event:d}")

    def receivers(self) -> list[Receiver]:
        return self._get(list[Receiver], "/receivers")

    def set_receiver(self, name: str, kind: Kind, url: str, **choice: Any) -> Receiver:
        """Takes the other fields of `NewReceiver`."""
        return self._send(Receiver, "PUT", _receiver_path(name), kind=kind, url=url, **choice)

    def test_receiver(self, name: str) -> Receiver:
        return self._send(Receiver, "POST", f"{_receiver_path(name)}/test")

    def remove_receiver(self, name: str) -> Receiver:
        return self._send(Receiver, "DELETE", _receiver_path(name))

    def _act(self, verb: str, alarms: Sequence[Named], **fields: Any) -> list[Alarm]:
        views = (each if isinstance(each, Alarm | Seen) else self._alarms_read.get(each) for each in alarms)
        seen = [each.model_dump(include=set(Seen.model_fields)) for each in views if each]
        numbers = [each.alarm if isinstance(each, Alarm | Seen) else each for each in alarms]
        answers = self._send(list[Alarm], "POST", f"/alarms/{verb}", alarms=numbers, seen=seen, **fields)
        for alarm in answers:
            if (
                alarm.state != State.RAISED or verb == "unshelve"
            ):  # else it was a repeat, and the rest is news
                self._note_read(alarm)
        return answers

    def _note_read(self, alarm: Alarm) -> None:
        if alarm.state not in OPEN:
            self._alarms_read.pop(alarm.alarm, None)
        elif not (known := self._alarms_read.get(alarm.alarm)) or known.event < alarm.event:
            self._alarms_read[alarm.alarm] = alarm


def _rule_path(name: str) -> str:
    if not NAME.fullmatch(name):
        raise ApiError(f"{name!r} is not a query's name")
    return f"/alarm-rules/{name}"


def _receiver_path(name: str) -> str:
    if not re.fullmatch(RECEIVER_NAME, name):  # not quoted: it may be the address, in the wrong place
        raise ApiError("a receiver's name is a small letter, and then up to 63 of them, digits, - or _")
    return f"/receivers/{name}"
