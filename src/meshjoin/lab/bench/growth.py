"""More nodes and more queries, and how quick the tool is at the size that it was built for.

Times are CPU time on one core. The last query is submitted late, to a mesh that is running the rest.
"""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path

import meshjoin
from meshjoin.deployment import Settings
from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.exhibits import Exhibit, Table
from meshjoin.lab.bench.suite import Options
from meshjoin.lab.bench.weather import sized
from meshjoin.scenario.generate.recipe import PRESETS, Recipe
from meshjoin.scenario.model import Scenario

SIZES = ((225, 40), (900, 40), (3600, 40), (900, 10), (900, 200))  # nodes, queries
QUICK_SHRINK = 10
DURATION_S = 2100
DRAIN_S = Settings.drain_ms // 1000


def last_query_late(scenario: Scenario) -> Scenario:
    *running, last = scenario.queries
    late = replace(last, submit_ms=scenario.deployment.settings.warmup_ms + 125_000)
    return replace(scenario, queries=(*running, late))


def growth_jobs(options: Options) -> dict[Recipe, Case]:
    recipe, shrink = sized(Recipe(duration_s=DURATION_S), options), QUICK_SHRINK if options.quick else 1
    recipes = (
        replace(recipe, nodes=nodes // shrink, queries=queries // shrink + 1) for nodes, queries in SIZES
    )
    return {recipe: Case(recipe, edit=last_query_late) for recipe in recipes}


def growth_exhibits(outcomes: Mapping[Recipe, Figures]) -> Iterator[Exhibit]:
    yield Table(
        "Growth, in a storm",
        ["nodes", "queries", "radio mW a node", "hottest mW", "days", "admitting, s",
         "first plan, s", "re-plan, s", "times real time", "complete at first", "p99 s", "promises"],
        [
            [recipe.nodes, recipe.queries - 1, float(f.radio_mw.mean()), f.hottest_mw, f.days,
             f.inside.admit_s, f.inside.first_plan_s, f.inside.replan_s, _speed(recipe, f),
             f"{f.complete_share:.1%}", f.delay_p99_s, f.promises]
            for recipe, f in outcomes.items()
        ],
    )  # fmt: skip


def speed_jobs(options: Options) -> dict[Recipe, Case]:
    """The whole command in a process of its own, and the growth suite's run of the usual size."""
    storm = sized(PRESETS["storm"], options)
    storm = storm if options.quick else replace(storm, duration_s=PRESETS["storm"].duration_s)
    recipe, usual = list(growth_jobs(options).items())[1]
    return {storm: Case(storm, source=Path(meshjoin.__file__).parents[1]), recipe: usual}


def speed_exhibits(outcomes: Mapping[Recipe, Figures]) -> Iterator[Exhibit]:
    (storm, command), (_, usual) = outcomes.items()
    yield Table(
        f"Speed, with {storm.nodes} nodes and {storm.queries} queries",
        ["what", "measured", "aim"],
        [
            [
                f"simulate {storm.duration_s:,} s of storm, times real time",
                _speed(storm, command),
                "at least 50",
            ],
            ["its peak memory, MiB", command.inside.peak_mib, "under 2,048"],
            ["admit one more query, s", usual.inside.admit_s, "under 1"],
            ["longest re-plan while running, s", usual.inside.replan_s, "under 5"],
            ["the first plan, from nothing, s", usual.inside.first_plan_s, "under 5"],
        ],
    )


def _speed(recipe: Recipe, figures: Figures) -> float:
    return (recipe.duration_s + DRAIN_S) / figures.inside.cpu_s
