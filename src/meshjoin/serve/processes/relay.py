"""Requests that only the base's process can answer: how an API process passes them on, and how they arrive.

A route need not say where it runs. All that an operator sends but reads is passed on at once. A read is tried
where it came in, and is passed on if it reaches for the base. The answer comes back whole, so a stream or a
download must not do that.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from starlette.requests import Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.access import Role
from meshjoin.serve.backend import VIEWERS_AT_ONCE
from meshjoin.serve.guard import READING_METHODS, replaying
from meshjoin.serve.host import NeedsTheBase
from meshjoin.serve.logs import log_failure
from meshjoin.serve.processes.line import HungUp

SHARED_PATHS = ("/api/v1/status", "/api/v1/emulator")  # every console polls them, and all get the same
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


NO_ANSWER = Answer(502, [], b"")  # as from a proxy, since a change may or may not have been made
HAS_GONE = Answer(408, [], b"")


class Relay:
    """In an API process, behind the guard."""

    def __init__(self, app: ASGIApp, pass_on: Callable[[Passed], Future[Answer]]) -> None:
        self._app, self._pass_on = app, pass_on
        self._turns = {role: asyncio.Semaphore(VIEWERS_AT_ONCE) for role in (*Role, None)}
        self._shared: dict[str, tuple[float, Answer]] = {}
        self._renewing: dict[str, asyncio.Task[Answer]] = {}

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request = Request(scope, receive)
        passed = Passed(
            {key: scope[key] for key in scope.keys() - {"app", "state"}},
            await request.body(),
            request.state.role,
        )
        if passed.role == Role.OPERATOR and request.method not in READING_METHODS:
            answer = await self._ask(passed)
        elif scope["refusal"]:
            return await scope["refusal"](scope, receive, send)
        elif passed.role and request.method == "GET" and scope["path"] in SHARED_PATHS:
            answer = await self._share(passed)
        else:
            try:
                return await self._app(scope, replaying(passed.body, receive), send)
            except NeedsTheBase:
                async with self._turns[passed.role]:
                    answer = HAS_GONE if await request.is_disconnected() else await self._ask(passed)
        await send({"type": "http.response.start", "status": answer.status, "headers": answer.headers})
        return await send({"type": "http.response.body", "body": answer.body})

    async def _ask(self, passed: Passed) -> Answer:
        try:
            return await asyncio.wrap_future(self._pass_on(passed))
        except HungUp:
            return NO_ANSWER

    async def _share(self, passed: Passed) -> Answer:
        """One client waits for the base, and meanwhile the others get what it said last."""
        path = passed.scope["path"]
        kept_s = SHARED_WHILE_BUSY_S if path in self._renewing else SHARED_S
        if path in self._shared and time.monotonic() < self._shared[path][0] + kept_s:
            return self._shared[path][1]

        async def renew() -> Answer:
            try:
                if (answer := await self._ask(passed)).status == 200:
                    self._shared[path] = time.monotonic(), answer
                return answer
            finally:
                del self._renewing[path]

        if path not in self._renewing:
            self._renewing[path] = asyncio.create_task(renew())
            return await asyncio.shield(self._renewing[path])
        answer = await asyncio.shield(self._renewing[path])
        return await self._ask(passed) if answer.status == 401 else answer  # that was for another's token


class Reception:
    """In the base's process, whose interpreter these requests share with its loop. So they are spaced out."""

    def __init__(self, app: ASGIApp, announce_change: Callable[[], None]) -> None:
        self._app, self._announce_change = app, announce_change
        self._events = asyncio.new_event_loop()
        self._turns_s = dict.fromkeys((*Role, None), 0.0)

    def run(self, stop: threading.Event) -> None:
        async def until_stopped() -> None:
            while not stop.is_set():
                await asyncio.sleep(0.1)

        with asyncio.Runner(loop_factory=lambda: self._events) as runner:
            runner.run(until_stopped())

    def take(self, passed: Passed) -> Future[Answer]:
        return asyncio.run_coroutine_threadsafe(self._answer(passed), self._events)

    async def _answer(self, passed: Passed) -> Answer:
        now_s, sent = time.monotonic(), list[Message]()
        self._turns_s[passed.role] = max(self._turns_s[passed.role], now_s - BURST * SPACING_S) + SPACING_S
        await asyncio.sleep(self._turns_s[passed.role] - now_s)

        async def send(message: Message) -> None:
            sent.append(message)

        try:
            await self._app(passed.scope, replaying(passed.body, asyncio.Future), send)
        except Exception:  # the framework has answered 500
            log_failure("request failed")
        if passed.scope["method"] not in READING_METHODS:
            await asyncio.to_thread(self._announce_change)
        start, *pieces = sent
        return Answer(start["status"], start["headers"], b"".join(each.get("body", b"") for each in pieces))
