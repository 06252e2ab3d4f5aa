"""What a node broadcasts, and when.

In the survey, every node sends the same number of beacons and counts those of the others. Then
costs spread outward from the base. After that nobody sends a beacon unless a node that has just
booted asks for some, so a stable mesh pays nothing.

When a large part of the mesh falls silent, the base calls a *rally*: everyone forgets all costs and
finds them again from the neighbours that are alive now. That gives every node that can be reached a
way to the base in a few seconds, whatever shape the damage has. The same beacons carry the base's call.
A node that hears few of its neighbours take them up may be the only way on, so it sends more.
"""

from random import Random

from meshjoin.deployment import BASE
from meshjoin.node.neighbours import PERFECT_LINK_COST, WORTH_REPORTING, Neighbour, Neighbours
from meshjoin.node.pools import Memory
from meshjoin.node.ports import NEVER
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import NO_ROUTE, QUALITY_STEPS, Beacon, Call
from meshjoin.wire.slots import runs_bits

ROUTE_BEACONS = 3
RALLY_BEACONS = 2
LIST_WAIT_MS = 500  # a node that has heard of a rally, but not whom it calls, waits for that
ENOUGH_LISTS = 3  # of the slots called, heard over good links: the nodes around will have it too
SHORT_LIST_BYTES = 8  # goes in every beacon
SPARE_BEACONS = 3
SPARE_GAP_MS = 600
CROWD = 6  # where so many neighbours pass a rally on, one beacon each is enough
UNHEARD_SHARE = 0.4  # of a node's neighbours, that make it send its spare beacons
FEW_NEIGHBOURS = 5  # with no more that have taken it up, any one that has not is enough
BEACON_GAP_MS = 500
WAIT_MS_PER_COST = 12  # a rally that came over a poor link is passed on late, so that good links outrun it
LONGEST_LINK_WAIT_MS = 1_000
CALL_LIFE_MS = 20_000


class Beacons:
    def __init__(self, node: int, memory: Memory, cadence: Cadence, random: Random, now_ms: int) -> None:
        has_surveyed = now_ms < cadence.survey_ms // QUALITY_STEPS
        self.neighbours = Neighbours(node, memory, cadence, has_surveyed)
        self.rally_s = 0
        self.call: Call | None = None
        self.wake_at_ms = NEVER
        self._is_base = node == BASE
        self._pool = memory.queue
        self._cadence = cadence
        self._random = random
        self._survey_beacons = QUALITY_STEPS if has_surveyed else 0
        self._route_beacons = ROUTE_BEACONS + 1 if self._is_base else 0
        self._spare_beacons = self._lists_heard = 0
        self._has_passed_on = False
        self._plan_beacon(now_ms)

    def next_beacon(self, now_ms: int) -> Beacon | None:
        """To be sent now that `wake_at_ms` has come."""
        if now_ms > self.rally_s * 1000 + CALL_LIFE_MS:
            self._keep_call(None)
            self._spare_beacons = 0
        call, is_well_known = self.call, self._lists_heard >= ENOUGH_LISTS and self._route_beacons
        if call and is_well_known and _slots_bytes(call) > SHORT_LIST_BYTES:
            call = call._replace(slots=None)
        self._lists_heard += 0 if self._is_base else ENOUGH_LISTS - 1
        beacon: Beacon | None = Beacon(False, self.neighbours.cost, self.rally_s, call)
        if self._survey_beacons:
            self._survey_beacons -= 1
            beacon = Beacon(True, 0)
        elif self._route_beacons and not self._is_repeat_in_a_crowd():
            self._route_beacons -= 1
            self._has_passed_on = True
        elif self._route_beacons:
            self._route_beacons, beacon = 0, None
        elif self._spare_beacons and self._misses_neighbours():
            self._spare_beacons -= 1
        else:
            self._spare_beacons, beacon = 0, None
        self._plan_beacon(now_ms)
        return beacon

    def announce(self, now_ms: int) -> None:
        """Tells the neighbours this node's cost. Without one, that asks for theirs."""
        idle = not self._survey_beacons and not self._route_beacons
        self._route_beacons, self._has_passed_on = ROUTE_BEACONS, False
        if idle:
            self._plan_beacon(now_ms)

    def rally(self, now_ms: int, call: Call | None) -> None:
        """At the base."""
        self._join_rally(now_ms // 1000, call)
        self.announce(now_ms)

    def on_beacon(self, now_ms: int, src: int, beacon: Beacon) -> bool:
        """True if it has given this node a new way to the base."""
        neighbours, sender = self.neighbours, self.neighbours.admit(src)
        if beacon.survey:
            sender.surveyed += 1
            return False
        sender.note_sign(1)
        if beacon.cost != NO_ROUTE and beacon.rally_s > self.rally_s and not self._is_base:
            self._join_rally(beacon.rally_s, beacon.call)
        sender.cost = beacon.cost if beacon.rally_s == self.rally_s else NO_ROUTE
        if beacon.rally_s == self.rally_s and self.call and beacon.call and beacon.call.slots is not None:
            self._keep_call(beacon.call)
            self._lists_heard += not self._is_base and 2 * sender.heard > QUALITY_STEPS
        if beacon.cost == NO_ROUTE and neighbours.cost != NO_ROUTE:
            self.announce(now_ms)
        # A rally is in a hurry, so only a much better route is worth more beacons.
        if sender.cost_through >= neighbours.cost - PERFECT_LINK_COST * (3 if self.rally_s else 0.5):
            return False
        is_first, neighbours.cost = neighbours.cost == NO_ROUTE, sender.cost_through
        if self.rally_s:
            self._pass_rally_on(now_ms, sender, RALLY_BEACONS if is_first else 1)
        else:
            self.announce(now_ms)
        return True

    def _join_rally(self, rally_s: int, call: Call | None) -> None:
        self.rally_s, self._spare_beacons, self._lists_heard = rally_s, SPARE_BEACONS, 0
        self._keep_call(call)
        self.wake_at_ms = self.wake_at_ms if self._survey_beacons or self._is_base else NEVER
        self.neighbours.schedule.note_rally(rally_s)
        self.neighbours.forget_costs()

    def _keep_call(self, call: Call | None) -> None:
        """With no room for its slots, it is as if they had not been heard."""
        self._pool.give_back(_slots_bytes(self.call))
        if call and call.slots and not self._pool.take(_slots_bytes(call)):
            call = call._replace(slots=None)
        self.call = call

    def _pass_rally_on(self, now_ms: int, through: Neighbour, beacons: int) -> None:
        self._route_beacons, self._has_passed_on = max(self._route_beacons, beacons), False
        if not self._survey_beacons:
            link_cost = through.cost_through - through.cost - PERFECT_LINK_COST
            wait_ms = min(WAIT_MS_PER_COST * link_cost, LONGEST_LINK_WAIT_MS)
            wait_ms += LIST_WAIT_MS if self.call and self.call.slots is None else 0
            wait_ms += self._random.randrange(BEACON_GAP_MS // 2)
            self.wake_at_ms = min(self.wake_at_ms, now_ms + wait_ms)

    def _is_repeat_in_a_crowd(self) -> bool:
        is_repeat = self._has_passed_on and self.call is not None and not self._is_base
        return is_repeat and sum(self.neighbours.qualities(with_route=True)) > CROWD * QUALITY_STEPS

    def _misses_neighbours(self) -> bool:
        heard, unheard = (self.neighbours.qualities(with_route) for with_route in (True, False))
        if sum(heard) <= FEW_NEIGHBOURS * QUALITY_STEPS and max(unheard, default=0) >= WORTH_REPORTING:
            return True
        return sum(unheard) >= UNHEARD_SHARE * (sum(unheard) + sum(heard))

    def _plan_beacon(self, now_ms: int) -> None:
        if self._survey_beacons:
            slot_ms = self._cadence.survey_ms // QUALITY_STEPS
            self.wake_at_ms = (QUALITY_STEPS - self._survey_beacons) * slot_ms + self._random.randrange(
                slot_ms
            )
        elif self._route_beacons:
            self.wake_at_ms = max(now_ms, self._cadence.survey_ms) + self._random.randrange(50, BEACON_GAP_MS)
        elif self._spare_beacons:
            self.wake_at_ms = now_ms + SPARE_GAP_MS + self._random.randrange(SPARE_GAP_MS)
        else:
            self.wake_at_ms = NEVER


def _slots_bytes(call: Call | None) -> int:
    return (runs_bits(call.slots) + 7) // 8 if call and call.slots else 0
