"""The typed client's calls for alarms, their rules and their channels."""

from collections.abc import Iterator, Sequence
from urllib.parse import quote

from meshjoin.alarms.model import Alarm, Channel, ChannelStatus, Delivery, Event, History, Rule, RuleStatus
from meshjoin.serve.client import Client


class AlarmClient:
    """`AlarmClient(mesh).alarms()`, where `mesh` is a `Client`. It raises what that does."""

    def __init__(self, mesh: Client) -> None:
        self._get, self._send, self._request = mesh._get, mesh._send, mesh._request

    def alarms(self, state: str = "open", rule: str = "", kind: str = "", limit: int = 1_000) -> list[Alarm]:
        return self._get(list[Alarm], "/alarms", state=state, rule=rule, kind=kind, limit=limit)

    def history(self, alarm_id: int) -> History:
        return self._get(History, f"/alarms/{alarm_id}")

    def events(self, after: int = 0) -> Iterator[Event]:
        """Those that there have been so far."""
        while page := self._get(list[Event], "/alarm-events", after=after):
            yield from page
            after = page[-1].event

    def acknowledge(self, alarm_ids: Sequence[int], note: str = "") -> list[Alarm]:
        return self._send(list[Alarm], "POST", "/alarms/acknowledge", alarms=list(alarm_ids), note=note)

    def withdraw(self, alarm_id: int, note: str) -> Alarm:
        return self._send(Alarm, "POST", f"/alarms/{alarm_id}/withdraw", note=note)

    def rules(self) -> list[RuleStatus]:
        return self._get(list[RuleStatus], "/alarm-rules")

    def put_rule(self, name: str, rule: Rule) -> RuleStatus:
        return self._send(RuleStatus, "PUT", _path("alarm-rules", name), **rule.model_dump())

    def delete_rule(self, name: str) -> None:
        self._request("DELETE", _path("alarm-rules", name))

    def channels(self) -> list[ChannelStatus]:
        return self._get(list[ChannelStatus], "/channels")

    def put_channel(self, name: str, channel: Channel) -> ChannelStatus:
        return self._send(ChannelStatus, "PUT", _path("channels", name), **channel.model_dump())

    def delete_channel(self, name: str) -> None:
        self._request("DELETE", _path("channels", name))

    def try_channel(self, name: str) -> Delivery:
        return self._send(Delivery, "POST", f"{_path('channels', name)}/test")

    def messages(self, channel: str = "", limit: int = 100) -> list[Delivery]:
        return self._get(list[Delivery], "/messages", channel=channel, limit=limit)


def _path(collection: str, name: str) -> str:
    return f"/{collection}/{quote(name, safe='')}"
