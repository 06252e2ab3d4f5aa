"""When the base floods the mesh, and for how long it then listens.

A flood renews every node's gradient, has each check its parent and send its round another way if need be, and
shows who is alive. It costs every node about as much as two rounds, so it is kept for a start of the base and
wide damage.
"""

from meshjoin.net.ports import NEVER
from meshjoin.net.timing import Timing

HELLO_TRIES = 1.0  # the air near the base that one node's hello takes
TRIES_PER_HOP = 4  # for the flood to go down and the answers to come back
LEAST_TRIES, QUIET_TRIES = 30, 12
MOST_REPEATS, REPEAT_MS = 4, 5_000
FEWEST_FAILURES, NODES_PER_FAILURE = 3, 150  # that make damage wide


class RollCall:
    def __init__(self, timing: Timing, nodes: int, first_at_ms: int) -> None:
        self.called_ms: int | None = None
        """While the base is listening for the answers."""
        self._try_ms, self._nodes = timing.try_ms, nodes
        self._next_at_ms, self._again_at_ms, self._repeats = first_at_ms, NEVER, 0
        self._earliest_end_ms = self._latest_end_ms = 0

    @property
    def is_pending(self) -> bool:
        return self.called_ms is not None or self._next_at_ms != NEVER

    def is_due(self, now_ms: int, new_failures: int) -> bool:
        is_wide = new_failures >= max(FEWEST_FAILURES, self._nodes // NODES_PER_FAILURE)
        return self.called_ms is None and (
            min(self._next_at_ms, self._again_at_ms) <= now_ms or (is_wide and self._next_at_ms == NEVER)
        )

    def begin(self, now_ms: int, hops: int, wants_hellos: bool) -> int:
        """Returns the seconds over which hellos are to be spread, or 0 if none are wanted."""
        spread_s = (int(HELLO_TRIES * self._try_ms * self._nodes) // 1000 + 1) * wants_hellos
        wait_ms = (LEAST_TRIES + TRIES_PER_HOP * hops) * self._try_ms
        self.called_ms, self._next_at_ms, self._again_at_ms = now_ms, NEVER, NEVER
        self._earliest_end_ms = now_ms + 1000 * spread_s + wait_ms
        self._latest_end_ms = self._earliest_end_ms + 500 * spread_s + wait_ms
        return spread_s

    def repeat(self, now_ms: int) -> None:
        """Much of the mesh has never been heard, so the flood may have died. Each wait is longer."""
        if self._repeats < MOST_REPEATS:
            self._again_at_ms = now_ms + (REPEAT_MS << self._repeats)
            self._repeats += 1

    def end(self, now_ms: int, last_frame_ms: int, have_all_answered: bool) -> int | None:
        """If it is over: when it was called."""
        is_quiet = now_ms >= max(self._earliest_end_ms, last_frame_ms + QUIET_TRIES * self._try_ms)
        if not (have_all_answered or is_quiet or now_ms >= self._latest_end_ms):
            return None
        called_ms, self.called_ms = self.called_ms, None
        return called_ms
