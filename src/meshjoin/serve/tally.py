"""Running totals over everything that the base has published, and the last few reports.

They are counted from the store, so a restart of the base loses none: it only counts them again.
"""

import threading
from collections import Counter, deque
from itertools import takewhile

from meshjoin.base.archive import Archive
from meshjoin.base.store import Report
from meshjoin.serve.schemas import Delay

RECENT_REPORTS = 1_000  # so that streams that are keeping up need not each read the store
RECENT_WINDOWS = 2_000  # for the delay: under half an hour of 40 queries


class Tally:
    def __init__(self, archive: Archive) -> None:
        self.last_report = 0
        self._archive = archive
        self._lock = threading.Lock()
        self._reports = Counter[tuple[str, str, bool]]()
        self._rows = Counter[str]()
        self._newest: dict[str, Report] = {}
        self._recent: dict[int, Report] = {}
        self._delays_ms = deque[int](maxlen=RECENT_WINDOWS)

    def catch_up(self) -> None:
        with self._lock:
            while page := self._archive.reports(after=self.last_report):
                for report in page:
                    self._count(report)

    def following(self, after: int, most: int) -> list[Report]:
        """The reports that come next, as far as they are still held. It never waits."""
        held = (self._recent.get(number) for number in range(after + 1, after + 1 + most))
        return [report for report in takewhile(bool, held) if report]

    def newest(self, query: str) -> Report | None:
        """The last word on the query's newest window."""
        return self._newest.get(query)

    def reports(self) -> Counter[tuple[str, str, bool]]:
        """By query, status and whether the report was a revision."""
        with self._lock:
            return self._reports.copy()

    def rows(self) -> Counter[str]:
        with self._lock:
            return self._rows.copy()

    def windows(self) -> Counter[str]:
        """By the status of their first report."""
        windows = Counter[str]()
        for (_, status, revised), count in self.reports().items():
            windows[status] += 0 if revised else count
        return windows

    def delay(self) -> Delay | None:
        with self._lock:
            delays_ms = sorted(self._delays_ms)
        if not delays_ms:
            return None
        p50_ms, p99_ms = (delays_ms[len(delays_ms) * percent // 100] for percent in (50, 99))
        return Delay(p50_ms=p50_ms, p99_ms=p99_ms, max_ms=delays_ms[-1])

    def _count(self, report: Report) -> None:
        self._reports[report.query, report.status, report.revision > 0] += 1
        self._rows[report.query] += report.rows
        if report.revision == 0:
            self._delays_ms.append(report.reported_at - report.window_end)
        if report.window_start >= self._newest.get(report.query, report).window_start:
            self._newest[report.query] = report
        self._recent[report.report] = report
        self._recent.pop(report.report - RECENT_REPORTS, None)
        self.last_report = report.report
