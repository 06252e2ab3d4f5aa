"""The mesh's time, as a base or an emulator tells it. To the programs, it never goes back."""

import ctypes
import time
from functools import cache
from pathlib import Path
from typing import NamedTuple, Protocol

from meshjoin.wire.frame import CLOCK_SKEW_MS

LEAP_MS = 10_000
EMULATED_TICK_MS = 100  # between the stamps by which an emulated clock moves
ANCHOR = "clock anchor"  # a key of the store's state
TIME_ERROR, TIMEX_BYTES = 5, 512  # see adjtimex(2)


class Anchor(NamedTuple):
    """Until the machine boots again, its uptime tells the time without its clock."""

    boot: str
    booted_unix_ms: int


class Clock(Protocol):
    @property
    def may_lag(self) -> bool:
        """Another clock is ahead of it, and nothing tells which of them is right."""

    @property
    def anchor(self) -> Anchor | None:
        """For the next start, once the time is sure."""

    @property
    def warnings(self) -> list[str]: ...

    def now_ms(self) -> int: ...

    def note_stamp(self, at_ms: int) -> None:
        """A gateway has said what time it is."""

    def seconds_until(self, time_ms: int) -> float: ...


class WallClock:
    """It follows the machine's clock through small corrections, standing still if that is set back.

    A leap may be a mistake, and reports on windows that have yet to come could never be taken back. So it
    then counts the seconds by itself, until the machine's clock is back, or a gateway or NTP bears it out."""

    def __init__(self, start_unix_ms: int, known_ms: int = 0, anchor: tuple[str, int] | None = None) -> None:
        """The way from `known_ms`, the last time that was seen before this start, is a leap too."""
        self._start_unix_ms, self._now_ms, self._doubted_ms = start_unix_ms, 0, 0
        self._refuted_ms = 0  # a leap that a gateway has spoken against
        self.anchor: Anchor | None = None
        if anchor and anchor[0] == _boot():
            known_ms = max(known_ms, anchor[1] + _uptime_ms() - start_unix_ms)
        # Until two clocks have agreed: the lead by what was known before, and by the last gateway.
        self._rivals_ms: tuple[int, int] | None = (known_ms - _uptime_ms(),) * 2
        is_leap = known_ms and self.machine_ms() - known_ms > LEAP_MS
        self._lead_ms = (known_ms if is_leap else self.machine_ms()) - _uptime_ms()  # as last believed

    @property
    def may_lag(self) -> bool:
        return self._doubted_ms > self._refuted_ms + LEAP_MS or self._is_outrun

    @property
    def warnings(self) -> list[str]:
        if not self._doubted_ms:
            return ["this machine's clock may have leapt back, and no gateway bears it out"] * self._is_outrun
        leap = f"{abs(self._doubted_ms) / 1000:,.0f} s {'forward' if self._doubted_ms > 0 else 'back'}"
        return [f"this machine's clock has leapt {leap} from the last sure time, and no gateway bears it out"]

    def now_ms(self) -> int:
        uptime_ms = _uptime_ms()
        leap_ms = self.machine_ms() - uptime_ms - self._lead_ms
        is_believed = abs(leap_ms) <= LEAP_MS or (leap_ms > self._refuted_ms + LEAP_MS and _is_synchronised())
        self._doubted_ms, self._refuted_ms = (0, 0) if is_believed else (leap_ms, self._refuted_ms)
        self._lead_ms += leap_ms - self._doubted_ms
        booted_ms = self._start_unix_ms + self._lead_ms
        if not self.may_lag and not (self.anchor and abs(self.anchor.booted_unix_ms - booted_ms) < 1000):
            self.anchor = Anchor(_boot(), booted_ms)
        self._now_ms = max(self._now_ms, uptime_ms + self._lead_ms)
        return self._now_ms

    def machine_ms(self) -> int:
        return time.time_ns() // 1_000_000 - self._start_unix_ms

    def note_stamp(self, at_ms: int) -> None:
        """It is at least as late as any two clocks say."""
        machine_ms, uptime_ms = self.machine_ms(), _uptime_ms()
        if abs(at_ms - machine_ms) <= CLOCK_SKEW_MS:
            self._lead_ms, self._rivals_ms = machine_ms - uptime_ms, None
        elif at_ms:
            self._lead_ms = max(self._lead_ms, min(at_ms, machine_ms) - uptime_ms)
            if self._rivals_ms:
                self._rivals_ms = self._rivals_ms[0], at_ms - uptime_ms
                self._lead_ms = max(self._lead_ms, min(self._rivals_ms))
            if abs(at_ms - uptime_ms - self._lead_ms) <= CLOCK_SKEW_MS:
                self._refuted_ms, self._rivals_ms = max(machine_ms - uptime_ms - self._lead_ms, 0), None

    def seconds_until(self, time_ms: int) -> float:
        return max(time_ms - self.now_ms(), 0) / 1000

    @property
    def _is_outrun(self) -> bool:
        return (
            any(each > self._lead_ms + LEAP_MS for each in self._rivals_ms or ()) and not _is_synchronised()
        )


class EmulatedClock:
    """That of an emulator, which may run at any speed. It moves only when a gateway speaks."""

    may_lag, anchor = False, None

    def __init__(self) -> None:
        self._now_ms, self.warnings = 0, list[str]()

    def now_ms(self) -> int:
        return self._now_ms

    def note_stamp(self, at_ms: int) -> None:
        self._now_ms = max(self._now_ms, at_ms)

    def seconds_until(self, time_ms: int) -> float:
        return 0 if time_ms <= self._now_ms else float("inf")


def _is_synchronised() -> bool:
    """With a time server, as the kernel has it. A boot ends that, and so does setting the clock by hand."""
    return 0 <= ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(TIMEX_BYTES)) < TIME_ERROR


@cache
def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _uptime_ms() -> int:
    """It goes on while the machine is suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000
