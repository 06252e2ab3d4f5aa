"""`meshjoin node`: change a deployment's fleet."""

from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Run, connect

app = typer.Typer(no_args_is_help=True, help="Add and retire the nodes of a deployment that is served.")

APPLIES = "That applies to the windows that end two minutes or more after the base has taken it up."
Metres = Annotated[int, Option(help="In metres, as in nodes.csv.")]


@app.command()
def add(
    kind: Annotated[str, Argument(help="A sensor table, or relay.")],
    x: Metres,
    y: Metres,
    node: Annotated[int | None, Option("--id", show_default="the next")] = None,
    cells: Annotated[
        list[str] | None, Option("--set", metavar="COLUMN=VALUE", help="Others are NULL.")
    ] = None,
    run: Run = None,
) -> None:
    """Add a node."""
    with connect(run) as mesh:
        added = mesh.add_node(kind, x, y, node, dict(each.partition("=")[::2] for each in cells or ()))
    print(f"Added node {added.node}. {APPLIES}")


@app.command()
def retire(node: int, run: Run = None) -> None:
    """Retire a node. Earlier windows keep its readings."""
    with connect(run) as mesh:
        mesh.retire_node(node)
    print(f"Retired node {node}. {APPLIES}")
