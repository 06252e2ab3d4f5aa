"""Starts the sandbox's worker processes, and turns the death of one into an ordinary exception.

A worker is started when none is idle, so no thread waits for another's query. One that has died is
simply not used again. One that stands still uses no processor time, so its own limit would never end it:
it is watched from here, killed and replaced.
"""

import atexit
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from math import inf
from pathlib import Path
from typing import Any

TIME_LIMIT_S = 3.0
"""Of processor time, for checking or pricing a query."""

MOST_IDLE_WORKERS = 2
TRIES = 2  # a worker may have been killed by another hand
CRASHED = "it made the SQL engine crash, hang or run out of memory"
WATCH_EVERY_S = 0.05
MOST_STILL_LOOKS = 400  # counted, not timed, so that a base which was itself frozen does not blame its worker

# Each thread and each allocator's arena would count against the worker's memory limit.
_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "ARROW_DEFAULT_MEMORY_POOL": "system"}


class QueryFailed(Exception):
    """The query itself is at fault. `details` are DuckDB's, such as a `position` in bytes."""

    def __init__(self, reason: str, details: dict[str, Any] | None = None) -> None:
        super().__init__(reason)
        self.reason, self.details = reason, details or {}

    @property
    def is_overrun(self) -> bool:
        """Of a limit. DuckDB gives each error of the SQL itself a type."""
        return "exception_type" not in self.details


class Overdrawn(Exception):
    """An `allowance` has run out. It is no QueryFailed, after which a planner would try something else."""


class CutShort(BaseException):
    """See `briefly`. It says nothing of the query, so nothing that handles a failure may catch it."""


class _Worker:
    def __init__(self) -> None:
        """Raises OSError if it cannot start, which is no query's fault."""
        kept = {key: value for key, value in os.environ.items() if key.startswith(("PYTHONHOME", "LD_"))}
        self._process = process = subprocess.Popen(
            [sys.executable, "-P", "-m", "meshjoin.query.sandbox.worker"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={**kept, **_ENVIRONMENT, "PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
        )
        assert process.stdin and process.stdout
        self._requests, self._replies = process.stdin, process.stdout
        self.was_stopped = False  # by a signal, which no query can send
        try:
            with self._watched():
                pickle.load(self._replies)
        except EOFError:
            raise OSError(f"the SQL sandbox did not start (exit code {self.stop()})") from None

    def exchange(self, request: object) -> Any:
        with self._watched():
            pickle.dump(request, self._requests, pickle.HIGHEST_PROTOCOL)
            self._requests.flush()
            return pickle.load(self._replies)

    def stop(self) -> int:
        self._process.kill()
        self.disown()
        return self._process.wait()

    def disown(self) -> None:
        with suppress(OSError):
            self._requests.close()
        self._replies.close()

    @contextmanager
    def _watched(self) -> Iterator[None]:
        watcher = threading.Thread(target=self._watch, args=[done := threading.Event()], daemon=True)
        watcher.start()
        try:
            yield
        finally:
            done.set()
            watcher.join()

    def _watch(self, done: threading.Event) -> None:
        """A worker that only waits for a processor is running, so a busy machine kills none."""
        still_looks, used_before = 0, None
        with suppress(OSError):  # it has gone, or this system cannot tell
            while not done.wait(WATCH_EVERY_S):
                state, *fields = (
                    Path(f"/proc/{self._process.pid}/stat").read_text().rpartition(")")[2].split()
                )
                used = fields[10:12]  # its processor time
                still_looks, used_before = (
                    still_looks + 1 if state != "R" and used == used_before else 0,
                    used,
                )
                self.was_stopped = state == "T"
                if self.was_stopped or still_looks >= MOST_STILL_LOOKS:
                    return self._process.kill()


_idle: deque[_Worker] = deque()
_more_idle: list[int] = []
_allowance_s = ContextVar("allowance_s", default=inf)
_used_s = ContextVar("used_s", default=0.0)
_brief_s = ContextVar("brief_s", default=inf)


@contextmanager
def allowance(total_s: float) -> Iterator[None]:
    """Of processor time, for all that this thread asks meanwhile. The request that passes it is the last."""
    before = _allowance_s.set(total_s)
    try:
        yield
    finally:
        _allowance_s.reset(before)


@contextmanager
def briefly(each_s: float) -> Iterator[None]:
    """Meanwhile, a request of this thread that needs more processor time than that raises CutShort."""
    before = _brief_s.set(each_s)
    try:
        yield
    finally:
        _brief_s.reset(before)


@contextmanager
def more_workers(count: int) -> Iterator[None]:
    """Meanwhile so many further threads can ask side by side, and none need start a worker each time."""
    _more_idle.append(count)
    try:
        yield
    finally:
        _more_idle.remove(count)
        with suppress(IndexError):
            while len(_idle) > MOST_IDLE_WORKERS + sum(_more_idle):
                _idle.pop().stop()


def processor_time_s() -> float:
    """That this thread has used, and the workers on its behalf."""
    return time.thread_time() + _used_s.get()


def _charge(used_s: float) -> None:
    _used_s.set(_used_s.get() + used_s)
    _allowance_s.set(_allowance_s.get() - used_s)


def ask(verb: str, *arguments: object, limit_s: float = TIME_LIMIT_S) -> Any:
    """Calls the method of that name of a worker's `Engine`. Raises QueryFailed or OSError."""
    tries = 0
    while tries < TRIES:
        if _allowance_s.get() <= 0:
            raise Overdrawn(
                "the query takes too much processor time to plan; give it fewer or plainer conditions"
            )
        worker = _Worker() if tries else _take()
        try:
            result, failure, used_s = worker.exchange((min(limit_s, _brief_s.get()), verb, arguments))
        except (EOFError, OSError, pickle.UnpicklingError):
            _charge(0.0 if worker.was_stopped else limit_s)
            if worker.stop() == -signal.SIGPROF:
                if _brief_s.get() < limit_s:
                    raise CutShort from None
                raise QueryFailed(f"it needs more than {limit_s:g} s of processor time") from None
            tries += not worker.was_stopped
            continue
        _charge(used_s)
        if (failure and failure["fatal"]) or len(_idle) >= MOST_IDLE_WORKERS + sum(_more_idle):
            worker.stop()
        else:
            _idle.append(worker)
        if failure:
            raise QueryFailed(failure["exception_message"].partition("\n")[0], failure)
        return result
    raise QueryFailed(CRASHED)


def _take() -> _Worker:
    try:
        return _idle.pop()
    except IndexError:
        return _Worker()


@atexit.register
def _stop_all() -> None:
    while _idle:
        _idle.pop().stop()


def _disown_all() -> None:
    """A forked child must neither share its parent's workers nor keep their pipes open."""
    while _idle:
        _idle.pop().disown()


os.register_at_fork(after_in_child=_disown_all)
