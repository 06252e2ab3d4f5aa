"""Each zone has a channel of its own near its gateways, and so a scheduler, calls and congestion window of
its own.

They share the base's beliefs about the nodes. A stamp names a dispatch only among those through one node.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.calls import Calls
from meshjoin.base.repair.courier import Courier
from meshjoin.base.repair.downlink import Downlink
from meshjoin.base.repair.needs import Needs
from meshjoin.base.repair.scheduler import Scheduler
from meshjoin.base.round import Round
from meshjoin.gateway.interface import Gateway
from meshjoin.wire.messages import Fact, Order, Verdict


@dataclass(eq=False)
class ZoneRepair:
    round: Round
    monitor: Monitor
    radio: Gateway
    downlink: Downlink
    calls: Calls
    scheduler: Scheduler
    courier: Courier | None = None  # unless it is the only zone
    is_due: bool = False  # for a step
    must_turn: bool = False  # its gradient leads to gateways that have since changed


class Downlinks:
    """Hands what comes back to each downlink that may be waiting for it. Routes lead through any zone."""

    def __init__(self, each: Sequence[Downlink]) -> None:
        self._each = each

    def note_frame(self, now_ms: int, neighbour: int) -> None:
        for downlink in self._each:
            downlink.note_frame(now_ms, neighbour)

    def answered(self, now_ms: int, index: int, fact: Fact) -> None:
        for downlink in self._each:
            if len(self._each) == 1 or downlink.has_asked(index):
                downlink.answered(now_ms, index, fact)

    def note_verdicts(self, verdicts: Mapping[int, Verdict]) -> None:
        for downlink in self._each if verdicts else ():
            downlink.verdicts |= verdicts

    def that_sent(self, issued_ms: int, through: int) -> Downlink | None:
        """That dispatch, if it is remembered."""
        if len(self._each) == 1:
            return self._each[0]
        return next((each for each in self._each if each.has_sent(issued_ms, through)), None)

    def placed(self, issued_ms: int, reached: Collection[int]) -> set[int]:
        return {index for downlink in self._each for index in downlink.placed(issued_ms, reached)}

    def broken(self, now_ms: int, index: int, neighbour: int) -> dict[int, Order]:
        return {s: o for downlink in self._each for s, o in downlink.broken(now_ms, index, neighbour).items()}


def needs_by_zone(needs: Needs, zone_of: np.ndarray) -> dict[int, Needs]:
    divided: dict[int, Needs] = {}
    for (index, need), zone in zip(needs.items(), zone_of[list(needs)].tolist(), strict=True):
        divided.setdefault(zone, {})[index] = need
    return divided
