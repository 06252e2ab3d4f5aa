"""How long a round is. Frames cost more than bytes, so: as long as the deadline and the air allow."""

import math
from collections.abc import Iterable

import numpy as np

from meshjoin.deployment import Radio, Settings
from meshjoin.node.porter import PACKET_FRAMES
from meshjoin.planner.energy import carried_by, frame_bits, full_bits
from meshjoin.planner.mesh import NO_PARENT, Mesh, sums_to_root
from meshjoin.query.model import Query
from meshjoin.wire.cadence import MAX_ROUND_TICKS, Cadence, frame_ms

COLLECT_AND_REPAIR_MS = 30_000
WITH_SPARE = 1.5  # times what a round and its repair are expected to take
TRAIN_FRAME_SHARE = 0.55  # of the time that a lone frame takes, for each further frame of a train
LEFT_IN_BURSTS = 0.75  # of the deadline
HARSH_FRAME_MS = 240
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


def collect_ms(mesh: Mesh, parent: np.ndarray, bits: np.ndarray) -> int:
    """How long a round takes when nothing fails: its slowest branch, or the air at the base."""
    radio = mesh.deployment.settings.radio
    frames = np.ceil(carried_by(parent, bits) / frame_bits(radio))
    senders = np.flatnonzero((frames > 0) & (parent != NO_PARENT))
    tries = 1 / mesh.quality[senders, parent[senders]] / mesh.quality[parent[senders], senders]
    hop_ms = np.zeros(mesh.size)
    hop_ms[senders] = 1 + TRAIN_FRAME_SHARE * (np.minimum(frames[senders], PACKET_FRAMES) - 1)
    hop_ms[senders] *= frame_ms(radio) * np.maximum(1, tries * (1 - radio.loss) ** 2)
    branch_ms = sums_to_root(parent, hop_ms).max()
    tail_ms = max(0, frames[senders].max(initial=0) - PACKET_FRAMES) * TRAIN_FRAME_SHARE * frame_ms(radio)
    return int(max(branch_ms + tail_ms, bits.sum() / air_bits_per_s(radio) * 1000))


def is_harsh(radio: Radio) -> bool:
    """Whether links fail for so long at a time that no join site could keep to its timetable."""
    return radio.loss_burst_ms > 0 and frame_ms(radio) > HARSH_FRAME_MS


def better_not_ask(mesh: Mesh, parent: np.ndarray) -> bool:
    """In harsh air every ask risks the deadline. If each branch can carry all its readings, it should."""
    settings = mesh.deployment.settings
    if not is_harsh(settings.radio):
        return False
    busiest_bits = carried_by(parent, full_bits(mesh.deployment, Cadence.of(settings).short_round_ms))[
        1:
    ].max()
    return busiest_bits <= PACKET_FRAMES * frame_bits(settings.radio)


def longest_round_ms(
    settings: Settings, queries: list[Query], busy_share: float = 0, busy_ms: float = 0
) -> int:
    """A round and its repair take `busy_ms` plus `busy_share` of its length. Half as much is kept spare."""
    cadence = Cadence.of(settings)
    tick_ms = cadence.tick_ms
    if cadence.is_bursty:  # delays have too long a tail to spend much of the deadline on batching
        left_ms = time_left_ms(settings, queries, cadence.short_round_ms)
        return cadence.short_round_ms if left_ms >= LEFT_IN_BURSTS * settings.deadline_ms else tick_ms
    for round_ms in range(MAX_ROUND_TICKS * tick_ms, tick_ms, -tick_ms):
        needed_ms = max(min(COLLECT_AND_REPAIR_MS, tick_ms), WITH_SPARE * (busy_ms + busy_share * round_ms))
        if time_left_ms(settings, queries, round_ms) >= needed_ms:
            return round_ms
    return tick_ms
