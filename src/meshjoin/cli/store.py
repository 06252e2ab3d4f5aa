"""`meshjoin backup` and `meshjoin restore`, which work while a base runs."""

from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

StoreUrl = Annotated[
    str | None,
    Option(
        "--store",
        metavar="URL",
        envvar="MESHJOIN_STORE",
        help="postgresql://USER@HOST/DATABASE, or a SQLite file.",
        show_default="the one that was last served; at first base.sqlite in the folder",
    ),
]
DeploymentFolder = Annotated[Path, Argument(help="A folder that `meshjoin init` has made.")]


def backup(
    folder: DeploymentFolder,
    file: Annotated[Path, Argument(help="The file to make. It must not exist.")],
    store: StoreUrl = None,
) -> None:
    """Copy the store, as it is at one moment, to a file. The base goes on meanwhile."""
    from meshjoin.base.store import Database
    from meshjoin.base.store.backup import back_up
    from meshjoin.station.folder import store_of

    with closing(Database(store or store_of(folder))) as database:
        back_up(database, file)
    print(
        f"{file}: {file.stat().st_size / 1e6:,.1f} MB, from {database.name}. Keep a copy of {folder} with it."
    )


def restore(
    folder: DeploymentFolder,
    file: Annotated[Path, Argument(help="A file that `meshjoin backup` has made.")],
    store: StoreUrl = None,
    yes: Annotated[bool, Option("--yes", help="Do not ask first.")] = False,
) -> None:
    """Replace all that the store holds by a backup. A base that is running starts again from it."""
    from meshjoin.base.store import Database
    from meshjoin.base.store.backup import restore
    from meshjoin.station.folder import Folder, store_of

    identity = Folder.read(folder).identity
    with closing(Database(store or store_of(folder))) as database:
        if not yes:
            typer.confirm(
                f"All that {database.name} has gained since {file} will be lost. Go on?", abort=True
            )
        restore(file, database, identity)
    print(f"Restored {database.name} from {file}.")
    print("Repeat the changes that were made since: to queries, tables, alarm rules, the fleet and users.")
    print("Tokens that were revoked since then work again, until you revoke them again.")
