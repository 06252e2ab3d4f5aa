"""Repairs the tree: clears suspects that lie on a working way, and sends nodes their new parents.

A broken tree can wait, because the nodes work round it themselves.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.downlink import PARENT_WAIT_MS, Downlink
from meshjoin.base.repair.moment import Moment
from meshjoin.base.repair.needs import CROWD, FEW_SOURCES, MANY_SOURCES
from meshjoin.base.repair.routing import routes_down
from meshjoin.base.repair.sender import Sender
from meshjoin.base.round import Phase, Round
from meshjoin.planner.mesh import route
from meshjoin.planner.workload import Workload
from meshjoin.wire.messages import Order

MANY_ORDERS_MS = 10_000  # of the round, that must be left for so many to arrive before the next wave
REPAIR_PATIENCE_MS = 30_000  # unless they have waited for this long
SCOUTS, SCOUT_REST_MS = 4, 5_000
CALM_MS = 60_000  # since the last failure
LOT_PATIENCE_MS = 20_000  # at most, between two lots of the parents that can wait


@dataclass
class TreeRepair:
    workload: Workload
    round: Round
    controller: Controller
    monitor: Monitor
    downlink: Downlink
    sender: Sender
    _scouted_ms: int = field(default=0, init=False)
    _lot_ms: int = field(default=0, init=False)  # when parents that can wait last went, or none was owed

    @cached_property
    def _own(self) -> set[int]:
        return set(self.monitor.own.tolist())

    @property
    def would_send_to_a_suspect(self) -> bool:
        """Parents go down the tree, so that has to be repaired first."""
        reachable, parent = self.monitor.reach.reachable, self.controller.reconciler.parent or []
        owed = (index for index in self.controller.reconciler.repairs if reachable[index])
        return any(not reachable[route(parent, index)].all() for index in owed)

    def scout(self, moment: Moment) -> None:
        """A node that is heard from behind suspects has a way. One ping through them clears all on it."""
        now_ms, reach, detector = moment.now_ms, self.monitor.reach, self.monitor.detector
        if moment.roll_call_ms is not None or self.monitor.is_returning(now_ms):
            return
        if now_ms - self._scouted_ms < SCOUT_REST_MS:
            return
        heard = np.flatnonzero(~reach.reachable & (detector.heard_ms > self._scouted_ms) & self.monitor.has)
        heard = heard[self.monitor.has_unknown_way[heard]]
        if len(heard):
            self._scouted_ms, scouts = now_ms, heard[:: -(-len(heard) // SCOUTS)].tolist()
            self.sender.send(moment, dict.fromkeys(scouts, Order(ping=True)))

    def lay(self, moment: Moment) -> None:
        """A node with no working parent sends every round by a detour. The others can wait."""
        now_ms, reconciler = moment.now_ms, self.controller.reconciler
        parent, owed = reconciler.parent or [], reconciler.parents_due(now_ms, self._own)
        routes = routes_down(self.monitor.reach, parent, owed) if owed else {}
        self._lot_ms = self._lot_ms if routes else now_ms
        if not routes or moment.is_wave_near:
            return
        chosen, is_lot = self._choose(moment, routes)
        if not chosen:
            return
        ways = {hop for index in chosen for hop in routes[index]}
        orders = reconciler.added_to({index: owed[index] for index in ways & routes.keys()})
        is_unhurried = is_lot and self._is_calm(moment) and len(orders) <= FEW_SOURCES
        is_unhurried &= all(map(reconciler.is_newly_moved, orders))
        sent = self.downlink.send_parents(
            now_ms, orders, routes, self.sender.plan_check, is_lot, parent, is_unhurried
        )
        if self.sender.put_on_air(now_ms, sent) and is_lot:
            self._lot_ms = now_ms

    def _choose(self, moment: Moment, indexes: Collection[int]) -> tuple[Collection[int], bool]:
        """Whose parents go now, and whether as a *lot*: no more than one dispatch holds."""
        controller, lacking, waited_ms = self.controller, moment.lacking, moment.now_ms - self._lot_ms
        homeless = controller.reconciler.homeless(indexes, self.monitor.detector.state == ALIVE)
        # A crowd's detours and pleas keep the channel full, so its parents do not wait for that to clear.
        is_cure = len(homeless) > CROWD and waited_ms > LOT_PATIENCE_MS
        has_time = self._has_time(moment.now_ms, len(indexes))
        if moment.is_last_chance and moment.within_reach(lacking.earliest) and not is_cure:
            has_time &= waited_ms > 2 * LOT_PATIENCE_MS
        is_quiet = moment.within_reach(lacking.urgent) <= FEW_SOURCES and moment.roll_call_ms is None
        pressing = controller.reconciler.displaced(indexes)  # it is never quiet until these have moved
        if pressing := pressing | (homeless if has_time and is_quiet else set()):
            return pressing, False
        if has_time and is_cure:
            return homeless, True
        is_quiet &= self.round.phase == Phase.REPAIRING and not self.downlink.is_loaded
        is_due = has_time and (is_quiet or waited_ms > LOT_PATIENCE_MS)
        return indexes if is_due and not (controller.is_planning or moment.is_jammed) else (), True

    def _has_time(self, now_ms: int, orders: int) -> bool:
        """For so many to arrive before the next wave."""
        has_time = orders <= MANY_SOURCES or self.round.next_end_ms - now_ms >= MANY_ORDERS_MS
        has_time |= now_ms - self.controller.reconciler.repairing_since_ms > REPAIR_PATIENCE_MS
        if (silence_ms := self.controller.silence_ms) and self.monitor.bursts.is_bursty:
            # Such a wave may take until its deadline, and no tree is needed for minutes after it.
            deadline_ms = self.workload.deployment.settings.deadline_ms
            has_time &= deadline_ms <= now_ms % silence_ms < silence_ms - deadline_ms // 2
        return has_time

    def _is_calm(self, moment: Moment) -> bool:
        """Nothing has lately failed, and the next wave will come soon."""
        now_ms, next_ms, monitor = moment.now_ms, self.round.next_end_ms, self.monitor
        is_wave_due = next_ms - now_ms < PARENT_WAIT_MS and not self.controller.is_silent(next_ms)
        is_whole = now_ms - monitor.detector.suspected_ms.max() > CALM_MS and moment.roll_call_ms is None
        return bool(is_wave_due and is_whole and not monitor.bursts.is_bursty)
