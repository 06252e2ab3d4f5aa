"""Where each block is joined, and which of its sides may sleep.

    a block of     can run as
    two tables     a join in the mesh, of readings or of digests; or at the base, behind bands or a filter
    one table      a summary at the source that is merged on the way, if its result is flags or totals over
                   whole panes; or a filter at the source

The strategy says which of these are allowed, and `costs` chooses among them for all the blocks together.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache

import numpy as np

from meshjoin.planner.costs import Costs
from meshjoin.planner.placed import BlockKey, Placement
from meshjoin.planner.season import share_of_time
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.digests import keeps_of
from meshjoin.query.logical import Block, Flags, Matches, Query, Totals
from meshjoin.query.model import TRUE
from meshjoin.wire.digest import Keep
from meshjoin.wire.plan import NO_LEAD, Mode, Window

__all__ = [
    "BlockKey",
    "Placement",
    "allowed",
    "is_fitting",
    "longest_tuple_ms",
    "options_of",
    "pane_ms",
    "place",
]

SHORT_ROUNDS = 2  # the readings of such a window can always be joined in the mesh, whatever the forecast
LONGEST_READINGS_MS = 600_000  # every tuple of a table is as long as its longest join of readings needs
READINGS_PER_SUMMARY = 8  # that take about as many bits as one source's own totals
_MODES = {Matches: Mode.MATCHES, Flags: Mode.FLAGS, Totals: Mode.TOTALS}


def pane_ms(query: Query) -> int:
    return math.gcd(query.size_ms, query.advance_ms)


def place(
    workload: Workload, queries: Mapping[int, Query], strategy: Strategy, round_ms: int
) -> dict[BlockKey, Placement]:
    return dict(_place_all(workload, tuple(queries.items()), strategy, round_ms))


@lru_cache(maxsize=2)
def _place_all(
    workload: Workload, queries: tuple[tuple[int, Query], ...], strategy: Strategy, round_ms: int
) -> dict[BlockKey, Placement]:
    """Remembered, because the planner runs after every round and the queries seldom change."""
    if strategy in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY):
        is_unfiltered = strategy == Strategy.SHIP_ALL
        return {
            (id_, at): Placement(block, Mode.FILTER, is_unfiltered=is_unfiltered)
            for id_, query in queries
            for at, block in enumerate(query.blocks)
        }
    if not (options := options_of(workload, queries, strategy, round_ms)):
        return {}
    costs = Costs(workload, [each for own in options.values() for each in own], round_ms)
    choices = {key: allowed(own, costs, strategy, round_ms) for key, own in options.items()}
    placed = costs.cheapest(choices)
    if strategy in (Strategy.AUTO, Strategy.AT_BASE) or costs.fit_together(placed.values()):
        return placed
    # A listing in a long window makes every tuple of its tables long, so even a forced strategy gives it up.
    long = (
        key
        for key, each in placed.items()
        if each.mode == Mode.MATCHES and not _is_short(each.window, round_ms)
    )
    return costs.cheapest(choices | {key: options[key][-1:] for key in long})


def options_of(
    workload: Workload, queries: tuple[tuple[int, Query], ...], strategy: Strategy, round_ms: int
) -> dict[BlockKey, list[Placement]]:
    """The ways to run each block that are worth pricing."""
    blocks = {(id_, at): (query, block) for id_, query in queries for at, block in enumerate(query.blocks)}
    shipped = np.zeros(len(workload.deployment.stations), bool)
    for query, block in blocks.values():
        if (
            block.own[0] == TRUE
            and len(block.tables) == 1
            and not _summaries(workload, query, block, round_ms)
        ):
            shipped |= workload.join(block).sources
    leads = _leading_tables(workload, [block for _, block in blocks.values()], shipped)
    options = {}
    for key, (query, block) in blocks.items():
        table = leads.get(frozenset(block.tables))
        lead = (
            block.tables.index(table) if table and block.own[block.tables.index(table)] != TRUE else NO_LEAD
        )
        ways = (
            _joins(workload, query, block, strategy, round_ms)
            if block.tables[1:]
            else _summaries(workload, query, block, round_ms)
        )
        options[key] = [each._replace(lead=lead) for each in (*ways, Placement(block, Mode.FILTER))]
        if shipped[workload.join(block).sources].all():
            options[key] = [Placement(block, Mode.FILTER)]
    return options


def is_fitting(placement: Placement, costs: Costs, round_ms: int) -> bool:
    return _is_short(placement.window, round_ms) or costs.fits(placement)


def allowed(options: list[Placement], costs: Costs, strategy: Strategy, round_ms: int) -> list[Placement]:
    """A strategy that names a place in the mesh keeps a join there, if it fits at all."""
    fitting = [each for each in options if is_fitting(each, costs, round_ms)]
    in_mesh = [each for each in fitting if each.mode >= Mode.MATCHES]
    is_join, is_free = len(options[0].block.tables) == 2, strategy in (Strategy.AUTO, Strategy.AT_BASE)
    return in_mesh if is_join and in_mesh and not is_free else fitting


def _joins(
    workload: Workload, query: Query, block: Block, strategy: Strategy, round_ms: int
) -> Iterator[Placement]:
    """The ways to join two tables, other than behind a plain filter. Those that are usually best come
    first."""
    tables, mode = workload.deployment.settings.tables, _MODES[type(block.result)]
    window = Window(query.size_ms, query.advance_ms)
    keeps = keeps_of(block, tuple(len(tables[name].columns) for name in block.tables))
    is_short, keeps_much = _is_short(window, round_ms), (keeps[0] | keeps[1]) & (Keep.VALUES | Keep.SUM)
    by_readings = Placement(block, mode, window=window)
    by_digests = by_readings._replace(keeps=keeps, is_at_base=strategy == Strategy.AT_BASE)
    if mode >= Mode.FLAGS and not (is_short and keeps_much):
        yield by_digests
    if strategy != Strategy.AT_BASE:
        if is_short or (mode == Mode.MATCHES and query.size_ms <= LONGEST_READINGS_MS):
            yield by_readings
        if mode == Mode.MATCHES and not is_short:
            yield by_digests
    if mode == Mode.MATCHES and block.joint != TRUE:
        yield Placement(block, Mode.BAND)


def longest_tuple_ms(placed: Mapping[BlockKey, Placement], table: str, round_ms: int) -> int:
    """The longest span of a source's readings that one batch may carry: from the start of a window that is
    joined in the mesh to the end of the round in which that is due."""
    windows = {
        each.window
        for each in placed.values()
        if each.mode >= Mode.MATCHES
        and not each.keeps
        and len(each.block.tables) == 2
        and table in each.block.tables
    }
    return max([round_ms, *(ms + round_ms - math.gcd(ms, step_ms, round_ms) for ms, step_ms in windows)])


def _is_short(window: Window, round_ms: int) -> bool:
    return window.size_ms <= max(60_000, SHORT_ROUNDS * round_ms)


def _summaries(workload: Workload, query: Query, block: Block, round_ms: int) -> list[Placement]:
    """The way to summarise one table at its sources, if there is one."""
    size_ms, result, mode = pane_ms(query), block.result, _MODES[type(block.result)]
    by_source = size_ms != query.size_ms or (isinstance(result, Totals) and "node" in result.keys)
    readings = size_ms // workload.deployment.settings.tables[block.tables[0]].period_ms
    is_smaller = mode == Mode.FLAGS or not by_source or readings >= READINGS_PER_SUMMARY
    if mode == Mode.MATCHES or not is_smaller or (size_ms % round_ms and round_ms % size_ms):
        return []
    return [Placement(block, mode, window=Window(size_ms, size_ms), by_source=by_source)]


def _leading_tables(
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
            members = speaking | np.logical_or.reduce([profile.members[side] for profile, side in sided])
            woken = share_of_time([profile.woken[1 - side] for profile, side in sided])
            options.append((np.maximum(members, woken).sum() + members.sum() / len(members), table, members))
        _, leads[frozenset(tables)], speaking = min(options, key=lambda option: option[:2])
    return leads
