"""The clock that a node's program reads, and the stamps of its readings.

It follows the node's `Reckoning`, and keeps true what the log and the proofs take for granted:

- **It never goes back.** A correction is slewed, at up to SLEW times faster or slower than the ticks.
- **No reading is stamped before a time that the program has been given,** so a span that has been vouched for
  gains none.
- **Records are at most a period apart, unless the node was paused.** The clock waits at the end of a period
  for the sampling timer. If it is too far ahead to wait, a blank record fills the gap.

A sensor that keeps time costs nearly no bits for its stamps. So a stamp stays on the sensor's beat for as
long as that is within BEAT_MS of the reckoning.
"""

from meshjoin.net.ports import NEVER
from meshjoin.net.reckoning import Reckoning

SLEW = 8
BEAT_MS = 50
TIMER_MS = 2  # by which a timer may be late, and still be given the time that it was set for


class Stamps:
    def __init__(self, reckoning: Reckoning, ticks_us: int, period_ms: int, worst_ppb: int) -> None:
        """A node that has no sensor has a period of NEVER."""
        self.now_ms = 0
        self._reckoning, self._period_ms, self._worst = reckoning, period_ms, worst_ppb
        self._slack_us = 0 if period_ms == NEVER else period_ms * worst_ppb // 1_000_000 + 2_000
        self._from_ticks_us, self._from_us = ticks_us, reckoning.time_at(ticks_us)  # of the slew
        self._sampled_us = self._recorded_ms = 0  # the sampling timer's last tick, and the last record

    def follow(self, sampled_us: int, recorded_ms: int) -> None:
        """Takes up from the log's newest record, which may be ahead of the reckoning."""
        self._sampled_us, self._recorded_ms, self.now_ms = sampled_us, recorded_ms, recorded_ms
        self._from_us = max(self._from_us, 1000 * recorded_ms)

    def correct(self, ticks_us: int, reckoning: Reckoning) -> None:
        self._from_ticks_us, self._from_us = ticks_us, self._slewed_us(ticks_us)
        self._reckoning = reckoning

    def advance(self, ticks_us: int, timer_ms: int) -> list[int]:
        """To an event that is no sample. Returns the blanks to record first."""
        time_ms, blanks = self._slewed_us(ticks_us) // 1000, list[int]()
        if 0 < time_ms - timer_ms <= TIMER_MS:
            time_ms = timer_ms
        if self._has_run(ticks_us):
            blanks = self._blanks_before(time_ms - BEAT_MS)
            time_ms = min(time_ms, self._recorded_ms + self._period_ms)
        self.now_ms = max(self.now_ms, time_ms)
        return blanks

    def stamp(self, ticks_us: int) -> list[int]:
        """To a tick of the sampling timer, whose stamp `now_ms` then is. Returns blanks too."""
        time_ms, beat_ms = self._slewed_us(ticks_us) // 1000, self._recorded_ms + self._period_ms
        if self._is_a_period(ticks_us - self._sampled_us) and abs(time_ms - beat_ms) <= BEAT_MS:
            time_ms = beat_ms
        time_ms = max(time_ms, self.now_ms, self._recorded_ms + 1)
        blanks = self._blanks_before(time_ms) if self._has_run(ticks_us) else []
        self._sampled_us, self._recorded_ms, self.now_ms = ticks_us, time_ms, time_ms
        return blanks

    def backdate(self, ticks_us: int, next_ticks_us: int, next_ms: int) -> int:
        """The stamp of a record from before the time was known, given that of the record after it."""
        time_ms, beat_ms = self._reckoning.time_at(ticks_us) // 1000, next_ms - self._period_ms
        since_us = next_ticks_us - ticks_us
        leeway_ms = BEAT_MS + self._reckoning.own_bound_us(ticks_us, self._worst) // 1000
        if self._is_a_period(since_us) and abs(time_ms - beat_ms) <= leeway_ms:
            time_ms = beat_ms
        elif since_us <= 1000 * self._period_ms + self._slack_us:
            time_ms = max(time_ms, beat_ms)
        return min(time_ms, next_ms - 1)

    def bound_ms(self, ticks_us: int, stamp_ms: int) -> int:
        """On how far that stamp of that tick is from the truth."""
        off_us = abs(1000 * stamp_ms - self._reckoning.time_at(ticks_us))
        return (off_us + self._reckoning.bound_us(ticks_us, self._worst)) // 1000 + 1

    def ticks_at(self, time_ms: int, ticks_us: int) -> int:
        """When the clock will show that time, unless a sample or a correction comes first."""
        if time_ms <= self.now_ms or time_ms >= NEVER:
            return ticks_us if time_ms < NEVER else NEVER
        beat_ms = self._recorded_ms + self._period_ms
        if time_ms > beat_ms and self._has_run(ticks_us):
            time_ms = max(time_ms, beat_ms + BEAT_MS + TIMER_MS + 1)
        ahead_us = 1000 * time_ms - self._from_us
        soonest_us, latest_us = (
            self._from_ticks_us + ahead_us // SLEW + 1,
            self._from_ticks_us + ahead_us * SLEW,
        )
        return min(max(self._reckoning.ticks_at(1000 * time_ms), soonest_us), latest_us)

    def _slewed_us(self, ticks_us: int) -> int:
        since_us = max(ticks_us - self._from_ticks_us, 0)
        least_us, most_us = self._from_us + since_us // SLEW, self._from_us + since_us * SLEW
        return min(max(self._reckoning.time_at(ticks_us), least_us), most_us)

    def _has_run(self, ticks_us: int) -> bool:
        """The sampling timer is not overdue, as it would be after a pause."""
        return (ticks_us - self._sampled_us - self._slack_us) // 1000 < self._period_ms

    def _is_a_period(self, since_us: int) -> bool:
        return abs(since_us - 1000 * self._period_ms) < self._slack_us

    def _blanks_before(self, time_ms: int) -> list[int]:
        blanks = []
        while time_ms - self._recorded_ms > self._period_ms:
            self._recorded_ms += self._period_ms
            blanks.append(self._recorded_ms)
        return blanks
