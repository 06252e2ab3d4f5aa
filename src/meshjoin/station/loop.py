"""Drives the base's program with a clock and a gateway, and runs a service beside it.

The program is single-threaded. The gateway's thread and the service's threads never touch it: they leave
their events in one queue, which this loop works through. Behind an emulator the loop also says when it has
dealt with each message, so that an emulator that runs faster than real time can wait for it.
"""

import json
import secrets
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from pkgutil import resolve_name
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple, TypeVar

from meshjoin.base.store import Database, StoreError
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.serve.logs import log, log_to
from meshjoin.station.clock import Clock, EmulatorClock, WallClock
from meshjoin.station.drills import Drills
from meshjoin.station.gateway import packets as p
from meshjoin.station.gateway.address import Address
from meshjoin.station.gateway.client import SILENCE_S, Client, Lost, Received
from meshjoin.station.gateway.in_flight import InFlight, Outcome
from meshjoin.station.gateway.session import Session
from meshjoin.station.pulse import STOPPED_S, Pulse

T = TypeVar("T")

# The loop lets go of the interpreter at every array and packet. While a service computes, it then waits
# this long to get it back: by default, 5 ms each time. With much less, the threads do little but switch.
THREAD_SWITCH_S = 0.0005
LONGEST_WAIT_S = 0.1
OVERDUE_MS = 10_000  # for the report on a frame: longer than crowded air holds one back
MOST_EVENTS_BEFORE_TIMER = 1_000
SERVICE_STOP_S = 5.0
LONGEST_CLOCK_WAIT_MS = 10_000
EXPIRE_EVERY_MS, EXPIRE_MORE_MS = 60_000, 1_000
MAINS_MJ = float("inf")
ORDERS = ("submit", "submit_with_override", "drop", "pause", "load_table", "change_fleet")


@dataclass(frozen=True)
class Service:
    """`entry` is "module:function". It is called in a thread as `function(station, **options)`."""

    entry: str
    options: Mapping[str, object] = field(default_factory=dict)


@dataclass(frozen=True)
class Setup:
    """`start` is when mesh time began. Without one the mesh is emulated, and its emulator tells the time."""

    deployment: Deployment
    folder: Path
    store: Path | Database
    mesh_key: bytes
    gateway: Address
    gateway_key: bytes
    start: datetime | None = None
    strategy: str = "auto"
    service: Service | None = None
    program: str = "meshjoin.base.program:Base"
    gateway_silence_s: float = SILENCE_S
    not_before_ms: int = 0
    """The latest time in the store."""
    keep_ms: int | None = None
    """For how long reports and readings are kept, if not for ever."""


class _Call(NamedTuple):
    function: Callable[[Any, int], Any]
    result: Future[Any]


class BaseStation:
    """The active base. To its service it is the `Host`."""

    def __init__(self, setup: Setup, fence: int, on_turn: Callable[[], None] = lambda: None) -> None:
        self._setup, self._on_turn = setup, on_turn
        self.deployment, self.folder, self.store = setup.deployment, setup.folder, setup.store
        self.emulator = None if setup.start else Drills(setup.deployment, self._ask_emulator)
        self.now_ms = 0
        self.stopping = threading.Event()
        self._events: SimpleQueue[Received | Lost | _Call | p.Request | BaseException] = SimpleQueue()
        self.gateway = Client(
            setup.gateway,
            setup.gateway_key,
            fence,
            setup.gateway_silence_s,
            self._events.put,
            self._time_to_tell,
        )
        self._clock: Clock | None = WallClock(setup.start) if setup.start else None
        self._clock_read = self._clock.now_ms() if self._clock else 0, time.monotonic()
        self._base: Any = None
        self._session: Session | None = None
        self._in_flight = InFlight()
        self._is_paced = self._is_closed = False
        self._calls = deque[_Call]()
        self._service: threading.Thread | None = None
        self._timer_ms = self._expire_at_ms = self._opened_ms = self._woke_ms = -1
        self._pulse = Pulse()

    def call(self, function: Callable[[Any, int], T]) -> T:
        """From another thread: runs `function(base, now_ms)` on the loop, and raises what it raises."""
        call = _Call(function, Future())
        self._events.put(call)
        return call.result.result()

    def warnings(self) -> list[str]:
        """On the loop."""
        trouble = [self.gateway.trouble] if self.gateway.trouble and not self._has_ended else []
        return [*trouble, *(self._clock.warnings() if self._clock else ())]

    def run(self, stop: threading.Event) -> None:
        """Until `stop` is set. A failure of any part is raised here, so that none is quietly missing."""
        sys.setswitchinterval(THREAD_SWITCH_S)
        log_to(self.folder)
        done = threading.Event()
        try:
            self._in_thread(lambda: self._pulse.run(done))
            if self._clock:
                self._open_base(self._clock.now_ms())
                self._start_service()
            self._in_thread(lambda: self.gateway.run(done))
            while not stop.is_set():
                self._turn()
            self._let_the_service_finish()
        finally:
            self.stopping.set()
            done.set()
            self._close_base()

    @property
    def _has_ended(self) -> bool:
        return self.now_ms >= self.deployment.settings.finish_ms

    def _open_base(self, now_ms: int) -> None:
        setup, self.now_ms = self._setup, self._no_earlier_than(self._setup.not_before_ms, now_ms)
        make, seed = resolve_name(setup.program), secrets.randbits(63)
        self._base = make(self.deployment, setup.mesh_key, self.store, setup.strategy, self.now_ms, seed)
        self._opened_ms = self.now_ms
        log("base started", now_ms=self.now_ms)

    def _no_earlier_than(self, past_ms: int, now_ms: int) -> int:
        """A clock that is a little behind is waited for. One that is far behind is wrong."""
        if past_ms > now_ms + LONGEST_CLOCK_WAIT_MS:
            advice = (
                "A new emulated run needs a new deployment" if self.emulator else "Set this machine's clock"
            )
            raise OSError(f"the base has run {(past_ms - now_ms) / 1000:,.0f} s past the present. {advice}")
        return max(past_ms, now_ms)

    def _close_base(self) -> None:
        if self._base and not self._is_closed:
            self._is_closed = True
            self._base.close()

    def _start_service(self) -> None:
        if (service := self._setup.service) and not self._service:
            self._service = self._in_thread(lambda: resolve_name(service.entry)(self, **service.options))

    def _let_the_service_finish(self) -> None:
        """Requests that are under way still get their answers."""
        self.stopping.set()
        give_up_s = time.monotonic() + SERVICE_STOP_S
        while self._service and self._service.is_alive() and time.monotonic() < give_up_s:
            self._turn()

    def _in_thread(self, work: Callable[[], None]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except BaseException as error:
                self._events.put(error)

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    # One turn of the loop

    def _turn(self) -> None:
        """What has come in goes first, so that after a stall no timer takes it for silence."""
        self._on_turn()
        with suppress(Empty):
            self._take(self._events.get(timeout=self._wait_s()))
            for _ in range(min(self._events.qsize(), MOST_EVENTS_BEFORE_TIMER)):
                self._take(self._events.get())
        if self._base and not (self._is_paced and self._session):
            self._read_clock()
            self._report(self._in_flight.expire(self.now_ms))
            self._do_what_is_due()
            self.gateway.send(self._session, *self._take_outbox())

    def _wait_s(self) -> float:
        if self._is_paced or self._is_closed or self._has_ended or not (self._base and self._clock):
            return LONGEST_WAIT_S
        due_ms = min(max(self._base.wake_at_ms, self._timer_ms + 1), self._in_flight.next_overdue_ms)
        return max(0, min((due_ms - self._clock.now_ms()) / 1000, LONGEST_WAIT_S))

    def _take(self, event: Received | Lost | _Call | p.Request | BaseException) -> None:
        match event:
            case Received():
                self._receive(event)
            case Lost():
                self._session = None
                self._report(self._in_flight.expire(NEVER))
                if self.emulator:
                    self.emulator.give_up()
            case _Call():
                self._calls.append(event)
            case p.Request() if self._session:
                self.gateway.send(self._session, event)
            case p.Request() if self.emulator:
                self.emulator.give_up()
            case BaseException():
                raise event

    def _receive(self, received: Received) -> None:
        message = received.message
        if isinstance(message, p.Accept):
            self._begin_session(received.session, message)
        assert self._clock
        if isinstance(message, p.Tick | p.Accept) or self.emulator:
            self._clock.hear(getattr(message, "time_ms", 0), received.at_s)
        self._read_clock()
        match message:
            case _ if self._is_closed:
                pass
            case p.Heard(frame=frame):
                self._base.on_frame(self.now_ms, frame)
            case p.Sent(number=number, acked=acked):
                self._report(self._in_flight.report(number, acked))
            case p.Tick():
                if self._is_paced or self.now_ms > self._opened_ms:
                    self._start_service()  # not before, since orders that the store has lost come first
                if self._is_paced:
                    self._do_what_is_due()
            case p.Command(text=text) if self.emulator:
                self._obey(self.emulator, *json.loads(text))
        answers: list[p.Message] = [*self._take_outbox()]
        if self.emulator:
            wake_at_ms = int(self._base.wake_at_ms) if self._is_paced else NEVER
            answers.append(p.Done(received.sequence, max(wake_at_ms, 0), self._base.rejected_frames))
        self.gateway.send(received.session, *answers)

    def _begin_session(self, session: Session, accept: p.Accept) -> None:
        """An emulator's readings must never pass for real ones, nor its clock be taken for the real one."""
        if accept.is_emulated != bool(self.emulator):
            kinds = (
                ("a real mesh", "an emulator") if accept.is_emulated else ("an emulated mesh", "a real one")
            )
            raise ConnectionError("this deployment is of {}, but its gateway is {}".format(*kinds))
        self._session, self._is_paced = session, accept.is_paced
        self._report(self._in_flight.expire(NEVER))
        if not self._base:
            self._clock = EmulatorClock(accept.time_ms, accept.is_paced)
            self._open_base(accept.time_ms)
        elif accept.is_emulated and accept.time_ms == 0:
            self._no_earlier_than(self.now_ms, 0)

    def _obey(self, emulator: Drills, action: str, *args: Any) -> None:
        if action == "resolve":
            emulator.resolve(*args)
        elif action == "close":
            self._close_base()
        elif action in ORDERS:
            getattr(self._base, action)(self.now_ms, *args)

    def _time_to_tell(self) -> int:
        """From the gateway's thread. It is right even while the loop is busy."""
        time_ms, at_s = self._clock_read
        return max(0, time_ms + round((time.monotonic() - at_s) * 1000))

    def _read_clock(self) -> None:
        assert self._clock
        self.now_ms = max(self.now_ms, min(self._clock.now_ms(), self.deployment.settings.finish_ms))
        if self._pulse.was_stopped() or self.now_ms > self._time_to_tell() + 1000 * STOPPED_S:
            self._woke_ms = self.now_ms  # the second is a machine that was suspended
        self._clock_read = self.now_ms, time.monotonic()

    def _do_what_is_due(self) -> None:
        """At most one timer a millisecond, so that a program that is always due cannot starve the rest."""
        if self._is_closed:
            return
        if self._base.wake_at_ms <= self.now_ms > self._timer_ms:
            self._timer_ms = self.now_ms
            self._base.running_since_ms = NEVER if self._is_paced else self._woke_ms
            self._base.on_timer(self.now_ms, MAINS_MJ)
        if self._setup.keep_ms and self._expire_at_ms <= self.now_ms:
            self._expire(self.now_ms - self._setup.keep_ms)
        while self._calls:
            function, result = self._calls.popleft()
            try:
                result.set_result(function(self._base, self.now_ms))
            except Exception as error:
                result.set_exception(error)

    def _expire(self, before_ms: int) -> None:
        self._expire_at_ms = self.now_ms + EXPIRE_EVERY_MS
        with suppress(StoreError):
            if before_ms > 0 and self._base.expire(before_ms):
                self._expire_at_ms = self.now_ms + EXPIRE_MORE_MS

    def _report(self, outcomes: list[Outcome]) -> None:
        for dst, acked in outcomes if not self._is_closed else ():
            self._base.on_sent(self.now_ms, dst, acked)

    def _take_outbox(self) -> list[p.Transmit]:
        """Without a gateway, frames fail after the time that a try would have taken."""
        wait_ms = OVERDUE_MS if self._session else self.deployment.settings.radio.hop_latency_ms + 1
        frames, self._base.outbox[:] = list(self._base.outbox), []
        if frames and isinstance(self.store, Database):
            self.store.check_lease()  # the gateway may not have heard from the next base yet
        return [p.Transmit(self._in_flight.add(frame.dst, self.now_ms + wait_ms), frame) for frame in frames]

    def _ask_emulator(self, request: p.Request) -> None:
        self._events.put(request)
