"""A node's board: its flash chip, and the program that runs on it while there is power.

Both drivers run this class, one inside the simulation and one in each node's process. So it needs
nothing beyond the standard library and the node's own code.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pkgutil import resolve_name
from random import Random
from typing import NamedTuple, Protocol

from meshjoin.deployment import Settings, Station, Values
from meshjoin.emulator.crystal import Crystal
from meshjoin.emulator.flash import Chip, PowerCut
from meshjoin.emulator.ticking import Dated, Ticking
from meshjoin.net.ports import Program
from meshjoin.node.join import witness
from meshjoin.node.log import stamp_at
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
    archive: str = "meshjoin.base.results.published:Published"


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
    drift_ppm: float = 0
    """Within which its crystal's error is drawn. With none, it is told the time."""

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
        self._dated: list[Dated] = []

    def boot(self, now_ms: int) -> None:
        firmware, self.chip.now_ms = self._firmware, now_ms
        seed = firmware.seed_for(self._station.node, now_ms)
        make = resolve_name(firmware.software.node)
        if firmware.drift_ppm:
            crystal = Crystal(firmware.seed, self._station.node, firmware.drift_ppm)
            make = partial(Ticking, crystal=crystal, dated=self._dated, true_times=self.chip.true_times)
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
        saved_ms = self.saved_times()
        self._dated[:] = [each for each in self._dated if each[1] in saved_ms]
        return now_ms in saved_ms and not self._firmware.drift_ppm

    def take_dated(self) -> list[Dated]:
        """The saved readings that have got their stamps since the last call, where clocks drift."""
        dated = self._dated.copy()
        self._dated.clear()
        return dated

    def spoil_flash(self, fault: Fault) -> None:
        if fault.kind == "wipe":
            self.chip.wipe(fault.start_ms)
        else:
            self.chip.roll_back(fault.start_ms, fault.back_ms)

    def saved_times(self) -> list[int]:
        settings, read = self._firmware.settings, resolve_name(self._firmware.software.saved_times)
        return read(self.chip, settings.tables[self._station.kind], settings.hardware.flash_bytes)

    def audit(self, times_ms: list[int]) -> list[int | Dated]:
        """Those of these readings that are in the flash. Where clocks drift, each is the last that was
        written at its time, unless something later has taken its place."""
        if not self._firmware.drift_ppm:
            return [*sorted(set(times_ms).intersection(self.saved_times()))]
        settings, history = self._firmware.settings, self.chip.history()
        table, offsets = settings.tables[self._station.kind], dict(history)
        written_ms = {offset: at_ms for at_ms, offset in history}
        found = {
            ts: stamp_at(self.chip, table, settings.hardware.flash_bytes, offsets[ts])
            for ts in times_ms
            if ts in offsets and written_ms[offsets[ts]] == ts
        }
        return [(ts, *dating) for ts, dating in found.items() if dating]

    def usage(self) -> Usage:
        """Its peaks of RAM and flash, and its rejected frames, since the last boot."""
        return Usage(self.program.peak_ram_bytes, self.chip.peak_bytes, self.program.rejected_frames)


@contextmanager
def witnessed_by(found: list[tuple[int, ...]]) -> Iterator[None]:
    """The matches that are found meanwhile are added to the list."""
    token = witness.set(found.append)
    try:
        yield
    finally:
        witness.reset(token)
