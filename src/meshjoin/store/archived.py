"""The archive as the store holds it: for each file, the parts that were added to it, in order.

So it reaches the commit log, the standbys and the backups as all else does. Retention leaves it alone.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterator, Sequence
from hashlib import blake2b
from typing import NamedTuple

from meshjoin.store.differences import BUCKET_BITS
from meshjoin.store.store import Store

SPACING = 1 << BUCKET_BITS  # of the numbers, so that a copy of what has changed has no older part

Listing = dict[str, list[tuple[int, bytes]]]
"""By file: the number and digest of each part."""


class Part(NamedTuple):
    name: str  # of its file, within the archive's folder
    coverage: bytes
    rows: bytes

    @property
    def digest(self) -> bytes:
        return blake2b(b"".join([self.name.encode(), self.coverage, self.rows]), digest_size=16).digest()


def add_part(store: Store, part: Part) -> None:
    """Raises StoreError."""
    number = store.read(last_number) + SPACING
    store.write("INSERT INTO archived VALUES (?, ?, ?, ?, ?)", [number, part.digest, *part])


def remove_file(store: Store, name: str) -> None:
    """Raises StoreError."""
    store.write("DELETE FROM archived WHERE name = ?", [name])


def last_number(db: sqlite3.Connection) -> int:
    return db.execute("SELECT coalesce(max(number), 0) FROM archived").fetchone()[0]


def listing(db: sqlite3.Connection) -> Listing:
    """A store of an earlier release has none."""
    found: Listing = defaultdict(list)
    if db.execute("PRAGMA table_info(archived)").fetchall():
        sql = "SELECT name, number, digest FROM archived ORDER BY name, number"
        for name, number, digest in db.execute(sql):
            found[name].append((number, digest))
    return dict(found)


def parts(db: sqlite3.Connection, name: str, listed: Sequence[tuple[int, bytes]]) -> Iterator[Part]:
    """Call it inside `damage_explained`."""
    for number, digest in listed:
        sql = "SELECT CAST(coverage AS BLOB), CAST(rows AS BLOB) FROM archived WHERE number = ?"
        coverage, rows = db.execute(sql, [number]).fetchone() or (None, None)
        if (part := Part(name, coverage or b"", rows or b"")).digest != digest:
            raise sqlite3.DatabaseError("a row is not the one that was written")
        yield part
