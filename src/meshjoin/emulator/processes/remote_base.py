"""The base's process from the medium's side: keeping it, and serving the service inside it."""

import os
import signal
from contextlib import suppress
from dataclasses import astuple
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.deployment import BASE
from meshjoin.emulator.mote import Mote
from meshjoin.emulator.processes.base_process import BaseSetup
from meshjoin.emulator.processes.children import Child, note_pid
from meshjoin.emulator.processes.host import Command, Died, Freeze, Kill, Notice, Start, Weigh, Weight
from meshjoin.emulator.processes.memory import proportional_bytes
from meshjoin.emulator.processes.overtime import finish_ms, note_stuck
from meshjoin.emulator.processes.remote import Context, RemoteDevice
from meshjoin.emulator.processes.switchboard import Event
from meshjoin.emulator.processes.worker import Answer
from meshjoin.emulator.world import World
from meshjoin.scenario.model import Fault

POLL_EVERY_S = 0.025  # real time: the longest that a call from the service waits for an idle base
# Real time for the service to tell its client of a fault, which may well kill the service.
FAULT_NOTICE_S = 0.2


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

    def boot(self, now_ms: int) -> None:
        self._is_polled, self._unconfirmed = False, []
        self._folder.insist(disk.prove_room, self._folder.path)
        self._told_finish_ms = self._context.world.settings.finish_ms
        super().boot(now_ms)

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        self._folder.write_ahead()
        if method == "boot":
            args = (self._context.world.base.judged,)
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
        super().answered(event, answer)
        if event.method == "on_timer" and answer[-1]:
            self._context.world.base.losses.note_unwritable(self._agenda.now_ms)
            note_stuck(self._context.world)
        if event.method != "poll":
            return
        for ticket, what, args in answer[-1]:
            try:
                result = getattr(self, f"_{what}")(*args)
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

    def _resolve(self, ticket: int, result: object, error: str | None) -> None:
        super().call("resolve", self._agenda.now_ms, ticket, result, error)

    def _inject(self, kind: str, nodes: list[int], duration_ms: int | None, back_ms: int) -> object:
        start_ms = self._in_a_moment_ms()
        end_ms = None if duration_ms is None else start_ms + duration_ms
        number = self._context.world.inject(Fault(start_ms, end_ms, kind, tuple(nodes), back_ms))
        if end_ms is None:
            self._context.world.until_healed.append(number)
        return start_ms, end_ms

    def _note_changes(self) -> None:
        self._context.world.base.note_changes()

    def _heal(self) -> object:
        """With the same notice as a fault, so that none ends before it starts."""
        world = self._context.world
        numbers, world.until_healed = world.until_healed, []
        for number in numbers:
            world.end(number, self._in_a_moment_ms() - self._agenda.now_ms + 1)
        return len(numbers)

    def _observe(self) -> object:
        world, now_ms = self._context.world, self._agenda.now_ms
        faults = (*world.scenario.faults, *world.outages)
        in_force = [
            astuple(f) for f in faults if f.start_ms <= now_ms and (f.end_ms is None or now_ms < f.end_ms)
        ]
        motes = (mote for mote in world.motes.values() if mote.node != BASE)
        return in_force, {mote.node: mote.device.usage().peak_ram_bytes for mote in motes}

    def _in_a_moment_ms(self) -> int:
        return self._agenda.now_ms + round(FAULT_NOTICE_S * self._speed * 1000)

    def _storm(self, x: float, y: float, radius_m: float, duration_ms: int, values: Any) -> object:
        return self._context.world.storm(x, y, radius_m, self._agenda.now_ms + duration_ms, values)
