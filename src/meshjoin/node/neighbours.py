"""Who is in range, how well they are heard, and which of them is nearest the base.

In the survey, every node sends the same number of beacons and counts those of the others. Then
costs spread outward from the base. After that nobody sends a beacon unless a node that has just
booted asks for some, so a stable mesh pays nothing. These routes carry only hellos and detours:
everyday traffic follows the tree that the base plans.

When a large part of the mesh falls silent, the base calls a *rally*: everyone forgets all costs and
finds them again from the neighbours that are alive now. That gives every node that can be reached a
way to the base in a few seconds, whatever shape the damage has.
"""

from dataclasses import dataclass
from random import Random

from meshjoin.deployment import BASE
from meshjoin.node.ports import NEVER
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import NO_ROUTE, QUALITY_STEPS, Beacon, Hello
from meshjoin.wire.schedule import Schedule

PERFECT_LINK_COST = 8
ROUTE_BEACONS = 3
BEACON_GAP_MS = 500
BLOCK_MS = 15_000  # a neighbour that failed is left alone for the rest of the round's traffic
REPORTED_NEIGHBOURS = 28
ALWAYS_REPORTED = 6
WORTH_REPORTING = QUALITY_STEPS * 3 // 8


@dataclass(slots=True)
class _Neighbour:
    surveyed: int = 0
    route_beacons: int = 0
    cost: int = NO_ROUTE
    blocked_until_ms: int = 0

    @property
    def heard(self) -> int:
        """Out of QUALITY_STEPS. Without the survey, route beacons give a cautious guess."""
        return (
            min(self.surveyed, QUALITY_STEPS) or min(self.route_beacons, ROUTE_BEACONS) * QUALITY_STEPS // 4
        )

    @property
    def cost_through(self) -> int:
        return (
            NO_ROUTE
            if self.cost == NO_ROUTE
            else min(
                NO_ROUTE - 100, self.cost + PERFECT_LINK_COST * QUALITY_STEPS**2 // max(1, self.heard) ** 2
            )
        )


class Neighbours:
    def __init__(self, node: int, capacity: int, cadence: Cadence, random: Random, now_ms: int) -> None:
        self._node = node
        self._capacity = capacity
        self._cadence = cadence
        self._random = random
        self._table: dict[int, _Neighbour] = {}
        self._surveyed = now_ms < cadence.survey_ms // QUALITY_STEPS
        self._survey_beacons = QUALITY_STEPS if self._surveyed else 0
        self._route_beacons = ROUTE_BEACONS + 1 if node == BASE else 0
        self.cost = 0 if node == BASE else NO_ROUTE
        self.rally_s = now_ms // 1000 if node == BASE else 0
        self.schedule = Schedule(cadence.tick_ms)
        self.schedule.note_rally(self.rally_s)
        self.wake_at_ms = NEVER
        self._plan_beacon(now_ms)

    def next_beacon(self, now_ms: int) -> Beacon:
        """To be sent now that `wake_at_ms` has come."""
        if self._survey_beacons:
            self._survey_beacons -= 1
            beacon = Beacon(True, 0)
        else:
            self._route_beacons -= 1
            beacon = Beacon(False, self.cost, self.rally_s)
        self._plan_beacon(now_ms)
        return beacon

    def announce(self, now_ms: int) -> None:
        """Tells the neighbours this node's cost. Without one, that asks for theirs."""
        idle = not self._survey_beacons and not self._route_beacons
        self._route_beacons = ROUTE_BEACONS
        if idle:
            self._plan_beacon(now_ms)

    def rally(self, now_ms: int) -> None:
        """At the base."""
        self.rally_s = now_ms // 1000
        self.schedule.note_rally(self.rally_s)
        self.announce(now_ms)

    def on_beacon(self, now_ms: int, src: int, beacon: Beacon) -> bool:
        """True if it has given this node a new way to the base."""
        neighbour = self._table.get(src) or self._admit(src)
        if beacon.survey:
            neighbour.surveyed += 1
            return False
        neighbour.route_beacons += 1
        if beacon.cost != NO_ROUTE and beacon.rally_s > self.rally_s and self._node != BASE:
            self.rally_s, self.cost = beacon.rally_s, NO_ROUTE
            self.schedule.note_rally(self.rally_s)
            for known in self._table.values():
                known.cost, known.blocked_until_ms = NO_ROUTE, 0
        neighbour.cost = beacon.cost if beacon.rally_s == self.rally_s else NO_ROUTE
        if beacon.cost == NO_ROUTE and self.cost != NO_ROUTE:
            self.announce(now_ms)
        # A rally is in a hurry, so only a much better route is worth more beacons.
        if neighbour.cost_through >= self.cost - PERFECT_LINK_COST * (3 if self.rally_s else 0.5):
            return False
        self.cost = neighbour.cost_through
        self.announce(now_ms)
        return True

    def block(self, now_ms: int, node: int) -> None:
        (self._table.get(node) or self._admit(node)).blocked_until_ms = now_ms + BLOCK_MS

    def is_blocked(self, now_ms: int, node: int) -> bool:
        return node in self._table and now_ms < self._table[node].blocked_until_ms

    def is_nearer(self, node: int) -> bool:
        return node in self._table and self._table[node].cost < self.cost

    def toward_base(self, now_ms: int, may_climb: bool) -> int | None:
        """The best neighbour that has not just failed, and is nearer the base if one is."""
        choices = [
            (neighbour.cost >= self.cost, neighbour.cost_through, node)
            for node, neighbour in self._table.items()
            if neighbour.cost != NO_ROUTE and neighbour.blocked_until_ms <= now_ms
            if may_climb or neighbour.cost < self.cost
        ]
        return min(choices)[2] if choices else None

    def hello(self, placed: bool) -> Hello:
        ranked = sorted(((n.heard, node) for node, n in self._table.items() if n.heard), reverse=True)
        listed = tuple(
            (node, heard)
            for rank, (heard, node) in enumerate(ranked[:REPORTED_NEIGHBOURS])
            if heard >= WORTH_REPORTING or rank < ALWAYS_REPORTED
        )
        surveyed = self._surveyed and any(neighbour.surveyed for neighbour in self._table.values())
        return Hello(self._node, placed, surveyed, listed)

    def _admit(self, node: int) -> _Neighbour:
        if len(self._table) >= self._capacity:
            del self._table[min(self._table, key=lambda known: self._table[known].heard)]
        self._table[node] = _Neighbour()
        return self._table[node]

    def _plan_beacon(self, now_ms: int) -> None:
        if self._survey_beacons:
            slot_ms = self._cadence.survey_ms // QUALITY_STEPS
            self.wake_at_ms = (QUALITY_STEPS - self._survey_beacons) * slot_ms + self._random.randrange(
                slot_ms
            )
        elif self._route_beacons:
            self.wake_at_ms = max(now_ms, self._cadence.survey_ms) + self._random.randrange(50, BEACON_GAP_MS)
        else:
            self.wake_at_ms = NEVER
