"""How versions 1 and 2 read a scenario's tables, and the fingerprint that version 2 took.

A run that began on these files had found them in order, so nothing is checked again.
"""

import csv
import json
import re
from collections import defaultdict, namedtuple
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from decimal import ROUND_HALF_UP, Decimal
from enum import Enum, auto
from hashlib import blake2s
from pathlib import Path
from typing import Any

import numpy as np

from meshjoin.deployment import Lookup, StaticValue, Station
from meshjoin.scenario.kept import table_files
from meshjoin.scenario.manifest import read_manifest
from meshjoin.scenario.model import Origin, Scenario
from meshjoin.scenario.polygons import BadPolygon, geometry_in, in_metres, made_valid
from meshjoin.scenario.read import read_scenario

FIELDS = {
    "Scenario": "folder deployment seed may_refuse queries faults links readings origin air",
    "Deployment": "settings stations history lookups",
    "Settings": "name tables warmup_ms duration_ms drain_ms deadline_ms season_days must_last_season "
    "hardware radio",
    "Table": "name period_ms burst columns",
    "Column": "name precision scale nullable",
    "Hardware": "ram_bytes flash_bytes battery_j idle_mw",
    "Radio": "range_m loss bitrate payload_bytes overhead_bytes hop_latency_ms wake_ms tx_mw rx_mw",
    "Station": "node kind x y static",
    "Lookup": "columns rows",
    "ScheduledQuery": "name sql submit_ms drop_ms",
    "Fault": "start_ms end_ms kind nodes back_ms",
    "Origin": "latitude longitude start",
    "Air": "loss burst_ms burst_from_ms burst_until_ms",
}
_THEN: dict[str, Any] = {name: namedtuple(name, names) for name, names in FIELDS.items()}
_INTEGER = re.compile(r"[+-]?(0|[1-9][0-9]{0,17})")
_NUMBER = re.compile(r"[+-]?((0|[1-9][0-9]*)(\.[0-9]*)?|\.[0-9]+)")
_LAST_PLACE = Decimal("0.001")

Cells = dict[str, list[str]]


class Rules(Enum):
    VERSION_1 = auto()
    EARLY_VERSION_2 = auto()  # polygons as given, and codes told by their values
    VERSION_2 = auto()


def read_by(rules: Rules, folder: Path) -> Scenario | None:
    """None if no run can have begun on these files by these rules."""
    manifest = read_manifest(folder / "scenario.toml", has_run=True)
    try:
        stations = _stations(_csv_cells(folder / "nodes.csv"), manifest.text_columns)
        codes = _columns_of_codes(stations)
        lookups = {path.stem: _lookup(path, rules, codes, manifest.origin) for path in table_files(folder)}
    except (ValueError, LookupError, TypeError, AttributeError, csv.Error, BadPolygon):
        return None
    return read_scenario(folder, (stations, lookups))


def fingerprint_2(scenario: Scenario) -> str:
    deployment = scenario.deployment
    plain = replace(deployment, settings=replace(deployment.settings, name=""), history={})
    rest = replace(scenario, folder=Path(), deployment=plain, seed=0, may_refuse=frozenset(), readings={})
    digest = blake2s(repr(as_then(rest)).encode())
    series: list[tuple[object, ...]] = [(n, t.ts, t.values) for n, t in sorted(scenario.readings.items())]
    series += [(name, h.node, h.ts, *h.columns) for name, h in sorted(deployment.history.items())]
    for key, *arrays in series:
        for values in map(np.asarray, arrays):
            digest.update(repr((key, values.shape)).encode() + values.astype(np.int64).tobytes())
    return digest.hexdigest()


def as_then(value: Any) -> Any:
    """With only the fields that each record had. It prints as it did."""
    if then := _THEN.get(type(value).__name__):
        return then(*(as_then(getattr(value, name)) for name in then._fields))
    if isinstance(value, dict):
        return {key: as_then(item) for key, item in value.items()}
    return tuple(map(as_then, value)) if isinstance(value, tuple) else value


def _stations(cells: Cells, text_columns: Collection[str]) -> tuple[Station, ...]:
    places = list(zip(*(cells.pop(name) for name in ("node", "kind", "x", "y")), strict=True))
    static = {
        name: _text(column) if name in text_columns else _typed(column) for name, column in cells.items()
    }
    stations = (
        Station(int(float(node)), kind, int(float(x)), int(float(y)), {k: v[row] for k, v in static.items()})
        for row, (node, kind, x, y) in enumerate(places)
    )
    return tuple(sorted(stations, key=lambda station: station.node))


def _lookup(path: Path, rules: Rules, codes: Mapping[str, set[str]], origin: Origin | None) -> Lookup:
    cells = _csv_cells(path) if path.suffix == ".csv" else _geojson_cells(path, rules, origin)
    for row, cell in enumerate(cells.get("geometry", ()) if rules is Rules.VERSION_2 else ()):
        if (
            path.suffix == ".csv"
            and (given := geometry_in(cell))
            and (valid := made_valid(given)) is not given
        ):
            cells["geometry"][row] = _cell(valid, rules)
    columns = [(_text if _is_coded(*each, rules, codes) else _typed)(each[1]) for each in cells.items()]
    return Lookup(tuple(cells), tuple(zip(*columns, strict=True)))


def _is_coded(name: str, cells: Sequence[str], rules: Rules, codes: Mapping[str, set[str]]) -> bool:
    if rules is not Rules.EARLY_VERSION_2:
        return rules is Rules.VERSION_2 and name.lower() in codes
    given = set(cells) - {""}
    is_theirs = name.lower() in codes or any(2 * len(given & each) > len(given) for each in codes.values())
    return is_theirs and "." in "".join(given)


def _columns_of_codes(stations: Sequence[Station]) -> dict[str, set[str]]:
    """The text columns that have both 1.1 and 1.10."""
    columns = defaultdict(set)
    for name, value in (each for station in stations for each in station.static.items()):
        if isinstance(value, str) and isinstance(_typed([value])[0], int | Decimal):
            columns[name].add(value)
    return {name.lower(): codes for name, codes in columns.items() if _has_twins(sorted(codes))}


def _has_twins(cells: Sequence[str]) -> bool:
    pairs = zip(cells, _typed(cells), strict=True)
    spelt = {
        (Decimal(c), c.partition(".")[2]) for c, value in pairs if isinstance(value, Decimal) and value % 1
    }
    return len(spelt) > len(dict(spelt))


def _csv_cells(path: Path) -> Cells:
    lines = path.read_text(encoding="utf-8-sig").split("\n")
    header, *rows = ([cell.strip() for cell in row] for row in csv.reader(f"{line}\n" for line in lines))
    rows = [row + [""] * len(header) for row in rows if any(row)]
    return {name: [row[place] for row in rows] for place, name in enumerate(header) if name}


def _geojson_cells(path: Path, rules: Rules, origin: Origin | None) -> Cells:
    features = (document := json.loads(path.read_text(encoding="utf-8-sig")))["features"]
    properties = [feature.get("properties") or {} for feature in features]
    names = dict.fromkeys(name for each in properties for name in each)
    cells = {name: [_cell(each.get(name), rules) for each in properties] for name in names}
    shapes = [feature["geometry"] for feature in features]
    if rules is not Rules.VERSION_1:
        shapes = [{key: shape[key] for key in ("type", "coordinates")} for shape in shapes]
    if rules is Rules.VERSION_2:
        cells = _ids([_cell(feature.get("id"), rules) for feature in features], cells) | cells
        shapes = list(in_metres([made_valid(shape) for shape in shapes], document, origin))
    return cells | {"geometry": [_cell(shape, rules) for shape in shapes]}


def _ids(ids: list[str], cells: Cells) -> Cells:
    name, taken = "id", {each.lower(): column for each, column in cells.items()}
    while taken.get(name, ids) != ids:
        name = f"feature_{name}"
    return {name: ids} if any(ids) and name not in taken else {}


def _cell(value: object, rules: Rules) -> str:
    if value is None:
        return ""
    if isinstance(value, float) and rules is not Rules.VERSION_1:
        return f"{Decimal(repr(value)):f}"
    return value.strip() if isinstance(value, str) else json.dumps(value, separators=(",", ":"))


def _typed(cells: Sequence[str]) -> list[StaticValue]:
    if all(_INTEGER.fullmatch(cell) for cell in cells if cell):
        return [int(cell) if cell else None for cell in cells]
    if all(_NUMBER.fullmatch(cell) and abs(Decimal(cell)) <= 10**15 - _LAST_PLACE for cell in cells if cell):
        return [Decimal(cell).quantize(_LAST_PLACE, ROUND_HALF_UP) if cell else None for cell in cells]
    return _text(cells)


def _text(cells: Sequence[str]) -> list[StaticValue]:
    return [cell or None for cell in cells]
