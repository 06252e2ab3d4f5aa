"""How one block is run."""

from typing import NamedTuple

from meshjoin.node.fragments import SELDOM_ROUNDS, rolling_period_ms
from meshjoin.planner.choice import Way
from meshjoin.planner.digest_sizes import digests_fit
from meshjoin.planner.slices import slice_ms, step_ms
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Block, Extremes, Flags, Matches, Pairs, Query, Totals
from meshjoin.wire.plan import NO_LEAD, Mode

MODES = {
    Matches: Mode.MATCHES,
    Flags: Mode.FLAGS,
    Pairs: Mode.FLAGS,
    Totals: Mode.TOTALS,
    Extremes: Mode.TOTALS,
}

BlockKey = tuple[int, int, str]
"""A query's id, and the place and the digest of one of its blocks.

Evidence is stored under it. A text is planned anew at each start, perhaps by another version, and what was
gathered for the block that used to stand in that place must not vouch for this one."""


class Hold(NamedTuple):
    """The partners of a block's leavers, whose digests the base needs too."""

    indexes: tuple[int, ...]
    block: Block | None  # as it is with the leavers, if their pairs need other digests than the rest do


def apart_key(key: BlockKey, block: Block) -> BlockKey:
    """Of the fragment that makes the digests for a `Hold` with that block."""
    return *key[:2], f"{block.digest} apart"


class Placement(NamedTuple):
    block: Block
    mode: Mode
    lead: int = NO_LEAD
    window_ms: int = 0
    by_source: bool = False  # the window has several panes, so a source's totals must be kept apart
    is_unfiltered: bool = False
    advance_ms: int = 0  # if not 0, it is rolling: it joins digests
    slice_ms: int = 0
    hold: Hold | None = None

    @property
    def hop_ms(self) -> int:
        return self.advance_ms or self.window_ms


def in_that_way(workload: Workload, query: Query, block: Block, way: Way) -> Placement:
    if way == Way.AT_BASE:
        return Placement(block, Mode.FILTER)
    advance_ms = step_ms(block, query.size_ms, query.advance_ms) if way == Way.DIGESTS else 0
    placement = Placement(block, MODES[type(block.result)], window_ms=query.size_ms, advance_ms=advance_ms)
    return placement._replace(slice_ms=slice_ms(workload.join(block), query.size_ms, advance_ms))


def holding(workload: Workload, placement: Placement, hold: Hold) -> Placement:
    """Nothing can be taken out of what the mesh has summed. So whatever the base must add of these stations
    has to come in the same batch, or they could be lost in between. If it would not fit, the base joins."""
    if placement.mode < Mode.FLAGS:
        return placement
    if hold.block and not digests_fit(workload, hold.block, placement.window_ms):
        return Placement(placement.block, Mode.FILTER)
    return placement._replace(advance_ms=placement.hop_ms, hold=hold)


def is_seldom(placement: Placement, round_ms: int) -> bool:
    """Whether it is a rolling join whose sources had better all speak when it is due, and only then."""
    period_ms = rolling_period_ms(placement.window_ms, placement.advance_ms, round_ms)
    return bool(placement.advance_ms) and placement.lead == NO_LEAD and period_ms >= SELDOM_ROUNDS * round_ms
