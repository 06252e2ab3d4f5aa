"""Where a query's windows lie. They are `[start, end)`, and each goes by its start.

The mesh knows neither offsets nor zones. It works on a `grid` of plain windows, on whose panes every start
and end falls, and the base puts each window together from those. See journal/decisions/water-days.md.
"""

import math
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cached_property
from typing import Self
from zoneinfo import ZoneInfo

from meshjoin.deployment import DAY_MS
from meshjoin.query.model import TS_LIMIT_MS

SHORT_MS = 60_000
HOUR_MS = 3_600_000
LONGEST_MS = 7 * DAY_MS  # of totals of one table. Any other window must lie in a node's log, and is a day
MONDAY_UNIX_MS = 946_857_600_000  # 3 January 2000, from which DuckDB's `time_bucket` counts too
_EPOCH, _MS = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)


@dataclass(frozen=True)
class LocalClock:
    zone: ZoneInfo
    start_unix_ms: int

    def ahead_ms(self, shown_ms: int) -> int:
        """Of UTC, when it shows what a clock in UTC does at that time of the mesh. A time that it skips or
        repeats is read as before the change."""
        shown = _EPOCH + (self.start_unix_ms + shown_ms) * _MS
        return (shown - shown.replace(tzinfo=self.zone)) // _MS

    @cached_property
    def changes_ms(self) -> frozenset[int]:
        """How far it ever differs from the way it was set at the mesh's start."""
        weeks_ms = range(-2 * LONGEST_MS, TS_LIMIT_MS, LONGEST_MS)
        return frozenset(ms - self.ahead_ms(0) for ms in set(map(self.ahead_ms, weeks_ms)))


@dataclass(frozen=True)
class Windowing:
    size_ms: int
    advance_ms: int
    offset_ms: int = 0  # from a multiple of the advance, while the clocks are as at the mesh's start
    clock: LocalClock | None = None  # if its changes move them

    @classmethod
    def on_clock(cls, size_ms: int, advance_ms: int, offset_ms: int, clock: LocalClock) -> Self:
        """With an offset from its midnight. Raises ValueError."""
        offset_ms = (MONDAY_UNIX_MS + offset_ms - clock.start_unix_ms - clock.ahead_ms(0)) % advance_ms
        if offset_ms % 1000:
            raise ValueError("this mesh did not start on a whole second, so no window can follow a clock")
        if not any(ms % advance_ms for ms in clock.changes_ms):
            return cls(size_ms, advance_ms, offset_ms)
        if advance_ms <= (most_ms := max(clock.changes_ms) - min(clock.changes_ms)):
            change = f"the clocks of {clock.zone.key} change by {most_ms // 60_000} minutes"
            raise ValueError(f"{change}, so the advance must divide that, or be longer")
        return cls(size_ms, advance_ms, offset_ms, clock)

    @property
    def is_rolling(self) -> bool:
        """Whether they hop or are long, so that a join's tuples could not hold their readings."""
        return self.size_ms != self.advance_ms or self.size_ms > SHORT_MS

    @property
    def outlasts_logs(self) -> bool:
        """Whether they may, so that the base must keep their panes."""
        return self.size_ms > DAY_MS

    @property
    def grid(self) -> "Windowing":
        """A source that is destroyed takes its last pane with it, so a week has one for each hour."""
        changes_ms = self.clock.changes_ms if self.clock else ()
        step_ms = math.gcd(self.advance_ms, self.offset_ms, *changes_ms, HOUR_MS * self.outlasts_logs)
        return Windowing(self.size_ms, step_ms)

    @property
    def leap_ms(self) -> int:
        """The most that a change of the clocks adds to a window, or to the wait for the next."""
        return max(self.clock.changes_ms) - min(self.clock.changes_ms) if self.clock else 0

    def fills(self, other: "Windowing") -> bool:
        """Whether each of the other's windows starts and ends where one of these does."""
        if self.clock and (not other.clock or self.clock.zone.key != other.clock.zone.key):
            return False
        changes_ms = other.clock.changes_ms if other.clock and not self.clock else ()
        edges_ms = other.size_ms, other.advance_ms, other.offset_ms - self.offset_ms, *changes_ms
        return not any(ms % self.advance_ms for ms in edges_ms)

    def first_from(self, time_ms: int) -> int:
        """The first that starts at or after this moment."""
        return self._start_of(self._number_from(time_ms))

    def first_ending_from(self, time_ms: int) -> int:
        """The first that ends at or after this moment. It may start before the run does."""
        start_ms = self.first_from(time_ms - self.size_ms - self.leap_ms)
        while self.end_of(start_ms) < time_ms:
            start_ms = self.after(start_ms)
        return start_ms

    def after(self, start_ms: int) -> int:
        return self.first_from(start_ms + 1)

    def last_before(self, time_ms: int) -> int:
        """The last that starts before this moment."""
        return self._start_of(self._number_from(time_ms) - 1)

    def end_of(self, start_ms: int) -> int:
        """Its size later on the clock, unless a change of the clocks could skip all of it."""
        if not self.clock or self.size_ms <= self.leap_ms:
            return start_ms + self.size_ms
        number = self._number_from(start_ms)
        return start_ms + self._start_of(number, self.size_ms) - self._start_of(number)

    def _start_of(self, number: int, later_ms: int = 0) -> int:
        """When the window with that number starts, or the moment at which the clock shows `later_ms` more."""
        time_ms = number * self.advance_ms + self.offset_ms + later_ms
        if not self.clock:
            return time_ms
        shown_ms = time_ms + self.clock.ahead_ms(0)
        return shown_ms - self.clock.ahead_ms(shown_ms)

    def _number_from(self, time_ms: int) -> int:
        number = -((self.offset_ms + self.leap_ms - time_ms) // self.advance_ms)
        while self._start_of(number) < time_ms:
            number += 1
        return number
