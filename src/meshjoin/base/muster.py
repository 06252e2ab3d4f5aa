"""One round as the base sees it: who has spoken, and whether it is worth waiting any longer."""

import numpy as np

from meshjoin.wire.cadence import Cadence

QUIET_MS = 700  # with no frame for this long, the air has emptied
MANY_SILENT = 24  # to ask so many for claims that are only slow would choke the air...
LONG_QUIET_MS = 2_500  # ...so it has to be empty for longer
SLOW_ROUND = 1.4  # times what was expected
FEW_HOPS = 2  # more, for a detour
LAST_HOP_MS = 1_500  # for what the relays send when they give up waiting
SLOWEST_SHARE = 0.65  # of the time to the deadline, for a round that is known to be slow
LONGEST_SHARE = 0.45  # of the time to the deadline. The rest is for repair


class Muster:
    def __init__(
        self,
        end_ms: int,
        round_ms: int,
        due: np.ndarray,
        cadence: Cadence,
        expected_ms: int,
        time_left_ms: int,
    ) -> None:
        self.end_ms, self.round_ms = end_ms, round_ms
        self.next_end_ms = end_ms + round_ms
        self.took_ms = 0  # until its last claim came up the tree, even if that was after collecting
        self.due = due
        self.collecting = True
        self.has_insisted = False
        self.spoke = np.zeros(len(due), bool)
        self.claimed = np.zeros(len(due), bool)  # spoke with a claim, as only a source with a watch does
        self.by_tree = np.zeros(len(due), bool)  # its claim came up the planned tree
        self.asked = np.zeros(len(due), bool)
        self.setbacks = np.zeros(len(due), int)  # of asks for it: one for no answer, two for a dead end
        self.swallowed = np.zeros(len(due), bool)  # on the route of an ask that was never answered
        self.answered = np.zeros(len(due), bool)
        self.bits = np.zeros(len(due))
        self._expected_ms = int(SLOW_ROUND * expected_ms) + cadence.patience_ms(FEW_HOPS)
        self._time_left_ms = time_left_ms

    @property
    def silent(self) -> np.ndarray:
        return self.due & ~self.spoke & (not self.collecting)

    def is_over(
        self,
        now_ms: int,
        roll_ms: int,
        last_frame_ms: int,
        doubted: np.ndarray,
        sites_close_ms: int,
        sites_overdue_ms: int,
        has_failures: bool,
    ) -> bool:
        """`roll_ms` is how long the base's own children are waited for, or 0 if they have all spoken. Then
        what is still missing after a failure is lost, not slow."""
        silent = (self.due & ~self.spoke & ~doubted).sum()
        longest_ms = max(
            LONGEST_SHARE * self._time_left_ms,
            min(self._expected_ms, SLOWEST_SHARE * min(self._time_left_ms, self.round_ms)),
            sites_close_ms + QUIET_MS * 3,
        )
        if now_ms >= self.end_ms + longest_ms or not (silent or sites_close_ms):
            return True
        wait_ms = max(
            min(sites_close_ms + self._expected_ms, max(sites_overdue_ms, self._expected_ms)),
            roll_ms and roll_ms + LAST_HOP_MS,
        )
        wait_ms *= bool(roll_ms or sites_close_ms or not has_failures)
        quiet_ms = LONG_QUIET_MS if silent >= MANY_SILENT else QUIET_MS * (2 if roll_ms else 1)
        return now_ms >= max(self.end_ms + wait_ms, last_frame_ms + quiet_ms)
