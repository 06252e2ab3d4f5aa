"""Changes to the fleet as the store keeps them: versions in the same sequence as those of lookup tables.

A version has a row for each sensor table that it adds, and one for the new state of each station that it
touches. None is ever changed or removed, so a station's index is for good. A text is bound to the fleet that
there was when it was admitted, and every other station is *absent* to it.
"""

import json
from collections.abc import Iterable, Sequence
from dataclasses import astuple, replace
from typing import Any

from meshjoin.deployment import Column, Deployment, Lookup, Station, Table

FLEET = "nodes"  # which no lookup table may be called
_OWN_COLUMNS = "new table", "node", "kind", "x", "y", "is retired", "fitted ms", "fitted j"


def as_lookup(stations: Sequence[Station], tables: Sequence[Table] = ()) -> Lookup:
    names = tuple(stations[0].static) if stations else ()
    blank = (None,) * (len(_OWN_COLUMNS) + len(names) - 1)
    rows = [
        (None, s.node, s.kind, s.x, s.y, int(s.is_absent), s.fitted_ms, s.fitted_j, *map(s.static.get, names))
        for s in stations
    ]
    return Lookup((*_OWN_COLUMNS, *names), (*((json.dumps(astuple(t)), *blank) for t in tables), *rows))


def contents_of(lookup: Lookup) -> tuple[list[Station], list[Table]]:
    stations, tables, names = [], [], lookup.columns[len(_OWN_COLUMNS) :]
    rows: Sequence[Sequence[Any]] = lookup.rows
    for table, node, kind, x, y, is_retired, fitted_ms, fitted_j, *cells in rows:
        if table:
            name, period_ms, burst, columns = json.loads(table)
            tables.append(Table(name, period_ms, burst, tuple(Column(*each) for each in columns)))
        else:
            static = dict(zip(names, cells, strict=True))
            stations.append(Station(node, kind, x, y, static, bool(is_retired), fitted_ms, fitted_j))
    return stations, tables


def with_changes(deployment: Deployment, versions: Iterable[tuple[int, str, int, Lookup]]) -> Deployment:
    """As of the newest of these, which come oldest first. Those that it has already are passed over."""
    fleet, tables = deployment.fleet, dict(deployment.settings.tables)
    known, changes = fleet.changes[-1][0] if fleet.changes else 0, list(fleet.changes)
    for version, name, _, lookup in versions:
        if name == FLEET and version > known:
            stations, new_tables = contents_of(lookup)
            changes += [(version, station) for station in stations]
            tables |= {table.name: table for table in new_tables}
    if (len(changes), len(tables)) == (len(fleet.changes), len(deployment.settings.tables)):
        return deployment
    fleet = replace(fleet, changes=tuple(changes), version=changes[-1][0] if changes else 0)
    settings = replace(deployment.settings, tables=tables)
    return replace(deployment, settings=settings, stations=fleet.stations, changed_fleet=fleet)
