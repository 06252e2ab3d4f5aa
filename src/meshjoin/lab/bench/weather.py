"""The main job in each kind of weather: `auto` against the baselines, and against an earlier version.

All but the gorge share one map for each seed, so their drains can be mixed node by node into a season.
"""

from collections.abc import Iterator, Mapping
from dataclasses import replace

import numpy as np

from meshjoin.deployment import Hardware
from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.exhibits import Chart, Exhibit, Panel, Table
from meshjoin.lab.bench.suite import Options
from meshjoin.scenario.generate.recipe import PRESETS, Recipe

WEATHERS = ("dry", "storm", "front", "cloudburst", "patchy", "crosscheck", "gorge", "ragged")
BASELINES = ("filter-only", "ship-all")
EARLIER = "earlier auto"
SEEDS = 3
LONGEST_S = 4500
SEASON_MIX = {"dry": 0.80, "storm": 0.17, "front": 0.03}  # shares of the time

Key = tuple[str, str, int]  # weather, who, seed


def sized(recipe: Recipe, options: Options) -> Recipe:
    """With this run's first seed; and for a quick run, small."""
    recipe = replace(recipe, seed=options.first_seed, duration_s=min(recipe.duration_s, LONGEST_S))
    if options.quick:
        small = {"nodes": min(recipe.nodes, 60), "queries": min(recipe.queries, 5)}
        return replace(recipe, warmup_s=300, duration_s=900, **small)  # type: ignore[arg-type]
    return recipe


def jobs(options: Options) -> dict[Key, Case]:
    cases: dict[Key, Case] = {}
    for weather in WEATHERS:
        recipe = sized(PRESETS[weather], options)
        for seed in range(recipe.seed, recipe.seed + (1 if options.quick else SEEDS)):
            cases[weather, "auto", seed] = Case(replace(recipe, seed=seed))
        for baseline in BASELINES:
            cases[weather, baseline, recipe.seed] = Case(recipe, baseline)
        if options.against:
            cases[weather, EARLIER, recipe.seed] = Case(recipe, source=options.against.resolve() / "src")
    return cases


def exhibits(outcomes: Mapping[Key, Figures]) -> Iterator[Exhibit]:
    seed = min(key[2] for key in outcomes)
    rivals = list(dict.fromkeys(key[1] for key in outcomes))
    first = {who: [outcomes[weather, who, seed] for weather in WEATHERS] for who in rivals}
    days = {who: [figures.days for figures in runs] for who, runs in first.items()}
    joules = {who: [figures.radio_j for figures in runs] for who, runs in first.items()}
    yield Chart(
        "weather",
        [
            Panel("", "days until the first battery is empty", WEATHERS, days, bars=True),
            Panel("", "radio energy, J", WEATHERS, joules, bars=True),
        ],
    )
    yield Table(
        "auto: the worst of its seeds, each with its own map, weather and queries",
        [
            "weather",
            "days",
            "radio J",
            "hottest / median drain",
            "complete at first",
            "p50 s",
            "p99 s",
            "promises",
        ],
        [_worst(w, [f for key, f in outcomes.items() if key[:2] == (w, "auto")]) for w in WEATHERS],
    )
    yield Table(
        f"Against the rivals on seed {seed}: days (radio J)",
        ["weather", *rivals, "hottest radio, auto / filter-only"],
        [
            [weather, *(first[who][i].days_and_joules for who in rivals),
             first["auto"][i].hottest_mw / first["filter-only"][i].hottest_mw]
            for i, weather in enumerate(WEATHERS)
        ],
    )  # fmt: skip
    mix = ", ".join(f"{share:.0%} {weather}" for weather, share in SEASON_MIX.items())
    yield Table(
        f"A season of {mix}, start-up included",
        ["strategy", "days", "radio J a day", "start-up J"],
        [[who, *season({weather: outcomes[weather, who, seed] for weather in SEASON_MIX})] for who in rivals],
    )


def season(runs: Mapping[str, Figures]) -> tuple[float, float, float]:
    """Days, joules a day, and joules to start. Each node is charged its dearest start-up."""
    radio_mw = np.sum([share * runs[weather].radio_mw for weather, share in SEASON_MIX.items()], axis=0)
    start_up_j = np.max([figures.start_up_j for figures in runs.values()], axis=0)
    days = (Hardware.battery_j - start_up_j) / (radio_mw + Hardware.idle_mw) / 86.4
    return float(days.min()), float(radio_mw.sum() * 86.4), float(start_up_j.sum())


def _worst(weather: str, runs: list[Figures]) -> list[object]:
    return [
        weather,
        min(figures.days for figures in runs),
        max(figures.radio_j for figures in runs),
        max((f.hottest_mw + Hardware.idle_mw) / (f.median_mw + Hardware.idle_mw) for f in runs),
        f"{min(figures.complete_share for figures in runs):.1%}",
        max(figures.delay_p50_s for figures in runs),
        max(figures.delay_p99_s for figures in runs),
        max(runs, key=lambda figures: len(figures.problems)).promises,
    ]
