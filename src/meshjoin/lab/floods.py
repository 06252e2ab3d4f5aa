"""Trials of alarms: showers that come and go over a small mesh whose sensors skip, stop and fail.

Each is a seed's ordinary trial, with its map, radio and random faults, but with other readings and queries.
The readings that no sensor took are kept for the model, so such a trial is replayed from its seed alone.
"""

import math
import tempfile
import time
import traceback
from dataclasses import replace
from decimal import Decimal
from pathlib import Path
from random import Random

import numpy as np

from meshjoin.alarms.model import Rule
from meshjoin.deployment import Deployment, Hardware, Lookup, Station
from meshjoin.emulator.virtual import Simulation
from meshjoin.lab.aim import with_faults
from meshjoin.lab.alarms import MOST_RULES, AlarmTrial, Place, Truth
from meshjoin.lab.draw import NODES_PER_KM_OF_ROAD, clock_faults, draw_trial, with_drift
from meshjoin.lab.swarm import Outcome
from meshjoin.query.answers.answerer import Answerer
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.scenario.generate.build import build_scenario
from meshjoin.scenario.generate.recipe import Past, Shape
from meshjoin.scenario.model import Scenario, ScheduledQuery, Trace
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.verdict import verify

MOST_NODES = 14
LEVELS = {"rain": (0, 0, 0, 20, 95, 95, 140, 300), "soil": (400, 600, 930, 970, 970)}  # in tenths
LIMITS = {"rain": {"most": 2_000}, "soil": {"least": 50}}
FAILED = {"rain": 9_999, "soil": 0}  # what a sensor that has failed reads
WINDOWS = {  # each with the samples that a sensor takes in one
    "TUMBLING (SIZE 30 SECONDS)": 3,
    "TUMBLING (SIZE 1 MINUTES)": 6,
    "TUMBLING (SIZE 2 MINUTES)": 12,
    "HOPPING (SIZE 3 MINUTES, ADVANCE BY 1 MINUTES)": 18,
}
NEAR = "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 250)"
RATED = "SELECT node FROM rain, rating WHERE mm BETWEEN lo AND hi GROUP BY node HAVING max(c * mm) > 16"
WRITTEN = (  # the same rating with no table. Earlier seeds do not draw these
    "SELECT node FROM rain GROUP BY node HAVING max(CASE WHEN mm < 12 THEN 2 * mm END) > 16",
    "SELECT DISTINCT node FROM rain WHERE 64 / (12.05 - mm) > 16",
)
FIRST_WRITTEN_SEED = 9_900_000
MEANT = dict.fromkeys([RATED, *WRITTEN], "SELECT DISTINCT node FROM rain WHERE mm > 8")
SELECTS = (
    "SELECT node FROM rain WHERE mm > 8 GROUP BY node",
    "SELECT node FROM rain GROUP BY node HAVING sum(mm) >= 9 * {n}",
    "SELECT node FROM rain WHERE mm > 5 GROUP BY node HAVING count(*) >= {n}",
    "SELECT node FROM soil GROUP BY node HAVING avg(saturation) > 92",
    "SELECT catchment FROM rain GROUP BY catchment HAVING sum(mm) >= 9 * {n} * count(DISTINCT node)",
    """SELECT node FROM (SELECT node, mm, ts - lag(ts) OVER (PARTITION BY node ORDER BY ts) AS gap FROM rain)
        GROUP BY node HAVING max(gap) < 16000 AND min(mm) > 5""",
    f"SELECT DISTINCT r.node FROM {NEAR} WHERE r.mm > 8 AND s.saturation >= 95",
    f"SELECT s.node FROM {NEAR} WHERE r.mm > 8 AND s.saturation > 90 GROUP BY 1 "
    "HAVING count(*) >= {n} * {n}",
    """WITH r AS (SELECT node, catchment, sum(mm) AS total FROM rain GROUP BY ALL),
        s AS (SELECT catchment, avg(saturation) AS wet FROM soil GROUP BY 1)
        SELECT node FROM r JOIN s USING (catchment) WHERE total >= {n} * if(wet > 80, 9, 13)""",
    RATED,
)
RATING = Lookup(("lo", "hi", "c"), ((Decimal(1), Decimal(5), 1), (Decimal(5), Decimal(12), 2)))


def run_flood_seed(seed: int, keep: Path | None = None, drifts: bool = False) -> Outcome:
    """`keep` is as for `run_seed`."""
    began_s, outcome = (
        time.monotonic(),
        Outcome(seed, False, f"--floods{' --drift' * drifts} --seed {seed}", (), 0, 0, 0),
    )
    with tempfile.TemporaryDirectory(prefix="meshjoin-swarm-") as scratch:
        try:
            scenario, truth = draw_floods(seed, (folder := keep or Path(scratch)) / "scenario", drifts)
            write_scenario(scenario)
            simulation = Simulation(scenario, folder / "run", draw_trial(seed).strategy, seed)
            trial = AlarmTrial(scenario, simulation, truth)
            simulation.run_to_end(trial.set_rules)
            problems, verdict = trial.problems(folder / "run"), verify(scenario, folder / "run")
            delivery, energy = verdict.delivery, verdict.energy
            outcome = replace(
                outcome, problems=(*problems, *map(str, verdict.violations)), windows=delivery.windows,
                complete_at_first=delivery.complete_at_first,
                hottest_mw=energy.hottest_mw, radio_j=energy.radio_j,
                summary=f"{outcome.summary}. All-clears took {sorted(trial.delays_ms)} ms",
            )  # fmt: skip
        except Exception:
            outcome = replace(outcome, problems=(traceback.format_exc(),))
    return replace(outcome, took_s=time.monotonic() - began_s)


def draw_floods(seed: int, folder: Path, drifts: bool = False) -> tuple[Scenario, Truth]:
    trial = with_drift(draw_trial(seed)) if drifts else draw_trial(seed)
    recipe, dice = trial.recipe, Random(f"floods {seed}")
    nodes = min(recipe.nodes, MOST_NODES)
    recipe = replace(
        recipe, nodes=nodes, distance_m=min(recipe.distance_m, 1000 * nodes // NODES_PER_KM_OF_ROAD),
        shape=Shape.BASIN, hardware=Hardware(), history=Past.NONE, skip_share=0, stream_share=0, queries=1,
    )  # fmt: skip
    scenario = build_scenario(recipe, folder)
    if trial.clock_faults:
        scenario = with_faults(scenario, *clock_faults(scenario, trial.clock_faults))
    deployment, kinds = (
        _with_limits(scenario.deployment),
        {s.node: s.kind for s in scenario.deployment.stations},
    )
    skies = [
        {kind: _showers(dice, levels, deployment.settings.finish_ms) for kind, levels in LEVELS.items()}
        for _ in range(2)
    ]
    true = {
        node: _measured(dice, trace.ts, dice.choice(skies)[kinds[node]])
        for node, trace in scenario.readings.items()
    }
    taken = {node: _damaged(dice, trace, FAILED[kinds[node]]) for node, trace in true.items()}
    queries, rules, texts, sources = [], {}, {}, dict[tuple[str, Place], set[int]]()
    for number, select in enumerate(
        dice.sample(SELECTS + WRITTEN * (seed >= FIRST_WRITTEN_SEED), MOST_RULES)
    ):
        name, (window, samples) = f"alarm{number}", dice.choice([*WINDOWS.items()])
        sql, meant = (
            f"CREATE QUERY {name} AS {each} WINDOW {window}" for each in (select, MEANT.get(select, select))
        )
        queries.append(ScheduledQuery(name, sql.format(n=samples)))
        if meant != sql:
            texts[name] = Answerer(plan_query(meant.format(n=samples), deployment), deployment)
        place = "catchment" if select.startswith("SELECT catchment") else "node"
        sources |= {(name, (cell,)): nodes for cell, nodes in _sources(select, place, deployment).items()}
        rules[name] = Rule(
            place=(place,), raise_after=dice.choice((1, 1, 2, 3)), clear_after=dice.randint(1, 3)
        )
    changed = replace(scenario, deployment=deployment, queries=tuple(queries), readings=taken)
    return replace(changed, may_refuse=frozenset(rules)), Truth(true, rules, texts, sources)


def _sources(select: str, place: str, deployment: Deployment) -> dict[object, set[int]]:
    """By place, for one of SELECTS."""

    def meets(one: Station, other: Station) -> bool:
        if one is other or (one.kind == other.kind and place == "node"):
            return one is other
        if NEAR in select:
            return math.dist((one.x, one.y), (other.x, other.y)) <= 250
        return "catchment" in select and one.static["catchment"] == other.static["catchment"]

    read = [each for each in deployment.stations if each.kind in LEVELS and f" {each.kind}" in select]
    return {
        one.static.get(place, one.node): {other.node for other in read if meets(one, other)} for one in read
    }


def _with_limits(deployment: Deployment) -> Deployment:
    tables = {
        name: replace(table, columns=(replace(table.columns[0], **LIMITS[name]),))  # type: ignore[arg-type]
        for name, table in deployment.settings.tables.items()
    }
    settings = replace(deployment.settings, tables=tables)
    return replace(deployment, settings=settings, lookups={**deployment.lookups, "rating": RATING})


def _showers(dice: Random, levels: tuple[int, ...], finish_ms: int) -> tuple[np.ndarray, np.ndarray]:
    """When the level changes, and to what."""
    times_ms = np.cumsum([0, *(dice.randint(40_000, 500_000) for _ in range(finish_ms // 40_000))])
    return times_ms, np.array(dice.choices(levels, k=len(times_ms)))


def _measured(dice: Random, ts: np.ndarray, sky: tuple[np.ndarray, np.ndarray]) -> Trace:
    levels = sky[1][sky[0].searchsorted(ts, "right") - 1]
    noise = np.random.default_rng(dice.getrandbits(32)).integers(-3, 4, len(ts)) * (levels > 0)
    return Trace(ts, (levels + noise).astype(np.int32)[:, None])


def _damaged(dice: Random, trace: Trace, failed: int) -> Trace:
    """It may always skip, and for a while it may skip more, stop, or read nonsense."""
    start = dice.randrange(len(trace.ts))
    stretch = slice(start, start + dice.choice((2, 10, 30, 60, 1_000)))
    shares, values = (
        np.full(len(trace.ts), dice.choice((0, 0, 0, 0.02, 0.1, 0.3)), float),
        trace.values.copy(),
    )
    match dice.choice(("sound", "sound", "sound", "skips", "skips", "stops", "fails")):
        case "skips":
            shares[stretch] += dice.choice((0.1, 0.3))
        case "stops":
            shares[stretch] = 1
        case "fails":
            values[stretch] = failed
    is_taken = np.random.default_rng(dice.getrandbits(32)).random(len(shares)) >= shares
    return Trace(trace.ts[is_taken], values[is_taken])
