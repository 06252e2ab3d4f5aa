"""Makes either copy out of the other.

It is made as a draft, read whole against its checksums, synced, and only then given its name. The other copy
is only read. So damage is never passed on, and a kill at any moment leaves a good copy to begin again from.
"""

import errno
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Self

from meshjoin import disk
from meshjoin.store import paths
from meshjoin.store.entries import Position, position_of, replay
from meshjoin.store.file import connect, keep_checksum, require_own_log, require_whole_pages
from meshjoin.store.log import TAIL, CommitLog

Step = Callable[[sqlite3.Connection], object]


class Draft:
    """Whole, and on the disk. Making one raises SQLite's errors and OSError, and then leaves nothing."""

    def __init__(self, path: Path, size_bytes: int, durable: bool) -> None:
        self._path, self._draft, self._durable = path, Path(f"{path}{disk.DRAFT_SUFFIX}"), durable
        paths.remove(self._draft)
        if shutil.disk_usage(path.parent).free < size_bytes:  # or each try would fill the disk
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(self._draft))

    def of_store(self, log: CommitLog) -> Self:
        def finish(db: sqlite3.Connection) -> None:
            db.execute("DROP TABLE IF EXISTS commits")
            if (entries := log.read(position_of(db))) is None:
                raise sqlite3.DatabaseError("the snapshot is not the one that the entries follow")
            keep_checksum(db)
            replay(db, entries)

        return self._make(log.copy_snapshot, finish, log.head)

    def of_log(self, store: sqlite3.Connection, position: Position) -> Self:
        """The store must be at that position, and in no transaction that writes."""
        return self._make(store.backup, lambda db: db.execute(TAIL), position)

    def set_aside_any_but(self, inode: int) -> bool:
        """Returns whether another file lay in its place. That may be the only one with some commits."""
        try:
            if self._path.stat().st_ino == inode:
                return False
            paths.set_aside(self._path)
            require_own_log(Path(f"{self._path}{paths.REPLACED}"))
        except FileNotFoundError:
            return False
        except sqlite3.DatabaseError:  # it was moved in beside our own -wal
            Path(f"{self._path}{paths.REPLACED}-wal").unlink(missing_ok=True)
        return True

    def put_in_place(self) -> None:
        paths.remove(self._path)
        self._sync(self._path.parent)  # or a power cut could leave the new file beside the old one's -wal
        self._draft.replace(self._path)
        self._sync(self._path.parent)

    def _make(self, copy: Step, finish: Step, position: Position) -> Self:
        try:
            with self._opened() as db:
                copy(db)
            with self._opened() as db:
                db.execute("BEGIN")
                finish(db)
                db.execute("COMMIT")
                require_whole_pages(db)
                if position_of(db) != position:
                    raise sqlite3.DatabaseError("it lacks the latest commits")
                db.execute("PRAGMA journal_mode = WAL")
            self._sync(self._draft)
        except BaseException:
            paths.remove(self._draft)
            raise
        return self

    @contextmanager
    def _opened(self) -> Iterator[sqlite3.Connection]:
        with closing(connect(self._draft, isolation_level=None)) as db:
            db.execute("PRAGMA synchronous = OFF")
            db.execute("PRAGMA journal_mode = OFF")
            yield db

    def _sync(self, path: Path) -> None:
        if self._durable:
            disk.sync(path)
