"""Runs a scenario's nodes in a few worker processes, behind gateways that dial a deployment's base.

There is one medium, as in a sliced simulation, so the radio means just what it does there. Its clock follows
the wall clock a slice at a time, and waits for no base. See journal/decisions/pooled-emulator.md.
"""

import time
from collections.abc import Sequence
from pathlib import Path

from meshjoin.emulator.board import Board, Firmware
from meshjoin.emulator.drills import DrillSocket
from meshjoin.emulator.flash_files import load_flash, mark_in_memory, mark_saved
from meshjoin.emulator.gateways.driver import LONGEST_SLEEP_S, Emulation
from meshjoin.emulator.gateways.lag import LAG_NAME, Lag
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.parallel.slices import SLICED_PARTS, Slices
from meshjoin.emulator.processes.datagrams import Address
from meshjoin.emulator.processes.host import Host
from meshjoin.emulator.processes.pace import Pace
from meshjoin.emulator.processes.switchboard import Switchboard
from meshjoin.emulator.virtual import new_chips, rare_collections
from meshjoin.gateway.sessions import Open
from meshjoin.scenario.model import Scenario, ScenarioError
from meshjoin.service.folder import Folder


class PooledEmulation(Emulation):
    makers = SLICED_PARTS

    def __init__(
        self,
        workers: int,
        scenario: Scenario,
        deployed: Folder,
        out: Path,
        wire: Open,
        speed: float,
        *standbys: Open,
    ) -> None:
        if not scenario.deployment.settings.radio.hop_latency_ms:
            raise ScenarioError.at(scenario.folder, None, "--workers needs a radio with some hop latency")
        self._workers = workers
        self._slices: Slices | None = None
        super().__init__(scenario, deployed, out, wire, speed, *standbys)

    def _new_switchboard(self, address: Address, waits: bool) -> Switchboard:
        """No node has a line to it, so it needs no exchanges."""
        return super()._new_switchboard(address, waits=True)

    def _start_battery_nodes(self, folder: Path, firmware: Firmware) -> None:
        mark_in_memory(folder)
        self._node_folder, self._firmware = folder, firmware
        self._slices = Slices(self.field, firmware, self._workers, folder)

    def _device_of(self, mote: Mote) -> Device:
        assert self._slices
        return self._slices.devices.get(mote.node) or super()._device_of(mote)

    def _audit(self, node: int, times_ms: list[int]) -> None:
        """Notes which of these readings are in the node's flash. Only a node that had a process, and so has a
        history on disk, can have saved one unseen."""
        if (self._node_folder / f"{node}.undo").exists() and not self._firmware.drift_ppm:
            [chip], mote = new_chips(self._firmware, 1), self.field.motes[node]
            load_flash(self._node_folder, node, chip, self.field.settings.hardware.flash_bytes)
            for ts in sorted(
                set(times_ms).intersection(Board(mote.station, self._firmware, chip).saved_times())
            ):
                mote.note_saved(ts)

    def _keep_pace(self, drills: DrillSocket) -> None:
        slices, agenda, finish_us = self._slices, self.field.agenda, self.field.settings.finish_ms * 1000
        assert slices
        pace, lag, idle_s = Pace(self._speed, agenda.now_ms), Lag(self._out / LAG_NAME), 0.0
        with rare_collections():
            while agenda.now_us < finish_us and self._give_up_at_s is None:
                drills.attend()
                for gateway in self._gateways.values():
                    if not gateway.inbox.empty():
                        gateway.attend()
                due_us = self._wall.now_ms() * 1000 if self._wall else pace.due_us
                until_us = min(agenda.now_us + slices.slice_us - 1, finish_us, self._base_horizon_us())
                if self._wall:
                    lag.note(agenda.now_ms, max(due_us - until_us, 0) // 1000, slices.waited_s, idle_s)
                    self.most_behind_ms = lag.most_ms
                if agenda.now_us < until_us <= due_us:
                    slices.run_until(until_us)
                else:
                    began_s = time.monotonic()
                    time.sleep(LONGEST_SLEEP_S / max(self._speed, 1))
                    idle_s += time.monotonic() - began_s
                pace.charge("idle", 0, agenda.now_ms)

    def _shut_down(self, hosts: Sequence[Host]) -> None:
        if self._slices and self._slices.close():
            mark_saved(self._node_folder)
