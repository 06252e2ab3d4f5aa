"""Three sizes of one kind of authority: a gateway to 250 nodes, and a query to 25, mostly of one catchment.

Half the gateways lose their wires, one node in twenty is destroyed, and the base restarts.
"""

import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from meshjoin.deployment import BASE
from meshjoin.emulator.processes.memory import proportional_bytes
from meshjoin.lab.aim import with_faults
from meshjoin.lab.bench.case import Case
from meshjoin.lab.bench.cases import shrunk
from meshjoin.lab.bench.scale.timed import LOOP, SUBMIT
from meshjoin.lab.bench.scale.usage import family_of
from meshjoin.lab.bench.speed.timings import Key, Timing, Timings, broken_promises, tables
from meshjoin.lab.bench.suite import Options, Suite
from meshjoin.scenario.generate.queries import PAIRS, Dice, catchment_alert
from meshjoin.scenario.generate.recipe import Recipe
from meshjoin.scenario.model import Fault, Scenario, ScheduledQuery
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario

TITLE = "From a basin to a province"
SIZES = 900, 3_000, 10_000
NODES_PER_GATEWAY, NODES_PER_QUERY, NODES_PER_FAULT = 250, 25, 100
WIDE_QUERIES = 12
WINDOWS_S = (30, 30), (600, 60), (30, 30), (900, 300)
STALL_S = 0.5
WEIGH_EVERY_S = 2


@dataclass(frozen=True)
class Scaled:
    case: Case | Path

    @property
    def effort(self) -> float:
        return self.case.effort if isinstance(self.case, Case) else 0

    def run(self) -> Timings:
        with tempfile.TemporaryDirectory(prefix="meshjoin-bench-") as scratch:
            folder = Path(scratch, "scenario") if isinstance(self.case, Case) else self.case
            if isinstance(self.case, Case):
                write_scenario(self.case.scenario(folder))
            return measure(read_scenario(folder), Path(scratch))


def jobs(options: Options) -> dict[Key, Scaled]:
    if options.scenario:
        return {
            (TITLE, options.scenario.name, read_scenario(options.scenario).seed): Scaled(options.scenario)
        }
    sized = (Case(Recipe(nodes=nodes, duration_s=2700)) for nodes in SIZES)
    recipes = (shrunk(case, seed, options).recipe for case in sized for seed in options.seeds)
    return {(TITLE, f"{each.nodes:,}", each.seed): Scaled(_authority(each)) for each in recipes}


def measure(scenario: Scenario, scratch: Path) -> Timings:
    began_s, most_bytes = time.perf_counter(), 0
    command = sys.executable, "-m", __package__, str(scenario.folder), str(scratch / "run")
    with (scratch / "times.json").open("w") as out, subprocess.Popen(command, stdout=out) as process:
        while process.returncode is None:
            most_bytes = max(most_bytes, proportional_bytes(family_of(process.pid)))
            with suppress(subprocess.TimeoutExpired):
                process.wait(WEIGH_EVERY_S)
    if process.returncode:
        raise ChildProcessError(f"the simulation ended with code {process.returncode}")
    simulated_s = time.perf_counter()
    problems = broken_promises(scenario, scratch / "run")
    verify_s = time.perf_counter() - simulated_s
    is_compiled, seconds = json.loads((scratch / "times.json").read_text())
    stalls = f", {sum(each > STALL_S for each in seconds[LOOP])} over {1000 * STALL_S:g} ms"
    rows = [
        Timing(
            "simulate", [simulated_s - began_s], f"{most_bytes / 1e9:.1f} GB" + ", compiled" * is_compiled
        ),
        *(Timing(what, s, f"{sum(s):.1f} s in all" + stalls * (what == LOOP)) for what, s in seconds.items()),
        Timing("the last admission", seconds.get(SUBMIT, [])[-1:]),
        Timing("verify", [verify_s]),
    ]
    return Timings(rows, problems)


def _authority(recipe: Recipe) -> Case:
    gateways, faults = max(round(recipe.nodes / NODES_PER_GATEWAY) - 1, 1), recipe.nodes // NODES_PER_FAULT
    queries = min(WIDE_QUERIES, 1 + recipe.nodes // NODES_PER_QUERY // 2)
    return Case(replace(recipe, gateways=gateways, faults=faults, queries=queries), _with_the_rest)


def _with_the_rest(scenario: Scenario) -> Scenario:
    deployment, queries = scenario.deployment, list(scenario.queries)
    nodes, gateways = map(deployment.registry.nodes_at, (deployment.on_battery, deployment.gateways[1:]))
    dice = Dice(Recipe(seed=scenario.seed), deployment.stations)
    for number in range(len(queries), len(nodes) // NODES_PER_QUERY):
        (size_s, advance_s), name = dice.choice(WINDOWS_S), f"catchment_{number}"
        draft = replace(catchment_alert(dice), select=PAIRS, size_s=size_s, advance_s=advance_s)
        queries.append(ScheduledQuery(name, draft.sql(name)))
    start_ms = deployment.settings.warmup_ms + 1_000
    tenth_ms = (deployment.settings.duration_ms - deployment.settings.warmup_ms) // 10
    cut, dead = dice.sample(gateways, (len(gateways) + 1) // 2), dice.sample(nodes, len(nodes) // 20)
    return with_faults(
        replace(scenario, queries=tuple(queries)),
        Fault(start_ms + 3 * tenth_ms, start_ms + 5 * tenth_ms, "backhaul", tuple(sorted(cut))),
        Fault(start_ms + 4 * tenth_ms, None, "crash", tuple(sorted(dead))),
        Fault(start_ms + 7 * tenth_ms, start_ms + 7 * tenth_ms + 20_000, "crash", (BASE,)),
    )


SUITE = Suite(jobs, partial(tables, TITLE))
