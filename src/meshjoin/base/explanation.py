"""Where one query is joined and what that costs, as plain data: as expected, and as measured."""

from collections.abc import Sequence
from functools import partial
from typing import Any

from meshjoin.base.catalogue import Entry
from meshjoin.base.pacing import time_for_sites_ms
from meshjoin.base.steering import Steering
from meshjoin.planner.admission import season_days, season_traffic
from meshjoin.planner.demand import expected_demands
from meshjoin.planner.energy import spread_mj
from meshjoin.planner.explain import BOUNDS, describe_cells, describe_operands, price_places
from meshjoin.planner.operands import Cell
from meshjoin.planner.placement import Situation, place
from meshjoin.query.join import Join


def expected_plan(steering: Steering, entry: Entry, others: Sequence[Entry]) -> dict[str, Any]:
    """From the past season. The days are admission's: every query behind bands, whatever the strategy."""
    mesh, strategy, beside = steering.mesh, steering.strategy, [other.profile for other in others]
    days = []
    for profiles in (beside, [*beside, entry.profile]):
        traffic, round_ms = season_traffic(mesh, profiles)
        days.append(round(float(season_days(mesh, spread_mj(mesh, traffic), round_ms).min()), 1))
    [demand] = expected_demands([entry.profile], mesh.size)
    situation = Situation(round_ms, partial(time_for_sites_ms, mesh, [entry.join.query]), strategy.shape)
    cells = [] if strategy.is_baseline else place(mesh, [demand], situation)
    return _placed(steering, cells) | {
        "sql": entry.record.sql,
        "pairs": len(entry.join.left),
        "round_ms": round_ms,
        "operands": describe_operands(mesh.deployment, demand),
        "places": price_places(mesh, demand, round_ms),
        "season_days_without": days[0],
        "season_days_with": days[1],
    }


def running_plan(steering: Steering, join: Join) -> dict[str, Any]:
    """What to lay over the expected plan, once the query has run for a round."""
    if not (measured := steering.usage.measured.get(join)):
        return {}
    cells = [cell for cell in steering.siting.cells.values() if cell.serves(join)]
    round_ms = cells[0].timing.round_ms if cells else steering.rollout.round_ms  # sites keep their own rounds
    costs = {
        "operands": describe_operands(steering.mesh.deployment, measured),
        "places": price_places(steering.mesh, measured, round_ms, cells),
    }
    return _placed(steering, cells) | {"measured": costs}


def _placed(steering: Steering, cells: Sequence[Cell]) -> dict[str, Any]:
    strategy = steering.strategy
    at_base = strategy.value if strategy.is_baseline else BOUNDS
    return {
        "place": cells[0].shape.value if cells else at_base,
        "cells": describe_cells(steering.mesh.deployment, cells),
    }
