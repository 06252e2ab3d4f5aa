"""The store as it is at one moment, copied while its base goes on writing. Nothing is changed or upgraded.

The store may be lost, damaged or an old copy, even under a base that runs, since that may have hung.
The log then stands in for it, as it would at the next start.
"""

import os
import shutil
import sqlite3
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from meshjoin.store import paths
from meshjoin.store.archived import Listing, listing
from meshjoin.store.differences import Digests, write_changes
from meshjoin.store.entries import Position, position_of
from meshjoin.store.errors import UnreadableStore
from meshjoin.store.file import connect, require_sound_pages, require_whole_pages, size_of
from meshjoin.store.migrations import FIRST_WITH_CHECKSUMS, OLDEST_VERSION
from meshjoin.store.rebuilding import Draft
from meshjoin.store.recovery import Copy, disk_errors_explained, examine, is_store_the_truth, require_one_mesh
from meshjoin.store.tables import has_schema


class Copied(NamedTuple):
    position: Position
    reports: int
    digests: Digests | None = None
    """If the copy has only the changes: those of the whole."""
    archived: Listing | None = None
    """Likewise."""


class Snapshot:
    def __init__(self, path: Path, key: bytes, scratch: Path | None = None) -> None:
        """It may write in `scratch`. Raises UnreadableStore, as for another mesh's, or StoreError."""
        self._open, self._scratch = ExitStack(), scratch
        with disk_errors_explained("read"):
            paths.require_logs_disk(path)
            self._log = log = Copy(paths.log_of(path))
            if not paths.other_owner(path, log.path):  # first, so that a sound store is seldom behind it
                self._log = self._examine(log.path, is_log=True)
            self._store = self._examine(path, is_log=False)
        require_one_mesh(self._store, self._log, key)

    def copy_to(self, path: Path, since: Digests | None = None) -> Copied:
        """Copies the store to that path, and reads all of the copy. Raises as the constructor does.

        Given an earlier copy, it writes only the changes, unless the versions differ or the log stands in."""
        with disk_errors_explained("copied"):
            store, log = self._store, self._log
            is_as_good = since and (store.position, store.is_restored) == (log.position, log.is_restored)
            for source in (store, log) if is_store_the_truth(store, log) or is_as_good else (log, store):
                try:
                    if source.position and source is store and since and since.version == store.version:
                        return _copy_changes(store, path, since)
                    if source.position:
                        return _copy(source, path)
                except sqlite3.DatabaseError as error:
                    source.condemn(error)
        raise UnreadableStore(f"{self._store.path} is {self._store.trouble}, so no backup has been made")

    def close(self) -> None:
        self._open.close()

    def _examine(self, path: Path, is_log: bool) -> Copy:
        """SQLite needs a -shm even to read. Where it can make none, no base runs, and a copy will do."""
        readable = path
        if path.exists() and not (
            Path(f"{path}-shm").exists() or os.access(path.parent, os.W_OK, effective_ids=True)
        ):
            readable = Path(self._open.enter_context(TemporaryDirectory(dir=self._scratch))) / path.name
            for ending in paths.ENDINGS:
                with suppress(FileNotFoundError):
                    shutil.copyfile(f"{path}{ending}", f"{readable}{ending}")
        return replace(examine(self._open, readable, 0, is_log, at_one_moment=True), path=path)


def _copy_changes(source: Copy, path: Path, since: Digests) -> Copied:
    db = source.db
    assert db
    has_schema(db, source.path, OLDEST_VERSION)
    (require_whole_pages if source.version >= FIRST_WITH_CHECKSUMS else require_sound_pages)(db)
    write_changes(db, digests := Digests.of(db), since, path)
    [(reports,)] = db.execute("SELECT count(*) FROM reports")
    return Copied(position_of(db), reports, digests, listing(db))


def _copy(source: Copy, path: Path) -> Copied:
    assert source.db
    has_schema(source.db, source.path, OLDEST_VERSION)
    paths.remove(path)
    if source.log:
        Draft(path, size_of(source.db), durable=False).of_store(source.log).put_in_place()
    with closing(connect(path)) as copy:
        if not source.log:
            copy.execute("PRAGMA synchronous = OFF")
            source.db.backup(copy)
            source.db.rollback()  # while it reads, the base's -wal cannot start afresh
            (require_whole_pages if source.version >= FIRST_WITH_CHECKSUMS else require_sound_pages)(copy)
        return Copied(position_of(copy), copy.execute("SELECT count(*) FROM reports").fetchone()[0])
