"""`meshjoin fleet`: change the nodes and the sensor tables of a running deployment."""

from typing import Annotated, Any

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.service import USUAL_PERIOD_S, tables_of
from meshjoin.cli.text import clock, listed, print_json, print_rows, print_table
from meshjoin.deployment import WIDE_BITS

app = typer.Typer(no_args_is_help=True, help="Change the nodes and sensor tables of a running deployment.")

Node = Annotated[int, Argument(help="Its id.")]
Nodes = Annotated[list[int], Argument(help="Their ids.")]
Metres = Annotated[
    tuple[float, float] | None, Option("--xy", metavar="X Y", help="In metres, as in nodes.csv.")
]
Degrees = Annotated[
    tuple[float, float] | None, Option("--at", metavar="LATITUDE LONGITUDE", help="In degrees.")
]
Cells = Annotated[
    list[str] | None, Option("--set", metavar="COLUMN=VALUE", help="A column of nodes.csv. May be repeated.")
]


@app.command()
def add(
    node: Node,
    kind: Annotated[str, Argument(help="A sensor table, relay or gateway.")],
    metres: Metres = None,
    degrees: Degrees = None,
    cells: Cells = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add a node that has been switched on. Columns that are not set are NULL."""
    _change(run, as_json, {"do": "add", "node": node, "kind": kind, **_described(metres, degrees, cells)})


@app.command()
def move(
    node: Node,
    metres: Metres = None,
    degrees: Degrees = None,
    cells: Cells = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Give a node another place, or other values in its columns."""
    if not (metres or degrees or cells):
        raise typer.BadParameter("give --at, --xy or --set")
    _change(run, as_json, {"do": "move", "node": node, **_described(metres, degrees, cells)})


@app.command()
def retire(nodes: Nodes, run: Run = None, as_json: Json = False) -> None:
    """Take nodes out of the fleet for good. Earlier windows keep their readings."""
    _change(run, as_json, *({"do": "retire", "node": node} for node in nodes))


@app.command()
def replace(
    node: Node, by: Annotated[int, Argument(help="The new one's id.")], run: Run = None, as_json: Json = False
) -> None:
    """Retire a node, and add another of its kind in its place."""
    _change(run, as_json, {"do": "replace", "node": node, "by": by})


@app.command()
def battery(
    nodes: Nodes,
    joules: Annotated[int | None, Option(min=1, help="What each holds.", show_default="as its last")] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Record that nodes have just been given new batteries."""
    _change(run, as_json, *({"do": "battery", "node": node, "joules": joules} for node in nodes))


@app.command()
def add_table(
    name: Annotated[str, Argument(help="The kind of its nodes.")],
    column: Annotated[
        list[str],
        Option(
            metavar="NAME:PLACES",
            help="What they measure, such as metres:2. Add :wide for values past 16 bits.",
        ),
    ],
    period: Annotated[int, Option(min=1, max=86_400, help="How often, in seconds.")] = USUAL_PERIOD_S,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add a sensor table, which has no readings until it has nodes."""
    [table] = tables_of([f"{name}.{each.removeprefix(f'{name}.')}" for each in column], []).values()
    columns = {each.name: f"DECIMAL({each.precision},{each.scale})" for each in table.columns}
    wide = [each.name for each in table.columns if each.bits == WIDE_BITS]
    step = {"do": "add table", "name": name, "period_s": period, "columns": columns, "wide": wide}
    _change(run, as_json, step)


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List every node that there has been."""
    with connect(run) as mesh:
        stations = mesh.deployment().stations
    if as_json:
        return print_json(stations)
    rows = (
        (s.node, s.kind, "retired" if s.retired else "in use", s.x, s.y, *s.static.values()) for s in stations
    )
    return print_rows(("node", "kind", "state", "x", "y", *stations[0].static), rows)


@app.command()
def history(run: Run = None, as_json: Json = False) -> None:
    """List the changes, oldest first."""
    with connect(run) as mesh:
        changes, began = mesh.fleet_changes(), mesh.deployment().start
    if as_json:
        return print_json(changes)
    rows = []
    for change in changes:
        when = clock(change.applies_from_ms + 999, began)
        rows += [(when, f"table {name}", "added") for name in change.tables]
        for each in change.stations:
            state = f"{each.kind} at {each.x}, {each.y}" + ", new battery" * (
                each.node in change.new_batteries
            )
            rows.append((when, f"node {each.node}", "retired" if each.retired else state))
    return print_table(("for windows ending from", "what", "is"), rows)


def _described(metres: Metres, degrees: Degrees, cells: Cells) -> dict[str, Any]:
    if bad := next((each for each in cells or () if "=" not in each), None):
        raise typer.BadParameter(f"{bad!r} is not COLUMN=VALUE", param_hint="--set")
    place = [
        *zip("xy", metres or (), strict=False),
        *zip(("latitude", "longitude"), degrees or (), strict=False),
    ]
    return dict(place, static=dict(each.partition("=")[::2] for each in cells or ()))


def _change(run: Run, as_json: bool, *steps: dict[str, Any]) -> None:
    with connect(run) as mesh:
        began, change = mesh.deployment().start, mesh.change_fleet(*steps)
    if as_json:
        print_json(change)
    elif change.version is None:
        print("The fleet is like that already, or this very change has been made before.")
    else:
        print(f"Done, for the windows that end at {clock(change.applies_from_ms + 999, began)} or later.")
        if change.first_windows_ms:
            print(f"It bears on {listed(list(change.first_windows_ms))}.")
    if not as_json:
        for name, why in (change.unfit or {}).items():
            print(f"Warning: {name} no longer fits the fleet: {why}.")
        if change.unfit is None:
            print("The queries are still being judged: `meshjoin status` will name any that no longer fit.")
