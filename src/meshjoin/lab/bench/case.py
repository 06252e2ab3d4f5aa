"""One measured run: generate a scenario, simulate it, verify it, and keep the figures.

Energy and delays are the verifier's, rebuilt from the frame log. Only `joined_in_mesh` is the engine's word.
"""

import json
import math
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from meshjoin.emulator.virtual import simulate
from meshjoin.planner.strategy import Strategy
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
        )
