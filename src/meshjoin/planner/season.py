"""Sizes and selectivities: first from a past season, later corrected by what the base measures.

Each snapshot of history is joined as if it were one window. Without history the planner assumes
the season described by the TYPICAL_ constants, and learns the truth within a few rounds. Admission, which
cannot take its word back, assumes the worst.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner import boxes as box
from meshjoin.planner.sums import sums_of
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import Join
from meshjoin.query.model import TRUE

MOST_SNAPSHOTS = 200
MARGIN = 0.02  # of a column's spread: a value this near to matching is sent in case it does

TYPICAL_SNAPSHOTS = 20
TYPICAL_WET_SHARE = 0.10  # of the time, single-table predicates pass
TYPICAL_MATCH_SHARE = 0.05  # of the time, a source has a match


@dataclass(frozen=True)
class Profile:
    """One query over a season. Each array says, by [snapshot, source of the join], whether it..."""

    join: Join
    passes: tuple[np.ndarray, np.ndarray]  # passes its own predicates, as the left or the right side
    matches: np.ndarray
    sends: np.ndarray  # comes near enough to matching that no band can keep it quiet
    woken: tuple[np.ndarray, np.ndarray]  # on the left or the right, has a partner that is not calm

    @cached_property
    def members(self) -> tuple[np.ndarray, np.ndarray]:
        return _members(self.join)

    @cached_property
    def passing_share(self) -> np.ndarray:
        """Of the time, by source."""
        return np.logical_or(*self.passes).mean(axis=0)

    @cached_property
    def sending_share(self) -> np.ndarray:
        return self.sends.mean(axis=0)

    @cached_property
    def activity(self) -> float:
        """The share of the time for which a source passes, on the side where that is rarer."""
        sides = zip(self.passes, self.members, strict=True)
        return min(passes.sum() / len(passes) / max(members.sum(), 1) for passes, members in sides)


class Season:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        shape = (len(deployment.stations), deployment.width)
        counts = [len(set(history.ts)) for history in deployment.history.values()]
        self._values = np.full((min(min(counts, default=0), MOST_SNAPSHOTS), *shape), np.nan)
        self.anything = box.unbounded(deployment)
        self.margin = np.zeros(shape, np.int64)
        for name in deployment.history:
            self._load(name)
        self.has_typical = ~np.isnan(self._values[:, :, 0]).all(axis=0)
        self.typical = np.zeros(shape, np.int64)
        if self.has_typical.any():
            self.typical[self.has_typical] = np.nanmedian(self._values[:, self.has_typical], axis=0)

    def shows(self, join: Join) -> bool:
        return bool(len(self._values)) and set(join.block.tables) <= set(self._deployment.history)

    def profile(self, join: Join) -> Profile:
        if not self.shows(join):
            return _typical_profile(join)
        anything, members, size = self.anything, _members(join), len(join.indexes)
        left, right = join.indexes.searchsorted([join.left, join.right])
        masks = [by_snapshot(len(self._values), size) for _ in range(6)]
        passes, (matches, sends), woken = (masks[0], masks[1]), masks[2:4], (masks[4], masks[5])
        for at, (exact, near) in enumerate(self._boxes):
            close = np.flatnonzero(join.may_match(near, near))
            matching = close[join.may_match(exact, exact, close)]
            for side, ends in enumerate((left, right)):
                passes[side][at] = join.may_pass(side, exact, join.indexes) & members[side]
                matches[at][ends[matching]] = sends[at][ends[close]] = True
            woken[0][at][left[join.may_match(anything, exact)]] = True
            woken[1][at][right[join.may_match(exact, anything)]] = True
        return Profile(join, passes, matches, sends, woken)

    @cached_property
    def _boxes(self) -> list[tuple[Boxes, Boxes]]:
        """By snapshot: its values, and all that are near them."""
        filled = np.where(np.isnan(self._values), self.typical, self._values).astype(np.int64)
        return [
            (Boxes(each, each), box.meet(Boxes(each - self.margin, each + self.margin), self.anything))
            for each in filled
        ]

    def _load(self, table: str) -> None:
        history, registry = self._deployment.history[table], self._deployment.registry
        times, snapshot = np.unique(np.asarray(history.ts), return_inverse=True)
        kept = np.linspace(0, len(times) - 1, len(self._values)).astype(int)
        rows = np.flatnonzero(np.isin(snapshot, kept))
        indexes = np.array(registry.indexes_of(np.asarray(history.node)[rows].tolist()), int)
        values = np.zeros((len(rows), self._deployment.width))
        for column, measured in enumerate(history.columns):
            values[:, column] = np.asarray(measured)[rows]
        if len(rows):
            self._values[np.searchsorted(kept, snapshot[rows]), indexes] = values
            self.margin[indexes] = np.ceil(MARGIN * np.subtract(*np.quantile(values, [0.99, 0.01], axis=0)))


def by_snapshot(length: int, size: int, dtype: type = bool) -> np.ndarray:
    """Zeros by [snapshot, station]. Each station's lie together, so that a few are quick to pick out."""
    return np.zeros((length, size), dtype, order="F")


def stretched(mask: np.ndarray, length: int) -> np.ndarray:
    """To so many snapshots."""
    return mask if len(mask) == length else mask.T.take(np.arange(length) * len(mask) // length, axis=1).T


def woken_in_any(sides: Sequence[tuple[Profile, int]], length: int = 0) -> np.ndarray:
    """By [snapshot, station]. Seasons of unequal length are stretched to the longest."""
    length = max(length, *(len(profile.sends) for profile, _ in sides))
    woken = by_snapshot(length, len(sides[0][0].join.sources))
    terms, sums = [(profile.join, side) for profile, side in sides], sums_of(sides[0][0], length)
    for profile, side in sides[sums.resume(terms, [woken]) :]:
        woken[:, profile.join.indexes] |= stretched(profile.woken[side], length)
    sums.keep(terms, [woken])
    return woken


def worst_profile(join: Join) -> Profile:
    """Every source matches all the time."""
    left, right = (~by_snapshot(TYPICAL_SNAPSHOTS, len(side)) & side for side in _members(join))
    return Profile(join, (left, right), left | right, left | right, (left, right))


def _typical_profile(join: Join) -> Profile:
    (left, right), time = _members(join), np.arange(TYPICAL_SNAPSHOTS)[:, None] / TYPICAL_SNAPSHOTS
    passing = [time < (1 if own == TRUE else TYPICAL_WET_SHARE) for own in join.block.own]
    matches = (time < TYPICAL_MATCH_SHARE) & (left | right)
    return Profile(
        join,
        (passing[0] & left, passing[1] & right),
        matches,
        matches,
        (passing[1] & left, passing[0] & right),
    )


def _members(join: Join) -> tuple[np.ndarray, np.ndarray]:
    return join.paired[0][join.indexes], join.paired[1][join.indexes]
