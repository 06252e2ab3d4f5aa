"""Encrypts and authenticates frames with AES-CCM, and turns replays away.

A frame's counter starts from a random number at every boot, so a nonce is new whatever has happened to
the clock or the flash. The clock only bounds a frame's age: its epoch is part of the nonce, and two bits
of it are sent. Within those seconds, a sliding window for each sender catches repeats.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.wire.bits import unwrap
from meshjoin.wire.frame import BROADCAST, CLOCK_SKEW_MS, TAG_BYTES, Frame

COUNT_BITS = 30
EPOCH_MS = 16_000
OLDEST_EPOCHS = 2  # so a frame is good for 32 to 48 s
WINDOW_FRAMES = 64
REBOOT_JUMP = 1 << 16  # a count this far from the sender's latest is from another of its lives
_COUNTS = 1 << COUNT_BITS


class Seal:
    def __init__(self, node: int, key: bytes, first_count: int, senders: int) -> None:
        self._node = node
        self._cipher = AESCCM(key, TAG_BYTES)
        self._count = first_count % _COUNTS
        self._senders = senders
        self._windows: dict[int, tuple[int, int]] = {}  # by sender, oldest first: latest count, those seen

    def close(self, now_ms: int, dst: int, payload: bytes, wants_ack: bool) -> Frame:
        """Frames that are closed one after another have consecutive counts."""
        epoch, count = now_ms // EPOCH_MS, self._count
        self._count = (count + 1) % _COUNTS
        sealed = self._cipher.encrypt(_nonce(self._node, dst, epoch, count), payload, None)
        counter = (epoch & 3) << COUNT_BITS | count
        return Frame(self._node, dst, counter, sealed[:-TAG_BYTES], sealed[-TAG_BYTES:], wants_ack)

    def open(self, now_ms: int, frame: Frame) -> bytes | None:
        """None unless the frame is genuine, recent, and meant for this node."""
        present = (now_ms + CLOCK_SKEW_MS) // EPOCH_MS
        epoch = unwrap(frame.counter >> COUNT_BITS, 2, present)
        if (
            frame.dst not in (self._node, BROADCAST)
            or not (0 <= frame.src <= MAX_NODE_ID and frame.payload)
            or epoch < max(0, present - OLDEST_EPOCHS)
        ):
            return None
        nonce = _nonce(frame.src, frame.dst, epoch, frame.counter % _COUNTS)
        try:
            return self._cipher.decrypt(nonce, frame.payload + frame.tag, None)
        except InvalidTag:
            return None

    def is_new(self, frame: Frame) -> bool:
        """Whether this genuine frame comes for the first time. Notes that it has come."""
        count, windows = frame.counter % _COUNTS, self._windows
        latest, seen = windows.pop(frame.src, (count, 0))
        behind = latest - count
        if abs(behind) > REBOOT_JUMP:
            latest, seen, behind = count, 0, 0
        elif behind < 0:
            latest, seen, behind = count, (seen << min(-behind, WINDOW_FRAMES)) % (1 << WINDOW_FRAMES), 0
        is_new = behind < WINDOW_FRAMES and not seen >> behind & 1
        windows[frame.src] = latest, seen | 1 << behind if is_new else seen
        if len(windows) > self._senders:
            del windows[next(iter(windows))]
        return is_new


def _nonce(src: int, dst: int, epoch: int, count: int) -> bytes:
    return (src << 80 | (dst & 0xFFFF) << 64 | epoch << COUNT_BITS | count).to_bytes(12)
