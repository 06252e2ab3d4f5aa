"""Notices that a database has been deleted, replaced or written to by anything but this process.

It takes a few calls of `stat`, and opens nothing: to close a handle would drop SQLite's locks on the file.
It cannot see a write that coincides with one of our own, nor a disk that changes bytes by itself.
Those are found by the checksums.
"""

import os
from contextlib import suppress
from pathlib import Path

Stamp = tuple[
    int, ...
]  # inode, size and the time of the last write; or only the first; or nothing if missing


class Watch:
    def __init__(self, path: Path, *links: Path) -> None:
        """Watches a copy while this process has it open. It is lost too once a link by which it is found
        leads elsewhere."""
        self.file, self.wal, index = str(path), f"{path}-wal", f"{path}-shm"
        names = *map(str, links), self.file, self.wal, index
        self._stamps: dict[str, Stamp] = {name: _stamp(name)[:1] for name in names}
        self.end_writing(self.file)
        self.end_writing(self.wal)

    def began_with(self, inode: int) -> bool:
        """Whether it watches that file, and found all its parts."""
        return all(self._stamps.values()) and self._stamps[self.file][0] == inode

    def began_as(self, found: os.stat_result) -> bool:
        """Whether the file was still as it had been found, but for the tick of `end_writing`."""
        return self._stamps[self.file][1:] in {(found.st_size, found.st_mtime_ns - tick) for tick in (0, 1)}

    def is_disturbed(self) -> bool:
        """For any thread. A disk that fails to answer has shown nothing, and is for SQLite to report."""
        with suppress(OSError):
            for name in self._stamps:
                before, now, after = self._stamps[name], _stamp(name), self._stamps[name]
                if before is after and now[: len(after) or 1] != after:
                    return True
        return False

    def begin_writing(self, name: str) -> None:
        self._stamps[name] = self._stamps[name][:1]

    def end_writing(self, name: str) -> None:
        """The file's time is set back by a tick, or a write within the same tick would not show."""
        with suppress(OSError):
            status = os.stat(name)
            if (status.st_ino,) == self._stamps[name]:
                with suppress(PermissionError):
                    os.utime(name, ns=(status.st_atime_ns, status.st_mtime_ns - 1))
                self._stamps[name] = (status.st_ino, *_stamp(name)[1:])


def stamps_of(path: Path) -> list[Stamp]:
    """They change with every commit, and with all that a `Watch` would notice."""
    return [_stamp(str(path)), _stamp(f"{path}-wal"), _stamp(f"{path}-shm")[:1]]


def _stamp(name: str) -> Stamp:
    try:
        status = os.stat(name)
    except FileNotFoundError:
        return ()
    return status.st_ino, status.st_size, status.st_mtime_ns
