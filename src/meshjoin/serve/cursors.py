"""What the readers of the reports surely lack. After a wipe, that helps to decide which windows come again.

The broker's cursor is the last report that it has acknowledged. Clients acknowledge nothing and have no
names, so theirs is only the last that was written to any of them. No client has a later report, but any may
lack an earlier one, or its rows. So their file also says, by being there, that the run has clients at all.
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
    clients: dict[str, int] | None  # likewise. By the name of the query that they asked for, in lower case

    @classmethod
    def of_run(cls, run_folder: Path) -> "Cursors":
        """A reader whose cursor cannot be read has had nothing."""
        broker, clients = run_folder / BROKER_NAME, run_folder / CLIENTS_NAME
        acknowledged, handed = 0 if broker.exists() else None, {EVERY_QUERY: 0} if clients.exists() else None
        with suppress(FileNotFoundError, ValueError):
            acknowledged = int(broker.read_text())
        with suppress(FileNotFoundError, ValueError, TypeError):
            handed = {name: int(number) for name, number in json.loads(clients.read_text())}
        return cls(acknowledged, handed)

    @property
    def has_readers(self) -> bool:
        return self != (None, None)

    def of(self, query: str) -> int | None:
        """The number beyond which a reader surely lacks its reports. None if nobody has asked for them."""
        asked = (
            number for name, number in (self.clients or {}).items() if name in (EVERY_QUERY, query.lower())
        )
        return min(
            (each for each in (self.broker, max(asked, default=None)) if each is not None), default=None
        )


class ClientCursors:
    """Any thread may note what it has handed over, and one saves."""

    def __init__(self, run_folder: Path) -> None:
        self._path, self._lock = run_folder / CLIENTS_NAME, threading.Lock()
        self._saved = Cursors.of_run(run_folder).clients
        self.handed, self.has_clients = self._saved or {}, False

    def note(self, query: str, number: int) -> None:
        with self._lock:
            self.handed = self.handed | {query.lower(): max(number, self.handed.get(query.lower(), 0))}

    def save(self) -> None:
        if ((handed := self.handed) or self.has_clients) and handed != self._saved:
            with suppress(OSError):  # on a full disk it lags
                disk.put(self._path, json.dumps(list(handed.items())).encode(), durably=self._saved is None)
                self._saved = handed
