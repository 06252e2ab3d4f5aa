"""Sizes and selectivities as measured. They start as the past season's, which fades in a few rounds."""

from collections.abc import Collection, Sequence
from dataclasses import replace

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.demand import Demand
from meshjoin.query.join import Join

NEWEST_WEIGHT = 0.25


class Usage:
    def __init__(self, deployment: Deployment) -> None:
        tables = deployment.settings.tables
        self._period_ms = np.array(
            [tables[s.kind].period_ms if s.kind in tables else 1 for s in deployment.stations]
        )
        self.expected: dict[Join, Demand] = {}
        self.measured: dict[Join, Demand] = {}

    def follow(self, expected: Sequence[Demand]) -> None:
        self.expected = {demand.join: demand for demand in expected}
        self.measured = {join: self.measured.get(join, demand) for join, demand in self.expected.items()}

    def note_round(self, sent: np.ndarray, spoke: np.ndarray, sited: Collection[Join]) -> None:
        """While a query is on a site, nothing shows what bands would have let through."""
        for join, demand in self.measured.items():
            if join not in sited:
                sends, speaks = (
                    _blend(demand.sends, sent & join.sources),
                    _blend(demand.speaks, spoke & join.sources),
                )
                self.measured[join] = replace(demand, sends=sends, speaks=speaks)

    def note_window(self, join: Join, stations: np.ndarray) -> None:
        """`stations` has an element for each reading that matched."""
        if demand := self.measured.get(join):
            counts = np.bincount(stations, minlength=len(self._period_ms))
            matches = _blend(demand.matches, np.minimum(counts * self._period_ms / join.query.size_ms, 1))
            self.measured[join] = replace(demand, matches=matches)


def _blend(old: np.ndarray, new: np.ndarray) -> np.ndarray:
    return old + NEWEST_WEIGHT * (new - old)
