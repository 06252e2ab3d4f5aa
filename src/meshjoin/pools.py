"""Pools of worker processes that end with their owner, and that no stopped process can hold up.

`ProcessPoolExecutor` will not do: its processes share one pipe, so one that is killed half way through a long
answer leaves the pool waiting for the rest.
"""

import multiprocessing
import os
import signal
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from multiprocessing.util import Finalize
from pathlib import Path
from queue import SimpleQueue
from typing import Any, TypeVar

from meshjoin import compiled

WATCH_EVERY_S = 0.2

T = TypeVar("T")


class WorkerPool(Executor):
    """For pure functions. A job raises BrokenProcessPool if its process has died, as will later ones."""

    def __init__(self, workers: int) -> None:
        self._threads, self._idle = ThreadPoolExecutor(workers, "pool"), SimpleQueue[Connection]()
        context, processes = multiprocessing.get_context("spawn"), list[BaseProcess]()
        self._kill = Finalize(self, _kill, [processes], exitpriority=0)
        for _ in range(workers):
            ours, theirs = context.Pipe()
            with theirs:
                (process := context.Process(target=_serve, args=(theirs, compiled.is_in_use()))).start()
            processes.append(process)
            self._idle.put(ours)

    def submit(self, function: Callable[..., T], /, *args: Any, **options: Any) -> Future[T]:
        return self._threads.submit(self._ask, partial(function, *args, **options))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._threads.shutdown(wait, cancel_futures=cancel_futures)
        self._kill()

    def _ask(self, job: Callable[[], T]) -> T:
        pipe = self._idle.get()
        try:
            pipe.send(job)
            result, error = pipe.recv()
        except (EOFError, OSError):
            raise BrokenProcessPool("a worker process has died") from None
        finally:
            self._idle.put(pipe)
        if error:
            raise error
        return result


def result_of(job: Future[T]) -> T:
    """Raises BrokenProcessPool if a process has died or been stopped."""
    while not (job.cancelled() or wait([job], WATCH_EVERY_S).done):  # which no worker may be left to note
        kill_stopped_pools()
    return job.result()


def kill_stopped_pools() -> None:
    """For whoever waits for one. A process that a signal has stopped would never answer."""
    for child in multiprocessing.active_children():
        with suppress(OSError, IndexError):  # it has gone, or this system cannot tell
            if Path(f"/proc/{child.pid}/stat").read_text().rpartition(")")[2].split()[0] == "T":
                child.kill()


def _kill(processes: list[BaseProcess]) -> None:
    for process in processes:
        process.kill()


def _serve(pipe: Connection, is_compiled: bool) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the whole group, and is for the owner
    threading.Thread(target=_follow_parent, daemon=True).start()
    if is_compiled:
        compiled.use()
    with suppress(EOFError, ConnectionError):
        while job := pipe.recv():
            try:
                pipe.send((job(), None))
            except Exception as error:
                error.add_note(traceback.format_exc())
                pipe.send((None, error))


def _follow_parent() -> None:
    """Ends this process when its owner's does, even by SIGKILL."""
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(0)
