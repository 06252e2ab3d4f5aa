"""Facts to the base by any way that works, as in the Collection Tree Protocol.

Detours follow the gradient, need no plan, and are acknowledged at every hop. When a neighbour fails, the next
best is tried. Facts that meet on the way share their frames, but batches are never merged here, because one
may be a copy. A packet that has failed or turned back too often is dropped: the base will ask again.
"""

from collections import deque
from typing import NamedTuple

from meshjoin.net.discovery import Discovery
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.wire.facts import held_bytes, size_bytes
from meshjoin.wire.messages import Alive, Battery, Detour, Fact, Hello, Status

MOST_CLIMBS = 8
PACKET_FRAMES = 6


class _Waiting(NamedTuple):
    fact: Fact
    climbs: int
    expires_ms: int


class Detours:
    def __init__(self, transport: Transport, discovery: Discovery) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._discovery, self._pool = transport, discovery, transport.memory.queue
        self._packet_bytes = min(
            PACKET_FRAMES * (transport.payload_bytes - 2), self._pool.capacity_bytes // 6
        )
        self._evidence: deque[_Waiting] = deque()
        self._news: deque[_Waiting] = deque()  # of the nodes' health, which gives way to evidence
        self._next_hop: int | None = None

    def post(self, now_ms: int, facts: list[Fact], climbs: int = 0) -> None:
        """They wait a moment for company."""
        for fact in facts if climbs <= MOST_CLIMBS else ():
            if self._pool.take(held_bytes(fact)):
                queue = self._news if isinstance(fact, Alive | Status | Hello | Battery) else self._evidence
                queue.append(_Waiting(fact, climbs, now_ms + PACKET_LIFE_MS))
                self.wake_at_ms = min(self.wake_at_ms, now_ms + self._transport.timing.try_ms)

    def on_detour(self, now_ms: int, src: int, detour: Detour) -> None:
        neighbours = self._transport.neighbours
        neighbours.on_detour(now_ms, src, detour.cost)
        self.post(now_ms, detour.facts, detour.climbs + (neighbours.best(now_ms)[0] >= detour.cost))

    def on_idle(self, now_ms: int, dst: int) -> None:
        if self._is_waiting and dst == self._next_hop:
            self.wake_at_ms = now_ms

    def on_timer(self, now_ms: int) -> None:
        transport, neighbours, self.wake_at_ms = self._transport, self._transport.neighbours, NEVER
        for queue in (self._evidence, self._news):
            while queue and queue[0].expires_ms <= now_ms:
                self._pool.give_back(held_bytes(queue.popleft().fact))
        if not self._is_waiting or (self._next_hop is not None and transport.is_busy(self._next_hop)):
            return
        cost, self._next_hop = neighbours.best(now_ms)
        if self._next_hop is None:
            cost, self._next_hop = neighbours.best(now_ms, even_if_failed=True)
        if self._next_hop is None:
            self._discovery.solicit(now_ms)
            self.wake_at_ms = now_ms + PACKET_LIFE_MS // 3
            return
        packet, packet_bytes = self._next_packet()
        if 2 * packet_bytes > self._packet_bytes:  # it gains little from company, so the load is spread
            self._next_hop = transport.random.choice(neighbours.nearly_best(now_ms) or [self._next_hop])
        detour = Detour(cost, max(each.climbs for each in packet), [each.fact for each in packet])
        if not transport.deliver(now_ms, self._next_hop, detour) and self._is_waiting:
            self.wake_at_ms = now_ms

    def on_route(self, now_ms: int) -> None:
        if self._is_waiting:
            self.wake_at_ms = min(self.wake_at_ms, now_ms + self._transport.timing.exchange_ms)

    @property
    def _is_waiting(self) -> bool:
        return bool(self._evidence or self._news)

    def _next_packet(self) -> tuple[list[_Waiting], int]:
        packet: list[_Waiting] = []
        packet_bytes = 0
        for queue in (self._evidence, self._news):
            while queue and (not packet or packet_bytes + size_bytes(queue[0].fact) <= self._packet_bytes):
                packet.append(queue.popleft())
                packet_bytes += size_bytes(packet[-1].fact)
                self._pool.give_back(held_bytes(packet[-1].fact))
        return packet, packet_bytes
