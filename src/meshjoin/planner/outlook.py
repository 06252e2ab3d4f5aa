"""Where each source's values are likely to go next, from the latest rounds that the base has seen.

Only energy depends on this. A bad forecast makes a source send readings that it need not have
sent, or makes the base ask for ones that it did not.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import Values
from meshjoin.query.boxes import Boxes


class Reach(NamedTuple):
    """How far a forecast looks: rounds of trend, multiples of the noise, and a few units besides."""

    rounds: float
    noises: float
    units: int


NEAR = Reach(1.5, 1.3, 0)
FAR = Reach(4, 2.2, 1)
REMOTE = (Reach(60, 12, 20), Reach(25, 6, 6), Reach(10, 3.5, 3))


class Outlook:
    def __init__(self, typical: np.ndarray, has_typical: np.ndarray, limits: Boxes) -> None:
        """Until a source has been seen, it is expected to be at its `typical` values."""
        self.level = typical.astype(float)
        self.has_level = has_typical.copy()
        self.seen_ms = np.full(len(typical), -1)
        self.streak = np.zeros(len(typical), int)  # of rounds in which it has been seen
        self.latest = Boxes(typical.copy(), typical.copy())
        self._limits = limits
        self._trend = np.zeros(typical.shape)
        self._noise = np.ones(typical.shape)

    def observe(self, index: int, end_ms: int, round_ms: int, readings: Sequence[Values]) -> None:
        if not readings or end_ms <= self.seen_ms[index]:
            return
        follows = self.seen_ms[index] == end_ms - round_ms
        half = (len(readings) + 1) // 2
        for column, values in enumerate(zip(*readings, strict=True)):
            at = (index, column)
            low, high, level = min(values), max(values), sum(values) / len(values)
            trend = (
                level - self.level[at] if follows else 2 * (sum(values[-half:]) - sum(values[:half])) / half
            )
            drift = trend / len(values)
            wobble = [value - drift * position for position, value in enumerate(values)]
            noise = (max(wobble) - min(wobble)) / 2
            self._noise[at] = noise = noise if self.seen_ms[index] < 0 else (noise + 2 * self._noise[at]) / 3
            doubt = noise if follows else 2.5 * noise  # a trend that noise could explain is none
            self._trend[at] = trend - max(-doubt, min(trend, doubt))
            self.level[at], self.latest.lo[at], self.latest.hi[at] = level, low, high
        self.streak[index] = self.streak[index] + 1 if follows else 1
        self.seen_ms[index], self.has_level[index] = end_ms, True

    def forecast(self, reach: Reach, end_ms: int, bands: Boxes) -> Boxes:
        """A source that was silent in the round ending at `end_ms` is taken to be still in its band."""
        fresh = (self.seen_ms >= end_ms)[:, None]
        bounded = ~fresh & (bands.lo[:, :1] <= bands.hi[:, :1])
        level = np.where(bounded, np.clip(self.level, bands.lo, bands.hi), self.level)
        trend, margin = fresh * self._trend * reach.rounds, self._noise * reach.noises + reach.units
        lo = np.floor(level + np.minimum(trend, 0) - margin).astype(np.int64)
        hi = np.ceil(level + np.maximum(trend, 0) + margin).astype(np.int64)
        lo = np.where(fresh, np.minimum(lo, self.latest.lo), np.where(bounded, np.maximum(lo, bands.lo), lo))
        hi = np.where(fresh, np.maximum(hi, self.latest.hi), np.where(bounded, np.minimum(hi, bands.hi), hi))
        return Boxes(np.clip(lo, *self._limits), np.clip(hi, *self._limits))
