"""Does placement by cost choose well on queries that nobody tuned it on?

Each mixture is a few random queries, some with weak filters and most with odd windows, on a small mesh under
some weather. Its number decides all that. A seed then gives it a map, a storm's track and radio luck.
`auto` is compared with the best forced strategy, on the mean of the seeds, and every answer is checked.

The meshes are small, so that hundreds of runs take minutes. Most are gorges, whose routes are long for their
size. Even so their relays are far less busy than those of a large mesh, which `--nodes` gives.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from random import Random
from statistics import fmean

from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.strategies import ORDER, over, places_of
from meshjoin.lab.bench.suite import Job, Options, Table
from meshjoin.planner.strategy import Strategy
from meshjoin.scenario.generate.queries import window_clause
from meshjoin.scenario.generate.recipe import Recipe, Shape, Weather, Workload
from meshjoin.scenario.generate.shapes import SHAPES, Pieces, extent, flags, pair_listing, pair_totals
from meshjoin.scenario.model import Scenario, ScheduledQuery

MIXTURES, QUICK_MIXTURES = 30, 1
NODES, WARMUP_S, MEASURED_S = 48, 300, 600
GORGE_M_PER_NODE = 15
TOLERANCE = 0.05  # of the best forced strategy's days
WEAK_SHARE = 0.35  # of filters
JOIN_SHARE = 0.8  # of queries, that join two tables; the others have any shape
USUAL_WINDOW_SHARE, HOPPING_SHARE = 0.25, 0.5
SHORTEST_WINDOW_S = 10

_JOINS = (flags, flags, extent, pair_totals, pair_totals, pair_totals, pair_listing, pair_listing)
_WEATHER = (Weather.STORM, Weather.STORM, Weather.FRONT, Weather.STEADY, Weather.CLOUDBURST, Weather.DRY)

Key = tuple[int, str, int]  # mixture, strategy, seed


class _SometimesWeak(Pieces):
    def raining(self, least: int = 5, most: int = 12) -> str:
        weak = f"g.mm {self.choice(('> 0', '>= 0', '> 0.5'))}"
        return weak if self.random() < WEAK_SHARE else super().raining(least, most)

    def soaked(self) -> str:
        return f"p.saturation >= {self.randint(60, 85)}" if self.random() < WEAK_SHARE else super().soaked()

    def window(self) -> str:
        """Any length is as likely as twice that length, up to half the run."""
        if self.random() < USUAL_WINDOW_SHARE:
            return window_clause(30, 30)
        longest_s = (self.recipe.duration_s - self.recipe.warmup_s) / 2
        size_s = round(SHORTEST_WINDOW_S * (longest_s / SHORTEST_WINDOW_S) ** self.random())
        advance_s = self.randint(max(size_s // 6, SHORTEST_WINDOW_S), size_s)
        return window_clause(size_s, advance_s if self.random() < HOPPING_SHARE else size_s)


@dataclass(frozen=True)
class Mixed:
    """The queries of a recipe whose seed is the mixture's, in place of those of the scenario's own seed."""

    recipe: Recipe

    def __call__(self, scenario: Scenario) -> Scenario:
        pieces, queries = _SometimesWeak(self.recipe, scenario.deployment.stations), []
        for number in range(1, self.recipe.queries + 1):
            shape = pieces.choice(_JOINS if pieces.random() < JOIN_SHARE else SHAPES)
            name = f"{shape.__name__}_{number}"
            queries.append(
                ScheduledQuery(name, f"CREATE QUERY {name} AS\n{shape(pieces)}\n{pieces.window()}")
            )
        return replace(scenario, queries=tuple(queries))


def mixture(number: int, seed: int, options: Options) -> Case:
    dice, nodes = Random(f"mixture {number}"), options.nodes or NODES
    measured_s = 60 * options.minutes if options.minutes else MEASURED_S
    recipe = Recipe(
        name=f"mixture-{number}",
        seed=dice.getrandbits(32),
        nodes=nodes,
        shape=dice.choice((Shape.GORGE, Shape.GORGE, Shape.BASIN)),
        distance_m=GORGE_M_PER_NODE * nodes,
        warmup_s=WARMUP_S,
        duration_s=WARMUP_S + measured_s,
        weather=dice.choice(_WEATHER),
        queries=dice.randint(1, 6),
        workload=Workload.EVERYDAY,
    )
    return Case(replace(recipe, seed=seed), Mixed(recipe))


def jobs(options: Options) -> dict[Key, Job]:
    return {
        (number, strategy.value, seed): replace(mixture(number, seed, options), strategy=strategy)
        for number in range(1, 1 + (QUICK_MIXTURES if options.quick else MIXTURES))
        for strategy in ORDER
        if strategy in options.strategies
        for seed in options.seeds
    }


def tables(outcomes: Mapping[Key, Figures]) -> Iterator[Table]:
    runs: dict[int, dict[str, list[Figures]]] = defaultdict(dict)
    for (number, strategy, _), figures in outcomes.items():
        runs[number].setdefault(strategy, []).append(figures)
    strategies = list(dict.fromkeys(strategy for _, strategy, _ in outcomes))
    days = {n: {s: fmean(run.days for run in each) for s, each in own.items()} for n, own in runs.items()}
    gains = {number: _gain(own) for number, own in days.items()}
    yield Table(
        f"Drawn mixtures: days until the first battery is empty, for {over(key[2] for key in outcomes)}",
        ["mixture", *strategies, "auto against the best of the others", "where auto runs them"],
        [
            [
                _described(number),
                *(days[number].get(strategy, math.nan) for strategy in strategies),
                "-" if math.isnan(gain) else f"{gain:+.1%}" + " MISS" * (gain < -TOLERANCE),
                places_of(runs[number].get(Strategy.AUTO, [])),
            ]
            for number, gain in gains.items()
        ],
    )
    if compared := [gain for gain in gains.values() if not math.isnan(gain)]:
        misses = sum(gain < -TOLERANCE for gain in compared)
        broken = sum(bool(figures.problems) for figures in outcomes.values())
        yield Table(
            "Auto against the best forced strategy of each mixture",
            ["mixtures", f"more than {TOLERANCE:.0%} worse", "worst", "mean", "runs", "that broke a promise"],
            [
                [
                    len(compared),
                    misses,
                    f"{min(compared):+.1%}",
                    f"{fmean(compared):+.1%}",
                    len(outcomes),
                    broken,
                ]
            ],
        )


def _gain(days: Mapping[str, float]) -> float:
    forced = [each for strategy, each in days.items() if strategy != Strategy.AUTO]
    return days.get(Strategy.AUTO, math.nan) / max(forced, default=math.nan) - 1


def _described(number: int) -> str:
    recipe = mixture(number, 1, Options()).recipe
    return f"{number} ({recipe.shape}, {recipe.weather})"
