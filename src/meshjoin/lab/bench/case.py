"""One measured run: generate a scenario, simulate it, verify it, and keep the figures.

Energy and delays are the verifier's, rebuilt from the frame log. Only the forecast and the planning
times come from the engine itself.
"""

import csv
import math
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

from meshjoin.base.catalog import Decision
from meshjoin.base.program import Base
from meshjoin.emulator.board import Software
from meshjoin.emulator.virtual import Simulation
from meshjoin.planner.energy import score
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.record import Report, read_record
from meshjoin.verify.verdict import Verdict, verify

HOUR_MS = 3_600_000
FORECAST_MS = 300_000


@dataclass(frozen=True)
class Inside:
    """What was seen of the engine. Times are of one core."""

    cpu_s: float
    peak_mib: float = math.nan
    admit_s: float = math.nan  # for the last query submitted
    first_plan_s: float = math.nan  # from nothing, at start-up
    replan_s: float = math.nan  # the base's longest step after that
    place: str = ""  # of the first query, at the last forecast
    predicted_mw: float = math.nan  # all radios together: the mean of the forecasts
    always_sited: bool = False


@dataclass(frozen=True)
class Figures:
    problems: tuple[str, ...]
    days: float
    radio_j: float
    hottest_mw: float
    median_mw: float
    complete_share: float  # of windows, at their first report
    delay_p50_s: float  # in the worst hour
    delay_p99_s: float
    inside: Inside
    radio_mw: np.ndarray = field(repr=False)  # by node, after warm-up
    start_up_j: np.ndarray = field(repr=False)

    @property
    def objective_mw(self) -> float:
        return score(self.radio_mw)

    @property
    def promises(self) -> str:
        return f"{len(self.problems)} BROKEN" if self.problems else "kept"

    @property
    def days_and_joules(self) -> str:
        return f"{self.days:,.0f} ({self.radio_j:,.{0 if self.radio_j > 20 else 1}f})" + " BROKEN" * bool(
            self.problems
        )


@dataclass(frozen=True)
class Case:
    recipe: Recipe
    strategy: str = "auto"
    edit: Callable[[Scenario], Scenario] | None = None  # for what a recipe cannot say
    source: Path | None = None  # run `meshjoin simulate` from this folder of packages, in its own process
    forecasts: bool = False  # ask the planner now and then what it expects the first query to cost
    must_last_season: bool = False  # a benchmark measures an overload instead of refusing it

    @property
    def effort(self) -> float:
        return self.recipe.nodes * self.recipe.duration_s * (1 + self.recipe.queries / 40)

    def scenario(self, folder: Path = Path()) -> Scenario:
        scenario = build_scenario(replace(self.recipe, must_last_season=self.must_last_season), folder)
        return self.edit(scenario) if self.edit else scenario

    def run(self) -> Figures:
        with tempfile.TemporaryDirectory(prefix="meshjoin-bench-") as scratch:
            scenario, out = self.scenario(Path(scratch, "scenario")), Path(scratch, "run")
            if self.source:
                inside = _simulate_apart(scenario, out, self.strategy, self.source)
            else:
                inside = _simulate_here(scenario, out, self.strategy, self.forecasts)
            return _figures(scenario, out, verify(scenario, out), inside)


class TimedBase(Base):
    admit_s = first_plan_s = replan_s = 0.0

    def submit(self, *args: Any, **kwargs: Any) -> Decision | None:
        began_s = time.process_time()
        decision = super().submit(*args, **kwargs)
        self.admit_s = time.process_time() - began_s
        return decision

    def on_timer(self, now_ms: int, battery_mj: float) -> None:
        began_s, had_a_plan = time.process_time(), self.steering.rollout.commissioned
        super().on_timer(now_ms, battery_mj)
        if had_a_plan:
            self.replan_s = max(self.replan_s, time.process_time() - began_s)
        else:
            self.first_plan_s = time.process_time() - began_s


def worst_hour_delays_s(reports: Sequence[Report]) -> tuple[float, float]:
    """The p50 and p99 of the hour whose p99 is longest. A run of less than an hour is taken whole."""
    firsts = [(r.window_end, r.reported_at - r.window_end) for r in reports if r.revision == 0]
    if not firsts:
        return math.nan, math.nan
    end_ms, delay_ms = np.array(firsts).T
    starts_ms = np.unique(end_ms[end_ms <= max(end_ms.min(), end_ms.max() - HOUR_MS)])
    hours = (delay_ms[(start_ms <= end_ms) & (end_ms <= start_ms + HOUR_MS)] for start_ms in starts_ms)
    p99_ms, p50_ms = max(np.percentile(hour, [99, 50]).tolist() for hour in hours)
    return p50_ms / 1000, p99_ms / 1000


def _simulate_here(scenario: Scenario, out: Path, strategy: str, forecasts: bool) -> Inside:
    settings, began_s = scenario.deployment.settings, time.process_time()
    simulation = Simulation(scenario, out, strategy, scenario.seed, Software(base=f"{__name__}:TimedBase"))
    base, place, forecasts_mw, sited = simulation.base, "", [], []
    for time_ms in range(settings.warmup_ms, settings.duration_ms, FORECAST_MS):
        simulation.run_until(time_ms)
        sited.append(bool(base.steering.siting.cells))
        if forecasts:
            plan = base.desk.explain(scenario.queries[0].name)
            prices = {price["place"]: price["radio_j_per_hour"] for price in plan["measured"]["places"]}
            place = plan["place"]
            forecasts_mw.append(prices[place] * 1e6 / HOUR_MS)
    simulation.run_until(settings.finish_ms)
    simulation.finish()
    cpu_s, predicted_mw = time.process_time() - began_s, float(np.mean(forecasts_mw or math.nan))
    return Inside(
        cpu_s, math.nan, base.admit_s, base.first_plan_s, base.replan_s, place, predicted_mw, all(sited)
    )


def _simulate_apart(scenario: Scenario, out: Path, strategy: str, source: Path) -> Inside:
    write_scenario(scenario)
    command = [sys.executable, "-m", "meshjoin.cli.main", "simulate", str(scenario.folder)]
    command += ["--out", str(out), "--strategy", strategy]
    environment = os.environ | {"PYTHONPATH": str(source)}
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    ) as child:
        assert child.stderr
        errors = child.stderr.read().decode()
        _, status, used = os.wait4(child.pid, 0)
    if status:
        raise RuntimeError(f"meshjoin simulate failed in {source}:\n{errors}")
    return Inside(used.ru_utime + used.ru_stime, used.ru_maxrss / 1024)


def _figures(scenario: Scenario, out: Path, verdict: Verdict, inside: Inside) -> Figures:
    settings, energy, delivery = scenario.deployment.settings, verdict.energy, verdict.delivery
    accounts = csv.DictReader((out / "energy.csv").read_text().splitlines())
    return Figures(
        tuple(map(str, verdict.violations)),
        energy.days,
        energy.radio_j,
        energy.hottest_mw,
        energy.median_mw,
        delivery.complete_at_first / max(delivery.windows, 1),
        *worst_hour_delays_s(read_record(out).reports),
        inside,
        1e6 * np.array([*energy.radio_j_by_node.values()]) / (settings.duration_ms - settings.warmup_ms),
        np.array([float(account["warmup_radio_j"]) for account in accounts]),
    )
