"""A run's wire from a gateway to the base: it carries their sessions over the medium's line to the base.

So the run's log is written before the base hears of anything, and the clock waits for what the base says.
There is a session while both ends run and no fault has cut the wire.
"""

from itertools import count
from typing import Any

from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.gateways.device import GatewayDevice
from meshjoin.emulator.mote import Mote
from meshjoin.gateway import messages as g

DIAL_EVERY_MS = 500

_numbers = count(1)


class _Session:
    def __init__(self, agenda: Agenda, gateway: int, base: Mote) -> None:
        self.number, self.is_over = next(_numbers), False
        self._agenda, self._gateway, self._base = agenda, gateway, base

    def send(self, messages: list[g.Message]) -> None:
        if messages and not self.is_over and self._base.running:
            self._base.device.call("hear", self._agenda.now_ms, self._gateway, [*map(g.encode, messages)])

    def end(self, reason: str) -> None:
        self.send([g.Goodbye(reason.encode())])
        self.is_over = True


class Cable:
    def __init__(self, agenda: Agenda, gateway: GatewayDevice, base: Mote) -> None:
        self._agenda, self._gateway, self._base = agenda, gateway, base
        self._session: _Session | None = None
        agenda.at(agenda.now_us, self._keep_dialling)

    def dial_soon(self) -> None:
        self._agenda.at(self._agenda.now_us, self.dial)

    def dial(self) -> None:
        if not self._base.running or (self._session and not self._session.is_over):
            return
        session = _Session(self._agenda, self._gateway.node, self._base)
        if hello := self._gateway.hello(session.number):
            self._session = session
            session.send([hello])
            self._gateway.inbox.put((session, g.Welcome(session.number, hello.generation)))
            self._gateway.attend()

    def _keep_dialling(self) -> None:
        self.dial()
        self._agenda.at(self._agenda.now_us + 1000 * DIAL_EVERY_MS, self._keep_dialling)

    def pull_out(self, reason: str) -> None:
        """At the base's end."""
        if self._session and not self._session.is_over:
            self.to_gateway([(self._session.number, g.encode(g.Goodbye(reason.encode())))])
            self._session.is_over = True

    def to_gateway(self, said: list[tuple[Any, ...]]) -> None:
        """Those of the base's messages that are of this session. They arrive as an event of their own."""
        session = self._session
        for number, data in said:
            if session and number == session.number and not session.is_over:
                self._gateway.inbox.put((session, g.decode(data)))
        if not self._gateway.inbox.empty():
            self._agenda.at(self._agenda.now_us, self._gateway.attend)
