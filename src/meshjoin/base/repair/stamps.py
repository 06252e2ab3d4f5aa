"""The stamps that name dispatches. Each zone has a series of its own, of a hundred a second.

A node tells dispatches apart by their stamps, and obeys the later of two orders. Routes lead through any
zone. So a stamp also follows the last that went through any station on its way, from whichever zone.
"""

from collections.abc import Collection

import numpy as np

from meshjoin.wire.messages import STAMP_STEP_MS


class Stamps:
    def __init__(self, stations: int) -> None:
        self._latest_ms = np.zeros(stations, int)

    def take(self, now_ms: int, zones_latest_ms: int, passed: Collection[int]) -> int:
        """For a dispatch through these stations."""
        latest_ms = int(self._latest_ms[indexes := list(passed)].max(initial=zones_latest_ms))
        stamp_ms = max(now_ms // STAMP_STEP_MS * STAMP_STEP_MS, latest_ms + STAMP_STEP_MS)
        self._latest_ms[indexes] = stamp_ms
        return stamp_ms
