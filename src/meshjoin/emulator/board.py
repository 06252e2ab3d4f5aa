"""A node's board: its flash chip, and the program that runs on it while there is power.

Both drivers run this class, one inside the simulation and one in each node's process. So it needs
nothing beyond the standard library and the node's own code.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pkgutil import resolve_name
from random import Random
from typing import NamedTuple, Protocol

from meshjoin.deployment import Settings, Station, Values
from meshjoin.emulator.flash import Chip, PowerCut
from meshjoin.net.ports import Program
from meshjoin.node.join import witness
from meshjoin.scenario.model import Fault
from meshjoin.wire.bulletin import authority_of
from meshjoin.wire.keyring import Keyring, Vault


class NodeProgram(Program, Protocol):
    @property
    def peak_ram_bytes(self) -> int: ...

    @property
    def rejected_frames(self) -> int: ...

    def on_sample(self, now_ms: int, values: Values | None) -> None: ...


@dataclass(frozen=True)
class Software:
    """What runs in the mesh, by import path, so that each process loads only its own part."""

    node: str = "meshjoin.node.program:Node"
    saved_times: str = "meshjoin.node.log:saved_times"
    base: str = "meshjoin.base.with_radio:BaseWithRadio"
    """In virtual time. In real time the next two take its place, with a wire between them."""
    served: str = "meshjoin.base.program:Base"
    gateway: str = "meshjoin.gateway.program:GatewayProgram"
    archive: str = "meshjoin.base.results.archive:Archive"


MESHJOIN = Software()


@dataclass(frozen=True)
class Firmware:
    """What every node of one run is given in the factory."""

    software: Software
    settings: Settings
    key: bytes
    """The master key. A program is given only its own keys."""
    seed: int
    history_ms: int
    """How far back its flash can be rolled. No program is told."""

    @property
    def factory_key(self) -> bytes:
        return authority_of(self.key).factory_key

    def keyring_for(self, node: int, vault: Vault) -> Keyring:
        return Keyring(authority_of(self.key).identity(node), vault)

    def seed_for(self, node: int, now_ms: int) -> int:
        return Random(f"{self.seed}/{node}/{now_ms}").getrandbits(63)


class Usage(NamedTuple):
    peak_ram_bytes: int = 0
    peak_flash_bytes: int = 0
    rejected_frames: int = 0

    def followed_by(self, later: "Usage") -> "Usage":
        """The usage of two lives of one node, taken together."""
        return Usage(
            max(self.peak_ram_bytes, later.peak_ram_bytes),
            max(self.peak_flash_bytes, later.peak_flash_bytes),
            self.rejected_frames + later.rejected_frames,
        )


class Board:
    program: NodeProgram

    def __init__(self, station: Station, firmware: Firmware, chip: Chip) -> None:
        self.chip = chip
        self._station = station
        self._firmware = firmware

    def boot(self, now_ms: int) -> None:
        firmware, self.chip.now_ms = self._firmware, now_ms
        seed = firmware.seed_for(self._station.node, now_ms)
        make = resolve_name(firmware.software.node)
        ring = firmware.keyring_for(self._station.node, self.chip.vault)
        self.program = make(self._station, firmware.settings, ring, self.chip, now_ms, seed)
        self.chip.drop_cache()

    def sample(self, now_ms: int, values: Values | None) -> bool:
        """Tick the sampling timer. True if that saved a reading."""
        chip = self.chip
        chip.now_ms, syncs = now_ms, chip.syncs
        self.program.on_sample(now_ms, values)
        return values is not None and chip.syncs > syncs

    def sample_as_power_fails(self, now_ms: int, values: Values) -> bool:
        """Tear the write of this reading. True if it is intact all the same."""
        self.chip.fail_during_next_sync(Random(self._firmware.seed_for(self._station.node, now_ms)))
        with suppress(PowerCut):
            self.sample(now_ms, values)
        self.chip.cut_power()
        return now_ms in self.saved_times()

    def spoil_flash(self, fault: Fault) -> None:
        if fault.kind == "wipe":
            self.chip.wipe(fault.start_ms)
        else:
            self.chip.roll_back(fault.start_ms, fault.back_ms)

    def saved_times(self) -> list[int]:
        settings, read = self._firmware.settings, resolve_name(self._firmware.software.saved_times)
        return read(self.chip, settings.tables[self._station.kind], settings.hardware.flash_bytes)

    def usage(self) -> Usage:
        """Since the last boot."""
        return Usage(self.program.peak_ram_bytes, self.chip.peak_bytes, self.program.rejected_frames)


@contextmanager
def witnessed_by(found: list[tuple[int, ...]]) -> Iterator[None]:
    """The matches that are found meanwhile are added to the list."""
    token = witness.set(found.append)
    try:
        yield
    finally:
        witness.reset(token)
