"""Messages to a neighbour: the link layer and the codec, put together."""

from random import Random

from meshjoin.deployment import Settings
from meshjoin.net.link import TRIES, Link
from meshjoin.net.neighbours import Neighbours
from meshjoin.net.pools import Memory
from meshjoin.net.ports import NEVER, Mac
from meshjoin.net.rekeying import Rekeying
from meshjoin.net.timing import Timing, usual_shape
from meshjoin.net.urgency import rank_of
from meshjoin.wire import codec
from meshjoin.wire.bits import Malformed
from meshjoin.wire.frame import BROADCAST, CLEAR, Frame
from meshjoin.wire.keyring import Keyring
from meshjoin.wire.messages import Beacon, Enrol, Message
from meshjoin.wire.seal import COUNT_BITS, Seal, sealed_ms

MOST_AHEAD_S = 1 << 30  # that a plan's stamp may be of a clock that was set back. It must fit 32 bits
FRESH_TRIES = 240  # a slow radio's frames wait longer, and so must stay good for longer


class Transport(Link):
    """One node's end of all its links, with what every layer above needs to know of the node."""

    def __init__(
        self,
        node: int,
        settings: Settings,
        key: bytes | Keyring,
        mac: Mac,
        memory: Memory,
        random: Random,
        booted_ms: int = 0,
    ) -> None:
        self.node, self.memory, self.random = node, memory, random
        self.timing, self.shape = Timing.of(settings, node), usual_shape(settings)
        self.neighbours = Neighbours(node, memory.neighbours, settings.has_gateways)
        seal = Seal(
            node,
            key,
            random.getrandbits(COUNT_BITS),
            memory.neighbours,
            booted_ms,
            FRESH_TRIES * self.timing.try_ms,
        )
        super().__init__(seal, mac, settings.radio.frame_bytes, memory, self.neighbours)
        self.rekeying = Rekeying(node, seal.ring, self, mac, self.timing, random, settings.radio.is_sampled)

    def on_frame(self, now_ms: int, frame: Frame) -> bytes | None:
        rekeying, rejected = self.rekeying, self.rejected_frames
        if rekeying.wake_at_ms <= now_ms:  # its timer may be late
            rekeying.follow_changes(now_ms)
        if frame.key == CLEAR:
            self.rejected_frames += not rekeying.on_clear(now_ms, frame)
        elif (data := super().on_frame(now_ms, frame)) is not None:
            return data
        elif self.rejected_frames > rejected:
            rekeying.on_unopened(now_ms, frame)
        self.wake_at_ms = min(self.wake_at_ms, rekeying.wake_at_ms)
        return None

    def on_timer(self, now_ms: int) -> None:
        if self.rekeying.wake_at_ms <= now_ms:
            self.rekeying.on_timer(now_ms)
        super().on_timer(now_ms)

    def take_bulletin(self, now_ms: int, bulletin: bytes, age_ms: int) -> None:
        self.rekeying.take(now_ms, bulletin, age_ms)
        self._rearm()

    def _rearm(self) -> None:
        super()._rearm()
        self.wake_at_ms = min(self.wake_at_ms, self.rekeying.wake_at_ms)

    def deliver(
        self, now_ms: int, dst: int, message: Message, tries: int = TRIES, expires_ms: int = NEVER
    ) -> bool:
        """With acknowledgements. False if there is no room for it."""
        data, in_order = codec.encode(message, now_ms), isinstance(message, Enrol)
        rank = rank_of(message, self.timing.live_from_ms(now_ms))
        return self.send(now_ms, dst, data, message, tries, in_order, expires_ms, rank)

    def decode(self, now_ms: int, frame: Frame, data: bytes) -> Message:
        """The packet that this frame has completed. Raises Malformed."""
        return self.read(now_ms, sealed_ms(now_ms, frame), data)

    def read(self, now_ms: int, written_ms: int, data: bytes) -> Message:
        """Raises Malformed."""
        message = codec.decode(data, written_ms, self.shape)
        if isinstance(message, Beacon) and message.version.stamp_s > now_ms // 1000 + MOST_AHEAD_S:
            raise Malformed("a version that no later one could replace")
        return message

    def give_up_ms(self, now_ms: int, is_ping: bool = False) -> int:
        return self.timing.give_up_ms(self.is_bursty(now_ms), is_ping)

    def mention(self, now_ms: int, dst: int, message: Message) -> list[Frame]:
        """Once, with no acknowledgement."""
        return self.send_once(now_ms, dst, codec.encode(message, now_ms))

    def broadcast(self, now_ms: int, message: Message) -> None:
        self.mention(now_ms, BROADCAST, message)
