"""How long a round is: half the deadline, unless that would keep some window waiting too long.

Longer rounds would save frames, but leave no time for repair. Trouble never changes the length, because a new
length is a new query plan, and spreading one adds load just when the channel is full.
"""

import math
from collections.abc import Sequence
from functools import lru_cache

from meshjoin.deployment import Settings
from meshjoin.net.timing import round_limits_ms
from meshjoin.query.logical import Query

LEFT_SHARE = 0.75
"""Of the deadline, that should be left for collecting and repair after the longest wait for a round's end."""


def time_left_ms(settings: Settings, queries: Sequence[Query], round_ms: int) -> int:
    """From the end of a round to the earliest deadline of a window that it closes."""
    return settings.deadline_ms - _longest_wait_ms(_windows(queries), round_ms)


def hops_in_mid_round(queries: Sequence[Query], round_ms: int) -> bool:
    """Whether some hopping window ends between the ends of two rounds."""
    return _longest_wait_ms(tuple(each for each in _windows(queries) if each[0] > each[1]), round_ms) > 0


def round_ms(settings: Settings, queries: Sequence[Query]) -> int:
    return _round_ms(settings.deadline_ms, _windows(queries))


@lru_cache(maxsize=64)
def _round_ms(deadline_ms: int, windows: tuple[tuple[int, int], ...]) -> int:
    """The longest that leaves enough time. Under a third of the deadline, no air time would be left for
    orders."""
    shortest_ms, longest_ms = round_limits_ms(deadline_ms)
    allowed_ms = (1 - LEFT_SHARE) * deadline_ms
    return min(
        range(longest_ms, shortest_ms - 1, -1000),
        key=lambda length_ms: max(_longest_wait_ms(windows, length_ms), allowed_ms),
    )


def _windows(queries: Sequence[Query]) -> tuple[tuple[int, int], ...]:
    return tuple({(query.size_ms, query.advance_ms) for query in queries})


@lru_cache(maxsize=64)
def _longest_wait_ms(windows: tuple[tuple[int, int], ...], round_ms: int) -> int:
    steps = ((size_ms, math.gcd(round_ms, advance_ms)) for size_ms, advance_ms in windows)
    return max((round_ms - (size_ms % step_ms or step_ms) for size_ms, step_ms in steps), default=0)
