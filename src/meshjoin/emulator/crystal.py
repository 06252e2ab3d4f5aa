"""A battery node's crystal, which no program may look into.

It has a fixed error within the scenario's `drift_ppm`, and wanders by up to a quarter as much: half of that
with the day, and half with the weather, in cycles of half an hour to three hours. It follows from the seed
and the node alone, so every process that needs it makes its own.
"""

import math
from random import Random

from meshjoin.net.reckoning import WANDER

DAY_S, SHORTEST_CYCLE_S, LONGEST_CYCLE_S = 86_400, 1_800, 10_800
STEADY_US = 20_000_000  # for which its rate is constant
GRAIN_US = 31  # of a counter at 32,768 Hz, with which a radio notes when a frame ends


class Crystal:
    def __init__(self, seed: int, node: int, drift_ppm: float) -> None:
        rng = Random(f"crystal/{seed}/{node}")
        self.error_ppm = rng.uniform(-drift_ppm, drift_ppm)
        self._swing_ppm = drift_ppm * WANDER / 2
        periods_s = DAY_S, rng.uniform(SHORTEST_CYCLE_S, LONGEST_CYCLE_S)
        self._cycles = [(math.tau / period_s, rng.uniform(0, math.tau)) for period_s in periods_s]
        self._from_us, self._lead_us, self._gain_us = -STEADY_US, 0, 0
        self._booted_us = 0

    def boot(self, true_us: int) -> None:
        self._booted_us = self._count_us(true_us)

    def ticks_us(self, true_us: int) -> int:
        """What the crystal has counted since the boot, at that true time."""
        return self._count_us(true_us) - self._booted_us

    def true_us(self, ticks_us: int, now_us: int) -> int:
        """A time by which it has counted so far, or an earlier one if that is a long way off."""
        ahead_us = ticks_us - self.ticks_us(now_us)
        if ahead_us > STEADY_US:
            return now_us + ahead_us - ahead_us // 500
        true_us = now_us + max(ahead_us - ahead_us * self._gain_us // STEADY_US, 0)
        while (short_us := ticks_us - self.ticks_us(true_us)) > 0:
            true_us += short_us
        return true_us

    def _count_us(self, true_us: int) -> int:
        if not 0 <= true_us - self._from_us < STEADY_US:
            self._from_us = true_us - true_us % STEADY_US
            self._lead_us = self._lead_at(self._from_us)
            self._gain_us = self._lead_at(self._from_us + STEADY_US) - self._lead_us
        return true_us + self._lead_us + (true_us - self._from_us) * self._gain_us // STEADY_US

    def _lead_at(self, true_us: int) -> int:
        true_s, lead_us = true_us / 1e6, true_us / 1e6 * self.error_ppm
        for speed, phase in self._cycles:
            lead_us += self._swing_ppm * math.sin(speed * true_s + phase) / speed
        return round(lead_us)
