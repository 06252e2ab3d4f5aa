"""Opens each window when it ends, proves what it can, publishes in order, and revises later.

A window is published as soon as it is complete, or as soon as everything that it lacks has been
found to be out of reach, and in any case by its deadline. If it is incomplete it stays open, and is
revised when the sources that it names come back.
"""

from dataclasses import dataclass, field

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.ledger import Ledger, Span
from meshjoin.base.proof import Cause, Gaps, View, find_gaps
from meshjoin.base.reach import ENOUGH_MISSED
from meshjoin.base.results.publisher import Publisher, Statement
from meshjoin.base.steering import Steering
from meshjoin.base.store import Report, Store, StoreError
from meshjoin.deployment import Deployment

HORIZON_MS = 24 * 3_600_000
"""How long an incomplete window is kept open for its sources to return."""

DEADLINE_MARGIN_MS = 1_500
LAST_ASKS_SHARE = 0.4  # of the deadline: with less left than this, there may be time for only one more ask
DORMANT_TRIPS = 3.5  # or with time for only so many. Then partners that have said nothing are asked too
LAST_TRIPS = 2.5  # and then those that have given only bounds
MOST_PARTNERS_WOKEN = 60
LONGEST_UNREVISED_MS = 150_000
KEPT_MS = 600_000  # of the ledger, beyond what windows need: series are anchored on it
CACHED_VIEWS = 64

Needs = dict[int, list[Span]]
"""By station: the spans for which it should be asked."""


@dataclass(eq=False)
class Window:
    entry: Entry
    start_ms: int
    end_ms: int
    latest: Report | None = None
    gaps: Gaps | None = None
    wanted: np.ndarray = field(default_factory=lambda: np.zeros(0, int))  # stations that may yet fill gaps
    judged_at: int = -1  # the ledger's version
    revised_ms: int = 0
    published: bool = False  # as last judged


class Reporter:
    def __init__(
        self, deployment: Deployment, store: Store, catalog: Catalog, steering: Steering, now_ms: int
    ) -> None:
        self.back_ms = now_ms  # when the base last began to run: no deadline counts from before
        self._due = np.zeros(len(deployment.stations), bool)
        self._steering = steering
        self._siting = steering.siting
        self._usage = steering.usage
        self._deployment = deployment
        self._publisher = Publisher(store, catalog)
        self._catalog = catalog
        self._reach = steering.reach
        self._live: dict[Entry, list[Window]] = {}
        self._open = [
            Window(
                catalog.entry(report.query_id),
                report.window_start,
                report.window_end,
                report,
                revised_ms=now_ms,
            )
            for report in store.open_reports(min(now_ms, store.last_reported_ms()) - HORIZON_MS - KEPT_MS)
        ]
        self._views: dict[tuple[int, int], View] = {}
        self.ledger = Ledger(deployment, store, self._floor_ms(now_ms))

    @property
    def waiting(self) -> bool:
        """Whether any window has ended and has no report yet."""
        return any(self._live.values())

    @property
    def incomplete_windows(self) -> int:
        return len(self._open)

    def next_deadline_ms(self) -> int | None:
        return min(
            (self._deadline_ms(windows[0]) for windows in self._live.values() if windows), default=None
        )

    def unheard(self, stations: np.ndarray, start_ms: int, end_ms: int) -> list[int]:
        """Those of the mask that have said nothing about some part of the span."""
        return np.flatnonzero(
            stations & View(self.ledger, start_ms, end_ms, self._deployment.width).unheard
        ).tolist()

    def open_windows(self, now_ms: int, end_ms: int, due: np.ndarray) -> None:
        """Those that ended by `end_ms`. The `due` sources have watches, and so should have spoken."""
        self._due = due
        self._catalog.retire(now_ms)
        self._live = {entry: self._live.get(entry, []) for entry in self._catalog.owing}
        for entry, windows in self._live.items():
            query = entry.join.query
            start_ms = windows[-1].start_ms + query.advance_ms if windows else entry.next_start_ms
            until_ms = self._siting.latest_round_ms(entry.join, end_ms)
            while start_ms + query.size_ms <= until_ms and self._catalog.owes(entry, start_ms):
                windows.append(Window(entry, start_ms, start_ms + query.size_ms))
                start_ms += query.advance_ms
        self._open = [window for window in self._open if not window.entry.record.suspended]
        expired = [window for window in self._open if window.end_ms <= now_ms - HORIZON_MS]
        for window in expired:
            self._judge(now_ms, window)
            window.wanted = window.wanted[:0]  # so that its last revision says that no more will follow
        if self._publish(now_ms, expired):
            self._open = [window for window in self._open if window.end_ms > now_ms - HORIZON_MS]
        self._views.clear()
        self.ledger.forget_before(self._floor_ms(now_ms))

    def settle(self, now_ms: int) -> tuple[Needs, Needs]:
        """Publishes the first reports that are ready or due. Returns what the others cannot do without,
        and all that they lack. What an outage has kept back can follow in a revision.
        """
        needs: dict[tuple[int, int], set[int]] = {}
        pressing: dict[tuple[int, int], set[int]] = {}
        ready = []
        for entry, windows in self._live.items():
            windows[:] = [window for window in windows if self._catalog.owes(entry, window.start_ms)]
            in_turn = True
            for window in windows:
                asks, left_ms = self._judge(now_ms, window), self._deadline_ms(window) - now_ms
                is_settled = not len(asks) and (not len(window.wanted) or now_ms >= self._reach.certain_ms)
                in_turn = in_turn and (is_settled or left_ms <= 0)
                if in_turn:
                    ready.append(window)
                    continue
                span, stations = (window.start_ms, window.end_ms), set(asks.tolist())
                stations.update(self._partners_to_wake(window, asks, left_ms))
                needs.setdefault(span, set()).update(stations)
                pressing.setdefault(span, set()).update(self._not_kept_back(window, stations))
        if self._publish(now_ms, sorted(ready, key=lambda window: window.end_ms)):
            for window in ready:
                self._live[window.entry].remove(window)
            self._open += [window for window in ready if len(window.wanted)]
        return self._spans_of(pressing), self._spans_of(needs)

    def catch_up(self, now_ms: int) -> Needs:
        """Revises the incomplete windows that have got all they can for now. Returns what the rest lack."""
        needs: dict[tuple[int, int], set[int]] = {}
        ready, spoke = [], self.ledger.changed_at
        away = self._reach.out_of_reach(now_ms)
        for window in self._open:
            unchanged = window.published and (spoke[window.wanted] <= window.judged_at).all()
            if unchanged and (away[window.wanted] >= window.end_ms).all():
                continue
            if len(asks := self._judge(now_ms, window)):
                needs.setdefault((window.start_ms, window.end_ms), set()).update(asks.tolist())
            # One source whose fate stays open must not keep all the others named.
            if not len(asks) or now_ms - window.revised_ms > LONGEST_UNREVISED_MS:
                ready.append(window)
        if self._publish(now_ms, ready):
            finished = {window for window in ready if not len(window.wanted)}
            self._open = [window for window in self._open if window not in finished]
        return self._spans_of(needs)

    def _judge(self, now_ms: int, window: Window) -> np.ndarray:
        """Finds the window's gaps, and returns the stations that are worth asking about them."""
        window.published = False
        if window.judged_at < 0 or window.gaps:
            join, view = window.entry.join, self._view(window)
            joined = self._siting.joined(join, window.end_ms)
            window.gaps = find_gaps(join, view, joined, self._due, self._reach.away)
            wanted = window.gaps.wanted if window.gaps else np.zeros(0, int)
            window.wanted, window.judged_at = wanted[view.askable[wanted]], self.ledger.version
        return self._to_ask(now_ms, window)

    def _not_kept_back(self, window: Window, stations: set[int]) -> set[int]:
        """Those that are wanted for some pair that no outage during the window can account for."""
        gaps = window.gaps
        if gaps is None or self._excused_from_ms(window) <= self.back_ms:
            return set()
        was_cut_off = self._reach.cut_off_ms >= self._excused_from_ms(window)
        unexcused = ~was_cut_off[gaps.left] & ~was_cut_off[gaps.right]
        return stations & {*gaps.left[unexcused].tolist(), *gaps.right[unexcused].tolist()}

    def _partners_to_wake(self, window: Window, asks: np.ndarray, left_ms: int) -> list[int]:
        """Those that may be needed once these answer, when there would be no time left to ask them."""
        trip_ms, deadline_ms = self._steering.mesh.trip_ms, self._deployment.settings.deadline_ms
        if window.gaps is None or left_ms >= max(LAST_ASKS_SHARE * deadline_ms, DORMANT_TRIPS * trip_ms):
            return []
        left, right, view = window.gaps.left, window.gaps.right, self._view(window)
        hoped_for = asks[self._reach.missed_rallies[asks] < ENOUGH_MISSED]
        partners = np.union1d(left[np.isin(right, hoped_for)], right[np.isin(left, hoped_for)])
        partners = np.setdiff1d(partners[view.askable[partners] & ~self._reach.away[partners]], asks)
        if left_ms >= LAST_TRIPS * trip_ms or len(partners) > MOST_PARTNERS_WOKEN:
            partners = partners[view.unheard[partners]]
        return partners.tolist() if len(partners) <= MOST_PARTNERS_WOKEN else []

    def _to_ask(self, now_ms: int, window: Window) -> np.ndarray:
        return window.wanted[self._reach.out_of_reach(now_ms)[window.wanted] < window.end_ms]

    def _publish(self, now_ms: int, windows: list[Window]) -> bool:
        """False if the store has no room. That is an outage of the base, and the windows wait for its end."""
        if not windows:
            return True
        stated = {window: said for window in windows if (said := self._statement(now_ms, window))}
        try:
            reports = self._publisher.publish(now_ms, list(stated.values()), self.ledger.unsaved())
        except StoreError:
            self.back_ms = now_ms
            return False
        self.ledger.note_saved()
        for window in windows:
            window.revised_ms = now_ms
            window.published = not len(self._to_ask(now_ms, window))
        for (window, statement), report in zip(stated.items(), reports, strict=True):
            window.latest = report or window.latest
            if report and not report.revision:
                join, readings = window.entry.join, statement.readings
                self._usage.note_window(
                    join, self._view(window), np.union1d(*join.matches(readings, readings))
                )
        return True

    def _statement(self, now_ms: int, window: Window) -> Statement | None:
        view, stations = self._view(window), self._deployment.stations
        causes = self._name_missing(now_ms, window, view)
        if causes is None:
            return None
        took_none = np.flatnonzero(view.took_none & window.entry.join.sources).tolist()
        return Statement(
            window.entry,
            window.start_ms,
            window.latest,
            missing=causes,
            excluded=(),
            no_reading=tuple(stations[i].node for i in took_none if stations[i].node not in causes),
            final=not len(window.wanted),
            readings=view.readings,
        )

    def _name_missing(self, now_ms: int, window: Window, view: View) -> dict[int, Cause] | None:
        """One source of each unsettled pair, by node id. Where the deadline leaves a choice, it is the
        source that was in trouble, not the partner that there was then no time to ask. None if a
        revision would have to name a source that may be within reach."""
        if window.gaps is None:
            return {}
        away = self._reach.out_of_reach(now_ms) >= window.end_ms
        wanted = np.isin(np.arange(len(away)), window.gaps.wanted)
        hopeless = wanted & (away | ~view.askable)
        troubled = self._reach.troubled_ms >= window.start_ms
        if window.latest:  # a revision names nobody new without proof
            stations = [self._deployment.index_of[node] for node in window.latest.missing]
            before = np.isin(np.arange(len(away)), stations)
            lately = self._reach.cut_off_ms >= max(window.end_ms, now_ms - LONGEST_UNREVISED_MS)
            choices = [wanted & (before | lately), before]
        else:
            never_spoke = wanted & self._due & (self._reach.heard_ms < window.end_ms)
            was_cut_off = self._reach.cut_off_ms >= self._excused_from_ms(window)
            was_absent = self._reach.absent | (self._reach.absent_ms >= window.start_ms)
            choices = [was_cut_off, never_spoke, troubled | was_absent, wanted]
        named = window.gaps.name([hopeless, *choices])
        if named is None:
            return None
        # A reboot, or a failure that a node has been heard after, says nothing against its routes.
        has_no_route = (self._reach.cut_off_ms >= window.start_ms) | (troubled & self._reach.doubted)
        return {
            self._deployment.stations[station].node: (
                Cause.HOLE if hopeless[station] and not view.askable[station]
                else Cause.UNREACHABLE if has_no_route[station] else Cause.LATE
            )
            for station in named
        }  # fmt: skip

    def _spans_of(self, needs: dict[tuple[int, int], set[int]]) -> Needs:
        spans: Needs = {}
        for span, stations in needs.items():
            for station in stations:
                unseen = self.ledger.unseen(station, *span)
                spans.setdefault(station, []).extend(part for part in unseen if not part.lost)
        return spans

    def _view(self, window: Window) -> View:
        span = (window.start_ms, window.end_ms)
        if span not in self._views:
            if len(self._views) >= CACHED_VIEWS:
                del self._views[next(iter(self._views))]
            self._views[span] = View(self.ledger, *span, self._deployment.width)
        return self._views[span].refresh()

    def _excused_from_ms(self, window: Window) -> int:
        """A first report may name a source that has been cut off since this time."""
        is_long = window.end_ms - window.start_ms > self._deployment.settings.deadline_ms
        return window.start_ms if is_long else window.end_ms

    def _deadline_ms(self, window: Window) -> int:
        return max(window.end_ms, self.back_ms) + self._deployment.settings.deadline_ms - DEADLINE_MARGIN_MS

    def _floor_ms(self, now_ms: int) -> int:
        owing = (e.next_start_ms for e in self._catalog.owing if self._catalog.owes(e, e.next_start_ms))
        return min([now_ms, *owing, *(window.start_ms for window in self._open)]) - KEPT_MS
