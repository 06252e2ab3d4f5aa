"""When each reading that was logged undated was truly taken. It lies beside the flash, where no program can
see it, so that a stamp which a later life gives can be held against the truth."""

import struct
from contextlib import suppress
from pathlib import Path

from meshjoin import disk

SUFFIX = ".undated"
_NOTE = struct.Struct("<Iqq")  # its position in the ring, its tick and the true time


class TrueTimes:
    def __init__(self, path: Path | None = None) -> None:
        self._path, self._notes = path, bytearray()
        self._read: dict[tuple[int, int], int] | None = None

    def note(self, position: int, ticks_ms: int, true_ms: int) -> None:
        note, self._read = _NOTE.pack(position, ticks_ms, true_ms), None
        if self._path is None:
            self._notes += note
        else:
            with suppress(OSError):  # the node must go on logging
                disk.append(self._path, note)

    def of(self, position: int, ticks_ms: int) -> int | None:
        if self._read is None:
            notes = self._path.read_bytes() if self._path and self._path.exists() else self._notes
            whole = notes[: len(notes) - len(notes) % _NOTE.size]
            self._read = {(at, ticks): true_ms for at, ticks, true_ms in _NOTE.iter_unpack(whole)}
        return self._read.get((position, ticks_ms))
