"""Brings a deployment's incomplete windows back from the store, newest first, while its base already runs.

One dead gauge keeps days of windows open, and to read those and their evidence can take a minute. A start,
a takeover and a change of the fleet would each put off the new windows for as long. So they are read a piece
at a time. A window comes only after all its evidence. Until the last has, the store must let nothing go.
"""

import time
from collections.abc import Callable, Iterator

from meshjoin.base.catalog import Catalog
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.store.store import Report, Store

REPORTS_AT_ONCE = 1_000
EVIDENCE_AT_ONCE_MS = 600_000
HURRYING_S = 1.0  # of the processor, in each step, while a window that has ended waits for its evidence


class Reload:
    def __init__(
        self, store: Store, catalog: Catalog, evidence: Evidence, since_ms: int, floor_ms: int, kept_ms: int
    ) -> None:
        """Of the windows that have ended since then, each with the evidence from `kept_ms` before its start.
        And in any case, of the evidence from `floor_ms` on."""
        self._store, self._catalog, self._evidence = store, catalog, evidence
        self._since_ms, self._floor_ms, self._kept_ms = since_ms, floor_ms, kept_ms
        self._next_report = store.newest_report()
        self._revised: set[tuple[int, int]] = set()  # by query and start
        self._found: list[Report] = []  # which wait for their evidence
        self._versions = {entry.record.id: entry for entry in catalog.owing}
        self._panes: Iterator[None] | None = None  # while those are being read

    @property
    def has_the_present(self) -> bool:
        """All the evidence of the windows that are under way. That comes first, but for long totals."""
        has_long = any(entry.is_long for entry in self._catalog.owing)
        return self._evidence.whole_from_ms <= self._floor_ms and not has_long

    @property
    def is_done(self) -> bool:
        return self._evidence.whole_from_ms <= self._floor_ms and not (self._next_report or self._found)

    def hurry(self, start_ms: int) -> None:
        """Reads for a while, towards the evidence of a window that began then. Raises StoreError."""
        needed_ms, until_s = start_ms - self._kept_ms, time.thread_time() + HURRYING_S
        while not self.has_reached(start_ms):
            self._evidence.reach_back(max(needed_ms, self._evidence.whole_from_ms - EVIDENCE_AT_ONCE_MS))
            if time.thread_time() >= until_s:
                return

    def has_panes(self, begin: Callable[[], Iterator[None]], is_hurried: bool) -> bool:
        """Reads a piece of the long totals', or reads for a while. After a StoreError it begins anew."""
        pieces, self._panes = self._panes or begin(), None
        until_s = time.thread_time() + HURRYING_S * is_hurried
        for _ in pieces:
            if time.thread_time() >= until_s:
                self._panes = pieces
                return False
        return True

    def has_reached(self, start_ms: int) -> bool:
        return self._evidence.whole_from_ms <= start_ms - self._kept_ms

    def next_piece(self) -> list[Report]:
        """The latest reports of windows that can now be judged. Raises StoreError, and can be repeated."""
        if new := next((each.query_id for each in self._found if each.query_id not in self._versions), None):
            self._versions[new] = self._catalog.entry(new)  # an ended version must be planned, which is slow
            return []
        short = (each for each in self._found if not self._versions[each.query_id].is_long)
        needed_ms = min([self._floor_ms, *(each.window_start - self._kept_ms for each in short)])
        if needed_ms < (held_ms := self._evidence.whole_from_ms):
            self._evidence.reach_back(max(needed_ms, held_ms - EVIDENCE_AT_ONCE_MS))
            return []
        found, self._found = self._found, self._open_in_next_page() if self._next_report else []
        return found

    def _open_in_next_page(self) -> list[Report]:
        floor_ms, found = self._store.floor.windows_ms, []
        page = self._store.reports_back_from(self._next_report, REPORTS_AT_ONCE)
        for report in page:
            window = report.query_id, report.window_start
            is_open = not (report.final or window in self._revised) and self._catalog.may_reopen(report)
            if is_open and report.window_end >= max(self._since_ms, floor_ms):
                found.append(report.parsed())
            if report.revision:
                self._revised.add(window)
        self._next_report = page[-1].follows if page and page[-1].reported_at >= self._since_ms else 0
        return found
