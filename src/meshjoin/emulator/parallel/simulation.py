"""A simulation that is sliced."""

import os
from collections.abc import Callable
from pathlib import Path

from meshjoin.deployment import Deployment
from meshjoin.emulator.board import MESHJOIN, Firmware, Software
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.parallel.slices import SLICED_PARTS, Slices
from meshjoin.emulator.run_folder import Summary
from meshjoin.emulator.sampled_medium import require_scheduled
from meshjoin.emulator.virtual import Simulation, rare_collections
from meshjoin.scenario.model import Scenario

LEAST_NODES = 2_000  # with fewer, a slice has too little work to pay for its messages
NODES_PER_WORKER = 800


def usual_workers(deployment: Deployment) -> int:
    """0 if one process is quicker."""
    nodes = len(deployment.on_battery)
    workers = min(nodes // NODES_PER_WORKER, len(os.sched_getaffinity(0)))
    return workers if nodes >= LEAST_NODES and workers > 1 and not deployment.settings.radio.is_sampled else 0


def new_simulation(
    scenario: Scenario,
    out: Path,
    strategy: str,
    seed: int,
    workers: int | None,
    software: Software = MESHJOIN,
) -> Simulation:
    """With no hop latency there are no slices, and so no workers."""
    workers = usual_workers(scenario.deployment) if workers is None else workers
    if workers and scenario.deployment.settings.radio.hop_latency_ms:
        require_scheduled(scenario)
        return SlicedSimulation(scenario, out, strategy, seed, software, workers)
    return Simulation(scenario, out, strategy, seed, software)


class SlicedSimulation(Simulation):
    """Its battery nodes cannot be looked into, nor its weather changed."""

    def __init__(
        self, scenario: Scenario, out: Path, strategy: str, seed: int, software: Software, workers: int
    ) -> None:
        self._workers = workers
        super().__init__(scenario, out, strategy, seed, software, SLICED_PARTS)

    def run_until(self, time_ms: int, or_when: Callable[[], object] | None = None) -> bool:
        assert or_when is None, "the workers cannot stop in the middle of a slice"
        self._collect_from_base()
        with rare_collections():
            self._slices.run_until(time_ms * 1000)
        return False

    def finish(self, **facts: object) -> Summary:
        self._slices.close()
        return super().finish(**facts)

    def _node_devices(self, motes: list[Mote], firmware: Firmware) -> dict[int, Device]:
        self._slices = Slices(self.world, firmware, self._workers, None)
        return self._slices.devices
