"""Moves incomplete windows out of memory after an hour, and brings them back when they can gain something.

So memory holds an hour of windows and their evidence, and at most one slice of older ones, however long a
node stays dead. A slice is as long as a fixed budget allows: days on a small mesh, and an hour on the
largest. It is read and judged a piece at a time, so that no live window waits for it.
See journal/decisions/dead-nodes.md.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import Protocol

import numpy as np

from meshjoin.base.catalog import Catalog, Entry
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.repair.needs import Need, Needs
from meshjoin.base.results.completeness import Standing, Window
from meshjoin.base.results.evicted import PARTNERS, REST_MS, TURN_MS, EvictedWindows, Slice
from meshjoin.base.results.incomplete import Incomplete
from meshjoin.base.results.window import Event, State
from meshjoin.base.turn import Turn
from meshjoin.deployment import BASE, Deployment
from meshjoin.net.ports import NEVER
from meshjoin.node.log import horizon_ms, most_records_per_period
from meshjoin.store.store import Store, StoreError

HORIZON_MS = 3_600_000  # for which an incomplete window stays in memory, after its end
AGEING_SHARE = 2 / 3  # of a log. With one step on top, a quarter of it is left for the fetching
AGEING_STEP_MS = 3_600_000  # windows age together, so that one request to a partner serves many
SLICE_SAMPLES = 3_600_000  # an hour of 10,000 nodes, whose evidence takes 1.3 GB in a storm
SLOWEST_PERIOD_MS = 10_000  # a node that samples more rarely takes as much, for its rounds
SLICE_WINDOWS = 200_000
GRACE_MS = 60_000  # for which a slice stays when its source drops out again, since it is dear to read
PROOF_MS = 300_000  # for which a silent source may be found to be cut off, before it is named without that
OPEN_FROM = "open from"  # a key of the state


class Host(Protocol):
    """The rest of the windows' work, as far as eviction needs it."""

    def stored_windows(self, from_ms: int, until_ms: int) -> list[Window]: ...

    def keep_panes(self) -> None: ...

    def forget_unneeded(self, now_ms: int) -> None: ...

    def say_last_words(self, now_ms: int, windows: list[Window], standing: Standing) -> None: ...


def look_back_ms(deployment: Deployment, store: Store, recent_ms: int) -> int:
    """Every open window that is not evicted ends from then on. Where the store has not noted when that
    is, they may be as old as a log."""
    if (noted_ms := store.state(OPEN_FROM)) is not None:
        return min(recent_ms - HORIZON_MS, noted_ms)
    settings = deployment.settings
    logs_ms = (horizon_ms(table, settings.hardware.flash_bytes) for table in settings.tables.values())
    return min(recent_ms - max([24 * HORIZON_MS, *logs_ms]), store.state("held from") or NEVER)


class Eviction:
    def __init__(
        self,
        deployment: Deployment,
        store: Store,
        catalog: Catalog,
        evidence: Evidence,
        incomplete: Incomplete,
        turn: Turn,
        host: Host,
        kept_ms: int,
    ) -> None:
        """A window's evidence is that of its own time, and of `kept_ms` on either side."""
        self._deployment, self._store, self._catalog, self._evidence = deployment, store, catalog, evidence
        self._incomplete, self._turn, self._host, self._kept_ms = incomplete, turn, host, kept_ms
        self.evicted = EvictedWindows(store)
        self.reopened: dict[Window, int] = {}  # each with the number of the report that it came back with
        self._taken: Slice | None = None  # all that is loaded back
        self._taken_ms = 0  # since when
        self._opening: Iterator[None] | None = None
        self._standing: Standing | None = None
        self._open_from_ms: int | None = store.state(OPEN_FROM)
        self._reached_ms, self._spoke_ms = np.full((2, len(deployment.stations)), -NEVER)
        self._is_back = np.zeros(len(deployment.stations), bool)

    @property
    def is_opening(self) -> bool:
        return self._opening is not None

    def note_open_from(self, end_ms: int) -> None:
        """A restart must look back this far, if that is beyond the horizon. Raises StoreError."""
        if end_ms != self._open_from_ms:
            self._store.put_state(OPEN_FROM, end_ms)
            self._open_from_ms = end_ms

    def note_held(self, now_ms: int, unreported: Iterable[Window]) -> None:
        """Saves how old the oldest window is that is not evicted. Raises StoreError."""
        held = chain(self._incomplete.open - self.reopened.keys(), unreported)
        self.note_open_from(min((w.end_ms for w in held if w.end_ms <= now_ms - HORIZON_MS), default=NEVER))

    def age(self, now_ms: int) -> None:
        """A pair waits on its missing source alone, which spares the partner. But a partner's log goes on
        wrapping, so it is asked after all, before it could be full at the worst rate."""
        aged_ms = self._aged_ms(now_ms)
        self._age(window for window in self._incomplete.open if window.start_ms <= aged_ms)

    def change(self, now_ms: int, standing: Standing) -> None:
        """Evicts the windows that are old and can gain nothing now, and takes down the next slice."""
        self._note_standing(now_ms, standing)
        if not self._opening:
            with suppress(StoreError):
                self._evict(now_ms, standing)
            self.reopened = {w: number for w, number in self.reopened.items() if w in self._incomplete.open}
            self.evicted.note_awaited(now_ms, [index for window in self.reopened for index in window.needs])
            if not self.reopened:
                self._taken = None
                self._evidence.forget_recalled()
        self._host.forget_unneeded(now_ms)
        if not self._taken:
            with suppress(StoreError):
                self.evicted.release()
                is_back, aged_ms = self._is_back, self._aged_ms(now_ms)
                self._take(
                    now_ms, self.evicted.next_slice(now_ms, is_back, aged_ms, self._longest_slice_ms())
                )

    def follow(self, now_ms: int, standing: Standing) -> None:
        """Between rounds: goes on to the next slice, or lets a source that has returned join this one."""
        self._note_standing(now_ms, standing)
        is_back = self._is_back
        if self._opening or not (self._taken or is_back[list(self.evicted.sources)].any()):
            return
        held = (window for window in self.reopened if window in self._incomplete.open)
        if all(
            self.is_stuck(w, now_ms, standing) and not self._awaits_proof(w, now_ms, standing) for w in held
        ):
            self.change(now_ms, standing)
        if self._taken and not self._opening:
            room_ms = self._longest_slice_ms() - (now_ms - self._taken_ms)  # the present stays in memory too
            from_ms, until_ms, _ = self._taken
            if more := self.evicted.slice_within(is_back, until_ms - room_ms, from_ms + room_ms):
                self._take(now_ms, more._replace(until_ms=min(more.until_ms, more.from_ms + room_ms)))

    def go_on(self, standing: Standing) -> None:
        """Does this turn's share of opening the slice."""
        if opening := self._opening:
            self._standing = standing
            try:
                for _ in self._turn.share_of(opening):
                    pass
            except StoreError:
                self._opening = None
                self.evicted.put_back()

    def needs(self) -> Needs:
        """Any answer will show that a source is back."""
        return {
            index: Need(first_ms, first_ms + 1, frozenset())
            for index, (first_ms, _) in self.evicted.sources.items()
            if not self._is_back[index]
        }

    def is_stuck(self, window: Window, now_ms: int, standing: Standing) -> bool:
        """Whether nothing that it waits for can be had now."""
        if window not in self.reopened or not self._taken:
            may_answer = self._is_back if _has_waited(window, now_ms, HORIZON_MS) else standing.reachable
            return not any(may_answer[index] for index in window.needs)
        if window.is_owed_a_try and not window.retry_ms:
            return False
        lately = (s for s in self._taken.indexes if s > BASE and now_ms - self._reached_ms[s] < GRACE_MS)
        within_reach = chain(
            (s for s in window.needs if standing.reachable[s]), (s for s in lately if s in window.needs)
        )
        return all(index in self.evicted.out_of_turn for index in within_reach)

    def _note_standing(self, now_ms: int, standing: Standing) -> None:
        """A source is back only if it has spoken lately, and since it was last out of reach. A dead node may
        seem within reach, as every one does to a base that has just started."""
        self._spoke_ms[self._evidence.has_spoken] = now_ms
        self._spoke_ms[~standing.reachable], self._evidence.has_spoken[:] = -NEVER, False
        self._is_back = self._spoke_ms > now_ms - TURN_MS
        self._reached_ms[standing.reachable] = now_ms
        self._standing = standing

    def _evict(self, now_ms: int, standing: Standing) -> None:
        """An old window leaves once all that is known has been published, if nobody can be asked. One that
        waits only for retired nodes is soon old, or it would keep the store from letting anything go."""
        incomplete = self._incomplete
        gone = {index for index in incomplete.awaited if self._deployment.stations[index].is_absent}
        orphans = {w for index in gone for w in incomplete.waiting_for(index) if w.needs.keys() <= gone}
        old = [
            w
            for w in incomplete.open
            if w.end_ms <= now_ms - (self._kept_ms if w in orphans else HORIZON_MS) or w in self.reopened
            if not w.is_answering
        ]
        self._age(window for window in old if window in orphans)
        stuck, stalled = [], []
        for window in self._turn.share_of(old):
            is_overdue = 0 < window.proof_due_ms <= now_ms
            if is_overdue or window in incomplete.unrevised or incomplete.has_news(window):
                window.proof_due_ms *= not is_overdue
                incomplete.wake([window])
                incomplete.judge(window, standing)
            if self.is_stuck(window, now_ms, standing):
                if self._awaits_proof(window, now_ms, standing):
                    continue
                stuck.append(window)
                if window.latest and self.reopened.get(window) == window.latest.report:
                    self._restate(window)
                    incomplete.judge(window, standing)
            elif self._is_stalled(window, now_ms):
                stalled.append(window)
        unrevised = [w for w in stuck if w in incomplete.unrevised and not w.is_owed_a_try]
        self._host.say_last_words(now_ms, unrevised, standing)
        idle = (w for w in stuck if w in incomplete.open and not w.is_answering)
        leaving = [*stalled, *(w for w in idle if w.is_owed_a_try or w not in incomplete.unrevised)]
        self.evicted.put((index, window.start_ms) for window in leaving for index in _awaited_by(window))
        for window in leaving:
            if window.is_owed_a_try and window in self.reopened:
                self.evicted.resting_until_ms = now_ms + REST_MS
            incomplete.apply(window, Event.EVICTED)

    def _awaits_proof(self, window: Window, now_ms: int, standing: Standing) -> bool:
        """A source that is back stays named, and so out of a summary, until its silent partner is found to be
        cut off. Nothing would bring an evicted window back for that, so it waits here."""
        if not (window.proof_due_ms and self._incomplete.names_a_stand_in(window, standing)):
            return False
        window.proof_due_ms = min(window.proof_due_ms, now_ms + PROOF_MS)
        return now_ms < window.proof_due_ms

    def _restate(self, window: Window) -> None:
        """One that has been reopened, once before it goes back."""
        self.reopened[window] = 0
        self._incomplete.wake([window])

    def _is_stalled(self, window: Window, now_ms: int) -> bool:
        """Its source speaks, but not of its time, which must not pin the evidence either."""
        is_old = _has_waited(window, now_ms, 2 * HORIZON_MS)
        return is_old and window not in self.reopened and window not in self._incomplete.unrevised

    def _take(self, now_ms: int, slice_: Slice | None) -> None:
        if slice_ and self._standing:
            self.evicted.take_down(slice_)
            if not (taken := self._taken):
                taken, self._taken_ms = slice_, now_ms
            span = min(taken.from_ms, slice_.from_ms), max(taken.until_ms, slice_.until_ms)
            self._taken = Slice(*span, taken.indexes | slice_.indexes)
            self._opening = self._open(now_ms, slice_)
            self.go_on(self._standing)

    def _open(self, now_ms: int, slice_: Slice) -> Iterator[None]:
        """Reads and judges its windows, with a pause after each piece. Raises StoreError."""
        incomplete, concerns = self._incomplete, self._concerning(slice_)
        held = {(window.entry.record.id, window.start_ms) for window in incomplete.open}
        stored = self._host.stored_windows(slice_.from_ms, slice_.until_ms)
        windows = [w for w in stored if (w.entry.record.id, w.start_ms) not in held and concerns(w)]
        del stored, held
        if ends_ms := [window.end_ms for window in windows if not window.entry.is_long]:
            yield from self._evidence.recalling(slice_.from_ms - self._kept_ms, max(ends_ms) + self._kept_ms)
        self.reopened |= {window: window.latest.report for window in windows if window.latest}
        self._host.keep_panes()
        aged_ms = self._aged_ms(now_ms)
        for window in windows:
            assert self._standing
            window.is_ageing = window.start_ms <= aged_ms
            incomplete.restore([window])
            incomplete.judge(window, self._standing)
            if window.is_owed_a_try or self.is_stuck(window, now_ms, self._standing):
                self._restate(window)
            incomplete.rest()
            yield
        self._opening = None

    def _concerning(self, slice_: Slice) -> Callable[[Window], bool]:
        """Tells the windows that may wait for one of its stations."""
        indexes, reads = list(slice_.indexes), dict[Entry, bool]()
        nodes = {self._deployment.stations[index].node for index in indexes}

        def concerns(window: Window) -> bool:
            if (entry := window.entry) not in reads:
                reads[entry] = slice_.is_for_all or any(join.sources[indexes].any() for join in entry.joins)
            names = window.latest.missing if window.latest else ()
            return reads[entry] or not nodes.isdisjoint(names) or bool(entry.leavers_since(window.start_ms))

        return concerns

    def _longest_slice_ms(self) -> int:
        tables = self._deployment.settings.tables
        own = (tables[station.kind] for station in self._deployment.stations if station.kind in tables)
        samples_per_ms = sum(max(table.burst / table.period_ms, 1 / SLOWEST_PERIOD_MS) for table in own)
        windows_per_ms = sum(1 / entry.query.windows.advance_ms for entry in self._catalog.owing)
        return max(
            round(1 / max(samples_per_ms / SLICE_SAMPLES, windows_per_ms / SLICE_WINDOWS, 1 / NEVER)), 1
        )

    def _aged_ms(self, now_ms: int) -> int:
        """The start of the latest window whose partners are asked."""
        settings = self._deployment.settings
        flash_bytes, tables = settings.hardware.flash_bytes, settings.tables.values()
        logs_ms = (horizon_ms(table, flash_bytes) // most_records_per_period(table) for table in tables)
        safe_ms = int(min(logs_ms, default=0) * AGEING_SHARE)
        return now_ms - safe_ms - now_ms % max(min(AGEING_STEP_MS, safe_ms // 8), 1)

    def _age(self, windows: Iterable[Window]) -> None:
        for window in windows:
            if not window.is_ageing and not window.is_answering:
                window.is_ageing = True
                if window.state is State.DORMANT or _spares_partners(window):
                    self._incomplete.doubt(window)


def _has_waited(window: Window, now_ms: int, for_ms: int) -> bool:
    """Since its latest report."""
    return window.latest is not None and window.latest.reported_at <= now_ms - for_ms


def _spares_partners(window: Window) -> bool:
    return window.spares_partners or bool(window.entry.leavers_since(window.start_ms))


def _awaited_by(window: Window) -> list[int]:
    return [*window.awaited, *[PARTNERS] * (not window.is_ageing and _spares_partners(window))]
