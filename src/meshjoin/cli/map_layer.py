"""`meshjoin map`: the user's own layers of the console's map."""

import re
import unicodedata
from functools import reduce
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from meshjoin.cli.remote import Json, Run, connect, reading
from meshjoin.cli.text import print_json, print_table

LONGEST_NAME, FNV_PRIME = 64, 16_777_619

app = typer.Typer(no_args_is_help=True, help="Put rivers, catchments and towns on the console's map.")


@app.command()
def load(
    file: Annotated[Path, Argument(help="A GeoJSON file of points, lines or polygons.")],
    name: Annotated[str | None, Option(help="The layer's name.", show_default="the file's")] = None,
    run: Run = None,
    as_json: Json = False,
) -> None:
    """Add a layer, or replace the one of that name."""
    from meshjoin.serve.map_layers import LARGEST_LAYER_BYTES

    with file.open("rb") as opened:
        geojson = opened.read(LARGEST_LAYER_BYTES + 1)
    with connect(run) as mesh:
        layer = mesh.load_map_layer(name or name_of(file.stem), geojson)
    return print_json(layer) if as_json else print(f"Loaded {layer.name}. Features: {layer.features:,}.")


def name_of(stem: str) -> str:
    """Makes a layer's name of a file's, as the console's `nameOf` does. A hash stands for what it cannot
    hold."""
    from numpy import base_repr

    stem = unicodedata.normalize("NFC", stem)
    kept = "_".join(re.findall(r"[A-Za-z0-9][\w-]*", stem, re.ASCII)) or "layer"
    if len(kept) <= LONGEST_NAME and not re.search("[^ -~]", stem):
        return kept
    digest = base_repr(reduce(lambda so_far, each: (so_far ^ ord(each)) * FNV_PRIME % 2**32, stem, 1), 36)
    return f"{kept[: LONGEST_NAME - len(digest) - 1]}-{digest.lower()}"


@app.command("list")
def list_(run: Run = None, as_json: Json = False) -> None:
    """List the layers, the lowest first."""
    with reading(run) as mesh:
        layers = mesh.map_layers()
    if as_json:
        return print_json(layers)
    return print_table(("layer", "features"), ((each.name, each.features) for each in layers))


@app.command()
def remove(name: Annotated[str, Argument(help="The layer's name.")], run: Run = None) -> None:
    """Take a layer off the map."""
    with connect(run) as mesh:
        print(f"Removed {mesh.remove_map_layer(name).name}.")
