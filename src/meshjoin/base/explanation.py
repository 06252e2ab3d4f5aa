"""Whether one query fits, where it is joined and what that costs: as expected, and as measured.

Working that out takes seconds on a large mesh, and no report or repair may wait for it. So the base only
takes a `Study`, which is quick. It holds nothing that the base will change, and any thread may finish it.
"""

from collections.abc import Sequence
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from meshjoin.base.catalog import Decision, Entry, base_objections, decide
from meshjoin.base.pacing import time_for_sites_ms
from meshjoin.base.profiles import Profiles
from meshjoin.base.steering import Steering
from meshjoin.planner.admission import objections, season_days, season_traffic
from meshjoin.planner.demand import Demand, expected_demands
from meshjoin.planner.energy import spread_mj
from meshjoin.planner.explain import BOUNDS, describe_cells, describe_operands, price_places
from meshjoin.planner.mesh import Mesh
from meshjoin.planner.operands import Cell
from meshjoin.planner.placement import Situation, place
from meshjoin.planner.strategy import Strategy


@dataclass(frozen=True)
class Study:
    """One query, beside the others that are running. Plans are plain data."""

    mesh: Mesh
    strategy: Strategy
    profiles: Profiles
    entry: Entry
    others: tuple[Entry, ...]
    measured: Demand | None  # once it has run for a round
    cells: tuple[Cell, ...]
    round_ms: int

    @classmethod
    def of(cls, steering: Steering, entry: Entry, others: Sequence[Entry]) -> "Study":
        if measured := steering.usage.measured.get(entry.join):
            measured = replace(measured, sizes=deepcopy(measured.sizes))  # they are updated in place
        cells = tuple(cell for cell in steering.siting.cells.values() if cell.serves(entry.join))
        # Sites keep their own rounds.
        round_ms = cells[0].timing.round_ms if cells else steering.rollout.round_ms
        return cls(
            steering.mesh,
            steering.strategy,
            steering.profiles,
            entry,
            tuple(others),
            measured,
            cells,
            round_ms,
        )

    def decision(self, enforces_season: bool) -> Decision:
        profiles = [self.profiles.of(entry) for entry in (*self.others, self.entry)]
        found = base_objections(self.entry, self.others) or objections(self.mesh, profiles)
        return decide(self.entry.record.name, found, enforces_season)

    def expected_plan(self) -> dict[str, Any]:
        """From the past season. The days are admission's: every query behind bands, whatever the strategy."""
        mesh, strategy, entry = self.mesh, self.strategy, self.entry
        beside, days = [self.profiles.of(other) for other in self.others], []
        for profiles in (beside, [*beside, self.profiles.of(entry)]):
            traffic, round_ms = season_traffic(mesh, profiles)
            days.append(round(float(season_days(mesh, spread_mj(mesh, traffic), round_ms).min()), 1))
        [demand] = expected_demands([self.profiles.of(entry)], mesh.size)
        situation = Situation(round_ms, partial(time_for_sites_ms, mesh, [entry.join.query]), strategy.shape)
        cells = [] if strategy.is_baseline else place(mesh, [demand], situation)
        return self._placed(cells) | {
            "sql": entry.record.sql,
            "pairs": len(entry.join.left),
            "round_ms": round_ms,
            "operands": describe_operands(mesh.deployment, demand),
            "places": price_places(mesh, demand, round_ms),
            "season_days_without": days[0],
            "season_days_with": days[1],
        }

    def running_plan(self) -> dict[str, Any]:
        """What to lay over the expected plan."""
        if not self.measured:
            return {}
        costs = {
            "operands": describe_operands(self.mesh.deployment, self.measured),
            "places": price_places(self.mesh, self.measured, self.round_ms, self.cells),
        }
        return self._placed(self.cells) | {"measured": costs}

    def _placed(self, cells: Sequence[Cell]) -> dict[str, Any]:
        at_base = self.strategy.value if self.strategy.is_baseline else BOUNDS
        return {
            "place": cells[0].shape.value if cells else at_base,
            "cells": describe_cells(self.mesh.deployment, cells),
        }
