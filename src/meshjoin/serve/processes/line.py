"""Calls between two of our own processes, both ways, over a pipe that only they have.

A thread tends each direction, so nobody who calls is held up by a process that does not read. Calls are
carried out in the order in which they were made. Those that are waiting travel together.
"""

import pickle
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import count
from multiprocessing.connection import Connection
from queue import SimpleQueue
from typing import Any

Handlers = Mapping[str, Callable[..., object]]
"""They run on the line's thread, so one that takes time returns a Future."""

_RESULT, _ERROR, _GOODBYE = "result", "error", "goodbye"  # in the place of a handler's name


class HungUp(Exception):
    """The other process has gone."""


class Line:
    def __init__(self, pipe: Connection, handlers: Handlers, rest_s: float = 0) -> None:
        """It listens again only `rest_s` after each batch, which bounds how often this process is woken."""
        self._pipe, self._handlers, self._rest_s = pipe, handlers, rest_s
        self._unsent = SimpleQueue[bytes | None]()
        self._awaited: dict[int, Future[Any]] = {}
        self._tickets, self._lock = count(), threading.Lock()
        self.ended = threading.Event()

    def open(self) -> None:
        threading.Thread(target=self._receive, name="line", daemon=True).start()

    def ask(self, name: str, *arguments: object) -> Future[Any]:
        """From any thread. The outcome is that of the handler, or HungUp. It cannot be cancelled."""
        (outcome := Future[Any]()).set_running_or_notify_cancel()
        with self._lock:
            if self.ended.is_set():
                outcome.set_exception(HungUp())
                return outcome
            self._awaited[ticket := next(self._tickets)] = outcome
        self._unsent.put(pickle.dumps((ticket, name, arguments)))
        return outcome

    def hang_up(self) -> None:
        """The line ends once the other side has carried out the earlier calls."""
        self.ask(_GOODBYE)

    def _send(self) -> None:
        with suppress(OSError):
            while all(batch := [self._unsent.get() for _ in range(max(self._unsent.qsize(), 1))]):
                self._pipe.send(batch)

    def _receive(self) -> None:
        (sender := threading.Thread(target=self._send, name="line", daemon=True)).start()
        try:
            with suppress(EOFError, OSError):
                while True:
                    for message in self._pipe.recv():
                        self._take(*pickle.loads(message))
                    if self._rest_s and not self._pipe.poll():
                        time.sleep(self._rest_s)
        finally:
            with self._lock:
                self.ended.set()
            for outcome in self._awaited.values():
                outcome.set_exception(HungUp())
            self._unsent.put(None)
            sender.join()
            self._pipe.close()

    def _take(self, ticket: int, name: str, content: Any) -> None:
        if name == _GOODBYE:
            raise EOFError
        if name == _RESULT:
            self._awaited.pop(ticket).set_result(content)
        elif name == _ERROR:
            self._awaited.pop(ticket).set_exception(content)
        else:
            self._answer(ticket, partial(self._handlers[name], *content))

    def _answer(self, ticket: int, work: Callable[[], object]) -> None:
        try:
            if isinstance(result := work(), Future):
                result.add_done_callback(lambda later: self._answer(ticket, later.result))
            else:
                self._unsent.put(pickle.dumps((ticket, _RESULT, result)))
        except Exception as error:
            self._unsent.put(pickle.dumps((ticket, _ERROR, error)))
