"""Where a store is, and how connections to it are set up.

Every connection commits each statement by itself, so a reader holds no lock and no old snapshot. Whoever
wants a transaction says BEGIN.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from sqlalchemy import URL, Engine, QueuePool, create_engine, event, make_url
from sqlalchemy.exc import ArgumentError

from meshjoin.base.errors import StoreError

POSTGRESQL_CONNECTIONS = 20  # at most, for a base's readers. A server allows 100 unless told otherwise

# A server that has vanished is noticed within 10 s, and not after the system's own minutes or hours.
POSTGRESQL_DEFAULTS = {
    "application_name": "meshjoin",
    "connect_timeout": "5",
    "tcp_user_timeout": "10000",
    "keepalives_idle": "5",
    "keepalives_interval": "2",
    "keepalives_count": "3",
}
POSTGRESQL_SESSION = (
    "SET default_transaction_isolation = 'read committed'",
    "SET lock_timeout = '5s'",  # as long as SQLite waits for another writer
    # The server, too, gives up on a machine that has vanished or a program that is frozen.
    "SET idle_in_transaction_session_timeout = '60s'",
    "SET tcp_keepalives_idle = 30",
    "SET tcp_keepalives_interval = 10",
    # Nothing is confirmed before it is on the server's disk. A stricter setting stays as it is.
    "SELECT set_config('synchronous_commit', 'on', false) "
    "WHERE current_setting('synchronous_commit') = 'off'",
)


def url_of(location: Path | str) -> URL:
    """A path, `sqlite:///PATH` or `postgresql://USER@HOST/DATABASE`. Raises StoreError."""
    if isinstance(location, Path) or "://" not in location:
        return URL.create("sqlite", database=str(location))
    try:
        url = make_url(location)
    except (ArgumentError, ValueError):
        raise StoreError("a store's URL looks like postgresql://USER@HOST:PORT/DATABASE") from None
    if url.get_backend_name() in ("postgresql", "postgres"):
        return url.set(drivername="postgresql+psycopg")
    if url.get_backend_name() == "sqlite" and url.database:
        return URL.create("sqlite", database=url.database)
    raise StoreError(f"a store is a SQLite file or a postgresql:// URL, and not {url.drivername}://")


def name_of(url: URL) -> str:
    """For messages, so it has no password."""
    if url.drivername == "sqlite":
        return str(url.database)
    return url.set(drivername="postgresql").difference_update_query(["password"]).render_as_string()


def writing_engine(url: URL, durable: bool = True) -> Engine:
    return _engine(url, [f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}"], [])


def reading_engine(url: URL) -> Engine:
    return _engine(url, ["PRAGMA query_only = true"], ["SET default_transaction_read_only = on"])


def _engine(url: URL, for_sqlite: Sequence[str], for_postgresql: Sequence[str]) -> Engine:
    options: dict[str, Any] = {"isolation_level": "AUTOCOMMIT", "hide_parameters": True}
    if url.drivername == "sqlite":
        statements = for_sqlite
        options |= {"max_overflow": -1, "poolclass": QueuePool, "connect_args": {"check_same_thread": False}}
    else:
        statements = [*POSTGRESQL_SESSION, *for_postgresql]
        url = url.set(query=POSTGRESQL_DEFAULTS | dict(url.query))
        options |= {"pool_size": POSTGRESQL_CONNECTIONS, "max_overflow": 0, "pool_pre_ping": True}
    engine = create_engine(url, **options)

    @event.listens_for(engine, "connect")
    def set_up(connection: Any, _record: object) -> None:
        for statement in statements:
            connection.execute(statement)

    return engine
