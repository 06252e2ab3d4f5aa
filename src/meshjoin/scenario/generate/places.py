"""Names, catchment boundaries and rivers for a generated basin, so that it reads like a real one.

All of it is invented, and none of it touches the weather, the radio or the queries. Boundaries enclose
the stations of each catchment. Rivers follow the shortest paths from station to station, down to one outlet.
"""

import json
from collections.abc import Iterator, Sequence
from dataclasses import replace
from datetime import UTC, datetime
from itertools import count, product
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import shapely
from scipy.sparse.csgraph import dijkstra

from meshjoin.deployment import BASE, Station
from meshjoin.scenario.model import MAP_FOLDER, Origin
from meshjoin.scenario.topology import positions, within

ORIGIN = Origin(52.42, -3.31, datetime(2026, 11, 14, 22, tzinfo=UTC))
MARGIN_RANGES = 0.6  # how far the basin reaches beyond its outermost stations, in radio ranges
RIVERS = """Tarrow Aller Brindle Corve Dunnock Ebble Fallow Garren Hollin Isbourne Kennow Lydden Marlow
Nethy Otter Perrin"""
FIRST_WORDS = """Alder Ash Badger Barley Beacon Birch Black Bracken Bramble Broad Buzzard Castle Chapel Clay
Cold Crow Curlew Drover Elder Fern Flint Fox Furze Glebe Gorse Green Hare Hawk Hazel Heather Heron High Holly
Kestrel Lark Long Maple Marsh Monk Nettle Oak Owl Priory Quarry Raven Red Rook Rowan Rush Sallow Sedge Slate
Stone Swallow Tanner Thorn White Willow Wren Yew"""
SECOND_WORDS = """Bank Barn Bridge Copse Cross Dell Edge Farm Field Ford Gate Hill Hollow Lane Meadow Mill
Moor Ridge Spring Wood"""


def with_names(stations: Sequence[Station], seed: int) -> tuple[Station, ...]:
    """Adds the static columns `name` and `catchment_name`."""
    names = _station_names(Random(f"names {seed}"))
    return tuple(
        replace(
            station,
            static={
                **station.static,
                "name": "Base station" if station.node == BASE else next(names),
                "catchment_name": _river_name(int(station.static["catchment"] or 0)),
            },
        )
        for station in stations
    )


def write_map(folder: Path, stations: Sequence[Station], range_m: float) -> None:
    """Writes catchments.geojson and rivers.geojson, in degrees."""
    (folder / MAP_FOLDER).mkdir()
    for name, draw in (("catchments", _catchments), ("rivers", _rivers)):
        collection = {"type": "FeatureCollection", "features": list(draw(stations, range_m))}
        (folder / MAP_FOLDER / f"{name}.geojson").write_text(json.dumps(collection) + "\n", encoding="utf-8")


def _station_names(dice: Random) -> Iterator[str]:
    """No name comes twice: once all have been used, they are numbered."""
    names = [" ".join(words) for words in product(FIRST_WORDS.split(), SECOND_WORDS.split())]
    dice.shuffle(names)
    yield from names
    yield from (f"{name} {number}" for number in count(2) for name in names)


def _river_name(catchment: int) -> str:
    turn, index = divmod(catchment - 1, len(RIVERS.split()))
    return RIVERS.split()[index] + (f" {turn + 1}" if turn else "")


def _catchments(stations: Sequence[Station], range_m: float) -> Iterator[dict[str, Any]]:
    """Each is the ground that lies nearer to its own stations than to any other."""
    at = {(station.x, station.y): station for station in stations}
    points = shapely.MultiPoint(list(at))
    basin = points.buffer(2 * range_m).buffer((MARGIN_RANGES - 2) * range_m)
    cells = shapely.voronoi_polygons(points, extend_to=basin, ordered=True).geoms
    numbers = [int(station.static["catchment"] or 0) for station in at.values()]
    for number in sorted(set(numbers)):
        ground = shapely.union_all([cell for cell, of in zip(cells, numbers, strict=True) if of == number])
        name = _river_name(number)
        yield _feature(ground & basin, name=name, catchment=number, catchment_name=name)


def _rivers(stations: Sequence[Station], range_m: float) -> Iterator[dict[str, Any]]:
    """Each catchment's river rises at its remotest station, and ends where it meets a longer one."""
    xy = positions(stations)
    lengths_m = within(xy, range_m).astype(float).tocoo()
    lengths_m.data = 1 + np.hypot(*(xy[lengths_m.row] - xy[lengths_m.col]).T) ** 2  # so they meander
    outlet = int(xy[:, 1].argmin())
    distances, downstream = dijkstra(lengths_m, directed=False, indices=outlet, return_predecessors=True)
    wet, drained, water = {outlet}, set(), shapely.Point(xy[outlet])
    for source in np.argsort(-distances):
        if (number := int(stations[source].static["catchment"] or 0)) in drained or source in wet:
            continue
        course = [int(source)]
        while course[-1] not in wet:
            course.append(int(downstream[course[-1]]))
        wet.update(course)
        drained.add(number)
        mouth = shapely.shortest_line(water, shapely.Point(xy[course[-1]])).coords[0]
        river = shapely.LineString(_rounded(np.vstack([xy[course[:-1]], mouth])))
        water |= river
        yield _feature(river, name=f"River {_river_name(number)}")


def _rounded(line: np.ndarray, passes: int = 2) -> np.ndarray:
    """Chaikin's corner cutting, which keeps both ends."""
    for _ in range(passes):
        cuts = np.stack([0.75 * line[:-1] + 0.25 * line[1:], 0.25 * line[:-1] + 0.75 * line[1:]], axis=1)
        line = np.vstack([line[0], *cuts, line[-1]])
    return line


def _feature(shape: shapely.Geometry, **properties: object) -> dict[str, Any]:
    in_degrees = shapely.transform(shape, lambda xy: np.round([ORIGIN.lat_lon_of(*at)[::-1] for at in xy], 6))
    return {"type": "Feature", "properties": properties, "geometry": shapely.geometry.mapping(in_degrees)}
