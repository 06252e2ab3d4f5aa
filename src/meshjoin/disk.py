"""Writing to a disk that may fill up, or lose its power.

A write here happens whole or leaves the file as it was, so one that fails can simply be tried again.
"""

import errno
import fcntl
import glob
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import TypeVar

RETRY_EVERY_S = 0.05
LEAST_ROOM_BYTES, LEAST_FILES = 1 << 20, 8  # enough for the base to start
DRAFT_SUFFIX = ".new"
_NO_ROOM = {errno.ENOSPC, errno.EDQUOT, errno.EFBIG}
_NO_ROOM_FOR_SQLITE = {"SQLITE_FULL", "SQLITE_IOERR_SHMSIZE", "SQLITE_IOERR_WRITE"}

T = TypeVar("T")


def lacks_room(error: BaseException) -> bool:
    return (
        getattr(error, "errno", None) in _NO_ROOM
        or getattr(error, "sqlite_errorname", None) in _NO_ROOM_FOR_SQLITE
        or (error.__cause__ is not None and lacks_room(error.__cause__))
    )


def require_room(folder: Path) -> None:
    usage = shutil.disk_usage(folder)
    if usage.free < LEAST_ROOM_BYTES < usage.total:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(folder))


def prove_room(folder: Path) -> None:
    """By taking it for a moment. Free bytes tell nothing of a quota, nor of how many files can be made."""
    require_room(folder)
    with ExitStack() as files:
        for _ in range(LEAST_FILES):
            file = files.enter_context(TemporaryFile(dir=folder))
            os.posix_fallocate(file.fileno(), 0, LEAST_ROOM_BYTES // LEAST_FILES)


def if_there_is_room(write: Callable[[], object]) -> bool:
    """Returns whether there was."""
    try:
        write()
    except Exception as error:
        if not lacks_room(error):
            raise
        return False
    return True


def once_there_is_room(write: Callable[[], T], wait: Callable[[Exception], None]) -> T:
    """`wait` is called between the tries, and may give up by raising."""
    while True:
        try:
            return write()
        except Exception as error:
            if not lacks_room(error):
                raise
            wait(error)


def write_at(descriptor: int, offset: int, data: bytes) -> None:
    """Unlike the others, it may fail half way."""
    written = 0
    while written < len(data):
        written += os.pwrite(descriptor, data[written:], offset + written)


def append(path: Path, data: bytes, durably: bool = False) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    end = os.lseek(descriptor, 0, os.SEEK_END)
    try:
        write_at(descriptor, end, data)
        if durably:
            os.fsync(descriptor)
    except OSError:
        os.ftruncate(descriptor, end)
        raise
    finally:
        os.close(descriptor)


def sync(*paths: Path) -> None:
    """Files, or the names in folders."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def put(path: Path, data: bytes | Iterator[bytes], mode: int | None = None, durably: bool = True) -> None:
    """Create or replace a file. Pieces may take long, so each of their writers has a draft of its own.

    With no `mode`, a file that is replaced keeps its group and permissions, if this user may give them."""
    old = path.stat() if mode is None and path.exists() else None
    mode = old.st_mode & 0o777 if old else 0o666 if mode is None else mode
    draft = _own_draft(path) if isinstance(data, Iterator) else path.with_name(path.name + DRAFT_SUFFIX)
    try:
        draft.unlink(missing_ok=True)
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            if old:
                with suppress(OSError):
                    os.fchown(file.fileno(), -1, old.st_gid)
                    os.fchmod(file.fileno(), mode)
            if isinstance(data, Iterator):
                fcntl.flock(file, fcntl.LOCK_EX)
            file.writelines(data if isinstance(data, Iterator) else [data])
            file.flush()
            if durably:
                sync(draft)
            draft.replace(path)
    except BaseException:
        with suppress(OSError):
            draft.unlink()
        raise
    if durably:
        sync(path.parent)


def _own_draft(path: Path) -> Path:
    """A draft is locked before it is written to. One that is neither empty nor locked is left by a kill."""
    for other in path.parent.glob(f"{glob.escape(path.name)}.{'[0-9a-f]' * 16}{DRAFT_SUFFIX}"):
        with suppress(OSError), other.open("rb") as file:
            if file.read(1):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                other.unlink()
    return path.with_name(f"{path.name}.{os.urandom(8).hex()}{DRAFT_SUFFIX}")


class Spool:
    """A file that only grows. What is added to it waits in memory until a `flush` succeeds."""

    def __init__(self, path: Path) -> None:
        self.path, self._waiting = path, bytearray()

    def add(self, data: bytes) -> None:
        self._waiting += data

    def flush(self) -> None:
        if self._waiting:
            append(self.path, bytes(self._waiting))
            self._waiting.clear()
