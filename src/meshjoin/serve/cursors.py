"""How far the readers of the reports have got. After a wipe, that decides which windows come again.

The broker's cursor is the last report that it has acknowledged. A client's is the last that it has itself
said it is past, by asking for what follows. That a report was written to its socket proves nothing.

Clients share the furthest cursor, but each open stream holds it where that began. So does a client that gives
its name, at its own place, until it leaves or has long not asked for those reports. Nothing else can tell a
client that is behind from one that has moved on. A *passing* client will not return once it has left.
"""

import json
import threading
from collections.abc import Hashable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from meshjoin import disk

BROKER_NAME, CLIENTS_NAME = "mqtt.cursor", "clients.cursor"
EVERY_QUERY = ""
OF_A_VIEWER = "viewer:"  # before its name, so that no viewer can speak for a client with the operator's token
MOST_NAMES_LENGTH = 20_000  # of all together. Beyond it, a name is noted only if a query has it
HOLD_MS = 3_600_000  # of silence, since a client that was killed never leaves
REOPENING_MS = 120_000  # for as long as `Client.watch` tries
MOST_PLACES_LENGTH = (
    100_000  # of their keys together. Beyond it, the longest silent are pooled, viewers first
)
POOLED = " "  # begins the name of a pool, and no client's
POOL_MS = HOLD_MS // 6  # those last heard within one such span share a pool, so that it lapses with them

Numbers = dict[str, int]  # of reports, by the name of the query that was asked for, in lower case


class Clients(NamedTuple):
    said: Numbers  # the furthest that any has said it is past
    streams: Numbers  # where the earliest of the open streams began
    glanced: Numbers  # 0 for each whose latest reports were asked for, which says nothing of a place
    places: Numbers  # how far each client with a name has got, by "<client>/<query>"
    passing: Numbers  # 0 for each that none but passing clients have asked for


class Reader(NamedTuple):
    name: str = ""
    is_passing: bool = False


NAMELESS = Reader()


class Cursors(NamedTuple):
    broker: int | None  # None if the run has never had one
    clients: Clients

    @classmethod
    def of_run(cls, run_folder: Path) -> "Cursors":
        """A reader whose cursor cannot be read has had nothing."""
        broker, path = run_folder / BROKER_NAME, run_folder / CLIENTS_NAME
        acknowledged = 0 if broker.exists() else None
        clients = Clients({EVERY_QUERY: 0} if path.exists() else {}, {}, {}, {}, {})
        with suppress(FileNotFoundError, ValueError):
            acknowledged = int(broker.read_text())
        with suppress(FileNotFoundError, ValueError, TypeError, KeyError, AttributeError):
            kept = {"places": {}, "passing": {}} | json.loads(path.read_text())  # once lacking
            clients = Clients(*({name: int(n) for name, n in kept[part].items()} for part in Clients._fields))
        return cls(acknowledged, clients)

    def has_reader(self, query: str) -> bool:
        return self.of(query) is not None or bool(_of(self.clients.glanced, query))

    def of(self, query: str) -> int | None:
        """The number beyond which a reader may lack its reports. None if nobody follows them."""
        numbers = self.broker, max(self._said(query), default=None), *self._holds(query)
        return min((each for each in numbers if each is not None), default=None)

    def _said(self, query: str) -> list[int]:
        """Nothing, if all who said it were passing and have gone."""
        said = _of(self.clients.said, query)
        return said if len(said) > len(_of(self.clients.passing, query)) or self._holds(query) else []

    def _holds(self, query: str) -> list[int]:
        return [*_of(self.clients.streams, query), *_of_each_client(self.clients.places, query)]


def _of(numbers: Numbers, query: str) -> list[int]:
    return [numbers[name] for name in (EVERY_QUERY, query.lower()) if name in numbers]


def _of_each_client(places: Numbers, query: str) -> Iterable[int]:
    """A client that asks both for one query's reports and for all has got as far as either says."""
    furthest: Numbers = {}
    for key, number in places.items():
        client, _, name = key.partition("/")
        if name in (EVERY_QUERY, query.lower()):
            furthest[client] = max(number, furthest.get(client, 0))
    return furthest.values()


def _key(reader: Reader, query: str) -> str:
    return f"{reader.name}/{query}".lower()


class ClientCursors:
    """For any thread. Only `save` waits for the disk."""

    def __init__(self, run_folder: Path, now_ms: int = 0) -> None:
        self._path, self.stop = run_folder / CLIENTS_NAME, threading.Event()  # the service's, once it runs
        self._lock, self._saving = threading.RLock(), threading.Lock()
        self._saved = Cursors.of_run(run_folder).clients
        self._said, _, self._glanced, self._places, self._passing = map(dict, self._saved)
        self._streams: dict[Hashable, tuple[str, int, str]] = {}
        self._broken_ms: dict[Hashable, int] = {}  # when each of those was lost with its API process
        self.next_save = Future[None]()
        """Done once all that has been noted until now is saved, if there is room."""
        self._now_ms = now_ms  # none could be heard while the base was away, so each has its time anew
        self._heard_ms = dict.fromkeys(self._places, now_ms)  # the longest silent first

    def knows(self, query: str) -> bool:
        return query.lower() in self._said or query.lower() in self._glanced

    def has_room_for(self, query: str) -> bool:
        with self._lock:
            return sum(map(len, (query, *self._said, *self._glanced))) <= MOST_NAMES_LENGTH

    def note_said(self, query: str, after: int, reader: Reader = NAMELESS) -> None:
        with self._lock:
            if not reader.is_passing:
                self._passing.pop(query.lower(), None)
            elif query.lower() not in self._said:
                self._passing[query.lower()] = 0
            self._raise(self._said, query, after)
            if reader.name:
                self._raise(self._places, key := _key(reader, query), after)
                self._hear(key)
                while (
                    sum(map(len, own := [k for k in self._heard_ms if k[0] != POOLED])) > MOST_PLACES_LENGTH
                ):
                    self._pool(next((each for each in own if each.startswith(OF_A_VIEWER)), own[0]))

    def note_left(self, name: str) -> None:
        with self._lock:
            for key in [key for key in self._places if key.partition("/")[0] == name.lower()]:
                self._release(key)

    def note_time(self, now_ms: int) -> None:
        """Each of a client's places lapses by itself, but not while its stream is open."""
        with self._lock:
            if now_ms <= self._now_ms:  # another thread may have read the clock later
                return
            self._now_ms = now_ms
            for stream in [each for each, at_ms in self._broken_ms.items() if now_ms > at_ms + REOPENING_MS]:
                del self._streams[stream], self._broken_ms[stream]
            for key in {key for *_, key in self._streams.values()} & self._heard_ms.keys():
                self._hear(key)
            for key in [key for key, heard_ms in self._heard_ms.items() if now_ms > heard_ms + HOLD_MS]:
                self._release(key)

    def note_glance(self, query: str) -> None:
        self._raise(self._glanced, query, 0)

    def note_opened(self, stream: Hashable, query: str, after: int, reader: Reader = NAMELESS) -> None:
        with self._lock:
            self._streams[stream] = query.lower(), after, _key(reader, query)

    def note_closed(self, stream: Hashable) -> None:
        """A stream that the service itself ends, as it stops, still counts."""
        with self._lock:
            if not self.stop.is_set():
                del self._streams[stream]

    def note_broken(self, streams: Iterable[Hashable]) -> None:
        """So do those that are lost with an API process, until their clients have had time to come back."""
        with self._lock:
            self._broken_ms |= dict.fromkeys(streams, self._now_ms)

    def save(self) -> None:
        with self._saving:
            with self._lock:
                saved, self.next_save = self.next_save, Future()
                earliest = {query: after for query, after, _ in sorted(self._streams.values(), reverse=True)}
                parts = self._said, earliest, self._glanced, self._places, self._passing
                clients = Clients(*map(dict, parts))
            if clients != self._saved:
                with suppress(OSError):  # on a full disk it lags
                    disk.put(self._path, json.dumps(clients._asdict()).encode(), durably=not any(self._saved))
                    self._saved = clients
            saved.set_result(None)

    def _hear(self, key: str) -> None:
        self._heard_ms.pop(key, None)
        self._heard_ms[key] = self._now_ms

    def _pool(self, key: str) -> None:
        """Its name is forgotten, but a pool holds the earliest place of all that have gone into it."""
        heard_ms, query = self._heard_ms[key], key.partition("/")[2]
        pool = f"{POOLED}{heard_ms // POOL_MS} {query}/{query}"
        self._places[pool] = min(number := self._places[key], self._places.get(pool, number))
        self._heard_ms[pool] = max(heard_ms, self._heard_ms.get(pool, 0))
        self._release(key)

    def _release(self, key: str) -> None:
        for part in self._places, self._heard_ms:
            part.pop(key, None)

    def _raise(self, numbers: Numbers, query: str, number: int) -> None:
        with self._lock:
            numbers[query.lower()] = max(number, numbers.get(query.lower(), 0))
