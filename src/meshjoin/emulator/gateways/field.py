"""A scenario that is played from some date of a deployment's calendar, with a gateway for node 0."""

import secrets
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from meshjoin import disk
from meshjoin.deployment import Deployment, Station
from meshjoin.emulator.field import Field
from meshjoin.emulator.medium import LoggedFrame
from meshjoin.emulator.mote import Device, Mote
from meshjoin.emulator.run_folder import FAILURES_NAME
from meshjoin.scenario.model import Scenario, ScenarioError, Trace


class GatewayField(Field):
    """It keeps no records: the base's store has the results, and the nodes' flash the readings."""

    def __init__(self, scenario: Scenario, folder: Path) -> None:
        self._frames, self._saved = list[LoggedFrame](), list[tuple[int, int]]()
        self._failures = folder / FAILURES_NAME
        super().__init__(scenario, secrets.randbits(63), self._frames, self._saved)

    def start(self, device_for: Callable[[Mote], Device]) -> None:
        if self.agenda.now_ms:
            self._skip_sensors_past(self.agenda.now_ms)
        self._boot(device_for)
        self._begin_chores()

    def note_found(self, matches: list[tuple[int, ...]]) -> None:
        pass

    def log_failure(self, node: int, now_ms: int, traceback: str) -> Path:
        entry = f"Node {node} at {now_ms / 1000} s:\n{traceback}\n".encode()
        disk.if_there_is_room(lambda: disk.append(self._failures, entry))
        return self._failures

    def _first_mote(self, station: Station) -> Mote:
        return Mote(station, None, self.agenda, self.medium, self.batteries, self._saved)

    def _spill(self) -> None:
        self._frames.clear()
        self._saved.clear()


def require_same_mesh(scenario: Scenario, deployment: Deployment) -> None:
    """The scenario may have more nodes and tables, which the base ignores until they are added."""

    def parts(of: Deployment) -> dict[str, set[object]]:
        return {
            "nodes": {(each.node, each.kind, each.x, each.y) for each in of.stations},
            "tables": set(of.settings.tables.values()),
            "radios": {of.settings.radio},
        }

    own, other = parts(scenario.deployment), parts(deployment)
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
