"""Lines of one station and one time, which a node can take only as one reading.

They merge by themselves if no column has a value in two of them, as when rain and temperature come in
separate files. Otherwise they may be tips that share a minute, or two downloads of one reading. Those
look alike, so the user must say which.
"""

from collections.abc import Sequence
from dataclasses import replace
from decimal import Decimal

import numpy as np

from meshjoin.scenario.importer.model import NO_VALUE, Codes, Readings, Values
from meshjoin.scenario.importer.sheets import Rows
from meshjoin.scenario.importer.sources import Remarks, Sources, is_among
from meshjoin.scenario.model import ScenarioError


class _Repeats:
    """Of one column. Each row of `again` has a value, and so had the earlier row beside it in `first`."""

    def __init__(self, readings: Readings, index: int, group: Rows, stations: Sequence[str]) -> None:
        self.column, self.codes = readings.columns[index], readings.codes[index]
        self._readings, self._stations = readings, stations
        rows = np.flatnonzero(self.codes != NO_VALUE)
        is_lead = np.diff(group[rows], prepend=-1) != 0
        self.leads, self.again = rows[is_lead], rows[~is_lead]
        self.first = self.leads[np.cumsum(is_lead)[~is_lead] - 1]

    def error(self, at: int, advice: str) -> ScenarioError:
        readings, row = self._readings, self.again[at]
        problem = f"{self._stations[readings.node[row]]} already has a {self.column.name} at this time"
        return readings.error(row, f"{problem}, from {readings.place(self.first[at])}{advice}")

    def conflict(self, at: int) -> ScenarioError:
        return self.error(at, f", with another value. If they add up, give --sum {self.column.name}")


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
        if len(conflicts) and not is_among(each.column.name, sources.summed):
            remarks.reject(conflicts, each.conflict)
            rest = np.delete(np.arange(len(group)), order[each.again[conflicts]])
            return one_at_a_time(as_written.only(rest), stations, sources, remarks)
    for each in columns:
        name, codes = each.column.name, np.full(group[-1] + 1, NO_VALUE, np.int32)
        codes[group[each.leads]] = each.codes[each.leads]
        merged.append(codes)
        if is_among(name, sources.summed):
            if (is_elsewhere := readings.file[each.again] != readings.file[each.first]).any():
                problem = "Files that overlap cannot be summed, nor downloads that overlap in one file"
                raise each.error(is_elsewhere.argmax(), f". {problem}: cut one short")
            if (is_apart := order[each.again] - order[each.first] != each.again - each.first).any():
                problem = "Other times lie between them, as in downloads that overlap"
                raise each.error(is_apart.argmax(), f". {problem}. Cut one short, or sort the tips by time")
            _add_up(each.column, codes, group[each.again], each.codes[each.again])
            remarks.note(
                f"{readings.table}: {name} is added up where a time repeats", len(each.again), "lines"
            )
        elif len(each.again) and not sources.drop_duplicates:
            choices = f"If each line is a tip, --sum {name} adds them up; if a copy, give --drop-duplicates"
            raise each.error(0, f". {choices}")
        else:
            remarks.note(f"{readings.table}: a repeated {name} is kept once", len(each.again), "lines")
    return replace(readings.only(is_first), codes=merged)


def _add_up(column: Values, codes: Codes, places: Rows, more: Codes) -> None:
    values, totals = list(column.codes), dict[int, Decimal]()
    for place, code in zip(places.tolist(), more.tolist(), strict=True):
        totals[place] = totals.get(place, values[codes[place]]) + values[code]
    codes[list(totals)] = [column.code_of(total) for total in totals.values()]
