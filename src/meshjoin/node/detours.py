"""Facts to the base by any way that works, as in the Collection Tree Protocol.

Detours follow the gradient, need no plan, and are acknowledged at every hop. When a neighbour fails, the next
best is tried. Facts that meet on the way share their frames, and batches of one round are merged and
joined, so a long queue carries nothing twice. A fact that has had too many setbacks is dropped, so that
nothing wanders about a district that is cut off: the base will ask again. A batch is parked instead.
"""

from collections import deque
from itertools import chain, islice
from typing import NamedTuple

from meshjoin.net.discovery import Discovery
from meshjoin.net.link import PACKETS_IN_FLIGHT
from meshjoin.net.neighbours import DEAD_END_MS
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import ANSWER_TRIES, DETOUR_REST_MS, PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.net.urgency import LAST, rank_of_fact
from meshjoin.node.fragments import Fragments
from meshjoin.node.parking import Parking
from meshjoin.node.ration import Ration, Use
from meshjoin.node.waves import merged
from meshjoin.wire.facts import held_bytes, size_bytes
from meshjoin.wire.messages import (
    COST_STEPS,
    NO_ROUTE,
    Alive,
    Battery,
    Bounded,
    Detour,
    Evidence,
    Fact,
    Hello,
    Keyed,
    Logged,
    Packed,
    Present,
    Status,
)

MOST_SETBACKS = 8
MOST_ANSWER_SETBACKS = 24  # an answer shows that the base was heard a moment ago, so there is a way to it
TURN_BACK = 3  # setbacks, for a hop that led no nearer the base. A neighbour that fails is one
DEAD_END_COST = 4 * COST_STEPS  # that a node adds to its own, when it warns of one
PACKET_FRAMES = 6
WAVE_SHARE = 0.35  # of a round, for which evidence rests if its deadline has passed
MERGED_PACKETS = 2  # that a batch may grow to on its way
STALLED_TRIES = 5  # for which facts wait behind the detour before them, unless they fill a packet
NEWS_GAP_TRIES = 10  # after any detour, in which mere news gathers. A frame costs as much as six items of it
RENEWED_TRIES = 60  # after a flood, in which a batch's setbacks may all be from before it
_Answer = Present | Alive | Status | Hello | Keyed | Logged | Bounded
_News = Present | Alive | Status | Hello | Keyed | Battery


class _Waiting(NamedTuple):
    fact: Fact
    setbacks: int
    expires_ms: int


class Detours:
    def __init__(self, transport: Transport, discovery: Discovery, ration: Ration) -> None:
        self.wake_at_ms = NEVER
        self.news_held_until_ms = 0
        """In a roll call, a node waits for the answers of those behind it, and sends them all together."""
        self.batches_held_until_ms = 0
        """The same when a round is run again, unless they fill a packet."""
        self._warned_until_ms = 0
        self.parking = Parking(transport)
        self.plan: Fragments | None = None
        self._transport, self._discovery, self._pool = transport, discovery, transport.memory.queue
        self._ration = ration
        self._packet_bytes = min(
            PACKET_FRAMES * (transport.payload_bytes - 2), self._pool.capacity_bytes // 6
        )
        self._evidence: deque[_Waiting] = deque()
        self._news: deque[_Waiting] = deque()  # of the nodes' health, which gives way to evidence
        self._stalled_ms = 0  # from when the latest detour is not waited for
        self._next_news_ms = 0
        self._is_rested = False
        self._renewed_until_ms = 0
        self._company_ms = 0  # until when the facts that have just come wait for others

    def post(self, now_ms: int, facts: list[Fact], setbacks: int = 0, wait_ms: int = 0) -> None:
        """They wait a moment for company, or as long as is given."""
        ready_ms = now_ms + (wait_ms or self._transport.timing.try_ms)
        if facts and not (self._evidence or self._news):
            self._company_ms = ready_ms
        for fact in facts:
            if self.is_stale(now_ms, fact):
                continue
            if isinstance(fact, Present) and setbacks <= MOST_ANSWER_SETBACKS:
                fact = self._with_those_waiting(fact)
            elif isinstance(fact, Packed) and setbacks <= MOST_SETBACKS:
                fact = self._with_a_waiting_batch(fact, setbacks)
            elif any(_says(each.fact, fact) and each.setbacks <= setbacks for each in self._evidence):
                continue
            if setbacks > MOST_SETBACKS and isinstance(fact, Packed) and now_ms < self._renewed_until_ms:
                self.post(now_ms, [fact])
            elif setbacks > (MOST_ANSWER_SETBACKS if isinstance(fact, _Answer) else MOST_SETBACKS):
                self.parking.park(now_ms, fact)
            elif self._pool.take(held_bytes(fact), may_borrow=isinstance(fact, Present | Packed)):
                queue = self._news if isinstance(fact, _News) else self._evidence
                queue.append(_Waiting(fact, setbacks, now_ms + PACKET_LIFE_MS))
                if not self._is_rested:
                    self.wake_at_ms = min(self.wake_at_ms, ready_ms)

    def is_stale(self, now_ms: int, fact: Fact) -> bool:
        """A copy is sent in case the original should be late. So it is of no use after the deadline."""
        return isinstance(fact, Packed) and fact.is_copy and self.parking.useless_ms(fact) <= now_ms

    def on_detour(self, now_ms: int, src: int, detour: Detour) -> None:
        """A sender that takes this node for nearer than it is gets a detour with nothing in it but the cost.
        Round a loop of three or more, each would otherwise learn only the cost of the node before it.
        If the facts have turned back before, they are in a dead end, and all its nodes are told at once."""
        transport, neighbours = self._transport, self._transport.neighbours
        neighbours.on_detour(now_ms, src, detour.cost)
        cost, next_hop = neighbours.best(now_ms)
        has_turned_back = cost >= detour.cost
        if has_turned_back and detour.facts:
            if (
                detour.setbacks >= TURN_BACK
                and now_ms >= self._warned_until_ms
                and not transport.timing.is_crowd
            ):
                self._warned_until_ms = now_ms + DEAD_END_MS // 2
                transport.broadcast(now_ms, Detour(min(cost + DEAD_END_COST, NO_ROUTE), 0, []))
            elif next_hop not in (src, None) and not transport.is_busy(src):
                transport.mention(now_ms, src, Detour(cost, 0, []))
        self.post(now_ms, detour.facts, detour.setbacks + TURN_BACK * has_turned_back)

    def on_flood(self, now_ms: int) -> None:
        """It has renewed the gradient, so the batches that found no way start afresh."""
        crowded_ms = self._transport.timing.crowded_ms
        self._renewed_until_ms = now_ms + RENEWED_TRIES * crowded_ms
        self.post(now_ms, self.parking.on_flood(), wait_ms=ANSWER_TRIES * crowded_ms)

    def withdraw_news(self, now_ms: int) -> None:
        """The link stops trying the detours that hold no evidence."""
        self._transport.withdraw(now_ms, _is_detour_of_news)

    def on_sent(self, now_ms: int) -> None:
        if (self._evidence or self._news) and not self._is_rested:
            self.wake_at_ms = min(self.wake_at_ms, self._ready_ms(now_ms))

    def on_route(self, now_ms: int) -> None:
        """A neighbour has advertised its cost."""
        if self._evidence or self._news:
            self.wake_at_ms = min(self.wake_at_ms, now_ms + self._transport.timing.exchange_ms)

    def on_timer(self, now_ms: int) -> None:
        transport, neighbours, self.wake_at_ms = self._transport, self._transport.neighbours, NEVER
        kept = Evidence if self._ration.is_spent(now_ms, Use.NEWS) else object
        for queue in (self._evidence, self._news):
            for each in [e for e in queue if e.expires_ms <= now_ms or not isinstance(e.fact, kept)]:
                queue.remove(each)
                self._pool.give_back(held_bytes(each.fact))
                self.parking.park(now_ms, each.fact)
        was_rested, self._is_rested = self._is_rested, False
        if not (self._evidence or self._news):
            return
        if (ready_ms := self._ready_ms(now_ms)) > now_ms:
            self.wake_at_ms = ready_ms
            return
        cost, next_hop = neighbours.best(now_ms)
        if next_hop is None:
            next_hop = neighbours.last_resort(now_ms, even_if_failed=was_rested)
        if next_hop is None:
            if was_rested:
                ends_ms = (each.fact.end_ms for each in self._evidence if isinstance(each.fact, Packed))
                self._discovery.solicit(now_ms, max(ends_ms, default=0))
            self._is_rested, self.wake_at_ms = True, now_ms + DETOUR_REST_MS
            return
        live_from_ms = transport.timing.live_from_ms(now_ms)
        self._evidence = deque(sorted(self._evidence, key=lambda each: rank_of_fact(each.fact, live_from_ms)))
        packet, packet_bytes = self._next_packet()
        if 2 * packet_bytes > self._packet_bytes or transport.is_busy(next_hop):  # then the load is spread
            ways = neighbours.nearly_best(now_ms) or [next_hop]
            next_hop = transport.random.choice([way for way in ways if not transport.is_busy(way)] or ways)
        facts, setbacks = [each.fact for each in packet], packet[0].setbacks
        if self.parking.keep_copies(now_ms, facts, next_hop, setbacks >= TURN_BACK):
            setbacks = max(setbacks, TURN_BACK)  # so that it leaves no other copy
            if self.parking.is_cut_off(now_ms):
                facts = self.parking.withhold_batches(facts)
        if facts:
            self._send(now_ms, next_hop, Detour(cost, setbacks, facts))
        self._stalled_ms = now_ms + STALLED_TRIES * transport.timing.try_ms
        self._next_news_ms = now_ms + NEWS_GAP_TRIES * transport.timing.crowded_ms
        self.on_sent(now_ms)

    def _send(self, now_ms: int, next_hop: int, detour: Detour) -> None:
        """What the link refuses goes in halves. A single fact that it refuses has had a setback."""
        if self._transport.deliver(now_ms, next_hop, detour):
            return
        if half := len(detour.facts) // 2:
            self._send(now_ms, next_hop, detour._replace(facts=detour.facts[:half]))
            self._send(now_ms, next_hop, detour._replace(facts=detour.facts[half:]))
        else:
            self.post(now_ms, detour.facts, detour.setbacks + 1)

    def _with_those_waiting(self, present: Present) -> Present:
        """It takes their place in the queue, so long as one packet holds them all."""
        for each in list(self._news):
            if isinstance(each.fact, Present) and each.fact.zone == present.zone:
                merged = present._replace(sources=present.sources | each.fact.sources)
                if size_bytes(merged) <= self._packet_bytes:
                    self._news.remove(each)
                    self._pool.give_back(held_bytes(each.fact))
                    present = merged
        return present

    def _with_a_waiting_batch(self, batch: Packed, setbacks: int) -> Packed:
        """It takes that one's place in the queue."""
        memory = self._transport.memory
        most_bytes = min(MERGED_PACKETS * self._packet_bytes, memory.reassembly.capacity_bytes // 3)
        for each in self._evidence:
            if (
                not isinstance(other := each.fact, Packed)
                or each.setbacks // TURN_BACK != setbacks // TURN_BACK
            ):
                continue
            both = batch if other == batch else self.plan and merged(self.plan, other, batch, memory.tuples)
            if not both or len(both.data) > max(most_bytes, len(other.data), len(batch.data)):
                continue
            if self._pool.take(grown_bytes := max(len(both.data) - len(other.data), 0), may_borrow=True):
                self._evidence.remove(each)
                self._pool.give_back(held_bytes(other) + grown_bytes)
                return both
        return batch

    def _ready_ms(self, now_ms: int) -> int:
        """When the next detour may go."""
        in_flight = self._transport.count(Detour)
        if in_flight >= PACKETS_IN_FLIGHT:
            return NEVER
        ready_ms = max(now_ms, self._company_ms, 0 if self._evidence else self.news_held_until_ms)
        timing = self._transport.timing
        if (
            self.plan
            and not self._news
            and all(rank_of_fact(each.fact, timing.live_from_ms(now_ms)) == LAST for each in self._evidence)
        ):
            ready_ms = max(
                ready_ms, now_ms - now_ms % self.plan.round_ms + int(WAVE_SHARE * self.plan.round_ms)
            )
        if self._waiting_bytes >= self._packet_bytes:
            return ready_ms
        if not any(isinstance(each.fact, Evidence) for each in self._evidence):
            ready_ms = max(ready_ms, self._next_news_ms)
        if not in_flight:
            return max(ready_ms, self.batches_held_until_ms)
        return max(ready_ms, self._stalled_ms) if self._transport.is_bursty(now_ms) else NEVER

    @property
    def _waiting_bytes(self) -> int:
        return sum(
            size_bytes(each.fact) for each in islice(chain(self._evidence, self._news), self._packet_bytes)
        )

    def _next_packet(self) -> tuple[list[_Waiting], int]:
        """A fact that is about to be dropped travels apart, so that it takes no others with it."""
        packet: list[_Waiting] = []
        packet_bytes, turns = 0, (self._evidence or self._news)[0].setbacks // TURN_BACK
        # Those who are present go along in any case, as the base takes silence for failure.
        rider = next((each for each in self._news if isinstance(each.fact, Present)), None)
        for queue in (self._evidence, self._news):
            for _ in range(len(queue)):
                each = queue.popleft()
                fits = not packet or packet_bytes + size_bytes(each.fact) <= self._packet_bytes
                if (fits and each.setbacks // TURN_BACK == turns) or each is rider:
                    packet.append(each._replace(setbacks=min(each.setbacks, (turns + 1) * TURN_BACK - 1)))
                    packet_bytes += size_bytes(each.fact)
                    self._pool.give_back(held_bytes(each.fact))
                else:
                    queue.append(each)
        return sorted(packet, key=lambda each: -each.setbacks), packet_bytes


def _is_detour_of_news(message: object) -> bool:
    return isinstance(message, Detour) and not any(isinstance(fact, Evidence) for fact in message.facts)


def _says(fact: Fact, other: Fact) -> bool:
    """Whether it makes the other needless."""
    if fact.node != other.node or type(fact) is not type(other):
        return False
    if isinstance(fact, Logged) and isinstance(other, Logged):
        return fact.start_ms <= other.start_ms and other.end_ms <= fact.end_ms
    return fact == other
