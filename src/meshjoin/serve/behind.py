"""Keeps a base that knows its store to be an old copy from passing that off as the present.

Until a gateway has brought back what it lacks, it says how it is, and gives out the reports that it has, each
answer with a header that says so. Any other read waits for a moment, and is then refused.
"""

import asyncio

from starlette.datastructures import MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from meshjoin.serve.backend import FOLLOW_EVERY_S, Backend
from meshjoin.serve.guard import READING_METHODS, problem

BEHIND_HEADER = "meshjoin-behind"
BEHIND = "this base's store is an old copy, which lacks what its gateways keep"
ADVICE = "ask again once a gateway has connected, or start the base with --no-wait"
API = "/api/v1/"
STILL_TRUE = "status", "identity", "deployment", "reports", "epochs", "stream", "emulator"  # how paths begin


class Behind:
    def __init__(self, app: ASGIApp, backend: Backend) -> None:
        self._app, self._backend = app, backend

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        backend = self._backend
        if scope["type"] != "http" or not backend.is_behind or scope["method"] not in READING_METHODS:
            return await self._app(scope, receive, send)
        path = scope["path"]
        if scope["facts"]["role"] and path.startswith(API) and not path.startswith(STILL_TRUE, len(API)):
            while backend.is_behind and backend.awaits_dialling:
                await asyncio.sleep(FOLLOW_EVERY_S)
            app = problem(409, f"{BEHIND}: {ADVICE}") if backend.is_behind else self._app
            return await app(scope, receive, send)

        async def marked(message: Message) -> None:
            if message["type"] == "http.response.start":
                MutableHeaders(scope=message)[BEHIND_HEADER] = BEHIND
            await send(message)

        return await self._app(scope, receive, marked)
