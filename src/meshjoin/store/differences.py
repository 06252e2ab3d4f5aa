"""Brings an old copy of a store up to date with only the rows that it lacks.

A table is cut into *buckets* of consecutive row ids, and a copy is described by a digest of each. The
*changes* are a store of their own: the same tables, with only the buckets that differ, and a list of those.
So it does not matter how the copies' pages lie, or whether one history goes on from the other.
"""

import marshal
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from hashlib import blake2b
from itertools import groupby
from pathlib import Path
from typing import NamedTuple, Self

import msgpack

from meshjoin.store.entries import version_of
from meshjoin.store.file import PLAIN_MARSHAL, commits_in, connect

BUCKET_BITS = 9
ALWAYS = "state", "lookups", "clock", "checksums"  # small, and enough to say whose store it is, and how new
_OWN_TABLES = "type = 'table' AND name != 'commits' AND name NOT GLOB 'sqlite_*'"

Bucket = tuple[str, int]


class Digests(NamedTuple):
    version: int  # of the store
    buckets: dict[Bucket, bytes]

    @classmethod
    def of(cls, db: sqlite3.Connection) -> Self:
        """Reads all of it."""
        return cls(version_of(db), dict(_digests(db)))

    @classmethod
    def unpacked(cls, data: bytes) -> Self:
        version, buckets = msgpack.unpackb(data)
        return cls(version, {(table, number): digest for table, number, digest in buckets})

    def packed(self) -> bytes:
        return msgpack.packb([self.version, [(*bucket, digest) for bucket, digest in self.buckets.items()]])


def write_changes(db: sqlite3.Connection, own: Digests, theirs: Digests, path: Path) -> None:
    """Both copies must be of one version, and `db` in the transaction that gave its digests."""
    buckets = {*own.buckets, *theirs.buckets}
    stale = sorted(b for b in buckets if b[0] in ALWAYS or own.buckets.get(b) != theirs.buckets.get(b))
    with closing(connect(path)) as changes, changes:
        changes.execute("PRAGMA synchronous = OFF")
        changes.execute(f"PRAGMA user_version = {own.version}")
        changes.execute(f"PRAGMA application_id = {commits_in(db)}")
        for (sql,) in db.execute(f"SELECT sql FROM sqlite_master WHERE {_OWN_TABLES}").fetchall():
            changes.execute(sql)
        changes.execute("CREATE TABLE stale (name TEXT, bucket INT)")
        changes.executemany("INSERT INTO stale VALUES (?, ?)", stale)
        for table, number in stale:
            columns = _columns(db, table)
            rows = db.execute(f"SELECT rowid, * FROM {table} WHERE {_within(number)}")
            marks = ", ".join("?" * len(columns))
            changes.executemany(f"INSERT INTO {table} ({', '.join(columns)}) VALUES ({marks})", rows)


def apply_changes(changes: Path, path: Path) -> None:
    """To a copy that nobody has open, and that the caller then checks. Raises SQLite's errors."""
    with closing(connect(path, isolation_level=None)) as db:
        db.execute("PRAGMA synchronous = OFF")
        db.execute("ATTACH ? AS changes", [str(changes)])
        db.execute("BEGIN")
        stale = db.execute("SELECT name, bucket FROM changes.stale").fetchall()
        for table in _tables(db):
            for number in (int(number) for name, number in stale if name == table):
                db.execute(f"DELETE FROM main.{table} WHERE {_within(number)}")
            columns = ", ".join(_columns(db, table))
            db.execute(f"INSERT INTO main.{table} ({columns}) SELECT {columns} FROM changes.{table}")
        [(commits,)] = db.execute("PRAGMA changes.application_id")
        db.execute(f"PRAGMA main.application_id = {commits}")
        db.execute("COMMIT")


def _digests(db: sqlite3.Connection) -> Iterator[tuple[Bucket, bytes]]:
    for table in _tables(db):
        rows = db.execute(f"SELECT rowid, * FROM {table} ORDER BY rowid")
        for number, bucket in groupby(rows, lambda row: row[0] >> BUCKET_BITS):
            digest = blake2b(digest_size=16)
            for row in bucket:
                digest.update(marshal.dumps(row, PLAIN_MARSHAL))
            yield (table, number), digest.digest()


def _tables(db: sqlite3.Connection) -> list[str]:
    return [
        name for (name,) in db.execute(f"SELECT name FROM main.sqlite_master WHERE {_OWN_TABLES} ORDER BY 1")
    ]


def _columns(db: sqlite3.Connection, table: str) -> list[str]:
    return ["rowid", *(name for _, name, *_ in db.execute(f"PRAGMA main.table_info({table})"))]


def _within(number: int) -> str:
    return f"rowid BETWEEN {number << BUCKET_BITS} AND {(number + 1 << BUCKET_BITS) - 1}"
