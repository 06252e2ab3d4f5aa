"""What the commands that talk to a running mesh share: their options, and finding it."""

from __future__ import annotations

import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer
from typer import Option

if TYPE_CHECKING:
    from meshjoin.serve.client import Client

C = TypeVar("C", bound="Client")

TOKEN_VARIABLE = "MESHJOIN_TOKEN"  # not an option, because any user can read a command line

Run = Annotated[
    str | None,
    Option(
        envvar="MESHJOIN_RUN",
        metavar="FOLDER|URL",
        help=f"The folder of a run or a deployment, or its URL with a token in ${TOKEN_VARIABLE}. "
        "A standby's URL may follow, after a comma.",
    ),
]
Json = Annotated[bool, Option("--json", help="Print JSON, as the API gives it.")]


def connect(run: str | None) -> Client:
    from meshjoin.serve.client import Client

    return connect_as(Client, run)


def connect_as(kind: type[C], run: str | None) -> C:
    if run is None:
        raise typer.BadParameter("say which mesh: the folder of a run or a deployment", param_hint="--run")
    if not run.startswith(("http://", "https://")):
        return kind.for_run(Path(run))
    if not (token := os.environ.get(TOKEN_VARIABLE)):
        raise typer.BadParameter(f"a URL needs a token in ${TOKEN_VARIABLE}", param_hint="--run")
    return kind(run.split(","), token)
