"""The store as it is at one moment, copied while its base goes on writing."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from meshjoin.store.errors import StoreError, UnreadableStore
from meshjoin.store.file import (
    connect,
    damage_explained,
    require_own_log,
    require_sound_pages,
    require_whole_pages,
)
from meshjoin.store.migrations import FIRST_WITH_CHECKSUMS, OLDEST_VERSION
from meshjoin.store.tables import MESH, has_schema, mark_of, state_of


class Contents(NamedTuple):
    reports: int
    written_ms: int


class Snapshot:
    """Of any version that can be migrated, so a backup can be taken before an upgrade."""

    def __init__(self, path: Path, key: bytes) -> None:
        """Raises UnreadableStore, as for one that is missing, empty or another mesh's."""
        self._path = path
        if not path.exists():
            raise UnreadableStore(f"{path} is missing, so there is nothing to back up")
        require_own_log(path)
        self._db = db = connect(f"{path.resolve().as_uri()}?mode=ro", uri=True, isolation_level=None)
        db.execute("BEGIN")
        if not has_schema(db, path, OLDEST_VERSION):
            raise UnreadableStore(f"{path} is empty, so there is nothing to back up")
        with damage_explained(path):
            if state_of(db, MESH) not in (mark_of(key), None):
                raise UnreadableStore(f"{path} is not the store of the mesh whose key lies beside it")

    def copy_to(self, path: Path) -> Contents:
        """And reads all of the copy. Raises UnreadableStore if that finds damage, or StoreError."""
        try:
            with damage_explained(self._path), closing(connect(path)) as copy:
                copy.execute("PRAGMA synchronous = OFF")
                self._db.backup(copy)
                self.close()  # while it is open, the base's write-ahead log cannot start afresh
                [(version,)] = copy.execute("PRAGMA user_version")
                (require_whole_pages if version >= FIRST_WITH_CHECKSUMS else require_sound_pages)(copy)
                counts = "SELECT (SELECT count(*) FROM reports), coalesce(max(written_ms), 0) FROM clock"
                return Contents(*copy.execute(counts).fetchone())
        except sqlite3.OperationalError as error:
            raise StoreError(f"{self._path} cannot be copied: {error}") from error

    def close(self) -> None:
        self._db.close()
