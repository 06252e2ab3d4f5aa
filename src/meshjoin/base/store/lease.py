"""Chooses the one active base among those that share a store.

The store has one row, the *lease*, with a *fencing number* that rises whenever a base takes it. Safety
rests on that number alone: the store commits nothing for an older one (see `database`), and the gateway takes
no frame from one. It is never below the store's Unix time in ms, so it rises even past a lost store.

Time decides only when a standby may take over. In PostgreSQL the holder renews the lease every second, and it
expires by the server's clock. The holder gives it up a little sooner, by its own. In SQLite, where all are on
one machine, the lease is held for as long as a lock on a file is.
"""

import fcntl
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import IO, Any, NamedTuple

from sqlalchemy import BigInteger, ColumnElement, Executable, case, literal_column, select, text, true

from meshjoin.base.errors import LeaseLost, StoreError
from meshjoin.base.store import engines, migrations
from meshjoin.base.store.database import FAILURES, Database, reason_of
from meshjoin.base.store.schema.core import lease

UNIX_MS = {
    "sqlite": "CAST((julianday('now') - 2440587.5) * 86400000 AS INTEGER)",
    "postgresql": "CAST(extract(epoch FROM clock_timestamp()) * 1000 AS bigint)",
}
END_WRITERS = """
    SELECT pg_terminate_backend(pid) FROM pg_locks
    WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND relation = CAST('lease' AS regclass) AND mode <> 'AccessShareLock' AND pid <> pg_backend_pid()
"""
LOCK_NOT_AVAILABLE = "55P03"  # PostgreSQL's code for a lock that was not had in time


class Timing(NamedTuple):
    """A takeover is promised within 30 s. These leave half of that for the next base to start."""

    expiry_s: float = 12.0
    give_up_s: float = 10.0
    renew_s: float = 1.0
    poll_s: float = 0.25


class Lease:
    def __init__(
        self,
        database: Database,
        holder: str,
        on_lost: Callable[[str], None] = lambda reason: None,
        timing: Timing | None = None,
    ) -> None:
        """`on_lost` is called once, from any thread. A lease that has been lost is never held again."""
        self._database, self._holder, self._on_lost = database, holder, on_lost
        self._timing = timing or Timing()
        self._engine = engines.writing_engine(database.url)  # so that no long write delays a renewal
        self._now_ms = literal_column(UNIX_MS[self._engine.dialect.name], BigInteger)
        self._file: IO[str] | None = None
        self._sure_until_s = 0.0
        self._ended, self._ending = threading.Event(), threading.Lock()
        self._why_ended = "it has been released"
        self.fence = 0

    def wait(self, stop: threading.Event, on_waiting: Callable[[str], None] = lambda why: None) -> bool:
        """Until it is held, or else `stop` is set. After each try it says why not. Raises UnreadableStore."""
        while not stop.is_set():
            try:
                if self.take():
                    return True
                on_waiting(f"{self._active()} is active")
            except StoreError as error:
                on_waiting(str(error))
            stop.wait(self._timing.poll_s)
        return False

    def take(self, by_force: bool = False) -> bool:
        """One try. From then on the database's writes are fenced. Raises UnreadableStore or StoreError."""
        database = self._database
        has_lease = database.revision() not in (None, migrations.BEFORE_ALEMBIC)
        if database.path and not self._lock_file():
            if by_force and has_lease:  # the holder sees the new number, and lets go of the file
                self._raise_fence(true())
            return False
        if not has_lease:
            database.migrate(migrations.REVISIONS[0])
        asked_s = _now_s()
        is_free = true() if by_force or database.path else lease.c.expires_unix_ms < self._now_ms
        if not (fence := self._raise_fence(is_free)):
            return False
        self.fence, database.lease = fence, self
        self._note_renewal(asked_s)
        for work in (self._renew, self._watch):
            threading.Thread(target=work, name="lease", daemon=True).start()
        return True

    def check(self) -> None:
        """Raises LeaseLost."""
        if self._ended.is_set() or _now_s() > self._sure_until_s:
            raise self.lose(f"it could not renew its lease for {self._timing.give_up_s:g} s")

    def lose(self, reason: str) -> LeaseLost:
        """Returns what to raise."""
        if self._ending.acquire(blocking=False):
            self._why_ended = reason
            self._ended.set()
            self._on_lost(reason)
        return LeaseLost(f"this base is no longer the active one: {self._why_ended}")

    def release(self) -> None:
        """So that a standby need not wait for it to expire."""
        self._ending.acquire(blocking=False)
        self._ended.set()
        if self.fence and not self._database.path:
            with suppress(StoreError):
                self._execute(
                    lease.update().filter_by(fence=self.fence).values(holder=None, expires_unix_ms=0)
                )
        self._engine.dispose()
        if self._file:
            self._file.close()

    def _raise_fence(self, is_free: ColumnElement[bool]) -> int | None:
        """A base that froze in the middle of a write still has the row locked. Its write is undone."""
        fence = case((lease.c.fence < self._now_ms, self._now_ms), else_=lease.c.fence + 1)
        taking = lease.update().where(is_free).values(fence=fence, holder=self._holder, **self._expiry())
        try:
            return self._execute(taking.returning(lease.c.fence))
        except _Locked:
            if self._execute(select(is_free).select_from(lease)):
                self._execute(text(END_WRITERS))
            return None

    def _renew(self) -> None:
        still_held = select(lease.c.fence).filter_by(fence=self.fence)
        renewal = lease.update().filter_by(fence=self.fence, holder=self._holder).values(self._expiry())
        while not self._ended.wait(self._timing.renew_s):
            with suppress(StoreError, LeaseLost):
                asked_s = _now_s()
                self.check()
                if not self._execute(still_held if self._database.path else renewal.returning(lease.c.fence)):
                    raise self.lose("another has taken the store over")
                self._note_renewal(asked_s)

    def _watch(self) -> None:
        """A renewal may never return, if the server is frozen."""
        with suppress(LeaseLost):
            while not self._ended.wait(self._timing.poll_s):
                self.check()

    def _note_renewal(self, asked_s: float) -> None:
        self._sure_until_s = float("inf") if self._database.path else asked_s + self._timing.give_up_s

    def _expiry(self) -> dict[str, ColumnElement[int]]:
        return {"expires_unix_ms": self._now_ms + round(self._timing.expiry_s * 1000)}

    def _active(self) -> str:
        is_made = self._database.revision() not in (None, migrations.BEFORE_ALEMBIC)
        return (is_made and self._execute(select(lease.c.holder))) or "another base"

    def _lock_file(self) -> bool:
        self._file = self._file or open(f"{self._database.path}.lock", "a")  # noqa: SIM115
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def _execute(self, statement: Executable) -> Any:
        """Returns its first value, if it has any."""
        try:
            with self._engine.connect() as db:
                if not self._database.path:
                    db.exec_driver_sql(f"SET lock_timeout = {round(self._timing.renew_s * 1000)}")
                result = db.execute(statement)
                return result.scalar() if result.returns_rows else None
        except FAILURES as error:
            kind = _Locked if getattr(error.orig, "sqlstate", None) == LOCK_NOT_AVAILABLE else StoreError
            raise kind(f"the base's store cannot be reached: {reason_of(error)}") from error


class _Locked(StoreError):
    """Another's transaction is in the way."""


def _now_s() -> float:
    """Unlike `time.monotonic`, it goes on while the machine is suspended."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
