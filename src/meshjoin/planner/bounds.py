"""Bands that keep readings at their sources: the join's first stage, run where the data is.

Each source watches a band and stays quiet while its readings lie inside. Bands are chosen so that
nothing in a source's band can match anything that a partner is expected to measure. So one bit
from each of two quiet sources settles their pair, and only readings that may match are sent.

*Leads* are the smaller operand. While a lead is in its *calm* band, nothing at all could match it,
so its *followers* need no band and need not speak. When it leaves that band they are woken.

Orders cost energy too, so a band is changed only when it is no longer safe, or when a source is
sending readings that a new band would keep at home. A new band is fitted against the most distant
forecast that leaves it room, so that it lasts.
"""

from collections.abc import Sequence
from functools import reduce
from operator import or_

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner import boxes as box
from meshjoin.planner.boxes import Pairs
from meshjoin.planner.outlook import FAR, NEAR, REMOTE, Outlook
from meshjoin.query.boxes import Boxes
from meshjoin.query.join import Join
from meshjoin.wire.band import NOTHING, Band

PATIENCE_ROUNDS = 10  # a band that will not last is given only to a source that has long sent in vain

Bands = list[Band | None]


class Bounds:
    """The band planner for one set of queries."""

    def __init__(
        self, deployment: Deployment, joins: Sequence[Join], leads: np.ndarray, typical: np.ndarray
    ) -> None:
        tables = deployment.settings.tables
        self._columns = [len(tables[s.kind].columns) if s.kind in tables else 0 for s in deployment.stations]
        self._shape = typical.shape
        self._sources = sources_of(joins, len(typical))
        self._leads = leads & self._sources
        self._followers = self._sources & ~leads
        self._pairs = Pairs.of(joins, len(typical))
        self._anything, self._nothing = box.unbounded(deployment), box.empty(self._shape)
        with_followers = self._pairs.touching(self._followers)
        asleep = box.pick(self._followers, self._anything, self._nothing)
        self._calm = _widest(
            self._leads, typical, self._anything, lambda own: with_followers.clashing(own, asleep)
        )

    def revise(self, bands: Bands, outlook: Outlook, end_ms: int) -> Bands:
        """The bands to have, after the round that ended at `end_ms`. None is no band: stay silent."""
        silent = np.array([band is None for band in bands])
        held = box.of_bands([band or NOTHING for band in bands], self._shape[1])
        held = box.pick(silent, self._anything, held)
        near, far = outlook.forecast(NEAR, end_ms, held), outlook.forecast(FAR, end_ms, held)
        fresh = (outlook.seen_ms >= end_ms) & self._sources
        sending = fresh & ~box.within(outlook.latest, held)
        expected = box.pick(sending, box.pick(box.overlap(near, held), box.hull(near, held), near), held)
        unsafe = self._pairs.clashing(held, expected) | (self._leads & silent)
        open_ = (unsafe | sending) & outlook.has_level
        new = box.pick(unsafe, self._nothing, held)
        if open_.any():
            impatient = unsafe | (outlook.streak >= PATIENCE_ROUNDS)
            for reach in (*REMOTE, FAR, NEAR):
                wanted = self._apart_from_calm(outlook.forecast(reach, end_ms, held), near)
                new, open_ = self._fit(new, open_, wanted, impatient if reach is NEAR else open_, near)
            new = self._fit_beside_matches(new, open_, unsafe, outlook, far)
        restless = box.pick(sending, box.hull(far, new), box.hull(new, box.pick(open_, far, new)))
        may_sleep = self._followers & ~self._pairs.touching(~silent & self._followers).clashing(
            self._anything, restless
        )
        sleeps = ~self._sources | (may_sleep & ~silent) | (silent & ~unsafe)
        changed = (new.lo != held.lo).any(axis=1) | (new.hi != held.hi).any(axis=1) | silent
        return [
            None if sleeps[i] else box.band_of(new, i, self._columns[i]) if changed[i] else band
            for i, band in enumerate(bands)
        ]

    def _apart_from_calm(self, wanted: Boxes, near: Boxes) -> Boxes:
        return box.meet(wanted, self._limit(near))

    def _limit(self, near: Boxes) -> Boxes:
        """A calm lead keeps to its calm band. Any other keeps out of it, so that the base hears
        when calm returns and can let the followers sleep."""
        calm = self._calm
        has_calm = (calm.lo[:, :1] <= calm.hi[:, :1]) & self._leads[:, None]
        outside = Boxes(
            np.where(has_calm & (near.lo > calm.hi), calm.hi + 1, self._anything.lo),
            np.where(has_calm & (near.hi < calm.lo), calm.lo - 1, self._anything.hi),
        )
        return box.pick(self._leads & box.within(near, calm), calm, outside)

    def _fit(
        self, new: Boxes, open_: np.ndarray, wanted: Boxes, eligible: np.ndarray, near: Boxes
    ) -> tuple[Boxes, np.ndarray]:
        """Settles the open sources whose `wanted` box is safe, and returns those that are still open."""
        pairs = self._pairs.touching(open_)
        trial = box.pick(open_, wanted, new)
        undecided = self._leads & box.overlap(near, self._calm) & ~box.within(near, self._calm)
        fits = open_ & eligible & ~undecided & ~pairs.clashing(trial)
        if not fits.any():
            return new, open_
        limit = self._limit(near)
        # A source that stays open may fall back into its band, so that counts against the others too.
        trial = box.pick(open_ & ~fits & box.overlap(wanted, new), box.hull(wanted, new), trial)
        at_risk = pairs.touching(fits).that_may_match(box.pick(fits, limit, trial))
        fits &= ~at_risk.clashing(trial)
        return box.pick(
            fits, box.widen(trial, fits, limit, at_risk.clashing, self._leads), new
        ), open_ & ~fits

    def _fit_beside_matches(
        self, new: Boxes, matching: np.ndarray, unsafe: np.ndarray, outlook: Outlook, far: Boxes
    ) -> Boxes:
        """A source that may match, but only at the edge of its noise, can be quiet in most rounds."""
        level = np.rint(outlook.level).astype(np.int64)
        movers = matching & (new.lo[:, 0] > new.hi[:, 0])
        pairs = self._pairs.touching(movers)
        partners = box.pick(matching, box.hull(far, new), new)
        movers &= ~pairs.clashing(Boxes(level, level), partners)
        pairs = pairs.touching(movers)
        fitted = box.widen(Boxes(level, level), movers, far, lambda own: pairs.clashing(own, partners))
        worthwhile = box.within(outlook.latest, fitted) & (unsafe | (outlook.streak >= PATIENCE_ROUNDS))
        return box.pick(movers & worthwhile, fitted, new)


def sources_of(joins: Sequence[Join], stations: int) -> np.ndarray:
    return np.logical_or.reduce([np.zeros(stations, bool), *(join.sources for join in joins)])


class FailingBands:
    """By index: a wide band in which every reading fails its own predicate in all these joins.

    It is found when first needed, along with those of the stations that are in the same joins."""

    def __init__(self, deployment: Deployment, joins: Sequence[Join], typical: np.ndarray) -> None:
        self._deployment, self._joins, self._typical = deployment, joins, typical
        self._bands: list[Band | None] = [None] * len(typical)

    def __getitem__(self, index: int) -> Band:
        if self._bands[index] is None and (own := [j.sources for j in self._joins if j.sources[index]]):
            self._find(np.flatnonzero(np.logical_and.reduce(own)))
        return self._bands[index] or NOTHING

    def _find(self, indexes: np.ndarray) -> None:
        sides: dict[tuple, tuple[Join, int, np.ndarray]] = {}  # a predicate that joins share is tried once
        for join in self._joins:
            for side, table in enumerate(join.block.tables):
                key, nobody = (side, table, join.block.own[side]), np.zeros(len(indexes), bool)
                sides.setdefault(key, (join, side, nobody))[2][join.paired[side][indexes]] = True
        tried, typical = [each for each in sides.values() if each[2].any()], self._typical

        def may_pass(own: Boxes) -> np.ndarray:
            return reduce(or_, (j.each_may_pass(side, own, indexes) & among for j, side, among in tried))

        limits = Boxes(*(edges[indexes] for edges in box.unbounded(self._deployment)))
        likely = typical[sources_of(self._joins, len(typical))]
        failing = _widest(np.ones(len(indexes), bool), typical[indexes], limits, may_pass, likely)
        shared: dict[Band, Band] = {}  # most are alike, and the list is kept
        for index, own in zip(indexes.tolist(), np.stack(failing, axis=2).tolist(), strict=True):
            band = tuple(map(tuple, own[: len(self._deployment.limits[index])]))
            self._bands[index] = shared.setdefault(band, band) if own[0][0] <= own[0][1] else NOTHING


def _widest(
    indexes: np.ndarray,
    typical: np.ndarray,
    anything: Boxes,
    clashing: box.Clashing,
    likely: np.ndarray | None = None,
) -> Boxes:
    """For each of these stations, a widest box that does not clash: around its typical values if
    possible, else around some other likely point, else empty."""
    seeds, found = box.empty(typical.shape), np.zeros(len(indexes), bool)
    if not indexes.any():
        return seeds
    common = np.quantile(
        typical[indexes] if likely is None else likely, [0.5, 0.25, 0.75], axis=0, method="nearest"
    )
    for point in (typical, *common, 0, anything.lo, anything.hi):
        candidate = Boxes(*[np.broadcast_to(point, typical.shape)] * 2)
        usable = indexes & ~found & ~clashing(candidate)
        seeds, found = box.pick(usable, candidate, seeds), found | usable
    return box.widen(seeds, found, anything, clashing)
