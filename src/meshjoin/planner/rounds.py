"""How long a round is. Frames cost more than bytes, so: as long as the deadline allows."""

import math
from collections.abc import Sequence
from functools import lru_cache

from meshjoin.deployment import Settings
from meshjoin.query.logical import Query

LONGEST_ROUND_MS = 300_000
MOST_READINGS = 64  # of one source in a round, at its usual rate
BURST_ALLOWANCE = 2  # times as many in a burst, which sets in unforeseen and must still be home in time
USUAL_SHARE, HURRIED_SHARE = 0.5, 0.9
"""Of the deadline, that is left for collecting and repair after the longest wait for a round to end."""


def time_left_ms(settings: Settings, queries: Sequence[Query], round_ms: int) -> int:
    """From the end of a round to the earliest deadline of a window that it closes."""
    return settings.deadline_ms - _longest_wait_ms(_windows(queries), round_ms)


def round_ms(settings: Settings, queries: Sequence[Query], is_hurried: bool = False) -> int:
    """The longest that leaves enough time. In a hurry, no less than a quarter of the deadline."""
    tables = settings.tables.values()
    fastest_ms = min(min(t.period_ms, BURST_ALLOWANCE * t.period_ms // t.burst) for t in tables)
    return _round_ms(settings.deadline_ms, fastest_ms, _windows(queries), is_hurried)


@lru_cache(maxsize=64)
def _round_ms(
    deadline_ms: int, fastest_ms: int, windows: tuple[tuple[int, int], ...], is_hurried: bool
) -> int:
    if not windows:
        return max(deadline_ms // 2000, 1) * 1000
    longest_ms = max(min(LONGEST_ROUND_MS, MOST_READINGS * fastest_ms), deadline_ms // 2)
    needed_ms = (HURRIED_SHARE if is_hurried else USUAL_SHARE) * deadline_ms
    shortest_ms = max(deadline_ms // 4000, 1) * 1000
    fitting = [
        length_ms
        for length_ms in range(longest_ms // 1000 * 1000, shortest_ms, -1000)
        if deadline_ms - _longest_wait_ms(windows, length_ms) >= needed_ms
    ]
    # Only a window that a round holds whole can be joined in the mesh, which is worth a slightly shorter
    # round.
    near = [length_ms for length_ms in fitting if 4 * length_ms >= 3 * fitting[0]]
    return max(near, key=lambda ms: sum(ms % size_ms == 0 for size_ms, _ in windows), default=shortest_ms)


def _windows(queries: Sequence[Query]) -> tuple[tuple[int, int], ...]:
    return tuple((query.size_ms, query.advance_ms) for query in queries)


@lru_cache(maxsize=64)
def _longest_wait_ms(windows: tuple[tuple[int, int], ...], round_ms: int) -> int:
    steps = ((size_ms, math.gcd(round_ms, advance_ms)) for size_ms, advance_ms in set(windows))
    return max((round_ms - (size_ms % step_ms or step_ms) for size_ms, step_ms in steps), default=0)
