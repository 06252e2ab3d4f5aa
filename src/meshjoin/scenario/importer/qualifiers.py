"""Stops the import at whatever seems to qualify a time or a position, and is not understood.

Nothing here reads a value. A title, a remark in a header or a neighbouring column is only noticed, and the
error names the option that settles it.
"""

import re
from collections.abc import Iterator, Sequence
from math import cos, hypot, radians
from typing import NamedTuple

from meshjoin.scenario.importer.numbers import number_in
from meshjoin.scenario.importer.sheets import BRACKETS, Mask, Sheet, identifier, without_the_understood
from meshjoin.scenario.importer.sources import DateOrder, Sources, is_among
from meshjoin.scenario.importer.zones import (
    DAY_MS,
    HOUR_MS,
    Times,
    other_zone_in,
    yearly_offsets,
    zone_named,
    zones_in,
)
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.rows import Row

_DATE_LAYOUT = re.compile(r"(?i)\b(y+|m+|d+)[-/. ](y+|m+|d+)[-/. ](y+|m+|d+)(?![a-su-z])")
_ZONE_COLUMN = (
    r"(?i)(?:^|_)(?:utc|gmt|tz|dst|time_?zone|(?:time|zone)_?offset)(?:_|$|offset)|^offset(?:_h\w*|_min\w*)?$"
)
_PARTS = {  # of a time that is a whole number of these, by the name of a column that may hold the rest
    DAY_MS: r"(?:hour|hr)(?:_\w+)?|hh|hh_?mm|hourmin\w*|hrmn|(?:\w+_)?time|time_of_day"
    r"|stunde|(?:uhr)?zeit|heure|h?ora|uur",
    HOUR_MS: r"minutes?|minut[oa]|minuut|mi",
    60_000: r"seconds?|sec|ss|sekunde|seconde|segundo",
}
_NO_MATTER_FOR_A_ZONE = re.compile(r"(?i)\b(?:in|at|of|the|time|zone|start|end|interval|period)\b")
_OF_A_SEASON = re.compile(r"(?i)dst|daylight|standard|s[ou]mmer|winter")
_HEMISPHERES = {"latitude": ({"n", "north"}, {"s", "south"}), "longitude": ({"e", "east"}, {"w", "west"})}
DEGREE_M, FAR_M, NEARER = 111_195, 50_000, 10


def time_headers(sheet: Sheet) -> list[str]:
    places = sheet.required("time"), sheet.place_of("date")
    return [sheet.headers[place] for place in places if place is not None]


def has_remark(header: str) -> bool:
    """In brackets, and in any language."""
    return bool(re.search(r"[^\W_]", _remark_in(header)))


def _remark_in(header: str) -> str:
    return "".join(BRACKETS.findall(without_the_understood(header)))


def _zone_header(sheet: Sheet) -> str:
    return next((header for header in time_headers(sheet) if zones_in(header) or has_remark(header)), "")


def _beside_its_zones(header: str) -> str:
    for name in zones_in(header):
        header = header.replace(name, "", 1)
    return _NO_MATTER_FOR_A_ZONE.sub("", _remark_in(header))


def stated_zone(sheet: Sheet) -> str:
    """By the headers, if that is all that they say. Any word beside a zone may give or take its summer."""
    if not (names := zones_in(header := _zone_header(sheet))):
        return ""
    rest = _beside_its_zones(header)
    if len(set(map(zone_named, names))) > 1 or re.search(r"\d", rest):
        return ""
    is_all_year = names[0].upper() == "UTC" and not other_zone_in(header)
    return names[0] if is_all_year or not has_remark(rest) else ""


def require_agreement(sheet: Sheet, given: str) -> None:
    """Of --zone, which may be meant for other files, with a header that says more than one zone."""
    names = zones_in(header := _zone_header(sheet))
    if all(name.upper().startswith(("UTC", "GMT")) for name in names):
        rest = _beside_its_zones(header)
        if not names or re.search(r"\d", rest) or other_zone_in(f"UTC {rest}"):
            return  # they are only what the clock is measured from
    if "/" in names[0] and _OF_A_SEASON.search(header):
        problem = f"the header {header!r} may not mean --zone {given}, or any other"
        raise sheet.error(None, f"{problem}. Write only the zone or the offset in its brackets")
    if yearly_offsets(names, zone_named(given)) != yearly_offsets([given]):
        problem = f"the header {header!r} may not mean --zone {given}"
        raise sheet.error(
            None, f"{problem}. Give a --zone that agrees, or write only the zone in its brackets"
        )


class DateLayout(NamedTuple):
    """As a header states it. A spreadsheet may since have written the dates in its own."""

    order: DateOrder
    text: str  # in lower case

    def fits(self, shape: str) -> bool:
        """Of a date that begins with at most two digits, each of which is written as 9."""
        is_year_amiss = self.order == DateOrder.YMD and ("yyy" in self.text or shape.endswith("9999"))
        is_spelt_alike = ("mmm" in self.text) == bool(re.search("[A-Za-z]", shape))
        return is_spelt_alike and not is_year_amiss and shape.lstrip("9")[0] in self.text


def stated_layout(sheet: Sheet) -> DateLayout | None:
    for header in time_headers(sheet):
        if layout := _DATE_LAYOUT.search(header):
            if (order := "".join(field[0] for field in layout.groups()).lower()) not in list(DateOrder):
                raise sheet.error(None, f"dates such as {layout[0]} cannot be read. Write them as 2026-03-01")
            return DateLayout(DateOrder(order), layout[0].lower())
    return None


def require_no_sign_of_a_zone(sheet: Sheet, sources: Sources) -> None:
    """For times that state none. A title's zone may be that of the download, so it is not taken."""
    advice = "and the times have none. Give it with --zone"
    for number, line in enumerate(sheet.above.splitlines(), start=1):
        if said := other_zone_in(line):
            raise ScenarioError.at(sheet.path, number, f"this speaks of a zone ({said}), {advice}")
    others = (sheet.headers[place] for place in _other_columns(sheet, sources))
    named = (header for header in others if re.search(_ZONE_COLUMN, _words(header)))
    for header in (*filter(has_remark, time_headers(sheet)), *named):
        raise sheet.error(None, f"the header {header!r} may name a zone, {advice}")


def require_whole_times(sheet: Sheet, local: Times, wanted: Mask, sources: Sources) -> None:
    _require_no_other_half(sheet, local, wanted)
    for place in _other_columns(sheet, sources):
        name = identifier(header := sheet.headers[place])
        for unit_ms, names in _PARTS.items():
            is_named = re.fullmatch(names, _words(BRACKETS.sub("", header)), re.IGNORECASE)
            texts = sheet.columns[place].used(wanted).values() if is_named else ()
            if any(map(number_in, texts)) and not (local[wanted] % unit_ms).any():
                problem = f"the column {header!r} may be part of the time"
                raise sheet.error(None, f"{problem}. Write the time in one column, or give --measured {name}")


def _require_no_other_half(sheet: Sheet, local: Times, wanted: Mask) -> None:
    """A column of AM and PM must agree with the times, even if it is skipped."""
    for place, cells in enumerate(sheet.columns):
        is_am, is_pm = (wanted & cells.matching(rf"(?i)^{letter}\.? ?m\.?$") for letter in "ap")
        is_of_halves = (is_half := is_am | is_pm).any() and not (wanted & cells.is_filled() & ~is_half).any()
        if is_of_halves and place != sheet.place_of("station"):
            hour = local % DAY_MS // HOUR_MS
            if (is_amiss := (is_am & (hour == 12)) | (is_pm & (hour >= 1) & (hour < 12))).any():
                problem = f"the column {sheet.headers[place]!r} is part of the time"
                raise sheet.error(is_amiss.argmax(), f"{problem}. Write the time in one column, as 02:15 PM")


def _words(header: str) -> str:
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", identifier(header))


def _other_columns(sheet: Sheet, sources: Sources) -> Iterator[int]:
    """Those with no role, of which the user has said nothing."""
    known = set(map(sheet.place_of, ("station", "time", "date", "zone")))
    for place, header in enumerate(sheet.headers):
        if place not in known and not is_among(identifier(header), [*sources.skipped, *sources.measured]):
            yield place


def require_plain_positions(rows: Sequence[Row], sources: Sources) -> None:
    """The base is first."""
    for axis in _HEMISPHERES:
        _require_no_hemisphere(rows, axis, sources)
    (north, east), *others = [(row.number("latitude"), row.number("longitude")) for row in rows]

    def apart_m(a: tuple[float, float], b: tuple[float, float] = (north, east)) -> float:
        return DEGREE_M * hypot(a[0] - b[0], ((a[1] - b[1] + 180) % 360 - 180) * cos(radians(north)))

    for row, place in zip(rows[1:], others, strict=True):
        mirrored = {"latitude": (-place[0], place[1]), "longitude": (place[0], -place[1])}
        for axis, other in mirrored.items():
            if (far_m := apart_m(place)) > max(FAR_M, NEARER * apart_m(other), sources.range_m):
                problem = f"this station is {far_m / 1000:,.0f} km from the base"
                raise row.error(f"{problem}. Has its {axis}, or the base's, the wrong sign?")


def _require_no_hemisphere(rows: Sequence[Row], axis: str, sources: Sources) -> None:
    positive, negative = _HEMISPHERES[axis]
    letters = "(?:(?:{})_?){{2}}".format("|".join(positive | negative))
    for name in (name for name in rows[0].cells if not is_among(name, sources.text)):
        if re.search(f"(?i)hemi|^{axis[:3]}|^{letters}(?:_|$)", name):
            for row in rows:
                if row.cells[name].lower() in negative and row.number(axis) > 0:
                    problem = f"{name} is {row.cells[name]!r}, but the {axis} is positive"
                    raise row.error(f"{problem}. Write it with a minus, or give --text {name}")
