"""Spreads the smaller operand: a source sends a copy of its own batch to *hosts* in other branches.

A host takes the loan for a child's wave, so it waits for it and merges it like any other. The lender's
partners in that branch then meet it there, and are dropped. The lender itself stays held in both branches, as
each lacks some of its partners. So whichever batches arrive, the base has every operand of every pair that
they have not joined. A loan that is lost only leaves the partners held, as if there had been no lending.
"""

from collections.abc import Callable

from meshjoin.net.ports import NEVER
from meshjoin.net.transport import Transport
from meshjoin.node.fragments import Fragments
from meshjoin.node.lendable import lendable
from meshjoin.node.waves import pack
from meshjoin.wire import codec
from meshjoin.wire.batch import Batch
from meshjoin.wire.messages import DUE_STEP_MS, Wave

LEASE_MS = 7_200_000
"""For which an order of hosts holds. So a loan that the base has forgotten comes to an end."""
DUE_EXCHANGES = 2  # after the round's end
FORESEEN_ROUNDS = 120


class Lent:
    """What a loan's packet is about. If it is given up, nothing takes a detour."""


class Lending:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._hosts: tuple[int, ...] = ()
        self._ordered_ms = self._next_round_ms = 0
        self._expecting: dict[int, int] = {}  # by host: the round that it was promised, or NEVER
        self._kept: dict[int, bytes] = {}  # by host: the latest loan, if that went without acknowledgements

    def take_hosts(self, issued_ms: int, hosts: tuple[int, ...]) -> None:
        if issued_ms >= self._ordered_ms:
            self._ordered_ms, self._hosts = issued_ms, hosts

    def lend(
        self, now_ms: int, plan: Fragments, own: Batch, parent: int | None, next_end_ms: Callable[[int], int]
    ) -> None:
        """A former host gets one more loan, which promises no other. Loans stop where links are bursty."""
        transport, owed = self._transport, [h for h, ms in self._expecting.items() if ms == own.end_ms]
        goes_on = now_ms < self._ordered_ms + LEASE_MS and not transport.is_harsh(now_ms)
        hosts = self._hosts if goes_on else ()
        self._expecting = {host: ms for host, ms in self._expecting.items() if own.end_ms < ms < NEVER}
        self._next_round_ms = own.end_ms + plan.round_ms
        transport.memory.queue.give_back(sum(map(len, self._kept.values())))
        self._kept = {}
        if not (hosts or owed) or not own.covered & lendable(plan, own.end_ms):
            return
        packed = pack(own, plan)._replace(is_copy=True)
        next_ms = _next_loan_ms(plan, own.end_ms, next_end_ms)
        due_ms = (DUE_EXCHANGES * transport.timing.exchange_ms // DUE_STEP_MS + 1) * DUE_STEP_MS
        for host in dict.fromkeys([*hosts, *owed]):
            if host == parent or transport.neighbours.is_in_doubt(host) or transport.holds(host, Lent):
                continue
            self._expecting[host] = until_ms = next_ms if host in hosts else NEVER
            promise = (0, 0) if until_ms == NEVER else ((until_ms - own.end_ms) // plan.round_ms, due_ms)
            data = codec.encode(Wave(promise, [], packed), now_ms)
            if (
                host in owed
                and len(data) <= transport.payload_bytes
                and transport.memory.queue.take(len(data))
            ):
                self._kept[host] = data
                transport.send_once(now_ms, host, data)
            else:
                transport.send(now_ms, host, data, Lent())

    def repeat_for(self, now_ms: int, node: int) -> bool:
        """Answers a NACK or a poll, with acknowledgements. False if that is no host of the latest round."""
        if node not in self._expecting or now_ms >= self._next_round_ms:
            return False
        if data := self._kept.pop(node, None):
            self._transport.memory.queue.give_back(len(data))
            self._transport.send(now_ms, node, data, Lent())
        return True


def _next_loan_ms(plan: Fragments, end_ms: int, next_end_ms: Callable[[int], int]) -> int:
    for _ in range(FORESEEN_ROUNDS):
        if (end_ms := next_end_ms(end_ms)) == NEVER or lendable(plan, end_ms):
            return end_ms
    return NEVER
