"""Puts frames back together into packets.

A frame opens with one byte: its number in the packet, and whether it is the last. The frames of a
packet have consecutive counters, and counters are authenticated and never repeat. So counter minus
number names the packet for good, and frames of two packets can never be mixed.
"""

from dataclasses import dataclass, field

from meshjoin.node.pools import Pool
from meshjoin.wire.frame import BROADCAST, Frame
from meshjoin.wire.seal import Opened

HEADER_BYTES = 1
MAX_FRAMES = 32
LAST = 0x80
GAP_LIST = 0x40  # in place of a number: the packet's name follows, then a bit for each frame that is lacking
NAME_BYTES = 3  # of its counter. Two would repeat every 1,024 ms, while the sender still keeps the packet

STALE_MS = 15_000  # a packet that has been held back this long is dropped: its times could be misread
_PART_BYTES = 2
_PARTIAL_BYTES = 16


def name_of(counter: int) -> int:
    return counter % (1 << 8 * NAME_BYTES)


def read_gap_list(payload: bytes) -> tuple[int, list[int]]:
    lacking = int.from_bytes(payload[1 + NAME_BYTES :])
    return int.from_bytes(payload[1 : 1 + NAME_BYTES]), [
        number for number in range(MAX_FRAMES) if lacking >> number & 1
    ]


@dataclass(slots=True)
class _Partial:
    parts: dict[int, bytes] = field(default_factory=dict)
    total: int = 0  # known once the last frame has come
    ended_ms: int = 0
    size_bytes: int = 0


class Assembly:
    def __init__(self, pool: Pool, repair_wait_ms: int) -> None:
        self._repair_wait_ms = repair_wait_ms
        self._pool = pool
        self._partials: dict[
            tuple[int, bool, int], _Partial
        ] = {}  # by sender and first counter, oldest first

    def awaits(self, frame: Frame, opened: Opened) -> bool:
        """Whether this frame, though not the sender's newest, fills a gap."""
        partial = self._partials.get(_key(frame, opened))
        return bool(partial and opened.payload[0] != GAP_LIST and _number(opened) not in partial.parts)

    def is_repairing(self, now_ms: int, src: int) -> bool:
        return any(
            key[0] == src and partial.total and now_ms < partial.ended_ms + self._repair_wait_ms
            for key, partial in self._partials.items()
        )

    def add(self, now_ms: int, frame: Frame, opened: Opened) -> tuple[list[bytes], bytes | None]:
        """The packets that are ready, and a gap list to send back if one is needed."""
        header, part = opened.payload[0], opened.payload[HEADER_BYTES:]
        if header == LAST and not self._partials:
            return [part], None
        key = _key(frame, opened)
        partial = self._partials.setdefault(key, _Partial())
        partial.parts[_number(opened)] = part
        gap_list = None
        if header & LAST:
            partial.total, partial.ended_ms = _number(opened) + 1, now_ms
        if frame.wants_ack or header & LAST:
            lacking = sum(1 << number for number in range(partial.total) if number not in partial.parts)
            if lacking and frame.dst != BROADCAST:
                gap_list = name_of(key[2]).to_bytes(NAME_BYTES) + lacking.to_bytes(
                    (lacking.bit_length() + 7) // 8
                )
        packets = self._take_ready(now_ms, key)
        if key in self._partials:
            self._charge(key, len(part) + _PART_BYTES + (0 if partial.size_bytes else _PARTIAL_BYTES))
        return packets, gap_list

    def _take_ready(self, now_ms: int, newest: tuple[int, bool, int]) -> list[bytes]:
        packets = []
        for key in [key for key in self._partials if key[:2] == newest[:2]]:
            partial = self._partials[key]
            if len(partial.parts) == partial.total:
                data = b"".join(part for _, part in sorted(self._forget(key).parts.items()))
                packets += [data] if now_ms < partial.ended_ms + STALE_MS else []
            elif key[2] < newest[2] and (key[1] or not partial.total or now_ms > partial.ended_ms + STALE_MS):
                self._forget(key)  # its sender has moved on
            elif now_ms < partial.ended_ms + self._repair_wait_ms:
                break
        return packets

    def _charge(self, key: tuple[int, bool, int], size_bytes: int) -> None:
        while key in self._partials:
            if self._pool.take(size_bytes):
                self._partials[key].size_bytes += size_bytes
                return
            self._forget(next(iter(self._partials)))

    def _forget(self, key: tuple[int, bool, int]) -> _Partial:
        self._pool.give_back(self._partials[key].size_bytes)
        return self._partials.pop(key)


def _number(opened: Opened) -> int:
    return opened.payload[0] % MAX_FRAMES


def _key(frame: Frame, opened: Opened) -> tuple[int, bool, int]:
    return frame.src, frame.dst == BROADCAST, opened.counter - _number(opened)
