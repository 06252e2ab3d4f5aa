"""How long a heavy wave takes to climb a tree, when its own hops and other waves share the air.

A frame cannot start while a neighbour is sending. So every hop of a route waits for part of the traffic
around it, and the busiest spot has to carry all of its own. The shares were fitted to runs: see
journal/placement.md.
"""

import numpy as np

from meshjoin.planner.energy import carried_by, frame_bits
from meshjoin.planner.mesh import NO_PARENT, Mesh, sums_to_root
from meshjoin.wire.cadence import frame_ms

HOP_FRAMES = 1.2  # a relay waits a while before it prods for a lost frame
HOP_WAIT_SHARE = 0.38  # of the air around a hop: the rest is used before or after the wave's tail passes
BUSIEST_SHARE = 1.15


def air_ms(mesh: Mesh, parent: np.ndarray, bits: np.ndarray) -> np.ndarray:
    """By station: for how long it and its neighbours send, to bring these bits to the root."""
    radio = mesh.deployment.settings.radio
    bit_ms = radio.airtime_us(radio.payload_bytes) / 1000 / frame_bits(radio) / (1 - radio.loss)
    own_ms = carried_by(parent, bits) * (parent != NO_PARENT) * bit_ms
    return own_ms + np.bincount(mesh.src, own_ms[mesh.dst], mesh.size)


def wave_ms(mesh: Mesh, parent: np.ndarray, bits: np.ndarray, busy_ms: np.ndarray | None = None) -> float:
    """`busy_ms` is the `air_ms` of all waves together, if this is not the only one."""
    busy_ms = air_ms(mesh, parent, bits) if busy_ms is None else busy_ms
    is_used = carried_by(parent, bits) > 0
    hop_ms = HOP_FRAMES * frame_ms(mesh.deployment.settings.radio) + HOP_WAIT_SHARE * busy_ms
    route_ms = sums_to_root(parent, hop_ms * (is_used & (parent != NO_PARENT))).max()
    return float(route_ms + BUSIEST_SHARE * busy_ms[is_used].max(initial=0))
