from dataclasses import replace

import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import PRESETS, Weather
from meshjoin.scenario.model import Fault
from meshjoin.scenario.write import write_scenario


@pytest.fixture(scope="package")
def run(tmp_path_factory):
    """A dry scenario, in which a storm was started and a node put to sleep while it ran."""
    folder = tmp_path_factory.mktemp("review")
    recipe = replace(PRESETS["small"], name="<creek>", weather=Weather.DRY, duration_s=900)
    scenario = build_scenario(recipe, folder / "scenario")
    write_scenario(scenario)
    mesh = Simulation(scenario, folder / "run")
    mesh.run_until(400_000)
    mesh.world.storm(0, 0, 1e6, 800_000, {"rain": {0: 250}, "soil": {0: 990}})
    mesh.inject(Fault(500_000, 620_000, "sleep", (3,)))
    mesh.run_until(scenario.deployment.settings.finish_ms)
    mesh.finish()
    return folder / "run"
