"""Starts the sandbox's worker processes, and turns the death of one into an ordinary exception.

A worker is started when none is idle, so no thread waits for another's query. One that has died is
simply not used again.
"""

import atexit
import os
import pickle
import signal
import subprocess
import sys
from collections import deque
from contextlib import suppress
from typing import Any

TIME_LIMIT_S = 3.0
"""Of processor time, for checking or pricing a query, which the base's loop waits for."""

MOST_IDLE_WORKERS = 2

# Each thread and each allocator's arena would count against the worker's memory limit.
_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1", "ARROW_DEFAULT_MEMORY_POOL": "system"}


class QueryFailed(Exception):
    """The query itself is at fault. `details` are DuckDB's, such as a `position` in bytes."""

    def __init__(self, reason: str, details: dict[str, Any] | None = None) -> None:
        super().__init__(reason)
        self.reason, self.details = reason, details or {}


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
        try:
            pickle.load(self._replies)
        except EOFError:
            raise OSError(f"the SQL sandbox did not start (exit code {self.stop()})") from None

    def exchange(self, request: object) -> Any:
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


_idle: deque[_Worker] = deque()


def ask(verb: str, *arguments: object, limit_s: float = TIME_LIMIT_S) -> Any:
    """Calls the method of that name of a worker's `Engine`. Raises QueryFailed."""
    for worker in map(_take, (_idle, deque[_Worker]())):  # a worker that another hand killed is replaced
        try:
            result, failure = worker.exchange((limit_s, verb, arguments))
        except (EOFError, OSError, pickle.UnpicklingError):
            if worker.stop() == -signal.SIGPROF:
                raise QueryFailed(f"it needs more than {limit_s:g} s of processor time") from None
            continue
        if (failure and failure["fatal"]) or len(_idle) >= MOST_IDLE_WORKERS:
            worker.stop()
        else:
            _idle.append(worker)
        if failure:
            raise QueryFailed(failure["exception_message"].partition("\n")[0], failure)
        return result
    raise QueryFailed("it made the SQL engine crash, or run out of memory")


def _take(workers: deque[_Worker]) -> _Worker:
    try:
        return workers.pop()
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
