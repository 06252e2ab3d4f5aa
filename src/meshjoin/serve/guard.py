"""Stands before every request: bounds its size, finds who sent it, and writes it down.

Tokens travel only in the Authorization header, never in a cookie, so another site cannot make a
browser act for its user. An operator's request is in the audit log before it is carried out, so a
crash can leave a change that was asked for and not made, but never one that was made unrecorded.
With no room in that log, a change to the catalog is still answered if it has nothing left to change.
An endpoint may add to the record of its answer, by setting `request.state.audited`.
"""

import json
import secrets
import time
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any
from urllib.parse import unquote

from starlette.concurrency import run_in_threadpool
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.access import Access, Role
from meshjoin.serve.logs import Audit, log

LARGEST_BODY_BYTES = 131_072
READING_METHODS = ("GET", "HEAD", "OPTIONS")
HAS_ENDED = "the run has ended, so nothing can be changed"
PREVIEW_PATH = "/api/v1/preview"  # a POST that changes nothing
CATALOG_PATHS = ("/api/v1/queries", "/api/v1/tables", "/api/v1/questions")  # changed only through the store
SECRET_PATH = "/receiver"  # its bodies hold passwords
NOT_AUDITED = "the audit log cannot be written"
SAFETY_HEADERS = [
    (b"content-security-policy", b"default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"),
    (b"x-content-type-options", b"nosniff"),
    (b"cache-control", b"no-cache"),
]

is_unaudited = ContextVar("is_unaudited", default=False)
"""Of the request in hand. It must then leave the store as it is."""


class _Revoked(Exception):
    """Ends a stream or a download whose user has been removed."""


def problem(status: int, reason: str, headers: dict[str, str] | None = None) -> Response:
    """Escaped to ASCII, because a reason may quote text that is not valid Unicode."""
    return Response(json.dumps({"reason": reason}), status, headers, "application/json")


class Guard:
    def __init__(self, app: ASGIApp, access: Access, audit: Audit, has_ended: Callable[[], bool]) -> None:
        self._app, self._access, self._audit, self._has_ended = app, access, audit, has_ended

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        request, started_s = Request(scope, receive), time.monotonic()
        holder = request.state.holder = self._access.holder_in(request.headers)
        role, user = (holder.role, holder.user) if holder else (None, None)
        request.state.role = role
        facts: dict[str, Any] = {
            "request": secrets.token_hex(4),
            "role": role,
            **({"user": user} if user else {}),
            "client": request.client and self._access.without_tokens(request.client.host),
            "method": request.method,
            "path": self._access.without_tokens(scope["path"]),
        }
        try:
            body = await _bounded_body(request)
        except ClientDisconnect:
            return None
        changes = (
            role == Role.OPERATOR and request.method not in READING_METHODS and scope["path"] != PREVIEW_PATH
        )
        if changes and self._has_ended():
            return await problem(409, HAS_ENDED)(scope, receive, send)
        if changes:
            text = self._access.without_tokens((body or b"").decode(errors="replace"))
            text = "" if SECRET_PATH in scope["path"] else text
            changes = await run_in_threadpool(self._audit.record, "asked", **facts, body=text)
            is_unaudited.set(not changes)
            if not changes and not scope["path"].startswith(CATALOG_PATHS):
                reason = f"{NOT_AUDITED}. This request was not carried out: try again when there is room"
                return await problem(507, reason)(scope, receive, send)

        async def answer(message: Message) -> None:
            if message["type"] == "http.response.start":
                message["headers"] = [*message["headers"], *SAFETY_HEADERS]
                status, took_ms = message["status"], round((time.monotonic() - started_s) * 1000, 1)
                log("request", **facts, status=status, took_ms=took_ms)
                if changes:
                    outcome = {"status": status, **getattr(request.state, "audited", {})}
                    await run_in_threadpool(self._audit.record, "answered", **facts, **outcome)
            elif user and self._access.holder_in(request.headers) != holder:
                raise _Revoked
            await send(message)

        if body is None:
            refusal = problem(413, f"a request may hold at most {LARGEST_BODY_BYTES} bytes")
            return await refusal(scope, receive, answer)
        sent = f"{scope['path']} {unquote(scope['query_string'])} {body.decode(errors='replace')}"
        if (
            role and self._access.without_tokens(sent) != sent
        ):  # texts and names are stored, and shown to viewers
            return await problem(400, "a token belongs in the Authorization header alone")(
                scope, receive, answer
            )
        try:
            await self._app(scope, _replaying(body, receive), answer)
        except* _Revoked:
            log("revoked", **facts)
        return None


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
