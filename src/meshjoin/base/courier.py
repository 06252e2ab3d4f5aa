"""Carries asks and orders down to the nodes, and notices which never got there.

This is the one slow path. Whatever a round has left unproved, because of a crash, a lost packet, a
stale plan, a full site or a long absence, is asked of the source's log, along a route that the base
picks afresh for each try. Live windows go first; plan changes and catching up take what air is left.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from meshjoin.base.asks import Asks
from meshjoin.base.descent import tree_down
from meshjoin.base.ledger import Ledger
from meshjoin.base.muster import Muster
from meshjoin.base.parcels import Dispatches, Packer
from meshjoin.base.probing import Probing
from meshjoin.base.reporter import Needs
from meshjoin.base.steering import Steering
from meshjoin.node.pools import Budget
from meshjoin.node.porter import PACKET_FRAMES
from meshjoin.node.ports import NEVER
from meshjoin.planner.energy import Traffic, frame_bits, tree_mj
from meshjoin.planner.mesh import NO_PARENT, route
from meshjoin.planner.rounds import TRAIN_FRAME_SHARE, air_bits_per_s
from meshjoin.wire.messages import ISSUE_STEP_MS, Ask, Order

STRAGGLER_MS = 1_500  # while answers keep coming, the rest are probably queued behind them...
LONGEST_EXTRA_WAIT_MS = 5_000  # ...but not for longer than this
LONGEST_WAIT_MS = 18_000  # for any answer, however slow the air is thought to be
SECOND_TRY_MS = 12_000  # this late in a round there may be no time to ask twice
RUSH_TRIPS = 4  # nor with time for only so many trips
RUSH_AIR_SHARE = 0.2  # of the time that is left
LEAST_RUSH_AIR_MS = 1_000
LIVE_AIR_MS = 14_000  # of the base's air, for the asks that are out at one time
BACKGROUND_AIR_MS = 5_000
ORDERS_BY_MS = 15_000  # before the next round, which needs its tree and its watches whatever else is going on
BUSY_BATCH_GAP_MS = 2_500
FEW_SOURCES = 30
FEW_ORDERS = 60
HURRIED_FRAMES = 2
ORDER_BITS = 35  # with its share of the route
HELLO_BITS = 240
DUTY_WEIGHT = 2  # each part is a packet of its own, and nobody waits for it: it had better go slowly
HEAVY_BITS = 6_000  # so many would wear out one trunk, and be slow on it


class _Sent(NamedTuple):
    order: Order
    route: list[int]
    bits: float  # there and back
    issued_ms: int
    expires_ms: int
    is_urgent: bool


class Courier:
    def __init__(self, steering: Steering, ledger: Ledger) -> None:
        deployment = steering.mesh.deployment
        settings = deployment.settings
        self._steering = steering
        self._rollout = steering.rollout
        self._reach = steering.reach
        self.asks = Asks(steering, ledger)
        self._packer = Packer(deployment, steering.rollout)
        self._bits_per_ms = air_bits_per_s(settings.radio) / 1000
        self._frame_bits = frame_bits(settings.radio)
        budget = Budget.of(settings.hardware.ram_bytes)
        self._packet_bits = min(PACKET_FRAMES * self._frame_bits, 8 * budget.reassembly_bytes)
        self._relay_bits = 8 * budget.relay_bytes / 2
        self._sent: dict[int, _Sent] = {}
        self._reply_ms: dict[int, int] = {}  # of the latest answer, by first hop
        # Since a station last answered: one for each ask that timed out, two for each that met a dead end.
        self.setbacks = np.zeros(steering.mesh.size, int)
        self._probing = Probing(steering.mesh.size)
        self._issued_ms = 0
        self._air_free_ms = 0

    @property
    def has_air_to_spare(self) -> bool:
        return (
            sum(sent.bits for sent in self._awaited().values()) < self._background_ms * self._bits_per_ms / 2
        )

    @property
    def _background_ms(self) -> int:
        """Where a trip is slow, more has to be on its way for the air to be used at all."""
        return min(max(BACKGROUND_AIR_MS, self._steering.mesh.trip_ms // 2), 2 * BACKGROUND_AIR_MS)

    def is_asking(self, now_ms: int) -> bool:
        return now_ms < self._air_free_ms or any(sent.order.ask for sent in self._sent.values())

    def expire(self, now_ms: int, muster: Muster) -> None:
        """Gives up on the answers that are overdue. The next try will keep off their routes."""
        flowing = {hop for hop, reply_ms in self._reply_ms.items() if now_ms - reply_ms < STRAGGLER_MS}
        for station, sent in list(self._sent.items()):
            if now_ms >= sent.expires_ms + LONGEST_EXTRA_WAIT_MS * (sent.route[0] in flowing):
                del self._sent[station]
                muster.swallowed[sent.route] |= sent.order.wants_reply
                self.setbacks[station] += sent.order.wants_reply

    def answered(self, now_ms: int, station: int, by_its_route: bool) -> None:
        """`by_its_route` is false for an answer that took a detour."""
        self.setbacks[station] = 0
        if station in self._sent and self._sent[station].order.wants_reply:
            sent = self._sent.pop(station)
            self._reply_ms[sent.route[0]] = now_ms
            for hop in sent.route if by_its_route else ():
                if not self._reach.doubted[hop]:  # the answer may be to an earlier ask, by another route
                    self._reach.heard(now_ms, hop)

    def broken(self, now_ms: int, station: int, muster: Muster) -> bool:
        """Nothing that was to go through this station has got there. True if any was sent in this round."""
        behind = {target: sent for target, sent in self._sent.items() if station in sent.route}
        self.setbacks[list(behind)] += 2
        for target in behind:
            self._rollout.repeat(target, self._sent.pop(target).order)
        return any(sent.issued_ms >= muster.end_ms for sent in behind.values())

    def next_batch(
        self, now_ms: int, urgent: Needs, spare: Needs, deadline_ms: int | None, muster: Muster
    ) -> Dispatches:
        """Asks for what is `urgent`, checks on doubted nodes, and delivers the orders that are owed. The
        `spare` needs get so little air at a time that an urgent one never waits long behind them.

        There is a deadline as long as some window awaits its first report.
        """
        issued_ms = now_ms // ISSUE_STEP_MS * ISSUE_STEP_MS
        if issued_ms <= self._issued_ms:
            return []
        asks, hurry = (
            self._asks(now_ms, urgent, spare, deadline_ms, muster),
            self._should_hurry(urgent, muster),
        )
        if not (wishes := self._wishes(now_ms, asks, urgent, hurry, deadline_ms, muster)):
            return []
        bits_back = sum(self.asks.answer_bits(station, wish.ask) for station, wish in wishes.items())
        is_heavy, is_light = ORDER_BITS * len(wishes) + bits_back > HEAVY_BITS, self.has_air_to_spare
        if not is_light and issued_ms < self._issued_ms + BUSY_BATCH_GAP_MS:
            return []  # a trickle of small batches would be mostly routes
        parent = self._routes(now_ms, wishes, not (hurry or is_heavy), muster)
        routes = {
            station: route(parent, station)[-2::-1] for station in wishes if parent[station] != NO_PARENT
        }
        wishes = {station: wishes[station] for station in routes}
        orders, bits = self._choose(now_ms, wishes, routes, urgent, muster)
        if not orders:
            return []
        packet_bits = (
            min(self._packet_bits, HURRIED_FRAMES * self._frame_bits)
            if hurry and is_light and len(wishes) <= FEW_SOURCES
            else self._packet_bits
        )
        self._issued_ms = issued_ms
        trip_ms = self._round_trip_ms(orders, routes, bits, packet_bits)
        expires_ms = self._book_air(now_ms, bits.sum(), trip_ms, deadline_ms if urgent else None)
        for station, order in orders.items():
            self._sent[station] = _Sent(
                order, routes[station], bits[station], issued_ms, expires_ms, station in urgent
            )
            muster.asked[station] |= bool(order.ask)
        self._charge(now_ms, parent, orders, bits)
        return self._packer.pack(issued_ms, orders, routes, packet_bits, hurry)

    def _should_hurry(self, urgent: Needs, muster: Muster) -> bool:
        """When something has gone wrong, short packets that carry nothing else cross the mesh soonest."""
        lately_lost = list(urgent.keys() - self._reach.written_off)
        trouble = (muster.silent | muster.asked | self._reach.away)[lately_lost].any()
        return bool(lately_lost) and (muster.collecting or bool(trouble))

    def _book_air(self, now_ms: int, bits: float, trip_ms: int, deadline_ms: int | None) -> int:
        """Returns when the answers are overdue. Before a deadline, that leaves time for another try."""
        self._air_free_ms = max(now_ms, self._air_free_ms) + int(bits / self._bits_per_ms)
        if deadline_ms is not None:
            trip_ms = min(trip_ms, max(trip_ms // 3, (deadline_ms - self._air_free_ms) * 2 // 5))
        return min(self._air_free_ms + trip_ms, now_ms + LONGEST_WAIT_MS)

    def _asks(
        self, now_ms: int, urgent: Needs, spare: Needs, deadline_ms: int | None, muster: Muster
    ) -> dict[int, Ask]:
        """Bounds are short, but may only lead to another ask. In a rush, and if the air will carry them in
        time, readings are asked for straight away."""
        reach, left_ms = self._reach, (deadline_ms or NEVER) - now_ms
        asked = {
            station
            for station, sent in self._awaited().items()
            if sent.order.ask and (sent.is_urgent or station not in urgent)
        }
        left_alone = asked.union(np.flatnonzero(reach.left_alone).tolist())
        needs = {s: spans for s, spans in (spare | urgent).items() if spans and s not in left_alone}
        in_a_rush = (
            now_ms - muster.end_ms > SECOND_TRY_MS or left_ms < RUSH_TRIPS * self._steering.mesh.trip_ms
        )
        if in_a_rush:
            rushed = (s for s, spans in urgent.items() if spans and not reach.absent[s])
            bits = sum(
                self.asks.answer_bits(s, self.asks.word(s, urgent[s], True, True, muster)) for s in rushed
            )
            air_ms = min(max(left_ms * RUSH_AIR_SHARE, LEAST_RUSH_AIR_MS), BACKGROUND_AIR_MS)
            in_a_rush = bits <= air_ms * self._bits_per_ms
        return {s: self.asks.word(s, spans, s in urgent, in_a_rush, muster) for s, spans in needs.items()}

    def _wishes(
        self,
        now_ms: int,
        asks: dict[int, Ask],
        urgent: Needs,
        hurry: bool,
        deadline_ms: int | None,
        muster: Muster,
    ) -> dict[int, Order]:
        """Whom to send to. The parts of the plan that each is owed are added once it has a route."""
        reach, awaited = self._reach, self._awaited()
        is_settled = not (muster.collecting or reach.called.any())
        pings = reach.worth_a_ping(now_ms) - awaited.keys() if is_settled else set()
        owed = set[int]()
        round_near = muster.next_end_ms - now_ms < ORDERS_BY_MS and not muster.collecting
        if now_ms >= self._air_free_ms and (round_near or (not hurry and (asks or not urgent))):
            owed = self._rollout.owed | (set() if urgent or round_near else self._rollout.strangers)
            owed -= awaited.keys() | reach.in_the_way()
        is_last_call = deadline_ms is not None and deadline_ms - now_ms < ORDERS_BY_MS
        if is_last_call and len(owed) > FEW_ORDERS and self._any_present(urgent):
            owed = set()  # the next round has time for repair, and these windows have none
        wishes = dict.fromkeys(owed, Order()) | dict.fromkeys(pings, Order(ping=True))
        return wishes | {station: Order(ask=ask) for station, ask in asks.items()}

    def _round_trip_ms(
        self, orders: dict[int, Order], routes: dict[int, list[int]], bits: np.ndarray, packet_bits: int
    ) -> int:
        """Answers wait for each other on the way back, and each hop passes on whole packets. A dead relay
        is reported, not timed out, so this can be generous: asking twice only lengthens the queues."""
        hops = max(len(routes[station]) for station in orders)
        busiest_bits = np.bincount([routes[station][0] for station in orders], bits[list(orders)]).max()
        train_frames = (hops * min(packet_bits, busiest_bits) + busiest_bits) / self._frame_bits
        return int((10 + 2 * hops + TRAIN_FRAME_SHARE * train_frames) * self._steering.mesh.hop_ms)

    def _any_present(self, needs: Needs) -> bool:
        away = self._reach.away
        return any(spans and not away[station] for station, spans in needs.items())

    def _awaited(self) -> dict[int, _Sent]:
        return {station: sent for station, sent in self._sent.items() if sent.order.wants_reply}

    def _choose(
        self,
        now_ms: int,
        wishes: dict[int, Order],
        routes: dict[int, list[int]],
        urgent: Needs,
        muster: Muster,
    ) -> tuple[dict[int, Order], np.ndarray]:
        """As many orders as the air and the relays' queues will take, and each one's bits, both ways."""
        orders: dict[int, Order] = {}
        bits, load = np.zeros(self._steering.mesh.size), Counter[int]()  # load is by first hop
        for sent in self._awaited().values():
            load[sent.route[0]] += int(sent.bits)
        away = self._reach.away
        self._probing.refill(now_ms, self._any_present(urgent) or muster.collecting)
        draining = {hop for hop, hop_bits in load.items() if hop_bits > self._relay_bits / 2}
        if load.total() > LIVE_AIR_MS * self._bits_per_ms / 2:
            return orders, bits
        turn_ms = away * self._probing.last_ms
        for station in sorted(
            wishes,
            key=lambda s: (s not in urgent, not wishes[s].ping, not wishes[s].ask, turn_ms[s], routes[s]),
        ):
            wish, first_hop = wishes[station], routes[station][0]
            air_ms = LIVE_AIR_MS if station in urgent or (wish.ping and urgent) else self._background_ms
            if (
                load.total() > air_ms * self._bits_per_ms
                or load[first_hop] > self._relay_bits
                or first_hop in draining
                or (away[station] and not self._probing.has_air)
            ):
                continue
            if away[station]:
                self._probing.spend(now_ms, station, len(routes[station]))
            may_lack_slot = self._rollout.is_store_doubted or self._reach.troubled_ms[station] >= 0
            if wish.ask and may_lack_slot and station in self._rollout.unproven:
                self._rollout.repeat_place(station)  # it cannot answer without
            owed = self._rollout.take_order(now_ms, station, is_calm=not urgent)
            if any(order := owed._replace(ask=wish.ask, ping=wish.ping)):
                orders[station] = order
                bits[station] = self._packer.bits(order, now_ms) + self.asks.answer_bits(station, order.ask)
                bits[station] += HELLO_BITS * bool(order.place and order.place.introduce)
                bits[station] *= DUTY_WEIGHT if order.duty else 1
                load[first_hop] += int(bits[station])
        return orders, bits

    def _routes(self, now_ms: int, wishes: dict[int, Order], on_trunks: bool, muster: Muster) -> np.ndarray:
        """A tree down from the base. Where an ask has no route, pings for what bars it join `wishes`."""
        reach, tree = self._reach, tree_down(now_ms, self._steering, list(wishes), on_trunks, muster)
        stranded = [station for station, wish in wishes.items() if wish.ask and tree[station] == NO_PARENT]
        if stranded and not reach.called.any():
            for station in reach.in_the_way_of(now_ms, stranded) - self._awaited().keys():
                wishes[station] = wishes[station] if wishes.get(station, Order()).ask else Order(ping=True)
        return tree

    def _charge(self, now_ms: int, parent: np.ndarray, orders: dict[int, Order], bits: np.ndarray) -> None:
        mesh = self._steering.mesh
        replies = np.isin(
            np.arange(mesh.size), [station for station, order in orders.items() if order.wants_reply]
        )
        down_mj = tree_mj(mesh, parent, Traffic(bits, bits > 0), is_round=False)
        self._steering.batteries.charge(
            now_ms, down_mj + tree_mj(mesh, parent, Traffic(0 * bits, replies), is_round=False)
        )
