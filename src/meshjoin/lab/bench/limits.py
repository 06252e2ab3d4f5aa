"""Admission against what really happens, over small cases drawn near each budget's limit.

Every case is run with no season to last, so that a lack of energy or air time only warns. A lack of memory
refuses even then, so such a refusal is never found needless. History is a sample of the case's own weather.

A case *fits* if every promise holds and the first battery lasts the season. It fits *with
a fifth to spare* if it also does so on four fifths of the battery, the RAM or the radio's bit rate.
"""

import tempfile
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

from meshjoin.base.with_radio import BaseWithRadio
from meshjoin.deployment import Hardware, Radio, Settings
from meshjoin.lab.bench.case import Case
from meshjoin.lab.bench.edits import Faster, with_own_history
from meshjoin.lab.bench.suite import Options, Table
from meshjoin.net.pools import SMALLEST_RAM_BYTES
from meshjoin.scenario.generate.recipe import Recipe, Shape, Weather, Workload

CASES = {"energy": 120, "air time": 50, "memory": 50}
QUICK_SHRINK = 30
SPARE = 0.8
MOST_TIMES_FASTER = 40  # rows grow with its square, and each has to be verified
BATTERY_RANGE = (0.6, 1.5)  # times what the run turns out to need
WEATHERS = (Weather.DRY, Weather.STORM, Weather.STORM, Weather.FRONT, Weather.STEADY)


@dataclass(frozen=True)
class Judged:
    admitted: bool
    fits: bool
    fits_with_spare: bool  # tried only if it was refused
    detail: str

    @property
    def problems(self) -> tuple[str, ...]:
        return (f"admitted, and did not fit: {self.detail}",) if self.admitted and not self.fits else ()


@dataclass(frozen=True)
class NearLimit:
    budget: str
    seed: int

    @property
    def effort(self) -> float:
        case = self.case()
        return case.effort * (case.edit.times if isinstance(case.edit, Faster) else 1)

    def case(self) -> Case:
        dice = Random(f"{self.budget} {self.seed}")
        recipe = Recipe(
            seed=self.seed,
            nodes=dice.randint(40, 110),
            shape=dice.choice(list(Shape)),
            distance_m=dice.randint(500, 2000),
            separation_m=dice.randint(0, 800),
            weather=dice.choice(WEATHERS),
            noise=dice.choice((1, 3, 10)),
            workload=dice.choice((Workload.FLOOD, Workload.FLOOD, Workload.CROSSCHECK)),
            queries=dice.randint(1, 5),
            warmup_s=480,
            duration_s=1680,
        )
        if self.budget == "energy":
            hardware, radio = (
                Hardware(idle_mw=dice.choice((0.15, 0.33))),
                Radio(loss=dice.uniform(0.05, 0.25)),
            )
            return Case(replace(recipe, hardware=hardware, radio=radio), edit=with_own_history)
        recipe = replace(recipe, nodes=dice.randint(40, 70), duration_s=1080, queries=dice.randint(1, 2))
        if self.budget == "air time":
            radio = Radio(bitrate=dice.choice((9_600, 20_000)))
            recipe = replace(recipe, radio=radio, weather=dice.choice(WEATHERS[2:4]), workload=Workload.FLOOD)
            recipe = replace(recipe, shape=dice.choice((Shape.GORGE, Shape.REGIONS)))
            times = round(radio.bitrate / recipe.nodes / dice.uniform(4, 14))
            return Case(recipe, edit=Faster(min(times, MOST_TIMES_FASTER)))
        hardware = Hardware(ram_bytes=round(SMALLEST_RAM_BYTES / SPARE * 3 ** dice.random()))
        recipe = replace(recipe, hardware=hardware, weather=Weather.CLOUDBURST, burst=dice.randint(5, 60))
        return Case(replace(recipe, workload=Workload.FLOOD, shape=Shape.REGIONS), edit=with_own_history)

    def run(self) -> Judged:
        case = self.case()
        figures = case.run()
        fits = not figures.problems
        if self.budget == "energy":
            times_needed = Random(self.seed).uniform(*BATTERY_RANGE)
            battery_j = times_needed * Hardware.battery_j * Settings.season_days / figures.days
            admitted = not refusals(_with_hardware(case, battery_j=battery_j))
            detail = f"{times_needed * Settings.season_days:.0f} days"
            return Judged(admitted, fits and times_needed >= 1, fits and SPARE * times_needed >= 1, detail)
        admitted = not refusals(_with_hardware(case, battery_j=1e9))
        spare = fits and not admitted and not self._tighter(case).run().problems
        return Judged(admitted, fits, spare, "".join(figures.problems[:1]))

    def _tighter(self, case: Case) -> Case:
        radio, hardware = case.recipe.radio, case.recipe.hardware
        if self.budget == "memory":
            return _with_hardware(case, ram_bytes=round(SPARE * hardware.ram_bytes))
        slower = replace(radio, bitrate=round(SPARE * radio.bitrate))
        return replace(case, recipe=replace(case.recipe, radio=slower))


def refusals(case: Case) -> list[str]:
    """What a base that must last the season says to the case's queries."""
    scenario = case.scenario(must_last_season=True)
    with tempfile.TemporaryDirectory(prefix="meshjoin-bench-") as scratch:
        base = BaseWithRadio(
            scenario.deployment, bytes(16), Path(scratch, "base.sqlite"), "auto", 0, 0, durable=False
        )
        decisions = [base.submit(0, query.sql) for query in scenario.queries]
        base.close()
    return [decision.reason for decision in decisions if decision and decision.reason]


def _with_hardware(case: Case, **changes: float) -> Case:
    hardware = replace(case.recipe.hardware, **changes)  # type: ignore[arg-type]
    return replace(case, recipe=replace(case.recipe, hardware=hardware))


def jobs(options: Options) -> dict[NearLimit, NearLimit]:
    """Admission's constants were fitted to other seeds than these: see journal/decisions/admission.md."""
    cases = (
        NearLimit(budget, 1_000 * options.seeds[0] + number)
        for budget, count in CASES.items()
        for number in range(count // QUICK_SHRINK if options.quick else count)
    )
    return {case: case for case in cases}


def tables(outcomes: Mapping[NearLimit, Judged]) -> Iterator[Table]:
    groups = {budget: [j for case, j in outcomes.items() if case.budget == budget] for budget in CASES}
    rows = []
    for budget, judged in (groups | {"all": list(outcomes.values())}).items():
        refused = [each for each in judged if not each.admitted]
        spare = sum(each.fits_with_spare for each in refused)
        admitted = [len(judged) - len(refused), sum(bool(each.problems) for each in judged)]
        needless = [sum(each.fits for each in refused), f"{spare} ({spare / max(len(refused), 1):.0%})"]
        rows.append([budget, len(judged), *admitted, len(refused), *needless])
    yield Table(
        "Admission near the limits",
        [
            "budget",
            "cases",
            "admitted",
            "did not fit",
            "refused",
            "would have fitted",
            "with a fifth to spare",
        ],
        rows,
    )
