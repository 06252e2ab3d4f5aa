"""Chooses, for all the joins together, between the base, tuples and digests: by the bits that reach the base.

The first battery to die is near the base, so those bits decide it. They are not a sum over the joins.
Readings that one query needs at the base serve every other for nothing, and one tuple serves all the short
joins. So the search changes one join at a time, starting once from each way, and takes the best end.
Snapshots of the past season count by how much passes in them, since storms are what wears a battery.

History leaves out two things. The next storm may pass a filter that none of its snapshots does, and then a
summary at the base costs every reading, while one in the mesh costs what it always did. And it does not show
whether sensors keep time. So that is taken from the readings that reach the base.
"""

import math
from collections import Counter
from collections.abc import Sequence, Set
from enum import StrEnum
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import BASE, Table
from meshjoin.node.digests import LEAST_SLABBED_HOPS
from meshjoin.planner.digest_sizes import digest_bits, slices_bits
from meshjoin.planner.season import stretched
from meshjoin.planner.workload import REMEMBERED_BLOCKS, Workload
from meshjoin.query.logical import Block, Matches, Totals
from meshjoin.query.model import TRUE
from meshjoin.query.windowing import Windowing
from meshjoin.wire.plan import NO_LEAD

SNAPSHOTS = 48
READING_BITS, TIME_BITS = 3.5, 3.0  # for each value, and for each reading whose time travels
PANE_BITS = 0.6  # for each that has only its pane
RAGGED_SERIES_BITS, RAGGED_TIME_BITS = 16, 9  # off the sampling grid: for a series, and for each reading
RAGGED_EXCESS = 1.4  # times the usual size, from which on a table's readings are taken to be off it
UNSEEN_SHARE = 0.002  # of the wear, for weather in which every reading passes
FLAG_BITS, TERM_BITS = 0.4, 14
ASKING_BITS = 100  # for a request to one source, and the heading of its answer
BRANCH_BITS = 185  # that a wave costs each neighbour of the base before it carries anything
SLEEPLESS_WAVES = 1.2  # if followers must speak in every round, or have whole windows fetched
LEAST_GAIN = 0.05  # to use digests for: without them, a source that is cut off loses only its last round
RECORD_BITS = 0.3  # that cost as much to pass on as one record does to read from the flash


class Way(StrEnum):
    AT_BASE = "at the base"
    TUPLES = "by tuples"
    DIGESTS = "by digests"


class Manner(NamedTuple):
    """Of running one block."""

    way: Way
    lead: int
    is_dormant: bool  # its other side is, as no other block keeps it awake
    size_ms: int
    hop_ms: int
    slice_ms: int


class Cargo(NamedTuple):
    """What one way of running one block sends. A *cell* is one station in one snapshot."""

    cells: np.ndarray  # in which any way sends anything, each as station * SNAPSHOTS + snapshot
    shipped: np.ndarray  # by those cells
    held: np.ndarray  # likewise, the chance that its tuple gets as far as the base, to the fourth power
    bits: np.ndarray  # by snapshot, in a round: those that it shares with no other block
    waves: float  # in a round


class Choice(NamedTuple):
    way: Way
    bits: dict[Way, float]  # of all the blocks in a round, if only this one were run in that way
    reason: str = ""  # for which it had no other


def ragged_tables(workload: Workload, series_bits: np.ndarray, round_ms: int) -> frozenset[str]:
    """`series_bits` is what a round of each station's readings has been seen to take, or NaN."""
    return frozenset(
        table.name
        for table, indexes in zip(
            workload.deployment.settings.tables.values(), workload.directory, strict=True
        )
        if len(seen := series_bits[indexes][~np.isnan(series_bits[indexes])])
        and np.median(seen) > RAGGED_EXCESS * _series_bits(table, round_ms, is_ragged=False)
    )


def _series_bits(table: Table, round_ms: int, is_ragged: bool) -> float:
    reading_bits = READING_BITS * len(table.columns) + (RAGGED_TIME_BITS if is_ragged else TIME_BITS)
    return RAGGED_SERIES_BITS * is_ragged + reading_bits * round_ms / table.period_ms


def choose(
    workload: Workload, options: Sequence[dict[Way, Cargo]], round_ms: int, timed: Set[str], ragged: Set[str]
) -> list[Choice]:
    """Each block's options are in the order of `Way`. `timed` are the tables whose times may travel."""

    def from_(*liked: Way) -> _Search:
        ways = [next(way for way in (*liked, *each) if way in each) for each in options]
        return _Search(workload, options, round_ms, ways, timed, ragged)

    starts = (Way.DIGESTS, Way.TUPLES), (Way.AT_BASE,), (Way.TUPLES, Way.DIGESTS)
    best = min((from_(*liked).descend() for liked in starts), key=_bits_of)
    plain = from_(Way.TUPLES).survey()
    is_plain = all(each.way != Way.DIGESTS for each in plain)
    return plain if is_plain and _bits_of(plain) <= (1 + LEAST_GAIN) * _bits_of(best) else best


def _bits_of(choices: list[Choice]) -> float:
    return round(choices[0].bits[choices[0].way], 3)


@lru_cache(maxsize=len(Way) * REMEMBERED_BLOCKS)
def cargo(workload: Workload, block: Block, manner: Manner, round_ms: int, rounds: int) -> Cargo:
    """Its sources speak once in so many `rounds`."""
    join, profile = workload.join(block), workload.profile(block)
    *passes, sends = (stretched(mask, SNAPSHOTS) for mask in (*profile.passes, profile.sends))
    source, snapshot = (passes[0] | passes[1] | sends).T.nonzero()
    way, lead, windows = manner.way, manner.lead, Windowing(manner.size_ms, manner.hop_ms)
    if manner.is_dormant:
        passes[1 - lead] = passes[1 - lead] & stretched(profile.woken[1 - lead], SNAPSHOTS)
    cells, passing = join.indexes[source] * SNAPSHOTS + snapshot, (passes[0] | passes[1])[snapshot, source]
    nothing, bits = np.zeros(len(cells), bool), np.zeros(SNAPSHOTS)
    if way == Way.AT_BASE:
        bits += UNSEEN_SHARE * _filtered_bits(workload, block, round_ms)
        return Cargo(
            cells,
            passing,
            nothing,
            bits,
            SLEEPLESS_WAVES if windows.is_rolling and len(block.tables) == 2 and lead == NO_LEAD else 1,
        )
    hop_rounds, reach = windows.advance_ms / round_ms, reach_of(workload, block)
    if isinstance(result := block.result, Totals):
        keys = np.column_stack([join.paired[result.side], *map(join.static_array, result.keys)])
        rows = len(np.unique(keys[join.paired[result.side]], axis=0)) + 2 * _branches(workload)
        bits += (
            np.minimum((sends & profile.members[result.side]).sum(axis=1), rows)
            * TERM_BITS
            * (0.5 + len(result.terms))
        )
    elif not isinstance(result, Matches) or way == Way.DIGESTS:
        bits += sends.sum(axis=1) * (ASKING_BITS if isinstance(result, Matches) else FLAG_BITS)
    shipped = sends[snapshot, source] if isinstance(result, Matches) else nothing
    if way == Way.TUPLES:
        held = np.square(np.square(passing * reach.astype(np.float32)[source], dtype=float))
        return Cargo(cells, shipped, held, bits / hop_rounds, 1)
    sides = (
        passes[side] * digest_bits(workload, block, side, windows.size_ms, hop_rounds) for side in (0, 1)
    )
    bits += np.maximum(*sides) @ reach + _branches(workload) * RECORD_BITS * _records_read(
        workload, block, windows
    )
    sliced_bits = stretched(slices_bits(workload, profile, manner.slice_ms, round_ms), SNAPSHOTS).sum(axis=1)
    return Cargo(cells, shipped, nothing, bits / hop_rounds + sliced_bits, 1 / rounds)


class _Search:
    def __init__(
        self,
        workload: Workload,
        options: Sequence[dict[Way, Cargo]],
        round_ms: int,
        ways: list[Way],
        timed: Set[str],
        ragged: Set[str],
    ) -> None:
        self._options, self._ways = options, ways
        self._wave_bits, size = BRANCH_BITS * _branches(workload), len(workload.deployment.stations)
        tuple_bits, series_bits = np.zeros((2, size))
        for table, indexes in zip(
            workload.deployment.settings.tables.values(), workload.directory, strict=True
        ):
            tuple_bits[indexes] = READING_BITS * len(table.columns) * round_ms / table.period_ms
            series_bits[indexes] = (
                _series_bits(table, round_ms, table.name in ragged)
                if table.name in timed
                else tuple_bits[indexes] + PANE_BITS * round_ms / table.period_ms
            )
        # Sums over the blocks. One of fourth powers stands in for a greatest, which cannot be undone.
        self._shipping, self._holding = np.zeros(size * SNAPSHOTS, np.int16), np.zeros(size * SNAPSHOTS)
        self._waves, bits, activity = Counter[float](), np.zeros(SNAPSHOTS), np.ones(SNAPSHOTS)
        for each, way in zip(options, self._ways, strict=True):
            self._add(each[way], 1)
            bits, first = bits + each[way].bits, next(iter(each.values()))
            activity += np.bincount(first.cells[first.shipped] % SNAPSHOTS, minlength=SNAPSHOTS)
        self._weights = weights = activity / activity.sum()
        self._tuple_bits, self._series_bits = (
            np.outer(b, weights).ravel() for b in (tuple_bits, series_bits)
        )
        free = np.flatnonzero((self._shipping == 0) & (self._holding > 0))
        self._total = self._series_bits @ (self._shipping > 0) + weights @ bits
        self._total += _chance(self._holding[free]) @ self._tuple_bits[free] + self._wave_bits * max(
            self._waves
        )

    def descend(self) -> list[Choice]:
        while True:
            before, choices = list(self._ways), [self._improve(at) for at in range(len(self._options))]
            if self._ways == before:
                return choices

    def survey(self) -> list[Choice]:
        return [self._improve(at, least_bits=math.inf) for at in range(len(self._options))]

    def _improve(self, at: int, least_bits: float = 0.01) -> Choice:
        options, way = self._options[at], self._ways[at]
        own_bits = self._own_bits(options, options[way])
        bits = {other: float(self._total + (each - own_bits[way])) for other, each in own_bits.items()}
        if min(bits.values()) < bits[way] - least_bits:
            self._add(options[way], -1)
            way = self._ways[at] = min(bits, key=bits.__getitem__)
            self._add(options[way], 1)
            self._total = bits[way]
        return Choice(way, bits)

    def _own_bits(self, options: dict[Way, Cargo], now: Cargo) -> dict[Way, float]:
        """The part of the total that depends on this block's way. A cell that another ships has none."""
        free = np.flatnonzero(self._shipping[now.cells] == now.shipped)
        cells = now.cells[free]
        holding, tuple_bits = self._holding[cells] - now.held[free], self._tuple_bits[cells]
        series_bits, others_bits = self._series_bits[cells], _chance(holding) * tuple_bits
        waves, bits = [waves for waves, count in self._waves.items() if count > (waves == now.waves)], {}
        for way, each in options.items():
            held_bits = _chance(holding + each.held[free]) * tuple_bits if way == Way.TUPLES else others_bits
            bits[way] = np.where(each.shipped[free], series_bits, held_bits).sum() + self._weights @ each.bits
            bits[way] += self._wave_bits * max([each.waves, *waves])
        return bits

    def _add(self, each: Cargo, sign: int) -> None:
        self._shipping[each.cells[each.shipped]] += sign
        if each.held.any():
            self._holding[each.cells] += sign * each.held
        self._waves[each.waves] += sign


def _filtered_bits(workload: Workload, block: Block, round_ms: int) -> float:
    """Of all the readings that only a summary's own predicates keep from the base."""
    if isinstance(block.result, Matches) or len(block.tables) == 1:
        return 0
    tables, paired = workload.deployment.settings.tables, workload.join(block).paired
    return sum(
        paired[side].sum() * _series_bits(tables[name], round_ms, is_ragged=False)
        for side, name in enumerate(block.tables)
        if block.own[side] != TRUE
    )


def _chance(holding: np.ndarray) -> np.ndarray:
    return np.sqrt(np.sqrt(holding.round(9).clip(0, 1)))


def _branches(workload: Workload) -> float:
    """That a tree has at the base."""
    return max(math.sqrt(len(workload.index_by_number)) / 4, 1)


def reach_of(workload: Workload, block: Block) -> np.ndarray:
    """By source: the chance that it has a partner in another branch, which grows with the angle between
    them."""
    away_m = np.hypot(*(workload.places[workload.join(block).indexes] - workload.places[BASE]).T)
    return np.minimum(workload.farthest_m(block) / np.maximum(away_m, 1), 1)


def _records_read(workload: Workload, block: Block, windows: Windowing) -> float:
    """By one source, for one window. There is no RAM for the slabs of a bag."""
    hops, tables = windows.size_ms / windows.advance_ms, workload.deployment.settings.tables
    has_slabs = hops >= LEAST_SLABBED_HOPS and not workload.join(block).has_bags
    return (
        windows.size_ms
        / min(tables[name].period_ms for name in block.tables)
        / (math.sqrt(hops) if has_slabs else 1)
    )
