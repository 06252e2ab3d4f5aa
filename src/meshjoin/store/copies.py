"""The store and its commit log while a base runs: each commit goes to both, and either rebuilds the other.

A transaction runs on the store, and its statements are noted. They go to the log as one entry, and only then
does the store commit. So the log is never behind, and what has been confirmed is in both.
Where several bases share a log, the entry goes there before either.

A copy is lost when its `Watch` says so, or when reading it finds damage. It is rebuilt there and then, by
whichever thread noticed, and the statement or the read is done again. Its caller notices only the pause.
"""

import logging
import sqlite3
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from itertools import islice
from pathlib import Path
from shutil import disk_usage
from typing import TypeVar

from meshjoin.store import paths
from meshjoin.store.abandoned import give_up_earlier_log
from meshjoin.store.entries import (
    Entry,
    Position,
    SharedEntry,
    SharedLog,
    Statement,
    pack,
    position_of,
    put_position,
    total_of,
    unpack,
    version_of,
)
from meshjoin.store.errors import DamagedStore, NotActive, StoreError, UncertainCommit
from meshjoin.store.file import (
    connect_to_read,
    damage_explained,
    is_damage,
    is_missing,
    keep_checksum,
    require_whole_pages,
    write_over_failed_commit,
)
from meshjoin.store.lineage import begin_life
from meshjoin.store.log import SqliteLog
from meshjoin.store.open_copy import OpenCopy
from meshjoin.store.rebuilding import Draft
from meshjoin.store.recovery import QUICKLY_READ_BYTES, create, disk_errors_explained, recover
from meshjoin.store.scrubber import start_scrubber

CHECKPOINT_COMMITS, CHECKPOINT_BYTES = 128, 4 << 20  # by us, so that `Watch` knows when the file is written
MOST_LOSSES = 8  # of one copy, during one read or rebuild. To delete it and put another there is two
SPARE_BYTES = 256 << 10  # enough to retract an entry that the store then has no room for
AFTER_THE_LAST_FRAME = (
    "SQLITE_IOERR_FSYNC",
    "SQLITE_IOERR_SHMSIZE",
    "SQLITE_IOERR_SHMMAP",
)  # a commit can fail so

logger = logging.getLogger(__name__)
T = TypeVar("T")
_open: "weakref.WeakValueDictionary[Path, Copies]" = weakref.WeakValueDictionary()
_shared: dict[Path, SharedLog] = {}


class Copies:
    def __init__(self, path: Path, key: bytes, durable: bool) -> None:
        """Raises UnreadableStore or StoreError. Only if it is `durable` does it sync, and scrub."""
        if earlier := Copies.of(path):  # a process has one base at a time
            earlier.close()
        self._durable, self._lock = durable, threading.RLock()
        self.replacing = threading.RLock()
        """Hold it while connecting, or the connection could get one store's file and the next one's -wal."""
        with disk_errors_explained("opened"):
            self._writers_lock = paths.WritersLock(path)
        try:
            self.news = recover(path, key, durable, QUICKLY_READ_BYTES if durable else 0)
            """What has been rebuilt, for the operator."""
            if not path.exists():
                create(path, key, durable)
            with damage_explained(path), disk_errors_explained("opened"):
                self._open_store(path)
                self._open_log(paths.log_of(path))
                self.position = self._opened_at = position_of(self._store.db)
        except BaseException:
            self._writers_lock.close()
            raise
        self.failure: str | None = None
        """Why the latest commit failed, if it did."""
        self.before_commit: Callable[[], None] = lambda: None
        """It may add to any transaction that has written something."""
        self._statements: list[Statement] | None = None  # of the transaction, while there is one
        self._changes = self._unchecked_commits = self._unchecked_bytes = 0
        self._closed = threading.Event()
        _open[path.absolute()] = self
        if durable:
            start_scrubber(self, self._closed)

    @staticmethod
    def of(path: Path) -> "Copies | None":
        """The open copies of that store, if this process writes it."""
        copies = _open.get(path.absolute())
        return None if copies is None or copies._closed.is_set() else copies

    @staticmethod
    def share(path: Path, log: SharedLog | None) -> None:
        """From now on, whoever opens that store in this process commits to that log first."""
        _shared.pop(path.absolute(), None)
        if log:
            _shared[path.absolute()] = log

    @property
    def shared(self) -> SharedLog | None:
        return _shared.get(self._store.path.absolute()) if _shared else None

    @property
    def db(self) -> sqlite3.Connection:
        """To read the store with, inside `read`."""
        return self._store.db

    @property
    def in_transaction(self) -> bool:
        return self._statements is not None

    def close(self) -> None:
        with self._lock:
            if not self._closed.is_set():
                with suppress(StoreError, DamagedStore):
                    self.repair()
                self._closed.set()
                self._store.db.close()
                self._log_file.db.close()
                self._writers_lock.close()

    @property
    def generation(self) -> object:
        """Another after each rebuild of the store."""
        return self._store.watch

    @property
    def _files(self) -> tuple[OpenCopy, OpenCopy]:
        return self._store, self._log_file

    # Reading

    def connect(self) -> sqlite3.Connection:
        """To the store, for another thread to read it."""
        with self.replacing:
            return connect_to_read(self._store.path, self._store.inode)

    def read(self, read: Callable[[], T]) -> T:
        """For any thread, on a connection of its own. What a lost store says is never returned."""
        for tried in range(MOST_LOSSES):
            store = self._store
            try:
                with damage_explained(store.path):
                    result = read()
                if (not store.trouble and store is self._store) or (tried and self._closed.is_set()):
                    return result
            except Exception as error:
                if store is self._store:
                    if tried and not store.trouble:  # the log had the same damage
                        raise
                    store.condemn(error)
            self._repair_store()
        raise StoreError(f"{store.path} is lost again as soon as it has been rebuilt")

    def read_here(self, read: Callable[[], T]) -> T:
        """On `db`. A file that is only deleted or displaced can still be read there, so it needs no room."""

        def read_untouched() -> T:
            result = read()
            self._store.require_untouched()
            return result

        with self._lock:
            try:
                return self.read(read_untouched)
            except StoreError:
                with damage_explained(self._store.path):
                    return read()

    def stream(self, rows: Callable[[sqlite3.Connection], Iterator[T]]) -> Iterator[T]:
        """Reads rows as `read_here` does, for more than memory holds. After a rebuild it goes on from the
        same row."""
        given, db = 0, None
        source: Iterator[T] = iter(())

        def next_rows() -> list[T]:
            nonlocal db, source
            before, db = db, None
            if before is not self.db:
                source = islice(rows(self.db), given, None)
            page, db = list(islice(source, 16)), self.db
            return page

        while page := self.read_here(next_rows):
            given += len(page)
            yield from page

    # Writing

    def transaction(self, now_ms: int) -> AbstractContextManager[None]:
        """Commits to both copies, or raises StoreError and changes neither."""
        return self._transaction(lambda: self._commit(now_ms))

    def follow(self, shared: SharedEntry) -> None:
        """Commits what another base has. Raises DamagedStore if that gives other rows than it did there."""
        with damage_explained(self._store.path), self._transaction(lambda: self._keep(shared.entry)):
            self._require_room(shared.entry)
            with suppress(sqlite3.IntegrityError):  # which the total then shows
                for statement in unpack(shared.entry.data):
                    self.write(*statement)
            if total_of(self.db) != shared.total:
                raise sqlite3.DatabaseError("its rows are not those of the active base")
        self._opened_at = self.position

    @contextmanager
    def _transaction(self, commit: Callable[[], None]) -> Iterator[None]:
        with self._lock:
            try:
                with disk_errors_explained("written"):
                    self.repair()
                    with self._writing():
                        self._rule_out_failed_commits()
                        self._statements = []
                        self._again_once_repaired(self._begin)
                        yield
                        commit()
            except NotActive:
                raise
            except StoreError as error:
                self.failure = str(error)
                raise
            if self._unchecked_commits >= CHECKPOINT_COMMITS or self._unchecked_bytes >= CHECKPOINT_BYTES:
                self.checkpoint()

    def checkpoint(self) -> None:
        self._unchecked_commits = self._unchecked_bytes = 0
        self._store.checkpoint()
        self._log_file.checkpoint()

    def write(self, sql: str, parameters: Sequence[object]) -> None:
        """Inside a transaction. Replayed on the same rows, it must do the same."""
        assert self._statements is not None and self._changes == self.db.total_changes, "it bypassed the log"
        self._again_once_repaired(lambda: self.db.execute(sql, parameters))
        if self.db.total_changes != self._changes:
            self._statements.append((sql, list(parameters)))
        self._changes = self.db.total_changes

    @contextmanager
    def _writing(self) -> Iterator[None]:
        for file in self._files:
            file.watch.begin_writing(file.watch.wal)
        try:
            yield
        finally:
            self._statements = None
            with suppress(sqlite3.DatabaseError):
                self.db.rollback()
            for file in self._files:
                file.watch.end_writing(file.watch.wal)
                try:
                    file.require_untouched()
                except sqlite3.DatabaseError as error:
                    with suppress(sqlite3.DatabaseError):
                        file.condemn(error)

    def _begin(self) -> None:
        """Begins the transaction. After a rebuild, it repeats what the transaction had done."""
        if not self.db.in_transaction:
            self.db.execute("BEGIN IMMEDIATE")
            self._store.require_untouched()
            for statement in self._statements or ():
                self.db.execute(*statement)
            self._changes = self.db.total_changes

    def _again_once_repaired(self, do: Callable[[], object]) -> None:
        try:
            do()
        except Exception as error:
            self._store.condemn(error)
            self.repair()
            with damage_explained(self._store.path):
                do()

    def _commit(self, now_ms: int) -> None:
        assert self._changes == self.db.total_changes, "a write bypassed the log"
        if not self._statements:
            return
        self.before_commit()
        if self.position == self._opened_at:
            self._again_once_repaired(self._begin_life)
        entry = Entry.after(self.position, now_ms, pack(self._statements))
        self._require_room(entry)
        if shared := self.shared:
            shared.append(SharedEntry(entry, version_of(self.db), total_of(self.db)))
        try:
            self._keep(entry)
        except Exception as error:
            if not shared:
                raise
            shared.abandon(reason := f"the base's store cannot be written: {error}")
            raise UncertainCommit(reason) from error

    def _require_room(self, entry: Entry) -> None:
        if self._durable and disk_usage(self._store.path.parent).free < SPARE_BYTES + 3 * len(entry.data):
            raise StoreError("the base's store cannot be written: its disk is full")

    def _keep(self, entry: Entry) -> None:
        try:
            self._append(entry)
            self._apply(entry)
        except (sqlite3.OperationalError, OSError) as error:
            with suppress(sqlite3.DatabaseError):
                self.db.rollback()
            self._log_file.is_in_doubt |= self._log.head != self.position
            try:
                self._rule_out_failed_commits()
            except StoreError:
                raise UncertainCommit(f"the base's store cannot be written: {error}") from error
            raise
        self.failure = None
        self._unchecked_commits += 1
        self._unchecked_bytes += len(entry.data)

    def _begin_life(self) -> None:
        self.write(*begin_life(self._store.path, self.position, self._durable))

    def _append(self, entry: Entry) -> None:
        for is_last_try in False, True:
            try:
                self._log.append(entry)
                return self._log_file.require_untouched()
            except sqlite3.Error as error:
                self._log_file.is_in_doubt = getattr(error, "sqlite_errorname", "") in AFTER_THE_LAST_FRAME
                with damage_explained(self._log_file.path):
                    if is_last_try:
                        raise
                self._log_file.condemn(error)
                self.repair()

    def _apply(self, entry: Entry) -> None:
        try:
            with self.db:
                put_position(self.db, entry.position)
        except sqlite3.Error as error:
            self._store.is_in_doubt = getattr(error, "sqlite_errorname", "") in AFTER_THE_LAST_FRAME
            self._store.condemn(error)  # the log has it, and so will the store that is rebuilt from that
        self.position, self._statements = entry.position, None

    def _rule_out_failed_commits(self) -> None:
        """Makes sure that a commit which failed can never reappear. Nothing more is written until then, so at
        most one is ever in doubt."""
        store, log_file = self._store, self._log_file
        store.is_in_doubt = store.is_in_doubt and not write_over_failed_commit(store.db, store.path)
        log_file.is_in_doubt = log_file.is_in_doubt and not self._log.retract(self.position)
        if store.is_in_doubt or log_file.is_in_doubt:
            raise StoreError("the base's store cannot be written: its disk is full, or fails")

    # Repair

    def repair(self) -> None:
        """Rebuilds whichever copy is lost. Raises StoreError for lack of room, and DamagedStore if both are.

        Even one that is lost may serve, if it is read whole: a deleted file lives on while it is open."""
        if not (self._store.trouble or self._log_file.trouble):
            return
        with self._lock, disk_errors_explained("rebuilt"):
            if self._closed.is_set():
                return
            with suppress(sqlite3.DatabaseError):
                self.db.rollback()
            try:
                if self._store.trouble:
                    try:
                        self._rebuild_store()
                    except Exception as error:
                        self._log_file.condemn(error)
                with damage_explained(self._store.path):
                    if self._log_file.trouble:
                        self._rebuild_log()
                    if self._store.trouble:
                        self._rebuild_store()
            finally:
                if self.in_transaction:
                    for file in self._files:
                        file.watch.begin_writing(file.watch.wal)
                    self._begin()

    def scrub(self) -> None:
        """Reads both copies whole, and repairs what it finds. For any thread, and it holds up no commit."""
        for file in self._files:
            try:
                with self.replacing:
                    db = connect_to_read(file.path, file.inode)
                with closing(db):
                    db.execute("BEGIN")
                    position_of(db) if file is self._store else SqliteLog(db, file.path)
                    require_whole_pages(db)
            except Exception as error:
                if file in self._files:
                    with disk_errors_explained("read"):
                        file.condemn(error)
        self.repair()

    def _repair_store(self) -> None:
        """A reader can do without the log."""
        try:
            self.repair()
        except StoreError:
            if self._store.trouble:
                raise

    def _rebuild_store(self) -> None:
        old = self._store
        kept = self._put_in_place(
            old,
            lambda: Draft(old.path, old.size_bytes, self._durable).of_store(self._log),
            lambda: self._open_store(old.path, self._log.head),
        )
        self._note(f"{old.path.name} {old.damage}, and has been rebuilt from its commit log{kept}")

    def _rebuild_log(self) -> None:
        old, store = self._log_file, self._store
        paths.claim_log(store.path)
        path = paths.log_of(store.path)
        kept = self._put_in_place(
            old,
            lambda: Draft(path, store.size_bytes, self._durable).of_log(store.db, self.position),
            lambda: self._open_log(path, self.position),
        )
        self._note(f"{old.path.name} {old.damage}, and has been rebuilt from the store{kept}")
        if path != old.path:
            with suppress(OSError):  # the next start tries again
                give_up_earlier_log(store.path)

    def _put_in_place(self, old: OpenCopy, make: Callable[[], Draft], open_it: Callable[[], None]) -> str:
        """Replaces a lost copy by a new one, and opens it. Nothing watches it until then, so this may take
        several tries.

        Returns a remark on what it has displaced."""
        kept = ""
        for tries_left in reversed(range(MOST_LOSSES)):
            draft = make()
            with self.replacing:
                if not kept and draft.set_aside_any_but(old.inode):
                    kept = f". The file that had taken its place is kept as {old.path.name}{paths.REPLACED}"
                draft.put_in_place()
                try:
                    open_it()
                    break
                except Exception as error:
                    if not (tries_left and (is_damage(error) or is_missing(error))):
                        raise
        return kept

    def _open_store(self, path: Path, expected: Position | None = None) -> None:
        """The old connection goes with its last cursor. As its file has moved, that touches no other."""
        store = OpenCopy(path, self._durable)
        _require(position_of(store.db), expected)
        keep_checksum(store.db)
        self._store = store

    def _open_log(self, path: Path, expected: Position | None = None) -> None:
        file = OpenCopy(path, self._durable, paths.link_of(self._store.path))
        _require((log := SqliteLog(file.db, path)).head, expected)
        self._log, self._log_file = log, file

    def _note(self, text: str) -> None:
        logger.warning("%s.", text)
        self.news.append(text)


def _require(position: Position, expected: Position | None) -> None:
    if expected and position != expected:
        raise sqlite3.DatabaseError("an old copy has taken its place")
