"""How much each node's radio has used, as far as the base can tell.

The base keeps the accounts with the planner's cost model. Busy nodes report their fuel gauge now and then,
which corrects the model where it matters. Start-up is left out of the rate, as it is spent only once.
"""

from itertools import repeat
from typing import Any, NamedTuple

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.energy import days_left

SHORTEST_SAMPLE_MS = 60_000
FORECAST_MARGIN = 1.4  # the accounts miss repairs, and have been as low as 0.73 of what a busy radio used


class Gauges(NamedTuple):
    """By station, at one moment."""

    radio_mw: np.ndarray
    used_j: np.ndarray
    days_left: np.ndarray


class Batteries:
    """Arrays are by station."""

    def __init__(self, deployment: Deployment, state: Any = None) -> None:
        self._deployment, settings, size = deployment, deployment.settings, len(deployment.stations)
        self._fitted_ms = [station.fitted_ms for station in deployment.stations]
        self._new_ms = np.maximum(self._fitted_ms, settings.switched_on_ms)
        self._since_ms = np.maximum(self._fitted_ms, settings.warmup_ms)
        saved: list[list] = [[0.0] * size, [0.0] * size, [None] * size]
        (season_ms,) = state[4] if state and state[4:] else [settings.switched_on_ms]
        for index, (*accounts, fitted_ms) in enumerate(
            zip(*[*state, repeat(0)][:4], strict=False) if state else ()
        ):
            if index < size and self._new_ms[index] == max(fitted_ms, season_ms):  # the same battery
                saved[0][index], saved[1][index], saved[2][index] = accounts
        self._model_mj = np.array(saved[0])  # since the first plan
        self._warmup_mj = np.array(saved[1])  # the part of that which went on start-up
        self._unmodelled_mj = np.array(saved[2], float)  # what its gauge showed had gone besides, at start-up
        self._gauged_mj = np.zeros(size)  # the part of `spent_mj` that its gauge has borne out in this life

    @property
    def state(self) -> list[list]:
        unmodelled_mj = [None if np.isnan(mj) else round(mj) for mj in self._unmodelled_mj.tolist()]
        return [
            self._model_mj.round(1).tolist(),
            self._warmup_mj.round(1).tolist(),
            unmodelled_mj,
            self._fitted_ms,
            [self._deployment.settings.switched_on_ms],
        ]

    @property
    def spent_mj(self) -> np.ndarray:
        """By the radio, since start-up."""
        return np.maximum(self._model_mj - self._warmup_mj, 0)

    def charge(self, now_ms: int, spent_mj: np.ndarray) -> None:
        self._model_mj += spent_mj
        if now_ms < self._deployment.settings.warmup_ms:
            self._warmup_mj = self._model_mj.copy()

    def read_gauge(self, now_ms: int, station: int, level_mj: int) -> None:
        capacity_mj = 1000 * self._deployment.battery_j(self._deployment.stations[station])
        radio_mj = capacity_mj - level_mj - self._idle_mj(now_ms)[station]
        if is_first := now_ms < self._since_ms[station] or np.isnan(self._unmodelled_mj[station]):
            self._unmodelled_mj[station] = radio_mj - self._model_mj[station]
        self._model_mj[station] = radio_mj - self._unmodelled_mj[station]
        self._gauged_mj[station] = 0 if is_first else self.spent_mj[station]

    def used_j(self, now_ms: int) -> np.ndarray:
        return (self._model_mj + np.nan_to_num(self._unmodelled_mj) + self._idle_mj(now_ms)) / 1000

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
