"""What the sensors measured, by the stamps that their nodes gave it. Windows go by those."""

from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from meshjoin.scenario.model import Trace


def by_stamps(readings: Mapping[int, Trace], run: Path) -> dict[int, Trace]:
    """Of a run with clocks that drift. A reading that got no stamp is as far out as those around it."""
    saved = pq.read_table(run / "saved.parquet", filters=pc.field("stamp").is_valid())
    nodes, ts, stamps = (saved[name].to_numpy() for name in ("node", "ts", "stamp"))
    stamped = dict(readings)
    for node, trace in readings.items():
        if (own := nodes == node).any():
            errors_ms = np.interp(trace.ts, ts[own], stamps[own] - ts[own]).round().astype(trace.ts.dtype)
            stamped[node] = replace(trace, ts=trace.ts + errors_ms)
    return stamped
