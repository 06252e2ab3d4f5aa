"""Readings and queries that the project's own generator would not draw."""

from decimal import Decimal
from itertools import cycle
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet

REACH_M = 200
PAIRS = f"FROM rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, {REACH_M})"
FLOOD = f"{PAIRS} WHERE r.mm > 8 AND s.saturation >= 95"
RUNOFF = f"{PAIRS} WHERE r.mm > 2 AND r.mm > 2 * (100 - s.saturation)"
ROWS = "r.node AS gauge, r.ts AS rain_ts, r.mm, s.node AS probe, s.ts AS soil_ts, s.saturation"
TOTALS = "count(*) AS pairs, sum(r.mm * s.saturation) AS wetness"
# By name: the SELECT, and its window's size and advance in seconds.
QUERIES = {
    "flags": (f"SELECT DISTINCT s.node AS probe {FLOOD}", 30, 30),
    "sliding_flags": (f"SELECT DISTINCT s.node AS probe {FLOOD}", 120, 30),
    "uneven_flags": (f"SELECT DISTINCT r.node AS gauge {RUNOFF}", 70, 20),
    "sliding_rows": (f"SELECT {ROWS} {PAIRS} WHERE r.mm >= 16 AND s.saturation > 96", 60, 30),
    "busy_gauges": (f"SELECT r.node AS gauge, {TOTALS} {FLOOD} GROUP BY 1 HAVING count(*) > 4", 60, 60),
    "long_totals": (f"SELECT r.catchment, {TOTALS} {PAIRS} WHERE r.mm > 0 GROUP BY 1", 300, 300),
    "sliding_totals": (
        f"SELECT r.catchment, {TOTALS}, min(s.saturation) AS low {RUNOFF} GROUP BY 1",
        240,
        60,
    ),
    "sliding_extent": (f"SELECT s.catchment, count(DISTINCT s.node) AS probes {FLOOD} GROUP BY 1", 90, 45),
    "impossible": (f"SELECT {ROWS} {PAIRS} WHERE r.mm < 0 AND s.saturation - r.mm > 3000", 37, 37),
}
TEXTS = [
    f"CREATE QUERY {name} AS {select} /* Überflutung */ WINDOW "
    + (f"HOPPING (SIZE {size_s} SECONDS, ADVANCE BY {advance_s} SECONDS)" if advance_s < size_s else
       f"TUMBLING (SIZE {size_s} SECONDS)")
    for name, (select, size_s, advance_s) in QUERIES.items()
]  # fmt: skip

PERIOD_MS = 10_000
SPOILT_SHARE, FEWEST_SPOILT = 0.03, 6
DEAD_FROM_MS, DEAD_UNTIL_MS = 500_000, 700_000
# Each is repeated for ever: the ends of 16 bits, the queries' thresholds, and spikes that soon pass.
PATTERNS = {
    "rain": (["3276.7", "-3276.7", "0", "-0.1", "0"], ["8.0"] * 17 + ["8.1"], ["0"] * 22 + ["40"] * 9),
    "soil": (["3276.7", "-3276.7", "50", "0"], ["94.9"] * 10 + ["95.0"], ["99.9"] * 40 + ["10"] * 25),
}


def spoil_readings(scenario: Path, random: Random) -> None:
    """Some sensors follow a pattern, and sample in the first or the last millisecond of a window.
    One of each kind also takes no reading for a while."""
    for table, patterns in PATTERNS.items():
        path = scenario / "readings" / f"{table}.parquet"
        readings = pyarrow.parquet.read_table(path)
        nodes, times, values = (column.to_pylist() for column in readings.columns)
        sensors = sorted(set(nodes))
        chosen = random.sample(sensors, max(FEWEST_SPOILT, round(SPOILT_SHARE * len(sensors))))
        rows = [row for row in zip(nodes, times, values, strict=True) if row[0] not in chosen]
        for node, pattern, phase_ms in zip(chosen, cycle(patterns), cycle((0, PERIOD_MS - 1))):
            rows += [
                (node, ts, Decimal(value))
                for ts, value in zip(range(PERIOD_MS + phase_ms, max(times), PERIOD_MS), cycle(pattern))
                if not (node == chosen[-1] and DEAD_FROM_MS <= ts < DEAD_UNTIL_MS)
            ]
        columns = list(zip(*sorted(rows), strict=True))
        pyarrow.parquet.write_table(pa.table(columns, schema=readings.schema), path)
