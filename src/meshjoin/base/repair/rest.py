"""How often the base may send orders and call the roll while no query runs.

Over poor links each order meets failures, which call for further orders. With no query, no deadline rests on
them, so after the first few dozen they go seldom. `node/ration.py` is the nodes' part.
"""

from dataclasses import dataclass

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.monitor import Monitor
from meshjoin.net.timing import PACKET_LIFE_MS

GAP_MS = 90_000  # between dispatches, in the long run
SAVED_GAPS, OWED_GAPS = 40, 6  # at most
FEW_POORER_LINKS = 2


@dataclass
class Rest:
    controller: Controller
    monitor: Monitor
    _until_ms: int = -SAVED_GAPS * GAP_MS
    _has_poor_links: bool = False  # at any time since it last had all its savings

    def note_dispatch(self, now_ms: int, gaps: int = 1) -> None:
        monitor, from_ms = self.monitor, max(self._until_ms, now_ms - SAVED_GAPS * GAP_MS)
        self._has_poor_links &= from_ms == self._until_ms
        self._has_poor_links |= monitor.air.has_spells(now_ms)
        self._has_poor_links |= monitor.topology.poorer_links > FEW_POORER_LINKS
        self._until_ms = min(from_ms + gaps * GAP_MS, now_ms + OWED_GAPS * GAP_MS)

    def note_roll_call(self, now_ms: int) -> None:
        self.note_dispatch(now_ms, OWED_GAPS)

    def is_due(self, now_ms: int) -> bool:
        """The warm-up is for laying the tree, so an order goes in any case if it can be done by its end."""
        from_ms = self.monitor.topology.deployment.settings.warmup_ms - PACKET_LIFE_MS
        return from_ms <= now_ms < self._until_ms and self._has_poor_links and not self.controller.queries
