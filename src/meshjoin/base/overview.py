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
from meshjoin.planner.mesh import NO_PARENT, sums_to_root

FORECAST_AFTER_MS = 600_000  # of measured drain, before it is worth a warning
GATEWAY_TROUBLES = {
    "deaf": "is connected, but its radio has yet to hear a neighbour",
    "disconnected": "is not connected, and is not heard by radio: check its power",
    "relaying": "is not connected, but is heard by radio: check its wire",
}
SKIPPED_SAMPLES = 3  # a working sensor may skip one or two
READING_FRESH_MS = 4_200_000  # every node reports hourly, and a report may take a few rounds to come


@dataclass(frozen=True)
class Overview:
    """One moment. Arrays are by station."""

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


def _describe_nodes(deployment: Deployment, overview: Overview) -> list[dict[str, Any]]:
    stations, states, sensors = deployment.stations, _states(overview), sensor_health(deployment, overview)
    parent, gauges = overview.parent or [NO_PARENT] * len(stations), overview.gauges
    heard_ms, reading_ms = overview.presence.heard_ms.tolist(), overview.activity.reading_ms.tolist()
    full_j = np.array([deployment.battery_j(station) for station in stations])
    radio_mw, days_left = gauges.radio_mw.round(4).tolist(), gauges.days_left.round(1).tolist()
    battery_j = (full_j - gauges.used_j).clip(0).round(1).tolist()
    return [
        {
            "node": station.node,
            "parent": None if parent[i] == NO_PARENT else stations[parent[i]].node,
            "state": states[i],
            "heard_ms": heard_ms[i] if heard_ms[i] >= 0 else None,
            "sensor": sensors[i],
            "last_reading_ms": reading_ms[i] if reading_ms[i] >= 0 else None,
            "radio_mw": radio_mw[i],
            "battery_j": battery_j[i],
            "days_left": days_left[i],
        }
        for i, station in enumerate(stations[1:], start=1)
        if not deployment.is_gateway(station) and not station.is_absent
    ]


def sensor_health(deployment: Deployment, overview: Overview) -> list[str | None]:
    """By station. A node that was just switched on has read nothing either, so only its time up counts."""
    tables, activity = deployment.settings.tables, overview.activity
    period_ms = np.array([tables[s.kind].period_ms if s.kind in tables else 0 for s in deployment.stations])
    skipping_from_ms = activity.blank_ms - SKIPPED_SAMPLES * period_ms
    has_skipped = skipping_from_ms >= np.maximum(activity.reading_ms, activity.blank_from_ms).clip(0)
    is_dead = has_skipped & (skipping_from_ms >= overview.presence.up_since_ms)
    is_dead &= [not (s.kind in tables and tables[s.kind].tips_only) for s in deployment.stations]
    is_fresh = activity.reading_ms >= np.maximum(0, overview.now_ms - READING_FRESH_MS - period_ms)
    dead_since_ms = [overview.dead_sensors.get(s.node, -1) for s in deployment.stations]
    is_fresh &= revived_ms(activity, period_ms) >= dead_since_ms
    unproved = ["no readings" if s.node in overview.dead_sensors else "unknown" for s in deployment.stations]
    health = np.where(is_dead, "no readings", np.where(is_fresh & ~has_skipped, "ok", unproved)).tolist()
    return [each if has_sensor else None for each, has_sensor in zip(health, period_ms, strict=True)]


def revived_ms(activity: Activity, period_ms: np.ndarray) -> np.ndarray:
    """By station: a sensor that was called dead by then has read since. A node's word that all is well is
    good for twice as many skips, so it proves that only for an earlier moment."""
    return np.maximum(activity.sampled_ms, activity.reading_ms - SKIPPED_SAMPLES * period_ms)


def _states(overview: Overview) -> list[str]:
    """By station: the first of these that is true of it."""
    presence, activity, lately_ms = overview.presence, overview.activity, 2 * overview.round_ms
    states = {
        "unreachable": presence.is_unreachable,
        "doubted": presence.is_doubted,
        "sending": activity.sent_ms > max(overview.now_ms - lately_ms, 0),
        "quiet": activity.spoke_ms > max(overview.now_ms - lately_ms, 0),
    }
    return np.select(list(states.values()), list(states), "dormant").tolist()
