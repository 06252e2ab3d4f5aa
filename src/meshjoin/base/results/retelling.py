"""Which of the windows that a wipe took are made again, and when.

One that was final gets a stand-in, once a reader lacks it: see `store.wiped`. Any other is reported *afresh*,
to all and unasked: if a revision was still to come, or if its query was dropped before it had a report. Both
kinds are fetched like incomplete windows, but behind those. The reader that lacks least goes first.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from functools import partial
from itertools import filterfalse, islice

import numpy as np

from meshjoin.alarms import records
from meshjoin.base.catalog import Catalog
from meshjoin.base.results.examiner import Standing, Window
from meshjoin.base.results.shelf import TURN_MS
from meshjoin.store.store import Store
from meshjoin.store.wiped import Key, LostReports, Unasked, gone_with, is_reported, keys_of, requests

AT_ONCE = 400  # windows of each kind


class Retelling:
    def __init__(self, store: Store, catalog: Catalog, deadline_ms: int) -> None:
        self._store, self._catalog, self._deadline_ms = store, catalog, deadline_ms
        self.untold: dict[Window, int] = {}
        """Those that have been opened, and when."""
        self._turns: dict[Window, int] = {}
        self._lacked, self._moved_ms = 0, 0  # how much those lack, and when that last changed
        self.load()

    def load(self) -> None:
        """Again, once the store has been told of a wipe."""
        self._lost = lost = LostReports(self._catalog.wipe)
        self._asked_from = np.full(len(lost), -1)  # by place: that of the nearest reader which lacks it
        self._is_left, self._may_be_lacked = lost.has_stand_in.copy(), False
        wipe, self._cut_short = self._catalog.wipe, set[int]()  # the texts of which that is known
        self._afresh = set(filterfalse(self._is_reported, keys_of(wipe.unsettled_ms)))  # yet to be opened
        self.note_drops()
        for query_id, (place, _) in self._store.read(requests).items():
            self._asked_from[lost.lacked_from(place, [query_id])], self._may_be_lacked = place, True
        self._lead_ins = {key for texts in self._watched_texts() for key in self._beside_the_unjudged(*texts)}
        self._lead_ins |= Unasked.IN_TRANSIT.keys_in(wipe)
        self._want(self._lead_ins | Unasked.AWAITED.keys_in(wipe))

    def note_drops(self) -> None:
        """One that was ordered during the wipe arrives only after the load."""
        ids = gone_with(self._catalog.wipe, self._catalog.records) - self._cut_short
        self._afresh.update(
            filterfalse(self._is_reported, keys_of({i: self._catalog.cut_short(i) for i in ids}))
        )
        self._cut_short |= ids

    def _watched_texts(self) -> list[tuple[list[int], int]]:
        """An alarm rule is a reader, which had judged all that was published. Each has its query's texts, and
        its `raise_after`."""
        wiped_ms, rules = self._catalog.wipe.ended_ms, self._store.read(records.rules)
        texts = [r for r in self._catalog.records if r.admitted and r.submitted_ms < wiped_ms]
        return [
            ([text.id for text in texts if text.name == name], rule.raise_after) for name, rule, _ in rules
        ]

    def _beside_the_unjudged(self, query_ids: list[int], raise_after: int) -> Iterator[Key]:
        """The lost windows, of any of these texts, that could make up a run with one that was open, or with
        the first new one."""
        catalog, lost, by_end = self._catalog, self._lost, defaultdict[int, list[Key]](list)
        for key in map(
            lost.key_at, np.flatnonzero(np.isin(lost.query_ids, query_ids) & (raise_after > 1)).tolist()
        ):
            by_end[catalog.entry(key[0]).query.windows.end_of(key[1])].append(key)
        ends_ms = sorted(by_end)
        for query_id in query_ids if by_end else ():
            entry = catalog.entry(query_id)
            is_owed = catalog.owes(entry, entry.unbroken_from_ms) or any(
                map(bool, catalog.cut_short(query_id))
            )
            starts_ms = *catalog.wipe.unsettled_ms.get(query_id, ()), *[entry.unbroken_from_ms] * is_owed
            for end_ms in map(entry.query.windows.end_of, starts_ms):
                first, last = bisect_left(ends_ms, end_ms), bisect_right(ends_ms, end_ms)
                for near_ms in ends_ms[max(first - raise_after + 1, 0) : last + raise_after - 1]:
                    yield from by_end[near_ms]

    @property
    def has_work(self) -> bool:
        return bool(self.untold or self._afresh) or self._may_be_lacked

    def queries_behind(self) -> set[str]:
        """The names, in lower case, of those with windows that have yet to be reported afresh."""
        opened = (window for window in self.untold if _is_untold(window) and not window.stand_in)
        ids = {query_id for query_id, _ in self._afresh} | {window.entry.record.id for window in opened}
        return {r.name.lower() for r in self._catalog.records if r.id in ids} if ids else set()

    def ask(self, query_ids: Collection[int], place: int, until: int | None = None) -> None:
        """For a reader of these texts. It asks again for as long as it waits."""
        is_lacked = np.isin(self._lost.query_ids, list(query_ids)) & (self._asked_from < place)
        self._asked_from[place:until][is_lacked[place:until]], self._may_be_lacked = place, True

    def open_more(self, now_ms: int) -> list[Window]:
        """Call it in each step in which there is work."""
        self.untold = {window: at_ms for window, at_ms in self.untold.items() if _is_untold(window)}
        windows = [*islice(self._next_stand_ins(), AT_ONCE), *islice(self._next_afresh(), AT_ONCE)]
        self.untold |= dict.fromkeys(windows, now_ms)
        self._turns = {window: self._turn_of(window) for window in self.untold}
        if (lacked := sum(len(window.needs) for window in self.untold)) != self._lacked or windows:
            self._lacked, self._moved_ms = lacked, now_ms
        return windows

    def first_of(self, windows: Collection[Window]) -> Collection[Window]:
        """Of the open windows that wait for one source, those that it is asked for now."""
        if not self.untold:
            return windows
        first = min((self._turns.get(window, 0) for window in windows), default=0)
        return [window for window in windows if self._turns.get(window, 0) == first]

    def _turn_of(self, window: Window) -> int:
        nearest = self._asked_from[window.stand_in - self._lost.number_at(0)] if window.stand_in else -1
        return len(self._lost) - int(nearest) + 1

    def is_ready(self, window: Window, now_ms: int, ready_ms: int, standing: Standing) -> bool:
        """A revision would go to every reader, so a window waits for as long as the fetching gets on.
        A reader waits behind a stand-in, so that gives up sooner. No source is judged before `ready_ms`."""
        if not window.needs:
            return True
        if not any(standing.reachable[station] for station in window.needs):
            return now_ms >= max(ready_ms, self.untold[window] + self._deadline_ms // 4)
        patience_ms = self._deadline_ms // 2 if window.stand_in else TURN_MS
        return now_ms >= max(ready_ms, self._moved_ms) + patience_ms

    def overdue(self, now_ms: int, due_ms: Callable[[Window], int]) -> Iterator[Window]:
        """A window that is reported afresh has a deadline like any other, and is revised afterwards. One that
        was opened only after that waits for its sources, or all that a wipe took would be open at once."""
        afresh = (w for w in self.untold if _is_untold(w) and not (w.stand_in or w.is_answering))
        return self.in_order(window for window in afresh if self.untold[window] < due_ms(window) <= now_ms)

    def in_order(self, ready: Iterator[Window]) -> Iterator[Window]:
        """Without those that would be reported afresh before an earlier window of their text."""
        ahead = defaultdict[int, list[Window]](list)
        for window in reversed(self.untold):
            if _is_untold(window) and not (window.stand_in or window.is_answering):
                ahead[window.entry.record.id].append(window)
        for window in ready:
            if window not in (own := ahead[window.entry.record.id]):
                yield window
            elif window is own[-1]:
                yield own.pop()

    def _want(self, keys: Collection[Key]) -> None:
        """Their stand-ins, whatever any cursor says."""
        lost = self._lost
        for place in np.flatnonzero(self._is_left & np.isin(lost.query_ids, [key[0] for key in keys])):
            if lost.key_at(int(place)) in keys:
                self._asked_from[place], self._may_be_lacked = len(lost), True

    def _next_stand_ins(self) -> Iterator[Window]:
        places = np.flatnonzero(self._is_left & (self._asked_from >= 0))
        self._may_be_lacked = bool(len(places))
        nearest = int(self._asked_from[places].max(initial=-1))
        under_way = (window.stand_in - self._lost.number_at(0) for window in self.untold if window.stand_in)
        if all(self._asked_from[place] < nearest for place in under_way):
            for place in places[self._asked_from[places] == nearest]:
                key, number = self._lost.key_at(place), self._lost.number_at(place)
                self._is_left[place] = False
                if not (self._store.stand_in(number) or self._is_reported(key)):
                    yield self._window(key, number)

    def _next_afresh(self) -> Iterator[Window]:
        if all(window.stand_in for window in self.untold):
            for key in sorted(self._afresh, key=lambda key: key[::-1]):
                self._afresh.remove(key)
                yield self._window(key)

    def _is_reported(self, key: Key) -> bool:
        return self._store.read(partial(is_reported, key=key))

    def _window(self, key: Key, stand_in: int = 0) -> Window:
        entry, start_ms = self._catalog.entry(key[0]), key[1]
        return Window(
            entry,
            start_ms,
            entry.query.windows.end_of(start_ms),
            is_lost=True,
            stand_in=stand_in,
            is_lead_in=key in self._lead_ins,
        )


def _is_untold(window: Window) -> bool:
    return window.is_lost and not window.latest
