"""The mesh as the base knows it, which is only what has come over the air, as plain data."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from meshjoin.base.control.statistics import Activity
from meshjoin.base.health.batteries import Gauges
from meshjoin.base.health.monitor import Presence
from meshjoin.base.health.roots import GatewayState
from meshjoin.deployment import Deployment
from meshjoin.memo import kept_with_first
from meshjoin.planner.mesh import NO_PARENT, sums_to_root

FORECAST_AFTER_MS = 600_000  # of measured drain, before it is worth a warning
GATEWAY_TROUBLES = {
    "deaf": "is connected, but its radio has yet to hear a neighbour",
    "disconnected": "is not connected, and is not heard by radio: check its power",
    "relaying": "is not connected, but is heard by radio: check its wire",
}
NODE_STATES = "unreachable", "doubted", "sending", "quiet", "dormant"  # each has the first that is true of it
SENSOR_STATES = None, "no readings", "ok", "no readings", "unknown"  # likewise
SKIPPED_SAMPLES = 3  # a working sensor may skip one or two
READING_FRESH_MS = 4_200_000  # every node reports hourly, and a report may take a few rounds to come


@dataclass(frozen=True)
class Overview:
    """One moment. Arrays are by index."""

    now_ms: int
    strategy: str
    round_ms: int
    parent: list[int] | None  # once the links have been surveyed
    presence: Presence
    activity: Activity
    gauges: Gauges
    gateways: tuple[GatewayState, ...] = ()
    gateways_well: tuple[tuple[int, bool | None], ...] = ()  # None for one that is only presumed to work
    dead_sensors: Mapping[int, int] = field(default_factory=dict)  # by node in alarm for that: since when


def describe_mesh(deployment: Deployment, overview: Overview) -> dict[str, Any]:
    now_ms, days, settings = overview.now_ms, overview.gauges.days_left, deployment.settings
    weakest, warnings = int(days.argmin()), []
    short = days[weakest] < settings.season_left_days(now_ms)
    if short and now_ms > settings.warmup_ms + FORECAST_AFTER_MS:
        warnings.append(
            f"at the drain measured so far, node {deployment.stations[weakest].node} has "
            f"{days[weakest]:.0f} days left, and will not last the season of {settings.season_days:g}"
        )
    if settings.has_gateways:
        lost = (each for each in overview.gateways if each.state in GATEWAY_TROUBLES)
        warnings += [f"gateway {node} {GATEWAY_TROUBLES[state]}" for node, state, _ in lost]
    return {
        "now_ms": now_ms,
        "strategy": overview.strategy,
        "commissioned": overview.parent is not None,
        "round_ms": overview.round_ms,
        "days_left": round(float(days[weakest]), 4),
        "season_left_days": round(settings.season_left_days(now_ms), 4),
        "weakest_node": deployment.stations[weakest].node,
        "fleet_version": deployment.fleet.version,
        "warnings": warnings,
        "nodes": _describe_nodes(deployment, overview),
        "gateways": _describe_gateways(deployment, overview),
    }


def _describe_gateways(deployment: Deployment, overview: Overview) -> list[dict[str, Any]]:
    ids = np.array(deployment.registry.nodes)
    parent = np.array(overview.parent or [NO_PARENT] * len(ids))
    ends_at = sums_to_root(parent, ids * (parent == NO_PARENT))[deployment.on_battery]
    return [
        {
            "node": node,
            "state": state,
            "parent": None if (above := parent[deployment.index_of[node]]) == NO_PARENT else int(ids[above]),
            "nodes": int((ends_at == node).sum()),
        }
        | ({"zone": zone} if zone else {})
        for node, state, zone in overview.gateways
    ]


class _Fleet:
    """What a status needs of the stations, as arrays. And the lines of the latest, with their figures."""

    def __init__(self, deployment: Deployment) -> None:
        stations, tables = deployment.stations, deployment.settings.tables
        self.ids = np.array(deployment.registry.nodes)
        self.full_j = np.array([deployment.battery_j(station) for station in stations])
        self.period_ms = np.array([tables[s.kind].period_ms if s.kind in tables else 0 for s in stations])
        self.tips_only = np.array([s.kind in tables and tables[s.kind].tips_only for s in stations])
        self.listed = 1 + np.flatnonzero(
            [not (deployment.is_gateway(s) or s.is_absent) for s in stations[1:]]
        )
        self.latest: tuple[np.ndarray | float, list[dict[str, Any]]] = np.nan, [{}] * len(self.listed)


@kept_with_first()
def _fleet_of(deployment: Deployment) -> _Fleet:
    return _Fleet(deployment)


def _describe_nodes(deployment: Deployment, overview: Overview) -> list[dict[str, Any]]:
    """A line that has not changed is the very same object as in the last call. Nobody may change one."""
    fleet, gauges = _fleet_of(deployment), overview.gauges
    parent = np.array(overview.parent or [NO_PARENT] * len(fleet.ids))
    columns = (
        fleet.ids,
        np.where(parent == NO_PARENT, -1, fleet.ids[parent]),
        _states(overview),
        overview.presence.heard_ms,
        _sensor_states(deployment, overview),
        overview.activity.reading_ms,
        gauges.radio_mw.round(4),
        (fleet.full_j - gauges.used_j).clip(0).round(1),
        gauges.days_left.round(1),
    )
    figures, (before, lines) = np.column_stack(columns)[fleet.listed], fleet.latest
    changed, lines = np.flatnonzero((figures != before).any(axis=1)), list(lines)
    for at, row in zip(changed.tolist(), figures[changed].tolist(), strict=True):
        lines[at] = _line(*row)
    fleet.latest = figures, lines
    return list(lines)


def _line(
    node: float,
    parent: float,
    state: float,
    heard_ms: float,
    sensor: float,
    reading_ms: float,
    *gauges: float,
) -> dict[str, Any]:
    return {
        "node": int(node),
        "parent": int(parent) if parent >= 0 else None,
        "state": NODE_STATES[int(state)],
        "heard_ms": int(heard_ms) if heard_ms >= 0 else None,
        "sensor": SENSOR_STATES[int(sensor)],
        "last_reading_ms": int(reading_ms) if reading_ms >= 0 else None,
        "radio_mw": gauges[0],
        "battery_j": gauges[1],
        "days_left": gauges[2],
    }


def sensor_health(deployment: Deployment, overview: Overview) -> list[str | None]:
    """By index."""
    return [SENSOR_STATES[each] for each in _sensor_states(deployment, overview).tolist()]


def _sensor_states(deployment: Deployment, overview: Overview) -> np.ndarray:
    """A node that was just switched on has read nothing either, so only its time up counts."""
    fleet, activity = _fleet_of(deployment), overview.activity
    period_ms, dead_since_ms, is_in_alarm = fleet.period_ms, np.full(len(fleet.ids), -1), fleet.ids < 0
    for node in overview.dead_sensors.keys() & deployment.index_of.keys():
        at = deployment.index_of[node]
        dead_since_ms[at], is_in_alarm[at] = overview.dead_sensors[node], True
    skipping_from_ms = activity.blank_ms - SKIPPED_SAMPLES * period_ms
    has_skipped = skipping_from_ms >= np.maximum(activity.reading_ms, activity.blank_from_ms).clip(0)
    is_dead = has_skipped & (skipping_from_ms >= overview.presence.up_since_ms) & ~fleet.tips_only
    is_fresh = activity.reading_ms >= np.maximum(0, overview.now_ms - READING_FRESH_MS - period_ms)
    is_fresh &= revived_ms(activity, period_ms) >= dead_since_ms
    states = period_ms == 0, is_dead, is_fresh & ~has_skipped, is_in_alarm
    return np.select(states, range(len(states)), len(states))


def revived_ms(activity: Activity, period_ms: np.ndarray) -> np.ndarray:
    """By index: a sensor that was called dead by then has read since. A node's word that all is well is
    good for twice as many skips, so it proves that only for an earlier moment."""
    return np.maximum(activity.sampled_ms, activity.reading_ms - SKIPPED_SAMPLES * period_ms)


def _states(overview: Overview) -> np.ndarray:
    presence, activity = overview.presence, overview.activity
    lately_ms = max(overview.now_ms - 2 * overview.round_ms, 0)
    states = (
        presence.is_unreachable,
        presence.is_doubted,
        activity.sent_ms > lately_ms,
        activity.spoke_ms > lately_ms,
    )
    return np.select(states, range(len(states)), len(states))
