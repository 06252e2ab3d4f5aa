"""The base's floods, which reach every node that has any working route, and renew the gradient as they go.

A node passes a flood on with its own cost, after a wait in proportion to its link's ETX, so that the best
routes tend to be heard first. Its neighbours' copies are its acknowledgements: it repeats the flood while
many are lacking, so that a flood does not die in a bottleneck. In a crowd most copies are needless, so
unless the flood is thorough, a node that has heard enough keeps quiet at first, as in Trickle.

A flood is either a beacon, or one or two segments of a request, each in one frame.
"""

from collections.abc import Callable, Sequence

from meshjoin.net.neighbours import ENOUGH_ECHOES, UNTRIED_ETX
from meshjoin.net.ports import NEVER
from meshjoin.net.timing import BURSTY_MS
from meshjoin.net.transport import Transport
from meshjoin.wire.codec import SERIAL_BITS
from meshjoin.wire.frame import BROADCAST
from meshjoin.wire.messages import COST_STEPS, NO_ROUTE, Beacon, Flood, FloodedRequest, Version

MOST_COPIES = 4  # that one node sends of a flood
ECHO_TRIES = 12  # in which the neighbours will have passed it on
LISTENING_TRIES = 6  # over which the nodes of a crowd spread their copies, so that they hear each other first
WORTH_TELLING = 3 * COST_STEPS  # a fall in this node's cost since it last sent the flood
_SEGMENT_BYTES = (
    16  # of RAM for a segment, besides two bytes for each source or the bitmap, whichever is less
)


class Flooding:
    def __init__(self, transport: Transport, version: Callable[[], Version]) -> None:
        self.flood = Flood(0)
        self.has_missed_one = False
        """The flood before the latest never reached this node, so the base may take it for dead."""
        self.wake_at_ms = NEVER
        self.version = version
        self._transport, self._neighbours = transport, transport.neighbours
        self._segments: list[FloodedRequest] = []  # held only while they may have to be repeated
        self._segments_seen = 0  # a bit for each
        self._copies_left, self._told_cost, self._may_keep_quiet = 0, NO_ROUTE, False

    def beacon(self, now_ms: int) -> Beacon:
        return Beacon(self._neighbours.best(now_ms)[0], self.flood, self.version())

    def start(self, now_ms: int, flood: Flood, segments: Sequence[FloodedRequest] = ()) -> None:
        """At the base."""
        self._adopt(flood)
        self._may_keep_quiet = False
        for segment in segments:
            self._hold(segment)
        self.wake_at_ms = now_ms

    def on_heard(self, now_ms: int, src: int, cost: int, flood: Flood) -> bool:
        """Returns whether the flood is new. It counts only over a link that is known to work both ways."""
        neighbours = self._neighbours
        if neighbours.is_foreign(flood.zone):  # its stamp says nothing of this zone's gradient
            neighbours.on_beacon(src, cost, neighbours.entry(src).flood_s)
            return False
        is_usable = cost < NO_ROUTE and neighbours.entry(src).is_proven and not neighbours.is_root
        if is_new := is_usable and flood.stamp_s > self.flood.stamp_s:
            self._adopt(flood)
        neighbours.on_beacon(src, cost, flood.stamp_s)
        if is_usable and self._copies_left and self._has_news(now_ms):
            self._pass_on_soon(now_ms, src)
        return is_new

    def on_segment(self, now_ms: int, src: int, segment: FloodedRequest) -> bool:
        """After `on_heard`. Returns whether the segment is new."""
        is_latest = segment.flood.stamp_s == self.flood.stamp_s and segment.flood.zone == self.flood.zone
        if not is_latest or self._segments_seen >> segment.number & 1:
            return False
        self._hold(segment)
        self._copies_left, self._told_cost = max(self._copies_left, 1), NO_ROUTE
        self._may_keep_quiet = not segment.flood.is_thorough and self._neighbours.is_crowded
        self._pass_on_soon(now_ms, src)
        return True

    def on_timer(self, now_ms: int) -> None:
        transport, try_ms = self._transport, self._transport.timing.crowded_ms
        if self._told_cost < NO_ROUTE and transport.is_busy(BROADCAST):
            self.wake_at_ms = now_ms + ECHO_TRIES * try_ms // 2
        elif self._may_keep_quiet and self._neighbours.copies >= ENOUGH_ECHOES:
            self._may_keep_quiet, self._told_cost = False, self._neighbours.best(now_ms)[0]
            self.wake_at_ms = now_ms + 2 * ECHO_TRIES * try_ms
        elif self._copies_left and (
            self._has_news(now_ms) or self._neighbours.lack_the_flood(now_ms, self.flood.is_thorough)
        ):
            self._may_keep_quiet = False
            beacon = self.beacon(now_ms)
            self._copies_left, self._told_cost = self._copies_left - 1, beacon.cost
            for segment in self._segments:
                transport.broadcast(now_ms, segment._replace(cost=beacon.cost))
            if not self._segments:
                transport.broadcast(now_ms, beacon)
            self.wake_at_ms = now_ms + ECHO_TRIES * try_ms
        else:
            self._release_segments()
            self._copies_left, self.wake_at_ms = 0, NEVER

    def _has_news(self, now_ms: int) -> bool:
        return self._neighbours.best(now_ms)[0] <= self._told_cost - WORTH_TELLING

    def _pass_on_soon(self, now_ms: int, src: int) -> None:
        try_ms, etx = self._transport.timing.crowded_ms, min(self._neighbours.etx(src), UNTRIED_ETX)
        # A gateway's neighbours share the load, so each must be known as a way.
        self._may_keep_quiet &= self._neighbours.entry(src).cost > 0
        spread_ms = try_ms * (LISTENING_TRIES if self._may_keep_quiet else 1)
        if self.wake_at_ms == NEVER or not self._may_keep_quiet:
            wait_ms = int(etx * try_ms) + self._transport.random.randrange(spread_ms)
            self.wake_at_ms = min(self.wake_at_ms, now_ms + wait_ms)

    def _adopt(self, flood: Flood) -> None:
        self._release_segments()
        step = (flood.serial - self.flood.serial) % (1 << SERIAL_BITS)
        is_next = step == 1 or (step == 0 and flood.zone != 0)  # it stands for one that may have been lost
        # One for all zones starts each zone's count again.
        self.has_missed_one = self.flood.stamp_s > 0 and not is_next and flood.zone == self._neighbours.zone
        self.flood, self._segments_seen, self.wake_at_ms = flood, 0, NEVER
        self._copies_left, self._told_cost = MOST_COPIES, NO_ROUTE
        self._may_keep_quiet = not flood.is_thorough and self._neighbours.is_crowded
        self._neighbours.begin_flood(flood.stamp_s)
        self._transport.bursty_until_ms = (1000 * flood.stamp_s + BURSTY_MS) * flood.is_bursty

    def _hold(self, segment: FloodedRequest) -> None:
        self._segments_seen |= 1 << segment.number
        if self._transport.memory.queue.take(_held_bytes(segment)):
            self._segments.append(segment)

    def _release_segments(self) -> None:
        self._transport.memory.queue.give_back(sum(map(_held_bytes, self._segments)))
        self._segments = []


def _held_bytes(segment: FloodedRequest) -> int:
    sources_bytes = min(2 * segment.sources.bit_count(), segment.sources.bit_length() // 8) + 8
    return _SEGMENT_BYTES + sources_bytes + sum(1 + 5 * len(band or ()) for band in segment.bands)
