"""The spans in which the base stood still, and how far they put a deadline off.

A stall puts it off by no more than its own length. Only the longest few count, so a base that is always
behind still comes to every deadline, and then names the sources that it lacks.
"""

from collections import deque
from heapq import nlargest
from itertools import takewhile

COUNTED, REMEMBERED = 3, 32


class Stalls:
    def __init__(self) -> None:
        self._spans_ms = deque[tuple[int, int]](maxlen=REMEMBERED)

    @property
    def ended_ms(self) -> int:
        return self._spans_ms[-1][1] if self._spans_ms else 0

    def note(self, from_ms: int, until_ms: int) -> None:
        """One that overlaps the last is part of it."""
        if self._spans_ms and from_ms < self.ended_ms:
            from_ms = self._spans_ms.pop()[0]
        self._spans_ms.append((from_ms, until_ms))

    def lost_since_ms(self, since_ms: int) -> int:
        if since_ms >= self.ended_ms:
            return 0
        later = takewhile(lambda span: span[1] > since_ms, reversed(self._spans_ms))
        return sum(nlargest(COUNTED, [until_ms - max(from_ms, since_ms) for from_ms, until_ms in later]))
