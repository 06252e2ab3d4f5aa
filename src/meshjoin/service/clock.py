"""The mesh's time, as a base or an emulator tells it. To the programs, it never goes back."""

import time
from typing import Protocol

from meshjoin.wire.frame import CLOCK_SKEW_MS

LEAP_MS = 10_000
EMULATED_TICK_MS = 100  # between the stamps by which an emulated clock moves


class Clock(Protocol):
    @property
    def warnings(self) -> list[str]: ...

    def now_ms(self) -> int: ...

    def note_stamp(self, at_ms: int) -> None:
        """A gateway has said what time it is."""

    def seconds_until(self, time_ms: int) -> float: ...


class WallClock:
    """It follows the machine's clock through small corrections, standing still if that is set back.

    A leap may be a mistake, and reports on windows that have yet to come could never be taken back. So it
    then counts the seconds by itself, until the machine's clock is back or a gateway bears that out."""

    def __init__(self, start_unix_ms: int, known_ms: int = 0) -> None:
        """The way from `known_ms`, the last time that was seen before this start, is a leap too."""
        self._start_unix_ms, self._now_ms, self._doubted_ms = start_unix_ms, 0, 0
        is_leap = known_ms and self.machine_ms() - known_ms > LEAP_MS
        self._lead_ms = (known_ms if is_leap else self.machine_ms()) - _uptime_ms()  # as last believed

    @property
    def warnings(self) -> list[str]:
        if not self._doubted_ms:
            return []
        leap = f"{abs(self._doubted_ms) / 1000:,.0f} s {'forward' if self._doubted_ms > 0 else 'back'}"
        return [f"this machine's clock has leapt {leap} from the last sure time, and no gateway bears it out"]

    def now_ms(self) -> int:
        uptime_ms = _uptime_ms()
        leap_ms = self.machine_ms() - uptime_ms - self._lead_ms
        self._doubted_ms = leap_ms if abs(leap_ms) > LEAP_MS else 0
        self._lead_ms += leap_ms - self._doubted_ms
        self._now_ms = max(self._now_ms, uptime_ms + self._lead_ms)
        return self._now_ms

    def machine_ms(self) -> int:
        return time.time_ns() // 1_000_000 - self._start_unix_ms

    def note_stamp(self, at_ms: int) -> None:
        """It is at least the earlier of the two times."""
        machine_ms, uptime_ms = self.machine_ms(), _uptime_ms()
        if abs(at_ms - machine_ms) <= CLOCK_SKEW_MS:
            self._lead_ms = machine_ms - uptime_ms
        else:
            self._lead_ms = max(self._lead_ms, min(at_ms, machine_ms) - uptime_ms)

    def seconds_until(self, time_ms: int) -> float:
        return max(time_ms - self.now_ms(), 0) / 1000


class EmulatedClock:
    """That of an emulator, which may run at any speed. It moves only when a gateway speaks."""

    def __init__(self) -> None:
        self._now_ms, self.warnings = 0, list[str]()

    def now_ms(self) -> int:
        return self._now_ms

    def note_stamp(self, at_ms: int) -> None:
        self._now_ms = max(self._now_ms, at_ms)

    def seconds_until(self, time_ms: int) -> float:
        return 0 if time_ms <= self._now_ms else float("inf")


def _uptime_ms() -> int:
    """It goes on while the machine is suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000
