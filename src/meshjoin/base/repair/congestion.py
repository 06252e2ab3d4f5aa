"""Keeps the base's own questions from filling the channel that its waves need.

A source's own answer takes ten times the bytes of its part in a batch. So to ask a crowd whose wave is only
queued delays the next wave, which makes more sources look lost. A brake stops that.

In a *jam*, the channel into the base is full, and live windows lack many sources within reach. Those are not
asked if their wave is due, and get no last chance. The backlog waits, and so do the parents that can.

A last chance takes the other brakes off, and where windows end every few seconds some window always has one.
A jam ends by itself, as the base adds nothing to it but paced requests. See journal/decisions/congestion.md.
"""

from collections import deque

from meshjoin.base.control.controller import Controller
from meshjoin.net.timing import Timing

BRAKES_FOR_EVERY_PLAN = False
"""Otherwise it acts only where a hopping window ends in mid-round, which is where meshes have collapsed.
Elsewhere it has shown no gain, and two saved trials that have no slack are late with it. Turn it on
once those trials have slack, and delete `Round.note_held_up`. See journal/decisions/congestion.md."""

SPAN_TRIES = 60  # over which the load is measured: long enough to bridge the gaps between a wave's packets
FRAME_TRIES = 2.5  # for which one frame shows the channel to be in use, with its retries and its hop before
FULL_SHARE = 0.55  # of the span. A few polls or stragglers stay far below


def has_brakes(controller: Controller) -> bool:
    """Whether the running queries are served with the brake on."""
    return BRAKES_FOR_EVERY_PLAN or controller.hops_in_mid_round


class Occupancy:
    """Whether the channel into the base is full, measured from the frames that arrive."""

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
