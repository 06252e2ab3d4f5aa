"""The radio graph as the base knows it: what the hellos say, less what has since proved to be poorer."""

from collections.abc import Collection
from math import dist
from typing import Any

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.mesh import WEAK, Mesh
from meshjoin.wire.messages import QUALITY_STEPS, Hello

MOSTLY = 0.7
DOUBTED_MS = 1_800_000
FALSE_ALARM_SHARE = 0.8  # of its quality, that a link keeps when it fails although its far end is alive


class Topology:
    def __init__(self, deployment: Deployment, state: Any = None, retired: Collection[int] = ()) -> None:
        self._deployment = deployment
        self.is_retired = np.array([station.node in retired for station in deployment.stations])
        """By station: it relays for nobody, and is looked for only while an earlier window lacks it."""
        self.hellos = {
            station: Hello(node, surveyed, tuple(map(tuple, heard)))
            for station, (node, surveyed, heard) in state or ()
        }
        self.is_saved = True
        self.is_known = np.isin(np.arange(len(deployment.stations)), list(self.hellos))
        """By station: its hello has come."""
        # By link: its quality at most, and until when.
        self._poorer: dict[tuple[int, int], tuple[float, int]] = {}
        self._surveyed: Mesh | None = None
        self._mesh: Mesh | None = None

    @property
    def state(self) -> list[tuple[int, Hello]]:
        return list(self.hellos.items())

    def state_after(self, deployment: Deployment) -> list[tuple[int, Hello]]:
        """For a fleet in which some may have moved. Those are asked afresh whom they hear. Of the others'
        links to them, only those are forgotten that have been stretched out of range, as the move may be a
        correction."""
        old, new = ({s.node: (s.x, s.y) for s in each.stations} for each in (self._deployment, deployment))
        range_m = deployment.settings.radio.range_m

        def still_heard(hello: Hello) -> tuple[tuple[int, int], ...]:
            here = old[hello.node]
            return tuple(
                (node, count)
                for node, count in hello.heard
                if node not in old or dist(here, new[node]) <= max(dist(here, old[node]), range_m)
            )

        stayed = ((station, hello) for station, hello in self.state if old[hello.node] == new[hello.node])
        return [(station, hello._replace(heard=still_heard(hello))) for station, hello in stayed]

    @property
    def is_mostly_known(self) -> bool:
        return len(self.hellos) >= MOSTLY * len(self._deployment.stations)

    @property
    def mesh(self) -> Mesh:
        if self._mesh is None:
            self._surveyed = self._surveyed or Mesh.surveyed(self._deployment, self.hellos)
            quality = self._surveyed.quality.copy()
            for (one, other), (most, _) in self._poorer.items():
                for link in ((one, other), (other, one)):
                    quality[link] = min(quality[link], max(most, WEAK))
            self._mesh = Mesh(self._deployment, quality)
        return self._mesh

    def add_hello(self, station: int, hello: Hello) -> None:
        if self.hellos.get(station) != hello:
            self.hellos[station], self.is_saved = hello, False
            self.is_known[station] = True
            self._surveyed = self._mesh = None

    def degrade(self, now_ms: int, one: int, other: int, quality: int) -> None:
        self._cap(now_ms, one, other, quality / QUALITY_STEPS)

    def note_false_alarm(self, now_ms: int, one: int, other: int) -> None:
        self._cap(now_ms, one, other, FALSE_ALARM_SHARE * float(self.mesh.quality[one, other]))

    def forgive(self, now_ms: int) -> None:
        """A link that is not used is not measured, so what was held against it lapses."""
        if any(until_ms <= now_ms for _, until_ms in self._poorer.values()):
            self._poorer = {link: doubt for link, doubt in self._poorer.items() if now_ms < doubt[1]}
            self._mesh = None

    def _cap(self, now_ms: int, one: int, other: int, quality: float) -> None:
        self._poorer[one, other], self._mesh = (quality, now_ms + DOUBTED_MS), None
