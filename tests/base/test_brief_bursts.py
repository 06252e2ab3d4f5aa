"""Bursts of half a second, at which the survey hints before any source has met one."""

import json

import pytest

from meshjoin.base.health.bursts import CALM_MS, BurstDetector, Burstiness
from meshjoin.emulator.virtual import Simulation
from tests.planner.drawn_trials import draw

ROUND_MS, HOUR_MS = 30_000, 3_600_000


@pytest.mark.parametrize("seed", [5059, 10120])
def test_a_query_that_fits_only_steady_links_is_refused_before_its_first_window(seed, tmp_path):
    simulation = Simulation(draw(seed, tmp_path).scenario, tmp_path / "run", "auto", seed)
    simulation.run_until(1_000)
    admitted = [each.id for each in simulation.base.catalog.records if each.admitted]
    simulation.run_until(300_000)
    [last] = (each for each in simulation.base.catalog.records if each.id == admitted[-1])
    assert not last.admitted and "in bursts" in last.reason


def test_the_doubt_outlasts_silence_and_a_restart_and_ends_once_traffic_shows_calm():
    (before := BurstDetector(nodes=40)).note_surveyed_burstiness(60_000, Burstiness.LASTING)
    assert before.burstiness(2 * HOUR_MS, 0, ROUND_MS) == Burstiness.LASTING
    (air := BurstDetector(nodes=40)).resume(3 * HOUR_MS, json.loads(json.dumps(before.state)))
    assert air.burstiness(3 * HOUR_MS + CALM_MS, 20, ROUND_MS) == Burstiness.LASTING
    assert air.burstiness(3 * HOUR_MS + CALM_MS + ROUND_MS, 20, ROUND_MS) == Burstiness.NONE
    assert air.state is None
