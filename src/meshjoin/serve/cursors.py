"""How far the readers of the reports have got. After a wipe, that decides which windows come again.

The broker's cursor is the last report that it has acknowledged. A client's is the last that it has itself
said it is past, by asking for what follows. That a report was written to its socket proves nothing.
Clients have no names, so they share the furthest cursor, but each open stream holds it where that began.
"""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from meshjoin import disk

BROKER_NAME, CLIENTS_NAME = "mqtt.cursor", "clients.cursor"
EVERY_QUERY = ""
MOST_NAMES_LENGTH = 20_000  # of all together. Beyond it, a name is noted only if a query has it

Numbers = dict[str, int]  # of reports, by the name of the query that was asked for, in lower case


class Clients(NamedTuple):
    said: Numbers  # the furthest that any has said it is past
    streams: Numbers  # where the earliest of the open streams began
    sent: Numbers  # none has a report beyond this
    glanced: Numbers  # 0 for each whose latest reports were asked for, which says nothing of a place


class Cursors(NamedTuple):
    broker: int | None  # None if the run has never had one
    clients: Clients

    @classmethod
    def of_run(cls, run_folder: Path) -> "Cursors":
        """A reader whose cursor cannot be read has had nothing."""
        broker, path = run_folder / BROKER_NAME, run_folder / CLIENTS_NAME
        acknowledged = 0 if broker.exists() else None
        clients = Clients({EVERY_QUERY: 0} if path.exists() else {}, {}, {}, {})
        with suppress(FileNotFoundError, ValueError):
            acknowledged = int(broker.read_text())
        with suppress(FileNotFoundError, ValueError, TypeError, KeyError, AttributeError):
            kept = json.loads(path.read_text())
            clients = Clients(*({name: int(n) for name, n in kept[part].items()} for part in Clients._fields))
        return cls(acknowledged, clients)

    def has_reader(self, query: str) -> bool:
        return self.of(query) is not None or bool(_of(self.clients.glanced, query))

    def of(self, query: str) -> int | None:
        """The number beyond which a reader may lack its reports. None if nobody follows them."""
        return self._least(
            max(_of(self.clients.said, query), default=None), *_of(self.clients.streams, query)
        )

    def at_best(self, query: str) -> int | None:
        """The number beyond which a reader surely lacks them."""
        said = _of(self.clients.said, query)
        return self._least(max(said + _of(self.clients.sent, query)) if said else None)

    def _least(self, *numbers: int | None) -> int | None:
        return min((each for each in (self.broker, *numbers) if each is not None), default=None)


def _of(numbers: Numbers, query: str) -> list[int]:
    return [numbers[name] for name in (EVERY_QUERY, query.lower()) if name in numbers]


class ClientCursors:
    """For any thread. Only `save` waits for the disk."""

    def __init__(self, run_folder: Path) -> None:
        self._path, self.stop = run_folder / CLIENTS_NAME, threading.Event()  # the service's, once it runs
        self._lock, self._saving = threading.Lock(), threading.Lock()
        self._saved = Cursors.of_run(run_folder).clients
        self._said, _, self._sent, self._glanced = map(dict, self._saved)
        self._streams: list[tuple[str, int]] = []

    def knows(self, query: str) -> bool:
        return query.lower() in self._said or query.lower() in self._glanced

    def has_room_for(self, query: str) -> bool:
        with self._lock:
            return sum(map(len, (query, *self._said, *self._glanced))) <= MOST_NAMES_LENGTH

    def note_said(self, query: str, after: int) -> None:
        self._raise(self._said, query, after)

    def note_sent(self, query: str, number: int) -> None:
        self._raise(self._sent, query, number)

    def note_glance(self, query: str) -> None:
        self._raise(self._glanced, query, 0)

    @contextmanager
    def streaming(self, query: str, after: int) -> Iterator[None]:
        """A stream that the service itself ends, as it stops, still counts."""
        with self._lock:
            self._streams.append((query.lower(), after))
        try:
            yield
        finally:
            with self._lock:
                if not self.stop.is_set():
                    self._streams.remove((query.lower(), after))

    def save(self) -> None:
        with self._saving, suppress(OSError):  # on a full disk it lags
            with self._lock:
                earliest = dict(sorted(self._streams, reverse=True))
                clients = Clients(dict(self._said), earliest, dict(self._sent), dict(self._glanced))
            if clients != self._saved:
                disk.put(self._path, json.dumps(clients._asdict()).encode(), durably=not any(self._saved))
                self._saved = clients

    def _raise(self, numbers: Numbers, query: str, number: int) -> None:
        with self._lock:
            numbers[query.lower()] = max(number, numbers.get(query.lower(), 0))
