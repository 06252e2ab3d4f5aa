"""Would these queries fit the nodes' memory, their batteries and the air?

Each check prices the queries together, as they would run, with the sums that the nodes and the
planner use. An objection names the budget, the node, what is needed and what there is, and a
change that would fit. The limits below were fitted to runs: see journal/admission.md.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import BASE, Table
from meshjoin.net.pools import Budget
from meshjoin.node.log import horizon_ms, record_bytes
from meshjoin.node.source import PIECE_VALUES
from meshjoin.planner.bounds import sources_of
from meshjoin.planner.demand import Demand, expected_demands, with_bounds
from meshjoin.planner.energy import QUIET_BITS, Traffic, days_left, full_bits, spread_mj, tree_mj
from meshjoin.planner.mesh import Mesh, depths, positions, route
from meshjoin.planner.rounds import longest_round_ms, time_left_ms
from meshjoin.planner.season import Profile, in_any, share_of_time
from meshjoin.planner.waves import air_ms, wave_ms
from meshjoin.wire.cadence import Cadence

STEERING_OVERHEAD = 1.1  # orders, repairs and imperfect balance, on top of the rounds themselves
ENERGY_MARGIN = 2.2  # history shows neither a sensor's noise nor how often its band will have to move
NEAR_MISSES = 2  # a source is near enough to matching to be sent this many times as often as history says
WORST_WEATHER = 0.99  # the quantile of the season for which there must be air
STRAYING_SHARE = 0.5  # of the sources that history shows quiet in that weather, but that send all the same
COLLECTING_SHARE = 0.7  # of a tick. Beyond it, rounds began to miss their deadlines
ONSET_SHARE = 0.6  # of the time to the deadline: when weather sets in, its first round has to be asked for
BURST_VALUE_BITS = 5
QUEUE_REFILLS = 11  # a burst waits in the logs, and crosses each hop a queueful at a time, this often at most


class Objection(NamedTuple):
    budget: str  # "memory", "energy" or "air time"
    reason: str


class _Cluster(NamedTuple):
    table: Table
    route: list[int]  # from its centre to the last node before the base
    members: np.ndarray

    def bits(self, mesh: Mesh, span_ms: int) -> np.ndarray:
        """By station, for a burst of this length."""
        bursting = np.bincount(self.members, minlength=mesh.size)
        return bursting * full_bits(mesh.deployment, self.table.burst * span_ms)

    def queue_bytes(self, span_ms: int) -> int:
        """That the relays on its route need, for a burst of this length."""
        values = (
            len(self.members) * len(self.table.columns) * span_ms * self.table.burst / self.table.period_ms
        )
        return math.ceil(values * BURST_VALUE_BITS / 8 * len(self.route) / QUEUE_REFILLS)


def objections(mesh: Mesh, profiles: Sequence[Profile]) -> list[Objection]:
    """The last profile is the query that is asking to be admitted."""
    parent = mesh.tree(BASE, mesh.tries)[1]
    found = (
        _flash(mesh, profiles[-1]),
        _ram(mesh, profiles, parent),
        _energy(mesh, profiles, parent),
        _air(mesh, profiles, parent),
    )
    return [objection for objection in found if objection]


def safe_round_ms(mesh: Mesh, profiles: Sequence[Profile]) -> int:
    """The longest round in which the worst weather or a burst could set in, and be reported on time."""
    settings, queries = mesh.deployment.settings, [profile.join.query for profile in profiles]
    short_ms, round_ms = Cadence.of(settings).short_round_ms, longest_round_ms(settings, queries)
    parent, room_bytes = mesh.tree(BASE, mesh.tries)[1], Budget.of(settings.hardware.ram_bytes).relay_bytes
    clusters = list(_worst_clusters(mesh, _senders(profiles), parent)) if profiles else []
    tables = [settings.tables[name] for query in queries for name in query.tables]
    while profiles and round_ms > short_ms:
        loads = [_worst_weather_bits(mesh, profiles, round_ms)]
        loads += [cluster.bits(mesh, round_ms) for cluster in clusters]
        needed_ms = max(wave_ms(mesh, parent, bits) for bits in loads)
        has_room = all(cluster.queue_bytes(round_ms) <= room_bytes for cluster in clusters)
        is_quick = needed_ms <= ONSET_SHARE * time_left_ms(settings, queries, round_ms)
        # A round in several pieces loses its anchor, and a late piece has the whole round asked for again.
        is_one_piece = all(len(t.columns) * round_ms / t.period_ms <= PIECE_VALUES for t in tables)
        if has_room and is_quick and is_one_piece:
            break
        round_ms -= short_ms
    return round_ms


def has_air_for_a_failed_site(mesh: Mesh, group: Sequence[Demand]) -> bool:
    """A burst defeats a site's timetable, and then crosses the air twice: to the site, and when asked for."""
    parent, short_ms = mesh.tree(BASE, mesh.tries)[1], Cadence.of(mesh.deployment.settings).short_round_ms
    sources, noise = sources_of([demand.join for demand in group], mesh.size), group[0].sizes.noise
    return all(
        2 * air_ms(mesh, parent, noise * cluster.bits(mesh, short_ms)).max() <= COLLECTING_SHARE * short_ms
        for cluster in _worst_clusters(mesh, sources, parent)
    )


def season_traffic(mesh: Mesh, profiles: Sequence[Profile], near_misses: float = 1) -> tuple[Traffic, int]:
    """An average round of a season like the past one, and its length."""
    round_ms = safe_round_ms(mesh, profiles)
    speaks = with_bounds(expected_demands(profiles, mesh.size), np.zeros(mesh.size)).speaks
    share = share_of_time([profile.sends for profile in profiles]) if profiles else np.zeros(mesh.size)
    sends = np.minimum(near_misses * share, 1)
    speaks = np.maximum(speaks, sends)
    return Traffic(sends * full_bits(mesh.deployment, round_ms) + speaks * QUIET_BITS, speaks), round_ms


def season_days(mesh: Mesh, spent_mj: np.ndarray, round_ms: int) -> np.ndarray:
    return days_left(mesh.deployment, STEERING_OVERHEAD * spent_mj / round_ms * 1000)


def _flash(mesh: Mesh, profile: Profile) -> Objection | None:
    deployment, query = mesh.deployment, profile.join.query
    settings = deployment.settings
    for name, members in zip(query.tables, (profile.join.left, profile.join.right), strict=True):
        table, flash_bytes = settings.tables[name], settings.hardware.flash_bytes
        kept_ms = horizon_ms(table, flash_bytes) // table.burst - settings.deadline_ms
        if len(members) and query.size_ms > kept_ms:
            readings = (query.size_ms + settings.deadline_ms) * table.burst // table.period_ms
            return Objection(
                "memory",
                f"memory: node {deployment.stations[members[0]].node} would need "
                f"{readings * record_bytes(table):,} bytes of flash to keep one window until its deadline, "
                f"and has {flash_bytes:,}. A window of at most {max(kept_ms, 0) // 1000} seconds would fit",
            )
    return None


def _senders(profiles: Sequence[Profile]) -> np.ndarray:
    return np.asarray(in_any([profile.sends for profile in profiles]).any(axis=0))


def _worst_clusters(mesh: Mesh, senders: np.ndarray, parent: np.ndarray) -> Iterator[_Cluster]:
    """For each table that can burst: the sources in range of one of them that have most to carry home."""
    deployment, settings = mesh.deployment, mesh.deployment.settings
    hops = depths(parent)
    senders = senders & (hops > 0)
    places = positions(deployment)
    for table in settings.tables.values():
        members = np.flatnonzero(senders & [station.kind == table.name for station in deployment.stations])
        if table.burst > 1 and len(members):
            offsets = places[members, None] - places[members]
            near = np.hypot(offsets[..., 0], offsets[..., 1]) <= settings.radio.range_m
            worst = int((near.sum(axis=1) * hops[members]).argmax())
            yield _Cluster(table, route(parent, int(members[worst]))[:-1], members[near[worst]])


def _ram(mesh: Mesh, profiles: Sequence[Profile], parent: np.ndarray) -> Objection | None:
    """Joining at the base stores nothing in the mesh, so what must fit is one cluster's burst in a queue."""
    deployment, settings = mesh.deployment, mesh.deployment.settings
    available_bytes, kinds = (
        Budget.of(settings.hardware.ram_bytes).relay_bytes,
        profiles[-1].join.query.tables,
    )
    for cluster in _worst_clusters(mesh, _senders(profiles), parent):
        (table, hops, members), needed_bytes = (
            cluster,
            cluster.queue_bytes(Cadence.of(settings).short_round_ms),
        )
        if table.name in kinds and needed_bytes > available_bytes:
            return Objection(
                "memory",
                f"memory: node {deployment.stations[hops[-1]].node} would need "
                f"{needed_bytes:,} bytes of RAM to queue the {len(members)} {table.name} sources around "
                f"node {deployment.stations[hops[0]].node} at {table.burst} times their usual rate, "
                f"and has {available_bytes:,}. At most {len(members) * available_bytes // needed_bytes} "
                "of those sources would fit: narrow the query by a column of nodes.csv",
            )
    return None


def _energy(mesh: Mesh, profiles: Sequence[Profile], parent: np.ndarray) -> Objection | None:
    """One tree is never better than many, and is far quicker to price."""
    settings = mesh.deployment.settings
    traffic, round_ms = season_traffic(mesh, profiles, NEAR_MISSES)
    margin = ENERGY_MARGIN / STEERING_OVERHEAD
    one_tree_mj = margin * tree_mj(mesh, parent, traffic)
    if season_days(mesh, one_tree_mj, round_ms).min() >= settings.season_days:
        return None
    days = season_days(mesh, margin * spread_mj(mesh, traffic), round_ms)
    if days.min() >= settings.season_days:
        return None
    station = mesh.deployment.stations[int(days.argmin())]
    available_j = mesh.deployment.battery_j(station)
    needed_j = available_j * settings.season_days / days.min()
    idle_j = settings.hardware.idle_mw * settings.season_days * 86.4
    change = f"A season of {int(days.min())} days would fit"
    if idle_j < available_j:
        cut = 1 - (available_j - idle_j) / (needed_j - idle_j)
        change += f", and so would predicates or sources that send {math.ceil(100 * cut)}% less"
    return Objection(
        "energy",
        f"energy: node {station.node} would need {needed_j:,.0f} J to last {settings.season_days:g} days, "
        f"and has {available_j:,.0f} J. {change}",
    )


def _air(mesh: Mesh, profiles: Sequence[Profile], parent: np.ndarray) -> Objection | None:
    short_ms = Cadence.of(mesh.deployment.settings).short_round_ms
    bits = _worst_weather_bits(mesh, profiles, short_ms)
    needed_ms, available_ms = wave_ms(mesh, parent, bits), COLLECTING_SHARE * short_ms
    if needed_ms <= available_ms:
        return None
    change = "Sources nearer the base"
    for cut_percent in range(95, 0, -5):
        if wave_ms(mesh, parent, bits * (1 - cut_percent / 100)) <= available_ms:
            change = f"Predicates or sources that send {cut_percent}% less"
    busiest = mesh.deployment.stations[1 + int(air_ms(mesh, parent, bits)[1:].argmax())]
    return Objection(
        "air time",
        f"air time: the routes through node {busiest.node} would need {needed_ms / 1000:.1f} s in every "
        f"{short_ms // 1000} to carry the season's worst weather, and have {available_ms / 1000:.1f} s. "
        f"{change} would fit",
    )


def _worst_weather_bits(mesh: Mesh, profiles: Sequence[Profile], span_ms: int) -> np.ndarray:
    """By station. A snapshot shows one reading of each source, and a round holds many that may stray."""
    bits = full_bits(mesh.deployment, span_ms)
    sends = in_any([profile.sends for profile in profiles])
    worst = sends[np.argsort(sends @ bits)[round(WORST_WEATHER * (len(sends) - 1))]]
    sources = np.logical_or.reduce([profile.join.sources for profile in profiles])
    return bits * np.where(worst, 1, STRAYING_SHARE * sources)
