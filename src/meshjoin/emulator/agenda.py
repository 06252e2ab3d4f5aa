"""Mesh time, and what is due to happen in it.

Actions run in order of time, and at equal times in the order in which they were added, so a run
depends on nothing but its seed. Samples alone jump that queue: a node that is asked anything at
time t has already logged every reading up to t.

It is a calendar queue. Only the actions of the nearest second are kept in order, in a small heap. Most of
the others are alarms for much later, and wait in a list for each second.
"""

from collections.abc import Callable
from heapq import heapify, heappop, heappush
from itertools import count
from typing import Any

_SECOND_US = 1_000_000
_Entry = tuple[int, int, Callable[..., None], tuple[Any, ...]]


class Agenda:
    def __init__(self) -> None:
        self.now_us = 0
        self._due: list[_Entry] = []  # all that is before `_horizon_us`
        self._horizon_us = 0
        self._later: dict[int, list[_Entry]] = {}  # by second
        self._seconds: list[int] = []  # a heap of its keys
        self._turns = count()

    @property
    def now_ms(self) -> int:
        return self.now_us // 1000

    @property
    def next_us(self) -> int | None:
        due = self._due or self._turn_page()
        return due[0][0] if due else None

    def at(self, time_us: int, action: Callable[..., None], *args: Any) -> None:
        """A time in the past means now."""
        if time_us < self.now_us:
            time_us = self.now_us
        self._add((time_us, next(self._turns), action, args))

    def first_at(self, time_us: int, node: int, action: Callable[[], None]) -> None:
        """Ahead of everything that `at` adds for the same time. A node has one such action at most."""
        self._add((time_us, -1 - node, action, ()))

    def step(self, limit_us: int) -> bool:
        """Run the next action if it is due by `limit_us`. If none is, move on to that time and say so."""
        due = self._due or self._turn_page()
        if due and due[0][0] <= limit_us:
            self.now_us, _, action, args = heappop(due)
            action(*args)
            return True
        self.now_us = max(self.now_us, limit_us)
        return False

    def _add(self, entry: _Entry) -> None:
        if entry[0] < self._horizon_us:
            heappush(self._due, entry)
        elif (second := entry[0] // _SECOND_US) in self._later:
            self._later[second].append(entry)
        else:
            self._later[second] = [entry]
            heappush(self._seconds, second)

    def _turn_page(self) -> list[_Entry]:
        if self._seconds:
            second = heappop(self._seconds)
            self._due, self._horizon_us = self._later.pop(second), (second + 1) * _SECOND_US
            heapify(self._due)
        return self._due
