"""Whether the files of a store, or of its commit log, can be trusted, found out without changing them.

SQLite applies whatever write-ahead log lies beside a file, even that of the store which a backup has
replaced, and so destroys both. Each commit therefore raises a count in the file's first page. A -wal belongs
to a file whose count is among its own, or comes just before them.

SQLite notices only damage that breaks its own structure. So the store keeps the sum of the rows' checksums
for each of its parts, which triggers bring up to date inside each commit. A sum also shows a row that damage
has hidden, but it takes reading the whole part. That is done whenever a small table is read. A row of a large
one has a checksum of its own, and the sum that is checked is that of the index by which it is found.

The formats are given in sections 1.3 and 4 of SQLite's "Database File Format".
"""

import marshal
import sqlite3
import struct
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from meshjoin import disk
from meshjoin.store.errors import DamagedStore
from meshjoin.store.patches import patched

LOG_HEADER = struct.Struct(">8xI4x8s8x")  # page size and salt
FRAME_HEADER = struct.Struct(">II8s8x")  # page, the store's size if the frame ends a commit, and salt
_FIRST_PAGE = struct.Struct(">18xBB48xi")  # two formats, and the application id, which holds the count
_WITH_A_WAL = 2  # a format. The copy that VACUUM INTO makes has another, and other pages
_OF_DAMAGE = "SQLITE_ERROR", "SQLITE_IOERR_READ", "SQLITE_IOERR_SHORT_READ", "SQLITE_IOERR_CORRUPTFS"
PLAIN_MARSHAL = 2  # the last version in which equal values always give equal bytes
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


def write_over_failed_commit(db: sqlite3.Connection, path: Path, *statements: str) -> bool:
    """It may lie whole in the -wal, and recovery would then carry it out. Returns whether that is ruled out.

    SQLite would give up at a sync that fails, so it makes none, and the -wal is synced afterwards."""
    [(synchronous,)] = db.execute("PRAGMA synchronous")
    try:
        db.execute("PRAGMA synchronous = OFF")
        with db:
            db.execute("BEGIN IMMEDIATE")
            for sql in statements:
                db.execute(sql)
            count_commit(db)
        disk.sync(Path(f"{path}-wal"))  # SQLite holds no lock on this file
    except (sqlite3.DatabaseError, OSError):
        return False
    finally:
        db.execute(f"PRAGMA synchronous = {synchronous}")
    return True


def require_own_log(path: Path) -> None:
    """Raises DatabaseError. This process must not have the file open, or it would lose its locks.

    A running base may make a checkpoint between the two readings, so a misfit counts only if it lasts."""
    before = None
    while misfit := _misfit_of(path):
        if misfit == before:
            raise sqlite3.DatabaseError("its -wal belongs to another store")
        before = misfit


def _misfit_of(path: Path) -> tuple[int, int] | None:
    """The file's count and its -wal's first, unless they go together."""
    counts = []
    with suppress(FileNotFoundError):  # a reader that closes the file may remove it at any moment
        counts = list(_counts_in(Path(f"{path}-wal")))
    if counts and not path.exists():
        raise sqlite3.DatabaseError("only its -wal is left")
    if counts and len(head := _head_of(path)) == _FIRST_PAGE.size:
        _, file_format, count = _FIRST_PAGE.unpack(head)
        if file_format != _WITH_A_WAL or not min(counts) - 1 <= count <= max(counts):
            return count, counts[0]
    return None


def is_in_wal_mode(path: Path) -> bool:
    """Called as `require_own_log` is."""
    to_write, to_read, _ = _FIRST_PAGE.unpack(_head_of(path).ljust(_FIRST_PAGE.size, b"\0"))
    if to_write != to_read or to_read not in (1, _WITH_A_WAL):
        raise sqlite3.DatabaseError("file is not a database")
    return to_read == _WITH_A_WAL


def connect(path: Path | str, **options: Any) -> sqlite3.Connection:
    db = sqlite3.connect(path, **options)
    db.create_function("crc", -1, lambda *values: zlib.crc32(marshal.dumps(values, PLAIN_MARSHAL)))
    db.create_function("patched", 2, lambda text, patch: patched(text.encode(), patch).decode())
    return db


def connect_to_read(path: Path, inode: int | None = None) -> sqlite3.Connection:
    """It never makes the file, nor changes it by closing. All its files are open once this returns.

    A process that has it open already gives that `inode`. SQLite would take the -shm beside another file for
    unused, and cut it short under the threads that have it mapped."""
    return _opened(path, "ro", inode)


def connect_to_write(path: Path, durable: bool) -> sqlite3.Connection:
    """For one thread at a time. It makes no checkpoint unless it is told to."""
    db = _opened(path, "rw", check_same_thread=False)
    db.execute(f"PRAGMA synchronous = {'FULL' if durable else 'OFF'}")
    db.execute("PRAGMA wal_autocheckpoint = 0")
    return db


def size_of(db: sqlite3.Connection) -> int:
    """In bytes."""
    return db.execute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").fetchone()[0]


def keep_checksum(db: sqlite3.Connection) -> None:
    """Of all that this connection writes from now on."""
    db.execute("PRAGMA recursive_triggers = true")  # or a row that is replaced would not count as deleted
    for part in _parts(db):
        table, term = _summed(db, part)
        added, removed = f"+ {term.format(row='new')}", f"- {term.format(row='old')}"
        for event, change in ("INSERT", added), ("DELETE", removed), ("UPDATE", added + removed):
            db.execute(
                f"CREATE TEMP TRIGGER IF NOT EXISTS {part}_{event} AFTER {event} ON {table} "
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


def row_checksum_sql(db: sqlite3.Connection, table: str) -> str:
    """The expression for a row's share in its table's checksum."""
    return _summed(db, table)[1].format(row=table)


def require_whole_pages(db: sqlite3.Connection) -> None:
    """Reads them all. Call it inside `damage_explained`."""
    require_sound_pages(db)
    require_whole(db, *_parts(db))
    for part in _parts(db):  # one bit turns text into the same bytes, which leaves its checksum alone
        texts = [name for _, name, kind, *_ in db.execute(f"PRAGMA table_info('{part}')") if kind == "TEXT"]
        is_bytes = " OR ".join(f"typeof({name}) = 'blob'" for name in texts)
        if texts and db.execute(f"SELECT 1 FROM {part} NOT INDEXED WHERE {is_bytes} LIMIT 1").fetchall():
            raise sqlite3.DatabaseError(f"the rows of {part} are not those that were written")


def require_sound_pages(db: sqlite3.Connection) -> None:
    """Raises DatabaseError if SQLite's own check of integrity finds damage."""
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


def is_damage(error: BaseException) -> bool:
    """Whether a damaged file could have caused it, as against a disk that is full, or refuses writes."""
    if isinstance(error, sqlite3.OperationalError):
        return getattr(error, "sqlite_errorname", "SQLITE_ERROR") in _OF_DAMAGE
    kinds = sqlite3.DatabaseError, sqlite3.IntegrityError, sqlite3.DataError, zlib.error, DamagedStore
    return type(error) in (*kinds, UnicodeDecodeError)  # the last for a column's name


def is_missing(error: BaseException) -> bool:
    return isinstance(error, FileNotFoundError) or getattr(error, "sqlite_errorname", "") == "SQLITE_CANTOPEN"


@contextmanager
def damage_explained(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.DatabaseError, zlib.error) as error:
        is_garbled = str(error).startswith("Could not decode")  # text that is no longer UTF-8
        if type(error) not in (sqlite3.DatabaseError, zlib.error) and not is_garbled:  # such as a full disk
            raise
        raise DamagedStore(
            f"{path} is damaged ({error}). Resume the run, which rebuilds it if the other copy is whole"
        ) from error


def _opened(path: Path, mode: str, inode: int | None = None, **options: Any) -> sqlite3.Connection:
    db = connect(f"{path.absolute().as_uri()}?mode={mode}", uri=True, isolation_level=None, **options)
    if inode is not None and path.stat().st_ino != inode:
        raise sqlite3.DatabaseError("another file has taken its place")
    try:
        db.execute("SELECT 1 FROM sqlite_master LIMIT 1").fetchall()
    except UnicodeDecodeError:  # of SQLite's own complaint, which quotes the schema
        raise sqlite3.DatabaseError("malformed database schema") from None
    return db


def _head_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(_FIRST_PAGE.size)


def _row_checksum(values: Sequence[Any]) -> int:
    """Numbers count by their value alone, as SQLite gives back True and 1.0 as 1."""
    plain = [float(value) if isinstance(value, int | float) else value for value in values]
    return zlib.crc32(marshal.dumps(plain, PLAIN_MARSHAL))


def _sum_of(db: sqlite3.Connection, part: str) -> str:
    table, term = _summed(db, part)
    source = f"{table} INDEXED BY {part}" if part in _TIME_INDEXES else table
    return f"SELECT coalesce(sum({term.format(row=table)}), 0) FROM {source}"


def _parts(db: sqlite3.Connection) -> list[str]:
    """The log's entries have their digests instead, and ANALYZE adds tables of SQLite's own."""
    summed = "type = 'table' AND name NOT IN ('checksums', 'commits') AND name NOT GLOB 'sqlite_*'"
    tables = [table for (table,) in db.execute(f"SELECT name FROM sqlite_master WHERE {summed}")]
    return [*tables, *_TIME_INDEXES, _QUESTION_RECORDS]


def _summed(db: sqlite3.Connection, part: str) -> tuple[str, str]:
    """Its table, and the SQL for the checksum of a `{row}`. As bytes, as damaged text need not be UTF-8."""
    if part in _TIME_INDEXES:
        return part.removesuffix("_by_time"), _SPAN_CHECKSUM
    table, kinds = "questions", dict.fromkeys(["id", "unfinished", "record"], "")
    if part != _QUESTION_RECORDS:
        table, kinds = part, {name: kind for _, name, kind, *_ in db.execute(f"PRAGMA table_info('{part}')")}
    terms = [f"CAST({{row}}.{name} AS BLOB)" for name in kinds]
    if "BLOB" in kinds.values() and _sums_types(db):  # such a column may hold text too
        terms += [f"typeof({{row}}.{name})" for name, kind in kinds.items() if kind == "BLOB"]
    return table, f"crc({', '.join(terms)})"


def _sums_types(db: sqlite3.Connection) -> bool:
    """Whether its checksums include the cells' types, as they do since version 13. That is known by a table:
    a store is summed before it is given its version."""
    return bool(db.execute("PRAGMA table_info(stand_ins)").fetchall())


def _counts_in(log_path: Path) -> Iterator[int]:
    """Frames with another salt are left-overs."""
    with log_path.open("rb") as log:
        if len(header := log.read(LOG_HEADER.size)) < LOG_HEADER.size:
            return
        page_bytes, salt = LOG_HEADER.unpack(header)
        while len(frame := log.read(FRAME_HEADER.size + page_bytes)) >= FRAME_HEADER.size + _FIRST_PAGE.size:
            page, _, frame_salt = FRAME_HEADER.unpack_from(frame)
            if page == 1 and frame_salt == salt:
                yield _FIRST_PAGE.unpack_from(frame, FRAME_HEADER.size)[2]
