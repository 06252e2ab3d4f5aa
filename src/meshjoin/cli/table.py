"""`meshjoin table`: read, load and change the lookup tables of a running mesh."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, get_args

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect, reading
from meshjoin.cli.text import clock, print_json, print_rows, print_table
from meshjoin.deployment import ColumnType

app = typer.Typer(no_args_is_help=True, help="Read, load and change the lookup tables of a running mesh.")


@app.command()
def load(
    file: Annotated[Path, Argument(help="A .csv file, or a .geojson file of polygons.")],
    name: Annotated[str | None, Option(help="The table's name.", show_default="the file's")] = None,
    types: Annotated[
        list[str] | None,
        Option(
            "--type",
            metavar="COLUMN=TYPE",
            help="Make a column integer, decimal, precise or text. May be repeated.",
        ),
    ] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add a table, or replace the whole of one. Its columns keep their types, and earlier windows keep the
    table that they had."""
    declared = dict(map(_declaration, types or ()))
    try:
        text = file.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise typer.BadParameter("it is not UTF-8 text", param_hint="FILE") from None
    with connect(run) as mesh:
        began = mesh.deployment().start
        is_geojson = file.suffix.lower() in (".geojson", ".json")
        change = mesh.load_table(name or file.stem, text, "geojson" if is_geojson else "csv", declared)
    if as_json:
        return print_json(change)
    print(f"Loaded {change.name}." + f" Warning: {change.warning}." * bool(change.warning))
    print(f"Its columns are {_typed(change.types.items())}.")
    for query, start_ms in change.first_windows_ms.items():
        print(f"{query} uses it from the window that starts at {clock(start_ms, began)}.")
    return None


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the tables, each with its columns and their types."""
    with reading(run) as mesh:
        tables, began = mesh.tables(), mesh.deployment().start
    if as_json:
        return print_json(tables)
    rows = (
        (
            each.name,
            len(each.rows),
            clock(each.loaded_ms, began),
            _typed(zip(each.columns, each.types, strict=True)),
        )
        for each in tables
    )
    return print_table(("table", "rows", "loaded at", "columns"), rows)


@app.command()
def show(
    name: Annotated[str, Argument(help="The table's name.")], run: Run = None, as_json: Json = False
) -> None:
    """Print the newest version of a table."""
    with reading(run) as mesh:
        table = mesh.table(name)
    return print_json(table) if as_json else print_rows(table.columns, table.rows)


def _declaration(text: str) -> tuple[str, str]:
    column, _, kind = text.rpartition("=")
    if not column or kind.lower() not in get_args(ColumnType):
        problem = f"{text!r} is not COLUMN=integer, COLUMN=decimal or COLUMN=text"
        raise typer.BadParameter(problem, param_hint="--type")
    return column, kind.lower()


def _typed(columns: Iterable[tuple[str, str | None]]) -> str:
    return ", ".join(f"{name} ({kind or 'no type yet'})" for name, kind in columns)
