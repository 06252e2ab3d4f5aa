"""Would these queries fit the nodes' memory, their batteries and the channel?

Each check prices the queries together, placed as the planner would place them, with the sums that the nodes
and the planner use. An objection names the budget, the node, what is needed and what there is, and a change
that would fit. The limits below were fitted to runs: see journal/decisions/admission.md.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import DAY_MS
from meshjoin.net.dissemination import plan_area_bytes, plan_room_bytes
from meshjoin.net.neighbours import GOOD_ETX
from meshjoin.net.pools import Budget, plan_ram_bytes
from meshjoin.node.footprint import fixed_bytes, smallest_ram_bytes
from meshjoin.node.log import horizon_ms, most_records_per_period, record_bytes
from meshjoin.node.source import PIECE_VALUES
from meshjoin.planner.compiler import plan_bytes
from meshjoin.planner.demand import Cluster, Demand
from meshjoin.planner.energy import days_left, link_cost
from meshjoin.planner.forecast import Traffic, mixtures
from meshjoin.planner.load import VALUE_BITS
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.placement import BlockKey, Placement, pane_ms
from meshjoin.planner.sizes import UNEVEN_READING_BITS
from meshjoin.planner.stations import absent, batteries_j
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.workload import Workload
from meshjoin.query.logical import Query

ENERGY_MARGIN = 2.5  # on the radio: history shows neither a sensor's noise, nor orders, nor repairs
AIR_MARGIN = 2.5  # on the time that a round takes, for the same reasons
WET_MARGIN = 1.2  # on the radio, if the busiest part of the past season went on throughout
UPKEEP_FRAMES = 1.75  # that a relay may pass on in half a deadline, beyond its forecast
UPKEEP_TIMES = 8  # its forecast, at most: a mesh that seldom speaks gets few orders
BURST_UPKEEPS, BURSTY_UPKEEPS = 4.3, 8.6  # times that upkeep, however seldom it speaks, for repairs
BURST_WAVES = 3  # times dearer on sound links, where only bursts make them wait for acknowledgements
BUSY_MARGIN = 1.5  # on a relay of many frames: long waves are repeated more, and noise adds to their bits
BUSY_UPKEEPS = (2.9, 5)  # the margin rises to that as the forecast grows from so many times the upkeep
TURNS_MARGIN = 1.15  # where trees must take turns: relays never wear as evenly as in the best mixture
SOUND_LINKS = 0.75  # the share that must be good, for that to be enough
BURST_CROSSINGS = 1.5  # the dearest burst upsets the round's timing, and some of it is sent again
STEADY_ROUNDS = 0.8  # that every round may take. The rest is for catching up after a slow wave
OVERLAP_ROUNDS = 1.1  # that a round may take while old texts still run: its wave is then late, but in time
QUEUE_REFILLS = (
    8.5  # a burst waits in the logs, and crosses each hop a queueful at a time, this often at most
)
LEAST_BURST_BYTES = 6_400  # times its hops, that even the smallest queues carry: they turn round faster

IN_BURSTS = ". Links are failing in bursts, and that is taken to go on"


class Objection(NamedTuple):
    budget: str  # "memory", "energy" or "air time"
    reason: str


class Wear(NamedTuple):
    """At one moment: by index, how much of the battery has gone."""

    at_ms: int
    used_j: np.ndarray | float
    is_bursty: bool = False  # links keep failing in bursts, as they are then taken to all season
    has_bursts: bool = False  # they do at least now and then, or briefly
    has_archives: bool = False  # whose energy for the rest of the season counts as gone


UNWORN = Wear(0, 0.0)


def objections(
    workload: Workload,
    mesh: Mesh,
    queries: Sequence[Query],
    strategy: Strategy,
    wear: Wear = UNWORN,
    ending: Sequence[Query] = (),
    asking: int = 1,
) -> list[Objection]:
    """The last so many queries are `asking` to be admitted. Those that are `ending` are being replaced,
    and have windows still to come: they take memory and air time meanwhile, but will not run for the
    season."""
    if (is_retired := absent(mesh.deployment)).any():  # the map and the survey still have their links
        links = mesh.quality.where(~(is_retired[mesh.src] | is_retired[mesh.dst]))
        mesh = Mesh(mesh.deployment, links, mesh.roots)
    lasting = Demand(workload, mesh, queries, strategy)
    spending = Demand(workload, mesh, queries, strategy, is_bursty=True) if wear.is_bursty else lasting
    energy = _energy(mesh, spending.season(), wear, lasting.has_no_history)
    plan, ram, air = _at_once(workload, mesh, queries[-asking:], lasting)
    if wear.is_bursty and not air:
        air = _air_in_bursts(mesh, spending)
    if ending and not (plan or ram):
        meanwhile = Demand(workload, mesh, [*ending, *queries], strategy)
        found = _at_once(workload, mesh, queries[-asking:], meanwhile, OVERLAP_ROUNDS)
        names = ", ".join(dict.fromkeys(each.name for each in ending))
        advice = f". That is only while the old text of {names} runs: drop that first"
        plan, ram, crowded = (each and Objection(each.budget, each.reason + advice) for each in found)
        air = air or crowded
    log = next(filter(None, (_log(workload, query) for query in queries[-asking:])), None)
    return [objection for objection in (log, plan, ram, energy, air) if objection]


def _at_once(
    workload: Workload, mesh: Mesh, asking: Sequence[Query], demand: Demand, rounds: float = 1
) -> list[Objection | None]:
    """To what must fit at every moment."""
    available_ms = min(int(rounds * demand.round_ms), demand.left_ms)
    steady_ms = min(int(STEADY_ROUNDS * demand.round_ms), available_ms) if rounds == 1 else available_ms
    peak = partial(_air, mesh, demand.due.worst(), demand.clusters)
    if (air := peak(steady_ms)) and steady_ms < available_ms:
        air = peak(available_ms) or _air(mesh, demand.steady().worst(), (), steady_ms)
    return [_query_plan(workload, demand.placed, demand.round_ms), _ram(mesh, asking, demand.clusters), air]


def _air_in_bursts(mesh: Mesh, demand: Demand) -> Objection | None:
    found = _air(mesh, demand.steady().worst(), (), demand.round_ms, is_bursty=True)
    return found and Objection(found.budget, found.reason + IN_BURSTS)


def _log(workload: Workload, query: Query) -> Objection | None:
    deployment, settings, windows = workload.deployment, workload.deployment.settings, query.windows
    logged_ms = pane_ms(query) if windows.outlasts_logs else windows.size_ms + windows.leap_ms
    for block in query.blocks:
        join = workload.join(block)
        for name, members in zip(block.tables, (join.left, join.right), strict=False):
            table, flash_bytes = settings.tables[name], settings.hardware.flash_bytes
            rate = most_records_per_period(table)
            # The record before the window must be there too, to show that the window begins with no hole.
            # And a mark takes the place of the oldest two.
            besides_ms = settings.deadline_ms + 2 * table.period_ms
            kept_ms = horizon_ms(table, flash_bytes) // rate - besides_ms
            if len(members) and logged_ms > kept_ms:
                records = math.ceil((logged_ms + besides_ms) * rate / table.period_ms)
                needed_bytes = plan_area_bytes(flash_bytes) + records * record_bytes(table)
                return Objection(
                    "memory",
                    f"memory: node {deployment.stations[members[0]].node} would need "
                    f"{needed_bytes:,} bytes of flash to keep the query plan, and one window until its "
                    f"deadline, and has {flash_bytes:,}. "
                    f"A window of at most {max(kept_ms, 0) // 1000} seconds would fit",
                )
    return None


def _query_plan(workload: Workload, placed: Mapping[BlockKey, Placement], round_ms: int) -> Objection | None:
    deployment = workload.deployment
    zone, needed_bytes = max(plan_bytes(workload, placed, round_ms).items(), key=lambda each: each[1])
    settings, hardware = deployment.settings, deployment.settings.hardware
    ram_bytes = plan_ram_bytes(hardware.ram_bytes, fixed_bytes(settings))
    available_bytes, memory = min((plan_room_bytes(hardware.flash_bytes), "flash"), (ram_bytes, "RAM"))
    if needed_bytes <= available_bytes or hardware.ram_bytes < smallest_ram_bytes(settings):
        return None  # `_ram` objects to the second
    first = next((index for index in deployment.on_battery if workload.zones.of[index] == zone), 1)
    may_divide = zone or len(deployment.on_battery) > deployment.settings.zone_nodes
    return Objection(
        "memory",
        f"memory: node {deployment.stations[first].node}, like every other{' in its zone' * bool(zone)}, "
        f"would need {needed_bytes:,} bytes of {memory} for the query plan, and has {available_bytes:,}. "
        "Fewer queries would fit, or fewer columns of nodes.csv and of lookup tables in them"
        + ". More gateways, or a lower zone_nodes, would make its zone smaller"
        * bool(may_divide),
    )


def _ram(mesh: Mesh, asking: Sequence[Query], clusters: Sequence[Cluster]) -> Objection | None:
    """Tuples that do not fit a node go on unjoined, so what must fit is one cluster's burst in the queues."""
    stations, ram_bytes = mesh.deployment.stations, mesh.deployment.settings.hardware.ram_bytes
    available_bytes = Budget.of(ram_bytes).queue_bytes
    enough_bytes = max(available_bytes, int(LEAST_BURST_BYTES / QUEUE_REFILLS))
    tables = {name for query in asking for block in query.blocks for name in block.tables}
    for table, hops, members, bits in clusters:
        needed_bytes = math.ceil(len(members) * bits / 8 * len(hops) / QUEUE_REFILLS)
        if needed_bytes > enough_bytes and table.name in tables:
            return Objection(
                "memory",
                f"memory: node {stations[hops[-1]].node} would need {needed_bytes:,} bytes of RAM to queue "
                f"the {len(members)} {table.name} sources around node {stations[hops[0]].node} at "
                f"{table.burst} times their usual rate, and has {available_bytes:,}. At most "
                f"{len(members) * enough_bytes // needed_bytes} of those sources would fit: narrow the "
                "query by a column of nodes.csv",
            )
    if ram_bytes < (least_bytes := smallest_ram_bytes(mesh.deployment.settings)):
        return Objection(
            "memory",
            f"memory: node {stations[1].node}, like every other, would need {least_bytes:,} bytes of "
            f"RAM to relay for others, and has {ram_bytes:,}. No query would fit",
        )
    return None


def _energy(mesh: Mesh, season: Traffic, wear: Wear, has_no_history: bool) -> Objection | None:
    """What is left of each battery must last what is left of the season. An empty one is past helping, and
    so is one that is too worn even to idle that long, if the others can do without it."""
    deployment, settings, days = mesh.deployment, mesh.deployment.settings, np.full(mesh.size, -1.0)
    battery_j = batteries_j(deployment)
    used_j, gone_days = np.broadcast_to(wear.used_j, mesh.size), settings.age_ms(wear.at_ms) / DAY_MS
    left_days = settings.season_left_days(wear.at_ms)
    daily_j = settings.resting_mw * 86.4  # to idle
    is_worn_out = (battery_j - used_j < daily_j * left_days) & (battery_j >= daily_j * settings.season_days)
    is_lost = used_j >= battery_j
    if is_worn_out.any() and (way_round := mesh.without(is_worn_out)):
        mesh, is_lost = way_round, is_lost | is_worn_out
    for radio_mw in _radio_mw(mesh, season, used_j, wear):
        lasts = days_left(deployment, radio_mw, used_j)
        days = max(days, np.where(is_lost, np.inf, lasts), key=np.min)
        if days.min() >= left_days:
            return None
    worst = int(days.argmin())
    left_j = battery_j[worst] - used_j[worst]
    needed_j, idle_j = left_j * left_days / days[worst], daily_j * left_days
    change = f"A season of {int(gone_days + days[worst])} days would fit"
    if gone_days >= settings.season_days:
        change = f"New batteries would fit, as this one has {int(days[worst])} days left"
    if idle_j < left_j:
        cut = 1 - (left_j - idle_j) / (needed_j - idle_j)
        change += f", and so would predicates or sources that send {math.ceil(100 * cut)}% less"
    if used_j[worst] >= battery_j[worst] / 100:
        change += f". It has spent {used_j[worst] / battery_j[worst]:.0%} of its battery already"
        change += ", counting what the archives will take this season" * wear.has_archives
    if wear.is_bursty:
        change += IN_BURSTS
    elif wear.has_bursts:
        change += ". Links seem to fail in bursts: if a fault did that, try again five minutes after it"
    if has_no_history:
        change += ". With no history/, every reading is taken to pass its filters and to match"
    return Objection(
        "energy",
        f"energy: node {deployment.stations[worst].node} would need {used_j[worst] + needed_j:,.0f} J "
        f"to last {gone_days + left_days:g} days, and has {battery_j[worst]:,.0f} J. {change}",
    )


def _radio_mw(mesh: Mesh, season: Traffic, used_j: np.ndarray, wear: Wear) -> Iterator[np.ndarray]:
    """By index, on each mixture of trees.

    Much of the usual margin is for weather that is wetter than history's mean. A season that is wet
    throughout needs none for that, and on sound links little for repairs. What is left are orders, and
    branches that cannot be shared as finely as a mixture shares them. Those weigh most on a quiet relay."""
    is_sound = not wear.is_bursty and (mesh.tries <= GOOD_ETX).sum() >= SOUND_LINKS * len(mesh.tries)
    margin, traffic = (WET_MARGIN, season.wet()) if is_sound else (ENERGY_MARGIN, season.usual())
    margin *= BURST_WAVES if is_sound and wear.has_bursts else 1
    settings = mesh.deployment.settings
    link = link_cost(settings.radio, *[max(1 - settings.radio.loss, 0.01)] * 2)
    upkeep_mw = UPKEEP_FRAMES * (link.send_frame + link.hear_frame) / (settings.deadline_ms / 2) * 1000
    repairs_mw = upkeep_mw * (BURSTY_UPKEEPS if wear.is_bursty else BURST_UPKEEPS * wear.has_bursts)
    turns_margin = TURNS_MARGIN if margin == WET_MARGIN else 1  # the wider margins have room for it
    for turns, cost in enumerate(mixtures(mesh, traffic, used_j, wear.is_bursty)):
        forecast_mw = cost.energy_mj / season.round_ms * 1000
        orders_mw = np.minimum(upkeep_mw, UPKEEP_TIMES * forecast_mw)
        is_repaired = wear.is_bursty | (forecast_mw > 0)  # no node rations its news while any query runs
        quiet_mw = np.hypot(margin * forecast_mw, np.maximum(orders_mw, repairs_mw * is_repaired))
        busy_margin = np.interp(forecast_mw, np.multiply(BUSY_UPKEEPS, upkeep_mw), (WET_MARGIN, BUSY_MARGIN))
        yield np.maximum(quiet_mw, busy_margin * forecast_mw) * (turns_margin if turns else 1)


def _air(
    mesh: Mesh, worst: Traffic, clusters: Sequence[Cluster], available_ms: int, is_bursty: bool = False
) -> Objection | None:
    """A round of the worst weather, with a cluster of each table in a burst, must be home before the next
    one ends and before its first deadline."""
    shipped_bits, speaks = worst.shipped_bits.copy(), worst.speaks.copy()
    dearest = max(
        clusters, key=lambda each: len(each.members) * len(each.route) * each.burst_bits, default=None
    )
    for cluster in clusters:
        table, _, members, bits = cluster
        is_asked_for = bits > PIECE_VALUES * VALUE_BITS  # no batch holds so many of one source's readings
        timed_bits = bits * (1 + UNEVEN_READING_BITS / (VALUE_BITS * len(table.columns)))
        crossing_bits = (BURST_CROSSINGS if cluster is dearest else 1) * timed_bits + is_asked_for * bits
        shipped_bits[members] = np.maximum(shipped_bits[members], crossing_bits)
        speaks[members] = True
    worst = replace(worst, shipped_bits=shipped_bits, speaks=speaks)

    def quickest(share: float) -> tuple[float, int]:
        """If the sources sent this share of it: the time needed, and the busiest station."""
        best = math.inf, 0
        less = replace(worst, shipped_bits=share * worst.shipped_bits, held_bits=share * worst.held_bits)
        for cost in mixtures(mesh, less, is_bursty=is_bursty):
            best = min(best, (AIR_MARGIN * (cost.wave_ms + cost.air_ms.max()), int(cost.air_ms.argmax())))
            if best[0] <= available_ms:
                break
        return best

    needed_ms, busiest = quickest(1)
    if needed_ms <= available_ms:
        return None
    cuts = (percent for percent in (10, 25, 50, 75, 90) if quickest(1 - percent / 100)[0] <= available_ms)
    change = "Sources nearer the base, or a longer deadline,"
    if cut_percent := next(cuts, None):
        change = f"Predicates or sources that send {cut_percent}% less"
    return Objection(
        "air time",
        f"air time: the routes through node {mesh.deployment.stations[busiest].node} would need "
        f"{needed_ms / 1000:.1f} s in every {worst.round_ms // 1000} to carry the season's worst weather, "
        f"and have {available_ms / 1000:.1f} s. {change} would fit",
    )
