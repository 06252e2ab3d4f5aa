"""How much of the past the store may let go: what is older than the period kept, and needed by nothing.

A window needs its reports and readings until it is final, whether in memory or evicted. Only two kinds are
given up, once they are older than that period: one that waits for nobody but retired nodes, and one that has
failed in every try until then.
"""

import sys
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from meshjoin.alarms.receivers import stored_receivers
from meshjoin.alarms.records import past_events
from meshjoin.base.catalog import Catalog
from meshjoin.base.derived.runner import FOLLOWED, open_starts_ms
from meshjoin.base.past.questions import Questions
from meshjoin.base.results.evicted import saved_spans
from meshjoin.base.results.windows import KEPT_MS, Windows
from meshjoin.deployment import BASE, DAY_MS, Deployment
from meshjoin.query.sql.statement import read_windows
from meshjoin.store.retention import remove_before
from meshjoin.store.store import Store

NAMED_NODES = 10
_FETCHING = "old windows are still being fetched"


class Keeping(NamedTuple):
    period_ms: int
    unsent_ms: int | None = None  # when the first report that the MQTT broker lacks was published


class Retention:
    def __init__(
        self, deployment: Deployment, store: Store, catalog: Catalog, windows: Windows, past: Questions
    ) -> None:
        self._deployment, self._store, self._windows, self._past = deployment, store, windows, past
        self._catalog = catalog
        self.warnings: list[str] = []
        self.heard_ms = 0
        """When a node last was. A gateway takes a frame only if its sender's clock agrees with its own."""

    @property
    def is_ready(self) -> bool:
        return bool(self.heard_ms) and not self._windows.is_reloading

    def step(self, now_ms: int, keeping: Keeping) -> bool:
        """Returns whether anything went, and so more may. Raises StoreError.

        The period counts back from the last report, so a base that has long been off does not wake empty.
        The nodes must bear that time out, since the clocks of a base and its gateway may leap together."""
        if self._windows.is_reloading:
            return False
        sure_ms = min(now_ms, self._store.last_reported_ms() or now_ms, self.heard_ms)
        due_ms = sure_ms - keeping.period_ms
        needs_ms = self._needs_ms(due_ms, keeping)
        self.warnings = [
            f"the store keeps {(due_ms - from_ms) // DAY_MS:,} days more than `keep_days`, since {why}"
            for why, from_ms in needs_ms.items()
            if from_ms <= (min(due_ms, self._under_way_ms(now_ms)) if why == _FETCHING else due_ms) - DAY_MS
        ]
        paused_ms = (each.query.windows.first_ending_from(now_ms) for each in self._catalog.paused(now_ms))
        before_ms = min(due_ms, *needs_ms.values(), *paused_ms)
        told = min((each.done for each in self._store.read(stored_receivers)), default=sys.maxsize)
        events = self._store.read(lambda db: past_events(db, before_ms, told))
        return remove_before(self._store, before_ms, KEPT_MS, events)

    def _under_way_ms(self, now_ms: int) -> int:
        """The start of the longest window that is. It may rightly outlast the period."""
        return min(
            (each.query.windows.first_ending_from(now_ms) for each in self._catalog.owing), default=now_ms
        )

    def _needs_ms(self, due_ms: int, keeping: Keeping) -> dict[str, int]:
        needs_ms = {_FETCHING: self._windows.evidence.ledger.floor_ms}
        if (asked_ms := self._past.first_asked_about_ms) is not None:
            needs_ms["a question about that time is unfinished"] = asked_ms
        if self._past.scheduled and (from_ms := self._past.scheduled.keeps_from_ms) is not None:
            needs_ms["the archive has yet to be given those readings"] = from_ms
        if keeping.unsent_ms is not None:
            needs_ms["the MQTT broker has yet to take those reports"] = keeping.unsent_ms
        stations = self._deployment.stations
        awaited = sorted(
            (first_ms, stations[index].node)
            for index, (first_ms, _) in saved_spans(self._store).items()
            if first_ms < due_ms and index != BASE and not stations[index].is_absent
        )
        if awaited:
            nodes = ", ".join(str(node) for _, node in awaited[:NAMED_NODES])
            needs_ms[f"windows wait for nodes such as {nodes}: retire those that will not return"] = awaited[
                0
            ][0]
        starts_ms = [each.next_start_ms for each in self._catalog.derived]
        starts_ms += self._revisable_starts_ms(min(due_ms, *needs_ms.values()), due_ms)
        return needs_ms | ({"a query reads those reports": min(starts_ms)} if starts_ms else {})

    def _revisable_starts_ms(self, settled_ms: int, due_ms: int) -> Iterator[int]:
        """Of the open windows over reports whose inputs may still be revised, or have just been.

        No window of the mesh that ends before `settled_ms` will be."""
        store, catalog = self._store, self._catalog
        if not catalog.has_derived:
            return
        unfollowed = "SELECT window_end FROM reports WHERE report > ? AND reported_at >= ? ORDER BY 1 LIMIT 1"
        bounds = store.state(FOLLOWED) or 0, due_ms
        settled_ms = min(
            [settled_ms, *(ms for (ms,) in store.read(lambda db: [*db.execute(unfollowed, bounds)]))]
        )
        for record in catalog.records:
            if (
                record.admitted
                and catalog.is_derived(record.id)
                and settled_ms <= (record.dropped_ms or settled_ms)
            ):
                windows = read_windows(record.sql, catalog.settings.start_unix_ms)
                from_ms = max(windows.first_ending_from(settled_ms), store.floor.windows_ms)
                yield from store.read(partial(open_starts_ms, record.id, from_ms, due_ms))
