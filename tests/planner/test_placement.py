"""Where `auto` puts a join: first as a pure choice, then on a running mesh."""

from dataclasses import replace

import numpy as np
import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.bench.edits import NOISE_VALUES
from meshjoin.lab.bench.family import Point, case_at
from meshjoin.planner import placement
from meshjoin.planner.energy import score
from meshjoin.planner.operands import round_mj
from meshjoin.planner.placement import Situation, place
from meshjoin.planner.strategy import Shape
from meshjoin.scenario.model import Trace
from meshjoin.verify.verdict import verify
from tests.planner.twins import ROUND_MS, measured, twins

UNHURRIED = Situation(ROUND_MS, lambda round_ms, fetch_ms: round_ms)


def placed(situation=UNHURRIED, **point):
    mesh, demand = measured(twins(**point))
    return place(mesh, [demand], situation)


def test_rare_matches_between_far_regions_are_joined_on_a_site():
    assert {cell.shape for cell in placed()} == {Shape.CENTROID}


@pytest.mark.parametrize("point", [{"selectivity": 0.1}, {"distance_m": 200}, {"gauges": 2, "probes": 6}])
def test_common_matches_near_sources_and_small_operands_are_joined_at_the_base(point):
    assert placed(**point) == []


def test_a_site_halves_the_round_only_where_it_saves_more_than_that_costs_or_is_forced():
    hurried, slight = (
        Situation(ROUND_MS, lambda round_ms, fetch_ms: ROUND_MS - round_ms),
        {"gauges": 4, "probes": 12},
    )
    assert placed(**slight) and placed(hurried, **slight) == []
    for cells in (
        placed(hurried),
        placed(hurried, gauges=32, probes=96),
        placed(replace(hurried, forced=Shape.PATH)),
        placed(replace(hurried, forced=Shape.PATH), **slight),
    ):
        assert {cell.timing.round_ms for cell in cells} == {ROUND_MS // 2}


def test_a_poor_layout_that_is_in_time_does_not_hide_a_better_one_in_a_shorter_round():
    mesh, demand = measured(twins("200 m", gauges=32, probes=96))

    def objective(long_round_ms):
        situation = Situation(ROUND_MS, lambda round_ms, _: long_round_ms if round_ms == ROUND_MS else 18_000)
        cells = place(mesh, [demand], situation)
        return score(round_mj(mesh, cells)) / cells[0].timing.round_ms if cells else np.inf

    one_cell_ms = 8_800  # finer cuts need more
    assert objective(one_cell_ms) <= objective(0)


def test_sites_leave_time_to_fetch_all_their_sources():
    def within_30_s(**point):
        return placed(
            Situation(ROUND_MS, lambda round_ms, fetch_ms: 24_000 - fetch_ms + (ROUND_MS - round_ms)), **point
        )

    assert {cell.timing.round_ms for cell in within_30_s()} == {ROUND_MS}
    assert {cell.timing.round_ms for cell in within_30_s(gauges=32, probes=96)} == {ROUND_MS // 2}


def test_not_even_a_forced_site_takes_the_time_that_repair_needs():
    def forced_within(time_ms):
        return placed(Situation(ROUND_MS // 2, lambda round_ms, fetch_ms: time_ms, Shape.PATH))

    assert 0 < max(cell.timing.close_ms for cell in forced_within(12_000)) <= 12_000
    assert forced_within(2_000) == []


@pytest.mark.parametrize(("burst", "sited"), [(1, True), (20, False)])
def test_a_long_window_stays_off_sites_if_its_burst_could_not_be_fetched_in_time(burst, sited):
    scenario = twins()
    tables = scenario.deployment.settings.tables
    tables["rain"] = replace(tables["rain"], burst=burst)
    [query] = scenario.queries
    five_minutes = replace(query, sql=query.sql.replace("30 SECONDS", "5 MINUTES"))
    mesh, demand = measured(replace(scenario, queries=(five_minutes,)))
    assert bool(place(mesh, [demand], replace(UNHURRIED, forced=Shape.PATH))) == sited


def test_no_site_is_even_sketched_for_readings_that_another_query_brings_to_the_base(monkeypatch):
    scenario = twins()
    mesh, rare = measured(scenario)
    [query] = twins(selectivity=0.5).queries
    longer = replace(query, sql=query.sql.replace("30 SECONDS", "2 MINUTES"))
    _, common = measured(replace(scenario, queries=(longer,)))
    monkeypatch.delattr(placement.Siter, "sketch")
    assert place(mesh, [rare, common], UNHURRIED) == []


def test_a_running_site_stays_until_it_is_worn_or_down():
    mesh, demand = measured(twins())
    cells = place(mesh, [demand], UNHURRIED)
    each_round_mj, heads = sum(cell.inside_mj for cell in cells), {cell.holders[0] for cell in cells}

    def after(rounds, shunned=()):
        return place(
            mesh,
            [demand],
            replace(UNHURRIED, running=cells, spent_mj=rounds * each_round_mj, shunned=shunned),
        )

    assert after(30) == cells
    for moved in (after(600), after(0, shunned=heads)):
        assert moved and heads.isdisjoint(cell.holders[0] for cell in moved)


class Diary:
    """Runs a scenario, and notes each layout of sites that it has, as the holders of each cell."""

    def __init__(self, scenario, folder, strategy="auto"):
        self.layouts = [(0, [])]
        simulation = Simulation(scenario, folder, strategy)
        for time_s in range(30, scenario.deployment.settings.finish_ms // 1000 + 1, 30):
            simulation.run_until(time_s * 1000)
            layout = [cell.holders for cell in simulation.base.steering.siting.cells.values()]
            if layout != self.layouts[-1][1]:
                self.layouts.append((time_s, layout))
        simulation.finish()
        assert [str(violation) for violation in verify(scenario, folder).violations] == []


def with_traces(scenario, change):
    kinds = {station.node: station.kind for station in scenario.deployment.stations}
    return replace(
        scenario, readings={n: change(n, kinds[n], trace) for n, trace in scenario.readings.items()}
    )


def test_auto_moves_to_a_site_rotates_it_as_it_wears_and_returns_when_everything_matches(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(placement, "WEAR_ROUNDS", placement.WEAR_ROUNDS // 8)  # or the run would take all day
    turn_s = 3_600

    def agreeing_later(node, kind, trace):
        return Trace(trace.ts, np.where(trace.ts[:, None] < turn_s * 1000, trace.values, 0).astype(np.int16))

    scenario = with_traces(twins(duration_s=turn_s + 1_500), agreeing_later)
    _, (sited_s, first), *rotations, (returned_s, last) = Diary(scenario, tmp_path).layouts
    assert first and sited_s < 900
    assert 1 <= len(rotations) <= 2 and all(layout and layout != first for _, layout in rotations)
    assert last == [] and turn_s < returned_s < turn_s + 900


def test_the_matches_of_unequal_cells_are_shared_evenly_between_the_two_lanes_of_a_road():
    case = replace(case_at(Point(selectivity=0.01), "200 m", "auto", seed=2), forecasts=False)
    figures = case.run()
    road_mw = figures.radio_mw[:10]
    assert figures.inside.always_sited and road_mw.max() < 1.25 * road_mw.min()


def test_a_path_lengthens_under_a_burst_and_shrinks_after_it(tmp_path):
    from_s, until_s = 1_200, 2_100

    def bursting(node, kind, trace):
        if kind != "rain":
            return trace
        ts = np.union1d(trace.ts, np.arange(from_s * 1000 + node, until_s * 1000, 500))
        return Trace(ts, np.full((len(ts), 1), NOISE_VALUES + node, np.int16))

    scenario = with_traces(
        twins(gauges=4, probes=16, distance_m=400, ram_bytes=4_096, duration_s=3_900), bursting
    )
    lengths = [
        (time_s, max(map(len, layout))) for time_s, layout in Diary(scenario, tmp_path, "path").layouts[1:]
    ]
    (_, before), (grown_s, during), (shrunk_s, after) = lengths
    assert before == after == 2 and during > 2
    assert from_s < grown_s < from_s + 600 and until_s < shrunk_s
