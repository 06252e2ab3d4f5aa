"""Turns a pooled drill into a scenario and a run folder, and says whether the emulator was late too."""

import shutil
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

from meshjoin.emulator.gateways.lag import LAG_NAME, lags_in
from meshjoin.emulator.gateways.records import RECORDS_NAME, legs_in
from meshjoin.scenario.model import Fault
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.wire.frame import CLOCK_SKEW_MS
from tests.outside.failover.drill import as_played
from tests.outside.pooled import crowd
from tests.outside.wall_clock import evidence


def gather(scenario, out, site, clients):
    """As for a process to each node. A formed mesh had no power between its forming and this drill."""
    problems, legs = evidence.gather(scenario, out, site), legs_in(out / "mesh" / RECORDS_NAME)
    published = sorted(pq.read_table(out / "run" / "reports.parquet")["report"].to_pylist())
    problems += crowd.problems(out, published, clients)
    if len(legs) > 1:
        played = as_played(scenario, site, out)
        nodes = tuple(played.deployment.index_of)
        stops = (Fault(before.end_ms, after.start_ms, "crash", nodes) for before, after in pairwise(legs))
        shutil.rmtree(out / "played")
        write_scenario(replace(played, folder=out / "played", faults=(*stops, *played.faults)))
    return problems


def lateness(out):
    """Counts the late first reports, by what else went wrong between the window's end and its report."""
    played = read_scenario(out / "played")
    reports = pq.read_table(out / "run" / "reports.parquet").filter(pc.field("revision") == 0)
    spans_ms = np.column_stack([reports["window_end"], reports["reported_at"]])
    late_ms = spans_ms[spans_ms[:, 1] > spans_ms[:, 0] + played.deployment.settings.deadline_ms]
    lags_ms = lags_in(out / "mesh" / LAG_NAME)

    def during(troubles_ms):
        from_ms, until_ms = np.reshape(troubles_ms, (-1, 2)).T
        return ((late_ms[:, :1] <= until_ms) & (from_ms <= late_ms[:, 1:])).any(axis=1)

    kills = (fault for fault in played.faults if fault.kind == "crash" and 0 in fault.nodes)
    was_down = during([(fault.start_ms, fault.end_ms) for fault in kills])
    was_behind = during([(ms, ms + lag_ms) for ms, lag_ms in lags_ms.items() if lag_ms > CLOCK_SKEW_MS])
    first_ms = spans_ms.min()
    most_s = max(lag_ms for ms, lag_ms in lags_ms.items() if ms >= first_ms) / 1000
    return (
        f"{len(late_ms):,} of {len(spans_ms):,} first reports missed the deadline from their window's end. "
        f"For {was_down.sum():,} the base was down meanwhile, and for {(was_behind & ~was_down).sum():,} "
        f"others the emulator was behind. From the first window on, it was at most {most_s:.1f} s behind."
    )
