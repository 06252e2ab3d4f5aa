"""What lies under the stations on a map: the user's GeoJSON and tiles."""

from typing import Annotated

from fastapi import APIRouter, HTTPException, Path, Response

from meshjoin.serve.maps import MEDIA_TYPES, Map, read_map, read_tile
from meshjoin.serve.routes.needs import Served, problems
from meshjoin.serve.routes.tables import list_tables

router = APIRouter(tags=["map"])

DEEPEST_ZOOM = 30

Index = Annotated[int, Path(ge=0, le=2**DEEPEST_ZOOM)]


@router.get("/map")
def get_map(backend: Served) -> Map:
    """The files in the folder `map`, and every lookup table of polygons."""
    origin = backend.results.origin if backend.results.has_place else None
    return read_map(backend.map_folder, origin, list_tables(backend))


@router.get(
    "/map/tiles/{zoom}/{x}/{y}",
    response_class=Response,
    responses={200: {"content": {media_type: {} for media_type in MEDIA_TYPES.values()}}}
    | problems(http_404="There is no such tile."),
)
def get_tile(
    backend: Served, zoom: Annotated[int, Path(ge=0, le=DEEPEST_ZOOM)], x: Index, y: Index
) -> Response:
    """Numbered as on web maps, from the north-west."""
    if tile := read_tile(backend.map_folder, zoom, x, y):
        return Response(tile[0], media_type=tile[1])
    raise HTTPException(404, f"there is no tile {zoom}/{x}/{y}")
