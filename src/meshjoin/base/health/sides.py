"""Through which gateway each node was last heard.

A partition can leave working gateways on both of its sides. Every node then has a way, but not to every
gateway, and the map does not tell to which. What has come from a node does.

So a failed probe speaks only for its own side. Where a silent area borders on nodes of several gateways,
each way into it must be tried from each of them.
"""

from collections.abc import Sequence

import numpy as np

from meshjoin.planner.mesh import Mesh, sums_to_root

UNKNOWN = -1
LOST_ROUTES = 3  # to a node since it was heard, after which any gateway is as likely to reach it


class Sides:
    """Arrays are by station."""

    def __init__(self, stations: int) -> None:
        self.heard_by = np.full(stations, UNKNOWN)
        self._lost = np.zeros(stations, int)
        self._failed: set[tuple[int, int]] = set()  # this round's probes, by their target and root

    @property
    def believed(self) -> np.ndarray:
        """As `heard_by`, unless routes have kept failing since."""
        return np.where(self._lost < LOST_ROUTES, self.heard_by, UNKNOWN)

    def note_heard(self, stations: Sequence[int], gateway: int) -> None:
        self.heard_by[stations], self._lost[stations] = gateway, 0

    def note_lost_routes(self, targets: Sequence[int]) -> None:
        self._lost[targets] += 1

    def forget(self, stations: np.ndarray) -> None:
        self.heard_by[stations] = UNKNOWN

    def note_failed_probe(self, target: int, root: int) -> None:
        self._failed.add((target, root))

    def begin_round(self) -> None:
        self._failed.clear()

    def untried(
        self, mesh: Mesh, is_fair: np.ndarray, reachable: np.ndarray, area: np.ndarray
    ) -> dict[int, list[int]]:
        """For each node on the edge of such an area: the roots from which no probe has failed in this round.
        The one that heard it last is first. `is_fair` is by link."""
        ways_in = np.flatnonzero(is_fair & reachable[mesh.src] & ~reachable[mesh.dst])
        if len(mesh.roots) == 1 or not len(ways_in):
            return {}
        edge, root = mesh.dst[ways_in], self._roots_of(mesh.src[ways_in], mesh, is_fair & reachable[mesh.dst])
        any_root = np.full(mesh.size, UNKNOWN)
        edge, root = edge[root != UNKNOWN], root[root != UNKNOWN]
        any_root[area[edge]] = root
        is_between = np.isin(area[edge], area[edge[root != any_root[area[edge]]]])
        tries = set(zip(edge[is_between].tolist(), root[is_between].tolist(), strict=True)) - self._failed
        untried: dict[int, list[int]] = {}
        for target, each in sorted(tries, key=lambda pair: (pair[1] != self.heard_by[pair[0]], pair)):
            untried.setdefault(target, []).append(each)
        return untried

    def _roots_of(self, stations: np.ndarray, mesh: Mesh, is_open: np.ndarray) -> np.ndarray:
        """The one that heard each last. If no open link leads from there any longer, the nearest."""
        root = np.where(mesh.is_root[stations], stations, self.heard_by[stations])
        is_open = is_open & ~mesh.is_root[mesh.dst]
        is_entered = np.bincount(mesh.dst[is_open], minlength=mesh.size) > 0
        part, first = mesh.areas(is_open & is_entered[mesh.src]), is_open & mesh.is_root[mesh.src]
        joined = mesh.src[first] * mesh.size + part[mesh.dst[first]]
        has_way = mesh.is_root[stations] | np.isin(root * mesh.size + part[stations], joined)
        if has_way.all():
            return root
        parent = mesh.forest(np.where(is_open, mesh.tries, np.inf))[1]
        nearest = sums_to_root(parent, mesh.is_root * np.arange(1, mesh.size + 1)) - 1
        return np.where(has_way, root, nearest[stations])
