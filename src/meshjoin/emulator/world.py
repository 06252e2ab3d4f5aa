"""A field whose node 0 is the base, with an operator who gives it the scenario's queries, and a run folder.

Both drivers step the same world, so the radio, the faults and the records of a run mean the same
in virtual time as between processes. Outages are written down, so that the run can still be verified.
"""

import secrets
from collections.abc import Callable, Sequence
from dataclasses import replace
from os.path import relpath
from pathlib import Path

from meshjoin.deployment import BASE, Station
from meshjoin.emulator.base_mote import BaseMote
from meshjoin.emulator.board import Usage
from meshjoin.emulator.field import PLAIN_PARTS, Field, Makers, Storm
from meshjoin.emulator.losses import Leg
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.orders import Order
from meshjoin.emulator.run_folder import RunFolder, Summary
from meshjoin.scenario.model import Fault, Scenario

# How long every node is down when a run resumes. Its programs may have seen times up to 2.5 s later than
# the last that it wrote down, and to them the clock must never go back.
RESUME_AFTER_MS = 5_000


class World(Field):
    def __init__(
        self, scenario: Scenario, folder: RunFolder, seed: int, makers: Makers = PLAIN_PARTS
    ) -> None:
        self.folder = folder
        super().__init__(scenario, seed, folder.frames.rows, folder.saved.rows, makers)
        if folder.spans is not None:
            self.medium.spans = folder.spans.rows
        self.leg = 0
        self.has_ended = False

    def part_base_from_radio(self) -> None:
        """Makes node 0's radio a gateway, apart from the base. Call it before all else. A fault of node 0
        strikes both."""
        base = self.base
        self.motes[base.node] = Mote(base.station, None, self.agenda, self.medium, self.batteries, [])
        base.give_up_radio()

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
        for mote in (each for node in self.motes for each in self._motes_of(node)):  # until that strikes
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

        self._boot(device_for)
        unless_past(0, self.base.expect, [each.sql for each in self.scenario.queries if not each.submit_ms])
        order = self.base.order
        for query in self.scenario.queries:
            unless_past(query.submit_ms, order, Order("submit", query.name, query.submit_ms, query.sql))
            if query.drop_ms is not None:
                sql = query.sql if query.drop_ms == query.submit_ms else None
                unless_past(query.drop_ms, order, Order("drop", query.name, query.drop_ms, sql))
        unless_past(settings.warmup_ms, self.batteries.start_meter, settings.warmup_ms)
        unless_past(settings.duration_ms, self.batteries.stop_meter, settings.duration_ms)
        self._begin_chores()

    @property
    def usage(self) -> dict[int, Usage]:
        """The base's counts what its gateway has told it."""
        return {node: mote.device.usage() for node, mote in (self.motes | {BASE: self.base}).items()}

    def write_ahead(self) -> None:
        self.folder.write_ahead()

    def note_found(self, matches: list[tuple[int, ...]]) -> None:
        self.folder.found.unsaved += matches

    def log_failure(self, node: int, now_ms: int, traceback: str) -> Path:
        return self.folder.log_failure(node, now_ms, traceback)

    def finish(self, **facts: object) -> Summary:
        """Write all that the emulator knows to the run folder. `facts` go into run.json."""
        self.has_ended = True
        self.medium.close_books()
        traces = {node: mote.sensor.trace for node, mote in self.motes.items() if mote.sensor}
        if self.storms:
            self.folder.write_readings(traces)
        facts["scenario"] = relpath(self.scenario.folder.resolve(), self.folder.path.resolve())
        facts |= self.base.facts_of_wipes()
        if restored_ms := self.base.losses.restored_ms:
            facts["restored_ms"] = restored_ms
        if shortened_ms := self.base.losses.shortened_ms:
            facts["shortened_ms"] = shortened_ms
        if legs := self.base.losses.legs:
            facts["resumed_ms"] = [Leg._make(leg).stopped_ms for leg in legs]
        if unwritable_ms := self.base.losses.unwritable_ms:
            facts["unwritable_ms"] = unwritable_ms
        if alone_ms := self.base.losses.alone_ms:
            facts["base_alone_ms"] = alone_ms
        now_ms, usage = self.agenda.now_ms, self.usage
        return self.folder.finish(now_ms, usage, self.batteries.accounts(now_ms), self.outages, traces, facts)

    def _first_mote(self, station: Station) -> Mote:
        surroundings = self.agenda, self.medium, self.batteries
        self.base = BaseMote(station, *surroundings, self.folder, self.scenario, self._faults.append)
        return self.base

    def _motes_of(self, node: int) -> list[Mote]:
        mote = self.motes[node]
        return [self.base, mote] if node == BASE and mote is not self.base else [mote]

    def _spill(self) -> None:
        self.folder.spill()
