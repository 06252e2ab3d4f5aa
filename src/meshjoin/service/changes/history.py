"""Stamps each change to what operators have set, in the very commit that makes it.

So no backup or snapshot can hold a change without its stamp. It looks at the rows, and not at who wrote them,
so no way of changing them can be forgotten.
"""

import json
import sqlite3
import time
from collections.abc import Iterator
from contextlib import contextmanager
from hashlib import blake2s
from pathlib import Path
from typing import NamedTuple

from meshjoin.service.changes.contents import (
    RECORDS,
    VERSION,
    Contents,
    ContentsReader,
    Parts,
    checksums_of_tables,
)
from meshjoin.service.changes.holdings import JOURNALLED_KEYS
from meshjoin.service.changes.records import Records
from meshjoin.service.changes.stamps import EARLIER_RELEASES, Dot, Stamps
from meshjoin.store.copies import Copies
from meshjoin.store.store import Store

STAMPS = "stamps of changes"  # a key of the state
_WATCHED = (*JOURNALLED_KEYS, STAMPS)


class Stamped(NamedTuple):
    stamps: Stamps
    contents: Contents

    @property
    def digest(self) -> str:
        things = sorted(thing for thing, parts in self.contents.items() if parts)
        named = json.dumps([self.stamps.seen, self.stamps.things, things], sort_keys=True)
        return blake2s(named.encode(), digest_size=16).hexdigest()


class History:
    def __init__(self, store: Store, path: Path) -> None:
        self._is_asked, self.changes = False, 0
        self._store, self._reader, self._life = store, ContentsReader(), time.time_ns() // 1_000
        self._stamped, self._digests = Stamped(Stamps(), {}), dict[str, str]()
        self._rows: object = None  # as they were when that was last worked out
        self._position: object = None
        self._records = Records()
        store.read(self._records.read)
        copies = Copies.of(path)
        assert copies
        copies.before_commit = self._stamp

    @contextmanager
    def asked(self, is_asked: bool) -> Iterator[None]:
        """Says whether an operator is behind the commits that are made inside it."""
        before, self._is_asked = self._is_asked, is_asked
        try:
            yield
        finally:
            self._is_asked = before

    def now(self) -> Stamped:
        """The same object until something changes. Raises StoreError."""
        if self._position != self._store.position:
            self._stamp()
            self._position = self._store.position
        return self._stamped

    def look_at_records(self) -> bool:
        """Returns whether they had news. No operator is behind that. Raises StoreError."""
        self.now()
        if has_news := self._store.read(self._records.read):
            self._rows = self._position = None
            with self.asked(False):
                self.now()
        return has_news

    def restate(self, thing: str) -> None:
        """An operator's word on it overrules lost ones, even if it has changed no row. Raises StoreError."""
        if not self.has_changed(stamps := self.now().stamps, thing) or thing in RECORDS:
            put_stamps(self._store, stamps.restating(thing, stamps.next_dot(self._life)))

    def has_changed(self, stamps: Stamps, thing: str) -> bool:
        """Whether an operator has, since this start."""
        return bool((stamp := stamps.things.get(thing)) and stamp.asked and stamp.asked.life == self._life)

    def read_again(self) -> None:
        """Once a replay has put records into the middle of the store's. Raises StoreError."""
        self._records, self._rows, self._position = Records(), None, None
        self._store.read(self._records.read)
        self.now()

    def _stamp(self) -> None:
        store = self._store
        if store.read(_watched_rows) == self._rows:
            return
        self._position, (last, before) = None, self._stamped
        store.read(self._records.read_audit)
        contents, stamps = store.read(self._reader.read) | self._records.contents, stamps_in(store)
        digests = {
            thing: self._digests[thing] if before.get(thing) == parts else digest_of(parts)
            for thing, parts in contents.items()
            if not thing.startswith(VERSION)
        }
        dot = stamps.next_dot(self._life)
        if (new := stamps.noting(digests, dot, self._is_asked, unasked=RECORDS)) is not stamps:
            put_stamps(store, new)
            self.changes += any(
                each.changed == dot for name, each in new.things.items() if name not in RECORDS
            )
        if new != last or not before:
            self._stamped, self._digests = Stamped(new, contents), digests
        self._rows = store.read(_watched_rows)


def stamps_in(store: Store) -> Stamps:
    return Stamps.model_validate(store.state(STAMPS) or {})


def put_stamps(store: Store, stamps: Stamps) -> None:
    store.put_state(STAMPS, stamps.model_dump(mode="json"))


def stamp_earlier_release(store: Store) -> None:
    """Stamps what such a store holds by when it was last written, so that its backups count as behind it.

    Call it before any commit that has a time. Raises StoreError."""
    if store.state(STAMPS) is None:
        contents = store.read(ContentsReader().read)
        digests = {each: digest_of(parts) for each, parts in contents.items() if not each.startswith(VERSION)}
        dot = Dot(EARLIER_RELEASES, store.written_ms)
        put_stamps(store, Stamps().noting(digests, dot, is_asked=False))


def _watched_rows(db: sqlite3.Connection) -> object:
    sql = f"SELECT key, data FROM state WHERE key IN ({', '.join('?' * len(_WATCHED))})"
    return checksums_of_tables(db), db.execute(sql, _WATCHED).fetchall()


def digest_of(parts: Parts) -> str:
    digest = blake2s(digest_size=8)
    for name, data in sorted(parts.items()):
        digest.update(f"{name} {len(data)}\n".encode())
        digest.update(data)
    return digest.hexdigest()
