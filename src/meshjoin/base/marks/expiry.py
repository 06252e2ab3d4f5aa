"""Hands a station back to the mesh once its marks lie behind a query's windows.

Its marks are stored again as they are, with the present time. That renews the queries which read its table,
like any edit. Their plans only become what they once were, so no budget is asked. This only saves energy.
A correction that an earlier release stored is stored again too, and is exact from then on.
No operator is behind it, so it never overrules marks that a gateway brings back: see `changes.stamps`.
"""

from concurrent.futures import Future
from contextlib import suppress
from itertools import groupby

from meshjoin.base.catalog.renewing import Outdated, Renewing
from meshjoin.base.catalog_api import CatalogApi
from meshjoin.base.marks.edits import as_of
from meshjoin.base.results.workers import Workers
from meshjoin.query.marks import PREFIX, as_lookup, marks_in
from meshjoin.query.pushdown.marked import bearing
from meshjoin.store.store import StoreError, TableVersion

LOOK_MS = 60_000
VOUCHED_MS = 600_000  # for the gateways to show their journals: only an unchanged catalog is restored exactly


class Expiry:
    def __init__(self, catalog_api: CatalogApi, workers: Workers) -> None:
        self._catalog_api, self._catalog, self._workers = catalog_api, catalog_api.catalog, workers
        self._due_ms: int | None = None
        self._planning: tuple[int, TableVersion, Future[Renewing]] | None = None

    def step(self, now_ms: int) -> None:
        """Call it only while the catalog may be changed."""
        if self._due_ms is None or self._catalog_api.may_lack_users:
            self._due_ms, self._planning = now_ms + VOUCHED_MS, None
        if now_ms >= self._due_ms and not self._planning:
            self._due_ms = now_ms + LOOK_MS
            if table := self._next_version(now_ms):
                renewing = self._catalog_api.begin_renewing(now_ms, table.name, table.lookup)
                self._planning = (
                    self._catalog.tables_version,
                    table,
                    self._workers.start("marks", renewing.finish),
                )
        if self._planning and self._planning[2].done():
            (version, table, planned), self._planning = self._planning, None
            if version == self._catalog.tables_version and not planned.exception():
                with suppress(StoreError, Outdated):  # it is tried again
                    self._catalog_api.renew(now_ms, table.name, table.lookup, planned.result())

    def _next_version(self, now_ms: int) -> TableVersion | None:
        for node, group in groupby(marks_in(self._catalog.deployment_with(None).lookups), lambda m: m.node):
            later = as_of(own := list(group), now_ms)
            if any(each.is_rounded and each.undone_ms is None and not each.is_bad for each in own):
                return self._catalog.next_version(now_ms, f"{PREFIX}{node}", as_lookup(later))
            for version in self._catalog.running if any(each.end_ms <= now_ms for each in own) else ():
                before, after = (
                    {m.is_bad for m in bearing(each, version.query.windows)} for each in (own, later)
                )
                if before != after and own[0].table.lower() in version.answerer.tables:
                    return self._catalog.next_version(now_ms, f"{PREFIX}{node}", as_lookup(later))
        return None
