"""One process's part of an agenda, which runs in the order that the whole would have.

At equal times, actions run in the order in which they were added. No process can count that by itself. So
what is added during a slice gets a *stamp*: the place of the action that added it, and a count. Stamps sort
as the additions would have happened. After each slice all are sorted, and become ordinary turns.
"""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any

from meshjoin.emulator.agenda import Agenda

Place = tuple[Any, ...]
"""Of an action in the run: its time and its turn. Or its time, LAST_TURN and its stamp."""
Stamp = tuple[Any, ...]

LAST_TURN = 1 << 60


class SlicedAgenda(Agenda):
    def __init__(self) -> None:
        super().__init__()
        self.end_us = 0
        """Of the slice. What is added for later has to wait for its turn."""
        self.cause: Stamp = ((0, -LAST_TURN),)
        """With which stamps now begin."""
        self.waiting: list[tuple[Stamp, int, Callable[..., None], tuple[Any, ...]]] = []
        self.gives_turns = False
        self._fresh: list[tuple[int, Stamp, Callable[..., None], tuple[Any, ...]]] = []  # due in this slice
        self._count = 0

    def stamp(self) -> Stamp:
        self._count += 1
        return (*self.cause, self._count)

    def next_turn(self) -> int:
        return next(self._turns)

    def at(self, time_us: int, action: Callable[..., None], *args: Any) -> None:
        time_us = max(time_us, self.now_us)
        if self.gives_turns:
            self._add((time_us, self.next_turn(), action, args))
        elif time_us < self.end_us:
            heappush(self._fresh, (time_us, self.stamp(), action, args))
        else:
            self.waiting.append((self.stamp(), time_us, action, args))

    def take_turns(self, turns: list[int]) -> None:
        """One for each that is waiting."""
        for turn, (_, time_us, action, args) in zip(turns, self.waiting, strict=True):
            self._add((time_us, turn, action, args))
        self.waiting.clear()

    def run_before(self, limit: Place) -> None:
        fresh = self._fresh
        while (due := self._due or self._turn_page()) or fresh:
            is_fresh = not due or (bool(fresh) and fresh[0][0] < due[0][0])
            place: Place = (fresh[0][0], LAST_TURN, fresh[0][1]) if is_fresh else (due[0][0], due[0][1])
            if place >= limit:
                break
            if is_fresh:
                self.now_us, _stamp, action, args = heappop(fresh)
            else:
                self.now_us, _turn, action, args = heappop(due)
            self.cause = (place,)
            action(*args)

    def end_slice(self) -> None:
        """What is added from now until the next one begins comes before all that happens in it."""
        self.run_before((self.end_us, -LAST_TURN))
        self.rest_at(self.now_us)

    def rest_at(self, time_us: int) -> None:
        """Moves on to a time between two slices."""
        self.now_us, self.end_us, self.cause = time_us, 0, ((time_us, -LAST_TURN),)
