"""How often the base may send orders and call the roll while no query runs.

Over poor links each order meets failures, which call for further orders. With no query, no deadline rests on
them, so they get a ration of the relays' energy. `node/ration.py` is the nodes' part.
"""

from dataclasses import dataclass

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.monitor import Monitor
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.node.ration import earned_in_ms

SAVED_MS, OWED_MS = 3_600_000, 540_000  # of ration, at most. One dear dispatch may owe as much as the first
ROLL_CALL_MS = 540_000  # of ration
POOR_LINK_PRICE = 4  # times what a dispatch is expected to cost on good ones
FEW_POORER_LINKS = 2


@dataclass
class Rest:
    controller: Controller
    monitor: Monitor
    _until_ms: int = -SAVED_MS
    _has_poor_links: bool = False  # at any time since it last had all its savings

    def note_dispatch(self, now_ms: int, spent_mj: float) -> None:
        """With what it is expected to cost its busiest relay."""
        settings = self.monitor.topology.deployment.settings
        battery_mj = 1000 * settings.hardware.battery_j
        self._spend(now_ms, int(earned_in_ms(settings, battery_mj, POOR_LINK_PRICE * spent_mj)))

    def note_roll_call(self, now_ms: int) -> None:
        self._spend(now_ms, ROLL_CALL_MS)

    def is_due(self, now_ms: int) -> bool:
        """The warm-up is for laying the tree, so an order goes in any case if it can be done by its end."""
        from_ms = self.monitor.topology.deployment.settings.warmup_ms - PACKET_LIFE_MS
        return from_ms <= now_ms < self._until_ms and self._has_poor_links and not self.controller.has_queries

    def _spend(self, now_ms: int, ration_ms: int) -> None:
        monitor, from_ms = self.monitor, max(self._until_ms, now_ms - SAVED_MS)
        self._has_poor_links &= from_ms == self._until_ms
        self._has_poor_links |= monitor.bursts.has_bursts(now_ms) or monitor.bursts.is_wearing
        self._has_poor_links |= monitor.topology.poorer_links > FEW_POORER_LINKS
        self._until_ms = max(
            self._until_ms, min(from_ms + ration_ms, now_ms + max(OWED_MS, min(ration_ms, SAVED_MS)))
        )
