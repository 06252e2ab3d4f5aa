"""Says which incomplete windows are to be revised, and what their sources are to be asked for."""

from collections import Counter, deque
from collections.abc import Iterable
from itertools import islice

import numpy as np

from meshjoin.base.catalog import Entry
from meshjoin.base.evidence.evidence import Evidence
from meshjoin.base.repair.needs import Need, Needs, oldest_run
from meshjoin.base.results.completeness import CompletenessCheck, Standing, Window
from meshjoin.base.results.incomplete import Incomplete
from meshjoin.base.turn import Sweep, Turn
from meshjoin.deployment import Deployment
from meshjoin.net.ports import NEVER
from meshjoin.planner.placement import BlockKey

LONGEST_UNREVISED_MS = 60_000  # one source whose fate stays open must not keep all the others named
REVISED_AT_ONCE = 400  # windows
LONG_AT_ONCE = 6  # among them, of over a day: a week of 300 sources takes the loop 75 ms
MOST_ASKED = 200_000  # windows, times their sources within reach. An outage's others wait, to spare memory
MOST_ANSWERING = 40  # of a query's revisions, beyond which no more are begun
LEAST_RETRY_MS = 10_000


class Revisions:
    def __init__(
        self,
        deployment: Deployment,
        evidence: Evidence,
        completeness: CompletenessCheck,
        incomplete: Incomplete,
        turn: Turn,
    ) -> None:
        self._deployment, self._completeness, self._incomplete = deployment, completeness, incomplete
        self._evidence, self._turn = evidence, turn
        self._unrevised_before = 0  # how many, before the latest turn
        self._retrying: set[Window] = set()  # those that are owed a try, which is not yet due
        self._debtors, self._debts = (
            Sweep[int](turn),
            dict[int, tuple[int, Need | None]](),
        )  # each with a version of the news
        self._spoken: dict[int, None] = {}  # stations whose news has yet to be held against the open windows
        self._to_judge = deque[Window]()
        self._blocks: set[BlockKey] = set()  # that the mesh ran when the open windows last had a turn
        self._judged_to_ms = 0  # the start of the last open window that has had its turn
        self._seen_version, self._was_cut_off = 0, np.zeros(len(self._deployment.stations), bool)

    def are_worth_a_turn(self, is_answering: bool) -> bool:
        """The latest revisions are out, they were of most that had their turn, and more are waiting."""
        has_gained = 2 * (self._unrevised_before - len(self._incomplete.unrevised)) > REVISED_AT_ONCE
        return bool(self._to_judge) or (has_gained and bool(self._incomplete.unrevised) and not is_answering)

    def note_failure(self, now_ms: int, window: Window) -> None:
        window.retry_ms = now_ms + max(LEAST_RETRY_MS, now_ms - window.end_ms)
        self._retrying.add(window)

    def note_news(self, now_ms: int, standing: Standing) -> None:
        """Finds the windows that may have something new to say."""
        news, incomplete = self._evidence.news, self._incomplete
        self._spoken |= dict.fromkeys(np.flatnonzero(news.changed_at > self._seen_version).tolist())
        for index in self._turn.share_of(list(self._spoken)):
            del self._spoken[index]
            changed_at, waiting = news.of(index), incomplete.waiting_for(index)
            incomplete.wake(w for w in waiting if changed_at(w.start_ms, w.end_ms) > w.judged_at)
        incomplete.wake(incomplete.dormant.woken())
        nameable = np.flatnonzero(standing.cut_off & ~self._was_cut_off).tolist()  # in place of a partner
        incomplete.wake(incomplete.not_naming(nameable))
        self._seen_version, self._was_cut_off = news.version, standing.cut_off
        self._note_retries(now_ms)
        self._note_stopped_blocks()

    def ready(self, now_ms: int, standing: Standing, answering: Counter[Entry]) -> Iterable[Window]:
        """`answering` has how many revisions of each version are being worked out."""

        def is_ready(window: Window) -> bool:
            self._to_judge.popleft()
            if window not in self._incomplete.unrevised:
                return False
            self._incomplete.judge(window, standing)
            if answering[window.entry] >= MOST_ANSWERING:
                return False
            is_held = any(standing.reachable[index] for index in window.needs)
            window.held_since_ms = min(window.held_since_ms, now_ms) if is_held else NEVER
            return not is_held or now_ms - window.held_since_ms >= LONGEST_UNREVISED_MS

        self._unrevised_before = len(self._incomplete.unrevised)
        self._to_judge = self._to_judge or deque(self._next_to_judge())
        return filter(is_ready, self._turn.share_of(list(self._to_judge)))

    def needs(self, standing: Standing) -> Needs:
        news, incomplete, needs = self._evidence.news, self._incomplete, {}
        for index in self._debtors.go_on(s for s in incomplete.awaited if standing.reachable[s]):
            # A window that was judged before the source's latest word on it may have what it seems to lack.
            changed_at, waiting = news.of(index), incomplete.waiting_for(index)
            fresh = {w.needs[index] for w in waiting if w.judged_at >= changed_at(w.start_ms, w.end_ms)}
            self._debts[index] = news.version, oldest_run(fresh) if fresh else None
        for index in incomplete.awaited:
            version, need = self._debts.get(index, (0, None))
            if not standing.reachable[index]:
                needs[index] = incomplete.last_waiting_for(index).needs[index]
            elif need and news.changed_at[index] <= version:
                needs[index] = need
        return needs

    def take_up_blanks(self, standing: Standing) -> None:
        """Only as fast as their sources answer."""
        if (blank := self._incomplete.blank) and all(each.is_judged for each in self._incomplete.unrevised):
            asked = self._incomplete.waits(standing.reachable)
            taken = min(REVISED_AT_ONCE, len(blank)) * (asked < MOST_ASKED)
            windows = (blank.popleft() for _ in range(taken))
            self._incomplete.wake(window for window in windows if not window.is_judged)

    def _note_stopped_blocks(self) -> None:
        before, self._blocks = self._blocks, set(self._completeness.running or ())
        for window in filter(
            self._completeness.asks_in_vain, self._incomplete.open if before - self._blocks else ()
        ):
            self._incomplete.doubt(window)

    def _note_retries(self, now_ms: int) -> None:
        due = [
            window
            for window in self._retrying
            if window.retry_ms <= now_ms or window not in self._incomplete.open
        ]
        self._retrying.difference_update(due)
        self._incomplete.wake(due)

    def _next_to_judge(self) -> list[Window]:
        """The windows with news take turns, from the oldest to the newest and round again."""
        windows = sorted(
            self._incomplete.unrevised, key=lambda w: (w.start_ms <= self._judged_to_ms, w.start_ms)
        )
        long = (at for at, window in enumerate(windows[:REVISED_AT_ONCE]) if window.entry.is_long)
        if len(windows) <= (most := next(islice(long, LONG_AT_ONCE, None), REVISED_AT_ONCE)):
            return windows
        self._judged_to_ms = last_ms = windows[most - 1].start_ms
        return windows[:most] + [w for w in windows[most:] if w.start_ms == last_ms]
