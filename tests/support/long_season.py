"""Writes a season for timing `alarm try`: `python -m tests.support.long_season FOLDER STATIONS [SEED]`.

It has 180 days with 90 storms, sampled each minute. One sample in 500 is skipped, and two fifths of the
stations are gauges.
"""

import sys
from pathlib import Path

import numpy as np

from meshjoin.deployment import DAY_MS, Column, Deployment, Lookup, Settings, Station, Table
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from meshjoin.scenario.write import write_scenario
from tests.support.derived import EXAMPLES
from tests.support.mesh import summary

DAYS, STORMS, MINUTE_MS, CATCHMENT_STATIONS = 180, 90, 60_000, 10
MOST_MM = {15: 5, 60: 14, 180: 25, 1440: 45}
TOTAL = "SELECT node, sum(mm) AS total FROM rain GROUP BY node"
NEAR = """SELECT r.node, max(r.mm) AS total FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 200)
    WHERE r.mm > 0.5 AND s.saturation >= 70 GROUP BY r.node"""
TEXTS = {
    "short": summary("short", TOTAL, "TUMBLING (SIZE 5 MINUTES)"),
    "hourly": summary("hourly", TOTAL, "HOPPING (SIZE 1 HOURS, ADVANCE BY 5 MINUTES)"),
    "near": summary("near", NEAR, "TUMBLING (SIZE 5 MINUTES)"),
    **{name: EXAMPLES[name] for name in ("rain_15", "wetness", "by_soil")},
}


def season(folder: Path, count: int, seed: int) -> Scenario:
    dice, ts = np.random.default_rng(seed), np.arange(0, DAYS * DAY_MS, MINUTE_MS)
    storms = [*zip(dice.integers(0, len(ts) - 400, STORMS), dice.integers(30, 300, STORMS), strict=True)]
    stations, readings, side = [Station(0, "base", 0, 0, {"station": 0, "catchment": 0})], {}, int(count**0.5)
    for node in range(1, count + 1):
        if node % CATCHMENT_STATIONS == 1:
            sky = np.zeros(len(ts))
            for start, length in storms:
                shape = np.sin(np.linspace(0, np.pi, length))
                sky[(first := start + dice.integers(60)) : first + length] += dice.uniform(0.5, 5) * shape
            drying = np.fft.rfft(np.exp(-ts / (2 * DAY_MS)))
            stored = np.fft.irfft(np.fft.rfft(sky) * drying, len(ts))
        kind, static = (
            "rain" if node % 5 < 2 else "soil",
            {"station": node, "catchment": (node - 1) // CATCHMENT_STATIONS},
        )
        stations.append(Station(node, kind, 120 * (node % side), 120 * (node // side), static))
        share, is_taken = dice.uniform(0.7, 1.3), dice.random(len(ts)) >= 1 / 500
        values = dice.poisson(share * sky) if kind == "rain" else (500 + 0.4 * share * stored).clip(0, 1_000)
        readings[node] = Trace(
            (ts + dice.integers(MINUTE_MS))[is_taken], values[is_taken, None].astype(np.int16)
        )
    columns = {"rain": Column("mm", 5, 1), "soil": Column("saturation", 5, 1)}
    tables = {name: Table(name, MINUTE_MS, 1, (column,)) for name, column in columns.items()}
    rows = ((*band, m, k * most) for *band, k in [(0, 70, 2), (70, 101, 1)] for m, most in MOST_MM.items())
    lookups = {"limits": Lookup(("lo", "hi", "minutes", "most_mm"), tuple(rows))}
    deployment = Deployment(
        Settings("season", tables, 300_000, DAYS * DAY_MS), tuple(stations), lookups=lookups
    )
    queries = tuple(ScheduledQuery(*each) for each in TEXTS.items())
    return Scenario(folder, deployment, seed, frozenset(), queries, (), None, readings)


if __name__ == "__main__":
    write_scenario(season(Path(sys.argv[1]), int(sys.argv[2]), int([*sys.argv, 1][3])))
