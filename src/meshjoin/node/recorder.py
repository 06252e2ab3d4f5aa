"""The batches that this node has lately sent, kept on flash so that the base can have them replayed.

A district that is cut off goes on running its rounds, and so does a mesh whose base is down. What the base
has missed has then already been joined and coded, and one request to a relay does for all the sources behind
it.

Each round has its slot at the end of the flash, so there is no index to lose. Nothing rests on a slot: if it
is torn, stale or wiped, the sources' logs are asked instead.
"""

import struct
import zlib

from meshjoin.net.ports import Flash
from meshjoin.net.timing import next_multiple
from meshjoin.wire.messages import Packed

KEPT_ROUNDS, SLOT_BYTES = 24, 1_024
FEWEST_SOURCES = 16  # of a batch that is worth keeping
REPLAY_BYTES = 900  # in one answer
_LEAST_FLASH_BYTES = 262_144  # on a smaller chip the log needs it all
_CHECK = struct.Struct(">I")
_HEADER = struct.Struct(">QIH")  # the round's end, the plan's checksum and the batch's length


def recorded_bytes(flash_bytes: int) -> int:
    return KEPT_ROUNDS * SLOT_BYTES * (flash_bytes >= _LEAST_FLASH_BYTES)


class Recorder:
    def __init__(self, node: int, flash: Flash, flash_bytes: int) -> None:
        self._node, self._flash = node, flash
        self.has_room = recorded_bytes(flash_bytes) > 0
        self._start = flash_bytes - recorded_bytes(flash_bytes)

    def record(self, batch: Packed, round_ms: int) -> None:
        body = _HEADER.pack(batch.end_ms, batch.checksum, len(batch.data)) + batch.data
        if _CHECK.size + len(body) <= SLOT_BYTES:
            self._flash.write(self._slot(batch.end_ms, round_ms), _CHECK.pack(zlib.crc32(body)) + body)
            self._flash.sync()

    def replay(self, start_ms: int, end_ms: int, round_ms: int, most_bytes: int) -> list[Packed]:
        """Of the rounds in the span, oldest first, and only as many as fit."""
        batches: list[Packed] = []
        ends_ms = range(next_multiple(start_ms, round_ms), end_ms + 1, round_ms)[-KEPT_ROUNDS:]
        for batch in filter(None, (self._read(ms, round_ms) for ms in ends_ms if self.has_room)):
            most_bytes -= len(batch.data) + _HEADER.size
            if most_bytes < 0 and batches:
                break
            batches.append(batch)
        return batches

    def _read(self, end_ms: int, round_ms: int) -> Packed | None:
        slot = self._flash.read(self._slot(end_ms, round_ms), SLOT_BYTES)
        recorded_ms, checksum, length = _HEADER.unpack_from(slot, _CHECK.size)
        body = slot[_CHECK.size :][: _HEADER.size + length]
        if recorded_ms != end_ms or _CHECK.unpack_from(slot) != (zlib.crc32(body),):
            return None
        return Packed(self._node, end_ms, checksum, body[_HEADER.size :])

    def _slot(self, end_ms: int, round_ms: int) -> int:
        return self._start + end_ms // round_ms % KEPT_ROUNDS * SLOT_BYTES
