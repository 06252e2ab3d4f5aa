"""A scenario in memory: a deployment, and everything that will happen to it.

The base may see only `Scenario.deployment`. Readings, links, the air and faults are for the emulator
and the verifier. This module imports nothing heavy, so that a process that forks nodes stays lean.
"""

from __future__ import annotations

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING

from meshjoin.deployment import Deployment

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

FAULT_KINDS = ("crash", "sleep", "pause", "partition", "wipe", "rollback", "backhaul")
DEFAULT_BACK_MS = 600_000  # how far a rollback goes, unless it says otherwise
LEAST_RAM_BYTES, LEAST_FLASH_BYTES, LEAST_PAYLOAD_BYTES = 512, 512, 16  # with less, a node cannot start
MOST_PAYLOAD_BYTES = 2_047  # the longest frame of IEEE 802.15.4. The medium keeps figures for every length
LARGEST_SETTING = 10**9  # of any figure. In seconds, it is within the 34 years that the engine's times span
YEARS = range(1900, 3000)  # any other date is a mistake, or stands for "unknown"
METRES_PER_DEGREE = 111_195  # of latitude, on a sphere of the Earth's mean radius


class ScenarioError(Exception):
    """Something is wrong with the user's files. The message is one line and says where."""

    @classmethod
    def at(cls, path: Path, line: int | None, problem: str) -> ScenarioError:
        return cls(f"{path}:{line}: {problem}" if line else f"{path}: {problem}")


@dataclass(frozen=True)
class ScheduledQuery:
    """`sql` is the whole CREATE QUERY statement. Only the base parses it, so it may be malformed."""

    name: str
    sql: str
    submit_ms: int = 0
    drop_ms: int | None = None


@dataclass(frozen=True)
class Fault:
    """`kind` is one of FAULT_KINDS. With no `end_ms` it lasts for good.

    A rollback leaves the flash, or the base's store, as it was `back_ms` before `start_ms`.
    """

    start_ms: int
    end_ms: int | None
    kind: str
    nodes: tuple[int, ...]
    back_ms: int = DEFAULT_BACK_MS

    def misfit(self, deployment: Deployment) -> str | None:
        """Why it cannot strike these nodes, which the deployment has."""
        for node in self.nodes if self.kind == "backhaul" else ():
            if not deployment.is_gateway(deployment.stations[deployment.index_of[node]]):
                return f"node {node} has no backhaul to cut: its kind is not gateway"
        return None


@dataclass(frozen=True)
class Air:
    """What the air really does, whatever the radio's data sheet says. No node or base is told.

    `loss` is the true mean loss, or None if the data sheet is right. With a `burst_ms`, each directed link
    loses its share in bursts of that mean length, from `burst_from_ms` until `burst_until_ms`.
    With a `drift_ppm`, each battery node's crystal is out by up to so much, and none is told the time.
    """

    loss: float | None = None
    burst_ms: int = 0
    burst_from_ms: int = 0
    burst_until_ms: int | None = None
    drift_ppm: float = 0


@dataclass(frozen=True, eq=False)
class Trace:
    """What one sensor will measure: ascending times in ms, and a row of scaled values for each."""

    ts: NDArray[np.int64]
    values: NDArray[np.int32]


@dataclass(frozen=True)
class Origin:
    """Where x = y = 0 is, and when ts = 0 was. x runs east and y north.

    The projection is flat: distances are good to about 0.2% within 10 km at middle latitudes.
    """

    latitude: float
    longitude: float
    start: datetime

    @property
    def _metres_per_degree_east(self) -> float:
        return METRES_PER_DEGREE * math.cos(math.radians(self.latitude))

    @property
    def start_unix_ms(self) -> int:
        return round(self.start.timestamp() * 1000)

    def time_of(self, ts_ms: int) -> datetime:
        return self.start + timedelta(milliseconds=ts_ms)

    def ts_ms_of(self, time: datetime) -> int:
        return round((time - self.start) / timedelta(milliseconds=1))

    def lat_lon_of(self, x: float, y: float) -> tuple[float, float]:
        longitude = self.longitude + x / self._metres_per_degree_east
        return self.latitude + y / METRES_PER_DEGREE, _wrapped(longitude)

    def xy_of(self, latitude: float, longitude: float) -> tuple[int, int]:
        x, y = self.metres_of(_wrapped(longitude - self.longitude), latitude - self.latitude)
        return round(x), round(y)

    def metres_of(self, degrees_east: float, degrees_north: float) -> tuple[float, float]:
        return degrees_east * self._metres_per_degree_east, degrees_north * METRES_PER_DEGREE


def _wrapped(degrees: float) -> float:
    return (degrees + 180) % 360 - 180


@dataclass(frozen=True)
class Scenario:
    """`queries` is in file order. `readings` has a trace for every sensor, empty if it measures nothing."""

    folder: Path
    deployment: Deployment
    seed: int
    may_refuse: frozenset[str]
    queries: tuple[ScheduledQuery, ...]
    faults: tuple[Fault, ...]
    links: Mapping[tuple[int, int], float] | None
    readings: Mapping[int, Trace]
    origin: Origin | None = None
    air: Air = Air()

    def __post_init__(self) -> None:
        """The base sees only the deployment, so that must carry the origin's calendar."""
        settings = self.deployment.settings
        if self.origin and settings.start_unix_ms != self.origin.start_unix_ms:
            dated = replace(settings, start_unix_ms=self.origin.start_unix_ms)
            object.__setattr__(self, "deployment", replace(self.deployment, settings=dated))

    def with_drift(self, drift_ppm: float) -> Scenario:
        """Both as the crystals are, and as their data sheet says."""
        deployment = replace(self.deployment, settings=replace(self.deployment.settings, drift_ppm=drift_ppm))
        return replace(self, deployment=deployment, air=replace(self.air, drift_ppm=drift_ppm))

    @property
    def longest_back_ms(self) -> int:
        """How much history the emulator keeps: enough for its rollbacks, and for one injected live."""
        return max([DEFAULT_BACK_MS, *(fault.back_ms for fault in self.faults)])

    @property
    def true_loss(self) -> float:
        """The share of frames that a link loses, unless `links` gives each link its own."""
        return self.deployment.settings.radio.loss if self.air.loss is None else self.air.loss
