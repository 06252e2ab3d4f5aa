"""The lean parent of a machine's node processes: it forks them, signals them and watches them.

A fork shares its parent's pages until either writes to them, and Python writes a lot. So the parent
loads nothing heavy, does once whatever every node would do first, hides all that from the garbage
collector, and does as little as it can between one fork and the next.
"""

import gc
import os
import signal
import time
import traceback
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from pkgutil import resolve_name
from typing import NoReturn

from meshjoin import disk
from meshjoin.emulator.board import Board
from meshjoin.emulator.flash import Chip
from meshjoin.emulator.processes.children import attach, note_pid
from meshjoin.emulator.processes.host import (
    Audit,
    Command,
    Died,
    Freeze,
    Kill,
    Saved,
    Share,
    Spoil,
    Spoilt,
    Start,
    Weigh,
    Weight,
)
from meshjoin.emulator.processes.memory import offer_pages_for_merging, proportional_bytes
from meshjoin.emulator.processes.worker import respond_as_node, respond_or_hear, serve
from meshjoin.lifeline import die_with
from meshjoin.node.fragments import serve_one_node

WATCH_EVERY_S = 0.02
REHEARSED_TIMERS = 50  # enough for a node to have sent a frame, and so to have set up its cipher


class Forker:
    def __init__(self, pipe: Connection, share: Share) -> None:
        self._pipe, self._share = pipe, share
        self._pid_of: dict[int, int] = {}
        self._started: dict[int, Start] = {}

    def run(self) -> None:
        """Obeys commands, and reports nodes' deaths, until the command None."""
        self._share.node_folder.mkdir(parents=True, exist_ok=True)
        resolve_name(self._share.firmware.software.node)
        serve_one_node()
        self._rehearse()
        gc.freeze()
        offer_pages_for_merging()
        while self._obey_all(self._waiting()):
            if deaths := list(self._deaths()):
                self._pipe.send(deaths)
        for node in list(self._pid_of):
            self._kill(node)

    def _rehearse(self) -> None:
        """A throwaway node, which nobody hears. If its program fails, the real ones will say so."""
        station, firmware = next(iter(self._share.stations.values())), self._share.firmware
        board = Board(station, firmware, Chip.in_memory(firmware.settings.hardware.flash_bytes))
        with suppress(Exception):
            _, wake_at_ms, *_ = respond_as_node(board, "boot", 0)
            for _ in range(REHEARSED_TIMERS):
                _, wake_at_ms, *_ = respond_as_node(board, "on_timer", wake_at_ms, 1.0)

    def _waiting(self) -> list[Command | None]:
        commands: list[Command | None] = []
        while self._pipe.poll(0 if commands else WATCH_EVERY_S):
            commands += self._pipe.recv()
        return commands

    def _obey_all(self, commands: list[Command | None]) -> bool:
        """Returns whether to go on."""
        known = set(self._started)
        for command in commands:
            if command is None:
                return False
            self._obey(command)
        for pid in self._started.keys() - known:
            note_pid(self._pid_path(self._started[pid].node), pid)
        return True

    def _obey(self, command: Command) -> None:
        match command:
            case Start():
                self._start(command)
            case Kill(node) if node in self._pid_of:
                self._kill(node)
            case Freeze(node, frozen) if node in self._pid_of:
                os.kill(self._pid_of[node], signal.SIGSTOP if frozen else signal.SIGCONT)
            case Spoil(node, fault):
                with closing((board := self._board(node)).chip):
                    board.spoil_flash(fault)
                self._pipe.send([Spoilt.by(node, fault)])
            case Audit(node, times):
                with closing((board := self._board(node)).chip):
                    self._pipe.send([Saved(node, board.audit(times))])
            case Weigh():
                self._pipe.send([Weight(proportional_bytes([os.getpid(), *self._started]))])

    def _start(self, start: Start) -> None:
        parent_pid = os.getpid()
        if (pid := os.fork()) == 0:
            self._become_node(start, parent_pid)
        self._pid_of[start.node], self._started[pid] = pid, start

    def _become_node(self, start: Start, parent_pid: int) -> NoReturn:
        try:
            die_with(parent_pid)
            self._pipe.close()
            serve(self._share.medium, *start, partial(respond_or_hear, self._board(start.node)))
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _kill(self, node: int) -> None:
        pid = self._pid_of[node]
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        self._forget(pid)

    def _deaths(self) -> Iterator[Died]:
        while self._started and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            pid, status = ended
            yield Died(*self._forget(pid), os.waitstatus_to_exitcode(status))

    def _forget(self, pid: int) -> Start:
        start = self._started.pop(pid)
        del self._pid_of[start.node]
        self._pid_path(start.node).unlink(missing_ok=True)
        return start

    def _pid_path(self, node: int) -> Path:
        return self._share.node_folder / f"{node}.pid"

    def _board(self, node: int) -> Board:
        path, firmware = self._share.node_folder / f"{node}.flash", self._share.firmware
        open_chip = partial(Chip.in_file, path, firmware.settings.hardware.flash_bytes, firmware.history_ms)
        chip = disk.once_there_is_room(open_chip, lambda _: time.sleep(disk.RETRY_EVERY_S))
        return Board(self._share.stations[node], firmware, chip)


if __name__ == "__main__":
    connection = attach()
    with suppress(EOFError, ConnectionError):  # its parent has been killed, and the kernel's signal is next
        Forker(connection, connection.recv()).run()
