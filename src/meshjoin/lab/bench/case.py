"""One measured run: generate a scenario, simulate it, verify it, and keep the figures.

Energy and delays are the verifier's, rebuilt from the frame log. Only `joined_in_mesh` and `places` are
the engine's word.
"""

import json
import math
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from meshjoin.emulator.virtual import simulate
from meshjoin.planner.placement import place
from meshjoin.planner.rounds import round_ms
from meshjoin.planner.strategy import Strategy
from meshjoin.planner.wording import where
from meshjoin.planner.workload import Workload
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Scenario
from meshjoin.verify.verdict import verify


@dataclass(frozen=True)
class Figures:
    problems: tuple[str, ...]
    days: float
    radio_j: float
    hottest_mw: float
    joined_in_mesh: float  # NaN if nothing matched
    complete_share: float  # of windows, at their first report
    delay_p99_s: float
    places: tuple[str, ...]  # where each block of each query runs


@dataclass(frozen=True)
class Case:
    recipe: Recipe
    edit: Callable[[Scenario], Scenario] | None = None  # for what a recipe cannot say
    strategy: Strategy = Strategy.AUTO

    @property
    def effort(self) -> float:
        return self.recipe.nodes * self.recipe.duration_s * (1 + self.recipe.queries / 40)

    def scenario(self, folder: Path = Path(), must_last_season: bool = False) -> Scenario:
        """A benchmark measures an overload instead of refusing it."""
        scenario = build_scenario(replace(self.recipe, must_last_season=must_last_season), folder)
        return self.edit(scenario) if self.edit else scenario

    def run(self) -> Figures:
        with tempfile.TemporaryDirectory(prefix="meshjoin-bench-") as scratch:
            scenario, out = self.scenario(Path(scratch, "scenario")), Path(scratch, "run")
            simulate(scenario, out, self.strategy, scenario.seed)
            verdict = verify(scenario, out)
            joined_in_mesh = json.loads((out / "run.json").read_text())["joined_in_mesh"]
        energy, delivery = verdict.energy, verdict.delivery
        return Figures(
            tuple(map(str, verdict.violations)),
            energy.days,
            energy.radio_j,
            energy.hottest_mw,
            math.nan if joined_in_mesh is None else float(joined_in_mesh),
            delivery.complete_at_first / max(delivery.windows, 1),
            delivery.delay_p99_ms / 1000,
            _places(scenario, self.strategy),
        )


def _places(scenario: Scenario, strategy: Strategy) -> tuple[str, ...]:
    """Placement depends on nothing that the base learns in a run, so it can be worked out again."""
    deployment = scenario.deployment
    queries = [plan_query(query.sql, deployment) for query in scenario.queries]
    placed = place(
        Workload(deployment), dict(enumerate(queries)), strategy, round_ms(deployment.settings, queries)
    )
    return tuple(map(where, placed.values()))
