"""How much each node's radio has used, as far as the base can tell.

The base keeps the accounts with the planner's cost model. Busy nodes report their fuel gauge now and then,
which corrects the model where it matters. Start-up is left out of the rate, as it is spent only once.
The rate belongs to a node's work, and what is left to its battery. So a new battery changes only the latter.
"""

from itertools import repeat
from typing import Any, NamedTuple

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.energy import days_left

SHORTEST_SAMPLE_MS = 60_000
FORECAST_MARGIN = 1.4  # the accounts miss repairs, and have been as low as 0.73 of what a busy radio used
MOST_SURPLUS_MJ = 50_000
"""If a gauge shows more than this above the accounts, its battery was changed, or its node was off for days.
That says nothing of the rate. Busy radios report after every 80 mJ, so the model is never so far out."""

_ALL = slice(None)


class Gauges(NamedTuple):
    """By index, at one moment."""

    radio_mw: np.ndarray
    used_j: np.ndarray
    days_left: np.ndarray


class Batteries:
    """Arrays are by index."""

    def __init__(self, deployment: Deployment, state: Any = None) -> None:
        self._deployment, settings, size = deployment, deployment.settings, len(deployment.stations)
        self._fitted_ms = [station.fitted_ms for station in deployment.stations]
        self._new_ms = np.maximum(self._fitted_ms, settings.switched_on_ms)
        self._since_ms = np.maximum(self._fitted_ms, settings.warmup_ms)  # from when its rate is measured
        self._model_mj = np.zeros(size)  # since the first plan, on all its batteries
        self._warmup_mj = np.zeros(size)  # the part of that which went on start-up
        self._earlier_mj = np.zeros(size)  # the part that earlier batteries paid for
        self._unmodelled_mj = np.full(size, np.nan)  # what this battery's gauge first showed had gone besides
        self._gauged_mj = np.zeros(size)  # the part of `spent_mj` that its gauges have borne out
        if state:
            self._restore(state)

    def _restore(self, state: list[list]) -> None:
        """Lists have been added to the state's end, so a stored one may lack the last of them."""
        settings = self._deployment.settings
        (season_ms,) = state[4] if state[4:] else [settings.switched_on_ms]
        columns = [*state[:4], *state[5:], *[repeat(0)] * 4][:7]
        for index, row in zip(range(len(self._new_ms)), zip(*columns, strict=False), strict=False):
            model_mj, warmup_mj, unmodelled_mj, fitted_ms, since_ms, earlier_mj, gauged_mj = row
            if self._new_ms[index] != max(fitted_ms, season_ms):
                if season_ms != settings.switched_on_ms:
                    continue
                unmodelled_mj, earlier_mj = None, model_mj  # a new battery, for the same work
            self._since_ms[index] = max(since_ms or fitted_ms, settings.warmup_ms)
            self._model_mj[index], self._warmup_mj[index] = model_mj, warmup_mj
            self._earlier_mj[index], self._gauged_mj[index] = earlier_mj, gauged_mj
            self._unmodelled_mj[index] = unmodelled_mj

    @property
    def state(self) -> list[list]:
        unmodelled_mj = [None if np.isnan(mj) else round(mj) for mj in self._unmodelled_mj.tolist()]
        return [
            self._model_mj.round(1).tolist(),
            self._warmup_mj.round(1).tolist(),
            unmodelled_mj,
            self._fitted_ms,
            [self._deployment.settings.switched_on_ms],
            self._since_ms.tolist(),
            self._earlier_mj.round().astype(int).tolist(),
            self._gauged_mj.round().astype(int).tolist(),
        ]

    @property
    def spent_mj(self) -> np.ndarray:
        """By the radio, since start-up."""
        return np.maximum(self._model_mj - self._warmup_mj, 0)

    def charge(self, now_ms: int, spent_mj: np.ndarray | float, to: int | slice = _ALL) -> None:
        self._model_mj[to] += spent_mj
        if now_ms < self._deployment.settings.warmup_ms:
            self._warmup_mj = self._model_mj.copy()

    def read_gauge(self, now_ms: int, index: int, level_mj: int) -> None:
        capacity_mj = 1000 * self._deployment.battery_j(self._deployment.stations[index])
        radio_mj = capacity_mj - level_mj - self._idle_mj(now_ms)[index]
        unmodelled_mj = radio_mj + self._earlier_mj[index] - self._model_mj[index]
        error_mj = unmodelled_mj - self._unmodelled_mj[index]
        if now_ms < self._since_ms[index] or np.isnan(error_mj) or error_mj < -MOST_SURPLUS_MJ:
            self._unmodelled_mj[index] = unmodelled_mj
        else:
            self._model_mj[index] = radio_mj + self._earlier_mj[index] - self._unmodelled_mj[index]
            self._gauged_mj[index] = self.spent_mj[index]

    def used_j(self, now_ms: int) -> np.ndarray:
        """Of the battery that it has now."""
        radio_mj = self._model_mj - self._earlier_mj + np.nan_to_num(self._unmodelled_mj)
        return (radio_mj + self._idle_mj(now_ms)) / 1000

    def radio_mw(self, now_ms: int) -> np.ndarray:
        return self.spent_mj / np.maximum(now_ms - self._since_ms, SHORTEST_SAMPLE_MS) * 1000

    def days_left(self, now_ms: int) -> np.ndarray:
        """If the weather since start-up went on. What no gauge has borne out is counted with a margin."""
        doubted = 1 - np.minimum(self._gauged_mj / np.maximum(self.spent_mj, 1e-9), 1)
        radio_mw = self.radio_mw(now_ms) * (1 + (FORECAST_MARGIN - 1) * doubted)
        return days_left(self._deployment, radio_mw, self.used_j(now_ms))

    def gauges(self, now_ms: int) -> Gauges:
        return Gauges(self.radio_mw(now_ms), self.used_j(now_ms), self.days_left(now_ms))

    def _idle_mj(self, now_ms: int) -> np.ndarray:
        return self._deployment.settings.resting_mw * np.maximum(now_ms - self._new_ms, 0) / 1000
