"""The lookup tables in a scenario's tables/ folder: CSV files, and GeoJSON files of polygons.

Both become a `Lookup`, whose columns are typed like those of nodes.csv. A GeoJSON file gives a row for
each feature: its properties, and then its geometry as GeoJSON text. That is in metres: see `polygons`.
"""

import json
import re
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from decimal import Decimal
from pathlib import Path
from typing import Any

from meshjoin.deployment import GEOMETRY_COLUMN, ColumnType, Lookup, Station, type_of
from meshjoin.scenario.manifest import NAME
from meshjoin.scenario.model import Origin, ScenarioError
from meshjoin.scenario.polygons import (
    BadPolygon,
    Geometry,
    geometry_in,
    in_metres,
    made_valid,
    problem_with_form,
)
from meshjoin.scenario.rows import TOO_LARGE, read_header, read_rows, read_text
from meshjoin.scenario.static_columns import (
    Advice,
    Cells,
    cells_of,
    merged_codes,
    text_columns_advice,
    typed,
    typed_column,
)

MOST_COLUMNS = 500  # every feature gets a cell for each property that any other has


@dataclass(frozen=True)
class Typing:
    """What is known of a table's types before its file is read."""

    advice: Advice
    kept: Mapping[str, ColumnType] = field(default_factory=dict)  # see `Lookup.type_by_column`
    declared: Mapping[str, ColumnType] = field(default_factory=dict)  # which overrule those


def read_lookups(
    folder: Path,
    sensor_tables: Collection[str],
    stations: Sequence[Station] = (),
    origin: Origin | None = None,
    text_columns: Collection[str] = (),
) -> dict[str, Lookup]:
    """`text_columns` has the form `table.column`."""
    lookups: dict[str, Lookup] = {}
    for path in sorted([*folder.glob("[!.]*.csv"), *folder.glob("[!.]*.geojson")]):
        columns = _columns(path, [*sensor_tables, *lookups], origin)
        texts = (cells.name for cells in columns if f"{path.stem}.{cells.name}" in text_columns)
        typing = Typing(text_columns_advice(path.stem), declared=dict.fromkeys(texts, "text"))
        lookups[path.stem] = _lookup(columns, typing, stations)
    return lookups


def read_lookup(
    path: Path,
    sensor_tables: Collection[str],
    stations: Sequence[Station],
    origin: Origin | None,
    typing: Typing,
) -> Lookup:
    """One that an operator loads."""
    columns = _columns(path, sensor_tables, origin)
    names = {cells.name.lower() for cells in columns}
    if unknown := [name for name in typing.declared if name.lower() not in names]:
        raise ScenarioError.at(path, None, f"a type is given for {unknown[0][:80]!r}, which is not a column")
    return _lookup(columns, typing, stations)


def _columns(path: Path, others: Collection[str], origin: Origin | None) -> list[Cells]:
    if not NAME.fullmatch(path.stem):
        raise ScenarioError.at(path, None, f"{path.stem!r} cannot be the name of a table")
    if path.stem.lower() in {"nodes", *map(str.lower, others)}:  # SQL ignores case
        raise ScenarioError.at(path, None, f"there is already a table called {path.stem}")

    def of_feature(index: int, problem: str) -> ScenarioError:
        return ScenarioError.at(path, None, f"feature {index + 1}: {problem}")

    if path.suffix == ".csv":
        columns = _csv_columns(path)
    else:
        columns = [Cells(*each, of_feature) for each in _geojson_cells(path, origin).items()]
    if not columns or len({cells.name.lower() for cells in columns}) < len(columns):
        raise ScenarioError.at(path, 1, "needs at least one column, and a different name for each")
    return columns


def _lookup(columns: Sequence[Cells], typing: Typing, stations: Sequence[Station]) -> Lookup:
    declared = {name.lower(): kind for name, kind in typing.declared.items()}
    kept: dict[str, ColumnType] = {**dict.fromkeys(_columns_of_codes(stations), "text"), **typing.kept}
    values, types = [], []
    for cells in columns:
        name = cells.name.lower()
        values.append(
            typed_column(cells, typing.advice, kept.get(name), declared.get(name), may_be_precise=True)
        )
        types.append(declared.get(name) or kept.get(name) or type_of(values[-1]))
    return Lookup(tuple(cells.name for cells in columns), tuple(zip(*values, strict=True)), tuple(types))


def _columns_of_codes(stations: Sequence[Station]) -> dict[str, set[str]]:
    """The text columns that have both 1.1 and 1.10. A table's column of the same name must be text too."""
    columns = defaultdict(set)
    for name, value in (each for station in stations for each in station.static.items()):
        if isinstance(value, str) and isinstance(typed([value])[0], int | Decimal):
            columns[name].add(value)
    return {name.lower(): codes for name, codes in columns.items() if merged_codes(sorted(codes))}


def _check_text(path: Path, cells: Mapping[str, Sequence[str]]) -> None:
    """JSON can spell what no table can hold, such as half of a surrogate pair."""
    for name, column in cells.items():
        if not name.strip() or re.search("[\0\ud800-\udfff]", name):
            raise ScenarioError.at(path, None, f"{ascii(name)[:80]} cannot be the name of a column")
        if any(re.search("[\ud800-\udfff]", cell) for cell in column):
            raise ScenarioError.at(path, None, f"the column {name!r} holds half of a character")


def _csv_columns(path: Path) -> list[Cells]:
    _check_width(path, names := read_header(path))
    rows = list(read_rows(path, ()))
    columns = {name: cells_of(name, rows) for name in names if name}
    _check_text(path, {name: cells.texts for name, cells in columns.items()})
    if shapes := columns.get(GEOMETRY_COLUMN):
        texts = list(shapes.texts)
        for index, cell in enumerate(texts):
            if (given := geometry_in(cell)) and (
                valid := _valid(path, f"row {index + 1}", given)
            ) is not given:
                texts[index] = _cell(valid)
        columns[GEOMETRY_COLUMN] = replace(shapes, texts=texts)
    return list(columns.values())


def _valid(path: Path, place: str, geometry: Geometry) -> Geometry:
    try:
        return made_valid(geometry)
    except BadPolygon as error:
        raise ScenarioError.at(path, None, f"{place}: {error}") from None


def _check_width(path: Path, names: Collection[str]) -> None:
    if len(names) > MOST_COLUMNS:
        raise ScenarioError.at(path, None, f"has {len(names):,} columns, and may have {MOST_COLUMNS}")


def _geojson_cells(path: Path, origin: Origin | None) -> Mapping[str, Sequence[str]]:
    try:
        return _feature_cells(path, json.loads(read_text(path)), origin)
    except BadPolygon as error:
        raise ScenarioError.at(path, None, str(error)) from None
    except json.JSONDecodeError as error:
        raise ScenarioError.at(path, error.lineno, error.msg) from None
    except (RecursionError, ValueError):
        raise ScenarioError.at(path, None, TOO_LARGE) from None


def _feature_cells(path: Path, document: Any, origin: Origin | None) -> Mapping[str, Sequence[str]]:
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
    _check_text(path, cells := _ids(features, cells) | cells)
    shapes = ({key: feature["geometry"][key] for key in ("type", "coordinates")} for feature in features)
    valid = [_valid(path, f"feature {number}", shape) for number, shape in enumerate(shapes, start=1)]
    return cells | {GEOMETRY_COLUMN: list(map(_cell, in_metres(valid, document, origin)))}


def _ids(features: Sequence[Any], cells: Mapping[str, list[str]]) -> dict[str, list[str]]:
    """A column for the ids that stand beside the properties, unless a property of that name repeats them."""
    name, ids = "id", [_cell(feature.get("id")) for feature in features]
    taken = {each.lower(): column for each, column in cells.items()}
    while taken.get(name, ids) != ids:
        name = f"feature_{name}"
    return {name: ids} if any(ids) and name not in taken else {}


def _cell(value: object) -> str:
    """A JSON value as it would stand in a CSV file."""
    if value is None:
        return ""
    if isinstance(value, float):
        return f"{Decimal(repr(value)):f}"  # with an exponent, it would make its column text
    return value.strip() if isinstance(value, str) else json.dumps(value, separators=(",", ":"))


def _problem_with(feature: Any) -> str | None:
    geometry = feature.get("geometry") if isinstance(feature, dict) else None
    if problem := problem_with_form(geometry):
        return problem
    properties = feature.get("properties") or {}
    if not isinstance(properties, dict) or GEOMETRY_COLUMN in properties:
        return f"the properties must be an object, and none may be called {GEOMETRY_COLUMN}"
    return None
