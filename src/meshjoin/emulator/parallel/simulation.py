"""The first process of a run that is sliced. It starts the workers, and puts all that they do in order."""

import multiprocessing
import os
import pickle
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np
from scipy.spatial import KDTree

from meshjoin import compiled
from meshjoin.deployment import Deployment, Values
from meshjoin.emulator.board import MESHJOIN, Firmware, Software, Usage
from meshjoin.emulator.field import Makers
from meshjoin.emulator.mote import Device, Mote, Reading
from meshjoin.emulator.parallel import work
from meshjoin.emulator.parallel.agenda import SlicedAgenda
from meshjoin.emulator.parallel.medium import FarMote, FirstMedium
from meshjoin.emulator.run_folder import Summary
from meshjoin.emulator.sampled_medium import require_scheduled
from meshjoin.emulator.virtual import Simulation, rare_collections
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.scenario.topology import positions
from meshjoin.wire.frame import Frame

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


def shares_of(deployment: Deployment, workers: int) -> list[list[int]]:
    """Neighbours go together, as they share the work of reading a broadcast or a plan. A worker's districts
    lie apart, as a storm or a fault keeps one region busy."""
    places = positions(deployment.stations)
    gateways, nodes = places[deployment.gateways], places[deployment.on_battery]
    nearest = KDTree(gateways).query(nodes)[1]
    district = np.random.default_rng(0).permutation(len(gateways))[nearest]
    order = np.lexsort((np.arctan2(*(nodes - gateways[nearest]).T), district))
    ids = np.array(deployment.registry.nodes)[deployment.on_battery][order]
    return [share.tolist() for share in np.array_split(ids, workers) if len(share)]


class _Worker:
    def __init__(self) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._process = context.Process(
            target=work, args=(theirs, os.getpid(), compiled.is_in_use()), daemon=True
        )
        self._process.start()
        theirs.close()
        self.next_us = NEVER
        self.turns: list[int] = []  # that it has yet to be given
        self.usage: dict[int, Usage] = {}

    def send(self, message: object) -> None:
        with suppress(ConnectionError):  # its silence will tell
            self._pipe.send_bytes(pickle.dumps(message))

    def receive(self) -> Any:
        try:
            return self._pipe.recv()
        except (EOFError, ConnectionError):
            self._process.join()
        raise ChildProcessError(
            f"a process that ran some of the nodes ended with code {self._process.exitcode}"
        )

    def close(self, is_in_step: bool) -> None:
        try:
            if is_in_step:
                self.send(None)
                self.usage = self.receive()
        finally:
            self._process.kill()
            self._process.join()
            self._pipe.close()


class _FarDevice:
    def __init__(self, worker: _Worker, node: int) -> None:
        self._worker, self._node = worker, node

    def boot(self, now_ms: int) -> None:
        pass

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        raise AssertionError("its worker calls it")

    def sample(self, now_ms: int, values: Values | None) -> None:
        raise AssertionError("its worker has its sensor")

    def cut_power(self, while_writing: Reading | None) -> None:
        pass

    def spoil_flash(self, fault: Fault) -> None:
        pass

    def freeze(self, frozen: bool) -> None:
        pass

    def come_to_rest(self) -> bool:
        return True

    def usage(self) -> Usage:
        return self._worker.usage.get(self._node, Usage())


class SlicedSimulation(Simulation):
    """Its battery nodes cannot be looked into, nor its weather changed."""

    def __init__(
        self, scenario: Scenario, out: Path, strategy: str, seed: int, software: Software, workers: int
    ) -> None:
        self._shares = shares_of(scenario.deployment, workers)
        self._slice_us = 1000 * scenario.deployment.settings.radio.hop_latency_ms
        self._workers: list[_Worker] = []
        self._is_in_step = True
        super().__init__(scenario, out, strategy, seed, software, Makers(SlicedAgenda, FirstMedium, FarMote))

    def run_until(self, time_ms: int, or_when: Callable[[], object] | None = None) -> bool:
        assert or_when is None, "the workers cannot stop in the middle of a slice"
        self._collect_from_base()
        agenda, limit_us = self._medium.agenda, time_ms * 1000
        with rare_collections():
            self._run_slice(0)  # for what has been done since the last
            while (start_us := self._next_us()) <= limit_us:
                self._run_slice(min(start_us + self._slice_us, limit_us + 1))
        agenda.now_us = max(agenda.now_us, limit_us)
        return False

    def finish(self, **facts: object) -> Summary:
        while self._workers:
            self._workers.pop().close(self._is_in_step)
        return super().finish(**facts)

    @property
    def _medium(self) -> FirstMedium:
        assert isinstance(self.world.medium, FirstMedium)
        return self.world.medium

    def _node_devices(self, motes: list[Mote], firmware: Firmware) -> dict[int, Device]:
        world, devices = self.world, dict[int, Device]()
        self._workers = [_Worker() for _ in self._shares]
        for worker, nodes in zip(self._workers, self._shares, strict=True):
            sensors = {node: world.motes[node].sensor for node in nodes}
            links = {
                node: {to: pdr for to, pdr in radio.links.items() if to in sensors}
                for node, radio in world.medium.transceivers.items()
            }
            worker.send((replace(world.scenario.deployment, history={}), firmware, sensors, links))
            devices |= {node: _FarDevice(worker, node) for node in nodes}
        self._medium.own = world.motes.keys() - devices.keys()
        self._medium.pass_on = lambda: self._tell(self._workers, self._medium.agenda.end_us, is_last=False)
        return devices

    def _next_us(self) -> int:
        own_us = self.world.agenda.next_us
        return min([NEVER if own_us is None else own_us, *[worker.next_us for worker in self._workers]])

    def _tell(self, workers: list[_Worker], end_us: int, is_last: bool) -> None:
        for_all = pickle.dumps((end_us, self._medium.events, is_last))
        self._medium.events, self._is_in_step = [], False
        for worker in workers:
            worker.send((worker.turns, for_all))
            worker.turns = []

    def _run_slice(self, end_us: int) -> None:
        medium, folder = self._medium, self.world.folder
        medium.agenda.end_us = end_us
        medium.agenda.end_slice()
        is_for_all = bool(medium.events) or not self._is_in_step
        busy = [worker for worker in self._workers if is_for_all or worker.next_us < end_us]
        self._tell(busy, end_us, is_last=True)
        added: list[Any] = [*medium.agenda.waiting, *medium.handed]
        medium.agenda.waiting, medium.handed, all_saved, all_found = [], [], [], []
        for worker in busy:
            worker.next_us, stamps, handed, saved, found = worker.receive()
            added += [(stamp, worker) for stamp in stamps]
            added += handed
            all_saved += saved
            all_found += found
        self._is_in_step = True
        folder.saved.rows += sorted(all_saved)
        folder.found.unsaved += sorted(all_found)
        self._give_turns(sorted(added, key=itemgetter(0)))

    def _give_turns(self, added: list[Any]) -> None:
        """Each is a worker's action, one of this process, or a frame, and begins with its stamp."""
        medium = self._medium
        medium.agenda.gives_turns = True
        for each in added:
            if isinstance(worker := each[1], _Worker):
                worker.turns.append(medium.agenda.next_turn())
            elif callable(each[2]):
                medium.agenda.at(each[1], each[2], *each[3])
            else:
                _, node, fields, queued_us, was_on, resets, interruptions = each
                sender, frame = medium.transceivers[node], Frame(*fields)
                medium.book(sender, frame, queued_us, queued_us, was_on, resets, interruptions)
        medium.agenda.gives_turns = False
