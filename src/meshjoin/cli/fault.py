"""`meshjoin fault`: harm a running mesh, through its emulator."""

import math
from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import clock, listed, print_json
from meshjoin.deployment import BASE
from meshjoin.scenario.model import FAULT_KINDS
from meshjoin.serve.errors import Unreachable

HEAL = "heal"


def fault(
    kind: Annotated[
        str, Argument(help=f"One of {', '.join(FAULT_KINDS)}; or {HEAL}, to end those with no --for.")
    ],
    nodes: Annotated[list[int] | None, Argument(help="Node ids. The base is 0.")] = None,
    area: Annotated[
        tuple[float, float, float] | None,
        Option(metavar="X Y RADIUS", help="Also every node but the base in this circle, in metres."),
    ] = None,
    duration_s: Annotated[
        float | None, Option("--for", min=1, help="Seconds of mesh time.", show_default="until healed")
    ] = None,
    back_s: Annotated[
        float | None, Option("--back", min=1, help="Seconds that a rollback undoes.", show_default="600")
    ] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Inject a fault. A crash is a real SIGKILL, and a pause a real SIGSTOP."""
    if kind not in (*FAULT_KINDS, HEAL):
        raise typer.BadParameter(f"choose from {', '.join(FAULT_KINDS)} or {HEAL}", param_hint="KIND")
    if kind == HEAL and (nodes or area or duration_s):
        raise typer.BadParameter("it ends every fault that has no end, and takes no nodes", param_hint=HEAL)
    with connect(run) as mesh:
        if kind == HEAL:
            healed = mesh.heal()
            return print_json(healed) if as_json else print(f"Healed {healed.faults} faults.")
        struck = list(nodes or [])
        if area:
            stations = mesh.deployment().stations[1:]
            struck += [s.node for s in stations if math.dist((s.x, s.y), area[:2]) <= area[2]]
        if not struck:
            raise typer.BadParameter("name some, or give an --area that holds some", param_hint="NODES")
        start = mesh.deployment().start
        try:
            begun = mesh.inject(kind, struck, duration_s, back_s)
        except Unreachable:
            if BASE not in struck or as_json:
                raise
            return print(f"{kind} of {listed(struck)}: the base went down before it could answer")
    until = "healed" if begun.end_ms is None else clock(begun.end_ms, start)
    text = f"{kind} of {listed(begun.nodes)} from {clock(begun.start_ms, start)} until {until}"
    return print_json(begun) if as_json else print(text)
