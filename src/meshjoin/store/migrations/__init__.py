"""Brings a store of an earlier version up to the present one.

Each file here is plain SQL, or a module with a function `migrate(db)` where SQL will not do. Once released it
never changes, and it uses none of the code that may. A new store is made from `tables.SCHEMA`, and a test
holds the two together.

All the steps are one transaction, so a kill leaves the store as it was. The checksums are checked before the
first step, or damage would be taken for the truth, and are made anew after the last. So no step minds them.
"""

import logging
import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import closing, suppress
from importlib import import_module
from pathlib import Path

from meshjoin.store.errors import StoreError, UnreadableStore
from meshjoin.store.file import (
    connect,
    count_commit,
    damage_explained,
    renew_checksums,
    require_own_log,
    require_sound_pages,
    require_whole_pages,
)
from meshjoin.versions import steps_beside

STEPS = steps_beside(__file__)
OLDEST_VERSION, SCHEMA_VERSION = min(STEPS) - 1, max(STEPS)
FIRST_WITH_CHECKSUMS = 4

logger = logging.getLogger(__name__)


def is_older(path: Path) -> bool:
    """Whether it is a store that a migration would bring up. This process must not have it open."""
    with suppress(sqlite3.DatabaseError, UnreadableStore):  # whoever opens it next will say what is wrong
        require_own_log(path)
        with closing(connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as db:
            return OLDEST_VERSION <= _version_of(db) < SCHEMA_VERSION
    return False


def upgrade_store(path: Path) -> None:
    """Leaves alone whatever is not an older store. Raises UnreadableStore or StoreError."""
    if is_older(path):
        try:
            with damage_explained(path), closing(connect(path, isolation_level=None)) as db:
                migrate(db)
        except sqlite3.OperationalError as error:
            raise StoreError(f"{path} could not be upgraded, and is as it was: {error}") from error


def migrate(db: sqlite3.Connection) -> None:
    """On a connection from `file.connect` that has no triggers yet. Call it inside `damage_explained`."""
    if _version_of(db) == SCHEMA_VERSION:
        return
    db.create_function("with_crc32", 1, lambda data: data and data + zlib.crc32(data).to_bytes(4))
    with db:
        db.execute("BEGIN IMMEDIATE")
        version = _version_of(db)  # again, now that nobody else can change it
        logger.warning(
            "Upgrading the store from version %d to %d. This reads all of it.", version, SCHEMA_VERSION
        )
        (require_whole_pages if version >= FIRST_WITH_CHECKSUMS else require_sound_pages)(db)
        for step in (step for number, step in STEPS.items() if number > version):
            if step.suffix == ".py":
                import_module(f"{__name__}.{step.stem}").migrate(db)
            else:
                for statement in _statements(step.read_text()):  # `executescript` would commit
                    db.execute(statement)
        renew_checksums(db)
        db.execute(f"PRAGMA user_version = {SCHEMA_VERSION}")
        count_commit(db)


def _version_of(db: sqlite3.Connection) -> int:
    return db.execute("PRAGMA user_version").fetchone()[0]


def _statements(script: str) -> Iterator[str]:
    statement = ""
    for line in script.splitlines(keepends=True):
        if sqlite3.complete_statement(statement := statement + line):
            yield statement
            statement = ""
    yield statement
