"""When the base calls the roll, and for how long it then listens.

A roll call is a flood. It renews every node's gradient, has each check its parent and send its round another
way if need be, and shows who is alive. It costs every node about as much as three rounds, so it is kept for
when the base's picture of the mesh is out of date as a whole:

    the base has just started            nobody answered the last call, which therefore cost nothing
    many nodes have failed in one round  much of the mesh has never been heard
    many silent nodes are back, or one is heard to which the base knows no way
"""

import numpy as np

from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.deployment import BASE, Deployment
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import Timing
from meshjoin.planner.mesh import Mesh
from meshjoin.wire.messages import Flood

HELLO_TRIES = 1.0  # the air near the base that one node's hello takes
LEAST_TRIES, QUIET_TRIES = 24, 12
REPEAT_MS, LONGEST_REPEAT_MS = 5_000, 1_200_000
REST_MS = 15_000  # after a call that was answered, so that its own stragglers do not set off the next
FEWEST_CHANGES, NODES_PER_CHANGE = 3, 150  # that make damage, or its end, wide


class RollCall:
    def __init__(self, deployment: Deployment, monitor: Monitor, first_at_ms: int) -> None:
        self.called_ms: int | None = None
        """While the base is listening for the answers."""
        self.has_ended_once = False
        self._deployment, self._monitor, self._timing = deployment, monitor, Timing.of(deployment.settings)
        self._wide = max(FEWEST_CHANGES, len(deployment.stations) // NODES_PER_CHANGE)
        self._next_at_ms, self._repeat_ms = first_at_ms, REPEAT_MS
        self._earliest_end_ms = self._latest_end_ms = self._ended_ms = 0
        self._rested_ms = first_at_ms

    def is_due(self, now_ms: int) -> bool:
        if self.called_ms is not None or now_ms < min(self._rested_ms, self._next_at_ms):
            return False
        return self._next_at_ms <= now_ms or self._monitor.new_failures >= self._wide or self._has_healed()

    def begin(self, now_ms: int, flood: Flood) -> Flood:
        """Returns the flood with the call in it."""
        timing, topology = self._timing, self._monitor.topology
        wants_hellos = not topology.is_mostly_known
        mesh = Mesh.mapped(self._deployment) if wants_hellos else topology.mesh
        costs = mesh.tree(BASE, mesh.tries)[0]
        known = np.isfinite(costs) & (wants_hellos | np.isin(np.arange(mesh.size), list(topology.hellos)))
        farthest_etx = min(int(costs[known].max(initial=0)), 3 * mesh.deepest) + 1
        spread_s = (int(HELLO_TRIES * timing.try_ms * mesh.size) // 1000 + 1) * wants_hellos
        wait_ms = timing.turn_ms(farthest_etx) + LEAST_TRIES * timing.try_ms * (1 + 2 * flood.is_harsh)
        self.called_ms, self._next_at_ms = now_ms, NEVER
        self._earliest_end_ms = now_ms + 1000 * spread_s + wait_ms
        self._latest_end_ms = self._earliest_end_ms + 500 * spread_s + wait_ms // 2
        return flood._replace(roll_call=farthest_etx, hellos_over_s=spread_s)

    def end(self, now_ms: int, last_frame_ms: int) -> np.ndarray | None:
        """If it is over: the stations that did not answer."""
        monitor, called_ms = self._monitor, self.called_ms
        if called_ms is None:
            return None
        silent = np.flatnonzero(monitor.detector.heard_ms < called_ms)[1:]
        is_quiet = now_ms >= max(self._earliest_end_ms, last_frame_ms + QUIET_TRIES * self._timing.try_ms)
        is_unheard = len(silent) == len(self._deployment.stations) - 1 and now_ms - called_ms > 2 * REPEAT_MS
        has_everyone = not len(silent) and len(monitor.topology.hellos) == len(self._deployment.stations)
        if not (has_everyone or is_quiet or is_unheard or now_ms >= self._latest_end_ms):
            return None
        self.called_ms, self.has_ended_once, self._ended_ms = None, True, now_ms
        self._rested_ms = now_ms + REST_MS
        if len(silent) == len(self._deployment.stations) - 1:
            self._next_at_ms, self._rested_ms = now_ms + REPEAT_MS, now_ms
        elif not monitor.topology.is_mostly_known:
            self._repeat_ms = min(4 * self._repeat_ms, LONGEST_REPEAT_MS)
            self._next_at_ms = now_ms + self._repeat_ms
        monitor.end_roll_call(now_ms, silent)
        return silent

    def _has_healed(self) -> bool:
        detector = self._monitor.detector
        is_back = (detector.returned_ms > self._ended_ms) & (detector.state == ALIVE)
        is_back &= (detector.suspected_ms <= self._ended_ms) & (
            detector.returned_ms > self._rested_ms - REST_MS // 2
        )
        if not is_back.any() or (detector.state != ALIVE).sum() < self._wide:
            return False
        is_lately = detector.returned_ms > detector.returned_ms.max() - 2 * REST_MS
        is_back &= is_lately
        return bool(is_back.sum() >= self._wide or (is_back & ~self._monitor.reach.reachable).any())
