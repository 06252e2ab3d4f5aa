"""Placement by cost: which way of running each block sends the fewest bits past the base's neighbours.

Those nodes die first, and everything that reaches the base crosses one of them. So a set of placements is
priced by the bits that reach the base in a round, over snapshots of the past season that are drawn in
proportion to their activity. A plain average would be mostly dry, and tell the options apart poorly.

    a block that runs     costs
    behind a filter       the readings that pass it
    behind bands          the readings that come near a match, and a share of the others that pass, for orders
    in the mesh           its results, and the tuples whose partners lie in another branch

Readings cross the mesh once, however many blocks need them, so the blocks are priced together. A tuple is
cheap only if it continues one that crossed the same link in the round before, which it cannot do for a join
that skips rounds. And the tree keeps partners together only if their readings are not going home anyway.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, reduce
from typing import NamedTuple, TypeVar

import numpy as np

from meshjoin.net.pools import Budget
from meshjoin.node.collection import LARGEST_BATCH_FRAMES
from meshjoin.planner.placed import Placement
from meshjoin.planner.season import Profile
from meshjoin.planner.sizes import (
    COUNT_BITS,
    FLAG_BITS,
    TERM_BITS,
    WHOLE_SERIES_BITS,
    digest_round_bits,
    digest_size,
    full_bits,
    readings_size,
)
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Totals
from meshjoin.wire.plan import Mode

SNAPSHOTS = 12
BANDED_SHARE = 1 / 3  # of the readings that bands keep at home, that their orders and near misses cost
FRESH_SHARE = 0.08  # of a round's tuples, that are new on their link
SPREAD_SHARE = 0.65  # of shipped sources, that the tree parts from a partner to share out their load
ORDERS_BITS = 1_200  # that the dispatches of a round are worth, with their acknowledgements
REQUEST_PRICE = 8.0  # of readings that must be asked for, against those that ride in a wave
BRANCHES = 8  # over which the base's neighbours share the load
BUSIEST_SHARE = 0.25  # of the tuples that reach the base unjoined, that one relay may have to hold
GROUP_BRANCHES = 3  # in which the sources of one partial aggregate typically lie
WAVE_BITS = 300  # what a branch costs the base's neighbour when it has nothing to say
BLOCK_GAIN = 0.02  # of that neighbour's radio, or under 1% of its lifetime, for work to leave the mesh
MOST_TUPLE_VALUES = 64  # of one source, when it samples fastest
DUE_BITS = 32_000  # that one round can bring home well within the deadline, even through a damaged mesh

Key = TypeVar("Key")
Amount = np.ndarray | float


class Demand(NamedTuple):
    """What some placements put into a round. Arrays are by snapshot and station."""

    shipped: Amount = 0.0  # the share of the source's readings that reaches the base
    own_bits: Amount = 0.0  # by snapshot only: results and orders, which no two blocks share
    apart: Amount = 0.0  # the share of its held tuples that get there, on a tree that is laid for the join
    whole: Amount = 0.0  # the share of rounds in which its held readings continue nothing
    digest_bits: Amount = 0.0  # that it has held
    tuple_rounds: float = 1  # that the longest tuple of readings covers
    fits: bool = True  # in the worst weather, a round in which it is due is home well within the deadline

    def along_with(self, other: "Demand") -> "Demand":
        return Demand(
            np.maximum(self.shipped, other.shipped),
            self.own_bits + other.own_bits,
            np.maximum(self.apart, other.apart),
            np.maximum(self.whole, other.whole),
            self.digest_bits + other.digest_bits,
            max(self.tuple_rounds, other.tuple_rounds),
        )


class Costs:
    def __init__(self, workload: Workload, options: Sequence[Placement], round_ms: int) -> None:
        self._workload, self._options, self._round_ms = workload, options, round_ms
        self._series_bits = full_bits(workload.deployment, round_ms)
        self._demands: dict[Placement, Demand] = {}

    def fits(self, placement: Placement) -> bool:
        return self._demand(placement).fits

    def fit_together(self, placements: Iterable[Placement]) -> bool:
        """Whether a round would be home in time if no tuple continued the one before, as after a restart."""
        demand = self._together(placements)
        return bool((demand.shipped @ self._series_bits).max() * demand.tuple_rounds <= DUE_BITS)

    def cheapest(self, choices: Mapping[Key, Sequence[Placement]]) -> dict[Key, Placement]:
        """Each block's choices come with those in the mesh first. One block is changed at a time, starting
        from all in the mesh and from all at the base. Only the first search favours the mesh, so that such
        favours cannot add up."""
        in_mesh = self._improved({key: each[0] for key, each in choices.items()}, choices, BLOCK_GAIN)
        at_base = self._improved({key: each[-1] for key, each in choices.items()}, choices, 0.0)
        is_worth_leaving = self.bits(at_base.values()) * (1 + BLOCK_GAIN) < self.bits(in_mesh.values())
        return at_base if is_worth_leaving else in_mesh

    def bits(self, placements: Iterable[Placement]) -> float:
        return self._bits(self._together(placements))

    def _improved(
        self, chosen: dict[Key, Placement], choices: Mapping[Key, Sequence[Placement]], favour: float
    ) -> dict[Key, Placement]:
        keys = [key for key, each in choices.items() if len(each) > 1]
        later = [self._together(chosen[key] for key in chosen if key not in keys)]
        for key in reversed(keys[1:]):
            later.append(later[-1].along_with(self._demand(chosen[key])))
        earlier = self._together([])
        for key in keys:
            others = earlier.along_with(later.pop())
            prices = {each: self._bits(others.along_with(self._demand(each))) for each in choices[key]}
            chosen[key] = min(
                prices, key=lambda each: prices[each] * (1 + favour * (each.mode < Mode.MATCHES))
            )
            earlier = earlier.along_with(self._demand(chosen[key]))
        return chosen

    def _together(self, placements: Iterable[Placement]) -> Demand:
        nothing = Demand(np.zeros((SNAPSHOTS, len(self._series_bits)), np.float32))
        return reduce(Demand.along_with, map(self._demand, placements), nothing)

    def _bits(self, demand: Demand) -> float:
        """A tuple that does not continue the one before comes whole, however long some other join makes
        it."""
        earlier_bits = self._series_bits * (demand.tuple_rounds - 1)
        shipped_bits = demand.shipped * (self._series_bits + FRESH_SHARE * earlier_bits)
        held_bits = demand.whole * (WHOLE_SERIES_BITS + earlier_bits) + demand.digest_bits
        apart = np.maximum(demand.apart, SPREAD_SHARE * demand.shipped)
        bits = (shipped_bits + apart * held_bits).sum(axis=1) + demand.own_bits
        return BRANCHES * WAVE_BITS + float(bits.mean())

    @cached_property
    def _moments(self) -> np.ndarray:
        """Places in the season, from 0 to 1. The last is the busiest."""
        profiles = [
            self._workload.profile(block) for block in dict.fromkeys(each.block for each in self._options)
        ]
        length = max(len(profile.busy_sources) for profile in profiles)
        activity = 1 + sum(
            profile.busy_sources[np.arange(length) * len(profile.busy_sources) // length]
            for profile in profiles
        )
        ranked = np.argsort(activity, kind="stable")
        total = np.cumsum(np.asarray(activity)[ranked])
        return (
            ranked[
                total.searchsorted(total[-1] * np.arange(1, SNAPSHOTS + 1) / SNAPSHOTS).clip(max=length - 1)
            ]
            + 0.5
        ) / length

    def _rows(self, profile: Profile) -> np.ndarray:
        return (self._moments * len(profile.sends)).astype(int)

    @cached_property
    def _awake(self) -> np.ndarray:
        """By snapshot and station. A follower that any block keeps awake takes part in all the others too.
        A summary of several rounds keeps nobody awake."""
        awake = np.zeros((SNAPSHOTS, len(self._series_bits)), bool)
        summaries = (each for each in self._options if len(each.block.tables) == 1)
        slow = {each.block for each in summaries if each.window.size_ms > self._round_ms}
        for block, lead in {(each.block, each.lead) for each in self._options if each.block not in slow}:
            profile = self._workload.profile(block)
            for side in (0, 1):
                awake |= (
                    profile.woken[side][self._rows(profile)] if lead == 1 - side else profile.members[side]
                )
        return awake

    def _demand(self, placement: Placement) -> Demand:
        if placement not in self._demands:
            self._demands[placement] = self._work_out(placement)
        return self._demands[placement]

    def _work_out(self, placement: Placement) -> Demand:
        profile, mode = self._workload.profile(placement.block), placement.mode
        rows = self._rows(profile)
        sides = [profile.passes[side][rows] & (self._awake | (placement.lead != 1 - side)) for side in (0, 1)]
        passes, sends = np.logical_or(*sides).astype(np.float32), profile.sends[rows].astype(np.float32)
        if mode == Mode.FILTER:
            return Demand(passes)
        if mode == Mode.BAND:
            return Demand(np.maximum(sends, BANDED_SHARE * passes), ORDERS_BITS * passes.any(axis=1))
        result_bits = self._result_bits(placement, sends) if mode >= Mode.FLAGS else np.zeros(SNAPSHOTS)
        if len(placement.block.tables) == 1:
            return Demand(own_bits=result_bits)
        if placement.keeps:
            return self._by_digests(placement, sides, sends, result_bits)
        return self._by_readings(placement, sides, sends, result_bits)

    def _by_readings(
        self, placement: Placement, sides: list[np.ndarray], sends: np.ndarray, result_bits: np.ndarray
    ) -> Demand:
        """A tuple continues the one before only if the join is due in every round, and both ends of the link
        have room to keep that. Any other must find room in a batch, or go on unjoined."""
        tables, (size_ms, advance_ms) = self._workload.deployment.settings.tables, placement.window
        sizes = [readings_size(tables[name], size_ms) for name in placement.block.tables]
        is_continued, rounds = advance_ms <= self._round_ms, max(size_ms / self._round_ms, 1)
        crowding = self._crowding(placement, sides, sizes, is_continued)
        usual, most = self._apart_shares(placement)
        passes, wanted = np.logical_or(*sides), sends * (placement.mode == Mode.MATCHES)
        most_tuples = np.maximum(passes * min(most * crowding, 1), wanted).sum(axis=1).max()
        fits = most_tuples * max(bits for bits, _ in sizes) <= DUE_BITS or (is_continued and crowding == 1)
        for table in (tables[name] for name in placement.block.tables):
            fits &= table.burst * len(table.columns) * size_ms / table.period_ms <= MOST_TUPLE_VALUES
        if is_continued:
            apart, whole = passes * usual, passes * max(FRESH_SHARE, 1 - 1 / crowding)
            return Demand(np.maximum(apart, wanted), result_bits, apart, whole, 0.0, rounds, bool(fits))
        apart, due = np.maximum(passes * min(usual * crowding, 1), wanted), self._round_ms / advance_ms
        return Demand(due * apart, result_bits, apart, due * passes, 0.0, rounds, bool(fits))

    def _by_digests(
        self, placement: Placement, sides: list[np.ndarray], sends: np.ndarray, result_bits: np.ndarray
    ) -> Demand:
        tables, window = self._workload.deployment.settings.tables, placement.window
        kinds = [
            (tables[name], keep) for name, keep in zip(placement.block.tables, placement.keeps, strict=True)
        ]
        sizes = [digest_size(*kind, window.size_ms) for kind in kinds]
        crowding = self._crowding(placement, sides, sizes, is_continued=False)
        apart, most = (min(share * crowding, 1) for share in self._apart_shares(placement))
        due_bits = most * _heaviest(sides, [bits for bits, _ in sizes]).sum(axis=1)
        held_bits = _heaviest(sides, [digest_round_bits(*kind, window, self._round_ms) for kind in kinds])
        own_bits = result_bits * (not placement.is_at_base)
        if placement.mode == Mode.MATCHES:  # the sources that match are then asked for their readings
            own_bits += REQUEST_PRICE * (sends @ self._series_bits) + ORDERS_BITS * sends.any(axis=1)
            burst = max(table.burst for table, _ in kinds)
            due_bits += sends @ full_bits(self._workload.deployment, burst * window.size_ms)
        fits = bool(due_bits.max() <= DUE_BITS)
        return Demand(own_bits=own_bits, apart=apart * (held_bits > 0), digest_bits=held_bits, fits=fits)

    def _apart_shares(self, placement: Placement) -> tuple[float, float]:
        """Of the tuples that are held, those that have a partner in another of the base's branches: on a tree
        that is laid for the join, and as a cautious figure for what must fit."""
        lengths_m = self._workload.pair_lengths_m(placement.block)
        if placement.is_at_base or not len(lengths_m):
            return 1.0, 1.0
        ranges = float(np.quantile(lengths_m, 0.9)) / self._workload.deployment.settings.radio.range_m
        return min(0.25 * ranges, 1.0), min(0.1 + 0.25 * ranges, 1.0)

    def _crowding(
        self,
        placement: Placement,
        sides: list[np.ndarray],
        sizes: list[tuple[float, float]],
        is_continued: bool,
    ) -> float:
        """How many times over its tuples fill the busiest relay's RAM or one batch, and at least 1. What does
        not fit goes on unjoined, so that many more reach the base."""
        settings = self._workload.deployment.settings
        budget, share = (
            Budget.of(settings.hardware.ram_bytes),
            self._apart_shares(placement)[1] * BUSIEST_SHARE,
        )
        air_bits, ram_bytes = (
            share * float(_heaviest(sides, each).sum(axis=1).max()) for each in zip(*sizes, strict=True)
        )
        if is_continued:
            return max(ram_bytes / max(budget.contexts_bytes / 2, 1), 1)
        batch_bits = 8 * LARGEST_BATCH_FRAMES * settings.radio.payload_bytes
        return max(ram_bytes / budget.tuples_bytes, air_bits / batch_bits, 1)

    def _result_bits(self, placement: Placement, sends: np.ndarray) -> np.ndarray:
        block, windows = placement.block, self._round_ms / placement.window.advance_ms
        result, join = block.result, self._workload.join(block)
        sources = np.unique((join.left, join.right)[getattr(result, "side", 0)])
        matching = sends[:, sources].sum(axis=1)
        if not isinstance(result, Totals):
            return windows * FLAG_BITS * matching
        if not placement.by_source and "node" not in result.keys:
            groups = (
                len(set(zip(*(join.static_array(key)[sources] for key in result.keys), strict=True))) or 1
            )
            matching = np.minimum(matching, GROUP_BRANCHES * groups)
        return windows * (COUNT_BITS + TERM_BITS * len(result.terms)) * matching


def _heaviest(sides: list[np.ndarray], weights: Sequence[float]) -> np.ndarray:
    """By snapshot and station, for the sources that pass. One that is on both sides has only one tuple."""
    return np.maximum(sides[0] * weights[0], sides[1] * weights[1])
