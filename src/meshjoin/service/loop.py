"""The base's loop: one thread that hands the base what its gateway says, its timer, and the API's calls.

Everything reaches it through one queue. It holds nothing that matters, so the process may be killed at any
moment: the gateway keeps what has not been committed, and the nodes' logs keep all.
"""

import logging
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing, suppress
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple, NoReturn, TypeVar

from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.program import Base
from meshjoin.deployment import BASE
from meshjoin.gateway import messages as g
from meshjoin.gateway.remote import DIALLING_MS, RemoteGateway
from meshjoin.gateway.sessions import Session
from meshjoin.serve.host import NoEmulator
from meshjoin.service.clock import EMULATED_TICK_MS, Clock, EmulatedClock, WallClock
from meshjoin.service.credentials import Credentials
from meshjoin.service.folder import Folder
from meshjoin.store.store import NUMBERS_PER_MS, StoreError
from meshjoin.wire.frame import CLOCK_SKEW_MS

T = TypeVar("T")

LONGEST_WAIT_S = 0.5  # after which the machine's clock is read again, as it may have been set
EPOCH = "epoch"

log = logging.getLogger(__name__)


class Stopping(Exception):
    """The base takes no more calls."""


class _Call(NamedTuple):
    function: Callable[[Base, int], Any]
    outcome: Future[Any]


class Loop:
    """The API's `Host`."""

    _base: Base
    _gateway: RemoteGateway

    def __init__(self, folder: Folder) -> None:
        self.deployment, self.store_path = folder.deployment, folder.store_path
        self.inbox: SimpleQueue[Any] = SimpleQueue()
        """Takes calls, a session's messages, and failures that must end the base. None only wakes it."""
        self.is_stopping = self._is_closed = False
        self._folder, self._credentials = folder, Credentials.load(folder.credentials_path)
        self._is_emulated = folder.config.clock == "emulated"
        start_unix_ms = self.deployment.settings.start_unix_ms or 0
        self._session: Session | None = None
        self._told_ms = self._ahead_ms = 0
        with closing(folder.open_store()) as store:
            self._written_ms = store.written_ms
            self.deployment = with_changes(folder.deployment, store.table_versions())
            # From the calendar, so that it rises even if the store is an old copy.
            self._epoch = max(time.time_ns() // 1_000_000, (store.state(EPOCH) or 0) + 1)
            self._is_first_life = store.state(EPOCH) is None
            with suppress(StoreError):
                store.put_state(EPOCH, self._epoch)
        self._clock: Clock = (
            EmulatedClock() if self._is_emulated else WallClock(start_unix_ms, self._written_ms)
        )
        self.now_ms = self._clock.now_ms()
        if isinstance(self._clock, WallClock) and self._clock.machine_ms() < self._written_ms:
            behind_s = (self._written_ms - self._clock.machine_ms()) / 1000
            raise OSError(f"this machine's clock is {behind_s:,.0f} s behind the deployment's past: set it")

    @property
    def emulator(self) -> NoReturn:
        raise NoEmulator("this base reaches its mesh through gateways, and has no emulator to control")

    def judge(self, hello: g.Hello) -> g.Welcome | g.Goodbye:
        """On the wires' thread."""
        if hello.version != g.VERSION:
            return g.Goodbye(b"it speaks version %d, and the base %d" % (hello.version, g.VERSION))
        if not self._credentials.admit(hello.node, hello.token):
            return g.Goodbye(b"its token is wrong")
        if hello.epoch > self._epoch:
            return g.Goodbye(b"it has obeyed a base that started later")
        if self._is_emulated and hello.at_ms < max(self.now_ms, self._written_ms) - CLOCK_SKEW_MS:
            return g.Goodbye(b"its clock is behind the deployment's past")
        welcome = g.Welcome(hello.session, self._epoch)
        return welcome._replace(tick_ms=EMULATED_TICK_MS) if self._is_emulated else welcome

    def call(self, function: Callable[[Base, int], T]) -> T:
        self.inbox.put(call := _Call(function, Future()))
        if self._is_closed:
            raise Stopping
        return call.outcome.result()

    def stop(self) -> None:
        """Safe in a signal handler."""
        self.is_stopping = True
        self.inbox.put(None)

    def start(self) -> bool:
        """False if it was stopped while it waited for a gateway to say what time it is."""
        first = None
        if self._is_emulated or self._clock.warnings:
            with suppress(Empty):
                first = self.inbox.get(timeout=None if self._is_emulated else DIALLING_MS / 1000)
        if isinstance(first, BaseException):
            raise first
        if self.is_stopping:
            return False
        self._clock.note_stamp(first[1].at_ms if first else 0)
        self.now_ms = now_ms = self._clock.now_ms()
        folder = self._folder
        if self._is_first_life:  # so that it is not taken for a return from an outage
            with closing(folder.open_store()) as store, suppress(StoreError), store.transaction(now_ms):
                pass

        def connect(plan: bytes, on_later_life: Callable[[], None]) -> RemoteGateway:
            self._gateway = RemoteGateway(self.deployment.settings, now_ms, plan, on_later_life)
            return self._gateway

        # If the store is an old copy, and the doubted time is right, numbers until then have been given out.
        given_out = NUMBERS_PER_MS * self._clock.machine_ms() if isinstance(self._clock, WallClock) else 0
        arguments = self.deployment, folder.key, self.store_path, "auto", now_ms, connect
        self._base = base = Base(*arguments, given_out=given_out)
        base.desk.host_warnings = lambda: self._clock.warnings + self._warnings()
        base.alarms.gateways = lambda: {str(BASE): self._session is not None}
        known = {record.name.lower() for record in base.store.queries()}
        for query in folder.queries:
            if query.name.lower() not in known:
                base.submit(now_ms, query.sql)
        self._take(first)
        return True

    def run_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            wait_s = min(self._clock.seconds_until(self._base.step_at_ms), LONGEST_WAIT_S)
            with suppress(Empty):
                self._take(self.inbox.get(timeout=wait_s))
            for _ in range(self.inbox.qsize()):  # all that has been heard, before anyone is taken for silent
                self._take(self.inbox.get())
            self.now_ms = self._clock.now_ms()
            self._base.step(self.now_ms)
            self._speak()

    def close(self) -> None:
        self._is_closed = True
        while not self.inbox.empty():
            if isinstance(call := self.inbox.get(), _Call):
                call.outcome.set_exception(Stopping())
        self._base.close()

    def _take(self, item: Any) -> None:
        self.now_ms = self._clock.now_ms()
        match item:
            case _Call(function, outcome):
                try:
                    result = function(self._base, self.now_ms)
                except Exception as error:
                    outcome.set_exception(error)
                else:
                    if self._base.is_outgrown:
                        self._base.rebuild(self.now_ms)
                        self.deployment = self._base.deployment
                    outcome.set_result(result)
            case (Session() as session, g.Hello() as hello):
                self._meet(session, hello)
            case (session, g.Goodbye(reason)) if session is self._session:
                log.warning("The gateway has gone: %s.", reason.decode())
                self._session = None
                self._gateway.on_goodbye()
            case (session, message) if session is self._session:
                if isinstance(message, g.State | g.Heard | g.Unreached):
                    self._clock.note_stamp(message.at_ms)
                    self._ahead_ms = message.at_ms - self._clock.now_ms()
                self._gateway.on_message(self._clock.now_ms(), message, self._base)
            case BaseException():
                raise item

    def _meet(self, session: Session, hello: g.Hello) -> None:
        """The newest session wins, since a gateway that has restarted cannot end its old one."""
        if self._session:
            self._session.end("its gateway has dialled again")
        log.info("The gateway is connected.")
        self._session = session
        self._clock.note_stamp(hello.at_ms)
        self._gateway.on_hello(self._clock.now_ms(), hello)

    def _warnings(self) -> list[str]:
        if not self._session:
            return ["no gateway is connected, so nothing is heard from the mesh"]
        if abs(self._ahead_ms) > CLOCK_SKEW_MS:
            how = f"{abs(self._ahead_ms) / 1000:,.0f} s {'ahead' if self._ahead_ms > 0 else 'late'}"
            return [f"the gateway's messages come {how}: a clock is wrong, or something is overloaded"]
        return []

    def _speak(self) -> None:
        self._gateway.note_saved(self.now_ms, self._base.has_saved_all)
        if self._is_emulated and self._told_ms != self.now_ms:  # the emulator waits for that
            self._told_ms = self.now_ms
            self._gateway.tell_progress(self.now_ms)
        messages = self._gateway.take_messages(self.now_ms)
        if self._session:
            self._session.send(messages)
