"""Whom a window that has no report yet still waits for, and which of those its report may rightly name."""

from collections.abc import Iterable, Mapping
from itertools import chain, compress
from typing import NamedTuple

import numpy as np

from meshjoin.base.repair.needs import (
    CROWD,
    FEW_SOURCES,
    LAST_CHANCE_SHARE,
    MANY_SOURCES,
    NOTHING_LACKING,
    Lacking,
    Need,
    gathered,
)
from meshjoin.base.results.completeness import CompletenessCheck, Standing, Window
from meshjoin.base.results.window import Weighing
from meshjoin.wire.messages import READINGS

HEAVY_SHARE = 0.25  # of the mesh. Admission shares the channel out among however many sources there are


class Wait(NamedTuple):
    deadline_ms: int
    is_last_chance: bool
    needs: Mapping[int, Need]
    may_name: list[bool]  # in the order of `needs`

    def without(self, has_spoken: np.ndarray) -> "Wait":
        """A source that has spoken since the window was judged may have sent what it seems to lack."""
        is_kept = (~has_spoken[np.fromiter(self.needs, int, len(self.needs))]).tolist()
        if all(is_kept):
            return self
        needs, may_name = compress(self.needs.items(), is_kept), compress(self.may_name, is_kept)
        return self._replace(needs=dict(needs), may_name=list(may_name))


class Waits:
    """As things stand in one turn. Each window must have been judged."""

    def __init__(
        self, completeness: CompletenessCheck, standing: Standing, windows: Iterable[Window], watching_ms: int
    ) -> None:
        """The base has run without a break since `watching_ms`."""
        self._completeness, self._standing, self._watching_ms = completeness, standing, watching_ms
        self._is_given_up = ~(standing.reachable | standing.may_return)
        self._is_hoped_for = standing.may_return & ~standing.cut_off
        # Partners that are asked in case a silent source answers. After wide damage, most of those are dead.
        self._most_in_vain = CROWD * (np.count_nonzero(~standing.reachable) <= CROWD)
        self._heavy_share, windows = int(HEAVY_SHARE * len(standing.reachable)), list(windows)
        self._are_many_holed = len({s for window in windows for s in window.holed}) > MANY_SOURCES
        self._heavy_ms = max((window.heavy_ms for window in windows), default=-1)
        self._signs: dict[tuple[int, int], tuple[np.ndarray, bool]] = {}  # by a window's two moments
        self._latest: tuple[Window | None, Weighing | None] = None, None

    def is_settled(self, window: Window) -> bool:
        """It lacks nothing, or only what has been found to be out of reach."""
        return self._weighed(window).is_settled

    def of(self, window: Window, now_ms: int, deadline_ms: int) -> Wait:
        weighing, allowed_ms = self._weighed(window), window.entry.deployment.settings.deadline_ms
        if not (found := weighing.excuses):
            may_name = self._may_name(window, weighing.indexes)
            others = weighing.indexes[~may_name]
            found = may_name.tolist(), set(others.tolist()), bool(self._standing.reachable[others].any())
            is_heavy = window.heavy_ms >= self._completeness.watched_from_ms(
                window
            )  # which goes by the moment
            weighing.excuses = None if is_heavy else found
        needs, (excuses, awaited, is_any_in_reach), left_ms = window.needs, found, deadline_ms - now_ms
        partners = self._completeness.partners_needs(window, awaited) if 2 * left_ms < allowed_ms else {}
        if partners and (is_any_in_reach or len(partners) <= self._most_in_vain):
            needs = {**needs, **partners}
            excuses = excuses + [False] * (len(needs) - len(excuses))
        return Wait(deadline_ms, left_ms < LAST_CHANCE_SHARE * allowed_ms, needs, excuses)

    def _weighed(self, window: Window) -> Weighing:
        """Most windows wait for sources that stand just as they did in the turn before."""
        if self._latest[0] is window and (weighing := self._latest[1]):
            return weighing
        if not (weighing := window.verdict.weighing if window.verdict else None):
            weighing = Weighing(np.fromiter(window.needs, int, len(window.needs)))
            if window.verdict:
                window.verdict.weighing = weighing
        signs, was_much_away = self._signs_for(window, from_ms := self._completeness.watched_from_ms(window))
        is_watched, follows_heavy = from_ms >= self._watching_ms, was_much_away and self._heavy_ms >= from_ms
        grounds = signs.take(weighing.indexes).tobytes(), self._are_many_holed, is_watched, follows_heavy
        if grounds != weighing.grounds:
            is_settled = self._standing.given_up_ms[weighing.indexes] >= window.end_ms
            weighing.is_settled = bool((is_settled & self._is_given_up[weighing.indexes]).all())
            weighing.grounds, weighing.excuses = grounds, None
        self._latest = window, weighing
        return weighing

    def _signs_for(self, window: Window, from_ms: int) -> tuple[np.ndarray, bool]:
        """By index, a bit for each thing that any rule here asks of it. And whether many were away."""
        if (from_ms, window.end_ms) not in self._signs:
            standing, deadline_ms = self._standing, window.entry.deployment.settings.deadline_ms
            masks = (
                was_away := standing.away_ms >= from_ms,
                standing.given_up_ms >= window.end_ms,
                standing.given_up_ms >= from_ms - deadline_ms,
                standing.reachable,
                self._is_hoped_for,
                self._is_given_up,
            )
            signs = np.zeros(len(was_away), np.uint8)
            for mask in masks:
                signs += signs + mask
            self._signs[from_ms, window.end_ms] = signs, int(np.count_nonzero(was_away)) > self._heavy_share
        return self._signs[from_ms, window.end_ms]

    def _may_name(self, window: Window, indexes: np.ndarray) -> np.ndarray:
        standing, from_ms = self._standing, self._completeness.watched_from_ms(window)
        may_name: np.ndarray = standing.given_up_ms[indexes] >= window.end_ms
        was_away = (standing.away_ms[indexes] >= from_ms) & standing.reachable[indexes]
        was_away |= (is_holed := np.isin(indexes, window.holed) if window.holed else False)
        was_away |= may_name & standing.reachable[indexes]
        may_name &= ~self._is_hoped_for[indexes] | (may_name.sum() > MANY_SOURCES)
        may_name &= ~standing.reachable[indexes]
        may_name |= was_away & (was_away.sum() > MANY_SOURCES)  # a few are not worth the risk
        # A crowd comes back a few at a time, so those that are still away count too.
        lately_ms = from_ms - window.entry.deployment.settings.deadline_ms
        was_lost = (standing.away_ms[indexes] >= from_ms) & (standing.given_up_ms[indexes] >= lately_ms)
        may_name |= was_away & (was_lost | is_holed) & (was_lost.sum() > MANY_SOURCES)
        may_name |= (is_holed & self._are_many_holed) | (from_ms < self._watching_ms)
        return may_name | self._in_a_heavy_return(window, indexes, from_ms)

    def _in_a_heavy_return(self, window: Window, indexes: np.ndarray, from_ms: int) -> np.ndarray:
        """Those whose past would take the channel from windows that may not name them. The excuse lasts, or
        the remainder would jam the mesh again. If much of the mesh was away, it passes to later windows
        too."""
        standing, deadline_ms = self._standing, window.entry.deployment.settings.deadline_ms
        is_back, share = standing.away_ms[indexes] >= from_ms, self._heavy_share
        if from_ms < window.end_ms:
            is_heavy = _is_owed_much(window, is_back)
        else:
            is_back &= standing.given_up_ms[indexes] >= from_ms - deadline_ms
            is_back &= standing.reachable[indexes] | self._is_hoped_for[indexes]
            is_back &= share < MANY_SOURCES  # or the rule for that many comes first
            is_heavy = is_back.sum() > max(share, FEW_SOURCES)
        if is_heavy:
            window.heavy_ms = int(standing.away_ms[indexes[is_back]].max())
        elif self._heavy_ms >= from_ms and self._signs_for(window, from_ms)[1]:
            window.heavy_ms = self._heavy_ms
        return is_back & (window.heavy_ms >= from_ms)


def _is_owed_much(window: Window, is_counted: np.ndarray) -> bool:
    deadline_ms = window.entry.deployment.settings.deadline_ms
    raw = (n for n in compress(window.needs.values(), is_counted) if n.asks & READINGS and not n.shortcut)
    return sum(need.end_ms - need.start_ms > deadline_ms for need in raw) > FEW_SOURCES


def lacking_in(waits: list[Wait]) -> Lacking:
    deadlines_ms = (each.deadline_ms for each in waits if not all(each.may_name))
    first_ms = min(deadlines_ms, default=NOTHING_LACKING.deadline_ms)
    parts: list[list[Iterable[tuple[int, Need]]]] = [[], [], []]
    for deadline_ms, is_last_chance, needs, may_name in waits:
        is_urgent = [not each for each in may_name]
        is_earliest = is_urgent if is_last_chance or deadline_ms == first_ms else []
        for part, is_in_it in zip(parts, (is_urgent, is_earliest, may_name), strict=True):
            part.append(compress(needs.items(), is_in_it))
    urgent, earliest, excused = (gathered(chain.from_iterable(part)) for part in parts)
    return Lacking(urgent, earliest, first_ms, excused)
