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
from meshjoin.wire.messages import Detour, Fact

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
        self._waiting: deque[_Waiting] = deque()
        self._next_hop: int | None = None

    def post(self, now_ms: int, facts: list[Fact], climbs: int = 0) -> None:
        """They wait a moment for company."""
        for fact in facts if climbs <= MOST_CLIMBS else ():
            if self._pool.take(held_bytes(fact)):
                self._waiting.append(_Waiting(fact, climbs, now_ms + PACKET_LIFE_MS))
                self.wake_at_ms = min(self.wake_at_ms, now_ms + self._transport.timing.try_ms)

    def on_detour(self, now_ms: int, src: int, detour: Detour) -> None:
        neighbours = self._transport.neighbours
        neighbours.on_detour(now_ms, src, detour.cost)
        self.post(now_ms, detour.facts, detour.climbs + (neighbours.best(now_ms)[0] >= detour.cost))

    def on_idle(self, now_ms: int, dst: int) -> None:
        if self._waiting and dst == self._next_hop:
            self.wake_at_ms = now_ms

    def on_timer(self, now_ms: int) -> None:
        transport, waiting, self.wake_at_ms = self._transport, self._waiting, NEVER
        while waiting and waiting[0].expires_ms <= now_ms:
            self._pool.give_back(held_bytes(waiting.popleft().fact))
        if not waiting or (self._next_hop is not None and transport.is_busy(self._next_hop)):
            return
        cost, self._next_hop = transport.neighbours.best(now_ms)
        if self._next_hop is None:
            cost, self._next_hop = transport.neighbours.best(now_ms, even_if_failed=True)
        if self._next_hop is None:
            self._discovery.solicit(now_ms)
            self.wake_at_ms = now_ms + PACKET_LIFE_MS // 3
            return
        packet: list[_Waiting] = []
        packet_bytes = 0
        while waiting and (not packet or packet_bytes + size_bytes(waiting[0].fact) <= self._packet_bytes):
            packet.append(waiting.popleft())
            packet_bytes += size_bytes(packet[-1].fact)
        self._pool.give_back(sum(held_bytes(each.fact) for each in packet))
        detour = Detour(cost, max(each.climbs for each in packet), [each.fact for each in packet])
        if not transport.deliver(now_ms, self._next_hop, detour) and waiting:
            self.wake_at_ms = now_ms

    def on_route(self, now_ms: int) -> None:
        if self._waiting:
            self.wake_at_ms = min(self.wake_at_ms, now_ms + self._transport.timing.exchange_ms)
