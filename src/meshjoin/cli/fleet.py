"""`meshjoin fleet`: tell a running base what has been done to its nodes in the field."""

import json
from pathlib import Path
from typing import Annotated, Any

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import print_json, print_rows, start_of, when

app = typer.Typer(no_args_is_help=True, help="Add, move, retire and replace the nodes of a running mesh.")

Node = Annotated[int, Argument(help="The node's id.")]
Nodes = Annotated[list[int], Argument(help="Node ids.")]
At = Annotated[tuple[float, float] | None, Option(metavar="LATITUDE LONGITUDE", help="Its place.")]
Xy = Annotated[tuple[int, int] | None, Option(metavar="X Y", help="Or its place in metres, as in nodes.csv.")]
Cells = Annotated[list[str] | None, Option("--set", metavar="COLUMN=VALUE", help="A column of nodes.csv.")]
BatteryJ = Annotated[float | None, Option(help="The battery's capacity.", show_default="the usual")]


@app.command()
def add(
    node: Node,
    kind: Annotated[str, Argument(help="The table that it measures, or relay.")],
    at: At = None,
    xy: Xy = None,
    cells: Cells = None,
    battery_j: BatteryJ = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Put a node into service."""
    edit = {"action": "add", "node": node, "kind": kind, "battery_j": battery_j}
    _send(run, [edit | _placing(at, xy, cells)], as_json)


@app.command()
def move(
    node: Node, at: At = None, xy: Xy = None, cells: Cells = None, run: Run = None, as_json: Json = False
) -> None:
    """Give a node a new place, or new values in its columns."""
    if not (at or xy or cells):
        raise typer.BadParameter("give --at, --xy or --set", param_hint="--at")
    _send(run, [{"action": "move", "node": node} | _placing(at, xy, cells)], as_json)


@app.command()
def retire(nodes: Nodes, run: Run = None, as_json: Json = False) -> None:
    """Take nodes out of service. Later windows neither use their readings nor wait for them."""
    _send(run, [{"action": "retire", "node": node} for node in nodes], as_json)


@app.command()
def replace(
    node: Node,
    by: Annotated[int, Argument(help="The new node's id.")],
    cells: Cells = None,
    battery_j: BatteryJ = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Retire a node, and put another of its kind in its place, with its name and its other columns."""
    edit = {"action": "replace", "node": node, "by": by, "battery_j": battery_j}
    _send(run, [edit | _placing(None, None, cells)], as_json)


@app.command()
def battery(nodes: Nodes, battery_j: BatteryJ = None, run: Run = None, as_json: Json = False) -> None:
    """Record that nodes have been given new batteries."""
    _send(run, [{"action": "battery", "node": node, "battery_j": battery_j} for node in nodes], as_json)


@app.command()
def apply(
    file: Annotated[Path, Argument(help="A JSON list of edits, as the API takes them.")],
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Make many edits as one change, which costs the mesh no more than a single edit."""
    try:
        edits = json.loads(file.read_bytes())
    except ValueError as error:
        raise typer.BadParameter(f"it is not JSON: {error}", param_hint="FILE") from None
    _send(run, edits, as_json)


@app.command()
def history(run: Run = None, as_json: Json = False) -> None:
    """List every change since the mesh was installed."""
    with connect(run) as mesh:
        changes, start = mesh.fleet_changes(), start_of(mesh.deployment())
    if as_json:
        return print_json(changes)
    rows = []
    for change in changes:
        times = when(change.recorded_ms, start), when(change.from_ms, start)
        for edit in change.edits:
            details = edit.model_dump(exclude_defaults=True, exclude={"action", "node"})
            details |= details.pop("static", {})
            text = " ".join(f"{name}={value}" for name, value in details.items())
            rows.append((*times, edit.action, edit.node, text))
    return print_rows(("recorded", "windows from", "edit", "node", "details"), rows)


def _placing(
    at: tuple[float, float] | None, xy: tuple[int, int] | None, cells: list[str] | None
) -> dict[str, Any]:
    if any("=" not in cell for cell in cells or ()):
        raise typer.BadParameter("must look like name=Alder Ford", param_hint="--set")
    place = [*zip(("latitude", "longitude"), at or (), strict=False), *zip("xy", xy or (), strict=False)]
    return dict(place) | {"static": dict(cell.split("=", 1) for cell in cells or ())}


def _send(run: str | None, edits: list[dict[str, Any]], as_json: bool) -> None:
    with connect(run) as mesh:
        change, start = mesh.change_fleet(edits), start_of(mesh.deployment())
    if as_json:
        print_json(change)
    elif all(edit.action == "battery" for edit in change.edits):
        print("Recorded. The forecast starts afresh from a full battery.")
    else:
        print(f"Recorded. Windows that start at {when(change.from_ms, start)} or later have the new fleet.")
