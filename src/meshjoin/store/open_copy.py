"""The store's file or the log's, while the base has it open, and whether it can still be believed."""

import sqlite3
from contextlib import suppress
from pathlib import Path

from meshjoin.store.file import connect_to_write, is_damage, size_of
from meshjoin.store.watch import Watch


class OpenCopy:
    """A new one takes its place after a rebuild."""

    def __init__(self, path: Path, durable: bool, *links: Path) -> None:
        found = path.stat()
        self.inode = found.st_ino
        self.path, self.db = path, connect_to_write(path, durable)
        self.watch, self.size_bytes = Watch(path, *links), size_of(self.db)
        if not self.watch.began_with(self.inode):
            raise sqlite3.DatabaseError("it was deleted or replaced as it was opened")
        self._data_version = self.db.execute("PRAGMA data_version").fetchall()
        self.damage = None if self.watch.began_as(found) else "was written to as it was opened"
        self.is_in_doubt = False  # a commit that has failed may be on the disk all the same

    @property
    def trouble(self) -> str | None:
        if self.watch.is_disturbed():
            self.damage = "was deleted, replaced or written to"
        return self.damage

    def require_untouched(self) -> None:
        """By another program's commit, which `Watch` misses if it comes while we write."""
        if self.db.execute("PRAGMA data_version").fetchall() != self._data_version:
            raise sqlite3.DatabaseError("another program has written to it")

    def condemn(self, error: Exception) -> None:
        """Raises the error, unless it shows that this copy is lost."""
        if not (self.trouble or is_damage(error)):
            raise error
        self.damage = self.damage or f"was damaged ({error.__cause__ or error})"

    def checkpoint(self) -> None:
        if not self.trouble:
            self.watch.begin_writing(self.watch.file)
            with suppress(sqlite3.DatabaseError):  # nothing is lost, and the next commit finds the same
                self.db.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
                self.size_bytes = size_of(self.db)
            self.watch.end_writing(self.watch.file)
