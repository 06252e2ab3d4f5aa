"""The lookup tables in a scenario's tables/ folder: CSV files, and GeoJSON files of polygons.

Both become a `Lookup`, whose columns are typed like those of nodes.csv. A GeoJSON file gives a row for
each feature: its properties, and then its geometry as GeoJSON text. Coordinates are kept as they are.
"""

import json
import re
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

from meshjoin.deployment import GEOMETRY_COLUMN, Lookup, Station
from meshjoin.scenario.manifest import NAME
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import TOO_LARGE, read_header, read_rows, read_text
from meshjoin.scenario.static_columns import merged_codes, typed, typed_column

MOST_COLUMNS = 500  # every feature gets a cell for each property that any other has
FARTHEST_M = 1e15  # beyond this, a double cannot tell one metre from the next


def read_lookups(
    folder: Path, sensor_tables: Collection[str], may_round: bool = True, stations: Sequence[Station] = ()
) -> dict[str, Lookup]:
    coded = _columns_of_codes(stations)
    taken = {"nodes", *(name.lower() for name in sensor_tables)}  # SQL ignores case
    lookups = {}
    for path in sorted([*folder.glob("[!.]*.csv"), *folder.glob("[!.]*.geojson")]):
        if not NAME.fullmatch(path.stem):
            raise ScenarioError.at(path, None, f"{path.stem!r} cannot be the name of a table")
        if path.stem.lower() in taken:
            raise ScenarioError.at(path, None, f"there is already a table called {path.stem}")
        taken.add(path.stem.lower())
        cells = _csv_cells(path) if path.suffix == ".csv" else _geojson_cells(path)
        if not cells or len({name.lower() for name in cells}) < len(cells):
            raise ScenarioError.at(path, 1, "needs at least one column, and a different name for each")
        if problem := _problem_with_text(cells):
            raise ScenarioError.at(path, None, problem)
        columns = [
            [cell or None for cell in column]
            if name.lower() in coded
            else typed_column(path, name, column, may_round)
            for name, column in cells.items()
        ]
        lookups[path.stem] = Lookup(tuple(cells), tuple(zip(*columns, strict=True)))
    return lookups


def _columns_of_codes(stations: Sequence[Station]) -> set[str]:
    """The text columns that have both 1.1 and 1.10. A table's column of the same name must be text too."""
    columns = defaultdict(set)
    for name, value in (each for station in stations for each in station.static.items()):
        if isinstance(value, str) and isinstance(typed([value])[0], int | Decimal):
            columns[name].add(value)
    return {name.lower() for name, codes in columns.items() if merged_codes(sorted(codes))}


def _problem_with_text(cells: Mapping[str, Sequence[str]]) -> str | None:
    """JSON can spell what no table can hold, such as half of a surrogate pair."""
    for name, column in cells.items():
        if not name.strip() or re.search("[\0\ud800-\udfff]", name):
            return f"{ascii(name)[:80]} cannot be the name of a column"
        if any(re.search("[\ud800-\udfff]", cell) for cell in column):
            return f"the column {name!r} holds half of a character"
    return None


def _csv_cells(path: Path) -> Mapping[str, Sequence[str]]:
    _check_width(path, names := read_header(path))
    rows = list(read_rows(path, ()))
    return {name: [row.cells[name] for row in rows] for name in names if name}


def _check_width(path: Path, names: Collection[str]) -> None:
    if len(names) > MOST_COLUMNS:
        raise ScenarioError.at(path, None, f"has {len(names):,} columns, and may have {MOST_COLUMNS}")


def _geojson_cells(path: Path) -> Mapping[str, Sequence[str]]:
    try:
        return _feature_cells(path, json.loads(read_text(path)))
    except json.JSONDecodeError as error:
        raise ScenarioError.at(path, error.lineno, error.msg) from None
    except (RecursionError, ValueError):
        raise ScenarioError.at(path, None, TOO_LARGE) from None


def _feature_cells(path: Path, document: object) -> Mapping[str, Sequence[str]]:
    features = document.get("features") if isinstance(document, dict) else None
    if not isinstance(features, list):
        raise ScenarioError.at(path, None, "must be a GeoJSON FeatureCollection")
    for number, feature in enumerate(features, start=1):
        if problem := _problem_with(feature):
            raise ScenarioError.at(path, None, f"feature {number}: {problem}")
    properties = [feature.get("properties") or {} for feature in features]
    names = dict.fromkeys(name for each in properties for name in each)
    _check_width(path, names)
    cells = {name: [_cell(each.get(name)) for each in properties] for name in names}
    shapes = ({key: feature["geometry"][key] for key in ("type", "coordinates")} for feature in features)
    return cells | {GEOMETRY_COLUMN: list(map(_cell, shapes))}


def _cell(value: object) -> str:
    """A JSON value as it would stand in a CSV file."""
    if value is None:
        return ""
    if isinstance(value, float):
        return f"{Decimal(repr(value)):f}"  # with an exponent, it would make its column text
    return value.strip() if isinstance(value, str) else json.dumps(value, separators=(",", ":"))


def _problem_with(feature: Any) -> str | None:
    geometry = feature.get("geometry") if isinstance(feature, dict) else None
    if not isinstance(geometry, dict) or geometry.get("type") not in ("Polygon", "MultiPolygon"):
        return "the geometry must be a Polygon or a MultiPolygon"
    coordinates = geometry.get("coordinates")
    polygons = [coordinates] if geometry["type"] == "Polygon" else coordinates
    if not isinstance(polygons, list) or not all(
        isinstance(rings, list) and rings and all(map(_is_ring, rings)) for rings in polygons
    ):
        return "each ring needs four or more positions of two or three numbers, and must end where it starts"
    properties = feature.get("properties") or {}
    if not isinstance(properties, dict) or GEOMETRY_COLUMN in properties:
        return f"the properties must be an object, and none may be called {GEOMETRY_COLUMN}"
    return None


def _is_ring(ring: object) -> bool:
    return isinstance(ring, list) and len(ring) >= 4 and ring[0] == ring[-1] and all(map(_is_position, ring))


def _is_position(position: object) -> bool:
    return (
        isinstance(position, list)
        and len(position) in (2, 3)
        and all(type(number) in (int, float) and abs(number) < FARTHEST_M for number in position)
    )
