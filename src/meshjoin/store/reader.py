"""Connections that only read the store, from any thread or process.

In the base's own process, or one that has `Borrowed` its store, a reader that meets a lost store has it
rebuilt, and reads again. Elsewhere it raises UnreadableStore, or is shown an old copy or none, until the base
has rebuilt it.
"""

import sqlite3
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TypeVar

from meshjoin.store.borrowed import Borrowed
from meshjoin.store.copies import Copies
from meshjoin.store.file import connect_to_read, damage_explained
from meshjoin.store.tables import has_schema

T = TypeVar("T")


class Reader:
    def __init__(self, path: Path, forget: Callable[[], None], borrowed: Borrowed | None = None) -> None:
        """`forget` is to drop whatever has been kept of a store that was then found lost."""
        self._path, self._forget, self._borrowed = path.absolute(), forget, borrowed
        self._local = threading.local()
        self._generation: object = None

    def repairing(self, read: Callable[[], T]) -> T:
        """`read` may be called several times."""
        if getattr(self._local, "is_reading", False) or not (copies := self._copies()):
            return read()

        def read_afresh() -> T:
            if (generation := copies.generation) is not self._generation:
                self._forget()
                self._generation = generation
            return read()

        self._local.is_reading = True
        try:
            return copies.read(read_afresh)
        finally:
            self._local.is_reading = False

    @contextmanager
    def snapshot(self) -> Iterator[sqlite3.Connection | None]:
        """The store at one moment. Nothing is left open on it, as it may be about to be replaced."""
        if not self._path.exists():
            yield None
            return
        with damage_explained(self._path), closing(self._connect()) as db:
            db.execute("BEGIN")
            yield db if has_schema(db, self._path) else None

    @contextmanager
    def visit(self) -> Iterator[bool]:
        """Whether there is a store. Inside, this thread reads it at one moment, and leaves nothing open:
        a connection that outlives the base keeps in force the index of a -wal that may be gone."""
        with self.snapshot() as db:
            self._local.visited = db
            try:
                yield db is not None
            finally:
                self._local.visited = None

    def connection(self) -> sqlite3.Connection | None:
        """This thread's, once the base has made its store. Raises UnreadableStore.

        Another file may take the store's place. No number is used twice, so what has been read stays true."""
        if visited := getattr(self._local, "visited", None):
            return visited
        try:
            inode = self._path.stat().st_ino
        except FileNotFoundError:
            return None
        if getattr(self._local, "inode", None) != inode:
            db = self._connect()
            if not has_schema(db, self._path):
                return None
            self._local.db, self._local.inode = db, inode
        return self._local.db

    def _connect(self) -> sqlite3.Connection:
        return copies.connect() if (copies := self._copies()) else connect_to_read(self._path)

    def _copies(self) -> Borrowed | Copies | None:
        return self._borrowed or Copies.of(self._path)
