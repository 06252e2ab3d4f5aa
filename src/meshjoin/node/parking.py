"""Batches that have found no way to the base wait here, because their sources would cost far more to ask.

One that has had too many setbacks waits for the next flood, which shows the ways that work. And where a node
can only send a batch away from the base, it keeps a copy, and tries its failed neighbour a few times more:
the link may only be in a bad spell. A batch that arrives twice counts once.
"""

from typing import NamedTuple

from meshjoin.net.ports import NEVER
from meshjoin.net.timing import ANSWER_TRIES
from meshjoin.net.transport import Transport
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.messages import COST_STEPS, Fact, Packed, Solicit

PARKED_SHARE = 0.25  # of the queue, at most
SPELL_FAILURES = 5  # of a neighbour in a row, after which it is taken to be gone
RETRY_MS = 1_000


class _Parked(NamedTuple):
    batch: Packed
    behind: int | None  # the failed neighbour that it waits for


class Parking:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._pool = transport, transport.memory.queue
        self._parked: list[_Parked] = []

    def park(self, now_ms: int, fact: Fact, behind: int | None = None) -> None:
        """If there is no room for it, the base will ask."""
        if isinstance(fact, Packed) and now_ms < self._useless_ms(fact):
            held = held_bytes(fact) + sum(held_bytes(each.batch) for each in self._parked)
            if held <= PARKED_SHARE * self._pool.capacity_bytes and self._pool.take(held_bytes(fact)):
                self._parked.append(_Parked(fact, behind))
                self._rearm(now_ms)

    def keep_copies(self, now_ms: int, facts: list[Fact], next_hop: int) -> None:
        """If they are going away from the base, although a neighbour that has only just failed is nearer."""
        table = self._transport.neighbours.table
        failed = (node for node, known in table.items() if 0 < known.failures < SPELL_FAILURES)
        nearest = min(failed, key=lambda node: table[node].cost, default=None)
        if nearest is not None and table[next_hop].cost > table[nearest].cost + 3 * COST_STEPS // 2:
            for fact in facts:
                self.park(now_ms, fact, nearest)

    def on_flood(self, now_ms: int) -> list[Fact]:
        return self._take(now_ms, [each for each in self._parked if each.behind is None])

    def on_timer(self, now_ms: int) -> list[Fact]:
        """Those whose neighbour is back."""
        transport, table = self._transport, self._transport.neighbours.table
        failures = {node: known.failures for node, known in table.items()}
        self._take(
            now_ms,
            [
                each
                for each in self._parked
                if self._useless_ms(each.batch) <= now_ms
                or (each.behind is not None and failures.get(each.behind, SPELL_FAILURES) >= SPELL_FAILURES)
            ],
        )
        for node in sorted({each.behind for each in self._parked if each.behind is not None}):
            if failures[node] and not transport.is_busy(node):
                transport.deliver(now_ms, node, Solicit(has_route=True))
        back = [each for each in self._parked if each.behind is not None and not failures[each.behind]]
        return self._take(now_ms, back)

    def _take(self, now_ms: int, leaving: list[_Parked]) -> list[Fact]:
        for each in leaving:
            self._parked.remove(each)
            self._pool.give_back(held_bytes(each.batch))
        self._rearm(now_ms)
        return [each.batch for each in leaving]

    def _useless_ms(self, batch: Packed) -> int:
        """A moment before its deadline."""
        timing = self._transport.timing
        return batch.end_ms + 2 * timing.longest_round_ms - ANSWER_TRIES * timing.crowded_ms

    def _rearm(self, now_ms: int) -> None:
        self.wake_at_ms = min(
            (
                self._useless_ms(batch) if behind is None else now_ms + RETRY_MS
                for batch, behind in self._parked
            ),
            default=NEVER,
        )
