"""Dates the lives that lost power before they had learnt the time.

Their records lie between two dated ones, and their ticks show how long each life lasted. So all that is not
known is how the rest of that span, the *slack*, was shared among the outages. The lives are put in its
middle, with a doubt of half of it.

A rollback can leave the very same flash, and each outage may hide one. So two things are not assumed.

- **That nobody has had these readings.** They may have been dated and fetched before the rollback. So the
  node only states the span, as `Undated`, and waits for the base's `Verdict`: see `base/evidence/verdicts`.
- **That nothing was lost where they are put.** The log vouches only for the time that lies within a life
  wherever the slack was. Any other record stands *apart*, with a hole before it.

See journal/decisions/undated-lives.md.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from meshjoin.node.doubts import Doubts
from meshjoin.node.ring import (
    BOOT,
    LAPS,
    MOST_APART_DOUBT,
    MOST_DOUBT,
    READING,
    SURE_MS,
    Record,
    Ring,
    doubt_ms_of,
)
from meshjoin.wire.messages import Verdict

Witness = Callable[[int, int, int, int], None]
"""Is told a reading's position in the ring, its tick in ms, its stamp and its doubt, before the write."""


class _Run(NamedTuple):
    """Of undated records, by their numbers, with the dated ones on either side."""

    first: int
    stop: int
    before: Record
    after: Record
    fast_ppb: int = 0  # by which its ticks are taken to have run fast


class UndatedLives:
    def __init__(
        self,
        ring: Ring,
        dated: Callable[[int], Record | None],
        doubts: Doubts,
        period_ms: int,
        worst_ppb: int,
        witness: Witness,
        booted: int,
    ) -> None:
        """`dated` gives the record of a number, if the log counts it. This life began at `booted`."""
        self._ring, self._dated, self._doubts, self._witness = ring, dated, doubts, witness
        self._period_ms, self._worst = period_ms, worst_ppb
        self._oldest = max(booted - ring.capacity, 0)
        self._run = oldest = self._run_before(booted)
        while oldest and (older := self._run_before(oldest.first - 1)):
            oldest = older
        self.since_ms = oldest.before.ts + 1 if oldest else 0
        """Older holes wait their turn behind `span`, from this time on."""

    @property
    def span(self) -> tuple[int, int] | None:
        """The newest hole that waits for a verdict."""
        return (self._run.before.ts + 1, self._run.after.ts) if self._run else None

    def settle(self, now_ms: int, verdict: Verdict) -> bool:
        """Returns whether the log has changed. A refusal erases nothing, so the next boot asks again."""
        if not (run := self._run) or run.after.ts != verdict.end_ms:
            return False
        if may_date := verdict.may_date and self._dated(run.first - 1) is not None:
            self._date(run)
            self._doubts.renew(run.before.ts, now_ms)
        self._run = self._run_before(run.first - 1)
        return may_date

    def _run_before(self, stop: int) -> _Run | None:
        """The newest that can be dated."""
        for number in range(stop - 1, self._oldest - 1, -1):
            if self._ring.undated_at(number):
                continue
            before, after = (self._dated(number), self._dated(stop)) if number + 1 < stop else (None, None)
            if before and after and after.kind == BOOT and not (before.is_behind or after.is_behind):
                for fast_ppb in 0, self._worst:  # a long life can gain more than short outages took
                    slack_ms, bound_ms = self._measure(run := _Run(number + 1, stop, before, after, fast_ppb))
                    if slack_ms >= 0 and bound_ms <= SURE_MS << MOST_APART_DOUBT:
                        return run
            stop = number
        return None

    def _measure(self, run: _Run) -> tuple[int, int]:
        """Its slack, and how far a stamp may be out."""
        lived_ms = sum(length_ms + 1 for _, length_ms in self._lives(run))
        slack_ms = run.after.ts - run.before.ts - 1 - lived_ms
        ends_ms = max(doubt_ms_of(run.before), doubt_ms_of(run.after), SURE_MS)
        return slack_ms, slack_ms // 2 + ends_ms + 2 * self._worst * lived_ms // 10**9 + SURE_MS

    def _date(self, run: _Run) -> None:
        """Oldest first, so that a power cut leaves a run that can be dated in its turn."""
        slack_ms, bound_ms = self._measure(run)
        doubt = ((bound_ms - 1) // SURE_MS).bit_length()
        doubt += doubt % 2  # as a record that stands apart can hold it
        start_ms = run.before.ts + 1 + slack_ms // 2
        for numbers, length_ms in self._lives(run):
            last_ms = -1
            for number, record, age_ms in self._ages(run, numbers):
                is_sure = bound_ms <= last_ms and age_ms <= length_ms - bound_ms and doubt <= MOST_DOUBT
                stamp_ms, last_ms, position = start_ms + age_ms, age_ms, number % self._ring.capacity
                if record.kind == READING:
                    self._witness(position, record.ts, stamp_ms, SURE_MS << doubt)
                lap = number // self._ring.capacity % LAPS
                self._ring.write(
                    position, Record(stamp_ms, record.kind, record.values, lap, doubt, False, not is_sure)
                )
                self._doubts.note(stamp_ms, SURE_MS << doubt)
            start_ms += length_ms + 1

    def _lives(self, run: _Run) -> Iterator[tuple[range, int]]:
        """The numbers of each one's records, and its length."""
        first = run.first
        for number in range(run.first + 1, run.stop + 1):
            record = self._ring.undated_at(number)
            if record is None or record.kind == BOOT:
                numbers, first = range(first, number), number
                yield numbers, max((age_ms for _, _, age_ms in self._ages(run, numbers)), default=0)

    def _ages(self, run: _Run, numbers: range) -> Iterator[tuple[int, Record, int]]:
        """Each record's time since the first. They rise, and only a pause leaves more than a period."""
        period_ms, first_ms, ticks_ms, age_ms = self._period_ms, -1, 0, -1
        longest_ms = period_ms + period_ms * self._worst // 10**9 + 3
        for number in numbers:
            if record := self._ring.undated_at(number):
                first_ms = record.ts if first_ms < 0 else first_ms
                since_ms = (record.ts - first_ms) * 10**9 // (10**9 + run.fast_ppb)
                if record.ts - ticks_ms <= longest_ms:
                    since_ms = min(since_ms, age_ms + period_ms)
                ticks_ms, age_ms = record.ts, max(since_ms, age_ms + 1)
                yield number, record, age_ms
