"""`meshjoin export`: readings and results over a span, to a file or to standard output."""

import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, get_args

import typer
from typer import Argument, Option

from meshjoin import disk
from meshjoin.cli.remote import Run, reading
from meshjoin.cli.time_option import time_option
from meshjoin.serve.export_client import ExportFormat

app = typer.Typer(help="Save readings or results over any span.", no_args_is_help=True)

BY_SUFFIX = {f".{format.removeprefix('pi-')}": format for format in get_args(ExportFormat)}

Start = Annotated[str | None, time_option("--from", show_default="the beginning")]
End = Annotated[str, time_option("--to", help="Likewise.")]
Out = Annotated[Path | None, Option(dir_okay=False, help="The file.", show_default="standard output")]
Format = Annotated[ExportFormat | None, Option(show_default="by the file's ending, or csv")]


@app.command()
def readings(
    table: Annotated[str, Argument(help="A sensor table, such as rain.")],
    start: Start = None,
    end: End = "now",
    node: Annotated[list[int] | None, Option(help="Only this one. May be repeated.")] = None,
    station: Annotated[list[str] | None, Option(help="The same, by name.")] = None,
    out: Out = None,
    format: Format = None,
    run: Run = None,
) -> None:
    """The readings that the base has, and the spans in which it may lack some. It costs the mesh nothing."""
    with reading(run) as mesh:
        file = mesh.export_readings(
            table, start, end, nodes=node or (), stations=station or (), format=format or _format_of(out)
        )
        _save(file, out)


@app.command()
def results(
    query: Annotated[str, Argument(help="Its name. It may have been dropped since.")],
    start: Start = None,
    end: End = "now",
    place: Annotated[list[str] | None, Option(help="For pi-xml: a column that names a location.")] = None,
    out: Out = None,
    format: Format = None,
    run: Run = None,
) -> None:
    """Each window that ends in the span, with its status, as its latest report has it."""
    with reading(run) as mesh:
        _save(
            mesh.export_results(query, start, end, place=place or (), format=format or _format_of(out)), out
        )


def _format_of(out: Path | None) -> ExportFormat:
    if out and out.suffix and out.suffix.lower() not in BY_SUFFIX:
        raise typer.BadParameter(
            f"end it with one of {', '.join(BY_SUFFIX)}, or give --format", param_hint="--out"
        )
    return BY_SUFFIX.get(out.suffix.lower() if out else "", "csv")


def _save(pieces: Iterator[bytes], out: Path | None) -> None:
    """A file gets its name only once it is whole."""
    if out is None:
        sys.stdout.buffer.writelines(pieces)
    elif out.exists() and not out.is_file():  # a pipe or a device, which must not be replaced
        with out.open("wb") as file:
            file.writelines(pieces)
    else:
        disk.put(out.resolve(), pieces)
