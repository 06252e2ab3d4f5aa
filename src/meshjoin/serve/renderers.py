"""Processes that turn a report's rows into a file.

Threads share one interpreter with the base's loop and with every other request, and this work is long and
mostly Python. So it is done by a few processes of low priority, which read the store for themselves. They
start when they are first needed, and end with the base. That takes seconds, just when a base has taken over
and its clients are behind, so meanwhile a thread makes the small files.
"""

import asyncio
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from functools import cache
from tempfile import NamedTemporaryFile
from typing import BinaryIO, TypeVar

from meshjoin.base.control.runner import follow_parent
from meshjoin.serve.data.jobs import Setting
from meshjoin.serve.downloads import WRITERS
from meshjoin.serve.results import Results
from meshjoin.serve.schemas import Format, Report, Scope

T = TypeVar("T")

PROCESSES = 2
NICENESS = 10
CHUNK_BYTES = 1 << 20
FEW_ROWS = 2_000  # which take a thread some hundredths of a second

_setting: Setting


class Renderers:
    """Only the web server's loop uses it."""

    def __init__(self, setting: Setting, results: Results) -> None:
        self._setting, self._results = setting, results
        self._pool: ProcessPoolExecutor | None = None
        self._first_answer: asyncio.Task[object] | None = None

    async def render(self, report: Report, scope: Scope, format: Format) -> Iterator[bytes]:
        """The file is whole before its first byte is sent, so a failure is an ordinary error."""
        self._first_answer = self._first_answer or asyncio.create_task(self._ask(os.getpid))
        if not self._first_answer.done() and report.total_rows <= FEW_ROWS:
            return iter(await asyncio.to_thread(lambda: list(_parts(self._results, report, scope, format))))
        try:
            path = await self._ask(_render, report, scope, format)
        except BrokenProcessPool:  # one of them has been killed
            path = await self._ask(_render, report, scope, format)
        file = open(path, "rb")  # noqa: SIM115
        os.unlink(path)
        return _chunks(file)

    def close(self) -> None:
        if self._pool:
            self._pool.shutdown(wait=False, cancel_futures=True)

    async def _ask(self, function: Callable[..., T], *arguments: object) -> T:
        context = multiprocessing.get_context("spawn")
        pool = self._pool = self._pool or ProcessPoolExecutor(PROCESSES, context, _begin, (self._setting,))
        try:
            # Starting a process blocks until it has read what it is given.
            started = await asyncio.to_thread(lambda: pool.submit(function, *arguments))
            return await asyncio.wrap_future(started)
        except BrokenProcessPool:
            self._pool = None if self._pool is pool else self._pool
            raise


def _chunks(file: BinaryIO) -> Iterator[bytes]:
    with file:
        yield from iter(lambda: file.read(CHUNK_BYTES), b"")


def _begin(setting: Setting) -> None:
    global _setting
    os.nice(NICENESS)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=follow_parent, daemon=True).start()
    _setting = setting


@cache
def _results() -> Results:
    """Not as the process begins: a store that is down would then break the pool."""
    return _setting.open().results


def _parts(results: Results, report: Report, scope: Scope, format: Format) -> Iterator[bytes]:
    return WRITERS[format].write(results, report, results.table(report.report, scope))


def _render(report: Report, scope: Scope, format: Format) -> str:
    """Returns the path of the file."""
    with NamedTemporaryFile(prefix="meshjoin-download-", delete=False) as file:
        try:
            file.writelines(_parts(_results(), report, scope, format))
            file.flush()
        except BaseException:
            os.unlink(file.name)
            raise
    return file.name
