"""An independent check of a served base, from outside. See docs/checks.md.

    python -m tests.outside.drill here FOLDER

The other commands are the steps of a drill on several machines, whose faults somebody else brings about.
"""

from pathlib import Path
from random import Random
from typing import Annotated

import typer

from tests.outside.clients import Operator
from tests.outside.drill import basin, recorder, verdict
from tests.outside.drill.checker import DrillCheck
from tests.outside.drill.failover import Failover
from tests.outside.drill.saboteur import NodeSaboteur
from tests.outside.record import Pen
from tests.outside.verdict import Verdict, verdict_of

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)
WEBHOOK_PORT = 8500


@app.command()
def here(folder: Path, seed: int = 1, nodes: int = 100, speed: float = 8, doctored: bool = False) -> None:
    """All of it on this machine. If FOLDER holds a record, that is only checked."""
    _say(verdict.judge(verdict.Drill(seed, nodes, speed, doctored=doctored), folder))


@app.command()
def prepare(folder: Path, gateway: str, seed: int = 1, nodes: int = 1_000, queries: int = 40) -> None:
    """Makes the scenario, the deployment and a certificate. Copy FOLDER to every machine."""
    basin.prepare(folder, seed, nodes, queries, gateway)


@app.command()
def record(
    folder: Path,
    urls: list[str],
    own_address: Annotated[str, typer.Option(help="Where the bases can reach this machine.")],
    quiet_from_s: Annotated[int, typer.Option(help="Mesh time, by which every fault must be over.")] = 720,
    strike_nodes: Annotated[bool, typer.Option(help="Also inject every kind of fault into nodes.")] = False,
    seed: int = 1,
) -> None:
    """Submits the queries, and records until ten minutes after the last fault."""

    def harm(api: Failover, pen: Pen, operator: Operator) -> int:
        saboteur = NodeSaboteur(api, pen, folder, 0, operator, Random(f"{seed}/faults"))
        span_ms = basin.WARMUP_S * 1000, (quiet_from_s - 120) * 1000
        return max(quiet_from_s * 1000, saboteur.strike_nodes(*span_ms) if strike_nodes else 0)

    recorder.record(folder, urls, (own_address, WEBHOOK_PORT), seed, harm)


@app.command()
def judge(
    folder: Path,
    store_down: Annotated[tuple[float, float], typer.Option(help="From and until, in Unix time.")] = (0, 0),
) -> None:
    """Once the emulator has stopped, and its folder is FOLDER/run. Put the bases' output in FOLDER/*.log."""
    loaded = verdict.load(folder)
    verdict.add_the_emulators_outages(loaded)
    loaded.events["downtime"].append(dict(zip(("from_s", "until_s"), store_down, strict=True)))
    _say(verdict_of(DrillCheck(loaded)))


def _say(found: Verdict) -> None:
    print(found.text)
    raise typer.Exit(0 if found.ok else 1)


if __name__ == "__main__":
    app()
