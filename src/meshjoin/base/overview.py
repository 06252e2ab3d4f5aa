"""The mesh as the base knows it, which is only what has come over the air, as plain data."""

from typing import Any

import numpy as np

from meshjoin.base.ledger import Ledger
from meshjoin.base.steering import Steering
from meshjoin.deployment import Table
from meshjoin.planner.explain import describe_cells
from meshjoin.planner.mesh import NO_PARENT

FORECAST_AFTER_MS = 600_000  # of measured drain, before it is worth a warning
DAY_MS = 86_400_000
SKIPPED_SAMPLES = 3  # a working sensor may skip one or two
READING_FRESH_MS = 3_600_000


def describe_mesh(now_ms: int, steering: Steering, ledger: Ledger) -> dict[str, Any]:
    deployment, days = steering.mesh.deployment, steering.batteries.days_left(now_ms)
    weakest, settings = int(days.argmin()), deployment.settings
    warnings = []
    short = days[weakest] + now_ms / DAY_MS < settings.season_days
    if short and now_ms > settings.warmup_ms + FORECAST_AFTER_MS:
        warnings.append(
            f"at the drain measured so far, node {deployment.stations[weakest].node} has "
            f"{days[weakest]:.0f} days left, and will not last the season of {settings.season_days:g}"
        )
    return {
        "now_ms": now_ms,
        "strategy": steering.strategy.value,
        "commissioned": steering.rollout.commissioned,
        "round_ms": steering.rollout.round_ms,
        "days_left": round(float(days[weakest]), 4),
        "weakest_node": deployment.stations[weakest].node,
        "warnings": warnings,
        "cells": describe_cells(deployment, list(steering.siting.cells.values())),
        "nodes": _describe_nodes(now_ms, steering, ledger, days),
    }


def _describe_nodes(
    now_ms: int, steering: Steering, ledger: Ledger, days: np.ndarray
) -> list[dict[str, Any]]:
    deployment, rollout, heard_ms = steering.mesh.deployment, steering.rollout, steering.reach.heard_ms
    radio_mw, used_j = steering.batteries.radio_mw(now_ms), steering.batteries.used_j(now_ms)
    stations, states = deployment.stations, _states(now_ms, steering)
    return [
        {
            "node": station.node,
            "parent": None if rollout.parent[i] == NO_PARENT else stations[rollout.parent[i]].node,
            "state": states[i],
            "band": rollout.bands[i],
            "heard_ms": int(heard_ms[i]) if heard_ms[i] >= 0 else None,
            "sensor": _sensor(now_ms, deployment.settings.tables.get(station.kind), ledger, i),
            "last_reading_ms": ledger.last_reading_ms[i] if ledger.last_reading_ms[i] >= 0 else None,
            "radio_mw": round(float(radio_mw[i]), 4),
            "battery_j": round(max(0.0, deployment.battery_j(station) - float(used_j[i])), 1),
            "days_left": round(float(days[i]), 1),
        }
        for i, station in enumerate(stations[1:], start=1)
    ]


def _sensor(now_ms: int, table: Table | None, ledger: Ledger, station: int) -> str | None:
    """A source that is quiet inside its band does not say whether it took any reading."""
    if table is None:
        return None
    last_ms, (from_ms, until_ms) = ledger.last_reading_ms[station], ledger.exact_span_ms[station]
    if until_ms - max(from_ms, last_ms) >= SKIPPED_SAMPLES * table.period_ms:
        return "no readings"
    return "ok" if last_ms >= max(0, now_ms - READING_FRESH_MS - table.period_ms) else "unknown"


def _states(now_ms: int, steering: Steering) -> list[str]:
    """By station: the first of these that is true of it."""
    rollout, reach = steering.rollout, steering.reach
    watching = np.array([band is not None for band in rollout.bands])
    feeding = [source for cell in steering.siting.cells.values() for side in cell.sources for source in side]
    states = {
        "unreachable": reach.verdicts >= 0,
        "doubted": reach.doubted,
        "sending": watching & (steering.outlook.seen_ms > now_ms - 2 * rollout.round_ms),
        "quiet": watching,
        "joining": np.isin(np.arange(len(watching)), feeding),
    }
    return np.select(list(states.values()), list(states), "dormant").tolist()
