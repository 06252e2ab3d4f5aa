"""Runs a job in a child process, and streams what it writes as the body of a response.

A body is only ended properly if the child has succeeded. Otherwise the connection is dropped, which every
HTTP client reports, so a part of a file cannot pass for the whole.
"""

import asyncio
import os
import pickle
import sys
import tempfile
from asyncio.subprocess import PIPE, Process
from collections.abc import Mapping
from contextlib import suppress
from typing import IO

from starlette.exceptions import HTTPException
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from meshjoin.serve.data.jobs import Job, Setting

MOST_JOBS = 4
READ_BYTES = 1 << 20
STALLED_S = 120  # for which a client may read nothing, and keep its place
LONGEST_COMPLAINT_BYTES = 2_000
COMMAND = (sys.executable, "-P", "-c", "from meshjoin.serve.data.jobs import main; main()")


class Runner:
    """Only the web server's loop uses it."""

    def __init__(self, setting: Setting) -> None:
        self._setting, self._running = setting, 0

    async def run(self, job: Job, start: dict[str, object], receive: Receive, send: Send) -> None:
        if self._running >= MOST_JOBS:
            raise HTTPException(429, f"{MOST_JOBS} exports are running: try again soon", {"Retry-After": "5"})
        self._running += 1
        try:
            with tempfile.TemporaryFile() as complaints:
                await self._run(job, start, receive, send, complaints)
        finally:
            self._running -= 1

    async def _run(
        self, job: Job, start: dict[str, object], receive: Receive, send: Send, complaints: IO[bytes]
    ) -> None:
        paths = {"PYTHONPATH": os.pathsep.join(filter(None, sys.path)), "OPENBLAS_NUM_THREADS": "1"}
        child = await asyncio.create_subprocess_exec(
            *COMMAND, stdin=PIPE, stdout=PIPE, stderr=complaints, env=os.environ | paths, limit=READ_BYTES
        )
        assert child.stdin
        child.stdin.write(pickle.dumps((self._setting, job)))
        child.stdin.close()
        relay = asyncio.ensure_future(_relay(child, complaints, start, send))
        hang_up = asyncio.ensure_future(_hang_up(receive))
        try:
            await asyncio.wait([relay, hang_up], return_when=asyncio.FIRST_COMPLETED)
            if relay.done():
                relay.result()
        finally:
            relay.cancel()
            hang_up.cancel()
            with suppress(ProcessLookupError):
                child.kill()
            await asyncio.wait([relay])
            await child.communicate()


class JobResponse(Response):
    def __init__(self, runner: Runner, job: Job, media_type: str, headers: Mapping[str, str] | None = None):
        super().__init__(headers=headers, media_type=media_type)
        del self.headers["content-length"]
        self._runner, self._job = runner, job

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        start = {"type": "http.response.start", "status": self.status_code, "headers": self.raw_headers}
        await self._runner.run(self._job, start, receive, send)


async def _relay(child: Process, complaints: IO[bytes], start: dict[str, object], send: Send) -> None:
    """The status waits for the first bytes, so a job that fails at once is an ordinary error."""
    assert child.stdout
    unsent = [start]
    while data := await child.stdout.read(READ_BYTES):
        for message in (*unsent, {"type": "http.response.body", "body": data, "more_body": True}):
            await asyncio.wait_for(send(message), STALLED_S)
        unsent = []
    if code := await child.wait():
        complaints.seek(0)
        said = complaints.read()[-LONGEST_COMPLAINT_BYTES:].decode(errors="replace")
        raise RuntimeError(f"an export failed with exit code {code}: {said}")
    await send({"type": "http.response.body"})


async def _hang_up(receive: Receive) -> None:
    while (await receive())["type"] != "http.disconnect":
        pass
