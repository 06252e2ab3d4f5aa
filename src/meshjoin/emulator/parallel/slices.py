"""The first process of a field that is sliced. It starts the workers, and puts all that they do in order."""

import atexit
import multiprocessing
import os
import pickle
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np
from scipy.spatial import KDTree

from meshjoin import compiled
from meshjoin.deployment import Deployment, Values
from meshjoin.emulator.board import Firmware, Usage
from meshjoin.emulator.field import Field, Makers
from meshjoin.emulator.mote import Device, Reading
from meshjoin.emulator.parallel import work
from meshjoin.emulator.parallel.agenda import SlicedAgenda
from meshjoin.emulator.parallel.medium import FarMote, FirstMedium
from meshjoin.net.ports import NEVER
from meshjoin.scenario.model import Fault
from meshjoin.scenario.topology import coordinates
from meshjoin.wire.frame import Frame

SLICED_PARTS = Makers(SlicedAgenda, FirstMedium, FarMote)


def shares_of(deployment: Deployment, workers: int) -> list[list[int]]:
    """Neighbours go together, as they share the work of reading a broadcast or a plan. A worker's districts
    lie apart, as a storm or a fault keeps one region busy."""
    points = coordinates(deployment.stations)
    gateways, nodes = points[deployment.gateways], points[deployment.on_battery]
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
        atexit.register(self._process.kill)  # it ignores the SIGTERM after which `multiprocessing` would wait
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
                self.usage = self.receive()
        finally:
            atexit.unregister(self._process.kill)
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


class Slices:
    """Of a field that is made of SLICED_PARTS."""

    def __init__(self, field: Field, firmware: Firmware, workers: int, flash_folder: Path | None) -> None:
        """The nodes start from the flash files in that folder, and leave theirs there in the end."""
        assert isinstance(field.medium, FirstMedium)
        self._field, self._medium, deployment = field, field.medium, field.scenario.deployment
        self.slice_us = 1000 * deployment.settings.radio.hop_latency_ms
        self.waited_s = 0.0
        """For the workers, in all."""
        self.devices: dict[int, Device] = {}
        self._is_in_step = True
        shares = shares_of(deployment, workers)
        self._workers = [_Worker() for _ in shares]
        for worker, nodes in zip(self._workers, shares, strict=True):
            sensors = {node: field.motes[node].sensor for node in nodes}
            radios = field.medium.transceivers
            links = {
                node: {to: pdr for to, pdr in radio.links.items() if to in sensors}
                for node, radio in radios.items()
            }
            past = field.agenda.now_ms, {node: radios[node].spent_mj for node in nodes}, flash_folder
            worker.send((replace(deployment, history={}), firmware, sensors, links, *past))
            self.devices |= {node: _FarDevice(worker, node) for node in nodes}
        self._medium.own = field.motes.keys() - self.devices.keys()
        self._medium.pass_on = lambda: self._tell(self._workers, self._medium.agenda.end_us, is_last=False)
        self._medium.agenda.rest_at(field.agenda.now_us)

    def run_until(self, limit_us: int) -> None:
        agenda = self._medium.agenda
        if self._medium.events or self._medium.handed or agenda.waiting or not self._is_in_step:
            self._run_slice(0)  # for what has been done since the last
        while (start_us := self._next_us()) <= limit_us:
            self._run_slice(min(start_us + self.slice_us, limit_us + 1))
        agenda.rest_at(max(agenda.now_us, limit_us))

    def close(self) -> bool:
        """Ends the workers. Returns whether they had finished their slice, and so have handed in all."""
        with ExitStack() as ending:
            for worker in self._workers:
                ending.callback(worker.close, self._is_in_step)
                if self._is_in_step:
                    worker.send(None)
            self._workers = []
        return self._is_in_step

    def _next_us(self) -> int:
        own_us = self._field.agenda.next_us
        return min([NEVER if own_us is None else own_us, *[worker.next_us for worker in self._workers]])

    def _tell(self, workers: list[_Worker], end_us: int, is_last: bool) -> None:
        for_all = pickle.dumps((end_us, self._medium.events, is_last))
        self._medium.events, self._is_in_step = [], False
        for worker in workers:
            worker.send((worker.turns, for_all))
            worker.turns = []

    def _run_slice(self, end_us: int) -> None:
        medium = self._medium
        medium.agenda.end_us = end_us
        medium.agenda.end_slice()
        is_for_all = bool(medium.events) or not self._is_in_step
        busy = [worker for worker in self._workers if is_for_all or worker.next_us < end_us]
        self._tell(busy, end_us, is_last=True)
        added: list[Any] = [*medium.agenda.waiting, *medium.handed]
        medium.agenda.waiting, medium.handed, all_saved, all_found = [], [], [], []
        began_s = time.monotonic()
        for worker in busy:
            worker.next_us, stamps, handed, saved, found = worker.receive()
            added += [(stamp, worker) for stamp in stamps]
            added += handed
            all_saved += saved
            all_found += found
        self._is_in_step, self.waited_s = True, self.waited_s + time.monotonic() - began_s
        for node, *saving in sorted(all_saved):
            self._field.motes[node].note_saved(*saving)
        self._field.note_found(sorted(all_found))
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
