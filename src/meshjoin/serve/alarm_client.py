"""The client's calls for alarms and their receivers."""

import re
from abc import ABC, abstractmethod
from collections.abc import Iterator
from typing import Any, TypeVar

from meshjoin.alarms.model import Kind
from meshjoin.query.statements import NAME
from meshjoin.serve.alarms import RECEIVER_NAME, Alarm, Event, NamedRule, Receiver
from meshjoin.serve.errors import ApiError

T = TypeVar("T")


class AlarmCalls(ABC):
    def alarms(self) -> list[Alarm]:
        """The open ones, the worst first."""
        return self._get(list[Alarm], "/alarms")

    def ended_alarms(self, limit: int = 100) -> list[Alarm]:
        return self._get(list[Alarm], "/alarms/ended", limit=limit)

    def alarm_history(self, alarm: int) -> list[Event]:
        return self._get(list[Event], f"/alarms/{alarm:d}/history")

    def alarm_events(self, after: int = 0) -> Iterator[Event]:
        """All so far, in order."""
        while page := self._get(list[Event], "/alarm-events", after=after, limit=1_000):
            yield from page
            after = page[-1].event

    def acknowledge(self, *alarms: int, user: str | None = None, note: str | None = None) -> list[Alarm]:
        """`user` counts only with a token that is no user's own."""
        return self._send(list[Alarm], "POST", "/alarms/acknowledge", alarms=alarms, user=user, note=note)

    def shelve(
        self, *alarms: int, for_s: int, user: str | None = None, note: str | None = None
    ) -> list[Alarm]:
        return self._send(
            list[Alarm], "POST", "/alarms/shelve", alarms=alarms, for_s=for_s, user=user, note=note
        )

    def unshelve(self, *alarms: int, user: str | None = None, note: str | None = None) -> list[Alarm]:
        return self._send(list[Alarm], "POST", "/alarms/unshelve", alarms=alarms, user=user, note=note)

    def withdraw(self, *alarms: int, user: str | None = None, note: str | None = None) -> list[Alarm]:
        return self._send(list[Alarm], "POST", "/alarms/withdraw", alarms=alarms, user=user, note=note)

    def alarm_rules(self) -> list[NamedRule]:
        return self._get(list[NamedRule], "/alarm-rules")

    def set_alarm(self, query: str, **rule: Any) -> NamedRule:
        """Takes the fields of `NewRule`."""
        return self._send(NamedRule, "PUT", _rule_path(query), **{"place": (), **rule})

    def remove_alarm(self, query: str) -> NamedRule:
        return self._send(NamedRule, "DELETE", _rule_path(query))

    def receivers(self) -> list[Receiver]:
        return self._get(list[Receiver], "/receivers")

    def set_receiver(self, name: str, kind: Kind, url: str, **choice: Any) -> Receiver:
        """Takes the other fields of `NewReceiver`."""
        return self._send(Receiver, "PUT", _receiver_path(name), kind=kind, url=url, **choice)

    def test_receiver(self, name: str) -> Receiver:
        return self._send(Receiver, "POST", f"{_receiver_path(name)}/test")

    def remove_receiver(self, name: str) -> Receiver:
        return self._send(Receiver, "DELETE", _receiver_path(name))

    @abstractmethod
    def _get(self, kind: type[T], path: str, **parameters: Any) -> T: ...

    @abstractmethod
    def _send(self, kind: type[T], method: str, path: str, /, **body: Any) -> T: ...


def _rule_path(name: str) -> str:
    if not NAME.fullmatch(name):
        raise ApiError(f"{name!r} is not a query's name")
    return f"/alarm-rules/{name}"


def _receiver_path(name: str) -> str:
    if not re.fullmatch(RECEIVER_NAME, name):  # not quoted: it may be the address, in the wrong place
        raise ApiError("a receiver's name is a small letter, and then up to 63 of them, digits, - or _")
    return f"/receivers/{name}"
