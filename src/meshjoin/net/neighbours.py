"""The link estimator, and the gradient that leads to the base without any plan.

A link's cost is its ETX, the expected number of transmissions for an acknowledged frame. The survey gives a
first figure, and every acknowledged frame corrects it. A node's cost is the least, over its neighbours, of
link and advertised cost, so its backup parents are simply the next best. Every detour carries its sender's
cost, and so a dead end teaches the nodes before it. What failures teach is forgotten after a while.

Two rules keep the gradient true. A link counts only once it is proven to work both ways. And as with RPL's
version numbers, a neighbour that took no part in the latest flood never beats the best one that did.
"""

from dataclasses import dataclass

from meshjoin.deployment import BASE
from meshjoin.wire.messages import COST_STEPS, NO_ROUTE, QUALITY_STEPS

GOOD_ETX = 1.6
POOR_ETX = 3.0  # such a link fails by chance, and loses so many NACKs that waves are acknowledged
UNTRIED_ETX = 6.0  # of a neighbour that has been heard, but may not hear this node
PROVEN_ETX, WORST_ETX = 8.0, 24.0
ECHOING_ETX = 4.5  # over a poorer link, a copy of a flood is not missed
ENOUGH_ECHOES = 4
BURST_TRIES, AWAY_FAILURES = 7, 3
ETX_MEMORY = 12  # frames
SHUNNED_MS, STALLED_MS = 50_000, 10_000
DEAD_END_MS = 12_000  # for which a detour's cost is believed. Nothing tells of a way that has opened again
ALERTED_MS = 15_000
SPARE_ETX = 1.0  # that a way may cost above the best, and still share its load
STALE_ETX = 2.0  # that such a neighbour costs above the best one, at least


@dataclass(slots=True)
class Neighbour:
    etx: float = UNTRIED_ETX
    heard: int = 0  # of QUALITY_STEPS frames
    cost: int = NO_ROUTE
    flood_s: int = 0  # in which it advertised that cost
    raised_cost: int = 0  # that it has shown since, and until when that is believed
    raised_until_ms: int = 0
    failed_until_ms: int = 0
    stalled_until_ms: int = 0  # it has been silent for a few tries, which is no verdict
    hears: bool = False  # it has shown that it hears this node, however poorly
    hails: int = 0  # that it has left unanswered, and when the next may go
    hail_at_ms: int = 0
    alerted_until_ms: int = 0  # an alert about it has been passed on
    alerts_wanted: int = 0  # copies of that alert yet to be heard, for this node to keep quiet
    failures: int = 0  # since it last acknowledged anything
    zone: int = 0  # by its latest beacon

    @property
    def is_proven(self) -> bool:
        return self.etx <= PROVEN_ETX and self.etx != UNTRIED_ETX

    @property
    def may_be_addressed(self) -> bool:
        return self.hears or self.is_proven

    def is_usable(self, now_ms: int) -> bool:
        return now_ms >= self.failed_until_ms and now_ms >= self.stalled_until_ms and self.is_proven


class Neighbours:
    def __init__(self, node: int, capacity: int, has_gateways: bool = False) -> None:
        self.table: dict[int, Neighbour] = {}
        self.flood_s = 0
        self.zone = 0
        """This node's own."""
        self._fresh_cost = 0  # the least that the latest flood has offered
        self.is_root = node == BASE and not has_gateways
        """Its cost is 0. One of several gateways says for itself whether it is, as it may have to relay."""
        self._sure_root = -1 if has_gateways else BASE  # which has begun every flood, heard or not
        self._capacity = capacity

    @property
    def is_full(self) -> bool:
        return len(self.table) >= self._capacity

    def entry(self, node: int) -> Neighbour:
        """In a full table, the newcomer takes the place of the worst link."""
        if node not in self.table:
            if self.is_full:
                del self.table[max(self.table, key=lambda n: (self.table[n].etx, -self.table[n].heard))]
            self.table[node] = Neighbour()
        return self.table[node]

    def is_foreign(self, zone: int) -> bool:
        return zone != self.zone and zone != 0 and self.zone != 0

    def etx(self, node: int) -> float:
        """With no estimate, the link is taken to be as good as whoever chose it believed."""
        known = self.table.get(node)
        return known.etx if known and known.etx != UNTRIED_ETX else GOOD_ETX

    def is_burst(self, node: int, failures: int, tries: int = BURST_TRIES) -> bool:
        """Whether so many tries in a row would hardly have failed by chance, on a link like this one."""
        return failures >= tries * max(self.etx(node) / GOOD_ETX, 1) ** 2

    def was_away(self, node: int) -> bool:
        """It has been given up again and again, so the end of its silence is a return, and ends no burst."""
        return node in self.table and self.table[node].failures >= AWAY_FAILURES

    def on_heard(self, now_ms: int, node: int) -> int | None:
        """If it had been given up: how long ago."""
        if known := self.table.get(node):
            known.stalled_until_ms = 0
        if not (known and known.failed_until_ms):
            return None
        failed_ms, known.failed_until_ms = known.failed_until_ms - SHUNNED_MS, 0
        return now_ms - failed_ms

    def on_delivered(self, node: int, tries: int) -> None:
        known = self.entry(node)
        known.etx = min(self.etx(node) + (tries - self.etx(node)) / ETX_MEMORY, PROVEN_ETX)
        known.failed_until_ms = known.failures = 0
        known.hears = True

    def on_failure(self, now_ms: int, node: int) -> None:
        known = self.entry(node)
        known.failures, known.failed_until_ms = min(known.failures + 1, 8), now_ms + SHUNNED_MS

    def stall(self, now_ms: int, node: int) -> bool:
        """Avoids the neighbour for a while, if another leads toward the base. Returns whether one does."""
        known = self.entry(node)
        known.stalled_until_ms = 0
        own = self.best(now_ms)[0]
        known.stalled_until_ms = now_ms + STALLED_MS
        if (other := self.best(now_ms)[1]) is not None and self.cost_of(now_ms, other) < own:
            return True
        known.stalled_until_ms = 0
        return False

    def begin_flood(self, flood_s: int) -> None:
        self.flood_s, self._fresh_cost = flood_s, NO_ROUTE

    def on_beacon(self, node: int, cost: int, flood_s: int) -> None:
        known = self.entry(node)
        if flood_s > known.flood_s and known.is_proven:  # it is back, however often it was tried meanwhile
            known.failures = min(known.failures, 1)
        known.cost, known.flood_s, known.raised_until_ms = cost, flood_s, 0
        if flood_s >= self.flood_s and known.is_proven:
            self._fresh_cost = min(self._fresh_cost, cost + round(COST_STEPS * known.etx))

    def on_detour(self, now_ms: int, node: int, cost: int) -> None:
        known = self.entry(node)
        known.raised_cost, known.raised_until_ms = cost, now_ms + DEAD_END_MS

    def has_failed(self, now_ms: int, node: int) -> bool:
        return node in self.table and now_ms < self.table[node].failed_until_ms

    def is_alerted(self, node: int | None, since_ms: int) -> bool:
        """Its own parent has given it up since then, and has told the base."""
        return (
            node is not None
            and node in self.table
            and self.table[node].alerted_until_ms - ALERTED_MS >= since_ms
        )

    def is_in_doubt(self, node: int) -> bool:
        """It has been given up, and has acknowledged nothing since."""
        return node in self.table and self.table[node].failures > 0

    @property
    def in_doubt(self) -> int:
        return sum(known.failures > 0 for known in self.table.values())

    def cost_of(self, now_ms: int, node: int) -> int:
        known = self.table[node]
        return max(known.cost, known.raised_cost) if now_ms < known.raised_until_ms else known.cost

    def best(self, now_ms: int) -> tuple[int, int | None]:
        """This node's cost, and the neighbour that gives it."""
        least, best = (0, None) if self.is_root else (NO_ROUTE, None)
        for node, known in self.table.items():
            if known.cost < least and known.is_usable(now_ms):
                cost = self._cost_by(now_ms, node)
                if cost < least:
                    least, best = cost, node
        return least, best

    def last_resort(self, now_ms: int, even_if_failed: bool) -> int | None:
        """When there is no best: a link that is very poor, or one that has failed."""
        ways = [
            node
            for node, known in self.table.items()
            if known.may_be_addressed
            and self.cost_of(now_ms, node) < NO_ROUTE
            and (even_if_failed or (now_ms >= known.failed_until_ms and not known.failures))
        ]
        return min(ways, key=lambda n: (self.table[n].failures, self._cost_by(now_ms, n)), default=None)

    def lack_the_flood(self, now_ms: int, is_thorough: bool) -> bool:
        """Whether too few of the good neighbours have passed it on, or none of those farther out."""
        if not self.copies:
            return True
        good = [n for n in self.table.values() if n.etx <= ECHOING_ETX and not n.failures]
        good = [known for known in good if not self.is_foreign(known.zone)] if self.zone else good
        own = self.best(now_ms)[0]
        farther = [known.flood_s for known in good if known.cost > own + COST_STEPS // 2]
        echoes = sum(known.flood_s >= self.flood_s for known in good)
        needed = 0.6 * len(good) if is_thorough else min(0.6 * len(good), ENOUGH_ECHOES)
        if not is_thorough and echoes >= 2 * ENOUGH_ECHOES:
            return False
        return echoes < needed or max(farther, default=self.flood_s) < self.flood_s

    @property
    def copies(self) -> int:
        """The neighbours that have passed the latest flood on."""
        return sum(known.flood_s >= self.flood_s for known in self.table.values())

    @property
    def is_crowded(self) -> bool:
        return sum(known.etx <= ECHOING_ETX for known in self.table.values()) > 2 * ENOUGH_ECHOES

    def nearly_best(self, now_ms: int) -> list[int]:
        """The neighbours that are nearer the base, by a way that costs at most one transmission more."""
        least = self.best(now_ms)[0]
        return [
            node
            for node, known in self.table.items()
            if known.is_usable(now_ms)
            and self.cost_of(now_ms, node) + COST_STEPS // 2 < least
            and self._cost_by(now_ms, node) <= least + int(SPARE_ETX * COST_STEPS) < NO_ROUTE
        ]

    def _cost_by(self, now_ms: int, node: int) -> int:
        known = self.table[node]
        cost = self.cost_of(now_ms, node) + round(COST_STEPS * known.etx)
        if known.flood_s < self.flood_s and node != self._sure_root:
            cost = max(cost, self._fresh_cost) + round(COST_STEPS * STALE_ETX)
        return cost + COST_STEPS * known.failures

    def heard(self, most: int) -> tuple[tuple[int, int], ...]:
        """The neighbours that come in best, and how well."""
        counts = sorted((-min(known.heard, QUALITY_STEPS), node) for node, known in self.table.items())
        return tuple(sorted((node, -count) for count, node in counts[:most] if 4 * -count > QUALITY_STEPS))
