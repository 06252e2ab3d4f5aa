"""Where the base's numbers for reports and queries start from, once a run has been resumed.

Its folder may be a copy that has been put back, and mesh time has then gone back with it. Real time has not,
so it serves instead, in microseconds: no base gives out numbers as fast. If the machine's clock has been set
back, this one goes on from the last number in the run's log.
"""

import time
from typing import NamedTuple


class NumberClock(NamedTuple):
    """It reads the same in every process of one machine."""

    ahead_us: int  # of the monotonic clock

    @classmethod
    def after(cls, last_number: int) -> "NumberClock":
        return cls(max(time.time_ns() // 1000, last_number) - time.monotonic_ns() // 1000)

    def now(self) -> int:
        return time.monotonic_ns() // 1000 + self.ahead_us
