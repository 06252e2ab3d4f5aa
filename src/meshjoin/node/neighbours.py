"""Who is in range, how well they are heard, and which of them is nearest the base.

In the survey, every node sends the same number of beacons and counts those of the others. Then
costs spread outward from the base. After that nobody sends a beacon unless a node that has just
booted asks for some, so a stable mesh pays nothing. These routes carry only hellos and detours:
everyday traffic follows the tree that the base plans.

When a large part of the mesh falls silent, the base calls a *rally*: everyone forgets all costs and
finds them again from the neighbours that are alive now. That gives every node that can be reached a
way to the base in a few seconds, whatever shape the damage has. The same beacons carry the base's call.
A node that hears few of its neighbours take them up may be the only way on, so it sends more.
"""

from dataclasses import dataclass
from enum import IntEnum
from random import Random

from meshjoin.deployment import BASE
from meshjoin.node.pools import Memory
from meshjoin.node.ports import NEVER
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import NO_ROUTE, QUALITY_STEPS, Address, Beacon, Call, Hello
from meshjoin.wire.schedule import Schedule
from meshjoin.wire.slots import runs_bits

PERFECT_LINK_COST = 8
ROUTE_BEACONS = 3
RALLY_BEACONS = 2
LIST_WAIT_MS = 500  # a node that has heard of a rally, but not whom it calls, waits for that
ENOUGH_LISTS = 3  # of the slots called, heard over good links: the nodes around will have it too
SHORT_LIST_BYTES = 8  # goes in every beacon
SPARE_BEACONS = 3
SPARE_GAP_MS = 600
CROWD = 6  # neighbours
UNHEARD_SHARE = 0.4  # of a node's neighbours, that make it send its spare beacons
FEW_NEIGHBOURS = 5  # with no more that have taken it up, any one that has not is enough
BEACON_GAP_MS = 500
WAIT_MS_PER_COST = 12  # a rally that came over a poor link is passed on late, so that good links outrun it
LONGEST_LINK_WAIT_MS = 1_000
CALL_LIFE_MS = 20_000
BLOCK_MS = 15_000  # a neighbour that failed is left alone for the rest of the round's traffic
MANY_FAILED = 3  # then the damage is wide, and trying the rest one after another would only drown the rally
GROPING_GAP_MS = 3_000
LONGEST_GROPING = 4  # times that gap is doubled, while a node has no word from the base
FAILURES_LAST_MS = 70_000
SECOND_CHANCE_MS = 2_500  # unless it is the only way on
WORKING_TRIES = 4  # a link that needs more may not work the other way at all, and is worth a long way round
HIGHEST_LINK_COST = 600
FAILED_TRIES = 16  # what a poor link that has failed is taken to need
FADING = 0.7  # at each rally
TRIES_WEIGHT = 0.3
TRIES_BY_CHANCE = 0.5
POOR_LINK = QUALITY_STEPS * 11 // 16
FEEBLE_LINK = QUALITY_STEPS * 9 // 16
REPORTED_NEIGHBOURS = 28
ALWAYS_REPORTED = 6
WORTH_REPORTING = QUALITY_STEPS * 3 // 8


class _Way(IntEnum):
    """What a neighbour is worth as a way to the base, best first."""

    NEARER = 1
    WAS_NEARER = 2  # before a rally, whose beacons a bad spell may have taken
    UNLUCKY = 3  # nearer, and has failed once in bursty air
    FARTHER = 4
    RETRIED = 5  # nearer, and failed a while ago over a link that may well fail by chance


@dataclass(slots=True)
class _Neighbour:
    surveyed: int = 0
    signs: float = 0  # route beacons and acknowledgements. They fade, or in time any link would look good
    cost: int = NO_ROUTE
    blocked_until_ms: int = 0
    tries: float = 1.0  # that frames to it have lately taken. Sixteen beacons one way may flatter a link
    was_nearer: bool = False  # when its cost was last known
    has_failed_twice: bool = False
    is_dead_end: bool = False  # it is blocked although it answers

    @property
    def heard(self) -> int:
        """Out of QUALITY_STEPS. Without the survey, other signs of it give a cautious guess."""
        return min(self.surveyed, QUALITY_STEPS) or int(min(self.signs, ROUTE_BEACONS) * QUALITY_STEPS / 4)

    @property
    def cost_through(self) -> int:
        if self.cost == NO_ROUTE:
            return NO_ROUTE
        tries = max(QUALITY_STEPS**2 / max(1, self.heard) ** 2, self.tries - TRIES_BY_CHANCE)
        tries = max(tries, tries**3 / WORKING_TRIES**2)
        return min(NO_ROUTE - 100, self.cost + min(int(PERFECT_LINK_COST * tries), HIGHEST_LINK_COST))


class Neighbours:
    def __init__(self, node: int, memory: Memory, cadence: Cadence, random: Random, now_ms: int) -> None:
        self._node = node
        self._memory = memory
        self._cadence = cadence
        self._random = random
        self._table: dict[int, _Neighbour] = {}
        self._listed: tuple[tuple[int, int], ...] = ()
        self._surveyed = now_ms < cadence.survey_ms // QUALITY_STEPS
        self._survey_beacons = QUALITY_STEPS if self._surveyed else 0
        self._route_beacons = ROUTE_BEACONS + 1 if node == BASE else 0
        self._spare_beacons = self._lists_heard = 0
        self._failures = self._failed_ms = 0  # since the last word from the base, and the latest
        self._has_passed_on = False
        self.cost = 0 if node == BASE else NO_ROUTE
        self.rally_s = 0
        self.call: Call | None = None
        self.schedule = Schedule(cadence.short_round_ms)
        self.wake_at_ms = NEVER
        self._plan_beacon(now_ms)

    def next_beacon(self, now_ms: int) -> Beacon | None:
        """To be sent now that `wake_at_ms` has come."""
        if now_ms > self.rally_s * 1000 + CALL_LIFE_MS:
            self._keep_call(None)
            self._spare_beacons = 0
        call = self.call
        if (
            call
            and self._lists_heard >= ENOUGH_LISTS
            and self._route_beacons
            and _slots_bytes(call) > SHORT_LIST_BYTES
        ):
            call = call._replace(slots=None)
        self._lists_heard += (ENOUGH_LISTS - 1) * (self._node != BASE)
        beacon: Beacon | None = Beacon(False, self.cost, self.rally_s, call)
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
        neighbour = self._table.get(src) or self._admit(src)
        if beacon.survey:
            neighbour.surveyed += 1
            return False
        neighbour.signs = min(neighbour.signs + 1, 2 * ROUTE_BEACONS)
        if beacon.cost != NO_ROUTE and beacon.rally_s > self.rally_s and self._node != BASE:
            self._join_rally(beacon.rally_s, beacon.call)
            self.cost = NO_ROUTE
        neighbour.cost = beacon.cost if beacon.rally_s == self.rally_s else NO_ROUTE
        if beacon.rally_s == self.rally_s and self.call and beacon.call and beacon.call.slots is not None:
            self._keep_call(beacon.call)
            self._lists_heard += self._node != BASE and 2 * neighbour.heard > QUALITY_STEPS
        if beacon.cost == NO_ROUTE and self.cost != NO_ROUTE:
            self.announce(now_ms)
        # A rally is in a hurry, so only a much better route is worth more beacons.
        if neighbour.cost_through >= self.cost - PERFECT_LINK_COST * (3 if self.rally_s else 0.5):
            return False
        is_first, self.cost = self.cost == NO_ROUTE, neighbour.cost_through
        if self.rally_s:
            self._pass_rally_on(now_ms, neighbour, RALLY_BEACONS if is_first else 1)
        else:
            self.announce(now_ms)
        return True

    def block(self, now_ms: int, node: int, is_dead_end: bool = False) -> None:
        neighbour = self._table.get(node) or self._admit(node)
        neighbour.has_failed_twice = now_ms < neighbour.blocked_until_ms or is_dead_end
        neighbour.is_dead_end = is_dead_end
        if not is_dead_end:
            neighbour.tries = FAILED_TRIES if self.is_poor(node) else neighbour.tries
            self._failures = 1 + self._failures * (now_ms < self._failed_ms + FAILURES_LAST_MS)
            self._failed_ms = now_ms
        neighbour.blocked_until_ms, neighbour.was_nearer = now_ms + BLOCK_MS, False

    def on_word_from_base(self) -> None:
        self._failures = 0

    def on_acknowledged(self, node: int, tries: int) -> None:
        if neighbour := self._table.get(node):
            neighbour.tries += TRIES_WEIGHT * (tries - neighbour.tries)
            neighbour.signs = min(neighbour.signs + 1 / tries, 2 * ROUTE_BEACONS)
            neighbour.blocked_until_ms *= neighbour.is_dead_end

    def is_blocked(self, now_ms: int, node: int) -> bool:
        return node in self._table and now_ms < self._table[node].blocked_until_ms

    def is_poor(self, node: int) -> bool:
        return node in self._table and self._table[node].heard <= POOR_LINK

    def is_feeble(self, node: int) -> bool:
        return node not in self._table or self._table[node].heard <= FEEBLE_LINK

    def is_nearer(self, node: int) -> bool:
        return node in self._table and self._table[node].cost < self.cost

    def toward_base(self, now_ms: int, may_climb: bool) -> int | None:
        """The best neighbour to try. None while there is no use in trying any."""
        gap_ms = (
            GROPING_GAP_MS << min(self._failures - MANY_FAILED, LONGEST_GROPING)
            if self._failures >= MANY_FAILED
            else 0
        )
        is_groping = now_ms < self._failed_ms + gap_ms
        choices = [
            (way, -neighbour.heard if neighbour.cost == NO_ROUTE else neighbour.cost_through, node)
            for node, neighbour in self._table.items()
            if (way := self._way(now_ms, neighbour))
            if (may_climb or neighbour.cost < self.cost)
            and (not is_groping or (way == _Way.RETRIED and self._failures <= MANY_FAILED))
        ]
        return min(choices)[2] if choices else None

    def node_at(self, address: Address) -> int | None:
        """None if it rests on a hello from before this node rebooted."""
        if address >= 0:
            return address
        return self._listed[~address][0] if ~address < len(self._listed) else None

    def hello(self, placed: bool) -> Hello:
        """What it found in the survey never changes, as orders name its neighbours by their place in it."""
        if self._listed:
            return Hello(self._node, placed, True, self._listed)
        ranked = sorted(((n.heard, node) for node, n in self._table.items() if n.heard), reverse=True)
        listed = tuple(
            (node, heard)
            for rank, (heard, node) in enumerate(ranked[:REPORTED_NEIGHBOURS])
            if heard >= WORTH_REPORTING or rank < ALWAYS_REPORTED
        )
        surveyed = self._surveyed and any(neighbour.surveyed for neighbour in self._table.values())
        self._listed = tuple(sorted(listed)) if surveyed else ()
        return Hello(self._node, placed, surveyed, listed)

    def _way(self, now_ms: int, neighbour: _Neighbour) -> _Way | None:
        is_bursty, is_nearer = self._cadence.is_bursty, neighbour.cost < self.cost
        if now_ms < neighbour.blocked_until_ms:
            if not is_nearer or neighbour.has_failed_twice:
                return None
            if is_bursty:
                return _Way.UNLUCKY
            has_rested = neighbour.blocked_until_ms - BLOCK_MS + SECOND_CHANCE_MS <= now_ms
            return _Way.RETRIED if has_rested and neighbour.heard <= POOR_LINK else None
        if neighbour.cost == NO_ROUTE:
            return _Way.WAS_NEARER if neighbour.was_nearer and is_bursty else None
        return _Way.NEARER if is_nearer else _Way.FARTHER

    def _join_rally(self, rally_s: int, call: Call | None) -> None:
        self.rally_s, self._spare_beacons, self._lists_heard = rally_s, SPARE_BEACONS, 0
        self._keep_call(call)
        self.on_word_from_base()
        self.wake_at_ms = self.wake_at_ms if self._survey_beacons or self._node == BASE else NEVER
        self.schedule.note_rally(rally_s)
        for known in self._table.values():
            known.was_nearer = known.was_nearer if known.cost == NO_ROUTE else known.cost < self.cost
            known.cost, known.blocked_until_ms = NO_ROUTE, 0
            known.tries, known.signs = known.tries * FADING, known.signs * FADING

    def _keep_call(self, call: Call | None) -> None:
        """With no room for its slots, it is as if they had not been heard."""
        self._memory.queue.give_back(_slots_bytes(self.call))
        if call and call.slots and not self._memory.queue.take(_slots_bytes(call)):
            call = call._replace(slots=None)
        self.call = call

    def _pass_rally_on(self, now_ms: int, through: _Neighbour, beacons: int) -> None:
        self._route_beacons, self._has_passed_on = max(self._route_beacons, beacons), False
        if not self._survey_beacons:
            link_cost = through.cost_through - through.cost - PERFECT_LINK_COST
            wait_ms = min(WAIT_MS_PER_COST * link_cost, LONGEST_LINK_WAIT_MS)
            wait_ms += LIST_WAIT_MS if self.call and self.call.slots is None else 0
            self.wake_at_ms = min(
                self.wake_at_ms, now_ms + wait_ms + self._random.randrange(BEACON_GAP_MS // 2)
            )

    def _is_repeat_in_a_crowd(self) -> bool:
        """Where so many pass a rally on, one beacon each is enough."""
        heard = sum(known.heard for known in self._table.values() if known.cost != NO_ROUTE)
        return (
            self._has_passed_on
            and self.call is not None
            and self._node != BASE
            and heard > CROWD * QUALITY_STEPS
        )

    def _misses_neighbours(self) -> bool:
        unheard = [known.heard for known in self._table.values() if known.cost == NO_ROUTE]
        heard = [known.heard for known in self._table.values() if known.cost != NO_ROUTE]
        if sum(heard) <= FEW_NEIGHBOURS * QUALITY_STEPS and max(unheard, default=0) >= WORTH_REPORTING:
            return True
        return sum(unheard) >= UNHEARD_SHARE * (sum(unheard) + sum(heard))

    def _admit(self, node: int) -> _Neighbour:
        if len(self._table) >= self._memory.neighbours:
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
        elif self._spare_beacons:
            self.wake_at_ms = now_ms + SPARE_GAP_MS + self._random.randrange(SPARE_GAP_MS)
        else:
            self.wake_at_ms = NEVER


def _slots_bytes(call: Call | None) -> int:
    return (runs_bits(call.slots) + 7) // 8 if call and call.slots else 0
