"""Brings a store of an earlier version up to the present one.

Each file here makes the version that its name begins with out of the one before. It is plain SQL, or a
module with a function `migrate(db)` where SQL will not do. Once released it never changes, and it uses none
of the code that may. A new store is made from `tables.SCHEMA`, and a test holds the two together.

All the steps are one transaction, so a kill leaves the store as it was. The checksums are checked before the
first step, or damage would be taken for the truth, and are made anew after the last. So no step minds them.
"""

import sqlite3
from collections.abc import Iterator
from importlib import import_module
from pathlib import Path

from meshjoin.store.file import count_commit, renew_checksums, require_sound_pages, require_whole_pages

OLDEST_VERSION = 2
FIRST_WITH_CHECKSUMS = 4
STEPS = sorted(path for path in Path(__file__).parent.glob("v[0-9]*") if path.suffix in (".sql", ".py"))
SCHEMA_VERSION = OLDEST_VERSION + len(STEPS)

if [int(path.name[1:4]) for path in STEPS] != list(range(OLDEST_VERSION + 1, SCHEMA_VERSION + 1)):
    raise ImportError(f"there must be one migration for each version: {[path.name for path in STEPS]}")


def migrate(db: sqlite3.Connection) -> None:
    """On a connection from `file.connect` that has no triggers yet. Call it inside `damage_explained`."""
    if _version_of(db) == SCHEMA_VERSION:
        return
    with db:
        db.execute("BEGIN IMMEDIATE")
        version = _version_of(db)  # again, now that nobody else can change it
        (require_whole_pages if version >= FIRST_WITH_CHECKSUMS else require_sound_pages)(db)
        for step in STEPS[version - OLDEST_VERSION :]:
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
