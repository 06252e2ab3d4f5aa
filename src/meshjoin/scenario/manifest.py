"""scenario.toml, both ways.

The models below say what a valid file is. A key that they do not know may be a misspelling or a
later addition to the format, so it gets a warning and stops nothing. Defaults come from
`meshjoin.deployment`, their one home.
"""

import json
import re
import tomllib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import asdict, dataclass
from difflib import get_close_matches
from pathlib import Path
from typing import Annotated, Any

from pydantic import (
    AwareDatetime,
    BaseModel,
    ConfigDict,
    Field,
    ValidationError,
    ValidationInfo,
    ValidatorFunctionWrapHandler,
    field_validator,
)

from meshjoin.deployment import (
    GATEWAY,
    MOST_DRIFT_PPM,
    NARROW_BITS,
    WIDE_BITS,
    Column,
    Deployment,
    Hardware,
    MacKind,
    Radio,
    Settings,
    Table,
)
from meshjoin.scenario.model import (
    LARGEST_SETTING,
    LEAST_FLASH_BYTES,
    LEAST_PAYLOAD_BYTES,
    LEAST_RAM_BYTES,
    MOST_PAYLOAD_BYTES,
    YEARS,
    Air,
    Origin,
    Scenario,
    ScenarioError,
)
from meshjoin.scenario.rows import TOO_LARGE, read_text, warn
from meshjoin.scenario.static_columns import reads_as_text
from meshjoin.wire.codec import MOST_TABLES
from meshjoin.wire.series import MAX_COLUMNS

RESERVED_COLUMNS = frozenset({"node", "ts", "pos", "kind", "x", "y"})
RESERVED_KINDS = frozenset({"base", "gateway", "relay"})
NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]*")
_DECIMAL = re.compile(r"DECIMAL\s*\(\s*(\d{1,9})\s*(?:,\s*(\d{1,9})\s*)?\)", re.IGNORECASE)
_MAX_PRECISION = 38

Whole = Annotated[int, Field(ge=0, le=LARGEST_SETTING)]
Count = Annotated[int, Field(gt=0, le=LARGEST_SETTING)]
NonNegative = Annotated[float, Field(ge=0, le=LARGEST_SETTING)]
Positive = Annotated[float, Field(ge=0.001, le=LARGEST_SETTING)]


class _Section(BaseModel):
    model_config = ConfigDict(allow_inf_nan=False, extra="allow")

    @field_validator("*", mode="wrap")
    @classmethod
    def _spare_a_run(cls, value: Any, check: ValidatorFunctionWrapHandler, info: ValidationInfo) -> Any:
        try:
            return check(value)
        except ValidationError as error:
            most = error.errors()[0].get("ctx", {}).get("le")
            if info.context and most == LARGEST_SETTING:
                return type(most)(value)
            raise

    def known(self) -> dict[str, Any]:
        return {key: getattr(self, key) for key in type(self).model_fields}


class _Node(_Section):
    ram_bytes: Count = Field(default=Hardware.ram_bytes, ge=LEAST_RAM_BYTES)
    flash_bytes: Count = Field(default=Hardware.flash_bytes, ge=LEAST_FLASH_BYTES)
    battery_j: Positive = Hardware.battery_j
    idle_mw: NonNegative = Hardware.idle_mw


class _Radio(_Section):
    range_m: Positive = Radio.range_m
    loss: float = Field(default=Radio.loss, ge=0, lt=1)
    bitrate: Count = Radio.bitrate
    payload_bytes: int = Field(default=Radio.payload_bytes, ge=LEAST_PAYLOAD_BYTES, le=MOST_PAYLOAD_BYTES)
    overhead_bytes: Whole = Radio.overhead_bytes
    hop_latency_ms: Whole = Radio.hop_latency_ms
    wake_ms: NonNegative = Radio.wake_ms
    tx_mw: Positive = Radio.tx_mw
    rx_mw: NonNegative = Radio.rx_mw
    mac: MacKind = Radio.mac


class _Air(_Section):
    loss: float | None = Field(default=None, ge=0, lt=1)
    burst_ms: Whole = 0
    burst_from_s: NonNegative = 0
    burst_until_s: NonNegative | None = None
    drift_ppm: float = Field(default=0, ge=0, le=MOST_DRIFT_PPM)


class _Limits(BaseModel):
    model_config = ConfigDict(allow_inf_nan=False, extra="forbid")

    least: float | None = None
    most: float | None = None
    step: Positive | None = None


class _Table(_Section):
    period_s: Positive
    burst: Count = 1
    columns: dict[str, str] = Field(min_length=1, max_length=MAX_COLUMNS)
    nullable: list[str] = []
    wide: list[str] = []
    limits: dict[str, _Limits] = {}
    tips_only: bool = False


class _Origin(_Section):
    latitude: float = Field(gt=-90, lt=90)
    longitude: float = Field(ge=-180, le=180)
    start: AwareDatetime


class _File(_Section):
    name: str = ""
    seed: int = Field(default=1, ge=0)
    warmup_s: NonNegative
    duration_s: Positive
    drain_s: NonNegative = Settings.drain_ms / 1000
    deadline_s: Positive = Settings.deadline_ms / 1000
    season_days: Positive = Settings.season_days
    must_last_season: bool = Settings.must_last_season
    zone_nodes: Count = Settings.zone_nodes
    may_refuse: list[str] = []
    text_columns: list[str] = []
    node: _Node = _Node()
    radio: _Radio = _Radio()
    air: _Air = _Air()
    tables: dict[str, _Table] = Field(min_length=1, max_length=MOST_TABLES)
    origin: _Origin | None = None


@dataclass(frozen=True)
class Manifest:
    settings: Settings
    seed: int
    may_refuse: frozenset[str]
    origin: Origin | None
    air: Air
    text_columns: frozenset[str]  # of nodes.csv, or as `table.column`: text, though they look like numbers


class _BadKey(Exception):
    def __init__(self, keys: Sequence[int | str], problem: str) -> None:
        super().__init__(f"{'.'.join(map(str, keys))}: {problem}")
        self.keys = [str(key) for key in keys]


def read_manifest(path: Path, has_run: bool = False) -> Manifest:
    """One that `has_run` is spared the limits that some earlier release did not set."""
    text = read_text(path)
    try:
        file = _validated(tomllib.loads(text), has_run)
        for keys, problem in _unknown_keys(file, []):
            warn(path, _line_of(text, keys), problem)
        return _manifest(file, path.resolve().parent.name, has_run)
    except tomllib.TOMLDecodeError as error:
        place = re.search(r" \(at line (\d+), column \d+\)", str(error))
        line = int(place[1]) if place else len(text.splitlines())
        raise ScenarioError.at(path, line, str(error).partition(" (at ")[0]) from None
    except (RecursionError, ValueError):
        raise ScenarioError.at(path, None, TOO_LARGE) from None
    except _BadKey as error:
        raise ScenarioError.at(path, _line_of(text, error.keys), str(error)) from None


def _validated(document: dict[str, Any], has_run: bool) -> _File:
    try:
        return _File.model_validate(document, context=has_run)
    except ValidationError as error:
        first = error.errors()[0]
        raise _BadKey(first["loc"], first["msg"].lower()) from None


def _unknown_keys(section: object, above: list[str]) -> Iterator[tuple[list[str], str]]:
    if isinstance(section, _Section):
        known = type(section).model_fields
        for key in section.model_extra or ():
            hint = "".join(f"; did you mean {match}?" for match in get_close_matches(key, known, n=1))
            yield [*above, key], f"the unknown key {'.'.join([*above, key])} is ignored{hint}"
        section = section.known()
    if isinstance(section, dict):
        for key, value in section.items():
            yield from _unknown_keys(value, [*above, key])


def _manifest(file: _File, default_name: str, has_run: bool) -> Manifest:
    if file.duration_s < file.warmup_s:
        raise _BadKey(["duration_s"], f"must not be less than warmup_s, {file.warmup_s:g}")
    if file.origin and file.origin.start.year not in YEARS and not has_run:
        raise _BadKey(["origin", "start"], f"must be in the years {YEARS[0]} to {YEARS[-1]}")
    if name := repeated_name(["nodes", *file.tables]):
        raise _BadKey(["tables", name], "there is already a table of this name")
    origin = Origin(**file.origin.known()) if file.origin else None
    hardware, radio = Hardware(**file.node.known()), Radio(**file.radio.known())
    settings = Settings(
        name=file.name or default_name,
        tables={name: _table(name, table, has_run) for name, table in file.tables.items()},
        warmup_ms=round(file.warmup_s * 1000),
        duration_ms=round(file.duration_s * 1000),
        drain_ms=round(file.drain_s * 1000),
        deadline_ms=round(file.deadline_s * 1000),
        season_days=file.season_days,
        must_last_season=file.must_last_season,
        zone_nodes=file.zone_nodes,
        drift_ppm=file.air.drift_ppm,
        hardware=hardware if "idle_mw" in file.node.model_fields_set else hardware.for_radio(radio),
        radio=radio,
        start_unix_ms=origin.start_unix_ms if origin else None,
    )
    return Manifest(
        settings, file.seed, frozenset(file.may_refuse), origin, _air(file.air), frozenset(file.text_columns)
    )


def _air(air: _Air) -> Air:
    if air.burst_until_s is not None and air.burst_until_s < air.burst_from_s:
        raise _BadKey(["air", "burst_until_s"], f"must not be less than burst_from_s, {air.burst_from_s:g}")
    until_ms = None if air.burst_until_s is None else round(air.burst_until_s * 1000)
    return Air(air.loss, air.burst_ms, round(air.burst_from_s * 1000), until_ms, air.drift_ppm)


def sensor_table(name: str, section: Mapping[str, object]) -> Table:
    """Reads a sensor table, as if this were `[tables.NAME]` in scenario.toml. Raises ScenarioError."""
    try:
        return _table(name, _Table.model_validate(section))
    except ValidationError as error:
        first = error.errors()[0]
        raise ScenarioError(f"{first['loc'][0]}: {first['msg'].lower()}") from None
    except _BadKey as error:
        raise ScenarioError(str(error)) from None


def _table(name: str, table: _Table, has_run: bool = False) -> Table:
    is_reserved = name in RESERVED_KINDS and not (has_run and name == GATEWAY)
    if is_reserved or not NAME.fullmatch(name):
        raise _BadKey(["tables", name], "cannot be the name of a table")
    if twin := repeated_name(table.columns):
        raise _BadKey(["tables", name, "columns", twin], "there is already a column of this name")
    columns = []
    for column, declared in table.columns.items():
        keys = ["tables", name, "columns", column]
        if column.lower() in RESERVED_COLUMNS or not NAME.fullmatch(column):
            raise _BadKey(keys, "cannot be the name of a measured column")
        match = _DECIMAL.fullmatch(declared.strip())
        precision, scale = (int(match[1]), int(match[2] or 0)) if match else (0, 0)
        if not max(scale, 1) <= precision <= _MAX_PRECISION:
            raise _BadKey(keys, f"the type must look like DECIMAL(5,1), not {declared!r}")
        bits = WIDE_BITS if column in table.wide else NARROW_BITS
        limits = {k: round(v * 10**scale) for k, v in table.limits.get(column, _Limits()) if v is not None}
        if limits.keys() >= {"least", "most"} and limits["least"] > limits["most"]:
            raise _BadKey(["tables", name, "limits"], f"the least {column} is above the most")
        columns.append(Column(column, precision, scale, column in table.nullable, bits, **limits))
    for key, listed in ("nullable", table.nullable), ("wide", table.wide), ("limits", [*table.limits]):
        if unknown := set(listed) - table.columns.keys():
            raise _BadKey(["tables", name, key], f"the table has no column {min(unknown)}")
    return Table(name, round(table.period_s * 1000), table.burst, tuple(columns), table.tips_only)


def repeated_name(names: Iterable[str]) -> str | None:
    """The first that SQL, which ignores case, cannot tell from an earlier one."""
    first: dict[str, int] = {}
    return next((name for at, name in enumerate(names) if first.setdefault(name.lower(), at) != at), None)


def _line_of(text: str, keys: list[str]) -> int:
    """The line that sets the longest prefix of `keys`. tomllib keeps no positions."""
    section: list[str] = []
    best_line, best_depth = 1, 0
    for number, line in enumerate(text.splitlines(), start=1):
        if header := re.match(r"\s*\[([^\]]+)\]", line):
            here = section = header[1].strip().split(".")
        else:
            here = section + line.partition("=")[0].strip().split(".")
        if len(here) > best_depth and keys[: len(here)] == here:
            best_line, best_depth = number, len(here)
    return best_line


def manifest_text(scenario: Scenario) -> str:
    settings = scenario.deployment.settings
    top = {
        "name": settings.name,
        "seed": scenario.seed,
        "warmup_s": settings.warmup_ms / 1000,
        "duration_s": settings.duration_ms / 1000,
        "drain_s": settings.drain_ms / 1000,
        "deadline_s": settings.deadline_ms / 1000,
        "season_days": settings.season_days,
        "must_last_season": settings.must_last_season,
        "may_refuse": sorted(scenario.may_refuse),
    }
    if settings.zone_nodes != Settings.zone_nodes:
        top["zone_nodes"] = settings.zone_nodes
    if text_columns := _text_that_looks_like_numbers(scenario.deployment):
        top["text_columns"] = text_columns
    sections: dict[str, Mapping[str, object]] = {
        "node": asdict(settings.hardware),
        "radio": {key: value for key, value in asdict(settings.radio).items() if value != Radio.mac},
    }
    if (air := scenario.air) != Air():
        sections["air"] = _Air(
            loss=air.loss,
            burst_ms=air.burst_ms,
            burst_from_s=air.burst_from_ms / 1000,
            burst_until_s=None if air.burst_until_ms is None else air.burst_until_ms / 1000,
            drift_ppm=air.drift_ppm,
        ).model_dump(exclude_defaults=True)
    for table in settings.tables.values():
        nullable = [column.name for column in table.columns if column.nullable]
        wide = [column.name for column in table.columns if column.bits == WIDE_BITS]
        limits = {
            c.name: own
            for c in table.columns
            if (own := {k: v / 10**c.scale for k in _Limits.model_fields if (v := getattr(c, k)) is not None})
        }
        sections[f"tables.{table.name}"] = {
            "period_s": table.period_ms / 1000,
            "burst": table.burst,
            "columns": {c.name: f"DECIMAL({c.precision},{c.scale})" for c in table.columns},
            **({"nullable": nullable} if nullable else {}),
            **({"wide": wide} if wide else {}),
            **({"limits": limits} if limits else {}),
            **({"tips_only": True} if table.tips_only else {}),
        }
    if origin := scenario.origin:
        sections["origin"] = asdict(origin) | {"start": origin.start.isoformat()}
    return "\n".join([_pairs(top), *(f"[{name}]\n{_pairs(keys)}" for name, keys in sections.items())])


def _text_that_looks_like_numbers(deployment: Deployment) -> list[str]:
    cells = [each for station in deployment.stations for each in station.static.items()]
    for table, lookup in deployment.lookups.items():
        names = [f"{table}.{column}" for column in lookup.columns]
        cells += [each for row in lookup.rows for each in zip(names, row, strict=True)]
    texts: dict[str, list[str]] = {}
    for name, value in cells:
        if value and isinstance(value, str):
            texts.setdefault(name, []).append(value)
    return [name for name, column in texts.items() if not reads_as_text(column)]


def _pairs(keys: Mapping[str, object]) -> str:
    return "".join(f"{key} = {_literal(value)}\n" for key, value in keys.items())


def _literal(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(_pairs(value).splitlines()) + " }"
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    return json.dumps(value, ensure_ascii=False)
