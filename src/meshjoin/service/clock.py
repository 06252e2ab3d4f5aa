"""The mesh's time, as a base or an emulator tells it. To the programs, it never goes back."""

import time
from typing import Protocol


class Clock(Protocol):
    def now_ms(self) -> int: ...

    def note_stamp(self, at_ms: int) -> None:
        """A gateway has said what time it is."""

    def seconds_until(self, time_ms: int) -> float: ...


class WallClock:
    """If the machine's clock is set back, this one stands still until that has caught up."""

    def __init__(self, start_unix_ms: int) -> None:
        self._start_unix_ms, self._now_ms = start_unix_ms, 0

    def now_ms(self) -> int:
        self._now_ms = max(self._now_ms, self.true_ms())
        return self._now_ms

    def true_ms(self) -> int:
        return time.time_ns() // 1_000_000 - self._start_unix_ms

    def note_stamp(self, at_ms: int) -> None:
        """No gateway can move it."""

    def seconds_until(self, time_ms: int) -> float:
        return max(time_ms - self.true_ms(), 0) / 1000


class EmulatedClock:
    """That of an emulator, which may run at any speed. It moves only when a gateway speaks."""

    def __init__(self) -> None:
        self._now_ms = 0

    def now_ms(self) -> int:
        return self._now_ms

    def note_stamp(self, at_ms: int) -> None:
        self._now_ms = max(self._now_ms, at_ms)

    def seconds_until(self, time_ms: int) -> float:
        return 0 if time_ms <= self._now_ms else float("inf")
