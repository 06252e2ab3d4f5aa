"""How much each node's radio has used, as far as the base can tell.

The base knows the tree and what went up and down it, so it keeps the accounts with the planner's cost
model. Busy nodes report their fuel gauge now and then, which corrects the model where it matters.
Start-up is left out of the rate, as it is spent only once.
"""

from contextlib import suppress

import numpy as np

from meshjoin.base.store import Store, StoreError
from meshjoin.deployment import Deployment
from meshjoin.planner.energy import days_left

SHORTEST_SAMPLE_MS = 60_000


class Batteries:
    def __init__(self, deployment: Deployment, store: Store) -> None:
        self._deployment = deployment
        self._store = store
        self._since_ms = deployment.settings.warmup_ms
        size = len(deployment.stations)
        saved = store.state("batteries") or ([0.0] * size, [0.0] * size, [None] * size)
        self._model_mj = np.array(saved[0])  # since the first plan
        self._warmup_mj = np.array(saved[1])  # the part of that which went on start-up
        self._unmodelled_mj = np.array(saved[2], float)  # what its first report showed had gone besides

    @property
    def _radio_mj(self) -> np.ndarray:
        return np.maximum(self._model_mj - self._warmup_mj, 0)

    def charge(self, now_ms: int, spent_mj: np.ndarray) -> None:
        self._model_mj += spent_mj
        if now_ms < self._since_ms:
            self._warmup_mj = self._model_mj.copy()

    def read_gauge(self, now_ms: int, station: int, level_mj: int) -> None:
        capacity_mj = 1000 * self._deployment.battery_j(self._deployment.stations[station])
        radio_mj = capacity_mj - level_mj - self._idle_mj(now_ms)
        if now_ms < self._since_ms or np.isnan(self._unmodelled_mj[station]):
            self._unmodelled_mj[station] = radio_mj - self._model_mj[station]
        self._model_mj[station] = radio_mj - self._unmodelled_mj[station]

    def spent_mj(self, now_ms: int) -> np.ndarray:
        """Since warm-up, idling included."""
        return self._radio_mj + self._idle_mj(max(now_ms - self._since_ms, 0) + 10 * SHORTEST_SAMPLE_MS)

    def used_j(self, now_ms: int) -> np.ndarray:
        return (self._model_mj + np.nan_to_num(self._unmodelled_mj) + self._idle_mj(now_ms)) / 1000

    def radio_mw(self, now_ms: int) -> np.ndarray:
        return self._radio_mj / max(now_ms - self._since_ms, SHORTEST_SAMPLE_MS) * 1000

    def days_left(self, now_ms: int) -> np.ndarray:
        """By station, if the weather since warm-up went on."""
        return days_left(self._deployment, self.radio_mw(now_ms), self.used_j(now_ms))

    def save(self) -> None:
        unmodelled_mj = [None if np.isnan(mj) else round(mj) for mj in self._unmodelled_mj.tolist()]
        accounts = [mj.round(1).tolist() for mj in (self._model_mj, self._warmup_mj)]
        with suppress(StoreError):  # the next round saves them again
            self._store.put_state("batteries", [*accounts, unmodelled_mj])

    def _idle_mj(self, span_ms: int) -> float:
        return self._deployment.settings.hardware.idle_mw * span_ms / 1000
