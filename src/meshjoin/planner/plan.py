"""Planning, as a pure function from a snapshot of what the base knows to the plan that the mesh should have.

    pass        decides                                               module
    rounds      how often the mesh speaks                             rounds
    placement   where each block is joined, and who may sleep         placement
    compiling   the query plan that nodes hold                        compiler
    bands       for the blocks that are joined at the base            bounds
    paths       the tree, for all the queries together                load, tree, shapes, turns

A plan can waste energy, but it can never change an answer: the base proves each window from what arrives.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from enum import Enum
from random import Random
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import Radio, Settings
from meshjoin.memo import kept_with_first
from meshjoin.net.timing import Timing
from meshjoin.planner import rounds, shapes, turns
from meshjoin.planner.amendments import worth_extending
from meshjoin.planner.bounds import Bands
from meshjoin.planner.choice import ragged_tables
from meshjoin.planner.compiler import Compiled, by_zone, compile_plan, earlier_editions, rolling_in
from meshjoin.planner.load import Load, Observed, leads_of, load_of
from meshjoin.planner.mesh import NO_PARENT, Mesh, route
from meshjoin.planner.outlook import Outlook
from meshjoin.planner.placement import BlockKey, Placement, peaks, place
from meshjoin.planner.quality import Quality
from meshjoin.planner.regions import regions_of
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.times import timeless
from meshjoin.planner.tree import FIRST_TEMPERATURE_MJ, USABLE_ETX, Tree
from meshjoin.planner.ways import Hold, holding
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query
from meshjoin.wire.band import NOTHING
from meshjoin.wire.plan import Mode

HORIZON_ROUNDS = 20  # over which a node's past wear is to be evened out
LEAST_GAIN_MJ = 6.0  # in a round, for a move to be worth its part of a dispatch
REPAID_ROUNDS = 6  # within which the moves together must repay that dispatch, as weather does not last
DISPATCH_MJ = 2.6  # that it costs each node on its way, on the default radio
CALM_DISPATCHES = 3  # that one is worth, with its reply and all that the new links must learn afresh
BURSTY_DISPATCHES = 10  # and on bursty links, with its repeats and the repairs when it fails
MOVES_WEIGHED, ROUTES_WEIGHED = 120, 16  # in a round
WAVE_SHARE = 0.26  # of the time to the deadline, that the deepest path may take
SPARE_LEVELS = 3  # of those, that a new tree leaves for later ways round a hot node
TRIES_PER_LEVEL = 5  # that a wave is given for each hop
BURST_PER_LEVEL_MS = 700  # on top of that, on bursty links


class Effort(Enum):
    """How far the tree may change, and how many milliseconds planning may take for each node of the mesh."""

    KEEP = 0.5  # only repair it
    RESCUE = 1.0  # lay afresh the lost districts of a mesh with zones, before their next wave
    ADJUST = 1.5  # the few moves that repay their orders
    SKETCH = 5.0  # a first tree
    DISTRICTS = 8.0  # lay afresh those of the gateways that have failed or returned
    LAY = 30.0  # search afresh, whatever the orders cost


ANNEALING_PASSES = {Effort.RESCUE: 1, Effort.SKETCH: 2, Effort.DISTRICTS: 24, Effort.LAY: 24}
TURN_PASSES, TURN_TEMPERATURE_MJ = 32, 2.0  # after those, to merge branches


@dataclass(frozen=True)
class Plan:
    round_ms: int
    placed: Mapping[BlockKey, Placement]
    compiled: Mapping[int, Compiled]  # by zone
    leads: np.ndarray  # by index, like all that follow
    bands: Bands | None  # None for a source that bands have no need of
    parent: list[int] | None  # once there is a mesh
    energy_mj: np.ndarray  # in a round, as modelled
    price: np.ndarray  # of a millijoule
    largest_region: int = 0  # in stations, if the tree was searched in parts
    lost_roots: frozenset[int] = frozenset()  # whose districts it has then laid afresh
    earlier: Sequence[Compiled] = ()  # the editions in the snapshot's `earlier_logs`
    ragged: frozenset[str] = frozenset()  # the tables that it is placed for as keeping poor time


@dataclass(frozen=True)
class Snapshot:
    """Arrays are by index. Nothing in it is changed once it has been taken."""

    now_ms: int
    strategy: Strategy
    queries: Mapping[int, Query]
    effort: Effort
    quality: Quality | None  # of the links, once they have been surveyed
    shunned: frozenset[int]
    spent_mj: np.ndarray
    observed: Observed
    outlook: Outlook
    end_ms: int  # of the latest round
    logs: Mapping[int, bytes]  # by zone. These three are what the mesh has been told so far
    parent: list[int] | None
    bands: Bands
    is_bursty: bool = False  # links fail in bursts, so that every hop is slow
    staying: frozenset[BlockKey] = frozenset()  # see `in_mid_pane`
    roots: tuple[int, ...] = ()  # the gateways that work, by default all
    changed_roots: frozenset[int] = frozenset()  # that have failed or returned since the paths were laid
    earlier_logs: Sequence[Sequence[bytes]] = ()  # of each zone, for a base's first plan
    holds: Mapping[BlockKey, Hold] = field(default_factory=dict)


class Search(NamedTuple):
    """For the tree of the whole mesh, or of one region: all that it takes, in that mesh's own indexes."""

    mesh: Mesh
    load: Load
    parent: list[int] | None
    shunned: frozenset[int]
    changed_roots: frozenset[int]
    spent_mj: np.ndarray
    settings: Settings
    strategy: Strategy
    effort: Effort
    is_bursty: bool
    now_ms: int
    round_ms: int
    left_ms: int  # from a round's end to its first deadline


Found = tuple[list[int], np.ndarray, np.ndarray]
"""As in `Plan`: parent, energy_mj and price."""
Mapper = Callable[[Callable[[Search], Found], list[Search]], Iterable[Found]]


def make_plan(workload: Workload, snapshot: Snapshot, mapper: Mapper = map) -> Plan:
    """The searches that `mapper` is given are independent."""
    deployment, queries = workload.deployment, snapshot.queries
    round_ms = rounds.round_ms(deployment.settings, list(queries.values()))
    staying = snapshot.staying | rolling_in(workload, queries, snapshot.logs)
    ragged = ragged_tables(workload, snapshot.observed.series_bits, round_ms)
    placed = place(workload, queries, snapshot.strategy, round_ms, snapshot.is_bursty, staying, ragged)
    placed |= {key: holding(workload, placed[key], hold) for key, hold in snapshot.holds.items()}
    is_baseline = snapshot.strategy in (Strategy.SHIP_ALL, Strategy.FILTER_ONLY)
    compiled = {}
    for zone, own in by_zone(workload, placed).items():
        thinned = () if is_baseline else peaks(workload, queries, own, round_ms)
        log = worth_extending(workload, snapshot.logs.get(zone, b""), len(own))
        compiled[zone] = compile_plan(workload, own, round_ms, thinned, log, zone, timeless(queries, own))
    leads, size = leads_of(workload, placed), len(deployment.stations)
    plan = Plan(
        round_ms,
        placed,
        compiled,
        leads,
        _bands(workload, snapshot, placed, leads),
        None,
        np.zeros(size),
        np.ones(size),
        earlier=earlier_editions(workload, queries, placed, snapshot.earlier_logs),
        ragged=ragged,
    )
    if snapshot.quality is None:
        return plan
    whole = Search(
        _mesh(workload, snapshot.quality, snapshot.roots),
        load_of(workload, placed, round_ms, snapshot.observed),
        snapshot.parent, snapshot.shunned, snapshot.changed_roots, snapshot.spent_mj, deployment.settings,
        snapshot.strategy, snapshot.effort, snapshot.is_bursty, snapshot.now_ms, round_ms,
        rounds.time_left_ms(deployment.settings, list(queries.values()), round_ms),
    )  # fmt: skip
    zones = workload.zones
    if zones.are_several:
        return _by_region(plan, whole, zones.of, snapshot.observed, mapper)
    parent, energy_mj, price = find_tree(whole)
    return replace(plan, parent=parent, energy_mj=energy_mj, price=price)


@kept_with_first()
def _mesh(workload: Workload, quality: Quality, roots: tuple[int, ...]) -> Mesh:
    """In most rounds it is the last one, and has much of what a search needs."""
    return Mesh(workload.deployment, quality, roots)


def _by_region(plan: Plan, whole: Search, zone_of: np.ndarray, observed: Observed, mapper: Mapper) -> Plan:
    size = whole.mesh.size
    before = np.array(whole.parent or [NO_PARENT] * size)
    regions = regions_of(whole.mesh, zone_of, before, whole.shunned)
    searches = [
        whole._replace(
            mesh=region.mesh,
            load=region.own_load(whole.load, observed.packed_bits),
            parent=whole.parent and region.own_parents(before),
            shunned=region.among(whole.shunned),
            changed_roots=region.among(whole.changed_roots),
            spent_mj=whole.spent_mj[region.indexes],
        )
        for region in regions
    ]
    parent, energy_mj, price = np.full(size, NO_PARENT), np.zeros(size), np.ones(size)
    for region, (own, *costs) in zip(regions, mapper(find_tree, searches), strict=True):
        parent[region.indexes] = region.as_indexes(own)
        energy_mj[region.indexes], price[region.indexes] = costs
    largest = max(len(region.indexes) for region in regions)
    lost = whole.changed_roots if whole.effort == Effort.RESCUE else frozenset()
    plan = replace(plan, largest_region=largest, lost_roots=lost)
    return replace(plan, parent=parent.tolist(), energy_mj=energy_mj, price=price)


def _bands(
    workload: Workload, snapshot: Snapshot, placed: Mapping[BlockKey, Placement], leads: np.ndarray
) -> Bands | None:
    joins = tuple(
        dict.fromkeys(workload.join(each.block) for each in placed.values() if each.mode == Mode.BAND)
    )
    if not joins or not snapshot.observed.spoke.any():
        return None
    awake = snapshot.observed.spoke | leads
    held = [
        (band or NOTHING) if is_awake else None for band, is_awake in zip(snapshot.bands, awake, strict=True)
    ]
    return workload.bounds(joins, tuple(leads.tolist())).revise(held, snapshot.outlook, snapshot.end_ms)


def find_tree(search: Search) -> Found:
    mesh, load, shunned, settings = search.mesh, search.load, search.shunned, search.settings
    strategy, effort, round_ms, left_ms = search.strategy, search.effort, search.round_ms, search.left_ms
    resting_mj = settings.resting_mw * round_ms / 1000
    burden_mj = search.spent_mj / HORIZON_ROUNDS + resting_mj
    is_searched = strategy not in (Strategy.CENTROID, Strategy.REGION)
    takes_turns = is_searched and not search.is_bursty and turns.turns_pay(load, settings)
    level_ms = TRIES_PER_LEVEL * Timing.of(settings).try_ms + BURST_PER_LEVEL_MS * search.is_bursty
    affordable = int(WAVE_SHARE * min(left_ms, settings.deadline_ms // 2) / level_ms)
    affordable -= SPARE_LEVELS * (effort in (Effort.SKETCH, Effort.LAY))
    deepest = max(mesh.deepest + 1, min(2 * mesh.deepest, affordable))

    def tree_of(parent: list[int], load: Load = load) -> Tree:
        return Tree(mesh, parent, load, burden_mj, shunned, deepest)

    def for_a_turn(tree: Tree, load: Load) -> tuple[Tree, turns.Turn]:
        turn = turns.next_turn(mesh, tree.energy_mj, search.spent_mj)
        return Tree(
            mesh, tree.parent, load, turn.burden_mj + resting_mj, shunned, deepest, turns.TURN_SOFTNESS
        ), turn

    is_fresh = search.parent is None or effort in (Effort.SKETCH, Effort.LAY)
    if not is_searched and is_fresh:
        gathering = shapes.gathering(mesh, load, shunned, by_region=strategy == Strategy.REGION)
        return _found(tree_of(shapes.shortened(mesh, gathering, shunned, USABLE_ETX, deepest + 1)))
    before = list(search.parent or shapes.shortest(mesh, shunned))
    is_partly_fresh = effort in (Effort.RESCUE, Effort.DISTRICTS)
    moving = shapes.districts(mesh, search.changed_roots, shunned) if is_partly_fresh else []
    for node in moving:
        before[node] = NO_PARENT
    sound = shapes.repaired(mesh, before, shunned, USABLE_ETX)
    tree = tree_of(shapes.shortened(mesh, sound, shunned, USABLE_ETX, deepest + 1))
    # In a crowd each hop takes its air time, so only moves that repay are made. A far one has no time for
    # any.
    if Timing.of(settings).is_crowd and (is_fresh or settings.in_crowd):
        return _found(tree)
    random = Random(search.now_ms)
    passes = ANNEALING_PASSES.get(effort, ANNEALING_PASSES[Effort.SKETCH])
    if takes_turns and effort == Effort.LAY:
        _lay(tree := tree_of(tree.parent, wet := turns.all_held(load)), mesh, passes, random)
        _lay(tree := for_a_turn(tree, wet)[0], mesh, TURN_PASSES, random, TURN_TEMPERATURE_MJ)
        return _found(tree_of(tree.parent))
    if is_fresh:
        _lay(tree, mesh, passes, random)
    elif moving:
        tree.anneal(passes, random, moving)
        tree.reroute(tree.hottest_first()[: MOVES_WEIGHED // 2], LEAST_GAIN_MJ)
        tree.improve(tree.hottest_first()[:MOVES_WEIGHED], LEAST_GAIN_MJ)
    elif effort == Effort.ADJUST and is_searched:
        return _adjusted(search, random, *(for_a_turn(tree, load) if takes_turns else (tree, None)))
    return _found(tree)


def _lay(tree: Tree, mesh: Mesh, passes: int, random: Random, first_mj: float = FIRST_TEMPERATURE_MJ) -> None:
    tree.anneal(passes, random, first_mj=first_mj)
    tree.reroute(tree.hottest_first()[: MOVES_WEIGHED // 2], 0.0)
    tree.improve(mesh.others, 0.0)


def _adjusted(search: Search, random: Random, tree: Tree, turn: turns.Turn | None) -> Found:
    """By a few moves, if together they repay their dispatch."""
    ranked = tree.hottest_first()
    others = random.sample(ranked, min(MOVES_WEIGHED // 2, len(ranked)))
    repaired, _, price = as_repaired = _found(tree)
    slowness = max(Radio().bitrate / search.settings.radio.bitrate, 1)  # an order costs that much more
    least_mj = slowness * (turn.least_gain_mj if turn else LEAST_GAIN_MJ)
    gain_mj = tree.improve([*ranked[: MOVES_WEIGHED // 2], *others], least_mj)
    gain_mj += tree.reroute(random.sample(ranked[:MOVES_WEIGHED], min(ROUTES_WEIGHED, len(ranked))), least_mj)
    gain_mj += turns.relieve(tree, search.mesh, least_mj, random) if turn else 0
    moved = [node for node, above in enumerate(repaired) if above != tree.parent[node]]
    dispatches = slowness * (BURSTY_DISPATCHES if search.is_bursty else CALM_DISPATCHES)
    repaid_mj = gain_mj * (turn.repaid_rounds if turn else REPAID_ROUNDS)
    is_too_dear = moved and repaid_mj < dispatches * _dispatch_mj(search.mesh, price, moved)
    return as_repaired if is_too_dear else _found(tree)


def _found(tree: Tree) -> Found:
    return list(tree.parent), tree.energy_mj, tree.price


def _dispatch_mj(mesh: Mesh, price: np.ndarray, targets: list[int]) -> float:
    """What an order to each of these nodes would add to the objective. Wear outlasts the present price."""
    first_hops = [hop for root in mesh.roots for hop in mesh.usable(USABLE_ETX)[root]]
    price = np.maximum(price, np.isin(np.arange(mesh.size), first_hops) * np.sort(price)[-8:].mean() / 2)
    parent = mesh.forest(mesh.priced(price))[1]
    return DISPATCH_MJ * float(
        price[list({hop for target in targets for hop in route(parent, target)[:-1]})].sum()
    )
