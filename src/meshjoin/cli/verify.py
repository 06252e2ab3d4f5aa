"""`meshjoin verify`: check a run against the promises, and print its figures."""

from __future__ import annotations

import json
import math
import os
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.verify.violation import Promise

if TYPE_CHECKING:
    from meshjoin.verify.verdict import Verdict

MOST_SHOWN = 5  # for each promise; --json gives all
MOST_THREADS = 8


def verify(
    scenario: Annotated[Path, Argument(help="The scenario folder.")],
    run: Annotated[
        Path, Argument(help="The run folder that came of it, or the deployment on which it was emulated.")
    ],
    also_faults: Annotated[
        Path | None, Option(help="Faults that neither the scenario nor outages.csv lists.")
    ] = None,
    emulator: Annotated[
        Path | None, Option(help="For a deployment, the --out of `emulate`.", show_default="RUN/emulator")
    ] = None,
    snapshots: Annotated[
        int, Option(min=0, help="For a deployment, how many times a snapshot of its store was put back.")
    ] = 0,
    as_json: Annotated[bool, Option("--json", help="Print the verdict as JSON.")] = False,
) -> None:
    """Check that a run kept every promise. Exits 1 if it did not."""
    from rich.console import Console

    from meshjoin.emulator.gateways.export import export
    from meshjoin.emulator.upgrade import scenario_of
    from meshjoin.scenario.read import as_it_happened, read_faults, read_scenario
    from meshjoin.service.folder import CONFIG_NAME, Folder
    from meshjoin.verify.verdict import verify as verify_run

    with Console(stderr=True).status("Checking the run"), ExitStack() as held:
        if (run / CONFIG_NAME).exists():
            deployed, run = Folder.open(run), Path(held.enter_context(TemporaryDirectory(prefix="meshjoin-")))
            planned = loaded = export(
                read_scenario(scenario),
                deployed,
                emulator or deployed.path / "emulator",
                run,
                snapshots=snapshots,
            )
        else:
            planned = scenario_of(run, scenario)
            loaded = as_it_happened(planned, run)
        faults = read_faults(also_faults, loaded.deployment) if also_faults else ()
        verdict = verify_run(loaded, run, faults, threads=min(os.cpu_count() or 1, MOST_THREADS))
    print(_as_json(verdict) if as_json else _as_text(verdict))
    if not as_json and (outages := len(loaded.faults) - len(planned.faults)):
        print(f"Outages  {outages} in outages.csv, allowed for as if the scenario had planned them")
    raise typer.Exit(0 if verdict.ok else 1)


def _as_json(verdict: Verdict) -> str:
    document = asdict(verdict)
    document["energy"]["days"] = verdict.energy.days if math.isfinite(verdict.energy.days) else None
    return json.dumps({"ok": verdict.ok} | document)


def _as_text(verdict: Verdict) -> str:
    broken, energy, delivery = verdict.broken(), verdict.energy, verdict.delivery
    lines = []
    for number, promise in enumerate(Promise, start=1):
        details = broken.get(promise, [])
        lines.append(f"{number}. {promise:<24}{f'BROKEN, {len(details)} findings' if details else 'holds'}")
        lines += [f"     {detail}" for detail in details[:MOST_SHOWN]]
    lines += [
        "",
        f"Windows  {delivery.windows:,} reported, {delivery.complete_at_first:,} complete at once, "
        f"{delivery.complete_at_last:,} in the end, after {delivery.revisions:,} revisions",
        f"Delay    p50 {delivery.delay_p50_ms / 1000:.1f} s, p99 {delivery.delay_p99_ms / 1000:.1f} s, "
        f"most {delivery.delay_max_ms / 1000:.1f} s",
        f"Battery  {energy.days:.0f} days until node {energy.first_to_die} is empty",
        f"Radio    {energy.radio_j:.1f} J after warm-up; hottest node {energy.hottest_mw:.3f} mW, "
        f"median {energy.median_mw:.3f} mW; {verdict.frames:,} frames in all",
        f"Air      {verdict.duty}",
        f"Memory   at most {verdict.peak_ram_bytes:,} bytes at a node",
    ]
    return "\n".join([*lines, *verdict.caveats])
