"""A ration of air for tries at nodes that have not been answering.

Each one that fails is a dozen frames or more. Along the edge of a partition there are a hundred such nodes,
and tried together they shut out the sources that can be reached, which are the ones that a promise is about.
"""

import numpy as np

FAILED_TRIES_MS = 300
WITHIN_EARSHOT_HOPS = 3  # farther out, they take little of the air around the base
FREE_SHARE, FREE_BURST_MS = 0.7, 6_000
CROWDED_SHARE, CROWDED_BURST_MS = 0.15, 1_500


class Probing:
    def __init__(self, size: int) -> None:
        self.last_ms = np.zeros(size, int)  # by station, so that each gets its turn
        self._saved_ms = 0.0
        self._refilled_ms = 0

    @property
    def has_air(self) -> bool:
        return self._saved_ms > 0

    def refill(self, now_ms: int, is_crowded: bool) -> None:
        """The air `is_crowded` while a round comes in, or live windows wait for nodes that do answer."""
        share, burst_ms = (CROWDED_SHARE, CROWDED_BURST_MS) if is_crowded else (FREE_SHARE, FREE_BURST_MS)
        self._saved_ms = min(self._saved_ms + share * (now_ms - self._refilled_ms), burst_ms)
        self._refilled_ms = now_ms

    def spend(self, now_ms: int, station: int, hops: int) -> None:
        self.last_ms[station] = now_ms
        self._saved_ms -= FAILED_TRIES_MS * min(1, WITHIN_EARSHOT_HOPS / hops) ** 2
