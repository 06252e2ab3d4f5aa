"""ST_Within and ST_Contains, for the worker: whether a position lies inside a polygon of a lookup table.

A polygon's text can be long, and DuckDB would copy it for every reading. So the SQL function passes only
its digest, and the polygons are parsed beforehand. A position on the boundary is not within.
"""

from collections.abc import Iterable
from functools import lru_cache

import duckdb
import numpy as np
import pyarrow as pa
import shapely
from duckdb.func import PythonUDFType

from meshjoin.deployment import GEOMETRY_COLUMN

MACROS = """
CREATE MACRO ST_Within(place, shape) AS
    in_polygon(place.x::DOUBLE, place.y::DOUBLE, CASE WHEN shape IS NOT NULL THEN hash(shape::VARCHAR) END);
CREATE MACRO ST_Contains(shape, place) AS ST_Within(place, shape)
"""


class Polygons:
    def __init__(self, db: duckdb.DuckDBPyConnection) -> None:
        self._db = db
        self._texts: dict[int, str] = {}
        db.create_function(
            "in_polygon", self._contain, ["double", "double", "ubigint"], "boolean", type=PythonUDFType.ARROW
        )
        db.execute(MACROS)

    def offer(self, tables: Iterable[pa.Table]) -> None:
        """Makes these tables' polygons the ones that the next query can use."""
        self._texts = {}
        for table in tables:
            if GEOMETRY_COLUMN in table.column_names:
                shapes = self._db.from_arrow(table).project(f"{GEOMETRY_COLUMN}::VARCHAR AS shape")
                self._texts.update(shapes.project("hash(shape), shape").fetchall())

    def _contain(self, x: pa.ChunkedArray, y: pa.ChunkedArray, digests: pa.ChunkedArray) -> pa.Array:
        distinct, which = np.unique(digests.to_numpy(), return_inverse=True)
        if not self._texts.keys() >= set(distinct.tolist()):
            raise ValueError(f"ST_Within needs a position and the {GEOMETRY_COLUMN} column of a lookup table")
        shapes = np.array([_parsed(self._texts[digest]) for digest in distinct.tolist()], object)
        return pa.array(shapely.contains_xy(shapes[which], x.to_numpy(), y.to_numpy()))


@lru_cache(maxsize=1_024)
def _parsed(text: str) -> shapely.Geometry:
    shape = shapely.from_geojson(text)
    shapely.prepare(shape)
    return shape
