"""From an authority's list of stations to a new deployment."""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime, time
from pathlib import Path
from zoneinfo import ZoneInfo

from meshjoin.deployment import ENDLESS_MS, Column, Deployment, Settings, Table
from meshjoin.scenario.importer.sources import Remarks, Sources
from meshjoin.scenario.importer.stations import as_stations, usable_stations
from meshjoin.scenario.model import ScenarioError
from meshjoin.station.folder import Site

USUAL_SENSORS = {"rain": ["mm"], "soil": ["saturation"]}
USUAL_PERIOD_MS = 10_000
USUAL_PRECISION, USUAL_SCALE = 5, 1
FORMING_MS = 300_000  # for a new mesh to find its routes. No window is owed before that


def commission(
    name: str, stations: Path, sensors: Mapping[str, Sequence[str]], zone: str, gateway: str, now: datetime
) -> tuple[Deployment, Site, list[str]]:
    """Also returns remarks on what had to be renamed. A line that cannot be used is an error.

    Windows count from the start. That is the last midnight, so they fall on the local clock's hours.
    """
    remarks, sources = Remarks(), Sources(stations, dict.fromkeys(sensors, stations))
    rows = usable_stations(sources, remarks)
    if remarks.unused:
        hint = remarks.unused[0].replace("no readings were given", "no --sensor was given")
        raise ScenarioError(f"{hint} ({len(remarks.unused)} such lines in all)")
    midnight = datetime.combine(now.astimezone(ZoneInfo(zone)).date(), time(), ZoneInfo(zone))
    latitude, longitude = rows[0].number("latitude"), rows[0].number("longitude")
    start = datetime.fromisoformat(midnight.isoformat())
    site = Site(gateway=gateway, zone=zone, start=start, latitude=latitude, longitude=longitude)
    kinds = {row.cells["kind"] for row in rows}
    tables = {kind: _table(kind, columns) for kind, columns in sensors.items() if kind in kinds}
    if not tables:
        raise ScenarioError.at(stations, None, "has no station that measures anything")
    measured = [column.name for table in tables.values() for column in table.columns]
    warmup_ms = site.origin.ts_ms_of(now.astimezone(UTC)) // 60_000 * 60_000 + FORMING_MS
    settings = Settings(name, tables, warmup_ms, ENDLESS_MS, drain_ms=0)
    deployment = Deployment(settings, as_stations(rows, site.origin, measured, sources, remarks))
    return deployment, site, remarks.changes


def _table(kind: str, columns: Sequence[str]) -> Table:
    return Table(kind, USUAL_PERIOD_MS, 1, tuple(Column(c, USUAL_PRECISION, USUAL_SCALE) for c in columns))
