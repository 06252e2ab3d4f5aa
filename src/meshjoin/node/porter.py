"""Messages to and from the link: encodes them, cuts bundles into packets, and keeps both ends' rosters."""

from collections.abc import Iterator

from meshjoin.node.link import Link
from meshjoin.node.pools import Memory
from meshjoin.node.rosters import Rosters
from meshjoin.wire import packet
from meshjoin.wire.bits import Malformed
from meshjoin.wire.cadence import PACKET_LIFE_MS, Cadence
from meshjoin.wire.messages import NO_ROUTE, Beacon, Bundle, Claim, Fact, Forgot, Lane, Message
from meshjoin.wire.notes import heading
from meshjoin.wire.roster import Recall, Unrecalled

PACKET_FRAMES = 8  # longer packets pack better, but each hop holds a packet until it has all of it
PLAIN_MS = 600_000  # for so long, a neighbour that has forgotten twice running is told everything in full


class Porter:
    def __init__(self, link: Link, memory: Memory, cadence: Cadence, now_ms: int) -> None:
        self.room_bytes = min(PACKET_FRAMES * link.room_bytes, memory.reassembly.capacity_bytes)
        self._link = link
        self._cadence = cadence
        self._sent, self._heard = Rosters(memory.queue), Rosters(memory.queue)
        # Before a reboot, this node may have sent another roster for the same round.
        self._plain_until_ms = self._forgot_ms = self._latest_end_ms = now_ms

    def send(
        self, now_ms: int, dst: int, message: Message, once: bool = False, on_trust: bool = False
    ) -> None:
        """A bundle must have come from `cut`."""
        data = packet.encode(message, now_ms, self._cadence, self._sent.recall(dst))
        is_queued = self._link.send(now_ms, dst, data, once, on_trust)
        if isinstance(message, Bundle) and message.lane == Lane.ROUND and message.topic:
            self._latest_end_ms = message.topic.end_ms
            is_wanted = message.topic.end_ms > self._plain_until_ms and not self._cadence.is_bursty
            if not (is_queued and is_wanted and self._sent.note(dst, message)):
                self._sent.spoil(dst, message.topic.end_ms)
                self._plain_until_ms = max(self._plain_until_ms, message.topic.end_ms)

    def cut(self, now_ms: int, dst: int, bundle: Bundle) -> tuple[Bundle, list[Fact]]:
        """As many of the facts as fit one packet, and the facts that are left."""
        recall = self._sent.recall(dst)
        if bundle.lane == Lane.ROUND and bundle.topic and bundle.topic.end_ms < self._latest_end_ms:
            # It must not add to a roster that a later round, which may still be on its way, has relied on.
            bundle = bundle._replace(lane=Lane.TREE, topic=None)
        # A claim that has wandered this long could be taken for one about a later round.
        facts = [
            f for f in bundle.facts if not isinstance(f, Claim) or now_ms - f.topic.end_ms < PACKET_LIFE_MS
        ]
        if len(facts) <= 1 or self._fits(now_ms, bundle._replace(facts=facts), recall):
            return bundle._replace(facts=facts), []
        facts.sort(key=lambda fact: (0, fact[:2]) if isinstance(fact, Claim) else (1, heading(fact)))
        fits, too_many = 1, len(facts)
        while too_many - fits > 1:
            count = (fits + too_many) // 2
            if self._fits(now_ms, bundle._replace(facts=facts[:count]), recall):
                fits = count
            else:
                too_many = count
        return bundle._replace(facts=facts[:fits], last=False), facts[fits:]

    def read(self, now_ms: int, src: int, data: bytes) -> Message | None:
        """None if it rests on a roster that is not here. Raises `Malformed` for bytes that are no message."""
        try:
            message = packet.decode(data, now_ms, self._cadence, self._heard.recall(src))
        except Unrecalled:
            self.send(now_ms, src, Forgot())
            return None
        if isinstance(message, Beacon) and not message.survey and message.cost in (0, NO_ROUTE):
            self._sent.spoil(src)  # it may have restarted
        if isinstance(message, Forgot):
            self._sent.spoil(src)
            if now_ms - self._forgot_ms < PLAIN_MS // 2:
                self._plain_until_ms = now_ms + PLAIN_MS
            self._forgot_ms = now_ms
        is_round = isinstance(message, Bundle) and message.lane == Lane.ROUND and not self._cadence.is_bursty
        if is_round and isinstance(message, Bundle) and not self._heard.note(src, message) and message.last:
            self.send(now_ms, src, Forgot())
        return message

    def given_up(self, now_ms: int, dst: int, packets: list[bytes]) -> list[Message]:
        """The messages in packets that the link has handed back."""
        messages = list(self._decoded(now_ms, packets, self._sent.recall(dst)))
        self._sent.spoil(dst)
        return messages

    def _decoded(self, now_ms: int, packets: list[bytes], recall: Recall) -> Iterator[Message]:
        for data in packets:
            try:
                yield packet.decode(data, now_ms, self._cadence, recall)
            except Malformed:
                continue  # its roster has gone, so the base will have to ask

    def _fits(self, now_ms: int, bundle: Bundle, recall: Recall) -> bool:
        return len(packet.encode(bundle, now_ms, self._cadence, recall)) <= self.room_bytes
