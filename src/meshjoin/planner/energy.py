"""The cost model: what it takes, in millijoules, to move a round's bits over a link.

A node that speaks at all sends one frame, and pays for its overhead, its repeats and its NACKs. Beyond that,
cost grows with the bits, and past the first frame with the overhead of further ones.
"""

from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any, NamedTuple

import numpy as np

from meshjoin.deployment import Deployment, Radio
from meshjoin.net.link import BURSTY_PAUSE_MS
from meshjoin.net.timing import LONG_BURST_MS
from meshjoin.node.collection import POOR_ETX
from meshjoin.planner.stations import absent, batteries_j

WAVE_BITS = 8  # what a wave takes when it has nothing to say
HOTTEST_WORTH = 250
"""How many millijoules anywhere the planner will spend to spare the hottest node one."""


class LinkCost(NamedTuple):
    """Millijoules at each end."""

    send_frame: float
    send_bit: float
    hear_frame: float
    hear_bit: float


def link_cost(radio: Radio, forward: Any, back: Any) -> LinkCost:
    """A wave's frames are repeated until they arrive, and each repeat takes a NACK that must arrive too.
    For one link, or for arrays of them."""
    is_acknowledged = 1 / (forward * back) >= POOR_ETX

    def either(acknowledged: Any, otherwise: Any) -> Any:
        return is_acknowledged * acknowledged + (1 - is_acknowledged) * otherwise

    tries, replies = either(1 / (forward * back), 1 / forward), either(1 / back, (1 / forward - 1) / back)
    frame_s, reply_s = tries * radio.awake_s(0), replies * either(radio.awake_s(0), radio.awake_s(1))
    waking_mj, woken_mj = meeting_mj(radio)
    nacks = either(0, replies)
    return LinkCost(
        frame_s * radio.tx_mw + reply_s * radio.rx_mw + tries * waking_mj + nacks * woken_mj,
        tries * radio.tx_mw / radio.bitrate,
        frame_s * radio.rx_mw + reply_s * radio.tx_mw + tries * woken_mj + nacks * waking_mj,
        tries * radio.rx_mw / radio.bitrate,
    )


def meeting_mj(radio: Radio) -> tuple[float, float]:
    """What a sampled radio adds to a frame at its sender and its receiver. That a train shares this is left
    out, which stands for the repeats that collisions cause."""
    if not radio.is_sampled:
        return 0, 0
    return radio.listening.meeting_mj(radio.tx_mw, radio.rx_mw)


def burst_tries(forward: np.ndarray, back: np.ndarray) -> np.ndarray:
    """The further tries of a wave on bursty links. One that meets a burst is priced as if it sat out the
    longest, which stands for the repairs too."""
    return (1 - forward * back) * LONG_BURST_MS / BURSTY_PAUSE_MS


@lru_cache(maxsize=2)
def link_costs(radio: Radio) -> Callable[[float, float], LinkCost]:
    """`link_cost` for one radio, remembered: the same links are priced in every round."""
    return lru_cache(maxsize=1 << 15)(partial(link_cost, radio))


def frame_bits(radio: Radio) -> int:
    return 8 * (radio.frame_bytes - 1)


def days_left(deployment: Deployment, radio_mw: np.ndarray, used_j: np.ndarray | float = 0.0) -> np.ndarray:
    """By index, if its radio goes on drawing this much."""
    drain_mw = np.maximum(radio_mw + deployment.settings.resting_mw, 1e-9)
    days = np.maximum(batteries_j(deployment) - used_j, 0) * 1000 / drain_mw / 86_400
    days[deployment.gateways] = np.inf
    days[absent(deployment)] = np.inf
    return days
