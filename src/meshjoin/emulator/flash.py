"""A node's flash chip, in memory or in a file, and the harm that can come to it.

Writes wait in RAM until they are synced, so a power cut (or SIGKILL) drops exactly the unsynced
ones. Every change to the cells first notes what it replaces, wipes and rollbacks included, so the
chip can always be put back as it was ten minutes ago.
"""

import mmap
import os
import struct
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Protocol

ROLLBACK_MS = 600_000

Change = tuple[int, int, bytes]
"""When, at what offset, and the bytes that were there before."""


class PowerCut(BaseException):
    """Power failed inside `sync`. No handler in a program may catch it, as none would run."""


class UndoLog(Protocol):
    """Keeps at least the changes of the last ROLLBACK_MS, and yields them oldest first."""

    def note(self, change: Change) -> None: ...

    def __iter__(self) -> Iterator[Change]: ...


class Chip:
    """Implements `Flash`. Its driver keeps `now_ms` up to date."""

    def __init__(self, cells: mmap.mmap, undo: UndoLog, descriptor: int | None = None) -> None:
        self.now_ms = 0
        self.peak_bytes = 0
        self.syncs = 0
        self._cells = cells
        self._undo = undo
        self._descriptor = descriptor
        self._unsynced: list[tuple[int, bytes]] = []
        self._tear: Random | None = None

    @classmethod
    def in_memory(cls, size_bytes: int) -> "Chip":
        """Anonymous pages take no memory until they are written."""
        return cls(mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE), _UndoInMemory())

    @classmethod
    def in_file(cls, path: Path, size_bytes: int) -> "Chip":
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        os.ftruncate(descriptor, size_bytes)
        cells = mmap.mmap(descriptor, size_bytes)
        cells.madvise(mmap.MADV_RANDOM)  # or read-ahead fills the page cache with a thousand empty files
        return cls(cells, _UndoInFiles(path), descriptor)

    def read(self, offset: int, length: int) -> bytes:
        self._check(offset, length)
        data = self._cells[offset : offset + length]
        for start, written in self._unsynced:
            low, high = max(start, offset), min(start + len(written), offset + length)
            if low < high:
                data = data[: low - offset] + written[low - start : high - start] + data[high - offset :]
        return data

    def write(self, offset: int, data: bytes) -> None:
        self._check(offset, len(data))
        self._unsynced.append((offset, bytes(data)))
        self.peak_bytes = max(self.peak_bytes, offset + len(data))

    def sync(self) -> None:
        if not self._unsynced:
            return
        if self._tear:
            self._keep_a_prefix(self._tear)
        for offset, data in self._unsynced:
            self._undo.note((self.now_ms, offset, self._cells[offset : offset + len(data)]))
            self._cells[offset : offset + len(data)] = data
        self._unsynced.clear()
        if self._descriptor is not None:
            os.fsync(self._descriptor)
        if self._tear:
            raise PowerCut
        self.syncs += 1

    def fail_during_next_sync(self, rng: Random) -> None:
        self._tear = rng

    def cut_power(self) -> None:
        self._unsynced.clear()
        self._tear = None

    def wipe(self, now_ms: int) -> None:
        self._rewrite(now_ms, [(0, bytes(len(self._cells[:].rstrip(b"\0"))))])

    def roll_back(self, now_ms: int) -> None:
        recent = [(offset, old) for at_ms, offset, old in self._undo if at_ms > now_ms - ROLLBACK_MS]
        self._rewrite(now_ms, recent[::-1])

    def close(self) -> None:
        self._cells.close()
        if self._descriptor is not None:
            os.close(self._descriptor)

    def _rewrite(self, now_ms: int, writes: list[tuple[int, bytes]]) -> None:
        self.now_ms, self._unsynced = now_ms, writes
        self.sync()

    def _keep_a_prefix(self, rng: Random) -> None:
        """Writing stops at a random byte, which is left holding anything."""
        torn = rng.randrange(len(self._unsynced))
        offset, data = self._unsynced[torn]
        kept = data[: rng.randrange(len(data))] + rng.randbytes(1) if data else data
        self._unsynced[torn:] = [(offset, kept)]

    def _check(self, offset: int, length: int) -> None:
        if not 0 <= offset <= offset + length <= len(self._cells):
            raise ValueError(f"{length} bytes at {offset} lie outside a flash of {len(self._cells)} bytes")


class _UndoInMemory:
    def __init__(self) -> None:
        self._changes: deque[Change] = deque()

    def note(self, change: Change) -> None:
        self._changes.append(change)
        while self._changes[0][0] <= change[0] - ROLLBACK_MS:
            self._changes.popleft()

    def __iter__(self) -> Iterator[Change]:
        return iter(self._changes)


class _UndoInFiles:
    """Outlives the node's process: one file for each ROLLBACK_MS of mesh time, the last two kept."""

    _HEADER = struct.Struct("<qII")

    def __init__(self, flash_path: Path) -> None:
        self._folder = flash_path.with_suffix(".undo")
        self._folder.mkdir(exist_ok=True)
        self._era = -1

    def note(self, change: Change) -> None:
        at_ms, offset, old = change
        if at_ms // ROLLBACK_MS != self._era:
            self._era = at_ms // ROLLBACK_MS
            for path in self._folder.iterdir():
                if int(path.name) < self._era - 1:
                    path.unlink()
        with open(f"{self._folder}/{self._era}", "ab", buffering=0) as file:
            file.write(self._HEADER.pack(at_ms, offset, len(old)) + old)

    def __iter__(self) -> Iterator[Change]:
        for path in sorted(self._folder.iterdir(), key=lambda path: int(path.name)):
            with path.open("rb") as file:
                while len(header := file.read(self._HEADER.size)) == self._HEADER.size:
                    at_ms, offset, length = self._HEADER.unpack(header)
                    yield at_ms, offset, file.read(length)
