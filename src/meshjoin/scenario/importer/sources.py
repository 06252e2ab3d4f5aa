"""What an import is given, and what it says back.

Every option that may lose or change something is off, and the import stops at the first line that would
need it, and names it. What each gains is therefore the import of such a file. See
journal/decisions/import.md.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from fnmatch import fnmatchcase
from pathlib import Path

from meshjoin.deployment import Radio
from meshjoin.scenario.model import ScenarioError

SKIP_ADVICE = "--skip-bad-lines leaves out what cannot be read, and lists it"


class Gaps(StrEnum):
    """What to do with a reading that has some of its values, but not all."""

    FLAG = "flag"  # keep it, with NULL in the gap
    DROP = "drop"  # leave the whole reading out


class DateOrder(StrEnum):
    DMY = "dmy"
    MDY = "mdy"
    YMD = "ymd"


class DecimalMark(StrEnum):
    POINT = "point"
    COMMA = "comma"


@dataclass(frozen=True)
class Sources:
    """`readings` gives each table's file, folder or pattern. The rest are the command's options."""

    stations: Path
    readings: Mapping[str, Path]
    queries: Path | None = None
    range_m: float = Radio.range_m
    warmup_s: int = 900

    encoding: str = "utf-8-sig"
    zone: str | None = None
    dates: DateOrder | None = None
    decimal: DecimalMark | None = None
    since: str | None = None
    until: str | None = None

    missing: Collection[str] = ()
    usual_markers: bool = True
    keep_flags: Collection[str] = ()
    drop_flags: Collection[str] = ()

    # Columns, by name or pattern.
    measured: Collection[str] = ()
    may_round: Collection[str] = ()
    summed: Collection[str] = ()
    skipped: Collection[str] = ()
    text: Collection[str] = ()
    columns: Mapping[str, Collection[str]] = field(default_factory=dict)  # by kind: it has only these

    gaps: Gaps | None = None
    drop_duplicates: bool = False
    skip_bad_lines: bool = False


def is_among(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatchcase(name.lower(), pattern.lower()) for pattern in patterns)


@dataclass
class Remarks:
    may_skip: bool
    unused: list[str] = field(default_factory=list)  # a line each, with its file and number
    has_met_flags: bool = False
    _counts: Counter[tuple[str, str]] = field(default_factory=Counter)

    @property
    def changes(self) -> list[str]:
        """How the files were understood, and whatever was renamed, rounded or taken as missing."""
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
