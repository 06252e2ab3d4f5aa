"""How a file is to be read, stated outright. An import prints this, saves it, and can be given it again.

The reader knows nothing about a file but its description. What a description leaves out, `proposal` fills in.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from typing import Any

NAME = "import.toml"
ASSUMED_UTC = "UTC, assumed"


class Role(StrEnum):
    STATION = "station"
    TIME = "time"  # with its date, or beside a column of dates
    DATE = "date"
    HALF = "half"  # AM or PM
    ZONE = "zone"
    BEGINNING = "beginning"  # of a span that the time ends
    SERIES = "series"  # what is measured, or how. A station may have only one
    VALUE = "value"
    FLAG = "flag"
    UNUSED = "unused"


class DateOrder(StrEnum):
    DMY = "dmy"
    MDY = "mdy"
    YMD = "ymd"


class DecimalMark(StrEnum):
    POINT = "point"
    COMMA = "comma"


class Order(StrEnum):
    """Of one station's lines, in one download."""

    OLDEST_FIRST = "oldest-first"
    NEWEST_FIRST = "newest-first"
    ANY = "any"


class Stamps(StrEnum):
    """What a line's time is to its values."""

    MOMENT = "moment"
    END = "end"


class StationFrom(StrEnum):
    """In a file with no column of stations."""

    NAME = "name"  # of the file, or of its folder
    TITLE = "title"
    EITHER = "either"


MEANINGS = {
    ("zone", ASSUMED_UTC): "--zone gives another",
    ("dates", DateOrder.DMY): "day first",
    ("dates", DateOrder.MDY): "month first",
    ("dates", DateOrder.YMD): "year first",
    ("midnight_ends_day", True): "00:00 is the end of its date",
    (
        "stamps",
        Stamps.MOMENT,
    ): "a value counts from its time. For a total whose time ends its span: --stamps end",
    (
        "stamps",
        Stamps.END,
    ): "a time ends its span, and is kept 1 ms early, to count in the window that it closes",
    ("station_from", StationFrom.EITHER): "the title, or the name of the file or its folder. They must agree",
}


@dataclass(frozen=True)
class Description:
    """Of the files that are written alike. None stands for what is not said, as the files do not show it."""

    __pydantic_config__ = {"extra": "forbid"}  # noqa: RUF012

    files: tuple[
        str, ...
    ] = ()  # paths or patterns, which choose among descriptions that have the same columns
    format: str | None = None
    station_from: StationFrom | None = None
    zone: str | None = None  # of times that state none
    dates: DateOrder | None = None
    order: Order | None = None
    midnight_ends_day: bool | None = None
    stamps: Stamps | None = None
    decimal: DecimalMark | None = None
    columns: dict[str, Role] = field(default_factory=dict)  # by their headers

    @property
    def settings(self) -> dict[str, Any]:
        return {k: v for k, v in vars(self).items() if v is not None and k not in ("files", "columns")}


def text_of(descriptions: Sequence[Description], most_files: int | None = None) -> str:
    """The descriptions as TOML. Those that differ only in their files become one."""
    files: dict[str, dict[str, None]] = {}
    for each in descriptions:
        text = "\n".join([*pairs(each.settings), "[layout.columns]", *pairs(each.columns)])
        files.setdefault(text, {}).update(dict.fromkeys(each.files))
    parts = []
    for text, paths in files.items():
        shown = list(paths)[:most_files]
        more = f"  # and {len(paths) - len(shown):,} more" * (len(shown) < len(paths))
        parts.append(f"[[layout]]\nfiles = {_literal(shown)}{more}\n{text}\n")
    return "\n".join(parts)


def pairs(values: Mapping[str, Any]) -> Iterator[str]:
    for key, value in values.items():
        meaning = MEANINGS.get((key, value)) if isinstance(value, str | bool) else None
        yield f"{_key(key)} = {_literal(value)}" + f"  # {meaning}" * bool(meaning)


def _key(key: str) -> str:
    return key if key.isascii() and key.isidentifier() else _literal(key)


def _literal(value: Any) -> str:
    if isinstance(value, Mapping):
        return f"{{ {', '.join(f'{_key(key)} = {_literal(each)}' for key, each in value.items())} }}"
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
