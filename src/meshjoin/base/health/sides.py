"""Through which gateway each node was last heard.

A partition can leave working gateways on both of its sides. Every node then has a way, but not to every
gateway, and the map does not tell to which. What has come from a node does.
"""

from collections.abc import Sequence

import numpy as np

UNKNOWN = -1
LOST_ROUTES = 3  # to a node since it was heard, after which any gateway is as likely to reach it


class Sides:
    """Arrays are by station."""

    def __init__(self, stations: int) -> None:
        self.heard_by = np.full(stations, UNKNOWN)
        self._lost = np.zeros(stations, int)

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
