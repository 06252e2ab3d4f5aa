"""Carries asks and orders down to the nodes, and notices which never got there.

This is the one slow path. Whatever a round has left unproved, because of a crash, a lost packet, a
stale plan, a full site or a long absence, is asked of the source's log, along a route that the base
picks afresh for each try. Live windows go first; plan changes and catching up take what air is left.
"""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from meshjoin.base.ledger import Ledger, Span
from meshjoin.base.muster import Muster
from meshjoin.base.reporter import Needs
from meshjoin.base.steering import Steering
from meshjoin.node.pools import Budget
from meshjoin.node.relay import PACKET_FRAMES
from meshjoin.planner.energy import Traffic, frame_bits, full_bits, tree_mj
from meshjoin.planner.mesh import NO_PARENT, route
from meshjoin.planner.rounds import air_bits_per_s
from meshjoin.wire.band import contains
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.downward import order_bits
from meshjoin.wire.messages import ISSUE_STEP_MS, Ask, Branch, Dispatch, Order

ANSWER_WAIT_MS = 1_200
ANSWER_WAIT_PER_HOP_MS = 230
FRAME_MS = 90
HURRIED_FRAMES = 2
STRAGGLER_MS = 1_000  # while answers keep coming, the rest are probably queued behind them...
LONGEST_EXTRA_WAIT_MS = 4_000  # ...but not for longer than this
LIVE_AIR_MS = 9_000  # of the base's air, for one batch of asks
BACKGROUND_AIR_MS = 3_500
LONGEST_ASK_MS = 1_200_000
SECOND_TRY_MS = 12_000  # this late in a round there may be no time to ask twice
NOTE_BITS = 60
CLAIM_BITS = 25
DISPATCH_BITS = 20
MANY_ORDERS = 40  # so many would crowd one cheap route, so they follow the balanced tree
HIGHEST_PRICE = 6.0


class _Sent(NamedTuple):
    order: Order
    route: list[int]
    expires_ms: int


Dispatches = list[tuple[int, Dispatch]]
"""Each with the node that it goes to first."""


class Courier:
    def __init__(self, steering: Steering, ledger: Ledger) -> None:
        mesh = steering.mesh
        self._steering = steering
        self._rollout = steering.rollout
        self._reach = steering.reach
        self._ledger = ledger
        deployment = mesh.deployment
        self._nodes = [station.node for station in deployment.stations]
        self._id_bits = max(*self._nodes, mesh.size).bit_length()
        self._cadence = Cadence.of(deployment.settings)
        self._tick_bits = full_bits(deployment, self._cadence.tick_ms)
        self._bits_per_ms = air_bits_per_s(deployment.settings.radio) / 1000
        budget = Budget.of(deployment.settings.hardware.ram_bytes)
        self._packet_bits = min(
            PACKET_FRAMES * frame_bits(deployment.settings.radio), 8 * budget.reassembly_bytes
        )
        self._frame_bits = frame_bits(deployment.settings.radio)
        self._queue_bits = 8 * budget.queue_bytes
        self._sent: dict[int, _Sent] = {}
        self._issued_ms = 0
        self._air_free_ms = 0

    def is_waiting(self, now_ms: int, last_frame_ms: int) -> bool:
        """Whether answers are still to come. Gives up on those that are overdue."""
        self._expire(now_ms, patient=now_ms - last_frame_ms < STRAGGLER_MS)
        return now_ms < self._air_free_ms or any(sent.order.wants_reply for sent in self._sent.values())

    def answered(self, now_ms: int, station: int, by_its_route: bool) -> None:
        """An answer that came back the same way also shows that every node on the way is alive."""
        sent = self._sent.get(station)
        if sent and sent.order.wants_reply:
            del self._sent[station]
            for hop in sent.route if by_its_route else ():
                self._reach.heard(now_ms, hop)

    def broken(self, station: int) -> None:
        """Nothing that was to go through this station has got there."""
        for target in [target for target, sent in self._sent.items() if station in sent.route]:
            self._rollout.repeat(target, self._sent.pop(target).order)

    def next_batch(self, now_ms: int, needs: Needs, live: bool, muster: Muster) -> Dispatches:
        """Asks for `needs`, checks on doubted nodes, and delivers the orders that are owed."""
        issued_ms = now_ms // ISSUE_STEP_MS * ISSUE_STEP_MS
        awaited = {station for station, sent in self._sent.items() if sent.order.wants_reply}
        asks = {
            s: self._ask(now_ms, s, spans, muster) for s, spans in needs.items() if spans and s not in awaited
        }
        # Something has gone wrong. Short packets that carry only asks cross the mesh soonest.
        hurry = live and any(muster.silent[s] or muster.asked[s] or self._reach.doubted[s] for s in needs)
        owed = {s for s in self._rollout.owed if not self._reach.doubted[s] and s not in awaited}
        owed = owed if now_ms >= self._air_free_ms and not hurry and (asks or not live) else set()
        if issued_ms <= self._issued_ms or not (asks or owed or self._reach.to_check(now_ms, False)):
            return []
        parent = self._routes(now_ms, len(asks) + len(owed), muster.silent)
        stranded = any(parent[station] == NO_PARENT for station in asks)
        pings = set(self._reach.to_check(now_ms, stranded)) - awaited - asks.keys()
        routes = {s: route(parent, s)[-2::-1] for s in {*asks, *pings, *owed} if parent[s] != NO_PARENT}
        orders, bits = self._choose(now_ms, routes, asks, pings, live)
        if not orders:
            return []
        busy_ms = int(bits.sum() / self._bits_per_ms)
        packet_bits = (
            min(self._packet_bits, HURRIED_FRAMES * self._frame_bits) if hurry else self._packet_bits
        )
        # Answers wait for each other on the way back, and each hop passes on whole packets.
        hop_ms = ANSWER_WAIT_PER_HOP_MS + FRAME_MS * min(packet_bits, bits.sum()) / self._frame_bits
        wait_ms = int(ANSWER_WAIT_MS + hop_ms * max(len(routes[station]) for station in orders) + busy_ms)
        for station, order in orders.items():
            self._sent[station] = _Sent(order, routes[station], now_ms + wait_ms)
            muster.asked[station] |= bool(order.ask)
        self._issued_ms, self._air_free_ms = issued_ms, now_ms + busy_ms
        replies = np.isin(
            np.arange(self._steering.mesh.size), [s for s, order in orders.items() if order.wants_reply]
        )
        spent_mj = tree_mj(self._steering.mesh, parent, Traffic(bits, bits > 0))
        spent_mj += tree_mj(self._steering.mesh, parent, Traffic(np.zeros(len(bits)), replies))
        self._steering.batteries.charge(now_ms, spent_mj)
        return self._pack(issued_ms, orders, routes, packet_bits)

    def _choose(
        self,
        now_ms: int,
        routes: dict[int, list[int]],
        asks: dict[int, Ask],
        pings: Collection[int],
        live: bool,
    ) -> tuple[dict[int, Order], np.ndarray]:
        """As many orders as the air and the relays' queues will take, and each one's bits, both ways."""
        orders, bits = {}, np.zeros(self._steering.mesh.size)
        in_flight = sum(self._answer_bits(station, sent.order.ask) for station, sent in self._sent.items())
        total_bits, by_first_hop = in_flight, dict.fromkeys(self._steering.mesh.neighbours[0], 0.0)
        for station in sorted(routes, key=lambda s: (s not in asks and s not in pings, routes[s])):
            urgent = station in pings or (live and station in asks)
            air_ms = LIVE_AIR_MS if urgent else BACKGROUND_AIR_MS
            if (
                total_bits > air_ms * self._bits_per_ms
                or by_first_hop[routes[station][0]] > self._queue_bits / 3
            ):
                continue
            order = self._rollout.take_order(now_ms, station, with_duty=not (live and asks))
            order = order._replace(ask=asks.get(station), ping=station in pings)
            if any(order):
                orders[station] = order
                bits[station] = self._order_bits(order, now_ms) + self._answer_bits(station, order.ask)
                total_bits += bits[station]
                by_first_hop[routes[station][0]] += bits[station]
        return orders, bits

    def _ask(self, now_ms: int, station: int, spans: list[Span], muster: Muster) -> Ask:
        """One span of whole ticks. Of a long absence, the newest part comes first."""
        tick_ms, anything = self._cadence.tick_ms, self._ledger.anything[station]
        end_ms = -(-max(span.end_ms for span in spans) // tick_ms) * tick_ms
        spans = [span for span in spans if span.end_ms > end_ms - LONGEST_ASK_MS]
        start_ms = max(min(span.start_ms for span in spans), end_ms - LONGEST_ASK_MS) // tick_ms * tick_ms
        if start_ms < muster.end_ms - muster.round_ms:
            return Ask(start_ms, end_ms, exact=bool(muster.asked[station]))
        # Within the latest round, the source's usual claim will do, unless it has made that already.
        band = self._rollout.bands[station]
        futile = band is None or any(
            span.unseen is not anything and contains(band, span.unseen) for span in spans
        )
        if futile or muster.asked[station] or now_ms - muster.end_ms > SECOND_TRY_MS:
            return Ask(start_ms, end_ms, exact=True)
        return Ask(muster.end_ms - muster.round_ms, muster.end_ms, exact=False)

    def _answer_bits(self, station: int, ask: Ask | None) -> float:
        if ask is None:
            return 0
        if not ask.exact and ask.end_ms - ask.start_ms == self._rollout.round_ms:
            return CLAIM_BITS
        return NOTE_BITS + self._tick_bits[station] * (ask.end_ms - ask.start_ms) / self._cadence.tick_ms / 2

    def _order_bits(self, order: Order, now_ms: int) -> int:
        return (
            order_bits(order, self._id_bits, now_ms // self._cadence.tick_ms, self._cadence)
            + self._id_bits
            + 3
        )

    def _routes(self, now_ms: int, count: int, silent: np.ndarray) -> np.ndarray:
        mesh, parent = self._steering.mesh, self._rollout.parent
        if count > MANY_ORDERS:
            cost = mesh.tries * np.where(np.array(parent)[mesh.dst] == mesh.src, 0.6, 1.0)
        else:
            cost = mesh.priced(np.minimum(self._steering.price, HIGHEST_PRICE))
        return self._reach.routes(now_ms, cost, parent, silent)

    def _pack(
        self, issued_ms: int, orders: dict[int, Order], routes: dict[int, list[int]], packet_bits: int
    ) -> Dispatches:
        """Depth first, so that orders in one packet share as much of their route as they can."""
        roots: list[Branch] = []
        previous: list[int] = []
        used_bits = 0
        for station in sorted(orders, key=routes.__getitem__):
            hops, own_bits = routes[station], self._order_bits(orders[station], issued_ms)
            shared = sum(previous[: depth + 1] == hops[: depth + 1] for depth in range(len(hops)))
            used_bits += own_bits + (len(hops) - shared - 1) * (self._id_bits + 3)
            if not shared or (
                used_bits > packet_bits and used_bits > 2 * len(hops) * self._id_bits + own_bits
            ):
                roots.append(Branch(None, {}))
                used_bits = DISPATCH_BITS + own_bits + (len(hops) - 2) * (self._id_bits + 3)
            branch = roots[-1]
            for hop in hops[:-1]:
                branch = branch.onward.setdefault(self._nodes[hop], Branch(None, {}))
            branch.onward[self._nodes[station]], previous = Branch(orders[station], {}), hops
        return [(node, Dispatch(issued_ms, branch)) for root in roots for node, branch in root.onward.items()]

    def _expire(self, now_ms: int, patient: bool) -> None:
        for station, sent in list(self._sent.items()):
            if now_ms >= sent.expires_ms + patient * LONGEST_EXTRA_WAIT_MS:
                del self._sent[station]
                if sent.order.ask:
                    self._rollout.repeat_place(station)
                    self._rollout.repeat_watch(station)
