"""Makes a drill's record on this machine, and judges a record from anywhere."""

import csv
import math
import re
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random

from tests.outside.clients import Operator
from tests.outside.drill.basin import WARMUP_S, prepare
from tests.outside.drill.checker import DrillCheck
from tests.outside.drill.doctors import DOCTORS, unnoticed
from tests.outside.drill.failover import Failover
from tests.outside.drill.recorder import record
from tests.outside.drill.saboteur import StageSaboteur
from tests.outside.drill.stage import Stage
from tests.outside.outages import BASE
from tests.outside.record import EVENTS_NAME, Pen, Record
from tests.outside.verdict import Verdict, verdict_of

LAST_FAULT_S = 2_000
UNNOTICED_MS = 2_000  # in real time a node is recorded as paused once it has been silent for so long
# What Python says of a child whose parent was killed while starting it. None of the project's code has run.
STILLBORN = re.compile(
    r"Traceback.*\n(?: .*\n){4,5} +self = reduction.pickle.load\(from_parent\)\n(?: .*\n)?"
    r"(?:EOFError|.*pickle data was truncated)"
)


@dataclass(frozen=True)
class Drill:
    seed: int
    nodes: int
    speed: float
    queries: int = 16
    doctored: bool = False  # afterwards, in each of the ways that the checker must notice


def judge(drill: Drill, folder: Path) -> Verdict:
    if not (folder / EVENTS_NAME).exists():
        play(drill, folder)
    found = verdict_of(DrillCheck(loaded := load(folder)))
    if not drill.doctored:
        return found
    missed = list(unnoticed(loaded))
    text = f"doctored in {len(DOCTORS)} ways, of which the checker missed: {', '.join(missed) or 'none'}"
    return Verdict(found.ok and not missed, f"{found.text}\n{text}")


def play(drill: Drill, folder: Path) -> None:
    def harm(api: Failover, pen: Pen, operator: Operator) -> int:
        saboteur = StageSaboteur(api, pen, folder, stage, operator, Random(f"{drill.seed}/faults"))
        return saboteur.strike_all(WARMUP_S * 1000, LAST_FAULT_S * 1000)

    with ExitStack() as stack:
        stage = Stage(folder, stack, Random(f"{drill.seed}/cable"))
        prepare(folder, drill.seed, drill.nodes, drill.queries, stage.gateway)
        stage.open(drill.speed)
        record(folder, stage.urls, ("127.0.0.1", 0), drill.seed, harm)


def load(folder: Path) -> Record:
    """With what the programs logged of their own failures."""
    loaded = Record.load(folder)
    failures = [path.read_text() for path in folder.glob("run/failures.log")]
    for path in folder.glob("*.log"):
        lines = STILLBORN.sub("", path.read_text()).splitlines()
        failures += (f"{path.name}: {line[-300:]}" for line in lines if "Traceback" in line)
    loaded.end["failures"] = "\n".join(failures)
    return loaded


def add_the_emulators_outages(loaded: Record) -> None:
    """No client can tell what the failure of a machine did to which nodes, or just when."""
    known = {(e["kind"], e["start_ms"][0]) for e in loaded.events["outage"]}
    with (loaded.scenario.parent / "run" / "outages.csv").open() as file:
        for row in csv.DictReader(file):
            start_ms, nodes = round(float(row["start_s"]) * 1000), list(map(int, row["nodes"].split()))
            end_ms = round(float(row["end_s"]) * 1000) if row["end_s"] else math.inf
            if (row["kind"], start_ms) not in known and start_ms < loaded.end["now_ms"]:
                is_of_base = nodes == [BASE]
                by = f"the emulator's word, of {'the base' if is_of_base else f'{len(nodes)} nodes'}"
                began_ms = [start_ms - (0 if is_of_base else UNNOTICED_MS), start_ms]
                outage = {"kind": row["kind"], "by": by, "nodes": nodes}
                loaded.events["outage"].append(outage | {"start_ms": began_ms, "end_ms": [end_ms] * 2})
