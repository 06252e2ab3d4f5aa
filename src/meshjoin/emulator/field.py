"""A scenario in motion: the medium, the motes, the weather, and the faults on their schedule.

A fault that is not in the scenario (one injected live, an empty battery, a process killed from outside) is
an *outage*. What node 0 is, and where the records go, is left to a subclass.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from dataclasses import replace
from pathlib import Path
from random import Random
from typing import NamedTuple

from meshjoin.deployment import BASE, Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.board import Firmware
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.medium import LoggedFrame, Medium
from meshjoin.emulator.mote import Device, Mote, Saving
from meshjoin.emulator.sampled_medium import medium_for
from meshjoin.emulator.sensor import Sensor
from meshjoin.gateway.kept import Kept
from meshjoin.scenario.model import FAULT_KINDS, Fault, Scenario

BATTERY_CHECK_MS = 1_000  # a node can outlive its battery by this: less than a fault's edges may be out
TIDY_UP_MS = 60_000


class Storm(NamedTuple):
    from_ms: int
    x: float
    y: float
    radius_m: float
    until_ms: int
    values: Mapping[str, Mapping[int, int]]


class Makers(NamedTuple):
    """The classes of a field's parts."""

    agenda: type[Agenda] = Agenda
    medium: type[Medium] = Medium
    battery_mote: type[Mote] = Mote


PLAIN_PARTS = Makers()


class Field(ABC):
    shared_folder: Path | None = None
    """That has the gateways' flash, if it lies in a deployment's."""

    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        frames: list[LoggedFrame],
        saved: list[Saving],
        makers: Makers = PLAIN_PARTS,
    ) -> None:
        """Each frame that is sent, and each reading that is saved, is appended to its list."""
        self.scenario, self.settings = scenario, scenario.deployment.settings
        self.agenda = makers.agenda()
        self._rng = rng = Random(f"medium/{seed}")
        self.medium = medium_for(scenario, makers.medium, self.agenda, rng, frames)
        self.batteries = Batteries(scenario.deployment, self.medium.transceivers)
        self._faults = list(scenario.faults)  # outages follow; a fault's place here is its number
        surroundings = self.agenda, self.medium, self.batteries
        self.motes = {
            s.node: self._first_mote(s)
            if s.node == BASE
            else (Mote if scenario.deployment.is_gateway(s) else makers.battery_mote)(
                s, self._sensor_of(s), *surroundings, saved
            )
            for s in scenario.deployment.stations
        }
        self._runs_battery_nodes = makers.battery_mote is Mote
        self._only: dict[int, Mote] = {}  # by the number of an outage
        self.kept: dict[int, Kept] = {}
        """What each gateway has in its flash, in real time."""
        self.until_healed: list[int] = []
        """The outages that an operator has injected with no end."""
        self.storms: list[Storm] = []
        self.spoilt_flashes: list[tuple[int, int, str, int]] = []
        """The wipes and rollbacks that hosts have carried out, as the fields of their notices."""

    @abstractmethod
    def note_found(self, matches: list[tuple[int, ...]]) -> None:
        """That a battery node has found."""

    @abstractmethod
    def log_failure(self, node: int, now_ms: int, traceback: str) -> Path:
        """Returns where."""

    @abstractmethod
    def write_ahead(self) -> None:
        """Records all that has happened, before anything is done that rests on it."""

    @abstractmethod
    def _first_mote(self, station: Station) -> Mote: ...

    @abstractmethod
    def _spill(self) -> None:
        """Empty the lists of records, if they are long."""

    def fit_clocks(self, firmware: Firmware) -> None:
        """Gives the nodes their drifting clocks, before the run starts. A worker does so for the nodes that
        it runs."""
        for mote in self.motes.values():
            is_gateway = mote.node == BASE or self.scenario.deployment.is_gateway(mote.station)
            if is_gateway or self._runs_battery_nodes:
                mote.fit_clock(firmware, is_gateway)

    def inject(self, fault: Fault, only: Mote | None = None) -> int:
        """Add an outage, from now if its start has passed. Returns its number, for `end`.

        It may strike `only` one of the motes that go by its node's id."""
        if fault.kind not in FAULT_KINDS:
            raise ValueError(f"unknown fault {fault.kind!r}: expected one of {', '.join(FAULT_KINDS)}")
        if not fault.nodes:
            raise ValueError("a fault needs at least one node")
        if unknown := sorted(set(fault.nodes) - self.motes.keys()):
            raise ValueError(f"there is no node {unknown[0]}")
        if problem := fault.misfit(self.scenario.deployment):
            raise ValueError(problem)
        if not 0 <= fault.back_ms <= (most_ms := self.scenario.longest_back_ms):
            raise ValueError(f"this run can roll back by at most {most_ms / 1000:g} s")
        start_ms = max(fault.start_ms, self.agenda.now_ms)
        if fault.end_ms is not None and fault.end_ms <= start_ms:
            raise ValueError("a fault must end after it starts")
        if only:
            self._only[len(self._faults)] = only
        self._faults.append(replace(fault, start_ms=start_ms))
        self._schedule(len(self._faults) - 1)
        return len(self._faults) - 1

    def end(self, number: int, after_ms: int = 1) -> None:
        """End an outage that was injected with no end."""
        end_ms = self.agenda.now_ms + after_ms
        self._faults[number] = replace(self._faults[number], end_ms=end_ms)
        self.agenda.at(end_ms * 1000, self._release, number)

    def worsen(self, number: int, kind: str) -> None:
        """An outage that has no end yet turns out to have been of a graver kind."""
        self.agenda.at(self.agenda.now_us, self._change_kind, number, kind)

    def storm(
        self, x: float, y: float, radius_m: float, until_ms: int, values: Mapping[str, Mapping[int, int]]
    ) -> int:
        """Override what the sensors in a circle measure, by table and column index. Returns how many."""
        return self._raise(Storm(self.agenda.now_ms, x, y, radius_m, until_ms, values))

    def _raise(self, storm: Storm) -> int:
        _, x, y, radius_m, until_ms, values = storm
        struck = 0
        for mote in self.motes.values():
            station = mote.station
            inside = (station.x - x) ** 2 + (station.y - y) ** 2 <= radius_m**2
            if inside and mote.sensor and station.kind in values:
                mote.storm(until_ms, values[station.kind])
                struck += 1
        if struck:
            self.storms.append(storm)
        return struck

    @property
    def outages(self) -> list[Fault]:
        return self._faults[len(self.scenario.faults) :]

    def _boot(self, device_for: Callable[[Mote], Device]) -> None:
        """Every node. The faults that are not past are put on the agenda."""
        for mote in (mote for node in self.motes for mote in self._motes_of(node)):
            mote.start(device_for(mote))
        for number, fault in enumerate(self._faults):
            if fault.end_ms is None or fault.end_ms >= self.agenda.now_ms:
                self._schedule(number)

    def _begin_chores(self) -> None:
        self._check_batteries()
        self._tidy_up()

    def _sensor_of(self, station: Station) -> Sensor | None:
        table = self.settings.tables.get(station.kind)
        return Sensor(self.scenario.readings[station.node], table.period_ms) if table else None

    def _skip_sensors_past(self, time_ms: int) -> None:
        for mote in self.motes.values():
            if mote.sensor:
                mote.sensor.skip_past(time_ms)

    def _schedule(self, number: int) -> None:
        fault = self._faults[number]
        self.agenda.at(fault.start_ms * 1000, self._strike, number)
        if fault.end_ms is not None:
            self.agenda.at(fault.end_ms * 1000, self._release, number)

    def _strike(self, number: int) -> None:
        fault = self._faults[number]
        for node in fault.nodes:
            if fault.kind == "partition":
                self.medium.transceivers[node].partitions |= 1 << number
            else:
                for mote in self._struck(number, node):
                    mote.strike(fault)

    def _release(self, number: int) -> None:
        fault = self._faults[number]
        for node in fault.nodes:
            if fault.kind == "partition":
                self.medium.transceivers[node].partitions &= ~(1 << number)
            else:
                for mote in self._struck(number, node):
                    mote.release(fault.kind)

    def _struck(self, number: int, node: int) -> list[Mote]:
        return [self._only[number]] if number in self._only else self._motes_of(node)

    def _motes_of(self, node: int) -> list[Mote]:
        return [self.motes[node]]

    def _change_kind(self, number: int, kind: str) -> None:
        fault = self._faults[number]
        self._faults[number] = replace(fault, kind=kind)
        for node in fault.nodes:
            self.motes[node].strike(Fault(self.agenda.now_ms, None, kind, (node,)))
            self.motes[node].release(fault.kind)

    def _check_batteries(self) -> None:
        now_ms = self.agenda.now_ms
        if empty := self.batteries.newly_empty(now_ms):
            self.inject(Fault(now_ms, None, "crash", tuple(empty)))
        self.agenda.at((now_ms + BATTERY_CHECK_MS) * 1000, self._check_batteries)

    def _tidy_up(self) -> None:
        """Keep memory flat however long the run."""
        self._spill()
        self.agenda.at(self.agenda.now_us + TIDY_UP_MS * 1000, self._tidy_up)
