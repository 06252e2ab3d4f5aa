"""Carries out what an operator asks of the emulator, through `service.drills`. All values are plain."""

import json
import socket
from contextlib import suppress
from dataclasses import astuple
from pathlib import Path
from typing import Any

from meshjoin.deployment import BASE
from meshjoin.emulator.field import Field
from meshjoin.scenario.model import Fault
from meshjoin.service.drills import SOCKET_NAME, socket_in

# Real time for the service to tell its client of a fault, which may well kill the service.
FAULT_NOTICE_S = 0.2
CALLER_S = 0.5  # that the clock may wait for one who has connected


class Drills:
    """A request that makes no sense raises ValueError."""

    def __init__(self, world: Field, speed: float) -> None:
        self._world, self._agenda = world, world.agenda
        self._notice_ms = round(FAULT_NOTICE_S * speed * 1000)

    def inject(self, kind: str, nodes: list[int], duration_ms: int | None, back_ms: int) -> object:
        start_ms = self._in_a_moment_ms()
        end_ms = None if duration_ms is None else start_ms + duration_ms
        number = self._world.inject(Fault(start_ms, end_ms, kind, tuple(nodes), back_ms))
        if end_ms is None:
            self._world.until_healed.append(number)
        return start_ms, end_ms

    def heal(self) -> object:
        """With the same notice as a fault, so that none ends before it starts."""
        world = self._world
        numbers, world.until_healed = world.until_healed, []
        for number in numbers:
            world.end(number, self._in_a_moment_ms() - self._agenda.now_ms + 1)
        return len(numbers)

    def observe(self) -> object:
        world, now_ms = self._world, self._agenda.now_ms
        faults = (*world.scenario.faults, *world.outages)
        in_force = [
            astuple(f) for f in faults if f.start_ms <= now_ms and (f.end_ms is None or now_ms < f.end_ms)
        ]
        motes = (mote for mote in world.motes.values() if mote.node != BASE)
        return in_force, [(mote.node, mote.device.usage().peak_ram_bytes) for mote in motes]

    def _in_a_moment_ms(self) -> int:
        return self._agenda.now_ms + self._notice_ms

    def storm(self, x: float, y: float, radius_m: float, duration_ms: int, values: Any) -> object:
        values = {table: {int(at): value for at, value in each.items()} for table, each in values.items()}
        return self._world.storm(x, y, radius_m, self._agenda.now_ms + duration_ms, values)


class DrillSocket:
    """Where a deployment's base reaches them."""

    def __init__(self, folder: Path, drills: Drills) -> None:
        self._path, self._drills, self._socket = folder / SOCKET_NAME, drills, socket.socket(socket.AF_UNIX)
        self._path.unlink(missing_ok=True)
        with socket_in(folder) as address:
            self._socket.bind(address)
        self._path.chmod(0o600)
        self._socket.listen()
        self._socket.setblocking(False)

    def attend(self) -> None:
        with suppress(OSError), self._socket.accept()[0] as line, line.makefile() as request:
            line.settimeout(CALLER_S)
            try:
                what, *args = json.loads(request.readline())
                answer = [getattr(self._drills, what)(*args), None]
            except ValueError as error:
                answer = [None, str(error)]
            line.sendall(f"{json.dumps(answer)}\n".encode())

    def close(self) -> None:
        self._socket.close()
        self._path.unlink(missing_ok=True)
