"""A gateway's wire in virtual time. It keeps the rules of `gateway.sessions`, and carries the real bytes.

It carries only while it is whole and both its ends run, and it stores nothing. Neither end is told of a cut:
each ends its session after the silence that it would need in earnest.
"""

from collections.abc import Mapping
from typing import Any

from meshjoin.deployment import BASE
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.mote import Mote
from meshjoin.gateway import messages as g
from meshjoin.gateway.sessions import REDIAL_S, SILENCE_S

DELAY_US = 5_000  # each way


class Backhaul:
    def __init__(self, agenda: Agenda, gateway: Mote, base: Mote, programs: Mapping[int, Any]) -> None:
        """`programs` has those that have power, by node."""
        self._agenda, self._gateway, self._base, self._programs = agenda, gateway, base, programs
        self._in_session: dict[int, Any] = {}  # by node: the program that takes itself to have one
        self._carried_ms = self._session = 0
        self._has_lost = False  # a message of this session, which the count of the next will show
        agenda.at(agenda.now_us, self._ping)

    def to_base(self, messages: list[g.Message]) -> None:
        self._put(self._base, messages)

    def to_gateway(self, messages: list[g.Message]) -> None:
        self._put(self._gateway, messages)

    @property
    def _carries(self) -> bool:
        return self._gateway.running and self._base.running and not self._gateway.is_wire_cut

    @property
    def _is_sound(self) -> bool:
        return (
            self._carries and not self._has_lost and all(map(self._has_session, (self._gateway, self._base)))
        )

    def _has_session(self, end: Mote) -> bool:
        return end.node in self._in_session and self._in_session[end.node] is self._programs.get(end.node)

    def _put(self, end: Mote, messages: list[g.Message]) -> None:
        if messages and self._carries:
            data = [g.encode(message) for message in messages]
            self._agenda.at(self._agenda.now_us + DELAY_US, self._deliver, end, self._session, data)
        elif messages:
            self._has_lost = True

    def _deliver(self, end: Mote, session: int, data: list[bytes]) -> None:
        if session == self._session:
            self._has_lost = not self._is_sound
            for each in () if self._has_lost else data:
                self._tell(end, g.decode(each))

    def _ping(self) -> None:
        now_ms = self._agenda.now_ms
        self._agenda.at(self._agenda.now_us + int(1e6 * REDIAL_S), self._ping)
        is_timed_out = now_ms - self._carried_ms >= 1000 * SILENCE_S
        if is_timed_out or (self._carries and not self._is_sound):
            for end in (self._gateway, self._base):
                if end.running and self._has_session(end):
                    del self._in_session[end.node]
                    self._tell(end, g.Goodbye(b""))
            if self._carries:
                self._greet(now_ms)
        if self._carries:
            self._carried_ms = now_ms

    def _greet(self, now_ms: int) -> None:
        node = self._gateway.node
        gateway, base = self._programs[node], self._programs[BASE]
        self._session, self._has_lost, self._in_session = (
            self._session + 1,
            False,
            {node: gateway, BASE: base},
        )
        hello = g.Hello(g.VERSION, self._session, node, gateway.boot, gateway.kept.generation, now_ms, b"")
        self._tell(self._base, hello)
        self._tell(self._gateway, g.Welcome(self._session, base.generation))

    def _tell(self, end: Mote, message: g.Message) -> None:
        call, now_ms = end.device.call, self._agenda.now_ms
        if end is self._base:
            call("on_wire", now_ms, self._gateway.node, message)
        elif isinstance(message, g.Goodbye):
            call("on_goodbye", now_ms)
        else:
            call("on_welcome" if isinstance(message, g.Welcome) else "on_message", now_ms, message)
