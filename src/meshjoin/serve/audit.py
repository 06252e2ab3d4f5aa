"""Stands before every request in the base's process, and writes down those that may change something.

An operator's request is in the audit log before it is carried out, so a crash can leave a change that was
asked for and not made, but never one that was made unrecorded. With no room in that log, a change to the
catalog is still answered if it has nothing left to change.
An endpoint may add to the record of its answer, by setting `request.state.audited`.
"""

from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from typing import NamedTuple

from starlette.concurrency import run_in_threadpool
from starlette.datastructures import MutableHeaders
from starlette.requests import Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.access import Access, Role
from meshjoin.serve.guard import READING_METHODS, not_active, problem, replaying, text_of
from meshjoin.serve.logs import Audit
from meshjoin.serve.map_layers import LAYERS_PATH
from meshjoin.serve.unsaved import UNSAVED_HEADER, AwaitCopy
from meshjoin.store.errors import NotActive

HAS_ENDED = "the run has ended, so nothing can be changed"
PREVIEW_PATH = "/api/v1/preview"  # a POST that changes nothing
ACKNOWLEDGE_PATH = "/api/v1/alarms/acknowledge"
CATALOG_PATHS = ("/api/v1/queries", "/api/v1/tables", "/api/v1/questions")  # changed only through the store
DESK_PATHS = ("/api/v1/marks", "/api/v1/archives")
DATED_PATHS = (*CATALOG_PATHS, *DESK_PATHS, "/api/v1/fleet", "/api/v1/alarm-rules")  # the time decides
USERS_PATH = "/api/v1/users/"
SECRET_PATH = "/receiver"  # its bodies hold passwords, even if the rest of the path is mistyped
NOT_AUDITED = "the audit log cannot be written"


class Asked(NamedTuple):
    """What a change must know of its request, when its turn has come on the base's loop."""

    is_audited: bool = True  # or it must leave the store as it is
    is_dated: bool = True
    is_entitled: Callable[[], bool] = lambda: True
    is_by_a_user: bool = False  # whose right to make it rests on the store


UNASKED = Asked()
asked = ContextVar("asked", default=UNASKED)
changes_made = ContextVar[list[int] | None]("changes made", default=None)
"""By this request, to what the gateways keep. The host adds to it."""


class Auditor:
    def __init__(
        self,
        app: ASGIApp,
        access: Access,
        audit: Audit,
        has_ended: Callable[[], bool],
        await_copy: AwaitCopy | None = None,
    ) -> None:
        self._app, self._access, self._audit, self._has_ended = app, access, audit, has_ended
        self._await_copy = await_copy

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request = Request(scope, receive)
        holder = request.state.holder = self._access.holder_in(request.headers)  # who may have been removed
        role = request.state.role = holder and holder.role
        app: ASGIApp = scope["refusal"] or self._app
        if role != Role.OPERATOR or request.method in READING_METHODS or scope["path"] == PREVIEW_PATH:
            return await app(scope, receive, send)
        if self._has_ended():
            return await problem(409, HAS_ENDED)(scope, receive, send)
        body, facts = await request.body(), scope["facts"]
        is_dated = scope["path"].startswith(DATED_PATHS)
        is_secret = SECRET_PATH in scope["path"].lower() and not is_dated  # where it is only a user's name
        is_left_out = is_secret or scope["path"].startswith(LAYERS_PATH)  # or megabytes
        text = "" if is_left_out else self._access.without_tokens(text_of(body))
        try:
            is_audited = await run_in_threadpool(self._audit.record, "asked", **facts, body=text)
        except NotActive as error:
            return await not_active(str(error))(scope, receive, send)
        # The alarm that no gateway is connected must be acknowledged too. That ends and hides nothing.
        is_by_a_user = bool(holder and holder.user) and scope["path"] != ACKNOWLEDGE_PATH
        asked.set(
            Asked(is_audited, is_dated, lambda: self._access.role_in(request.headers) == role, is_by_a_user)
        )
        if not is_audited and not scope["path"].startswith(CATALOG_PATHS):
            reason = f"{NOT_AUDITED}. This request was not carried out: try again when there is room"
            return await problem(507, reason)(scope, receive, send)

        changes_made.set([])
        is_of_users = scope["path"].startswith(USERS_PATH) and not is_by_a_user

        async def answer(message: Message) -> None:
            if message["type"] != "http.response.start":
                return await send(message)
            outcome = {"status": message["status"], **getattr(request.state, "audited", {})}
            # A user who is not found may be in a journal that has yet to come.
            is_removal = (request.method, message["status"]) == ("DELETE", 404) and is_of_users
            if self._await_copy and (message["status"] < 300 or is_removal):
                unsaved = await run_in_threadpool(self._await_copy, request.method, scope["path"])
                if unsaved:
                    MutableHeaders(scope=message)[UNSAVED_HEADER], outcome["unsaved"] = unsaved, True
            if is_audited:
                with suppress(NotActive):
                    await run_in_threadpool(self._audit.record, "answered", **facts, **outcome)
            return await send(message)

        return await app(scope, replaying(body, receive), answer)
