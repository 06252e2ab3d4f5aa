"""Lines that may tell of the same thing twice: two series of one station, and lines of one time.

Lines of one time merge by themselves if no column has a value in two of them, as when rain and temperature
come in separate files. Otherwise they may be tips that share a minute, or two downloads of one reading.
Those look alike, so the user must say which.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from decimal import Decimal
from operator import add

import numpy as np

from meshjoin.scenario.importer.model import NO_VALUE, Codes, Readings, Values
from meshjoin.scenario.importer.sheets import Rows
from meshjoin.scenario.importer.sources import SERIES_ADVICE, Remarks, Sources, is_among
from meshjoin.scenario.importer.zones import DAY_MS, Times
from meshjoin.scenario.model import ScenarioError

COUNTER_RISES = 10  # for each fall. Amounts of rain fall about as often as they rise


class _Repeats:
    """Of one column. Each row of `again` has a value, and so had the earlier row beside it in `first`."""

    def __init__(self, readings: Readings, index: int, group: Rows, stations: Sequence[str]) -> None:
        self.column, self.codes = readings.columns[index], readings.codes[index]
        self._readings, self._stations = readings, stations
        self._trends: dict[int, tuple[int, int, bool]] = {}
        rows = np.flatnonzero(self.codes != NO_VALUE)
        is_lead = np.diff(group[rows], prepend=-1) != 0
        self.leads, self.again = rows[is_lead], rows[~is_lead]
        self.first = self.leads[np.cumsum(is_lead)[~is_lead] - 1]

    def error(self, at: int, advice: str) -> ScenarioError:
        readings, row = self._readings, self.again[at]
        problem = f"{self._stations[readings.node[row]]} already has a {self.column.name} at this time"
        return readings.error(row, f"{problem}, from {readings.place(self.first[at])}{advice}")

    def conflict(self, at: int) -> ScenarioError:
        return self.error(at, f", with another value. {self.advice(at)}")

    def _trend(self, at: int) -> tuple[int, int, bool]:
        """Of that station's values: how often they rise and fall, and whether they dwarf their steps."""
        if (node := self._readings.node[self.again[at]]) not in self._trends:
            own = slice(*np.searchsorted(self._readings.node, [node, node + 1]))
            has_value = self.codes[own] != NO_VALUE
            values = np.array([*map(float, self.column.codes)])[self.codes[own][has_value]]
            steps = np.diff(values[np.lexsort((values, self._readings.time_ms[own][has_value]))])
            self._trends[node] = (steps > 0).sum(), (steps < 0).sum(), values.max() > 5 * steps.max()
        return self._trends[node]

    def require_no_counter(self) -> None:
        """To add up the readings of a counter would double it."""
        for at in np.unique(self._readings.node[self.again], return_index=True)[1]:
            rises, falls, _ = self._trend(at)
            if rises > COUNTER_RISES * (falls + 1):
                raise self.error(at, f", and --sum would double a counter. {self.advice(at)}")

    def advice(self, at: int) -> str:
        name, (rises, falls, is_high) = self.column.name, self._trend(at)
        as_total = f"a running total, --running-total {name} keeps the greatest"
        if rises > 3 * falls and (rises > 2 or is_high):
            return f"It keeps rising. If it is {as_total}"
        return f"If each line is a tip, --sum {name} adds them up; if {as_total}"


def require_one_series(readings: Readings) -> None:
    """Downloads of one series have the same times where they overlap. Tips and their totals have not."""
    if len(readings.paths) == 1:
        return
    order = np.lexsort((readings.file, readings.node))
    for column, codes in zip(readings.columns, readings.codes, strict=True):
        if not len(rows := order[codes[order] != NO_VALUE]):
            continue
        times, nodes = readings.time_ms[rows], readings.node[rows]
        starts = np.flatnonzero(np.r_[True, (np.diff(nodes) != 0) | (np.diff(readings.file[rows]) != 0)])
        firsts, lasts = np.minimum.reduceat(times, starts), np.maximum.reduceat(times, starts)
        parts, latest = np.split(times, starts[1:]), None  # of the station's downloads so far, it ends last
        for part in np.lexsort((firsts, nodes[starts])).tolist():
            if latest is None or nodes[starts[part]] != nodes[starts[latest]]:
                latest = part
            elif firsts[part] <= lasts[latest] + DAY_MS and _differ(
                np.unique(parts[latest]), np.unique(parts[part])
            ):
                problem = f"this station's {column.name} is also in {readings.place(rows[starts[latest]])}"
                raise readings.error(rows[starts[part]], f"{problem}, at other times. {SERIES_ADVICE}")
            latest = part if lasts[part] > lasts[latest] else latest


def _differ(one: Times, other: Times) -> bool:
    """A download that only fills a gap in the other does not. A total of days covers the day beside it."""
    inside = [a[(b[0] <= a) & (a <= b[-1])] for a, b in ((one, other), (other, one))]
    shared, (fewer, more) = len(np.intersect1d(*inside)), sorted(map(len, inside))
    periods = sorted(np.median(np.diff(each)) for each in (one, other) if len(each) > 1)
    if 2 * shared < fewer:
        return True
    is_coarser = len(periods) == 2 and periods[1] >= 2 * periods[0]
    return is_coarser and (periods[1] == DAY_MS or (fewer > 0 and 2 * shared <= more))


def one_at_a_time(
    readings: Readings, stations: Sequence[str], sources: Sources, remarks: Remarks
) -> Readings:
    """In the order of node and time."""
    as_written = readings.only(np.argsort(readings.node, kind="stable")) if sources.summed else readings
    order = np.lexsort((as_written.time_ms, as_written.node))
    readings = as_written.only(order)
    is_first = np.r_[True, (np.diff(readings.node) != 0) | (np.diff(readings.time_ms) != 0)]
    if is_first.all():
        return readings
    group, merged = np.cumsum(is_first) - 1, []
    columns = [_Repeats(readings, index, group, stations) for index in range(len(readings.columns))]
    for each in columns:
        conflicts = np.flatnonzero(each.codes[each.again] != each.codes[each.first])
        if len(conflicts) and not is_among(each.column.name, [*sources.summed, *sources.running_totals]):
            remarks.reject(conflicts, each.conflict)
            rest = np.delete(np.arange(len(group)), order[each.again[conflicts]])
            return one_at_a_time(as_written.only(rest), stations, sources, remarks)
    for each in columns:
        name, codes = each.column.name, np.full(group[-1] + 1, NO_VALUE, np.int32)
        codes[group[each.leads]] = each.codes[each.leads]
        merged.append(codes)
        if is_among(name, sources.running_totals):
            _combine(each.column, codes, group[each.again], each.codes[each.again], max)
            remarks.note(
                f"{readings.table}: the greatest {name} is kept where a time repeats",
                len(each.again),
                "lines",
            )
        elif is_among(name, sources.summed):
            if (is_elsewhere := readings.file[each.again] != readings.file[each.first]).any():
                problem = "Files that overlap cannot be summed, nor downloads that overlap in one file"
                raise each.error(is_elsewhere.argmax(), f". {problem}: cut one short")
            if (is_apart := order[each.again] - order[each.first] != each.again - each.first).any():
                problem = "Other times lie between them, as in downloads that overlap"
                raise each.error(is_apart.argmax(), f". {problem}. Cut one short, or sort the tips by time")
            each.require_no_counter()
            _combine(each.column, codes, group[each.again], each.codes[each.again], add)
            remarks.note(
                f"{readings.table}: {name} is added up where a time repeats", len(each.again), "lines"
            )
        elif len(each.again) and not sources.drop_duplicates:
            raise each.error(0, f". {each.advice(0)}; if a copy, give --drop-duplicates")
        else:
            remarks.note(f"{readings.table}: a repeated {name} is kept once", len(each.again), "lines")
    return replace(readings.only(is_first), codes=merged)


def _combine(column: Values, codes: Codes, positions: Rows, more: Codes, how: Callable[..., Decimal]) -> None:
    values, totals = list(column.codes), dict[int, Decimal]()
    for position, code in zip(positions.tolist(), more.tolist(), strict=True):
        totals[position] = how(totals.get(position, values[codes[position]]), values[code])
    codes[list(totals)] = [column.code_of(total) for total in totals.values()]
