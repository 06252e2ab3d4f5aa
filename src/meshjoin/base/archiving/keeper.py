"""Has a base's `Mirror` follow its store, from the loop. The active base and each standby have one."""

import os
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path

from meshjoin.base.archiving.coverage import Coverage
from meshjoin.base.archiving.mirror import Findings, Mirror
from meshjoin.base.results.workers import Workers
from meshjoin.store.archived import add_part, remove_file
from meshjoin.store.store import Store

LOOK_MS = 240_000  # for files that have been touched, or could not be written
OFFERED_BYTES = 4 << 20  # in one commit, and one file more
SCAN_BYTES = 64 << 20  # in each look. A season of 900 nodes is then read in about two hours


class Keeper:
    def __init__(self, store_path: Path, workers: Workers, store: Store | None = None) -> None:
        """Only the active base gives its `store`, to be changed."""
        self._mirror = Mirror(store_path, OFFERED_BYTES if store else 0)
        self._workers, self._store = workers, store
        self.folder = self._mirror.folder
        self._job: tuple[int, Future[Findings]] | None = None
        self._look_ms, self._followed = 0, -1  # the store's last part, when the last job began
        self._failures: dict[str, str] = {}
        self.is_current = False
        """The files hold all that the store does, but for any `failure`."""
        self.is_settled = False
        """And the store has held all that they did."""
        self.generation = 0
        """Another whenever the store has gained by the files, or a file has been lost."""
        self.lost = set[str]()
        """The names of those."""

    def failure(self, folder: str) -> str | None:
        return self._failures.get(folder) or self._failures.get("")

    def coverage(self, folder: str) -> Future[Coverage]:
        return self._workers.start(self.folder, partial(self._mirror.coverage, folder))

    def step(self, now_ms: int, last: int, is_owed: Callable[[str], bool] = lambda _: True) -> None:
        """`last` is the number of the store's last part. `is_owed` is asked about a file, on another thread.

        Raises StoreError."""
        is_due = now_ms >= self._look_ms
        if not self._job and (is_due or last != self._followed):
            refresh = partial(self._mirror.refresh, is_owed, SCAN_BYTES * is_due)
            is_unused = not (last or os.path.lexists(self.folder))
            self._job = last, self._workers.start(self.folder, Findings if is_unused else refresh)
            self._look_ms = now_ms + LOOK_MS if is_due else self._look_ms
        self.is_current = False
        if self._job and self._job[1].done():
            self._conclude(*self._job)
        self.is_current = not self._job and last == self._followed

    def _conclude(self, followed: int, job: Future[Findings]) -> None:
        error = job.exception()
        found = Findings({"": f"{self.folder} cannot be written: {error}"}) if error else job.result()
        self._failures = found.failures
        if (store := self._store) and (found.offered or found.moved):
            with store.transaction():
                for name in found.moved:
                    remove_file(store, name)
                for part in found.offered:
                    add_part(store, part)
        self._job, self._followed, self.is_settled = None, followed, not found.offered
        self.lost.update(found.lost)
        self.generation += bool(found.offered or found.lost)
