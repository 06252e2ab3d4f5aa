"""What an import is given, what it says back, and how it reads other people's CSV files.

Headers come in many spellings, and so does "no value". Both are settled here, so that the rest of the
import sees one name for each column and can ask whether a cell is missing.
"""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from decimal import Decimal
from enum import StrEnum
from functools import cached_property
from pathlib import Path

from meshjoin.deployment import Radio
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import Row, read_header, read_rows

USUAL_MARKERS = ("NA", "N/A", "NaN", "NULL", "-", "-999", "-999.9", "-9999", "-9999.9", "-99999", "-32768")
SPELLINGS = {
    "station": ("station", "station_id", "site", "site_id", "id", "station_name", "name"),
    "kind": ("kind", "type"),
    "latitude": ("latitude", "lat"),
    "longitude": ("longitude", "lon", "long", "lng"),
    "time": ("time", "timestamp", "datetime", "date_time"),
}
_NUMBER = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]{1,3})?")


class Gaps(StrEnum):
    """What to do with a reading that has some of its values, but not all."""

    FLAG = "flag"  # keep it, with NULL in the gap
    DROP = "drop"  # leave the whole reading out


@dataclass(frozen=True)
class Sources:
    """`readings` gives each table's CSV file. Times that state no zone are taken as UTC.

    `missing` holds the markers that stand for no value. Only the columns in `may_round` may be rounded.
    """

    stations: Path
    readings: Mapping[str, Path]
    queries: Path | None = None
    range_m: float = Radio.range_m
    warmup_s: int = 900
    missing: Collection[str] = USUAL_MARKERS
    may_round: Collection[str] = ()
    gaps: Gaps | None = None

    @cached_property
    def _markers(self) -> frozenset[Decimal | str]:
        return frozenset(map(_comparable, ("", *self.missing)))

    def is_missing(self, cell: str) -> bool:
        return _comparable(cell) in self._markers


def _comparable(cell: str) -> Decimal | str:
    """So that -9999.0 equals -9999, and n/a equals N/A."""
    number = number_in(cell)
    return cell.lower() if number is None else number


def number_in(cell: str) -> Decimal | None:
    return Decimal(cell) if _NUMBER.fullmatch(cell) else None


@dataclass
class Remarks:
    unused: list[str] = field(default_factory=list)  # a line each, with its file and number
    changes: list[str] = field(default_factory=list)  # whatever was renamed, rounded or taken as missing

    @contextmanager
    def setting_aside(self) -> Iterator[None]:
        try:
            yield
        except ScenarioError as error:
            self.unused.append(str(error))


def read_field_rows(path: Path, required: Sequence[str], remarks: Remarks) -> Iterator[Row]:
    """Rows whose `required` columns have their standard names, and the others names that SQL allows."""
    names = {header: _identifier(header) for header in read_header(path) if header}
    by_spelling = {name.lower(): header for header, name in names.items()}
    if len(by_spelling) < len(names):
        raise ScenarioError.at(path, 1, "two columns have names that SQL cannot tell apart")
    for name in required:
        headers = [by_spelling[spelling] for spelling in SPELLINGS[name] if spelling in by_spelling]
        if not headers:
            raise ScenarioError.at(path, 1, f"the header needs one of {', '.join(SPELLINGS[name])}")
        names[headers[0]] = name
    remarks.changes += [
        f"{path}: the column {header!r} is called {name}"
        for header, name in names.items()
        if name != header and name not in required
    ]
    for row in read_rows(path, ()):
        yield Row(path, row.line, {name: row.cells[header] for header, name in names.items()})


def _identifier(header: str) -> str:
    """The header `Rain (mm)` becomes Rain_mm."""
    name = "_".join(re.findall(r"[A-Za-z0-9_]+", header))
    return name if name and not name[0].isdigit() else f"_{name}"
