"""Publishes windows, and keeps in memory those that are open, with their evidence.

`FirstReports` and `Revisions` say which are ready. While a window's answer is being worked out it is left
alone: what is learnt meanwhile goes into the next revision. One `Turn` does only so much of all this, and
first reports go before the rest.

No window is ever given up. An old one whose sources are out of reach leaves memory for the `Shelf`, and is
reopened from the store when one of them is back. One that failed for a reason that may pass waits for the
base itself in the same way, and is tried again, ever more rarely.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import chain

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.evidence.dossier import Dossier
from meshjoin.base.evidence.panes import LongTotal
from meshjoin.base.evidence.records import letting_go, make_room
from meshjoin.base.repair.needs import Lacking, Need, Needs
from meshjoin.base.results.deadlines import Deadlines
from meshjoin.base.results.examiner import Examiner, Standing, Window
from meshjoin.base.results.first_reports import FirstReports
from meshjoin.base.results.forerun import Forerun
from meshjoin.base.results.incomplete import Incomplete
from meshjoin.base.results.publisher import Publisher, Statement
from meshjoin.base.results.reload import Reload
from meshjoin.base.results.revisions import Revisions
from meshjoin.base.results.shelf import Shelf
from meshjoin.base.turn import Turn
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.node.log import horizon_ms, most_records_per_period
from meshjoin.planner.placement import keyed_blocks
from meshjoin.planner.workload import Workload
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.store.store import Report, Store, StoreError

HORIZON_MS = 24 * 3_600_000
"""An incomplete window stays in memory for as long as a running source's log can hold it, and for at least
this long."""
AGEING_SHARE = 2 / 3  # of a log. With one step on top, a quarter of it is left for the fetching
AGEING_STEP_MS = 3_600_000  # windows age together, so that one request to a partner serves many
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
        self._store, self._shelf = store, Shelf(store)
        self._reopened: set[Window] = set()  # of the open windows, those that are back from the shelf
        longest_ms = self._horizon_ms(self._deployment.settings.tables)
        recent_ms = min(now_ms, store.last_reported_ms()) - KEPT_MS
        since_ms = min(recent_ms - longest_ms, self._shelf.held_from_ms)
        self._looked_back_ms: int | None = since_ms  # until it has noted which old windows it holds
        reports = [] if reloads else store.open_reports(since_ms)
        self._turn = turn = turn or Turn()
        self._heirs: list[Entry] = []  # to which the dossier has handed on all that there is
        self._answering: dict[Statement, Window] = {}
        windows = list(map(self._window_of, reports))
        floor_ms = self._floor_ms(now_ms, windows)
        held_ms = max(floor_ms, recent_ms - KEPT_MS) if reloads else floor_ms
        self.dossier = Dossier(self._deployment, store, held_ms, store.recalled_readings)
        self._reload = Reload(store, catalog, self.dossier, since_ms, floor_ms, KEPT_MS) if reloads else None
        for _, start_ms in self._starts_ms(windows, of_long=True) if reloads else ():
            ledger = self.dossier.ledger  # or word of that time is lost
            ledger.floor_ms = min(ledger.floor_ms, max(start_ms, store.floor.evidence_ms))
        self.examiner = Examiner(workload, self.dossier)
        self._incomplete = incomplete = Incomplete(self.examiner)
        incomplete.add(windows)
        incomplete.note_unrevised(windows)
        self._first = FirstReports(
            catalog,
            publisher,
            self.deadlines,
            self.dossier,
            self.examiner,
            incomplete,
            turn,
            self._has_read,
        )
        self._revisions = Revisions(self._deployment, self.dossier, self.examiner, incomplete, turn)
        self._forerun = Forerun(catalog, self.examiner)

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
        return bool(self._incomplete.open or self._shelf.spans or self._forerun.has_work)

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
        return self._revisions.are_worth_a_turn(self.is_answering)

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
                self._incomplete.add(windows)
                self._incomplete.unrevised |= {window: None for window in windows if not window.entry.is_long}
                # The panes come last, as only those are read that are not in memory.
                if self._reload.is_done and self._reload.has_panes(self._reading_panes, is_hurried=False):
                    self._incomplete.unrevised |= {
                        window: None for window in self._incomplete.open if window.entry.is_long
                    }
                    self._reload = None
        return self.is_reloading

    def open_ended(self, now_ms: int, end_ms: int, standing: Standing) -> None:
        """Opens those that ended by `end_ms`, shelves those past the horizon, and reopens shelved ones."""
        self._catalog.retire(now_ms)
        self._first.open_ended(end_ms)
        self._note_ageing(now_ms)
        self._change_shelf(now_ms, standing)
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

    def keep_panes(self, reopened: Iterable[Window] = ()) -> None:
        """Has the dossier hold the long totals', and hand evidence on to new texts. Raises StoreError."""
        self.dossier.bequeath(texts := self._catalog.with_forebears)
        self.dossier.keep_panes(self._store, self._long_totals(reopened))
        self._heirs = [] if self._reload else texts

    def _reading_panes(self) -> Iterator[None]:
        self.dossier.bequeath(self._catalog.with_forebears)
        yield from self.dossier.reading_panes(self._store, self._long_totals())
        self.keep_panes()  # of any text that has come meanwhile

    def _long_totals(self, reopened: Iterable[Window] = ()) -> list[LongTotal]:
        old, spans = self._reopened.union(reopened), dict[tuple[Entry, bool], tuple[int, int]]()
        each = [
            (entry, start_ms, TS_LIMIT_MS)
            for entry, start_ms in self._starts_ms(self._incomplete.open, of_long=True)
        ]
        each += [(w.entry, w.start_ms, w.end_ms) for w in old if w.entry.is_long]
        for entry, start_ms, end_ms in each:
            first_ms, last_ms = spans.get(kind := (entry, end_ms < TS_LIMIT_MS), (start_ms, end_ms))
            spans[kind] = min(first_ms, start_ms), max(last_ms, end_ms)
        totals = []
        for (entry, _), span in spans.items():
            blocks = dict.fromkeys(keyed_blocks(entry.plan_id, entry.query), entry.joins[0].sources)
            blocks |= self.examiner.leavers.sources_by_key(entry, span[0])
            totals += [LongTotal(*each, *span) for each in blocks.items()]
        return totals

    def _change_shelf(self, now_ms: int, standing: Standing) -> None:
        if self._reload:
            self.dossier.bequeath(self._catalog.with_forebears)
            return
        with suppress(StoreError):
            self._note_held(now_ms)
            self._shelve(now_ms, standing)
        self._reopened.intersection_update(self._incomplete.open)
        self._shelf.note_awaited(now_ms, [station for window in self._reopened for station in window.awaited])
        if not self._reopened:
            self.dossier.forget_recalled()
        self.dossier.forget_before(self._floor_ms(now_ms, self._incomplete.open))
        self.keep_panes()
        with suppress(StoreError):
            if not self._reopened and (starts_ms := self._shelf.take_down(standing.reachable)):
                self._reopen(*starts_ms)

    def _note_ageing(self, now_ms: int) -> None:
        """A pair waits on its missing source alone, which spares the partner. But a partner's log goes on
        wrapping, so it is asked after all, before it could be full at the worst rate."""
        settings = self._deployment.settings
        flash_bytes, tables = settings.hardware.flash_bytes, settings.tables.values()
        logs_ms = (horizon_ms(table, flash_bytes) // most_records_per_period(table) for table in tables)
        safe_ms = int(min(logs_ms, default=0) * AGEING_SHARE)
        aged_ms = now_ms - safe_ms - now_ms % max(min(AGEING_STEP_MS, safe_ms // 8), 1)
        self._age(window for window in self._incomplete.open if window.start_ms <= aged_ms)

    def _age(self, windows: Iterable[Window]) -> None:
        for window in windows:
            if not window.is_ageing and not window.is_answering:
                window.is_ageing = True
                if window.spares_partners or window.entry.leavers_since(window.start_ms):
                    window.involved, self._incomplete.unrevised[window] = None, None

    def _note_held(self, now_ms: int) -> None:
        held = chain(self._incomplete.open.keys() - self._reopened, *self._first.live.values())
        self._shelf.note_held(min((w.end_ms for w in held if w.end_ms <= now_ms - HORIZON_MS), default=NEVER))
        self._looked_back_ms = None

    def _shelve(self, now_ms: int, standing: Standing) -> None:
        """An old window leaves once all that is known has been published, if nobody can be asked. One that
        waits only for retired nodes is soon old, or it would keep the store from letting anything go."""
        oldest_ms = {
            entry: now_ms - self._horizon_ms(name for block in entry.query.blocks for name in block.tables)
            for entry in {window.entry for window in self._incomplete.open}
        }
        gone = {
            station for station in self._incomplete.awaited if self._deployment.stations[station].is_absent
        }
        orphans = {
            w for station in gone for w in self._incomplete.waiting_for(station) if w.needs.keys() <= gone
        }
        old = [
            w
            for w in self._incomplete.open
            if w.end_ms <= (now_ms - KEPT_MS if w in orphans else oldest_ms[w.entry]) and not w.is_answering
        ]
        self._age(window for window in old if window in orphans)  # on the shelf none would
        stuck = []
        for window in self._turn.share_of(old):
            if window in self._incomplete.unrevised or self._incomplete.has_news(window):
                self._incomplete.unrevised[window] = None
                self._incomplete.judge(window, standing)
            if self._is_stuck(window, standing):
                stuck.append(window)
        unrevised = [w for w in stuck if w in self._incomplete.unrevised and not w.is_owed_a_try]
        self._publish(now_ms, unrevised, standing, is_last_word=True)
        idle = (w for w in stuck if w in self._incomplete.open and not w.is_answering)
        leaving = [w for w in idle if w.is_owed_a_try or w not in self._incomplete.unrevised]
        self._shelf.put((station, window.start_ms) for window in leaving for station in window.awaited)
        for window in leaving:
            del self._incomplete.open[window]
            self._incomplete.unrevised.pop(window, None)
            self._incomplete.index(window, is_waiting=False)

    def _is_stuck(self, window: Window, standing: Standing) -> bool:
        if window in self._reopened:
            return not any(standing.reachable[s] and s not in self._shelf.out_of_turn for s in window.awaited)
        return not any(standing.reachable[station] for station in window.needs)

    def _reopen(self, from_ms: int, until_ms: int) -> None:
        held = {window.latest.report for window in self._incomplete.open if window.latest}
        reports = self._store.open_reports_starting(from_ms, until_ms)
        windows = dict.fromkeys(self._window_of(report) for report in reports if report.report not in held)
        if ends_ms := [window.end_ms for window in windows if not window.entry.is_long]:
            self.dossier.recall(from_ms - KEPT_MS, max(ends_ms) + KEPT_MS)
        self.keep_panes(windows)
        self._incomplete.add(windows)
        self._incomplete.unrevised |= windows
        self._reopened = set(windows)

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
        if self._revisions.unjudged and not self._first.is_behind:
            self._revisions.take_up_blanks(standing)
        self.revise(now_ms, standing)
        is_slice_done = all(self._is_stuck(w, standing) for w in self._reopened if w in self._incomplete.open)
        if is_slice_done and standing.reachable[list(self._shelf.spans)].any():
            self._change_shelf(now_ms, standing)
        if self._reload and not self._reload.has_the_present:
            return self._backlog(standing)
        return self._forerun.needs(now_ms, standing) | self._backlog(standing)

    def revise(self, now_ms: int, standing: Standing) -> None:
        """Only so many at a time, because the loop also serves the radio and the deadlines."""
        answering = Counter(each.entry for each in self._answering if not each.is_next)
        ready = self._revisions.ready(now_ms, standing, answering)
        self._publish(now_ms, ready, standing)

    def _backlog(self, standing: Standing) -> Needs:
        shelved = {  # any answer will show that it is back
            station: Need(first_ms, first_ms + 1, frozenset())
            for station, (first_ms, _) in self._shelf.spans.items()
            if not standing.reachable[station]
        }
        return shelved | self._revisions.needs(standing)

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
            window.latest, window.held_since_ms, window.is_answering = report or window.latest, NEVER, False
            is_open = window.is_owed_a_try or (bool(window.latest) and not statement.final)
            if window.is_owed_a_try:
                self._revisions.note_failure(now_ms, window)
            self._incomplete.open.update({window: None}) if is_open else self._incomplete.open.pop(
                window, None
            )
            self._incomplete.index(window, is_waiting=is_open)
            if is_open and not window.is_judged:
                self._revisions.unjudged.append(window)
            elif is_open and self._incomplete.has_news(window):
                self._incomplete.unrevised[window] = None
            elif not is_open or window.is_owed_a_try or self._is_stuck(window, standing):
                self._incomplete.unrevised.pop(window, None)
        self._first.open_more()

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
        if statements := {each: w for w in idle if (each := self._statement(w, standing, is_last_word))}:
            with suppress(StoreError):
                self._submit(now_ms, list(statements))
                self._answering |= statements
                for window in statements.values():
                    window.is_answering = True
                self.publish_answered(now_ms, standing)
        self._incomplete.rest()

    def _statement(self, window: Window, standing: Standing, is_last_word: bool) -> Statement | None:
        if not window.is_judged:
            return self._first.blanks.statement(window)
        statement = self.examiner.statement(window, standing, is_last_word)
        if statement and not window.latest and window.end_ms < self.deadlines.hurried_before_ms:
            return self._first.blanks.note(window, statement, standing)
        return statement

    def _submit(self, now_ms: int, statements: list[Statement]) -> None:
        if statements and self._looked_back_ms is not None:  # a start looks back from the last report
            self._shelf.note_held(max(self._looked_back_ms, 1))
        evidence = self.dossier.unsaved()
        if statements or not self.dossier.is_saved:
            floor_ms = 0 if self._reload else min(evidence.floor_ms, self._shelf.first_ms - KEPT_MS)
            keys = {total.key for total in self.dossier.long_totals}
            if keys:  # one that began at once may reach further back than `keep_days`
                make_room(self._store, min(total.start_ms for total in self.dossier.long_totals))
            floor_ms, kept = letting_go(self._store, evidence, floor_ms, keys)
            self._publisher.submit(now_ms, statements, replace(evidence, floor_ms=floor_ms, kept=kept))
            self.dossier.mark_saved()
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

    def _horizon_ms(self, tables: Iterable[str]) -> int:
        settings = self._deployment.settings
        logs_ms = (horizon_ms(settings.tables[name], settings.hardware.flash_bytes) for name in tables)
        return max([HORIZON_MS, *logs_ms])

    def _floor_ms(self, now_ms: int, windows: Iterable[Window]) -> int:
        return min([now_ms, *(start_ms for _, start_ms in self._starts_ms(windows, of_long=False))]) - KEPT_MS

    def _starts_ms(self, windows: Iterable[Window], of_long: bool) -> Iterator[tuple[Entry, int]]:
        """Of each text's next window, and of the open ones that have not been on the shelf."""
        for entry in self._catalog.owing:
            if entry.is_long == of_long and self._catalog.owes(entry, entry.next_start_ms):
                yield entry, entry.next_start_ms
        for window in windows:
            if window.entry.is_long == of_long and window not in self._reopened:
                yield window.entry, window.start_ms
