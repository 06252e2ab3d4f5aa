"""Changes that are scheduled, or put back into a store that has lost them, where nobody waits for a failure.

While the store has no room they wait here, in order, just as they would wait for a base that was down.
Each keeps the time at which it was given, so it owes the same windows however late it is carried out.

A text is planned beside the loop. If that takes long, the base goes on with its other queries meanwhile, and
with the orders that need no plan and are of other names. A fast clock is slowed to real time before it can
use up the time that the text has for being installed.
"""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from meshjoin.base.catalog.admission import Decision
from meshjoin.base.catalog.batch import LEAST_BATCH
from meshjoin.base.catalog.edits import CatalogEdits, NoSuchQuery
from meshjoin.base.catalog.planning import Planned
from meshjoin.base.catalog.queries import INSTALL_MS
from meshjoin.query.statements import statement_name
from meshjoin.store.store import CatalogCopy, StoreError

RETRY_MS = 10_000  # each try runs admission, which takes seconds on a large mesh
HOLD_S = 1.0  # of real time, in which an ordinary text is planned

BeginPlanning = Callable[[list[str], bool], Callable[[], dict[str, Planned]]]


@dataclass(eq=False)
class _Order:
    change: Callable[[int], Decision | None]
    name: str = ""  # of its query, in lower case
    given_ms: int = 0  # at 0 no query runs, so the loop may as well wait for it
    sql: str | None = None
    planning: Future[dict[str, Planned]] | None = None
    lead_s: float = 0.0  # that the base's clock may have of real time, while it is planned


class Orders:
    def __init__(self, api: CatalogEdits, begin_planning: BeginPlanning, patient_until_ms: int) -> None:
        """The loop goes on without a plan only before `patient_until_ms`. In virtual time it never does."""
        self._api, self._begin_planning, self._patient_until_ms = api, begin_planning, patient_until_ms
        self._waiting = list[_Order]()
        self._expected: dict[str, None] = {}  # the texts of the batch that have yet to come
        self._batch: Future[dict[str, Planned]] | None = None
        self._retry_ms: int | None = None  # set while the store has no room
        self.is_restoring = False
        """The catalog lacks changes that have been confirmed, so nobody may be shown it."""

    def expect(self, texts: Sequence[str]) -> None:
        """They are about to be submitted. If they are many, they are planned and priced together."""
        self._expected, self._batch = dict.fromkeys(texts if len(texts) >= LEAST_BATCH else ()), None

    def submit(self, now_ms: int, sql: str, submitted_ms: int | None = None) -> Decision | None:
        """None if it has to wait."""
        given_ms = now_ms if submitted_ms is None else submitted_ms
        submit, name = partial(self._api.submit, sql=sql, submitted_ms=given_ms), statement_name(sql) or ""
        return self._give(now_ms, _Order(submit, name.lower(), given_ms, sql))

    def drop(self, now_ms: int, name: str, dropped_ms: int | None = None) -> None:
        """To drop a query that was refused is no error."""

        def drop(at_ms: int) -> None:
            with suppress(NoSuchQuery):
                self._api.drop(at_ms, name, now_ms if dropped_ms is None else dropped_ms)

        self._give(now_ms, _Order(drop, name.lower(), now_ms))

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
        decision, self._retry_ms, passed = None, None, set[str]()
        may_wait = is_patient and now_ms < self._patient_until_ms and all(o.given_ms for o in self._waiting)
        for order in list(self._waiting):
            decision, planned = None, None
            if order.name not in passed and not self._needs_a_plan(order):
                planned = dict[str, Planned]()
            elif order.sql and not passed:
                planned = self._planned(now_ms, order, order.sql, may_wait)
            if planned is None:
                passed.add(order.name)
                continue
            self._api.catalog.planned, others = planned, self._api.catalog.planned
            try:
                decision = order.change(now_ms)
            except StoreError:
                self._retry_ms = now_ms + RETRY_MS
                raise
            finally:
                self._api.catalog.planned = others
            self._waiting.remove(order)
        return decision

    def _needs_a_plan(self, order: _Order) -> bool:
        """Under the name of a running query, a text is not even judged."""
        known = self._api.catalog.latest(order.name)
        return bool(order.sql) and not (known and known.state == "running")

    def _planned(self, now_ms: int, order: _Order, sql: str, may_wait: bool) -> dict[str, Planned] | None:
        """None if that is not ready, and may wait."""
        lead_s = now_ms / 1000 - time.monotonic()
        if order.planning is None:
            order.planning = self._from_the_batch(sql) if sql in self._expected else self._plan([sql])
            order.lead_s = lead_s + max(order.given_ms + INSTALL_MS // 2 - now_ms, 0) / 1000
            wait([order.planning], HOLD_S)
        if may_wait and not wait([order.planning], min(lead_s - order.lead_s, HOLD_S)).done:
            return None
        return {} if order.planning.exception() else dict(order.planning.result())  # judging meets it again

    def _plan(self, texts: list[str]) -> Future[dict[str, Planned]]:
        beside = ThreadPoolExecutor(1, "order")
        planning = beside.submit(self._begin_planning(texts, True))
        beside.shutdown(wait=False)
        return planning

    def _from_the_batch(self, sql: str) -> Future[dict[str, Planned]]:
        planning = self._batch or self._plan([*self._expected])
        del self._expected[sql]
        self._batch = planning if self._expected else None
        return planning

    def _give(self, now_ms: int, order: _Order) -> Decision | None:
        self._waiting.append(order)
        with suppress(StoreError):
            return self.carry_out(now_ms, is_patient=True)
        return None
