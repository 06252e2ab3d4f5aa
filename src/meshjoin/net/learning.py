"""How a node's `Reckoning` follows the times that it is told.

Nodes that learn from each other can amplify an error from hop to hop. So each says by how much its time is
*likely* to be out, and another takes its time, or works out a rate from it, only if that is a gain. These
figures steer effort. No promise rests on them.
"""

from math import hypot

from meshjoin.net.reckoning import Reckoning

EXCHANGE_US = 20  # that one exchange is likely to add, as both ends count at 32,768 Hz
WANDER_US = 5_000_000_000  # in which a rate is likely to change by as much as it can be out


class Learner:
    def __init__(self, worst_ppb: int) -> None:
        self.reckoning: Reckoning | None = None
        self._worst = worst_ppb
        self._error_us = 0.0  # when it was last told
        self._rate_error, self._rated_us = worst_ppb / 1e9, 0  # and the tick at which that held
        self._anchor = 0, 0, 0.0  # from which the rate is measured: a tick, its time, and the error of that

    def error_us(self, ticks_us: int) -> int:
        return round(hypot(self._error_us, self.growth_us(ticks_us)))

    def growth_us(self, ticks_us: int) -> float:
        """Of the error, from when it was last told until then."""
        told_us = self.reckoning.ticks_us if self.reckoning else 0
        return abs(ticks_us - told_us) * self._rate_error_at((told_us + ticks_us) // 2)

    def learn(self, ticks_us: int, time_us: int, source_error_us: int, origin_us: int, must: bool) -> None:
        """It was that time at that tick. It is taken if that is a gain, or if it `must` be."""
        error_us, before = hypot(source_error_us, EXCHANGE_US), self.reckoning
        if before is None:
            self._anchor, self._rated_us = (ticks_us, time_us, error_us), ticks_us
        elif not must and error_us >= self.error_us(ticks_us):
            return
        rate_ppb = self._rate_ppb(ticks_us, time_us, error_us, before.rate_ppb) if before else 0
        self.reckoning, self._error_us = Reckoning(ticks_us, time_us, rate_ppb, origin_us), error_us

    def _rate_error_at(self, ticks_us: int) -> float:
        worst = self._worst / 1e9
        return min(self._rate_error + worst * abs(ticks_us - self._rated_us) / WANDER_US, worst)

    def _rate_ppb(self, ticks_us: int, time_us: int, error_us: float, known_ppb: int) -> int:
        from_ticks_us, from_us, from_error_us = self._anchor
        if (span_us := ticks_us - from_ticks_us) <= 0:
            return known_ppb
        measured, wandered = hypot(error_us, from_error_us) / span_us, self._worst / 1e9 * span_us / 2 / WANDER_US
        if 4 * wandered > measured or 2 * error_us < from_error_us:  # a longer span would gain little
            self._anchor = ticks_us, time_us, error_us
        if measured + wandered >= self._rate_error_at(ticks_us):
            return known_ppb
        self._rate_error, self._rated_us = measured + wandered, ticks_us
        rate_ppb = (time_us - from_us - span_us) * 1_000_000_000 // span_us
        return min(max(rate_ppb, -self._worst), self._worst)
