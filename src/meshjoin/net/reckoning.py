"""What a node makes of its ticks: the time, and a bound on how far that is from the truth.

A *tick* here is a microsecond by the node's own crystal, counted from its boot. The bound rests on the data
sheet alone. However well the rate has been learnt, it grows as if the crystal had since done its worst.
"""

from typing import NamedTuple

WANDER = 0.25  # of the data sheet's error, that temperature adds to it
EXCHANGES_US = 10_000  # that the time can lose on its way from a gateway, in the ticks of all the hops
_BILLION = 1_000_000_000


def worst_ppb(drift_ppm: float) -> int:
    """By which a crystal can be fast or slow."""
    return round(1000 * drift_ppm * (1 + WANDER)) + 1


class Reckoning(NamedTuple):
    ticks_us: int
    time_us: int
    """At that tick."""
    rate_ppb: int
    """By which time runs faster than ticks. It is never beyond `worst_ppb`."""
    origin_us: int
    """The time has come from a gateway since then."""

    def time_at(self, ticks_us: int) -> int:
        since_us = ticks_us - self.ticks_us
        return self.time_us + since_us + since_us * self.rate_ppb // _BILLION

    def ticks_at(self, time_us: int) -> int:
        """The first by which it is that late, or the one after."""
        since_us = time_us - self.time_us
        return self.ticks_us + since_us - since_us * self.rate_ppb // (_BILLION + self.rate_ppb) + 1

    def bound_us(self, ticks_us: int, worst: int) -> int:
        """Every node that has held this time since its origin may have had its rate wholly wrong."""
        inherited_us = max(self.time_us - self.origin_us, 0) * 2 * worst // _BILLION
        return EXCHANGES_US + inherited_us + self.own_bound_us(ticks_us, worst)

    def own_bound_us(self, ticks_us: int, worst: int) -> int:
        """The part that this node's crystal adds, before or after the tick at which it was told."""
        return abs(ticks_us - self.ticks_us) * (worst + abs(self.rate_ppb)) // (_BILLION - worst)
