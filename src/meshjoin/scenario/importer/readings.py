"""From a CSV file of readings to a table and its sensors' traces, with every value exact.

A node keeps a value in 16 bits. Where the data does not fit that, or has gaps, the import stops and names
the options, because each of them either loses something or changes what a query costs.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import ROUND_HALF_UP, Decimal

import numpy as np

from meshjoin.deployment import NULL_VALUE, VALUE_MAX, VALUE_MIN, Column, Table
from meshjoin.scenario.importer.sources import Gaps, Remarks, Sources, number_in, read_field_rows
from meshjoin.scenario.manifest import NAME, RESERVED_COLUMNS, RESERVED_KINDS
from meshjoin.scenario.model import YEARS, Origin, ScenarioError, Trace
from meshjoin.scenario.rows import Row

READING_COLUMNS = ("station", "time")
MOST_PLACES = 9

_TIME = re.compile(  # Python alone takes anything for the separator, and any fraction for one of a second
    r"\d{4}-?\d\d-?\d\d([Tt ]\d\d(Z|:?\d\d(:?\d\d([.,]\d+)?)? ?(Z|[+-](0\d|1[0-4])(:?[0-5]\d)?)?)?)?"
)


@dataclass(frozen=True)
class Reading:
    """`values` lacks the columns that had no value."""

    row: Row
    time: datetime
    values: dict[str, Decimal]


@dataclass(frozen=True)
class Readings:
    """One table's usable readings. Only a nullable column has gaps."""

    table: str
    columns: tuple[Column, ...]
    readings: Sequence[Reading]


def usable_readings(table: str, kinds: Mapping[str, str], sources: Sources, remarks: Remarks) -> Readings:
    """`kinds` gives the kind of each usable station. A column that this kind never measures is left out."""
    path, already_unused = sources.readings[table], len(remarks.unused)
    if table.lower() in RESERVED_KINDS or not NAME.fullmatch(table):
        raise ScenarioError.at(path, None, f"{table!r} cannot be the name of a table")
    readings = _parsed(table, kinds, sources, remarks)
    measured = {name for reading in readings for name in reading.values}
    headers = [name for reading in readings[:1] for name in reading.row.cells if name not in READING_COLUMNS]
    names = [name for name in headers if name in measured]
    remarks.changes += [
        f"{path}: no {table} station has a {name}" for name in headers if name not in measured
    ]
    if reserved := [name for name in names if name.lower() in RESERVED_COLUMNS]:
        raise ScenarioError.at(path, 1, f"{reserved[0]!r} cannot be the name of a measured column")
    readings = _with_gaps_settled(readings, names, sources, remarks)
    if not readings:
        example = "".join(f" ({problem})" for problem in remarks.unused[already_unused:][:1])
        raise ScenarioError.at(path, None, f"has no usable reading{example}")
    return Readings(table, tuple(_column(name, readings, sources, remarks) for name in names), readings)


def _parsed(table: str, kinds: Mapping[str, str], sources: Sources, remarks: Remarks) -> list[Reading]:
    """Several kinds may share a file. A line with no value at all is a sample that was not taken."""
    path = sources.readings[table]
    others = {kind for kind, file in sources.readings.items() if file == path and kind != table}
    readings: dict[tuple[str, datetime], Reading] = {}
    markers: Counter[str] = Counter()
    for row in read_field_rows(path, READING_COLUMNS, remarks):
        station = row.cells["station"]
        if kinds.get(station) in others:
            continue
        with remarks.setting_aside():
            if kinds.get(station) != table:
                raise row.error(f"{station!r} is not a usable station of a kind that this file was given for")
            reading = Reading(row, _time(row), _values(row, sources, markers, remarks))
            if reading.values and readings.setdefault((station, reading.time), reading) is not reading:
                raise row.error(f"{station} already has a reading at this time")
    _require_no_spans(readings.values())
    remarks.changes += [f"{path}: {marker} is taken as no value ({n} cells)" for marker, n in markers.items()]
    return list(readings.values())


def _require_no_spans(readings: Iterable[Reading]) -> None:
    """10:00-10:15 reads as a time with a zone. But a station has at most two zones, in winter and summer."""
    zones = defaultdict[str, set[timedelta]](set)
    for reading in readings:
        if (offset := reading.time.utcoffset()) and offset < timedelta(0):
            (own := zones[reading.row.cells["station"]]).add(offset)
            if len(own) > 2:
                raise reading.row.error(f"time must be a moment, but {reading.row.cells['time']!r} is a span")


def _values(row: Row, sources: Sources, markers: Counter[str], remarks: Remarks) -> dict[str, Decimal]:
    values = {}
    for name, cell in row.cells.items():
        if name in READING_COLUMNS or not cell:
            continue
        if sources.is_missing(cell):
            markers[cell] += 1
        elif (number := number_in(cell)) is None:
            remarks.unused.append(str(row.error(f"{name} must be a number, not {cell!r}")))
        else:
            values[name] = number
    return values


def _time(row: Row) -> datetime:
    try:
        time = datetime.fromisoformat(row.cells["time"] if _TIME.fullmatch(row.cells["time"]) else "")
    except ValueError:
        raise row.error(f"time must look like 2026-03-01T14:05:00Z, not {row.cells['time']!r}") from None
    if time.year not in YEARS:
        raise row.error(f"time must be in the years {YEARS[0]} to {YEARS[-1]}, not {row.cells['time']!r}")
    return time.replace(microsecond=time.microsecond // 1000 * 1000, tzinfo=time.tzinfo or UTC)


def _with_gaps_settled(
    readings: list[Reading], names: list[str], sources: Sources, remarks: Remarks
) -> list[Reading]:
    partial = [reading for reading in readings if len(reading.values) < len(names)]
    if not partial or sources.gaps == Gaps.FLAG:
        return readings
    if sources.gaps is None:
        name = next(name for name in names if name not in partial[0].values)
        raise partial[0].row.error(
            f"there is no {name} ({len(partial)} lines have such gaps). "
            "--gaps flag keeps their other values, with NULL in each gap; --gaps drop leaves them out"
        )
    remarks.unused += [str(reading.row.error("some of its values are missing")) for reading in partial]
    return [reading for reading in readings if len(reading.values) == len(names)]


def _column(name: str, readings: Sequence[Reading], sources: Sources, remarks: Remarks) -> Column:
    """As many decimal places as the data has. Fewer only if the user has allowed it."""
    gaps = sum(name not in reading.values for reading in readings)
    readings = [reading for reading in readings if name in reading.values]
    least = NULL_VALUE + 1 if gaps else VALUE_MIN
    places = max(map(_places, {reading.values[name] for reading in readings}))
    ends = [pick(readings, key=lambda reading: reading.values[name]) for pick in (min, max)]
    row = max(ends, key=lambda reading: abs(reading.values[name])).row
    scales = [
        scale
        for scale in range(min(places, MOST_PLACES) + 1)
        if all(least <= _scaled(end.values[name], scale) <= VALUE_MAX for end in ends)
    ]
    if not scales or (scales[-1] < places and name not in sources.may_round):
        problem = (
            f"{name} is {row.cells[name]} here, and has up to {places} decimal places: too much for 16 bits"
        )
        remedy = f"allow --round {name}, which keeps {scales[-1]}" if scales else "give it in a larger unit"
        raise row.error(
            f"{problem}. If that stands for no value, add --missing={row.cells[name]}; else {remedy}"
        )
    if (scale := scales[-1]) < places:
        remarks.changes.append(f"{row.path}: {name} is rounded to {scale} decimal places, to fit 16 bits")
    if gaps:
        remarks.changes.append(f"{row.path}: {name} is NULL in its gaps ({gaps} readings)")
    return Column(name, max(len(str(VALUE_MAX)), scale), scale, nullable=gaps > 0)


def _places(value: Decimal) -> int:
    return len(f"{value:f}".partition(".")[2].rstrip("0"))


def _scaled(value: Decimal | None, scale: int) -> int:
    return NULL_VALUE if value is None else int(value.scaleb(scale).to_integral_value(ROUND_HALF_UP))


def as_traces(measured: Readings, nodes: Mapping[str, int], origin: Origin) -> dict[int, Trace]:
    """`nodes` gives the id of each of the table's stations, by its name."""
    by_node: dict[int, list[Reading]] = {node: [] for node in nodes.values()}
    for reading in sorted(measured.readings, key=lambda reading: reading.time):
        by_node[nodes[reading.row.cells["station"]]].append(reading)
    traces = {}
    for node, readings in by_node.items():
        ts = np.array([origin.ts_ms_of(reading.time) for reading in readings], dtype=np.int64)
        values = [[_scaled(each.values.get(c.name), c.scale) for c in measured.columns] for each in readings]
        traces[node] = Trace(ts, np.array(values, dtype=np.int16).reshape(len(ts), len(measured.columns)))
    return traces


def as_table(measured: Readings, traces: Mapping[int, Trace]) -> Table:
    """The period is the usual gap between samples, and the burst is whatever the shortest gap needs."""
    name, gaps_ms = measured.table, np.concatenate([np.diff(trace.ts) for trace in traces.values()])
    if not len(gaps_ms):
        raise ScenarioError(f"no {name} station has two readings, so the sampling period cannot be told")
    period_ms = int(np.percentile(gaps_ms, 50, method="lower"))
    return Table(name, period_ms, -(-period_ms // int(gaps_ms.min())), measured.columns)
