"""`meshjoin bench`: measure the engine on generated scenarios, and show tables and plots."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.run import Cluster
from meshjoin.cli.text import print_table


class SuiteName(StrEnum):
    WEATHER = "weather"
    FAMILY = "family"
    FUTILE = "futile"
    RETRIES = "retries"
    SENSITIVITY = "sensitivity"
    GROWTH = "growth"
    SPEED = "speed"
    ADMISSION = "admission"


def bench(
    suites: Annotated[list[SuiteName] | None, Argument(help="Which suites.", show_default="all")] = None,
    out: Annotated[Path, Option(help="The folder for results.md and the plots.")] = Path("runs/bench"),
    quick: Annotated[bool, Option("--quick", help="Small meshes and few points.")] = False,
    against: Annotated[
        Path | None, Option(help="A checkout of another version, for the weather suite to compare with.")
    ] = None,
    seed: Annotated[int, Option(min=1, help="The first seed: another gives fresh scenarios.")] = 1,
    workers: Annotated[int | None, Option(min=1, help="Processes to use.", show_default="all cores")] = None,
    cluster: Cluster = None,
) -> None:
    """Generate, simulate and verify each suite's runs. Exits 1 if any of them breaks a promise."""
    from rich.console import Console
    from rich.progress import track

    from meshjoin.lab.bench.exhibits import Table
    from meshjoin.lab.bench.runner import REPORT_NAME, Bench
    from meshjoin.lab.bench.suite import Options
    from meshjoin.lab.spread import on_cluster, on_local_cores

    if against and not (against / "src" / "meshjoin").is_dir():
        raise typer.BadParameter(f"{against} is not a checkout of meshjoin", param_hint="--against")
    out.mkdir(parents=True, exist_ok=True)
    runs = Bench(suites or list(SuiteName), Options(quick, against, seed))
    ended = runs.run(on_cluster(cluster) if cluster else on_local_cores(workers))
    for _ in track(ended, f"{len(runs.jobs)} runs", len(runs.jobs), console=Console(stderr=True)):
        pass
    for table in (exhibit for exhibit in runs.write(out) if isinstance(exhibit, Table)):
        print(f"\n{table.title}")
        print_table(table.header, table.cells, indent="  ")
    print(f"\nTables and plots: {out / REPORT_NAME}")
    raise typer.Exit(1 if runs.problems else 0)
