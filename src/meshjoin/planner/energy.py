"""The cost model: what it takes, in millijoules a round, to move bits over the mesh.

A relay that speaks at all sends at least one frame, and pays for its overhead, its retries and its
acknowledgement or prods. Beyond that, cost grows with the bits that it carries.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import BASE, Deployment, Radio
from meshjoin.node.assembly import HEADER_BYTES
from meshjoin.node.neighbours import FEEBLE_LINK
from meshjoin.planner.mesh import NO_PARENT, Mesh
from meshjoin.wire.messages import QUALITY_STEPS

BUNDLE_BITS = 36  # what a bundle takes before its first claim
QUIET_BITS = 1  # to say that one more source is within its band
SERIES_BITS = 6  # to name a source and frame its series
VALUE_BITS = 5  # for a value not yet seen: history has no consecutive readings to judge noise by
SPREAD_TREES = 24
TRAIN_SHARE = 0.6  # of the fixed cost of a lone frame, for each further frame of a train
TRUSTED_TRAIN_SHARE = 1.15  # a gap list costs more than a prod
PRODS_PER_LOSS = 1.5  # some go to a child that is only waiting for its own

HOTTEST_WORTH = 250
"""How many millijoules anywhere the planner will spend to spare the hottest node one."""


class Traffic(NamedTuple):
    """By station: the bits that it adds in a round, and the chance that it speaks at all."""

    bits: np.ndarray
    speaks: np.ndarray


class LinkCost(NamedTuple):
    """Millijoules at each end of a link. The fields are numbers, or arrays of them."""

    send_frame: float
    send_bit: float
    hear_frame: float
    hear_bit: float
    train_share: float  # of a lone frame's fixed cost, for each further frame of a train


def link_cost(radio: Radio, forward: float, back: float, is_round: bool = False) -> LinkCost:
    """A round goes on trust where it can. Then the frames that come back are prods, not acknowledgements."""
    on_trust = (back > FEEBLE_LINK / QUALITY_STEPS) * (is_round and not radio.loss_burst_ms)
    tries = (on_trust + (1 - on_trust) / back) / forward
    replies = (1 - on_trust * (1 - PRODS_PER_LOSS * (1 - forward) / forward)) / back
    frame_s, reply_s = tries * radio.awake_s(HEADER_BYTES), replies * radio.awake_s(0)
    return LinkCost(
        frame_s * radio.tx_mw + reply_s * radio.rx_mw,
        tries * radio.tx_mw / radio.bitrate,
        frame_s * radio.rx_mw + reply_s * radio.tx_mw,
        tries * radio.rx_mw / radio.bitrate,
        TRAIN_SHARE + on_trust * (TRUSTED_TRAIN_SHARE - TRAIN_SHARE),
    )


def frame_bits(radio: Radio) -> int:
    return 8 * (radio.payload_bytes - HEADER_BYTES)


def full_bits(deployment: Deployment, span_ms: int) -> np.ndarray:
    """By station: the size of all its readings over a span, at its table's usual rate."""
    tables = deployment.settings.tables
    size = {
        t.name: SERIES_BITS + VALUE_BITS * len(t.columns) * span_ms / t.period_ms for t in tables.values()
    }
    return np.array([size.get(station.kind, 0.0) for station in deployment.stations])


def carried_by(parent: np.ndarray, own: np.ndarray) -> np.ndarray:
    """By station: the sum of `own` over its subtree."""
    total, moving = own.astype(float), own.astype(float)
    has_parent = np.flatnonzero(parent != NO_PARENT)
    while moving[has_parent].any():
        moving = np.bincount(parent[has_parent], moving[has_parent], len(parent))
        total += moving
    return total


def tree_mj(mesh: Mesh, parent: np.ndarray, traffic: Traffic, is_round: bool = True) -> np.ndarray:
    """By station: the cost of one wave up a tree. The base has mains power."""
    radio = mesh.deployment.settings.radio
    speaks = np.minimum(carried_by(parent, traffic.speaks), 1)
    senders = np.flatnonzero((parent != NO_PARENT) & (speaks > 0))
    to = parent[senders]
    bits = carried_by(parent, traffic.bits)[senders] + BUNDLE_BITS * speaks[senders]
    cost = link_cost(radio, mesh.quality[senders, to], mesh.quality[to, senders], is_round)
    frames = speaks[senders] + cost.train_share * np.maximum(
        0, bits / frame_bits(radio) - speaks[senders] / 2
    )
    spent = np.zeros(mesh.size)
    spent[senders] = frames * cost.send_frame + bits * cost.send_bit
    spent += np.bincount(to, frames * cost.hear_frame + bits * cost.hear_bit, mesh.size)
    spent[BASE] = 0
    return spent


def spread_mj(
    mesh: Mesh,
    traffic: Traffic,
    other_mj: np.ndarray | float = 0.0,
    wave_mj: Callable[[Mesh, np.ndarray, Traffic], np.ndarray] = tree_mj,
) -> np.ndarray:
    """By station: the cost of a round once routes have been rotated to spare the busiest nodes.

    Each tree is the cheapest one under prices that rise with the load of the trees before it.
    Their average approaches the flow that keeps the first battery alive longest.
    """
    deployment = mesh.deployment
    battery_j = np.array([deployment.battery_j(station) for station in deployment.stations])
    detour = np.where(traffic.speaks > 0.5, 1.0, 1.5)  # a silent node costs a whole frame to involve
    total, price = np.zeros(mesh.size), detour
    for count in range(1, SPREAD_TREES + 1):
        total += wave_mj(mesh, mesh.tree(BASE, mesh.priced(price))[1], traffic)
        drain = (total / count + other_mj) / battery_j
        price = detour + 40 * (drain / max(drain.max(), 1e-12)) ** 6
    return total / SPREAD_TREES + other_mj


def score(spent_mj: np.ndarray) -> float:
    """The planner's objective, in millijoules a round. Lower is better."""
    return float(spent_mj.sum() + HOTTEST_WORTH * spent_mj.max())


def days_left(deployment: Deployment, radio_mw: np.ndarray, used_j: np.ndarray | float = 0.0) -> np.ndarray:
    """By station, if its radio goes on drawing this much."""
    battery_j = np.array([deployment.battery_j(station) for station in deployment.stations])
    drain_mw = np.maximum(radio_mw + deployment.settings.hardware.idle_mw, 1e-9)
    days = np.maximum(battery_j - used_j, 0) * 1000 / drain_mw / 86_400
    days[BASE] = np.inf
    return days
