"""Cases in which joining in the mesh should gain nothing, to show that it also loses little."""

from collections.abc import Iterator, Mapping
from dataclasses import replace

from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.edits import NEAR, Coincidences
from meshjoin.lab.bench.exhibits import Exhibit, Table
from meshjoin.lab.bench.suite import Options
from meshjoin.lab.bench.weather import sized
from meshjoin.scenario.generate.recipe import PRESETS, Recipe

STRATEGIES = ("auto", "filter-only", "ship-all", "centroid")
BASIN = Recipe(nodes=225, queries=1, duration_s=2700)
CASES = {
    "every reading matches": Case(BASIN, edit=Coincidences(NEAR, 0.5)),
    "noise, with sources all around the base": Case(BASIN, edit=Coincidences(NEAR, 1e-4)),
    "20 nodes, two hops deep": Case(Recipe(nodes=20, queries=5, duration_s=2700)),
    "60 nodes under one storm": Case(replace(PRESETS["small"], warmup_s=900, duration_s=2700)),
}

Key = tuple[str, str]  # case, strategy


def jobs(options: Options) -> dict[Key, Case]:
    return {
        (name, strategy): replace(case, recipe=sized(case.recipe, options), strategy=strategy)
        for name, case in CASES.items()
        for strategy in STRATEGIES
    }


def exhibits(outcomes: Mapping[Key, Figures]) -> Iterator[Exhibit]:
    yield Table(
        "Where joining in the mesh gains little or nothing: days (radio J)",
        ["case", *STRATEGIES],
        [[name, *(outcomes[name, strategy].days_and_joules for strategy in STRATEGIES)] for name in CASES],
    )
