"""How long a heavy wave takes to climb a tree, when its own hops and other waves share the air, and what
that costs.

A frame cannot start while a neighbour is sending. So every hop of a route waits for part of the traffic
around it, and the busiest spot has to carry all of its own. The shares were fitted to runs: see
journal/placement.md.
"""

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.planner.energy import Traffic, carried_by, frame_bits, link_cost, tree_mj
from meshjoin.planner.mesh import NO_PARENT, Mesh, sums_to_root
from meshjoin.wire.cadence import SLOT_FRAMES, frame_ms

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


def crowded_mj(mesh: Mesh, parent: np.ndarray, traffic: Traffic) -> np.ndarray:
    """By station: the cost of a round in which children can be late. A child's turn comes at any moment of
    the traffic around it. Past its slot it is prodded in vain, and then needs an acknowledgement."""
    radio = mesh.deployment.settings.radio
    speaks = np.minimum(carried_by(parent, traffic.speaks), 1)
    senders = np.flatnonzero(parent != NO_PARENT)
    to, slack_ms = parent[senders], (SLOT_FRAMES - HOP_FRAMES) * frame_ms(radio)
    late = (speaks * (1 - slack_ms / np.maximum(air_ms(mesh, parent, traffic.bits), slack_ms)))[senders]
    dear, cheap = (
        link_cost(radio, mesh.quality[senders, to], mesh.quality[to, senders], is_round)
        for is_round in (False, True)
    )
    prod_s = radio.awake_s(0)
    spent_mj = np.bincount(
        senders, late * (dear.send_frame - cheap.send_frame + prod_s * radio.rx_mw), mesh.size
    )
    spent_mj += np.bincount(to, late * (dear.hear_frame - cheap.hear_frame + prod_s * radio.tx_mw), mesh.size)
    spent_mj[BASE] = 0
    return spent_mj + tree_mj(mesh, parent, traffic)
