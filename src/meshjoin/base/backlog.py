"""What can wait: the readings for late windows, orders that mend nothing, and checks on silent nodes.

It gets the air that is left over. As there may never be any, it also has a turn in every half minute, and a
share of its own once a source has waited for long.
"""

from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.backfill.needs import Needs, Rechecks, orders_for
from meshjoin.base.backfill.replays import Replays
from meshjoin.base.control.controller import Controller
from meshjoin.base.health.hellos import Hellos
from meshjoin.base.health.monitor import Monitor
from meshjoin.deployment import BASE
from meshjoin.planner.workload import Workload
from meshjoin.wire.messages import Order

STEP_MS, STARVED_MS = 2_000, 30_000  # between its turns, at least and at most
PATIENCE_MS = 120_000
CAUGHT_UP_MS = 330_000  # of the 600 s that are promised
TURNAROUND_MS = 30_000  # for one windowful, as the waves take part of each round


@dataclass
class Backlog:
    workload: Workload
    controller: Controller
    monitor: Monitor
    rechecks: Rechecks
    hellos: Hellos
    replays: Replays
    _fed_ms: int = field(default=0, init=False)  # when it last had its turn
    _owing_ms: dict[int, int] = field(
        default_factory=dict, init=False
    )  # since when each could have been asked

    def is_ready(self, now_ms: int) -> bool:
        return now_ms - self._fed_ms >= STEP_MS

    def is_starved(self, now_ms: int, is_pressed: bool) -> bool:
        """`is_pressed` if a live window needs all the air just now."""
        is_overdue = now_ms - min(self._owing_ms.values(), default=now_ms) > PATIENCE_MS
        return now_ms - self._fed_ms >= STARVED_MS or (is_overdue and not is_pressed)

    def share_due(self, now_ms: int) -> float:
        """Of all that it lacks, the share that must be on its way if the oldest is to be home in time."""
        waited_ms = now_ms - min(self._owing_ms.values(), default=now_ms)
        return TURNAROUND_MS / max(CAUGHT_UP_MS - waited_ms, 2 * TURNAROUND_MS) * (waited_ms > STARVED_MS)

    def is_famished(self, now_ms: int) -> bool:
        """Then it has a turn even while a wave is coming in."""
        return now_ms - self._fed_ms >= 2 * STARVED_MS

    def take_turn(self, now_ms: int, needs: Needs, doubtful: Needs) -> dict[int, Order]:
        """What is `doubtful` may be needed for a first report, and so does not wait for a replay."""
        controller, reach = self.controller, self.monitor.reach
        self._fed_ms = now_ms
        self._owing_ms = {s: self._owing_ms.get(s, now_ms) for s in needs if reach.reachable[s]}
        is_owing = np.isin(np.arange(reach.mesh.size), list(needs))
        is_due = self.rechecks.due(now_ms, self.monitor.detector, is_owing) & ~reach.cut_off
        is_due &= is_owing | ~self.monitor.topology.is_retired
        is_due[BASE] = False
        pinged = np.flatnonzero(is_due & (reach.reachable | reach.border)).tolist()
        strangers = set(np.flatnonzero(reach.reachable).tolist()) - {BASE, *self.monitor.topology.hellos}
        strangers = set() if self.hellos.are_trickling_in(now_ms) else strangers
        owed = {} if controller.is_planning else controller.reconciler.owed
        replays, waiting = self.replays.plan(needs, reach.reachable)
        asked = {s: n for s, n in needs.items() if (reach.reachable[s] or is_due[s]) and s not in waiting}
        asked |= {station: doubtful[station] for station in waiting & doubtful.keys()}
        return (
            {s: order for s, order in owed.items() if reach.reachable[s] and order.parent is None}
            | dict.fromkeys(pinged, Order(ping=True))
            | dict.fromkeys(sorted(strangers), Order(introduce=True))
            | orders_for(asked, reach, self.workload)
            | replays
        )
