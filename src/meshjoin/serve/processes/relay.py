"""Requests that only the base's process can answer: how an API process passes them on, and how they arrive.

A route need not say where it runs. All that an operator sends but reads is passed on at once. A read is tried
where it came in, and is passed on if it reaches for the base. The answer comes back whole, so a stream or a
download must not do that.
"""

import asyncio
import threading
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import nullcontext
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple
from weakref import WeakValueDictionary

from starlette.datastructures import Headers, MutableHeaders
from starlette.requests import Request
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.access import Role
from meshjoin.serve.audit import PREVIEW_PATH
from meshjoin.serve.backend import VIEWERS_AT_ONCE, Backend
from meshjoin.serve.guard import READING_METHODS, not_active, problem, replaying
from meshjoin.serve.host import NeedsTheBase
from meshjoin.serve.logs import log_failure
from meshjoin.serve.processes.line import HungUp, Line
from meshjoin.serve.status_changes import StatusCopy
from meshjoin.serve.tickets import NEEDS_TICKET, NO_TICKET, TICKET_HEADER, Thing, Tickets, thing_at

STATUS_PATH = "/api/v1/status"
SHARED_PATHS = {
    f"/api/v1/{name}" for name in ("status", "emulator", "queries", "matches", "deployment", "archives")
}
"""Every console asks for these, and all of one role get the same."""
SHARED_S, SHARED_WHILE_BUSY_S = 0.25, 5.0
SPACING_S, BURST = 0.025, 40  # of the requests of one role that the base's process begins


class Passed(NamedTuple):
    scope: Scope
    body: bytes
    role: Role | None


class Answer(NamedTuple):
    status: int
    headers: list[tuple[bytes, bytes]]
    body: bytes

    @property
    def is_turned_away(self) -> bool:
        """So nothing has been done."""
        return self.status == 503 and b"retry-after" in dict(self.headers)


NO_ANSWER = Answer(502, [], b"")  # as from a proxy, since a change may or may not have been made
HAS_GONE = Answer(408, [], b"")


@dataclass
class _Shared:
    changes: int
    status: StatusCopy = field(default_factory=StatusCopy)  # for that path, whose answers are only changes
    answer: Answer = NO_ANSWER
    made_s: float = -inf
    renewal: asyncio.Task[Answer] | None = None


class Relay:
    """In an API process, behind the guard."""

    def __init__(self, app: ASGIApp, ask: Callable[[Passed], Awaitable[Answer]], backend: Backend) -> None:
        self._app, self._ask, self._backend = app, ask, backend
        self._turns = {role: asyncio.Semaphore(VIEWERS_AT_ONCE) for role in (*Role, None)}
        self._shared: dict[tuple[Role | None, str], _Shared] = {}  # so no role waits for another's turn

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request = Request(scope, receive)
        passed = Passed(
            {key: scope[key] for key in scope.keys() - {"app", "state"}},
            await request.body(),
            request.state.role,
        )
        if passed.role == Role.OPERATOR and request.method not in READING_METHODS:
            answer = await self._change(passed, request.state.has_hung_up)
        elif scope["refusal"]:
            return await scope["refusal"](scope, receive, send)
        elif passed.role and request.method == "GET" and scope["path"] in SHARED_PATHS:
            answer = await self._share(scope, passed, request.query_params.get("since", ""))
        else:
            try:
                return await self._app(scope, replaying(passed.body, receive), send)
            except NeedsTheBase:
                async with self._turns[passed.role]:
                    answer = HAS_GONE if await request.is_disconnected() else await self._ask(passed)
        headers = list(answer.headers)  # which compression edits, and the answer may be shared
        await send({"type": "http.response.start", "status": answer.status, "headers": headers})
        return await send({"type": "http.response.body", "body": answer.body})

    async def _change(self, passed: Passed, has_hung_up: Callable[[], bool]) -> Answer:
        """Fetches a ticket for a client that does not, and uses it only if that client is still there."""
        headers = MutableHeaders(scope=passed.scope)
        if TICKET_HEADER in headers or passed.scope["path"].startswith(PREVIEW_PATH):
            return await self._ask(passed)
        headers[TICKET_HEADER] = NO_TICKET
        while (answer := await self._ask(passed)).status == NEEDS_TICKET:
            if has_hung_up():
                return HAS_GONE
            headers[TICKET_HEADER] = Headers(raw=answer.headers)[TICKET_HEADER]
        return answer

    async def _share(self, scope: Scope, passed: Passed, since: str) -> Answer:
        """One client waits for a new answer. Meanwhile others get the last, unless a change came since."""
        shared = self._shared.get(key := (passed.role, scope["path"]), _Shared(-1))
        if shared.changes != self._backend.changes:
            shared = self._shared[key] = _Shared(self._backend.changes, shared.status)
        answer = shared.answer
        if time.monotonic() >= shared.made_s + (SHARED_WHILE_BUSY_S if shared.renewal else SHARED_S):
            is_own = shared.renewal is None
            shared.renewal = shared.renewal or asyncio.create_task(self._renew(shared, scope, passed))
            if (answer := await asyncio.shield(shared.renewal)).status == 401 and not is_own:
                return await self._ask(passed)
        if scope["path"] == STATUS_PATH and answer.status == 200:
            return _as_answer(Response(shared.status.since(since), media_type="application/json"))
        return answer

    async def _renew(self, shared: _Shared, scope: Scope, passed: Passed) -> Answer:
        """It asks in one client's name, but for what this process lacks, and not for what that one does."""
        asked = {"query_string": f"since={shared.status.mark}".encode() if shared.status.mark else b""}
        try:
            answer = await _answer_of(self._app, {**scope, **asked}, passed.body)
        except NeedsTheBase:
            answer = await self._ask(passed._replace(scope={**passed.scope, **asked}))
        finally:
            shared.renewal = None
        if answer.status == 200:
            if scope["path"] == STATUS_PATH:
                shared.status = shared.status.updated(answer.body)
            shared.made_s, shared.answer = time.monotonic(), answer
        return answer


def turned_away(reason: str) -> Answer:
    return _as_answer(not_active(reason))


def _as_answer(response: Response) -> Answer:
    return Answer(response.status_code, response.raw_headers, bytes(response.body))


async def ask_own_base(line: Line, passed: Passed) -> Answer:
    asked = line.ask("request", passed)
    try:
        return await asyncio.wrap_future(asked)
    except (HungUp, asyncio.CancelledError):
        if not asked.done():  # it is this task that was cancelled, and not the base's, as that stopped
            raise
        return NO_ANSWER


class Reception:
    """In the base's process, whose interpreter these requests share with its loop. So they are spaced out."""

    def __init__(self, app: ASGIApp, announce_change: Callable[[], None], is_open: bool) -> None:
        """That of a standby is opened once it has taken over."""
        self._app, self._announce_change, self.is_open = app, announce_change, is_open
        self._events = asyncio.new_event_loop()
        self._changing, self._tickets = WeakValueDictionary[Thing, asyncio.Lock](), Tickets()
        self._unsettled: dict[tuple[str, Thing], asyncio.Event] = {}  # the changes under way, by ticket
        self._turns_s = dict.fromkeys((*Role, None), 0.0)
        self._has_stopped, self._taking = False, threading.Lock()

    def run(self, stop: threading.Event) -> None:
        async def until_stopped() -> None:
            while not stop.is_set():
                await asyncio.sleep(0.1)
            with self._taking:  # what came before is a task by the time that the runner cancels them all
                self._has_stopped = True

        with asyncio.Runner(loop_factory=lambda: self._events) as runner:
            runner.run(until_stopped())

    def take(self, passed: Passed) -> Future[Answer] | Answer:
        with self._taking:
            if self._has_stopped:
                return turned_away("this base is stopping")
            return asyncio.run_coroutine_threadsafe(self._in_its_turn(passed), self._events)

    async def _in_its_turn(self, passed: Passed) -> Answer:
        """Changes to one named thing keep their order, or one that was given up on could undo the next."""
        if passed.role != Role.OPERATOR or passed.scope["method"] in READING_METHODS or not self.is_open:
            return await self._answer(passed)
        thing = thing_at(passed.scope["path"], passed.body)
        ticket = Headers(raw=passed.scope.get("headers", [])).get(TICKET_HEADER)
        if ticket is None:
            return await self._change(passed, thing)
        while rivals := self._tickets.rivals(ticket, thing) & self._unsettled.keys():
            await self._unsettled[min(rivals)].wait()  # it may yet be given back
        if not self._tickets.take(ticket, thing):
            reason = "nothing has changed: send it again, with the Meshjoin-Ticket of this answer"
            return _as_answer(problem(NEEDS_TICKET, reason, {TICKET_HEADER: self._tickets.issue()}))
        self._unsettled[ticket, thing] = asyncio.Event()
        try:
            if (answer := await self._change(passed, thing)).is_turned_away:
                self._tickets.give_back(ticket, thing)
            return answer
        finally:
            self._unsettled.pop((ticket, thing)).set()

    async def _change(self, passed: Passed, thing: Thing) -> Answer:
        async with self._changing.setdefault(thing, asyncio.Lock()) if len(thing) > 1 else nullcontext():
            return await self._answer(passed)

    async def _answer(self, passed: Passed) -> Answer:
        if not self.is_open:
            return turned_away("this base has yet to take over")
        now_s = time.monotonic()
        self._turns_s[passed.role] = max(self._turns_s[passed.role], now_s - BURST * SPACING_S) + SPACING_S
        await asyncio.sleep(self._turns_s[passed.role] - now_s)
        answer = await _answer_of(self._app, passed.scope, passed.body)
        if passed.scope["method"] not in READING_METHODS:
            await asyncio.to_thread(self._announce_change)
        return answer


async def _answer_of(app: ASGIApp, scope: Scope, body: bytes) -> Answer:
    sent: list[Message] = []

    async def send(message: Message) -> None:
        sent.append(message)

    try:
        await app(scope, replaying(body, asyncio.Future), send)
    except Exception:
        if not sent:  # or else the framework has answered 500
            raise
        log_failure("request failed")
    start, *pieces = sent
    return Answer(start["status"], start["headers"], b"".join(each.get("body", b"") for each in pieces))
