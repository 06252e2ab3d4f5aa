"""Whether the channel into the base is full, measured from the frames that arrive.

While it is, whatever a crowd of sources lacks is most likely standing in a queue, and a source's own answer
takes ten times the bytes of its part in a batch. To ask then delays the very wave that is awaited, which
makes more sources look lost. See journal/decisions/congestion.md.
"""

from collections import deque

from meshjoin.net.timing import Timing

SPAN_TRIES = 60  # over which it is measured: long enough to bridge the gaps between a wave's packets
FRAME_TRIES = 2.5  # for which one frame shows the channel to be in use, with its retries and its hop before
FULL_SHARE = 0.55  # of the span. A few polls or stragglers stay far below


class Occupancy:
    def __init__(self, timing: Timing) -> None:
        self._span_ms, self._frame_ms = SPAN_TRIES * timing.crowded_ms, FRAME_TRIES * timing.crowded_ms
        self._used: deque[tuple[int, float]] = deque()  # when a frame came, and the time that it stands for
        self._last_frame_ms = 0
        self.is_full = False

    def observe(self, now_ms: int, last_frame_ms: int) -> None:
        """In every step. `last_frame_ms` is when a gateway was last sent a new frame."""
        if last_frame_ms > self._last_frame_ms:
            self._used.append((last_frame_ms, min(last_frame_ms - self._last_frame_ms, self._frame_ms)))
            self._last_frame_ms = last_frame_ms
        while self._used and self._used[0][0] <= now_ms - self._span_ms:
            self._used.popleft()
        self.is_full = sum(used_ms for _, used_ms in self._used) >= FULL_SHARE * self._span_ms
