"""A short digest of each thing that operators have set. Two of these tell what a store has lost."""

import sqlite3
from collections.abc import Callable, Iterable
from hashlib import blake2s

from meshjoin.alarms.model import Choice
from meshjoin.alarms.receivers import stored_receivers
from meshjoin.base.catalog.fleet import FLEET
from meshjoin.serve.users import stored_users
from meshjoin.store.file import require_whole
from meshjoin.store.tables import ALARM_RULES, query_records, state_of

Digests = dict[str, str]  # by what an operator would call it, such as "query flash_flood"
Items = Iterable[tuple[str, object]]


class Inventory:
    """It reads only the tables whose checksums have changed."""

    def __init__(self) -> None:
        self._parts: dict[str, tuple[int, Digests]] = {}

    def of(self, db: sqlite3.Connection) -> Digests:
        totals = dict(db.execute("SELECT part, total FROM checksums").fetchall())
        for part, read in _READERS.items():
            if part not in self._parts or self._parts[part][0] != totals[part]:
                require_whole(db, part)
                self._parts[part] = totals[part], {name: _digest(value) for name, value in read(db)}
        return {name: digest for _, digests in self._parts.values() for name, digest in digests.items()}


def _digest(value: object) -> str:
    return blake2s(value if isinstance(value, bytes) else ascii(value).encode(), digest_size=4).hexdigest()


def _queries(db: sqlite3.Connection) -> Items:
    latest = {each.name: each for each in sorted(query_records(db), key=lambda r: r.precedence)}.values()
    return ((f"query {r.name}", (r.sql, r.state)) for r in latest if r.state in ("running", "paused"))


def _tables(db: sqlite3.Connection) -> Items:
    newest = "SELECT max(version) FROM lookups WHERE name != ? GROUP BY lower(name)"
    return db.execute(
        f"SELECT 'table ' || name, CAST(data AS BLOB) FROM lookups WHERE version IN ({newest})", [FLEET]
    )


def _layers(db: sqlite3.Connection) -> Items:
    return db.execute("SELECT 'map layer ' || name, data FROM map_layers")


def _state(db: sqlite3.Connection) -> Items:
    yield from ((f"alarm rule {name}", rule) for name, rule, *_ in state_of(db, ALARM_RULES) or ())
    yield from ((f"user {user.name}", user.salt) for user in stored_users(db))
    for each in stored_receivers(db):
        yield f"receiver {each.name}", each.model_dump_json(include={"sealed_url", *Choice.model_fields})


_READERS: dict[str, Callable[[sqlite3.Connection], Items]] = {
    "queries": _queries,
    "lookups": _tables,
    "map_layers": _layers,
    "state": _state,
}
