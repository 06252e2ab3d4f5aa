"""`meshjoin fleet`: change the nodes and the sensor tables of a running deployment."""

from contextlib import closing
from datetime import datetime, timedelta
from itertools import groupby
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Argument, Option

from meshjoin import disk
from meshjoin.cli.remote import Json, Run, connect, reading
from meshjoin.cli.service import USUAL_PERIOD_S, tables_of
from meshjoin.cli.text import clock, listed, print_json, print_rows, print_table
from meshjoin.deployment import MAX_NODE_ID, WIDE_BITS

if TYPE_CHECKING:
    from meshjoin.serve.fleet_schemas import KeyState
    from meshjoin.service.folder import Folder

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
def retire(
    nodes: Nodes,
    stolen: Annotated[bool, Option("--stolen", help="Change the mesh's key, to shut them out.")] = False,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Take nodes out of the fleet for good. Earlier windows keep their readings."""
    _change(run, as_json, *({"do": "retire", "node": node, "stolen": stolen} for node in nodes))


@app.command()
def keys(run: Run = None, as_json: Json = False) -> None:
    """Say who is shut out as stolen, and list whoever has yet to get the new key."""
    with connect(run) as mesh:
        state, began, now_ms = mesh.keys(), mesh.deployment().start, mesh.status().now_ms
    return print_json(state) if as_json else _print_keys(state, began, now_ms)


@app.command()
def provision(
    folder: Annotated[Path, Argument(metavar="DIR", help="The deployment's folder.")],
    out: Annotated[Path, Option(help="The folder for the files, each named ID.keys.")],
    nodes: Annotated[
        list[int] | None,
        Argument(min=0, max=MAX_NODE_ID, help="Their ids.", show_default="all that are in use"),
    ] = None,
) -> None:
    """Write the keys that a node or a gateway is given with its firmware. Give each only its own."""
    from meshjoin.service.folder import Folder
    from meshjoin.wire.bulletin import Authority

    deployed = Folder.open(folder)
    authority, nodes = Authority(deployed.master), sorted(set(nodes or _in_use(deployed)))
    out.mkdir(mode=0o700, parents=True, exist_ok=True)
    for node in nodes:
        disk.put(out / f"{node}.keys", authority.identity(node).to_bytes(), mode=0o600)
    print(f"Wrote the keys of {len(nodes):,} to {out}. Delete each file once it has been loaded.")


def _in_use(deployed: "Folder") -> list[int]:
    """By its store, of any release, whether or not a base runs."""
    from meshjoin.base.catalog.fleet import with_changes
    from meshjoin.store.file import connect_to_read, damage_explained
    from meshjoin.store.lookups import table_versions
    from meshjoin.store.recovery import disk_errors_explained

    path = deployed.store_path
    with disk_errors_explained("read"), damage_explained(path), closing(connect_to_read(path)) as db:
        db.execute("BEGIN")
        deployment = with_changes(deployed.deployment, table_versions(db))
    return [each.node for each in deployment.stations if not each.is_absent]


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


@app.command()
def due(
    within: Annotated[
        float | None,
        Option(min=0, metavar="DAYS", help="How far to look.", show_default="to the season's end"),
    ] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """List the batteries that will run out, the soonest first, with their dates at the drain so far."""
    with connect(run) as mesh:
        status, deployment = mesh.status(), mesh.deployment()
    days = status.season_left_days if within is None else within
    stations, start = {each.node: each for each in deployment.stations}, deployment.start
    work: list[dict[str, Any]] = []
    for node in sorted((n for n in status.nodes if n.days_left <= days), key=lambda n: n.days_left):
        station, left = stations[node.node], timedelta(node.days_left, milliseconds=status.now_ms)
        when = {"days_left": node.days_left, "empty_on": start and str((start + left).date())}
        where = {"latitude": station.latitude, "longitude": station.longitude, "x": station.x, "y": station.y}
        work.append({"node": node.node, **when, "kind": station.kind, **where, "static": station.static})
    if as_json:
        return print_json(work)
    if not work:
        return print(f"No battery will run out within {days:,.0f} days.")
    rows = [{**each.pop("static"), **each} for each in work]
    header = [*work[0], *(name for name in rows[0] if name not in work[0])]
    return print_rows(header, ([row[name] for name in header] for row in rows))


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List every node that there has been."""
    with reading(run) as mesh:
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
    with reading(run) as mesh:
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
    elif change.version is None and change.keys:
        print("The fleet is like that already.")
    elif change.version is None:
        print("The fleet is like that already, or this very change has been made before.")
    else:
        print(f"Done, for the windows that end at {clock(change.applies_from_ms + 999, began)} or later.")
        if change.first_windows_ms:
            print(f"It bears on {listed(list(change.first_windows_ms))}.")
    if not as_json:
        for name, why in (change.unfit or {}).items():
            print(f"Warning: {name} no longer fits the fleet: {why}.")
        if change.warning:
            print(f"Warning: {change.warning}.")
        if change.unfit is None:
            print("The queries are still being judged: `meshjoin status` will name any that no longer fit.")
        if change.keys:
            _print_keys(change.keys, began, 0)


def _print_keys(state: "KeyState", began: datetime | None, now_ms: int) -> None:
    if not state.serial:
        print("No node has been retired as stolen, so the mesh has its first key.")
        return
    print(f"Shut out as stolen: {_runs(state.stolen)}.")
    if state.useless_from_ms is None or state.heard_from_ms is None:
        print("Warning: the stolen keys still work, until a gateway is connected and has the new one.")
        return
    useless, shown = (clock(ms + 999, began) for ms in (state.useless_from_ms, state.heard_from_ms))
    print(f"From {useless} their keys are useless wherever the new key has come.")
    print(f"Yet to show the new key: {_runs(state.lacking) or 'nobody'}.")
    if state.lacking and now_ms < state.heard_from_ms:
        print(f"Nodes show it from {shown} on: see `meshjoin fleet keys`.")


def _runs(nodes: list[int]) -> str:
    """Such as 1-4, 7."""
    runs = [[node for _, node in run] for _, run in groupby(enumerate(nodes), lambda each: each[1] - each[0])]
    return ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)
