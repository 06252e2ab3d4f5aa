"""Changes that are scheduled, or put back into a store that has lost them, where nobody waits for a failure.

While the store has no room they wait here, in order, just as they would wait for a base that was down.
Each keeps the time at which it was given, so it owes the same windows however late it is carried out.

A text is planned beside the loop. If that takes long, the base goes on with its other queries meanwhile, for
as long as only submissions wait, and each is left time to be installed.
"""

from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass

from meshjoin.base.catalog.admission import Decision
from meshjoin.base.catalog.api import CatalogApi, NoSuchQuery
from meshjoin.base.catalog.queries import INSTALL_MS, Planned
from meshjoin.store.store import CatalogCopy, StoreError

RETRY_MS = 10_000  # each try runs admission, which takes seconds on a large mesh
HOLD_S = 1.0  # of real time, in which an ordinary text is planned

BeginPlanning = Callable[[list[str], bool], Callable[[], dict[str, Planned]]]


@dataclass
class _Order:
    change: Callable[[int], Decision | None]
    sql: str | None = None
    due_ms: int = 0  # from then on the loop waits for it
    planning: Future[dict[str, Planned]] | None = None


class Orders:
    def __init__(self, api: CatalogApi, begin_planning: BeginPlanning, patient_until_ms: int) -> None:
        """The loop goes on without a plan only before `patient_until_ms`. In virtual time it never does."""
        self._api, self._begin_planning, self._patient_until_ms = api, begin_planning, patient_until_ms
        self._waiting = deque[_Order]()
        self._retry_ms: int | None = None  # set while the store has no room
        self.is_restoring = False
        """The catalog lacks changes that have been confirmed, so nobody may be shown it."""

    def submit(self, now_ms: int, sql: str, submitted_ms: int | None = None) -> Decision | None:
        """None if it has to wait."""
        given_ms = now_ms if submitted_ms is None else submitted_ms
        due_ms = given_ms and min(given_ms + INSTALL_MS // 2, self._patient_until_ms)  # at 0, no query runs
        return self._give(now_ms, _Order(lambda at_ms: self._api.submit(at_ms, sql, given_ms), sql, due_ms))

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        """To drop a query that was refused is no error."""

        def drop(at_ms: int) -> None:
            with suppress(NoSuchQuery):
                self._api.drop(at_ms, name, now_ms if dropped_ms is None else dropped_ms)

        self._give(now_ms, _Order(drop))

    def restore(self, now_ms: int, copy: CatalogCopy, once_stored: Callable[[], None]) -> None:
        def restore(at_ms: int) -> None:
            self._api.catalog.restore(at_ms, copy)
            once_stored()
            self.is_restoring = False

        self.is_restoring = True
        self._give(now_ms, _Order(restore))

    def being_planned(self) -> list[Future[dict[str, Planned]]]:
        """For whoever would rather wait for these beside the loop than in `carry_out`."""
        return [order.planning for order in self._waiting if order.planning]

    def retry(self, now_ms: int) -> bool:
        """Call it before publishing. False while orders wait for room: a window may yet cease to be owed."""
        if now_ms >= (self._retry_ms or 0):
            with suppress(StoreError):
                self.carry_out(now_ms, is_patient=True)
        return self._retry_ms is None

    def carry_out(self, now_ms: int, is_patient: bool = False) -> Decision | None:
        """All that wait. Call it before any other change, which must not overtake them. Raises StoreError."""
        decision, self._retry_ms = None, None
        while self._waiting:
            may_wait = is_patient and all(now_ms < order.due_ms for order in self._waiting)
            if (planned := self._planned(self._waiting[0], may_wait)) is None:
                return None
            self._api.catalog.planned, others = planned, self._api.catalog.planned
            try:
                decision = self._waiting[0].change(now_ms)
            except StoreError:
                self._retry_ms = now_ms + RETRY_MS
                raise
            finally:
                self._api.catalog.planned = others
            self._waiting.popleft()
        return decision

    def _planned(self, order: _Order, may_wait: bool) -> dict[str, Planned] | None:
        """None if that is not ready, and may wait."""
        if order.sql is None:
            return {}
        if order.planning is None:
            beside = ThreadPoolExecutor(1, "order")
            order.planning = beside.submit(self._begin_planning([order.sql], True))
            beside.shutdown(wait=False)
            wait([order.planning], HOLD_S)
        if may_wait and not order.planning.done():
            return None
        return {} if order.planning.exception() else dict(order.planning.result())  # judging meets it again

    def _give(self, now_ms: int, order: _Order) -> Decision | None:
        self._waiting.append(order)
        with suppress(StoreError):
            return self.carry_out(now_ms, is_patient=True)
        return None
