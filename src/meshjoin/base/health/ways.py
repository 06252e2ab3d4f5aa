"""One zone's health, and the ways between it and the gateways that work."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from scipy.spatial.distance import cdist

from meshjoin.base.health.bursts import NODES_PER_BURST
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.forest import Forest, areas_among, links_out_of
from meshjoin.base.health.monitor import NO_TALLY, Monitor
from meshjoin.base.health.reach import TRUSTED_ETX, Reach, Searches, sharing
from meshjoin.base.health.sides import UNKNOWN
from meshjoin.planner.mesh import NO_PARENT
from meshjoin.planner.regions import BORDER_ETX
from meshjoin.planner.stations import coordinates
from meshjoin.planner.zones import Zone

NEAREST_ROOTS = 4  # of which one is most likely on a node's side of any partition
SOUGHT_MS = 60_000  # from its first call, for which a silent node may only be cut off from its zone


class ZoneMonitor(Monitor):
    """It has the whole mesh's beliefs, but counts only its own zone's failures, returns and bursts.

    A zone that is too small to tell what its links are like goes by the whole mesh."""

    def __init__(self, whole: Monitor, zone: Zone) -> None:
        self._whole, self.zone, self.has, self._tally = whole, zone.number, zone.has, NO_TALLY
        self.own = np.flatnonzero(zone.has)
        self.detector, self.topology = whole.detector, whole.topology
        whole.parts[zone.number], self.parts = self, {}
        self._counted_from_ms = self._called_ms = 0
        self._witnesses = zone.has if zone.has.sum() >= NODES_PER_BURST else whole.has
        self.bursts = whole.bursts.of_part(int(self._witnesses.sum()))

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_whole"), name)

    @property
    def _searches(self) -> Searches:
        return self._whole._searches


class Ways:
    """Through nodes that are within reach. Like the tree, they keep to a zone where they fairly can."""

    def __init__(self, monitor: Monitor, zone_of: np.ndarray) -> None:
        self._monitor, self._zone_of = monitor, zone_of
        self._reach: Reach | None = None
        self._forest = Forest()
        self._borders: tuple[np.ndarray, np.ndarray] | None = None  # of a mesh with these links: their cost
        self._sought_ms = np.full(len(zone_of), -1)  # by index: its first call since it was suspected

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_reach": None, "_borders": None}

    @property
    def root_of(self) -> np.ndarray:
        """By index: where its way ends, or NO_PARENT."""
        self._refresh()
        return self._forest.root

    @property
    def is_stranded(self) -> np.ndarray:
        """A mask: its way ends in another zone."""
        return (self.root_of != NO_PARENT) & (self._zone_of[self.root_of] != self._zone_of)

    def note_call(self, now_ms: int, named: np.ndarray) -> None:
        is_first = self._sought_ms[named] < self._monitor.detector.suspected_ms[named]
        self._sought_ms[named[is_first]] = now_ms

    def worth_approaching(self, now_ms: int, targets: np.ndarray) -> np.ndarray:
        """Without those that have long been sought, if their own zone's flood would find them on a return."""
        reach, zone_of = self._refresh(), self._zone_of
        mesh, away = reach.mesh, np.flatnonzero(~reach.reachable)
        links = links_out_of(mesh, away)
        links = links[
            (zone_of[mesh.src[links]] == zone_of[mesh.dst[links]]) & (mesh.tries[links] <= TRUSTED_ETX)
        ]
        is_way_in = reach.reachable[mesh.dst[links]]
        is_found = sharing(areas_among(mesh, away, links[~is_way_in]), mesh.src[links[is_way_in]])[targets]
        return targets[~(is_found & self._is_long_sought(now_ms)[targets])]

    def zones_around(self, now_ms: int, targets: np.ndarray) -> set[int]:
        """Those with whose gateways a partition may have left the targets, whatever the map shows."""
        monitor, detector, mesh = self._monitor, self._monitor.detector, self._refresh().mesh
        if (entrances := monitor.entrances) is None:
            return set()
        is_astray = (detector.state != ALIVE) | (entrances != monitor.sides.heard_by)
        astray = targets[(is_astray & ~self._is_long_sought(now_ms))[targets]]
        points = coordinates(mesh.deployment)
        nearest = cdist(points[astray], points[mesh.roots]).argsort(kind="stable")[:, :NEAREST_ROOTS]
        roots = {*monitor.sides.heard_by[targets].tolist(), *np.array(mesh.roots)[nearest].flat} - {UNKNOWN}
        return set(self._zone_of[list(roots)].tolist())

    def zones_toward(self, targets: Sequence[int] | np.ndarray) -> set[int]:
        """That a flood must pass. One that is out of reach is approached from every side."""
        reach = self._refresh()
        is_on_the_way = np.zeros(reach.mesh.size + 1, bool)  # the last is NO_PARENT
        is_on_the_way[targets] = True
        if (is_hidden := is_on_the_way[:-1] & ~reach.reachable).any():
            is_beyond = sharing(reach.beyond, is_hidden)
            is_on_the_way[reach.mesh.dst[links_out_of(reach.mesh, np.flatnonzero(is_beyond))]] = True
        above = self._forest.parent[is_on_the_way[:-1]]
        while len(above := above[~is_on_the_way[above] & (above != NO_PARENT)]):
            is_on_the_way[above], above = True, self._forest.parent[above]
        return set(self._zone_of[is_on_the_way[:-1]].tolist())

    def _is_long_sought(self, now_ms: int) -> np.ndarray:
        detector = self._monitor.detector
        is_sought = (detector.state != ALIVE) & (self._sought_ms >= detector.suspected_ms)
        return is_sought & (now_ms - self._sought_ms > SOUGHT_MS) & ~self._monitor.reach.astride

    def _refresh(self) -> Reach:
        if (reach := self._monitor.reach) is not self._reach:
            mesh, self._reach = reach.mesh, reach
            if not self._borders or self._borders[0] is not mesh.src:
                self._borders = mesh.src, BORDER_ETX * (self._zone_of[mesh.src] != self._zone_of[mesh.dst])
            self._forest.follow(mesh, reach.link_etx + self._borders[1], reach.reachable)
        return reach
