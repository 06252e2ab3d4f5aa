"""Makes a scenario from an authority's own files: stations by latitude and longitude, readings by date.

Field data is never clean. A line that cannot be used is set aside with its reason, and the rest goes
on. Only a fault that leaves nothing to run, such as having no base station, is an error.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

import numpy as np

from meshjoin.deployment import VALUE_MAX, Column, Deployment, Radio, Settings, Station, Table
from meshjoin.scenario.manifest import NAME, RESERVED_COLUMNS, RESERVED_KINDS
from meshjoin.scenario.model import Origin, Scenario, ScenarioError, Trace
from meshjoin.scenario.read import read_queries
from meshjoin.scenario.rows import Row, read_rows
from meshjoin.scenario.static_columns import typed

STATION_COLUMNS = ("station", "kind", "latitude", "longitude")
READING_COLUMNS = ("station", "time")
MOST_PLACES = 4  # with more, 16 bits would hold nothing above 0.3
ALIGNMENT = timedelta(hours=1)  # windows count from the start, so this makes them fall on the clock's minutes
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

Samples = dict[datetime, tuple[Decimal, ...]]


@dataclass(frozen=True)
class Sources:
    """`readings` gives each table's CSV file. Times that state no zone are taken as UTC."""

    stations: Path
    readings: Mapping[str, Path]
    queries: Path | None = None
    range_m: float = Radio.range_m
    warmup_s: int = 900


@dataclass
class Remarks:
    unused: list[str] = field(default_factory=list)  # a line each, with its file and number
    rounded: list[str] = field(default_factory=list)  # columns that lost decimal places

    @contextmanager
    def setting_aside(self) -> Iterator[None]:
        try:
            yield
        except ScenarioError as error:
            self.unused.append(str(error))


def import_scenario(sources: Sources, folder: Path) -> tuple[Scenario, Remarks]:
    """Builds the scenario in memory. The base becomes node 0 and the origin of x and y."""
    remarks = Remarks()
    rows = _usable_stations(sources, remarks)
    measured = {name: _usable_readings(name, path, rows, remarks) for name, path in sources.readings.items()}
    times = [
        time for _, by_station in measured.values() for samples in by_station.values() for time in samples
    ]
    start = min(times) - timedelta(seconds=sources.warmup_s)
    start -= (start - _EPOCH) % ALIGNMENT
    origin = Origin(rows[0].number("latitude"), rows[0].number("longitude"), start)
    stations = _stations(
        rows, origin, taken={name.lower() for names, _ in measured.values() for name in names}
    )
    tables, readings = {}, {}
    for name, (names, by_station) in measured.items():
        columns = tuple(_column(column, i, by_station, remarks) for i, column in enumerate(names))
        traces = {
            station.node: _trace(by_station.get(str(station.static["station"]), {}), columns, origin)
            for station in stations
            if station.kind == name
        }
        tables[name] = _table(name, columns, list(traces.values()))
        readings.update(traces)
    settings = Settings(
        name=folder.name,
        tables=tables,
        warmup_ms=origin.ts_ms_of(min(times)) // 60_000 * 60_000,
        duration_ms=(origin.ts_ms_of(max(times)) // 60_000 + 1) * 60_000,
        radio=Radio(range_m=sources.range_m),
    )
    queries = read_queries(sources.queries) if sources.queries else ()
    deployment = Deployment(settings, stations)
    return Scenario(folder, deployment, 1, frozenset(), queries, (), None, readings, origin), remarks


def _usable_stations(sources: Sources, remarks: Remarks) -> list[Row]:
    """The base first, then the others in file order."""
    rows: dict[str, Row] = {}
    for row in read_rows(sources.stations, STATION_COLUMNS):
        with remarks.setting_aside():
            name, kind = row.cells["station"], row.cells["kind"]
            if not name or name in rows:
                raise row.error(f"station {name!r} is listed twice" if name else "the station has no name")
            if kind not in RESERVED_KINDS and kind not in sources.readings:
                raise row.error(f"no readings were given for the kind {kind!r}")
            row.number("latitude", -89, 89)
            row.number("longitude", -180, 180)
            rows[name] = row
    bases = [row for row in rows.values() if row.cells["kind"] == "base"]
    if len(bases) != 1:
        problem = f"needs exactly one usable station of kind base, and has {len(bases)}"
        raise ScenarioError.at(sources.stations, bases[1].line if bases else None, problem)
    return bases + [row for row in rows.values() if row is not bases[0]]


def _stations(rows: Sequence[Row], origin: Origin, taken: set[str]) -> tuple[Station, ...]:
    """The name, and any further columns, become static columns that queries can use."""
    taken = taken | RESERVED_COLUMNS | set(STATION_COLUMNS)
    names = [name for name in rows[0].cells if name and name.lower() not in taken]
    static = {name: typed([row.cells[name] for row in rows]) for name in names}
    return tuple(
        Station(
            node,
            row.cells["kind"],
            *origin.xy_of(row.number("latitude"), row.number("longitude")),
            {"station": row.cells["station"]} | {name: column[node] for name, column in static.items()},
        )
        for node, row in enumerate(rows)
    )


def _usable_readings(
    table: str, path: Path, stations: Sequence[Row], remarks: Remarks
) -> tuple[list[str], dict[str, Samples]]:
    if table in RESERVED_KINDS or not NAME.fullmatch(table):
        raise ScenarioError.at(path, None, f"{table!r} cannot be the name of a table")
    sensors = {row.cells["station"] for row in stations if row.cells["kind"] == table}
    by_station: dict[str, Samples] = defaultdict(dict)
    columns: list[str] = []
    already_unused = len(remarks.unused)
    for row in read_rows(path, READING_COLUMNS):
        columns = columns or _measured_columns(row)
        with remarks.setting_aside():
            name, time = row.cells["station"], _time(row)
            if name not in sensors:
                raise row.error(f"{name!r} is not a usable {table} station")
            if time in by_station[name]:
                raise row.error(f"{name} already has a reading at this time")
            for column in columns:
                row.number(column, -VALUE_MAX, VALUE_MAX)
            by_station[name][time] = tuple(Decimal(row.cells[column]) for column in columns)
    if not any(by_station.values()):
        example = "".join(f" ({problem})" for problem in remarks.unused[already_unused:][:1])
        raise ScenarioError.at(path, None, f"has no usable reading{example}")
    return columns, by_station


def _measured_columns(row: Row) -> list[str]:
    columns = [name for name in row.cells if name and name not in READING_COLUMNS]
    if not columns:
        raise ScenarioError.at(row.path, 1, "the header names no measured column")
    for name in columns:
        if name.lower() in RESERVED_COLUMNS or not NAME.fullmatch(name):
            raise ScenarioError.at(row.path, 1, f"{name!r} cannot be the name of a measured column")
    return columns


def _time(row: Row) -> datetime:
    try:
        time = datetime.fromisoformat(row.cells["time"])
    except ValueError:
        raise row.error(f"time must look like 2026-03-01T14:05:00Z, not {row.cells['time']!r}") from None
    return time.replace(microsecond=time.microsecond // 1000 * 1000, tzinfo=time.tzinfo or UTC)


def _column(name: str, index: int, by_station: Mapping[str, Samples], remarks: Remarks) -> Column:
    """As many decimal places as the data has, or as 16 bits leave room for."""
    values = {values[index] for samples in by_station.values() for values in samples.values()}
    places = max(0, *(-int(value.normalize().as_tuple().exponent) for value in values))
    largest = max(map(abs, values))
    scale = max(scale for scale in range(min(places, MOST_PLACES) + 1) if largest.scaleb(scale) <= VALUE_MAX)
    if scale < places:
        remarks.rounded.append(f"{name} is rounded to {scale} decimal places, to fit 16 bits")
    return Column(name, len(str(VALUE_MAX)), scale)


def _trace(samples: Samples, columns: Sequence[Column], origin: Origin) -> Trace:
    times = sorted(samples)
    scaled = [
        int(value.scaleb(column.scale).to_integral_value(ROUND_HALF_UP))
        for time in times
        for value, column in zip(samples[time], columns, strict=True)
    ]
    ts = np.array([origin.ts_ms_of(time) for time in times], dtype=np.int64)
    return Trace(ts, np.array(scaled, dtype=np.int16).reshape(len(times), len(columns)))


def _table(name: str, columns: tuple[Column, ...], traces: Sequence[Trace]) -> Table:
    """The period is the usual gap between samples, and the burst is whatever the shortest gap needs."""
    gaps_ms = np.concatenate([np.diff(trace.ts) for trace in traces])
    if not len(gaps_ms):
        raise ScenarioError(f"no {name} station has two readings, so the sampling period cannot be told")
    period_ms = int(np.percentile(gaps_ms, 50, method="lower"))
    return Table(name, period_ms, -(-period_ms // int(gaps_ms.min())), columns)
