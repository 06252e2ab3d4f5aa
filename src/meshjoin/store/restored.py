"""The mark of a deployment's store that has come from a backup, and so may lack what was confirmed later.

It is written beside the history, with no commit, so a log that has survived still follows on from that store.
Such a log takes its place, and the mark goes with it. Otherwise see `service.restored`.
"""

import json
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from meshjoin.store.entries import position_of
from meshjoin.store.file import connect, count_commit, damage_explained, keep_checksum
from meshjoin.store.tables import state_of

RESTORED = "restored"  # a key of the state
MAY_LACK_FLEET = "may lack changes of the fleet"  # another: true until a gateway has shown its journal


class Mark(NamedTuple):
    number: int  # of the backup's last commit
    keeps_users: bool


def mark_as_restored(path: Path, keeps_users: bool = False) -> None:
    """On a copy that nobody has open. Raises DamagedStore, or SQLite's error for a disk that fails."""
    with _beside_the_history(path) as db:
        mark = Mark(position_of(db).number, keeps_users)
        db.execute("INSERT OR REPLACE INTO state VALUES (?, ?)", [RESTORED, json.dumps(mark)])


def unmark(path: Path) -> None:
    """For a store that is to follow a shared log, which brings all that it lacks. Called and raises alike."""
    with _beside_the_history(path) as db:
        db.execute("DELETE FROM state WHERE key = ?", [RESTORED])


def mark_in(db: sqlite3.Connection) -> Mark | None:
    return Mark(*stored) if (stored := state_of(db, RESTORED)) else None


@contextmanager
def _beside_the_history(path: Path) -> Iterator[sqlite3.Connection]:
    with damage_explained(path), closing(connect(path, isolation_level=None)) as db, db:
        keep_checksum(db)
        db.execute("BEGIN IMMEDIATE")
        yield db
        count_commit(db)
