"""Keeps the API's processes running, from the base's, and tells them the news.

They all accept from listeners that this process holds. So while one is being replaced, new connections wait
for the others or for it, and only those that it had are broken.
"""

import logging
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from multiprocessing.connection import Connection, Pipe

from meshjoin.deployment import Deployment
from meshjoin.serve.backend import Backend
from meshjoin.serve.logs import log
from meshjoin.serve.parts import in_a_thread
from meshjoin.serve.processes.line import Handlers, Line
from meshjoin.serve.processes.worker import News, work
from meshjoin.store.errors import UnreadableStore

NEWS_EVERY_S = 0.1
HUNG_AFTER = 100  # unanswered turns for news. Seconds would also count a pause of this process
STARTING_SHARE = 1 / 12  # of a turn that counts while it starts, which keeps it too busy to answer
RESTART_AFTER_S = 0.2
LINE_REST_S = 0.002
WINDING_UP_S = 3.0

Start = Callable[[Connection, Sequence[socket.socket]], AbstractContextManager[int]]
"""Runs `work`, and gives the id of its process. That has ended once the block has."""


@contextmanager
def in_a_process(pipe: Connection, listeners: Sequence[socket.socket]) -> Iterator[int]:
    files = [pipe.fileno(), *(each.fileno() for each in listeners)]
    command = [sys.executable, "-P", "-m", __package__, *map(str, [os.getpid(), *files])]
    libraries = {"PYTHONPATH": os.pathsep.join(filter(None, sys.path)), "OPENBLAS_NUM_THREADS": "1"}
    with pipe:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, pass_fds=files, env=os.environ | libraries
        )
    with process:
        try:
            yield process.pid
        finally:
            process.kill()


@contextmanager
def in_this_process(pipe: Connection, listeners: Sequence[socket.socket]) -> Iterator[int]:
    """For virtual time, in which nothing can be delayed."""
    own = [each.dup() for each in listeners]
    working = in_a_thread(lambda: work(pipe, own))
    yield os.getpid()
    working.result()


@dataclass(eq=False)
class _Worker:
    line: Line
    deployment: Deployment | None = None  # the last that it was told of
    is_ready: bool = False
    failure: Exception | None = None


class Supervisor:
    def __init__(self, backend: Backend, listeners: Sequence[socket.socket], start: Start) -> None:
        self._backend, self._listeners, self._start = backend, listeners, start
        self._workers: set[_Worker] = set()
        self._telling = threading.Lock()  # so that no news overtakes later news
        self._has_served = False

    def announce_change(self) -> None:
        """Returns once every process will show it, or has gone."""
        told = {self._tell(worker, has_changed=True): worker for worker in list(self._workers)}
        wait([heard for heard, worker in told.items() if worker.is_ready])

    def keep_one(self, handlers: Handlers, stop: threading.Event) -> None:
        """Raises if it finds both copies of the store damaged, or if no process has ever got to serve."""
        while not stop.is_set():
            failure = self._run_one(handlers, stop)
            if failure and (isinstance(failure, UnreadableStore) or not self._has_served):
                raise failure
            stop.wait(RESTART_AFTER_S)

    def _run_one(self, handlers: Handlers, stop: threading.Event) -> Exception | None:
        def note_ready() -> None:
            worker.is_ready = self._has_served = True
            log("api process ready", pid=pid)

        def note_failure(error: Exception) -> None:
            worker.failure = error

        ours, theirs = Pipe()
        with self._start(theirs, self._listeners) as pid:
            own = {**handlers, "ready": note_ready, "failed": note_failure}
            self._workers.add(worker := _Worker(Line(ours, own, LINE_REST_S)))
            heard, unanswered = self._tell(worker), 0.0
            worker.line.open()
            while not (worker.line.ended.wait(NEWS_EVERY_S) or stop.is_set() or unanswered > HUNG_AFTER):
                turn = 1 if worker.is_ready else STARTING_SHARE
                heard, unanswered = (self._tell(worker), 0) if heard.done() else (heard, unanswered + turn)
            if not stop.is_set():
                log("api process lost", logging.WARNING, pid=pid, had_hung=unanswered > HUNG_AFTER)
            worker.line.ask("stop")
            worker.line.ended.wait(WINDING_UP_S if worker.is_ready and stop.is_set() else 0)
        worker.line.ended.wait()
        self._workers.remove(worker)
        return worker.failure

    def _tell(self, worker: _Worker, has_changed: bool = False) -> Future[None]:
        host = self._backend.host
        with self._telling:
            now_ms, deployment = host.now_ms, host.deployment  # in this order, as it may prolong the run
            fresh, worker.deployment = None if deployment is worker.deployment else deployment, deployment
            return worker.line.ask("news", News(now_ms, self._backend.is_unwritable(), fresh, has_changed))
