"""What the commands that talk to a running mesh share: finding it, and printing its answers."""

from __future__ import annotations

import json
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

if TYPE_CHECKING:
    from meshjoin.serve.client import Client

TOKEN_VARIABLE = "MESHJOIN_TOKEN"  # not an option, because any user can read a command line
MOST_LISTED = 8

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


def print_json(answer: object) -> None:
    from pydantic_core import to_jsonable_python

    print(json.dumps(to_jsonable_python(answer)), flush=True)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]], indent: str = "") -> None:
    """Never wrapped or cut, so that it can be piped."""
    lines = [list(header), *([str(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print(indent + "  ".join(map(str.ljust, line, widths)).rstrip())


def listed(names: Sequence[object], most: int = MOST_LISTED) -> str:
    more = f" and {len(names) - most} more" if len(names) > most else ""
    return ", ".join(map(str, names[:most])) + more


def clock(time_ms: int) -> str:
    minutes, seconds = divmod(time_ms // 1000, 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"
