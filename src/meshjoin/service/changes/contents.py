"""All that operators have set, as the store holds it: what no node's log could give again.

It is divided into *things*, each the latest state of one name: a user, receiver, map layer, query, alarm
rule, lookup table, sensor table or node. No id or time of the catalog is in those, so any two histories can
be compared. The catalog's own rows are one more thing, with a part for each, so a change costs one row.
"""

import json
import sqlite3
from collections.abc import Callable, Collection
from hashlib import blake2s

from meshjoin.alarms.model import Choice
from meshjoin.alarms.receivers import stored_receivers
from meshjoin.base.alarms.keeper import EARLIER_TEXTS, EVER_ALARMS, FORMER_RULES, PLACE_ORIGINS
from meshjoin.base.catalog.fleet import FLEET, MADE_ONCE, as_lookup, contents_of
from meshjoin.base.catalog.queries import LAST_OLD_VERSION
from meshjoin.deployment import Lookup
from meshjoin.serve.users import stored_users
from meshjoin.service.changes.holdings import VALUE_KEYS
from meshjoin.store.file import require_whole
from meshjoin.store.map_layers import entries
from meshjoin.store.tables import ALARM_RULES, FIRST_WIDTH, query_records, state_of

# How a thing's name begins
USER, RECEIVER, LAYER = "user ", "receiver ", "map layer "
OF_THE_CATALOG = SENSOR, NODE, TABLE, QUERY, RULE = (
    "sensor table ",
    "node ",
    "table ",
    "query ",
    "alarm rule ",
)
VALUE = "value of "  # a key of the state: see `holdings`
ASIDE = "changes set aside at "  # a list of them, which outlives the disk too
CATALOG, CATALOG_IN_WORDS = "catalog", "queries, tables, alarm rules or the fleet"
VERSION = "version "  # the rows of one, by their digest. They never change, so they need no stamp
SET_ASIDE = "changes set aside"  # a key of the state: those lists. It only ever changes along with the stamps
RECORDS = TOLD, QUESTIONS, AUDIT = "alarms that were over", "questions", "audit log"  # see `records`
RECORD, SHAPES = "record", "shapes"  # the parts of a thing
CATALOG_KEYS = (
    ALARM_RULES,
    EVER_ALARMS,
    FORMER_RULES,
    PLACE_ORIGINS,
    EARLIER_TEXTS,
    FIRST_WIDTH,
    MADE_ONCE,
    LAST_OLD_VERSION,
)
"""The keys of the state that are parts of the catalog."""
_AS_SET = {"name", "sealed_url", *Choice.model_fields}  # of a receiver: not how far it has got

Parts = dict[str, bytes]
Contents = dict[str, Parts]  # by thing


class ContentsReader:
    """It reads a table again only if its checksum has changed."""

    def __init__(self) -> None:
        self._read: dict[str, tuple[int, Contents]] = {}

    def read(self, db: sqlite3.Connection) -> Contents:
        totals = dict(db.execute("SELECT part, total FROM checksums").fetchall())
        for table, read in _TABLES.items():
            if table not in self._read or self._read[table][0] != totals[table]:
                require_whole(db, table)
                self._read[table] = totals[table], read(db)
        queries, lookups, layers = (self._read[table][1] for table in _TABLES)
        require_whole(db, "state")
        state = {key: _json(value) for key in CATALOG_KEYS if (value := state_of(db, key))}
        contents = lookups | queries | {CATALOG: queries[CATALOG] | lookups[CATALOG] | state}
        for name, rule, _ in state_of(db, ALARM_RULES) or ():
            contents[RULE + name] = {RECORD: rule.encode()}
        for user in stored_users(db):
            contents[USER + user.name.lower()] = {RECORD: user.model_dump_json().encode()}
        for each in stored_receivers(db):
            contents[RECEIVER + each.name] = {RECORD: each.model_dump_json(include=_AS_SET).encode()}
        for layer in entries(db):
            contents[LAYER + layer["name"]] = {RECORD: _json(layer)} | layers[layer["name"]]
        for name, listed in (state_of(db, SET_ASIDE) or {}).items():
            contents[ASIDE + name] = {RECORD: _json(listed)}
        for key in VALUE_KEYS:
            contents[VALUE + key] = {} if (value := state_of(db, key)) is None else {RECORD: _json(value)}
        return {thing: parts for thing, parts in contents.items() if parts}


def checksums_of_tables(db: sqlite3.Connection) -> list[tuple[int]]:
    return db.execute("SELECT total FROM checksums WHERE part IN (?, ?, ?)", list(_TABLES)).fetchall()


def of_kind(kind: str, things: Collection[str]) -> list[str]:
    return [thing.removeprefix(kind) for thing in things if thing.startswith(kind)]


def rows_of(catalog: Parts, kind: str) -> list[list]:
    """Of its queries, or of its tables' versions. Those end with the name of the thing that has the rest."""
    return sorted(json.loads(data) for name, data in catalog.items() if name.startswith(kind))


def version_named(data: str) -> str:
    """The thing that holds these rows of a table."""
    return VERSION + blake2s(data.encode(), digest_size=16).hexdigest()


def _queries(db: sqlite3.Connection) -> Contents:
    records = query_records(db)
    latest = {each.name.lower(): each for each in sorted(records, key=lambda each: each.precedence)}
    return {CATALOG: {f"{QUERY}{each.id}": _json(each) for each in records}} | {
        QUERY + name: {RECORD: _json({"name": each.name, "sql": each.sql, "state": each.state})}
        for name, each in latest.items()
        if each.state in ("running", "paused")
    }


def _lookups(db: sqlite3.Connection) -> Contents:
    contents: Contents = {CATALOG: {}}
    for version, name, loaded_ms, data in db.execute("SELECT * FROM lookups ORDER BY version"):
        rows = version_named(data)
        contents[rows] = {RECORD: data.encode()}
        contents[CATALOG][f"{TABLE}{version}"] = _json((version, name, loaded_ms, rows))
        if name != FLEET:
            contents[TABLE + name.lower()] = {RECORD: _json((name, rows))}
            continue
        stations, tables = contents_of(Lookup.of_json(json.loads(data)))
        contents |= {SENSOR + each.name: {RECORD: _json(as_lookup([], [each]).as_json())} for each in tables}
        contents |= {f"{NODE}{each.node}": {RECORD: _json(as_lookup([each]).as_json())} for each in stations}
    return contents


def _json(value: object) -> bytes:
    return json.dumps(value).encode()


_TABLES: dict[str, Callable[[sqlite3.Connection], Contents]] = {
    "queries": _queries,
    "lookups": _lookups,
    "map_layers": lambda db: {name: {SHAPES: data} for name, data in db.execute("SELECT * FROM map_layers")},
}
