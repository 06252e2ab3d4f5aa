"""From one sheet of readings to a station, a time and exact values for each of its lines, as described.

Each cell is read, or known to mean nothing, or rejected with its line.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow as pa

from meshjoin.scenario.importer import proposal
from meshjoin.scenario.importer.description import DecimalMark, Description, Role, Stamps
from meshjoin.scenario.importer.formats import FLAG_COLUMN, GOOD_FLAGS, WHOLE_LINE
from meshjoin.scenario.importer.model import NO_VALUE, Codes, Values
from meshjoin.scenario.importer.numbers import Markers, number_in
from meshjoin.scenario.importer.saved import described
from meshjoin.scenario.importer.sheets import ENCODING_ADVICE, UNDECODED, Cells, Mask, Rows, Sheet
from meshjoin.scenario.importer.sources import SERIES_ADVICE, Remarks, Sources, identifier, is_among
from meshjoin.scenario.importer.times import TimeReader, moment_ms
from meshjoin.scenario.importer.titles import StationNames, composed, footers
from meshjoin.scenario.importer.zones import BRACKETS, Times
from meshjoin.scenario.model import ScenarioError

_ANOTHER_TABLES, _UNKNOWN = -1, -2
_LOST_FROM_A_NAME = re.compile(r"""[^a-z0-9²³°\ufffd\s_.,:;()\[\]{}/^*·#-]|(?<![\w^])-(?=\d)""")

Kinds = Sequence[tuple[str, str]]
"""The station and the kind of each node, in the order of their ids."""


@dataclass(frozen=True, eq=False)
class Lines:
    """`values` is by the column's name in lower case."""

    numbers: Rows
    downloads: Rows
    node: Rows
    time_ms: Times
    values: dict[str, Codes]


class LineReader:
    """For the sheets of one table."""

    def __init__(self, table: str, kinds: Kinds, sources: Sources, remarks: Remarks) -> None:
        self._table, self._sources, self._remarks = table, sources, remarks
        sharing = {kind for kind, path in sources.readings.items() if path == sources.readings[table]}
        own = {composed(name): node for node, (name, kind) in enumerate(kinds) if kind == table}
        others = {composed(name): kind for name, kind in kinds if kind in sharing - {table}}
        if table not in sources.columns and (name := next((name for name in own if name in others), None)):
            problem = f"{name} has both {table} and {others[name]} here"
            advice = f"Say which columns are of {table}, with --column {table}=COLUMN"
            raise ScenarioError.at(sources.readings[table], None, f"{problem}. {advice}")
        self._nodes = dict.fromkeys(others, _ANOTHER_TABLES) | own
        self._unpadded = {name.lstrip("0"): node for name, node in self._nodes.items()}
        self._names = StationNames(name for name, kind in kinds if kind in sources.readings)
        self._letters: dict[Values, tuple[list[str], str, Path]] = {}
        self._series: dict[tuple[int, str, str], tuple[str, Path]] = {}
        self.columns: dict[str, Values] = {}
        self.unchosen: dict[str, None] = {}
        self.closing: set[int] = set()  # the nodes whose times end their spans
        self.twins: dict[str, ScenarioError] = {}  # by a name that two columns of one sheet would have had

    def read(self, sheet: Sheet) -> Lines | None:
        if not sheet.filled.any():
            return None
        sources = self._sources
        given, clock = proposal.propose(sheet, described(sheet, sources), self._names, sources)
        wanted, totals = sheet.filled.copy(), footers(sheet, given, clock, self._names, sources)
        wanted[totals] = False
        self._note("totals and page breaks are left out", len(totals), "lines")
        node = self._stations(sheet, given, wanted)
        if not (wanted := wanted & (node >= 0)).any():
            self._remarks.passed_over.append(given)
            return None
        description = proposal.completed(sheet, given, clock, sources)
        self._remarks.descriptions.append(description)
        times = TimeReader(sheet, description, clock, wanted, self._remarks)
        wanted, count, is_closing = times.wanted, times.wanted.sum(), description.stamps == Stamps.END
        if sources.since:
            wanted &= times.utc - is_closing >= moment_ms(sources.since, "--from", sources.zone)
        if sources.until:
            wanted &= times.utc - is_closing < moment_ms(sources.until, "--until", sources.zone)
        self._note("left out by --from or --until", int(count - wanted.sum()), "lines")
        values = self._values(sheet, description, wanted)
        self._require_one_series(sheet, description, node, values, wanted)
        times.require_order()
        self.closing.update(np.unique(node[wanted]).tolist() if is_closing else ())
        kept = {name: codes[wanted] for name, codes in values.items()}
        return Lines(sheet.lines[wanted], sheet.downloads[wanted], node[wanted], times.utc[wanted], kept)

    def _note(self, text: str, count: int = 1, unit: str = "") -> None:
        self._remarks.note(f"{self._table}: {text}", count, unit)

    def _stations(self, sheet: Sheet, description: Description, filled: Mask) -> Rows:
        if not (cells := sheet.cells(description, Role.STATION)):
            return np.full(len(filled), self._station_of_file(sheet, description))
        nodes = np.full(len(cells.texts), _ANOTHER_TABLES)
        for code, text in cells.used(filled).items():
            nodes[code] = self._station_named(sheet, text)
        of_row = nodes[cells.codes]

        def problem_of(row: int) -> str:
            advice = f". If its letters are wrong, {ENCODING_ADVICE}" * (UNDECODED in cells[row])
            return f"{cells[row][:200]!r} is not a station of a kind that this file was given for{advice}"

        self._remarks.reject(
            np.flatnonzero(filled & (of_row == _UNKNOWN)), lambda r: sheet.error(r, problem_of(r))
        )
        return of_row

    def _station_named(self, sheet: Sheet, text: str) -> int:
        if composed(text) in self._nodes:
            return self._nodes[composed(text)]
        if sheet.format.pads_station:
            return self._unpadded.get(text.lstrip("0"), _UNKNOWN)
        if sheet.format.station_in_cell and (parts := re.fullmatch(sheet.format.station_in_cell, text)):
            if (node := self._nodes.get(parts[1], _UNKNOWN)) >= 0:
                self._require_unit(sheet, self._column("value"), parts[2])
            return node
        return _UNKNOWN

    def _station_of_file(self, sheet: Sheet, description: Description) -> int:
        if (name := self._names.only_one(sheet, description.station_from)) in self._nodes:
            return self._nodes[name]
        called = f"called {sheet.path.stem} or {sheet.path.absolute().parent.name}"
        problem = (
            f"no {self._table} station is {'in its title' if description.station_from == 'title' else called}"
        )
        advice = "Name the file, or its folder, after its station, or give --role COLUMN=station"
        self._remarks.reject(
            [0], lambda _: sheet.error(None, f"there is no column station, and {problem}. {advice}")
        )
        return _ANOTHER_TABLES

    def _require_one_series(
        self, sheet: Sheet, description: Description, node: Rows, values: dict[str, Codes], wanted: Mask
    ) -> None:
        """A logger's table of days repeats the rain of its table of tips. So does a second measure."""
        roles = [Role.SERIES, *[Role.STATION] * bool(sheet.format.station_in_cell)]
        namers = {
            sheet.labels[position]: sheet.columns[position] for position in sheet.places(description, *roles)
        }
        for table in re.findall(sheet.format.series_in_head or "(?!)", sheet.above):
            namers["table"] = Cells(pa.array([table]), np.zeros(len(node), np.int32))
        for (what, cells), (name, codes) in product(
            () if self._sources.merge_series else namers.items(), values.items()
        ):
            rows = np.flatnonzero(wanted & (codes != NO_VALUE) & cells.is_filled())
            for row in np.sort(
                rows[np.unique(node[rows] * len(cells.texts) + cells.codes[rows], return_index=True)[1]]
            ):
                known, path = self._series.setdefault((node[row], name, what), (cells[row], sheet.path))
                if known != cells[row]:
                    problem = f"{cells[row]} is a second {what} with this station's {self.columns[name].name}"
                    raise sheet.error(row, f"{problem}, beside {known} in {path}. {SERIES_ADVICE}")

    def _column(self, name: str) -> Values:
        return self.columns.setdefault(name.lower(), Values(name))

    def _require_unit(self, sheet: Sheet, column: Values, unit: str) -> None:
        known, other = column.unit = column.unit or (unit, sheet.path)
        if unit != known:
            raise sheet.error(None, f"{column.name} is {unit!r} here, but {known!r} in {other}")

    def _require_letters(self, sheet: Sheet, column: Values, header: str) -> None:
        """Its name has only ASCII letters, so `EC (µS)` would pass for `EC (S)`, and `VWC (%)` for `VWC`."""
        lost = _LOST_FROM_A_NAME.findall(composed(sheet.bare(header)).lower())
        known, other, path = self._letters.setdefault(column, (lost, header, sheet.path))
        if lost != known:
            problem = f"{header!r} here and {other!r} in {path} would both be called {column.name}"
            raise sheet.error(None, f"{problem}. Write them alike, or tell them apart in ASCII letters")

    def _is_chosen(self, name: str) -> bool:
        chosen = self._sources.columns
        if is_among(name, chosen.get(self._table, ["*"])):
            return True
        self.unchosen[name] = None
        if not any(is_among(name, patterns) for patterns in chosen.values()):
            self._note(f"the column {name} is left out")
        return False

    def _values(self, sheet: Sheet, description: Description, wanted: Mask) -> dict[str, Codes]:
        names = sheet.names(sheet.places(description, Role.VALUE))
        for position, name in names.items():
            if name != (twin := identifier(sheet.bare(sheet.labels[position]))):
                problem = f"this station has two series of {twin}, where others have one"
                self.twins[twin.lower()] = sheet.error(
                    None, f"{problem}. Leave one out, as with --skip-column {name}"
                )
        mark = description.decimal or DecimalMark.POINT
        read = {
            p: self._numbers(sheet, p, name, wanted, mark)
            for p, name in names.items()
            if self._is_chosen(name)
        }
        labelled = [identifier(label) for label in sheet.labels]
        values = {labelled[position].lower(): codes for position, codes in read.items()}
        every = [
            labelled[position].lower() for position in sheet.places(description, Role.VALUE, Role.UNUSED)
        ]
        bare = [identifier(BRACKETS.sub("", each)).lower() for each in sheet.headers if BRACKETS.search(each)]
        for position in sheet.places(description, Role.FLAG):
            flagged = _flagged(flag := labelled[position].lower(), every)
            is_a_guess = not flagged and len(names) > 1
            if flagged and not (
                values.keys() & flagged or flag.startswith(tuple(f"{n}_" for n in (*flagged, *bare)))
            ):
                flagged, is_a_guess = [], True  # it only begins like a column that is left out
            if concerned := [values[name] for name in flagged or values if name in values]:
                self._heed_flags(sheet, position, labelled[position], wanted, concerned, is_a_guess)
        return {names[position].lower(): codes for position, codes in read.items()}

    def _numbers(self, sheet: Sheet, position: int, name: str, wanted: Mask, mark: DecimalMark) -> Codes:
        cells, column, markers = sheet.columns[position], self._column(name), Markers(sheet, self._sources)
        if not column.codes and name != sheet.headers[position]:
            self._note(f"the column {sheet.headers[position]!r} is called {name}")
        self._require_letters(sheet, column, sheet.headers[position])
        if sheet.format.has_units_line:
            self._require_unit(sheet, column, sheet.unit(position))
        codes, words = np.full(len(cells.texts), NO_VALUE, np.int32), []
        for code, text in cells.used(wanted).items():
            if markers.include(text, number := number_in(text, mark)):
                self._note(
                    f"{text} is taken as no value", int((wanted & (cells.codes == code)).sum()), "cells"
                )
            elif number is not None:
                codes[code] = column.code_of(number)
            elif text:
                words.append(code)
        advice = f"If that stands for no value, add it to --missing; or else give --skip-column {name}"
        self._remarks.reject(
            np.flatnonzero(wanted & cells.having(words)),
            lambda row: sheet.error(row, f"{name} must be a number, not {cells[row][:80]!r}. {advice}"),
        )
        return codes[cells.codes]

    def _heed_flags(
        self, sheet: Sheet, position: int, name: str, wanted: Mask, concerned: list[Codes], is_a_guess: bool
    ) -> None:
        """A flag matters only where there is a value."""
        cells, sources = sheet.columns[position], self._sources
        has_value = wanted & np.logical_or.reduce([codes != NO_VALUE for codes in concerned])
        dropped, kept = (
            {each.lower() for each in flags} for flags in (sources.drop_flags, sources.keep_flags)
        )
        for code, flag in cells.used(has_value).items():
            rows = has_value & (cells.codes == code)
            if flag.lower() in dropped:
                if is_a_guess:
                    advice = f"Name it after its column, or `flag` for all, or give --skip-column {name}"
                    raise sheet.error(rows.argmax(), f"{name} is {flag!r}, but of which column? {advice}")
                for codes in concerned:
                    codes[rows] = NO_VALUE
            elif flag.lower() not in {*kept, *GOOD_FLAGS, *sheet.format.good_flags}:
                choices = f"--drop-flag {flag!r} leaves such values out, and --keep-flag {flag!r} trusts them"
                raise sheet.error(rows.argmax(), f"{name} is {flag!r} (lines: {rows.sum():,}). {choices}")
            if flag:
                fate = "left out" if flag.lower() in dropped else "kept"
                self._note(f"values whose {name} is {flag} are {fate}", int(rows.sum()), "lines")


def _flagged(flag: str, names: Sequence[str]) -> Sequence[str]:
    """`Rain QC flag` is about the column `Rain QC`, or else `Rain`, or else `Rain (mm)`."""
    own = flag
    while found := re.fullmatch(FLAG_COLUMN, own):
        if (own := found["of"] or "") in names:
            return [own]
        is_a_name = own not in WHOLE_LINE and not re.fullmatch(FLAG_COLUMN, own)
        if longer := [name for name in names if is_a_name and name.startswith(f"{own}_")]:
            return longer
    return names if own in WHOLE_LINE else []
