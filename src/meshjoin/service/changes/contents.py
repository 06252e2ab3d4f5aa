"""All that operators have set, as the store holds it: what no node's log could give again.

It is divided into *things*, which do not depend on each other: each user, receiver and map layer, and the
catalog. That is one thing, since texts, rules, tables and the fleet were each admitted beside the others.
A thing has named parts, so that a change to one row costs one row.
"""

import json
import sqlite3
from collections.abc import Callable

from meshjoin.alarms.model import Choice
from meshjoin.alarms.receivers import RECEIVERS, stored_receivers
from meshjoin.base.alarms.keeper import EVER_ALARMS, FORMER_RULES, PLACE_ORIGINS
from meshjoin.base.catalog.fleet import MADE_ONCE
from meshjoin.base.catalog.queries import LAST_OLD_TEXT
from meshjoin.serve.users import USERS, stored_users
from meshjoin.store.file import require_whole
from meshjoin.store.map_layers import MAP_LAYERS, entries
from meshjoin.store.tables import ALARM_RULES, FIRST_WIDTH, query_records, state_of

CATALOG, USER, RECEIVER, LAYER = "catalog", "user ", "receiver ", "map layer "  # how a thing's name begins
CATALOG_IN_WORDS = "queries, tables, alarm rules or the fleet"
ASIDE = "changes set aside at "  # and how that of a list of them does, which outlives the disk too
SET_ASIDE = "changes set aside"  # a key of the state: those lists. It only ever changes along with the stamps
QUERY, TABLE = "query ", "table "  # how the name of a row of the catalog begins
RECORD, SHAPES = "record", "shapes"  # the parts of the other things
CATALOG_KEYS = ALARM_RULES, EVER_ALARMS, FORMER_RULES, PLACE_ORIGINS, FIRST_WIDTH, MADE_ONCE, LAST_OLD_TEXT
"""The keys of the state that are parts of the catalog."""
STATE_KEYS = (*CATALOG_KEYS, USERS, RECEIVERS, MAP_LAYERS)
_AS_SET = {"name", "sealed_url", *Choice.model_fields}  # of a receiver: not how far it has got

Parts = dict[str, bytes]
Contents = dict[str, Parts]  # by thing


class ContentsReader:
    """It reads a table again only if its checksum has changed."""

    def __init__(self) -> None:
        self._rows: dict[str, tuple[int, Parts]] = {}

    def read(self, db: sqlite3.Connection) -> Contents:
        totals = dict(db.execute("SELECT part, total FROM checksums").fetchall())
        for table, read in _TABLES.items():
            if table not in self._rows or self._rows[table][0] != totals[table]:
                require_whole(db, table)
                self._rows[table] = totals[table], read(db)
        queries, lookups, shapes = (self._rows[table][1] for table in _TABLES)
        require_whole(db, "state")
        state = {key: _json(value) for key in CATALOG_KEYS if (value := state_of(db, key))}
        contents = {CATALOG: catalog} if (catalog := queries | lookups | state) else {}
        for user in stored_users(db):
            contents[USER + user.name.lower()] = {RECORD: user.model_dump_json().encode()}
        for each in stored_receivers(db):
            contents[RECEIVER + each.name] = {RECORD: each.model_dump_json(include=_AS_SET).encode()}
        for layer in entries(db):
            contents[LAYER + layer["name"]] = {RECORD: _json(layer), SHAPES: shapes[layer["name"]]}
        for name, listed in (state_of(db, SET_ASIDE) or {}).items():
            contents[ASIDE + name] = {RECORD: _json(listed)}
        return contents


def checksums_of_tables(db: sqlite3.Connection) -> list[tuple[int]]:
    return db.execute("SELECT total FROM checksums WHERE part IN (?, ?, ?)", list(_TABLES)).fetchall()


def _json(value: object) -> bytes:
    return json.dumps(value).encode()


_TABLES: dict[str, Callable[[sqlite3.Connection], Parts]] = {
    "queries": lambda db: {f"{QUERY}{each.id}": _json(each) for each in query_records(db)},
    "lookups": lambda db: {f"{TABLE}{row[0]}": _json(row) for row in db.execute("SELECT * FROM lookups")},
    "map_layers": lambda db: dict(db.execute("SELECT name, data FROM map_layers").fetchall()),
}
