"""The readings on which a rule is tried. They are loaded a day at a time, so a season need not fit memory."""

import math
from collections import OrderedDict
from collections.abc import Callable, Mapping
from functools import cache
from pathlib import Path
from threading import Lock

import numpy as np

from meshjoin.base.archiving.coverage import Coverage, without
from meshjoin.base.archiving.files import DAYS, coverage_of, file_name
from meshjoin.deployment import DAY_MS, Deployment, Table
from meshjoin.query.boxes import Readings
from meshjoin.rehearsal.model import CannotRehearse
from meshjoin.scenario.measurements import Measurements, gathered, read_measurements
from meshjoin.scenario.model import Scenario, ScenarioError, Trace

KEPT_BYTES = 400 << 20  # of the days that were last used. The latest two stay, whatever their size

Load = Callable[[Table, int], Measurements]
"""One table's readings in the day of the mesh's clock that has this number, in any order."""


class Record:
    def __init__(
        self,
        deployment: Deployment,
        load: Load,
        span_of: Callable[[Table], tuple[int, int]],
        has_hole: Callable[[int, int, int], bool] = lambda *_: False,
    ) -> None:
        """`span_of` gives the time for which it has a table's readings. Both may raise CannotRehearse."""
        self.deployment, self._load, self.span_of, self.has_hole = deployment, load, span_of, has_hole
        self._days, self._reading = OrderedDict[tuple[str, int], Readings](), Lock()

    @classmethod
    def of_scenario(cls, scenario: Scenario) -> "Record":
        deployment, settings = scenario.deployment, scenario.deployment.settings

        def load(table: Table, day: int) -> Measurements:
            own = (each.node for each in deployment.stations if each.kind == table.name)
            return gathered(table, [(node, _on_day(scenario.readings, node, day)) for node in own])

        return cls(deployment, load, lambda _: (settings.warmup_ms, settings.duration_ms))

    @classmethod
    def of_archive(cls, deployment: Deployment, folder: Path) -> "Record":
        """Its files hold days of the calendar, which need not be those of the mesh's clock."""

        def read(table: Table, path: Path) -> Measurements:
            try:
                return read_measurements(path, table, deployment.index_of, -math.inf)
            except ScenarioError as error:
                raise CannotRehearse(str(error)) from None

        def load(table: Table, day: int) -> Measurements:
            names = {file_name(deployment.settings, ms) for ms in (day * DAY_MS, (day + 1) * DAY_MS - 1)}
            paths = (folder / table.name / name for name in sorted(names))
            parts = [gathered(table, []), *(read(table, path) for path in paths if path.exists())]
            node, ts, values = map(
                np.concatenate, zip(*((e.node, e.ts, e.values) for e in parts), strict=True)
            )
            return Measurements(*(column[ts // DAY_MS == day] for column in (node, ts, values)))

        @cache
        def covered(name: str) -> Coverage:
            return Coverage().joined(*map(coverage_of, (folder / name).glob(DAYS)))

        def has_hole(index: int, start_ms: int, end_ms: int) -> bool:
            own = deployment.stations[index]
            return bool(without([(start_ms, end_ms)], covered(own.kind).home.get(own.node, ())))

        def span_of(table: Table) -> tuple[int, int]:
            """A dry spell leaves no row in a table of tips, so only its coverage tells."""
            if table.tips_only and (home := covered(table.name).home.values()):
                return min(spans[0][0] for spans in home), max(spans[-1][1] for spans in home)
            paths = sorted((folder / table.name).glob(DAYS))
            first, last = (
                next((ts for ts in (read(table, path).ts for path in order) if len(ts)), None)
                for order in (paths, paths[::-1])
            )
            if first is None or last is None:
                raise CannotRehearse(
                    f"the archive has no readings of {table.name} yet: see `meshjoin archive status`"
                )
            return max(int(first.min()) - table.period_ms + 1, 0), int(last.max()) + table.period_ms

        return cls(deployment, load, span_of, has_hole)

    def of_table(self, name: str, start_ms: int, end_ms: int) -> Readings:
        """In no order."""
        parts = []
        for rows in (self._day(name, day) for day in _days(start_ms, end_ms)):
            is_inside = (start_ms <= rows.ts) & (rows.ts < end_ms)
            parts.append([column[is_inside] for column in rows])
        indexes, ts, values = map(np.concatenate, zip(*parts, strict=True))
        return Readings(indexes.astype(np.int64), ts, self._padded(values))

    def readings(self, index: int, start_ms: int, end_ms: int) -> tuple[np.ndarray, np.ndarray]:
        """Its times, in order, and its values. With `has_hole`, this makes a record serve as `Logs`."""
        times, values = [], []
        for day in _days(start_ms, end_ms):
            rows = self._day(self.deployment.stations[index].kind, day)
            first, stop = rows.indexes.searchsorted(np.array([index, index + 1], rows.indexes.dtype))
            first, stop = first + rows.ts[first:stop].searchsorted([start_ms, end_ms])
            times.append(rows.ts[first:stop])
            values.append(rows.values[first:stop])
        return np.concatenate(times), self._padded(np.concatenate(values))

    def _padded(self, values: np.ndarray) -> np.ndarray:
        padded = np.zeros((len(values), self.deployment.width), np.int64)
        padded[:, : values.shape[1]] = values
        return padded

    def _day(self, name: str, day: int) -> Readings:
        with self._reading:  # or each thread would read it for itself
            if (name, day) not in self._days:
                while (
                    len(self._days) > 1 and sum(c.nbytes for e in self._days.values() for c in e) > KEPT_BYTES
                ):
                    self._days.popitem(last=False)
                self._days[name, day] = self._read_day(name, day)
            self._days.move_to_end((name, day))
            return self._days[name, day]

    def _read_day(self, name: str, day: int) -> Readings:
        """By index, and then by time. It has only its table's columns, in narrow types."""
        deployment, rows = self.deployment, self._load(self.deployment.settings.tables[name], day)
        nodes = np.array([each.node for each in deployment.stations])
        by_node = np.argsort(nodes)
        indexes = by_node[nodes.searchsorted(rows.node, sorter=by_node)]
        order = np.argsort(indexes * DAY_MS + rows.ts, kind="stable")
        return Readings(indexes[order].astype(np.int32), rows.ts[order], rows.values[order].astype(np.int32))


def _days(start_ms: int, end_ms: int) -> range:
    return range(start_ms // DAY_MS, max(start_ms, end_ms - 1) // DAY_MS + 1)


def _on_day(traces: Mapping[int, Trace], node: int, day: int) -> Trace:
    trace = traces[node]
    first, stop = trace.ts.searchsorted([day * DAY_MS, (day + 1) * DAY_MS])
    return Trace(trace.ts[first:stop], trace.values[first:stop])
