"""`meshjoin swarm`: hunt for broken promises over many random scenarios."""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from meshjoin.cli.run import Cluster

if TYPE_CHECKING:
    from meshjoin.lab.swarm import Outcome

MOST_SHOWN = 3  # problems for each failing seed


def swarm(
    count: Annotated[int, Option(min=1, help="How many seeds to try.")] = 100,
    first: Annotated[int, Option(min=0, help="The first of them.")] = 1,
    seed: Annotated[int | None, Option(min=0, help="Run this one seed, in this process.")] = None,
    keep: Annotated[Path | None, Option(help="With --seed: a new folder for its scenario and run.")] = None,
    full_size: Annotated[bool, Option("--full-size", help="900 nodes, instead of 8 to 80.")] = False,
    workers: Annotated[int | None, Option(min=1, help="Processes to use.", show_default="all cores")] = None,
    cluster: Cluster = None,
    as_json: Annotated[bool, Option("--json", help="Print a line of JSON for each seed.")] = False,
) -> None:
    """Draw a map, queries, weather and faults from each seed; simulate; verify. Exits 1 if any fails."""
    from meshjoin.lab import swarm as lab
    from meshjoin.lab.spread import on_cluster, on_local_cores

    if keep and (seed is None or keep.exists()):
        raise typer.BadParameter("needs --seed, and a folder that does not exist yet", param_hint="--keep")
    if seed is None:
        mapper = on_cluster(cluster) if cluster else on_local_cores(workers)
        outcomes = lab.swarm(range(first, first + count), mapper, full_size)
    else:
        outcomes, count = (lab.run_seed(each, full_size, keep) for each in [seed]), 1
    raise typer.Exit(0 if follow(outcomes, count, as_json) else 1)


def follow(outcomes: Iterable[Outcome], count: int, as_json: bool) -> bool:
    """Shows progress, and each failure as it comes. True if every seed passed."""
    from rich.console import Console
    from rich.progress import track

    done = []
    for outcome in track(outcomes, "Swarming", count, console=Console(stderr=True), transient=True):
        done.append(outcome)
        if as_json:
            print(json.dumps({"ok": outcome.ok} | asdict(outcome)), flush=True)
        elif not outcome.ok:
            print(f"Seed {outcome.seed} FAILED: {outcome.summary}")
            print(*(f"  {problem}" for problem in outcome.problems[:MOST_SHOWN]), sep="\n")
            print(f"  Replay: {outcome.replay_command}", flush=True)
    failed = sorted(outcome.seed for outcome in done if not outcome.ok)
    if not as_json:
        windows, complete = sum(o.windows for o in done), sum(o.complete_at_first for o in done)
        print(f"{len(done) - len(failed)} of {len(done)} seeds passed.", end=" ")
        print(f"{windows:,} windows, {complete:,} of them complete at their first report.")
        if failed:
            print("Failed:", *failed)
    return not failed
