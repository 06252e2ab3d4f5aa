"""`meshjoin load`: how promptly a base in real time reports and answers, while clients work it hard."""

from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import typer
from typer import Option

from meshjoin.cli.text import print_table


def load(
    run: Annotated[
        Path | None,
        Option(help="The folder of a base that is running.", show_default="a new storm, in real time"),
    ] = None,
    nodes: Annotated[int, Option(min=20, help="In that storm.")] = 900,
    clients: Annotated[int, Option(min=0, help="That explain, preview and download without a pause.")] = 10,
    seconds: Annotated[int, Option(min=1, help="Of load. A new mesh takes six minutes to form first.")] = 300,
) -> None:
    """Load a base, and time its reports and answers. Exits 1 if a report is late, or p99 is over 200 ms."""
    import numpy as np

    from meshjoin.lab.load import measure, storm_in_real_time

    with ExitStack() as stack:
        if run is None:
            scratch = Path(stack.enter_context(TemporaryDirectory(prefix="meshjoin-load-")))
            run = stack.enter_context(storm_in_real_time(scratch, nodes, seconds))
        figures = measure(run, clients, seconds)
    rows = [
        [kind, len(times_ms), *(f"{ms:,.0f}" for ms in np.percentile(times_ms, [50, 99, 100]))]
        for kind, times_ms in (figures.ordinary | figures.heavy).items()
    ]
    print_table(["request", "count", "p50 ms", "p99 ms", "most ms"], rows)
    slowest_s = max(figures.delays_ms, default=0) / 1000
    print(
        f"{len(figures.delays_ms):,} first reports with {figures.rows:,} rows: {figures.late} late, "
        f"{figures.incomplete} incomplete, the slowest after {slowest_s:.1f} s."
    )
    print(f"Ordinary requests: p99 {figures.p99_ms:.0f} ms.")
    raise typer.Exit(0 if figures.meets_the_goal else 1)
