"""Whether one copy is an earlier state of the other, or the two have diverged.

Neither time nor number can tell: a copy of a folder that has been run is later, and is not the truth. So each
writer draws a name for its life, and adds it to a table of the store with its first commit. Copies that go
their own ways from one state do so in lives of different names. No life is ever removed, so a copy can be
placed however old it is.

Of two that have diverged, the truth is the one that this folder's latest writer wrote. That writer has left
its name in a third file, the witness. That file can go back with its disk, so it does not count against a
copy that this folder has written since. If the witness does not settle it, nothing may.
"""

import json
import secrets
import sqlite3
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

from meshjoin import disk
from meshjoin.store.entries import Entry, Position, Statement, position_of, unpack, version_of
from meshjoin.store.file import require_whole
from meshjoin.store.tables import state_of

_ADD_LIFE = "INSERT INTO lives VALUES (?, ?, ?, ?, ?, ?)"
# Copies are compared before either is upgraded. Until this version, the state listed the last 256 lives.
_FIRST_WITH_TABLE, _LISTED = 12, "lives"
_PUT_LISTED = f"INSERT OR REPLACE INTO state VALUES ('{_LISTED}', ?)"


class Life(NamedTuple):
    after_number: int
    after_ms: int
    after_digest: str
    name: str
    folder: str = ""  # its inode
    began_unix_ns: int = 0

    @property
    def after(self) -> Position:
        """Of the last commit before it."""
        return Position(self.after_ms, self.after_number, self.after_digest)


class Lineage(NamedTuple):
    lives: list[Life]  # oldest first
    latest: list[Position]  # at least the copy's own, which is last

    @classmethod
    def of(cls, db: sqlite3.Connection, tail: Sequence[Entry] = ()) -> Self:
        """Of the tables in that file, and the entries that follow them. Raises what `is_damage` knows."""
        if version_of(db) >= _FIRST_WITH_TABLE:
            require_whole(db, "lives")
            lives = list(map(Life._make, db.execute("SELECT * FROM lives ORDER BY after_number")))
        else:
            lives = _of_list(state_of(db, _LISTED) or [])
        for sql, parameters in (statement for entry in tail for statement in unpack(entry.data)):
            if sql == _ADD_LIFE:
                lives.append(Life._make(parameters))
            elif sql == _PUT_LISTED:
                lives = _of_list(json.loads(str(parameters[0])))
        return cls(lives, [position_of(db), *(entry.position for entry in tail)])

    @property
    def life(self) -> str:
        return self.lives[-1].name if self.lives else ""

    def leads_to(self, other: Self) -> bool:
        """Whether the other is known to hold every commit of this one."""
        own, starts = self.latest[-1], [life.after for life in other.lives]
        if own in starts or own in other.latest:
            return True
        first = (starts or other.latest)[0]
        if not own.number or (starts and own.number < first.number):
            # An earlier release kept no record of those commits, which leaves only their time to go by.
            return other.latest[-1].number > 0 and own.at_ms <= first.at_ms
        ends = dict(zip((life.name for life in other.lives), [*starts[1:], other.latest[0]], strict=False))
        return self.life in ends and own.number < ends[self.life].number

    def is_witnessed(self, store_path: Path, against: Self) -> bool:
        with suppress(OSError):
            folder, began_ns = _folder_of(store_path), self.lives[-1].began_unix_ns if self.lives else 0
            shared = {life.name for life in self.lives}
            rivals = (life for life in against.lives if life.folder == folder and life.name not in shared)
            is_named = _witness_of(store_path).read_bytes() == _testimony(store_path, self.life)
            return is_named and all(life.began_unix_ns < began_ns for life in rivals)
        return False


def begin_life(store_path: Path, after: Position, durable: bool) -> Statement:
    """Returns what must go into a writer's first commit. The witness comes first, so that it never speaks
    for a life which has been succeeded. Raises OSError."""
    name = secrets.token_hex(8)
    disk.put(_witness_of(store_path), _testimony(store_path, name), durably=durable)
    return _ADD_LIFE, Life(
        after.number, after.at_ms, after.digest, name, _folder_of(store_path), time.time_ns()
    )


def life_of_commit(db: sqlite3.Connection, number: int) -> str:
    """Its name, if the store has that many."""
    require_whole(db, "lives")
    sql = "SELECT name FROM lives WHERE after_number < ? ORDER BY after_number DESC LIMIT 1"
    return (db.execute(sql, [number]).fetchone() or [""])[0]


def _of_list(listed: Sequence[Any]) -> list[Life]:
    return [Life(number, at_ms, digest, name) for name, (at_ms, number, digest) in listed]


def _witness_of(store_path: Path) -> Path:
    return store_path.with_name("writer.id")


def _folder_of(store_path: Path) -> str:
    return str(store_path.parent.stat().st_ino)


def _testimony(store_path: Path, life: str) -> bytes:
    """It names the folder, or it could come along with another folder's store."""
    return f"{life} {_folder_of(store_path)}\n".encode()
