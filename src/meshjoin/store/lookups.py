"""Reads the versions of lookup tables that are in force, at a cost that does not grow with the older ones.

The store has one checksum for them all. So a process remembers the share that each row has in it, and from
then on need read only the rows that are new, and those that it wants. Whatever does not add up, as when the
store is another, has them all read again.
"""

import json
import sqlite3
from collections.abc import Sequence
from typing import NamedTuple
from weakref import WeakValueDictionary

from meshjoin.deployment import Lookup
from meshjoin.store.file import row_checksum_sql

FLEET = "nodes"  # which no lookup table may be called


class TableVersion(NamedTuple):
    """A lookup table as an operator loaded it. Versions rise across all tables."""

    version: int
    name: str
    loaded_ms: int
    lookup: Lookup


class _Heading(NamedTuple):
    version: int
    name: str
    loaded_ms: int
    checksum: int


_checked: list[_Heading] = []
_decoded = WeakValueDictionary[_Heading, Lookup]()
_newest: list[TableVersion] = []  # so that those stay decoded


def table_versions(db: sqlite3.Connection, upto: int | None = None) -> list[TableVersion]:
    """All the fleet's, and the newest of each other table, or its last up to that version. Oldest first."""

    def in_force(headings: Sequence[_Heading]) -> list[_Heading]:
        others = (each for each in headings if each.name != FLEET and (upto is None or each.version <= upto))
        newest = {each.name.lower(): each for each in others}
        return sorted([*newest.values(), *(each for each in headings if each.name == FLEET)])

    for known in [*_checked], []:
        if (headings := _headings(db, known)) is not None and (
            found := _versions(db, in_force(headings))
        ) is not None:
            _checked[:] = headings
            if upto is None:
                _newest[:] = found
            return found
    raise _damage()


def every_table_version(db: sqlite3.Connection) -> list[TableVersion]:
    """Oldest first."""
    if (headings := _headings(db, [])) is None or (found := _versions(db, headings)) is None:
        raise _damage()
    return found


def _headings(db: sqlite3.Connection, known: list[_Heading]) -> list[_Heading] | None:
    """Those, and the later ones, if they add up. One statement reads them and the total at one moment."""
    sql = f"""SELECT total, version, name, loaded_ms, {row_checksum_sql(db, "lookups")}
        FROM checksums LEFT JOIN lookups ON version > ? WHERE part = 'lookups' ORDER BY version"""
    rows = db.execute(sql, [known[-1].version if known else -1]).fetchall()
    headings = [*known, *(_Heading(*row[1:]) for row in rows if row[1] is not None)]
    return headings if rows and rows[0][0] == sum(each.checksum for each in headings) else None


def _versions(db: sqlite3.Connection, headings: Sequence[_Heading]) -> list[TableVersion] | None:
    """None unless the rows are those."""
    sql, found = f"SELECT {row_checksum_sql(db, 'lookups')}, data FROM lookups WHERE version = ?", []
    for each in headings:
        [(checksum, data)] = db.execute(sql, [each.version]).fetchall() or [(None, None)]
        if checksum != each.checksum:
            return None
        lookup = _decoded.get(each) or _decoded.setdefault(each, Lookup.of_json(json.loads(data)))
        found.append(TableVersion(*each[:3], lookup))
    return found


def _damage() -> sqlite3.DatabaseError:
    return sqlite3.DatabaseError("the rows of lookups are not those that were written")
