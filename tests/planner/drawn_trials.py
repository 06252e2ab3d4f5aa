"""Plays drawn workloads in worse conditions than `drawn.py` gives them, and has the verifier judge each.

They get rolling joins, bursty or lopsided links, and a node that is retired and taken away, after which the
queries that no longer fit are dropped. If a query was refused, the run is repeated with it forced in, to see
whether that was needless. For more seeds than the tests draw:

    python -m tests.planner.drawn_trials FIRST COUNT [NODES]
"""

import json
import sys
from dataclasses import replace
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np

from meshjoin.base.results.published import Published
from meshjoin.emulator.virtual import Simulation
from meshjoin.scenario.generate.links import draw_links
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Air, Fault, Scenario
from meshjoin.store.store import QueryRecord
from meshjoin.verify.verdict import Verdict, verify
from tests.planner.drawn import drawn_workload
from tests.support.fleet import change

FOR_S = 960
ROLLING_S = ((300, 60), (600, 120), (600, 300), (120, 30))  # sizes and advances


class Trial(NamedTuple):
    scenario: Scenario
    links: str
    retired: int | None


class _Running(NamedTuple):
    simulation: Simulation
    base: object


def draw(seed: int, folder: Path, nodes: int | None = None) -> Trial:
    dice = Random(f"trial {seed}")
    scenario = drawn_workload(seed, folder, nodes, longest_s=600, for_s=FOR_S)
    stations, queries = scenario.deployment.stations, []
    for query in scenario.queries:
        size_s, advance_s = dice.choice(ROLLING_S)
        window = f"HOPPING (SIZE {size_s} SECONDS, ADVANCE BY {advance_s} SECONDS)"
        rolls = " JOIN " in query.sql and dice.random() < 0.5
        queries.append(replace(query, sql=query.sql.split("TUMBLING")[0] + window) if rolls else query)
    scenario = replace(scenario, queries=tuple(queries))
    match links := dice.choice(("steady", "bursty", "lopsided")):
        case "bursty":
            scenario = replace(scenario, air=Air(burst_ms=dice.choice((500, 1_500, 3_000))))
        case "lopsided":
            recipe = Recipe(patchy=True, misleading_share=dice.choice((0, 0.2)))
            scenario = replace(scenario, links=draw_links(recipe, stations, np.random.default_rng(seed)))
    return Trial(scenario, links, dice.choice(stations[1:]).node if dice.random() < 0.3 else None)


def play(trial: Trial, out: Path) -> tuple[list[QueryRecord], Verdict]:
    scenario, settings = trial.scenario, trial.scenario.deployment.settings
    simulation = Simulation(scenario, out, "auto", scenario.seed)
    if trial.retired:
        simulation.run_until(now_ms := settings.warmup_ms + 100_000)
        change(_Running(simulation, simulation.base), lambda fleet: fleet.retire(trial.retired))
        simulation.inject(Fault(now_ms + 120_000, None, "crash", (trial.retired,)))
        for name in simulation.base.catalog_api.misfits().result() if settings.must_last_season else ():
            simulation.base.drop(now_ms, name)
    simulation.run_to_end()
    deployment = replace(scenario.deployment, settings=replace(settings, must_last_season=True))
    verdict = verify(
        replace(scenario, deployment=deployment), out, simulation.world.outages, operated=bool(trial.retired)
    )
    return Published(simulation.store_path, scenario.deployment).queries(), verdict


def forced(trial: Trial, last: str) -> Trial:
    """With the queries up to this one, whatever their energy and air time."""
    scenario, deployment = trial.scenario, trial.scenario.deployment
    queries = scenario.queries[: [each.name for each in scenario.queries].index(last) + 1]
    deployment = replace(deployment, settings=replace(deployment.settings, must_last_season=False))
    return trial._replace(scenario=replace(scenario, deployment=deployment, queries=queries))


def outcome(seed: int, folder: Path, nodes: int | None = None) -> dict[str, object]:
    records, verdict = play(trial := draw(seed, folder, nodes), folder / "run")
    settings = trial.scenario.deployment.settings
    refused = {each.name: each.reason for each in records if not each.admitted}
    found = {
        "seed": seed,
        "nodes": len(trial.scenario.deployment.stations) - 1,
        "links": trial.links,
        "burst_ms": trial.scenario.air.burst_ms,
        "battery_j": settings.hardware.battery_j,
        "bitrate": settings.radio.bitrate,
        "retired": trial.retired,
        "queries": len(trial.scenario.queries),
        "rolling": sum("HOPPING" in each.sql for each in trial.scenario.queries),
        "refused": refused,
        "warned": sorted({each.name for each in records if each.admitted and each.warning}),
        "days": round(verdict.settled_days or verdict.energy.days),
        "windows": verdict.delivery.windows,
        "broken": {str(promise): details[0] for promise, details in verdict.broken().items()},
    }
    if refused:
        records, verdict = play(forced(trial, min(refused)), folder / "forced")
        fits = all(each.admitted for each in records)
        found |= {
            "forced_days": round(verdict.settled_days or verdict.energy.days),
            "needless": fits and verdict.ok,
        }
    return found


if __name__ == "__main__":
    first, count, *size = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        with TemporaryDirectory() as scratch:
            print(json.dumps(outcome(seed, Path(scratch), *size)), flush=True)
