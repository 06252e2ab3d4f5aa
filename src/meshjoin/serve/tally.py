"""The last few reports, and totals over everything that the base has published.

All of it comes from the store, so a restart of the base loses none. The store keeps the totals itself, so
a restart takes no longer at the end of a season than at its start.
"""

import threading
from collections import Counter, deque

from meshjoin.base.results.published import Published
from meshjoin.serve.schemas import Delay
from meshjoin.store.epochs import Epoch
from meshjoin.store.store import Report

RECENT_REPORTS = 1_000  # so that streams that are keeping up need not each read the store
RECENT_WINDOWS = 2_000  # for the delay: under half an hour of 40 queries


class Tally:
    def __init__(self, archive: Published) -> None:
        self._archive = archive
        self._lock = threading.Lock()
        self._newest: dict[str, Report] = {}
        self._recent: dict[int, Report] = {}  # by the number of the report before it
        self._delays_ms = deque[int](maxlen=RECENT_WINDOWS)
        self._floor = 0  # the last report that has been removed
        self.epochs: list[Epoch] = []
        """They are never older than the reports."""
        recent = archive.latest_reports(limit=RECENT_WINDOWS)
        self.last_report = recent[0].follows if recent else 0
        self._note_epochs()
        for record in archive.queries():
            if report := archive.newest(record.id):
                self._note_newest(report)

    def catch_up(self) -> None:
        with self._lock:
            while page := self._archive.kept_reports(self.last_report):
                self._note_epochs()
                for report in page:
                    self._note(report)
            self._note_epochs()
            if (floor := self._archive.floor().report) != self._floor:
                self._floor = floor
                self._recent = {follows: r for follows, r in self._recent.items() if r.report > floor}
                self._newest = {name: r for name, r in self._newest.items() if r.report > floor}

    def following(self, after: int, most: int) -> list[Report]:
        """The reports that come next, as far as they are still held. It never waits."""
        held: list[Report] = []
        while len(held) < most and (report := self._recent.get(after)):
            held.append(report)
            after = report.report
        return held

    def newest(self, query: str) -> Report | None:
        """The last word on the query's newest window."""
        return self._newest.get(query)

    def reports(self) -> dict[tuple[str, str, bool], int]:
        """By query, status and whether the report was a revision."""
        return {(t.query, t.status, t.revised): t.reports for t in self._archive.totals()}

    def rows(self) -> Counter[str]:
        rows = Counter[str]()
        for total in self._archive.totals():
            rows[total.query] += total.rows
        return rows

    def windows(self) -> Counter[str]:
        """By the status of their first report."""
        windows = Counter[str]()
        for total in self._archive.totals():
            windows[total.status] += 0 if total.revised else total.reports
        return windows

    def delay(self) -> Delay | None:
        with self._lock:
            delays_ms = sorted(self._delays_ms)
        if not delays_ms:
            return None
        p50_ms, p99_ms = (delays_ms[len(delays_ms) * percent // 100] for percent in (50, 99))
        return Delay(p50_ms=p50_ms, p99_ms=p99_ms, max_ms=delays_ms[-1])

    def _note_epochs(self) -> None:
        self.epochs = [epoch for epoch in self._archive.epochs() if epoch.number > self._floor]

    def _note(self, report: Report) -> None:
        if report.revision == 0:
            self._delays_ms.append(report.reported_at - report.window_end)
        self._note_newest(report)
        self._recent[report.follows] = report
        if len(self._recent) > RECENT_REPORTS:
            del self._recent[next(iter(self._recent))]
        self.last_report = report.report

    def _note_newest(self, report: Report) -> None:
        """By its end, since that of a longer text may start sooner. In a tie, the later text's."""
        both = report, self._newest.get(report.query, report)
        self._newest[report.query] = max(both, key=lambda each: (each.window_end, each.query_id, each.report))
