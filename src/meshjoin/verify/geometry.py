"""Whether a position lies within a GeoJSON polygon, whose coordinates are in the metres of nodes.csv.

As in the OGC's definition of ST_Within, a point on the boundary is not within. The arithmetic is in
fractions, so no rounding can move a point across an edge.
"""

import json
from fractions import Fraction
from functools import lru_cache
from itertools import pairwise

Ring = list[list[Fraction]]


@lru_cache(maxsize=1 << 16)
def lies_within(x: int, y: int, geojson: str) -> bool:
    geometry = json.loads(geojson, parse_float=Fraction)
    polygons = [geometry["coordinates"]] if geometry["type"] == "Polygon" else geometry["coordinates"]
    return any(_inside(x, y, rings) for rings in polygons)


def _inside(x: int, y: int, rings: list[Ring]) -> bool:
    """A ray from an inner point towards the east crosses the outline and its holes an odd number of times."""
    crossings = 0
    for ring in rings:
        for (x0, y0, *_), (x1, y1, *_) in pairwise(ring):
            leftness = (x1 - x0) * (y - y0) - (y1 - y0) * (x - x0)
            if leftness == 0 and min(x0, x1) <= x <= max(x0, x1) and min(y0, y1) <= y <= max(y0, y1):
                return False
            crossings += (y0 <= y < y1 and leftness > 0) or (y1 <= y < y0 and leftness < 0)
    return crossings % 2 == 1
