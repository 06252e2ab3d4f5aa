"""What is known about a deployment before any frame is sent.

A node is given the `Settings` and its own `Station`. The base is given the whole `Deployment`.
Everything else is learnt over the air. Measured values are integers in units of their column's
last decimal place: 8.5 in a DECIMAL(5,1) column is 85.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from enum import StrEnum
from functools import cached_property
from typing import Any, Literal

from meshjoin.fleet import Fleet
from meshjoin.listening import HOP_PERIODS, STATE_BYTES, Listening
from meshjoin.registry import Registry, StaticValue, Station

BASE = 0
GATEWAY = "gateway"  # the kind of a radio with mains power and a wire to the base. Node 0 has one too
MOST_NODES = 30_000  # on batteries
DAY_MS = 86_400_000
FOR_EVER_MS = 10**12  # the duration of a deployment: 31 years, which the engine's times span
CROWD_US = 4_000_000  # of air time for one frame from each node. With less, the usual times leave room enough
CROWD_FULL_FRAMES = 24  # and so they do with less than this, as they count in full frames
USUAL_FRAME_BYTES = 40  # few are longer, however much the radio allows
LONGEST_FRAME_MS = 100  # with slower ones, a lost frame cannot be repaired within a deadline
UNCUT_FRAME_BYTES = 255  # that even the slowest radio may use, if it allows them
SAMPLED_IDLE_MW = 0.09  # for sensing, logging and sleep alone
LEARNING_MS, SAMPLED_LEARNING_MS = 30_000, 240_000  # in which a mesh that is switched on gets the time
USUAL_DRIFT_PPM, MOST_DRIFT_PPM = 40, 500  # a watch crystal is within 20 when new and mild, and ages
LONGEST_PULSE_MS = 1_200_000
PULSE_PPM_MS = 60_000_000  # in which a bound grows by 0.15 s, so that several can be missed with no doubt
SAMPLED_PULSE_MS = 150_000  # with the usual crystal. Wander then takes about a third of the MAC's guard
PULSE_BYTES, PULSE_TRIES = (8, 16), 1.5  # of a question and its answer, and how often each is sent
MAX_NODE_ID = 65_534
MOST_GATEWAYS = 120  # besides node 0
NARROW_BITS, WIDE_BITS = 16, 32
VALUE_MIN, VALUE_MAX = -(2**31), 2**31 - 1  # of any column. Each has its own `limits` within these

STATIC_PRECISION, STATIC_SCALE = 18, 3  # a decimal in nodes.csv or a lookup table is a DECIMAL(18,3)
PRECISE_PRECISION, PRECISE_SCALE = 24, 9  # of a lookup table's column that needs more places, as a rating's
GEOMETRY_COLUMN = "geometry"

Values = tuple[int, ...]
Limits = tuple[tuple[int, int], ...]  # by column
ColumnType = Literal["integer", "decimal", "precise", "text"]
_TYPES: dict[type, ColumnType] = {str: "text", Decimal: "decimal", int: "integer"}


def beyond_limits(stations: Iterable[Station]) -> str | None:
    """Why no base would take on this mesh."""
    kinds = [station.kind for station in stations if station.node != BASE and not station.is_absent]
    gateways = kinds.count(GATEWAY)
    for what, count, most in (
        ("gateways", gateways, MOST_GATEWAYS),
        ("nodes", len(kinds) - gateways, MOST_NODES),
    ):
        if count > most:
            return f"that is {count:,} {what} besides the base, and one base takes {most:,}: divide the mesh"
    return None


def type_of(cells: Iterable[StaticValue]) -> ColumnType | None:
    """None if all are NULL."""
    samples = {type(cell): cell for cell in cells}
    if str not in samples and isinstance(cell := samples.get(Decimal), Decimal) and _is_precise(cell):
        return "precise"
    return next((name for kind, name in _TYPES.items() if kind in samples), None)


def _is_precise(cell: Decimal) -> bool:
    """All of a column's decimals have as many places as its type."""
    return cell.as_tuple().exponent == -PRECISE_SCALE


@dataclass(frozen=True)
class Column:
    name: str
    precision: int
    scale: int
    # Gains readings that lack this value. The gain was not measured. Off, since a sum of such a column is
    # folded in the mesh only under IS NOT NULL. Turn it on for a sensor with gaps. See
    # journal/decisions/import.md.
    nullable: bool = False
    # WIDE_BITS gains values beyond 32,767. It is not the default, since a log of one such column is a seventh
    # shorter, and a product of three is left to the base. It is chosen for data that needs it. See
    # journal/decisions/wide-readings.md.
    bits: int = NARROW_BITS
    # What a sound sensor keeps to: a range, and the most between two readings. Others clear no alarm.
    least: int | None = field(default=None, repr=False)
    most: int | None = field(default=None, repr=False)
    step: int | None = field(default=None, repr=False)

    @classmethod
    def filling(cls, name: str, bits: int, scale: int, nullable: bool = False) -> "Column":
        """With as many digits as its bits can fill."""
        return cls(name, max(len(str(limits_of(bits)[1])), scale), scale, nullable, bits)

    @property
    def limits(self) -> tuple[int, int]:
        """The least and the greatest that a node can keep."""
        return limits_of(self.bits)

    @property
    def null(self) -> int:
        """Stands for NULL, if the column is nullable. To a node, it is a number like any other."""
        return self.limits[0]


def limits_of(bits: int) -> tuple[int, int]:
    return -(1 << bits - 1), (1 << bits - 1) - 1


def value_range(column: Column) -> tuple[int, int]:
    """The scaled values that fit both the column's digits and its bits."""
    most = 10**column.precision - 1
    return max(column.limits[0] + column.nullable, -most), min(column.limits[1], most)


@dataclass(frozen=True)
class Table:
    name: str
    period_ms: int
    burst: int
    columns: tuple[Column, ...]
    tips_only: bool = field(default=False, repr=False)  # its sensors are silent while it is dry

    @cached_property
    def limits(self) -> Limits:
        return tuple(column.limits for column in self.columns)


class MacKind(StrEnum):
    SCHEDULED = "scheduled"  # is kept clear of collisions, and listens, for free
    SAMPLED = "sampled"  # collides, and pays to listen


@dataclass(frozen=True)
class Hardware:
    ram_bytes: int = 32_768
    flash_bytes: int = 524_288
    battery_j: float = 21_600
    idle_mw: float = 0.33  # with a scheduled radio's listening

    def for_radio(self, radio: "Radio") -> "Hardware":
        """A sampled radio's listening is billed as it happens, so the usual idle power leaves that out."""
        is_usual = self.idle_mw == Hardware.idle_mw
        return replace(self, idle_mw=SAMPLED_IDLE_MW) if radio.is_sampled and is_usual else self


@dataclass(frozen=True)
class Radio:
    range_m: float = 250
    loss: float = 0.15
    bitrate: int = 20_000
    payload_bytes: int = 40
    overhead_bytes: int = 20
    hop_latency_ms: int = 50
    wake_ms: float = 1
    tx_mw: float = 67
    rx_mw: float = 24
    mac: MacKind = MacKind.SCHEDULED

    @property
    def is_sampled(self) -> bool:
        return self.mac == MacKind.SAMPLED

    @property
    def listening(self) -> Listening:
        """Of a sampled radio."""
        return Listening.of(self.bitrate, self.wake_ms, self.usual_airtime_us)

    @property
    def mac_bytes(self) -> int:
        """Of a node's RAM."""
        return STATE_BYTES * self.is_sampled

    @property
    def hop_wait_ms(self) -> int:
        """For which a frame waits for its turn, on a clear channel."""
        return int(HOP_PERIODS * self.listening.period_us) // 1000 if self.is_sampled else self.hop_latency_ms

    @property
    def frame_bytes(self) -> int:
        """The longest payload that is used. Every timer is a multiple of the time that it takes."""
        return min(self.payload_bytes, max(LONGEST_FRAME_MS * self.bitrate // 8_000, UNCUT_FRAME_BYTES))

    @property
    def usual_airtime_us(self) -> int:
        return self.airtime_us(min(self.payload_bytes, USUAL_FRAME_BYTES))

    def airtime_us(self, payload_bytes: int) -> int:
        return (self.overhead_bytes + payload_bytes) * 8_000_000 // self.bitrate

    def awake_s(self, payload_bytes: float) -> float:
        """How long sender and addressee each pay for one frame."""
        return (self.overhead_bytes + payload_bytes) * 8 / self.bitrate + self.wake_ms / 1000


@dataclass(frozen=True)
class Settings:
    name: str
    tables: Mapping[str, Table]
    warmup_ms: int
    duration_ms: int
    drain_ms: int = 120_000
    deadline_ms: int = 60_000
    season_days: float = 180
    must_last_season: bool = True
    hardware: Hardware = Hardware()
    radio: Radio = Radio()
    start_unix_ms: int | None = field(default=None, repr=False)
    """When `ts` was 0, in milliseconds since 1970 UTC. None if the mesh has no calendar."""
    switched_on_ms: int = field(default=0, repr=False)
    """When the mesh is commissioned: its survey begins, its batteries are new, and a season starts."""
    first_warmup_ms: int | None = field(default=None, repr=False)
    """If the mesh has been commissioned again: the end of its first warm-up, from which windows are owed."""
    crowd: int = field(default=0, repr=False)
    """The nodes in earshot of each other, if they are a crowd. `Deployment` works it out from the map."""
    in_crowd: frozenset[int] = field(default=frozenset(), repr=False)
    """Those that stand in one, unless the whole mesh does. A node is told only whether it is among them."""
    has_gateways: bool = field(default=False, repr=False)
    """Besides node 0. `Deployment` works that out too. No node is told which they are."""
    zone_nodes: int = 1_000
    """A mesh with more is divided among its gateways, into zones of at most so many where it can be."""
    drift_ppm: float = 0
    """The data sheet's bound on a crystal's error. With none, nodes are told the time."""

    @property
    def resting_mw(self) -> float:
        """What a node draws if no query runs."""
        listening_mw = self.radio.is_sampled * self.radio.listening.duty * self.radio.rx_mw
        return self.hardware.idle_mw + listening_mw + (self._timekeeping_mw if self.drift_ppm else 0)

    @property
    def pulse_ms(self) -> int:
        """At most, between two times that a node asks for the time."""
        pulse_ms = min(PULSE_PPM_MS / self.drift_ppm, LONGEST_PULSE_MS)
        if self.radio.is_sampled:  # the error of a rate that wanders grows with the square of the time
            pulse_ms = min(pulse_ms, SAMPLED_PULSE_MS * math.sqrt(USUAL_DRIFT_PPM / self.drift_ppm))
        return round(pulse_ms)

    @property
    def _timekeeping_mw(self) -> float:
        """On average a node asks once in a pulse, and is asked once."""
        radio = self.radio
        meeting_mj = sum(radio.listening.meeting_mj(radio.tx_mw, radio.rx_mw)) if radio.is_sampled else 0
        on_s = sum(radio.awake_s(size) for size in PULSE_BYTES)
        exchange_mj = on_s * (radio.tx_mw + radio.rx_mw) + len(PULSE_BYTES) * meeting_mj
        return PULSE_TRIES * exchange_mj * 1000 / self.pulse_ms

    @property
    def survey_from_ms(self) -> int:
        """Where nodes have to learn the time, they are first given a moment for that."""
        learning_ms = SAMPLED_LEARNING_MS if self.radio.is_sampled else LEARNING_MS
        return self.switched_on_ms + min(learning_ms, self.age_ms(self.warmup_ms) // 8) * (self.drift_ppm > 0)

    @property
    def finish_ms(self) -> int:
        return self.duration_ms + self.drain_ms

    @property
    def first_switched_on_ms(self) -> int:
        """In its first season."""
        later_ms = 0 if self.first_warmup_ms is None else self.warmup_ms - self.first_warmup_ms
        return max(self.switched_on_ms - later_ms, 0)

    def on_sampled_radio(self) -> "Settings":
        radio = replace(self.radio, mac=MacKind.SAMPLED)
        return replace(self, radio=radio, hardware=self.hardware.for_radio(radio))

    def time_of(self, time_ms: int) -> datetime | None:
        """In UTC, if the mesh has a calendar."""
        if self.start_unix_ms is None:
            return None
        return datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=self.start_unix_ms + time_ms)

    def age_ms(self, now_ms: int) -> int:
        return max(now_ms - self.switched_on_ms, 0)

    def season_left_days(self, now_ms: int) -> float:
        """Each season is followed by another of the same length."""
        return self.season_days - self.age_ms(now_ms) / DAY_MS % self.season_days


@dataclass(frozen=True)
class Lookup:
    """A table that does not change, such as thresholds by catchment.

    In a table of polygons the last column is GEOMETRY_COLUMN, which holds GeoJSON geometries as text.
    """

    columns: tuple[str, ...]
    rows: tuple[tuple[StaticValue, ...], ...]
    types: tuple[ColumnType | None, ...] = field(default=(), repr=False)
    """By default, those of its values. A column that has never had one has None, and is text to SQL."""

    def __post_init__(self) -> None:
        if not self.types:
            shown = (type_of(row[k] for row in self.rows) for k in range(len(self.columns)))
            object.__setattr__(self, "types", tuple(shown))

    @property
    def type_by_column(self) -> dict[str, ColumnType]:
        """By its name in lower case, for those that have one."""
        return {name.lower(): kind for name, kind in zip(self.columns, self.types, strict=True) if kind}

    def as_json(self) -> dict[str, Any]:
        """JSON has no exact decimals, so each is written as {"decimal": its digits}."""
        rows = [[{"decimal": str(v)} if isinstance(v, Decimal) else v for v in row] for row in self.rows]
        return {"columns": list(self.columns), "types": list(self.types), "rows": rows}

    @classmethod
    def of_json(cls, plain: Mapping[str, Any]) -> "Lookup":
        rows = (
            tuple(Decimal(v["decimal"]) if isinstance(v, dict) else v for v in row) for row in plain["rows"]
        )
        return cls(tuple(plain["columns"]), tuple(rows), tuple(plain.get("types", ())))


@dataclass(frozen=True)
class History:
    """Snapshots of one table in a past season, column by column. Rows with equal `ts` belong together."""

    node: Sequence[int]
    ts: Sequence[int]
    columns: tuple[Sequence[int], ...]


@dataclass(frozen=True)
class Deployment:
    """The base comes first in `stations`. Arrays are indexed by that order: see `registry`."""

    settings: Settings
    stations: tuple[Station, ...]
    history: Mapping[str, History] = field(default_factory=dict)
    lookups: Mapping[str, Lookup] = field(default_factory=dict)
    alarm_rules: Mapping[str, str] = field(default_factory=dict)
    """As JSON, by query. The base sets each once, when that query first runs."""
    changed_fleet: Fleet | None = field(default=None, repr=False)

    def __post_init__(self) -> None:
        radio, stations = self.settings.radio, self.fleet.first
        least_us = max(CROWD_US, CROWD_FULL_FRAMES * radio.airtime_us(radio.frame_bytes))
        most_us = 1000 * self.settings.deadline_ms // 3  # longer tries would not fit into a round
        near = _in_earshot(stations, radio.range_m, over=least_us // max(radio.usual_airtime_us, 1))
        has_base = bool(near) and stations[0].node in near
        if has_base and all(_apart_m(stations[0], s) <= 2 * radio.range_m for s in stations):
            crowd, in_crowd = near[stations[0].node], frozenset[int]()
        else:
            crowd, in_crowd = max(near.values(), default=0), frozenset(near)
        crowd *= crowd * radio.usual_airtime_us <= most_us
        settings = replace(self.settings, crowd=crowd, in_crowd=in_crowd, has_gateways=len(self.gateways) > 1)
        if settings != self.settings:
            object.__setattr__(self, "settings", settings)

    @cached_property
    def gateways(self) -> list[int]:
        """The indexes of the stations that have mains power and a wire, node 0 first."""
        return [index for index, each in enumerate(self.stations) if index == BASE or self.is_gateway(each)]

    def is_gateway(self, station: Station) -> bool:
        """By its kind. In a run from before there were gateways, that may be the name of a sensor table."""
        return station.kind == GATEWAY and GATEWAY not in self.settings.tables

    @cached_property
    def present_gateways(self) -> list[int]:
        return [index for index in self.gateways if not self.stations[index].is_absent]

    @cached_property
    def on_battery(self) -> list[int]:
        """The indexes of the stations that are no gateways."""
        return sorted(set(range(len(self.stations))).difference(self.gateways))

    @cached_property
    def fleet(self) -> Fleet:
        return self.changed_fleet or Fleet(self.stations, len(self.settings.tables))

    def as_of(self, version: int) -> "Deployment":
        """With the fleet that there was once that version had been loaded."""
        version = max((each for each, _ in self.fleet.changes if each <= version), default=0)
        if version == self.fleet.version:
            return self
        fleet = replace(self.fleet, version=version)
        return replace(self, stations=fleet.stations, changed_fleet=fleet)

    @cached_property
    def registry(self) -> Registry:
        return Registry(self.stations)

    def __getstate__(self) -> dict[str, Any]:
        """A copy, since one thread may pickle it while another fills in a cached property."""
        return vars(self).copy()

    @cached_property
    def index_of(self) -> dict[int, int]:
        return self.registry.index_of

    @cached_property
    def width(self) -> int:
        """The most columns that any table has."""
        return max((len(table.columns) for table in self.settings.tables.values()), default=0)

    @cached_property
    def limits(self) -> list[Limits]:
        """By station: those of its table, or none."""
        by_kind = {name: table.limits for name, table in self.settings.tables.items()}
        return [by_kind.get(station.kind, ()) for station in self.stations]

    def lasting_until(self, finish_ms: int) -> "Deployment":
        """The same deployment, finishing then. Only the drain changes, so the same windows are owed."""
        return replace(self, settings=replace(self.settings, drain_ms=finish_ms - self.settings.duration_ms))

    def battery_j(self, station: Station) -> float:
        """A `battery_j` column in nodes.csv gives nodes unequal batteries."""
        return float(station.fitted_j or station.static.get("battery_j") or self.settings.hardware.battery_j)


def _apart_m(one: Station, other: Station) -> float:
    return math.hypot(one.x - other.x, one.y - other.y)


def _in_earshot(stations: Sequence[Station], range_m: float, over: int) -> dict[int, int]:
    """By node: how many others are in its range, where they are over so many."""
    cells: dict[tuple[float, float], list[Station]] = {}
    for each in stations if len(stations) > over else ():
        cells.setdefault((each.x // range_m, each.y // range_m), []).append(each)
    counts = {}
    for (x, y), own in cells.items():
        around = [s for dx in (-1, 0, 1) for dy in (-1, 0, 1) for s in cells.get((x + dx, y + dy), ())]
        for each in own if len(around) > over else ():
            counts[each.node] = sum(_apart_m(each, other) <= range_m for other in around) - 1
    return {node: count for node, count in counts.items() if count > over}
