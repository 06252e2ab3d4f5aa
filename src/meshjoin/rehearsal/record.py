"""The readings on which a rule is tried. They are loaded a day at a time, so a season need not fit memory."""

from collections.abc import Callable, Mapping
from functools import lru_cache

import numpy as np

from meshjoin.deployment import DAY_MS, Deployment, Table
from meshjoin.query.boxes import Readings
from meshjoin.scenario.measurements import Measurements, gathered
from meshjoin.scenario.model import Scenario, Trace

KEPT_DAYS = 32  # of one table each

Load = Callable[[Table, int], Measurements]
"""One table's readings in the day of the mesh's clock that has this number, in any order."""


class Record:
    def __init__(self, deployment: Deployment, load: Load, span_ms: tuple[int, int]) -> None:
        self.deployment, self._load, self.span_ms = deployment, load, span_ms
        self._day = lru_cache(KEPT_DAYS)(self._read_day)

    @classmethod
    def of_scenario(cls, scenario: Scenario) -> "Record":
        deployment = scenario.deployment

        def load(table: Table, day: int) -> Measurements:
            own = (each.node for each in deployment.stations if each.kind == table.name)
            return gathered(table, [(node, _on_day(scenario.readings, node, day)) for node in own])

        return cls(deployment, load, (deployment.settings.warmup_ms, deployment.settings.duration_ms))

    def of_table(self, name: str, start_ms: int, end_ms: int) -> Readings:
        """In no order."""
        parts = [self._day(name, day) for day in _days(start_ms, end_ms)]
        rows = Readings(*map(np.concatenate, zip(*parts, strict=True)))
        is_inside = (start_ms <= rows.ts) & (rows.ts < end_ms)
        return Readings(*(column[is_inside] for column in rows))

    def of_station(self, station: int, start_ms: int, end_ms: int) -> tuple[np.ndarray, np.ndarray]:
        """Its times, in order, and its values."""
        times, values = [], []
        for day in _days(start_ms, end_ms):
            rows = self._day(self.deployment.stations[station].kind, day)
            first, stop = rows.station.searchsorted([station, station + 1])
            first, stop = first + rows.ts[first:stop].searchsorted([start_ms, end_ms])
            times.append(rows.ts[first:stop])
            values.append(rows.values[first:stop])
        return np.concatenate(times), np.concatenate(values)

    def _read_day(self, name: str, day: int) -> Readings:
        """By station, and then by time."""
        deployment, rows = self.deployment, self._load(self.deployment.settings.tables[name], day)
        nodes = np.array([each.node for each in deployment.stations])
        by_node = np.argsort(nodes)
        station = by_node[nodes.searchsorted(rows.node, sorter=by_node)]
        order = np.argsort(station * DAY_MS + rows.ts, kind="stable")
        values = np.zeros((len(order), deployment.width), np.int64)
        values[:, : rows.values.shape[1]] = rows.values[order]
        return Readings(station[order], rows.ts[order], values)


def _days(start_ms: int, end_ms: int) -> range:
    return range(start_ms // DAY_MS, max(start_ms, end_ms - 1) // DAY_MS + 1)


def _on_day(traces: Mapping[int, Trace], node: int, day: int) -> Trace:
    trace = traces[node]
    first, stop = trace.ts.searchsorted([day * DAY_MS, (day + 1) * DAY_MS])
    return Trace(trace.ts[first:stop], trace.values[first:stop])
