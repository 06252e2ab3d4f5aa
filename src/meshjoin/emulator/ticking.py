"""A `TimedNode` on a board: the emulator's true times become ticks on the way in, and back on the way out.

It also notes which stamp each reading gets, which only the emulator can hold against the true time.
"""

from meshjoin.deployment import Settings, Station, Values
from meshjoin.emulator.crystal import Crystal
from meshjoin.emulator.true_times import TrueTimes
from meshjoin.net.ports import NEVER, Flash
from meshjoin.net.reckoning import Reckoning
from meshjoin.node.timed import TimedNode
from meshjoin.wire.frame import Frame
from meshjoin.wire.keyring import Keyring

Dated = tuple[int, int, int]
"""A reading's true time, its stamp, and the doubt that its node has logged, or 0."""


class Ticking:
    """A `NodeProgram`."""

    def __init__(
        self,
        station: Station,
        settings: Settings,
        key: Keyring,
        flash: Flash,
        now_ms: int,
        seed: int,
        crystal: Crystal,
        dated: list[Dated],
        true_times: TrueTimes,
    ) -> None:
        crystal.boot(1000 * now_ms)
        self._crystal, self._dated, self._true_times = crystal, dated, true_times
        self._true_ms: dict[int, int] = {}  # by tick, of the readings that have no stamp yet
        self.timed = TimedNode(station, settings, key, flash, seed, self._note, self._note_later)
        self.outbox, self.wake_at_ms = self.timed.outbox, NEVER
        self._collect(now_ms)

    @property
    def peak_ram_bytes(self) -> int:
        return self.timed.peak_ram_bytes

    @property
    def rejected_frames(self) -> int:
        return self.timed.node.rejected_frames if self.timed.node else 0

    def on_reckoning(self, now_ms: int, ticks_us: int, time_us: int, rate_ppb: int, origin_us: int) -> None:
        self.timed.on_reckoning(self._ticks_us(now_ms), Reckoning(ticks_us, time_us, rate_ppb, origin_us))
        self._collect(now_ms)

    def on_sample(self, now_ms: int, values: Values | None) -> None:
        ticks_us = self._ticks_us(now_ms)
        if values:
            ticks_us += 1000 * (ticks_us // 1000 in self._true_ms)
            self._true_ms[ticks_us // 1000] = now_ms
            if (position := self.timed.undated_position) is not None:
                self._true_times.note(position, ticks_us // 1000, now_ms)
        self.timed.on_sample(ticks_us, values)
        self._collect(now_ms)

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        if (ticks_us := self._ticks_us(now_ms)) >= self.timed.wake_at_us:
            self.timed.on_timer(ticks_us, battery_mj)
        self._collect(now_ms)

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        self.timed.on_frame(self._ticks_us(now_ms), frame)
        self._collect(now_ms)

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        self.timed.on_sent(self._ticks_us(now_ms), dst, acked)
        self._collect(now_ms)

    def _ticks_us(self, now_ms: int) -> int:
        return self._crystal.ticks_us(1000 * now_ms)

    def _note(self, ticks_ms: int, stamp_ms: int, doubt_ms: int) -> None:
        self._dated.append((self._true_ms.pop(ticks_ms), stamp_ms, doubt_ms))

    def _note_later(self, position: int, ticks_ms: int, stamp_ms: int, doubt_ms: int) -> None:
        if (true_ms := self._true_times.of(position, ticks_ms)) is not None:
            self._dated.append((true_ms, stamp_ms, doubt_ms))

    def _collect(self, now_ms: int) -> None:
        self.outbox, wake_at_us = self.timed.outbox, self.timed.wake_at_us
        is_set = wake_at_us < NEVER
        self.wake_at_ms = -(-self._crystal.true_us(wake_at_us, 1000 * now_ms) // 1000) if is_set else NEVER
