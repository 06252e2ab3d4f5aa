"""Batches that have found no way to the base wait here, because their sources would cost far more to ask.

One that has had too many setbacks waits for the next flood, which shows the ways that work. And where a node
can only send a batch away from the base, it keeps a copy, and goes on trying its failed neighbour: the link
may only be in a burst. After longer than any burst, it only tries each of them briefly, once in a round,
because the base counts on a district to announce its own return. A batch that arrives twice counts once.
"""

from collections.abc import Container
from typing import NamedTuple

from meshjoin.net.neighbours import SHUNNED_MS
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import ANSWER_TRIES, LONGEST_BURST_MS, PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.node.waves import as_copies
from meshjoin.wire.facts import held_bytes
from meshjoin.wire.messages import COST_STEPS, NO_ROUTE, Evidence, Fact, Packed, Solicit

PARKED_SHARE = 0.25  # of the queue, at most
RETRY_MS, BURST_FAILURES = 1_000, 5  # after so many in a row, each doubles the pause, up to 8 s
BRIEF_TRIES = 5
REVEALED_MS = 30_000  # after a flood, by when the next wave has met the failed gateway


class _Parked(NamedTuple):
    batch: Evidence
    behind: tuple[int, ...]  # the failed neighbours that it waits for, the likeliest first
    is_only_one: bool  # no other copy has gone on


class Parking:
    def __init__(self, transport: Transport) -> None:
        self.wake_at_ms = NEVER
        self._transport, self._pool = transport, transport.memory.queue
        self._parked: list[_Parked] = []
        self._tried_ms = 0
        self.children: Container[int] = ()
        self._awaited_ms: dict[int, int] = {}  # since when copies have waited for each neighbour

    def park(self, now_ms: int, fact: Fact, behind: tuple[int, ...] = ()) -> None:
        """If there is no room for it, the base will ask."""
        if not isinstance(fact, Evidence) or self.useless_ms(fact) <= now_ms:
            return
        held = held_bytes(fact) + sum(held_bytes(each.batch) for each in self._parked)
        fits = held <= PARKED_SHARE * self._pool.capacity_bytes
        fits &= all((each.batch, each.behind[:1]) != (fact, behind[:1]) for each in self._parked)
        if fits and self._pool.take(held_bytes(fact)):
            self._parked.append(_Parked(fact, behind, not behind))
            self.wake_at_ms = min(self.wake_at_ms, now_ms + RETRY_MS)

    def keep_copies(self, now_ms: int, facts: list[Fact], next_hop: int, has_turned_back: bool) -> bool:
        """If the next hop is farther from the base than this node was by way of a neighbour that has failed.
        A child is, whatever it last advertised: that may have been the cost of a detour. Returns whether any
        is kept.

        Facts that have turned back may have left a copy already. They leave another only where no
        flood has come for long, since somebody there must watch the ways out."""
        neighbours, table, before = (
            self._transport.neighbours,
            self._transport.neighbours.table,
            len(self._parked),
        )
        is_forgotten = now_ms - 1000 * neighbours.flood_s > LONGEST_BURST_MS
        if has_turned_back and (not is_forgotten or any(each.behind for each in self._parked)):
            return False
        next_cost = NO_ROUTE if next_hop in self.children else neighbours.cost_of(now_ms, next_hop)
        failed = sorted(
            (known.failures, known.cost, node)
            for node, known in table.items()
            if known.failures and known.cost + COST_STEPS * (known.etx + 0.5) < next_cost
        )
        behind = tuple(node for *_, node in failed if node not in self.children)
        if not is_forgotten and all(self._is_bypassed(node) for node in behind):
            return False
        for fact in as_copies(facts) if behind else ():
            self.park(now_ms, fact, behind)
        return len(self._parked) > before

    def _is_bypassed(self, node: int) -> bool:
        """It has failed again and again, and the latest flood has found a way without it."""
        neighbours = self._transport.neighbours
        return neighbours.was_away(node) and neighbours.table[node].flood_s < neighbours.flood_s

    def is_cut_off(self, now_ms: int) -> bool:
        """Copies have waited for a whole round, and no flood has found another way to this node meanwhile."""
        since_ms = min(self._awaited_ms.values(), default=NEVER)
        is_long = now_ms - since_ms > self._transport.timing.longest_round_ms // 2
        if self._transport.neighbours.zone:  # the flood for a lost gateway is what brings the loss to light
            since_ms -= REVEALED_MS
        return is_long and 1000 * self._transport.neighbours.flood_s < since_ms

    def withhold_batches(self, facts: list[Fact]) -> list[Fact]:
        """Those of which a copy is kept. Nothing else is left of them then, so a flood must free them too.
        Returns the other facts."""
        batches = as_copies(fact for fact in facts if isinstance(fact, Packed))
        self._parked = [e._replace(is_only_one=True) if e.batch in batches else e for e in self._parked]
        kept = [each.batch for each in self._parked if each.batch in batches]
        return [fact for fact, copy in zip(facts, as_copies(facts), strict=True) if copy not in kept]

    def on_flood(self) -> list[Fact]:
        return self._take([each for each in self._parked if each.is_only_one])

    def on_timer(self, now_ms: int) -> list[Fact]:
        """Those whose neighbour is back."""
        transport = self._transport
        failures = {node: known.failures for node, known in transport.neighbours.table.items()}
        self._take([each for each in self._parked if self.useless_ms(each.batch) <= now_ms])
        back = self._take([e for e in self._parked if not all(map(failures.get, e.behind))])
        copies = {(e.behind, e.batch.end_ms) for e in self._parked if e.behind}
        tried_ms = self._tried_ms
        self._awaited_ms = {nodes[0]: self._awaited_ms.get(nodes[0], now_ms) for nodes, _ in copies}
        for (node, *others), end_ms in sorted(each for each in copies if now_ms < each[1] + PACKET_LIFE_MS):
            if now_ms - self._awaited_ms[node] > LONGEST_BURST_MS:
                for each in (node, *others) if tried_ms < end_ms else ():
                    if not transport.neighbours.has_failed(end_ms + SHUNNED_MS, each):  # in this very round
                        self._try(now_ms, each, now_ms + BRIEF_TRIES * transport.timing.try_ms)
            elif now_ms - tried_ms >= RETRY_MS << max(failures[node] - BURST_FAILURES, 0):
                self._try(now_ms, node, NEVER)
        for node in self._awaited_ms:
            if not transport.neighbours.table[node].failed_until_ms:  # it has been heard since
                self._try(now_ms, node, NEVER)
        useless_ms = min((self.useless_ms(each.batch) for each in self._parked), default=NEVER)
        self.wake_at_ms = now_ms + RETRY_MS if copies else useless_ms
        return back

    def _try(self, now_ms: int, node: int, expires_ms: int) -> None:
        if not self._transport.is_busy(node):
            self._transport.deliver(now_ms, node, Solicit(has_route=True), expires_ms=expires_ms)
            self._tried_ms = now_ms

    def _take(self, leaving: list[_Parked]) -> list[Fact]:
        for each in leaving:
            self._parked.remove(each)
            self._pool.give_back(held_bytes(each.batch))
        return [each.batch for each in leaving]

    def useless_ms(self, batch: Evidence) -> int:
        """A moment before its deadline."""
        timing = self._transport.timing
        return batch.end_ms + 2 * timing.longest_round_ms - ANSWER_TRIES * timing.crowded_ms
