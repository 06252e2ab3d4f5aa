"""`meshjoin swarm`: hunt for broken promises over many random scenarios."""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import asdict
from functools import partial
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.run import Cluster

if TYPE_CHECKING:
    from meshjoin.lab.swarm import Outcome

FAILURES = Path("runs/failed-seeds")


def swarm(
    saved: Annotated[
        list[Path] | None,
        Argument(exists=True, metavar="[PATH]...", help="For --replay: saved trials, or folders of them."),
    ] = None,
    count: Annotated[int, Option(min=1, help="How many seeds to try.")] = 100,
    first: Annotated[int, Option(min=0, help="The first of them.")] = 1,
    seed: Annotated[int | None, Option(min=0, help="Run this one seed, in this process.")] = None,
    replay: Annotated[bool, Option("--replay", help="Run saved trials, instead of drawing any.")] = False,
    air_seed: Annotated[
        list[int] | None, Option(min=0, help="Replay with this seed for the air. Repeatable.")
    ] = None,
    keep: Annotated[Path | None, Option(help="A new folder for the one trial's scenario and run.")] = None,
    failures: Annotated[Path, Option(help="Where to save the scenarios of seeds that fail.")] = FAILURES,
    save: Annotated[Path | None, Option(help="Save every seed's scenario here instead, to --replay.")] = None,
    compare: Annotated[
        tuple[Path, Path] | None,
        Option(exists=True, dir_okay=False, help="Run nothing, and compare two files that --json wrote."),
    ] = None,
    # Gains the lateness that only large meshes show: at fc189c9, in 9 of 70 trials, against none of 300 small
    # ones. Off, since each takes minutes. Turn it on after any change to the traffic.
    # See journal/decisions/lateness.md.
    full_size: Annotated[
        bool,
        Option("--full-size", help="900 nodes, instead of 8 to 80. This also picks among a folder's trials."),
    ] = False,
    # Gains late trials: one in three at 26dd028, against one in twelve of all large ones. Off, as for
    # --full-size. Turn it on to judge a change to repair. See journal/decisions/measuring-the-wait.md.
    hard: Annotated[
        bool, Option("--hard", help="As --full-size, but only the seeds that draw several kinds of trouble.")
    ] = False,
    # Gains the inputs that wrong answers have come from. The gain was not measured. Off, so that each seed
    # keeps its meaning. Turn it on after a change to SQL, rounds or logs.
    # See journal/decisions/odd-trials.md.
    odd: Annotated[
        bool,
        Option("--odd", help="Add uneven sampling, unusual SQL, changes of round length and long absences."),
    ] = False,
    # Gains trials of failover between gateways. Off, so that each seed keeps its meaning. Turn it on after a
    # change to gateways, routing or repair. See journal/decisions/several-gateways.md.
    gateways: Annotated[
        bool, Option("--gateways", help="Add one to four gateways, and faults of them and their wires.")
    ] = False,
    # Gains alarms that fetch their evidence, over sensors that skip and fail. Off, so that each seed keeps
    # its meaning. Turn it on after a change to alarms. See journal/decisions/measured-all-clear.md.
    floods: Annotated[
        bool, Option("--floods", help="Try alarms instead, on sensors that skip and fail.")
    ] = False,
    # Gains rules with traps, judged by what they were meant for. Off, so that each seed keeps its meaning.
    # Turn it on after a change to when alarms clear. See journal/decisions/all-clear-by-trial.md.
    intents: Annotated[
        bool, Option("--intents", help="Try alarms instead, against what each rule was meant for.")
    ] = False,
    # Gains marks, archives and queries over reports. Off, so that each seed keeps its meaning. Turn it on
    # after a change to those, or to how a text is renewed. See journal/decisions/marks.md.
    desk: Annotated[
        bool, Option("--desk", help="Try marks, archives and queries over reports instead.")
    ] = False,
    # Gains collisions, and the price of listening. Off, so that each seed keeps its meaning. Turn it on after
    # any change to the traffic. See journal/decisions/sampled-radio.md.
    sampled: Annotated[
        bool, Option("--sampled", help="Play each trial, drawn or saved, on a radio that collides.")
    ] = False,
    # Gains clocks that drift, and reboots without the time. Off, so that each seed keeps its meaning. Turn it
    # on after a change to the log, to timers or to the traffic. See journal/decisions/clocks.md.
    drift: Annotated[bool, Option("--drift", help="Let clocks drift, and add faults that try them.")] = False,
    workers: Annotated[int | None, Option(min=1, help="Processes to use.", show_default="all cores")] = None,
    cluster: Cluster = None,
    as_json: Annotated[bool, Option("--json", help="Print a line of JSON for each seed.")] = False,
) -> None:
    """Draw a map, queries, weather and faults from each seed; simulate; verify. Exits 1 if any fails."""
    from meshjoin.lab import swarm as lab
    from meshjoin.lab.archive import archives_in
    from meshjoin.lab.desk import run_desk_seed
    from meshjoin.lab.draw import hard_seeds
    from meshjoin.lab.figures import comparison
    from meshjoin.lab.floods import run_flood_seed
    from meshjoin.lab.intents import run_intent_seed
    from meshjoin.lab.spread import on_cluster, on_local_cores

    if compare:
        print(comparison(*compare))
        return
    full_size |= hard
    archives = [
        each for path in saved or () for each in (archives_in(path, full_size) if path.is_dir() else [path])
    ]
    air_seeds: list[int | None] = [*air_seed] if air_seed else [None]
    replays = [lab.Replay(archive, each, sampled) for archive in archives for each in air_seeds]
    if (replay or saved or air_seed) and not (replay and replays):
        raise typer.BadParameter("needs saved trials, and they and --air-seed need it", param_hint="--replay")
    if keep and (keep.exists() or (len(replays) != 1 if replay else seed is None)):
        raise typer.BadParameter(
            "needs --seed or one trial to --replay, and a new folder", param_hint="--keep"
        )
    if odd and (full_size or replay):
        raise typer.BadParameter(
            "draws small trials, so it goes with neither --full-size nor --replay", param_hint="--odd"
        )
    if (save or gateways or drift) and replay:
        option = "--save" if save else "--gateways" if gateways else "--drift"
        raise typer.BadParameter("is for trials that are drawn, not for --replay", param_hint=option)
    if (floods or desk) and (floods == desk or full_size or replay or odd or gateways or sampled or save):
        raise typer.BadParameter(
            "draws trials of its own, which no other option changes but --drift",
            param_hint="--floods" if floods else "--desk",
        )
    if intents and (floods or desk or drift or full_size or replay or odd or gateways or sampled or save):
        raise typer.BadParameter(
            "draws trials of its own, which no other option changes", param_hint="--intents"
        )
    mapper = on_cluster(cluster) if cluster else on_local_cores(workers)
    outcomes: Iterable[Outcome]
    run_own = partial(run_flood_seed if floods else run_desk_seed, drifts=drift) if floods or desk else None
    run_own = partial(run_intent_seed) if intents else run_own
    if run_own and seed is None:
        outcomes = mapper(run_own, range(first, first + count))
    elif run_own:
        outcomes, count = [run_own(seed or 0, keep)], 1
    elif len(replays) == 1:
        outcomes, count = [lab.run_saved(replays[0], keep)], 1
    elif replays:
        outcomes, count = mapper(lab.run_saved, replays), len(replays)
    elif seed is not None:
        outcomes, count = [lab.run_seed(seed, full_size, keep, odd, bool(save), gateways, sampled, drift)], 1
    else:
        seeds = islice(hard_seeds(first), count) if hard else range(first, first + count)
        outcomes = lab.swarm(seeds, mapper, full_size, odd, bool(save), gateways, sampled, drift)
    raise typer.Exit(0 if follow(outcomes, count, as_json, save or failures) else 1)


def follow(outcomes: Iterable[Outcome], count: int, as_json: bool, failures: Path = FAILURES) -> bool:
    """Shows progress, and saves and shows each failure as it comes. True if every seed passed."""
    from rich.console import Console
    from rich.progress import track

    from meshjoin.lab.figures import Measured, distribution

    done = []
    for outcome in track(outcomes, "Swarming", count, console=Console(stderr=True), transient=True):
        done.append(outcome)
        saved = _save(outcome, failures)
        if as_json:
            facts = asdict(outcome) | {"archive": saved and str(saved), "reason": outcome.reason}
            print(json.dumps({"ok": outcome.ok} | facts, default=str), flush=True)
        elif not outcome.ok:
            lines = [f"{outcome.name} FAILED: {outcome.reason}", outcome.summary]
            if count == 1:
                lines += outcome.problems
            if saved:
                lines.append(f"Replay: meshjoin swarm --replay {saved} --keep runs/seed-{outcome.seed}")
            print(*lines, sep="\n  ", flush=True)
    failed = [o.replay or o.seed for o in sorted(done, key=lambda o: (o.seed, o.name)) if not o.ok]
    if not as_json:
        windows, complete = sum(o.windows for o in done), sum(o.complete_at_first for o in done)
        print(f"{len(done) - len(failed)} of {len(done)} seeds passed.", end=" ")
        print(f"{windows:,} windows, {complete:,} of them complete at their first report.")
        if not windows or any(o.waits for o in done):  # trials of floods and of the desk measure none
            print(distribution([Measured(o.waits, o.hottest_mw, o.radio_j) for o in done]))
        if failed:
            print("Failed:", *failed, sep="\n  " if done[0].replay else " ")
    return not failed


def _save(outcome: Outcome, failures: Path) -> Path | None:
    from meshjoin.lab.archive import archive_name

    if outcome.archive is None:
        return None
    failures.mkdir(parents=True, exist_ok=True)
    options = outcome.full_size, outcome.is_odd, outcome.has_gateways, outcome.is_sampled, outcome.drifts
    path = failures / archive_name(outcome.seed, *options)
    path.write_bytes(outcome.archive)
    return path
