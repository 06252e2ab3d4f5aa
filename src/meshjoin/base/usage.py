"""Sizes and selectivities as measured. They start as the past season's, which fades in a few rounds.

Each is measured only where the base can really see it, and otherwise keeps its last value. So while a
query is on a site, which passes on little but matches, most of them go stale.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace

import numpy as np

from meshjoin.base.muster import Muster
from meshjoin.base.proof import View
from meshjoin.deployment import Deployment
from meshjoin.planner.demand import FRESH_SERIES_BITS, Demand, Sizes, with_bounds
from meshjoin.planner.energy import QUIET_BITS, full_bits
from meshjoin.query.join import Join

NEWEST_WEIGHT = 0.25
NEWEST_SIZE_WEIGHT = 0.5
UNBANDED_ROUNDS = 3  # at first every source sends everything, whatever bands would have done
HISTORY_ROUNDS = 0.2  # that history counts as: it cannot show noise, and so not what bands will keep at home
SUDDEN_RISE = 1.5
FEW_UNHEARD = 0.05
BURST_PACE = 2.5  # a short window can hold twice the usual number of readings by chance


class Usage:
    def __init__(self, deployment: Deployment) -> None:
        tables = deployment.settings.tables
        self._deployment = deployment
        self._period_ms = np.array(
            [tables[s.kind].period_ms if s.kind in tables else 1 for s in deployment.stations]
        )
        self._minute_bits = full_bits(deployment, 60_000)
        self.load_bits = 0.0  # that a minute of joining every query at the base would bring there
        self.is_steady = False  # the load is not soaring, and the air keeps up with it
        self._rounds = 0
        self._muster: Muster | None = None
        self._was_sited: set[Join] = set()
        self.sizes = Sizes.unknown(len(deployment.stations))
        self.expected: dict[Join, Demand] = {}
        self.measured: dict[Join, Demand] = {}
        self._surges = np.zeros(len(deployment.stations), bool)

    def follow(self, expected: Sequence[Demand]) -> None:
        self.expected = {demand.join: demand for demand in expected}
        self.measured = {
            join: self.measured.get(join, replace(demand, sizes=self.sizes))
            for join, demand in self.expected.items()
        }

    def note_round(self, muster: Muster, sited: Collection[Join], doubted: np.ndarray) -> None:
        """Sizes are taken at once. Who spoke is taken a round later, when repair has had its say."""
        self._rounds += 1
        before, self._muster = self._muster, muster
        self._note_bulk(muster, anchored=before.bits > QUIET_BITS if before else False)
        if before and self._rounds > UNBANDED_ROUNDS:
            self._note_senders(before, sited)
        load_bits = float(with_bounds(list(self.measured.values()), self._minute_bits).bits.sum())
        unheard = (muster.silent | (before.asked & ~before.answered if before else False)) & ~doubted
        self.is_steady = load_bits <= SUDDEN_RISE * self.load_bits and unheard.mean() <= FEW_UNHEARD
        self.load_bits = load_bits

    def _note_senders(self, before: Muster, sited: Collection[Join]) -> None:
        weight = max(NEWEST_WEIGHT, 1 / (HISTORY_ROUNDS + self._rounds - UNBANDED_ROUNDS))
        sent = (before.bits > QUIET_BITS) | before.answered
        for join, demand in self.measured.items():
            if join not in sited and join not in self._was_sited:
                sends = _blend(demand.sends, sent & join.sources, weight)
                speaks = _blend(demand.speaks, before.spoke & join.sources, weight)
                self.measured[join] = replace(demand, sends=sends, speaks=speaks)
        self._was_sited = set(sited)

    def note_window(self, join: Join, view: View, matched: np.ndarray) -> None:
        """`matched` are the positions, among the view's readings, of those that are in a result."""
        if not (demand := self.measured.get(join)):
            return
        stations, size, usual = (
            view.readings.station,
            len(self._period_ms),
            join.query.size_ms / self._period_ms,
        )
        whole = view.unseen.lo[:, 0] > view.unseen.hi[:, 0]  # the base has every reading of these
        if (usual[join.sources] >= 1).all():
            self._note_pace(np.bincount(stations, minlength=size) / usual, whole)
        readings = usual * np.maximum(np.nan_to_num(self.sizes.pace), 1)
        matches = np.minimum(np.bincount(stations[matched], minlength=size) / readings, 1)
        left, right = (
            np.where(whole | ~may_pass, _blend(demand.passes[side], may_pass), demand.passes[side])
            for side in (0, 1)
            for may_pass in [join.may_pass(side, view.either) & join.sources]
        )
        self.measured[join] = replace(demand, matches=_blend(demand.matches, matches), passes=(left, right))

    def take_surges(self) -> np.ndarray:
        """By station: whether it has sped up into a burst since the last call."""
        surges, self._surges = self._surges, np.zeros_like(self._surges)
        return surges

    def is_bursting(self, stations: np.ndarray) -> bool:
        return bool((self.sizes.pace[stations] > BURST_PACE).any())

    def _note_bulk(self, muster: Muster, anchored: np.ndarray | bool) -> None:
        """What a missing anchor adds is known only roughly, so a size that it could explain is kept."""
        sent, bulk = muster.bits > QUIET_BITS, self.sizes.bulk
        usual_bits = np.maximum(full_bits(self._deployment, muster.round_ms), 1)
        least, most = (np.maximum(muster.bits - share * FRESH_SERIES_BITS, QUIET_BITS) for share in (1, 0.5))
        bits = np.where(anchored, muster.bits, np.fmin(np.maximum(bulk * usual_bits, least), most))
        latest = bits / usual_bits
        bulk[sent] = np.where(np.isnan(bulk), latest, _blend(bulk, latest, NEWEST_SIZE_WEIGHT))[sent]

    def _note_pace(self, seen: np.ndarray, whole: np.ndarray) -> None:
        pace = self.sizes.pace
        surging = seen > BURST_PACE * np.maximum(np.nan_to_num(pace), 1)
        self._surges |= surging
        calmed = whole & (pace > BURST_PACE * np.maximum(seen, 1))  # it may now be too quiet to be measured
        self.sizes.bulk[calmed] *= np.maximum(seen, 1)[calmed] / pace[calmed]
        pace[whole | surging] = seen[whole | surging]


def _blend(old: np.ndarray, new: np.ndarray, weight: float = NEWEST_WEIGHT) -> np.ndarray:
    return old + weight * (new - old)
