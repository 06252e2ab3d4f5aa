"""Mesh time, and what is due to happen in it.

Actions run in order of time, and at equal times in the order in which they were added, so a run
depends on nothing but its seed. Samples alone jump that queue: a node that is asked anything at
time t has already logged every reading up to t.
"""

from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any


class Agenda:
    def __init__(self) -> None:
        self.now_us = 0
        self._due: list[tuple[int, int, Callable[..., None], tuple[Any, ...]]] = []
        self._turns = count()

    @property
    def now_ms(self) -> int:
        return self.now_us // 1000

    @property
    def next_us(self) -> int | None:
        return self._due[0][0] if self._due else None

    def at(self, time_us: int, action: Callable[..., None], *args: Any) -> None:
        """A time in the past means now."""
        if time_us < self.now_us:
            time_us = self.now_us
        heappush(self._due, (time_us, next(self._turns), action, args))

    def first_at(self, time_us: int, node: int, action: Callable[[], None]) -> None:
        """Ahead of everything that `at` adds for the same time. A node has one such action at most."""
        heappush(self._due, (time_us, -1 - node, action, ()))

    def step(self, limit_us: int) -> bool:
        """Run the next action if it is due by `limit_us`. If none is, move on to that time and say so."""
        due = self._due
        if due and due[0][0] <= limit_us:
            self.now_us, _, action, args = heappop(due)
            action(*args)
            return True
        self.now_us = max(self.now_us, limit_us)
        return False
