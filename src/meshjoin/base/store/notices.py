"""What a base that starts must tell its operator about its store.

A copy that was put back looks just like a long outage, so a start says which span the store knows nothing
about. The one exception is a routine restart: the base stopped in good order a few minutes ago, and left a
mark to say so. The next start removes the mark, and so does `restore`.
"""

from sqlalchemy import Connection

from meshjoin.base.store.database import Database
from meshjoin.base.store.records import mesh_time
from meshjoin.base.store.schema.core import state

STOPPED_AT = "stopped at"  # the key of the mark, in the store's state
ROUTINE_RESTART_MS = 600_000  # time for an upgrade or a reboot


def mark_stop(database: Database, now_ms: int) -> None:
    with database.write() as db:
        db.execute(database.upsert(state), {"key": STOPPED_AT, "json": now_ms, "bytes": None})


def forget_stop(db: Connection) -> None:
    db.execute(state.delete().where(state.c.key == STOPPED_AT))


def start_notice(now_ms: int, written_ms: int | None, stopped_ms: int | None) -> str | None:
    """It says only what is true whether or not anything was lost."""
    is_routine = stopped_ms is not None and now_ms - stopped_ms <= ROUTINE_RESTART_MS
    if is_routine or now_ms <= (written_ms or 0):
        return None
    if written_ms is None:
        return (
            f"The base started at {mesh_time(now_ms)} with no queries or reports in its store. "
            "If this is not its first start, they are all lost, and so are its questions about the past: "
            "load the lookup tables again, and then submit the queries."
        )
    return (
        f"The base started at {mesh_time(now_ms)}, and its store holds no report or change of query after "
        f"{mesh_time(written_ms)}. After a crash or a takeover, nothing is lost. But if the store was "
        "restored from a backup, repeat what was done since: the changes to lookup tables, queries and the "
        "fleet in their order, any revocations of tokens, and any questions about the past. "
        "Those windows are reported again, by what the store then holds for them."
    )
