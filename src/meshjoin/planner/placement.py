"""Where each block is joined, and which of its sides may sleep.

    the block                                                 runs as
    two tables, in short tumbling windows                     a join of tuples, unless bands are cheaper
    two tables, in long or hopping windows                    a *rolling* join of digests, likewise
    one table, with flags or totals over whole panes          a summary at the source, merged on the way
    any other, or one whose readings go to the base anyway    a filter at the source, and a join at the base

Once any join has long or hopping windows, `choice` weighs the first two and the last against each other, for
all the joins together.

Bands are cheaper where partners lie far apart and their own predicates keep little at home: tuples would then
be held nearly all the way to the base.
"""

import math
from collections.abc import Mapping
from functools import lru_cache
from statistics import fmean

import numpy as np

from meshjoin.memo import kept_with_first
from meshjoin.node.fragments import rolling_period_ms
from meshjoin.node.subtotals import SHORT_WINDOW_MS
from meshjoin.planner.choice import Cargo, Choice, Manner, Way, cargo, choose
from meshjoin.planner.digest_sizes import digests_fit
from meshjoin.planner.leads import (
    FETCHING_SHARE,
    leading_tables,
    speaking_tables,
    time_to_fetch_ms,
    with_lead,
    woken_anyway,
)
from meshjoin.planner.slices import step_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.times import timed_tables, untimed_tables
from meshjoin.planner.ways import MODES, in_that_way, is_seldom
from meshjoin.planner.ways import BlockKey as BlockKey
from meshjoin.planner.ways import Placement as Placement
from meshjoin.planner.workload import REMEMBERED_BLOCKS, Workload
from meshjoin.query.logical import Block, Pairs, Query, Totals
from meshjoin.query.model import TRUE
from meshjoin.wire.plan import NO_LEAD, Mode, Peak

DISTANT_RANGES = 3  # partners this many radio ranges apart seldom meet long before the base
BAND_SHARE = 0.5  # bands cost orders, so they must keep at home this much of what filters would send
SHIPPED_SHARE = 0.9  # of a block's sources. With so many at the base anyway, work in the mesh only adds bytes
ASKED_SOURCES, ASKED_SHARE = 30, 0.25  # of a listing's sources, that may have to be asked in each round
MOVABLE_MS = 60_000  # into a pane: two rounds. Later, its earlier readings may take too long to fetch
READINGS_PER_SUMMARY = 8  # that take about as many bits as one source's own totals
LONGEST_JOIN_MS, LONGEST_JOIN_ROUNDS = 60_000, 2  # whichever is longer. A tuple holds a window's raw readings
AVERAGED_ROUNDS = 60  # most patterns of windows repeat within so many
_MANY_REQUESTS = "each match would take a request, which needs steady links and a history of few matches"
_MUST_SLEEP = "followers must sleep while links are bursty, and only their digests could be fetched in time"


def keyed_blocks(query_id: int, query: Query) -> dict[BlockKey, Block]:
    return {(query_id, at, block.digest): block for at, block in enumerate(query.blocks)}


def pane_ms(query: Query) -> int:
    return math.gcd(query.size_ms, query.advance_ms)


def place(
    workload: Workload,
    queries: Mapping[int, Query],
    strategy: Strategy,
    round_ms: int,
    is_bursty: bool = False,
    staying: frozenset[BlockKey] = frozenset(),
    ragged: frozenset[str] = frozenset(),
) -> dict[BlockKey, Placement]:
    """`ragged` are the tables whose sensors have been seen to keep poor time."""
    return dict(
        _place_all(workload, tuple(queries.items()), strategy, round_ms, is_bursty, staying, ragged)[0]
    )


def choices(
    workload: Workload,
    queries: Mapping[int, Query],
    strategy: Strategy,
    round_ms: int,
    is_bursty: bool = False,
    ragged: frozenset[str] = frozenset(),
) -> dict[BlockKey, Choice]:
    """For the joins that are placed by cost, if none had begun."""
    return _place_all(workload, tuple(queries.items()), strategy, round_ms, is_bursty, frozenset(), ragged)[1]


def in_mid_pane(placed: Mapping[BlockKey, Placement], end_ms: int) -> frozenset[BlockKey]:
    """The summaries that must stay at their sources for now, whatever other queries come to send."""
    return frozenset(
        key
        for key, each in placed.items()
        if len(each.block.tables) == 1 and each.window_ms and end_ms % each.window_ms > MOVABLE_MS
    )


def in_mid_window(placed: Mapping[BlockKey, Placement], shipped_ms: int) -> frozenset[BlockKey]:
    """The short joins that must go on by digests for now. A new query has been bringing readings for
    `shipped_ms`, and they can move to the base once that has all those of their open windows."""
    return frozenset(
        key
        for key, each in placed.items()
        if len(each.block.tables) == 2 and each.advance_ms and shipped_ms < each.window_ms <= MOVABLE_MS
    )


@lru_cache(maxsize=2)
def _place_all(
    workload: Workload,
    queries: tuple[tuple[int, Query], ...],
    strategy: Strategy,
    round_ms: int,
    is_bursty: bool,
    staying: frozenset[BlockKey],
    ragged: frozenset[str],
) -> tuple[dict[BlockKey, Placement], dict[BlockKey, Choice]]:
    """Remembered, because the planner runs after every round and the queries seldom change."""
    blocks = {
        key: (query, block) for id_, query in queries for key, block in keyed_blocks(id_, query).items()
    }
    if strategy in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY):
        is_unfiltered = strategy == Strategy.SHIP_ALL
        return {
            key: Placement(block, Mode.FILTER, is_unfiltered=is_unfiltered)
            for key, (_, block) in blocks.items()
        }, {}
    placed = {
        key: _place(workload, query, block, strategy, round_ms) for key, (query, block) in blocks.items()
    }
    staying |= {key for key, (query, _) in blocks.items() if query.windows.outlasts_logs}
    shipped = np.zeros(len(workload.deployment.stations), bool)
    in_every_round = {
        p.block.tables[0]
        for key, p in placed.items()
        if len(p.block.tables) == 1 and p.mode == Mode.FILTER
        if not (key[1] and blocks[key][0].over_partials)  # which has only a few marked stations
    }
    for key, placement in placed.items():
        # Readings that continue the round before take hardly more than a source's own totals, and serve every
        # query.
        if (
            placement.mode == Mode.TOTALS
            and placement.by_source
            and placement.block.tables[0] in in_every_round
            and key not in staying
        ):
            placed[key] = Placement(placement.block, Mode.FILTER)
    chosen = {}
    if any(each.advance_ms for each in placed.values()):
        chosen = _by_cost(workload, blocks, placed, strategy, round_ms, is_bursty, staying, ragged)
        placed |= {key: in_that_way(workload, *blocks[key], each.way) for key, each in chosen.items()}
    for block, mode, *_ in placed.values():
        if mode == Mode.FILTER and all(own == TRUE for own in block.own[: len(block.tables)]):
            shipped |= workload.join(block).sources
    leads = leading_tables(workload, [block for _, block in blocks.values()], shipped)
    for key, placement in placed.items():
        block = placement.block
        sources = workload.join(block).sources
        if key not in staying and shipped[sources].sum() >= SHIPPED_SHARE * sources.sum():
            placed[key] = Placement(block, Mode.FILTER)
        else:
            placed[key] = with_lead(workload, blocks[key][0], placement, leads, round_ms, is_bursty)
    return placed | woken_anyway(workload, placed, leads, round_ms), chosen


def _by_cost(
    workload: Workload,
    blocks: Mapping[BlockKey, tuple[Query, Block]],
    placed: Mapping[BlockKey, Placement],
    strategy: Strategy,
    round_ms: int,
    is_bursty: bool,
    staying: frozenset[BlockKey],
    ragged: frozenset[str],
) -> dict[BlockKey, Choice]:
    """For the joins that can run in the mesh. The blocks that send readings to the base count too."""
    options: dict[BlockKey, dict[Way, Placement]] = {}
    reasons: dict[BlockKey, str] = {}
    nobody = np.zeros(len(workload.deployment.stations), bool)
    leads = leading_tables(workload, [block for _, block in blocks.values()], nobody)

    def led(key: BlockKey, way: Way, is_bursty: bool) -> Placement:
        return with_lead(
            workload, blocks[key][0], in_that_way(workload, *blocks[key], way), leads, round_ms, is_bursty
        )

    for key, each in placed.items():
        block, ways = each.block, [Way.AT_BASE] * (each.mode == Mode.FILTER)
        if each.mode >= Mode.MATCHES and len(block.tables) == 2:
            ways = [Way.AT_BASE] * (strategy == Strategy.AUTO and key not in staying)
            ways += [Way.TUPLES] * (not each.advance_ms)
            ways += [Way.DIGESTS] * (bool(each.advance_ms) or each.mode >= Mode.FLAGS)
        if each.advance_ms and key not in staying:
            if each.mode == Mode.MATCHES and (is_bursty or not _seldom_matches(workload, block)):
                ways, reasons[key] = [Way.AT_BASE], _MANY_REQUESTS
            elif is_bursty and led(key, Way.AT_BASE, True) != led(key, Way.AT_BASE, False):
                ways, reasons[key] = [Way.DIGESTS], _MUST_SLEEP
        if ways:
            options[key] = {way: led(key, way, is_bursty) for way in ways}

    def cargo_of(key: BlockKey, way: Way, sleepless: set[str]) -> Cargo:
        (query, block), run = blocks[key], options[key][way]
        is_dormant = run.lead != NO_LEAD and block.tables[1 - run.lead] not in sleepless
        rounds = rolling_period_ms(run.window_ms, run.advance_ms, round_ms) // round_ms
        manner = Manner(
            way, run.lead, is_dormant, query.size_ms, run.hop_ms or query.advance_ms, run.slice_ms
        )
        return cargo(workload, block, manner, round_ms, rounds if is_seldom(run, round_ms) else 1)

    sleepless, others = set[str](), [each for key, each in placed.items() if key not in options]
    timed = timed_tables(workload.deployment.settings, blocks.values(), round_ms)
    while True:  # followers are taken to sleep, until the choice itself keeps them awake
        priced = [{way: cargo_of(key, way, sleepless) for way in ways} for key, ways in options.items()]
        chosen = dict(zip(options, choose(workload, priced, round_ms, timed, ragged), strict=True))
        speaking = speaking_tables([*others, *(options[key][c.way] for key, c in chosen.items())], round_ms)
        following = {table for pair, lead in leads.items() for table in pair - {lead}}
        if speaking & following <= sleepless:
            break
        sleepless |= speaking
    return {
        key: choice._replace(reason=reasons.get(key, ""))
        for key, choice in chosen.items()
        if placed[key].mode != Mode.FILTER
    }


@kept_with_first(REMEMBERED_BLOCKS)
def _seldom_matches(workload: Workload, block: Block) -> bool:
    """Whether history shows that the sources which match at once are nearly always few enough to ask."""
    profile = workload.profile(block)
    few = min(ASKED_SOURCES, ASKED_SHARE * profile.join.sources.sum())
    return workload.season.shows(profile.join) and bool(np.quantile(profile.sends.sum(axis=1), 0.99) <= few)


def as_rolling(workload: Workload, queries: Mapping[int, Query]) -> dict[BlockKey, Placement]:
    """The joins that must go on by digests once they have begun: the base lacks their windows' readings."""
    return {
        key: in_that_way(workload, query, block, Way.DIGESTS)
        for id_, query in queries.items()
        for key, block in keyed_blocks(id_, query).items()
        if len(block.tables) == 2 and query.size_ms > MOVABLE_MS
    }


def as_summed(workload: Workload, query: Query, block: Block) -> list[Placement]:
    """The ways in which the block may have run, if its sources could sum up a window's past by themselves."""
    if len(block.tables) == 2:
        rolling = in_that_way(workload, query, block, Way.DIGESTS)
        return [rolling._replace(lead=lead) for lead in (0, 1, NO_LEAD) if rolling.advance_ms]
    summary = _place_summary(workload, query, block, MODES[type(block.result)], pane_ms(query))
    return [summary] if summary.window_ms else []


def peaks(
    workload: Workload, queries: Mapping[int, Query], placed: Mapping[BlockKey, Placement], round_ms: int
) -> tuple[Peak, ...]:
    """The tables of which every block needs only the highest reading in each window, or only the lowest, or
    at least no reading's time.

    A window's peak is the peak of its panes', so a table is cut into panes that suit all its windows."""
    untimed = untimed_tables(workload.deployment.settings, queries, placed, round_ms)
    placed = {key: each for key, each in placed.items() if not each.advance_ms}
    signs: dict[str, set[int]] = {}
    panes_ms: dict[str, int] = {}
    for (id_, *_), (block, *_) in placed.items():
        for side, table in enumerate(block.tables):
            signs.setdefault(table, set()).add(workload.join(block).direction(side))
            panes_ms[table] = math.gcd(panes_ms.get(table, round_ms), pane_ms(queries[id_]))
    # What the base joins by itself it takes from the ledger, where a reading is known by its time.
    timed = {table for each in placed.values() if each.mode < Mode.FLAGS for table in each.block.tables}
    joined = {table for each in placed.values() if len(each.block.tables) == 2 for table in each.block.tables}
    thinned = tuple(
        Peak(number, min(signs[name]) if is_peak else 0, panes_ms[name])
        for number, (name, table) in enumerate(workload.deployment.settings.tables.items())
        if (is_peak := signs.get(name) in ({1}, {-1})) or name in joined - timed
        if panes_ms[name] >= min(table.period_ms, round_ms)
    )
    return *thinned, *(each for each in untimed if all(each.table != peak.table for peak in thinned))


def longest_tuple_ms(placed: Mapping[BlockKey, Placement], table: str, round_ms: int) -> int:
    """The longest span of a source's readings that one batch may carry: from the start of a window that is
    joined in the mesh to the end of the round in which that is due."""
    sizes_ms = {
        each.window_ms
        for each in placed.values()
        if each.window_ms
        and not each.advance_ms
        and len(each.block.tables) == 2
        and table in each.block.tables
    }
    return max([round_ms, *(ms + round_ms - math.gcd(ms, round_ms) for ms in sizes_ms)])


def mean_tuple_ms(placed: Mapping[BlockKey, Placement], table: str, round_ms: int) -> float:
    """The span of a source's readings that the mean round carries. A tuple begins with the earliest window
    that is due, so it repeats the readings that another block needed in the round before."""
    sizes_ms = {
        each.window_ms or round_ms
        for each in placed.values()
        if table in each.block.tables and not each.advance_ms
        if len(each.block.tables) == 2 or not each.window_ms
    } or {round_ms}

    def span_ms(end_ms: int) -> int:
        starts_ms = ((end_ms - round_ms) // ms * ms for ms in sizes_ms if end_ms % ms < round_ms)
        return end_ms - min(starts_ms, default=end_ms)

    return fmean(span_ms((number + 1) * round_ms) for number in range(AVERAGED_ROUNDS))


def _is_short(query: Query, round_ms: int) -> bool:
    longest_ms = max(LONGEST_JOIN_MS, LONGEST_JOIN_ROUNDS * round_ms)
    return query.size_ms == query.advance_ms <= longest_ms


@kept_with_first(REMEMBERED_BLOCKS)
def _place(workload: Workload, query: Query, block: Block, strategy: Strategy, round_ms: int) -> Placement:
    mode = MODES[type(block.result)]
    if len(block.tables) == 1:
        return _place_summary(workload, query, block, mode, round_ms)
    bands_pay = mode == Mode.MATCHES and _bands_keep_much_at_home(workload, block)
    if strategy == Strategy.AT_BASE:
        return Placement(block, Mode.BAND if mode == Mode.MATCHES else Mode.FILTER)
    lengths_m = workload.pair_lengths_m(block)
    is_distant = (
        len(lengths_m) and np.median(lengths_m) > DISTANT_RANGES * workload.deployment.settings.radio.range_m
    )
    if strategy == Strategy.AUTO and bands_pay and is_distant:
        return Placement(block, Mode.BAND)
    if query.windows.clock:  # no window of the mesh's has 23 or 25 hours
        return in_that_way(workload, query, block, Way.AT_BASE)
    if _is_short(query, round_ms) and not isinstance(block.result, Pairs):
        return in_that_way(workload, query, block, Way.TUPLES)
    may_roll = digests_fit(workload, block, query.size_ms)
    may_roll &= step_ms(block, query.size_ms, query.advance_ms) > 0
    if mode == Mode.MATCHES:  # the readings of all that come to match at once must be fetched in time
        matches = workload.profile(block).sends
        fetching_ms = sum(
            time_to_fetch_ms(workload, query, block, side, matches, query.size_ms)
            for side in range(len(set(block.tables)))
        )
        may_roll &= fetching_ms <= FETCHING_SHARE * workload.deployment.settings.deadline_ms
    return in_that_way(workload, query, block, Way.DIGESTS if may_roll else Way.AT_BASE)


def _place_summary(workload: Workload, query: Query, block: Block, mode: Mode, round_ms: int) -> Placement:
    size_ms, result = pane_ms(query), block.result
    by_source = size_ms != query.size_ms or (isinstance(result, Totals) and "node" in result.keys)
    readings = size_ms // workload.deployment.settings.tables[block.tables[0]].period_ms
    is_smaller = mode == Mode.FLAGS or not by_source or readings >= READINGS_PER_SUMMARY
    is_smaller |= query.windows.outlasts_logs  # for the base, which would else keep a week of rounds
    is_awkward = size_ms % round_ms and round_ms % size_ms and size_ms <= SHORT_WINDOW_MS
    if mode == Mode.MATCHES or not is_smaller or is_awkward:
        return Placement(block, Mode.FILTER)
    return Placement(block, mode, window_ms=size_ms, by_source=by_source)


def _bands_keep_much_at_home(workload: Workload, block: Block) -> bool:
    profile = workload.profile(block)
    return block.joint != TRUE and profile.sends.sum() < BAND_SHARE * np.logical_or(*profile.passes).sum()
