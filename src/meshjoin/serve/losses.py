"""Works out, on a client, which windows a loss of the base's reports has left it without.

The base says up to which window each query does not come again. Only the reader knows what it has had.
"""

from collections import defaultdict
from typing import NamedTuple

from meshjoin.serve.schemas import Epoch, Report

FOR_GOOD = "hole", "retired", "marked"  # the causes for which no revision is to be expected
MOST_OPEN = 1_000  # of a query's windows. A dead node would add to them for ever


class Lacked(NamedTuple):
    """A query's windows that end after the one time, and by the other. A question can fetch them."""

    query: str
    after_ms: int | None  # None if this reader has had no report of the query, so it cannot tell
    until_ms: int


class Loss(NamedTuple):
    epoch: Epoch
    lacked: list[Lacked]

    def __str__(self) -> str:
        def when(time_ms: int) -> str:
            return f"{time_ms / 1000:.0f} s"

        spans = (
            f"{query} {'' if after_ms is None else f'after {when(after_ms)} and '}up to {when(until_ms)}"
            for query, after_ms, until_ms in self.lacked
        )
        return (
            f"the base has lost its reports after #{self.epoch.follows}, and reports every window that ends "
            f"after {when(self.epoch.resumes_ms)}. "
            f"Earlier ones that do not come: {', '.join(spans) or 'none known'}"
        )


class _OfQuery:
    def __init__(self) -> None:
        self.newest_ms: int | None = None  # the end of a window
        self.open: dict[int, int] = {}  # by the end of each that awaits a revision: its first report, or 0
        self.older: tuple[int, int] | None = None  # of those beyond MOST_OPEN: the first end, the last report

    def note(self, report: Report) -> None:
        end_ms = report.window_end_ms
        if not report.revision:
            self.newest_ms = max(self.newest_ms or 0, end_ms)
        if not report.failure and all(each.cause in FOR_GOOD for each in report.missing):
            self.open.pop(end_ms, None)
        elif not report.revision or end_ms not in self.open:
            self.open[end_ms] = 0 if report.revision else report.report
        if len(self.open) > MOST_OPEN:
            first = self.open.pop(end_ms := next(iter(self.open)))
            older_ms, last = self.older or (end_ms, first)
            self.older = min(older_ms, end_ms), max(last, first)

    def give_up(self, query: str, follows: int, until_ms: int) -> Lacked | None:
        """What it has not had, and what awaits a revision from a store that no longer has the window."""

        def is_void(first: int) -> bool:
            return first > follows or not follows

        void_ms = [end_ms for end_ms, first in self.open.items() if is_void(first)]
        self.open = {end_ms: first for end_ms, first in self.open.items() if not is_void(first)}
        if self.older and is_void(self.older[1]):
            void_ms.append(self.older[0])
            self.older = (self.older[0], follows) if follows else None
        newest_ms, self.newest_ms = self.newest_ms, max(self.newest_ms or 0, until_ms)
        if newest_ms is None:
            return None if follows else Lacked(query, None, until_ms)
        after_ms = min([newest_ms, *(end_ms - 1 for end_ms in void_ms)])
        return Lacked(query, after_ms, until_ms) if after_ms < until_ms else None


class Holdings:
    """What one reader has had. `query` is the only one that it reads, if any."""

    def __init__(self, query: str = "") -> None:
        self._only, self._queries = query.lower(), defaultdict[str, _OfQuery](_OfQuery)

    def note(self, report: Report) -> None:
        self._queries[report.query.lower()].note(report)

    def loss_in(self, epoch: Epoch) -> Loss:
        lacked = (
            self._queries[query.lower()].give_up(query, epoch.follows, until_ms)
            for query, until_ms in epoch.resumes_ms_by_query.items()
            if until_ms and self._only in ("", query.lower())
        )
        return Loss(epoch, list(filter(None, lacked)))
