"""From a list of stations by latitude and longitude to the rows of nodes.csv.

Every further column is kept, as integers, exact decimals or text. A station that has no value for one,
as a rain gauge has no river bank, gets NULL.
"""

from collections.abc import Collection, Sequence

from meshjoin.deployment import STATIC_SCALE, StaticValue, Station
from meshjoin.scenario.importer.sources import Remarks, Sources, number_in, read_field_rows
from meshjoin.scenario.manifest import RESERVED_COLUMNS, RESERVED_KINDS
from meshjoin.scenario.model import Origin, ScenarioError
from meshjoin.scenario.rows import Row
from meshjoin.scenario.static_columns import first_rounded, merged_codes, typed

STATION_COLUMNS = ("station", "kind", "latitude", "longitude")


def usable_stations(sources: Sources, remarks: Remarks) -> list[Row]:
    """The base first, then the others in file order."""
    kinds = {kind.lower(): kind for kind in (*RESERVED_KINDS, *sources.readings)}
    rows: dict[str, Row] = {}
    for row in read_field_rows(sources.stations, STATION_COLUMNS, remarks):
        with remarks.setting_aside():
            name, kind = row.cells["station"], row.cells["kind"]
            if not name or name in rows:
                raise row.error(f"station {name!r} is listed twice" if name else "the station has no name")
            if kind.lower() not in kinds:
                raise row.error(f"no readings were given for the kind {kind!r}")
            row.number("latitude", -89, 89)
            row.number("longitude", -180, 180)
            rows[name] = Row(row.path, row.line, {**row.cells, "kind": kinds[kind.lower()]})
    bases = [row for row in rows.values() if row.cells["kind"] == "base"]
    if len(bases) != 1:
        problem = f"needs exactly one usable station of kind base, and has {len(bases)}"
        raise ScenarioError.at(sources.stations, bases[1].line if bases else None, problem)
    return bases + [row for row in rows.values() if row is not bases[0]]


def as_stations(
    rows: Sequence[Row], origin: Origin, measured: Collection[str], sources: Sources, remarks: Remarks
) -> tuple[Station, ...]:
    """A column gets another name if its own is one of `measured`, or one that every table has."""
    static = {"station": _names(rows)}
    taken = {name.lower() for name in (*measured, *RESERVED_COLUMNS)}
    headers = {header.lower() for header in rows[0].cells}
    for header in [header for header in rows[0].cells if header not in STATION_COLUMNS]:
        name = header
        while name.lower() in taken or (name != header and name.lower() in headers):
            name = f"station_{name}"
        if name != header:
            remarks.changes.append(f"{sources.stations}: the name {header} is taken, so it is called {name}")
        static[name] = _column(rows, header, sources, remarks)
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


def _column(rows: Sequence[Row], name: str, sources: Sources, remarks: Remarks) -> Sequence[StaticValue]:
    """A marker counts as missing only among numbers, since NA may well be a district."""
    written = [row.cells[name] for row in rows]
    cells = ["" if sources.is_missing(cell) else cell for cell in written]
    values = typed(cells)
    if any(isinstance(value, str) for value in values):
        odd = [row for row, cell in zip(rows, cells, strict=True) if isinstance(typed([cell])[0], str)]
        if any(number_in(cell) is not None for cell in cells):
            problem = f"{name} is text, and compares as text, because of {odd[0].cells[name]!r}"
            remarks.changes.append(str(odd[0].error(problem)))
        return typed(written)
    if merged := merged_codes(cells):
        problem = f"{name} is text, and compares as text, because it has both {merged}"
        remarks.changes.append(f"{sources.stations}: {problem}")
        return [cell or None for cell in written]
    if markers := [cell for cell in written if cell and sources.is_missing(cell)]:
        found = ", ".join(dict.fromkeys(markers))
        remarks.changes.append(
            f"{sources.stations}: {name} is NULL where it said {found} ({len(markers)} cells)"
        )
    if (index := first_rounded(cells, values)) is not None:
        if name not in sources.may_round:
            problem = f"{name} is {cells[index]}, but a station's column holds {STATIC_SCALE} decimal places"
            raise rows[index].error(f"{problem}. Give it in a smaller unit, or allow --round {name}")
        remarks.changes.append(f"{sources.stations}: {name} is rounded to {STATIC_SCALE} decimal places")
    return values
