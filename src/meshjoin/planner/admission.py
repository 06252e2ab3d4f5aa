"""Would these queries fit the nodes' memory, their batteries and the air?

Each check prices the queries together, as they would run, with the sums that the nodes and the
planner use. An objection names the budget, the node, what is needed and what there is, and a
change that would fit.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshjoin.deployment import BASE
from meshjoin.node.log import horizon_ms, record_bytes
from meshjoin.node.pools import Budget
from meshjoin.planner.demand import expected_demands, with_bounds
from meshjoin.planner.energy import QUIET_BITS, Traffic, days_left, full_bits, spread_mj, tree_mj
from meshjoin.planner.mesh import Mesh, positions
from meshjoin.planner.rounds import air_bits_per_s, longest_round_ms
from meshjoin.planner.season import Profile, in_any
from meshjoin.wire.cadence import Cadence

STEERING_OVERHEAD = 1.1  # orders, repairs and imperfect balance, on top of the rounds themselves
BURST_VALUE_BITS = 3  # readings that come faster differ less
QUEUED_SHARE = 0.5  # of a burst that passes a relay, this much is in its queue at once


class Objection(NamedTuple):
    budget: str  # "memory", "energy" or "air time"
    reason: str


def objections(mesh: Mesh, profiles: Sequence[Profile]) -> list[Objection]:
    """The last profile is the query that is asking to be admitted."""
    found = (_flash(mesh, profiles[-1]), _ram(mesh, profiles), _energy(mesh, profiles), _air(mesh, profiles))
    return [objection for objection in found if objection]


def season_traffic(mesh: Mesh, profiles: Sequence[Profile]) -> tuple[Traffic, int]:
    """An average round of a season like the past one, and its length."""
    round_ms = longest_round_ms(mesh.deployment.settings, [profile.join.query for profile in profiles])
    speaks = with_bounds(expected_demands(profiles, mesh.size), np.zeros(mesh.size)).speaks
    sends = in_any([profile.sends for profile in profiles]).mean(axis=0) if profiles else 0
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


def _ram(mesh: Mesh, profiles: Sequence[Profile]) -> Objection | None:
    """Joining at the base stores nothing in the mesh, so what must fit is one cluster's burst in a queue."""
    deployment, settings = mesh.deployment, mesh.deployment.settings
    sources = np.logical_or.reduce([profile.join.sources for profile in profiles])
    available_bytes, places = Budget.of(settings.hardware.ram_bytes).queue_bytes, positions(deployment)
    for table in settings.tables.values():
        of_table = np.array([station.kind == table.name for station in deployment.stations])
        members = np.flatnonzero(sources & of_table)
        if not (profiles[-1].join.sources & of_table).any():
            continue
        offsets = places[members, None] - places[members]
        crowd = (np.hypot(offsets[..., 0], offsets[..., 1]) <= settings.radio.range_m).sum(axis=1)
        values = Cadence.of(settings).tick_ms * table.burst / table.period_ms * len(table.columns)
        each_bytes = QUEUED_SHARE * values * BURST_VALUE_BITS / 8
        if (needed_bytes := math.ceil(crowd.max() * each_bytes)) > available_bytes:
            return Objection(
                "memory",
                f"memory: node {deployment.stations[members[crowd.argmax()]].node} would need "
                f"{needed_bytes:,} bytes to queue the {crowd.max()} {table.name} sources around it at "
                f"{table.burst} times their usual rate, and has {available_bytes:,}. "
                f"At most {int(available_bytes // each_bytes)} of "
                "those sources would fit: narrow the query by a column of nodes.csv",
            )
    return None


def _energy(mesh: Mesh, profiles: Sequence[Profile]) -> Objection | None:
    settings = mesh.deployment.settings
    traffic, round_ms = season_traffic(mesh, profiles)
    one_tree_mj = tree_mj(mesh, mesh.tree(BASE, mesh.tries)[1], traffic)
    if season_days(mesh, one_tree_mj, round_ms).min() >= settings.season_days:
        return None
    days = season_days(mesh, spread_mj(mesh, traffic), round_ms)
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


def _air(mesh: Mesh, profiles: Sequence[Profile]) -> Objection | None:
    settings = mesh.deployment.settings
    tick_ms = Cadence.of(settings).tick_ms
    bits = in_any([profile.sends for profile in profiles]) @ full_bits(mesh.deployment, tick_ms)
    needed, available = np.quantile(bits, 0.99) / tick_ms * 1000, air_bits_per_s(settings.radio)
    if needed <= available:
        return None
    return Objection(
        "air time",
        f"air time: node {BASE}, the base, would need to hear {needed:,.0f} bit/s in the season's worst "
        f"weather, and the air around it carries {available:,.0f} bit/s. Predicates or sources that send "
        f"{math.ceil(100 * (1 - available / needed))}% less would fit",
    )
