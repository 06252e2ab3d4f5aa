"""Decides what the base asks of the mesh, and sends it.

Live windows come first, and the last requests before a deadline are hedged. With the air that is left go the
backlog, the orders that the plan calls for, and pings for nodes that have long been silent.
"""

from dataclasses import dataclass

import numpy as np

from meshjoin.base.backfill.downlink import Downlink
from meshjoin.base.backfill.needs import Needs, Rechecks, deep_probes, orders_for
from meshjoin.base.control.controller import Controller
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.detector import ALIVE
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.radio import Radio
from meshjoin.deployment import BASE
from meshjoin.planner.workload import Workload
from meshjoin.wire.codec import PLAN_CHECK_BITS
from meshjoin.wire.messages import Order

LAST_CHANCE_MS, HEDGE_MS, FEW_SOURCES = 12_000, 2_400, 12
"""So near a deadline, and with so few sources lacking, a request is repeated by another route unprompted."""


@dataclass
class Dispatcher:
    workload: Workload
    controller: Controller
    monitor: Monitor
    batteries: Batteries
    downlink: Downlink
    rechecks: Rechecks
    radio: Radio

    def fetch(self, now_ms: int, needs: Needs, deadline_ms: int | None) -> bool:
        """For the live windows. Returns whether anything is awaited from a node that can be reached."""
        reach = self.monitor.reach
        is_last_chance = deadline_ms is not None and deadline_ms - now_ms < LAST_CHANCE_MS
        is_hedged = is_last_chance and len(needs) <= FEW_SOURCES
        orders = deep_probes(needs, reach) | orders_for(needs, reach, self.workload)
        self._send(now_ms, orders, now_ms - HEDGE_MS if is_hedged else 0)
        return bool(reach.reachable[list(needs)].any())

    def use_spare_air(self, now_ms: int, backlog: Needs) -> None:
        controller, reach, detector = self.controller, self.monitor.reach, self.monitor.detector
        is_owing = np.isin(np.arange(reach.mesh.size), list(backlog))
        is_due = self.rechecks.due(now_ms, detector, is_owing) & ~reach.cut_off
        is_due[BASE] = False
        needs = {s: need for s, need in backlog.items() if reach.reachable[s] or is_due[s]}
        pinged = np.flatnonzero(is_due & (reach.reachable | reach.border)).tolist()
        strangers = sorted(
            set(np.flatnonzero(reach.reachable).tolist()) - {BASE, *self.monitor.topology.hellos}
        )
        owed = {} if controller.is_planning else controller.reconciler.owed
        orders = {station: order for station, order in owed.items() if reach.reachable[station]}
        orders |= dict.fromkeys(pinged, Order(ping=True)) | dict.fromkeys(strangers, Order(introduce=True))
        self._send(now_ms, orders | orders_for(needs, reach, self.workload))

    @property
    def would_send_to_a_suspect(self) -> bool:
        """Holding back only such orders could close a loop, so the tree has to be mended first."""
        state, index_of = self.monitor.detector.state, self.workload.deployment.index_of
        return any(
            order.parent is not None
            and state[index_of[order.parent]] != ALIVE
            and self.monitor.reach.reachable[station]
            for station, order in self.controller.reconciler.owed.items()
        )

    def _send(self, now_ms: int, orders: dict[int, Order], unless_asked_ms: int = 0) -> None:
        controller, reach = self.controller, self.monitor.reach
        awaited = self.downlink.asked_since(unless_asked_ms)
        orders = controller.reconciler.added_to({s: order for s, order in orders.items() if s not in awaited})
        price = controller.plan.price if controller.plan else np.ones(reach.mesh.size)
        plan_check = controller.edition.plan.checksum % (1 << PLAN_CHECK_BITS) if controller.edition else 0
        for outgoing in self.downlink.send(now_ms, orders, reach, price, plan_check):
            controller.reconciler.note_sent(outgoing.dispatch.issued_ms, outgoing.orders)
            self.rechecks.note_try(now_ms, list(outgoing.orders))
            self.batteries.charge(now_ms, outgoing.spent_mj)
            self.radio.send(now_ms, outgoing.first_hop, outgoing.dispatch)
