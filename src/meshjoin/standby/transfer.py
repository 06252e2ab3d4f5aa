"""Copies a store to a base that the log can no longer bring up to date.

A season's store is larger than etcd's quota, so it goes straight from base to base. The receiver sends
the digests of the store that it has, if any, and gets only what that lacks. The sender first makes a copy of
one moment, and sends an empty line now and then meanwhile. Then come a line with its size, and the file. The
receiver reads all of the result against its checksums before it believes any.
"""

import logging
import shutil
import socket
import socketserver
import sqlite3
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from meshjoin import disk
from meshjoin.standby.roster import Machine, Roster
from meshjoin.store import paths
from meshjoin.store.copies import Copies
from meshjoin.store.differences import Digests, apply_changes, write_changes
from meshjoin.store.file import connect, require_whole_pages, size_of

SILENCE_S = 10.0
PAGES_AT_ONCE, SIZE_BYTES = 1_024, 8
SPARE_BYTES = 64 << 20  # that the sender's own commits must be left

logger = logging.getLogger(__name__)


class Sender(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True

    def __init__(self, roster: Roster, store_path: Path) -> None:
        self._tls, self._store_path, self._lock = roster.tls(is_server=True), store_path, threading.Lock()
        self._copy = roster.home / "sent.sqlite"
        address = roster.own.listen, roster.own.copy_port
        super().__init__(address, socketserver.BaseRequestHandler, bind_and_activate=False)
        try:
            self.server_bind()
        except OSError as error:
            self.server_close()
            raise OSError(f"cannot listen on {roster.own.listen}:{roster.own.copy_port}: {error}") from None
        paths.remove(self._copy)
        self.is_open = False

    def open(self) -> None:
        self.server_activate()
        threading.Thread(target=self.serve_forever, args=[0.1], name="sender", daemon=True).start()
        self.is_open = True

    def close(self) -> None:
        if self.is_open:
            self.shutdown()
        self.server_close()

    def finish_request(self, request: socket.socket, _: object) -> None:  # type: ignore[override]
        request.settimeout(SILENCE_S)
        try:
            line = self._tls.wrap_socket(request, server_side=True)
        except OSError:  # a stranger
            return
        with line, self._lock:
            try:
                self._send(line)
            except (OSError, ValueError, sqlite3.Error) as error:
                logger.warning("The store could not be sent to another base: %s.", error)
            finally:
                paths.remove(self._copy)

    def _send(self, line: socket.socket) -> None:
        if not (copies := Copies.of(self._store_path)):
            raise OSError("it is not open")
        with line.makefile("rb") as stream:
            theirs = stream.read(int.from_bytes(stream.read(SIZE_BYTES)))
        with closing(copies.connect()) as store, _keeping_alive(line):
            store.execute("BEGIN")
            if theirs:
                self._write_changes(store, Digests.unpacked(theirs))
            else:
                self._require_room(size_of(store))
                with closing(connect(self._copy)) as copy:
                    copy.execute("PRAGMA synchronous = OFF")
                    store.backup(copy, pages=PAGES_AT_ONCE)
        line.sendall(b"%d\n" % self._copy.stat().st_size)
        with self._copy.open("rb") as file:
            line.sendfile(file)

    def _write_changes(self, store: sqlite3.Connection, theirs: Digests) -> None:
        own = Digests.of(store)
        if own.version != theirs.version:
            raise OSError("its store is of another version")
        lacking = len(own.buckets.items() - theirs.buckets.items())
        self._require_room(size_of(store) * lacking // len(own.buckets))
        write_changes(store, own, theirs, self._copy)

    def _require_room(self, size_bytes: int) -> None:
        if shutil.disk_usage(self._copy.parent).free < size_bytes + SPARE_BYTES:
            raise OSError("there is no room for a copy of it")


@contextmanager
def _keeping_alive(line: socket.socket) -> Iterator[None]:
    def ping() -> None:
        with suppress(OSError):
            while not is_over.wait(SILENCE_S / 5):
                line.sendall(b"\n")

    is_over, pings = threading.Event(), threading.Thread(target=ping, name="sender", daemon=True)
    pings.start()
    try:
        yield
    finally:
        is_over.set()
        pings.join()


def fetch(roster: Roster, source: Machine, path: Path, own: Copies | None = None) -> int:
    """Returns how many bytes have come. Raises OSError or SQLite's errors.

    If its `own` store proves damaged, all is fetched."""
    if own:
        try:
            return _fetch(roster, source, path, own)
        except sqlite3.DatabaseError as error:
            logger.warning("This base's own store is no help, so it copies all: %s.", error)
    return _fetch(roster, source, path, None)


def _fetch(roster: Roster, source: Machine, path: Path, own: Copies | None) -> int:
    digests, changes = b"", Path(f"{path}.changes")
    for each in path, changes:
        paths.remove(each)
    if own:
        with closing(own.connect()) as store, closing(connect(path)) as copy:
            store.backup(copy)
            digests = Digests.of(copy).packed()
    try:
        size_bytes = _receive(roster, source, digests, changes if own else path)
        if own:
            apply_changes(changes, path)
    finally:
        paths.remove(changes)
    with closing(connect(path)) as db:
        require_whole_pages(db)
    disk.sync(path)
    return size_bytes


def _receive(roster: Roster, source: Machine, digests: bytes, path: Path) -> int:
    with (
        socket.create_connection((source.host, source.copy_port), SILENCE_S) as plain,
        roster.tls().wrap_socket(plain, server_hostname=source.host) as line,
        line.makefile("rb") as stream,
        path.open("wb") as file,
    ):
        line.sendall(len(digests).to_bytes(SIZE_BYTES) + digests)
        while (size := stream.readline()) == b"\n":
            pass
        shutil.copyfileobj(stream, file)
        if size != b"%d\n" % file.tell():
            raise OSError("it was cut short")
        return file.tell()
