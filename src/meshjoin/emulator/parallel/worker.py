"""A process that runs some of the battery nodes, a slice at a time."""

import pickle
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random
from typing import Any

from meshjoin.deployment import Deployment
from meshjoin.emulator.board import Firmware, Usage, witnessed_by
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.flash_files import load_flash, save_flash
from meshjoin.emulator.huge_pages import gather_heap
from meshjoin.emulator.links import Links
from meshjoin.emulator.mote import Mote, Saving
from meshjoin.emulator.parallel.agenda import SlicedAgenda, Stamp
from meshjoin.emulator.parallel.medium import HEARD, RADIATED, SENT, STARTED, STORMED, STRUCK, SlicedMedium
from meshjoin.emulator.sensor import Sensor
from meshjoin.emulator.virtual import GATHER_HEAP_EVERY_MS, new_chips, node_devices, rare_collections
from meshjoin.net.ports import NEVER
from meshjoin.wire.frame import Frame


class Worker:
    def __init__(
        self,
        deployment: Deployment,
        firmware: Firmware,
        sensors: dict[int, Sensor | None],
        links: Links,
        from_ms: int,
        spent_mj: dict[int, float],
        flash_folder: Path | None,
    ) -> None:
        """It has the nodes of `sensors`, and of the links those that lead to them. The rest is their past."""
        self._agenda = agenda = SlicedAgenda()
        self._medium = medium = SlicedMedium(deployment.settings.radio, links, agenda, Random(), [])
        medium.own = set(sensors)
        self._audible = {node for node, listeners in links.items() if listeners}
        self._saved: list[Saving] = []
        self.found: list[tuple[int, ...]] = []
        batteries, index_of = Batteries(deployment, medium.transceivers), deployment.index_of
        batteries.restore(spent_mj, batteries.meter)
        for sensor in sensors.values():
            if sensor and from_ms:
                sensor.skip_past(from_ms)
        self._flash_folder, self._flash_bytes = flash_folder, deployment.settings.hardware.flash_bytes
        self._chips = dict(zip(sensors, new_chips(firmware, len(sensors)), strict=True))
        if flash_folder:
            for node, chip in self._chips.items():
                load_flash(flash_folder, node, chip, self._flash_bytes)
        self._motes = {
            node: Mote(deployment.stations[index_of[node]], sensor, agenda, medium, batteries, self._saved)
            for node, sensor in sensors.items()
        }
        for mote in self._motes.values():
            mote.fit_clock(firmware, False)
        self._devices = node_devices(
            list(self._motes.values()), agenda, firmware, {}, list(self._chips.values())
        )
        self._gather_at_ms = 0

    def run(self, turns: list[int], end_us: int, events: list[tuple[Stamp, int, int, Any]]) -> None:
        """A part of a slice. The first brings the turns of what the last slice added."""
        agenda = self._agenda
        agenda.end_us = end_us
        if turns:
            agenda.take_turns(turns)
        for stamp, kind, node, detail in events:
            if node in self._motes or (kind <= HEARD and node in self._audible):
                agenda.run_before(stamp[0])
                agenda.now_us, agenda.cause = stamp[0][0], stamp
                self._undergo(stamp, kind, node, detail)

    def end_slice(self) -> bytes:
        """Returns when it next has anything to do, the stamps of what waits for a turn, the frames that were
        handed over, the readings that were saved, and the matches that were found."""
        agenda, medium = self._agenda, self._medium
        agenda.end_slice()
        if agenda.now_ms >= self._gather_at_ms:
            self._gather_at_ms = agenda.now_ms + GATHER_HEAP_EVERY_MS
            gather_heap()
        due_us = [NEVER if agenda.next_us is None else agenda.next_us, *[each[1] for each in agenda.waiting]]
        stamps = [each[0] for each in agenda.waiting]
        answer = pickle.dumps((min(due_us), stamps, medium.handed, self._saved, self.found))
        medium.handed, self._saved[:], self.found[:] = [], [], []
        return answer

    def close(self) -> dict[int, Usage]:
        """Saves its nodes' flash, if that has a folder. Returns their usage."""
        if self._flash_folder:
            for node, chip in self._chips.items():
                save_flash(self._flash_folder, node, chip, self._flash_bytes)
        return {node: device.usage() for node, device in self._devices.items()}

    def _undergo(self, stamp: Stamp, kind: int, node: int, detail: Any) -> None:
        if kind == RADIATED:
            self._medium.charge(node, detail[0], detail[1], detail[2])
        elif kind == HEARD:
            self._medium.tell_own(stamp, Frame(*detail[0]), detail[1])
        elif kind == SENT:
            self._motes[node].sent(detail[0], detail[1])
        elif kind == STARTED:
            self._motes[node].start(self._devices[node])
        elif kind == STRUCK:
            self._motes[node].strike(detail)
        elif kind == STORMED:
            self._motes[node].storm(detail[0], detail[1])
        else:
            self._motes[node].release(detail)


def serve(pipe: Connection) -> None:
    """Runs a worker's slices of time until it is sent None, to which the answer is its nodes' usage."""
    with suppress(EOFError, ConnectionError), rare_collections():
        worker = Worker(*pipe.recv())
        with witnessed_by(worker.found):
            while message := pipe.recv():
                end_us, events, is_last = pickle.loads(message[1])
                worker.run(message[0], end_us, events)
                if is_last:
                    pipe.send_bytes(worker.end_slice())
        pipe.send(worker.close())
