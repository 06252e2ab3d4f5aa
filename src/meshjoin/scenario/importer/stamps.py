"""From the text of dates and times to what the clock showed.

Times are sorted by their shape, in which each digit is a 9. A file has few shapes. Each gives a pattern for
DuckDB's strptime, which does the reading.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.scenario.importer.description import DateOrder, Description, Role
from meshjoin.scenario.importer.sheets import DATE, Cells, Mask, Rows, Sheet
from meshjoin.scenario.importer.zones import Times

NO_TIME = np.iinfo(np.int64).min
_NINES = bytes.maketrans(b"012345678", b"999999999")
_DATES = {  # a date's shape, and its pattern. \1 is its separator
    r"9999([-/.])99?\1(?:99?)": r"%Y\1%m\1%d",
    r"99999999": "%Y%m%d",
    r"99?([- /])[A-Za-z]{3}\1(?:9999)": r"%d\1%b\1%Y",
    r"99?([- /])[A-Za-z]{3}\1(?:99)": r"%d\1%b\1%y",
    r"99? [A-Za-z]{4,9} 9999": "%d %B %Y",
    r"[A-Za-z]{3} 99?(,?) 9999": r"%b %d\1 %Y",
    r"[A-Za-z]{4,9} 99?(,?) 9999": r"%B %d\1 %Y",
}
UNORDERED = re.compile(r"99?([-/.])99?\1(9999|99)")
SHORT_WITH_LETTERS = re.compile(r"99?([- /])[A-Za-z]{3}\1(?:99)(?!99)")
_CLOCK = re.compile(
    r"(?P<before>[Tt]|,? +|)(?:(?P<clock>99?:99(?::99)?|999999|9999|99|9(?= [AaPp]M))"
    r"(?P<fraction>(?<=:99:99|999999)[.,]9+|(?<=9:99:99)[.,]9+)?(?P<half> ?[AaPp][Mm]\b)?"
    r"(?P<zone> ?[Zz]| [A-Za-z].*|(?<=:99|999)(?<!T99) ?[+-]9+(?::99)?|(?<=[.,9Mm]) ?[+-]99:99)?)?"
)
_UNIX = r"^(1[0-8]\d{8})(?:(\d{3})(?:\d{3}|\d{6})?|\.(\d{1,3})\d*)?$"  # 19 may begin a year
_LIKE_A_DATE = r"^\d\d[0-3]\d{3}[0-2]\d[0-5]\d$"  # with a short year, and then HHMM
_RESPELT = {  # other ways to write a twelve-hour clock
    r"[\x{a0}\x{202f}\x{2009}]": " ",
    r"(?i)(?:12(?::00)? *)?(?:noon|midday)$": "12:00 PM",
    r"(?i)(?:12(?::00)? *)?midnight$": "12:00 AM",
    r"(?i) ([ap])\.? ?m\.? ?(\d[\d:]*)$": r" \2 \1M",
    r"(?i)(\d) *([ap])(?:\.? ?m)?\.?( |$)": r"\1 \2M\3",
    r"( \d\d?)\.(\d\d [AaPp]M)": r"\1:\2",
    r"(?i)( (?:1[3-9]|2\d):[\d:]+) PM|( 0?0:[\d:]+) AM": r"\1\2",
}


@dataclass(frozen=True)
class _Pattern:
    strptime: str
    length: int  # of the part that it reads
    zone_at: int


@cache
def _pattern(shape: str, order: DateOrder) -> _Pattern | None:
    """Whatever follows the millisecond is not read."""
    if date := UNORDERED.match(shape):
        fields = {"d": "%d", "m": "%m", "y": "%Y" if date[2] == "9999" else "%y"}
        pattern = date[1].join(fields[letter] for letter in order)
    else:
        found = ((re.match(each, shape), template) for each, template in _DATES.items())
        date, template = next((each for each in found if each[0]), (None, ""))
        if not date:
            return None
        pattern = date.expand(template)
        if order == DateOrder.YMD and pattern.endswith("%y"):  # as in 26-Mar-01
            pattern = date[1].join(("%y", "%b", "%d"))
    clock = _CLOCK.fullmatch(shape, date.end())
    if not clock or (clock["clock"] and not clock["before"] and pattern != "%Y%m%d"):
        return None
    if not clock["clock"]:
        return _Pattern(pattern, date.end(), len(shape))
    colon, count = (
        (":", clock["clock"].count(":") + 1)
        if ":" in clock["clock"]
        else ("", (len(clock["clock"]) + 1) // 2)
    )
    pattern += clock["before"] + colon.join(["%I" if clock["half"] else "%H", "%M", "%S"][:count])
    length = clock.end("clock")
    if fraction := clock["fraction"]:
        pattern += fraction[0] + "%f"
        length += len(fraction[:4])
    if clock["half"]:
        pattern, length = pattern + clock["half"][:-2] + "%p", clock.end("half")
    return _Pattern(pattern, length, clock.start("zone") if clock["zone"] else len(shape))


@cache
def _engine() -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config={"threads": 1})


def _strptime(stamps: pa.Array, pattern: str) -> Times:
    """24:00 is the end of its day."""
    at_24 = pattern.replace("%H", "24").replace("%M", "00").replace("%S", "00")
    read = f"coalesce(try_strptime(s, '{pattern}'), try_strptime(s, '{at_24}') + INTERVAL 1 DAY)"
    table = _engine().from_arrow(pa.table({"s": stamps})).project(f"epoch_ms({read})").to_arrow_table()
    return np.array(table[0].fill_null(NO_TIME))


def by_shape(texts: pa.StringArray) -> Iterator[tuple[str, Rows]]:
    _, offsets, data = texts.buffers()
    nines = pa.py_buffer(data.to_pybytes().translate(_NINES))
    shapes = pa.Array.from_buffers(texts.type, len(texts), [None, offsets, nines]).dictionary_encode()
    codes = shapes.indices.to_numpy()
    order = np.argsort(codes, kind="stable")
    groups = np.split(order, np.flatnonzero(np.diff(codes[order])) + 1)
    return zip(shapes.dictionary.to_pylist(), groups, strict=False)


def parsed(texts: pa.StringArray, order: DateOrder) -> tuple[Times, Cells]:
    """The local time of each text, and its zone."""
    local, positions, parts = np.full(len(texts), NO_TIME), [], []
    for shape, rows in by_shape(texts):
        alike, pattern = texts.take(rows), _pattern(shape, order)
        if pattern:
            local[rows] = _strptime(pc.utf8_slice_codeunits(alike, 0, pattern.length), pattern.strptime)
        positions.append(rows)
        parts.append(pc.utf8_slice_codeunits(alike, pattern.zone_at if pattern else len(shape)))
    written = Cells.of(pa.chunked_array(parts, texts.type))
    return local, Cells(written.texts, written.codes[np.argsort(np.concatenate(positions))])


def _from_unix(text: str) -> str:
    if not (unix := re.fullmatch(_UNIX, text)):
        return text
    ms = int(unix[1] + (unix[2] or unix[3] or "").ljust(3, "0"))
    return f"{np.datetime64(ms, 'ms')}Z"


def stamps_of(sheet: Sheet, description: Description) -> Cells:
    """Each row's date and time, as one text."""
    [time], date = sheet.places(description, Role.TIME), sheet.cells(description, Role.DATE)
    stamps = sheet.columns[time]
    if date and 2 * stamps.matching(DATE).sum() <= stamps.is_filled().sum():
        days = pc.replace_substring_regex(date.texts, r"[ T]0?0:00(:00)?$", "").take(date.codes)
        stamps = Cells.of(pc.binary_join_element_wise(days, stamps.texts.take(stamps.codes), " "))
    if 2 * (stamps.matching(_UNIX) & ~stamps.matching(_LIKE_A_DATE)).sum() > stamps.is_filled().sum():
        return Cells(pa.array(map(_from_unix, stamps.texts.to_pylist()), pa.string()), stamps.codes)
    if stamps.matching(r"(?i)[ap\x{a0}\x{202f}\x{2009}]|noon|midnight").any():
        for pattern, replacement in _RESPELT.items():
            stamps = Cells(pc.replace_substring_regex(stamps.texts, pattern, replacement), stamps.codes)
    return stamps


@dataclass(frozen=True, eq=False)
class Clock:
    """For each row: its stamp, the time that this shows or else NO_TIME, and the zone that it states."""

    stamps: Cells
    local: Times
    zones: Cells

    @classmethod
    def of(cls, stamps: Cells, dates: DateOrder | None) -> "Clock":
        local, zones = parsed(stamps.texts, dates or DateOrder.DMY)
        return cls(stamps, local[stamps.codes], Cells(zones.texts, zones.codes[stamps.codes]))

    @property
    def is_read(self) -> Mask:
        return np.asarray(self.local != NO_TIME)
