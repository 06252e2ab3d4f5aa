"""Changes that are scheduled, or put back into a store that has lost them, where nobody waits for a failure.

While the store has no room they wait here, in order, just as they would wait for a base that was down.
Each keeps the time at which it was given, so it owes the same windows however late it is carried out.
"""

from collections import deque
from collections.abc import Callable
from contextlib import suppress

from meshjoin.base.catalog.admission import Decision
from meshjoin.base.catalog.api import CatalogApi, NoSuchQuery
from meshjoin.base.store import CatalogCopy, StoreError

RETRY_MS = 10_000  # each try runs admission, which takes seconds on a large mesh


class Orders:
    def __init__(self, api: CatalogApi) -> None:
        self._api = api
        self._waiting = deque[Callable[[int], Decision | None]]()
        self._retry_ms = 0
        self.is_restoring = False
        """The catalog lacks changes that have been confirmed, so nobody may be shown it."""

    def submit(self, now_ms: int, sql: str, submitted_ms: int | None = None) -> Decision | None:
        """None if it has to wait."""
        given_ms = now_ms if submitted_ms is None else submitted_ms
        return self._give(now_ms, lambda at_ms: self._api.submit(at_ms, sql, given_ms))

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        """To drop a query that was refused is no error."""

        def drop(at_ms: int) -> None:
            with suppress(NoSuchQuery):
                self._api.drop(at_ms, name, now_ms if dropped_ms is None else dropped_ms)

        self._give(now_ms, drop)

    def restore(self, now_ms: int, copy: CatalogCopy, once_stored: Callable[[], None]) -> None:
        def restore(at_ms: int) -> None:
            self._api.catalog.restore(at_ms, copy)
            once_stored()
            self.is_restoring = False

        self.is_restoring = True
        self._give(now_ms, restore)

    def retry(self, now_ms: int) -> bool:
        """Call it before publishing. False while orders wait: a window may yet cease to be owed."""
        if now_ms >= self._retry_ms:
            with suppress(StoreError):
                self.carry_out(now_ms)
        return not self._waiting

    def carry_out(self, now_ms: int) -> Decision | None:
        """All that wait. Call it before any other change, which must not overtake them. Raises StoreError."""
        decision = None
        while self._waiting:
            try:
                decision = self._waiting[0](now_ms)
            except StoreError:
                self._retry_ms = now_ms + RETRY_MS
                raise
            self._waiting.popleft()
        return decision

    def _give(self, now_ms: int, change: Callable[[int], Decision | None]) -> Decision | None:
        self._waiting.append(change)
        with suppress(StoreError):
            return self.carry_out(now_ms)
        return None
