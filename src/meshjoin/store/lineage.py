"""Whether one copy is an earlier state of the other, or the two have diverged.

Neither time nor number can tell: a copy of a folder that has been run is later, and is not the truth. So each
writer draws a name for its life, and adds it to a list in the store with its first commit. Copies that go
their own ways from one state do so in lives of different names.

Of two that have diverged, the truth is the one that this folder's latest writer wrote. That writer has left
its name in a third file, the witness. If the witness does not settle it, nothing may.
"""

import json
import secrets
import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from meshjoin import disk
from meshjoin.store.entries import Entry, Position, Statement, position_of, unpack
from meshjoin.store.tables import state_of

LIVES = "lives"  # a key of the state
MOST_LIVES = 256  # a copy from before them all counts as diverged
_PUT_LIVES = f"INSERT OR REPLACE INTO state VALUES ('{LIVES}', ?)"


class Lineage(NamedTuple):
    began_after: dict[str, Position]  # by the name of a life, oldest first
    latest: list[Position]  # at least the copy's own, which is last

    @classmethod
    def of(cls, db: sqlite3.Connection, tail: Sequence[Entry] = ()) -> Self:
        """Of the tables in that file, and the entries that follow them."""
        lives = state_of(db, LIVES) or []
        for sql, parameters in (statement for entry in tail for statement in unpack(entry.data)):
            lives = json.loads(str(parameters[0])) if sql == _PUT_LIVES else lives
        latest = [position_of(db), *(entry.position for entry in tail)]
        return cls({name: Position(*after) for name, after in lives}, latest)

    @property
    def life(self) -> str:
        return next(reversed(self.began_after), "")

    def leads_to(self, other: Self) -> bool:
        """Whether the other is known to hold every commit of this one."""
        own, starts = self.latest[-1], list(other.began_after.values())
        if own in starts or own in other.latest:
            return True
        if not own.number:  # from before there was a log, which leaves only its time to go by
            return other.latest[-1].number > 0 and own.at_ms <= (starts or other.latest)[0].at_ms
        ends = dict(zip(other.began_after, [*starts[1:], other.latest[0]], strict=False))
        return self.life in ends and own.number < ends[self.life].number

    def is_witnessed(self, store_path: Path) -> bool:
        with suppress(OSError):
            return _witness_of(store_path).read_bytes() == _testimony(store_path, self.life)
        return False


def begin_life(store_path: Path, db: sqlite3.Connection, after: Position, durable: bool) -> Statement:
    """Returns what must go into a writer's first commit. The witness comes first, so that it never speaks
    for a life which has been succeeded. Raises OSError."""
    name = secrets.token_hex(8)
    lives = [*(state_of(db, LIVES) or []), (name, after)]
    disk.put(_witness_of(store_path), _testimony(store_path, name), durably=durable)
    return _PUT_LIVES, [json.dumps(lives[-MOST_LIVES:])]


def _witness_of(store_path: Path) -> Path:
    return store_path.with_name("writer.id")


def _testimony(store_path: Path, life: str) -> bytes:
    """It names the folder, or it could come along with another folder's store."""
    return f"{life} {store_path.parent.stat().st_ino}\n".encode()
