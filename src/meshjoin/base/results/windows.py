"""Publishes windows, and keeps in memory those that are open, with their evidence.

`FirstReports` and `Revisions` say which are ready. While a window's answer is being worked out it is left
alone: what is learnt meanwhile goes into the next revision. One `Turn` does only so much of all this, and
first reports go before the rest.

No window is ever given up. An old one that can gain nothing for now leaves memory: see `Eviction`. One that
failed for a reason that may pass waits for the base itself in the same way, and is tried again.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import replace

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.evidence.bridges import bridge_of
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.evidence.panes import LongTotal
from meshjoin.base.evidence.records import letting_go, make_room
from meshjoin.base.marks.naming import with_bad_named
from meshjoin.base.repair.needs import Lacking, Needs
from meshjoin.base.results.completeness import CompletenessCheck, Standing, Window
from meshjoin.base.results.deadlines import Deadlines
from meshjoin.base.results.dormant import Dormant
from meshjoin.base.results.eviction import Eviction, look_back_ms
from meshjoin.base.results.first_reports import FirstReports
from meshjoin.base.results.forerun import Forerun
from meshjoin.base.results.incomplete import Incomplete
from meshjoin.base.results.publisher import Publisher, Statement
from meshjoin.base.results.reload import Reload
from meshjoin.base.results.revisions import Revisions
from meshjoin.base.results.window import Event
from meshjoin.base.turn import Turn
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey, keyed_blocks
from meshjoin.planner.workload import Workload
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.store.store import Report, Store, StoreError

FAILOVER_MS = 10_000  # a base with a standby stops waiting this much sooner, in case it fails just then
KEPT_MS = 600_000  # of the evidence, beyond what windows need: a tuple may leave out what is in it
FAILED_AT_ONCE = 40  # of a query's windows that wait to be tried again: each holds its readings meanwhile


class Windows:
    def __init__(
        self,
        workload: Workload,
        store: Store,
        catalog: Catalog,
        publisher: Publisher,
        now_ms: int,
        has_standby: bool = False,
        reloads: bool = False,
        turn: Turn | None = None,
    ) -> None:
        """`has_standby` keeps reports on time through a failover. Turn it on only where there is a standby,
        as it leaves sources less time to answer. See journal/decisions/standby.md.

        One that `reloads` is ready before it has read its past, which can take minutes. A deployment turns it
        on. A run gains nothing, as its clock waits for its base. See journal/decisions/reload.md."""
        allowed_ms = workload.deployment.settings.deadline_ms
        reserve_ms = has_standby * min(FAILOVER_MS, allowed_ms // 5)
        self.deadlines = Deadlines(catalog, publisher, allowed_ms, reserve_ms, now_ms)
        self._deployment: Deployment = workload.deployment
        self._catalog, self._publisher = catalog, publisher
        self._store = store
        recent_ms = min(now_ms, store.last_reported_ms()) - KEPT_MS
        since_ms = look_back_ms(self._deployment, store, recent_ms)
        self._looked_back_ms: int | None = since_ms  # until it has noted which old windows it holds
        reports = [] if reloads else [*filter(catalog.is_of_the_mesh, store.open_reports(since_ms))]
        self._turn = turn = turn or Turn()
        self._heirs: list[Entry] = []  # to which the evidence has handed on all that there is
        self._answering: dict[Statement, Window] = {}
        windows = list(map(self._window_of, reports))
        floor_ms = self._floor_ms(now_ms, windows)
        held_ms = max(floor_ms, recent_ms - KEPT_MS) if reloads else floor_ms
        self.evidence = Evidence(self._deployment, store, held_ms, store.recalled_readings)
        self._reload = Reload(store, catalog, self.evidence, since_ms, floor_ms, KEPT_MS) if reloads else None
        for _, start_ms in self._starts_ms(windows, of_long=True) if reloads else ():
            ledger = self.evidence.ledger  # or word of that time is lost
            ledger.floor_ms = min(ledger.floor_ms, max(start_ms, store.floor.evidence_ms))
        self.completeness = CompletenessCheck(workload, self.evidence)
        dormant = Dormant(self._deployment, self.evidence.last_word_ms)
        self._incomplete = incomplete = Incomplete(self.completeness, dormant)
        incomplete.resume(windows, has_panes=True)
        self._first = FirstReports(
            catalog,
            publisher,
            self.deadlines,
            self.evidence,
            self.completeness,
            incomplete,
            turn,
            self._has_read,
        )
        self._revisions = Revisions(self._deployment, self.evidence, self.completeness, incomplete, turn)
        self._forerun = Forerun(catalog, self.completeness)
        self._eviction = Eviction(
            self._deployment, store, catalog, self.evidence, incomplete, turn, self, KEPT_MS
        )
        self._evicted = self._eviction.evicted

    @property
    def back_ms(self) -> int:
        return self.deadlines.back_ms

    @back_ms.setter
    def back_ms(self, back_ms: int) -> None:
        self.deadlines.back_ms = back_ms

    @property
    def incomplete_windows(self) -> int:
        return len(self._incomplete.open)

    @property
    def has_backlog(self) -> bool:
        return bool(self._incomplete.open or self._evicted.spans or self._forerun.has_work)

    @property
    def is_reloading(self) -> bool:
        return self._reload is not None

    @property
    def is_answering(self) -> bool:
        return bool(self._answering)

    @property
    def is_in_reserve(self) -> bool:
        return bool(self._first.cut_short)

    @property
    def is_worth_revising(self) -> bool:
        return self._eviction.is_opening or self._revisions.are_worth_a_turn(self.is_answering)

    @property
    def has_the_loop(self) -> bool:
        """The latest turn did not get through the unreported windows, so all else should wait."""
        return self.deadlines.pace.has_the_loop

    @property
    def unreported(self) -> Iterator[Window]:
        return self._first.unreported

    @property
    def put_off_ms(self) -> int:
        return self._first.put_off_ms

    @property
    def next_deadline_ms(self) -> int | None:
        return self._first.next_deadline_ms

    @property
    def urgent_deadline_ms(self) -> int:
        return self._first.urgent_deadline_ms

    def reload(self) -> bool:
        """One more piece of the past. Returns whether there are others."""
        if self._reload:
            with suppress(StoreError):
                windows = dict.fromkeys(map(self._window_of, self._reload.next_piece()))
                self._incomplete.resume(windows, has_panes=False)
                # The panes come last, as only those are read that are not in memory.
                if self._reload.is_done and self._reload.has_panes(self._reading_panes, is_hurried=False):
                    self._incomplete.wake(window for window in self._incomplete.open if window.entry.is_long)
                    self._reload = None
        return self.is_reloading

    def open_ended(self, now_ms: int, end_ms: int, standing: Standing) -> None:
        """Opens those that ended by `end_ms`, evicts those past the horizon, and reopens evicted ones."""
        self._catalog.retire(now_ms)
        self._first.open_ended(end_ms)
        self._eviction.age(now_ms)
        self._incomplete.dormant.prune()
        self._evict_and_reload(now_ms, standing)
        if not any(self._first.live.values()):  # no report will save this round, and its sources may not last
            with suppress(StoreError):
                self._submit(now_ms, [])

    def _has_read(self, entry: Entry, start_ms: int, is_hurried: bool) -> bool:
        """All the stored evidence of that window."""
        if self._reload and entry.is_long:
            return self._reload.has_panes(self._reading_panes, is_hurried)
        if self._reload and is_hurried:
            self._reload.hurry(start_ms)
        return not self._reload or self._reload.has_reached(start_ms)

    def keep_panes(self) -> None:
        """Has the evidence hold the long totals', and hand evidence on to new versions. Raises StoreError."""
        self.evidence.bequeath(versions := self._catalog.with_forebears)
        self.evidence.keep_panes(self._store, self._long_totals())
        self._heirs = [] if self._reload else versions

    def _reading_panes(self) -> Iterator[None]:
        self.evidence.bequeath(self._catalog.with_forebears)
        yield from self.evidence.reading_panes(self._store, self._long_totals())
        self.keep_panes()  # of any version that has come meanwhile

    def _long_totals(self) -> list[LongTotal]:
        spans = dict[tuple[Entry, bool], tuple[int, int]]()
        each = [
            (entry, start_ms, TS_LIMIT_MS)
            for entry, start_ms in self._starts_ms(self._resident, of_long=True)
        ]
        each += [(w.entry, w.start_ms, w.end_ms) for w in self._eviction.reopened if w.entry.is_long]
        for entry, start_ms, end_ms in each:
            first_ms, last_ms = spans.get(kind := (entry, end_ms < TS_LIMIT_MS), (start_ms, end_ms))
            spans[kind] = min(first_ms, start_ms), max(last_ms, end_ms)
        totals = []
        for (entry, _), span in spans.items():
            totals += [LongTotal(*each, *span) for each in self._sources_by_key(entry, span[0]).items()]
        return totals

    def _sources_by_key(self, entry: Entry, start_ms: int) -> dict[BlockKey, np.ndarray]:
        """All under which the version's evidence is kept, for its windows from then on."""
        blocks = {key: entry.joins[key[1]].sources for key in keyed_blocks(entry.plan_id, entry.query)}
        if bridge := bridge_of(entry, start_ms):
            blocks |= dict.fromkeys(keyed_blocks(bridge.plan_id, bridge.query), bridge.joins[0].sources)
            blocks |= self.completeness.leavers.sources_by_key(bridge, start_ms)
        return blocks | self.completeness.leavers.sources_by_key(entry, start_ms)

    def resumed_from_ms(self, now_ms: int, is_long: bool) -> dict[Entry, int]:
        """Of each paused version of that kind, the start of the window that is the next to end."""
        paused = (each for each in self._catalog.paused(now_ms) if each.is_long == is_long)
        return {each: each.query.windows.first_ending_from(now_ms) for each in paused}

    def _evict_and_reload(self, now_ms: int, standing: Standing) -> None:
        if self._reload:
            self.evidence.bequeath(self._catalog.with_forebears)
            return
        with suppress(StoreError):
            self._eviction.note_held(now_ms, self.unreported)
            self._looked_back_ms = None
        self._eviction.change(now_ms, standing)

    def forget_unneeded(self, now_ms: int) -> None:
        """Has the evidence hold just the evidence of the windows in memory. Raises StoreError."""
        self.evidence.forget_before(self._floor_ms(now_ms, self._resident))
        self.keep_panes()

    def stored_windows(self, from_ms: int, until_ms: int) -> list[Window]:
        """The incomplete ones that start in that span. Raises StoreError."""
        reports = self._store.open_reports_starting(from_ms, until_ms)
        return [self._window_of(report) for report in reports if self._catalog.may_reopen(report)]

    def say_last_words(self, now_ms: int, windows: list[Window], standing: Standing) -> None:
        """Revises windows that are about to leave memory."""
        self._publish(now_ms, windows, standing, is_last_word=True)

    @property
    def _resident(self) -> Iterator[Window]:
        """The open windows that have not been evicted."""
        return (window for window in self._incomplete.open if window not in self._eviction.reopened)

    def _window_of(self, report: Report) -> Window:
        return Window(self._catalog.entry(report.query_id), report.window_start, report.window_end, report)

    def settle(self, now_ms: int, standing: Standing) -> Lacking:
        """Publishes the first reports that are ready or due. Returns what the others lack."""
        return self._first.settle(now_ms, standing, lambda ready: self._publish(now_ms, ready, standing))

    def use_reserve(self, now_ms: int, standing: Standing) -> None:
        """Revises a window that was reported early, when a base with no standby would have reported it."""
        self._publish(now_ms, self._first.out_of_reserve(now_ms, standing), standing)

    def catch_up(self, now_ms: int, standing: Standing) -> Needs:
        """Revises the incomplete windows that have all they can get for now. Returns what they still lack."""
        self._revisions.note_news(now_ms, standing)
        if self._incomplete.blank and not self._first.is_behind:
            self._revisions.take_up_blanks(standing)
        self.revise(now_ms, standing)
        if not self._reload:
            self._eviction.follow(now_ms, standing)
        if self._reload and not self._reload.has_the_present:
            return self._backlog(standing)
        return self._forerun.needs(now_ms, standing) | self._backlog(standing)

    def revise(self, now_ms: int, standing: Standing) -> None:
        """Only so many at a time, because the loop also serves the radio and the deadlines."""
        self._eviction.go_on(standing)
        answering = Counter(each.entry for each in self._answering if not each.is_next)
        ready = self._revisions.ready(now_ms, standing, answering)
        self._publish(now_ms, ready, standing)

    def _backlog(self, standing: Standing) -> Needs:
        return self._incomplete.dormant.needs() | self._eviction.needs() | self._revisions.needs(standing)

    def publish_answered(self, now_ms: int, standing: Standing) -> None:
        """Publishes the reports whose answers are ready, if the store can be written."""
        try:
            reports = self._publisher.publish(now_ms)
        except StoreError:
            return
        for statement, report in reports.items():
            window = self._answering.pop(statement)
            if window in self._first.live.get(window.entry, ()):
                self._first.live[window.entry].remove(window)
            window.latest, window.held_since_ms = report or window.latest, NEVER
            if window.is_owed_a_try:
                self._revisions.note_failure(now_ms, window)
            self._incomplete.apply(window, self._outcome(now_ms, window, statement, standing))
        self._first.open_more()

    def _outcome(self, now_ms: int, window: Window, statement: Statement, standing: Standing) -> Event:
        if not window.is_owed_a_try and (statement.final or not window.latest):
            return Event.FINAL
        if not window.is_judged:
            return Event.COPIED
        if window.was_woken or self._incomplete.has_news(window):
            return Event.OVERTAKEN
        is_stuck = window.is_owed_a_try or self._eviction.is_stuck(window, now_ms, standing)
        return Event.STUCK if is_stuck else Event.HOPEFUL

    def wait_for_due_answers(self, now_ms: int, at_most_ms: int) -> None:
        """Answers take real time, and the emulator's clock waits only for a busy loop. So in the last seconds
        before a deadline the loop waits for them, and a fast clock cannot make a report late."""
        due = [
            statement
            for statement, window in self._answering.items()
            if not window.latest
            and self.deadlines.due_ms(window) <= now_ms < self.deadlines.promised_ms(window.end_ms)
        ]
        self._publisher.wait_for(due, at_most_ms)

    def _publish(
        self, now_ms: int, windows: Iterable[Window], standing: Standing, is_last_word: bool = False
    ) -> None:
        """Does nothing if the store cannot be written."""
        idle = self._with_few_failed(window for window in windows if not window.is_answering)
        stated = ((self._statement(window, standing, is_last_word), window) for window in idle)
        if statements := {with_bad_named(each): window for each, window in stated if each}:
            with suppress(StoreError):
                self._submit(now_ms, list(statements))
                self._answering |= statements
                for window in statements.values():
                    self._incomplete.apply(window, Event.STATED)
                self.publish_answered(now_ms, standing)
        self._incomplete.rest()

    def _statement(self, window: Window, standing: Standing, is_last_word: bool) -> Statement | None:
        if not window.is_judged:
            return self._first.blanks.statement(window)
        statement = self.completeness.statement(window, standing, is_last_word)
        if statement and not window.latest and window.end_ms < self.deadlines.hurried_before_ms:
            return self._first.blanks.note(window, statement, standing)
        return statement

    def before_report(self) -> None:
        """Of any query. Raises StoreError."""
        if self._looked_back_ms is not None:  # a start looks back from the last report
            self._eviction.note_open_from(max(self._looked_back_ms, 1))

    def _submit(self, now_ms: int, statements: list[Statement]) -> None:
        if statements:
            self.before_report()
        evidence = self.evidence.unsaved()
        if statements or not self.evidence.is_saved:
            floor_ms = 0 if self._reload else min(evidence.floor_ms, self._evicted.first_ms - KEPT_MS)
            keys = {total.key for total in self.evidence.long_totals}
            if keys:  # one that began at once may reach further back than `keep_days`
                make_room(self._store, min(total.start_ms for total in self.evidence.long_totals))
            for paused in self.resumed_from_ms(now_ms, is_long=True).items():
                keys.update(self._sources_by_key(*paused))
            starts_ms = self.resumed_from_ms(now_ms, is_long=False).values()
            floor_ms = min([floor_ms, *(start_ms - KEPT_MS for start_ms in starts_ms)])
            floor_ms, kept = letting_go(self._store, evidence, floor_ms, keys)
            self._publisher.submit(now_ms, statements, replace(evidence, floor_ms=floor_ms, kept=kept))
            self.evidence.mark_saved()
        with suppress(StoreError):
            self._catalog.note_inherited(self._heirs)

    def _with_few_failed(self, windows: Iterable[Window]) -> Iterator[Window]:
        """The rest stay unrevised. A query that overruns would else have them all waiting for hours."""
        failed = Counter(each.entry for each in self._answering if each.previous and each.previous.failure)
        for window in windows:
            has_failed = bool(window.latest and window.latest.failure)
            failed[window.entry] += has_failed
            if not has_failed or failed[window.entry] <= FAILED_AT_ONCE:
                yield window

    def _floor_ms(self, now_ms: int, windows: Iterable[Window]) -> int:
        return min([now_ms, *(start_ms for _, start_ms in self._starts_ms(windows, of_long=False))]) - KEPT_MS

    def _starts_ms(self, windows: Iterable[Window], of_long: bool) -> Iterator[tuple[Entry, int]]:
        """Of each version's next window, and of those windows."""
        for entry in self._catalog.owing:
            if entry.is_long == of_long and self._catalog.owes(entry, entry.next_start_ms):
                yield entry, entry.next_start_ms
        for window in windows:
            if window.entry.is_long == of_long:
                yield window.entry, window.start_ms
