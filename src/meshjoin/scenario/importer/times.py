"""From a sheet's dates and times to UTC.

Times are sorted by their shape, in which each digit is a 9. A file has few shapes. Each gives a pattern for
DuckDB's strptime, which does the reading. 01/02/2026 has two patterns, and the file's other dates must
rule one out, or else the user is asked.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, tzinfo
from functools import cache

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.scenario.importer import qualifiers, zones
from meshjoin.scenario.importer.sheets import Cells, Mask, Rows, Sheet, identifier
from meshjoin.scenario.importer.sources import DateOrder, Remarks, Sources
from meshjoin.scenario.importer.zones import Times, offsets_ms, passes, zone_named
from meshjoin.scenario.model import YEARS, ScenarioError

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
_UNORDERED = re.compile(r"99?([-/.])99?\1(9999|99)")
_SHORT_WITH_LETTERS = re.compile(r"99?([- /])[A-Za-z]{3}\1(?:99)(?!99)")
_CLOCK = re.compile(
    r"(?P<before>[Tt]|,? +|)(?:(?P<clock>99?:99(?::99)?|999999|9999|99)"
    r"(?P<fraction>(?<=:99:99|999999)[.,]9+|(?<=9:99:99)[.,]9+)?(?P<half> ?[AaPp][Mm]\b)?"
    r"(?P<zone> ?[Zz]| [A-Za-z].*|(?<=:99|999)(?<!T99) ?[+-]9+(?::99)?|(?<=[.,9Mm]) ?[+-]99:99)?)?"
)
_BARE_CLOCK = re.compile(r"(?:[-/.]99?|9999)[ Tt](9{1,6})$")
_LIKE_A_SPAN = r" \d\d?:?\d\d ?-\d\d?:?\d\d$"
_WORDS = {DateOrder.DMY: "day first", DateOrder.MDY: "month first", DateOrder.YMD: "year first"}


@dataclass(frozen=True)
class _Pattern:
    strptime: str
    length: int  # of the part that it reads
    zone_at: int


@cache
def _pattern(shape: str, order: DateOrder) -> _Pattern | None:
    """Whatever follows the millisecond is not read."""
    if date := _UNORDERED.match(shape):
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
        (":", clock["clock"].count(":") + 1) if ":" in clock["clock"] else ("", len(clock["clock"]) // 2)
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


def _by_shape(texts: pa.StringArray) -> Iterator[tuple[str, Rows]]:
    _, offsets, data = texts.buffers()
    nines = pa.py_buffer(data.to_pybytes().translate(_NINES))
    shapes = pa.Array.from_buffers(texts.type, len(texts), [None, offsets, nines]).dictionary_encode()
    codes = shapes.indices.to_numpy()
    order = np.argsort(codes, kind="stable")
    groups = np.split(order, np.flatnonzero(np.diff(codes[order])) + 1)
    return zip(shapes.dictionary.to_pylist(), groups, strict=False)


def _read(texts: pa.StringArray, order: DateOrder) -> tuple[Times, Cells]:
    """The local time of each text, and its zone."""
    local, places, parts = np.full(len(texts), NO_TIME), [], []
    for shape, rows in _by_shape(texts):
        alike, pattern = texts.take(rows), _pattern(shape, order)
        if pattern:
            local[rows] = _strptime(pc.utf8_slice_codeunits(alike, 0, pattern.length), pattern.strptime)
        places.append(rows)
        parts.append(pc.utf8_slice_codeunits(alike, pattern.zone_at if pattern else len(shape)))
    written = Cells.of(pa.chunked_array(parts, texts.type))
    return local, Cells(written.texts, written.codes[np.argsort(np.concatenate(places))])


def _date_order(sheet: Sheet, stamps: Cells, sources: Sources, remarks: Remarks) -> DateOrder:
    """That in which the most of its days exist."""
    layout = qualifiers.stated_layout(sheet)
    dated = [
        (date[0], pc.utf8_slice_codeunits(stamps.texts.take(rows), 0, date.end()))
        for shape, rows in _by_shape(stamps.texts)
        if (date := _UNORDERED.match(shape) or (layout and _SHORT_WITH_LETTERS.match(shape)))
    ]
    if not dated:
        return sources.dates or DateOrder.DMY
    days = pa.concat_arrays([part for _, part in dated]).unique()
    is_stated = layout and all(layout.fits(shape) for shape, _ in dated)
    said = [each for each in (layout.order if layout and is_stated else None, sources.dates) if each]
    orders = list(dict.fromkeys(said or _likely_orders(sheet, [shape for shape, _ in dated], layout)))
    tried = {order: _read(days, order)[0] for order in orders}
    fits = {order: int((local != NO_TIME).sum()) for order, local in tried.items()}
    best, *rivals = [order for order in orders if fits[order] == max(fits.values())]
    for rival in rivals:
        if (differs := tried[best] != tried[rival]).any():
            row = (
                pc.starts_with(stamps.texts, days[differs.argmax()].as_py())
                .to_numpy(False)[stamps.codes]
                .argmax()
            )
            problem = f"{stamps[row]!r} may have its {_WORDS[best]} or its {_WORDS[rival]}"
            if said:
                raise sheet.error(row, f"{problem}: the header and --dates disagree. Correct one of them")
            raise sheet.error(row, f"{problem}. Say which, with --dates {best} or --dates {rival}")
    remarks.note(f"Dates have their {_WORDS[best]}", unit="files")
    return best


def _likely_orders(sheet: Sheet, shapes: list[str], layout: qualifiers.DateLayout | None) -> list[DateOrder]:
    """A layout that the dates do not have is one more, unless they are plainly a spreadsheet's 01-Jun-26."""
    if layout and all(map(_SHORT_WITH_LETTERS.match, shapes)):
        is_rewritten = "yyy" in layout.text and "mmm" not in layout.text
        return [DateOrder.DMY] if is_rewritten else [DateOrder.DMY, layout.order]
    usual = [DateOrder.DMY] if "." in shapes[0] else list(DateOrder)  # dots go with the day first
    return [*(sheet.format.date_orders or usual), *([layout.order] if layout else [])]


def time_columns(sheet: Sheet) -> list[int]:
    """All that say when a reading was taken."""
    places = [sheet.required("time"), *map(sheet.place_of, ("date", "zone", "beginning"))]
    return [place for place in places if place is not None]


def _stamps(sheet: Sheet) -> tuple[Cells, Cells | None]:
    """And the column of dates, if the times have dates of their own."""
    time, date = sheet.columns[sheet.required("time")], sheet.place_of("date")
    if date is None or date == sheet.required("time"):
        return time, None
    if pc.any(pc.match_substring_regex(time.texts, r"\d[-/.]\w+[-/.]\d|\d{8}")).as_py():
        return time, sheet.columns[date]
    parts = [each.texts.take(each.codes) for each in (sheet.columns[date], time)]
    return Cells.of(pc.binary_join_element_wise(*parts, " ")), None


def _require_one_width(sheet: Sheet, stamps: Cells, wanted: Mask) -> None:
    """With no colon, only its width tells what a time means, and spreadsheets drop leading zeros."""
    first_rows = {}
    for shape, codes in _by_shape(stamps.texts):
        if (bare := _BARE_CLOCK.search(shape)) and (own := wanted & stamps.having(codes.tolist())).any():
            first_rows[len(bare[1])] = int(own.argmax())
    rows, header = [first_rows[width] for width in sorted(first_rows)], sheet.headers[sheet.required("time")]
    if len(rows) > 1 or (2 in first_rows and qualifiers.has_remark(header)):
        beside = stamps[rows[-1]] if len(rows) > 1 else header
        problem = f"the time in {stamps[rows[0]]!r} is unclear beside {beside!r}"
        raise sheet.error(rows[0], f"{problem}. Write times with a colon, as 00:15")


def _contradicted(local: Times, dates: Cells) -> Mask:
    """As when 10.05.00 has passed for a date. Two days allow for a date in another zone."""
    days = np.array([_read(dates.texts, order)[0][dates.codes] for order in DateOrder])
    is_date = days != NO_TIME
    return is_date.any(0) & ~(is_date & (abs(days // zones.DAY_MS - local // zones.DAY_MS) <= 2)).any(0)


def given_zone(sources: Sources) -> tzinfo | None:
    """CET is refused, since people say it both of winter time and of the zone that has a summer time."""
    if sources.zone and (
        not zone_named(sources.zone) or sources.zone.upper() in ("WET", "CET", "MEZ", "EET")
    ):
        raise ScenarioError(f"--zone must be a zone {zones.EXAMPLES}, not {sources.zone!r}")
    return zone_named(sources.zone) if sources.zone else None


def _zone_of_file(sheet: Sheet) -> str:
    """If the file or its format states one."""
    stated = [qualifiers.stated_zone(sheet)]
    if sheet.format.zone_in_head:
        stated += re.findall(sheet.format.zone_in_head, sheet.above)
    return next(filter(None, [*stated, sheet.format.zone]), "")


def _zone_names(sheet: Sheet, written: Cells, local: Times, sources: Sources) -> Cells:
    """For each row: that of its time, or else of its column, or else of the file. Empty if it has none."""
    names, codes = written.texts.to_pylist(), written.codes
    if (place := sheet.place_of("zone")) is not None:
        column, is_bare = sheet.columns[place], np.array([not name for name in names])[codes]
        names, codes = names + column.texts.to_pylist(), np.where(is_bare, column.codes + len(names), codes)
    names = [name or _zone_of_file(sheet) for name in names]
    if year := sheet.format.zone_since_year:
        is_early = (local != NO_TIME) & (local < _start_of(year))
        if is_early.any() and not sources.zone:
            problem = f"before {year}, {sheet.format.name} times are not always {sheet.format.zone}"
            raise sheet.error(is_early.argmax(), f"{problem}. Give their zone with --zone")
        names, codes = [*names, ""], np.where(is_early, len(names), codes)
    return Cells(pa.array(names, pa.string()), codes)


def _start_of(year: int) -> int:
    return int(np.datetime64(f"{year}-01-01", "ms").astype(np.int64))


def read_times(sheet: Sheet, station: Rows, wanted: Mask, sources: Sources, remarks: Remarks) -> Times:
    """In UTC. NO_TIME for a row that is not wanted, or that was rejected."""
    stamps, dates = _stamps(sheet)
    _require_one_width(sheet, stamps, wanted)
    local, written = _read(stamps.texts, _date_order(sheet, stamps, sources, remarks))
    local, written = local[stamps.codes], Cells(written.texts, written.codes[stamps.codes])
    utc, wanted = np.full(len(local), NO_TIME), wanted.copy()

    def reject(rows: Rows, problem: str) -> None:
        remarks.reject(rows, lambda row: sheet.error(row, problem.format(repr(stamps[row][:80]))))
        wanted[rows] = False

    reject(np.flatnonzero(wanted & (local == NO_TIME)), "time must look like 2026-03-01T14:05:00Z, not {}")
    is_far = (local < _start_of(YEARS.start)) | (local >= _start_of(YEARS.stop))
    reject(np.flatnonzero(wanted & is_far), f"time must be in the years {YEARS[0]} to {YEARS[-1]}, not {{}}")
    if dates is not None:
        advice = "Write a time as 10:05:00, or give --skip-column for the date"
        reject(np.flatnonzero(wanted & _contradicted(local, dates)), f"{{}} is not on its date. {advice}")
    has_time = sheet.columns[sheet.required("time")].is_filled()
    if (wanted & has_time).any():  # else it has a line for each day
        reject(np.flatnonzero(wanted & ~has_time), "{} has no time of day, as the other lines have")
    _require_no_spans(sheet, stamps, written, station, wanted)
    _require_no_daily_spans(sheet, stamps, written, local, station, wanted, sources)
    if (place := sheet.place_of("beginning")) is not None:
        begin, end = (cells.texts.take(cells.codes) for cells in (sheet.columns[place], stamps))
        advice = f"--skip-column {sheet.headers[place]} keeps each span as one reading, at its end"
        reject(
            np.flatnonzero(wanted & pc.not_equal(begin, end).to_numpy(False)), f"{{}} ends a span. {advice}"
        )
    qualifiers.require_whole_times(sheet, local, wanted, sources)
    names, before, after = _zone_names(sheet, written, local, sources), utc.copy(), utc.copy()
    for code, name in names.used(wanted).items():
        rows = np.flatnonzero(wanted & (names.codes == code))
        if not name and sources.zone:
            qualifiers.require_agreement(sheet, sources.zone)
        elif not name:
            qualifiers.require_no_sign_of_a_zone(sheet, sources)
        if zone := zone_named(name or sources.zone or "UTC", given_zone(sources)):
            before[rows], after[rows] = offsets_ms(local[rows], zone)
            remarks.note(_zone_remark(name, zone, sources), len(rows), "lines")
        else:
            shown = repr(name[:80]).replace("{", "{{").replace("}", "}}")
            problem = f"the zone of {{}} is {shown}, which is not a zone {zones.EXAMPLES}"
            if (place := sheet.place_of("zone")) is not None:
                problem += (
                    f". Write it so, or give --zone and --skip-column {identifier(sheet.headers[place])}"
                )
            reject(rows, problem)
    advice = "If the logger keeps one time all year, give its offset, as with --zone +01:00"
    reject(np.flatnonzero(wanted & (before < after)), f"the clocks of its zone skipped {{}}. {advice}")
    is_twice = wanted & (before > after)
    for each in np.unique(station[is_twice]):
        own = np.flatnonzero(wanted & (station == each))
        for rows, later in passes(local[own], is_twice[own]):
            if later is None:
                reject(own[rows], f"{{}} came twice in its zone, and the file does not show which. {advice}")
            else:
                before[own[later]] = after[own[later]]
    utc[wanted] = (local - before)[wanted]
    return utc


def _zone_remark(name: str, zone: tzinfo, sources: Sources) -> str:
    if name:
        meaning = f"{name}, which is {zone}" if name.isalpha() and zone != UTC else str(zone)
        return f"Times are in {meaning}, as their file says"
    if sources.zone:
        return f"Times that state no zone are in {zone}, as --zone says"
    return "Times that state no zone are taken as UTC; --zone gives another"


def _require_no_spans(sheet: Sheet, stamps: Cells, written: Cells, station: Rows, wanted: Mask) -> None:
    """10:00-10:15 reads as a time with a zone. But a station has at most two zones, in winter and summer."""
    western = [code for code, name in written.used(wanted).items() if name.startswith("-")]
    if len(western) > 2:
        rows = np.flatnonzero(wanted & written.having(western))
        stations = np.unique(np.column_stack([station[rows], written.codes[rows]]), axis=0)[:, 0]
        if (counts := np.bincount(stations)).max() > 2:
            row = rows[station[rows] == counts.argmax()][0]
            raise sheet.error(row, f"time must be a moment, but {stamps[row]!r} is a span")


def _require_no_daily_spans(
    sheet: Sheet, stamps: Cells, written: Cells, local: Times, station: Rows, wanted: Mask, sources: Sources
) -> None:
    """09:00-09:00 has an offset only if --zone agrees, or if as spans a station's lines would overlap."""
    if not any(name.startswith("-") for name in written.used(wanted).values()):
        return
    alike = wanted & pc.match_substring_regex(stamps.texts, _LIKE_A_SPAN).to_numpy(False)[stamps.codes]
    if not len(rows := np.flatnonzero(alike)):
        return
    rows, ends_ms = rows[np.lexsort([local[rows], station[rows]])], np.zeros(len(written.texts), np.int64)
    for code, name in written.used(alike).items():
        ends_ms[code] = int(name[1:-2].rstrip(":")) * zones.HOUR_MS + int(name[-2:]) * 60_000
    starts, ends_ms = local[rows], ends_ms[written.codes[rows]]
    steps, lengths_ms = np.diff(starts), (ends_ms - starts - 1) % zones.DAY_MS + 1
    if ((np.diff(station[rows]) == 0) & (steps > 0) & (steps < lengths_ms[:-1])).any():
        return
    if not (zone := given_zone(sources)) or (np.array(offsets_ms(starts, zone)) != -ends_ms).all(0).any():
        problem = f"{stamps[rows[0]]!r} may be a span, or a time and its offset"
        raise sheet.error(rows[0], f"{problem}. Write only a span's end, or confirm the offset with --zone")


def moment_ms(text: str, option: str, sources: Sources) -> int:
    """A time that the user has given. It is in the zone of --zone, unless it states one."""
    [local], written = _read(pa.array([text]), DateOrder.YMD)
    zone = zone_named(written[0] or sources.zone or "UTC")
    if not (zone and re.match(r"\d{4}", text) and _start_of(YEARS.start) <= local < _start_of(YEARS.stop)):
        raise ScenarioError(f"{option} must look like 2026-03-01 or 2026-03-01T14:05:00Z, not {text!r}")
    return int(local - offsets_ms(np.array([local]), zone)[0][0])
