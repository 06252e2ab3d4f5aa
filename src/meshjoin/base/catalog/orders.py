"""Changes that are scheduled, or repeated to a restored store, where nobody waits to hear that one failed.

While the store has no room they wait here, in order, just as they would wait for a base that was down.
Each keeps the time at which it was given, so it owes the same windows however late it is carried out.
"""

from collections import deque
from collections.abc import Callable
from contextlib import suppress

from meshjoin.base.catalog.admission import Decision
from meshjoin.base.catalog.api import CatalogApi, NoSuchQuery
from meshjoin.base.errors import FleetRefused
from meshjoin.base.store import StoreError
from meshjoin.deployment import Lookup

RETRY_MS = 10_000  # each try runs admission, which takes seconds on a large mesh


class Orders:
    def __init__(self, api: CatalogApi) -> None:
        self._api = api
        self._waiting = deque[Callable[[int], Decision | None]]()
        self._retry_ms = 0

    def submit(
        self, now_ms: int, sql: str, submitted_ms: int | None = None, override_energy: bool = False
    ) -> Decision | None:
        """None if it has to wait."""
        given_ms = now_ms if submitted_ms is None else submitted_ms
        self._waiting.append(
            lambda at_ms: self._api.submit(at_ms, sql, given_ms, override_energy=override_energy)
        )
        return self._carry_out(now_ms)

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        given_ms = now_ms if dropped_ms is None else dropped_ms
        self._give(now_ms, lambda at_ms: self._api.drop(at_ms, name, given_ms))

    def end_text(self, now_ms: int, name: str, text: tuple[str, int], end_ms: int, paused: bool) -> None:
        self._give(now_ms, lambda at_ms: self._api.end_text(at_ms, name, text, end_ms, paused))

    def load_table(self, now_ms: int, name: str, lookup: Lookup, loaded_ms: int) -> None:
        self._give(now_ms, lambda at_ms: self._api.load_table(at_ms, name, lookup, loaded_ms))

    def change_fleet(self, now_ms: int, change: Callable[[int], object]) -> None:
        """It is the base's own to make, since it replaces the catalog. The base then calls `use`."""
        self._give(now_ms, change)

    def use(self, api: CatalogApi) -> None:
        self._api = api

    def retry(self, now_ms: int) -> bool:
        """Call it before publishing. False while orders wait: a window may yet cease to be owed."""
        if now_ms >= self._retry_ms:
            self._carry_out(now_ms)
        return not self._waiting

    def finish(self, now_ms: int, try_now: bool) -> None:
        """Raises StoreError while orders wait, since until then the catalog is not what was confirmed."""
        if try_now:
            self._carry_out(now_ms)
        if self._waiting:
            raise StoreError("the base's store cannot be written, and earlier changes are waiting for it")

    def _give(self, now_ms: int, change: Callable[[int], object]) -> None:
        """To drop or pause a query that was refused is no error."""

        def attempt(at_ms: int) -> None:
            with suppress(NoSuchQuery, FleetRefused):
                change(at_ms)

        self._waiting.append(attempt)
        self._carry_out(now_ms)

    def _carry_out(self, now_ms: int) -> Decision | None:
        decision = None
        while self._waiting:
            try:
                decision = self._waiting[0](now_ms)
            except StoreError:
                self._retry_ms = now_ms + RETRY_MS
                return None
            self._waiting.popleft()
        return decision
