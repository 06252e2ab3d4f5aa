"""What the commands that talk to a running mesh share: their options, and finding it."""

from __future__ import annotations

import fcntl
import os
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

if TYPE_CHECKING:
    from meshjoin.serve.client import Client

TOKEN_VARIABLE = "MESHJOIN_TOKEN"  # not an option, because any user can read a command line

Run = Annotated[
    str | None,
    Option(
        envvar="MESHJOIN_RUN",
        metavar="FOLDER|URL",
        help=f"The folder of a run or deployment, or its URL with a token in ${TOKEN_VARIABLE}.",
    ),
]
Json = Annotated[bool, Option("--json", help="Print JSON, as the API gives it.")]


def reading(run: str | None, is_of_now: bool = False) -> AbstractContextManager[Client]:
    """As `connect`, but a folder in which nothing runs is read from its store.

    What `is_of_now`, such as the open alarms, is not read from a deployment's: its base is merely down.
    Nor is anything, where another base may have taken over."""
    folder = Path(run or "")
    if not (run and (folder / "base.sqlite").is_file()) or is_in_use(folder):
        return connect(run)
    if (folder / "service.toml").exists() and (is_of_now or (folder / "bases").exists()):
        return connect(run)
    from meshjoin.cli.stopped import from_its_store

    return from_its_store(folder)


def is_in_use(folder: Path) -> bool:
    """Whether a run holds it, or a base its store."""
    for path in folder, folder / "base.sqlite.lock":
        with suppress(FileNotFoundError):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
            finally:
                os.close(descriptor)
    return False


def connect(run: str | None) -> Client:
    from meshjoin.serve.client import Client

    if run is None:
        raise typer.BadParameter("say which mesh: the --out folder of `meshjoin run`", param_hint="--run")
    if not run.startswith(("http://", "https://")):
        return Client.for_run(Path(run))
    if not (token := os.environ.get(TOKEN_VARIABLE)):
        raise typer.BadParameter(f"a URL needs a token in ${TOKEN_VARIABLE}", param_hint="--run")
    return Client(run, token)
