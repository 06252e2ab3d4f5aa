"""The commit log: a snapshot of the store, and every entry since. By itself it can rebuild the store.

`CommitLog` is all that a commit or a rebuild asks of it. `SqliteLog` keeps it in one file, in which the
snapshot is the store's own tables. It trims itself by replaying its oldest entries into those, so it is never
much larger than the store, and trimming costs no more as the store grows.
"""

import sqlite3
from pathlib import Path
from typing import Protocol

from meshjoin.store.entries import Entry, Position, position_of, replay
from meshjoin.store.file import count_commit, is_damage, keep_checksum, write_over_failed_commit

TAIL = "CREATE TABLE commits (number INTEGER PRIMARY KEY, at_ms INT, digest TEXT, data BLOB)"
MOST_ENTRIES, MOST_BYTES = 128, 4 << 20  # of the tail, which every start reads. The older half then goes


class CommitLog(Protocol):
    @property
    def head(self) -> Position:
        """That of the last entry, or else of the snapshot."""

    def append(self, entry: Entry) -> None:
        """Returns once it is durable. It must follow the head."""

    def read(self, after: Position) -> list[Entry] | None:
        """None if that position is in another history, or has been trimmed away."""

    def retract(self, after: Position) -> bool:
        """Takes back what follows, and any append that has failed. Returns whether that is durable."""

    def copy_snapshot(self, into: sqlite3.Connection) -> None:
        """Over all that the file holds. It may bring a table `commits` along."""


class SqliteLog:
    def __init__(self, db: sqlite3.Connection, path: Path) -> None:
        """On an open connection. Like the other methods, it raises SQLite's errors."""
        self._db, self._path = db, path
        self._snapshot = position_of(db)
        self._tail: list[Entry] = []
        for number, at_ms, digest, data in db.execute("SELECT * FROM commits ORDER BY number").fetchall():
            if not (entry := Entry(Position(at_ms, number, digest), data)).follows(self.head):
                raise sqlite3.DatabaseError(f"entry {number} is not the one that was written")
            self._tail.append(entry)

    @property
    def head(self) -> Position:
        return self._tail[-1].position if self._tail else self._snapshot

    def append(self, entry: Entry) -> None:
        assert entry.position.number == self.head.number + 1
        self._trim()
        at_ms, number, digest = entry.position
        with self._db as db:
            db.execute("BEGIN IMMEDIATE")
            db.execute("INSERT INTO commits VALUES (?, ?, ?, ?)", [number, at_ms, digest, entry.data])
            count_commit(db)
        self._tail.append(entry)

    def read(self, after: Position) -> list[Entry] | None:
        positions = [self._snapshot, *(entry.position for entry in self._tail)]
        return self._tail[positions.index(after) :] if after in positions else None

    def retract(self, after: Position) -> bool:
        self._tail = [entry for entry in self._tail if entry.position.number <= after.number]
        delete = f"DELETE FROM commits WHERE number > {after.number:d}"
        return write_over_failed_commit(self._db, self._path, delete)

    def copy_snapshot(self, into: sqlite3.Connection) -> None:
        self._db.backup(into)

    def _trim(self) -> None:
        """Folds the older half of a long log into its snapshot, if there is room. Call it before an append,
        so that the last entry can always be retracted."""
        if len(self._tail) < MOST_ENTRIES and sum(len(entry.data) for entry in self._tail) < MOST_BYTES:
            return
        oldest = self._tail[: (len(self._tail) + 1) // 2]
        try:
            keep_checksum(self._db)
            with self._db as db:
                db.execute("BEGIN IMMEDIATE")
                replay(db, oldest)
                db.execute("DELETE FROM commits WHERE number <= ?", [oldest[-1].position.number])
        except sqlite3.OperationalError as error:
            if is_damage(error):
                raise
            return
        self._snapshot, self._tail = oldest[-1].position, self._tail[len(oldest) :]
