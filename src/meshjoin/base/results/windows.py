"""Opens each window when it ends, proves what it can, publishes in order, and revises later.

A window is published as soon as it is complete, or as soon as everything that it lacks has been found to be
out of reach, and in any case by its deadline. If it is incomplete it stays open, and is revised when its
sources come back. While its answer is being worked out it is left alone: what is learnt meanwhile goes into
the next revision. One `Turn` does only so much of all this, and first reports go before the rest.

No window is ever given up. An old one whose sources are out of reach leaves memory for the `Shelf`, and is
reopened from the store when one of them is back. One that failed for a reason that may pass waits for the
base itself in the same way, and is tried again, ever more rarely.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import chain, islice

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.evidence.dossier import Dossier
from meshjoin.base.evidence.panes import LongTotal
from meshjoin.base.evidence.records import letting_go
from meshjoin.base.repair.needs import NOTHING_LACKING, Lacking, Need, Needs, oldest_run
from meshjoin.base.results.blanks import Blanks
from meshjoin.base.results.deadlines import Deadlines
from meshjoin.base.results.examiner import Examiner, Standing, Window
from meshjoin.base.results.forerun import Forerun
from meshjoin.base.results.overruns import MOST_BEHIND
from meshjoin.base.results.publisher import Publisher, Retold, Statement
from meshjoin.base.results.reload import Reload
from meshjoin.base.results.retelling import Retelling
from meshjoin.base.results.shelf import Shelf
from meshjoin.base.results.waits import Wait, Waits, lacking_in
from meshjoin.base.turn import Sweep, Turn
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.node.log import horizon_ms, most_records_per_period
from meshjoin.planner.placement import BlockKey, keyed_blocks
from meshjoin.planner.workload import Workload
from meshjoin.query.model import TS_LIMIT_MS
from meshjoin.store.store import Report, Store, StoreError
from meshjoin.store.wiped import open_stand_ins

HORIZON_MS = 24 * 3_600_000
"""An incomplete window stays in memory for as long as a running source's log can hold it, and for at least
this long."""
AGEING_SHARE = 2 / 3  # of a log. With one step on top, a quarter of it is left for the fetching
AGEING_STEP_MS = 3_600_000  # windows age together, so that one request to a partner serves many
FAILOVER_MS = 10_000  # a base with a standby stops waiting this much sooner, in case it fails just then
LONGEST_UNREVISED_MS = 60_000  # one source whose fate stays open must not keep all the others named
KEPT_MS = 600_000  # of the evidence, beyond what windows need: a tuple may leave out what is in it
REVISED_AT_ONCE = 400  # windows
LONG_AT_ONCE = 6  # among them, of over a day: a week of 300 sources takes the loop 75 ms
FAILED_AT_ONCE = 40  # of a query's windows that wait to be tried again: each holds its readings meanwhile
OPENED_AT_ONCE = 2_000  # of an outage's windows, since each turn goes through all that are open
MOST_ASKED = 200_000  # windows, times their sources within reach. An outage's others wait, to spare memory
MOST_ANSWERING = 40  # of a query's revisions, beyond which no more are begun
LEAST_RETRY_MS = 10_000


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
        self.put_off_ms = 0  # some windows that had ended by then wait for their evidence to be read
        self._deployment: Deployment = workload.deployment
        self._catalog, self._publisher = catalog, publisher
        self._store, self._shelf = store, Shelf(store)
        self._reopened: set[Window] = set()  # of the open windows, those that are back from the shelf
        self._live: dict[Entry, list[Window]] = {}
        self._crowded: set[str] = set()  # the queries that have more of an outage's windows to open
        self._ended_ms = 0  # up to this
        longest_ms = self._horizon_ms(self._deployment.settings.tables)
        recent_ms = min(now_ms, store.last_reported_ms()) - KEPT_MS
        since_ms = min(recent_ms - longest_ms, self._shelf.held_from_ms)
        self._looked_back_ms: int | None = since_ms  # until it has noted which old windows it holds
        reports = [] if reloads else store.open_reports(since_ms) + store.read(open_stand_ins)
        self.retelling = Retelling(store, catalog, allowed_ms)
        self._open = dict.fromkeys(map(self._window_of, reports))
        self._unrevised = dict(self._open)  # those whose evidence has changed since their latest report
        self._unjudged = deque[Window]()  # those that were reported as blank, oldest first
        self._unrevised_before = 0  # how many, before the latest turn
        self._cut_short: dict[Window, int] = {}  # by the reserve, each with the time that it would have had
        self._retrying: set[Window] = set()  # those that are owed a try, which is not yet due
        self._waiting_for: dict[int, dict[Window, None]] = {}  # by station
        self._indexed: set[Window] = set()  # all of those
        self._lacking: tuple[list[Wait], Lacking] = [], NOTHING_LACKING  # and what it was gathered from
        self._turn = turn = turn or Turn()
        self._first_reports, self._reserves = Sweep[Window](turn), Sweep[Window](turn)
        self._waits: dict[Window, tuple[int, Wait]] = {}  # each with the version of the news that it knows
        self._debtors, self._debts = Sweep[int](turn), dict[int, tuple[int, Need | None]]()  # likewise
        self._spoken: dict[int, None] = {}  # stations whose news has yet to be held against the open windows
        self._to_judge = deque[Window]()
        self._heirs: list[Entry] = []  # to which the dossier has handed on all that there is
        self._blocks: set[BlockKey] = set()  # that the mesh ran when the open windows last had a turn
        self._judged_to_ms = 0  # the start of the last open window that has had its turn
        self._answering: dict[Statement, Window] = {}
        self._seen_version, self._was_cut_off = 0, np.zeros(len(self._deployment.stations), bool)
        floor_ms = self._floor_ms(now_ms)
        held_ms = max(floor_ms, recent_ms - KEPT_MS) if reloads else floor_ms
        self.dossier = Dossier(self._deployment, store, held_ms, store.recalled_readings)
        self._reload = Reload(store, catalog, self.dossier, since_ms, floor_ms, KEPT_MS) if reloads else None
        for _, start_ms in self._starts_ms(of_long=True) if reloads else ():  # or word of that time is lost
            ledger = self.dossier.ledger
            ledger.floor_ms = min(ledger.floor_ms, max(start_ms, store.floor.readings_ms))
        self.examiner = Examiner(workload, self.dossier)
        self._forerun, self._blanks = Forerun(catalog, self.examiner), Blanks(self.dossier)

    @property
    def back_ms(self) -> int:
        return self.deadlines.back_ms

    @back_ms.setter
    def back_ms(self, back_ms: int) -> None:
        self.deadlines.back_ms = back_ms

    @property
    def incomplete_windows(self) -> int:
        return sum(not window.is_lost for window in self._open)

    @property
    def unreported(self) -> Iterator[Window]:
        """Those that have been opened, and have no report yet."""
        return chain.from_iterable(self._live.values())

    @property
    def has_backlog(self) -> bool:
        return bool(self._open or self._shelf.spans or self._forerun.has_work or self.retelling.has_work)

    @property
    def is_reloading(self) -> bool:
        return self._reload is not None

    @property
    def is_answering(self) -> bool:
        return bool(self._answering)

    @property
    def is_in_reserve(self) -> bool:
        return bool(self._cut_short)

    @property
    def is_worth_revising(self) -> bool:
        """The latest revisions are out, they were of most that had their turn, and more are waiting."""
        has_gained = 2 * (self._unrevised_before - len(self._unrevised)) > REVISED_AT_ONCE
        return bool(self._to_judge) or (has_gained and bool(self._unrevised) and not self._answering)

    @property
    def has_the_loop(self) -> bool:
        """The latest turn did not get through the unreported windows, so all else should wait."""
        return self.deadlines.pace.has_the_loop

    @property
    def next_deadline_ms(self) -> int | None:
        """Of the windows that have ended and have no report yet."""
        return min(
            (self.deadlines.due_ms(windows[0]) for windows in self._live.values() if windows), default=None
        )

    @property
    def urgent_deadline_ms(self) -> int:
        """The earliest of those at which a report would name a source that it may not."""
        return (self._lacking[1] if any(self._live.values()) else NOTHING_LACKING).deadline_ms

    def reload(self) -> bool:
        """One more piece of the past. Returns whether there are others."""
        if self._reload:
            with suppress(StoreError):
                windows = dict.fromkeys(map(self._window_of, self._reload.next_piece()))
                self._open |= windows
                self._unrevised |= {window: None for window in windows if not window.entry.is_long}
                # The panes come last, as only those are read that are not in memory.
                if self._reload.is_done and self._reload.has_panes(self._reading_panes, is_hurried=False):
                    self._unrevised |= {window: None for window in self._open if window.entry.is_long}
                    self._reload = None
        return self.is_reloading

    def open_ended(self, now_ms: int, end_ms: int, standing: Standing) -> None:
        """Opens those that ended by `end_ms`, shelves those past the horizon, and reopens shelved ones."""
        self._catalog.retire(now_ms)
        self._live = {entry: self._live.get(entry, []) for entry in self._catalog.owing}
        self.deadlines.note_outage()
        self._ended_ms = max(self._ended_ms, end_ms)
        self.put_off_ms = end_ms if self._open_windows(self._live, end_ms) else 0
        self._note_ageing(now_ms)
        self._change_shelf(now_ms, standing)
        if not any(self._live.values()):  # no report will save this round, and its sources may not last
            with suppress(StoreError):
                self._submit(now_ms, [])

    def _open_windows(self, texts: Iterable[Entry], end_ms: int) -> bool:
        """Returns whether any waits for its evidence to be read."""
        put_off, self._crowded = set[str](), set()  # by name, since a query's texts report in turn
        behind: set[bool] = set()  # by `is_long`: each kind of evidence is hurried once in a step
        for entry in texts:
            end_of, name, windows = entry.query.windows.end_of, entry.query.name.lower(), self._live[entry]
            start_ms = entry.start_after(windows[-1].start_ms) if windows else entry.next_start_ms
            most = 1 + OPENED_AT_ONCE // len(self._live) + 2 * MOST_BEHIND * self._publisher.overruns(entry)
            while end_of(start_ms) <= end_ms and self._catalog.owes(entry, start_ms):
                if len(windows) >= most and end_of(start_ms) < self.deadlines.hurried_before_ms:
                    self._crowded.add(name)
                elif not self._has_read(entry, start_ms, is_hurried=entry.is_long not in behind):
                    put_off.add(name)
                    behind.add(entry.is_long)
                if name in put_off or name in self._crowded:
                    break
                windows.append(Window(entry, start_ms, end_of(start_ms)))
                start_ms = entry.start_after(start_ms)
        return bool(put_off)

    def _open_more(self) -> None:
        texts = [entry for entry in self._live if entry.query.name.lower() in self._crowded]
        if self._open_windows(texts, self._ended_ms):
            self.put_off_ms = self._ended_ms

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
        each = [(entry, start_ms, TS_LIMIT_MS) for entry, start_ms in self._starts_ms(of_long=True)]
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
        self._reopened.intersection_update(self._open)
        self._shelf.note_awaited(now_ms, [station for window in self._reopened for station in window.awaited])
        if not self._reopened:
            self.dossier.forget_recalled()
        self.dossier.forget_before(self._floor_ms(now_ms))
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
        for window in self._open:
            if window.start_ms <= aged_ms and not window.is_ageing and not window.is_answering:
                window.is_ageing = True
                if any(each and len(np.union1d(*each[:2])) > len(each.wanted) for each in window.unsettled):
                    window.involved, self._unrevised[window] = None, None

    def _note_held(self, now_ms: int) -> None:
        held = chain(self._open.keys() - self._reopened, *self._live.values())
        self._shelf.note_held(min((w.end_ms for w in held if w.end_ms <= now_ms - HORIZON_MS), default=NEVER))
        self._looked_back_ms = None

    def _shelve(self, now_ms: int, standing: Standing) -> None:
        """An old window leaves once all that is known has been published, if nobody can be asked. One that
        waits only for retired nodes is soon old, or it would keep the store from letting anything go."""
        oldest_ms = {
            entry: now_ms - self._horizon_ms(name for block in entry.query.blocks for name in block.tables)
            for entry in {window.entry for window in self._open}
        }
        gone = {station for station in self._waiting_for if self._deployment.stations[station].is_absent}
        orphans = {w for station in gone for w in self._waiting_for[station] if w.needs.keys() <= gone}
        old = [
            w
            for w in self._open
            if w.end_ms <= (now_ms - KEPT_MS if w in orphans else oldest_ms[w.entry]) and not w.is_answering
            if w.latest or not w.is_lost
        ]
        stuck = []
        for window in self._turn.share_of(old):
            if window in self._unrevised or self._has_news(window):
                self._unrevised[window] = None
                self._judge(window, standing)
            if self._is_stuck(window, standing):
                stuck.append(window)
        unrevised = [w for w in stuck if w in self._unrevised and not w.is_owed_a_try]
        self._publish(now_ms, unrevised, standing, is_last_word=True)
        idle = (w for w in stuck if w in self._open and not w.is_answering)
        leaving = [w for w in idle if w.is_owed_a_try or w not in self._unrevised]
        self._shelf.put((station, window.start_ms) for window in leaving for station in window.awaited)
        for window in leaving:
            del self._open[window]
            self._unrevised.pop(window, None)
            self._index(window, is_waiting=False)

    def _has_news(self, window: Window) -> bool:
        return not window.is_judged or self.examiner.has_news(window, list(window.needs))

    def _is_stuck(self, window: Window, standing: Standing) -> bool:
        if window in self._reopened:
            return not any(standing.reachable[s] and s not in self._shelf.out_of_turn for s in window.awaited)
        return not any(standing.reachable[station] for station in window.needs)

    def _reopen(self, from_ms: int, until_ms: int) -> None:
        held = {window.latest.report for window in self._open if window.latest}
        reports = self._store.open_reports_starting(from_ms, until_ms)
        reports += (r for r in self._store.read(open_stand_ins) if from_ms <= r.window_start < until_ms)
        windows = dict.fromkeys(self._window_of(report) for report in reports if report.report not in held)
        if ends_ms := [window.end_ms for window in windows if not window.entry.is_long]:
            self.dossier.recall(from_ms - KEPT_MS, max(ends_ms) + KEPT_MS)
        self.keep_panes(windows)
        self._open |= windows
        self._unrevised |= windows
        self._reopened = set(windows)

    def _window_of(self, report: Report) -> Window:
        entry, is_lost = self._catalog.entry(report.query_id), self._is_stand_in(report)
        return Window(entry, report.window_start, report.window_end, report, is_lost=is_lost)

    def _is_stand_in(self, report: Report | None) -> bool:
        return report is not None and report.report < self._catalog.wipe.next_number

    def _open_lost(self, now_ms: int) -> None:
        if self.retelling.has_work and (windows := dict.fromkeys(self.retelling.open_more(now_ms))):
            self._open |= windows
            self._unrevised |= windows
            self.dossier.forget_before(self._floor_ms(now_ms))
            self.keep_panes()

    def settle(self, now_ms: int, standing: Standing) -> Lacking:
        """Publishes the first reports that are ready or due. Returns what the others lack."""
        for entry, windows in self._live.items():
            windows[:] = [window for window in windows if self._catalog.owes(entry, window.start_ms)]
        self._publish(now_ms, self._ready(now_ms, standing), standing)
        self.deadlines.pace.note_turn(now_ms, self._first_reports.is_under_way)
        self._waits = {w: self._waits[w] for w in self.unreported if w in self._waits}
        if not any(self._live.values()):
            self._blanks.forget()
        if not self.has_the_loop:
            news = self.dossier.news
            waits = [
                wait if version == news.version else wait.without(news.changed_at > version)
                for version, wait in self._waits.values()
            ]
            if waits != self._lacking[0]:
                self._lacking = waits, lacking_in(waits)
        return self._lacking[1]

    def _ready(self, now_ms: int, standing: Standing) -> Iterator[Window]:
        """Judges this turn's part of the unreported windows, oldest first, and notes what they wait for."""
        waits = Waits(self.examiner, standing, self.unreported, self.deadlines.watching_ms)
        ahead, texts = dict[Entry, deque[Window]](), defaultdict[str, list[Entry]](list)
        for entry, windows in self._live.items():
            ahead[entry] = deque(window for window in windows if not window.is_answering)
            texts[entry.query.name.lower()].append(entry)
        oldest_first = sorted(chain.from_iterable(ahead.values()), key=lambda window: window.end_ms)
        for window in self._first_reports.go_on(oldest_first, lambda w: now_ms >= self.deadlines.due_ms(w)):
            entry, own = window.entry, texts[window.entry.query.name.lower()]
            earlier = (ahead[text][0] for text in own[: own.index(entry)] if ahead[text])
            is_in_turn = ahead[entry][0] is window and all(window.end_ms < each.end_ms for each in earlier)
            self._waits.pop(window, None)
            deadline_ms = self.deadlines.due_ms(window)
            is_due = is_in_turn and now_ms >= deadline_ms
            is_hurried = is_due and window.end_ms < self.deadlines.hurried_before_ms
            if window.is_judged or not (is_hurried and self._blanks.has_model(window, standing)):
                self._judge(window, standing)
            is_settled = waits.is_settled(window)
            if is_due or (is_in_turn and is_settled):
                if self.deadlines.reserve_ms and not (is_settled or is_hurried):
                    self._cut_short[window] = deadline_ms + self.deadlines.reserve_ms
                yield ahead[entry].popleft()
            else:
                self._waits[window] = self.dossier.news.version, waits.of(window, now_ms, deadline_ms)

    def use_reserve(self, now_ms: int, standing: Standing) -> None:
        """Revises a window that was reported early, when a base with no standby would have reported it."""

        def is_ready(window: Window) -> bool:
            if window in self._open and self._has_news(window):
                self._unrevised[window] = None
            if is_due := now_ms >= self._cut_short[window]:
                del self._cut_short[window]
            if window in self._unrevised:
                self._judge(window, standing)
            return window in self._unrevised and (is_due or not window.needs)

        self._publish(now_ms, filter(is_ready, self._reserves.go_on(self._cut_short)), standing)

    def catch_up(self, now_ms: int, standing: Standing) -> Needs:
        """Revises the incomplete windows that have all they can get for now. Returns what they still lack."""
        self._open_lost(now_ms)
        news = self.dossier.news
        self._spoken |= dict.fromkeys(np.flatnonzero(news.changed_at > self._seen_version).tolist())
        for station in self._turn.share_of(list(self._spoken)):
            del self._spoken[station]
            changed_at, waiting = news.of(station), self._waiting_for.get(station, ())
            self._unrevised |= {w: None for w in waiting if changed_at(w.start_ms, w.end_ms) > w.judged_at}
        for station in np.flatnonzero(standing.cut_off & ~self._was_cut_off).tolist():
            node = self._deployment.stations[station].node  # it can now be named, in place of a partner
            self._unrevised |= {
                w: None
                for w in self._waiting_for.get(station, ())
                if w.latest and node not in w.latest.missing
            }
        self._seen_version, self._was_cut_off = news.version, standing.cut_off
        self._note_retries(now_ms)
        self._note_stopped_blocks()
        self._take_up_blanks(standing)
        self.revise(now_ms, standing)
        is_slice_done = all(self._is_stuck(w, standing) for w in self._reopened if w in self._open)
        if is_slice_done and standing.reachable[list(self._shelf.spans)].any():
            self._change_shelf(now_ms, standing)
        if self._reload and not self._reload.has_the_present:
            return self._backlog(standing)
        return self._forerun.needs(now_ms, standing) | self._backlog(standing)

    def revise(self, now_ms: int, standing: Standing) -> None:
        """Only so many at a time, because the loop also serves the radio and the deadlines."""

        def is_ready(window: Window) -> bool:
            self._to_judge.popleft()
            if window not in self._unrevised:
                return False
            self._judge(window, standing)
            if answering[window.entry] >= MOST_ANSWERING:
                return False
            if window.is_lost and not window.latest:
                return self.retelling.is_ready(window, now_ms, self.deadlines.ready_ms, standing)
            is_held = any(standing.reachable[station] for station in window.needs)
            window.held_since_ms = min(window.held_since_ms, now_ms) if is_held else NEVER
            return not is_held or now_ms - window.held_since_ms >= LONGEST_UNREVISED_MS

        answering = Counter(each.entry for each in self._answering if not each.is_next)
        self._unrevised_before = len(self._unrevised)
        self._to_judge = self._to_judge or deque(self._next_to_judge())
        ready = filter(is_ready, self._turn.share_of(list(self._to_judge)))
        self._publish(now_ms, self.retelling.in_order(ready), standing)

    def _backlog(self, standing: Standing) -> Needs:
        news, needs = (
            self.dossier.news,
            {  # any answer will show that it is back
                station: Need(first_ms, first_ms + 1, frozenset())
                for station, (first_ms, _) in self._shelf.spans.items()
                if not standing.reachable[station]
            },
        )
        for station in self._debtors.go_on(s for s in self._waiting_for if standing.reachable[s]):
            # A window that was judged before the source's latest word on it may have what it seems to lack.
            changed_at, first = news.of(station), self.retelling.first_of(self._waiting_for[station])
            fresh = {w.needs[station] for w in first if w.judged_at >= changed_at(w.start_ms, w.end_ms)}
            self._debts[station] = news.version, oldest_run(fresh) if fresh else None
        for station, windows in self._waiting_for.items():
            version, need = self._debts.get(station, (0, None))
            if not standing.reachable[station]:
                needs[station] = next(reversed(windows)).needs[station]
            elif need and news.changed_at[station] <= version:
                needs[station] = need
        return needs

    def _take_up_blanks(self, standing: Standing) -> None:
        """Once the present has been reached, and only as fast as their sources answer."""
        if self._unjudged and not self._is_behind and all(window.is_judged for window in self._unrevised):
            asked = sum(len(each) for at, each in self._waiting_for.items() if standing.reachable[at])
            taken = min(REVISED_AT_ONCE, len(self._unjudged)) * (asked < MOST_ASKED)
            windows = (self._unjudged.popleft() for _ in range(taken))
            self._unrevised |= {window: None for window in windows if not window.is_judged}

    @property
    def _is_behind(self) -> bool:
        """With an outage's first reports. One query that overruns must not hold up the others' revisions."""
        first = (
            each[0] for entry, each in self._live.items() if each and not self._publisher.overruns(entry)
        )
        return any(window.end_ms < self.deadlines.hurried_before_ms for window in first)

    def _note_stopped_blocks(self) -> None:
        before, self._blocks = self._blocks, set(self.examiner.running or ())
        for window in filter(self.examiner.asks_in_vain, self._open if before - self._blocks else ()):
            window.involved, self._unrevised[window] = None, None

    def _note_retries(self, now_ms: int) -> None:
        due = [window for window in self._retrying if window.retry_ms <= now_ms or window not in self._open]
        self._retrying.difference_update(due)
        self._unrevised |= {window: None for window in due if window in self._open}

    def _next_to_judge(self) -> list[Window]:
        """The windows with news take turns, from the oldest to the newest and round again."""
        windows = sorted(self._unrevised, key=lambda w: (w.start_ms <= self._judged_to_ms, w.start_ms))
        long = (at for at, window in enumerate(windows[:REVISED_AT_ONCE]) if window.entry.is_long)
        if len(windows) <= (most := next(islice(long, LONG_AT_ONCE, None), REVISED_AT_ONCE)):
            return windows
        self._judged_to_ms = last_ms = windows[most - 1].start_ms
        return windows[:most] + [w for w in windows[most:] if w.start_ms == last_ms]

    def publish_answered(self, now_ms: int, standing: Standing) -> None:
        """Publishes the reports whose answers are ready, if the store can be written."""
        try:
            reports = self._publisher.publish(now_ms)
        except StoreError:
            return
        for statement, report in reports.items():
            window = self._answering.pop(statement)
            if window in self._live.get(window.entry, ()):
                self._live[window.entry].remove(window)
            window.latest, window.held_since_ms, window.is_answering = report or window.latest, NEVER, False
            window.is_lost = self._is_stand_in(window.latest)
            is_open = window.is_owed_a_try or (bool(window.latest) and not statement.final)
            if window.is_owed_a_try:
                window.retry_ms = now_ms + max(LEAST_RETRY_MS, now_ms - window.end_ms)
                self._retrying.add(window)
            self._open.update({window: None}) if is_open else self._open.pop(window, None)
            self._index(window, is_waiting=is_open)
            if is_open and not window.is_judged:
                self._unjudged.append(window)
            elif is_open and self._has_news(window):
                self._unrevised[window] = None
            elif not is_open or window.is_owed_a_try or self._is_stuck(window, standing):
                self._unrevised.pop(window, None)
        if self._crowded:
            self._open_more()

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

    def _judge(self, window: Window, standing: Standing) -> None:
        """Finds the window's unsettled pairs, unless nothing has been heard from any source in them."""
        if not window.is_answering and self.examiner.has_news(window, window.involved):
            self._index(window, is_waiting=False)
            self.examiner.find_needs(window, standing)
            self._index(window, is_waiting=window in self._open)

    def _index(self, window: Window, is_waiting: bool) -> None:
        waiting_for = self._waiting_for
        if is_waiting:
            self._indexed.add(window)
            for station in window.needs:
                waiting_for.setdefault(station, {})[window] = None
        elif window in self._indexed:
            self._indexed.remove(window)
            for station in window.needs:
                del (windows := waiting_for[station])[window]
                if not windows:
                    del waiting_for[station]

    def _publish(
        self, now_ms: int, windows: Iterable[Window], standing: Standing, is_last_word: bool = False
    ) -> None:
        """Does nothing if the store cannot be written."""
        idle = self._with_few_failed(window for window in windows if not window.is_answering)
        if statements := {
            _as_told(each, w): w for w in idle if (each := self._statement(w, standing, is_last_word))
        }:
            with suppress(StoreError):
                self._submit(now_ms, list(statements))
                self._answering |= statements
                for window in statements.values():
                    window.is_answering = True
                self.publish_answered(now_ms, standing)

    def _statement(self, window: Window, standing: Standing, is_last_word: bool) -> Statement | None:
        if not window.is_judged:
            return self._blanks.statement(window)
        statement = self.examiner.statement(window, standing, is_last_word)
        is_first = not (window.latest or window.is_lost)
        if statement and is_first and window.end_ms < self.deadlines.hurried_before_ms:
            return self._blanks.note(window, statement, standing)
        return statement

    def _submit(self, now_ms: int, statements: list[Statement]) -> None:
        if statements and self._looked_back_ms is not None:  # a start looks back from the last report
            self._shelf.note_held(max(self._looked_back_ms, 1))
        evidence = self.dossier.unsaved()
        if statements or not self.dossier.is_saved:
            floor_ms = 0 if self._reload else min(evidence.floor_ms, self._shelf.first_ms - KEPT_MS)
            keys = {total.key for total in self.dossier.long_totals}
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

    def _floor_ms(self, now_ms: int) -> int:
        return min([now_ms, *(start_ms for _, start_ms in self._starts_ms(of_long=False))]) - KEPT_MS

    def _starts_ms(self, of_long: bool) -> Iterator[tuple[Entry, int]]:
        """Of each text's next window, and of the open ones that have not been on the shelf."""
        for entry in self._catalog.owing:
            if entry.is_long == of_long and self._catalog.owes(entry, entry.next_start_ms):
                yield entry, entry.next_start_ms
        for window in self._open:
            if window.entry.is_long == of_long and window not in self._reopened:
                yield window.entry, window.start_ms


def _as_told(statement: Statement, window: Window) -> Statement:
    """A stand-in has no revisions, since only some readers have it. Its window begins again, for all."""
    if not window.is_lost:
        return statement
    retold = Retold(replaces=window.latest) if window.latest else Retold(window.stand_in)
    return replace(statement, previous=None, retold=retold._replace(is_lead_in=window.is_lead_in))
