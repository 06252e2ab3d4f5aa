"""Facts to the base in storm mode: down the gradient of the latest sweep, by a timetable.

A sweep is passed on only by living nodes that have a way to the base, each with its cost. Facts go only to a
neighbour that passed it on with a lower cost than this node's own. So they never turn back, and leave no
copies. If every such neighbour has failed, they wait here for the next sweep.

A node holds a round's evidence until its *turn*, which comes the later the nearer it is to the base. So
batches meet and merge as they would in a wave, with no parent, no enrolment and no NACK.
"""

from typing import NamedTuple

from meshjoin.net.ports import NEVER
from meshjoin.net.timing import next_multiple
from meshjoin.net.transport import Transport
from meshjoin.net.urgency import rank_of_fact
from meshjoin.node.fragments import Fragments
from meshjoin.node.waves import merged
from meshjoin.wire import messages as m
from meshjoin.wire.facts import held_bytes, size_bytes

PACKET_FRAMES = 6
MERGED_PACKETS = 2  # that a batch may grow to on its way
IN_FLIGHT = 2  # packets. What waits behind them can still be merged
MOST_LATE_ROUNDS = 6  # that one sweep can ask for again
REST_MS = 2_000  # before a neighbour that has failed is tried again, if there is no other


class _Waiting(NamedTuple):
    fact: m.Fact
    expires_ms: int


class Harvest:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self.plan: Fragments | None = None
        self.farthest_etx = 0
        """The cost at which the timetable begins, or 0 while there is no storm."""
        self._transport, self._pool = transport, transport.memory.queue
        self._packet_bytes = min(
            PACKET_FRAMES * (transport.payload_bytes - 2), self._pool.capacity_bytes // 6
        )
        self._queue: list[_Waiting] = []
        self._spread_ms = 0  # when the latest sweep will have reached everyone
        self._void = 0, 0, 0  # the span of the rounds that are run again, and when their new batches set out
        self._late_from_ms: dict[int, int] = {}  # by round: when its timetable begins, if not at its end
        self._is_rested = False

    def begin_late(self, end_ms: int) -> None:
        """That round's timetable begins once the latest sweep has reached everyone."""
        earlier = [(ms, from_ms) for ms, from_ms in self._late_from_ms.items() if ms != end_ms]
        self._late_from_ms = dict([*earlier[1 - MOST_LATE_ROUNDS :], (end_ms, self._spread_ms)])

    def on_sweep(self, now_ms: int, flood: m.Flood) -> None:
        self.farthest_etx = flood.storm_etx
        self._spread_ms = 1000 * flood.stamp_s + self._transport.timing.sweep_ms(flood.storm_etx)
        self._is_rested = False
        self._look_soon(now_ms)

    def end(self) -> list[m.Fact]:
        """Returns all that was waiting."""
        self.farthest_etx, self.wake_at_ms = 0, NEVER
        return self._take(list(self._queue))

    def void(self, now_ms: int, start_ms: int, end_ms: int) -> bool:
        """Drops the batches of that span, until the new ones set out. False if it has before."""
        if self._void == (void := (start_ms, end_ms, self._spread_ms)):
            return False
        self._void = void
        self._take([each for each in self._queue if self._is_of_void_round(each.fact)])
        for message in self._transport.take_back_all(self._holds_void_batch):
            assert isinstance(message, m.Detour | m.Upward)
            self.post(now_ms, [fact for fact in message.facts if not self._is_of_void_round(fact)])
        return True

    def pass_on(self, now_ms: int, facts: list[m.Fact]) -> None:
        """Facts that are not fresh from this node's log."""
        is_early = now_ms < self._void[2]
        self.post(now_ms, [fact for fact in facts if not (is_early and self._is_of_void_round(fact))])

    def post(self, now_ms: int, facts: list[m.Fact]) -> None:
        """What the queue has no room for is dropped. The log still has it.

        A batch that a neighbour has not acknowledged is merged like any other. In a storm that neighbour is
        most likely dead. If not, the base counts only one of the two sums and asks for the rest."""
        expires_ms = now_ms + 2 * self._transport.timing.longest_round_ms
        for fact in facts:
            if isinstance(fact, m.Packed):
                fact = self._with_waiting_batches(fact._replace(is_copy=False))
            elif isinstance(fact, m.Present):
                fact = self._with_those_waiting(fact)
            elif any(each.fact == fact and type(each.fact) is type(fact) for each in self._queue):
                continue
            if self._pool.take(held_bytes(fact), may_borrow=isinstance(fact, m.Present | m.Packed)):
                self._queue.append(_Waiting(fact, expires_ms))
        self._look_soon(now_ms)

    def on_sent(self, now_ms: int) -> None:
        if self._queue and not self._is_rested:
            self.wake_at_ms = min(self.wake_at_ms, now_ms)

    def on_timer(self, now_ms: int) -> None:
        transport, was_rested, self._is_rested = self._transport, self._is_rested, False
        self.wake_at_ms = NEVER
        self._take([each for each in self._queue if each.expires_ms <= now_ms])
        while self._queue and (in_flight := transport.count(m.Detour)) < IN_FLIGHT:
            is_full = sum(size_bytes(each.fact) for each in self._queue) >= self._packet_bytes
            if in_flight and not is_full and not transport.is_harsh(now_ms):
                return
            turns_ms = [self._turn_ms(now_ms, each.fact) for each in self._queue]
            if min(turns_ms) > now_ms:
                self.wake_at_ms = min(turns_ms)
                return
            next_hop = transport.neighbours.downhill(now_ms, even_if_failed=was_rested)
            if next_hop is None:
                self._is_rested, self.wake_at_ms = True, now_ms + REST_MS
                return
            due = [each for each, turn_ms in zip(self._queue, turns_ms, strict=True) if turn_ms <= now_ms]
            facts = self._take(self._packet_of(now_ms, due))
            transport.deliver(now_ms, next_hop, m.Detour(transport.neighbours.fresh_cost, 0, facts))

    def _look_soon(self, now_ms: int) -> None:
        """After a moment, in which more may come."""
        if self._queue and not self._is_rested:
            self.wake_at_ms = min(self.wake_at_ms, now_ms + self._transport.timing.try_ms // 2)

    def _turn_ms(self, now_ms: int, fact: m.Fact) -> int:
        """News rides with the harvest, but the bulky waits for mid-round. A batch that fills a packet has
        nothing to gain by waiting."""
        timing, own_etx = self._transport.timing, self._transport.neighbours.fresh_cost // m.COST_STEPS
        round_ms = self.plan.round_ms if self.plan else timing.longest_round_ms
        from_ms = now_ms - now_ms % round_ms
        if isinstance(fact, m.Hello | m.Battery):
            from_ms += round_ms // 2
        elif isinstance(fact, m.Evidence):
            from_ms = min(next_multiple(fact.end_ms - 1, round_ms), from_ms)
        if isinstance(fact, m.Packed):
            from_ms = self._late_from_ms.get(fact.end_ms, from_ms)
            if size_bytes(fact) >= self._packet_bytes:
                return from_ms
        elif isinstance(fact, m.Present):
            from_ms = self._spread_ms
        return from_ms + timing.harvest_ms(self.farthest_etx - own_etx)

    def _packet_of(self, now_ms: int, due: list[_Waiting]) -> list[_Waiting]:
        live_from_ms = self._transport.timing.live_from_ms(now_ms)
        packet: list[_Waiting] = []
        room_bytes = self._packet_bytes
        for each in sorted(due, key=lambda each: rank_of_fact(each.fact, live_from_ms)):
            if not packet or size_bytes(each.fact) <= room_bytes:
                packet.append(each)
                room_bytes -= size_bytes(each.fact)
        return packet

    def _with_waiting_batches(self, batch: m.Packed) -> m.Packed:
        """It takes the place in the queue of the one that it is merged with."""
        memory = self._transport.memory
        most_bytes = min(MERGED_PACKETS * self._packet_bytes, memory.reassembly.capacity_bytes // 3)
        for each in self._queue:
            if not (self.plan and isinstance(other := each.fact, m.Packed)):
                continue
            both = merged(self.plan, other, batch, memory.tuples)
            if both and len(both.data) <= max(most_bytes, len(other.data), len(batch.data)):
                self._take([each])
                return both
        return batch

    def _with_those_waiting(self, present: m.Present) -> m.Present:
        for each in self._queue:
            if isinstance(other := each.fact, m.Present) and other.zone == present.zone:
                both = present._replace(sources=present.sources | other.sources)
                if size_bytes(both) <= self._packet_bytes:
                    self._take([each])
                    return both
        return present

    def _is_of_void_round(self, fact: m.Fact) -> bool:
        return isinstance(fact, m.Packed) and self._void[0] < fact.end_ms <= self._void[1]

    def _holds_void_batch(self, about: object) -> bool:
        return isinstance(about, m.Detour | m.Upward) and any(map(self._is_of_void_round, about.facts))

    def _take(self, leaving: list[_Waiting]) -> list[m.Fact]:
        self._queue = [each for each in self._queue if not any(each is other for other in leaving)]
        self._pool.give_back(sum(held_bytes(each.fact) for each in leaving))
        return [each.fact for each in leaving]
