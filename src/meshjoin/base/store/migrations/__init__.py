"""Alembic migrations, one after another. Each is a file versions/NNNN_what.py whose revision is NNNN.

They go only forward: the way back is a backup. All that a store lacks are made in one transaction, so it is
never left between two revisions. Alembic is loaded only when there is something to do.
"""

import threading
from pathlib import Path

from sqlalchemy import Connection, inspect, text

from meshjoin.base.errors import UnreadableStore

FOLDER = Path(__file__).parent
REVISIONS = sorted(path.name[:4] for path in FOLDER.glob("versions/[0-9][0-9][0-9][0-9]_*.py"))
HEAD = REVISIONS[-1]
BEFORE_ALEMBIC = "version 2"  # the last schema that SQLite's own `user_version` named
_UPGRADING = threading.Lock()  # Alembic's `op` is one global


def revision_of(db: Connection, name: str) -> str | None:
    """None for an empty database. Raises UnreadableStore for one that cannot be migrated."""
    if not (tables := inspect(db).get_table_names()):
        return None
    if "alembic_version" in tables:
        if (revision := db.scalar(text("SELECT version_num FROM alembic_version"))) in REVISIONS:
            return revision
        raise UnreadableStore(
            f"{name} has schema revision {revision}, and this meshjoin knows only those up to {HEAD}. "
            "It has not been changed: upgrade meshjoin, or restore a backup from before the upgrade"
        )
    if db.dialect.name != "sqlite" or "reports" not in tables:
        raise UnreadableStore(f"{name} is not a store, and not empty: it has a table called {tables[0]}")
    if (version := db.scalar(text("PRAGMA user_version"))) != 2:
        raise UnreadableStore(
            f"{name} is a store of schema version {version}, and this meshjoin reads only version 2 "
            "and later. It has not been changed: read it with the meshjoin that wrote it"
        )
    return BEFORE_ALEMBIC


def upgrade(db: Connection, revision: str = HEAD) -> None:
    """Within the caller's transaction."""
    from alembic.command import upgrade
    from alembic.config import Config

    config = Config(attributes={"connection": db})
    config.set_main_option("script_location", str(FOLDER).replace("%", "%%"))
    with _UPGRADING:
        upgrade(config, revision)
