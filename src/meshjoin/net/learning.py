"""How a node's `Reckoning` follows the times that it is told.

There are two ways to the rate, and the one that is likely to be nearer the truth is taken:

- Two times, far apart. That is the better in the long run, whoever tells them. But it takes the sources'
  corrections for drift, so among nodes that have all just started it amplifies errors from hop to hop.
- Two readings of one source's own crystal, and the rate that it has learnt for that. No correction disturbs
  those, so a few seconds between them are enough.

What is *likely* only steers effort. No promise rests on it.
"""

from math import hypot

from meshjoin.net.reckoning import Reckoning
from meshjoin.wire.time_frames import TICKS_WRAP_US, Now

EXCHANGE_US = 20  # that one exchange is likely to add, as both ends count at 32,768 Hz
MOST_COMPARED = 4
WANDER_US = 5_000_000_000  # in which a rate is likely to change by as much as it can be out


class Learner:
    def __init__(self, worst_ppb: int) -> None:
        self.reckoning: Reckoning | None = None
        self.compared: dict[int, tuple[int, int]] = {}
        """By source, the latest last: a tick of this node's, and the source's at that moment."""
        self._worst_ppb, self._worst = worst_ppb, worst_ppb / 1e9
        self._error_us = 0.0  # when it was last told
        self._rate_error, self._rated_us = self._worst, 0  # and the tick at which that held
        self._anchor = 0, 0, 0.0  # a tick, its time, and the error of that

    @property
    def has_rate(self) -> bool:
        return 2 * self._rate_error < self._worst

    def error_us(self, ticks_us: int) -> int:
        return round(hypot(self._error_us, self.growth_us(ticks_us)))

    def growth_us(self, ticks_us: int) -> float:
        """Of the error, from when it was last told until then."""
        told_us = self.reckoning.ticks_us if self.reckoning else 0
        return abs(ticks_us - told_us) * self.rate_error((told_us + ticks_us) // 2)

    def rate_error(self, ticks_us: int) -> float:
        return min(self._rate_error + self._worst * abs(ticks_us - self._rated_us) / WANDER_US, self._worst)

    def learn(self, ticks_us: int, source: int, now: Now, origin_us: int) -> None:
        error_us = hypot(now.error_us, EXCHANGE_US)
        rates = [(self.rate_error(ticks_us), self.reckoning.rate_ppb / 1e9 if self.reckoning else 0.0)]
        rates += self._by_times(ticks_us, now.time_us, error_us) + self._by_crystal(ticks_us, source, now)
        self._rate_error, rate = min(rates, key=lambda each: each[0])
        rate_ppb = min(max(round(1e9 * rate), -self._worst_ppb), self._worst_ppb)
        self.reckoning = Reckoning(ticks_us, now.time_us, rate_ppb, origin_us)
        self._error_us, self._rated_us = error_us, ticks_us

    def _wandered(self, span_us: int) -> float:
        """By which the rate is likely to differ from its mean over that span."""
        return self._worst * span_us / 2 / WANDER_US

    def _by_times(self, ticks_us: int, time_us: int, error_us: float) -> list[tuple[float, float]]:
        """The likely error of a rate, and that rate, if there is one."""
        from_ticks_us, from_us, from_error_us = self._anchor
        if self.reckoning is None or (span_us := ticks_us - from_ticks_us) <= 0:
            self._anchor = ticks_us, time_us, error_us
            return []
        measured, wandered = (error_us + from_error_us) / span_us, self._wandered(span_us)
        if 4 * wandered > measured or 2 * error_us < from_error_us:  # a longer span would gain little
            self._anchor = ticks_us, time_us, error_us
        return (
            [(measured + wandered, (time_us - from_us) / span_us - 1)] if 8 * measured < self._worst else []
        )

    def _by_crystal(self, ticks_us: int, source: int, now: Now) -> list[tuple[float, float]]:
        own_us, theirs_us = self.compared.pop(source, (ticks_us, now.ticks_us))
        span_us, half_us = ticks_us - own_us, TICKS_WRAP_US // 2
        gained_us = (now.ticks_us - theirs_us - span_us + half_us) % TICKS_WRAP_US - half_us
        is_same_life = abs(gained_us) <= 2 * self._worst * span_us + 4 * EXCHANGE_US
        self.compared[source] = (own_us, theirs_us) if is_same_life else (ticks_us, now.ticks_us)
        if len(self.compared) > MOST_COMPARED:
            del self.compared[next(iter(self.compared))]
        if span_us <= 0 or not is_same_life:
            return []
        error = hypot(EXCHANGE_US / span_us, now.rate_error * self._worst, self._wandered(span_us))
        return [(error, gained_us / span_us + now.rate * self._worst)]
