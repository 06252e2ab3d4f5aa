"""Routes one zone's orders, puts them on the air, and books what they will cost."""

from dataclasses import dataclass

import numpy as np

from meshjoin.base.control.controller import Controller
from meshjoin.base.health.batteries import Batteries
from meshjoin.base.health.monitor import Monitor
from meshjoin.base.repair.calls import Calls
from meshjoin.base.repair.district import District
from meshjoin.base.repair.downlink import Downlink, Outgoing
from meshjoin.base.repair.moment import Moment
from meshjoin.base.repair.needs import Rechecks
from meshjoin.base.repair.rest import Rest
from meshjoin.base.repair.routing import from_every_side
from meshjoin.gateway.interface import Gateway
from meshjoin.wire.codec import PLAN_CHECK_BITS
from meshjoin.wire.messages import Order

DOUBTED_PRICE = 10  # of a link to a node that may be dead, such as one that has yet to answer a roll call


@dataclass
class Sender:
    controller: Controller
    monitor: Monitor
    batteries: Batteries
    downlink: Downlink
    calls: Calls
    rechecks: Rechecks
    rest: Rest
    radio: Gateway
    district: District | None  # unless the zone is the whole mesh

    @property
    def plan_check(self) -> int:
        edition = self.controller.editions.latest.get(self.monitor.zone)
        return edition.plan.checksum % (1 << PLAN_CHECK_BITS) if edition else 0

    def send(self, moment: Moment, orders: dict[int, Order], spare_bytes: float | None = None) -> set[int]:
        """They are urgent, unless they are confined to `spare_bytes`. Returns whose have gone."""
        if not (orders and self.downlink.has_room(spare_bytes)):
            return set()
        now_ms, controller = moment.now_ms, self.controller
        reach = self.district.around(list(orders)) if self.district else self.monitor.reach
        orders, untimed_ms = controller.reconciler.added_to(orders), controller.statistics.untimed_ms
        for index, order in orders.items():
            if order.request and (verdict := self.downlink.verdicts.get(index)):
                orders[index] = order = order._replace(request=order.request._replace(verdict=verdict))
            if order.request and order.request.start_ms < untimed_ms[index] <= order.request.end_ms:
                orders[index] = order._replace(ping=True)  # see `Order.misses_times`
        price = controller.plan.price if controller.plan else np.ones(reach.mesh.size)
        is_unheard = self.monitor.detector.heard_ms < moment.called_ms
        is_doubted = self.calls.doubted(now_ms) if moment.roll_call_ms is None else is_unheard
        reach = reach._replace(
            link_etx=reach.link_etx * np.where(is_doubted, float(DOUBTED_PRICE), 1).take(reach.mesh.dst)
        )
        dispatches = []
        for each, entrances in from_every_side(orders, reach, self.monitor.entrances):
            dispatches += self.downlink.send(
                now_ms, each, reach, price, self.plan_check, spare_bytes, is_unheard, entrances
            )
        return self.put_on_air(now_ms, dispatches)

    def put_on_air(self, now_ms: int, dispatches: list[Outgoing]) -> set[int]:
        sent = set[int]()
        for outgoing in dispatches:
            self.controller.reconciler.note_sent(outgoing.dispatch.issued_ms, outgoing.orders)
            self.rechecks.note_try(now_ms, list(outgoing.orders))
            self.rest.note_dispatch(now_ms, float(outgoing.spent_mj.max()))
            self.batteries.charge(now_ms, outgoing.spent_mj)
            self.radio.send(now_ms, outgoing.first_hop, outgoing.dispatch, outgoing.gateway)
            sent |= outgoing.orders.keys()
        return sent
