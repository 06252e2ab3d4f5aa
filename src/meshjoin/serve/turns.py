"""Downloads take turns, because each keeps a whole window's rows in memory for as long as it lasts.

One that waits for its turn holds nothing. One that has stopped reading is cut off, but only if another is
waiting. Its answer then lacks HTTP's last chunk, so no client takes it for the whole file. HTTP/1.0,
which proxies often speak, has no chunks. For it the file is made twice: first only to learn its length.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from typing import Any

import pyarrow as pa
from pydantic import BaseModel
from starlette.concurrency import iterate_in_threadpool, run_in_threadpool
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.types import Message, Receive, Scope, Send

from meshjoin.serve.columns import rows_as_json
from meshjoin.serve.downloads import Chunks

AT_ONCE, PAGES_AT_ONCE = 4, 2
STALLED_S = 3.0
PIECE_BYTES = 65_536  # so that a slow link is not taken for a stalled one


class Turns:
    def __init__(self) -> None:
        self._places = asyncio.Semaphore(AT_ONCE)
        self._wanting = 0

    @property
    def is_crowded(self) -> bool:
        return self._wanting > AT_ONCE

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        self._wanting += 1
        try:
            async with self._places:
                yield
        finally:
            self._wanting -= 1


class Page(Response):
    """Of rows. Pages wait for turns of their own, so that those who page hold up no other request."""

    def __init__(self, turns: asyncio.Semaphore, prepare: Callable[[], tuple[BaseModel, pa.Table]]) -> None:
        """`prepare` gives the page without its rows, and those."""
        super().__init__()
        self._turns, self._prepare = turns, prepare

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async with self._turns:
            await (request := Request(scope, receive)).is_disconnected()  # takes the body, if nothing has
            if await request.is_disconnected():
                raise HTTPException(408, "the client has gone")
            page = Response(await run_in_threadpool(self._written), media_type="application/json")
        await page(scope, receive, send)

    def _written(self) -> str:
        page, rows = self._prepare()
        return f'{page.model_dump_json(exclude={"rows"})[:-1]},"rows":{rows_as_json(rows)}}}'


class Download(StreamingResponse):
    """`prepare` is called only when its turn has come."""

    def __init__(self, turns: Turns, prepare: Callable[[], Chunks], **options: Any) -> None:
        super().__init__((), **options)
        self._turns, self._prepare = turns, prepare

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async with self._turns.turn():
            if scope["http_version"] == "1.0":
                self.headers["Content-Length"] = str(await run_in_threadpool(self._length_bytes))
            with closing(await run_in_threadpool(self._prepare)) as chunks, suppress(_Stalled):
                self.body_iterator = _in_pieces(chunks)
                await super().__call__(scope, receive, partial(self._send_or_give_way, send))

    def _length_bytes(self) -> int:
        return sum(map(len, self._prepare()))

    async def _send_or_give_way(self, send: Send, message: Message) -> None:
        sending = asyncio.ensure_future(send(message))
        try:
            while not (await asyncio.wait([sending], timeout=STALLED_S))[0]:
                if self._turns.is_crowded:
                    raise _Stalled
            await sending
        finally:
            sending.cancel()


class _Stalled(Exception):
    pass


async def _in_pieces(chunks: Chunks) -> AsyncIterator[bytes]:
    async for chunk in iterate_in_threadpool(chunks):
        for start in range(0, len(chunk), PIECE_BYTES):
            yield chunk[start : start + PIECE_BYTES]
