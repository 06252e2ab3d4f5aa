"""Brings the store and its log into step, while no base has them open.

The one that holds all of the other's commits is the truth, unless it is damaged. If neither does, see
`lineage`. The other is replayed up to it, or else rebuilt from it. What a rebuild displaces is set aside,
since it may be somebody's only backup. If both are missing there is nothing to do, and if both are old
nothing here can tell: that is the loss of every copy.
"""

import logging
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from meshjoin.store import migrations, paths
from meshjoin.store.entries import Position, SharedEntry, position_of, replay, version_of
from meshjoin.store.errors import DamagedStore, StoreError, UnreadableStore
from meshjoin.store.file import (
    begin_checksums,
    connect,
    connect_to_read,
    is_damage,
    is_in_wal_mode,
    keep_checksum,
    require_own_log,
    require_whole_pages,
    size_of,
)
from meshjoin.store.lineage import Lineage
from meshjoin.store.log import SqliteLog
from meshjoin.store.migrations import FIRST_WITH_CHECKSUMS, OLDEST_VERSION, upgrade_store
from meshjoin.store.rebuilding import Draft
from meshjoin.store.restored import mark_in, unmark
from meshjoin.store.tables import MESH, SCHEMA, has_schema, mark_of, state_of

QUICKLY_READ_BYTES = 16 << 20  # a start reads all of a copy up to this size. A larger one is read later
ANY_SIZE = 2**62

logger = logging.getLogger(__name__)


@dataclass
class Copy:
    """As it was found."""

    path: Path
    db: sqlite3.Connection | None = None
    position: Position | None = None  # None if it is missing or damaged
    version: int = 0
    mesh: bytes | None = None
    is_in_wal_mode: bool = False  # a copy by VACUUM INTO is not
    log: SqliteLog | None = None
    damage: Exception | None = None
    has_diverged: bool = False
    is_restored: bool = False  # from a backup, with no commit since

    def read_lineage(self) -> Lineage | None:
        """None if that shows it to be damaged."""
        assert self.db
        try:
            return Lineage.of(self.db, (self.log and self.log.read(position_of(self.db))) or ())
        except Exception as error:
            self.condemn(error)
            return None

    @property
    def trouble(self) -> str:
        if self.damage:
            return f"damaged ({self.damage})"
        if self.has_diverged:
            return "a copy with commits that are not in this folder's history"
        return "an old copy" if self.position else "missing"

    def condemn(self, error: Exception) -> None:
        if not is_damage(error):
            raise error
        self.position, self.damage = None, error


def recover(path: Path, key: bytes = b"", durable: bool = True, read_up_to_bytes: int = 0) -> list[str]:
    """Leaves both copies sound, in step and of the present version, or both missing. Says what it rebuilt.

    Hold the `WritersLock`. Raises UnreadableStore, or StoreError for a disk that is full or fails."""
    if path.is_symlink():
        raise UnreadableStore(
            f"{path} is a link. Put the store itself in its place, with its -wal and -shm if it has any, "
            "and resume the run. To use another disk, move the whole run folder. Nothing has been changed"
        )
    with disk_errors_explained("opened"):
        paths.claim_log(path)
        news: list[str] = []
        for _ in range(8):  # each step leaves less to do, unless the disk garbles what it is given
            with ExitStack() as stack:
                store = examine(stack, path, read_up_to_bytes, is_log=False)
                log = examine(stack, paths.log_of(path), read_up_to_bytes, is_log=True)
                require_one_mesh(store, log, key)
                if _take_a_step(store, log, durable, news):
                    for text in news:
                        logger.warning("%s.", text)
                    return news
    raise StoreError(f"{path} and its commit log do not stay as they are written")


def recover_stopped(path: Path, key: bytes, durable: bool, is_thorough: bool) -> None:
    """For whoever reads a store on which no base runs. Raises as `recover` does, and StoreInUse."""
    read_up_to_bytes = ANY_SIZE if is_thorough else QUICKLY_READ_BYTES if durable else 0
    with disk_errors_explained("opened"), closing(paths.WritersLock(path)):
        recover(path, key, durable, read_up_to_bytes)


def take_as_a_standbys(path: Path) -> None:
    """A backup's store that has been unzipped there must first have just the rows that the active base had.
    Call it before `recover`. Raises DamagedStore or StoreError."""
    with disk_errors_explained("opened"), closing(paths.WritersLock(path)):
        with ExitStack() as stack:
            is_restored = examine(stack, path, 0, is_log=False).is_restored
        if is_restored:
            unmark(path)


def extend_older_log(path: Path, entries_after: Callable[[int], Iterable[SharedEntry]]) -> bool:
    """Appends the shared entries that an earlier version's log lacks. Call it before `recover`, since they
    fit no store that has been migrated. Returns whether the log is of such a version. Raises StoreError.

    Returns whether the log is of such a version. Raises StoreError."""
    with disk_errors_explained("opened"), closing(paths.WritersLock(path)):
        with ExitStack() as stack:
            found = examine(stack, paths.log_of(path), 0, is_log=True)
        if not found.position or found.version >= migrations.SCHEMA_VERSION:
            return False
        with closing(connect(found.path, isolation_level=None)) as db:
            log = SqliteLog(db, found.path)
            for shared in entries_after(log.head.number):
                if shared.version != found.version or not shared.entry.follows(log.head):
                    break
                log.append(shared.entry)
        return True


def place_log(path: Path, log_path: Path, key: bytes) -> None:
    """Moves the log there, while no base runs. If its own is there already, that counts as a copy."""
    if (log_path := log_path.resolve()) == (before := paths.log_of(path)):
        return
    with disk_errors_explained("opened"), closing(paths.WritersLock(path)):
        if log_path.is_dir() or not log_path.parent.is_dir():
            raise UnreadableStore(f"a commit log is a file in a folder that exists, and {log_path} is not")
        with ExitStack() as stack:
            found = examine(stack, log_path, 0, is_log=True)
        if log_path.exists() and not (
            found.mesh == mark_of(key) if found.position else paths.was_a_log(log_path)
        ):
            raise UnreadableStore(f"{log_path} exists, and is not this run's commit log. Choose another file")
        if before.exists() and not paths.other_owner(path, before):  # the store may need it
            recover(path, key, read_up_to_bytes=ANY_SIZE)
        _require_one_history(path, log_path)
        paths.require_usable(path, log_path)
        if not log_path.exists():  # that may be where the old log's disk has yet to be mounted
            paths.require_logs_disk(path)
        if before.exists() and not log_path.exists():  # so that there are two copies at every moment
            with ExitStack() as stack:
                store = examine(stack, path, 0, is_log=False)
                if store.position and store.version == migrations.SCHEMA_VERSION:
                    _repair_log(store, Copy(log_path), durable=True, news=[])
        paths.link_log(path, log_path)
        recover(path, key)


def create(path: Path, key: bytes, durable: bool) -> None:
    """An empty store and its log, where `recover` has found neither."""
    with disk_errors_explained("opened"), closing(connect(":memory:", isolation_level=None)) as db:
        db.executescript(f"{SCHEMA} PRAGMA user_version = {migrations.SCHEMA_VERSION};")
        begin_checksums(db)
        keep_checksum(db)
        db.execute("INSERT INTO state VALUES (?, ?)", [MESH, mark_of(key)])
        Draft(log_path := paths.log_of(path), 0, durable).of_log(db, position_of(db)).put_in_place()
        with closing(connect_to_read(log_path)) as log:
            Draft(path, 0, durable).of_store(SqliteLog(log, log_path)).put_in_place()


@contextmanager
def disk_errors_explained(done: str) -> Iterator[None]:
    try:
        yield
    except (sqlite3.OperationalError, OSError) as error:
        raise StoreError(f"the base's store cannot be {done}: {error}") from error


def examine(
    stack: ExitStack, path: Path, read_up_to_bytes: int, is_log: bool, at_one_moment: bool = False
) -> Copy:
    """With `at_one_moment`, it stays as it was found for as long as it is open, whoever writes to it."""
    copy = Copy(path)
    try:
        require_own_log(path)
        if not (path.exists() and path.stat().st_size):
            return copy
        copy.is_in_wal_mode = is_in_wal_mode(path)
        copy.db = db = stack.enter_context(closing(connect_to_read(path)))
        if at_one_moment:
            db.execute("BEGIN")
        if not db.execute("SELECT 1 FROM sqlite_master").fetchall():
            return copy
        copy.version = version_of(db)
        copy.log = SqliteLog(db, path) if is_log else None
        position, copy.mesh = copy.log.head if copy.log else position_of(db), state_of(db, MESH)
        if (
            FIRST_WITH_CHECKSUMS <= copy.version <= migrations.SCHEMA_VERSION
            and size_of(db) <= read_up_to_bytes
        ):
            require_whole_pages(db)
        mark = mark_in(db)
        copy.position, copy.is_restored = position, mark is not None and mark.number == position.number
    except Exception as error:
        copy.condemn(error)
    return copy


def require_one_mesh(store: Copy, log: Copy, key: bytes) -> None:
    own = mark_of(key) if key else log.position and log.mesh
    for copy, what in (store, "store"), (log, "commit log"):
        if own and copy.position and copy.mesh not in (own, None):
            raise UnreadableStore(
                f"{copy.path} is the {what} of another run, or mesh.key is not this run's. Move it away, "
                "and resume the run. Nothing has been changed"
            )


def is_store_the_truth(store: Copy, log: Copy) -> bool:
    """Whether to believe the store rather than the log, if they differ. Raises UnreadableStore if that cannot
    be known."""
    if not (store.position and log.position):
        return bool(store.position)
    if store.position == log.position and store.is_restored != log.is_restored:
        return log.is_restored
    if store.position == log.position:
        return store.version == migrations.SCHEMA_VERSION != log.version
    of_store, of_log = store.read_lineage(), log.read_lineage()
    if not (of_store and of_log):
        return bool(of_store)
    if (is_ahead := of_log.leads_to(of_store)) or of_store.leads_to(of_log):
        return is_ahead
    if (is_own := of_store.is_witnessed(store.path, of_log)) == of_log.is_witnessed(store.path, of_store):
        raise _diverged(store, log)
    store.has_diverged, log.has_diverged = not is_own, is_own
    return is_own


def _require_one_history(path: Path, log_path: Path) -> None:
    """The witness would speak against a log that its operator has just named."""
    with ExitStack() as stack:
        store, log = examine(stack, path, 0, is_log=False), examine(stack, log_path, 0, is_log=True)
        is_store_the_truth(store, log)
        if log.has_diverged:
            raise _diverged(store, log)


def _diverged(store: Copy, log: Copy) -> UnreadableStore:
    return UnreadableStore(
        f"{store.path} and {log.path} have diverged: each holds commits that the other lacks. Move the one "
        "that you do not want away, with its -wal and -shm, and start again. Nothing has been changed"
    )


def _take_a_step(store: Copy, log: Copy, durable: bool, news: list[str]) -> bool:
    """Returns whether none was needed. A copy that proves damaged gives way to the other."""
    is_in_step = (store.position, store.version) == (log.position, log.version)
    is_in_step &= store.is_restored == log.is_restored
    while store.position or log.position:
        is_store_ahead = is_store_the_truth(store, log) or (is_in_step and store.is_in_wal_mode)
        try:
            if not is_store_ahead:
                _repair_store(store, log, durable, news)
            elif store.version != migrations.SCHEMA_VERSION:
                _migrate(store)
            elif is_in_step and log.is_in_wal_mode:
                return True
            else:
                _repair_log(store, log, durable, news)
            return False
        except Exception as error:
            (store if is_store_ahead else log).condemn(error)
            is_in_step = False
    if store.db and store.version not in range(OLDEST_VERSION, migrations.SCHEMA_VERSION + 1):
        has_schema(store.db, store.path, OLDEST_VERSION)  # which says so
    if store.damage or log.damage:
        raise DamagedStore(
            f"{store.path} is {store.trouble}, and its commit log {log.path} is {log.trouble}. Move both "
            "away with their -wal and -shm, put a backup or nothing in the store's place, and resume the run"
        )
    paths.remove(store.path)
    return True


def _repair_store(store: Copy, log: Copy, durable: bool, news: list[str]) -> None:
    assert log.log and log.db
    has_schema(log.db, log.path, OLDEST_VERSION)
    entries = log.log.read(store.position) if store.position and store.version == log.version else None
    if entries and store.is_in_wal_mode and not store.is_restored:  # as after a kill between the two writes
        try:
            with closing(connect(store.path, isolation_level=None)) as db, db:
                keep_checksum(db)
                db.execute("BEGIN IMMEDIATE")
                replay(db, entries)
            if len(entries) > 1:
                news.append(
                    f"{store.path.name} was an old copy, and has been brought up to date from its commit log"
                )
            return
        except Exception as error:
            store.condemn(error)
    draft = Draft(store.path, size_of(log.db), durable).of_store(log.log)
    if store.position != log.position:
        paths.set_aside(store.path)
        news.append(f"{store.path.name} was {store.trouble}, and has been rebuilt from its commit log")
    draft.put_in_place()


def _repair_log(store: Copy, log: Copy, durable: bool, news: list[str]) -> None:
    assert store.db and store.position
    draft = Draft(log.path, size_of(store.db), durable).of_log(store.db, store.position)
    if log.position != store.position and (log.position or log.damage or store.position.number):
        paths.set_aside(log.path)
        usual = "" if log.position or log.damage else ". That is normal after a restore, or a move of the log"
        news.append(f"{log.path.name} was {log.trouble}, and has been rebuilt from the store{usual}")
    draft.put_in_place()


def _migrate(store: Copy) -> None:
    """The log is then of another version, and is made anew."""
    assert store.db
    has_schema(store.db, store.path, OLDEST_VERSION)
    upgrade_store(store.path)
