"""The frames that the base has handed over, and has not yet been told the fate of.

The link layer counts on one report for each frame, in order for each addressee (`net/ports.py`). A line that
loses packets cannot promise that. So a frame whose report is skipped or overdue counts as unacknowledged, as
if the air had lost it, and the link layer tries again.
"""

from itertools import count, takewhile

from meshjoin.net.ports import NEVER

Outcome = tuple[int, bool]
"""The addressee, and whether it acknowledged."""

_NUMBERS = 1 << 32


class InFlight:
    def __init__(self) -> None:
        self._frames: dict[int, tuple[int, int]] = {}  # by number, oldest first: addressee, and when overdue
        self._numbers = count(1)

    @property
    def next_overdue_ms(self) -> int:
        return next(iter(self._frames.values()), (0, NEVER))[1]

    def add(self, dst: int, overdue_ms: int) -> int:
        """Returns the frame's number."""
        number = next(self._numbers) % _NUMBERS
        self._frames[number] = dst, overdue_ms
        return number

    def report(self, number: int, acked: bool) -> list[Outcome]:
        if number not in self._frames:
            return []
        dst, numbers = self._frames[number][0], list(self._frames)
        earlier = numbers[: numbers.index(number)]
        skipped = self._give_up([each for each in earlier if self._frames[each][0] == dst])
        del self._frames[number]
        return [*skipped, (dst, acked)]

    def expire(self, now_ms: int) -> list[Outcome]:
        return self._give_up(list(takewhile(lambda number: self._frames[number][1] <= now_ms, self._frames)))

    def _give_up(self, numbers: list[int]) -> list[Outcome]:
        return [(self._frames.pop(number)[0], False) for number in numbers]
