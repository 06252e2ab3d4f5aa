"""The threads of the service. They are daemons, which unlike a pool's do not keep a process from ending."""

import threading
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import TypeVar

T = TypeVar("T")


def in_a_thread(work: Callable[[], T]) -> Future[T]:
    outcome = Future[T]()

    def run() -> None:
        try:
            outcome.set_result(work())
        except BaseException as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def run_together(stop: threading.Event, *parts: Callable[[], None]) -> None:
    """Each runs until `stop` is set. If one fails, this raises, so that no part is ever quietly missing."""
    running = [in_a_thread(part) for part in parts]
    ended, _ = wait(running, return_when=FIRST_COMPLETED)
    stop.set()
    for part in (*ended, *running):
        part.result()
