"""By when a window's first report is promised, and when the base must stop waiting in order to keep that."""

from meshjoin.base.catalog import Catalog
from meshjoin.base.results.completeness import Window
from meshjoin.base.results.pace import Pace
from meshjoin.base.results.publisher import Publisher
from meshjoin.base.results.stalls import Stalls

MARGIN_MS = 700
MOST_DUE_TOGETHER = 500  # windows. So many can be answered in the last seconds before their deadline
WINDOW_MS, STATION_MS = 15, 0.1  # about twice what it takes to judge and answer one, and more by the station
NAMED_QUERIES = 3


class Deadlines:
    def __init__(
        self, catalog: Catalog, publisher: Publisher, allowed_ms: int, reserve_ms: int, now_ms: int
    ) -> None:
        self._catalog, self._publisher, self._allowed_ms = catalog, publisher, allowed_ms
        self.reserve_ms = reserve_ms
        self.back_ms = now_ms  # when the base was started: no deadline counts from before
        self.stalls, self.pace = Stalls(), Pace()
        self.hurried_before_ms = 0
        """A window that ended before this falls due in time for all the later ones to be answered."""
        self._windows_per_ms = 0.0

    @property
    def ready_ms(self) -> int:
        return max(self.back_ms, self._catalog.installed_ms)

    @property
    def watching_ms(self) -> int:
        """Since then the base has run without a break."""
        return max(self.back_ms, self.stalls.ended_ms)

    def note_outage(self) -> None:
        """Of the windows that ended while the base was away, only the newest can have their full time."""
        if per_ms := sum(1 / entry.query.windows.advance_ms for entry in self._catalog.owing):
            awaited_ms = max(2 * self._allowed_ms, round(MOST_DUE_TOGETHER / per_ms))
            self.hurried_before_ms = self.watching_ms - awaited_ms
            self._windows_per_ms = per_ms

    def promised_ms(self, end_ms: int) -> int:
        since_ms = max(end_ms, self.ready_ms)
        return since_ms + self.stalls.lost_since_ms(since_ms) + self._allowed_ms

    def due_ms(self, window: Window) -> int:
        due_ms = self._alone_due_ms(window)
        if (later := (self.hurried_before_ms - window.end_ms) * self._windows_per_ms) <= 0:
            return due_ms
        each_ms = WINDOW_MS + STATION_MS * len(window.entry.deployment.stations)
        return max(due_ms - round(later * each_ms), self.watching_ms)

    def _alone_due_ms(self, window: Window) -> int:
        allowed_ms, lead_ms = self._allowed_ms, self._publisher.lead_ms(window.entry)
        running_ms = max(self.ready_ms, self.stalls.ended_ms)
        is_first_since_start = window.start_ms < running_ms and not self._publisher.has_reported(window.entry)
        if lead_ms and (window.end_ms <= running_ms or is_first_since_start):
            lead_ms = allowed_ms  # such windows fall due together, on cold sandboxes
        margin_ms = MARGIN_MS + self.reserve_ms + min(lead_ms, allowed_ms // 6)
        return self.promised_ms(window.end_ms) - margin_ms - min(self.pace.lead_ms, allowed_ms // 4)

    def warnings(self, now_ms: int) -> list[str]:
        """Whatever holds a window up, and whether or not it has been opened."""
        owing = (each for each in self._catalog.owing if self._catalog.owes(each, each.next_start_ms))
        first = sorted((each.query.windows.end_of(each.next_start_ms), each.record.name) for each in owing)
        if not (names := [*{name: None for end_ms, name in first if self.promised_ms(end_ms) < now_ms}]):
            return []
        more = f" and {len(names) - NAMED_QUERIES:,} more" * (len(names) > NAMED_QUERIES)
        return [
            f"the reports of {', '.join(names[:NAMED_QUERIES])}{more} are past their deadline, and up to "
            f"{(now_ms - first[0][0]) // 1000:,} s behind: so are their alarms"
        ]
