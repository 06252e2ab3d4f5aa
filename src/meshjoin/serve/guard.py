"""Stands before every request: bounds its size, finds who sent it, and writes it down.

Tokens travel only in the Authorization header, never in a cookie, so another site cannot make a
browser act for its user.
"""

import json
import re
import secrets
import time
from collections.abc import Sequence
from typing import Any
from urllib.parse import unquote

from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.access import Access, Role, proof
from meshjoin.serve.logs import log
from meshjoin.serve.map_layers import LARGEST_LAYER_BYTES, LAYERS_PATH, TOO_LARGE

LARGEST_BODY_BYTES = 131_072
ACTS_PATH, LARGEST_ACT_BYTES = "/api/v1/alarms/", 1 << 20  # for 5,000 alarms, each as it was seen
READING_METHODS = ("GET", "HEAD", "OPTIONS")
POLICY = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"
SAFETY_HEADERS = {b"x-content-type-options": b"nosniff", b"cache-control": b"no-cache"}
ESCAPED_HEX_DIGIT = re.compile(r"\\\\|\\u00(3[0-9]|6[1-6])")  # in JSON. A backslash is passed over
FIRST_HOP = "meshjoin-first-hop"


def first_hop_note(access: Access, scope: Scope) -> str:
    """What a standby's guard has found, for that of the active base: the client, and an oversized body."""
    note = f"{scope['facts']['client'] or ''} {int(scope['is_oversized'])}"
    return f"{note} {proof(access.operator_token, note)}"


def _first_hop(access: Access, request: Request) -> tuple[str | None, bool]:
    """Whoever holds the folder's token can write such a note, and nobody else."""
    note, _, signature = request.headers.get(FIRST_HOP, "").rpartition(" ")
    if " " in note and secrets.compare_digest(
        signature.encode(), proof(access.operator_token, note).encode()
    ):
        return note[:-2], note.endswith("1")
    return request.client and request.client.host, False


class _Revoked(Exception):
    """Ends a stream or a download whose user has been removed."""


def problem(status: int, reason: str, headers: dict[str, str] | None = None) -> Response:
    """Escaped to ASCII, because a reason may quote text that is not valid Unicode."""
    return Response(json.dumps({"reason": reason}), status, headers, "application/json")


def not_active(reason: str) -> Response:
    """`Retry-After` tells it from the 503 of a commit that is in doubt."""
    return problem(503, f"{reason}. Nothing has changed: try again, or at another base", {"Retry-After": "1"})


def text_of(body: bytes) -> str:
    """As `json.loads` decodes it for an endpoint, so that a token in it is found however it is written."""
    text = body.decode(json.detect_encoding(body), errors="replace")
    return ESCAPED_HEX_DIGIT.sub(lambda found: chr(int(found[1], 16)) if found[1] else found[0], text)


class Guard:
    def __init__(self, app: ASGIApp, access: Access, bases: Sequence[str]) -> None:
        """The console may turn to those `bases` too."""
        self._app, self._access = app, access
        policy = POLICY + f"; connect-src 'self' {' '.join(bases)}" * bool(bases)
        self._headers = {b"content-security-policy": policy.encode(), **SAFETY_HEADERS}

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        request, started_s = Request(scope, receive), time.monotonic()
        holder = request.state.holder = self._access.holder_in(request.headers)
        role, user = (holder.role, holder.user) if holder else (None, None)
        request.state.role = role
        client, was_oversized = _first_hop(self._access, request)
        facts: dict[str, Any] = {
            "request": secrets.token_hex(4),
            "role": role,
            **({"user": user} if user else {}),
            "client": client and self._access.without_tokens(client),
            "method": request.method,
            "path": self._access.without_tokens(scope["path"]),
        }
        try:
            body = await _bounded_body(request, _largest_bytes(role, scope["path"]))
        except ClientDisconnect:
            return None
        body = None if was_oversized else body
        scope["is_oversized"] = body is None
        scope["facts"] = facts  # for the audit log

        async def answer(message: Message) -> None:
            if message["type"] == "http.response.start":
                message["headers"] = list((dict(message["headers"]) | self._headers).items())
                status, took_ms = message["status"], round((time.monotonic() - started_s) * 1000, 1)
                log("request", **facts, status=status, took_ms=took_ms)
            elif user and self._access.holder_in(request.headers) != holder:
                raise _Revoked
            await send(message)

        scope["refusal"] = self._refusal(scope, body)  # which an operator's change gets once it is audited
        try:
            await self._app(scope, replaying(body or b"", receive), answer)
        except* _Revoked:
            log("revoked", **facts)
        return None

    def _refusal(self, scope: Scope, body: bytes | None) -> Response | None:
        if body is None:
            largest_bytes = _largest_bytes(scope["facts"]["role"], scope["path"])
            if largest_bytes < _largest_bytes(Role.OPERATOR, scope["path"]):
                return None  # it is turned away for its token. `Client` needs that answer, to prove its own
            if scope["path"].startswith(LAYERS_PATH):
                return problem(413, TOO_LARGE)
            return problem(413, f"a request may hold at most {largest_bytes} bytes")
        sent = f"{scope['path']} {unquote(scope['query_string'])} {text_of(body)}"
        if scope["facts"]["role"] and self._access.without_tokens(sent) != sent:  # viewers are shown texts
            return problem(400, "a token belongs in the Authorization header alone")
        return None


def _largest_bytes(role: Role | None, path: str) -> int:
    larger = {LAYERS_PATH: LARGEST_LAYER_BYTES, ACTS_PATH: LARGEST_ACT_BYTES} if role == Role.OPERATOR else {}
    return next((most for start, most in larger.items() if path.startswith(start)), LARGEST_BODY_BYTES)


async def _bounded_body(request: Request, largest_bytes: int) -> bytes | None:
    """Counts what arrives, not what the headers promise."""
    body = bytearray()
    async for chunk in request.stream():
        body += chunk
        if len(body) > largest_bytes:
            return None
    return bytes(body)


def replaying(body: bytes, receive: Receive) -> Receive:
    unread: list[Message] = [{"type": "http.request", "body": body}]

    async def replay() -> Message:
        return unread.pop() if unread else await receive()

    return replay
