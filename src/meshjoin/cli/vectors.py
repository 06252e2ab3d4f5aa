"""`meshjoin vectors`: record what one node does, to test a port against."""

import json
import tempfile
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option


def vectors(
    scenario: Annotated[Path, Argument(help="The scenario's folder.")],
    node: Annotated[int, Option(help="The id of a battery node.")],
    out: Annotated[Path, Option(help="A new file, for lines of JSON.")],
    until: Annotated[int | None, Option(min=0, help="In seconds.", show_default="the end")] = None,
    seed: Annotated[int, Option(min=0)] = 1,
) -> None:
    """Record one node's events, with the frames and writes to flash that answer each: a test for a port."""
    from meshjoin.lab.vectors import record
    from meshjoin.scenario.read import read_scenario

    deployment = (played := read_scenario(scenario)).deployment
    if node not in deployment.registry.nodes_at(deployment.on_battery):
        raise typer.BadParameter(f"the scenario has no battery node {node}", param_hint="--node")
    until_ms = deployment.settings.finish_ms if until is None else 1000 * until
    with out.open("x") as file, tempfile.TemporaryDirectory(prefix="meshjoin-vectors-") as scratch:
        lines = record(played, node, Path(scratch, "run"), seed, until_ms)
        file.writelines(f"{json.dumps(line)}\n" for line in lines)
    frames = sum(len(line["frames"]) for line in lines[1:])
    print(f"{len(lines) - 1:,} events and {frames:,} frames are in {out}")
