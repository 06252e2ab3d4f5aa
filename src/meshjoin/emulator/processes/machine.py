"""What becomes of a machine's nodes when the whole machine is in trouble.

A machine that stops answering pauses its nodes, all in one outage. Why it stopped is learnt only
later, and the outage is then renamed: to a crash if the processes are gone, and to a wipe if the
disk is too. That rewrites no history. Paused nodes sample, hear and send nothing, so up to that
moment the mesh could not have told the three apart.
"""

import logging
from collections.abc import Sequence

from meshjoin.emulator.field import Field
from meshjoin.emulator.processes.host import Health, Trouble
from meshjoin.emulator.processes.remote import RemoteDevice
from meshjoin.scenario.model import Fault

log = logging.getLogger(__name__)

_WORSENS_TO = {Trouble.LOST: "crash", Trouble.EMPTY_DISK: "wipe"}
_MEANING = {
    Trouble.SILENT: "does not answer: its {} nodes are paused",
    Trouble.LOST: "has lost its processes: its {} nodes have crashed",
    Trouble.EMPTY_DISK: "lacks the logs of its {} nodes: they will boot with empty flash",
    None: "is running its {} nodes again",
}


class Machine:
    def __init__(self, world: Field, devices: Sequence[RemoteDevice]) -> None:
        self._world, self._devices = world, devices
        self._outage: int | None = None
        self._wiped = False

    def heed(self, health: Health) -> None:
        world, trouble = self._world, health.trouble
        meaning = _MEANING[trouble].format(len(self._devices))
        log.warning("At %.0f s, machine %s %s.", world.agenda.now_ms / 1000, health.machine, meaning)
        for device in self._devices:
            if trouble is Trouble.LOST:
                device.kill()
            else:
                device.excuse(trouble is not None)
        if trouble is None:
            self._recover()
            return
        if self._outage is None:
            nodes = tuple(device.node for device in self._devices)
            self._outage = world.inject(Fault(world.agenda.now_ms, None, "pause", nodes))
        if trouble in _WORSENS_TO and not self._wiped:
            world.worsen(self._outage, _WORSENS_TO[trouble])
            self._wiped = trouble is Trouble.EMPTY_DISK

    def _recover(self) -> None:
        if self._outage is not None:
            self._world.end(self._outage)
        self._outage, self._wiped = None, False
