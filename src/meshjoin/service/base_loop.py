"""The base's loop: one thread that hands the base what its gateways say, its timer, and the API's calls.

Everything reaches it through one queue. It holds nothing that matters, so the process may be killed at any
moment: the gateways keep what has not been committed, and the nodes' logs keep all.
`serve` and `run` differ only in where its time and its sessions come from.
"""

import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple, TypeVar

from meshjoin.base.catalog.fleet import with_changes
from meshjoin.base.program import Base
from meshjoin.deployment import Deployment
from meshjoin.gateway import messages as g
from meshjoin.gateway.interface import Connect, Gateway
from meshjoin.gateway.remote import RemoteGateway
from meshjoin.gateway.several import Gateways
from meshjoin.service.clock import ANCHOR, Anchor, Clock, WallClock
from meshjoin.store.errors import StoreError, UncertainCommit
from meshjoin.wire.frame import CLOCK_SKEW_MS

T = TypeVar("T")

TWIN_WARNING_MS = 120_000
LONGEST_WAIT_S = 0.5  # after which the machine's clock is read again, as it may have been set
GATHERING_S = 0.05  # a quarter of a busy step

log = logging.getLogger(__name__)


class Stopping(UncertainCommit):
    """It takes no more calls. An earlier one for the same request may have been committed."""

    def __str__(self) -> str:
        return "this base is stopping"


class _Call(NamedTuple):
    function: Callable[[Base, int], Any]
    outcome: Future[Any]


class BaseLoop:
    """With an `emulator`, it is the API's `Host`."""

    _base: Base
    _clock: Clock
    now_ms = 0
    next_season_ms = math.inf

    def __init__(self, deployment: Deployment, store_path: Path) -> None:
        self.deployment, self.store_path = deployment, store_path
        self.inbox: SimpleQueue[Any] = SimpleQueue()
        """Takes calls, a session's messages, and failures that must end the base. None only wakes it."""
        self.is_stopping = self._is_closed = False
        self._gateways: dict[int, RemoteGateway] = {}
        self._sessions: dict[g.Peer, int] = {}  # each with its gateway
        self._ahead_ms: dict[int, int] = {}
        self._anchor: Anchor | None = None  # the one that it has stored

    def call(self, function: Callable[[Base, int], T]) -> T:
        self.inbox.put(call := _Call(function, Future()))
        if self._is_closed:
            raise Stopping
        return call.outcome.result()

    def stop(self) -> None:
        """Safe in a signal handler."""
        self.is_stopping = True
        self.inbox.put(None)

    def run_until(self, is_done: Callable[[], bool]) -> None:
        self._base.step_at_ms = self._clock.now_ms()  # a slow start is no stall, and puts no deadline off
        while not is_done():
            self._await_news()
            self._take_all()  # that has been heard, before anyone is taken for silent
            self.now_ms = self._clock.now_ms()
            self._note_exercises()
            self._base.step(self.now_ms)
            self._speak()
            self._keep_anchor()

    def close(self) -> None:
        self._is_closed = True
        while not self.inbox.empty():
            if isinstance(call := self.inbox.get(), _Call):
                call.outcome.set_exception(Stopping())
        self._base.close()

    def _begin(self, make_base: Callable[[Connect], Base]) -> None:
        self._base = base = make_base(self._connect)
        base.catalog_api.host_warnings = lambda: self._clock.warnings + self._warnings()
        self._note_exercises()

    def _note_exercises(self) -> None:
        exercises = self._base.alarms.exercises
        exercises.is_all = not isinstance(self._clock, WallClock)
        for gateway in self._gateways.values():
            if gateway.emulated_ms:
                exercises.note(*gateway.emulated_ms)

    def _connect(self, plan: Callable[[int], bytes], on_later_life: Callable[[], None]) -> Gateway:
        """Those that stay through a change of the fleet keep their sessions."""
        deployment, before = self.deployment, self._gateways
        self._gateways = {
            node: before.get(node)
            or RemoteGateway(deployment.settings, self.now_ms, plan(node), on_later_life, node)
            for node in deployment.registry.nodes_at(deployment.present_gateways)
        }
        for session in [session for session, node in self._sessions.items() if node not in self._gateways]:
            session.end("it has been retired")
            del self._sessions[session]
        return Gateways(self._gateways, self.now_ms)

    def _rebuild(self) -> None:
        before = self.deployment
        self.deployment = with_changes(before, self._base.store.table_versions())
        is_same = before.present_gateways == self.deployment.present_gateways
        self._base.rebuild(self.now_ms, None if is_same else self._connect)
        self._note_exercises()
        self._base.step_at_ms = self._clock.now_ms()  # or it would take itself for frozen, and relax

    def _keep_anchor(self) -> None:
        if (anchor := self._clock.anchor) != self._anchor and not self._base.is_stuck:
            with suppress(StoreError):
                self._base.store.put_state(ANCHOR, anchor)
                self._anchor = anchor

    def _await_news(self) -> None:
        """Takes what comes, until the next step at most. What is only heard from the mesh needs no answer at
        once, so more of that is gathered before every gateway is spoken to."""
        until_s = time.monotonic() + LONGEST_WAIT_S
        with suppress(Empty):
            while (
                wait_s := min(self._clock.seconds_until(self._base.step_at_ms), until_s - time.monotonic())
            ) > 0:
                self._take(item := self.inbox.get(timeout=wait_s))
                match item, self._clock:
                    case (_, g.Heard() | g.State()), WallClock():
                        until_s = min(until_s, time.monotonic() + GATHERING_S)
                    case _:
                        return

    def _take_all(self) -> None:
        for _ in range(self.inbox.qsize()):
            self._take(self.inbox.get())

    def _take(self, item: Any) -> None:
        self.now_ms = self._clock.now_ms()
        match item:
            case _Call(function, outcome):
                self._base.may_lag = self._clock.may_lag
                try:
                    result = self._carry_out(function)
                except Exception as error:
                    outcome.set_exception(error)
                else:
                    if self._base.is_outgrown:
                        self._rebuild()
                    outcome.set_result(result)
            case (session, g.Hello() as hello):
                self._meet(session, hello)
            case (session, g.Goodbye(reason)) if session in self._sessions:
                log.warning("Gateway %d has gone: %s.", self._sessions[session], reason.decode())
                self._gateways[self._sessions.pop(session)].on_goodbye()
            case (session, message) if session in self._sessions:
                node = self._sessions[session]
                if isinstance(message, g.State | g.Heard | g.Unreached):
                    self._clock.note_stamp(message.at_ms)
                    self._ahead_ms[node] = message.at_ms - self._clock.now_ms()
                self._gateways[node].on_message(self._clock.now_ms(), message, self._base)
            case BaseException():
                raise item

    def _carry_out(self, function: Callable[[Base, int], T]) -> T:
        return function(self._base, self.now_ms)

    def _meet(self, session: g.Peer, hello: g.Hello) -> None:
        """The newest session wins, since a gateway that has restarted cannot end its old one."""
        if hello.node not in self._gateways:
            session.end("it has been retired")
            return
        for old in [old for old, node in self._sessions.items() if node == hello.node]:
            old.end("its gateway has dialled again")
            del self._sessions[old]
        log.info("Gateway %d is connected.", hello.node)
        self._sessions[session] = hello.node
        self._clock.note_stamp(hello.at_ms)
        self._gateways[hello.node].on_hello(self._clock.now_ms(), hello)

    def _warnings(self) -> list[str]:
        for node, gateway in self._gateways.items():
            if gateway.twin_ms is not None and self.now_ms - gateway.twin_ms < TWIN_WARNING_MS:
                return [f"two devices dial as gateway {node}, and displace each other: switch one off"]
        if not any(each.is_connected for each in self._gateways.values()):
            return ["no gateway is connected, so nothing is heard from the mesh"]
        ahead_ms = max((self._ahead_ms.get(node, 0) for node in self._sessions.values()), key=abs)
        if abs(ahead_ms) > CLOCK_SKEW_MS:
            how = f"{abs(ahead_ms) / 1000:,.0f} s {'ahead' if ahead_ms > 0 else 'late'}"
            return [f"the gateway's messages come {how}: a clock is wrong, or something is overloaded"]
        return []

    def _speak(self) -> None:
        messages = {}
        for node, gateway in self._gateways.items():
            gateway.note_saved(self.now_ms, self._base.has_saved_all)
            messages[node] = gateway.take_messages(self.now_ms)
        for session, node in self._sessions.items():
            session.send(messages[node])
