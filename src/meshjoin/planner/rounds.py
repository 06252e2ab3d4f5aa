"""How long a round is. Frames cost more than bytes, so: as long as the deadline allows."""

import math
from collections.abc import Sequence

from meshjoin.deployment import Settings
from meshjoin.query.logical import Query

LONGEST_ROUND_MS = 300_000
MOST_READINGS = 64  # of one source in a round, at its usual rate
USUAL_SHARE, HURRIED_SHARE = 0.5, 0.9
"""Of the deadline, that is left for collecting and repair after the longest wait for a round to end."""


def time_left_ms(settings: Settings, queries: Sequence[Query], round_ms: int) -> int:
    """From the end of a round to the earliest deadline of a window that it closes."""
    waits = [0]
    for query in queries:
        step_ms = math.gcd(round_ms, query.advance_ms)
        waits.append(round_ms - (query.size_ms % step_ms or step_ms))
    return settings.deadline_ms - max(waits)


def round_ms(settings: Settings, queries: Sequence[Query], is_hurried: bool = False) -> int:
    """The longest that leaves enough time. In a hurry, no less than a quarter of the deadline."""
    deadline_ms = settings.deadline_ms
    if not queries:
        return max(deadline_ms // 2000, 1) * 1000
    fastest_ms = min(table.period_ms for table in settings.tables.values())
    longest_ms = max(min(LONGEST_ROUND_MS, MOST_READINGS * fastest_ms), deadline_ms // 2)
    needed_ms = (HURRIED_SHARE if is_hurried else USUAL_SHARE) * deadline_ms
    shortest_ms = max(deadline_ms // 4000, 1) * 1000
    fitting = [
        length_ms
        for length_ms in range(longest_ms // 1000 * 1000, shortest_ms, -1000)
        if time_left_ms(settings, queries, length_ms) >= needed_ms
    ]
    # Only a window that a round holds whole can be joined in the mesh, which is worth a slightly shorter round.
    near = [length_ms for length_ms in fitting if 4 * length_ms >= 3 * fitting[0]]
    return max(near, key=lambda ms: sum(ms % query.size_ms == 0 for query in queries), default=shortest_ms)
