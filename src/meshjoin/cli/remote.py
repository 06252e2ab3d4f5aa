"""What the commands that talk to a running mesh share: their options, and finding it."""

from __future__ import annotations

import os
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
        help=f"The --out folder of a running mesh, or its URL with a token in ${TOKEN_VARIABLE}.",
    ),
]
Json = Annotated[bool, Option("--json", help="Print JSON, as the API gives it.")]


def connect(run: str | None) -> Client:
    from meshjoin.serve.client import Client

    if run is None:
        raise typer.BadParameter("say which mesh: the --out folder of `meshjoin run`", param_hint="--run")
    if not run.startswith(("http://", "https://")):
        return Client.for_run(Path(run))
    if not (token := os.environ.get(TOKEN_VARIABLE)):
        raise typer.BadParameter(f"a URL needs a token in ${TOKEN_VARIABLE}", param_hint="--run")
    return Client(run, token)
