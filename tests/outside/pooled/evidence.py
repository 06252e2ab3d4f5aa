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
from tests.outside.wall_clock import evidence


def gather(scenario, out):
    """As for a process to each node. A formed mesh had no power between its forming and this drill."""
    problems, legs = evidence.gather(scenario, out), legs_in(out / "mesh" / RECORDS_NAME)
    if len(legs) > 1:
        played = as_played(scenario, out / "site", out)
        nodes = tuple(played.deployment.index_of)
        stops = (Fault(before.end_ms, after.start_ms, "crash", nodes) for before, after in pairwise(legs))
        shutil.rmtree(out / "played")
        write_scenario(replace(played, folder=out / "played", faults=(*stops, *played.faults)))
    return problems


def lateness(out):
    """Counts the late first reports, apart from those for whose window the emulator was behind too."""
    deadline_ms = read_scenario(out / "played").deployment.settings.deadline_ms
    reports = pq.read_table(out / "run" / "reports.parquet").filter(pc.field("revision") == 0)
    ends_ms, came_ms = reports["window_end"].to_numpy(), reports["reported_at"].to_numpy()
    times_ms, lags_ms = np.array(list(lags_in(out / "mesh" / LAG_NAME).items())).T
    late_ms = ends_ms[came_ms > ends_ms + deadline_ms]
    behind_ms = times_ms[lags_ms > CLOCK_SKEW_MS]
    shared = sum(
        bool(((end_ms <= behind_ms) & (behind_ms <= end_ms + deadline_ms)).any()) for end_ms in late_ms
    )
    most_s = lags_ms[times_ms >= ends_ms.min()].max() / 1000
    return (
        f"{len(late_ms):,} of {len(ends_ms):,} first reports came after their deadline, {shared:,} of them "
        f"while the emulator was behind. From the first window on, it was at most {most_s:.1f} s behind."
    )
