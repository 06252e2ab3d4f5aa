"""Encrypts and authenticates frames with AES-CCM, and turns replays away.

The frame counter is read off the synchronised clock, so nothing has to be remembered for a nonce
to be new: a reboot, a wipe or a rollback cannot take the clock back. Only its low 32 bits are
sent. The receiver supplies the rest from its own clock, so an old frame fails its tag or its age.
"""

from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.cadence import unwrap
from meshjoin.wire.downward import CLOCK_SKEW_MS
from meshjoin.wire.frame import BROADCAST, TAG_BYTES, Frame

COUNTS_PER_MS = 64
FRESH_MS = 20_000


class Opened(NamedTuple):
    counter: int
    payload: bytes
    behind: int  # how far it is behind its sender's latest. A lost acknowledgement causes a 0

    @property
    def is_new(self) -> bool:
        return self.behind < 0


class Seal:
    def __init__(self, node: int, key: bytes, now_ms: int, senders: int) -> None:
        self._node = node
        self._cipher = AESCCM(key, TAG_BYTES)
        self._next_counter = 0
        self._senders = senders
        self._latest: dict[tuple[int, bool], int] = {}  # oldest first
        self._floor = now_ms * COUNTS_PER_MS - 1  # stands for every sender that is not remembered

    def reserve(self, now_ms: int, frames: int) -> int:
        """The first of so many consecutive counters that have never been used."""
        first = max(self._next_counter, now_ms * COUNTS_PER_MS)
        self._next_counter = first + frames
        return first

    def close(self, dst: int, counter: int, payload: bytes, wants_ack: bool = True) -> Frame:
        """A counter may be used again only for the same payload."""
        sealed = self._cipher.encrypt(_nonce(self._node, dst, counter), payload, None)
        return Frame(
            self._node, dst, counter & 0xFFFF_FFFF, sealed[:-TAG_BYTES], sealed[-TAG_BYTES:], wants_ack
        )

    def open(self, now_ms: int, frame: Frame) -> Opened | None:
        """None unless the frame is genuine, recent, and meant for this node."""
        counter = unwrap(frame.counter, 32, (now_ms + CLOCK_SKEW_MS) * COUNTS_PER_MS)
        if (
            frame.dst not in (self._node, BROADCAST)
            or not (0 <= frame.src <= MAX_NODE_ID and frame.payload)
            or counter < max(0, now_ms - FRESH_MS) * COUNTS_PER_MS
        ):
            return None
        try:
            payload = self._cipher.decrypt(
                _nonce(frame.src, frame.dst, counter), frame.payload + frame.tag, None
            )
        except InvalidTag:
            return None
        sender = (frame.src, frame.dst == BROADCAST)
        latest = self._latest.get(sender, self._floor)
        if counter > latest:
            self._latest.pop(sender, None)
            self._latest[sender] = counter
            if len(self._latest) > self._senders:
                self._floor = max(self._floor, self._latest.pop(next(iter(self._latest))))
        return Opened(counter, payload, latest - counter)


def _nonce(src: int, dst: int, counter: int) -> bytes:
    return (src << 80 | (dst & 0xFFFF) << 64 | counter).to_bytes(12)
