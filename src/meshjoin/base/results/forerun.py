"""Fetches ahead what a window that is under way lacks, for a new table or a query that begins at once.

No round has vouched for those blocks before they reached the nodes, so all of that span must come from the
logs. For a long window on a large mesh that takes more than the minute after its end. So it is asked for as
soon as it is known how far it reaches, with the air time that is left over. This only saves time: the window
is still proved when it ends, from whatever has arrived. See journal/decisions/changed-table.md.

The same goes for each pane of a water day or of a week's total. If one is lost it is asked for at once, since
its source may have overwritten it by the window's end, or have been destroyed. And so for `lost_slices`.
"""

from meshjoin.base.catalog import INSTALL_MS, Catalog, Entry
from meshjoin.base.repair.needs import Needs, gathered
from meshjoin.base.results.completeness import CompletenessCheck, Standing, Window
from meshjoin.base.results.lost_slices import owes_slices
from meshjoin.node.subtotals import SHORT_WINDOW_MS
from meshjoin.planner.placement import pane_ms

SPREAD_MS = INSTALL_MS // 2  # after a load, by when its blocks have nearly always reached the nodes


class Forerun:
    def __init__(self, catalog: Catalog, completeness: CompletenessCheck) -> None:
        self._catalog, self._completeness = catalog, completeness
        self._begun: dict[tuple[Entry, int, int], Window] = {}  # the parts that no more rounds will cover

    @property
    def _owing(self) -> list[Entry]:
        """The window that is under way. Evidence is kept for no other, so no answer would end the asking."""
        return [entry for entry in self._catalog.owing if self._catalog.owes(entry, entry.next_start_ms)]

    @property
    def entries(self) -> list[Entry]:
        """Those with long panes, and those that have taken over a window and have yet to report it."""
        return self._begun_early(self._owing)

    def _begun_early(self, owing: list[Entry]) -> list[Entry]:
        return [
            entry
            for entry in owing
            if _has_long_panes(entry)
            or (
                (entry.record.renews or entry.record.at_once)
                and entry.next_start_ms == entry.unbroken_from_ms < entry.record.submitted_ms
                and not self._completeness.is_digested(entry)
            )
        ]

    @property
    def has_work(self) -> bool:
        return (
            bool(self.entries)
            or any(e.leavers_since(e.next_start_ms) for e in self._catalog.owing)
            or any(owes_slices(each) for own in (self._completeness.running or {}).values() for each in own)
        )

    def needs(self, now_ms: int, standing: Standing) -> Needs:
        """Only of sources within reach. The others are sought when the window ends."""
        earlier, self._begun, owing = self._begun, {}, self._owing
        for entry in self._begun_early(owing):
            start_ms, is_paned = entry.next_start_ms, _has_long_panes(entry)
            until_ms = _overdue_until_ms(entry, now_ms) if is_paned else _uncovered_until_ms(entry)
            if start_ms < until_ms <= now_ms < entry.query.windows.end_of(start_ms):
                part = entry, start_ms, until_ms
                window = self._begun[part] = earlier.get(part) or Window(*part)
                watched = list(window.needs) if is_paned and part in earlier else window.involved
                if self._completeness.has_news(window, watched):
                    self._completeness.find_needs(window, standing)
        each = [need for window in self._begun.values() for need in window.needs.items()]
        for entry in owing:
            each += self._completeness.leavers.last_needs(entry, standing.reachable)
        within_reach = gathered((index, need) for index, need in each if standing.reachable[index])
        return self._slices(now_ms, standing, owing) | within_reach

    def _slices(self, now_ms: int, standing: Standing, owing: list[Entry]) -> Needs:
        """Whose batches have had their time, of the versions that have reached the nodes."""
        completeness, spread_ms = self._completeness, now_ms - SPREAD_MS
        if not (entries := [entry for entry in owing if entry.record.submitted_ms <= spread_ms]):
            return {}
        due_ms = now_ms - entries[0].deployment.settings.deadline_ms
        return completeness.lost_slices.needs(entries, completeness.running or {}, due_ms, standing.reachable)


def _has_long_panes(entry: Entry) -> bool:
    return entry.is_pieced and entry.query.is_by_pane and pane_ms(entry.query) > SHORT_WINDOW_MS


def _overdue_until_ms(entry: Entry, now_ms: int) -> int:
    """The end of the last pane whose batches have had their time, once the nodes can be asked for panes.

    The base keeps a new version's old panes only from the next round on, so it must not ask before that."""
    due_ms = now_ms - entry.deployment.settings.deadline_ms
    is_ready = min(now_ms - SPREAD_MS, due_ms) >= entry.record.submitted_ms
    return due_ms - due_ms % pane_ms(entry.query) if is_ready else 0


def _uncovered_until_ms(entry: Entry) -> int:
    """A source works out its summary of a pane from its log, when the pane ends."""
    spread_ms, query = entry.record.submitted_ms + SPREAD_MS, entry.query
    return spread_ms - spread_ms % pane_ms(query) if query.is_by_pane else spread_ms
