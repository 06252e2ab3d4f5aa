"""From a list of stations by latitude and longitude to the rows of nodes.csv.

Every further column is kept, as integers, exact decimals or text. A station that has no value for one,
as a rain gauge has no river bank, gets NULL.
"""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from decimal import Decimal
from math import cos, hypot, radians

import numpy as np

from meshjoin.deployment import STATIC_SCALE, StaticValue, Station
from meshjoin.scenario.importer.formats import SPELLINGS
from meshjoin.scenario.importer.numbers import Markers, codes_among, decimal_mark, number_in, plain_number
from meshjoin.scenario.importer.sheets import ENCODING_ADVICE, UNDECODED, Sheet, read_sheets, spelt_as
from meshjoin.scenario.importer.sources import DecimalMark, Remarks, Sources, identifier, is_among
from meshjoin.scenario.manifest import RESERVED_COLUMNS, RESERVED_KINDS
from meshjoin.scenario.model import Origin, ScenarioError
from meshjoin.scenario.rows import Row
from meshjoin.scenario.static_columns import first_rounded, merged_codes, typed

STATION_COLUMNS = ("station", "kind", "latitude", "longitude")
_HEMISPHERES = {"latitude": ({"n", "north"}, {"s", "south"}), "longitude": ({"e", "east"}, {"w", "west"})}
DEGREE_M, FAR_M, NEARER = 111_195, 50_000, 10


@dataclass(frozen=True)
class StationList:
    """The base first, then the others in file order. A station has a row, and a node, for each kind."""

    rows: Sequence[Row]
    mark: DecimalMark
    markers: Markers


def usable_stations(sources: Sources, remarks: Remarks) -> StationList:
    sheet = next(read_sheets(sources.stations, "latitude", sources))
    kinds = {kind.lower(): kind for kind in (*RESERVED_KINDS, *sources.readings)}
    rows: dict[tuple[str, str], Row] = {}
    for row in _rows(sheet, sources, remarks):
        name, kind = row.cells["station"], row.cells["kind"]
        position = {
            axis: row.cells[axis].replace(",", ".").replace("\u2212", "-") for axis in STATION_COLUMNS[2:]
        }
        row = Row(row.path, row.line, {**row.cells, **position, "kind": kinds.get(kind.lower(), "")})
        try:
            if not name or (name, row.cells["kind"]) in rows:
                raise row.error(f"station {name!r} is listed twice" if name else "the station has no name")
            if not row.cells["kind"]:
                raise row.error(f"no readings were given for the kind {kind!r}")
            row.number("latitude", -89, 89)
            row.number("longitude", -180, 180)
            rows[name, row.cells["kind"]] = row
        except ScenarioError as error:
            remarks.reject([0], [error].__getitem__)
    bases = [row for row in rows.values() if row.cells["kind"] == "base"]
    if len(bases) != 1:
        problem = f"needs exactly one usable station of kind base, and has {len(bases)}"
        raise ScenarioError.at(sources.stations, bases[1].line if bases else None, problem)
    ordered = bases + [row for row in rows.values() if row is not bases[0]]
    _require_plain_positions(ordered, sources)
    return StationList(ordered, _mark(sheet, sources), Markers(sheet, sources))


def _place(sheet: Sheet, key: str, sources: Sources) -> int:
    for position in spelt_as(
        key, ["" if is_among(identifier(h), sources.skipped) else h for h in sheet.headers]
    ):
        return position
    raise sheet.error(None, f"the header needs one of {', '.join(SPELLINGS[key])}")


def _rows(sheet: Sheet, sources: Sources, remarks: Remarks) -> list[Row]:
    names = {_place(sheet, role, sources): role for role in STATION_COLUMNS}
    for position, name in sheet.names(range(len(sheet.headers))).items():
        if position not in names and not is_among(name, sources.skipped):
            names[position] = name
            if name != sheet.headers[position]:
                remarks.note(f"{sheet.path}: the column {sheet.headers[position]!r} is called {name}")
    rows = []
    for row in np.flatnonzero(sheet.filled).tolist():
        cells = {name: sheet.columns[position][row] for position, name in names.items()}
        if any(UNDECODED in cell or "\0" in cell for cell in cells.values()):
            raise sheet.error(row, f"is not {sources.encoding.removesuffix('-sig')} text: {ENCODING_ADVICE}")
        rows.append(Row(sheet.path, int(sheet.lines[row]), cells))
    return rows


def _mark(sheet: Sheet, sources: Sources) -> DecimalMark:
    """Degrees have no thousands, so they show it best."""
    positions = [_place(sheet, axis, sources) for axis in STATION_COLUMNS[2:]]
    degrees = "".join(text for position in positions for text in sheet.columns[position].texts.to_pylist())
    if ("," in degrees) != ("." in degrees):
        return DecimalMark.COMMA if "," in degrees else DecimalMark.POINT
    return (
        sources.decimal or decimal_mark(sheet, range(len(sheet.headers)), sheet.filled) or DecimalMark.POINT
    )


def _require_plain_positions(rows: Sequence[Row], sources: Sources) -> None:
    """The base is first."""
    for axis in _HEMISPHERES:
        _require_no_hemisphere(rows, axis, sources)
    (north, east), *others = [(row.number("latitude"), row.number("longitude")) for row in rows]

    def apart_m(a: tuple[float, float], b: tuple[float, float] = (north, east)) -> float:
        return DEGREE_M * hypot(a[0] - b[0], ((a[1] - b[1] + 180) % 360 - 180) * cos(radians(north)))

    for row, position in zip(rows[1:], others, strict=True):
        mirrored = {"latitude": (-position[0], position[1]), "longitude": (position[0], -position[1])}
        for axis, other in mirrored.items():
            if (far_m := apart_m(position)) > max(FAR_M, NEARER * apart_m(other), sources.range_m):
                problem = f"this station is {far_m / 1000:,.0f} km from the base"
                raise row.error(f"{problem}. Has its {axis}, or the base's, the wrong sign?")


def _require_no_hemisphere(rows: Sequence[Row], axis: str, sources: Sources) -> None:
    positive, negative = _HEMISPHERES[axis]
    letters = "(?:(?:{})_?){{2}}".format("|".join(positive | negative))
    for name in (name for name in rows[0].cells if not is_among(name, sources.text)):
        if re.search(f"(?i)hemi|^{axis[:3]}|^{letters}(?:_|$)", name):
            for row in rows:
                if row.cells[name].lower() in negative and row.number(axis) > 0:
                    problem = f"{name} is {row.cells[name]!r}, but the {axis} is positive"
                    raise row.error(f"{problem}. Write it with a minus, or give --text {name}")


def as_stations(
    listed: StationList, origin: Origin, measured: Collection[str], sources: Sources, remarks: Remarks
) -> tuple[Station, ...]:
    """A column gets another name if its own is one of `measured`, or one that every table has."""
    rows = listed.rows
    static = {"station": _names(rows)}
    taken = {name.lower() for name in (*measured, *RESERVED_COLUMNS)}
    headers = {header.lower() for header in rows[0].cells}
    for header in [header for header in rows[0].cells if header not in STATION_COLUMNS]:
        name = header
        while name.lower() in taken or (name != header and name.lower() in headers):
            name = f"station_{name}"
        if name != header:
            remarks.note(f"{sources.stations}: the name {header} is taken, so it is called {name}")
        static[name] = _column(listed, header, sources, remarks)
    return tuple(
        Station(
            node,
            row.cells["kind"],
            *origin.xy_of(row.number("latitude"), row.number("longitude")),
            {name: column[node] for name, column in static.items()},
        )
        for node, row in enumerate(rows)
    )


def _names(rows: Sequence[Row]) -> Sequence[StaticValue]:
    """Names are integers only if nothing is lost by it. Stations 1.1 and 1.10 are not the same."""
    cells = [row.cells["station"] for row in rows]
    values = typed(cells)
    return values if isinstance(values[0], int) and list(map(str, values)) == cells else cells


def _column(listed: StationList, name: str, sources: Sources, remarks: Remarks) -> Sequence[StaticValue]:
    """A marker counts as missing only among numbers, since NA may well be a district."""
    rows, written = listed.rows, [row.cells[name] for row in listed.rows]
    as_text = [cell or None for cell in written]
    numbers = [
        None if "e" in cell.lower() else number_in(cell, listed.mark) for cell in written
    ]  # 1E5 is a code
    is_known = [bool(c) and not listed.markers.include(c, n) for c, n in zip(written, numbers, strict=True)]
    words = [at for at, number in enumerate(numbers) if number is None and is_known[at]]
    if is_among(name, sources.text) or 2 * len(words) > sum(is_known):
        return as_text
    if words:
        problem = f"{name} is {written[words[0]]!r} among numbers, and as text 97 would be more than 100"
        raise rows[words[0]].error(f"{problem}. Correct it, add it to --missing, or give --text {name}")

    def error_at(value: Decimal, problem: str) -> ScenarioError:
        return rows[numbers.index(value)].error(problem)

    known = {number for number, is_so in zip(numbers, is_known, strict=True) if is_so and number is not None}
    known -= set(codes_among(known, name, sources, error_at))
    cells = [
        plain_number(c, listed.mark) or "" if n in known else ""
        for c, n in zip(written, numbers, strict=True)
    ]
    values = typed(cells)
    if any(isinstance(value, str) for value in values):
        remarks.note(f"{sources.stations}: {name} is text, because it has codes such as 007")
        return as_text
    plus = next((at for at, cell in enumerate(cells) if cell.startswith("+")), None)
    if plus is not None and not set("-.") & set("".join(cells)):
        problem = f"{name} is {written[plus]!r}, which may be a number or a code"
        raise rows[plus].error(f"{problem}. Take out the plus signs, or give --text {name}")
    if merged := merged_codes(cells):
        remarks.note(f"{sources.stations}: {name} is text, because it has both {merged}")
        return as_text
    if markers := [text for text, cell in zip(written, cells, strict=True) if text and not cell]:
        found = ", ".join(dict.fromkeys(markers))
        remarks.note(f"{sources.stations}: {name} is NULL where it said {found}", len(markers), "cells")
    if (index := first_rounded(cells, values)) is not None:
        if not is_among(name, sources.may_round):
            problem = f"{name} is {cells[index]}, but a station's column holds {STATIC_SCALE} decimal places"
            raise rows[index].error(f"{problem}. Give it in a smaller unit, or allow --round {name}")
        remarks.note(f"{sources.stations}: {name} is rounded to {STATIC_SCALE} decimal places")
    return values
