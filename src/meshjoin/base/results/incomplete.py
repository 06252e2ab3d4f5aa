"""Moves windows from state to state, and finds the incomplete ones: by state, and by whom they wait for.

A window that has been judged takes memory for each source that it lacks, and for each of their pairs. While
a mesh is dark there are tens of thousands. So all but the latest *rest*: they keep only their needs and their
report, packed, and are judged afresh before any revision.
"""

from collections import Counter, deque
from collections.abc import Collection, Iterable, Iterator
from functools import cache
from itertools import chain

import numpy as np

from meshjoin.base.results.completeness import CompletenessCheck, Standing, Window
from meshjoin.base.results.dormant import Dormant
from meshjoin.base.results.packed import PackedNeeds, numbers_in, with_names, without_names
from meshjoin.base.results.window import TRANSITIONS, Event, State

MOST_AWAKE = 1_000  # windows
MOST_AWAKE_NEEDS = 400_000  # of all those together


class Incomplete:
    def __init__(self, completeness: CompletenessCheck, dormant: Dormant) -> None:
        self._completeness, self.dormant = completeness, dormant
        self._open: dict[Window, None] = {}
        self._unrevised: dict[Window, None] = {}
        self.open, self.unrevised = self._open.keys(), self._unrevised.keys()
        """Those that have a report and are not closed, and those of them that are outdated or revising."""
        self.blank = deque[Window]()
        """Oldest first. Some may have been woken since."""
        self._awake: dict[Window, None] = {}  # in the order in which they were judged
        self._awake_needs = 0
        self._awake_for: dict[int, dict[Window, None]] = {}  # by index
        self._resting: dict[bytes, dict[Window, None]] = {}  # by all the stations that they wait for
        self._resting_for: dict[int, list[dict[Window, None]]] = {}  # by index: those sets, oldest first
        self._sets_of = Counter[int]()  # by index: how many of them are not empty
        self._unnamed: dict[Window, frozenset[int]] = {}  # whom one at rest waits for, and does not name

    def apply(self, window: Window, event: Event) -> None:
        before = window.state
        window.was_woken = event is Event.NEWS and window.is_answering
        if event is Event.NEWS and (before, event) not in TRANSITIONS:
            return
        window.state = state = TRANSITIONS[before, event]
        if event is Event.STATED:
            return
        if state is State.CLOSED:
            self._open.pop(window, None)
        else:
            self._open[window] = None
        if state is State.OUTDATED:
            self._unrevised[window] = None
        else:
            self._unrevised.pop(window, None)
        if state is State.BLANK:
            self.blank.append(window)
        if event is not Event.NEWS:
            self._index(window, is_waiting=state is not State.CLOSED)

    def restore(self, windows: Iterable[Window]) -> None:
        """From the store. They have yet to be judged."""
        for window in windows:
            _pack_names(window)
            self.apply(window, Event.RESTORED)

    def resume(self, windows: Collection[Window], has_panes: bool) -> None:
        """Restores those of an earlier base, which may have had news of them. Long totals need panes."""
        dormant = self.dormant.take(windows, len(self._open))
        self.restore(windows)
        for window in windows:
            if window in dormant:
                self.apply(window, Event.SPARED)
            elif has_panes or not window.entry.is_long:
                self.apply(window, Event.NEWS)

    def wake(self, windows: Iterable[Window]) -> None:
        for window in windows:
            self.apply(window, Event.NEWS)

    def doubt(self, window: Window) -> None:
        """Has it judged again, though no source has spoken."""
        if window.verdict:
            window.verdict.involved = None
        self.apply(window, Event.NEWS)

    @property
    def awaited(self) -> Collection[int]:
        return dict.fromkeys(chain(self._awake_for, self._resting_for))

    def waiting_for(self, index: int) -> list[Window]:
        return [*chain.from_iterable(self._sets_with(index)), *self._awake_for.get(index, ())]

    def last_waiting_for(self, index: int) -> Window:
        return next(reversed(self._awake_for.get(index) or next(self._sets_with(index))))

    def waits(self, is_counted: np.ndarray) -> int:
        """The windows, each as often as it waits for one of those stations."""
        awake = sum(len(windows) for index, windows in self._awake_for.items() if is_counted[index])
        resting = (len(own) * is_counted[np.array(numbers_in(s))].sum() for s, own in self._resting.items())
        return awake + int(sum(resting))

    def not_naming(self, indexes: Collection[int]) -> Iterator[Window]:
        """Some of them that they wait for."""
        unnamed = cache(_unnamed_in)
        for index in indexes:
            yield from (window for window in self._awake_for.get(index, ()) if index in unnamed(window))
        if among := frozenset(indexes):
            yield from (window for window, own in self._unnamed.items() if not own.isdisjoint(among))

    def names_a_stand_in(self, window: Window, standing: Standing) -> bool:
        """Its report names a source that is back and owes nothing, and not one that it waits for."""
        if not (window.latest and (self._unnamed.get(window) or _unnamed_in(window))):
            return False
        report = with_names(window.latest, window.names) if window.names else window.latest
        index_of = window.entry.deployment.index_of
        causes = zip(report.missing, report.causes, strict=True)
        named = {index_of[node] for node, cause in causes if node in index_of and cause != "hole"}
        awaited = set(window.needs)
        return bool(awaited - named) and any(standing.reachable[index] for index in named - awaited)

    def has_news(self, window: Window) -> bool:
        return not window.is_judged or self._completeness.has_news(window, list(window.needs))

    def judge(self, window: Window, standing: Standing) -> None:
        """Finds the window's unsettled pairs, unless nothing has been heard from any source in them."""
        if not window.is_answering and self._completeness.has_news(window, window.involved):
            self._index(window, is_waiting=False)
            if window.latest and window.names:
                window.latest, window.names = with_names(window.latest, window.names), None
            self._completeness.find_needs(window, standing)
            self._index(window, is_waiting=window in self.open)

    def _index(self, window: Window, is_waiting: bool) -> None:
        if is_waiting and window.is_judged:
            self._awake_needs += len(window.needs) * (window not in self._awake)
            self._awake[window] = None
            for index in window.needs:
                self._awake_for.setdefault(index, {})[window] = None
        elif window in self._awake:
            del self._awake[window]
            self._awake_needs -= len(window.needs)
            for index in window.needs:
                del (windows := self._awake_for[index])[window]
                if not windows:
                    del self._awake_for[index]
        elif isinstance(needs := window.needs, PackedNeeds) and window in self._resting.get(
            needs.indexes, ()
        ):
            self._unnamed.pop(window, None)
            del (windows := self._resting[needs.indexes])[window]
            if not windows:
                del self._resting[needs.indexes]
                self._note_emptied(needs)

    def rest(self) -> None:
        """Not between a window's judging and its statement."""
        for window in list(self._awake) if self._is_crowded else ():
            if self._is_crowded and window.latest and not window.is_answering:
                self._index(window, is_waiting=False)
                if unnamed := _unnamed_in(window):
                    self._unnamed[window] = unnamed
                _pack_names(window)
                window.needs = needs = PackedNeeds(window.needs)
                window.drop_verdict()
                if needs.indexes not in self._resting:
                    self._resting[needs.indexes] = windows = dict[Window, None]()
                    self._sets_of.update(iter(needs))
                    for index in needs:
                        self._resting_for.setdefault(index, []).append(windows)
                self._resting[needs.indexes][window] = None

    def _note_emptied(self, indexes: Iterable[int]) -> None:
        """The set that waited for just these. It stays in a station's list until most have gone."""
        for index in indexes:
            self._sets_of[index] -= 1
            if not self._sets_of[index]:
                del self._sets_of[index], self._resting_for[index]
            elif len(sets := self._resting_for[index]) > 2 * self._sets_of[index]:
                sets[:] = filter(None, sets)

    @property
    def _is_crowded(self) -> bool:
        return len(self._awake) > MOST_AWAKE or self._awake_needs > MOST_AWAKE_NEEDS

    def _sets_with(self, index: int) -> Iterator[dict[Window, None]]:
        """Of resting windows, the newest first."""
        return filter(None, reversed(self._resting_for.get(index, ())))


def _pack_names(window: Window) -> None:
    if window.latest:
        window.latest, window.names = without_names(window.latest)


def _unnamed_in(window: Window) -> frozenset[int]:
    if not window.latest:
        return frozenset()
    stations, named = window.entry.deployment.stations, set(window.latest.missing)
    return frozenset(index for index in window.needs if stations[index].node not in named)
