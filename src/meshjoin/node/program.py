"""The node: events in, frames out.

It hands each event to the part that it concerns, and itself keeps only its standing in the mesh: its
place, the hellos that ask for one, its enrolment with a parent, and news of its battery.
"""

from random import Random

from meshjoin.deployment import Settings, Station, Values
from meshjoin.node.beacons import CALL_LIFE_MS, Beacons
from meshjoin.node.cells import Cells
from meshjoin.node.link import Link
from meshjoin.node.log import Log
from meshjoin.node.pools import Budget, Memory
from meshjoin.node.porter import Porter
from meshjoin.node.ports import NEVER, Flash
from meshjoin.node.relay import Relay
from meshjoin.node.source import Source
from meshjoin.wire.bits import Malformed
from meshjoin.wire.cadence import PACKET_LIFE_MS, Cadence
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.messages import (
    NO_ROUTE,
    Alive,
    Battery,
    Beacon,
    Broken,
    Bundle,
    Dispatch,
    Enrol,
    Fact,
    Forgot,
    Installed,
    Lane,
    Order,
    Place,
    Prod,
)
from meshjoin.wire.slots import is_in

BATTERY_NEWS_MJ = 300
"""A node reports its battery each time its radio has used this much, so only busy nodes do."""

NEWS_MJ_PER_COST = 6  # or less, near the base, where the news is cheap and the first battery dies
FIRST_HELLO_RETRY_MS = 20_000
LAST_HELLO_RETRY_MS = 600_000
ROUTE_WAIT_MS = 3_000
RALLY_ANSWER_MS = 800  # the first neighbour to pass a rally on is seldom the best way back
SETTLE_MS = 4_000  # before enrolling with a parent, so that the nodes around have their orders too


class Node:
    def __init__(
        self, station: Station, settings: Settings, key: bytes, flash: Flash, now_ms: int, seed: int
    ) -> None:
        self._node = node = station.node
        self._cadence = cadence = Cadence.of(settings)
        self._idle_mw = settings.hardware.idle_mw
        random = Random(f"{seed}/{node}/{now_ms}")
        self.memory = memory = Memory(settings.hardware.ram_bytes)
        self._beacons = Beacons(node, memory, cadence, random, now_ms)
        self._neighbours = self._beacons.neighbours
        self._link = Link(node, key, settings.radio, memory, now_ms, self._neighbours.is_poor)
        self.outbox = self._link.outbox
        self._porter = Porter(self._link, memory, cadence, now_ms)
        self._relay = Relay(node, self._link, self._porter, self._neighbours, memory, cadence)
        table = settings.tables.get(station.kind)
        log = Log(flash, table, settings.hardware.flash_bytes, now_ms) if table else None
        queue_bytes = Budget.of(settings.hardware.ram_bytes).relay_bytes
        self._source = log and Source(log, cadence, self._neighbours.schedule, queue_bytes)
        self._cells = Cells(node, log, self._relay, memory, cadence)
        self._slot: int | None = None
        # Orders may overtake each other. One issued before these times is out of date.
        self._placed_ms = self._watched_ms = now_ms
        self._enrolled_with: int | None = None
        self._enrol_at_ms = self._answer_at_ms = NEVER
        self._earlier_rally_s = self._shown_s = 0
        self._battery_mj = 0.0
        self._reserve_told_mj: float | None = None
        surveying = now_ms < cadence.hellos_from_ms
        self._hello_at_ms = (
            cadence.hellos_from_ms + random.randrange(cadence.hello_ms) if surveying else now_ms
        )
        self._hello_retry_ms = FIRST_HELLO_RETRY_MS
        self._asked_for_route = False
        self.wake_at_ms = now_ms

    @property
    def peak_ram_bytes(self) -> int:
        return self.memory.peak_bytes

    @property
    def rejected_frames(self) -> int:
        return self._link.rejected_frames

    def on_sample(self, now_ms: int, values: Values | None) -> None:
        if self._source:
            self._source.log.append(now_ms, values)

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        self._battery_mj = battery_mj
        self._do_what_is_due(now_ms)

    def on_frame(self, now_ms: int, frame: Frame) -> None:
        for data in self._link.on_frame(now_ms, frame):
            if self.wake_at_ms <= now_ms:
                self._do_what_is_due(now_ms)
            self._on_packet(now_ms, frame.src, data)

    def on_sent(self, now_ms: int, dst: int, acked: bool) -> None:
        if acked:
            self._neighbours.on_acknowledged(dst, self._link.tries(dst))
        given_up = self._link.on_sent(now_ms, dst, acked)
        self.wake_at_ms = min(self.wake_at_ms, self._link.wake_at_ms)
        if not given_up:
            return
        self._neighbours.block(now_ms, dst)
        messages = self._porter.given_up(now_ms, dst, given_up)
        if any(isinstance(message, Dispatch) for message in messages):
            self._relay.add_reply(now_ms, dst, [Broken(self._node, dst, downward=True)], 0, last=True)
        if any(isinstance(message, Prod) for message in messages):
            self._relay.post(now_ms, Lane.TREE, [Broken(self._node, dst, downward=False)])
            self._relay.enrol(now_ms, dst, None)
        self._relay.on_undeliverable(now_ms, dst, [m for m in messages if isinstance(m, Bundle)])
        self._rearm()

    def _do_what_is_due(self, now_ms: int) -> None:
        if self._link.wake_at_ms <= now_ms:
            self._link.on_timer(now_ms)
        if self._beacons.wake_at_ms <= now_ms and (beacon := self._beacons.next_beacon(now_ms)):
            self._porter.send(now_ms, BROADCAST, beacon)
        if self._hello_at_ms <= now_ms:
            self._say_hello(now_ms)
        if self._answer_at_ms <= now_ms:
            self._answer_rally(now_ms)
        if self._enrol_at_ms <= now_ms:
            self._enrol(now_ms)
        if self._source and self._source.wake_at_ms <= now_ms:
            topic, facts = self._source.end_round(now_ms, self._slot or 0)
            if facts:
                self._relay.join_wave(now_ms, Bundle(Lane.ROUND, facts + self._battery_news(now_ms), topic))
        if self._cells.wake_at_ms <= now_ms:
            self._cells.on_timer(now_ms, self._slot or 0)
        if self._relay.wake_at_ms <= now_ms:
            self._relay.on_timer(now_ms)
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min(
            self._beacons.wake_at_ms,
            self._link.wake_at_ms,
            self._hello_at_ms,
            self._enrol_at_ms,
            self._answer_at_ms,
            self._source.wake_at_ms if self._source else NEVER,
            self._cells.wake_at_ms,
            self._relay.wake_at_ms,
        )

    def _say_hello(self, now_ms: int) -> None:
        """Until it has a place, and ever more rarely. A node that the base needs is also sought out."""
        self._asked_for_route = self._neighbours.cost == NO_ROUTE and not self._asked_for_route
        if self._asked_for_route:
            self._beacons.announce(now_ms)
            self._hello_at_ms = now_ms + ROUTE_WAIT_MS
            return
        self._hello_at_ms = NEVER
        if self._neighbours.cost != NO_ROUTE and self._slot is None:
            is_first = self._hello_retry_ms == FIRST_HELLO_RETRY_MS
            hello = self._neighbours.hello(placed=False) if is_first else self._brief_hello()
            self._relay.post(now_ms, Lane.DETOUR, [hello])
        if self._neighbours.cost == NO_ROUTE or self._slot is None:
            places_due_ms = self._cadence.hellos_until_ms + self._cadence.hello_ms
            self._hello_at_ms = max(now_ms, places_due_ms) + self._hello_retry_ms
            self._hello_retry_ms = min(2 * self._hello_retry_ms, LAST_HELLO_RETRY_MS)

    def _enrol(self, now_ms: int) -> None:
        """Tells the old and the new parent, if that has changed, whether to wait for this node."""
        roll, self._enrol_at_ms = self._relay.roll, NEVER
        speaks = not roll.is_empty or (self._source and self._source.wake_at_ms != NEVER)
        parent = self._relay.parent if speaks else None
        if parent != self._enrolled_with:
            for dst, height in ((self._enrolled_with, None), (parent, roll.height)):
                if dst is not None and not self._neighbours.is_blocked(now_ms, dst):
                    self._porter.send(now_ms, dst, Enrol(height))
            if self._enrolled_with is not None:
                self._relay.trust.withdraw()
            self._enrolled_with = parent

    def _battery_news(self, now_ms: int) -> list[Fact]:
        reserve_mj = self._battery_mj + self._idle_mw * now_ms / 1000  # falls only by radio use
        if self._reserve_told_mj is None:
            self._reserve_told_mj = reserve_mj
        if self._reserve_told_mj - reserve_mj < min(
            BATTERY_NEWS_MJ, NEWS_MJ_PER_COST * self._neighbours.cost
        ):
            return []
        self._reserve_told_mj = reserve_mj
        return [Battery(self._node, int(self._battery_mj))]

    def _on_packet(self, now_ms: int, src: int, data: bytes) -> None:
        try:
            message = self._porter.read(now_ms, src, data)
            if isinstance(message, Beacon):
                self._on_beacon(now_ms, src, message)
            elif isinstance(message, Enrol):
                self._relay.enrol(now_ms, src, message.height)
                self._enrol_at_ms = min(self._enrol_at_ms, now_ms)
            elif isinstance(message, Forgot):
                self._relay.trust.withdraw()
            elif isinstance(message, Prod):
                self._on_prod(now_ms, src, message)
            elif isinstance(message, Bundle):
                self._on_bundle(now_ms, src, message)
            elif isinstance(message, Dispatch):
                self._on_dispatch(now_ms, src, message)
        except Malformed:
            self._link.rejected_frames += 1
        self._rearm()

    def _on_prod(self, now_ms: int, src: int, prod: Prod) -> None:
        self._relay.trust.on_prod(now_ms, src, prod)
        if prod.insists and src != self._enrolled_with:
            self._porter.send(now_ms, src, Enrol(None))
            self._relay.trust.withdraw()

    def _on_beacon(self, now_ms: int, src: int, beacon: Beacon) -> None:
        rally_s = self._beacons.rally_s
        if self._beacons.on_beacon(now_ms, src, beacon):
            self._relay.on_new_route(now_ms)
        if self._beacons.rally_s == rally_s:
            return
        if self._source:
            self._source.reschedule(now_ms)
        self._answer_at_ms, self._earlier_rally_s = now_ms + RALLY_ANSWER_MS, rally_s

    def _answer_rally(self, now_ms: int) -> None:
        call, slot, self._answer_at_ms = self._beacons.call, self._slot, NEVER
        facts: list[Fact] = []
        if call and slot is not None and self._source and is_in(slot, call.slots or ()):
            facts, self._shown_s = self._source.answer(now_ms, slot, call.ask), self._beacons.rally_s
        elif call and (self._earlier_rally_s < call.since_s or call.slots is None):
            facts = self._sign_of_life(now_ms)
        if facts:
            self._relay.post(now_ms, Lane.DETOUR, facts)

    def _sign_of_life(self, now_ms: int) -> list[Fact]:
        """Once in a rally. Those that carry its answers give one too, so that the base knows a way down."""
        rally_s = self._beacons.rally_s
        if self._shown_s == rally_s or now_ms > rally_s * 1000 + CALL_LIFE_MS:
            return []
        self._shown_s = rally_s
        return [Alive(self._node)]

    def _on_bundle(self, now_ms: int, src: int, bundle: Bundle) -> None:
        if bundle.lane == Lane.SITE:
            self._cells.on_bundle(now_ms, src, bundle)
        elif bundle.lane == Lane.REPLY:
            self._relay.add_reply(now_ms, src, bundle.facts, bundle.height + 1, bundle.last)
        elif (
            bundle.lane != Lane.DETOUR and src == self._relay.parent
        ):  # one of the two has missed a new place
            self._relay.post(now_ms, Lane.DETOUR, bundle.facts)
        elif bundle.lane != Lane.ROUND:
            if bundle.climbs and self._neighbours.is_nearer(src):
                self._neighbours.block(now_ms, src, is_dead_end=True)  # it has turned back
            facts = bundle.facts + (self._sign_of_life(now_ms) if bundle.lane == Lane.DETOUR else [])
            self._relay.post(now_ms, bundle.lane, facts, bundle.height + 1, bundle.climbs)
        elif bundle.topic and not bundle.topic.cell:
            facts = bundle.facts + self._battery_news(now_ms)  # a busy relay may have no round of its own
            self._relay.join_wave(now_ms, bundle._replace(facts=facts), src)
            self._enrol_at_ms = min(self._enrol_at_ms, NEVER if self._enrolled_with is not None else now_ms)

    def _on_dispatch(self, now_ms: int, src: int, dispatch: Dispatch) -> None:
        issued_ms, branch, hurry = dispatch
        if now_ms - issued_ms > PACKET_LIFE_MS:
            return
        self._relay.way_back = src
        self._neighbours.on_word_from_base()
        onward = {self._neighbours.node_at(address): further for address, further in branch.onward.items()}
        facts = self._obey(now_ms, issued_ms, branch.order) if branch.order else []
        if None in onward:  # the base has not heard of this node's reboot, and must try again
            facts, hurry = [*facts, self._brief_hello()], True
        repliers = []
        for neighbour, further in onward.items():
            if neighbour is not None:
                self._porter.send(now_ms, neighbour, dispatch._replace(branch=further))
                repliers += [neighbour] if further.wants_reply else []
        if hurry:
            self._relay.hurry_replies(now_ms, facts)
        elif facts or repliers:
            self._relay.expect_replies(now_ms, repliers, branch.height, facts)

    def _brief_hello(self) -> Fact:
        """Without its neighbours: a base that lacks them asks, along with a place."""
        return self._neighbours.hello(placed=self._slot is not None)._replace(neighbours=())

    def _take_place(self, issued_ms: int, place: Place) -> list[Fact]:
        parent = self._neighbours.node_at(place.parent)
        if parent is None:
            return [] if self._slot is None else [self._neighbours.hello(placed=False)]
        self._placed_ms, self._relay.parent = issued_ms, parent
        self._slot = self._slot if place.slot is None else place.slot
        return [self._neighbours.hello(placed=True)] if place.introduce else []

    def _obey(self, now_ms: int, issued_ms: int, order: Order) -> list[Fact]:
        facts: list[Fact] = []
        if order.place and issued_ms >= self._placed_ms:
            facts += self._take_place(issued_ms, order.place)
        if order.place or order.watch:
            self._enrol_at_ms = now_ms + SETTLE_MS
        if order.ping:
            facts.append(Alive(self._node))
        if self._slot is None:
            return [*facts, self._brief_hello()]
        if order.duty and self._cells.on_part(now_ms, order.duty):
            facts.append(Installed(self._node, order.duty.version))
        if self._source and order.watch and issued_ms >= self._watched_ms:
            self._watched_ms = issued_ms
            self._source.take_up(now_ms, order.watch)
        if self._source and order.ask:
            facts += self._source.answer(now_ms, self._slot, order.ask)
        return facts
