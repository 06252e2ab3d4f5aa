"""A gateway as a `Device`: its program runs in the medium's process, and dials a base."""

import logging
from pkgutil import resolve_name
from queue import SimpleQueue
from typing import Any

from meshjoin.deployment import Values
from meshjoin.emulator.board import Firmware, Usage
from meshjoin.emulator.field import Field
from meshjoin.emulator.mote import Mote, Reading
from meshjoin.gateway import messages as g
from meshjoin.gateway.kept import Kept
from meshjoin.gateway.program import GatewayProgram
from meshjoin.gateway.sessions import REDIAL_S, SILENCE_S
from meshjoin.scenario.model import Fault
from meshjoin.wire.keyring import Vault

log = logging.getLogger(__name__)


class GatewayDevice:
    def __init__(self, mote: Mote, field: Field, firmware: Firmware, vault: Vault, token: str = "") -> None:
        self.node, self._vault = mote.node, vault
        self.inbox: SimpleQueue[Any] = SimpleQueue()
        """For its wires."""
        self.base_ms: int | None = None
        """What the base's clock showed last, while there is a session."""
        self._mote, self._agenda, self._firmware, self._token = mote, field.agenda, firmware, token.encode()
        self._field = field
        self._emulated = g.Emulated(min(field.agenda.now_ms, firmware.settings.switched_on_ms))
        self._program: GatewayProgram | None = None
        self._session: g.Peer | None = None
        self._cut_ms: int | None = None  # since when this session has carried nothing
        if firmware.settings.has_gateways:
            self._agenda.at(self._agenda.now_us, self._watch_wire)

    def hello(self, session: int) -> g.Hello | None:
        """On the wires' thread."""
        if not ((program := self._program) and self._mote.running) or self._mote.is_wire_cut:
            return None
        node, now_ms = self._mote.node, self._agenda.now_ms
        return g.Hello(g.VERSION, session, node, program.boot, program.kept.generation, now_ms, self._token)

    def attend(self) -> None:
        """Takes in what has come over the wire."""
        now_ms = self._agenda.now_ms
        for _ in range(self.inbox.qsize()):
            match self.inbox.get():
                case BaseException() as error:
                    raise error
                case (session, g.Welcome() as welcome):
                    self._meet(session, welcome)
                case (session, g.Goodbye(reason)) if session is self._session:
                    self._hang_up(reason.decode())
                case (session, message) if session is self._session and self._program:
                    if isinstance(message, g.Progress):
                        self.base_ms = message.at_ms
                    if self._carries():
                        self._program.on_message(now_ms, message)
            self._collect()

    def boot(self, now_ms: int) -> None:
        settings, key = self._firmware.settings, self._firmware.keyring_for(self.node, self._vault)
        make, kept = resolve_name(self._firmware.software.gateway), self._field.kept.get(self.node, Kept())
        self._program = make(
            settings, key, now_ms, self._firmware.seed_for(self.node, now_ms), kept, self._note, self.node
        )
        self._collect()

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        getattr(self._program, method)(now_ms, *args)
        self._collect()

    def sample(self, now_ms: int, values: Values | None) -> None:
        raise AssertionError("a gateway has no sensor")

    def cut_power(self, while_writing: Reading | None) -> None:
        self._hang_up("the gateway has lost power")
        self._program = None

    def spoil_flash(self, fault: Fault) -> None:
        self._note(Kept())

    def freeze(self, frozen: bool) -> None:
        if frozen:
            self._hang_up("the gateway is paused")

    def come_to_rest(self) -> bool:
        return True

    def usage(self) -> Usage:
        return Usage(rejected_frames=self._program.rejected_frames if self._program else 0)

    def _meet(self, session: g.Peer, welcome: g.Welcome) -> None:
        if not (self._program and self._mote.running):
            session.end("the gateway is down")
        elif not self._program.on_welcome(self._agenda.now_ms, welcome):
            session.end("the gateway has obeyed a base that started later")
        else:
            if self._session:
                self._session.end("the gateway obeys a base that started later")
            log.info("Gateway %d is connected to the base.", self.node)
            self._session, self.base_ms, self._cut_ms = session, self._agenda.now_ms, None
            housed = [g.Housed(bytes(folder))] if (folder := self._field.shared_folder) else []
            session.send([self._emulated, *housed])

    def _hang_up(self, reason: str) -> None:
        if self._session and self._program:
            log.info("The session with the base has ended: %s.", reason)
            self._session.end(reason)
            self._program.on_goodbye(self._agenda.now_ms)
        self._session = self.base_ms = self._cut_ms = None

    def _note(self, kept: Kept) -> None:
        self._field.kept[self.node] = kept
        self._field.write_ahead()

    def _carries(self) -> bool:
        """Notes a cut. Nothing follows a loss in the same session."""
        if self._cut_ms is None and self._mote.is_wire_cut:
            self._cut_ms = self._agenda.now_ms
        return self._cut_ms is None

    def _watch_wire(self) -> None:
        """The session ends when both ends would find out: after the silence, or by the count of the next
        frame."""
        self._agenda.at(self._agenda.now_us + int(1e6 * REDIAL_S), self._watch_wire)
        if self._session and not self._carries():
            silent_ms = self._agenda.now_ms - (self._cut_ms or 0)
            if silent_ms >= 1000 * SILENCE_S or not self._mote.is_wire_cut:
                self._hang_up("its wire has been silent")
                self._collect()

    def _collect(self) -> None:
        if (program := self._program) and self._mote.running:
            if self._session and (messages := program.take_messages(self._agenda.now_ms)) and self._carries():
                self._field.write_ahead()
                self._session.send(messages)
            self._mote.take_effects(self._agenda.now_us, program.outbox, program.wake_at_ms)
            program.outbox.clear()
