"""Files for a served base's map folder."""

import io
import json
import sqlite3
from contextlib import closing

from PIL import Image


def write_layer(folder, name, geometry, /, **properties):
    (folder / "map").mkdir(exist_ok=True)
    feature = {"type": "Feature", "properties": properties, "geometry": geometry}
    collection = {"type": "FeatureCollection", "features": [feature]}
    (folder / "map" / f"{name}.geojson").write_text(json.dumps(collection))


def write_tiles(folder, tiles, format="png"):
    """`tiles` gives a colour for each (zoom, column, row), with rows counted from the south."""
    (folder / "map").mkdir(exist_ok=True)
    with closing(sqlite3.connect(folder / "map" / "survey.mbtiles")) as db, db:
        db.execute("CREATE TABLE metadata (name, value)")
        db.execute("CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data)")
        db.executemany(
            "INSERT INTO metadata VALUES (?, ?)", [("format", format), ("attribution", "© Survey")]
        )
        db.executemany("INSERT INTO tiles VALUES (?, ?, ?, ?)", [(*at, png(tiles[at])) for at in tiles])


def png(colour):
    image = io.BytesIO()
    Image.new("RGB", (256, 256), colour).save(image, "png")
    return image.getvalue()
