"""What a node does when the base calls the roll.

when                                     what
once its neighbours have passed it on    if its parent was not among them, it makes sure of the parent
in its turn, the farthest nodes first    it says that it is there, in one set with all those behind it
at random, within the time that is set   it sends its hello, if the base lacks that
"""

from meshjoin.net.discovery import Discovery
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import PACKET_LIFE_MS
from meshjoin.net.transport import Transport
from meshjoin.node.collection import Collection
from meshjoin.node.detours import Detours
from meshjoin.node.source import Source
from meshjoin.wire.messages import COST_STEPS, Alive, Flood

PARENT_TRIES = 10  # in which a parent that is in touch with the base will have passed the call on
SAMPLED_S = 8  # as many sources as send hellos in this time add some readings, to fit the series code to


class RollCall:
    def __init__(
        self,
        transport: Transport,
        discovery: Discovery,
        detours: Detours,
        collection: Collection,
        source: Source | None,
    ) -> None:
        self.wake_at_ms = self._check_at_ms = self._answer_at_ms = self._hello_at_ms = NEVER
        self._transport, self._discovery, self._detours = transport, discovery, detours
        self._collection, self._source, self._is_sampled = collection, source, False

    def on_flood(self, now_ms: int, flood: Flood) -> None:
        if not flood.roll_call or now_ms - 1000 * flood.stamp_s >= PACKET_LIFE_MS:
            return
        transport, random = self._transport, self._transport.random
        farther_etx = flood.roll_call - transport.neighbours.best(now_ms)[0] // COST_STEPS
        self._answer_at_ms = self._detours.news_held_until_ms = now_ms + transport.timing.turn_ms(farther_etx)
        self._check_at_ms = now_ms + PARENT_TRIES * transport.timing.crowded_ms
        is_unknown = self._discovery.owes_survey and self._collection.parent is None
        if (flood.hellos_over_s or is_unknown) and self._hello_at_ms == NEVER:
            self._is_sampled = random.randrange(flood.hellos_over_s + 1) < SAMPLED_S
            self._hello_at_ms = self._answer_at_ms + random.randrange(1000 * flood.hellos_over_s + 1)
        if flood.is_restart:
            self._collection.start_afresh()
        self._rearm()

    def on_timer(self, now_ms: int) -> None:
        source, neighbours, parent = self._source, self._transport.neighbours, self._collection.parent
        if self._check_at_ms <= now_ms:
            self._check_at_ms = NEVER
            if parent not in neighbours.table or neighbours.table[parent].flood_s < neighbours.flood_s:
                self._collection.check_parent(now_ms)
        if self._answer_at_ms <= now_ms:
            self._answer_at_ms = NEVER
            self._detours.post(now_ms, (source and source.presence(now_ms)) or [Alive(self._transport.node)])
        if self._hello_at_ms <= now_ms:
            self._hello_at_ms = NEVER
            sample = source.sample(now_ms) if source and self._is_sampled else []
            self._detours.post(now_ms, [self._discovery.hello(), *sample])
        self._rearm()

    def _rearm(self) -> None:
        self.wake_at_ms = min(self._check_at_ms, self._answer_at_ms, self._hello_at_ms)
