"""Through which gateway each node was last heard.

A partition can leave working gateways on both of its sides. Every node then has a way, but not to every
gateway, and the map does not tell to which. What has come from a node does.

So a failed ping speaks only for its own side. Where a silent area borders on nodes of several gateways,
each way into it must be tried from each of them.
"""

from collections.abc import Sequence

import numpy as np

UNKNOWN = -1
LOST_ROUTES = 3  # to a node since it was heard, after which any gateway is as likely to reach it


class Sides:
    """Arrays are by index."""

    def __init__(self, stations: int) -> None:
        self.heard_by = np.full(stations, UNKNOWN)
        self._lost = np.zeros(stations, int)
        self._failed: set[tuple[int, int]] = set()  # this round's pings, by their target and root

    @property
    def believed(self) -> np.ndarray:
        """As `heard_by`, unless routes have kept failing since."""
        return np.where(self._lost < LOST_ROUTES, self.heard_by, UNKNOWN)

    def note_heard(self, indexes: Sequence[int], gateway: int) -> None:
        self.heard_by[indexes], self._lost[indexes] = gateway, 0

    def note_lost_routes(self, targets: Sequence[int]) -> None:
        self._lost[targets] += 1

    def forget(self, indexes: np.ndarray) -> None:
        self.heard_by[indexes] = UNKNOWN

    def note_failed_ping(self, target: int, root: int) -> None:
        self._failed.add((target, root))

    def begin_round(self) -> None:
        self._failed.clear()

    def untried(self, edge: np.ndarray, root: np.ndarray, area: np.ndarray) -> dict[int, list[int]]:
        """For each node on the edge of such an area: the roots from which no ping has failed in this round.
        The one that heard it last is first. `edge` and `root` are the ends of each fair way into any area."""
        any_root, is_between = np.full(len(area), UNKNOWN), np.zeros(len(area), bool)
        edge, root = edge[root != UNKNOWN], root[root != UNKNOWN]
        any_root[area[edge]] = root
        is_between[area[edge[root != any_root[area[edge]]]]] = True
        ranks = (2 * edge + (root != self.heard_by[edge])) * len(area) + root
        ranks, roots = np.divmod(np.unique(ranks[is_between[area[edge]]]), len(area))
        untried: dict[int, list[int]] = {}
        for pair in zip((ranks // 2).tolist(), roots.tolist(), strict=True):
            if pair not in self._failed:
                untried.setdefault(pair[0], []).append(pair[1])
        return untried
