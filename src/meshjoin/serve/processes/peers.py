"""An API process of one base among several. It answers only from a store that has caught up, and passes on
to the active base whatever needs a base. So a client may ask any of them, and gets the same answer.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import httpx
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.backend import Backend
from meshjoin.serve.bases import Bases
from meshjoin.serve.failover import BASES_HEADER
from meshjoin.serve.guard import FIRST_HOP, first_hop_note, not_active
from meshjoin.serve.logs import log
from meshjoin.serve.processes.relay import NO_ANSWER, Answer, Passed, turned_away
from meshjoin.store.errors import NotActive

CHECK_EVERY_S = 1.0  # while a stream is open, or the active base has yet to answer
FAILOVER_S, RETRY_S = 15.0, 0.2  # for which a request waits until some base is active
CROWD, CROWD_LASTS_S, CROWD_WAITS_S = 3, 2.0, 0.07  # callers at once, and what follows from that
CONNECT_S = 2.0
BASES_HOST = "bases.meshjoin.invalid"  # asked for that, an API shows the bases' certificate, and not its own
AS_A_BASE = {"sni_hostname": BASES_HOST}
FORWARDED = b"meshjoin-forwarded", b"true"
OF_ONE_HOP = {
    *(b"host", b"connection", b"content-length", b"transfer-encoding", b"accept-encoding", b"expect"),
    *(b"origin", b"date", b"server", BASES_HEADER.encode(), FIRST_HOP.encode()),
}


class _CutOff(Exception):
    """Ends a stream, so that its client goes to a base that still hears the news."""


class Peers:
    def __init__(
        self,
        bases: Bases,
        backend: Backend,
        ask_own: Callable[[Passed], Awaitable[Answer]],
        show_changes: Callable[[], None],
    ) -> None:
        self._show_changes = show_changes
        self.bases, self._backend, self._ask_own = bases, backend, ask_own
        self._http = httpx.AsyncClient(
            verify=bases.tls(),
            trust_env=False,
            timeout=httpx.Timeout(None, connect=CONNECT_S),
            limits=httpx.Limits(
                max_keepalive_connections=0
            ),  # so a base that is gone is known to get nothing
        )
        self._asking, self._seen = asyncio.Lock(), object()
        self._next: asyncio.Task[str | None] | None = None
        self._callers, self._crowded_until_s = 0, 0.0

    async def catch_up(self) -> str | None:
        """As `Bases.catch_up`. All who come while one call of that is under way share the next.

        Each is a write at every member of etcd, so a crowd waits a little, and shares fewer."""

        async def in_its_turn() -> str | None:
            async with self._asking:
                if time.monotonic() < self._crowded_until_s:
                    await asyncio.sleep(CROWD_WAITS_S)
                self._next = None
                return await asyncio.to_thread(self._catch_up)

        if not self._next:
            self._next = asyncio.create_task(in_its_turn())
            self._next.add_done_callback(
                lambda task: task.cancelled() or task.exception()
            )  # all may have left
        self._callers += 1
        if self._callers >= CROWD:
            self._crowded_until_s = time.monotonic() + CROWD_LASTS_S
        try:
            return await asyncio.shield(self._next)
        finally:
            self._callers -= 1

    async def ask_active(self, passed: Passed) -> Answer:
        """A change is sent again only if it has surely not been made."""
        give_up_s, is_read = time.monotonic() + FAILOVER_S, passed.scope["method"] == "GET"
        while True:
            try:
                if (active := await self.catch_up()) is None:
                    answer = await self._ask_own(passed)
                elif active and FORWARDED not in passed.scope["headers"]:
                    answer = await self._forward(active, passed)
                else:
                    answer = turned_away("no base is active just now")
            except NotActive as error:
                return turned_away(str(error))
            if (
                not (answer.is_turned_away or (is_read and answer is NO_ANSWER))
                or time.monotonic() > give_up_s
            ):
                return answer
            await asyncio.sleep(RETRY_S)

    def _catch_up(self) -> str | None:
        active = self.bases.catch_up()
        if (seen := self._backend.stored_changes()) != self._seen:
            self._show_changes()
            self._seen = seen
        return active

    async def _forward(self, url: str, passed: Passed) -> Answer:
        """It waits for as long as that base is the active one, since a change may take minutes to judge."""
        scope = passed.scope
        address = httpx.URL(url).copy_with(
            raw_path=b"?".join(filter(None, [scope["raw_path"], scope["query_string"]]))
        )
        note = FIRST_HOP.encode(), first_hop_note(self._backend.access, scope).encode()
        headers = [FORWARDED, note, *_end_to_end(scope["headers"])]
        asked = asyncio.create_task(
            self._http.request(
                scope["method"], address, headers=headers, content=passed.body, extensions=AS_A_BASE
            )
        )
        try:
            with suppress(NotActive, httpx.TransportError):
                while not (await asyncio.wait([asked], timeout=CHECK_EVERY_S))[0]:
                    if await self.catch_up() != url:
                        return NO_ANSWER
                if isinstance(asked.exception(), httpx.ConnectError | httpx.ConnectTimeout):
                    return turned_away(f"the active base cannot be reached at {url}: {asked.exception()}")
                response = asked.result()
                return Answer(response.status_code, _end_to_end(response.headers.raw), response.content)
            return NO_ANSWER
        finally:
            asked.cancel()


class InStep:
    """Stands before the guard, since the users too may have changed."""

    def __init__(self, app: ASGIApp, peers: Peers) -> None:
        self._app, self._peers = app, peers
        self._names = BASES_HEADER.encode(), ",".join(peers.bases.urls).encode()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """A base that is deposed cancels what it has in hand, to which the web server would answer 500."""
        has_begun = False

        async def noting(message: Message) -> None:
            nonlocal has_begun
            has_begun = True
            await send(message)

        try:
            await self._answer(scope, receive, noting)
        except asyncio.CancelledError:
            if has_begun:
                raise
            is_read = scope["method"] == "GET"
            await (not_active("this base is leaving") if is_read else Response(None, NO_ANSWER.status))(
                scope, receive, send
            )

    async def _answer(self, scope: Scope, receive: Receive, send: Send) -> None:
        app = self._app
        try:
            await self._peers.catch_up()
        except NotActive as error:
            app = (
                app
                if scope["path"] == "/" or scope["path"].startswith("/console/")
                else not_active(str(error))
            )
        checked_s = time.monotonic()

        async def while_in_step(message: Message) -> None:
            nonlocal checked_s
            if message["type"] == "http.response.start" and scope.get("state", {}).get("role"):
                message["headers"] = [*message["headers"], self._names]
            elif message.get("more_body") and time.monotonic() > checked_s + CHECK_EVERY_S:
                try:
                    await self._peers.catch_up()
                except NotActive:
                    raise _CutOff from None
                checked_s = time.monotonic()
            await send(message)

        try:
            await app(scope, receive, while_in_step)
        except* _CutOff:
            log("cut off", **scope["facts"])


def _end_to_end(headers: list[tuple[bytes, bytes]]) -> list[tuple[bytes, bytes]]:
    return [(name.lower(), value) for name, value in headers if name.lower() not in OF_ONE_HOP]
