"""A disk that fills up under the base's store, and under nothing else.

Nothing is faked in SQLite. While the disk is full, each write to it runs with the process's limit on the
size of files at zero, so the kernel itself refuses every write.
"""

import gc
import resource
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from unittest.mock import patch


@contextmanager
def files_limited_to(size_bytes: int) -> Iterator[None]:
    """The limit is the whole process's, so no finalizer may run meanwhile."""
    gc.disable()
    soft, hard = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, hard))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, (soft, hard))
        gc.enable()


class Disk:
    def __init__(self) -> None:
        self.commits = self.refusals = 0
        self._full_from: float = float("inf")

    def fill(self, after_commits: int = 0) -> None:
        self._full_from = self.commits + after_commits

    def make_room(self) -> None:
        self._full_from = float("inf")

    @contextmanager
    def mounted(self) -> Iterator["Disk"]:
        """Stores that are opened inside this lie on it."""
        connect = sqlite3.connect
        on_disk = type("OnDisk", (_Connection,), {"disk": self})

        def connect_on_disk(path, **options):
            is_store = str(path).endswith(("base.sqlite", "base.sqlite?mode=rw", "base.sqlite.new"))
            return (partial(connect, factory=on_disk) if is_store else connect)(path, **options)

        with patch("sqlite3.connect", connect_on_disk):
            yield self

    def call(self, method, *arguments):
        try:
            with files_limited_to(0) if self.commits >= self._full_from else nullcontext():
                return method(*arguments)
        except sqlite3.OperationalError:
            self.refusals += 1
            raise


class _Connection(sqlite3.Connection):
    disk: Disk

    def execute(self, sql, *parameters):
        if sql.startswith(("SELECT", "PRAGMA")):  # other threads read, and must not touch the limit
            return super().execute(sql, *parameters)
        return self.disk.call(super().execute, sql, *parameters)

    def __exit__(self, *arguments):
        self.disk.call(super().__exit__, *arguments)
        self.disk.commits += 1
