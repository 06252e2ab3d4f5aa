"""Whether a window is complete, and if not, whose readings it lacks.

A pair of sources is *settled* if nothing that either may still be holding back could match anything
that the other has, seen or unseen. So is a pair that one site has vouched for. A window is complete when
all its pairs are. This rests on what has arrived, never on what was planned, so a plan cannot change an
answer.
"""

from collections.abc import Iterable
from enum import StrEnum
from functools import reduce
from typing import NamedTuple

import numpy as np

from meshjoin.base.ledger import Ledger
from meshjoin.planner import boxes as box
from meshjoin.query.join import Join
from meshjoin.wire import band
from meshjoin.wire.band import NOTHING, Band


class Cause(StrEnum):
    UNREACHABLE = "unreachable"  # no route to it works
    HOLE = "hole"  # its log does not cover the window
    LATE = "late"  # it was asked, and the air did not bring its answer in time


class View:
    """The ledger over one span of time, as arrays by station."""

    def __init__(self, ledger: Ledger, start_ms: int, end_ms: int, width: int) -> None:
        self.span = (start_ms, end_ms)
        self._ledger = ledger
        self._version = -1
        size = len(ledger.columns)
        self.unseen = box.empty((size, width))
        self.askable = np.zeros(size, bool)  # the source could still narrow `unseen`
        self.unheard = np.zeros(size, bool)  # for part of the span there is no word from it at all
        self.refresh()

    def refresh(self) -> "View":
        ledger = self._ledger
        if self._version == ledger.version:
            return self
        stale = np.flatnonzero(ledger.changed_at > self._version)
        self._version = ledger.version
        bands, self.askable[stale], self.unheard[stale] = zip(
            *map(self._summary, stale.tolist()), strict=True
        )
        self.unseen.lo[stale], self.unseen.hi[stale] = box.of_bands(bands, self.unseen.lo.shape[1])
        self.readings = readings = ledger.readings(*self.span)
        self.seen = box.empty(self.unseen.lo.shape)
        np.minimum.at(self.seen.lo, readings.station, readings.values)
        np.maximum.at(self.seen.hi, readings.station, readings.values)
        self.either = box.hull(self.seen, self.unseen)
        self.took_none = self.either.lo[:, 0] > self.either.hi[:, 0]
        return self

    def _summary(self, station: int) -> tuple[Band, bool, bool]:
        unseen, askable, unheard, anything = NOTHING, False, False, self._ledger.anything[station]
        for span in self._ledger.unseen(station, *self.span):
            unseen = band.hull(unseen, span.unseen)
            askable |= not span.lost
            unheard |= not span.lost and span.unseen is anything
        return unseen, askable, unheard


class Gaps(NamedTuple):
    """A window's unsettled pairs, and for each whether it waits on its left source, its right, or both."""

    left: np.ndarray
    right: np.ndarray
    waits_on_left: np.ndarray
    waits_on_right: np.ndarray

    @property
    def wanted(self) -> np.ndarray:
        return np.union1d(self.left[self.waits_on_left], self.right[self.waits_on_right])

    def name(self, preferences: Iterable[np.ndarray]) -> set[int] | None:
        """Sources that between them stand in every unsettled pair, taken from the masks in turn.
        Within a mask, the source that a pair waits on goes first. None if the masks are not enough."""
        named, left_over = np.zeros(0, int), np.ones(len(self.left), bool)
        for mask in preferences:
            for on_left, on_right in ((self.waits_on_left, self.waits_on_right), (True, True)):
                chosen = (self.left[left_over & on_left], self.right[left_over & on_right])
                named = reduce(np.union1d, (stations[mask[stations]] for stations in chosen), named)
                left_over &= ~np.isin(self.left, named) & ~np.isin(self.right, named)
        return None if left_over.any() else set(named.tolist())


Joined = tuple[np.ndarray, np.ndarray]
"""Masks of the left and the right sources that one site has joined with each other."""


def find_gaps(
    join: Join, view: View, joined: Iterable[Joined], due: np.ndarray, away: np.ndarray
) -> Gaps | None:
    """`due` sources should have spoken unasked. `away` ones are thought to be out of reach."""
    span, unseen, seen = view.span, view.unseen, view.seen
    open_ = join.may_match(unseen, view.either, None, span) | join.may_match(view.either, unseen, None, span)
    # Even where the predicate alone rules a pair out, "complete" is never said of sources nobody heard from.
    unheard = view.unheard[join.left] & view.unheard[join.right]
    open_ |= unheard
    for lefts, rights in joined:
        open_ &= ~(lefts[join.left] & rights[join.right])
    pairs = np.flatnonzero(open_)
    if not len(pairs):
        return None
    left, right = join.left[pairs], join.right[pairs]
    # When both are holding readings back, word from one may settle the pair. Wait on the one that has
    # said least, or that will have to be named anyway: there is no use in waking its partners.
    silence = view.unheard * (1 + due) + 4 * away + 8 * ~view.askable
    both = join.may_match(unseen, unseen, pairs, span) | unheard[pairs]
    on_left = join.may_match(unseen, seen, pairs, span) | both & (silence[left] >= silence[right])
    on_right = join.may_match(seen, unseen, pairs, span) | both & (silence[right] >= silence[left])
    waits = on_left | on_right  # the hull of seen and unseen may match where neither does
    return Gaps(left[waits], right[waits], on_left[waits], on_right[waits]) if waits.any() else None
