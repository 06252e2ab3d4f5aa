"""A run's base, in its own process: the loop of any served base, with the medium for its clock and its wires.

The medium gives it every event, with the time, and waits for each answer. Gateways' messages ride on those as
the bytes of the gateway protocol. The API's calls are taken at each poll, and its requests to the emulator
ride on the answer to that.

It is a fresh interpreter, not a fork, because it needs the heavy libraries that nodes must not
carry. It is started anew after every crash, on the same store, and so is its service.
"""

import logging
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from pkgutil import resolve_name
from queue import SimpleQueue
from typing import Any, TypeVar

from meshjoin import disk
from meshjoin.base.garbage import keep_collections_short
from meshjoin.base.program import Base
from meshjoin.deployment import BASE, Deployment
from meshjoin.emulator.board import Firmware, Usage
from meshjoin.emulator.losses import Progress
from meshjoin.emulator.processes.children import attach
from meshjoin.emulator.processes.number_clock import NumberClock
from meshjoin.emulator.processes.service import Service
from meshjoin.emulator.processes.worker import Answer, Rendezvous, serve
from meshjoin.gateway import messages as g
from meshjoin.serve.host import THREAD_SWITCH_S
from meshjoin.service import base_loop
from meshjoin.service.clock import EmulatedClock
from meshjoin.service.drills import EmulatorHandle
from meshjoin.store.errors import UnreadableStore

T = TypeVar("T")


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


class _Wire:
    """To one gateway, for one session. What is sent waits for the answer to the medium's event."""

    def __init__(self, session: int, said: list[tuple[int, bytes]]) -> None:
        self._session, self._said = session, said

    def send(self, messages: list[g.Message]) -> None:
        self._said += [(self._session, g.encode(message)) for message in messages]

    def end(self, reason: str) -> None:
        self.send([g.Goodbye(reason.encode())])


class BaseProcess(base_loop.BaseLoop):
    def __init__(self, setup: BaseSetup) -> None:
        super().__init__(setup.deployment, setup.store_path)
        self.emulator = EmulatorHandle(setup.deployment, self._ask)
        self._setup, self._unstarted, self._clock = setup, setup.service, EmulatedClock()
        self._wires: dict[int, _Wire] = {}  # by gateway
        self._said: list[tuple[int, bytes]] = []
        self._requests: SimpleQueue[tuple[int, str, tuple[Any, ...]]] = SimpleQueue()  # each with its ticket
        self._waiting: dict[int, Future[Any]] = {}
        self._tickets = count()

    def call(self, function: Callable[[Base, int], T]) -> T:
        """If it changes the catalog, the emulator hears first, so that what is confirmed outlives both copies
        of the store. No other call waits for the emulator, whose disk may be full."""

        def watching_catalog(base: Base, now_ms: int) -> tuple[T, bool]:
            version = base.catalog_version
            return function(base, now_ms), base.catalog_version != version

        result, has_changed = super().call(watching_catalog)
        if has_changed:
            self._ask("note_changes")
        return result

    def respond(self, method: str, now_ms: int, *args: Any) -> Answer:
        """The result of a poll is the service's requests to the emulator. That of a step is whether the
        base is unable to commit."""
        if method == "prolong":  # before the service sees the time, or it might think that the run had ended
            self.deployment = self._setup.deployment.lasting_until(*args)
        self._clock.note_stamp(now_ms)
        self.now_ms = now_ms
        result: object = None
        if method == "boot":
            self._boot(now_ms, *args)
        elif method == "hear":
            self._hear(*args)
        elif method == "poll":
            self._start_service()
            self._take_all()
            result = [self._requests.get() for _ in range(self._requests.qsize())]
        elif method == "resolve":
            self._resolve(*args)
        elif method in ("scrub", "close"):
            getattr(self._base, method)()
        elif method != "prolong":
            getattr(self._base, method)(now_ms, *args)
            result = self._base.is_stuck
        self._speak()
        said, self._said[:] = list(self._said), []
        return (
            [*said],
            int(self._base.step_at_ms),
            tuple(Usage(rejected_frames=self._base.rejected_frames)),
            [],
            result,
        )

    def _hear(self, gateway: int, coded: list[bytes]) -> None:
        for message in map(g.decode, coded):
            if isinstance(message, g.Hello):
                self._wires[gateway] = _Wire(message.session, self._said)
            self._take((self._wires.get(gateway), message))

    def _ask(self, what: str, *args: Any) -> Any:
        ticket = next(self._tickets)
        future = self._waiting[ticket] = Future()
        self._requests.put((ticket, what, args))
        return future.result()

    def _resolve(self, ticket: int, result: object, error: str | None) -> None:
        future = self._waiting.pop(ticket)
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(ValueError(error))

    def _boot(self, now_ms: int, judged: Progress, lost_ms: int = 0) -> None:
        """Starts the base, but only on the store that the emulator has judged: it has been told what that one
        lacks. `lost_ms` is when the store last lost anything, or 0."""
        setup, make = self._setup, resolve_name(self._setup.firmware.software.served)
        arguments = setup.deployment, setup.firmware.key, setup.store_path, setup.strategy, now_ms

        def start() -> None:
            disk.prove_room(setup.store_path.parent)
            if self._progress() != tuple(judged):
                os.kill(os.getpid(), signal.SIGKILL)  # to the emulator a crash, after which it looks again
            is_whole = (
                bool(setup.leg) and lost_ms < judged[0]
            )  # so that a resumption is no cause for a notice
            given_out = setup.numbers.now() if setup.numbers else 0
            self._begin(partial(make, *arguments, given_out=given_out, leg=setup.leg, is_whole=is_whole))

        disk.once_there_is_room(start, lambda _: time.sleep(disk.RETRY_EVERY_S))
        self._base.wait_for_planner()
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
            self._start(self._unstarted)
            self._unstarted = None

    def _start(self, service: Service) -> None:
        """One that fails takes the base down with it."""

        def run() -> None:
            try:
                resolve_name(service.entry)(self, **service.options)
            except BaseException as error:
                self.inbox.put(error)

        sys.setswitchinterval(THREAD_SWITCH_S)
        keep_collections_short()
        threading.Thread(target=run, daemon=True).start()


if __name__ == "__main__":
    base_loop.log.setLevel(logging.ERROR)  # a gateway goes only by a fault, which the run shows itself
    base_setup, life = attach().recv()
    serve(base_setup.medium, BASE, life, BaseProcess(base_setup).respond)
