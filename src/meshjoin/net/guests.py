"""Carries the floods of other zones, when the base names this one as a host.

That is how a flood reaches a zone whose gateways are lost, or a part that is cut off from them. A guest
changes nothing here: it is only passed on, with this node's cost, so that it leads its own nodes back this
way. As in Trickle, a node that has heard enough copies keeps quiet, unless it borders on the guest's zone.
Copies from nearer the flood's source do not count for that, as they may reach nobody beyond this node.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from meshjoin.net.flooding import ECHO_TRIES, MOST_COPIES
from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.wire.messages import COST_STEPS, NO_ROUTE, Beacon, FloodedRequest, Version

ENOUGH_COPIES = 2  # besides the first, of a thorough flood. Of any other, one is
LISTENING_TRIES = 10  # over which neighbours spread theirs. The first of many still goes soon
FRESH_TRIES = 240  # after its stamp, for which a flood is carried and remembered
_GUEST_BYTES = 16  # besides its frame


@dataclass(slots=True)
class _Guest:
    message: Beacon | FloodedRequest
    cost: int  # by the best neighbour that has brought it
    until_ms: int
    send_at_ms: int
    heard: int = 0
    echoes: int = 0  # those of them from no nearer its source
    sent: int = 0
    zones: set[int] = field(default_factory=set)  # that are known to have it


class Guests:
    def __init__(self, transport: Transport, version: Callable[[], Version]) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._neighbours, self._version = transport, transport.neighbours, version
        self._guests: dict[tuple[int, int, int], _Guest] = {}  # by zone, stamp and segment

    def on_heard(self, now_ms: int, src: int, message: Beacon | FloodedRequest) -> None:
        neighbours = self._neighbours
        if not message.flood.is_hosted_by(neighbours.zone) or not neighbours.entry(src).is_proven:
            return
        cost = min(message.cost + round(COST_STEPS * neighbours.etx(src)), NO_ROUTE)
        if guest := self._guests.get(_key(message)):
            guest.heard, guest.cost = guest.heard + 1, min(guest.cost, cost)
            guest.echoes += message.cost > guest.cost - COST_STEPS // 2
            guest.zones.add(neighbours.table[src].zone)
        elif not neighbours.is_root:
            try_ms = self._transport.timing.crowded_ms
            tries = min(LISTENING_TRIES, len(neighbours.table) // 2 + 1)
            wait_ms = self._transport.random.randrange(tries * try_ms)
            self.carry(now_ms + wait_ms, message, cost)

    def carry(self, at_ms: int, message: Beacon | FloodedRequest, cost: int = 0) -> None:
        transport = self._transport
        until_ms = 1000 * message.flood.stamp_s + FRESH_TRIES * transport.timing.crowded_ms
        is_new = at_ms < until_ms and _key(message) not in self._guests
        if is_new and transport.memory.queue.take(_GUEST_BYTES + transport.payload_bytes):
            self._guests[_key(message)] = _Guest(message, cost, until_ms, at_ms)
            self.wake_at_ms = min(self.wake_at_ms, at_ms)

    def on_timer(self, now_ms: int) -> None:
        transport = self._transport
        for key, guest in list(self._guests.items()):
            if guest.until_ms <= now_ms:
                del self._guests[key]
                transport.memory.queue.give_back(_GUEST_BYTES + transport.payload_bytes)
            elif guest.send_at_ms <= now_ms:
                guest.send_at_ms = NEVER
                if self._is_needed(guest):
                    self._send(now_ms, guest)
        self.wake_at_ms = min([NEVER, *(min(g.until_ms, g.send_at_ms) for g in self._guests.values())])

    def _is_needed(self, guest: _Guest) -> bool:
        flood, own = guest.message.flood, self._neighbours.zone
        if guest.heard < (ENOUGH_COPIES if flood.is_thorough and not guest.sent else 1):
            return guest.sent < MOST_COPIES
        if not guest.echoes and guest.sent <= flood.is_thorough:
            return True
        zones = {known.zone for known in self._neighbours.table.values() if known.zone != own}
        return not guest.sent and any(
            zone == flood.zone or (flood.is_thorough and flood.is_hosted_by(zone) and zone not in guest.zones)
            for zone in zones
        )

    def _send(self, now_ms: int, guest: _Guest) -> None:
        """Its own cost may be out of date, as when this zone has lost its gateway too."""
        message = guest.message._replace(cost=max(guest.cost, self._neighbours.best(now_ms)[0]))
        if isinstance(message, Beacon):
            message = Beacon(message.cost, message.flood, self._version())
        self._transport.broadcast(now_ms, message)
        guest.sent += 1
        guest.send_at_ms = now_ms + ECHO_TRIES * self._transport.timing.crowded_ms


def _key(message: Beacon | FloodedRequest) -> tuple[int, int, int]:
    segment = message.number if isinstance(message, FloodedRequest) else -1
    return message.flood.zone, message.flood.stamp_s, segment
