"""Small scenarios for the emulator's tests, and readers of what a run leaves behind."""

import csv
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from meshjoin.deployment import Column, Deployment, Hardware, Radio, Settings, Station, Table
from meshjoin.scenario.model import Fault, Scenario, Trace

PERIOD_MS = 10_000
RAIN = Table("rain", PERIOD_MS, 1, (Column("mm", 5, 1),))
LOSSLESS = Radio(loss=0)


def line(gauges=2, seconds=100, faults=(), queries=(), radio=LOSSLESS, **hardware) -> Scenario:
    """The base, then gauges that hear only the next in line. Gauge n measures n at n s, 10 + n s, ..."""
    stations = [Station(n, "rain" if n else "base", 200 * n, 0, {"parent": n - 1}) for n in range(gauges + 1)]
    end_ms = seconds * 1000
    settings = Settings("line", {"rain": RAIN}, 0, end_ms, 5_000, hardware=Hardware(**hardware), radio=radio)
    readings = {n: trace(range(n * 1000, end_ms, PERIOD_MS), n) for n in range(1, gauges + 1)}
    deployment = Deployment(settings, tuple(stations))
    return Scenario(Path("line"), deployment, 1, frozenset(), tuple(queries), tuple(faults), None, readings)


def trace(times_ms, value) -> Trace:
    return Trace(np.array(times_ms, np.int64), np.full((len(times_ms), 1), value, np.int16))


def fault(kind, start_s, end_s, *nodes, back_s=600) -> Fault:
    return Fault(round(start_s * 1000), end_s and round(end_s * 1000), kind, nodes, back_s * 1000)


def saved_s(run: Path, node: int) -> list[float]:
    rows = pq.read_table(run / "saved.parquet").to_pylist()
    return sorted(row["ts"] / 1000 for row in rows if row["node"] == node)


def frames(run: Path) -> list[dict]:
    return pq.read_table(run / "frames.parquet").to_pylist()


def table(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))
