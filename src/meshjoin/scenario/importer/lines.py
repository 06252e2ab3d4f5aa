"""From one sheet of readings to a station, a time and exact values for each of its lines.

Each cell is read, or known to mean nothing, or rejected with its line. No column is passed over unless
the format or the user says that it holds no measurement.
"""

import re
import unicodedata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from meshjoin.scenario.importer.formats import FLAG_COLUMN, GOOD_FLAGS, PLAIN, WHOLE_LINE
from meshjoin.scenario.importer.model import NO_VALUE, Codes, Values
from meshjoin.scenario.importer.numbers import Markers, decimal_mark, number_in
from meshjoin.scenario.importer.sheets import (
    BRACKETS,
    ENCODING_ADVICE,
    UNDECODED,
    Mask,
    Rows,
    Sheet,
    filled_rows,
    identifier,
)
from meshjoin.scenario.importer.sources import DecimalMark, Remarks, Sources, is_among
from meshjoin.scenario.importer.times import NO_TIME, moment_ms, read_times, time_columns
from meshjoin.scenario.importer.zones import Times
from meshjoin.scenario.model import ScenarioError

_ANOTHER_TABLES, _UNKNOWN = -1, -2
_LOST_FROM_A_NAME = re.compile(r"""[^a-z0-9²³°\ufffd\s_.,:;()\[\]{}/^*·#-]|(?<![\w^])-(?=\d)""")

Kinds = Sequence[tuple[str, str]]
"""The station and the kind of each node, in the order of their ids."""


@dataclass(frozen=True, eq=False)
class Lines:
    """`values` is by the column's name in lower case."""

    numbers: Rows
    node: Rows
    time_ms: Times
    values: dict[str, Codes]


class LineReader:
    """For the sheets of one table."""

    def __init__(self, table: str, kinds: Kinds, sources: Sources, remarks: Remarks) -> None:
        self._table, self._sources, self._remarks = table, sources, remarks
        sharing = {kind for kind, path in sources.readings.items() if path == sources.readings[table]}
        own = {_composed(name): node for node, (name, kind) in enumerate(kinds) if kind == table}
        others = {_composed(name): kind for name, kind in kinds if kind in sharing - {table}}
        if table not in sources.columns and (name := next((name for name in own if name in others), None)):
            problem = f"{name} has both {table} and {others[name]} here"
            advice = f"Say which columns are of {table}, with --column {table}=COLUMN"
            raise ScenarioError.at(sources.readings[table], None, f"{problem}. {advice}")
        self._nodes = dict.fromkeys(others, _ANOTHER_TABLES) | own
        self._unpadded = {name.lstrip("0"): node for name, node in self._nodes.items()}
        self._since_ms = moment_ms(sources.since, "--from", sources) if sources.since else NO_TIME
        self._until_ms = moment_ms(sources.until, "--until", sources) if sources.until else -(NO_TIME + 1)
        self._letters: dict[Values, tuple[list[str], str, Path]] = {}
        self.columns: dict[str, Values] = {}
        self.unchosen: dict[str, None] = {}

    def read(self, sheet: Sheet) -> Lines | None:
        if not (filled := filled_rows(sheet)).any():
            return None
        node = self._stations(sheet, filled)
        if not (wanted := filled & (node >= 0)).any():
            return None
        if sheet.format is not PLAIN:
            self._note(f"read as {sheet.format.name}", unit="files")
        time_ms = read_times(sheet, node, wanted, self._sources, self._remarks)
        timed = time_ms != NO_TIME
        wanted = timed & (self._since_ms <= time_ms) & (time_ms < self._until_ms)
        self._note("left out by --from or --until", int((timed & ~wanted).sum()), "lines")
        values = self._values(sheet, wanted)
        return Lines(
            sheet.lines[wanted], node[wanted], time_ms[wanted], {n: v[wanted] for n, v in values.items()}
        )

    def _note(self, text: str, count: int = 1, unit: str = "") -> None:
        self._remarks.note(f"{self._table}: {text}", count, unit)

    def _stations(self, sheet: Sheet, filled: Mask) -> Rows:
        if (place := sheet.place_of("station")) is None:
            return np.full(len(filled), self._station_of_file(sheet))
        cells, series = sheet.columns[place], dict[int, str]()
        nodes = np.full(len(cells.texts), _ANOTHER_TABLES)
        for code, text in cells.used(filled).items():
            nodes[code] = node = self._station_named(sheet, text)
            if sheet.format.station_in_cell and node >= 0 and series.setdefault(node, text) != text:
                problem = f"{text} is a second measure of its station. Give each measure a file and a kind"
                raise sheet.error((cells.codes == code).argmax(), problem)
        of_row = nodes[cells.codes]

        def problem_of(row: int) -> str:
            advice = f". If its letters are wrong, {ENCODING_ADVICE}" * (UNDECODED in cells[row])
            return f"{cells[row][:200]!r} is not a station of a kind that this file was given for{advice}"

        self._remarks.reject(
            np.flatnonzero(filled & (of_row == _UNKNOWN)), lambda r: sheet.error(r, problem_of(r))
        )
        return of_row

    def _station_named(self, sheet: Sheet, text: str) -> int:
        if _composed(text) in self._nodes:
            return self._nodes[_composed(text)]
        if sheet.format.pads_station:
            return self._unpadded.get(text.lstrip("0"), _UNKNOWN)
        if sheet.format.station_in_cell and (parts := re.fullmatch(sheet.format.station_in_cell, text)):
            if (node := self._nodes.get(parts[1], _UNKNOWN)) >= 0:
                self._require_unit(sheet, self._column("value"), parts[2])
            return node
        return _UNKNOWN

    def _station_of_file(self, sheet: Sheet) -> int:
        """A logger that has been moved may still give its old name, so the names must not disagree."""
        inner = (
            re.findall(sheet.format.station_in_head, sheet.above)[:1] if sheet.format.station_in_head else []
        )
        names = list(
            dict.fromkeys([*map(str.strip, inner), sheet.path.stem, sheet.path.absolute().parent.name])
        )
        known = [name for name in dict.fromkeys(map(_composed, names)) if name in self._nodes]
        if len(known) == 1:
            return self._nodes[known[0]]
        if known:
            raise sheet.error(None, f"this file may be of the station {known[0]} or of {known[1]}")
        problem = f"there is no column station, and no {self._table} station is called {' or '.join(names)}"
        error = sheet.error(None, f"{problem}. Name the file, or its folder, after its station")
        self._remarks.reject([0], lambda _: error)
        return _ANOTHER_TABLES

    def _column(self, name: str) -> Values:
        return self.columns.setdefault(name.lower(), Values(name))

    def _require_unit(self, sheet: Sheet, column: Values, unit: str) -> None:
        known, other = column.unit = column.unit or (unit, sheet.path)
        if unit != known:
            raise sheet.error(None, f"{column.name} is {unit!r} here, but {known!r} in {other}")

    def _require_letters(self, sheet: Sheet, column: Values, header: str) -> None:
        """Its name has only ASCII letters, so `EC (µS)` would pass for `EC (S)`, and `VWC (%)` for `VWC`."""
        lost = _LOST_FROM_A_NAME.findall(_composed(re.sub(sheet.format.noise, "", header)).lower())
        known, other, path = self._letters.setdefault(column, (lost, header, sheet.path))
        if lost != known:
            problem = f"{header!r} here and {other!r} in {path} would both be called {column.name}"
            raise sheet.error(None, f"{problem}. Write them alike, or tell them apart in ASCII letters")

    def _names(self, sheet: Sheet) -> dict[int, str]:
        """Of the columns that hold values or their flags."""
        places = set(range(len(sheet.headers))) - {sheet.place_of("station"), *time_columns(sheet)}
        idle = {
            p for p in places if sheet.headers[p] and re.fullmatch(sheet.format.bookkeeping, sheet.headers[p])
        }
        names = sheet.names(sorted(places - idle))
        idle |= {place for place, name in names.items() if is_among(name, self._sources.skipped)}
        for place in sorted(idle):
            self._note(f"the column {re.sub(sheet.format.noise, '', sheet.headers[place])!r} is left out")
        return {place: name for place, name in names.items() if place not in idle}

    def _is_chosen(self, name: str) -> bool:
        chosen = self._sources.columns
        if is_among(name, chosen.get(self._table, ["*"])):
            return True
        self.unchosen[name] = None
        if not any(is_among(name, patterns) for patterns in chosen.values()):
            self._note(f"the column {name} is left out")
        return False

    def _values(self, sheet: Sheet, wanted: Mask) -> dict[str, Codes]:
        names = self._names(sheet)
        texts = {place: sheet.columns[place].used(wanted) for place in names}
        flags = [place for place, name in names.items() if self._holds_flags(name, texts[place])]
        measured = {place: name for place, name in names.items() if place not in flags}
        unchosen = [
            measured.pop(place).lower() for place, name in list(measured.items()) if not self._is_chosen(name)
        ]

        def row_of(text: str) -> int:
            found = (
                (place, code) for place in measured for code, each in texts[place].items() if each == text
            )
            return min(int((sheet.columns[place].codes == code).argmax()) for place, code in found)

        mark = decimal_mark(
            sheet, (t for place in measured for t in texts[place].values()), self._sources, row_of
        )
        if mark == DecimalMark.COMMA:
            self._note("numbers have a decimal comma", unit="files")
        values = {n.lower(): self._numbers(sheet, p, n, texts[p], wanted, mark) for p, n in measured.items()}
        headers = (identifier(re.sub(sheet.format.noise, "", each)).lower() for each in sheet.headers)
        every = [*values, *unchosen, *(name for name in headers if is_among(name, self._sources.skipped))]
        bare = [identifier(BRACKETS.sub("", each)).lower() for each in sheet.headers if BRACKETS.search(each)]
        for place in flags:
            self._remarks.has_met_flags = True
            flagged = _flagged(flag := names[place].lower(), every)
            is_a_guess = not flagged and len(values) + len(unchosen) > 1
            if flagged and not (
                values.keys() & flagged or flag.startswith(tuple(f"{n}_" for n in (*flagged, *bare)))
            ):
                flagged, is_a_guess = [], True  # it only begins like a column that is left out
            if concerned := [values[name] for name in flagged or values if name in values]:
                self._heed_flags(sheet, place, names[place], wanted, concerned, is_a_guess)
        return values

    def _holds_flags(self, name: str, texts: Mapping[int, str]) -> bool:
        """Flags that are all numbers make a column like any other, unless a number is to be dropped."""
        if not re.fullmatch(FLAG_COLUMN, name):
            return False
        if dropped_numbers(self._sources) and not is_among(name, self._sources.measured):
            return True
        return not any(texts.values()) or any(text and number_in(text) is None for text in texts.values())

    def _numbers(
        self, sheet: Sheet, place: int, name: str, texts: Mapping[int, str], wanted: Mask, mark: DecimalMark
    ) -> Codes:
        cells, column, markers = sheet.columns[place], self._column(name), Markers(sheet, self._sources)
        if not column.codes and name != sheet.headers[place]:
            self._note(f"the column {sheet.headers[place]!r} is called {name}")
        self._require_letters(sheet, column, sheet.headers[place])
        if sheet.format.has_units_line:
            self._require_unit(sheet, column, "".join(sheet.under[0][place : place + 1]))
        codes, words = np.full(len(cells.texts), NO_VALUE, np.int32), []
        for code, text in texts.items():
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
        self, sheet: Sheet, place: int, name: str, wanted: Mask, concerned: list[Codes], is_a_guess: bool
    ) -> None:
        """A flag matters only where there is a value."""
        cells, sources = sheet.columns[place], self._sources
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


def _composed(name: str) -> str:
    """A Mac writes the ü of a file's name as two characters."""
    return unicodedata.normalize("NFC", name)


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


def dropped_numbers(sources: Sources) -> list[str]:
    return [flag for flag in sources.drop_flags if number_in(flag) is not None]
