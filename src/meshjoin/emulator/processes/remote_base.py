"""The base's process from the medium's side: keeping it, and serving the service inside it."""

import os
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.deployment import BASE
from meshjoin.emulator.drills import Drills
from meshjoin.emulator.gateways.device import GatewayDevice
from meshjoin.emulator.mote import Mote
from meshjoin.emulator.processes.base_process import BaseSetup
from meshjoin.emulator.processes.cable import Cable
from meshjoin.emulator.processes.children import Child, note_pid
from meshjoin.emulator.processes.context import Context
from meshjoin.emulator.processes.host import Command, Died, Freeze, Kill, Notice, Start, Weigh, Weight
from meshjoin.emulator.processes.memory import proportional_bytes
from meshjoin.emulator.processes.overtime import finish_ms, note_stuck
from meshjoin.emulator.processes.remote import RemoteDevice
from meshjoin.emulator.processes.switchboard import Event
from meshjoin.emulator.processes.worker import Answer
from meshjoin.emulator.world import World
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Fault

POLL_EVERY_S = 0.025  # real time: the longest that a call from the service waits for an idle base
STEPPING = -1  # in place of an alarm, until the base says when its next step is due


class BaseHost:
    """A `Host` of the base alone."""

    def __init__(self, setup: BaseSetup, pid_path: Path) -> None:
        self.nodes = [BASE]
        self._setup, self._pid_path = setup, pid_path
        self._child: Child | None = None
        self._life = 0
        self._notices: list[Notice] = []

    def post(self, *commands: Command) -> None:
        for command in commands:
            self._obey(command)

    def notices(self) -> list[Notice]:
        if self._child and (exit_code := self._child.process.poll()) is not None:
            self._kill()
            self._notices.append(Died(BASE, self._life, exit_code))
        notices, self._notices = self._notices, []
        return notices

    def close(self) -> list[Notice]:
        self._kill()
        return self.notices()

    def _obey(self, command: Command) -> None:
        match command:
            case Start(_, life):
                self._life = life
                self._child = Child("meshjoin.emulator.processes.base_process")
                self._child.tell((self._setup, life))
                note_pid(self._pid_path, self._child.process.pid)
            case Kill():
                self._kill()
            case Freeze(_, frozen) if self._child:
                self._child.process.send_signal(signal.SIGSTOP if frozen else signal.SIGCONT)
            case Weigh() if self._child:
                self._notices.append(Weight(proportional_bytes([self._child.process.pid])))

    def _kill(self) -> None:
        if self._child:
            with suppress(ProcessLookupError):  # its whole group, since the base may have started others
                os.killpg(self._child.process.pid, signal.SIGKILL)
            self._child.reap()
            self._child = None
            self._pid_path.unlink(missing_ok=True)


class RemoteBase(RemoteDevice):
    _context: Context[World]

    def __init__(self, mote: Mote, host: BaseHost, context: Context, patience_s: float, speed: float) -> None:
        super().__init__(mote, host, context, patience_s)
        self._speed, self._folder = speed, context.world.folder
        self._is_polled = False  # in this life: so it has had all that must come before its service
        self._unconfirmed: list[tuple[int, object]] = []  # results that the log must hold first
        self._told_finish_ms = context.world.settings.finish_ms
        self._drills, self._alarm_ms = Drills(context.world, speed), NEVER
        self.cables: list[Cable] = []

    def plug_in(self, gateway: GatewayDevice) -> None:
        self.cables.append(Cable(self._agenda, gateway, self._mote))

    def boot(self, now_ms: int) -> None:
        self._is_polled, self._unconfirmed = False, []
        self._folder.insist(disk.prove_room, self._folder.path)
        self._told_finish_ms = self._context.world.settings.finish_ms
        self._alarm_ms = NEVER
        super().boot(now_ms)
        for cable in self.cables:
            cable.dial_soon()

    def kill(self) -> None:
        super().kill()
        self._hang_up("the base has stopped")

    def freeze(self, frozen: bool) -> None:
        super().freeze(frozen)
        if frozen:
            self._hang_up("the base does not answer")
        else:
            self._set_alarm(self._agenda.now_ms)
            for cable in self.cables:
                cable.dial_soon()

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        self._folder.write_ahead()
        if method == "boot":
            mote = self._context.world.base
            args = mote.judged, mote.losses.last_ms
        elif (until_ms := finish_ms(self._context.world)) != self._told_finish_ms:
            self._told_finish_ms = until_ms
            super().call("prolong", now_ms, until_ms)
        super().call(method, now_ms, *args)

    def keep_polling(self) -> None:
        if self._mote.running:
            self._is_polled = True
            self.call("poll", self._agenda.now_ms)
        self._agenda.at(self._agenda.now_us + round(POLL_EVERY_S * self._speed * 1e6), self.keep_polling)

    def poll_on_a_full_disk(self) -> None:
        """It hears no frame meanwhile, so it can publish nothing that rests on what the log lacks."""
        if self._is_polled and self._mote.running:
            super().call("poll", self._agenda.now_ms)

    def answered(self, event: Event, answer: Answer) -> None:
        """In the midst of taking in answers, so it must not wait for room."""
        said, step_at_ms, self._since_boot, *_ = answer
        for cable in self.cables if said else ():
            cable.to_gateway(said)
        if event.method == "step":
            self._alarm_ms = NEVER
        self._set_alarm(step_at_ms)
        if event.method == "step" and answer[-1]:
            self._context.world.base.losses.note_unwritable(self._agenda.now_ms)
            note_stuck(self._context.world)
        if event.method != "poll":
            return
        for ticket, what, args in answer[-1]:
            try:
                result = self._carry_out(what, args)
            except ValueError as error:
                self._resolve(ticket, None, str(error))
            else:
                if what == "observe":
                    self._resolve(ticket, result, None)
                else:
                    self._unconfirmed.append((ticket, result))
        if self._unconfirmed and disk.if_there_is_room(self._folder.write_log):
            while self._unconfirmed:
                self._resolve(*self._unconfirmed.pop(0), None)

    def silence_changed(self, silent: bool) -> None:
        """A sync that hangs leaves the base no way to say that it is stuck."""
        super().silence_changed(silent)
        if silent:
            note_stuck(self._context.world, "process does not answer")

    def _carry_out(self, what: str, args: tuple[Any, ...]) -> object:
        if what != "note_changes":
            return getattr(self._drills, what)(*args)
        self._context.world.base.note_changes()
        return None

    def _resolve(self, ticket: int, result: object, error: str | None) -> None:
        super().call("resolve", self._agenda.now_ms, ticket, result, error)

    def _suffer(self, fault: Fault) -> int:
        """Its gateway goes on."""
        self._context.world.base.losses.alone_ms.append(fault.start_ms)
        return self._context.world.inject(fault, self._mote)

    def _hang_up(self, reason: str) -> None:
        for cable in self.cables:
            cable.pull_out(reason)

    def _set_alarm(self, step_at_ms: int) -> None:
        if (step_at_ms := max(step_at_ms, self._agenda.now_ms)) < self._alarm_ms:
            self._alarm_ms = step_at_ms
            self._agenda.at(step_at_ms * 1000, self._ring, step_at_ms)

    def _ring(self, alarm_ms: int) -> None:
        if alarm_ms == self._alarm_ms:
            self._alarm_ms = NEVER
            if self._mote.running and self._line:
                self._alarm_ms = STEPPING
                self.call("step", self._agenda.now_ms)
