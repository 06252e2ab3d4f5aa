"""A deployment's time 0 is some midnight. Its nodes are switched on later, and then run for years."""

from dataclasses import replace

import pytest

from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.model import Fault, Trace
from meshjoin.verify.verdict import verify

HOUR_MS = 3_600_000
MIDDLE_MS = 600_000


def later(scenario, by_ms):
    """The same weather and queries, for a mesh whose batteries have lost nothing meanwhile."""
    settings = scenario.deployment.settings
    settings = replace(
        settings,
        warmup_ms=settings.warmup_ms + by_ms,
        duration_ms=settings.duration_ms + by_ms,
        hardware=replace(settings.hardware, idle_mw=0),
    )
    return replace(
        scenario,
        deployment=replace(scenario.deployment, settings=settings),
        queries=tuple(replace(query, submit_ms=by_ms) for query in scenario.queries),
        readings={
            node: Trace(trace.ts + by_ms + 1, trace.values) for node, trace in scenario.readings.items()
        },
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    "moment_ms",
    [11 * HOUR_MS, 2**17 * 1000, 2**31, 2**32, 2**24 * 1000, 2**39],
    ids=["11 hours", "2^17 s", "2^31 ms", "2^32 ms", "2^24 s", "17 years"],
)
def test_a_mesh_forms_long_after_time_0_and_keeps_its_promises_where_a_counter_could_wrap(
    tmp_path, moment_ms
):
    start_ms = moment_ms - MIDDLE_MS
    recipe = Recipe("late", nodes=30, queries=6, weather=Weather.STEADY, warmup_s=300, duration_s=900)
    spanning = [Fault(moment_ms - 40_000, moment_ms + 50_000, "sleep", (3, 4, 5))]
    spanning.append(Fault(moment_ms + 120_000, moment_ms + 140_000, "crash", (0, 7)))
    scenario = replace(later(build_scenario(recipe, tmp_path), start_ms), faults=tuple(spanning))
    mesh = Simulation(scenario, tmp_path / "run", start_ms=start_ms)
    mesh.run_until(scenario.deployment.settings.finish_ms)
    mesh.finish()
    verdict = verify(scenario, tmp_path / "run")
    assert verdict.broken() == {}
    assert verdict.delivery.complete_at_last > verdict.delivery.windows * 0.8 > 40
    assert sum(total.rows for total in mesh.world.folder.archive().totals())
