"""The path-join family's own result: which place is best, by selectivity, size, distance and memory.

Gauges and probes stand at the end of a road of relays: in two patches, where every gauge pairs with
every probe, or mixed in one, where those within 200 m pair. Readings are noise, so the join's place
is all that can save anything. A last point of each has real weather instead, where bands can help.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, replace

from meshjoin.deployment import Hardware, Radio
from meshjoin.lab.bench.case import Case, Figures
from meshjoin.lab.bench.edits import ANYWHERE, NEAR, Coincidences
from meshjoin.lab.bench.exhibits import Chart, Exhibit, Panel, Table
from meshjoin.lab.bench.suite import Options
from meshjoin.planner.strategy import Strategy
from meshjoin.scenario.generate.layout import RELAY_STEP
from meshjoin.scenario.generate.recipe import Recipe, Shape, Weather

SEPARATIONS_M = {"two regions": 700, "200 m": 0}
NEAR_BEST = 1.10
NEAR_MEASURED = 0.25


@dataclass(frozen=True)
class Point:
    selectivity: float | None = 1e-4  # None: the flash-flood query in a storm
    gauges: int = 16
    probes: int = 48
    times_faster: int = 1
    distance_m: int = 1800
    ram_bytes: int = Hardware.ram_bytes
    window_s: int = 30


BULKY = Point(gauges=20, probes=28, times_faster=2)
CRAMPED = Point(gauges=8, probes=12, ram_bytes=4096, window_s=60)  # no shorter round can halve its operand
AXES = {
    "selectivity of a pair": {f"{s:g}": Point(selectivity=s) for s in (1e-4, 1e-3, 1e-2, 1e-1)},
    "gauges + probes": {f"{n}+{3 * n}": Point(gauges=n, probes=3 * n) for n in (4, 8, 16, 32)},
    "metres to the base": {str(m): Point(distance_m=m) for m in (200, 800, 1800, 3000)},
    "RAM bytes, for a 1,280-byte operand": {str(b): replace(BULKY, ram_bytes=b) for b in (4608, 5120, 32768)},
    "times the readings, in 60 s on 4 KB": {
        str(times): replace(CRAMPED, times_faster=times) for times in (2, 4, 6)
    },
    "weather": {"storm": Point(selectivity=None)},
}
MEASURES: dict[str, tuple[str, Callable[[Figures], float]]] = {
    "objective": ("objective, mW", lambda figures: figures.objective_mw),
    "energy": ("all radios, mW", lambda figures: float(figures.radio_mw.sum())),
}

Points = dict[tuple[str, str, str], dict[str, Figures]]  # by the rest of the key, then by strategy
Key = tuple[str, str, str, str]  # join, axis, place on the axis, strategy


def case_at(point: Point, join: str, strategy: str, seed: int) -> Case:
    separation_m, step_m = SEPARATIONS_M[join], RELAY_STEP * Radio.range_m
    relays = math.ceil(point.distance_m / step_m) + 2 * math.ceil(separation_m / 2 / step_m)
    recipe = Recipe(
        seed=seed,
        nodes=relays + point.gauges + point.probes,
        shape=Shape.REGIONS,
        distance_m=point.distance_m,
        separation_m=separation_m,
        gauge_share=point.gauges / (point.gauges + point.probes),
        hardware=Hardware(ram_bytes=point.ram_bytes),
        weather=Weather.STORM,
        duration_s=2700,
        queries=1,
    )
    on = ANYWHERE if separation_m else NEAR
    case = Case(recipe, strategy, forecasts=strategy == Strategy.AUTO)
    if point.selectivity is None:
        return case
    return replace(case, edit=Coincidences(on, point.selectivity, point.times_faster, point.window_s))


def jobs(options: Options) -> dict[Key, Case]:
    return {
        (join, axis, label, strategy.value): case_at(point, join, strategy.value, options.first_seed)
        for join in SEPARATIONS_M
        for axis, points in list(AXES.items())[: 1 if options.quick else None]
        for label, point in list(points.items())[:: 3 if options.quick else 1]
        for strategy in Strategy
    }


def exhibits(outcomes: Mapping[Key, Figures]) -> Iterator[Exhibit]:
    points: Points = {}
    for (join, axis, label, strategy), figures in outcomes.items():
        points.setdefault((join, axis, label), {})[strategy] = figures
    swept = dict.fromkeys(key[:2] for key in points if len(AXES[key[1]]) > 1)
    for name, measure in MEASURES.items():
        yield Chart(f"family-{name}", [_panel(join, axis, points, *measure) for join, axis in swept])
    yield Table(
        "The planner's objective, in mW († fell back to the base for a time, ! broke a promise)",
        ["join", "axis", "at", *Strategy, "auto joins", "auto / best fixed", "predicted / measured"],
        [
            [join, axis.split(",")[0], label, *(_objective(*run) for run in runs.items()),
             runs[Strategy.AUTO].inside.place, f"{_regret(runs):.2f}", f"{_forecast(runs):.2f}"]
            for (join, axis, label), runs in points.items()
        ],
    )  # fmt: skip
    distinct = {(join, AXES[axis][label]): runs for (join, axis, label), runs in points.items()}.values()
    regrets, errors = [_regret(runs) for runs in distinct], [abs(_forecast(runs) - 1) for runs in distinct]
    yield Table(
        "How well auto chooses and predicts",
        ["aim", "points that meet it", "of", "worst"],
        [
            ["within 10% of the best fixed strategy", sum(r <= NEAR_BEST for r in regrets), len(regrets),
             f"{max(regrets) - 1:+.0%}"],
            ["predicted energy within 25% of measured", sum(e <= NEAR_MEASURED for e in errors), len(errors),
             f"{max(errors):.0%}"],
        ],
    )  # fmt: skip


def _panel(join: str, axis: str, points: Points, label: str, measure: Callable[[Figures], float]) -> Panel:
    along = {key[2]: runs for key, runs in points.items() if key[:2] == (join, axis)}
    series = {strategy.value: [measure(runs[strategy]) for runs in along.values()] for strategy in Strategy}
    return Panel(axis, label, list(along), series, title=join, log_y=True)


def _objective(strategy: str, figures: Figures) -> str:
    fell_back = Strategy(strategy).shape and not figures.inside.always_sited
    return f"{figures.objective_mw:,.0f}" + "†" * bool(fell_back) + "!" * bool(figures.problems)


def _regret(runs: Mapping[str, Figures]) -> float:
    fixed = (figures.objective_mw for strategy, figures in runs.items() if strategy != Strategy.AUTO)
    return runs[Strategy.AUTO].objective_mw / min(fixed)


def _forecast(runs: Mapping[str, Figures]) -> float:
    return runs[Strategy.AUTO].inside.predicted_mw / float(runs[Strategy.AUTO].radio_mw.sum())
