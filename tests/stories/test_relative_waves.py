"""A relative wave is never read against another plan or round than its own, so no total is wrong."""

import numpy as np
import pytest

from meshjoin.base.results.published import Published
from meshjoin.deployment import Column, Deployment, Radio, Settings, Station, Table
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.model import Fault, Scenario, ScheduledQuery, Trace
from tests.support.mesh import summary

LINE = (180, 0), (360, 0)
FORK = (170, 130), (170, -130)


class Totals:
    """Relays at these places, and a gauge at the last, whose readings are summed in the mesh."""

    def __init__(self, folder, places, faults=(), change=None, size_s=30, period_ms=10_000, draw=0):
        """`change` is when a query comes that gives the round another length, and its window."""
        kinds = ["base", *["relay"] * (len(places) - 1), "rain"]
        stations = tuple(Station(node, kinds[node], *place) for node, place in enumerate([(0, 0), *places]))
        tables = {"rain": Table("rain", period_ms, 1, (Column("mm", 5, 0),))}
        options = {"deadline_ms": 2_000 * size_s, "must_last_season": False, "radio": Radio(loss=0)}
        deployment = Deployment(Settings("totals", tables, 240_000, 600_000, **options), stations)
        self.ts = np.arange(1_234, deployment.settings.finish_ms, period_ms)
        self.mm = np.random.default_rng(draw).integers(10, 60, len(self.ts)) + 100 * (self.ts // 10_000 == 39)
        queries = [_query("q", "SELECT count(*) AS n, sum(mm) AS total FROM rain", 0, size_s)]
        queries += [_query("other", "SELECT node, ts FROM rain WHERE mm > 900", *change)] if change else []
        traces = {len(places): Trace(self.ts, self.mm.astype(np.int16)[:, None])}
        scenario = Scenario(folder, deployment, 1, frozenset(), tuple(queries), tuple(faults), None, traces)
        self.simulation = Simulation(scenario, folder / "run", "auto", 1)
        self.deployment, self.size_ms = deployment, 1000 * size_s

    def are_right(self):
        self.simulation.run_until(self.deployment.settings.finish_ms)
        archive = Published(self.simulation.store_path, self.deployment)
        reports = [r for r in archive.reports(limit=1 << 30) if r.query == "q" and not r.missing]
        assert len(reports) == 360_000 // self.size_ms
        for report in reports:
            inside = self.mm[self.ts // self.size_ms == report.window_start // self.size_ms]
            [row] = archive.rows(report).to_pylist()
            assert (row["n"], row["total"]) == (len(inside), int(inside.sum())), report.window_start
        self.simulation.finish()


def _query(name, select, submit_ms, size_s):
    return ScheduledQuery(name, summary(name, select, f"TUMBLING (SIZE {size_s} SECONDS)"), submit_ms)


@pytest.mark.parametrize("parent", [1, 2])
def test_a_relay_that_was_paused_through_a_change_of_the_round_does_not_misread_its_child(tmp_path, parent):
    faults = Fault(400_000, 445_000, "pause", (parent,)), Fault(410_000, 520_000, "sleep", (3 - parent,))
    Totals(tmp_path, [*FORK, (340, 0)], faults, change=(401_000, 20)).are_right()


@pytest.mark.parametrize("parent", [1, 2])
def test_nor_if_the_child_has_rebooted_and_remembers_no_change(tmp_path, parent):
    faults = (
        Fault(400_000, 409_500, "sleep", (parent,)),
        Fault(406_000, 406_100, "crash", (3,)),
        Fault(415_000, 445_000, "pause", (parent,)),
        Fault(415_000, 520_000, "sleep", (3 - parent,)),
    )
    Totals(tmp_path, [*FORK, (340, 0), (520, 0)], faults, change=(401_000, 20)).are_right()


@pytest.mark.parametrize("inner", [1, 2])
def test_a_round_that_a_relay_closes_for_a_child_of_another_plan_is_not_taken_for_its_own(tmp_path, inner):
    faults = (
        Fault(390_500, 394_700, "sleep", (inner,)),
        Fault(390_500, 393_100, "sleep", (inner + 2,)),
        Fault(399_000, 470_000, "sleep", (3 - inner,)),
        Fault(400_075, 500_000, "sleep", (5,)),
        Fault(400_145, 436_000, "pause", (inner,)),
    )
    Totals(tmp_path, [*FORK, (390, 130), (390, -130), (560, 0)], faults, change=(389_000, 20)).are_right()


@pytest.mark.parametrize("draw", range(3))
def test_a_lost_wave_that_is_replayed_into_a_new_plan_is_not_read(tmp_path, draw):
    faults = [Fault(399_900, 401_500, "sleep", (1,))]
    totals, recorded = Totals(tmp_path, LINE, faults, (402_000, 15), 20, 5_000, draw), []
    (simulation := totals.simulation).run_until(400_000)
    simulation.eavesdrop(recorded.append)
    simulation.run_until(400_500)
    simulation.eavesdrop(None)
    simulation.run_until(420_010)
    for frame in (frame for frame in recorded if frame.dst == 1):
        simulation.inject_frame(1, frame)
    totals.are_right()


@pytest.mark.parametrize("parent", [0, 1], ids=["base", "relay"])
def test_a_lost_wave_that_is_replayed_four_rounds_later_is_not_read_by_either_kind_of_parent(
    tmp_path, parent
):
    """Rounds take 5 s, so its frame is still fresh when its two bits name the present round again."""
    totals, recorded = Totals(tmp_path, LINE, size_s=5, period_ms=5_000), []
    link = (simulation := totals.simulation).world.medium.transceivers[parent + 1].links
    simulation.run_until(395_000 - 1)
    link[parent] = 0
    simulation.eavesdrop(recorded.append)
    simulation.run_until(400_000, lambda: any(frame.src == parent + 1 for frame in recorded))
    lost = recorded[-1]
    simulation.eavesdrop(None)
    simulation.run_until(396_800)
    link[parent] = 1
    simulation.run_until(415_001)
    simulation.inject_frame(parent, lost)
    totals.are_right()
