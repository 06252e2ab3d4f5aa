"""Copies a store to a file and back, while a base runs on it.

A backup is itself a SQLite store, whatever it was taken from, so it also moves a deployment from one kind of
database to the other. It holds the store as it was at one moment. A restore is one transaction, made with the
lease in hand: the active base is fenced off first, and whichever starts next finds all of the backup or none.
"""

import os
import sqlite3
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from sqlalchemy import Connection, MetaData, Table, func, select, text

from meshjoin.base.errors import StoreError, UnreadableStore
from meshjoin.base.store import migrations
from meshjoin.base.store.database import Database
from meshjoin.base.store.identity import check_identity
from meshjoin.base.store.lease import Lease
from meshjoin.base.store.notices import forget_stop

NOT_COPIED = ("lease", "alembic_version")
ROWS_AT_ONCE = 500  # a row of readings or answers may take megabytes
TAKE_OVER_S, RETRY_S = 30.0, 0.05


def back_up(database: Database, path: Path) -> None:
    """The file appears only once it is whole and synced. Raises StoreError, UnreadableStore or OSError."""
    if (revision := database.revision()) is None:
        raise UnreadableStore(f"there is no store at {database.name}")
    if path.exists():
        raise FileExistsError(f"{path} exists already")
    with TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as folder:
        (draft := Path(folder, path.name)).touch(0o600)  # it holds the users' and the channels' secrets
        try:
            _copy_file(database.path, draft) if database.path else _copy_server(database, revision, draft)
            with closing(sqlite3.connect(draft)) as copy:
                copy.execute("PRAGMA journal_mode = DELETE")  # one file, which can be read where it lies
        except sqlite3.Error as error:
            raise StoreError(f"the backup cannot be written: {error}") from error
        _sync(draft)
        draft.rename(path)
    _sync(path.parent)


def restore(path: Path, database: Database, identity: str) -> None:
    """Replaces all that the store holds. Nothing is touched until the backup has been found sound."""
    with _opened(path) as backup:
        for each in (backup, database):
            check_identity(each, identity)
        with _taken_over(database):
            database.migrate()
            with backup.snapshot() as source, database.write() as target:
                _copy_tables(source, target)
                forget_stop(target)


@contextmanager
def _opened(path: Path) -> Iterator[Database]:
    """One of an older schema is migrated, in a copy."""
    with closing(Database(path)) as backup:
        if (revision := backup.revision()) is None:
            raise UnreadableStore(f"there is no backup at {path}")
        with backup.read() as db:
            if (verdict := db.scalar(text("PRAGMA integrity_check(1)"))) != "ok":
                raise UnreadableStore(f"{path} is damaged: {verdict}")
        if revision == migrations.HEAD:
            yield backup
            return
    with TemporaryDirectory() as folder, closing(Database(Path(folder, path.name), durable=False)) as copy:
        _copy_file(path, Path(copy.name))
        copy.migrate()
        yield copy


@contextmanager
def _taken_over(database: Database) -> Iterator[None]:
    lease, until_s = Lease(database, "a restore"), time.monotonic() + TAKE_OVER_S
    try:
        while not lease.take(by_force=True):
            if time.monotonic() > until_s:
                raise StoreError(f"the base does not let go of {database.name}: stop it, and try again")
            time.sleep(RETRY_S)
        yield
    finally:
        lease.release()
        database.lease = None


def _copy_file(source: Path, target: Path) -> None:
    with closing(sqlite3.connect(source)) as store, closing(sqlite3.connect(target)) as copy:
        store.backup(copy)


def _copy_server(database: Database, revision: str, path: Path) -> None:
    with closing(Database(path, durable=False)) as copy:
        copy.migrate(revision)
        with database.snapshot() as source, copy.write() as target:
            _copy_tables(source, target)


def _copy_tables(source: Connection, target: Connection) -> None:
    """Between two stores of the same revision, which may not be the one that `schema` describes."""
    sources, targets = {table.name: table for table in _tables(source)}, _tables(target)
    for table in reversed(targets):
        target.execute(table.delete())
    for table in targets:
        original = sources[table.name]
        rows = select(original).order_by(*original.primary_key).execution_options(yield_per=ROWS_AT_ONCE)
        for some in source.execute(rows).mappings().partitions():
            target.execute(table.insert(), [dict(row) for row in some])
        if target.dialect.name == "postgresql":
            _advance_sequence(target, table)


def _tables(db: Connection) -> list[Table]:
    """Each after those that it refers to."""
    (found := MetaData()).reflect(db)
    return [table for table in found.sorted_tables if table.name not in NOT_COPIED]


def _advance_sequence(db: Connection, table: Table) -> None:
    """A row that brings its own id does not move PostgreSQL's counter on."""
    if (column := table.autoincrement_column) is not None:
        sequence = func.pg_get_serial_sequence(table.name, column.name)
        db.execute(select(func.setval(sequence, func.greatest(func.max(column), func.nextval(sequence)))))


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
