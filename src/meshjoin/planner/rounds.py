"""How long a round is. Frames cost more than bytes, so: as long as the deadline and the air allow."""

import math
from collections.abc import Iterable

from meshjoin.deployment import Radio, Settings
from meshjoin.planner.energy import frame_bits
from meshjoin.query.model import Query
from meshjoin.wire.cadence import MAX_ROUND_TICKS, Cadence

COLLECT_AND_REPAIR_MS = 30_000
HOPS_SHARING_AIR = 2.2  # near the base, a frame takes the same air on its last hops


def air_bits_per_s(radio: Radio) -> float:
    """What the base's neighbourhood can carry."""
    frame_s = (radio.airtime_us(radio.payload_bytes) + radio.airtime_us(0)) / 1e6 / (1 - radio.loss) ** 2
    return frame_bits(radio) / frame_s / HOPS_SHARING_AIR


def time_left_ms(settings: Settings, queries: Iterable[Query], round_ms: int) -> int:
    """From the end of a round to the earliest deadline of a window that it closes."""
    waits = [0]
    for query in queries:
        step_ms = math.gcd(round_ms, query.advance_ms)
        waits.append(round_ms - (query.size_ms % step_ms or step_ms))
    return settings.deadline_ms - max(waits)


def longest_round_ms(
    settings: Settings, queries: list[Query], busy_share: float = 0, busy_ms: float = 0
) -> int:
    """Collecting takes `busy_ms`, plus `busy_share` of the round. A third of the time is kept for repair."""
    tick_ms = Cadence.of(settings).tick_ms
    for round_ms in range(MAX_ROUND_TICKS * tick_ms, tick_ms, -tick_ms):
        needed_ms = max(min(COLLECT_AND_REPAIR_MS, tick_ms), 1.5 * (busy_ms + busy_share * round_ms))
        if time_left_ms(settings, queries, round_ms) >= needed_ms:
            return round_ms
    return tick_ms
