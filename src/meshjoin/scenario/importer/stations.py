"""From a list of stations by latitude and longitude to the rows of nodes.csv.

Every further column is kept, as integers, exact decimals or text. A station that has no value for one,
as a rain gauge has no river bank, gets NULL.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from decimal import Decimal

import numpy as np

from meshjoin.deployment import STATIC_SCALE, StaticValue, Station
from meshjoin.scenario.importer.numbers import Markers, codes_among, decimal_mark, number_in, plain_number
from meshjoin.scenario.importer.qualifiers import require_plain_positions
from meshjoin.scenario.importer.sheets import ENCODING_ADVICE, UNDECODED, Sheet, filled_rows, read_sheets
from meshjoin.scenario.importer.sources import DecimalMark, Remarks, Sources, is_among
from meshjoin.scenario.manifest import RESERVED_COLUMNS, RESERVED_KINDS
from meshjoin.scenario.model import Origin, ScenarioError
from meshjoin.scenario.rows import Row
from meshjoin.scenario.static_columns import first_rounded, merged_codes, typed

STATION_COLUMNS = ("station", "kind", "latitude", "longitude")


@dataclass(frozen=True)
class StationList:
    """The base first, then the others in file order. A station has a row, and a node, for each kind."""

    rows: Sequence[Row]
    mark: DecimalMark
    markers: Markers


def usable_stations(sources: Sources, remarks: Remarks) -> StationList:
    sheet, *others = read_sheets(sources.stations, "latitude", sources)
    if others:
        raise others[0].error(None, "the header comes a second time")
    kinds = {kind.lower(): kind for kind in (*RESERVED_KINDS, *sources.readings)}
    rows: dict[tuple[str, str], Row] = {}
    for row in _rows(sheet, sources, remarks):
        name, kind = row.cells["station"], row.cells["kind"]
        place = {
            axis: row.cells[axis].replace(",", ".").replace("\u2212", "-") for axis in STATION_COLUMNS[2:]
        }
        row = Row(row.path, row.line, {**row.cells, **place, "kind": kinds.get(kind.lower(), "")})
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
    require_plain_positions(ordered, sources)
    return StationList(ordered, _mark(sheet, sources), Markers(sheet, sources))


def _rows(sheet: Sheet, sources: Sources, remarks: Remarks) -> list[Row]:
    names = {sheet.required(role): role for role in STATION_COLUMNS}
    for place, name in sheet.names(range(len(sheet.headers))).items():
        if place not in names and not is_among(name, sources.skipped):
            names[place] = name
            if name != sheet.headers[place]:
                remarks.note(f"{sheet.path}: the column {sheet.headers[place]!r} is called {name}")
    rows = []
    for row in np.flatnonzero(filled_rows(sheet)).tolist():
        cells = {name: sheet.columns[place][row] for place, name in names.items()}
        if any(UNDECODED in cell or "\0" in cell for cell in cells.values()):
            raise sheet.error(row, f"is not {sources.encoding.removesuffix('-sig')} text: {ENCODING_ADVICE}")
        rows.append(Row(sheet.path, int(sheet.lines[row]), cells))
    return rows


def _mark(sheet: Sheet, sources: Sources) -> DecimalMark:
    """Degrees have no thousands, so they show it best."""
    degrees = "".join(
        "".join(sheet.columns[sheet.required(axis)].texts.to_pylist()) for axis in STATION_COLUMNS[2:]
    )
    if ("," in degrees) != ("." in degrees):
        return DecimalMark.COMMA if "," in degrees else DecimalMark.POINT
    rows = {cells[row]: row for cells in sheet.columns for row in reversed(range(len(sheet.lines)))}
    return decimal_mark(sheet, rows, sources, rows.__getitem__)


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
