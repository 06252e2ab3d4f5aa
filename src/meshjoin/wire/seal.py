"""Encrypts and authenticates frames with AES-CCM, and turns replays away.

A frame's counter starts from a random number at every boot, so a nonce is new whatever has happened to the
clock or the flash. The clock only bounds a frame's age: the second in which it was sealed is
part of the nonce, and its low bits are sent. While a frame is fresh, a sliding window for each sender
catches repeats. A receiver that has lost a window, to a reboot or a full table, accepts nothing from the
seconds before that.

A tag has 48 bits, so a receiver can look at every frame that comes: no stream of forgeries makes it deaf, and
one that fills a channel of 20 kbit/s takes 75,000 years to pass, on average.
"""

from functools import lru_cache

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.bits import unwrap
from meshjoin.wire.ciphers import decrypt, encrypt
from meshjoin.wire.frame import BROADCAST, CLOCK_SKEW_MS, TAG_BYTES, Frame
from meshjoin.wire.keyring import Keyring

WIRE_VERSION = 5
"""The tag covers it, at no cost in bits. So a frame of another version is rejected, and never misread.
Raise it with any change to what a packet holds or means, released or not."""
COUNT_BITS = 26
SECOND_MS = 1_000
FRESH_MS, LONGEST_FRESH_MS = 20_000, 60_000  # a frame may wait for the radio, and be retried
WINDOW_FRAMES = 64
REBOOT_JUMP = 1 << 16  # a count this far from the sender's latest is from another of its lives
_EARLIER_TAG_BYTES = 4  # before version 5
_WHOLE_WINDOW = (1 << WINDOW_FRAMES) - 1
_COUNTS, _SECOND_BITS = 1 << COUNT_BITS, 32 - COUNT_BITS


class _Window:
    """Which frames of one sender have come."""

    __slots__ = ("latest", "newest", "seen", "since", "turn")

    def __init__(self, count: int, second: int, since: int) -> None:
        self.latest, self.seen = count, 0  # the highest count, and a bit for it and each before it
        self.newest, self.since = second, since  # the latest second, and the first that is accepted
        self.turn = 0  # in which the receiver last took a frame of this sender

    def admits(self, count: int, second: int) -> bool:
        """Nothing is changed by a frame that is turned away."""
        latest, seen, newest, since = self.latest, self.seen, self.newest, self.since
        behind = (latest - count + _COUNTS // 2) % _COUNTS - _COUNTS // 2
        if abs(behind) > REBOOT_JUMP or (behind >= 0 and second > newest):  # it is from another life
            latest, seen, behind, since = count, 0, 0, max(second, newest)
        elif behind < 0:
            latest, seen, behind = count, (seen << min(-behind, WINDOW_FRAMES)) & _WHOLE_WINDOW, 0
        elif behind >= WINDOW_FRAMES or seen >> behind & 1:
            return False
        if second < since:
            return False
        self.latest, self.seen, self.newest, self.since = (
            latest,
            seen | 1 << behind,
            max(second, newest),
            since,
        )
        return True


class Seal:
    def __init__(
        self,
        node: int,
        key: bytes | Keyring,
        first_count: int,
        senders: int,
        booted_ms: int = 0,
        fresh_ms: int = FRESH_MS,
    ) -> None:
        self.fresh_ms = min(max(fresh_ms, FRESH_MS), LONGEST_FRESH_MS)
        self._node = node
        self.ring = Keyring.of(key)
        self._count = first_count % _COUNTS
        self._senders = senders
        self._windows: dict[int, _Window] = {}  # by sender
        self._turns = 0
        self._forgotten_before = booted_ms // SECOND_MS

    def close(self, now_ms: int, dst: int, payload: bytes, wants_ack: bool) -> Frame:
        """Frames that are closed one after another have consecutive counts."""
        second, count = now_ms // SECOND_MS, self._count
        self._count = (count + 1) % _COUNTS
        key, nonce = self.ring.sending, _nonce(self._node, dst, second, count)
        sealed = encrypt(key.secret, TAG_BYTES, nonce, payload, _flags(wants_ack))
        counter = second % (1 << _SECOND_BITS) << COUNT_BITS | count
        return Frame(self._node, dst, counter, sealed[:-TAG_BYTES], sealed[-TAG_BYTES:], wants_ack, key.id)

    def closed_since(self, frame: Frame) -> int:
        return (self._count - frame.counter) % _COUNTS

    def open(self, now_ms: int, frame: Frame) -> bytes | None:
        """None unless the frame is genuine, recent, meant for this node, and under a key that it accepts."""
        second, key = _second_of(now_ms, frame), self.ring.accepted(frame.key)
        if (
            frame.dst not in (self._node, BROADCAST)
            or not (0 <= frame.src <= MAX_NODE_ID and frame.payload)
            or second < max(0, (now_ms - self.fresh_ms) // SECOND_MS)
            or key is None
        ):
            return None
        return _decrypt(key.secret, second, frame)

    def is_new(self, now_ms: int, frame: Frame) -> bool:
        """Whether this genuine frame comes for the first time. Notes that it has come."""
        count, second = frame.counter % _COUNTS, _second_of(now_ms, frame)
        known = self._windows.get(frame.src)
        window = known or _Window(count, second, self._forgotten_before)
        if not window.admits(count, second):
            return False
        window.turn = self._turns = self._turns + 1
        if known is None:
            self._windows[frame.src] = window
            if len(self._windows) > self._senders:
                self._forget_the_oldest(now_ms)
        return True

    def _forget_the_oldest(self, now_ms: int) -> None:
        oldest, turn = 0, self._turns
        for sender, window in self._windows.items():
            if window.turn <= turn:
                oldest, turn = sender, window.turn
        forgotten = self._windows.pop(oldest).newest
        self._forgotten_before = max(self._forgotten_before, min(forgotten + 1, now_ms // SECOND_MS))


def overhear(key: bytes, now_ms: int, frame: Frame, version: int = WIRE_VERSION) -> bytes | None:
    """The payload of a frame from a run's log, which does not say whether it wanted an acknowledgement."""
    tries, second = (frame._replace(wants_ack=each) for each in (False, True)), _second_of(now_ms, frame)
    return next(filter(None, (_decrypt(key, second, each, version) for each in tries)), None)


@lru_cache(maxsize=1)
def _decrypt(key: bytes, second: int, frame: Frame, version: int = WIRE_VERSION) -> bytes | None:
    """Remembered, because in a simulation all who hear a broadcast open it, one after another."""
    nonce = _nonce(frame.src, frame.dst, second, frame.counter % _COUNTS)
    tag_bytes = TAG_BYTES if version >= 5 else _EARLIER_TAG_BYTES
    return decrypt(key, tag_bytes, nonce, frame.payload + frame.tag, _flags(frame.wants_ack, version))


def sealed_ms(now_ms: int, frame: Frame) -> int:
    """The last moment of the second in which a genuine frame was sealed, by its sender's clock.

    Times on the wire are read against this, so a frame means the same however late it is heard."""
    return (_second_of(now_ms, frame) + 1) * SECOND_MS - 1


def _second_of(now_ms: int, frame: Frame) -> int:
    return unwrap(frame.counter >> COUNT_BITS, _SECOND_BITS, (now_ms + CLOCK_SKEW_MS) // SECOND_MS)


def _nonce(src: int, dst: int, second: int, count: int) -> bytes:
    return (src << 80 | (dst & 0xFFFF) << 64 | second << COUNT_BITS | count).to_bytes(12)


def _flags(wants_ack: bool, version: int = WIRE_VERSION) -> bytes:
    """What the tag covers of the header, besides the nonce."""
    return bytes(version - 1) + b"\x01" * wants_ack
