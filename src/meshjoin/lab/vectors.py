"""Test vectors for a port of the node: every event that one node was given, and all that it did in answer.

A node does no I/O and reads no clock, so the same events give the same effects. See docs/memory.md.
"""

import json
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter

from meshjoin.deployment import Settings, Station
from meshjoin.emulator.board import MESHJOIN
from meshjoin.emulator.flash import Chip
from meshjoin.emulator.virtual import Simulation
from meshjoin.net.ports import NEVER, Flash
from meshjoin.node.program import Node
from meshjoin.scenario.model import Scenario
from meshjoin.wire.bulletin import Identity, authority_of
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Keyring, Vault
from meshjoin.wire.seal import WIRE_VERSION

Line = dict[str, Any]
EVENTS = "on_sample", "on_timer", "on_frame", "on_sent"
_SETTINGS = TypeAdapter(Settings)


class _Watched:
    """A `Flash` that notes what is written to it, and None for each sync."""

    def __init__(self, flash: Flash) -> None:
        self._flash, self.read = flash, flash.read
        self.writes: list[list[int | str] | None] = []

    def write(self, offset: int, data: bytes) -> None:
        self.writes.append([offset, data.hex()])
        self._flash.write(offset, data)

    def sync(self) -> None:
        self._flash.sync()
        self.writes.append(None)


class _Life:
    """A node, from one boot to the next loss of power. Its lines lack an event that the loss cuts short."""

    def __init__(
        self, lines: list[Line], station: Station, settings: Settings, ring: Keyring, chip: Chip, *start: int
    ) -> None:
        held = chip.read(0, settings.hardware.flash_bytes).rstrip(b"\0").hex(), chip.vault.cells.hex()
        self._lines, self._flash = lines, _Watched(chip)
        self._node = Node(station, settings, ring, self._flash, start[0], start[1])
        self._note("boot", [*start, *held], 0)

    def __getattr__(self, name: str) -> Any:
        own = getattr(self._node, name)

        def event(*arguments: Any) -> None:
            waiting = len(self._node.outbox)
            own(*arguments)
            self._note(name, [_plain(each) for each in arguments], waiting)

        return event if name in EVENTS else own

    def _note(self, event: str, arguments: list[Any], waiting: int) -> None:
        node, writes, self._flash.writes = self._node, self._flash.writes, []
        effects = {"frames": [_plain(frame) for frame in node.outbox[waiting:]], "flash": writes}
        wake_at_ms = None if node.wake_at_ms == NEVER else node.wake_at_ms
        self._lines.append({"event": event, "arguments": arguments, **effects, "wake_at_ms": wake_at_ms})


_recorded: dict[int, list[Line]] = {}  # by node, since the emulator finds its software by name


def boot(station: Station, settings: Settings, ring: Keyring, chip: Chip, now_ms: int, seed: int) -> object:
    if station.node in _recorded:
        return _Life(_recorded[station.node], station, settings, ring, chip, now_ms, seed)
    return Node(station, settings, ring, chip, now_ms, seed)


def record(scenario: Scenario, node: int, run: Path, seed: int, until_ms: int = NEVER) -> list[Line]:
    """Of a battery node, with true clocks."""
    scenario = scenario.with_drift(0)
    deployment, lines = scenario.deployment, _recorded.setdefault(node, [])
    try:
        simulation = Simulation(scenario, run, seed=seed, software=replace(MESHJOIN, node=f"{__name__}:boot"))
        simulation.run_until(min(until_ms, deployment.settings.finish_ms))
        simulation.finish()
    finally:
        del _recorded[node]
    heading = {
        "wire_version": WIRE_VERSION,
        "kind": deployment.stations[deployment.index_of[node]].kind,
        "keys": authority_of(simulation.master).identity(node).to_bytes().hex(),
        "settings": _SETTINGS.dump_python(deployment.settings, mode="json"),
    }
    return json.loads(json.dumps([heading, *lines]))


def replay(lines: Iterable[Line]) -> Iterator[Line]:
    """What this program does with those events, from nothing but the lines. It is a port's harness."""
    heading, *events = lines
    settings, identity = (
        _SETTINGS.validate_python(heading["settings"]),
        Identity.of_bytes(bytes.fromhex(heading["keys"])),
    )
    station, own = Station(identity.node, heading["kind"], 0, 0), list[Line]()
    yield heading
    for line in events:
        event, arguments = line["event"], line["arguments"]
        if event == "boot":
            chip, (now_ms, seed, flash, vault) = Chip.in_memory(settings.hardware.flash_bytes), arguments
            chip.write(0, bytes.fromhex(flash))
            chip.sync()
            chip.vault = Vault(bytes.fromhex(vault))
            life = _Life(own, station, settings, Keyring(identity, chip.vault), chip, now_ms, seed)
        elif event == "on_frame":
            now_ms, (src, dst, counter, payload, tag, *bits) = arguments
            life.on_frame(now_ms, Frame(src, dst, counter, bytes.fromhex(payload), bytes.fromhex(tag), *bits))
        else:
            getattr(life, event)(*(tuple(each) if isinstance(each, list) else each for each in arguments))
        yield own.pop()


def _plain(value: Any) -> Any:
    if isinstance(value, tuple):
        return [_plain(each) for each in value]
    return value.hex() if isinstance(value, bytes) else value
