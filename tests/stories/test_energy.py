"""Where the load goes when batteries differ, and what a wrong first estimate costs."""

from dataclasses import replace

import pytest

from meshjoin.deployment import Hardware
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Past, Recipe, Weather
from tests.support.mesh import FLASH_FLOOD, STORM, WARMUP_S, columns_of

DAY_S = 86_400
RELAYS = (1, 2, 3)


def relayed_storm(batteries_j, seconds=10_800, **hardware):
    columns = "base", "relay relay relay", "rain soil " * 8
    mesh = columns_of(*columns, seconds=seconds, batteries_j=batteries_j, hardware=Hardware(**hardware))
    mesh.noisy(3_000).running(FLASH_FLOOD).measure(**STORM)
    return mesh


def first_empty_s(mesh):
    return mesh.now_s + mesh.status()["days_left"] * DAY_S


def test_the_forecast_stays_within_a_fifth_where_it_is_the_radio_that_empties_a_relay():
    mesh = relayed_storm({1: 1, 2: 2, 3: 2}, seconds=21_600, idle_mw=0.02)
    forecasts_s = [first_empty_s(mesh.run_to(WARMUP_S + after_s)) for after_s in (1_800, 3_600, 5_400)]
    mesh.run_until(lambda: mesh.simulation.world.outages, within_s=16_000)
    assert forecasts_s == pytest.approx([mesh.now_s] * 3, rel=0.2)


@pytest.mark.parametrize("weak", RELAYS)
def test_load_moves_off_a_weak_relay_and_the_first_empty_battery_is_forecast_within_a_fifth(weak):
    mesh = relayed_storm({relay: 3 if relay == weak else 6 for relay in RELAYS})
    before_mj = {relay: mesh.radio_mj(relay) for relay in RELAYS}
    mesh.run_to(WARMUP_S + 1_800)
    forecast_s = first_empty_s(mesh)
    mesh.run_until(lambda: mesh.simulation.world.outages, within_s=9_000)
    spent_mj = {relay: mesh.radio_mj(relay) - before_mj[relay] for relay in RELAYS}
    # The weak one dies of idling, long before either other would. So nothing is gained by sharing their load.
    assert spent_mj.pop(weak) < sum(spent_mj.values()) / 20
    assert forecast_s == pytest.approx(mesh.now_s, rel=0.2)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("weather", [Weather.DRY, Weather.STEADY])
def test_a_misleading_history_costs_energy_only_for_minutes(tmp_path, weather):
    recipe = Recipe(nodes=40, queries=4, warmup_s=300, duration_s=2_400, weather=weather)
    spent_mj = {}
    for past in (Past.TYPICAL, Past.MISLEADING):
        simulation = Simulation(build_scenario(replace(recipe, history=past), tmp_path), tmp_path / past)
        radios = [radio for node, radio in simulation.world.medium.transceivers.items() if node]
        simulation.run_until(900_000)
        settled_mj = sum(radio.spent_mj for radio in radios)
        simulation.run_until(2_400_000)
        spent_mj[past] = sum(radio.spent_mj for radio in radios) - settled_mj
        simulation.finish()
    assert spent_mj[Past.MISLEADING] < 1.25 * spent_mj[Past.TYPICAL], spent_mj
