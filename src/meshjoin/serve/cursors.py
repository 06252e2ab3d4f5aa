"""How far the readers of the reports have got. After a wipe, that decides which windows are owed again.

A cursor is the number of a reader's last report, which the reader knows too. It is written only after the
report has been handed over, so it may lag and is never ahead: a window may come twice, but is not skipped.
The broker has a cursor to itself. Clients have no names, so they share one: the furthest that any has got.
"""

import json
import threading
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from meshjoin import disk

BROKER_NAME, CLIENTS_NAME = "mqtt.cursor", "clients.cursor"
EVERY_QUERY = ""


class Cursors(NamedTuple):
    broker: int | None  # None if the run has never had one
    clients: dict[str, int]  # by the name of the query that they asked for, in lower case

    @classmethod
    def of_run(cls, run_folder: Path) -> "Cursors":
        """A reader whose cursor cannot be read has had nothing."""
        broker, clients = run_folder / BROKER_NAME, run_folder / CLIENTS_NAME
        acknowledged, handed = 0 if broker.exists() else None, {EVERY_QUERY: 0} if clients.exists() else {}
        with suppress(FileNotFoundError, ValueError):
            acknowledged = int(broker.read_text())
        with suppress(FileNotFoundError, ValueError, TypeError):
            handed = {name: int(number) for name, number in json.loads(clients.read_text())}
        return cls(acknowledged, handed)

    def of(self, query: str) -> int | None:
        """The number up to which its reports have been delivered. None if it has no reader."""
        asked = (self.clients[name] for name in (EVERY_QUERY, query.lower()) if name in self.clients)
        return min(
            (each for each in (self.broker, max(asked, default=None)) if each is not None), default=None
        )


class ClientCursors:
    """Any thread may note what it has handed over, and one saves."""

    def __init__(self, run_folder: Path) -> None:
        self._path, self._lock = run_folder / CLIENTS_NAME, threading.Lock()
        self.handed = self._saved = Cursors.of_run(run_folder).clients

    def note(self, query: str, number: int) -> None:
        with self._lock:
            self.handed = self.handed | {query.lower(): max(number, self.handed.get(query.lower(), 0))}

    def save(self) -> None:
        if (handed := self.handed) != self._saved:
            with suppress(OSError):  # on a full disk it lags
                disk.put(self._path, json.dumps(list(handed.items())).encode(), durably=not self._saved)
                self._saved = handed
