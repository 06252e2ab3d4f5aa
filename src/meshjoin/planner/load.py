"""What a round asks of the tree: who speaks, whose tuples are held until they meet, and what goes on.

It is the weather of the moment, with some weight on that which may come: a source that is dormant or calm now
counts for a fraction of what it would send. So the tree is ready for a storm that it has not seen.

Flags and totals are so small that a storm costs frames, not bits. Their followers count in full even while
they sleep, or a relay would be given more children than it can afford to hear. So do those followers' tuples,
or spreading the children would part them from their partners.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from meshjoin.planner.placement import BlockKey, Placement
from meshjoin.planner.sizes import COUNT_BITS, FLAG_BITS, TERM_BITS, digest_round_bits, digest_size, full_bits
from meshjoin.planner.workload import Workload
from meshjoin.query.boxes import Boxes
from meshjoin.query.logical import Totals
from meshjoin.wire.plan import NO_LEAD, Mode

IDLE_WEIGHT = 0.2
USUAL_SHARE = 0.5  # the tree is laid for the joins that are active this often, beside the most active one
LONGEST_PAIR_RANGES = 2  # and for their pairs up to this length, unless they are active now


@dataclass(frozen=True)
class Observed:
    """By station: what the base has lately seen. All of it only steers energy."""

    spoke: np.ndarray
    values: np.ndarray  # the latest known, or else typical ones
    shipped_bits: np.ndarray  # in a round, for the base
    series_bits: np.ndarray  # that a round of its readings takes, or NaN

    @classmethod
    def nothing(cls, workload: Workload) -> "Observed":
        size = len(workload.deployment.stations)
        return cls(np.zeros(size, bool), workload.season.typical, np.zeros(size), np.full(size, np.nan))


@dataclass(frozen=True)
class Load:
    """Arrays are by station, and sets of stations are the bits of an integer."""

    speaks: np.ndarray  # 1, IDLE_WEIGHT or 0
    base_bits: np.ndarray  # that go all the way
    partners: list[int]  # that its tuple is held for. The relation is symmetric
    holding: int  # those whose tuples are held now
    tuple_bits: float
    groups: tuple[tuple[int, float], ...]  # the sources of one partial aggregate, and its bits


def leads_of(workload: Workload, placed: Mapping[BlockKey, Placement]) -> np.ndarray:
    """By station: whether it speaks without being woken."""
    leads = np.zeros(len(workload.deployment.stations), bool)
    for placement in placed.values():
        join = workload.join(placement.block)
        for side, stations in enumerate((join.left, join.right)):
            leads[stations] |= placement.lead in (NO_LEAD, side)
    return leads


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
    speaking = is_active.copy()
    for placement in placements:
        block, mode, _, window, by_source, *_ = placement
        join, profile = workload.join(block), workload.profile(block)
        sources |= join.sources
        if mode <= Mode.MATCHES:
            expected = np.maximum(
                expected, profile.passing_share if mode == Mode.FILTER else profile.sending_share
            )
            continue
        speaking |= join.sources
        if placement.is_at_base:
            base_bits += _digest_bits(workload, placement, round_ms) * np.where(is_active, 1, IDLE_WEIGHT)
            continue
        side = block.result.side  # type: ignore[union-attr]
        members, windows = np.unique((join.left, join.right)[side]), round_ms / window.advance_ms
        row_bits = windows * (
            COUNT_BITS + TERM_BITS * len(block.result.terms)
            if isinstance(block.result, Totals)
            else FLAG_BITS
        )
        if not isinstance(block.result, Totals) or by_source or "node" in block.result.keys:
            base_bits[members] += row_bits * np.where(is_active[members], 1, IDLE_WEIGHT)
            continue
        keys = np.column_stack([np.zeros(size), *map(join.static_array, block.result.keys)])[members]
        for key in np.unique(keys, axis=0):
            group = _set_of(members[(keys == key).all(axis=1)])
            groups[group] = groups.get(group, 0) + row_bits
    base_bits += expected * series_bits * (IDLE_WEIGHT if observed.spoke.any() else 1)
    partners, holding = _partners(workload, placements, observed, is_active)
    holding |= speaking & ~is_active
    holding &= observed.shipped_bits < series_bits / 2  # or its readings go all the way in any case
    tuple_bits = float(series_bits[holding if holding.any() else sources].mean()) if sources.any() else 0.0
    tuple_bits = _tuple_bits(workload, placements, round_ms, tuple_bits)
    speaks = np.where(speaking, 1, IDLE_WEIGHT) * sources
    return Load(
        speaks, base_bits, partners, _set_of(np.flatnonzero(holding)), tuple_bits, tuple(groups.items())
    )


def _digest_bits(workload: Workload, placement: Placement, round_ms: int) -> np.ndarray:
    """By station, in a round: the digests that it sends for a join at the base."""
    tables, block, window = workload.deployment.settings.tables, placement.block, placement.window
    sizes = (
        members * digest_round_bits(tables[name], keep, window, round_ms)
        for name, keep, members in zip(
            block.tables, placement.keeps, workload.profile(block).members, strict=True
        )
    )
    return np.maximum(*sizes)


def _tuple_bits(workload: Workload, placements: list[Placement], round_ms: int, series_bits: float) -> float:
    """Of all that a source has held in a round, if it passes every join."""
    tables, joins = (
        workload.deployment.settings.tables,
        [each for each in placements if each.block.tables[1:]],
    )
    digests_bits: dict[tuple, float] = {}
    for each in joins:
        if each.keeps:
            sizes = (
                digest_size(tables[name], keep, each.window.size_ms)
                for name, keep in zip(each.block.tables, each.keeps, strict=True)
            )
            digests_bits[each.window, each.keeps] = max(sizes)[0] * round_ms / each.window.advance_ms
    has_readings = any(each.mode >= Mode.MATCHES and not each.keeps for each in joins)
    return sum(digests_bits.values()) + series_bits * (has_readings or not digests_bits)


def _partners(
    workload: Workload, placements: list[Placement], observed: Observed, is_active: np.ndarray
) -> tuple[list[int], np.ndarray]:
    size, now = len(is_active), Boxes(observed.values, observed.values)
    blocks = [
        each.block
        for each in placements
        if each.mode >= Mode.MATCHES and len(each.block.tables) == 2 and not each.is_at_base
    ]
    activity = [workload.profile(block).activity for block in blocks]
    paired, holding = np.zeros((size, size), bool), np.zeros(size, bool)
    for block, share in zip(blocks, activity, strict=True):
        join = workload.join(block)
        is_live = (join.may_pass(0, now) & is_active)[join.left] & (join.may_pass(1, now) & is_active)[
            join.right
        ]
        is_short = (
            workload.pair_lengths_m(block) <= LONGEST_PAIR_RANGES * workload.deployment.settings.radio.range_m
        )
        chosen = is_live | (is_short & (share >= USUAL_SHARE * max(activity)))
        paired[join.left[chosen], join.right[chosen]] = True
        holding[join.left[is_live]] = holding[join.right[is_live]] = True
    rows = np.packbits(paired | paired.T, axis=1, bitorder="little")
    return [int.from_bytes(row.tobytes(), "little") for row in rows], holding


def _set_of(stations: np.ndarray) -> int:
    return sum(1 << station for station in stations.tolist())
