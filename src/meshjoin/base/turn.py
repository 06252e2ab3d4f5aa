"""How much the base does in one turn of its loop.

Each kind of work that grows with the windows that wait has a share of the turn, and goes on in the next.
Shares are of processor time, so a base that is starved of that spends no more of it on beginning turns.
In virtual time work costs nothing, and every turn does it all. See journal/decisions/bounded-turns.md.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Generic, TypeVar

SHARE_S = 0.25
STOPPED_SHARE = 0.1  # a loop that works for less of the time than this has been stopped, and not just busy

T = TypeVar("T", bound=Hashable)


class Turn:
    def __init__(self, clock: Callable[[], float] = float) -> None:
        """`clock` gives the seconds for which the loop has worked."""
        self.clock = clock
        self._began_s: float | None = None
        self._worked_s = 0.0  # since the turn before began

    def begin(self) -> None:
        before_s, self._began_s = self._began_s, self.clock()
        self._worked_s = 0 if before_s is None else self._began_s - before_s

    def explains(self, late_ms: int) -> bool:
        """Whether it is for the loop's own work that this turn begins so late."""
        return 1000 * self._worked_s > STOPPED_SHARE * late_ms

    def share_of(self, items: Iterable[T]) -> Iterator[T]:
        """At least one, and then more until the caller has used a share on them."""
        until_s = self.clock() + SHARE_S
        for item in items:
            yield item
            if self.clock() >= until_s:
                return


class Sweep(Generic[T]):
    """Goes through a collection in as many turns as that takes, while the collection changes."""

    def __init__(self, turn: Turn) -> None:
        self._turn, self._had = turn, set[T]()

    @property
    def is_under_way(self) -> bool:
        return bool(self._had)

    def go_on(self, items: Iterable[T], is_pressing: Callable[[T], bool] = lambda _: False) -> Iterator[T]:
        """This turn's part, in their order. One that is pressing comes even if it has been before."""
        left = [item for item in items if item not in self._had or is_pressing(item)]
        done = 0
        for item in self._turn.share_of(left):
            self._had.add(item)
            done += 1
            yield item
        if done == len(left):
            self._had.clear()
