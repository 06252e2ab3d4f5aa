"""Changes to the fleet as the store keeps them: versions in the same sequence as those of lookup tables.

A version has a row for each sensor table that it adds, and one for the new state of each station that it
touches. None is ever changed or removed, so a station's index is for good. A version is bound to the fleet
that there was when it was admitted, and every other station is *absent* to it. Only a window that began
before a source was retired has that *leaver* too, with its readings until then.
"""

import json
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import astuple, replace
from typing import Any, NamedTuple

import numpy as np

from meshjoin.deployment import Column, Deployment, Lookup, Station, Table
from meshjoin.memo import kept_with_first
from meshjoin.query.boxes import Readings
from meshjoin.store.lookups import FLEET

MADE_ONCE = "fleet changes by steps"  # a key of the state: by digest, when each was made and whom it added
RETIRED = "retired"  # the cause for which a window that began before a source left lacks it
_OWN_COLUMNS = "new table", "node", "kind", "x", "y", "is retired", "fitted ms", "fitted j"
_LEFT = 2  # in "is retired". With 1, as earlier releases wrote, windows were reported without its readings


class Retirement(NamedTuple):
    station: Station
    at_ms: int
    is_leaver: bool


def as_lookup(stations: Sequence[Station], tables: Sequence[Table] = ()) -> Lookup:
    names = tuple(stations[0].static) if stations else ()
    blank = (None,) * (len(_OWN_COLUMNS) + len(names) - 1)
    rows = [
        (None, s.node, s.kind, s.x, s.y, left, s.fitted_ms, s.fitted_j, *map(s.static.get, names))
        for s in stations
        for left in [_LEFT * s.is_absent]
    ]
    return Lookup((*_OWN_COLUMNS, *names), (*((json.dumps(astuple(t)), *blank) for t in tables), *rows))


def contents_of(lookup: Lookup) -> tuple[list[Station], list[Table]]:
    stations, tables, names = [], [], lookup.columns[len(_OWN_COLUMNS) :]
    rows: Sequence[Sequence[Any]] = lookup.rows
    for table, node, kind, x, y, is_retired, fitted_ms, fitted_j, *cells in rows:
        if table:
            name, period_ms, burst, columns, *more = json.loads(table)
            tables.append(Table(name, period_ms, burst, tuple(Column(*each) for each in columns), *more))
        else:
            static = dict(zip(names, cells, strict=True))
            stations.append(Station(node, kind, x, y, static, bool(is_retired), fitted_ms, fitted_j))
    return stations, tables


def with_changes(deployment: Deployment, versions: Iterable[tuple[int, str, int, Lookup]]) -> Deployment:
    """The deployment after these changes of the fleet, which come oldest first. Those that it has already are
    passed over."""
    fleet, tables = deployment.fleet, dict(deployment.settings.tables)
    known, changes = fleet.changes[-1][0] if fleet.changes else 0, list(fleet.changes)
    changed_ms, added = list(fleet.changed_ms), list(fleet.added_tables)
    for version, name, at_ms, lookup in versions:
        if name == FLEET and version > known:
            changed_ms.append((version, at_ms))
            stations, new_tables = contents_of(lookup)
            changes += [(version, station) for station in stations]
            added += [(version, table.name) for table in new_tables]
            tables |= {table.name: table for table in new_tables}
    if (len(changes), len(tables)) == (len(fleet.changes), len(deployment.settings.tables)):
        return deployment
    version = changes[-1][0] if changes else 0
    fleet = replace(
        fleet,
        changes=tuple(changes),
        version=version,
        changed_ms=tuple(changed_ms),
        added_tables=tuple(added),
    )
    settings = replace(deployment.settings, tables=tables)
    return replace(deployment, settings=settings, stations=fleet.stations, changed_fleet=fleet)


def retirements(deployment: Deployment, versions: Iterable[tuple[int, str, int, Lookup]]) -> list[Retirement]:
    """Of the sources that have left its fleet."""
    found = []
    for version, name, at_ms, lookup in versions:
        if name == FLEET and version <= deployment.fleet.version:
            how = {row[1]: row[_OWN_COLUMNS.index("is retired")] for row in lookup.rows}
            sources = (each for each in contents_of(lookup)[0] if each.kind in deployment.settings.tables)
            found += [Retirement(each, at_ms, how[each.node] != 1) for each in sources if each.is_absent]
    return found


def leavers_among(
    retired: Iterable[Retirement], start_ms: int, deployment: Deployment, tables: Collection[str]
) -> dict[int, int]:
    """Of a window of those tables: when each left, by its index."""
    return {
        deployment.index_of[station.node]: at_ms
        for station, at_ms, is_leaver in retired
        if is_leaver and start_ms < at_ms and station.kind.lower() in tables
    }


def with_leavers(deployment: Deployment, leavers: Iterable[int]) -> Deployment:
    """The same object for all the queries that have those leavers, so they share its tables and sandbox."""
    return _with_leavers(deployment, frozenset(leavers))


@kept_with_first(16)
def _with_leavers(deployment: Deployment, leavers: Iterable[int]) -> Deployment:
    nodes, fleet = deployment.registry.nodes_at(leavers), deployment.fleet
    changes = tuple((v, replace(s, is_absent=False) if s.node in nodes else s) for v, s in fleet.changes)
    fleet = replace(fleet, changes=changes)
    return replace(deployment, stations=fleet.stations, changed_fleet=fleet)


def is_in_service(readings: Readings, left_ms: Mapping[int, int]) -> np.ndarray:
    """A mask of those that were not taken after their source had left."""
    is_kept = np.ones(len(readings.ts), bool)
    for index, at_ms in left_ms.items():
        is_kept &= (readings.indexes != index) | (readings.ts < at_ms)
    return is_kept
