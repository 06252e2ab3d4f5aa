"""What an import is given, and what it says back.

Every option that may lose or change something is off, and the import stops at the first line that would
need it, and names it. What each gains is therefore the import of such a file. See
journal/decisions/import.md and journal/decisions/import-descriptions.md.
"""

import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from fnmatch import fnmatchcase
from pathlib import Path
from typing import ClassVar

from meshjoin.deployment import Radio
from meshjoin.scenario.importer.description import DateOrder, Description, Order, Role, Stamps, StationFrom
from meshjoin.scenario.importer.description import DecimalMark as DecimalMark
from meshjoin.scenario.model import ScenarioError

SKIP_ADVICE = "--skip-bad-lines leaves out what cannot be read, and lists it"
SERIES_ADVICE = (
    "Give each series a kind of its own, or leave one out. If nothing is counted in both, give --merge-series"
)


class Gaps(StrEnum):
    """What to do with a reading that has some of its values, but not all."""

    FLAG = "flag"  # keep it, with NULL in the gap
    DROP = "drop"  # leave the whole reading out


@dataclass(frozen=True)
class Sources:
    """`readings` gives each table's file, folder or pattern. The rest are the command's options."""

    stations: Path
    readings: Mapping[str, Path]
    queries: Path | None = None
    range_m: float = Radio.range_m
    warmup_s: int = 900

    since: str | None = None
    until: str | None = None

    layout: Sequence[Description] | None = None  # of a description that was given
    OF_A_LAYOUT: ClassVar = ("station_from", "zone", "dates", "order", "stamps", "decimal")
    station_from: StationFrom | None = None
    zone: str | None = None
    dates: DateOrder | None = None
    order: Order | None = None
    stamps: Stamps | None = None
    decimal: DecimalMark | None = None
    roles: Mapping[str, Role] = field(default_factory=dict)

    encoding: str = "utf-8-sig"
    missing: Sequence[str] = ()
    codes: Mapping[str, Mapping[str, Sequence[str]]] = field(default_factory=dict)  # by kind and column
    usual_markers: bool = True
    keep_flags: Sequence[str] = ()
    drop_flags: Sequence[str] = ()

    # Columns, by name or pattern.
    measured: Sequence[str] = ()
    may_round: Sequence[str] = ()
    summed: Sequence[str] = ()
    running_totals: Sequence[str] = ()
    skipped: Sequence[str] = ()
    text: Sequence[str] = ()
    columns: Mapping[str, Sequence[str]] = field(default_factory=dict)  # by kind: it has only these

    gaps: Gaps | None = None
    drop_duplicates: bool = False
    merge_series: bool = False
    skip_bad_lines: bool = False

    def role_given(self, header: str) -> Role | None:
        names = header, identifier(header)
        return next(
            (r for p, r in reversed([*self.roles.items()]) if any(is_among(n, [p]) for n in names)), None
        )


def identifier(header: str) -> str:
    """The header `Rain (mm)` becomes Rain_mm."""
    name = "_".join(re.findall(r"[A-Za-z0-9_]+", header.replace("³", "3").replace("²", "2")))
    return name if name and not name[0].isdigit() else f"_{name}"


def is_among(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatchcase(name.lower(), pattern.lower()) for pattern in patterns)


@dataclass
class Remarks:
    may_skip: bool
    unused: list[str] = field(default_factory=list)  # a line each, with its file and number
    descriptions: list[Description] = field(default_factory=list)  # of each sheet that was read
    passed_over: list[Description] = field(default_factory=list)  # in part, of those with no line for a table
    codes: dict[str, dict[str, list[str]]] = field(default_factory=dict)  # as in Sources
    _counts: Counter[tuple[str, str]] = field(default_factory=Counter)

    @property
    def changes(self) -> list[str]:
        """Whatever was renamed, rounded or taken as missing."""
        return [f"{text} ({unit}: {n:,})" if unit else text for (text, unit), n in self._counts.items()]

    def note(self, text: str, count: int = 1, unit: str = "") -> None:
        """The same remark about many files is made once."""
        if count:
            self._counts[text, unit] += count

    def reject(self, rows: Collection[int], error_of: Callable[[int], ScenarioError]) -> None:
        """Stops the import at the first of these rows, unless the user has allowed leaving them out."""
        if len(rows) and not self.may_skip:
            others = f" Lines like it: {len(rows) - 1:,} more." if len(rows) > 1 else ""
            raise ScenarioError(f"{error_of(next(iter(rows)))}.{others} {SKIP_ADVICE}")
        self.unused += [str(error_of(row)) for row in rows]
