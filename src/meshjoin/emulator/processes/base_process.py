"""The base station's own process: the base's program, and a service beside it.

It is a fresh interpreter, not a fork, because it needs the heavy libraries that nodes must not
carry. It is started anew after every crash, on the same store, and so is its service.
"""

import os
import signal
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

from meshjoin import disk
from meshjoin.deployment import BASE, Deployment
from meshjoin.emulator.board import Firmware, Usage
from meshjoin.emulator.losses import Progress
from meshjoin.emulator.processes.children import attach
from meshjoin.emulator.processes.number_clock import NumberClock
from meshjoin.emulator.processes.service import BaseHandle, Service
from meshjoin.emulator.processes.worker import Answer, Rendezvous, answer, deliver, serve
from meshjoin.store.errors import UnreadableStore


@dataclass(frozen=True)
class BaseSetup:
    deployment: Deployment
    firmware: Firmware
    strategy: str
    store_path: Path
    scenario_folder: Path
    service: Service | None
    medium: Rendezvous
    numbers: NumberClock | None = None  # in a run that has been resumed
    leg: int = 0  # likewise


class BaseProcess:
    _base: Any

    def __init__(self, setup: BaseSetup) -> None:
        self._setup = setup
        self._handle = BaseHandle(setup.deployment, setup.store_path, setup.scenario_folder)
        self._unstarted = setup.service

    def respond(self, method: str, now_ms: int, *args: Any) -> Answer:
        """The result of a poll is the service's requests to the emulator. That of a timer is whether the
        base is unable to commit."""
        if method == "prolong":  # before the service sees the time, or it might think that the run had ended
            self._handle.deployment = self._setup.deployment.lasting_until(*args)
        self._handle.now_ms = now_ms
        result: object = None
        if method == "boot":
            self._boot(now_ms, *args)
        elif method == "poll":
            self._start_service()
            self._handle.run_calls(self._base)
            result = self._handle.emulator.take_requests()
        elif method == "resolve":
            self._handle.emulator.resolve(*args)
        elif method == "scrub":
            self._base.scrub()
        elif method == "close":
            self._base.close()
        elif method != "prolong":
            deliver(self._base, method, now_ms, args)
            result = self._base.is_stuck
        return answer(self._base, Usage(rejected_frames=self._base.rejected_frames), [], result)

    def _boot(self, now_ms: int, judged: Progress) -> None:
        """Only on the store that the emulator has judged: it has been told what that one lacks."""
        setup, firmware = self._setup, self._setup.firmware
        make, seed = resolve_name(firmware.software.base), firmware.seed_for(BASE, now_ms)
        arguments = setup.deployment, firmware.key, setup.store_path, setup.strategy, now_ms, seed

        def start() -> Any:
            disk.prove_room(setup.store_path.parent)
            if self._progress() != tuple(judged):
                os.kill(os.getpid(), signal.SIGKILL)  # to the emulator a crash, after which it looks again
            return make(*arguments, given_out=setup.numbers.now() if setup.numbers else 0, leg=setup.leg)

        self._base = disk.once_there_is_room(start, lambda _: time.sleep(disk.RETRY_EVERY_S))
        if now_ms == 0:
            self._start_service()

    def _progress(self) -> Progress | None:
        setup = self._setup
        with suppress(UnreadableStore):
            return resolve_name(setup.firmware.software.archive)(
                setup.store_path, setup.deployment
            ).progress()
        return None

    def _start_service(self) -> None:
        """After a restart it waits for the first poll, which follows the changes that the store has lost,
        and then for as long as the store has no room for those."""
        if self._unstarted and self._base.catalog_version is not None:
            self._handle.start(self._unstarted)
            self._unstarted = None


if __name__ == "__main__":
    base_setup, life = attach().recv()
    serve(base_setup.medium, BASE, life, BaseProcess(base_setup).respond)
