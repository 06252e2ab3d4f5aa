"""When rounds end. Base and nodes each work this out from the round length and the rallies.

Long rounds save energy but leave half the deadline for repair. That is plenty for a dead relay and too
little for a mesh that is falling apart. So a rally also means: speak at every tick for a while. It
costs no orders, and ends by itself.
"""

from meshjoin.wire.cadence import next_multiple

CAUTION_MS = 480_000
RALLY_SPREADS_MS = 8_000


class Schedule:
    def __init__(self, tick_ms: int) -> None:
        self._tick_ms = tick_ms
        self._cautious_from_ms = self._cautious_until_ms = 0

    @property
    def caution_ms(self) -> tuple[int, int]:
        """The first and last ticks at which rounds are short. A base that restarts has to know them."""
        return self._cautious_from_ms, self._cautious_until_ms

    @caution_ms.setter
    def caution_ms(self, span_ms: tuple[int, int]) -> None:
        self._cautious_from_ms, self._cautious_until_ms = span_ms

    def note_rally(self, rally_s: int) -> None:
        """Rally 0 is the one that forms the mesh."""
        from_ms = next_multiple(rally_s * 1000 + RALLY_SPREADS_MS, self._tick_ms)
        if rally_s and from_ms + CAUTION_MS > self._cautious_until_ms:
            if from_ms > self._cautious_until_ms + self._tick_ms:
                self._cautious_from_ms = from_ms
            self._cautious_until_ms = from_ms + CAUTION_MS

    def cautious_for_ms(self, now_ms: int) -> int:
        return max(0, self._cautious_until_ms - now_ms)

    def next_end_ms(self, after_ms: int, round_ms: int) -> int:
        end_ms = next_multiple(after_ms, round_ms)
        tick_ms = max(next_multiple(after_ms, self._tick_ms), self._cautious_from_ms)
        return min(end_ms, tick_ms) if tick_ms <= self._cautious_until_ms else end_ms

    def round_at(self, now_ms: int, round_ms: int) -> tuple[int, int]:
        """The start and end of the latest round that has ended."""
        end_ms = self._last_end_ms(now_ms, round_ms)
        return self._last_end_ms(end_ms - 1, round_ms), end_ms

    def _last_end_ms(self, now_ms: int, round_ms: int) -> int:
        end_ms = now_ms // round_ms * round_ms
        tick_ms = min(now_ms, self._cautious_until_ms) // self._tick_ms * self._tick_ms
        return max(end_ms, tick_ms) if tick_ms >= self._cautious_from_ms else end_ms
