"""Which followers must be awake: those of the leads that pass their predicates, until the joins are due."""

import numpy as np

from meshjoin.base.control.statistics import Statistics
from meshjoin.node.fragments import Fragments
from meshjoin.planner.workload import Workload


class Followers:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._pending: dict[int, int] = {}  # by the end of a window: the followers that it needs

    def needed(self, plan: Fragments, statistics: Statistics, leads: np.ndarray, end_ms: int) -> np.ndarray:
        """A mask by station, after the round that ended then."""
        stations, followers, awaited = self._workload.deployment.stations, 0, 0
        self._pending = {ms: each for ms, each in self._pending.items() if ms > end_ms + plan.round_ms}
        for station in np.flatnonzero(leads).tolist():
            source = plan.number_of[stations[station].node]
            for values in statistics.latest.get(station, ()):
                followers |= plan.followers(source, values)
                for window, partners in plan.followers_by_window(source, values):
                    last_end_ms = window.last_end_ms(end_ms - 1)
                    self._pending[last_end_ms] = self._pending.get(last_end_ms, 0) | partners
            # A digest that came all the way may have waited in vain, if the lead's news was lost.
            for values in statistics.held.pop(station, ()):
                awaited |= plan.followers(source, values)
        for each in self._pending.values():
            followers |= each
        return self._mask(followers, plan) | self._mask(awaited, plan) & (statistics.spoke_ms < end_ms)

    def _mask(self, sources: int, plan: Fragments) -> np.ndarray:
        mask, data = (
            np.zeros(len(self._workload.deployment.stations), bool),
            sources.to_bytes(plan.size // 8 + 1, "little"),
        )
        mask[self._workload.station_of] = np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little")[
            : plan.size
        ]
        return mask
