"""`meshjoin table`: read, load and change the lookup tables of a running mesh."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect
from meshjoin.cli.text import clock, print_json, print_rows, print_table

app = typer.Typer(no_args_is_help=True, help="Read, load and change the lookup tables of a running mesh.")


@app.command()
def load(
    file: Annotated[Path, Argument(help="A .csv file, or a .geojson file of polygons.")],
    name: Annotated[str | None, Option(help="The table's name.", show_default="the file's")] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add a table, or replace the whole of one. Earlier windows keep the table that they had."""
    try:
        text = file.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise typer.BadParameter("it is not UTF-8 text", param_hint="FILE") from None
    with connect(run) as mesh:
        is_geojson = file.suffix.lower() in (".geojson", ".json")
        change = mesh.load_table(name or file.stem, text, "geojson" if is_geojson else "csv")
    if as_json:
        return print_json(change)
    print(f"Loaded {change.name}." + f" Warning: {change.warning}." * bool(change.warning))
    for query, start_ms in change.first_windows_ms.items():
        print(f"{query} uses it from the window that starts at {clock(start_ms)}.")
    return None


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the tables, each with its columns."""
    with connect(run) as mesh:
        tables = mesh.tables()
    if as_json:
        return print_json(tables)
    rows = ((each.name, len(each.rows), clock(each.loaded_ms), ", ".join(each.columns)) for each in tables)
    return print_table(("table", "rows", "loaded at", "columns"), rows)


@app.command()
def show(
    name: Annotated[str, Argument(help="The table's name.")], run: Run = None, as_json: Json = False
) -> None:
    """Print the newest version of a table."""
    with connect(run) as mesh:
        table = mesh.table(name)
    return print_json(table) if as_json else print_rows(table.columns, table.rows)
