"""Bursts of half a second, at which the survey hints before any source has met one."""

import json

import pytest

from meshjoin.base.health.air import CALM_MS, Air, Spells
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
    assert not last.admitted and "in spells" in last.reason


def test_the_doubt_outlasts_silence_and_a_restart_and_ends_once_traffic_shows_calm():
    (before := Air(nodes=40)).note_surveyed_spells(60_000, Spells.LASTING)
    assert before.spells(2 * HOUR_MS, 0, ROUND_MS) == Spells.LASTING
    (air := Air(nodes=40)).resume(3 * HOUR_MS, json.loads(json.dumps(before.state)))
    assert air.spells(3 * HOUR_MS + CALM_MS, 20, ROUND_MS) == Spells.LASTING
    assert air.spells(3 * HOUR_MS + CALM_MS + ROUND_MS, 20, ROUND_MS) == Spells.NONE
    assert air.state is None
