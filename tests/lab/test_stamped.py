"""The model of the alarms goes by stamps, where clocks drift."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from meshjoin.lab.floods import run_flood_seed
from meshjoin.lab.stamped import by_stamps
from meshjoin.scenario.model import Trace


def test_a_reading_without_a_stamp_is_as_far_out_as_those_around_it(tmp_path):
    saved = {"node": [1, 1, 1], "ts": [1_000, 2_000, 4_000], "stamp": [1_030, None, 4_060]}
    pq.write_table(pa.table(saved), tmp_path / "saved.parquet")
    trace = Trace(np.arange(1_000, 6_000, 1_000), np.zeros((5, 1), np.int32))
    stamped = by_stamps({1: trace, 2: trace}, tmp_path)
    assert stamped[1].ts.tolist() == [1_030, 2_040, 3_050, 4_060, 5_060] and stamped[2] is trace


def test_the_swarm_draws_floods_with_drift(tmp_path):
    outcome = run_flood_seed(3, tmp_path, drifts=True)
    assert outcome.ok and outcome.windows, outcome.problems
    saved = pq.read_table(tmp_path / "run" / "saved.parquet")
    assert saved["stamp"] != saved["ts"]
