"""Stands before every request: bounds its size, finds who sent it, and writes it down.

Tokens travel only in the Authorization header, never in a cookie, so another site cannot make a
browser act for its user. A request for a change is in the audit log before it is carried out, so a
crash can leave a change that was asked for and not made, but never one that was made unrecorded.
An endpoint may add to the record of its answer, by setting `request.state.audited`.
"""

import asyncio
import json
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from starlette.concurrency import run_in_threadpool
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.access import Role, User
from meshjoin.serve.logs import log
from meshjoin.serve.users.accounts import Accounts
from meshjoin.serve.users.audit import AuditLog

LARGEST_BODY_BYTES = 131_072
READING_METHODS = ("GET", "HEAD", "OPTIONS")
PREVIEW_PATH = "/api/v1/preview"  # a POST that changes nothing
SESSION_PATH = "/api/v1/session"  # open to every role, so its endpoints write their own records
EMULATOR_PATH = "/api/v1/emulator"  # changes nothing in the store, so it works on while that is full
SECRET_BODIES = ("/api/v1/users", "/api/v1/channels")  # paths whose bodies are kept out of the audit log
SAFETY_HEADERS = [
    (b"content-security-policy", b"default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"),
    (b"x-content-type-options", b"nosniff"),
    (b"cache-control", b"no-cache"),
]


def problem(status: int, reason: str, headers: dict[str, str] | None = None) -> Response:
    """Escaped to ASCII, because a reason may quote text that is not valid Unicode."""
    return Response(json.dumps({"reason": reason}), status, headers, "application/json")


class _Revoked(Exception):
    """The token ceased to be valid while its answer was being streamed."""


class Guard:
    def __init__(
        self, app: ASGIApp, accounts: Accounts, audit: AuditLog, has_ended: Callable[[], bool]
    ) -> None:
        self._app, self._accounts, self._audit, self._has_ended = app, accounts, audit, has_ended

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """A server that stops cancels what is still under way. Its clients must then try the other base."""
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        has_begun = False

        async def tell(message: Message) -> None:
            nonlocal has_begun
            has_begun = True
            await send(message)

        try:
            return await self._admit(scope, receive, tell)
        except asyncio.CancelledError:
            if not has_begun:  # or else the connection is dropped, so half an answer never looks whole
                await problem(503, "the base is stopping", {"Connection": "close"})(scope, receive, send)
            return None

    async def _admit(self, scope: Scope, receive: Receive, send: Send) -> None:
        request, started_s = Request(scope, receive), time.monotonic()
        try:
            body = await _bounded_body(request)
        except ClientDisconnect:
            return None
        # Only now, or a slow body could carry a request past the revocation of its token.
        scheme, _, secret = request.headers.get("authorization", "").partition(" ")
        user = self._accounts.user_of(secret) if scheme.lower() == "bearer" else None
        request.state.user, request.state.secret = user, secret
        facts = _facts_of(request, user)
        changes = _is_change(request, user)
        if changes and (refusal := await self._record_asking(facts, body)):
            return await refusal(scope, receive, send)

        async def answer(message: Message) -> None:
            if message["type"] == "http.response.start":
                message["headers"] = [*message["headers"], *SAFETY_HEADERS]
                status, took_ms = message["status"], round((time.monotonic() - started_s) * 1000, 1)
                log("request", **facts, status=status, took_ms=took_ms)
                if changes:
                    outcome = {"status": status, **getattr(request.state, "audited", {})}
                    await run_in_threadpool(self._audit.record, "answered", **facts, **outcome)
            elif user and message.get("more_body") and not self._accounts.user_of(secret):
                raise _Revoked
            await send(message)

        if body is None:
            refusal = problem(413, f"a request may hold at most {LARGEST_BODY_BYTES} bytes")
            return await refusal(scope, receive, answer)
        with suppress(_Revoked):  # the server then drops the connection, so half a download never looks whole
            await self._app(scope, _replaying(body, receive), answer)
        return None

    async def _record_asking(self, facts: dict[str, Any], body: bytes | None) -> Response | None:
        """Returns the refusal, if the change may not go ahead."""
        if self._has_ended():
            return problem(409, "the run has ended, so nothing can be changed")
        text = None if facts["path"].startswith(SECRET_BODIES) else (body or b"").decode(errors="replace")
        needs_store = not facts["path"].startswith(EMULATOR_PATH)
        failure = await run_in_threadpool(self._audit.record, "asked", needs_store, **facts, body=text)
        return (
            problem(507, f"{failure}. Nothing has changed: try again when there is room") if failure else None
        )


def _facts_of(request: Request, user: User | None) -> dict[str, Any]:
    return {
        "request": secrets.token_hex(4),
        "user": user and user.name,
        "role": user and user.role,
        "client": request.client and request.client.host,
        "method": request.method,
        "path": request.scope["path"],
    }


def _is_change(request: Request, user: User | None) -> bool:
    path = request.scope["path"]
    is_reading = request.method in READING_METHODS or path == PREVIEW_PATH
    return user is not None and user.may(Role.OPERATOR) and not (is_reading or path.startswith(SESSION_PATH))


async def _bounded_body(request: Request) -> bytes | None:
    """Counts what arrives, not what the headers promise."""
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        if len(body) > LARGEST_BODY_BYTES:
            return None
    return bytes(body)


def _replaying(body: bytes, receive: Receive) -> Receive:
    unread: list[Message] = [{"type": "http.request", "body": body}]

    async def replay() -> Message:
        return unread.pop() if unread else await receive()

    return replay
