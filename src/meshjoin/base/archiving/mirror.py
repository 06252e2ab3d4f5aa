"""Keeps a base's `archive` folder equal to what its store holds. All of this runs beside the loop.

| a file that                             | is                                                         |
|-----------------------------------------|------------------------------------------------------------|
| lacks the latest parts                  | given them                                                 |
| is missing                              | made again, unless it is owed no more and was seen to go   |
| is damaged, or has been edited          | set aside, and made again                                  |
| is sound, and has more than the store   | left as it is, until the store has been given the rest     |

The last is that of an earlier release, or one that has outlived its store.
"""

import fcntl
import os
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, TypeVar

from meshjoin import disk
from meshjoin.base.archiving.coverage import Coverage
from meshjoin.base.archiving.files import (
    DAMAGE,
    DAYS,
    FOLDER_NAME,
    Content,
    Listed,
    coverage_in,
    coverage_of,
    parts_held,
)
from meshjoin.store.archived import Part, listing, parts
from meshjoin.store.errors import StoreError
from meshjoin.store.reader import Reader

DRAFT = f".day{disk.DRAFT_SUFFIX}"  # readers of the folder pass over it for the dot, and backups for the end

T = TypeVar("T")


@dataclass
class Findings:
    failures: dict[str, str] = field(default_factory=dict)  # by folder: why it lacks something
    offered: list[Part] = field(default_factory=list)  # what only the files have
    moved: list[str] = field(default_factory=list)  # the files that are owed no more, and have gone
    lost: list[str] = field(default_factory=list)  # the damaged ones that the store cannot make again


class _Stamp(NamedTuple):
    disk: int
    size_bytes: int
    changed_ns: int
    listed: Listed


class Mirror:
    """For one thread at a time. Its methods raise StoreError or UnreadableStore."""

    def __init__(self, store_path: Path, offered_bytes: int = 0) -> None:
        """It offers about that much at a time."""
        self._offered_bytes = offered_bytes
        self.folder, self._reader = store_path.parent / FOLDER_NAME, Reader(store_path, lambda: None)
        self._checked: dict[str, _Stamp] = {}  # those that were current, the longest ago first
        self._ahead: dict[str, _Stamp] = {}  # those that had more than the store
        self._place: tuple[int, int] | None = None  # of the folder, on its disk

    def refresh(self, is_owed: Callable[[str], bool] = lambda _: True, scan_bytes: int = 0) -> Findings:
        """It reads each file that is new to it or has been touched, and about so many bytes of the others."""
        if not (os.path.lexists(self.folder) or self._read(listing)):
            return Findings()
        with ExitStack() as stack:
            try:
                stack.enter_context(self._locked())
            except OSError as error:
                folders = "", *map(folder_of, self._read(listing))
                return Findings({folder: self._failure(error, folder) for folder in folders})
            return self._refresh(is_owed, scan_bytes)

    def coverage(self, folder: str) -> Coverage:
        """Of what the store holds. A file that is current says so sooner."""
        total = Coverage()
        for name, listed in self._read(listing).items():
            if folder_of(name) == folder:
                stated = coverage_of(self.folder / name)
                is_current = any(stated) and self._checked.get(name, ()) == self._stamp(name, listed)
                total = total.joined(stated if is_current else self._held(name, listed))
        return total

    def _refresh(self, is_owed: Callable[[str], bool], scan_bytes: int) -> Findings:
        found, stored, seen = Findings(), self._read(listing), dict(self._checked)
        while scan_bytes > 0 and self._checked:
            scan_bytes -= self._checked.pop(next(iter(self._checked))).size_bytes
        there = {path.relative_to(self.folder).as_posix() for path in self.folder.glob(f"*/{DAYS}")}
        for name in sorted({*stored, *there}, reverse=True):
            try:
                now = self._stamp(name, listed := stored.get(name, []))
                if not now and name in seen and not is_owed(name) and self._is_on(seen[name].disk, name):
                    found.moved.append(name)
                elif not now or now != self._checked.get(name):
                    self._bring_up(name, listed, now, found)
            except OSError as error:
                found.failures[folder_of(name)] = self._failure(error, folder_of(name))
        return found

    def _bring_up(self, name: str, listed: Listed, now: _Stamp | None, found: Findings) -> None:
        """Raises OSError."""
        has_room = sum(len(each.rows) for each in found.offered) < self._offered_bytes
        if now and self._ahead.get(name) == now and not has_room:
            return
        path, count, own = self.folder / name, 0, None
        data = _bytes_of(path, may_be_lost=bool(listed)) if now else b""
        self._checked.pop(name, None)
        with _unless_damaged():
            if now and (count := parts_held(data, listed)) == len(listed) > 0:
                self._checked[name] = now
                return
            own = Content.of_file(data)
        if now and own and not count and own.coverage.adds_to(held := self._held(name, listed)):
            last, rest, own = self._parts(name, listed[-1:]), own, None
            with _unless_damaged():
                Content.merged([*map(Content.of_part, last), rest := rest.beyond(held)])  # they must fit
                found.offered += [rest.as_part(name)] if has_room else []
                self._ahead[name] = now
                return
        if now and not own:
            _set_aside(path)
            found.lost += [] if listed else [name]
        if listed:
            start, later = ([own], listed[count:]) if own and count else ([], listed)
            whole = Content.merged([*start, *map(Content.of_part, self._parts(name, later))])
            if own and not count and not _has_all_rows(whole, own):
                _set_aside(path)
            _put(path, whole.as_file(listed))
            if now := self._stamp(name, listed):
                self._checked[name] = now

    def _is_on(self, disk_id: int, name: str) -> bool:
        """Its folder, unless that has gone too. Otherwise a disk is not mounted."""
        own = (self.folder / name).parent
        return not os.path.lexists(own) or (own.exists() and own.stat().st_dev == disk_id)

    def _stamp(self, name: str, listed: Listed) -> _Stamp | None:
        with suppress(FileNotFoundError, NotADirectoryError):
            return _Stamp(
                (stat := (self.folder / name).stat()).st_dev, stat.st_size, stat.st_mtime_ns, listed
            )
        return None

    def _held(self, name: str, listed: Listed) -> Coverage:
        return Coverage().joined(*map(coverage_in, self._parts(name, listed)))

    def _parts(self, name: str, listed: Listed) -> list[Part]:
        return self._read(lambda db: [*parts(db, name, listed)])

    def _read(self, read: Callable[[sqlite3.Connection], T]) -> T:
        def at_one_moment() -> T:
            with self._reader.snapshot() as db:
                if db is None:
                    raise StoreError("the base has no store")
                return read(db)

        return self._reader.repairing(at_one_moment)

    def _failure(self, error: OSError, folder: str) -> str:
        return f"{self.folder / folder} cannot be written: {error.strerror or error}"

    @contextmanager
    def _locked(self) -> Iterator[None]:
        """A base that is being rebuilt may still be writing, and so may an API process."""
        if not os.path.lexists(self.folder):
            self.folder.mkdir(exist_ok=True)
            self._checked.clear()
        descriptor = os.open(self.folder, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            if self._place != (place := ((stat := os.fstat(descriptor)).st_dev, stat.st_ino)):
                self._place = place
                self._checked.clear()
            yield
        finally:
            os.close(descriptor)


def folder_of(name: str) -> str:
    return name.partition("/")[0]


@contextmanager
def _unless_damaged() -> Iterator[None]:
    try:
        yield
    except DAMAGE as error:
        if isinstance(error, MemoryError):
            raise


def _bytes_of(path: Path, may_be_lost: bool) -> bytes:
    """From the disk itself. Raises OSError, unless they `may_be_lost`."""
    with path.open("rb") as file, suppress(*[OSError] * may_be_lost):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read()
    return b""


def _has_all_rows(whole: Content, other: Content) -> bool:
    with _unless_damaged():
        return Content.merged([whole, other]).rows.equals(whole.rows)
    return False


def _set_aside(path: Path) -> None:
    path.rename(path.with_name(f".{path.name}.{os.urandom(4).hex()}.damaged"))


def _put(path: Path, data: bytes) -> None:
    """Raises OSError, and it is then as it was."""
    path.parent.mkdir(exist_ok=True)
    disk.put(draft := path.with_name(DRAFT), data)
    draft.replace(path)
    disk.sync(path.parent)
