"""Gathers facts into full frames and moves them toward the base or a join site.

Frames are dear and bytes are cheap, so facts wait in a lane until everyone expected has spoken,
then leave together. When the next hop fails they take a detour. Whatever is still lost, the base
notices and asks for again, so nothing here has to be certain.
"""

from dataclasses import dataclass, field

from meshjoin.deployment import BASE
from meshjoin.node.link import Link
from meshjoin.node.neighbours import Neighbours
from meshjoin.node.pools import Memory
from meshjoin.node.porter import Porter
from meshjoin.node.ports import NEVER
from meshjoin.node.roll import Roll
from meshjoin.node.trust import Trust
from meshjoin.wire.cadence import PACKET_LIFE_MS, Cadence
from meshjoin.wire.messages import Broken, Bundle, Fact, Lane, Topic
from meshjoin.wire.upward import fact_bits

HOLD_MS = 150  # for company, when nobody in particular is expected
HELLO_HOLD_MS = 1_000
NO_ROUTE_HOLD_MS = 25_000  # facts with nowhere to go wait for a rally, or for a failed neighbour to recover
MAX_HEIGHT = 100  # ends a loop
MAX_CLIMBS = 3
ROLL_CHILDREN = 16
_WAITING_BYTES = 16

Key = tuple[Lane, Topic | None]


@dataclass(slots=True)
class _Waiting:
    since_ms: int
    due_ms: int
    facts: list[Fact] = field(default_factory=list)
    size_bytes: int = 0
    height: int = 0
    climbs: int = 0
    has_insisted: bool = False


class Relay:
    def __init__(
        self, node: int, link: Link, porter: Porter, neighbours: Neighbours, memory: Memory, cadence: Cadence
    ) -> None:
        self.parent: int | None = None
        self.way_back: int | None = None
        self.wake_at_ms = NEVER
        self._node = node
        self._link = link
        self._porter = porter
        self._neighbours = neighbours
        self._memory = memory
        self._cadence = cadence
        self._waiting: dict[Key, _Waiting] = {}
        self.roll = Roll(memory.neighbours, cadence)
        self.trust = Trust(link, porter, neighbours, cadence, memory.neighbours)
        self._rolls = {(0, 0): self.roll}  # by cell and side
        self._toward_site: dict[int, int] = {}
        self._repliers: set[int] = set()

    def route_cells(self, toward_site: dict[int, int]) -> None:
        self._toward_site = toward_site
        self._rolls = {(0, 0): self.roll}
        self._rolls |= {
            (cell, side): Roll(ROLL_CHILDREN, self._cadence) for cell in toward_site for side in (0, 1)
        }

    def post(self, now_ms: int, lane: Lane, facts: list[Fact], height: int = 0, climbs: int = 0) -> None:
        """Sends facts in a lane that waits for nobody. Up the tree, they ride with a round that waits."""
        if lane == Lane.TREE and (wave := self._round()):
            self._add(now_ms, wave, facts, 0, 0)
            return
        surveying = lane == Lane.DETOUR and self.parent is None and now_ms < self._cadence.hellos_until_ms
        waiting = self._add(now_ms, (lane, None), facts, height, HELLO_HOLD_MS if surveying else HOLD_MS)
        if waiting:
            waiting.climbs = max(waiting.climbs, climbs)
        self._rearm()

    def join_wave(self, now_ms: int, bundle: Bundle, src: int | None = None, delay_ms: int = 0) -> None:
        """Adds a child's bundle, or this node's own, to the wave that starts `delay_ms` after its round."""
        topic = bundle.topic
        assert topic
        roll = self._rolls[topic.cell, topic.side]
        late = topic.end_ms <= roll.end_ms and (bundle.lane, topic) not in self._waiting
        roll.begin(topic.end_ms)
        if src is not None and not topic.cell and topic.end_ms == roll.end_ms:
            self.trust.heard(now_ms, src, bundle)
        if src is not None and topic.end_ms == roll.end_ms:
            roll.heard(src, bundle.height, bundle.last, now_ms - topic.end_ms - delay_ms)
        height = 0 if src is None else bundle.height + 1
        if late and not topic.cell:  # as part of the wave, it would be taken for this node's last word
            self.post(now_ms, Lane.TREE, bundle.facts, height)
            return
        waiting = self._add(now_ms, (bundle.lane, topic), bundle.facts, height, HOLD_MS)
        if waiting and not late:
            limit_ms = (
                topic.end_ms + delay_ms + roll.patience_ms(not topic.cell and self.trust.is_in_use(now_ms))
            )
            limit_ms = waiting.due_ms if waiting.has_insisted else limit_ms
            waiting.due_ms = max(limit_ms, waiting.since_ms + HOLD_MS) if roll.awaited else now_ms
        self._rearm()

    def expect_replies(self, now_ms: int, children: list[int], height: int, facts: list[Fact]) -> None:
        """Holds the reply lane, with this node's own answer, until these children have answered."""
        self._repliers.update(children[: self._memory.neighbours - len(self._repliers)])
        waiting = self._add(now_ms, (Lane.REPLY, None), facts, 0, 0)
        if waiting and children:
            waiting.due_ms = max(waiting.due_ms, now_ms + self._cadence.patience_ms(height))
        self._rearm()

    def hurry_replies(self, now_ms: int, facts: list[Fact]) -> None:
        """Adds this node's own answer, and stops waiting for anyone's."""
        self._repliers.clear()
        if facts or (Lane.REPLY, None) in self._waiting:
            self._add(now_ms, (Lane.REPLY, None), facts, 0, HOLD_MS)
        if waiting := self._waiting.get((Lane.REPLY, None)):
            waiting.due_ms = min(waiting.due_ms, now_ms + HOLD_MS)
        self._rearm()

    def add_reply(self, now_ms: int, src: int, facts: list[Fact], height: int, last: bool) -> None:
        waiting = self._add(now_ms, (Lane.REPLY, None), facts, height, HOLD_MS)
        if waiting and self._repliers - {src} and any(isinstance(fact, Broken) for fact in facts):
            self._send_ahead(now_ms, (Lane.REPLY, None), waiting, all_of_it=True)  # the base must try again
        if last and src in self._repliers:
            self._repliers.remove(src)
            if waiting and not self._repliers:
                waiting.due_ms = now_ms
        self._rearm()

    def on_undeliverable(self, now_ms: int, dst: int, bundles: list[Bundle]) -> None:
        self.trust.withdraw()
        news: list[Fact] = [] if dst == BASE else [Broken(self._node, dst, downward=False)]
        for bundle in bundles:
            if bundle.lane == Lane.SITE and news:
                self.post(now_ms, Lane.TREE, news)
            elif bundle.lane != Lane.SITE:
                planned = bundle.lane != Lane.DETOUR
                self.post(now_ms, Lane.DETOUR, bundle.facts + news * planned, bundle.height, bundle.climbs)
            news = []

    def enrol(self, now_ms: int, child: int, height: int | None) -> None:
        was_awaited = child in self.roll.awaited
        self.roll.enrol(child, height)
        if height is None:
            self.trust.release(now_ms, child, for_good=True)
            if was_awaited and not self.roll.awaited and (wave := self._round()):
                self._waiting[wave].due_ms = now_ms
        self._rearm()

    def on_new_route(self, now_ms: int) -> None:
        if waiting := self._waiting.get((Lane.DETOUR, None)):
            waiting.climbs, waiting.height, waiting.due_ms = 0, 0, min(waiting.due_ms, now_ms + HOLD_MS)
            self._rearm()

    def on_timer(self, now_ms: int) -> None:
        if self.trust.wake_at_ms <= now_ms:
            self.trust.on_timer(now_ms)
        while due := [key for key, waiting in self._waiting.items() if waiting.due_ms <= now_ms]:
            self._flush(now_ms, due[0])
        self._rearm()

    def send(self, now_ms: int, dst: int, bundle: Bundle) -> None:
        """Sends a bundle at once, in as many packets as it needs."""
        while True:
            part, rest = self._porter.cut(now_ms, dst, bundle)
            if part.last and part.lane == Lane.ROUND:
                self.trust.send(now_ms, dst, part)
            else:
                self._porter.send(now_ms, dst, part)
            if not rest:
                return
            bundle = bundle._replace(facts=rest)

    def _round(self) -> Key | None:
        return next((key for key in self._waiting if key[0] == Lane.ROUND), None)

    def _add(self, now_ms: int, key: Key, facts: list[Fact], height: int, hold_ms: int) -> _Waiting | None:
        pool, waiting = self._memory.queue, self._waiting.get(key)
        if height > MAX_HEIGHT:
            return waiting
        if waiting is None:
            if not pool.take(_WAITING_BYTES):
                return None
            waiting = self._waiting[key] = _Waiting(now_ms, now_ms + hold_ms)
        waiting.height = max(waiting.height, height)
        size_bytes = _size_bytes(facts)
        if pool.take(size_bytes):
            waiting.facts += facts
            waiting.size_bytes += size_bytes
        if waiting.size_bytes > min(2 * self._porter.room_bytes, pool.capacity_bytes // 4):
            self._send_ahead(now_ms, key, waiting, all_of_it=False)
        return waiting

    def _send_ahead(self, now_ms: int, key: Key, waiting: _Waiting, all_of_it: bool) -> None:
        """Sends before the lane is due: at least what fills whole packets, to keep the air in use."""
        dst = self._next_hop(now_ms, key, waiting)
        if dst is None or now_ms - waiting.since_ms > PACKET_LIFE_MS:
            return
        self._memory.queue.give_back(waiting.size_bytes)
        while waiting.facts:
            bundle = Bundle(key[0], waiting.facts, key[1], False, waiting.height, waiting.climbs)
            part, rest = self._porter.cut(now_ms, dst, bundle)
            if not rest and not all_of_it:
                break
            self._porter.send(now_ms, dst, part)
            waiting.facts = rest
        waiting.size_bytes = _size_bytes(waiting.facts)
        if not self._memory.queue.take(waiting.size_bytes):
            waiting.facts, waiting.size_bytes = [], 0

    def _flush(self, now_ms: int, key: Key) -> None:
        lane, topic = key
        waiting = self._waiting[key]
        if lane == Lane.ROUND and self.roll.awaited and not (waiting.has_insisted or self._cadence.is_bursty):
            # Stragglers cost a packet of their own at every hop, so a child that is alive gets more time.
            self.trust.insist(now_ms, self.roll.awaited)
            waiting.due_ms, waiting.has_insisted = now_ms + self.roll.grace_ms, True
            return
        dst = self._next_hop(now_ms, key, waiting)
        if dst is None and lane == Lane.DETOUR and now_ms - waiting.since_ms < NO_ROUTE_HOLD_MS:
            # By the time there is a route again, news of broken links would only mislead.
            waiting.facts = [fact for fact in waiting.facts if not isinstance(fact, Broken)]
            waiting.due_ms = now_ms + HELLO_HOLD_MS
            return
        if dst is not None and self._link.is_sending_to(dst):
            waiting.due_ms = now_ms + HOLD_MS // 3  # it could only queue, so it may as well gather more
            return
        del self._waiting[key]
        self._memory.queue.give_back(waiting.size_bytes + _WAITING_BYTES)
        if lane == Lane.REPLY:
            self._repliers.clear()
        if now_ms - waiting.since_ms > PACKET_LIFE_MS:
            return
        if dst is not None:
            climbs = waiting.climbs + (lane == Lane.DETOUR and not self._neighbours.is_nearer(dst))
            self.send(now_ms, dst, Bundle(lane, waiting.facts, topic, True, waiting.height, climbs))
        elif lane not in (Lane.DETOUR, Lane.SITE) and waiting.facts:
            self.post(now_ms, Lane.DETOUR, waiting.facts, waiting.height)

    def _next_hop(self, now_ms: int, key: Key, waiting: _Waiting) -> int | None:
        lane, topic = key
        if lane == Lane.DETOUR:
            return self._neighbours.toward_base(now_ms, may_climb=waiting.climbs < MAX_CLIMBS)
        if lane == Lane.REPLY:
            return self.way_back
        dst = self._toward_site.get(topic.cell) if topic and topic.cell else self.parent
        return None if dst is None or self._neighbours.is_blocked(now_ms, dst) else dst

    def _rearm(self) -> None:
        self.wake_at_ms = min((waiting.due_ms for waiting in self._waiting.values()), default=NEVER)
        self.wake_at_ms = min(self.wake_at_ms, self.trust.wake_at_ms)


def _size_bytes(facts: list[Fact]) -> int:
    return (sum(map(fact_bits, facts)) + 7) // 8
