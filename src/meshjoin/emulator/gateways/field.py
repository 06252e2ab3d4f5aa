"""A scenario that is played from some date of a deployment's calendar, with a gateway for node 0."""

import secrets
import time
from collections.abc import Callable
from dataclasses import astuple, replace
from pathlib import Path

from meshjoin import disk
from meshjoin.deployment import Deployment, Station
from meshjoin.emulator.field import PLAIN_PARTS, Field, Makers
from meshjoin.emulator.gateways.records import RECORDS_NAME, Recorder
from meshjoin.emulator.log_entries import Entry
from meshjoin.emulator.medium import LoggedFrame
from meshjoin.emulator.mote import Device, Mote, Saving
from meshjoin.emulator.run_folder import FAILURES_NAME
from meshjoin.scenario.model import Fault, Scenario, ScenarioError, Trace

RECORD_EVERY_MS, USAGE_EVERY_MS = 1_000, 30_000


class GatewayField(Field):
    def __init__(self, scenario: Scenario, folder: Path, makers: Makers = PLAIN_PARTS) -> None:
        self._frames, self._saved = list[LoggedFrame](), list[Saving]()
        self._folder, self._failures = folder, folder / FAILURES_NAME
        super().__init__(scenario, secrets.randbits(63), self._frames, self._saved, makers)
        self._recorder: Recorder | None = None
        self._usage_due_ms = self.failures = 0
        self._recorded_outages: list[Fault] = []
        self.more: Callable[[], Entry] = dict
        """Saves what else its driver keeps, and gives what else is to be recorded."""

    def start(self, device_for: Callable[[Mote], Device], first: Entry) -> None:
        if self.agenda.now_ms:
            self._skip_sensors_past(self.agenda.now_ms)
        self._boot(device_for)
        self._recorder = Recorder(self._folder / RECORDS_NAME, {"leg": self.agenda.now_ms, **first})
        self._begin_chores()
        self._keep_recording()

    def write_ahead(self, with_usage: bool = False) -> None:
        if not self._recorder:
            return
        now_ms = self.agenda.now_ms
        entry: Entry = {"now_ms": now_ms, "frames": self._frames, "saved": self._saved}
        entry["spans"], self.medium.spans = self.medium.spans, []
        if (outages := self.outages) != self._recorded_outages:
            entry["outages"], self._recorded_outages = tuple(map(astuple, outages)), outages
        if self.storms:
            entry["measured"] = [(node, ts, self._measured(node, ts)) for node, ts, *_ in self._saved]
        if with_usage or now_ms >= self._usage_due_ms:
            self._usage_due_ms = now_ms + USAGE_EVERY_MS
            entry["usage"] = {node: tuple(mote.device.usage()) for node, mote in self.motes.items()}
        self._recorder.add(entry | self.more())
        self._frames.clear()
        self._saved.clear()
        disk.once_there_is_room(self._recorder.flush, lambda _: time.sleep(disk.RETRY_EVERY_S))

    def note_found(self, matches: list[tuple[int, ...]]) -> None:
        pass

    def log_failure(self, node: int, now_ms: int, traceback: str) -> Path:
        self.failures += 1
        entry = f"Node {node} at {now_ms / 1000} s:\n{traceback}\n".encode()
        disk.if_there_is_room(lambda: disk.append(self._failures, entry))
        return self._failures

    def _first_mote(self, station: Station) -> Mote:
        return Mote(station, None, self.agenda, self.medium, self.batteries, self._saved)

    def _spill(self) -> None:
        self.write_ahead()

    def _keep_recording(self) -> None:
        self.write_ahead()
        self.agenda.at(self.agenda.now_us + 1000 * RECORD_EVERY_MS, self._keep_recording)

    def _measured(self, node: int, ts: int) -> tuple[int, ...]:
        sensor = self.motes[node].sensor
        assert sensor
        return tuple(sensor.trace.values[sensor.trace.ts.searchsorted(ts)].tolist())


def require_same_mesh(scenario: Scenario, deployment: Deployment) -> None:
    """The scenario may have more nodes and tables, which the base ignores until they are added."""

    def parts(of: Deployment) -> dict[str, set[object]]:
        return {
            "nodes": {(each.node, each.kind, each.x, each.y) for each in of.stations},
            "tables": set(of.settings.tables.values()),
            "radios": {of.settings.radio},
        }

    own, other = parts(scenario.deployment), parts(deployment)
    if scenario.air.drift_ppm > deployment.settings.drift_ppm:
        problem = (
            f"its clocks drift by more than the deployment allows for, {deployment.settings.drift_ppm:g} ppm"
        )
        raise ScenarioError.at(scenario.folder, None, problem)
    if differing := [name for name in own if not own[name] >= other[name]]:
        raise ScenarioError.at(scenario.folder, None, f"its {differing[0]} are not those of the deployment")


def played_on(scenario: Scenario, deployment: Deployment) -> Scenario:
    """Its time 0 is when that deployment is switched on, and its nodes have that one's settings."""
    by_ms, own, air = deployment.settings.switched_on_ms, scenario.deployment.settings, scenario.air

    def later(time_ms: int | None) -> int | None:
        return None if time_ms is None else time_ms + by_ms

    settings = replace(deployment.settings, duration_ms=own.duration_ms + by_ms, drain_ms=own.drain_ms)
    settings = replace(settings, tables={**settings.tables, **own.tables})
    return replace(
        scenario,
        deployment=replace(scenario.deployment, settings=settings),
        readings={node: Trace(each.ts + by_ms, each.values) for node, each in scenario.readings.items()},
        faults=tuple(
            replace(f, start_ms=f.start_ms + by_ms, end_ms=later(f.end_ms)) for f in scenario.faults
        ),
        air=replace(air, burst_from_ms=air.burst_from_ms + by_ms, burst_until_ms=later(air.burst_until_ms)),
    )
