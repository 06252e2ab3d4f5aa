"""What the commit log holds: for each transaction, the statements that made it, chained by hash.

An entry's digest covers the digest before it. So two copies at one position have had the same history, and
an entry that has been altered, dropped or moved does not fit. The store notes its position in each commit.
"""

import json
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from hashlib import blake2b
from typing import Any, NamedTuple, Protocol

from meshjoin.store.file import count_commit, require_whole
from meshjoin.store.migrations import FIRST_WITH_CHECKSUMS
from meshjoin.store.tables import state_of

POSITION = "position"  # a key of the state

Statement = tuple[str, Sequence[object]]


class Position(NamedTuple):
    """Later ones are greater. The time comes first, since a rollback of every copy sets the number back."""

    at_ms: int
    number: int
    digest: str


class Entry(NamedTuple):
    position: Position
    data: bytes

    @classmethod
    def after(cls, last: Position, now_ms: int, data: bytes) -> "Entry":
        at_ms, number = max(last.at_ms, int(now_ms)), last.number + 1
        digest = blake2b(f"{last.digest} {at_ms} {number}\n".encode() + data, digest_size=16).hexdigest()
        return cls(Position(at_ms, number, digest), data)

    def follows(self, last: Position) -> bool:
        is_well_formed = isinstance(self.position.at_ms, int) and isinstance(self.data, bytes)
        return is_well_formed and self == Entry.after(last, self.position.at_ms, self.data)


class SharedEntry(NamedTuple):
    """With what another base needs to be sure that its replay has done the same."""

    entry: Entry
    version: int  # of the store
    total: int  # of the store's checksums, after the entry's statements


class SharedLog(Protocol):
    """One that several bases follow. What it has taken cannot be retracted."""

    def append(self, shared: SharedEntry) -> None:
        """Returns once it is durable. After UncertainCommit, it takes no more."""

    def abandon(self, reason: str) -> None:
        """The store lacks what the log has taken, so the base must not go on."""


def total_of(db: sqlite3.Connection) -> int:
    return db.execute("SELECT sum(total) FROM checksums").fetchone()[0]


def pack(statements: Sequence[Statement]) -> bytes:
    """A line of JSON, and then the blobs. In the JSON, a blob is `{"blob": its length}`."""
    blobs: list[bytes] = []

    def set_aside(blob: Any) -> dict[str, int]:
        blobs.append(bytes(memoryview(blob)))
        return {"blob": len(blobs[-1])}

    line = json.dumps(statements, separators=(",", ":"), default=set_aside)
    return b"".join([line.encode(), b"\n", *blobs])


def unpack(data: bytes) -> Iterator[Statement]:
    end = data.index(b"\n") + 1

    def take(blob: dict[str, int]) -> bytes:
        nonlocal end
        end += blob["blob"]
        return data[end - blob["blob"] : end]

    yield from json.loads(data[:end], object_hook=take)


def replay(db: sqlite3.Connection, entries: Sequence[Entry]) -> None:
    """Inside a transaction, on a connection that keeps the checksums."""
    for entry in entries:
        for statement in unpack(entry.data):
            db.execute(*statement)
    if entries:
        put_position(db, entries[-1].position)


def put_position(db: sqlite3.Connection, position: Position) -> None:
    """Notes how far the store has come, and counts the commit. Call it only once in a transaction."""
    noted = json.dumps([position, version_of(db), _outline(db)])
    db.execute("INSERT OR REPLACE INTO state VALUES (?, ?)", [POSITION, noted])
    count_commit(db)


def position_of(db: sqlite3.Connection) -> Position:
    """Of the tables in that file. Raises what `file.is_damage` knows."""
    if version_of(db) >= FIRST_WITH_CHECKSUMS:
        require_whole(db, "state", "clock")
    if not (noted := state_of(db, POSITION)):  # it has never had a log
        [(written_ms,)] = db.execute("SELECT coalesce(max(written_ms), 0) FROM clock")
        return Position(written_ms, 0, "")
    position, version, outline = noted
    if version > version_of(db) or (version == version_of(db) and outline != _outline(db)):
        raise sqlite3.DatabaseError("its schema, or a last row, is not the one that was written")
    return Position(*position)


def version_of(db: sqlite3.Connection) -> int:
    return db.execute("PRAGMA user_version").fetchone()[0]


def _outline(db: sqlite3.Connection) -> list[int]:
    """What no checksum of a row covers, and a start relies on before it has read the whole store: the names
    and types of the columns, and the numbers from which reports and chunks go on."""
    ours = "type = 'table' AND name != 'commits' AND name NOT GLOB 'sqlite_*'"
    made = db.execute(f"SELECT CAST(sql AS BLOB) FROM sqlite_master WHERE {ours} ORDER BY name").fetchall()
    [last] = db.execute("SELECT (SELECT max(report) FROM reports), (SELECT max(chunk) FROM readings)")
    return [zlib.crc32(b"".join(sql or b"" for (sql,) in made)), *last]
