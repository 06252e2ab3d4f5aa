"""What an operator may do to the emulated world, through the base's API and the gateway."""

from collections.abc import Collection
from dataclasses import astuple
from typing import Any

from meshjoin.deployment import BASE
from meshjoin.emulator.world import World
from meshjoin.scenario.model import Fault

# Real time for the service to tell its client of a fault, which may well kill the service.
FAULT_NOTICE_S = 0.2


class Drills:
    def __init__(self, world: World, speed: float, spared_kinds: Collection[str]) -> None:
        """Faults of the `spared_kinds` cannot strike the base."""
        self._world, self._agenda = world, world.agenda
        self._notice_ms, self._spared_kinds = round(FAULT_NOTICE_S * speed * 1000), spared_kinds

    def carry_out(self, what: str, *args: Any) -> tuple[object, str | None]:
        """The result, or else what is wrong with the request."""
        actions: dict[str, Any] = {
            "inject": self._inject,
            "heal": self._heal,
            "observe": self._observe,
            "storm": self._storm,
        }
        try:
            return actions[what](*args), None
        except ValueError as error:
            return None, str(error)

    def _inject(self, kind: str, nodes: list[int], duration_ms: int | None, back_ms: int) -> object:
        if BASE in nodes and kind in self._spared_kinds:
            raise ValueError(f"a {kind} cannot strike a base that the emulator has not started")
        start_ms = self._agenda.now_ms + self._notice_ms
        end_ms = None if duration_ms is None else start_ms + duration_ms
        number = self._world.inject(Fault(start_ms, end_ms, kind, tuple(nodes), back_ms))
        if end_ms is None:
            self._world.until_healed.append(number)
        return start_ms, end_ms

    def _heal(self) -> object:
        """With the same notice as a fault, so that none ends before it starts."""
        numbers, self._world.until_healed = self._world.until_healed, []
        for number in numbers:
            self._world.end(number, self._notice_ms + 1)
        return len(numbers)

    def _observe(self) -> object:
        world, now_ms = self._world, self._agenda.now_ms
        faults = (*world.scenario.faults, *world.outages)
        in_force = [
            astuple(f) for f in faults if f.start_ms <= now_ms and (f.end_ms is None or now_ms < f.end_ms)
        ]
        motes = (mote for mote in world.motes.values() if mote.node != BASE)
        return in_force, [(mote.node, mote.device.usage().peak_ram_bytes) for mote in motes]

    def _storm(self, x: float, y: float, radius_m: float, duration_ms: int, values: Any) -> object:
        by_table = {table: dict(columns) for table, columns in values.items()}
        return self._world.storm(x, y, radius_m, self._agenda.now_ms + duration_ms, by_table)
