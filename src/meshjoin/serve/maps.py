"""The user's own map: the GeoJSON files and the raster MBTiles file in a folder.

They are read whenever they are asked for, so a file can be added while the base runs. A bad file costs
only its own layer, and is named. Coordinates are degrees if there is an origin, and otherwise metres.
"""

import json
import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

import shapely
from pydantic import BaseModel, Field

from meshjoin.deployment import GEOMETRY_COLUMN
from meshjoin.scenario.model import Origin
from meshjoin.serve.schemas import LookupTable

MEDIA_TYPES = {"png": "image/png", "jpg": "image/jpeg", "jpeg": "image/jpeg", "webp": "image/webp"}
WORLD = shapely.box(-180, -90, 180, 90)


class Layer(BaseModel):
    name: str
    is_table: bool = Field(description="It is a lookup table of polygons, and not a file of the map.")
    geojson: dict[str, Any]


class Tiles(BaseModel):
    min_zoom: int
    max_zoom: int
    attribution: str


class Map(BaseModel):
    layers: list[Layer]
    tiles: Tiles | None
    problems: list[str] = Field(description="Why a file is left out.")


def read_map(folder: Path, origin: Origin | None, tables: list[LookupTable]) -> Map:
    found = Map(layers=[], tiles=None, problems=[])
    for path in [*sorted(folder.glob("[!.]*.geojson")), *_tile_files(folder)[:1]]:
        try:
            if path.suffix == ".geojson":
                found.layers.append(_read_layer(path, origin))
            else:
                found.tiles = _describe_tiles(path, origin)
        except (OSError, ValueError, sqlite3.Error, shapely.errors.ShapelyError) as error:
            found.problems.append(f"{path.name} is left off the map: {error}")
    found.layers += [layer for table in tables if (layer := _table_layer(table, origin))]
    return found


def read_tile(folder: Path, zoom: int, x: int, y: int) -> tuple[bytes, str] | None:
    """An image and its media type. `y` counts from the north, and the file's rows from the south."""
    sql = "SELECT tile_data FROM tiles WHERE zoom_level = ? AND tile_column = ? AND tile_row = ?"
    for path in _tile_files(folder)[:1]:
        try:
            with _opened(path) as db:
                for (image,) in db.execute(sql, [zoom, x, 2**zoom - 1 - y]):
                    return image, MEDIA_TYPES[_metadata(db).get("format", "png")]
        except (KeyError, sqlite3.Error):
            return None  # `read_map` says what is wrong with the file
    return None


def _read_layer(path: Path, origin: Origin | None) -> Layer:
    text = path.read_text(encoding="utf-8-sig")
    shapes = shapely.from_geojson(text)
    if origin and not shapes.is_empty and not WORLD.covers(shapes.envelope):
        raise ValueError("its coordinates are not degrees. Export it as WGS 84 (EPSG:4326)")
    return Layer(name=path.stem, is_table=False, geojson=json.loads(text))


def _table_layer(table: LookupTable, origin: Origin | None) -> Layer | None:
    """A table's polygons are always in metres, as queries need them. A CSV file may hold any text there."""
    if table.columns[-1] != GEOMETRY_COLUMN:
        return None
    features = []
    for *values, geometry in table.rows:
        if (shape := shapely.from_geojson(str(geometry), on_invalid="ignore")) is None:
            continue
        if origin:
            shape = shapely.transform(shape, lambda x, y: _degrees(origin, x, y), interleaved=False)
        properties = dict(zip(table.columns[:-1], values, strict=True))
        features.append({"type": "Feature", "properties": properties, "geometry": shape.__geo_interface__})
    return Layer(name=table.name, is_table=True, geojson={"type": "FeatureCollection", "features": features})


def _degrees(origin: Origin, x: Any, y: Any) -> tuple[Any, Any]:
    latitude, longitude = origin.lat_lon_of(x, y)
    return longitude, latitude


def _describe_tiles(path: Path, origin: Origin | None) -> Tiles:
    if origin is None:
        raise ValueError("tiles need an origin, which says where on Earth the stations are")
    with _opened(path) as db:
        metadata = _metadata(db)
        [(least, most)] = db.execute("SELECT min(zoom_level), max(zoom_level) FROM tiles")
    if least is None:
        raise ValueError("it holds no tiles")
    if metadata.get("format", "png") not in MEDIA_TYPES:
        raise ValueError("its tiles are not PNG, JPEG or WebP images")
    return Tiles(min_zoom=least, max_zoom=most, attribution=metadata.get("attribution", ""))


def _tile_files(folder: Path) -> list[Path]:
    return sorted(folder.glob("[!.]*.mbtiles"))


def _opened(path: Path) -> closing[sqlite3.Connection]:
    return closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True))


def _metadata(db: sqlite3.Connection) -> dict[str, str]:
    return dict(db.execute("SELECT name, value FROM metadata"))
