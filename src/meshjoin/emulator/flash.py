"""A node's flash chip, in memory or in a file, and the harm that can come to it.

Writes wait in RAM until they are synced, so a power cut (or SIGKILL) drops exactly the unsynced
ones. Every change to the cells first notes what it replaces, wipes and rollbacks included, so the
chip can always be put back as it was at any moment of the last `history_ms`.

A real chip does not share a disk with anything. So while its file cannot be written, a sync waits.
"""

import mmap
import os
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Protocol

from meshjoin import disk
from meshjoin.emulator import true_times
from meshjoin.emulator.flash_migrations import label
from meshjoin.scenario.model import DEFAULT_BACK_MS
from meshjoin.wire.keyring import Vault

VAULT_SUFFIX = ".vault"
_CHANGE = struct.Struct("<qII")  # when, offset and length; then the bytes that were there before


class PowerCut(BaseException):
    """Power failed inside `sync`. No handler in a program may catch it, as none would run."""


class UndoLog(Protocol):
    """Changes, filed by era: `history_ms` of mesh time. Only the last two eras are kept."""

    def append(self, era: int, change: bytes) -> None: ...

    def read(self) -> bytes: ...


class FileVault(Vault):
    """A node has the file only once a key has changed."""

    def __init__(self, path: Path) -> None:
        super().__init__(path.read_bytes() if path.exists() else b"")
        self._path = path

    def sync(self) -> None:
        _until_written(self._put)

    def _put(self) -> None:
        disk.put(self._path, bytes(self.cells), mode=0o600)


class Chip:
    """Implements `Flash`. Its driver keeps `now_ms` up to date."""

    def __init__(
        self, cells: mmap.mmap, undo: UndoLog, history_ms: int, descriptor: int | None = None
    ) -> None:
        self.now_ms = 0
        self.peak_bytes = 0
        self.syncs = 0
        self.vault = Vault()
        """It goes where the chip goes, but lies in the processor, so no harm to the chip touches it."""
        self.true_times = true_times.TrueTimes()
        self._cells = cells
        self._undo, self._history_ms = undo, history_ms
        self._descriptor = descriptor
        self._unsynced: list[tuple[int, bytes]] = []
        self._tear: Random | None = None

    @classmethod
    def in_memory(cls, size_bytes: int, history_ms: int = DEFAULT_BACK_MS) -> "Chip":
        """Anonymous pages take no memory until they are written."""
        cells = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)
        with suppress(AttributeError, OSError):  # on a system that has no huge pages
            cells.madvise(mmap.MADV_NOHUGEPAGE)
        return cls(cells, _UndoInMemory(), history_ms)

    @classmethod
    def in_file(cls, path: Path, size_bytes: int, history_ms: int = DEFAULT_BACK_MS) -> "Chip":
        undo, is_new = _UndoInFiles(path), not path.exists()
        path.touch(0o600)
        _until_written(label, path, size_bytes)
        if is_new:
            disk.sync(path.parent)
        descriptor = os.open(path, os.O_RDWR)
        cells = mmap.mmap(descriptor, size_bytes)
        cells.madvise(mmap.MADV_RANDOM)  # or read-ahead fills the page cache with a thousand empty files
        chip = cls(cells, undo, history_ms, descriptor)
        chip.vault = FileVault(path.with_suffix(VAULT_SUFFIX))
        chip.true_times = true_times.TrueTimes(path.with_suffix(true_times.SUFFIX))
        return chip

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
        if offset + len(data) > self.peak_bytes:
            self.peak_bytes = offset + len(data)

    def sync(self) -> None:
        if not self._unsynced:
            return
        if self._tear:
            self._keep_a_prefix(self._tear)
        changes = (
            _CHANGE.pack(self.now_ms, offset, len(data)) + self._cells[offset : offset + len(data)]
            for offset, data in self._unsynced
        )
        self._undo.append(self.now_ms // self._history_ms, b"".join(changes))
        if self._descriptor is None:
            for offset, data in self._unsynced:
                self._cells[offset : offset + len(data)] = data
        else:  # through the map, a full disk would be a SIGBUS
            _until_written(_write_durably, self._descriptor, self._unsynced)
        self._unsynced.clear()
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

    def roll_back(self, now_ms: int, back_ms: int) -> None:
        changes = _changes(self._undo.read())
        recent = [(offset, old) for at_ms, offset, old in changes if at_ms > now_ms - back_ms]
        self._rewrite(now_ms, recent[::-1])

    def history(self) -> list[tuple[int, int]]:
        """When each recent write was, and where, oldest first."""
        return [(at_ms, offset) for at_ms, offset, _ in _changes(self._undo.read())]

    def drop_cache(self) -> None:
        """A boot reads the whole flash, which would otherwise stay in memory beside its file."""
        if self._descriptor is not None:
            self._cells.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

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


def last_change_ms(folder: Path) -> int:
    """Of all the chips whose files are in it."""
    histories = (path.read_bytes() for path in folder.glob("*.undo/*"))
    return max((at_ms for history in histories for at_ms, _, _ in _changes(history)), default=0)


def _write_durably(descriptor: int, changes: Iterable[tuple[int, bytes]]) -> None:
    """A sync that has failed may have dropped the pages, so to try again is to write them again."""
    for offset, data in changes:
        disk.write_at(descriptor, offset, data)
    os.fsync(descriptor)


def _until_written(write: Callable[..., None], *args: object) -> None:
    while True:
        with suppress(OSError):
            return write(*args)
        time.sleep(disk.RETRY_EVERY_S)


def _changes(log: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Those that are whole."""
    end = 0
    while (start := end + _CHANGE.size) <= len(log):
        at_ms, offset, length = _CHANGE.unpack_from(log, end)
        if (end := start + length) > len(log):
            return
        yield at_ms, offset, log[start:end]


class _UndoInMemory:
    def __init__(self) -> None:
        self._era = 0
        self._previous, self._current = bytearray(), bytearray()

    def append(self, era: int, change: bytes) -> None:
        if era != self._era:
            self._era, self._previous, self._current = era, self._current, bytearray()
        self._current += change

    def read(self) -> bytes:
        return bytes(self._previous + self._current)


class _UndoInFiles:
    """Outlives the node's process, and the power of its machine."""

    def __init__(self, flash_path: Path) -> None:
        self._folder = flash_path.with_suffix(".undo")
        self._folder.mkdir(exist_ok=True)
        self._era = -1
        for draft in self._folder.glob(f"*{disk.DRAFT_SUFFIX}"):  # left by a kill, as the logs came home
            draft.unlink()
        for path in self._folder.iterdir():  # the last change may be torn
            os.truncate(path, sum(_CHANGE.size + len(old) for _, _, old in _changes(path.read_bytes())))

    def append(self, era: int, change: bytes) -> None:
        _until_written(self._append, era, change)

    def _append(self, era: int, change: bytes) -> None:
        newest = self._folder / str(era)
        if era != self._era:
            for path in self._folder.iterdir():
                if int(path.name) < era - 1:
                    path.unlink()
            newest.touch()
            disk.sync(self._folder)
            self._era = era
        disk.append(newest, change, durably=True)

    def read(self) -> bytes:
        eras = sorted(self._folder.iterdir(), key=lambda path: int(path.name))
        return b"".join(path.read_bytes() for path in eras)
