"""All of a base's gateways, as one `Gateway`.

A zone's plans and floods go out through all of its own at once, so the gradient leads each node to the
nearest that works. A dispatch goes through the one at the head of its route. It makes no difference which has
heard a fact.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Literal

from meshjoin.deployment import BASE
from meshjoin.gateway.interface import Gateway
from meshjoin.gateway.remote import DIALLING_MS
from meshjoin.node.fragments import Fragments
from meshjoin.wire import messages as m

REDIAL_MS = 1_500  # a session that is taken up again so soon does not count as a loss

Condition = Literal["working", "deaf", "disconnected"]


class Gateways:
    """A `Gateway`."""

    def __init__(self, members: Mapping[int, Gateway], now_ms: int) -> None:
        """By their ids."""
        self.members, self.timing = members, members[BASE].timing
        self._connected_ms = dict.fromkeys(members, now_ms)
        self.conditions: dict[int, Condition] = dict.fromkeys(members, "working")
        self._awaited_until_ms: int | None = max(now_ms, self.timing.surveyed_ms) + DIALLING_MS

    def review(self, now_ms: int) -> bool:
        """Brings `conditions` up to date. Returns whether any has begun to work, or ceased to."""
        before, was_settled = self.working, self.is_settled
        if self._awaited_until_ms and not (now_ms < self._awaited_until_ms and self.is_soliciting):
            self._awaited_until_ms = None
        for node, member in self.members.items():
            if member.is_connected:
                self._connected_ms[node] = now_ms
                self.conditions[node] = "deaf" if member.is_soliciting and self.is_settled else "working"
            elif now_ms - self._connected_ms[node] > REDIAL_MS:
                self.conditions[node] = "disconnected"
        return was_settled and self.working != before

    def await_until(self, until_ms: int) -> None:
        """Shortens the time that they have to dial."""
        if self._awaited_until_ms and until_ms > self.timing.surveyed_ms + DIALLING_MS:
            self._awaited_until_ms = min(self._awaited_until_ms, until_ms)

    @property
    def is_settled(self) -> bool:
        """All have had the time to dial a base that is starting, and to find their neighbours."""
        return self._awaited_until_ms is None

    @property
    def working(self) -> list[int]:
        return [node for node, condition in self.conditions.items() if condition == "working"]

    @property
    def serving(self) -> Iterable[Gateway]:
        """Those whose traffic counts."""
        return self.members.values()

    def publish(self, now_ms: int, plan: Fragments, log: bytes) -> None:
        for member in self.members.values():
            member.publish(now_ms, plan, log)

    def flood(self, now_ms: int, flood: m.Flood, segments: Sequence[m.FloodedRequest] = ()) -> None:
        for member in self.members.values():
            member.flood(now_ms, flood, segments)

    def send(self, now_ms: int, node: int, dispatch: m.Dispatch, gateway: int = BASE) -> None:
        self.members[gateway].send(now_ms, node, dispatch)

    def revoke(self, now_ms: int, bulletin: bytes, age_ms: int) -> None:
        for member in self.members.values():
            member.revoke(now_ms, bulletin, age_ms)

    @property
    def bulletins(self) -> tuple[bytes, ...]:
        return self.members[BASE].bulletins

    def next_flood(self, now_ms: int, is_bursty: bool, is_thorough: bool = True) -> m.Flood:
        return max(member.next_flood(now_ms, is_bursty, is_thorough) for member in self.members.values())

    def hello(self) -> m.Hello:
        return self.members[BASE].hello()

    def due_ms(self, end_ms: int) -> int | None:
        each_ms = (member.due_ms(end_ms) for member in self.serving)
        return max((ms for ms in each_ms if ms is not None), default=None)

    def is_catching_up(self, now_ms: int) -> bool:
        members = list(self.members.values())
        working = [member for member in members if member.is_connected and not member.is_soliciting]
        return self.is_soliciting or any(member.is_catching_up(now_ms) for member in working or members[:1])

    @property
    def is_connected(self) -> bool:
        return any(member.is_connected for member in self.members.values())

    @property
    def is_soliciting(self) -> bool:
        each = (member.is_soliciting for member in self.members.values())
        return all(each) if self.is_settled else any(each)

    @property
    def log(self) -> bytes:
        return self.members[BASE].log

    @property
    def last_heard_ms(self) -> int:
        return max(member.last_heard_ms for member in self.serving)

    @property
    def last_frame_ms(self) -> int:
        return max(member.last_frame_ms for member in self.serving)

    @property
    def batch_frame_ms(self) -> int:
        return max(member.batch_frame_ms for member in self.serving)

    @property
    def heard_flood(self) -> m.Flood:
        return max(member.heard_flood for member in self.members.values())

    @property
    def survey_frames(self) -> list[tuple[int, int]]:
        return self.members[BASE].survey_frames

    @property
    def rejected_frames(self) -> int:
        return sum(member.rejected_frames for member in self.members.values())

    @property
    def repeated_frames(self) -> int:
        return sum(member.repeated_frames for member in self.members.values())
