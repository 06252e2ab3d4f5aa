"""Runs a trial part of the way, to find the moments at which its last faults should strike.

The rehearsal has all the other faults. Simulation is deterministic, so the real run is the same up to a new
fault, which therefore finds its node just as it was.
"""

from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.aim import MINUTE_MS, STALLING_MINUTES, Staller, Target, fault_at, handovers, watch
from meshjoin.lab.alarms import AlarmTrial
from meshjoin.scenario.generate.faults import with_random_back
from meshjoin.scenario.model import Fault, Scenario
from meshjoin.verify.record import read_frames


@dataclass
class Rehearsal:
    """With `dice`, it aims one fault at a `target`. With `stalls`, it stalls the relays of the tally.

    Some saved trials still lack that one fault. For them the draws here must stay as they are.
    """

    folder: Path
    strategy: str
    seed: int
    dice: Random | None
    target: Target = Target.HANDOVER
    stalls: bool = False
    is_saved: bool = False
    faults: list[Fault] = field(default_factory=list)
    """Those that it has chosen so far."""

    def run(self, scenario: Scenario) -> None:
        if not (self.dice or self.stalls):
            return
        settings, dice = scenario.deployment.settings, self.dice
        until_ms = dice.randint(settings.warmup_ms + MINUTE_MS, settings.duration_ms) if dice else 0
        simulation, staller = Simulation(scenario, self.folder, self.strategy, self.seed), None
        if self.stalls:  # and only in minutes that are owed
            until_ms = max(until_ms, settings.warmup_ms + (STALLING_MINUTES + 2) * MINUTE_MS)
            staller = Staller(simulation, until_ms, Random(f"stalls {self.seed}"))
            self.faults = staller.faults
        is_watched = self.stalls or self.target != Target.HANDOVER  # those are found in the log of frames
        watched = watch(simulation, settings, staller) if is_watched else {}
        (simulation if self.is_saved else AlarmTrial(scenario, simulation)).run_until(until_ms)
        simulation.finish()
        if not dice:
            return
        seen = watched.get(self.target) or handovers(scenario, read_frames(self.folder, scenario.deployment))
        if recent := [moment for moment in seen if moment.at_ms >= until_ms - MINUTE_MS] or seen:
            fault = fault_at(scenario, dice.choice(recent), dice)
            self.faults.append(fault if self.is_saved else with_random_back(fault))
