"""Mesh time at the base: milliseconds since the deployment's start. It never goes back.

A wall clock may be stepped at any moment, by a person or by a time daemon. A step back would undo the order
of reports, and a wrong step forward would have every window up to then reported as incomplete. So the base
runs on the machine's steady clock, and only leans toward the wall clock. It jumps only forward, and only as
far as both the wall clock and the mesh's own clock have gone, as after its machine was suspended.
"""

import time
from collections.abc import Callable
from datetime import datetime
from typing import Protocol

from meshjoin.wire.frame import CLOCK_SKEW_MS

SLEW = 0.0005  # as NTP's: a second is made up in about half an hour
JUMP_MS = 500  # smaller differences are only slewed away


class Clock(Protocol):
    def now_ms(self) -> int: ...

    def hear(self, time_ms: int, at_s: float) -> None:
        """The gateway's clock showed this, when the steady clock showed `at_s`."""

    def warnings(self) -> list[str]: ...


class WallClock:
    def __init__(
        self,
        start: datetime,
        wall_s: Callable[[], float] = time.time,
        steady_s: Callable[[], float] = time.monotonic,
    ) -> None:
        self._start_s, self._wall_s, self._steady_s = start.timestamp(), wall_s, steady_s
        self._read_at_s, self._time_ms = steady_s(), self._wall_ms()
        self._mesh_lead_ms = 0.0

    def now_ms(self) -> int:
        at_s = self._steady_s()
        passed_ms, self._read_at_s = (at_s - self._read_at_s) * 1000, at_s
        self._time_ms += passed_ms
        self._time_ms += max(-SLEW * passed_ms, min(self._wall_ms() - self._time_ms, SLEW * passed_ms))
        return int(self._time_ms)

    def hear(self, time_ms: int, at_s: float) -> None:
        if not time_ms:
            return
        self.now_ms()
        mesh_ms = time_ms + (self._read_at_s - at_s) * 1000
        if (agreed_ms := min(mesh_ms, self._wall_ms())) > self._time_ms + JUMP_MS:
            self._time_ms = agreed_ms
        self._mesh_lead_ms = mesh_ms - self._time_ms

    def warnings(self) -> list[str]:
        now_ms = self.now_ms()
        leads_ms = {"this machine's": self._wall_ms() - now_ms, "the gateway's": self._mesh_lead_ms}
        return [
            f"{whose} clock differs from the base's by {lead_ms / 1000:+,.0f} s"
            for whose, lead_ms in leads_ms.items()
            if abs(lead_ms) > CLOCK_SKEW_MS
        ]

    def _wall_ms(self) -> float:
        return (self._wall_s() - self._start_s) * 1000


class EmulatorClock:
    """An emulated mesh begins when its emulator does, so the emulator says what time it is.

    In real time the clock runs on between messages, from the first that shows time to be passing. So a base
    that is slow, or has lost its gateway, is late. If the emulator sets the pace, only its messages count.
    """

    def __init__(self, time_ms: int, is_paced: bool) -> None:
        self._first_ms = self._heard_ms = time_ms
        self._is_paced = is_paced
        self._zero_s: float | None = None  # by the steady clock

    def now_ms(self) -> int:
        return self._heard_ms if self._zero_s is None else int((time.monotonic() - self._zero_s) * 1000)

    def hear(self, time_ms: int, at_s: float) -> None:
        self._heard_ms = max(self._heard_ms, time_ms)
        if not self._is_paced and time_ms > self._first_ms:  # the message that was delayed least counts
            self._zero_s = min(at_s - time_ms / 1000, self._zero_s or at_s)

    def warnings(self) -> list[str]:
        return []
