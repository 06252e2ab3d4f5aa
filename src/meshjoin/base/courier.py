"""Carries asks and orders down to the nodes, and notices which never got there.

This is the one slow path. Whatever a round has left unproved, because of a crash, a lost packet, a
stale plan, a full site or a long absence, is asked of the source's log, along a route that the base
picks afresh for each try. Live windows go first; plan changes and catching up take what air is left.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from meshjoin.base.ledger import Ledger, Span
from meshjoin.base.muster import Muster
from meshjoin.base.parcels import Dispatches, Packer
from meshjoin.base.reporter import Needs
from meshjoin.base.steering import Steering
from meshjoin.node.pools import Budget
from meshjoin.node.relay import PACKET_FRAMES
from meshjoin.node.source import ANSWER_BYTES
from meshjoin.planner.energy import Traffic, frame_bits, full_bits, tree_mj
from meshjoin.planner.mesh import NO_PARENT, route
from meshjoin.planner.rounds import TRAIN_FRAME_SHARE, air_bits_per_s
from meshjoin.wire.band import contains
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import ISSUE_STEP_MS, Ask, Order

STRAGGLER_MS = 1_500  # while answers keep coming, the rest are probably queued behind them...
LONGEST_EXTRA_WAIT_MS = 5_000  # ...but not for longer than this
SECOND_TRY_MS = 12_000  # this late in a round there may be no time to ask twice
LIVE_AIR_MS = 14_000  # of the base's air, for the asks that are out at one time
BACKGROUND_AIR_MS = 5_000
ORDERS_BY_MS = 15_000  # before the next round, which needs its tree and its watches whatever else is going on
OVER_FENCES_MS = 25_000  # this near a deadline, feeling along the edge is too slow
HURRIED_FRAMES = 2
SHORT_ASK_MS = 150_000  # readings for this long are not much dearer than their bounds
LONGEST_ASK_MS = 1_200_000
NOTE_BITS = 60
CLAIM_BITS = 25
MANY_ORDERS = 120  # so many would crowd one cheap route, so they follow the balanced tree
HIGHEST_PRICE = 16.0


class _Sent(NamedTuple):
    order: Order
    route: list[int]
    bits: float  # there and back
    issued_ms: int
    expires_ms: int
    was_fenced: bool


class Courier:
    def __init__(self, steering: Steering, ledger: Ledger) -> None:
        deployment = steering.mesh.deployment
        settings = deployment.settings
        self._steering = steering
        self._rollout = steering.rollout
        self._reach = steering.reach
        self._ledger = ledger
        self._packer = Packer(deployment)
        self._tick_ms = Cadence.of(settings).tick_ms
        self._frame_ms = Cadence.of(settings).frame_ms
        self._tick_bits = full_bits(deployment, self._tick_ms)
        self._bits_per_ms = air_bits_per_s(settings.radio) / 1000
        self._frame_bits = frame_bits(settings.radio)
        budget = Budget.of(settings.hardware.ram_bytes)
        self._packet_bits = min(PACKET_FRAMES * self._frame_bits, 8 * budget.reassembly_bytes)
        self._relay_bits = 8 * budget.relay_bytes / 2
        self._sent: dict[int, _Sent] = {}
        self._reply_ms: dict[int, int] = {}  # of the latest answer, by first hop
        self._issued_ms = 0
        self._air_free_ms = 0

    def is_asking(self, now_ms: int) -> bool:
        return now_ms < self._air_free_ms or any(sent.order.ask for sent in self._sent.values())

    def expire(self, now_ms: int, muster: Muster) -> None:
        """Gives up on the answers that are overdue. The next try will keep off their routes."""
        flowing = {hop for hop, reply_ms in self._reply_ms.items() if now_ms - reply_ms < STRAGGLER_MS}
        for station, sent in list(self._sent.items()):
            if now_ms >= sent.expires_ms + LONGEST_EXTRA_WAIT_MS * (sent.route[0] in flowing):
                del self._sent[station]
                muster.swallowed[sent.route] |= sent.order.wants_reply

    def answered(self, now_ms: int, station: int, by_its_route: bool) -> None:
        """`by_its_route` is false for an answer that took a detour."""
        if station in self._sent and self._sent[station].order.wants_reply:
            sent = self._sent.pop(station)
            self._reply_ms[sent.route[0]] = now_ms
            self._reach.answered(now_ms, sent.route if by_its_route else [station], sent.was_fenced)

    def broken(self, now_ms: int, station: int, muster: Muster) -> bool:
        """Nothing that was to go through this station has got there. True if any was sent in this round."""
        behind = {target: sent for target, sent in self._sent.items() if station in sent.route}
        silent = muster.silent
        self._reach.fence(now_ms, (target for target in behind if silent[target] or muster.bounced[target]))
        muster.bounced[list(behind)] = True
        for target in behind:
            self._rollout.repeat(target, self._sent.pop(target).order)
        return any(sent.issued_ms >= muster.end_ms for sent in behind.values())

    def next_batch(self, now_ms: int, needs: Needs, deadline_ms: int | None, muster: Muster) -> Dispatches:
        """Asks for `needs`, checks on doubted nodes, and delivers the orders that are owed.

        There is a deadline as long as some window awaits its first report.
        """
        live, issued_ms = deadline_ms is not None, now_ms // ISSUE_STEP_MS * ISSUE_STEP_MS
        # When something has gone wrong, short packets that carry nothing else cross the mesh soonest.
        trouble = muster.collecting or (muster.silent | muster.asked | self._reach.doubted)[list(needs)].any()
        hurry = live and bool(trouble)
        wishes = self._wishes(now_ms, needs, live, hurry, muster) if issued_ms > self._issued_ms else {}
        if not wishes:
            return []
        many, fenced = len(wishes) > MANY_ORDERS, self._reach.fenced(now_ms)
        parent = self._routes(now_ms, wishes, many, deadline_ms, muster)
        routes = {
            station: route(parent, station)[-2::-1] for station in wishes if parent[station] != NO_PARENT
        }
        wishes = {station: wishes[station] for station in routes}
        orders, bits = self._choose(now_ms, wishes, routes, live)
        if not orders:
            return []
        packet_bits = (
            min(self._packet_bits, HURRIED_FRAMES * self._frame_bits)
            if hurry and not many
            else self._packet_bits
        )
        self._issued_ms = issued_ms
        self._air_free_ms = max(now_ms, self._air_free_ms) + int(bits.sum() / self._bits_per_ms)
        trip_ms = self._round_trip_ms(orders, routes, bits, packet_bits)
        if deadline_ms is not None:  # leave time for another try
            trip_ms = min(trip_ms, max(trip_ms // 3, (deadline_ms - self._air_free_ms) // 4))
        expires_ms = self._air_free_ms + trip_ms
        for station, order in orders.items():
            self._sent[station] = _Sent(
                order, routes[station], bits[station], issued_ms, expires_ms, fenced[station]
            )
            muster.asked[station] |= bool(order.ask)
        self._charge(now_ms, parent, orders, bits)
        return self._packer.pack(issued_ms, orders, routes, packet_bits, hurry)

    def _wishes(self, now_ms: int, needs: Needs, live: bool, hurry: bool, muster: Muster) -> dict[int, Order]:
        """Whom to send to. The parts of the plan that each is owed are added once it has a route."""
        reach, awaited = self._reach, self._awaited()
        asks = {
            station: Order(ask=self._ask(now_ms, station, spans, live, muster))
            for station, spans in needs.items()
            if spans and not (station in awaited and awaited[station].order.ask)
        }
        pings = set() if muster.collecting else reach.worth_a_ping(now_ms) - awaited.keys()
        owed = set[int]()
        round_near = muster.next_end_ms - now_ms < ORDERS_BY_MS and not muster.collecting
        if now_ms >= self._air_free_ms and (round_near or (not hurry and (asks or not live))):
            owed = self._rollout.owed - awaited.keys() - reach.in_the_way(now_ms)
        return dict.fromkeys(owed, Order()) | dict.fromkeys(pings, Order(ping=True)) | asks

    def _round_trip_ms(
        self, orders: dict[int, Order], routes: dict[int, list[int]], bits: np.ndarray, packet_bits: int
    ) -> int:
        """Answers wait for each other on the way back, and each hop passes on whole packets. A dead relay
        is reported, not timed out, so this can be generous: asking twice only lengthens the queues."""
        hops = max(len(routes[station]) for station in orders)
        busiest_bits = np.bincount([routes[station][0] for station in orders], bits[list(orders)]).max()
        train_frames = (hops * min(packet_bits, busiest_bits) + busiest_bits) / self._frame_bits
        return int((10 + 2 * hops + TRAIN_FRAME_SHARE * train_frames) * self._frame_ms)

    def _awaited(self) -> dict[int, _Sent]:
        return {station: sent for station, sent in self._sent.items() if sent.order.wants_reply}

    def _choose(
        self, now_ms: int, wishes: dict[int, Order], routes: dict[int, list[int]], live: bool
    ) -> tuple[dict[int, Order], np.ndarray]:
        """As many orders as the air and the relays' queues will take, and each one's bits, both ways."""
        orders: dict[int, Order] = {}
        bits, load = np.zeros(len(self._tick_bits)), Counter[int]()  # load is by first hop
        for sent in self._awaited().values():
            load[sent.route[0]] += int(sent.bits)
        with_duty = not (live and any(wish.ask for wish in wishes.values()))  # duties are bulky
        # A trickle of small batches would be mostly routes, so a busy branch is left to drain.
        draining = {hop for hop, hop_bits in load.items() if hop_bits > self._relay_bits / 2}
        if load.total() > LIVE_AIR_MS * self._bits_per_ms / 2:
            return orders, bits
        for station in sorted(wishes, key=lambda station: (not wishes[station].wants_reply, routes[station])):
            wish, first_hop = wishes[station], routes[station][0]
            air_ms = LIVE_AIR_MS if wish.ping or (live and wish.ask) else BACKGROUND_AIR_MS
            if (
                load.total() > air_ms * self._bits_per_ms
                or load[first_hop] > self._relay_bits
                or first_hop in draining
            ):
                continue
            owed = self._rollout.take_order(now_ms, station, with_duty)
            if any(order := owed._replace(ask=wish.ask, ping=wish.ping)):
                orders[station] = order
                bits[station] = self._packer.bits(order, now_ms) + self._answer_bits(station, order.ask)
                load[first_hop] += int(bits[station])
        return orders, bits

    def _ask(self, now_ms: int, station: int, spans: list[Span], live: bool, muster: Muster) -> Ask:
        """One span of whole ticks. Of a long absence, the newest part comes first."""
        end_ms = -(-max(span.end_ms for span in spans) // self._tick_ms) * self._tick_ms
        spans = [span for span in spans if span.end_ms > end_ms - LONGEST_ASK_MS]
        start_ms = (
            max(min(span.start_ms for span in spans), end_ms - LONGEST_ASK_MS)
            // self._tick_ms
            * self._tick_ms
        )
        is_late = now_ms - muster.end_ms > SECOND_TRY_MS
        if start_ms < muster.end_ms - muster.round_ms:
            no_second_try = muster.collecting or (is_late and live and end_ms - start_ms <= SHORT_ASK_MS)
            return Ask(start_ms, end_ms, exact=no_second_try or bool(muster.answered[station]))
        # Within the latest round, the source's usual claim will do, unless it has made that already.
        band, anything = self._rollout.bands[station], self._ledger.anything[station]
        futile = band is None or any(
            span.unseen is not anything and contains(band, span.unseen) for span in spans
        )
        if futile or muster.asked[station] or is_late:
            return Ask(start_ms, end_ms, exact=True)
        return Ask(muster.end_ms - muster.round_ms, muster.end_ms, exact=False)

    def _answer_bits(self, station: int, ask: Ask | None) -> float:
        if ask is None:
            return 0
        if not ask.exact and ask.end_ms - ask.start_ms <= self._rollout.round_ms:
            return max(CLAIM_BITS, self._steering.sent_bits[station])
        share = 0.6 if ask.exact else 0.2  # of the planner's cautious size
        tick_bits = max(
            share * self._tick_bits[station],
            self._steering.sent_bits[station] * self._tick_ms / self._rollout.round_ms,
        )
        return NOTE_BITS + min(tick_bits * (ask.end_ms - ask.start_ms) / self._tick_ms, 8 * ANSWER_BYTES)

    def _routes(
        self, now_ms: int, wishes: dict[int, Order], many: bool, deadline_ms: int | None, muster: Muster
    ) -> np.ndarray:
        """A tree down from the base. Where an ask has no route, pings for what bars it join `wishes`."""
        mesh, parent = self._steering.mesh, np.array(self._rollout.parent)
        if many:
            cost = mesh.tries * np.where(parent[mesh.dst] == mesh.src, 0.6, 1.0)
        else:
            # An order that fails costs far more than its retries, so poor links count for more than those.
            cost = mesh.priced(np.minimum(self._steering.price, HIGHEST_PRICE)) * mesh.tries
        reach = self._reach
        tree = reach.routes(now_ms, cost, parent, muster, over_fences=False)
        stranded = [station for station, wish in wishes.items() if wish.ask and tree[station] == NO_PARENT]
        if stranded:
            for station in reach.in_the_way_of(now_ms, stranded) - self._awaited().keys():
                wishes[station] = wishes[station] if wishes.get(station, Order()).ask else Order(ping=True)
            reach.fence(now_ms, np.compress(reach.fenced(now_ms)[stranded], stranded))
        if 0 < len(stranded) <= MANY_ORDERS and deadline_ms and deadline_ms - now_ms < OVER_FENCES_MS:
            return reach.routes(now_ms, cost, parent, muster, over_fences=True)
        return tree

    def _charge(self, now_ms: int, parent: np.ndarray, orders: dict[int, Order], bits: np.ndarray) -> None:
        mesh = self._steering.mesh
        replies = np.isin(
            np.arange(mesh.size), [station for station, order in orders.items() if order.wants_reply]
        )
        down_mj = tree_mj(mesh, parent, Traffic(bits, bits > 0))
        self._steering.batteries.charge(now_ms, down_mj + tree_mj(mesh, parent, Traffic(0 * bits, replies)))
