"""What a round asks of the tree: who speaks, whose tuples are held until they meet, and what goes on.

It is the weather of the moment, with some weight on that which may come: a source that is dormant or calm now
counts for a fraction of what it would send. So the tree is ready for a storm that it has not seen.

Flags and totals are so small that a storm costs frames, not bits. Their followers count in full even while
they sleep, or a relay would be given more children than it can afford to hear. So do those followers' tuples,
or spreading the children would part them from their partners.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import Deployment
from meshjoin.planner.choice import reach_of
from meshjoin.planner.digest_sizes import digest_bits, slices_bits
from meshjoin.planner.ways import BlockKey, Placement, is_seldom
from meshjoin.planner.workload import REMEMBERED_BLOCKS, Workload
from meshjoin.query.boxes import Boxes
from meshjoin.query.logical import Matches, Totals
from meshjoin.wire.plan import NO_LEAD, Mode

IDLE_WEIGHT = 0.2
SERIES_BITS = 3  # to frame a source's series
VALUE_BITS = 4.0  # for a value, until some have been seen
FLAG_BITS = 0.6  # that a source adds to each window's flags: only changes are sent
ROLLING_FLAG_BITS = 0.2
WEIGHTY_DIGEST_BITS = 1  # of the mean node in a round. With less, the tree is laid for the other queries
TERM_BITS, COUNT_BITS = 16, 6
USUAL_SHARE = 0.5  # the tree is laid for the joins that are active this often, beside the most active one
LONGEST_PAIR_RANGES = 2  # and for their pairs up to this length, unless they are active now
_BITS = (1 << np.arange(8)).astype(np.uint8)


@dataclass(frozen=True)
class Observed:
    """By index: what the base has lately seen. All of it only steers energy."""

    spoke: np.ndarray
    values: np.ndarray  # the latest known, or else typical ones
    shipped_bits: np.ndarray  # in a round, for the base
    series_bits: np.ndarray  # that a round of its readings takes, or NaN
    packed_bits: np.ndarray | None = None  # its share of a batch that is sent in full
    unmet_values: float = 0.0  # in a round, of all the tuples that reach the base only for lack of a partner

    @classmethod
    def nothing(cls, workload: Workload) -> "Observed":
        size = len(workload.deployment.stations)
        return cls(np.zeros(size, bool), workload.season.typical, np.zeros(size), np.full(size, np.nan))


@dataclass(frozen=True)
class Load:
    """Arrays are by index, and sets of stations are the bits of an integer."""

    speaks: np.ndarray  # 1, IDLE_WEIGHT or 0
    base_bits: np.ndarray  # that go all the way
    partners: list[int]  # that its tuple is held for. The relation is symmetric
    holding: int  # those whose tuples are held now
    tuple_bits: float
    groups: tuple[tuple[int, float], ...]  # the sources of one partial aggregate, and its bits
    unmet_bits: float = 0.0  # of the tuples seen to reach the base in a round, for totals and no listing
    wet_tuple_bits: float = 0.0  # that one of those takes


class Rows(NamedTuple):
    """What one window of flags or totals sends."""

    bits: float  # of each row
    apart: np.ndarray  # the stations that have a row each
    groups: list[np.ndarray]  # and those that share one


@lru_cache(maxsize=REMEMBERED_BLOCKS)
def rows_of(workload: Workload, placement: Placement) -> Rows:
    join, result = workload.join(placement.block), placement.block.result
    members = np.flatnonzero(join.paired[getattr(result, "side", 0)])
    if not isinstance(result, Totals):
        return Rows(ROLLING_FLAG_BITS if placement.advance_ms else FLAG_BITS, members, [])
    bits = COUNT_BITS + TERM_BITS * len(result.terms)
    if placement.by_source or "node" in result.keys:
        return Rows(bits, members, [])
    keys = np.column_stack([np.zeros(len(join.sources)), *map(join.static_array, result.keys)])[members]
    return Rows(bits, members[:0], [members[(keys == key).all(axis=1)] for key in np.unique(keys, axis=0)])


def full_bits(deployment: Deployment, span_ms: int) -> np.ndarray:
    """By index: the size of all its readings over a span, at its table's usual rate."""
    tables = deployment.settings.tables.values()
    size = {t.name: SERIES_BITS + VALUE_BITS * len(t.columns) * span_ms / t.period_ms for t in tables}
    return np.array([size.get(station.kind, 0.0) for station in deployment.stations])


def leads_of(workload: Workload, placed: Mapping[BlockKey, Placement]) -> np.ndarray:
    """By index: whether it speaks without being woken, in all the rounds in which it is needed."""
    leads, follows, is_due = np.zeros((3, len(workload.deployment.stations)), bool)
    for placement in placed.values():
        join = workload.join(placement.block)
        for side, indexes in enumerate((join.left, join.right)):
            is_rolling = (
                placement.advance_ms > workload.deployment.settings.deadline_ms // 2
                and placement.lead == NO_LEAD
            )
            (is_due if is_rolling else leads if placement.lead in (NO_LEAD, side) else follows)[indexes] = (
                True
            )
    return leads | is_due & ~follows


def load_of(
    workload: Workload, placed: Mapping[BlockKey, Placement], round_ms: int, observed: Observed
) -> Load:
    deployment, placements = workload.deployment, list(dict.fromkeys(placed.values()))
    size, is_active = len(deployment.stations), observed.spoke | leads_of(workload, placed)
    series_bits = full_bits(deployment, round_ms)
    if (is_seen := ~np.isnan(observed.series_bits)).any():
        series_bits = np.where(is_seen, observed.series_bits, series_bits)
    sources, expected, base_bits = np.zeros(size, bool), np.zeros(size), observed.shipped_bits * is_active
    groups: dict[int, float] = {}
    is_summed = any(each.mode == Mode.TOTALS and len(each.block.tables) == 2 for each in placements)
    is_summed &= not any(isinstance(each.block.result, Matches) for each in placements)
    speaking, digests = is_active.copy(), _Digests(workload, placements, round_ms, observed)
    has_digests = digests.bits(placements).mean() >= WEIGHTY_DIGEST_BITS
    for placement in placements:
        block, mode = placement.block, placement.mode
        join, profile = workload.join(block), workload.profile(block)
        sources |= join.sources
        if mode <= Mode.MATCHES:
            share = profile.passing_share if mode == Mode.FILTER else profile.sending_share
            expected[join.indexes] = np.maximum(expected[join.indexes], share)
            continue
        speaking |= join.sources & (
            not placement.advance_ms or (has_digests and not is_seldom(placement, round_ms))
        )
        rows = rows_of(workload, placement)
        row_bits = round_ms / placement.hop_ms * rows.bits
        base_bits[rows.apart] += row_bits * np.where(is_active[rows.apart], 1, IDLE_WEIGHT)
        if placement.slice_ms:
            base_bits[join.indexes] += _stormy_slice_bits(workload, placement, round_ms)
        for group in map(_set_of, rows.groups):
            groups[group] = groups.get(group, 0) + row_bits
    base_bits += expected * series_bits * (IDLE_WEIGHT if observed.spoke.any() else 1)
    followed = dict.fromkeys(_worth_following(workload, placements, digests, series_bits))
    for each, (indexes, bits) in digests.own.items():
        if each not in followed:
            base_bits[indexes] += bits * reach_of(workload, each.block)
    placements = list(followed)
    pairs, holding = _held_pairs(workload, placements, observed, is_active, has_digests)
    holding |= speaking & ~is_active
    holding &= observed.shipped_bits < series_bits / 2  # or its readings go all the way in any case
    tuple_bits = float(series_bits[holding if holding.any() else sources].mean()) if sources.any() else 0.0
    unled = [each for each in digests.own if each.lead == NO_LEAD]
    if has_digests and digests.bits(unled).mean() < WEIGHTY_DIGEST_BITS:
        # Digests arise only where a lead passes. A tree that weighed the dry land alike would miss the storm.
        pairs, holding = _held_pairs(workload, placements, observed, is_active)
        held_bits = digests.bits(placements) + series_bits
        tuple_bits = float(held_bits[holding if holding.any() else sources].mean())
    elif has_digests and (digests_bits := digests.bits(placements)).any():
        has_tuple = _held_pairs(
            workload, [each for each in placements if not each.advance_ms], observed, is_active
        )[1]
        digests_bits += series_bits * (holding & has_tuple)
        holding = digests_bits > 0
        tuple_bits = float(digests_bits[holding].mean())
    speaks = np.where(speaking, 1, IDLE_WEIGHT) * sources
    return Load(
        speaks,
        base_bits,
        partner_sets(size, pairs),
        _set_of(np.flatnonzero(holding)),
        tuple_bits,
        tuple(groups.items()),
        VALUE_BITS * observed.unmet_values * is_summed,
        float(series_bits[sources].mean()) if is_summed else 0.0,
    )


@lru_cache(maxsize=REMEMBERED_BLOCKS)
def _stormy_slice_bits(workload: Workload, placement: Placement, round_ms: int) -> np.ndarray:
    """By source. Each snapshot of the season counts by how much is sent in it."""
    bits = slices_bits(workload, workload.profile(placement.block), placement.slice_ms, round_ms)
    return bits.sum(axis=1) @ bits / max(bits.sum(), 1)


def partner_sets(size: int, pairs: Iterable[tuple[np.ndarray, np.ndarray]]) -> list[int]:
    """By index, as the bits of an integer: those that it is paired with, on either side."""
    rows = np.zeros((size, size // 8 + 1), np.uint8)
    for left, right in pairs:
        for own, other in ((left, right), (right, left)):
            np.bitwise_or.at(rows.ravel(), own * rows.shape[1] + (other >> 3), _BITS[other & 7])
    return [int.from_bytes(row.tobytes(), "little") for row in rows]


class _Digests:
    """What the rolling joins' digests take, in the mean round of this weather."""

    def __init__(
        self, workload: Workload, placements: list[Placement], round_ms: int, observed: Observed
    ) -> None:
        self._size, now = len(observed.spoke), Boxes(observed.values, observed.values)
        self.own: dict[Placement, tuple[np.ndarray, np.ndarray]] = {}  # its sources, and the bits of each
        for each in (each for each in placements if each.advance_ms):
            join, hop_rounds = workload.join(each.block), each.advance_ms / round_ms
            left, right = (
                np.where(join.may_pass(side, now, join.indexes), 1, IDLE_WEIGHT)
                * join.paired[side][join.indexes]
                * digest_bits(workload, each.block, side, each.window_ms, hop_rounds)
                for side in (0, 1)
            )
            # A source on both sides mostly has one digest for both.
            self.own[each] = join.indexes, np.maximum(left, right) / hop_rounds

    def bits(self, placements: list[Placement]) -> np.ndarray:
        """By index."""
        total = np.zeros(self._size)
        for indexes, bits in (self.own[each] for each in placements if each.advance_ms):
            total[indexes] += bits
        return total


def _worth_following(
    workload: Workload, placements: list[Placement], digests: _Digests, series_bits: np.ndarray
) -> list[Placement]:
    """The joins in the mesh, less those that reach farthest with the lesser part of the bits.

    The tree knows only one set of partners for a source. If light digests set that, it would not see what it
    gains when the heavy ones meet."""
    joins = [each for each in placements if each.mode >= Mode.MATCHES and len(each.block.tables) == 2]
    has_tuple = np.any([workload.join(each.block).sources for each in joins if not each.advance_ms], axis=0)
    all_bits = (digests.bits(joins) + has_tuple * series_bits).sum()
    reach_m = {each: workload.pair_lengths_m(each.block).max(initial=0) for each in joins}
    for most_m in sorted(set(reach_m.values())):
        farther = [each for each in joins if reach_m[each] > most_m]
        if all(each.advance_ms for each in farther) and 2 * digests.bits(farther).sum() <= all_bits:
            return [each for each in joins if reach_m[each] <= most_m]
    return joins


def _held_pairs(
    workload: Workload,
    placements: list[Placement],
    observed: Observed,
    is_active: np.ndarray,
    has_digests: bool = False,
) -> tuple[list[tuple[np.ndarray, np.ndarray]], np.ndarray]:
    """Those that the tree is laid for, and by index whether its tuple is held now."""
    size, now = len(is_active), Boxes(observed.values, observed.values)
    blocks = [each.block for each in placements if each.mode >= Mode.MATCHES and len(each.block.tables) == 2]
    activity = [workload.profile(block).activity for block in blocks]
    if has_digests:  # the base sees too few values to tell which are active
        activity = [1.0] * len(blocks)
    pairs, holding = [], np.zeros(size, bool)
    for block, share in zip(blocks, activity, strict=True):
        join = workload.join(block)
        is_live = np.ones(len(join.left), bool)
        for side, ends in enumerate((join.left, join.right)):
            is_live &= join.may_pass(side, now, ends) & is_active[ends]
        is_short = (
            workload.pair_lengths_m(block) <= LONGEST_PAIR_RANGES * workload.deployment.settings.radio.range_m
        )
        chosen = is_live | (is_short & (share >= USUAL_SHARE * max(activity)))
        pairs.append((join.left[chosen], join.right[chosen]))
        holding[join.left[is_live]] = holding[join.right[is_live]] = True
    return pairs, holding


def _set_of(indexes: np.ndarray) -> int:
    return sum(1 << index for index in indexes.tolist())
