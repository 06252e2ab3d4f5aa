"""Many seeds, each a whole scenario that is generated, simulated and verified.

A seed decides everything about its trial, but only while the generator stays as it is. So a trial
that fails also gives back its scenario as an archive, which replays for good.
"""

import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from random import Random

from meshjoin.deployment import Hardware
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.aim import TALLY, TARGETS, with_aimed_faults, with_faults
from meshjoin.lab.alarms import AlarmTrial
from meshjoin.lab.archive import Notes, pack, unpack
from meshjoin.lab.draw import (
    Trial,
    clock_faults,
    draw_odd_trial,
    draw_trial,
    on_sampled_radio,
    with_drift,
    with_gateways,
)
from meshjoin.lab.oddities import with_oddities
from meshjoin.lab.readers import ReaderTrial
from meshjoin.lab.rehearsal import Rehearsal
from meshjoin.lab.spread import Mapper
from meshjoin.lab.thefts import TheftTrial, with_thefts
from meshjoin.lab.waits import Stopwatch, Wait
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.model import Scenario
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.verdict import verify
from meshjoin.verify.violation import Promise

REHEARSED_SHARE = 0.8  # of trials with aimed faults, in which a rehearsal aims one more


@dataclass(frozen=True)
class Replay:
    """A saved trial. With an `air_seed`, other frames are lost than when it was saved."""

    archive: Path
    air_seed: int | None = None
    is_sampled: bool = False  # it is played on a sampled radio, whichever it was saved with

    def __str__(self) -> str:
        air = f" --air-seed {self.air_seed}" * (self.air_seed is not None)
        return f"{self.archive}{air}{' --sampled' * self.is_sampled}"


@dataclass(frozen=True)
class Outcome:
    """`problems` holds broken promises, or the traceback if the trial itself died.

    A drawn trial that has failed comes with its `archive`, unless it died before it had a scenario.
    `hottest_mw` and `radio_j` are what the busiest radio and all of them spent after the warm-up.
    """

    seed: int
    full_size: bool
    summary: str
    problems: tuple[str, ...]
    windows: int
    complete_at_first: int
    took_s: float
    archive: bytes | None = field(default=None, repr=False)
    replay: Replay | None = None
    is_odd: bool = False
    waits: tuple[Wait, ...] = ()
    hottest_mw: float = 0
    radio_j: float = 0
    has_gateways: bool = False
    is_sampled: bool = False
    drifts: bool = False

    @property
    def name(self) -> str:
        return str(self.replay or f"{'Odd seed' if self.is_odd else 'Seed'} {self.seed}")

    @property
    def ok(self) -> bool:
        return not self.problems

    @property
    def reason(self) -> str:
        """One line: the worst broken promise, or the exception that ends a traceback."""
        if self.ok:
            return ""
        lines, more = min(self.problems, key=_mildness).strip().splitlines(), len(self.problems) - 1
        line = lines[-1] if lines[0].startswith("Traceback") else lines[0]
        return f"{line} (and {more} more)" if more else line


def _mildness(problem: str) -> tuple[bool, bool]:
    """Hundreds of late reports must not hide one wrong answer."""
    return problem.startswith(Promise.ON_TIME), not problem.startswith(
        (Promise.EXACT, Promise.NEVER_PARTIAL, Promise.DATED, "alarms")
    )


def swarm(
    seeds: Iterable[int],
    mapper: Mapper = map,
    full_size: bool = False,
    is_odd: bool = False,
    save: bool = False,
    has_gateways: bool = False,
    is_sampled: bool = False,
    drifts: bool = False,
) -> Iterable[Outcome]:
    run = partial(run_seed, full_size=full_size, is_odd=is_odd, save=save, has_gateways=has_gateways)
    return mapper(partial(run, is_sampled=is_sampled, drifts=drifts), seeds)


def run_seed(
    seed: int,
    full_size: bool = False,
    keep: Path | None = None,
    is_odd: bool = False,
    save: bool = False,
    has_gateways: bool = False,
    is_sampled: bool = False,
    drifts: bool = False,
) -> Outcome:
    """With `keep`, the trial leaves `scenario/` and `run/` in that folder. With `save`, it comes with its
    archive even if it passes."""
    trial = draw_odd_trial(seed) if is_odd else draw_trial(seed, full_size)
    trial = with_gateways(trial) if has_gateways else trial
    trial = on_sampled_radio(trial) if is_sampled else trial
    trial = with_drift(trial) if drifts else trial
    notes = Notes(trial.strategy, _summary(trial), full_size)
    with tempfile.TemporaryDirectory(prefix="meshjoin-swarm-") as scratch:
        folder = keep or Path(scratch)
        prepare = partial(_write_trial, trial, folder / "scenario", Path(scratch, "rehearsal"))
        outcome = _judge(seed, notes, prepare, folder / "run")
        outcome = replace(
            outcome, is_odd=is_odd, has_gateways=has_gateways, is_sampled=is_sampled, drifts=drifts
        )
        if (outcome.ok and not save) or not (folder / "scenario").is_dir():
            return outcome
        return replace(outcome, archive=pack(folder / "scenario", notes))


def run_saved(replay: Replay, keep: Path | None = None) -> Outcome:
    """`keep` is as for `run_seed`."""
    with tempfile.TemporaryDirectory(prefix="meshjoin-swarm-") as scratch:
        folder = keep or Path(scratch)
        notes = unpack(replay.archive, Path(scratch, "saved"))
        scenario = replace(read_scenario(Path(scratch, "saved")), folder=folder / "scenario")
        if replay.is_sampled:
            settings = scenario.deployment.settings.on_sampled_radio()
            scenario = replace(scenario, deployment=replace(scenario.deployment, settings=settings))
        air_seed, dice = scenario.seed if replay.air_seed is None else replay.air_seed, None
        if notes.rehearsal_draws is not None:
            dice = _aiming_dice(scenario.seed)
            dice.getrandbits(32 * notes.rehearsal_draws)
        rehearsal = Rehearsal(Path(scratch, "rehearsal"), notes.strategy, air_seed, dice, is_saved=True)
        prepare = partial(_write_rehearsed, scenario, rehearsal)
        return replace(_judge(air_seed, notes, prepare, folder / "run"), seed=scenario.seed, replay=replay)


def _judge(seed: int, notes: Notes, prepare: Callable[[], Path], run: Path) -> Outcome:
    """`prepare` writes the scenario, and returns its folder."""
    began_s, outcome = time.monotonic(), Outcome(seed, notes.full_size, notes.summary, (), 0, 0, 0)
    try:
        scenario = read_scenario(prepare())
        waits, wrong_alarms = _simulate(scenario, run, notes, seed)
        verdict = verify(scenario, run)
    except Exception:
        outcome = replace(outcome, problems=(traceback.format_exc(),))
    else:
        outcome = replace(
            outcome,
            problems=(*map(str, verdict.violations), *wrong_alarms),
            windows=verdict.delivery.windows,
            complete_at_first=verdict.delivery.complete_at_first,
            waits=waits,
            hottest_mw=verdict.energy.hottest_mw,
            radio_j=verdict.energy.radio_j,
        )
    return replace(outcome, took_s=time.monotonic() - began_s)


def _simulate(scenario: Scenario, run: Path, notes: Notes, seed: int) -> tuple[tuple[Wait, ...], list[str]]:
    """Runs a trial. Returns its windows' waits, and what is wrong with the alarms or for the readers."""
    simulation = Simulation(scenario, run, notes.strategy, seed)
    stopwatch = Stopwatch(scenario, simulation)
    alarms, readers = AlarmTrial(scenario, simulation), ReaderTrial(scenario, simulation)
    thefts = TheftTrial(scenario, simulation)

    def look(now_ms: int) -> None:
        thefts.look(now_ms)
        alarms.set_rules(now_ms)
        readers.read(now_ms)

    simulation.run_to_end(look)
    return stopwatch.waits(run), alarms.problems(run) + readers.problems() + thefts.problems


def _aiming_dice(seed: int) -> Random:
    return Random(f"aim {seed}")


def _write_trial(trial: Trial, folder: Path, scratch: Path) -> Path:
    seed, dice = trial.recipe.seed, _aiming_dice(trial.recipe.seed)
    scenario = with_aimed_faults(build_scenario(trial.recipe, folder), trial.aimed_faults, dice)
    scenario = with_thefts(scenario)
    if trial.clock_faults:
        scenario = with_faults(scenario, *clock_faults(scenario, trial.clock_faults))
    if trial.is_odd:
        scenario = with_oddities(scenario, Random(f"oddities {seed}"))
    if trial.has_tally:
        scenario = replace(scenario, queries=(*scenario.queries, TALLY))
    is_aimed = trial.aimed_faults and dice.random() < REHEARSED_SHARE
    target = Random(f"target {seed}").choice(TARGETS)
    rehearsal = Rehearsal(scratch, trial.strategy, seed, dice if is_aimed else None, target, trial.has_tally)
    return _write_rehearsed(scenario, rehearsal)


def _write_rehearsed(scenario: Scenario, rehearsal: Rehearsal) -> Path:
    """Writes the scenario with the faults that its rehearsal has aimed, even if that dies of them."""
    try:
        rehearsal.run(scenario)
    finally:
        write_scenario(with_faults(scenario, *rehearsal.faults))
    return scenario.folder


def _summary(trial: Trial) -> str:
    recipe, air = trial.recipe, trial.recipe.air
    features = {
        "patchy links" if recipe.patchy else f"{recipe.radio.loss:.0%} loss": True,
        f"really {air.loss or 0:.0%}": air.loss is not None and not recipe.patchy,
        f"{air.burst_ms} ms bursts": air.burst_ms,
        f"{recipe.misleading_share:.0%} misleading links": recipe.misleading_share,
        f"{recipe.gateways} more gateways with {recipe.gateway_faults} faults": recipe.gateways,
        f"zones of {recipe.zone_nodes}": recipe.gateways and recipe.zone_nodes < recipe.nodes,
        "a sampled radio": recipe.radio.is_sampled,
        f"{air.drift_ppm:g} ppm of drift with {trial.clock_faults} faults": air.drift_ppm,
        "a mast": recipe.mast,
        f"{recipe.hardware.ram_bytes} bytes of RAM": recipe.hardware.ram_bytes < Hardware.ram_bytes,
        f"{recipe.queries} {recipe.workload} queries": True,
        "a tally": trial.has_tally,
        "oddities": trial.is_odd,
        f"{recipe.faults} random and {trial.aimed_faults} aimed faults": True,
        f"{recipe.mass_failures} mass failures": recipe.mass_failures,
        f"{recipe.late_share:.0%} late joiners": recipe.late_share,
        f"{recipe.base_disk_faults} faults of the base's disk": recipe.base_disk_faults,
    }
    drawn = [feature for feature, is_drawn in features.items() if is_drawn]
    return ", ".join([f"{recipe.nodes} nodes", recipe.shape, recipe.weather, *drawn, trial.strategy])
