"""Sends requests, pings and orders down source routes, no faster than the channel delivers.

As in TCP, a window bounds the bytes that have been asked for and have not come. It grows as they come, and
shrinks when a dispatch times out for no known reason. A dead node is no sign of congestion: a report of a
broken link only frees whatever was routed over it. The timeout follows the measured round trip for each hop,
but nothing times out in a loaded branch while that still delivers, or a wave has the channel:
to ask again would only lengthen its queue.
Urgent orders have the whole window. Others have one of their own, which shrinks as soon as they meet a queue.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from meshjoin.base.health.monitor import Reach
from meshjoin.base.health.sides import UNKNOWN
from meshjoin.base.repair.answer_sizes import AnswerSizes
from meshjoin.base.repair.routing import from_one_side, gateway_to, laying, routes_to, tree_of
from meshjoin.base.repair.stamps import Stamps
from meshjoin.deployment import BASE, Deployment
from meshjoin.net.neighbours import GOOD_ETX
from meshjoin.net.pools import Budget
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import TRIES_PER_FRAME, Timing
from meshjoin.planner.mesh import route
from meshjoin.wire.band import Band, write_band
from meshjoin.wire.bits import BitWriter
from meshjoin.wire.messages import (
    DIGESTS,
    Bounded,
    Digested,
    Dispatch,
    Fact,
    Hole,
    Logged,
    Order,
    Request,
    Undated,
    Verdict,
)

FIRST_WINDOW_FRAMES, LEAST_WINDOW_FRAMES, MOST_WINDOW_FRAMES = 80, 10, 160
DISPATCH_FRAMES = 14  # of orders and their replies together
FIRST_SPARE_SHARE = 0.35  # of the window, as there may be a single poor way to the base
ORDER_BYTES, HOP_BYTES = 4, 2
SPARE_HOPS = 6  # a round trip takes as long as if its route were this much longer
FLOWING_TRIES = 30  # between answers, at most, while a queue is draining
LOAD_PRICE = 0.5  # added to a node's price for each dispatch that it already carries
LOST_PRICE = 2.0  # for each that it has lately carried in vain, so that a repeat takes other relays
DRAIN_TRIES = 2.0  # that a frame of the backlog may take through a bottleneck
QUEUED_MS = 9_000  # a round trip that takes longer has stood in a queue
DELIVERING_TRIES = 60  # between the frames of a branch whose queue is draining, at most
LONGEST_QUEUED_MS = 45_000

PARENT_WAIT_MS = 30_000  # for its answer. A loss that is not reported is rarer than a long queue
WAVE_WAIT_MS = 15_000  # on top of that, if the answer is to come with the next wave
STUCK_REPEATS, STUCK_REST_MS = 4, 3_000  # of a request for digests that its answers do not settle
DEAREST = 12.0  # price, so that no route goes very far round


@dataclass(slots=True)
class _Flight:
    gateway: int
    routes: dict[int, list[int]]  # of the targets that have not answered
    orders: dict[int, Order]
    size_bytes: dict[int, int]
    sent_ms: int
    until_ms: int
    is_timed: bool  # nothing has failed, so its round trip is a fair sample
    is_urgent: bool = False
    is_ping: bool = False
    kept_until_ms: int = 0  # among the recent, if for longer than usual
    passed: frozenset[int] = frozenset()  # the stations on any of its routes

    @property
    def may_rest(self) -> bool:
        """Old readings that take a detour give way to the wave."""
        return not (self.is_urgent or self.is_ping) and any(self.orders[s].request for s in self.routes)

    @property
    def parents(self) -> dict[int, Order]:
        """Those of its orders that give one, and have not been answered."""
        return {s: self.orders[s] for s in self.routes if self.orders[s].parent is not None}


class _Answered(NamedTuple):
    request: Request
    at_ms: int
    repeats: int

    @property
    def is_stuck(self) -> bool:
        """Its source most likely has an old plan, which lacks the block whose digests are wanted."""
        return self.repeats >= STUCK_REPEATS and bool(self.request.asks & DIGESTS)


class Outgoing(NamedTuple):
    first_hop: int
    dispatch: Dispatch
    orders: Mapping[int, Order]  # by index
    spent_mj: np.ndarray  # by index, as it is expected to cost there and back
    gateway: int  # by its id, like the first hop


class Downlink:
    def __init__(self, deployment: Deployment, stamps: Stamps | None = None) -> None:
        """All zones must have the same `stamps`."""
        settings, self._stamps = deployment.settings, stamps or Stamps(len(deployment.stations))
        self._deployment, self._try_ms = deployment, Timing.of(settings).try_ms
        self._timing, self.is_bursty = Timing.of(settings), False
        self._parent_wait_ms = PARENT_WAIT_MS * (1 + self._timing.is_crowd)  # the answers take a turn too
        self._frame_bytes = settings.radio.frame_bytes
        self._node_of = [station.node for station in deployment.stations]
        queue_bytes = Budget.of(settings.hardware.ram_bytes).queue_bytes
        self._dispatch_bytes = min(DISPATCH_FRAMES * self._frame_bytes, queue_bytes // 3)
        self._least_window_bytes = min(LEAST_WINDOW_FRAMES * self._frame_bytes, queue_bytes // 8)
        self._first_window_bytes = min(FIRST_WINDOW_FRAMES * self._frame_bytes, queue_bytes)
        self._most_window_bytes = min(MOST_WINDOW_FRAMES * self._frame_bytes, queue_bytes)
        self._window_bytes = float(self._first_window_bytes)
        self.sizes = AnswerSizes(deployment)
        self._spare_window_bytes = self._window_bytes * FIRST_SPARE_SHARE
        self.is_narrow = False
        """While the channel is taken by a wave or by the answers to a flood, only a trickle is asked for."""
        self._delivered_ms: dict[int, int] = {}  # by neighbour: when its latest frame came
        self._lost = np.zeros(len(self._node_of))
        self._hop_ms, self._hop_spread_ms = 2.0 * self._try_ms, 0.5 * self._try_ms
        self._flights: dict[int, _Flight] = {}  # by the time of issue, which names a dispatch
        self._recent: dict[int, _Flight] = {}  # the same, for those whose orders may yet be found undelivered
        self._ever_asked = set[int]()  # so that no other zone's fact is sought among those
        self._last_answered: dict[int, _Answered] = {}
        self.repeated_until_ms: dict[int, int] = {}
        """By index: the end of the latest request that it has answered twice in a row."""
        self.verdicts: dict[int, Verdict] = {}  # by index: each goes with its requests, until one is answered
        self.issued_ms = self._shrunk_ms = self.answered_ms = 0

    @property
    def is_idle(self) -> bool:
        return not self._flights

    @property
    def is_loaded(self) -> bool:
        return 4 * self._awaited_bytes() > self._first_window_bytes

    def is_flowing(self, now_ms: int) -> bool:
        return now_ms - self.answered_ms < FLOWING_TRIES * self._try_ms

    def is_draining(self, now_ms: int, sent_before_ms: int) -> bool:
        """Whether the answers to earlier orders are still coming in, with many more to come."""
        flights = (flight for flight in self._flights.values() if flight.sent_ms < sent_before_ms)
        queued_bytes = sum(flight.size_bytes[index] for flight in flights for index in flight.routes)
        return self.is_flowing(now_ms) and 4 * queued_bytes > self._first_window_bytes

    def awaited(self, is_urgent: bool = False, since_ms: int = 0) -> dict[int, tuple[int, int]]:
        """The stations that owe an answer to any dispatch, or to an urgent one, that is no older than that.
        For each, the span that covers all that was asked for."""
        awaited: dict[int, tuple[int, int]] = {}
        for flight in self._flights.values():
            if flight.sent_ms >= since_ms and flight.is_urgent >= is_urgent:
                for index in flight.routes:
                    if (order := flight.orders[index]).wants_reply:
                        span = order.request[:2] if order.request and not flight.is_ping else (0, NEVER)
                        before = awaited.get(index, span)
                        awaited[index] = min(before[0], span[0]), max(before[1], span[1])
        return awaited

    def spare_bytes(self, left_ms: int, is_starved: bool, is_hurried: bool = False) -> float:
        """That orders which can wait may ask for now, if the channel is to be clear again after so long."""
        drained_bytes = left_ms / (DRAIN_TRIES * self._try_ms) * self._frame_bytes
        spare_bytes = min(self._spare_window_bytes, drained_bytes) - self._awaited_bytes()
        # Its own share is not for parents, which have a window, nor for pings, which seldom bring anything.
        own = (f for f in self._flights.values() if not (f.is_urgent or f.is_ping or f.parents))
        share_bytes = self._spare_window_bytes / (1 if is_hurried else 2)
        share_bytes -= sum(f.size_bytes[s] for f in own for s in f.routes)
        return max(spare_bytes, share_bytes) if is_starved else spare_bytes

    def begin_round(self) -> None:
        """What shrank the window has probably been repaired."""
        self._window_bytes = max(self._window_bytes, self._first_window_bytes)
        self._lost /= 2

    def _awaited_bytes(self, is_urgent: bool = False) -> int:
        flights = (flight for flight in self._flights.values() if flight.is_urgent >= is_urgent)
        return sum(flight.size_bytes[index] for flight in flights for index in flight.routes)

    def has_room(self, spare_bytes: float | None = None) -> bool:
        """For a dispatch worth sending: an urgent one, unless `spare_bytes` is given."""
        room_bytes, dispatch_bytes = self._room_bytes(spare_bytes)
        return room_bytes >= dispatch_bytes / 3

    def _room_bytes(self, spare_bytes: float | None) -> tuple[float, float]:
        """In all, and in one dispatch."""
        if spare_bytes is not None:
            return spare_bytes, min(self._dispatch_bytes, self._spare_window_bytes / 2)
        window_bytes = (
            min(self._window_bytes, self._first_window_bytes / 3) if self.is_narrow else self._window_bytes
        )
        return window_bytes - self._awaited_bytes(True), min(self._dispatch_bytes, self._window_bytes)

    def send(
        self,
        now_ms: int,
        orders: Mapping[int, Order],
        reach: Reach,
        price: np.ndarray,
        plan_check: int,
        spare_bytes: float | None = None,
        is_unheard: np.ndarray | None = None,
        entrances: np.ndarray | None = None,
    ) -> list[Outgoing]:
        """As many of them as there is room for, in the order of a walk round the mesh. They are urgent
        unless `spare_bytes` is given.

        One for a node that is not known to be reachable is a ping. Those that have not answered the
        latest roll call go after those that have, and apart, so that no answer waits for a dead branch."""
        is_urgent, (room_bytes, dispatch_bytes) = spare_bytes is None, self._room_bytes(spare_bytes)
        stuck_ms = self._stuck_ms(orders)
        orders = {s: o for s, o in orders.items() if now_ms >= stuck_ms.get(s, -NEVER) + STUCK_REST_MS}
        if not (orders and self.has_room(spare_bytes)):
            return []
        price, outgoing = (
            1 + (DEAREST - 1) * np.sqrt(np.maximum(price - 1, 0) / max(price.max(), DEAREST)),
            [],
        )
        price += LOST_PRICE * self._lost
        for flight in self._flights.values():
            price[list({hop for hops in flight.routes.values() for hop in hops})] += LOAD_PRICE
        shortest, in_doubt = reach.mesh.shortest, ~reach.reachable
        doubt = np.maximum(2 * in_doubt, 0 if is_unheard is None else is_unheard)
        sides = np.full(len(doubt), UNKNOWN) if entrances is None else entrances
        kinds = {index: (int(doubt[index]), int(sides[index])) for index in orders}
        indexes = sorted(orders, key=lambda index: (kinds[index], route(shortest, index)[::-1]))
        size_bytes = {index: self._size_bytes(index, orders[index]) for index in indexes}
        while indexes and room_bytes > 0:
            group, group_bytes, is_ping, kind = [], 0, bool(in_doubt[indexes[0]]), kinds[indexes[0]]
            while indexes and group_bytes < dispatch_bytes and kinds[indexes[0]] == kind:
                group.append(indexes.pop(0))
                group_bytes += size_bytes[group[-1]]
            room_bytes -= group_bytes
            ways = reach if kind[1] == UNKNOWN else from_one_side(reach, kind[1], sides)
            routes = routes_to(ways, group, price, self.is_bursty)
            price[list({hop for hops in routes.values() for hop in hops})] += LOAD_PRICE
            for node, branch in tree_of(routes, orders, self._node_of).items():
                own = {index: hops for index, hops in routes.items() if self._node_of[hops[0]] == node}
                gateway = gateway_to(ways, self._deployment.index_of[node])
                flight = self._launch(now_ms, gateway, own, orders, size_bytes, is_ping)
                flight.is_urgent, flight.is_ping = is_urgent, is_ping
                # Two plans may share their few bits. Any others make the nodes on the way compare plans.
                check = plan_check ^ (not stuck_ms.keys().isdisjoint(own))
                outgoing.append(
                    Outgoing(
                        node,
                        Dispatch(self.issued_ms, check, is_ping, branch),
                        flight.orders,
                        self._spent_mj(flight),
                        self._node_of[gateway],
                    )
                )
        return outgoing

    def _stuck_ms(self, orders: Mapping[int, Order]) -> dict[int, int]:
        """When each last answered, of those that keep answering that very request."""
        last = ((index, self._last_answered.get(index)) for index in orders)
        return {s: a.at_ms for s, a in last if a and a.is_stuck and a.request == orders[s].request}

    def note_frame(self, now_ms: int, neighbour: int) -> None:
        self._delivered_ms[neighbour] = now_ms

    def send_parents(
        self,
        now_ms: int,
        orders: Mapping[int, Order],
        routes: dict[int, list[int]],
        plan_check: int,
        is_lot: bool,
        parent: Sequence[int] = (),
        is_unhurried: bool = False,
    ) -> list[Outgoing]:
        """Down these routes of the tree, a subtree at a time. They have a window of their own. A *lot* is as
        much as one dispatch holds, and goes only when nearly all before it have been answered.
        Unhurried ones are answered in the next wave, which spares the reply."""
        flights = self._flights.values()
        awaited_bytes = sum(f.size_bytes[s] for f in flights for s in f.parents)
        room_bytes = self._first_window_bytes - awaited_bytes
        if is_lot:
            room_bytes = self._dispatch_bytes if 8 * awaited_bytes < self._dispatch_bytes else 0
        indexes, outgoing = sorted(orders, key=routes.__getitem__), []
        while indexes and room_bytes > 0:
            most_bytes = min(self._dispatch_bytes, room_bytes)
            size_bytes, first, passed = dict[int, int](), routes[indexes[0]][0], set[int]()
            while indexes and routes[indexes[0]][0] == first and sum(size_bytes.values()) < most_bytes:
                index = indexes.pop(0)
                hops = set(routes[index]) - passed
                size_bytes[index] = self._size_bytes(index, orders[index]) + HOP_BYTES * (len(hops) - 1)
                passed |= hops
            room_bytes -= sum(size_bytes.values())
            gateway = parent[first] if parent else BASE
            flight = self._launch(
                now_ms, gateway, {s: routes[s] for s in size_bytes}, orders, size_bytes, False
            )
            if is_unhurried:
                flight.until_ms += WAVE_WAIT_MS
                self._recent[self.issued_ms].kept_until_ms = flight.until_ms
            [(node, branch)] = laying(flight.routes, orders, self._node_of, gateway, not is_unhurried).items()
            dispatch = Dispatch(self.issued_ms, plan_check, False, branch)
            outgoing.append(
                Outgoing(node, dispatch, flight.orders, self._spent_mj(flight), self._node_of[gateway])
            )
        return outgoing

    def placed(self, issued_ms: int, reached: Collection[int]) -> set[int]:
        """Those that have had their parents by that dispatch, as it has reached these."""
        if (recent := self._recent.get(issued_ms)) is None:
            return set()
        ways = (hops[: hops.index(s) + 1] for hops in recent.routes.values() for s in reached if s in hops)
        placed = recent.parents.keys() & {hop for way in ways for hop in way}
        if flight := self._flights.get(issued_ms):
            flight.routes = {s: hops for s, hops in flight.routes.items() if s not in placed}
            if placed and not flight.routes:
                del self._flights[issued_ms]
        return placed

    def has_sent(self, issued_ms: int, through: int) -> bool:
        flight = self._flights.get(issued_ms) or self._recent.get(issued_ms)
        return bool(flight and through in flight.passed)

    def has_asked(self, index: int) -> bool:
        lots = (self._recent, self._flights) if index in self._ever_asked else ()
        return any(index in each.routes for lot in lots for each in lot.values())

    def answered(self, now_ms: int, index: int, fact: Fact) -> None:
        """Any word answers a ping, but a request is answered only by evidence within its span."""
        is_evidence = isinstance(fact, Logged | Bounded | Hole | Digested)
        self.answered_ms = now_ms if is_evidence else self.answered_ms
        for flight in self._flights.values():
            if index not in flight.routes or not flight.orders[index].wants_reply:
                continue
            if request := flight.orders[index].request:
                is_within = is_evidence and fact[1] < request.end_ms and request.start_ms < fact[2]  # type: ignore
                if not (is_within or isinstance(fact, Undated)):
                    continue
                if request.verdict and request.verdict == self.verdicts.get(index):
                    del self.verdicts[index]
                self.sizes.note(index, fact)
                last = self._last_answered.get(index)
                if repeats := last.repeats + 1 if last and last.request == request else 0:
                    self.repeated_until_ms[index] = request.end_ms
                self._last_answered[index] = _Answered(request, now_ms, repeats)
            if not flight.is_urgent:
                self._pace(now_ms - flight.sent_ms, flight.size_bytes[index])
            del flight.routes[index]
            self._window_bytes = min(
                self._window_bytes + flight.size_bytes[index] / 2, self._most_window_bytes
            )

    def finished(self, now_ms: int, issued_ms: int) -> None:
        """A dispatch's last reply has come. What it lacks may be on a detour, and gets a moment longer."""
        if flight := self._flights.get(issued_ms):
            if flight.parents:
                return
            if flight.is_timed and not flight.routes and issued_ms in self._recent:
                self._time(now_ms, self._recent[issued_ms])
            flight.until_ms = min(flight.until_ms, now_ms + self._timing.give_up_ms(self.is_bursty))
            flight.is_timed = False
        elif (late := self._recent.get(issued_ms)) and late.is_timed:
            self._time(now_ms, late)  # or a timeout that is too short would stay so

    def broken(self, now_ms: int, index: int, neighbour: int) -> dict[int, Order]:
        """Returns the orders that were routed over this link, by index."""
        lost = {}
        for issued_ms, recent in self._recent.items():
            for target, hops in list(recent.routes.items()) if neighbour in recent.passed else ():
                if neighbour in hops and (recent.gateway, *hops)[hops.index(neighbour)] == index:
                    lost[target] = recent.orders[target]
                    del recent.routes[target]
                    recent.is_timed = False
                    if flight := self._flights.get(issued_ms):
                        flight.routes.pop(target, None)
                        flight.is_timed = False
        return lost

    def expire(self, now_ms: int) -> dict[int, Order]:
        """Returns the orders whose replies have not come in time, by index."""
        unanswered: dict[int, Order] = {}
        # While answers keep coming, the rest may be queued behind them, and gets up to half as long again.
        is_flowing = self.is_flowing(now_ms)
        for issued_ms, flight in list(self._flights.items()):
            until_ms = flight.until_ms + is_flowing * (flight.until_ms - flight.sent_ms) // 2
            if until_ms > now_ms or self._is_queued(now_ms, flight):
                continue
            if flight.may_rest and now_ms < flight.until_ms + self._timing.longest_round_ms // 2:
                flight.size_bytes = dict.fromkeys(flight.size_bytes, 0)  # so others may be asked meanwhile
            else:
                del self._flights[issued_ms]
                if issued_ms in self._recent:
                    self._recent[issued_ms].is_timed = flight.is_timed
                if lacking := {s: flight.orders[s] for s in flight.routes if flight.orders[s].wants_reply}:
                    self._lost[list({hop for s in lacking for hop in flight.routes[s][:-1]})] += 1
                    if flight.is_timed and flight.sent_ms > self._shrunk_ms:
                        self._window_bytes = max(0.6 * self._window_bytes, self._least_window_bytes)
                        self._shrunk_ms = now_ms
                    unanswered |= lacking
                unanswered |= flight.parents
        self._recent = {
            ms: recent
            for ms, recent in self._recent.items()
            if now_ms < max(ms + self._parent_wait_ms, recent.kept_until_ms)
        }
        return unanswered

    def hops_of(self, issued_ms: int, answering: Iterable[int]) -> set[int]:
        """The nodes that a reply from these stations has shown to be alive."""
        routes = self._recent[issued_ms].routes if issued_ms in self._recent else {}
        return {hop for index in answering for hop in routes.get(index, ())}

    def _is_queued(self, now_ms: int, flight: _Flight) -> bool:
        """One that is lost is found out when the others have been answered, as its branch is then light."""
        first = next((hops[0] for s, hops in flight.routes.items() if flight.orders[s].wants_reply), None)
        if first is None or flight.is_ping or now_ms - flight.sent_ms > LONGEST_QUEUED_MS:
            return False
        flights = self._flights.values()
        load_bytes = sum(f.size_bytes[s] for f in flights for s, hops in f.routes.items() if hops[0] == first)
        is_delivering = now_ms - self._delivered_ms.get(first, -NEVER) < DELIVERING_TRIES * self._try_ms
        return (is_delivering or self.is_narrow) and 4 * load_bytes > self._first_window_bytes

    def _time(self, now_ms: int, recent: _Flight) -> None:
        hops = SPARE_HOPS + max(map(len, recent.routes.values()), default=0)
        error_ms = (now_ms - recent.sent_ms) / hops - self._hop_ms
        self._hop_ms += error_ms / 8
        self._hop_spread_ms += (abs(error_ms) - self._hop_spread_ms) / 4
        recent.is_timed = False

    def _launch(
        self,
        now_ms: int,
        gateway: int,
        routes: dict[int, list[int]],
        orders: Mapping[int, Order],
        size_bytes: dict[int, int],
        is_ping: bool,
    ) -> _Flight:
        passed = frozenset([gateway]).union(*routes.values())
        self.issued_ms = self._stamps.take(now_ms, self.issued_ms, passed)
        own, hops = (
            {index: orders[index] for index in routes},
            SPARE_HOPS + max(map(len, routes.values())),
        )
        if any(order.parent is not None for order in own.values()):
            wait_ms: float = self._parent_wait_ms
        elif any(order.wants_reply for order in own.values()):
            failure_ms = self._timing.give_up_ms(self.is_bursty, is_ping)
            queued_bytes = sum(size_bytes[index] for index in routes) + self._awaited_bytes()
            wait_ms = failure_ms + TRIES_PER_FRAME * self._try_ms * queued_bytes / self._frame_bytes
            wait_ms += hops * (self._hop_ms + 2 * self._hop_spread_ms)
        else:
            wait_ms = hops * self._hop_ms
        flight = _Flight(gateway, dict(routes), own, size_bytes, now_ms, now_ms + int(wait_ms), not is_ping)
        self._flights[self.issued_ms] = flight
        self._ever_asked.update(routes)
        self._recent[self.issued_ms] = _Flight(
            gateway, routes, own, size_bytes, now_ms, flight.until_ms, False
        )
        flight.passed = self._recent[self.issued_ms].passed = passed
        return flight

    def _spent_mj(self, flight: _Flight) -> np.ndarray:
        radio, (carried_bytes, packets) = self._deployment.settings.radio, np.zeros((2, len(self._node_of)))
        parents = flight.parents
        for target, hops in flight.routes.items():
            carried_bytes[hops] += flight.size_bytes[target] + 1.5 * len(hops) / len(flight.routes)
            packets[hops] = np.maximum(
                packets[hops], 1 + (flight.orders[target].wants_reply or target in parents)
            )
        frames = packets / 2 + np.maximum(packets / 2, carried_bytes / self._frame_bytes)
        awake_s = 2 * frames * radio.awake_s(0) + carried_bytes * 8 / radio.bitrate
        return GOOD_ETX * 0.8 * awake_s * (radio.tx_mw + radio.rx_mw)

    def _pace(self, took_ms: int, size_bytes: int) -> None:
        """What can wait must not stand in queues for long, where the next wave would stand behind it."""
        is_prompt = took_ms < QUEUED_MS * (1 + self.is_bursty)
        window_bytes = self._spare_window_bytes + (size_bytes if is_prompt else -size_bytes) / 2
        self._spare_window_bytes = min(
            max(window_bytes, 2 * self._least_window_bytes), self._most_window_bytes
        )

    def _size_bytes(self, index: int, order: Order) -> int:
        """On the channel near the base, there and back."""
        size_bytes = ORDER_BYTES + ORDER_BYTES * order.wants_reply + 30 * order.introduce
        size_bytes += _wide_band_bytes(order.band or ())
        if request := order.request:
            size_bytes += _wide_band_bytes(request.band)
            size_bytes += self.sizes.expected_bytes(index, request.end_ms - request.start_ms, request.asks)
        return size_bytes


def _wide_band_bytes(band: Band) -> int:
    """What ORDER_BYTES does not allow for. Left out, bands of many columns could outgrow any packet."""
    write_band(out := BitWriter(), band)
    return max(out.length // 8 - ORDER_BYTES, 0)
