"""Days of mesh time on a small mesh, to find what only time finds.

Storms and faults of every kind recur, one gauge dies for good, logs are small enough to wrap many
times a day, and frame counters wrap every 18.6 hours. Every promise is verified at the end. Memory is
weighed along the way: the base holds incomplete windows for an hour, so it may grow for an hour after the
gauge dies, and must then stay level.
"""

import gc
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from types import FunctionType, ModuleType
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import BASE, Hardware
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe, Weather
from meshjoin.scenario.model import Fault, Scenario, Trace
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.verdict import Verdict, verify

HOUR_MS = 3_600_000
NODES = 12
QUERIES = 2
WARMUP_S = 300
FAULTS_PER_HOUR = 3
FLASH_BYTES = 4_096  # about an hour of readings: longer than any fault and the catching up after it
STORM_EVERY_MS, STORM_MS = 5 * HOUR_MS, 20 * 60_000
STORM_LEVELS = {"rain": 150, "soil": 985}  # of each table's first column, at the height of a storm
DEATH_SHARE = 0.3  # of the run has passed when the gauge dies
WEIGHINGS = 12


class Weighing(NamedTuple):
    """`node_ram_bytes` is the most that any node has charged to its pools at that moment. The other
    sizes are of Python's objects, so they would show state that escapes the pools."""

    hours: float
    node_ram_bytes: int
    node_objects_bytes: int
    base_objects_bytes: int
    open_windows: int


@dataclass(frozen=True)
class Soaked:
    verdict: Verdict
    weighings: tuple[Weighing, ...]
    faults: int


def soak(
    hours: float, folder: Path, seed: int = 1, on_weighing: Callable[[Weighing], None] | None = None
) -> Soaked:
    """Leaves `scenario/` and `run/` in `folder`."""
    scenario = soak_scenario(hours, folder / "scenario", seed)
    write_scenario(scenario)
    settings = scenario.deployment.settings
    simulation, weighings = Simulation(scenario, folder / "run", seed=seed), []
    for number in range(1, WEIGHINGS + 1):
        simulation.run_until(settings.duration_ms * number // WEIGHINGS)
        if not simulation.base:
            simulation.run_until(settings.finish_ms, or_when=lambda: bool(simulation.base))
        weighings.append(_weigh(simulation))
        if on_weighing:
            on_weighing(weighings[-1])
    simulation.run_until(settings.finish_ms)
    simulation.finish()
    return Soaked(verify(scenario, folder / "run"), tuple(weighings), len(scenario.faults))


def soak_scenario(hours: float, folder: Path, seed: int) -> Scenario:
    recipe = Recipe(
        name="soak",
        seed=seed,
        nodes=NODES,
        queries=QUERIES,
        warmup_s=WARMUP_S,
        duration_s=WARMUP_S + round(hours * 3600),
        must_last_season=False,  # it has far more faults than a season does
        weather=Weather.DRY,
        hardware=Hardware(flash_bytes=FLASH_BYTES),
        faults=round(FAULTS_PER_HOUR * hours),
    )
    scenario = build_scenario(recipe, folder)
    kinds = {station.node: station.kind for station in scenario.deployment.stations}
    gauge = max(node for node, kind in kinds.items() if kind == "rain")
    death = Fault(round(DEATH_SHARE * recipe.duration_s * 1000), None, "crash", (gauge,))
    return replace(
        scenario,
        faults=(death, *(fault for fault in scenario.faults if fault.end_ms is not None)),
        readings={node: _with_storms(trace, kinds[node]) for node, trace in scenario.readings.items()},
    )


def objects_bytes(root: object) -> int:
    """The size of everything that `root` keeps alive, apart from code."""
    seen, waiting, total_bytes = {id(root)}, [root], 0
    while waiting:
        thing = waiting.pop()
        total_bytes += sys.getsizeof(thing)
        for other in (thing.base,) if isinstance(thing, np.ndarray) else gc.get_referents(thing):
            if id(other) not in seen and not isinstance(other, type | ModuleType | FunctionType):
                seen.add(id(other))
                waiting.append(other)
    return total_bytes


def _with_storms(trace: Trace, table: str) -> Trace:
    """Each storm rises and falls, with the sensor's own noise on top."""
    phase = (trace.ts - WARMUP_S * 1000) % STORM_EVERY_MS / STORM_MS
    strength = np.minimum(1, 2 * np.sin(np.pi * phase)) * (phase < 1)
    values = trace.values.copy()
    values[:, 0] += np.rint(strength * (STORM_LEVELS[table] - np.median(values[:, 0]))).astype(np.int32)
    return Trace(trace.ts, values)


def _weigh(simulation: Simulation) -> Weighing:
    nodes = [program for node, program in simulation.nodes.items() if node != BASE]
    return Weighing(
        hours=round(simulation.now_ms / HOUR_MS, 1),
        node_ram_bytes=max(node.memory.used_bytes for node in nodes),
        node_objects_bytes=max(map(objects_bytes, nodes)),
        base_objects_bytes=objects_bytes(simulation.base),
        open_windows=simulation.base.windows.incomplete_windows,
    )
