"""The counts of the survey, which is held only once, kept in flash for a base that has lost its own.

They lie at the far end of the query plan's area, and take no room from it: a plan that grows so far
overwrites them, and then their checksum fails.
"""

import struct
import zlib

from meshjoin.net.discovery import MOST_LISTED
from meshjoin.net.dissemination import plan_area_bytes, plan_room_bytes
from meshjoin.net.ports import Flash
from meshjoin.wire.messages import Hello

_ENTRY = struct.Struct(">HB")  # a neighbour, and how many of its frames were heard
_ENTRIES_BYTES = MOST_LISTED * _ENTRY.size
_SIZE_BYTES = _ENTRIES_BYTES + 4


class SavedSurvey:
    def __init__(self, flash: Flash, flash_bytes: int) -> None:
        self._flash, self._at = flash, plan_area_bytes(flash_bytes) - _SIZE_BYTES
        self._longest_plan_bytes = plan_room_bytes(flash_bytes) - _SIZE_BYTES

    def save(self, heard: tuple[tuple[int, int], ...], plan_bytes: int) -> None:
        if heard and plan_bytes <= self._longest_plan_bytes:
            entries = b"".join(_ENTRY.pack(*each) for each in heard).ljust(_ENTRIES_BYTES, b"\0")
            self._flash.write(self._at, entries + zlib.crc32(entries).to_bytes(4))
            self._flash.sync()

    def recalled_in(self, hello: Hello) -> Hello:
        """That of a node which has booted since knows only the few neighbours that happened to answer it."""
        if hello.surveyed or self._longest_plan_bytes < 0:
            return hello
        saved = self._flash.read(self._at, _SIZE_BYTES)
        if zlib.crc32(entries := saved[:_ENTRIES_BYTES]).to_bytes(4) != saved[_ENTRIES_BYTES:]:
            return hello
        counts = dict(hello.heard) | {node: count for node, count in _ENTRY.iter_unpack(entries) if count}
        best = sorted(counts.items(), key=lambda each: -each[1])[:MOST_LISTED]
        return Hello(hello.node, True, tuple(sorted(best)))
