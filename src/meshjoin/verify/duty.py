"""Each radio's worst hour on the air. At 868 MHz, Europe's law allows 1% of it, or 10% in one sub-band."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.verify.record import Integers

HOUR_US = 3_600_000_000
LEGAL_SHARES = 0.01, 0.1


@dataclass(frozen=True)
class Duty:
    """Gateways and the warm-up count too. A shorter run counts as followed by silence."""

    share_by_node: Mapping[int, float]

    def __str__(self) -> str:
        node, share = max(self.share_by_node.items(), key=lambda item: item[1])
        shares = self.share_by_node.values()
        over = (f"{sum(each > limit for each in shares)} over {limit:.0%}" for limit in LEGAL_SHARES)
        return f"node {node} sent for {share:.2%} of its worst hour; of all radios, {' and '.join(over)}"


def duty_of(sender: Integers, from_us: Integers, until_us: Integers, deployment: Deployment) -> Duty:
    """Of these transmissions, by the index of their station. The worst hour begins as one of them does."""
    order = np.lexsort((from_us, sender))
    edges = sender[order].searchsorted(np.arange(1, len(deployment.stations)))
    shares = {}
    for station, own in zip(deployment.stations, np.split(order, edges), strict=True):
        starts_us, ends_us = from_us[own], until_us[own]
        sent_us = np.append(0, np.cumsum(ends_us - starts_us))
        begun = starts_us.searchsorted(starts_us + HOUR_US)
        beyond_us = np.maximum(ends_us[begun - 1] - starts_us - HOUR_US, 0)
        shares[station.node] = float((sent_us[begun] - sent_us[:-1] - beyond_us).max(initial=0)) / HOUR_US
    return Duty(shares)
