"""Whether the files of a store can be trusted, found out without changing them.

SQLite applies whatever write-ahead log lies beside a file, even that of the store which a backup has
replaced, and so destroys both. Each commit therefore raises a count in the file's first page. A log belongs
to a file whose count is among its own, or comes just before them.

SQLite notices only damage that breaks its own structure. So the store keeps the sum of the rows' checksums
for each of its parts, which triggers bring up to date inside each commit. A sum also shows a row that damage
has hidden, but it takes reading the whole part. That is done whenever a small table is read. A row of a large
one has a checksum of its own, and the sum that is checked is that of the index by which it is found.

The formats are given in sections 1.3 and 4 of SQLite's "Database File Format".
"""

import logging
import marshal
import os
import sqlite3
import struct
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

from meshjoin import disk
from meshjoin.store.errors import StoreInUse, UnreadableStore

logger = logging.getLogger(__name__)
T = TypeVar("T")

LOG_HEADER = struct.Struct(">8xI4x8s8x")  # page size and salt
FRAME_HEADER = struct.Struct(">II8s8x")  # page, the store's size if the frame ends a commit, and salt
_FIRST_PAGE = struct.Struct(">18xB49xi")  # the format, and the application id, which holds the count
READERS_TURN_S = 1.0  # while the base waits for a lock, no new reader gets one. So they take turns
_WITH_A_LOG = 2  # a format. The copy that VACUUM INTO makes has another, and other pages
_OFF_TO_WRITE_OVER = "synchronous", "wal_autocheckpoint"
_PLAIN_MARSHAL = 2  # the last version in which equal values always give equal bytes
_QUESTION_RECORDS = "question_records"  # without their answers
_TIME_INDEXES = "readings_by_time", "evidence_by_time", "recalled_by_time"
_SPAN_CHECKSUM = (  # in plain SQL, since a season has half a million chunks. Nothing can overflow
    "(({row}.rowid % 2147483647) * 48271 + ({row}.first_ms % 2147483647) * 69621 "
    "+ ({row}.last_ms % 2147483647) * 16807) % 2147483647"
)


def commits_in(db: sqlite3.Connection) -> int:
    return db.execute("PRAGMA application_id").fetchone()[0]


def count_commit(db: sqlite3.Connection) -> int:
    """Inside the transaction. Returns the new count."""
    db.execute(f"PRAGMA application_id = {(commits := commits_in(db) + 1)}")
    return commits


def write_over_failed_commit(db: sqlite3.Connection, path: Path) -> bool:
    """It may lie whole in the log, and recovery would then carry it out. Returns whether that is ruled out.

    SQLite would give up at a sync that fails, so it makes none, and the log is synced afterwards. Nor may it
    make a checkpoint meanwhile: the log would then begin afresh, with its pages not yet on the disk."""
    settings = {name: db.execute(f"PRAGMA {name}").fetchone()[0] for name in _OFF_TO_WRITE_OVER}
    try:
        for name in settings:
            db.execute(f"PRAGMA {name} = 0")
        with db:
            db.execute("BEGIN IMMEDIATE")
            count_commit(db)
        disk.sync(Path(f"{path}-wal"))  # SQLite holds no lock on this file
    except (sqlite3.OperationalError, OSError):
        return False
    finally:
        for name, value in settings.items():
            db.execute(f"PRAGMA {name} = {value}")
    return True


def require_own_log(path: Path) -> None:
    """Raises UnreadableStore. This process must not have the store open, or it would lose its locks."""
    if path.is_symlink():  # SQLite would keep the log beside the target, where nothing here looks for it
        raise UnreadableStore(
            f"{path} is a link. Put the store itself in its place, with its -wal and -shm if it has any, "
            "and resume the run. To use another disk, move the whole run folder. Nothing has been changed"
        )
    log_path, counts = Path(f"{path}-wal"), []
    with suppress(FileNotFoundError):  # a reader that closes the store may remove it at any moment
        counts = list(_counts_in(log_path))
    if not counts:
        return
    if not path.exists():
        raise UnreadableStore(
            f"{log_path} has the latest commits of a store that is gone. Keep it with that store, or "
            "delete it. Nothing has been changed"
        )
    with path.open("rb") as file:
        head = file.read(_FIRST_PAGE.size)
    if len(head) == _FIRST_PAGE.size:
        file_format, count = _FIRST_PAGE.unpack(head)
        if file_format != _WITH_A_LOG or not min(counts) - 1 <= count <= max(counts):
            raise UnreadableStore(
                f"{log_path} belongs to another store than {path.name}, and would spoil it. If that is a "
                f"backup, move {log_path.name} and {path.name}-shm away too. Nothing has been changed"
            )


class StoreWatch:
    """Notices that a store or its log has been deleted, replaced or written over since the last look."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._handle: int | None = None  # kept, as closing one drops all this process's locks on the file
        self._inodes: set[tuple[str, int]] = set()
        self._count = -1

    def is_disturbed(self) -> bool:
        """A disk that fails a read has shown nothing, and is the store's own trouble to report."""
        with suppress(OSError):
            return self._has_changed()
        return False

    def _has_changed(self) -> bool:
        inodes, count = set(), -1
        with suppress(FileNotFoundError):
            for path in (str(self._path), f"{self._path}-wal"):
                inodes.add((path, os.stat(path).st_ino))
                if self._handle is None:
                    self._handle = os.open(path, os.O_RDONLY)
        if self._handle is not None:
            head = os.pread(self._handle, _FIRST_PAGE.size, 0).ljust(_FIRST_PAGE.size, b"\0")
            file_format, commits = _FIRST_PAGE.unpack(head)
            count = commits if file_format == _WITH_A_LOG else -1
        if count < self._count or not self._inodes <= inodes:
            return True
        self._inodes, self._count = inodes, count
        return False

    def forget(self) -> None:
        """This process must not have the store open."""
        if self._handle is not None:
            os.close(self._handle)
        self._handle, self._inodes, self._count = None, set(), -1


def connect(path: Path | str, **options: Any) -> sqlite3.Connection:
    db = sqlite3.connect(path, **options)
    db.create_function("crc", -1, lambda *values: zlib.crc32(marshal.dumps(values, _PLAIN_MARSHAL)))
    return db


def begin_log(db: sqlite3.Connection) -> None:
    """For a new store, or a copy by VACUUM INTO. Raises StoreInUse, and has then closed the connection."""
    [(usual_ms,)] = db.execute("PRAGMA busy_timeout")
    if db.execute("PRAGMA page_count").fetchone()[0]:
        db.execute(f"PRAGMA busy_timeout = {READERS_TURN_S * 1000:.0f}")
    try:
        db.execute("PRAGMA journal_mode = MEMORY")  # or a kill leaves a file that no reader can undo
        db.execute("PRAGMA journal_mode = WAL")
    except sqlite3.OperationalError as error:
        if error.sqlite_errorname != "SQLITE_BUSY":
            raise
        db.close()
        raise StoreInUse("another program is using the base's store") from error
    db.execute(f"PRAGMA busy_timeout = {usual_ms}")


def once_not_in_use(open_store: Callable[[], T]) -> T:
    """Each try begins afresh, since yet another file may have been put in the store's place."""
    try:
        return open_store()
    except StoreInUse:
        logger.warning("Another program is reading the restored store. The base waits until it has done.")
    while True:
        time.sleep(READERS_TURN_S)
        with suppress(StoreInUse):
            return open_store()


def keep_checksum(db: sqlite3.Connection) -> None:
    """Of all that this connection writes from now on."""
    db.execute("PRAGMA recursive_triggers = true")  # or a row that is replaced would not count as deleted
    for part in _parts(db):
        table, term = _summed(db, part)
        added, removed = f"+ {term.format(row='new')}", f"- {term.format(row='old')}"
        for event, change in ("INSERT", added), ("DELETE", removed), ("UPDATE", added + removed):
            db.execute(
                f"CREATE TEMP TRIGGER {part}_{event} AFTER {event} ON {table} "
                f"BEGIN UPDATE checksums SET total = total {change} WHERE part = '{part}'; END"
            )


def begin_checksums(db: sqlite3.Connection) -> None:
    """In the transaction that makes the tables."""
    db.executemany("INSERT INTO checksums VALUES (?, 0)", [[part] for part in _parts(db)])


def renew_checksums(db: sqlite3.Connection) -> None:
    """Takes all that the store now holds for the truth. Inside a transaction, and before `keep_checksum`."""
    db.create_function("row_checksum", -1, lambda *values: _row_checksum(values))
    *columns, _ = (name for _, name, *_ in db.execute("PRAGMA table_info(reports)"))
    db.execute(f"UPDATE reports SET checksum = row_checksum({', '.join(columns)})")
    db.execute("DELETE FROM checksums")
    for part in _parts(db):
        db.execute(f"INSERT INTO checksums VALUES (?, ({_sum_of(db, part)}))", [part])


def require_whole(db: sqlite3.Connection, *parts: str) -> None:
    """Reads all of each: a table, an index of times, or the questions' records. Inside `damage_explained`."""
    for part in parts:
        is_equal = f"SELECT total = ({_sum_of(db, part)}) FROM checksums WHERE part = ?"
        if db.execute(is_equal, [part]).fetchall() != [(True,)]:
            raise sqlite3.DatabaseError(f"the rows of {part} are not those that were written")


def require_whole_pages(db: sqlite3.Connection) -> None:
    """Reads them all. Call it inside `damage_explained`."""
    require_sound_pages(db)
    require_whole(db, *_parts(db))


def require_sound_pages(db: sqlite3.Connection) -> None:
    """As far as SQLite itself can tell."""
    [(verdict,)] = db.execute("PRAGMA integrity_check(1)")
    if verdict != "ok":
        raise sqlite3.DatabaseError(verdict.splitlines()[-1])


def with_checksum(values: Sequence[object]) -> list[object]:
    return [*values, _row_checksum(values)]


def without_checksum(row: Sequence[Any]) -> Sequence[Any]:
    """Call it inside `damage_explained`."""
    if with_checksum(row[:-1])[-1] != row[-1]:
        raise sqlite3.DatabaseError("a row is not the one that was written")
    return row[:-1]


@contextmanager
def damage_explained(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.DatabaseError, zlib.error) as error:
        is_garbled = str(error).startswith("Could not decode")  # text that is no longer UTF-8
        if type(error) not in (sqlite3.DatabaseError, zlib.error) and not is_garbled:  # such as a full disk
            raise
        raise UnreadableStore(
            f"{path} is damaged ({error}). Move it away with its -wal and -shm, put a backup or nothing in "
            "its place, and resume the run"
        ) from None


def _row_checksum(values: Sequence[Any]) -> int:
    """Numbers count by their value alone, as SQLite gives back True and 1.0 as 1."""
    plain = [float(value) if isinstance(value, int | float) else value for value in values]
    return zlib.crc32(marshal.dumps(plain, _PLAIN_MARSHAL))


def _sum_of(db: sqlite3.Connection, part: str) -> str:
    table, term = _summed(db, part)
    source = f"{table} INDEXED BY {part}" if part in _TIME_INDEXES else table
    return f"SELECT coalesce(sum({term.format(row=table)}), 0) FROM {source}"


def _parts(db: sqlite3.Connection) -> list[str]:
    summed = "type = 'table' AND name != 'checksums' AND name NOT GLOB 'sqlite_*'"  # ANALYZE adds such tables
    tables = [table for (table,) in db.execute(f"SELECT name FROM sqlite_master WHERE {summed}")]
    return [*tables, *_TIME_INDEXES, _QUESTION_RECORDS]


def _summed(db: sqlite3.Connection, part: str) -> tuple[str, str]:
    """Its table, and the SQL for the checksum of a `{row}`. As bytes, as damaged text need not be UTF-8."""
    if part in _TIME_INDEXES:
        return part.removesuffix("_by_time"), _SPAN_CHECKSUM
    table, columns = "questions", ["id", "unfinished", "record"]
    if part != _QUESTION_RECORDS:
        table, columns = part, [name for _, name, *_ in db.execute(f"PRAGMA table_info('{part}')")]
    return table, f"crc({', '.join(f'CAST({{row}}.{name} AS BLOB)' for name in columns)})"


def _counts_in(log_path: Path) -> Iterator[int]:
    """Frames with another salt are left-overs."""
    with log_path.open("rb") as log:
        if len(header := log.read(LOG_HEADER.size)) < LOG_HEADER.size:
            return
        page_bytes, salt = LOG_HEADER.unpack(header)
        while len(frame := log.read(FRAME_HEADER.size + page_bytes)) >= FRAME_HEADER.size + _FIRST_PAGE.size:
            page, _, frame_salt = FRAME_HEADER.unpack_from(frame)
            if page == 1 and frame_salt == salt:
                yield _FIRST_PAGE.unpack_from(frame, FRAME_HEADER.size)[1]
