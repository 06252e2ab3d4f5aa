"""Which side of a join leads, and whether the other may be dormant until it is needed."""

from collections.abc import Mapping, Sequence
from functools import cache, partial

import numpy as np

from meshjoin.memo import kept_with_first
from meshjoin.net.timing import TRIES_PER_FRAME, Timing
from meshjoin.node.fragments import SELDOM_ROUNDS
from meshjoin.planner.season import stretched, woken_in_any
from meshjoin.planner.ways import BlockKey, Placement, is_seldom
from meshjoin.planner.workload import REMEMBERED_BLOCKS, Workload
from meshjoin.query.logical import Block, Query
from meshjoin.query.model import TRUE
from meshjoin.wire.plan import NO_LEAD, Mode

FETCHING_SHARE = 0.2  # of the deadline, that sleepers' earlier readings may take to fetch, at a byte a value
SLEEPY_WINDOW_MS = 300_000  # up to which one moment of history shows how many of them have readings to fetch

Leads = Mapping[frozenset[str], str]  # of each two tables


def leading_tables(
    workload: Workload, blocks: Sequence[Block], speaking: np.ndarray
) -> dict[frozenset[str], str]:
    """For the blocks between each two tables, the one that leaves the fewest nodes speaking."""
    leads = {}
    for tables in sorted({tuple(sorted(block.tables)) for block in blocks if len(set(block.tables)) == 2}):
        options = []
        for table in tables:
            sided = [
                (workload.profile(b), b.tables.index(table)) for b in blocks if set(b.tables) == set(tables)
            ]
            members = speaking | np.logical_or.reduce([profile.join.paired[side] for profile, side in sided])
            woken = woken_in_any([(profile, 1 - side) for profile, side in sided]).mean(axis=0)
            options.append((np.maximum(members, woken).sum() + members.sum() / len(members), table, members))
        _, leads[frozenset(tables)], speaking = min(options, key=lambda option: option[:2])
    return leads


def with_lead(
    workload: Workload, query: Query, placement: Placement, leads: Leads, round_ms: int, is_bursty: bool
) -> Placement:
    """With its lead, if its other side may sleep."""
    block, table = placement.block, leads.get(frozenset(placement.block.tables))
    if not table or block.own[lead := block.tables.index(table)] == TRUE or is_seldom(placement, round_ms):
        return placement
    # On bursty links, followers that speak in every round would not last the season.
    may_sleep = placement.advance_ms or is_bursty or _may_sleep(workload, query, block, 1 - lead, round_ms)
    return placement._replace(lead=lead) if may_sleep else placement


def woken_anyway(
    workload: Workload,
    placed: Mapping[BlockKey, Placement],
    leads: Leads,
    round_ms: int,
) -> dict[BlockKey, Placement]:
    """The joins that are seldom due, and had better have a lead after all: it speaks in every round for
    others, and in no weather would it wake more followers than speak in the mean round without it."""
    led, others = {}, [(workload.profile(p.block), 1 - p.lead) for p in placed.values() if p.lead != NO_LEAD]
    speaking = np.any([other.join.paired[1 - side] for other, side in others], axis=0)
    woken = cache(partial(woken_in_any, others))
    for key, each in placed.items():
        block, table = each.block, leads.get(frozenset(each.block.tables))
        if not (table and is_seldom(each, round_ms)):
            continue
        lead, profile = block.tables.index(table), workload.profile(block)
        if others and block.own[lead] != TRUE and speaking[profile.join.paired[lead]].all():
            anyway = woken(len(profile.sends))[:, profile.join.indexes]
            more = stretched(profile.woken[1 - lead], len(anyway)) & ~anyway
            if more.sum(axis=1).max() * each.advance_ms < profile.members[1 - lead].sum() * round_ms:
                led[key] = each._replace(lead=lead)
    return led


def speaking_tables(placements: Sequence[Placement], round_ms: int) -> set[str]:
    """In most rounds, and without being woken."""
    return {
        table
        for each in placements
        for side, table in enumerate(each.block.tables)
        if each.lead in (NO_LEAD, side) and each.mode != Mode.BAND and not is_seldom(each, round_ms)
        if len(each.block.tables) == 2 or each.window_ms < SELDOM_ROUNDS * round_ms
    }


@kept_with_first(REMEMBERED_BLOCKS)
def _may_sleep(workload: Workload, query: Query, block: Block, side: int, round_ms: int) -> bool:
    """The lead may wake them all in the window's last round. Then all their earlier readings are fetched."""
    profile = workload.profile(block)
    dormant = profile.passes[side] & ~profile.woken[side]
    fetching_ms = time_to_fetch_ms(workload, query, block, side, dormant, query.size_ms - round_ms)
    return fetching_ms <= FETCHING_SHARE * workload.deployment.settings.deadline_ms


def time_to_fetch_ms(
    workload: Workload, query: Query, block: Block, side: int, asked: np.ndarray, span_ms: int
) -> float:
    """For one side's readings over that span. `asked` is whose, by [snapshot, station], if history can
    tell."""
    settings, profile = workload.deployment.settings, workload.profile(block)
    members = np.logical_or(*profile.members) if len(set(block.tables)) == 1 else profile.members[side]
    is_foreseen = query.size_ms <= SLEEPY_WINDOW_MS and workload.season.shows(profile.join)
    sources, table = (
        (asked & members).sum(axis=1).max() if is_foreseen else members.sum(),
        settings.tables[block.tables[side]],
    )
    values = sources * len(table.columns) * span_ms // table.period_ms
    return float(values * TRIES_PER_FRAME * Timing.of(settings).try_ms / settings.radio.frame_bytes)
