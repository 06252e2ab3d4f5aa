"""From what a sheet's clock showed to UTC, as its description says."""

import re
from datetime import UTC, tzinfo

import numpy as np
import pyarrow as pa

from meshjoin.scenario.importer import order
from meshjoin.scenario.importer.description import ASSUMED_UTC, DateOrder, Description, Order, Role
from meshjoin.scenario.importer.sheets import DATE, Cells, Mask, Rows, Sheet
from meshjoin.scenario.importer.sources import Remarks, identifier
from meshjoin.scenario.importer.stamps import NO_TIME, Clock, parsed
from meshjoin.scenario.importer.zones import DAY_MS, EXAMPLES, HOUR_MS, Times, offsets_ms, zone_named
from meshjoin.scenario.model import YEARS, ScenarioError

AM, PM = r"(?i)^(?:a(?:\.?\s?m)?\.?|midnight)$", r"(?i)^(?:p(?:\.?\s?m)?\.?|noon|midday)$"
_ONLY_A_DATE = "has no time of day, and is out of order as a midnight. If it holds the day's total, delete it"
_FIXED_ADVICE = "If the logger keeps one time all year, give its offset, as with --zone +01:00"


def given_zone(name: str) -> tzinfo:
    """CET is refused, since people say it both of winter time and of the zone that has a summer time."""
    if not (zone := zone_named(name)) or name.upper() in ("WET", "CET", "MEZ", "EET"):
        raise ScenarioError(f"--zone must be a zone {EXAMPLES}, not {name!r}")
    return zone


def start_of(year: int) -> int:
    return int(np.datetime64(f"{year}-01-01", "ms").astype(np.int64))


def moment_ms(text: str, option: str, default_zone: str | None) -> int:
    """A time that the user has given."""
    [local], written = parsed(pa.array([text]), DateOrder.YMD)
    zone = zone_named(written[0] or default_zone or "UTC")
    if not (zone and re.match(r"\d{4}", text) and start_of(YEARS.start) <= local < start_of(YEARS.stop)):
        raise ScenarioError(f"{option} must look like 2026-03-01 or 2026-03-01T14:05:00Z, not {text!r}")
    return int(local - offsets_ms(np.array([local]), zone)[0][0])


def series_of(sheet: Sheet, description: Description) -> Rows:
    """For each row, a number that it shares with the lines of its station and download."""
    stations = sheet.cells(description, Role.STATION)
    return sheet.downloads * len(stations.texts) + stations.codes if stations else sheet.downloads


def with_halves(sheet: Sheet, description: Description, clock: Clock) -> tuple[Times, Mask]:
    """The clock's times after the column of AM and PM, and the rows that this cannot place."""
    local, halves = clock.local, sheet.cells(description, Role.HALF)
    if not halves:
        return local, np.zeros(len(local), bool)
    is_am, is_pm, hour = halves.matching(AM), halves.matching(PM), local % DAY_MS // HOUR_MS
    shift = clock.is_read * (1 * (is_pm & (hour < 12)) - (is_am & (hour == 12)))
    if order.may_have_twelve_hours(local[clock.is_read]):
        return local + 12 * HOUR_MS * shift, ~is_am & ~is_pm
    return local, (shift != 0) | (is_am & (hour > 12))


def own_zones(sheet: Sheet, description: Description, clock: Clock) -> Cells:
    """For each row: the zone of its time, or else of its column, or else of its format, or else none."""
    names, codes = clock.zones.texts.to_pylist(), clock.zones.codes
    if column := sheet.cells(description, Role.ZONE):
        codes = np.where(clock.zones.is_filled(), codes, column.codes + len(names))
        names += column.texts.to_pylist()
    if sheet.format.zone:
        is_bare = np.array([not name for name in names])[codes]
        is_since = clock.local >= start_of(sheet.format.zone_since_year or YEARS.start)
        names, codes = [*names, sheet.format.zone], np.where(is_bare & is_since, len(names), codes)
    return Cells(pa.array(names, pa.string()), codes)


def _zone_remark(name: str, zone: tzinfo) -> str:
    if name == ASSUMED_UTC:
        return "Times that state no zone are taken as UTC"
    return (
        f"Times are in {name}, which is {zone}" if name.isalpha() and zone != UTC else f"Times are in {zone}"
    )


class TimeReader:
    """`wanted` loses each row that is rejected."""

    def __init__(self, sheet: Sheet, description: Description, clock: Clock, wanted: Mask, remarks: Remarks):
        self._sheet, self._description, self._clock, self._remarks = sheet, description, clock, remarks
        self._series, self.wanted = series_of(sheet, description), wanted.copy()
        self._local = self._checked_local()
        self.utc = self._local - self._offsets()

    def _reject(self, rows: Mask, problem: str) -> None:
        """The problem follows the row's stamp, or has it in place of {}."""
        rows, text = rows & self.wanted, problem if "{}" in problem else f"{{}} {problem}"
        self._remarks.reject(
            np.flatnonzero(rows),
            lambda row: self._sheet.error(row, text.replace("{}", repr(self._clock.stamps[row][:80]), 1)),
        )
        self.wanted &= ~rows

    def _checked_local(self) -> Times:
        sheet, description, clock = self._sheet, self._description, self._clock
        dates = f", where dates are {description.dates}" * bool(description.dates)
        self._reject(~clock.is_read, f"time must look like 2026-03-01T14:05:00Z, not {{}}{dates}")
        local, is_unplaced = with_halves(sheet, description, clock)
        self._reject(is_unplaced, "has no AM or PM that fits it")
        is_far = (local < start_of(YEARS.start)) | (local >= start_of(YEARS.stop))
        self._reject(is_far, f"time must be in the years {YEARS[0]} to {YEARS[-1]}, not {{}}")
        [time], days = sheet.places(description, Role.TIME), sheet.cells(description, Role.DATE)
        if days and sheet.columns[time].matching(DATE).any():  # 10.05.00 may have passed for a date
            read = np.array([parsed(days.texts, each)[0][days.codes] for each in DateOrder])
            is_near = abs(read // DAY_MS - local // DAY_MS) <= 2  # the date may be that of another zone
            advice = "Write a time as 10:05:00, or give --skip-column for the date"
            self._reject((read != NO_TIME).any(0) & ~is_near.any(0), f"is not on its date. {advice}")
        has_time = sheet.columns[time].is_filled()
        if (self.wanted & has_time).any():  # else it has a line for each day
            self._reject(~has_time, "has no time of day, as the other lines have")
        self._reject(self._dates_below_their_times(local), _ONLY_A_DATE)
        for position in sheet.places(description, Role.BEGINNING):
            advice = f"--skip-column {sheet.headers[position]} keeps each span as one reading, at its end"
            self._reject(
                Clock.of(sheet.columns[position], description.dates).local != local, f"ends a span. {advice}"
            )
        return order.with_closing_midnights(local) if description.midnight_ends_day else local

    def _dates_below_their_times(self, local: Times) -> Mask:
        """Some programs leave 00:00 out, and such a line stands where its midnight belongs."""
        is_bare = self.wanted & (local % DAY_MS == 0) & ~self._clock.stamps.matching(r"[:Tt]\d|\d{9}| \d+ *$")
        is_astray = np.zeros(len(local), bool)
        if is_bare.any() and (timed := self.wanted & ~is_bare).any():
            if (in_order := order.proposed_order(local, self._series, timed)) == Order.ANY:
                return is_astray
            turn, continues = order.in_turn(self._series, self.wanted, in_order)
            back_ms = -np.diff(local[turn])
            is_astray[turn[1:]] = continues & (back_ms > 0) & (back_ms < DAY_MS)
        return is_astray & is_bare

    def _offsets(self) -> Times:
        sheet, description, local = self._sheet, self._description, self._local
        names, described = own_zones(sheet, description, self._clock), description.zone or ASSUMED_UTC
        default = UTC if described == ASSUMED_UTC else zone_named(described)
        before, after = np.zeros((2, len(local)), np.int64)
        for code, name in names.used(self.wanted).items():
            rows = self.wanted & (names.codes == code)
            if zone := zone_named(name, default) if name else default:
                before[rows], after[rows] = offsets_ms(local[rows], zone)
                self._remarks.note(_zone_remark(name or described, zone), int(rows.sum()), "lines")
            else:
                columns = (
                    identifier(sheet.labels[position]) for position in sheet.places(description, Role.ZONE)
                )
                advice = "".join(
                    f". Write it so, or give --zone and --skip-column {each}" for each in columns
                )
                self._reject(
                    rows, f"the zone of {{}} is {name[:80]!r}, which is not a zone {EXAMPLES}{advice}"
                )
        self._reject(before < after, f"the clocks of its zone skipped {{}}. {_FIXED_ADVICE}")
        is_twice = self.wanted & (before > after)
        self._has_a_repeated_hour = is_twice.any()
        if is_twice.any() and description.order != Order.ANY:
            turn, continues = order.in_turn(self._series, self.wanted, description.order)
            for own in (
                each for each in np.split(turn, np.flatnonzero(~continues) + 1) if is_twice[each].any()
            ):
                for hour, later in order.passes(local[own], is_twice[own]):
                    if later is not None:
                        before[own[later]], is_twice[own[hour]] = after[own[later]], False
        self._reject(is_twice, f"came twice in its zone, and the file does not show which. {_FIXED_ADVICE}")
        return np.asarray(before)

    def require_order(self) -> None:
        """A misstep is no bad line to leave out, since the lines after it are as wrong."""
        if (described := self._description.order or Order.OLDEST_FIRST) == Order.ANY:
            return
        turn, continues = order.in_turn(self._series, self.wanted, described)
        is_bare = ~own_zones(self._sheet, self._description, self._clock).is_filled()
        for at, advice in order.missteps(self._local[turn], self.utc[turn], continues, is_bare[turn]):
            row, other, stamps = turn[at], turn[at - 1], self._clock.stamps
            problem = f"{stamps[row]!r} is not after {stamps[other]!r} in line {self._sheet.lines[other]}"
            other_way = "If the lines are only out of order, give --order any"
            if self._has_a_repeated_hour:
                other_way = "Only their order tells apart the hour that came twice: give each download a file"
            raise self._sheet.error(
                row, f"{problem}, though the lines run {described}. {advice}. {other_way}"
            )
