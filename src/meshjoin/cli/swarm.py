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

FAILURES = Path("runs/failed-seeds")


def swarm(
    count: Annotated[int, Option(min=1, help="How many seeds to try.")] = 100,
    first: Annotated[int, Option(min=0, help="The first of them.")] = 1,
    seed: Annotated[int | None, Option(min=0, help="Run this one seed, in this process.")] = None,
    replay: Annotated[Path | None, Option(help="Run this saved trial, instead of drawing any.")] = None,
    keep: Annotated[Path | None, Option(help="A new folder for the one trial's scenario and run.")] = None,
    failures: Annotated[Path, Option(help="Where to save the scenarios of seeds that fail.")] = FAILURES,
    full_size: Annotated[bool, Option("--full-size", help="900 nodes, instead of 8 to 80.")] = False,
    workers: Annotated[int | None, Option(min=1, help="Processes to use.", show_default="all cores")] = None,
    cluster: Cluster = None,
    as_json: Annotated[bool, Option("--json", help="Print a line of JSON for each seed.")] = False,
) -> None:
    """Draw a map, queries, weather and faults from each seed; simulate; verify. Exits 1 if any fails."""
    from meshjoin.lab import swarm as lab
    from meshjoin.lab.spread import on_cluster, on_local_cores

    if keep and ((seed is None and replay is None) or keep.exists()):
        raise typer.BadParameter("needs --seed or --replay, and a new folder", param_hint="--keep")
    outcomes: Iterable[Outcome]
    if replay is not None:
        outcomes, count = [lab.run_saved(replay, keep)], 1
    elif seed is not None:
        outcomes, count = [lab.run_seed(seed, full_size, keep)], 1
    else:
        mapper = on_cluster(cluster) if cluster else on_local_cores(workers)
        outcomes = lab.swarm(range(first, first + count), mapper, full_size)
    raise typer.Exit(0 if follow(outcomes, count, as_json, failures) else 1)


def follow(outcomes: Iterable[Outcome], count: int, as_json: bool, failures: Path = FAILURES) -> bool:
    """Shows progress, and saves and shows each failure as it comes. True if every seed passed."""
    from rich.console import Console
    from rich.progress import track

    done = []
    for outcome in track(outcomes, "Swarming", count, console=Console(stderr=True), transient=True):
        done.append(outcome)
        saved = _save(outcome, failures)
        if as_json:
            facts = asdict(outcome) | {"archive": saved and str(saved), "reason": outcome.reason}
            print(json.dumps({"ok": outcome.ok} | facts), flush=True)
        elif not outcome.ok:
            lines = [f"Seed {outcome.seed} FAILED: {outcome.reason}", outcome.summary]
            if count == 1:
                lines += outcome.problems
            if saved:
                lines.append(f"Replay: meshjoin swarm --replay {saved} --keep runs/seed-{outcome.seed}")
            print(*lines, sep="\n  ", flush=True)
    failed = sorted(outcome.seed for outcome in done if not outcome.ok)
    if not as_json:
        windows, complete = sum(o.windows for o in done), sum(o.complete_at_first for o in done)
        print(f"{len(done) - len(failed)} of {len(done)} seeds passed.", end=" ")
        print(f"{windows:,} windows, {complete:,} of them complete at their first report.")
        if failed:
            print("Failed:", *failed)
    return not failed


def _save(outcome: Outcome, failures: Path) -> Path | None:
    from meshjoin.lab.archive import SUFFIX

    if outcome.archive is None:
        return None
    failures.mkdir(parents=True, exist_ok=True)
    path = failures / f"{outcome.seed}{'-full' * outcome.full_size}{SUFFIX}"
    path.write_bytes(outcome.archive)
    return path
