"""From a scenario folder to a `Scenario`, or to one error that names the file and line.

Whatever this returns is consistent: every node, table and query that one file mentions exists in the
others. The SQL alone is left unchecked, since a bad query is for the base to refuse.
"""

import math
from array import array
from collections.abc import Collection, Container, Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from meshjoin.deployment import (
    BASE,
    MAX_NODE_ID,
    ColumnType,
    Deployment,
    History,
    Lookup,
    Settings,
    StaticValue,
    Station,
    beyond_limits,
)
from meshjoin.query.statements import split_statements
from meshjoin.scenario.alarm_rules import read_alarm_rules
from meshjoin.scenario.crowding import too_crowded
from meshjoin.scenario.lookups import read_lookups
from meshjoin.scenario.manifest import (
    RESERVED_COLUMNS,
    RESERVED_KINDS,
    Manifest,
    read_manifest,
    repeated_name,
)
from meshjoin.scenario.measurements import Measurements, read_measurements, widened
from meshjoin.scenario.model import (
    FAULT_KINDS,
    LARGEST_SETTING,
    Fault,
    Scenario,
    ScenarioError,
    ScheduledQuery,
    Trace,
)
from meshjoin.scenario.polygons import warning_about
from meshjoin.scenario.rows import read_rows, read_text, warn
from meshjoin.scenario.static_columns import cells_of, text_columns_advice, typed_column

NODE_COLUMNS = ("node", "kind", "x", "y")
FAULT_COLUMNS = ("start_s", "end_s", "kind", "nodes")
LINK_COLUMNS = ("src", "dst", "pdr")
SCHEDULE_COLUMNS = ("query", "submit_s", "drop_s")
MAX_COORDINATE_M = 20_000_000  # half way round the Earth

Tables = tuple[tuple[Station, ...], Mapping[str, Lookup]]


def read_scenario(folder: Path | str, tables: Tables | None = None) -> Scenario:
    """Given the `tables` of a run that has begun, neither nodes.csv nor any lookup table is read."""
    folder = Path(folder)
    if not folder.is_dir():
        raise ScenarioError.at(folder, None, "there is no such scenario folder")
    manifest = read_manifest(folder / "scenario.toml", has_run=bool(tables))
    stations, lookups = tables or _read_tables(folder, manifest)
    nodes = {station.node for station in stations}
    readings: dict[int, Trace] = {}
    history: dict[str, History] = {}
    measured = dict(manifest.settings.tables)
    for name, declared in manifest.settings.tables.items():
        sensors = [station.node for station in stations if station.kind == name]
        present, past = (folder / part / f"{name}.parquet" for part in ("readings", "history"))
        measured[name] = table = widened(declared, [present, past] if sensors else [past])
        if sensors:
            readings.update(read_measurements(present, table, sensors, earliest_ms=0).traces(sensors))
        if past.exists():
            history[name] = as_history(read_measurements(past, table, sensors, earliest_ms=-math.inf))
    faults, links = folder / "faults.csv", folder / "links.csv"
    queries = read_queries(folder / "queries.sql")
    rules = read_alarm_rules(folder, [query.name for query in queries])
    settings = replace(manifest.settings, tables=measured)
    deployment = Deployment(settings, stations, history, lookups, alarm_rules=rules)
    ratios = _read_links(links, nodes) if links.exists() else None
    if ratios and not tables and (problem := too_crowded(stations, settings, ratios)):
        raise ScenarioError.at(links, None, problem)
    return Scenario(
        folder=folder,
        deployment=deployment,
        seed=manifest.seed,
        may_refuse=manifest.may_refuse,
        queries=_scheduled(queries, folder / "schedule.csv"),
        faults=read_faults(faults, deployment) if faults.exists() else (),
        links=ratios,
        readings=readings,
        origin=manifest.origin,
        air=manifest.air,
    )


def as_it_happened(scenario: Scenario, run: Path) -> Scenario:
    """With what the emulator recorded beyond it: outages, and readings that a live storm changed."""
    deployment, readings, outages = scenario.deployment, dict(scenario.readings), run / "outages.csv"
    for name, table in deployment.settings.tables.items():
        sensors = [station.node for station in deployment.stations if station.kind == name]
        if (path := run / "readings" / f"{name}.parquet").exists():
            readings.update(read_measurements(path, table, sensors, earliest_ms=0).traces(sensors))
    unplanned = read_faults(outages, deployment) if outages.exists() else ()
    return replace(scenario, readings=readings, faults=(*scenario.faults, *unplanned))


def _read_tables(folder: Path, manifest: Manifest) -> Tables:
    stations = _read_stations(folder / "nodes.csv", manifest.settings, manifest.text_columns)
    lookups = read_lookups(
        folder / "tables",
        manifest.settings.tables,
        stations=stations,
        origin=manifest.origin,
        text_columns=manifest.text_columns,
    )
    for name, lookup in lookups.items():
        if warning := warning_about(lookup, stations):
            warn(folder / "tables", None, f"{name}: {warning}")
    return stations, lookups


def as_history(rows: Measurements) -> History:
    node, ts, *columns = (
        array("q", c.astype("int64").tobytes()) for c in (rows.node, rows.ts, *rows.values.T)
    )
    return History(node, ts, tuple(columns))


def _read_stations(path: Path, settings: Settings, text_columns: Container[str]) -> tuple[Station, ...]:
    rows = list(read_rows(path, NODE_COLUMNS))
    names = [name for name in rows[0].cells if name not in NODE_COLUMNS] if rows else []
    measured = {column.name.lower() for table in settings.tables.values() for column in table.columns}
    if taken := [name for name in names if name.lower() in measured | RESERVED_COLUMNS]:
        raise ScenarioError.at(path, 1, f"{taken[0]} is already the name of a table's column")
    if twin := repeated_name(names):
        raise ScenarioError.at(path, 1, f"the header names {twin} twice, since SQL ignores case")
    static: dict[str, Sequence[StaticValue]] = {}
    for name in names:
        declared: ColumnType | None = "text" if name in text_columns else None
        static[name] = typed_column(cells_of(name, rows), text_columns_advice(), declared=declared)
    stations: dict[int, Station] = {}
    for index, row in enumerate(rows):
        node, kind = row.integer("node", 0, MAX_NODE_ID), row.cells["kind"]
        if node in stations:
            raise row.error(f"node {node} is listed twice")
        if kind not in settings.tables and kind not in RESERVED_KINDS:
            raise row.error(f"kind must be base, gateway, relay or a table in scenario.toml, not {kind!r}")
        if (kind == "base") != (node == BASE):
            raise row.error(f"node {BASE}, and no other, must be the base")
        is_on_battery = kind not in ("base", "gateway")
        if (
            row.cells.get("battery_j")
            and row.number("battery_j", most=LARGEST_SETTING) <= 0
            and is_on_battery
        ):
            raise row.error("battery_j must be more than 0")
        x, y = (row.integer(axis, -MAX_COORDINATE_M, MAX_COORDINATE_M) for axis in "xy")
        stations[node] = Station(node, kind, x, y, {name: static[name][index] for name in names})
    if BASE not in stations:
        raise ScenarioError.at(path, 1, f"there is no node {BASE}, the base")
    if problem := beyond_limits(stations.values()):
        raise ScenarioError.at(path, None, problem)
    if not path.with_name("links.csv").exists() and (problem := too_crowded(stations.values(), settings)):
        raise ScenarioError.at(path, None, problem)
    return tuple(stations[node] for node in sorted(stations))


def read_queries(path: Path) -> tuple[ScheduledQuery, ...]:
    return tuple(ScheduledQuery(each.name, each.sql) for each in split_statements(read_text(path)))


def _scheduled(queries: Sequence[ScheduledQuery], schedule: Path) -> tuple[ScheduledQuery, ...]:
    names = {query.name for query in queries}
    times: dict[str, tuple[int, int | None]] = {}
    for row in read_rows(schedule, SCHEDULE_COLUMNS) if schedule.exists() else ():
        name, submit_ms, drop_ms = row.cells["query"], row.time_ms("submit_s") or 0, row.time_ms("drop_s")
        if name not in names:
            raise row.error(f"there is no query {name!r} in queries.sql")
        if name in times:
            raise row.error(f"{name} is scheduled twice")
        if drop_ms is not None and drop_ms < submit_ms:
            raise row.error(f"{name} is dropped before it is submitted")
        times[name] = submit_ms, drop_ms
    return tuple(
        replace(query, submit_ms=times[query.name][0], drop_ms=times[query.name][1])
        if query.name in times
        else query
        for query in queries
    )


def read_faults(path: Path | str, deployment: Deployment | None = None) -> tuple[Fault, ...]:
    """Faults in order of their start. Given a deployment, they must fit it."""
    faults, nodes = [], deployment.index_of if deployment else None
    for row in read_rows(Path(path), FAULT_COLUMNS):
        start_ms, end_ms, kind = row.time_ms("start_s"), row.time_ms("end_s"), row.cells["kind"]
        if start_ms is None:
            raise row.error("start_s is empty")
        if end_ms is not None and end_ms < start_ms:
            raise row.error("the fault ends before it starts")
        if kind not in FAULT_KINDS:
            raise row.error(f"kind must be one of {', '.join(FAULT_KINDS)}, not {kind!r}")
        fault = Fault(start_ms, end_ms, kind, row.nodes("nodes", nodes))
        if deployment and (problem := fault.misfit(deployment)):
            raise row.error(problem)
        back_ms = row.time_ms("back_s") if kind == "rollback" and "back_s" in row.cells else None
        faults.append(fault if back_ms is None else replace(fault, back_ms=back_ms))
    return tuple(sorted(faults, key=lambda fault: fault.start_ms))


def _read_links(path: Path, nodes: Collection[int]) -> dict[tuple[int, int], float]:
    links: dict[tuple[int, int], float] = {}
    for row in read_rows(path, LINK_COLUMNS):
        src, dst = row.integer("src"), row.integer("dst")
        if src not in nodes or dst not in nodes or src == dst:
            raise row.error("src and dst must be two different nodes of nodes.csv")
        if (src, dst) in links:
            raise row.error(f"the link from {src} to {dst} is listed twice")
        links[src, dst] = row.number("pdr", 0, 1)
    return links
