"""Many seeds, each a whole scenario that is generated, simulated and verified.

A seed decides everything about its trial, so a failure replays from that one number.
"""

import tempfile
import time
import traceback
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from meshjoin.emulator.virtual import Simulation, simulate
from meshjoin.lab.aim import ROUND_MS, handovers, with_aimed_faults, with_fault_at_handover
from meshjoin.lab.draw import Trial, draw_trial
from meshjoin.lab.spread import Mapper
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.record import read_frames
from meshjoin.verify.verdict import verify

REHEARSED_SHARE = 0.5  # of trials with aimed faults; a rehearsal makes a trial about half as long again


@dataclass(frozen=True)
class Outcome:
    """`problems` holds broken promises, or the traceback if the trial itself died."""

    seed: int
    full_size: bool
    summary: str
    problems: tuple[str, ...]
    windows: int
    complete_at_first: int
    took_s: float

    @property
    def ok(self) -> bool:
        return not self.problems

    @property
    def replay_command(self) -> str:
        return (
            f"meshjoin swarm --seed {self.seed}{' --full-size' * self.full_size} --keep runs/seed-{self.seed}"
        )


def swarm(seeds: Iterable[int], mapper: Mapper = map, full_size: bool = False) -> Iterable[Outcome]:
    return mapper(partial(run_seed, full_size=full_size), seeds)


def run_seed(seed: int, full_size: bool = False, keep: Path | None = None) -> Outcome:
    """With `keep`, the trial leaves `scenario/` and `run/` in that folder."""
    began_s, trial = time.monotonic(), draw_trial(seed, full_size)
    windows = complete_at_first = 0
    with tempfile.TemporaryDirectory(prefix="meshjoin-swarm-") as scratch:
        folder = keep or Path(scratch)
        try:
            write_scenario(prepare(trial, folder / "scenario", rehearsal=Path(scratch) / "rehearsal"))
            scenario = read_scenario(folder / "scenario")
            simulate(scenario, folder / "run", trial.strategy, seed)
            verdict = verify(scenario, folder / "run")
        except Exception:
            problems = [traceback.format_exc()]
        else:
            problems = [str(violation) for violation in verdict.violations]
            windows, complete_at_first = verdict.delivery.windows, verdict.delivery.complete_at_first
    took_s = time.monotonic() - began_s
    return Outcome(seed, full_size, _summary(trial), tuple(problems), windows, complete_at_first, took_s)


def prepare(trial: Trial, folder: Path, rehearsal: Path) -> Scenario:
    dice = Random(f"aim {trial.recipe.seed}")
    scenario = with_aimed_faults(build_scenario(trial.recipe, folder), trial.aimed_faults, dice)
    if trial.aimed_faults and dice.random() < REHEARSED_SHARE:
        return _with_rehearsed_fault(scenario, trial.strategy, rehearsal, dice)
    return scenario


def _with_rehearsed_fault(scenario: Scenario, strategy: str, folder: Path, dice: Random) -> Scenario:
    """Runs the scenario part of the way, and adds a fault at a handover seen in its last round.

    The rehearsal has all the other faults. Simulation is deterministic, so the real run is the same up
    to the new fault, which therefore finds the relay just as it was.
    """
    settings = scenario.deployment.settings
    until_ms = dice.randint(settings.warmup_ms + ROUND_MS, settings.duration_ms)
    simulation = Simulation(scenario, folder, strategy, scenario.seed)
    simulation.run_until(until_ms)
    simulation.finish()
    seen = handovers(scenario, read_frames(folder, scenario.deployment))
    recent = [handover for handover in seen if handover.at_ms >= until_ms - ROUND_MS] or seen
    return with_fault_at_handover(scenario, dice.choice(recent), dice) if recent else scenario


def _summary(trial: Trial) -> str:
    recipe = trial.recipe
    links = "patchy links" if recipe.patchy else f"{recipe.radio.loss:.0%} loss"
    bursts = f" in {recipe.radio.loss_burst_ms} ms bursts" if recipe.radio.loss_burst_ms else ""
    return (
        f"{recipe.nodes} nodes, {recipe.shape}, {recipe.weather}, {links}{bursts}, "
        f"{recipe.queries} {recipe.workload} queries, "
        f"{recipe.faults} random and {trial.aimed_faults} aimed faults, {trial.strategy}"
    )
