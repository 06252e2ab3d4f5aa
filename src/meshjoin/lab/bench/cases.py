"""The cases on which the strategies are compared. A seed gives each its own map, weather and radio luck.

The first three ask about the same pairs under the same front, so they differ only in the size of the result.
"""

from dataclasses import replace
from typing import NamedTuple

from meshjoin.deployment import Radio
from meshjoin.lab.bench.case import Case
from meshjoin.lab.bench.edits import Asking, Coincidences
from meshjoin.lab.bench.suite import Options
from meshjoin.scenario.generate.queries import READINGS
from meshjoin.scenario.generate.recipe import PRESETS, Recipe, Shape
from meshjoin.scenario.model import Air

QUICK_NODES, QUICK_MINUTES, QUICK_WARMUP_S = 40, 5, 300

_NEIGHBOURS = "FROM rain g JOIN soil p ON ST_DWithin(g.pos, p.pos, 200)"
_FLOODING = f"{_NEIGHBOURS} WHERE g.mm > 8 AND p.saturation >= 95"
_RUNNING_OFF = f"{_NEIGHBOURS} WHERE g.mm > 2 AND g.mm > 2 * (100 - p.saturation)"
_LISTINGS = Asking((f"SELECT {READINGS} {_FLOODING}", f"SELECT {READINGS} {_RUNNING_OFF}"))
_FLAGS = Asking((f"SELECT DISTINCT p.node {_FLOODING}", f"SELECT DISTINCT p.node {_RUNNING_OFF}"))
_TOTAL = "SELECT g.catchment, count(*) AS pairs, sum({}) AS total {} GROUP BY g.catchment"
_SUMS = Asking(
    (
        _TOTAL.format("g.mm * p.saturation", _FLOODING),
        _TOTAL.format("g.mm - 2 * (100 - p.saturation)", _RUNNING_OFF),
    )
)
_SPREAD = Asking(
    (
        "SELECT a.catchment, count(*) AS pairs, avg(abs(a.saturation - b.saturation)) AS spread "
        "FROM soil a JOIN soil b ON ST_DWithin(a.pos, b.pos, 120) AND a.node < b.node GROUP BY a.catchment",
    )
)
_FRONT = replace(PRESETS["front"], queries=2)
_STORM = Recipe(duration_s=3300)
_DRY = replace(PRESETS["dry"], duration_s=3300)
_REGIONS = Recipe(
    nodes=85,  # 16 gauges, 48 probes, and the relays of their roads
    shape=Shape.REGIONS,
    distance_m=1800,
    separation_m=700,
    gauge_share=0.25,
    queries=1,
    duration_s=2700,
)


class Named(NamedTuple):
    description: str
    case: Case


def _sampled(recipe: Recipe, drift_ppm: float = 0) -> Case:
    return Case(replace(recipe.on_sampled_radio(), air=Air(drift_ppm=drift_ppm)))


USUAL = {
    "listings": Named("a front: list the readings that match", Case(_FRONT, _LISTINGS)),
    "flags": Named("a front: flag the probes that match", Case(_FRONT, _FLAGS)),
    "sums": Named("a front: sum the matches in each catchment", Case(_FRONT, _SUMS)),
    "spread": Named("mean disagreement of neighbouring probes", Case(replace(_STORM, queries=1), _SPREAD)),
    "regions": Named("two distant regions, rare matches", Case(_REGIONS, Coincidences(1e-4))),
    "storm": Named("a storm cell, 40 queries", Case(_STORM)),
    "dry": Named("no rain, 40 queries", Case(_DRY)),
}
CASES = USUAL | {
    "front": Named("a front, 40 queries", Case(PRESETS["front"])),
    "cloudburst": Named("gauges that sample twenty times as fast", Case(PRESETS["cloudburst"])),
    "crosscheck": Named("self-joins that no filter helps", Case(PRESETS["crosscheck"])),
    "patchy": Named("a storm, over links of every quality", Case(PRESETS["patchy"])),
    "ragged": Named("a storm, with jitter, gaps and unequal batteries", Case(PRESETS["ragged"])),
    "gorge": Named("80 nodes in a long strip", Case(PRESETS["gorge"])),
    "lossy": Named("a storm, at 30% loss", Case(replace(_STORM, radio=Radio(loss=0.3)))),
    "bursty": Named("a storm, with loss in bursts of 1 s", Case(replace(_STORM, air=Air(burst_ms=1000)))),
    "hurried": Named("a storm, with a deadline of 30 s", Case(replace(_STORM, deadline_s=30))),
    "dry-sampled": Named("no rain, on the radio that collides", _sampled(_DRY)),
    "storm-sampled": Named("a storm, on the radio that collides", _sampled(_STORM)),
    "dry-field": Named("no rain, with collisions and 40 ppm of drift", _sampled(_DRY, 40)),
    "storm-field": Named("a storm, with collisions and 40 ppm of drift", _sampled(_STORM, 40)),
}


def sized(name: str, seed: int, options: Options) -> Case:
    return shrunk(CASES[name].case, seed, options)


def shrunk(case: Case, seed: int, options: Options) -> Case:
    recipe = replace(case.recipe, seed=seed)
    nodes = options.nodes or (QUICK_NODES if options.quick else recipe.nodes)
    if nodes < recipe.nodes:
        shrink = nodes / recipe.nodes  # the roads of relays shrink with the rest
        recipe = replace(
            recipe,
            nodes=nodes,
            distance_m=round(shrink * recipe.distance_m),
            separation_m=round(shrink * recipe.separation_m),
        )
    measured_s = recipe.duration_s - recipe.warmup_s
    if minutes := options.minutes or (QUICK_MINUTES if options.quick else None):
        measured_s = min(measured_s, 60 * minutes)
    warmup_s = QUICK_WARMUP_S if options.quick else recipe.warmup_s
    return replace(case, recipe=replace(recipe, warmup_s=warmup_s, duration_s=warmup_s + measured_s))
