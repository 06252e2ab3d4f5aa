"""`meshjoin soak`: days of storms and faults on a small mesh, with memory weighed along the way."""

from __future__ import annotations

import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

if TYPE_CHECKING:
    from meshjoin.lab.soak import Weighing

MOST_SHOWN = 10  # broken promises
HEADINGS = ("hours", "node RAM, B", "node objects, B", "base objects, B", "open windows")


def soak(
    hours: Annotated[float, Option(min=0.5, max=1e5, help="How long, in mesh time.")] = 72,
    seed: Annotated[int, Option(min=0)] = 1,
    keep: Annotated[Path | None, Option(help="A new folder for the scenario and the run.")] = None,
) -> None:
    """Simulate days of storms and faults, with logs and counters wrapping. Exits 1 if a promise breaks."""
    from meshjoin.lab import soak as lab

    print(*(f"{heading:>16}" for heading in HEADINGS))
    with tempfile.TemporaryDirectory(prefix="meshjoin-soak-") as scratch:
        soaked = lab.soak(hours, keep or Path(scratch), seed, _show)
    verdict, delivery = soaked.verdict, soaked.verdict.delivery
    print(
        f"{soaked.faults} faults, {verdict.frames:,} frames, {delivery.windows:,} windows: "
        f"{delivery.complete_at_first:,} complete at first, {delivery.complete_at_last:,} in the end. "
        f"Peak node RAM {verdict.peak_ram_bytes:,} bytes."
    )
    print(*verdict.violations[:MOST_SHOWN] or ["Every promise holds."], sep="\n")
    raise typer.Exit(0 if verdict.ok else 1)


def _show(weighing: Weighing) -> None:
    print(*(f"{figure:>16,}" for figure in weighing), flush=True)
