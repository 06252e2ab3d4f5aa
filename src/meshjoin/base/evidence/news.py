"""When there was last any word of each source, and about what time.

A source that is back speaks in every round. That is no reason to judge the windows of its absence again.
Time is kept in coarse stretches, so a window may seem to have news and have none, but never the reverse.
"""

from collections.abc import Callable
from functools import partial
from itertools import pairwise

import numpy as np

STRETCH_MS = 300_000
PIECE_MS = 48 * STRETCH_MS  # long windows that overlap share the work for these


class News:
    def __init__(self, stations: int) -> None:
        self.version = 0
        self.changed_at = np.zeros(stations, int)  # by index: the version that last said anything of it
        self._stretches: dict[int, np.ndarray] = {}  # the same, for each that has been asked about

    def note(self, indexes: int | list[int], start_ms: int, end_ms: int) -> None:
        self.version += 1
        self.changed_at[indexes] = self.version
        numbers = _stretches_of(start_ms, end_ms)
        for number in min(numbers, self._stretches, key=len):
            if number in numbers and number in self._stretches:
                self._stretches[number][indexes] = self.version

    def watch(self, start_ms: int, end_ms: int) -> None:
        """From now on, news of this span is told from other news."""
        for number in _stretches_of(start_ms, end_ms):
            if number not in self._stretches:
                self._stretches[number] = self.changed_at.copy()

    def of(self, index: int) -> Callable[[int, int], int]:
        """For any span, the version that last said anything of the station in it. It holds until the next."""
        return partial(self._changed_at, index, {})

    def _changed_at(self, index: int, found: dict[tuple[int, int], int], start_ms: int, end_ms: int) -> int:
        if (start_ms, end_ms) not in found:
            if end_ms - start_ms > PIECE_MS:
                cuts_ms = range(start_ms - start_ms % PIECE_MS + PIECE_MS, end_ms, PIECE_MS)
                pieces = pairwise([start_ms, *cuts_ms, end_ms])
                found[start_ms, end_ms] = max(self._changed_at(index, found, *span) for span in pieces)
            else:
                each = (self._stretches.get(n, self.changed_at) for n in _stretches_of(start_ms, end_ms))
                found[start_ms, end_ms] = max(int(versions[index]) for versions in each)
        return found[start_ms, end_ms]

    def forget_before(self, floor_ms: int) -> None:
        self._stretches = {n: each for n, each in self._stretches.items() if n >= floor_ms // STRETCH_MS}


def _stretches_of(start_ms: int, end_ms: int) -> range:
    return range(start_ms // STRETCH_MS, (end_ms - 1) // STRETCH_MS + 1)
