"""Batches that have found no way to the base wait here, because their sources would cost far more to ask.

One that has had too many setbacks waits for the next flood, which shows the ways that work. And where a node
can only send a batch away from the base, it keeps a copy, and goes on trying its failed neighbour, ever more
rarely: the link may only be in a bad spell. A batch that arrives twice counts once.
"""

from typing import NamedTuple

from meshjoin.net.ports import NEVER
from meshjoin.net.timing import ANSWER_TRIES, LONGEST_SPELL_MS, PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.messages import COST_STEPS, Fact, Packed, Solicit

PARKED_SHARE = 0.25  # of the queue, at most
RETRY_MS, SPELL_FAILURES = 1_000, 5  # after so many in a row, each doubles the pause, up to 8 s


class _Parked(NamedTuple):
    batch: Packed
    behind: int | None  # the failed neighbour that it waits for


class Parking:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._pool = transport, transport.memory.queue
        self._parked: list[_Parked] = []
        self._tried_ms = 0
        self._awaited_ms: dict[int, int] = {}  # since when copies have waited for each neighbour

    def park(self, now_ms: int, fact: Fact, behind: int | None = None) -> None:
        """If there is no room for it, the base will ask."""
        if not isinstance(fact, Packed) or self.useless_ms(fact) <= now_ms:
            return
        held = held_bytes(fact) + sum(held_bytes(each.batch) for each in self._parked)
        fits = held <= PARKED_SHARE * self._pool.capacity_bytes and (fact, behind) not in self._parked
        if fits and self._pool.take(held_bytes(fact)):
            self._parked.append(_Parked(fact, behind))
            self.wake_at_ms = min(self.wake_at_ms, now_ms + RETRY_MS)

    def keep_copies(self, now_ms: int, facts: list[Fact], next_hop: int) -> bool:
        """If the next hop is farther from the base than this node was by way of a neighbour that has failed.
        Returns whether any is kept."""
        table, before = self._transport.neighbours.table, len(self._parked)
        failed = [
            (known.failures, known.cost, node)
            for node, known in table.items()
            if known.failures and known.cost + COST_STEPS * (known.etx + 0.5) < table[next_hop].cost
        ]
        for fact in facts if failed else ():
            self.park(now_ms, fact, min(failed)[-1])
        return len(self._parked) > before

    def on_flood(self) -> list[Fact]:
        return self._take([each for each in self._parked if each.behind is None])

    def on_timer(self, now_ms: int) -> list[Fact]:
        """Those whose neighbour is back."""
        transport = self._transport
        failures = {node: known.failures for node, known in transport.neighbours.table.items()}
        self._take([each for each in self._parked if self.useless_ms(each.batch) <= now_ms])
        back = self._take([e for e in self._parked if e.behind is not None and not failures.get(e.behind)])
        copies = {(e.behind, e.batch.end_ms) for e in self._parked if e.behind is not None}
        tried_ms = self._tried_ms
        self._awaited_ms = {node: self._awaited_ms.get(node, now_ms) for node, _ in copies}
        for node in sorted({node for node, end_ms in copies if now_ms < end_ms + PACKET_LIFE_MS}):
            pause_ms = RETRY_MS << max(failures[node] - SPELL_FAILURES, 0)
            if (awaited_ms := now_ms - self._awaited_ms[node]) > LONGEST_SPELL_MS:
                pause_ms = awaited_ms // 2
            if now_ms - tried_ms >= pause_ms and not transport.is_busy(node):
                transport.deliver(now_ms, node, Solicit(has_route=True))
                self._tried_ms = now_ms
        useless_ms = min((self.useless_ms(each.batch) for each in self._parked), default=NEVER)
        self.wake_at_ms = now_ms + RETRY_MS if copies else useless_ms
        return back

    def _take(self, leaving: list[_Parked]) -> list[Fact]:
        for each in leaving:
            self._parked.remove(each)
            self._pool.give_back(held_bytes(each.batch))
        return [each.batch for each in leaving]

    def useless_ms(self, batch: Packed) -> int:
        """A moment before its deadline."""
        timing = self._transport.timing
        return batch.end_ms + 2 * timing.longest_round_ms - ANSWER_TRIES * timing.crowded_ms
