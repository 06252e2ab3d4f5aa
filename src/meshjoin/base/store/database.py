"""Connections to one store, and its transactions.

Any thread may read or write. Readers have a pool of connections, and wait for nobody. Writers take turns on
one connection. A write either commits, or raises StoreError and changes nothing, or raises LeaseLost.

Once the database has a lease, every write is *fenced*: it begins by locking the lease's row, and
goes on only if that still has this base's fencing number. A takeover changes the number, so it must wait for
the lock. Each write therefore commits wholly before the next base reads anything, or not at all.
"""

import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Protocol

from sqlalchemy import Connection, Executable, Row, Table, bindparam, exc, select
from sqlalchemy.dialects import postgresql, sqlite

from meshjoin.base.errors import LeaseLost, StoreError, StoreUnreachable, UnreadableStore
from meshjoin.base.store import engines, migrations
from meshjoin.base.store.schema.core import lease

# What can go wrong with no fault in the program. PostgreSQL calls a NUL in a text a DataError.
FAILURES = (exc.OperationalError, exc.InterfaceError, exc.InternalError, exc.DataError)
MIGRATION_LOCK = int.from_bytes(b"meshjoin")  # the key of an advisory lock in PostgreSQL

# FOR KEY SHARE holds up a change of the number, but not a renewal. SQLite has only one writer anyway.
FENCE = select(lease).where(lease.c.fence == bindparam("fence")).with_for_update(read=True, key_share=True)


class Fencing(Protocol):
    """See `lease.Lease`."""

    fence: int

    def check(self) -> None: ...

    def lose(self, reason: str) -> LeaseLost: ...


class Database:
    def __init__(self, location: Path | str, durable: bool = True) -> None:
        """Connects only when it is first used. One that is not `durable` syncs no file of SQLite's."""
        self.url = url = engines.url_of(location)
        self.name = engines.name_of(url)
        self.path = Path(self.name) if url.drivername == "sqlite" else None
        self.lease: Fencing | None = None
        self.failure: str | None = None
        """Why the latest write failed, if it did."""
        self._readers, self._writers = engines.reading_engine(url), engines.writing_engine(url, durable)
        self._writer: Connection | None = None
        self._upserts: dict[Table, Executable] = {}
        self._turn = threading.RLock()
        self._writing_thread: int | None = None
        self._checked: int | None = None  # the inode of the file whose schema has been found right

    def close(self) -> None:
        with self._turn:
            self._readers.dispose()
            self._drop_writer()

    @property
    def is_writing(self) -> bool:
        """Whether this thread is inside `write`."""
        return self._writing_thread == threading.get_ident()

    def check_lease(self) -> None:
        """For what is done outside the store, such as sending a message. Raises LeaseLost."""
        if self.lease:
            self.lease.check()

    def revision(self) -> str | None:
        """Of the schema: None if there is no store yet. Raises UnreadableStore or StoreError."""
        if self.path and not self.path.exists():
            return None
        try:
            with self._reader() as db:
                return migrations.revision_of(db, self.name)
        except exc.DatabaseError as error:
            raise UnreadableStore(f"{self.name} is not a store: {error.orig}") from None

    def migrate(self, revision: str = migrations.HEAD) -> None:
        """Makes the store, or brings it up to date. Raises UnreadableStore, StoreError or LeaseLost."""
        found = self.revision()
        if self.path:
            with self.own_connection("opened") as db:
                db.exec_driver_sql("PRAGMA journal_mode = WAL")
        if found != revision:
            with self.write() as db:
                if not self.path:  # two bases may both find it empty
                    db.exec_driver_sql("SET LOCAL lock_timeout = 0")
                    db.exec_driver_sql(f"SELECT pg_advisory_xact_lock({MIGRATION_LOCK})")
                migrations.upgrade(db, revision)

    @contextmanager
    def read(self) -> Iterator[Connection]:
        """Each statement sees all that has been committed, and what this thread is writing."""
        with self.own_connection() if self.is_writing else self._reader() as db:
            yield db

    @contextmanager
    def snapshot(self) -> Iterator[Connection]:
        """All its statements see the store as it was at one moment."""
        with self._reader() as db:
            db.exec_driver_sql("BEGIN" if self.path else "BEGIN ISOLATION LEVEL REPEATABLE READ")
            yield db

    def rows(
        self, statement: Executable, values: Mapping[str, Any] | None = None
    ) -> Sequence[Row[*tuple[Any, ...]]]:
        """There are none until a base has made the store. Raises UnreadableStore or StoreError."""
        if not (self.is_writing or self._is_readable()):
            return []
        with self.read() as db:
            return db.execute(statement, values).all()

    @contextmanager
    def write(self) -> Iterator[Connection]:
        """All the writes inside it, or none. One that is inside another is part of it."""
        if self.is_writing:
            assert self._writer
            yield self._writer
            return
        try:
            with self.own_connection("written") as db, self._transaction(db):
                yield db
        except StoreError as error:
            self.failure = str(error)
            raise
        self.failure = None

    def upsert(self, table: Table) -> Executable:
        """A statement that inserts a whole row, or replaces the one with the same primary key."""
        if table not in self._upserts:
            insert, key = self.insert(table), list(table.primary_key)
            changes = {column: insert.excluded[column.name] for column in table.c if not column.primary_key}
            self._upserts[table] = insert.on_conflict_do_update(index_elements=key, set_=changes)
        return self._upserts[table]

    def insert(self, table: Table) -> sqlite.Insert | postgresql.Insert:
        """One that can be told what to do on a conflict."""
        return sqlite.insert(table) if self.path else postgresql.insert(table)

    @contextmanager
    def own_connection(self, doing: str = "read") -> Iterator[Connection]:
        """The one on which it writes. If that breaks, nobody knows whether the last write was committed, so
        what the base holds in memory may be wrong. It then gives up its lease, and starts again."""
        with self._turn:
            is_outermost = not self.is_writing
            try:
                self._writer = self._writer or self._writers.connect()
                yield self._writer
            except FAILURES as error:
                if not is_outermost:
                    raise
                if error.connection_invalidated or not self._writer:
                    self._drop_writer()
                    if self.lease:
                        raise self.lease.lose(f"the store's connection broke: {reason_of(error)}") from error
                raise StoreError(f"the base's store cannot be {doing}: {reason_of(error)}") from error

    @contextmanager
    def _transaction(self, db: Connection) -> Iterator[None]:
        self.check_lease()
        self._writing_thread = threading.get_ident()
        try:
            db.exec_driver_sql("BEGIN IMMEDIATE" if self.path else "BEGIN")
            if self.lease and not db.execute(FENCE, {"fence": self.lease.fence}).all():
                raise self.lease.lose("another has taken the store over")
            yield
            db.exec_driver_sql("COMMIT")
        finally:
            self._writing_thread = None
            with suppress(*FAILURES):  # a connection that is broken has no transaction to end
                db.rollback()

    @contextmanager
    def _reader(self) -> Iterator[Connection]:
        try:
            with self._readers.connect() as db:
                yield db
        except FAILURES as error:
            raise StoreUnreachable(f"the base's store cannot be read: {reason_of(error)}") from error

    def _is_readable(self) -> bool:
        """Another file may take the store's place at any time."""
        try:
            inode = self.path.stat().st_ino if self.path else 0
        except FileNotFoundError:
            return False
        if inode != self._checked:
            self._checked = None
            self._readers.dispose()
            if (revision := self.revision()) is None:
                return False
            if revision != migrations.HEAD:
                raise UnreadableStore(f"{self.name} has an older schema: start a base on it, to migrate it")
            self._checked = inode
        return True

    def _drop_writer(self) -> None:
        writer, self._writer = self._writer, None
        if writer:
            writer.close()
        self._writers.dispose()


def reason_of(error: exc.DBAPIError) -> str:
    return str(error.orig).strip().partition("\n")[0]
