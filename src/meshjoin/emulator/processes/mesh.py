"""A field in real time: a process for each battery node, and its gateways in the medium's own process.

`run` and `emulate` are both this. One adds a base and the means to resume, and the other dials a base.
"""

import secrets
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Generic, TypeVar

from meshjoin import disk
from meshjoin.emulator.board import Firmware, Usage
from meshjoin.emulator.field import Field
from meshjoin.emulator.flash import VAULT_SUFFIX, FileVault
from meshjoin.emulator.flash_files import require_saved
from meshjoin.emulator.gateways.device import GatewayDevice
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.processes.context import Context
from meshjoin.emulator.processes.datagrams import Address
from meshjoin.emulator.processes.exchanges import Exchanges
from meshjoin.emulator.processes.host import (
    Died,
    Health,
    Host,
    Machines,
    Notice,
    Saved,
    Share,
    Spoilt,
    Weight,
)
from meshjoin.emulator.processes.machine import Machine
from meshjoin.emulator.processes.remote import RemoteDevice
from meshjoin.emulator.processes.run_log import Past
from meshjoin.emulator.processes.switchboard import Switchboard
from meshjoin.emulator.run_folder import NODES_NAME

WATCH_HOSTS_EVERY_S = 0.02
SHORTEST_SLEEP_S = 0.001  # events that fall due within it are sent together
LAST_ANSWERS_S = 3.0  # how long a run that is told to stop still waits for its processes
PATIENCE_S = 20  # the real silence after which a node's process counts as paused
NODES_PER_EXCHANGE = 2_000

F = TypeVar("F", bound=Field)


class EmulatedMesh(Generic[F]):
    def __init__(
        self, world: F, machines: Machines, patience_s: float, past: Past, waits: bool = True
    ) -> None:
        self.world, self._past = world, past
        self._machines, self._patience_s = machines, patience_s
        self._switchboard = self._new_switchboard(machines.medium_address, waits)
        self._context = Context(world, self._switchboard, self._wait_until)
        self._hosts: dict[Host, Machine] = {}
        self._devices: dict[int, RemoteDevice] = {}
        self._gateways: dict[int, GatewayDevice] = {}
        self._watch_at_s, self._memory_bytes = 0.0, 0
        self._give_up_at_s: float | None = None

    @property
    def failures(self) -> int:
        """How often a program has raised an exception."""
        return self._past.failures + sum(device.failures for device in self._devices.values())

    def stop(self) -> None:
        """End the run early and in good order. Safe to call from a signal handler or another thread."""
        self._give_up_at_s = self._give_up_at_s or time.monotonic() + LAST_ANSWERS_S

    def _new_switchboard(self, address: Address, waits: bool) -> Switchboard:
        secret, count = secrets.token_bytes(32), 0 if waits else len(self.world.motes) // NODES_PER_EXCHANGE
        return Exchanges(address, secret, count) if count else Switchboard(address, secret, waits)

    def _start_nodes(self, folder: Path, firmware: Firmware, tokens: Mapping[int, str] = {}) -> None:
        deployment, motes = self.world.scenario.deployment, self.world.motes
        (node_folder := folder / NODES_NAME).mkdir(exist_ok=True)
        require_saved(node_folder)
        disk.sync(folder)
        for stale in node_folder.glob("*.pid"):
            stale.unlink()
        self.world.medium.equip(firmware.factory_key)
        for node in deployment.registry.nodes_at(deployment.gateways):
            vault = FileVault(node_folder / f"{node}{VAULT_SUFFIX}")
            self._gateways[node] = GatewayDevice(
                motes[node], self.world, firmware, vault, tokens.get(node, "")
            )
        self.world.fit_clocks(firmware)
        self._start_battery_nodes(node_folder, firmware)

    def _start_battery_nodes(self, folder: Path, firmware: Firmware) -> None:
        motes = self.world.motes
        nodes = [node for node in motes if node not in self._gateways]
        for rendezvous, some in self._switchboard.divide(nodes).items():
            self._share = share = Share(
                {node: motes[node].station for node in some}, firmware, folder, rendezvous
            )
            for host in self._machines.start(share, self._patience_s):
                devices = [RemoteDevice(motes[n], host, self._context, self._patience_s) for n in host.nodes]
                self._adopt(host, devices)

    def _device_of(self, mote: Mote) -> Device:
        return self._gateways.get(mote.node) or self._devices[mote.node]

    def _audit(self, node: int, times_ms: list[int]) -> None:
        """Finds out which of these readings reached its flash, and notes them as saved."""
        self._devices[node].audit(times_ms)

    def _adopt(self, host: Host, devices: Sequence[RemoteDevice]) -> None:
        self._hosts[host] = Machine(self.world, devices)
        for device in devices:
            self._devices[device.node] = device
            device.past_lives = self._past.usage.get(device.node, Usage())

    def _attend(self, timeout_s: float) -> float:
        """Returns how long it waited."""
        waited_s = self._switchboard.listen(timeout_s)
        if (now_s := time.monotonic()) >= self._watch_at_s:
            self._watch_at_s = now_s + WATCH_HOSTS_EVERY_S
            for host, machine in self._hosts.items():
                self._heed(machine, host.notices())
        return waited_s

    def _heed(self, machine: Machine, notices: Iterable[Notice]) -> None:
        for notice in notices:
            match notice:
                case Died():
                    self._devices[notice.node].died(notice)
                case Saved(node, times):
                    for each in times:
                        self.world.motes[node].note_saved(*(each if isinstance(each, tuple) else (each,)))
                case Spoilt():
                    self.world.spoilt_flashes.append(notice[:])
                case Health():
                    machine.heed(notice)
                case Weight(memory_bytes):
                    self._memory_bytes += memory_bytes

    def _wait_until(self, done: Callable[[], bool]) -> None:
        while not done() and (self._give_up_at_s is None or time.monotonic() < self._give_up_at_s):
            self._attend(WATCH_HOSTS_EVERY_S)

    def _all_settled(self) -> bool:
        return all(device.settled for device in self._devices.values())

    def _shut_down(self, hosts: Sequence[Host]) -> None:
        for node in (node for host in hosts for node in host.nodes):
            self._devices[node].kill()
        for host in hosts:
            self._heed(self._hosts.pop(host), host.close())
        for host, machine in self._hosts.items():  # one that stays has been weighed too
            self._heed(machine, host.notices())
