"""Who is in range, how well each link works, and which neighbour to try on the way to the base.

These routes carry only hellos and detours: everyday traffic follows the tree that the base plans.
Beacons show only how well a neighbour is heard, and a link may work one way alone. So what frames to it
have taken counts too, and a link that seems worse than half each way is a last resort.
"""

from dataclasses import dataclass
from enum import IntEnum

from meshjoin.deployment import BASE
from meshjoin.node.pools import Memory
from meshjoin.wire.cadence import Cadence
from meshjoin.wire.messages import NO_ROUTE, QUALITY_STEPS, Address, Hello
from meshjoin.wire.schedule import Schedule

PERFECT_LINK_COST = 8
ENOUGH_SIGNS = 3  # of a neighbour that was not heard in the survey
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
TRIES_WEIGHT = 0.3  # of the latest frame
TRIES_BY_CHANCE = 0.5  # so many more than the survey would have it mean nothing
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
class Neighbour:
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
        return min(self.surveyed, QUALITY_STEPS) or int(min(self.signs, ENOUGH_SIGNS) * QUALITY_STEPS / 4)

    @property
    def cost_through(self) -> int:
        if self.cost == NO_ROUTE:
            return NO_ROUTE
        tries = max(QUALITY_STEPS**2 / max(1, self.heard) ** 2, self.tries - TRIES_BY_CHANCE)
        tries = max(tries, tries**3 / WORKING_TRIES**2)
        return min(NO_ROUTE - 100, self.cost + min(int(PERFECT_LINK_COST * tries), HIGHEST_LINK_COST))

    def note_sign(self, weight: float) -> None:
        self.signs = min(self.signs + weight, 2 * ENOUGH_SIGNS)


class Neighbours:
    def __init__(self, node: int, memory: Memory, cadence: Cadence, has_surveyed: bool) -> None:
        self._node = node
        self._capacity = memory.neighbours
        self._cadence = cadence
        self._table: dict[int, Neighbour] = {}
        self._surveyed = has_surveyed
        self._listed: tuple[tuple[int, int], ...] = ()
        self._failures = self._failed_ms = 0  # since the last word from the base, and the latest
        self.cost = 0 if node == BASE else NO_ROUTE
        self.schedule = Schedule(cadence.short_round_ms)

    def admit(self, node: int) -> Neighbour:
        """Its entry. A new one takes the place of the weakest, if the table is full."""
        if node not in self._table:
            if len(self._table) >= self._capacity:
                del self._table[min(self._table, key=lambda known: self._table[known].heard)]
            self._table[node] = Neighbour()
        return self._table[node]

    def forget_costs(self) -> None:
        """For a rally, which finds them afresh."""
        self.on_word_from_base()
        for known in self._table.values():
            known.was_nearer = known.was_nearer if known.cost == NO_ROUTE else known.cost < self.cost
            known.cost, known.blocked_until_ms = NO_ROUTE, 0
            known.tries, known.signs = known.tries * FADING, known.signs * FADING
        self.cost = 0 if self._node == BASE else NO_ROUTE

    def qualities(self, with_route: bool) -> list[int]:
        """Of the neighbours that have told their cost since the latest rally, or of the others."""
        return [known.heard for known in self._table.values() if (known.cost != NO_ROUTE) == with_route]

    def block(self, now_ms: int, node: int, is_dead_end: bool = False) -> None:
        neighbour = self.admit(node)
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
            neighbour.note_sign(1 / tries)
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
        doublings = min(self._failures - MANY_FAILED, LONGEST_GROPING)
        is_groping = doublings >= 0 and now_ms < self._failed_ms + (GROPING_GAP_MS << doublings)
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

    def _way(self, now_ms: int, neighbour: Neighbour) -> _Way | None:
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
