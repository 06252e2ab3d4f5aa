"""How fast the nodes are told to send their hellos, from which the base learns the links.

A hello is about 40 bytes, so those of a large mesh fill the air for over a minute. Before any window is due
they come as fast as they can, and the roll call that asked for them waits. Later, as when a base has lost its
store, they trickle in beside the rounds, and no tree is laid until they are in.
"""

from meshjoin.base.health.topology import Topology
from meshjoin.deployment import Deployment
from meshjoin.net.timing import Timing

HELLO_TRIES = 1.0  # the air near the base that one node's hello takes
BRIEF_S = 15  # hellos that take no longer are waited for even while windows are due
SLOW_WITHOUT_TREE, SLOW_WITH_TREE = 3, 5  # times as long as the others are then given
LAST_HELLO_MS = 15_000  # for it to come home
NEARLY_ALL = 0.9


class Hellos:
    def __init__(self, deployment: Deployment, topology: Topology) -> None:
        self.until_ms = 0
        """By when those that trickle in should have come."""
        self.are_waited_for = False
        """By the latest roll call."""
        self._topology, self._warmup_ms = topology, deployment.settings.warmup_ms
        air_ms = HELLO_TRIES * Timing.of(deployment.settings).crowded_ms * len(deployment.stations)
        self._air_s = int(air_ms) // 1000 + 1

    def are_trickling_in(self, now_ms: int) -> bool:
        return now_ms < self.until_ms and self._topology.is_known.mean() < NEARLY_ALL

    def ask(self, now_ms: int, has_tree: bool) -> int:
        """In a roll call. Returns the seconds over which they are to be spread, or 0 if none is wanted."""
        self.are_waited_for = False
        if self._topology.is_mostly_known or now_ms < self.until_ms:
            return 0
        is_early = now_ms + 1000 * self._air_s <= self._warmup_ms
        if is_early or self._air_s <= BRIEF_S:
            self.are_waited_for = True
            return self._air_s * (1 if is_early else 2)
        spread_s = self._air_s * (SLOW_WITH_TREE if has_tree else SLOW_WITHOUT_TREE)
        self.until_ms = now_ms + 1000 * spread_s + LAST_HELLO_MS
        return spread_s
