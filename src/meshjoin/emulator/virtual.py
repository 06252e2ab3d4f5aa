"""The driver for virtual time: every program in this process, answering each event at once.

Nothing here reads a clock or unseeded randomness, so the same scenario and seed give the same run,
down to the bytes on the air.
"""

import gc
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from hashlib import blake2s
from pathlib import Path
from pkgutil import resolve_name
from typing import Any

from meshjoin import disk
from meshjoin.deployment import BASE, Values
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.backhaul import Backhaul
from meshjoin.emulator.base_mote import BaseMote
from meshjoin.emulator.board import MESHJOIN, Board, Firmware, Software, Usage, witnessed_by
from meshjoin.emulator.field import PLAIN_PARTS, Makers
from meshjoin.emulator.flash import Chip
from meshjoin.emulator.huge_pages import gather_heap
from meshjoin.emulator.mote import Device, Mote, Reading
from meshjoin.emulator.run_folder import RunFolder, Summary
from meshjoin.emulator.world import World
from meshjoin.gateway.kept import Kept
from meshjoin.gateway.program import GatewayProgram
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Vault

PROGRESS_STEP_MS = 10_000
# Events make many short-lived tuples and no cycles. At Python's default of 700 allocations between
# collections, the collector keeps walking the whole mesh for nothing.
ALLOCATIONS_PER_COLLECTION = 200_000
LARGE_MESH_NODES, GATHER_HEAP_EVERY_MS = 300, 120_000


def simulate(
    scenario: Scenario,
    out: Path,
    strategy: str = "auto",
    seed: int = 1,
    progress: Callable[[int], None] | None = None,
    **facts: object,
) -> Summary:
    """Run a scenario to its end. `progress` is called now and then with the mesh time in ms.

    `facts` go into run.json."""
    return Simulation(scenario, out, strategy, seed).run_to_end(progress, **facts)


class Simulation:
    """A mesh that can be run a stretch at a time, looked into, and harmed."""

    def __init__(
        self,
        scenario: Scenario,
        out: Path,
        strategy: str = "auto",
        seed: int = 1,
        software: Software = MESHJOIN,
        makers: Makers = PLAIN_PARTS,
    ) -> None:
        deployment = scenario.deployment
        folder = RunFolder(out, deployment, software, strategy=str(strategy), seed=seed, speed=None)
        self.master = master = blake2s(f"key/{seed}".encode(), digest_size=16).digest()
        folder.keep_key(master)
        self.store_path = folder.store_path
        self._out, self._finish_ms = out, deployment.settings.finish_ms
        self.world = World(scenario, folder, seed, makers)
        self.nodes: dict[int, Any] = {}
        """The program of each node that has power, the base's included."""
        firmware = Firmware(
            software, deployment.settings, master, seed, scenario.longest_back_ms, scenario.air.drift_ppm
        )
        self.world.fit_clocks(firmware)
        self.key = firmware.factory_key
        self.world.medium.equip(self.key)

        def boot_base(now_ms: int) -> Any:
            make, base_seed = resolve_name(software.base), firmware.seed_for(BASE, now_ms)
            return make(deployment, master, self.store_path, strategy, now_ms, base_seed, durable=False)

        agenda, motes = self.world.agenda, self.world.motes
        nodes = deployment.registry.nodes_at(deployment.on_battery)
        devices = self._node_devices([motes[node] for node in nodes], firmware)
        wired = deployment.registry.nodes_at(deployment.gateways[1:])
        wires = {node: Backhaul(agenda, motes[node], motes[BASE], self.nodes) for node in wired}

        def device_for(mote: Mote) -> Device:
            if mote.node == BASE:
                return _VirtualBase(mote, agenda, self.nodes, boot_base, wires)
            if mote.node in wires:
                return _VirtualGateway(mote, agenda, self.nodes, firmware, wires[mote.node])
            return devices[mote.node]

        self.world.start(device_for)
        if len(nodes) >= LARGE_MESH_NODES:
            self._gather_heap()

    @property
    def now_ms(self) -> int:
        return self.world.agenda.now_ms

    @property
    def base(self) -> Any:
        """The base's program, or None while it is crashed. What it is told here takes effect at once."""
        return self.nodes.get(BASE)

    def run_until(self, time_ms: int, or_when: Callable[[], object] | None = None) -> bool:
        """Run up to `time_ms`. Stop early, and return True, right after an event makes `or_when` hold."""
        self._collect_from_base()
        agenda, limit_us = self.world.agenda, time_ms * 1000
        with rare_collections(), witnessed_by(self.world.folder.found.unsaved):
            while agenda.step(limit_us):
                if or_when and or_when():
                    return True
        return False

    def run_to_end(self, progress: Callable[[int], None] | None = None, **facts: object) -> Summary:
        try:
            with rare_collections():  # between the stretches too, or each would end with a collection
                while self.now_ms < self._finish_ms:
                    disk.require_room(self._out)  # or the base would publish late, and no run be repeatable
                    self.run_until(min(self.now_ms + PROGRESS_STEP_MS, self._finish_ms))
                    if progress:
                        progress(self.now_ms)
        finally:
            summary = self.finish(**facts)
        return summary

    def inject(self, fault: Fault) -> None:
        self.world.inject(fault)

    def inject_frame(self, node: int, frame: Frame) -> None:
        """Have `node` hear a frame from an attacker: it takes no air, and is not logged."""
        self.world.motes[node].hear(frame)

    def eavesdrop(self, on_frame: Callable[[Frame], None] | None) -> None:
        """Be shown every frame that is sent from now on, as an attacker would record it."""
        self.world.medium.eavesdropper = on_frame

    def finish(self, **facts: object) -> Summary:
        """Stop where the run now stands, and write its folder."""
        if self.base:
            self.world.motes[BASE].device.cut_power(None)
        with closing(self.world.folder.lock):
            return self.world.finish(**facts)

    def _node_devices(self, motes: list[Mote], firmware: Firmware) -> dict[int, Device]:
        return node_devices(motes, self.world.agenda, firmware, self.nodes, new_chips(firmware, len(motes)))

    def _gather_heap(self) -> None:
        gather_heap()
        self.world.agenda.at(1000 * (self.now_ms + GATHER_HEAP_EVERY_MS), self._gather_heap)

    def _collect_from_base(self) -> None:
        device = self.world.motes[BASE].device
        assert isinstance(device, _VirtualBase)
        if self.base:
            device.collect()


def new_chips(firmware: Firmware, count: int) -> list[Chip]:
    """All at once, since each chip that lay between two parts of the heap would keep them on small pages."""
    return [Chip.in_memory(firmware.settings.hardware.flash_bytes, firmware.history_ms) for _ in range(count)]


def node_devices(
    motes: list[Mote], agenda: Agenda, firmware: Firmware, programs: dict[int, Any], chips: list[Chip]
) -> dict[int, Device]:
    return {
        mote.node: _VirtualNode(mote, agenda, programs, Board(mote.station, firmware, chip))
        for mote, chip in zip(motes, chips, strict=True)
    }


@contextmanager
def rare_collections() -> Iterator[None]:
    thresholds = gc.get_threshold()
    gc.set_threshold(ALLOCATIONS_PER_COLLECTION)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


class _VirtualDevice:
    _program: Any

    def __init__(self, mote: Mote, agenda: Agenda, programs: dict[int, Any]) -> None:
        self._mote, self._agenda, self._programs = mote, agenda, programs
        self._past_lives = Usage()

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        getattr(self._program, method)(now_ms, *args)
        self.collect()

    def collect(self) -> None:
        program = self._program
        outbox: list[Frame] = program.outbox
        self._mote.take_effects(self._agenda.now_us, outbox, program.wake_at_ms)
        outbox.clear()

    def freeze(self, frozen: bool) -> None:
        """A program that is not called is frozen already."""

    def come_to_rest(self) -> bool:
        return True

    def usage(self) -> Usage:
        alive = self._mote.node in self._programs
        return self._past_lives.followed_by(self._usage_since_boot()) if alive else self._past_lives

    def _usage_since_boot(self) -> Usage:
        return Usage(rejected_frames=self._program.rejected_frames)

    def _begin_life(self, program: Any) -> None:
        self._program = self._programs[self._mote.node] = program
        self.collect()

    def _end_life(self) -> None:
        self._past_lives = self.usage()
        del self._programs[self._mote.node]


class _VirtualNode(_VirtualDevice):
    def __init__(self, mote: Mote, agenda: Agenda, programs: dict[int, Any], board: Board) -> None:
        super().__init__(mote, agenda, programs)
        self._chip, self._board = board.chip, board

    def boot(self, now_ms: int) -> None:
        self._board.boot(now_ms)
        self._begin_life(self._board.program)

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        self._chip.now_ms = now_ms
        getattr(self._program, method)(now_ms, *args)
        if self._mote.clock:
            self._note_dated()
        self.collect()

    def sample(self, now_ms: int, values: Values | None) -> None:
        if self._board.sample(now_ms, values):
            self._mote.note_saved(now_ms)
        self._note_dated()
        self.collect()

    def cut_power(self, while_writing: Reading | None) -> None:
        if while_writing and self._board.sample_as_power_fails(*while_writing):
            self._mote.note_saved(while_writing[0])
        self._note_dated()
        self._chip.cut_power()
        self._end_life()

    def spoil_flash(self, fault: Fault) -> None:
        self._board.spoil_flash(fault)

    def _usage_since_boot(self) -> Usage:
        return self._board.usage()

    def _note_dated(self) -> None:
        for dated in self._board.take_dated():
            self._mote.note_saved(*dated)


class _VirtualGateway(_VirtualDevice):
    def __init__(
        self, mote: Mote, agenda: Agenda, programs: dict[int, Any], firmware: Firmware, wire: Backhaul
    ) -> None:
        super().__init__(mote, agenda, programs)
        self._firmware, self._wire, self._vault = firmware, wire, Vault()
        self._kept: list[tuple[int, Kept]] = []  # all that it has written to its flash, and when

    def boot(self, now_ms: int) -> None:
        firmware, node = self._firmware, self._mote.node
        seed, kept = firmware.seed_for(node, now_ms), self._kept_at(now_ms)
        ring = firmware.keyring_for(node, self._vault)
        self._begin_life(GatewayProgram(firmware.settings, ring, now_ms, seed, kept, self._keep, node))

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        with witnessed_by([]):  # it is no battery node
            super().call(method, now_ms, *args)

    def collect(self) -> None:
        self._wire.to_base(self._program.take_messages(self._agenda.now_ms))
        super().collect()

    def cut_power(self, while_writing: Reading | None) -> None:
        self._end_life()

    def sample(self, now_ms: int, values: Values | None) -> None:
        raise AssertionError("a gateway has no sensor")

    def spoil_flash(self, fault: Fault) -> None:
        self._keep(Kept() if fault.kind == "wipe" else self._kept_at(fault.start_ms - fault.back_ms))

    def _keep(self, kept: Kept) -> None:
        self._kept.append((self._agenda.now_ms, kept))

    def _kept_at(self, time_ms: int) -> Kept:
        return next((kept for at_ms, kept in reversed(self._kept) if at_ms <= time_ms), Kept())


class _VirtualBase(_VirtualDevice):
    def __init__(
        self,
        mote: Mote,
        agenda: Agenda,
        programs: dict[int, Any],
        make: Callable[[int], Any],
        wires: dict[int, Backhaul],
    ) -> None:
        super().__init__(mote, agenda, programs)
        assert isinstance(mote, BaseMote)
        self._make, self._losses, self._wires = make, mote.losses, wires

    def collect(self) -> None:
        super().collect()
        for node, wire in self._wires.items():
            wire.to_gateway(self._program.remotes[node].take_messages(self._agenda.now_ms))

    def boot(self, now_ms: int) -> None:
        self._begin_life(self._make(now_ms))

    def call(self, method: str, now_ms: int, *args: Any) -> None:
        with witnessed_by([]):  # the base is no battery node
            super().call(method, now_ms, *args)
        if method == "on_timer" and self._program.is_stuck:
            self._losses.note_unwritable(now_ms)

    def cut_power(self, while_writing: Reading | None) -> None:
        self._end_life()
        self._program.close()

    def sample(self, now_ms: int, values: Values | None) -> None:
        raise AssertionError("the base has no sensor")

    def spoil_flash(self, fault: Fault) -> None:
        raise AssertionError("the base has no flash")
