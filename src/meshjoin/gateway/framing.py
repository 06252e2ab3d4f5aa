"""Messages in a stream of bytes that may lose some, add some, or begin half way: SLIP (RFC 1055), with a
count and a CRC-32 in each frame.

Rubbish between frames costs nothing, and a frame that it has spoilt is missed by its count.
"""

import zlib
from collections.abc import Iterator

END, ESCAPE = b"\xc0", b"\xdb"
ESCAPED_END, ESCAPED_ESCAPE = b"\xdb\xdc", b"\xdb\xdd"
COUNTS = 1 << 16
LONGEST_MESSAGE_BYTES = 1 << 17
_COUNT_BYTES, _CRC_BYTES = 2, 4
_LONGEST_FRAME_BYTES = 2 * (_COUNT_BYTES + LONGEST_MESSAGE_BYTES + _CRC_BYTES)  # with every byte escaped


def framed(count: int, message: bytes) -> bytes:
    body = (count % COUNTS).to_bytes(_COUNT_BYTES) + message
    body += zlib.crc32(body).to_bytes(_CRC_BYTES)
    return END + body.replace(ESCAPE, ESCAPED_ESCAPE).replace(END, ESCAPED_END) + END


class Deframer:
    def __init__(self) -> None:
        self._unfinished = bytearray()

    @property
    def unfinished_bytes(self) -> int:
        return len(self._unfinished)

    def feed(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """The count and the message of each sound frame that these bytes finish."""
        *finished, rest = data.split(END)
        if finished:
            finished[0], self._unfinished = bytes(self._unfinished) + finished[0], bytearray()
        self._unfinished += rest
        if len(self._unfinished) > _LONGEST_FRAME_BYTES:
            self._unfinished.clear()
        return filter(None, map(_opened, finished))


def _opened(frame: bytes) -> tuple[int, bytes] | None:
    frame = frame.replace(ESCAPED_END, END).replace(ESCAPED_ESCAPE, ESCAPE)
    body, crc = frame[:-_CRC_BYTES], frame[-_CRC_BYTES:]
    if not 0 < len(body) - _COUNT_BYTES <= LONGEST_MESSAGE_BYTES or zlib.crc32(body) != int.from_bytes(crc):
        return None
    return int.from_bytes(body[:_COUNT_BYTES]), body[_COUNT_BYTES:]
