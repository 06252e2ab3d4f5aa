"""A scenario in motion: the medium, the motes, and the faults and queries on their schedule.

Both drivers step the same world, so the radio, the faults and the records of a run mean the same
in virtual time as between processes. A fault that is not in the scenario (one injected live, an
empty battery, a process killed from outside) is an *outage*, and is written down so that the run
can still be verified.
"""

import secrets
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from os.path import relpath
from random import Random
from typing import NamedTuple

from meshjoin.deployment import BASE, Station
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.base_mote import BaseMote
from meshjoin.emulator.energy import Batteries
from meshjoin.emulator.links import links_of
from meshjoin.emulator.losses import Leg
from meshjoin.emulator.medium import Medium
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.orders import Order
from meshjoin.emulator.run_folder import RunFolder, Summary
from meshjoin.emulator.sensor import Sensor
from meshjoin.scenario.model import FAULT_KINDS, Fault, Scenario

BATTERY_CHECK_MS = 1_000  # a node can outlive its battery by this: less than a fault's edges may be out
TIDY_UP_MS = 60_000
# How long every node is down when a run resumes. Its programs may have seen times up to 2.5 s later than
# the last that it wrote down, and to them the clock must never go back.
RESUME_AFTER_MS = 5_000


class Storm(NamedTuple):
    from_ms: int
    x: float
    y: float
    radius_m: float
    until_ms: int
    values: Mapping[str, Mapping[int, int]]


class World:
    def __init__(self, scenario: Scenario, folder: RunFolder, seed: int) -> None:
        self.scenario, self.folder = scenario, folder
        self.settings = scenario.deployment.settings
        self.agenda = Agenda()
        self._rng = rng = Random(f"medium/{seed}")
        self.medium = Medium(
            self.settings.radio, links_of(scenario), self.agenda, rng, folder.frames.rows, scenario.air
        )
        self.batteries = Batteries(scenario.deployment, self.medium.transceivers)
        self._faults = list(scenario.faults)  # outages follow; a fault's place here is its number
        stations, surroundings = scenario.deployment.stations, (self.agenda, self.medium, self.batteries)
        self.base = BaseMote(
            stations[scenario.deployment.index_of[BASE]], *surroundings, folder, scenario, self._faults.append
        )
        self.motes = {
            s.node: self.base
            if s.node == BASE
            else Mote(s, self._sensor_of(s), *surroundings, folder.saved.rows)
            for s in stations
        }
        self.until_healed: list[int] = []
        """The outages that an operator has injected with no end."""
        self.storms: list[Storm] = []
        self.leg = 0
        self.has_ended = False
        self.spoilt_flashes: list[tuple[int, int, str, int]] = []
        """The wipes and rollbacks that hosts have carried out, as the fields of their notices."""

    def resume(self, stopped_ms: int, outages: Sequence[Fault], storms: Sequence[Storm]) -> None:
        """Before `start`: take up a run that stopped then. The stop is an outage, a crash of every node.

        It ends whatever else had gone wrong with processes and machines. A battery that is empty is
        found to be so again at once.
        """
        self.agenda.now_us, self.leg = stopped_ms * 1000, 1 + secrets.randbits(52)
        self._rng.seed(f"{self._rng.random()}/{stopped_ms}")
        for number, outage in enumerate(outages, len(self._faults)):
            is_over = outage.end_ms is None and number not in self.until_healed
            self._faults.append(
                replace(outage, end_ms=max(stopped_ms, outage.start_ms + 1)) if is_over else outage
            )
        self._faults.append(Fault(stopped_ms, stopped_ms + RESUME_AFTER_MS, "crash", tuple(self.motes)))
        for storm in storms:
            self._skip_sensors_past(storm.from_ms)
            self._raise(storm)
        self._skip_sensors_past(stopped_ms)
        for mote in self.motes.values():  # until that outage strikes
            mote.strike(Fault(stopped_ms, None, "crash", (mote.node,)))
            self.agenda.at(self.agenda.now_us + 1, mote.release, "crash")
        self.base.losses.legs.append(tuple(Leg(self.leg, stopped_ms, stopped_ms + RESUME_AFTER_MS)))
        self.base.note_restore(stopped_ms + 1)  # last, since it may write the log

    def start(self, device_for: Callable[[Mote], Device]) -> None:
        """Boot every node, and put on the agenda all of the scenario that is not past."""
        agenda, settings = self.agenda, self.settings

        def unless_past(time_ms: int, action: Callable[..., None], *args: object) -> None:
            if time_ms >= agenda.now_ms:
                agenda.at(time_ms * 1000, action, *args)

        for mote in self.motes.values():
            mote.start(device_for(mote))
        for number, fault in enumerate(self._faults):
            if fault.end_ms is None or fault.end_ms >= agenda.now_ms:
                self._schedule(number)
        order = self.base.order
        for query in self.scenario.queries:
            unless_past(query.submit_ms, order, Order("submit", query.name, query.submit_ms, query.sql))
            if query.drop_ms is not None:
                sql = query.sql if query.drop_ms == query.submit_ms else None
                unless_past(query.drop_ms, order, Order("drop", query.name, query.drop_ms, sql))
        unless_past(settings.warmup_ms, self.batteries.start_meter, settings.warmup_ms)
        unless_past(settings.duration_ms, self.batteries.stop_meter, settings.duration_ms)
        self._check_batteries()
        self._tidy_up()

    def inject(self, fault: Fault) -> int:
        """Add an outage, from now if its start has passed. Returns its number, for `end`."""
        if fault.kind not in FAULT_KINDS:
            raise ValueError(f"unknown fault {fault.kind!r}: expected one of {', '.join(FAULT_KINDS)}")
        if not fault.nodes:
            raise ValueError("a fault needs at least one node")
        if unknown := sorted(set(fault.nodes) - self.motes.keys()):
            raise ValueError(f"there is no node {unknown[0]}")
        if not 0 <= fault.back_ms <= (most_ms := self.scenario.longest_back_ms):
            raise ValueError(f"this run can roll back by at most {most_ms / 1000:g} s")
        start_ms = max(fault.start_ms, self.agenda.now_ms)
        if fault.end_ms is not None and fault.end_ms <= start_ms:
            raise ValueError("a fault must end after it starts")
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
                mote.sensor.override(until_ms, values[station.kind])
                struck += 1
        if struck:
            self.storms.append(storm)
        return struck

    @property
    def outages(self) -> list[Fault]:
        return self._faults[len(self.scenario.faults) :]

    def finish(self, **facts: object) -> Summary:
        """Write all that the emulator knows to the run folder. `facts` go into run.json."""
        self.has_ended = True
        traces = {node: mote.sensor.trace for node, mote in self.motes.items() if mote.sensor}
        if self.storms:
            self.folder.write_readings(traces)
        facts["scenario"] = relpath(self.scenario.folder.resolve(), self.folder.path.resolve())
        if unsettled_ms := self.base.confirmed.unsettled_ms:
            facts["owed_again"] = list(unsettled_ms.items())
        if outliving := self.base.confirmed.outliving:
            facts["outlived_wipe"] = list(outliving)
        if restored_ms := self.base.losses.restored_ms:
            facts["restored_ms"] = restored_ms
        if shortened_ms := self.base.losses.shortened_ms:
            facts["shortened_ms"] = shortened_ms
        if legs := self.base.losses.legs:
            facts["resumed_ms"] = [Leg._make(leg).stopped_ms for leg in legs]
        if unwritable_ms := self.base.losses.unwritable_ms:
            facts["unwritable_ms"] = unwritable_ms
        now_ms = self.agenda.now_ms
        usage = {node: mote.device.usage() for node, mote in self.motes.items()}
        return self.folder.finish(now_ms, usage, self.batteries.accounts(now_ms), self.outages, traces, facts)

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
                self.motes[node].strike(fault)

    def _release(self, number: int) -> None:
        fault = self._faults[number]
        for node in fault.nodes:
            if fault.kind == "partition":
                self.medium.transceivers[node].partitions &= ~(1 << number)
            else:
                self.motes[node].release(fault.kind)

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
        self.medium.timetable.forget_past(self.agenda.now_us)
        self.folder.spill()
        self.agenda.at(self.agenda.now_us + TIDY_UP_MS * 1000, self._tidy_up)
