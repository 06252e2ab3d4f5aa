"""Continuous backups of the base's store, so that a `rollback` can strike without warning.

The store is SQLite with a write-ahead log. A *generation* is one full copy of it, followed by the log's
bytes as they were committed, each piece stamped with mesh time. To restore is to put back the copy and
the log up to a moment, and to let SQLite recover as it would after a crash. A new generation begins
whenever the log starts afresh or is written over, so no commit can be missed, and the rest of the time a
backup costs only as much as was written. Nobody may be writing to the store during a call.
"""

import os
import shutil
import sqlite3
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from io import BytesIO
from pathlib import Path
from typing import BinaryIO

from meshjoin import disk
from meshjoin.store import paths
from meshjoin.store.file import FRAME_HEADER, LOG_HEADER, damage_explained
from meshjoin.store.migrations import upgrade_store

BACK_UP_EVERY_MS = 1_000  # inside the 2 s by which a fault's edges may be out
_PIECE = struct.Struct("<qI")  # when, and length; then that many bytes of the log
_CHECKSUM = struct.Struct(">II")
_ALWAYS_MS = -(2**50)  # further back than any rollback goes


class Backups:
    # `durably` gains backups that outlast a power cut, for a sync of each. Neither was measured. Off, since a
    # simulation is never resumed. `run` turns it on. See journal/bugs/emulator/run-folder-not-synced.md.
    def __init__(self, store_path: Path, history_ms: int, durably: bool = False) -> None:
        """`history_ms` is as far as any rollback may go. A run that can be resumed must write `durably`."""
        self._store_path, self._history_ms, self._durably = store_path, history_ms, durably
        self._log_path = Path(f"{store_path}-wal")
        self._folder = store_path.with_suffix(".backups")
        self._folder.mkdir(exist_ok=True)
        self._draft = self._folder / "draft"
        self._identity: object = None  # of the log that the newest generation follows
        self._generation_ms = self._copied_bytes = 0
        self._last_piece = b""

    def update(self, now_ms: int, is_fit: Callable[[], bool] = lambda: True) -> bool:
        """Record whatever has been committed since the last call. Returns whether there was anything.

        No generation begins unless the store `is_fit`: one that is about to be rebuilt was never true."""
        if not self._is_whole(self._generation_ms):
            self._identity = None
        with self._open_log() as log:
            identity = log.read(LOG_HEADER.size) or self._stamp_of_store()
            if identity != self._identity or self._is_written_over(log):
                if not is_fit():
                    return False
                self._identity = None  # if this fails, the next call must begin anew
                self._begin_generation(now_ms)
                self._identity = identity
            if piece := _commits(log, self._copied_bytes):
                stamped = _PIECE.pack(now_ms, len(piece)) + piece
                disk.append(self._path(self._generation_ms, "log"), stamped, self._durably)
                self._copied_bytes += len(piece)
                self._last_piece = piece
            return bool(piece)

    def wipe(self, now_ms: int) -> None:
        self._go_back(_ALWAYS_MS - 1, now_ms)

    def roll_back(self, now_ms: int, back_ms: int) -> int:
        """Returns how far: if the backups of that time have been deleted, only to the oldest that is left."""
        then_ms, kept_ms = now_ms - back_ms, self._generations_ms()
        # Before the first backup the store counts as empty, and so it does before one that is empty.
        if then_ms >= BACK_UP_EVERY_MS and kept_ms and self._path(kept_ms[0], "copy").stat().st_size:
            then_ms = max(then_ms, kept_ms[0])
        self._go_back(then_ms, now_ms)
        return now_ms - then_ms

    def begin_anew(self) -> None:
        """Another store has been put in its place. No rollback may bring back the one that was moved away,
        so this one counts as having been there always."""
        self._identity = None
        self._remove_generations(self._generations_ms())
        self.update(_ALWAYS_MS)

    def _is_written_over(self, log: BinaryIO) -> bool:
        """A writer that is killed may leave a whole commit that the log's index does not know, and the next
        one writes over it. Writers go in order, so only the last piece can hold such a commit."""
        log.seek(self._copied_bytes - len(self._last_piece))
        return log.read(len(self._last_piece)) != self._last_piece

    def _go_back(self, then_ms: int, now_ms: int) -> None:
        """What is lost is lost from the backups too. The contract counts it as an outage of the base,
        whatever follows, so a later rollback must not bring it back."""
        self._remove_store()
        self._remove_generations(ms for ms in self._generations_ms() if ms > then_ms)
        older = self._generations_ms()
        if older and self._path(older[-1], "copy").stat().st_size:
            shutil.copyfile(self._path(older[-1], "copy"), self._draft)
            self._put_draft(self._store_path)
            log = self._path(older[-1], "log")
            kept = [(at_ms, piece) for at_ms, piece in _pieces(log.read_bytes()) if at_ms <= then_ms]
            self._log_path.write_bytes(b"".join(piece for _, piece in kept))
            os.truncate(log, sum(_PIECE.size + len(piece) for _, piece in kept))
            self._sync(self._log_path, log)
            upgrade_store(self._store_path)  # that time may be before an upgrade
        self._sync(self._folder, self._store_path.parent)
        self.update(now_ms)

    def _begin_generation(self, now_ms: int) -> None:
        self._generation_ms, self._copied_bytes, self._last_piece = now_ms, 0, b""
        self._folder.mkdir(exist_ok=True)
        self._path(now_ms, "log").write_bytes(b"")
        self._draft.write_bytes(b"")
        if self._store_path.exists():
            # Through SQLite, because closing a plain handle on the file would drop this process's locks.
            uri = f"{self._store_path.resolve().as_uri()}?mode=ro"
            with (
                damage_explained(self._store_path),
                closing(sqlite3.connect(uri, uri=True)) as store,
                closing(sqlite3.connect(self._draft)) as copy,
            ):
                copy.execute("PRAGMA synchronous = OFF")
                store.backup(copy)
        self._put_draft(self._path(now_ms, "copy"))
        old_ms = [ms for ms in self._generations_ms() if ms <= now_ms - self._history_ms]
        self._remove_generations(old_ms[:-1])

    def _put_draft(self, path: Path) -> None:
        self._sync(self._draft)
        self._draft.replace(path)
        self._sync(path.parent)

    def _sync(self, *paths: Path) -> None:
        if self._durably:
            disk.sync(*paths)

    def _remove_generations(self, generations_ms: Iterable[int]) -> None:
        for ms in generations_ms:
            self._path(ms, "copy").unlink(missing_ok=True)
            self._path(ms, "log").unlink(missing_ok=True)

    def _remove_store(self) -> None:
        """Every copy. The store that is put back is given a new commit log when it is next opened."""
        self._identity = None
        paths.remove_log(self._store_path)
        for ending in ("-wal", "-shm", ""):
            Path(f"{self._store_path}{ending}").unlink(missing_ok=True)

    def _open_log(self) -> BinaryIO:
        try:
            return self._log_path.open("rb", buffering=0)
        except FileNotFoundError:
            return BytesIO()

    def _stamp_of_store(self) -> tuple[int, ...]:
        """A store that has been closed has no log."""
        status = self._store_path.stat() if self._store_path.exists() else None
        return (status.st_mtime_ns, status.st_size) if status else ()

    def _generations_ms(self) -> list[int]:
        return sorted(filter(self._is_whole, (int(path.stem) for path in self._folder.glob("*.copy"))))

    def _is_whole(self, generation_ms: int) -> bool:
        return all(self._path(generation_ms, part).exists() for part in ("copy", "log"))

    def _path(self, generation_ms: int, part: str) -> Path:
        return self._folder / f"{generation_ms}.{part}"


def _commits(log: BinaryIO, start: int) -> bytes:
    """The log from `start` to the end of its last commit. Frames with another salt are left-overs. So is the
    rest of a failed commit, whose first frame has been written over: the next commit will take its place."""
    log.seek(0)
    if len(header := log.read(LOG_HEADER.size)) < LOG_HEADER.size:
        return b""
    page_bytes, salt = LOG_HEADER.unpack(header)
    frame_bytes, end = FRAME_HEADER.size + page_bytes, start
    position = max(start, LOG_HEADER.size)
    log.seek(position - frame_bytes if start else 0)
    before = log.read(frame_bytes)[: FRAME_HEADER.size] if start else log.read(LOG_HEADER.size)
    begins_commit = True
    while len(frame := log.read(frame_bytes)) == frame_bytes:
        _, ends_commit, frame_salt = FRAME_HEADER.unpack_from(frame)
        if frame_salt != salt or (begins_commit and not _follows(frame, before, header)):
            break
        position += frame_bytes
        before, begins_commit = frame[: FRAME_HEADER.size], bool(ends_commit)
        end = position if ends_commit else end
    log.seek(start)
    return log.read(end - start)


def _follows(frame: bytes, before: bytes, log_header: bytes) -> bool:
    """Whether its checksum goes on from the one that ends the header before it.

    See section 4.2 of SQLite's "Database File Format"."""
    first, second = _CHECKSUM.unpack(before[-_CHECKSUM.size :])
    pair = ">II" if log_header[3] & 1 else "<II"  # the magic number gives the order of bytes
    for one, other in struct.iter_unpack(pair, frame[:8] + frame[FRAME_HEADER.size :]):
        first = (first + one + second) % 2**32
        second = (second + other + first) % 2**32
    return frame[: FRAME_HEADER.size].endswith(_CHECKSUM.pack(first, second))


def _pieces(data: bytes) -> Iterator[tuple[int, bytes]]:
    end = 0
    while (start := end + _PIECE.size) <= len(data):
        at_ms, length = _PIECE.unpack_from(data, end)
        end = start + length
        yield at_ms, data[start:end]
