"""Completes a sheet's description from what the sheet shows. Where it shows two things, it asks."""

import re
from dataclasses import replace
from datetime import UTC

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshjoin.scenario.importer import order
from meshjoin.scenario.importer.description import (
    ASSUMED_UTC,
    MEANINGS,
    DateOrder,
    Description,
    Role,
    Stamps,
    StationFrom,
)
from meshjoin.scenario.importer.formats import WITH_UNITS
from meshjoin.scenario.importer.numbers import decimal_mark
from meshjoin.scenario.importer.roles import Roles, words_of
from meshjoin.scenario.importer.sheets import DATE, Cells, Mask, Sheet
from meshjoin.scenario.importer.sources import Sources, identifier, is_among
from meshjoin.scenario.importer.stamps import (
    NO_TIME,
    SHORT_WITH_LETTERS,
    UNORDERED,
    Clock,
    by_shape,
    parsed,
    stamps_of,
)
from meshjoin.scenario.importer.times import given_zone, own_zones, series_of, with_halves
from meshjoin.scenario.importer.titles import StationNames
from meshjoin.scenario.importer.zones import (
    DAY_MS,
    offsets_ms,
    other_zone_in,
    remark_in,
    yearly_offsets,
    zone_named,
    zones_in,
)
from meshjoin.scenario.model import ScenarioError

_DATE_LAYOUT = re.compile(r"(?i)\b(y+|m+|d+)[-/. ](y+|m+|d+)[-/. ](y+|m+|d+)(?![a-su-z])")
_ZONE_COLUMN = (
    r"(?:^|_)(?:utc|gmt|tz|dst|time_?zone|(?:time|zone)_?offset)(?:_|$|offset)"
    r"|^offset(?:_h\w*|_min\w*)?$"
)
_NO_MATTER_FOR_A_ZONE = re.compile(r"(?i)\b(?:in|at|of|the|time|zone|start|end|interval|period)\b")
_BARE_CLOCK = re.compile(r"(?:[-/.]99?|9999)[ Tt](9{1,6})$")


def propose(
    sheet: Sheet, given: Description, names: StationNames, sources: Sources
) -> tuple[Description, Clock]:
    """The columns' roles, the source of the station and the order of dates. And what the clock showed."""
    roles = Roles(sheet, given, sources)
    roles.find_times()
    roles.find_station(names)
    roles.find_zone()
    given, clock = _with_dates(sheet, replace(given, columns=roles.so_far()))
    roles.find_rest_of_time(clock.local[clock.is_read])
    roles.find_values()
    has_column = Role.STATION in given.columns.values()
    station_from = None if has_column else given.station_from or StationFrom.EITHER
    given = replace(given, files=(str(sheet.path),), format=sheet.format.name, station_from=station_from)
    return replace(given, columns=roles.so_far()), clock


def _with_dates(sheet: Sheet, given: Description) -> tuple[Description, Clock]:
    stamps, headers = stamps_of(sheet, given), _time_headers(sheet, given)
    shapes = list(by_shape(stamps.texts))
    widths = {
        len(bare[1]): int(stamps.having(c.tolist()).argmax())
        for s, c in shapes
        if (bare := _BARE_CLOCK.search(s))
    }
    if len(widths) > 1 or (2 in widths and remark_in(headers[0])):  # spreadsheets drop leading zeros
        row, beside = widths[min(widths)], stamps[widths[max(widths)]] if len(widths) > 1 else headers[0]
        problem = f"the time in {stamps[row]!r} is unclear beside {beside!r}"
        raise sheet.error(row, f"{problem}. Write times with a colon, as 00:15")
    layout = next(filter(None, map(_DATE_LAYOUT.search, headers)), None)
    if layout and "".join(each[0] for each in layout.groups()).lower() not in list(DateOrder):
        raise sheet.error(None, f"dates such as {layout[0]} cannot be read. Write them as 2026-03-01")
    dated = [
        (date[0], pc.utf8_slice_codeunits(stamps.texts.take(codes), 0, date.end()))
        for shape, codes in shapes
        if (date := UNORDERED.match(shape) or (layout and SHORT_WITH_LETTERS.match(shape)))
    ]
    dates = given.dates
    if dated:
        orders, is_said = _possible_orders(sheet, [shape for shape, _ in dated], layout, given.dates)
        days = pa.concat_arrays([days for _, days in dated]).unique()
        [time] = sheet.places(given, Role.TIME)
        has_two_dates = sheet.places(given, Role.DATE) and sheet.columns[time].matching(DATE).any()
        if orders == [DateOrder.DMY] and not (is_said or has_two_dates):  # those are held together later
            orders += _closer_orders(days)
        dates = _date_order(sheet, stamps, days, orders, is_said)
    return replace(given, dates=dates), Clock.of(stamps, dates)


def _time_headers(sheet: Sheet, description: Description) -> list[str]:
    """A line of units may give their layout or their zone."""
    positions = [position for role in (Role.TIME, Role.DATE) for position in sheet.places(description, role)]
    units = {position: sheet.unit(position) * (sheet.format is WITH_UNITS) for position in positions}
    return [sheet.headers[position] + f" ({unit})" * bool(unit) for position, unit in units.items()]


def _possible_orders(
    sheet: Sheet, shapes: list[str], layout: re.Match[str] | None, given: DateOrder | None
) -> tuple[list[DateOrder], bool]:
    """The orders of day, month and year that fit, and whether they were stated. A spreadsheet may have
    rewritten the dates under a header's layout."""
    text = layout[0].lower() if layout else ""
    stated = [DateOrder("".join(each[0] for each in layout.groups()).lower())] if layout else []

    def fits(shape: str) -> bool:
        is_year_amiss = stated == [DateOrder.YMD] and ("yyy" in text or shape.endswith("9999"))
        return (
            ("mmm" in text) == any(map(str.isalpha, shape))
            and not is_year_amiss
            and shape.lstrip("9")[0] in text
        )

    if said := stated * all(map(fits, shapes)) + ([given] if given else []):
        return said, True
    if layout and all(map(SHORT_WITH_LETTERS.match, shapes)):  # a spreadsheet's 01-Jun-26
        return [DateOrder.DMY, *stated * ("yyy" not in text or "mmm" in text)], False
    usual = [DateOrder.DMY] if "." in shapes[0] else list(DateOrder)  # dots go with the day first
    return [*(sheet.format.date_orders or usual), *stated], False


def _closer_orders(days: pa.Array) -> list[DateOrder]:
    """Those in which the days lie closer together than with the day first. So a date that leaps by a year or
    a month at each midnight is not taken on trust."""
    read = {each: parsed(days, each)[0] for each in DateOrder}
    spans = {each: np.ptp(local) for each, local in read.items() if (local != NO_TIME).all()}
    return [each for each, span in spans.items() if span < spans.get(DateOrder.DMY, 0)]


def _date_order(
    sheet: Sheet, stamps: Cells, days: pa.Array, orders: list[DateOrder], is_said: bool
) -> DateOrder | None:
    """That in which the most of the days exist. None if they read alike with the day or the month first."""
    tried = {each: parsed(days, each)[0] for each in orders}
    fits = {each: int((local != NO_TIME).sum()) for each, local in tried.items()}
    best, *rivals = [each for each in tried if fits[each] == max(fits.values())]
    for rival in rivals:
        if (differs := tried[best] != tried[rival]).any():
            row = int(stamps.matching(rf"^\Q{days[differs.argmax()].as_py()}\E").argmax())
            problem = (
                f"{stamps[row]!r} may have its {MEANINGS['dates', best]} or its {MEANINGS['dates', rival]}"
            )
            if is_said:
                raise sheet.error(row, f"{problem}: the header and --dates disagree. Correct one of them")
            raise sheet.error(row, f"{problem}. Say which, with --dates {best} or --dates {rival}")
    return None if rivals and best == DateOrder.DMY and not is_said else best


def completed(sheet: Sheet, given: Description, clock: Clock, sources: Sources) -> Description:
    """For a description that has been through `propose`."""
    (local, _), series, rows = with_halves(sheet, given, clock), series_of(sheet, given), clock.is_read
    zones, steady = own_zones(sheet, given, clock), local
    if len(zones.used(rows)) > 1:  # such as EDT and then EST
        named = (zone_named(name) or UTC for name in zones.texts.to_pylist())
        steady = local - np.array([offsets_ms(local[rows][:1], each)[0][0] for each in named])[zones.codes]
    in_order = given.order or order.proposed_order(steady, series, rows)
    midnight_ends_day = given.midnight_ends_day
    if midnight_ends_day is None:
        midnight_ends_day = order.midnight_ends_day(local, series, rows, in_order) or None
    _require_no_spans(sheet, given, clock)
    values = sheet.places(given, Role.VALUE)
    return replace(
        given,
        zone=_zone(sheet, given, rows & ~zones.is_filled(), sources),
        order=in_order,
        midnight_ends_day=midnight_ends_day,
        stamps=given.stamps or _stamps(sheet, given),
        decimal=sheet.format.decimal or given.decimal or decimal_mark(sheet, values, rows),
    )


def _stamps(sheet: Sheet, given: Description) -> Stamps:
    positions, stations = sheet.places(given, Role.VALUE, Role.TIME), sheet.cells(given, Role.STATION)
    said = [each for line in (sheet.headers, *sheet.under) for p in positions for each in line[p : p + 1]]
    said += stations.texts.to_pylist() if stations and sheet.format.station_in_cell else []
    is_closing = any(re.search(sheet.format.closing or "(?!)", each) for each in said)
    is_said = re.search(
        r"(?:(?i:(?<![a-z])end(?:ing)?)|End(?:ing)?)(?![a-z])", _time_headers(sheet, given)[0]
    )
    return Stamps.END if is_closing or is_said else Stamps.MOMENT


def _require_no_spans(sheet: Sheet, given: Description, clock: Clock) -> None:
    """10:00-11:00 reads as a time and its offset. It is one if other times of day have that offset too, or if
    the described zone has."""
    if not clock.zones.matching("^-").any():
        return
    alike = clock.is_read & clock.stamps.matching(r"(?: \d\d?:?\d\d|T\d{4}) ?-\d\d?:?\d\d$")
    ends = {name: alike & (clock.zones.codes == code) for code, name in clock.zones.used(alike).items()}
    is_shared = any(np.ptp(clock.local[rows] % DAY_MS) for rows in ends.values())
    if is_shared and len(ends) <= 2 * len(np.unique(series_of(sheet, given))):  # one for each season
        return
    for name, rows in ends.items():
        own, said, local = zone_named(name), zone_named(given.zone or ""), clock.local[rows]
        if not (own and said and np.equal(offsets_ms(local, said), offsets_ms(local, own)).any(0).all()):
            problem = f"{clock.stamps[rows.argmax()]!r} is a span, or else a time and its offset"
            advice = "Write only a span's end, or confirm the offset with --zone"
            raise sheet.error(rows.argmax(), f"{problem}. {advice}")


def _zone(sheet: Sheet, given: Description, is_bare: Mask, sources: Sources) -> str | None:
    """Of the times that state none. --zone may be meant for other files, so a file's own word comes first."""
    said = None if given.zone == ASSUMED_UTC else given.zone
    header = next((each for each in _time_headers(sheet, given) if zones_in(each) or remark_in(each)), "")
    in_head = re.findall(sheet.format.zone_in_head or "(?!)", sheet.above)
    stated = _only_zone_in(header) or next(iter(in_head), "")
    local = given_zone(said) if said and said != stated else None
    if meant := zone_named(stated, local):
        is_reread = yearly_offsets([stated], local) != yearly_offsets([stated])  # CST is Chinese too
        if not said or sources.zone:
            return str(meant) if is_reread else stated
        if yearly_offsets([stated]) == yearly_offsets([said]) or (
            stated.isalpha() and said[:3] == "UTC" != said
        ):
            return said
        raise sheet.error(None, f"this file's times are in {stated}, but its description says {said}")
    if not is_bare.any():
        return said
    if said:
        _require_agreement(sheet, header, said)
        return said
    _require_no_sign_of_a_zone(sheet, given, int(is_bare.argmax()), sources)
    return ASSUMED_UTC


def _beside_its_zones(header: str) -> str:
    for name in zones_in(header):
        header = header.replace(name, "", 1)
    return _NO_MATTER_FOR_A_ZONE.sub("", remark_in(header))


def _only_zone_in(header: str) -> str:
    """Any word beside a zone may give or take its summer time."""
    names, rest = zones_in(header), _beside_its_zones(header)
    if len(set(map(zone_named, names))) != 1 or re.search(r"\d", rest):
        return ""
    is_all_year = names[0].upper() == "UTC" and not other_zone_in(header)
    return names[0] if is_all_year or not remark_in(rest) else ""


def _require_agreement(sheet: Sheet, header: str, said: str) -> None:
    """Of the described zone with a header that says more than one zone."""
    names, rest = zones_in(header), _beside_its_zones(header)
    is_relative = not names or re.search(r"\d", rest) or other_zone_in(f"UTC {rest}")
    if is_relative and all(name.upper().startswith(("UTC", "GMT")) for name in names):
        return  # they are only what the clock is measured from
    problem = f"the header {header!r} may not mean --zone {said}"
    if "/" in names[0] and re.search(r"(?i)dst|daylight|standard|s[ou]mmer|winter", header):
        raise sheet.error(None, f"{problem}, or any other. Write only the zone or the offset in its brackets")
    if yearly_offsets(names, zone_named(said)) != yearly_offsets([said]):
        raise sheet.error(
            None, f"{problem}. Give a --zone that agrees, or write only the zone in its brackets"
        )


def _require_no_sign_of_a_zone(sheet: Sheet, given: Description, row: int, sources: Sources) -> None:
    """Refuses to assume UTC for a file that hints at another zone. A title's zone may be that of the
    download, so it is not taken."""
    if year := sheet.format.zone_since_year:
        problem = f"before {year}, {sheet.format.name} times are not always {sheet.format.zone}"
        raise sheet.error(row, f"{problem}. Give their zone with --zone")
    advice = "and the times have none. Give it with --zone"
    for number, line in enumerate(sheet.above.splitlines(), start=1):
        if said := other_zone_in(line):
            raise ScenarioError.at(sheet.path, number, f"this speaks of a zone ({said}), {advice}")
    others = (identifier(sheet.headers[position]) for position in sheet.places(given, Role.VALUE))
    named = (n for n in others if re.search(_ZONE_COLUMN, words_of(n)) and not is_among(n, sources.measured))
    for header in (*filter(remark_in, _time_headers(sheet, given)), *named):
        raise sheet.error(None, f"the header {header!r} may name a zone, {advice}")
