"""The gateway of `meshjoin emulate`, to which a base connects from wherever it runs.

While no base holds it, the radio is off. That is recorded as a crash of node 0, from when one base's
session ends until the next has claimed the radio.
"""

import logging

from meshjoin.deployment import BASE
from meshjoin.emulator.gateway.port import Port
from meshjoin.emulator.gateway.radio import GatewayRadio
from meshjoin.emulator.mote import Reading
from meshjoin.emulator.processes.remote import Context
from meshjoin.scenario.model import Fault
from meshjoin.station.gateway.packets import Message

log = logging.getLogger(__name__)


class VisitingBase(GatewayRadio):
    spared_kinds = ("wipe", "rollback")

    def __init__(self, port: Port, context: Context, patience_s: float) -> None:
        super().__init__(port, context, patience_s)
        self.is_awaited = True
        """No base is waiting to be accepted."""
        self._absence: int | None = None  # the number of the outage that stands for it

    def boot(self, now_ms: int) -> None:
        if self.is_awaited:
            self._note_absence()
        else:
            self.is_awaited = True
            super().boot(now_ms)
            super().claimed()

    def cut_power(self, while_writing: Reading | None) -> None:
        if self.is_on:
            self._port.dismiss()
        self.kill()

    def claimed(self) -> None:
        log.warning("At %.0f s, a base has claimed the gateway.", self._agenda.now_ms / 1000)
        self.is_awaited = False
        if self._absence is not None:
            self._world.end(self._absence)
            self._absence = None

    def received(self, message: Message) -> None:
        """In real time a base that is busy keeps the radio, for as long as its heartbeats come."""
        if not self._context.is_paced:
            self._waited_s = 0
        super().received(message)

    def lost(self) -> None:
        self.is_awaited = True
        if self.is_on:
            log.warning("At %.0f s, the gateway has lost its base.", self._agenda.now_ms / 1000)
            self.kill()
            self._note_absence()

    def _silence_changed(self) -> None:
        if self._is_silent:
            self._port.dismiss()
            self.lost()

    def _note_absence(self) -> None:
        if self._absence is None:
            self._absence = self._world.inject(Fault(self._agenda.now_ms, None, "crash", (BASE,)))
