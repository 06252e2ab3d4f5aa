"""Copies a whole store to a base that the log can no longer bring up to date.

A season's store is larger than etcd's quota, so it goes straight from base to base. The sender first makes a
copy of one moment, and sends an empty line now and then meanwhile. Then come a line with its size, and the
file. The receiver reads all of it against its checksums before it believes any.
"""

import logging
import shutil
import socket
import socketserver
import sqlite3
import threading
from contextlib import closing
from pathlib import Path

from meshjoin import disk
from meshjoin.standby.roster import Machine, Roster
from meshjoin.store import paths
from meshjoin.store.copies import Copies
from meshjoin.store.file import connect, require_whole_pages, size_of

SILENCE_S = 10.0
PAGES_AT_ONCE = 1_024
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
            except (OSError, sqlite3.Error) as error:
                logger.warning("The store could not be sent to another base: %s.", error)
            finally:
                paths.remove(self._copy)

    def _send(self, line: socket.socket) -> None:
        if not (copies := Copies.of(self._store_path)):
            raise OSError("it is not open")
        with closing(copies.connect()) as store, closing(connect(self._copy)) as copy:
            store.execute("BEGIN")
            if shutil.disk_usage(self._copy.parent).free < size_of(store) + SPARE_BYTES:
                raise OSError("there is no room for a copy of it")
            copy.execute("PRAGMA synchronous = OFF")
            store.backup(copy, pages=PAGES_AT_ONCE, progress=lambda *_: line.sendall(b"\n"))
        line.sendall(b"%d\n" % self._copy.stat().st_size)
        with self._copy.open("rb") as file:
            line.sendfile(file)


def fetch(roster: Roster, source: Machine, path: Path) -> None:
    """Raises OSError or SQLite's errors."""
    paths.remove(path)
    with (
        socket.create_connection((source.host, source.copy_port), SILENCE_S) as plain,
        roster.tls().wrap_socket(plain, server_hostname=source.host) as line,
        line.makefile("rb") as stream,
        path.open("wb") as file,
    ):
        while (size := stream.readline()) == b"\n":
            pass
        shutil.copyfileobj(stream, file)
        if size != b"%d\n" % file.tell():
            raise OSError("it was cut short")
    with closing(connect(path)) as db:
        require_whole_pages(db)
    disk.sync(path)
