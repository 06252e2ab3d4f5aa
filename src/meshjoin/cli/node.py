"""`meshjoin node`: change the fleet of a deployment whose base is stopped."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.service import Deployed
from meshjoin.cli.text import print_table

if TYPE_CHECKING:
    from meshjoin.service.fleet import Fleet

app = typer.Typer(
    no_args_is_help=True, help="Add, retire and list the nodes of a deployment that is stopped."
)

APPLIES = "That applies to the windows that end two minutes or more after the base's next start."
Metres = Annotated[int, Option(min=-20_000_000, max=20_000_000, help="In metres, as in nodes.csv.")]


@app.command()
def add(
    folder: Deployed,
    kind: Annotated[str, Argument(help="A sensor table, or relay.")],
    x: Metres,
    y: Metres,
    node: Annotated[int | None, Option("--id", show_default="the next")] = None,
    cells: Annotated[
        list[str] | None, Option("--set", metavar="COLUMN=VALUE", help="Others are NULL.")
    ] = None,
) -> None:
    """Add a node."""
    with _fleet(folder) as fleet:
        added = fleet.add(node, kind, x, y, dict(each.partition("=")[::2] for each in cells or ()))
    print(f"Added node {added.node}. {APPLIES}")


@app.command()
def retire(folder: Deployed, node: int) -> None:
    """Retire a node. Earlier windows keep its readings."""
    with _fleet(folder) as fleet:
        fleet.retire(node)
    print(f"Retired node {node}. {APPLIES}")


@app.command("list")
def list_(folder: Deployed) -> None:
    """List every node that there has been."""
    with _fleet(folder) as fleet:
        rows = [(s.node, s.kind, s.x, s.y, "retired" * s.is_absent) for s in fleet.deployment.stations]
    print_table(("node", "kind", "x", "y", ""), rows)


@contextmanager
def _fleet(path: Path) -> Iterator[Fleet]:
    from meshjoin.folder_lock import FolderLock
    from meshjoin.service.fleet import Fleet
    from meshjoin.service.folder import Folder

    folder = Folder.open(path)
    with closing(FolderLock(path)), closing(folder.open_store()) as store:
        yield Fleet(folder.deployment, store)
