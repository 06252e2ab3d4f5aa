"""The user's own layers of the console's map. A change is durable before it is confirmed."""

import json
from hashlib import blake2s
from typing import Annotated, Any

from fastapi import APIRouter, Depends, HTTPException, Path, Request, Response

from meshjoin.base.program import Base
from meshjoin.scenario.map_layer import BadLayer, read_layer
from meshjoin.serve.map_layers import LAYER_NAME, MapLayer
from meshjoin.serve.removals import answer_to_removal
from meshjoin.serve.routes.needs import OPERATOR, Served, problems
from meshjoin.store import map_layers

router = APIRouter(prefix="/map-layers", tags=["map"])

MOST_LAYERS = 8
GEOJSON_TYPE = "application/geo+json"
GEOJSON: dict[str, Any] = {"content": {GEOJSON_TYPE: {"schema": {"type": "object"}}}}
UNKNOWN = problems(http_404="No layer has this name.")
REFUSED = problems(http_409="Refused, and nothing has changed. The reason says what is wrong with the file.")

Name = Annotated[str, Path(pattern=LAYER_NAME)]


async def _file(request: Request) -> bytes:
    return await request.body()


@router.get("")
def list_map_layers(backend: Served) -> list[MapLayer]:
    """The lowest first."""
    return [MapLayer(**entry) for entry in backend.archive.read(map_layers.entries)]


@router.get("/{name}", response_class=Response, responses={200: GEOJSON} | UNKNOWN)
def get_map_layer(backend: Served, name: Name) -> Response:
    """As it is drawn: in the metres of `x` and `y`, with only a `name` and a `stroke` for each feature."""
    for geojson in backend.archive.read(lambda db: map_layers.shapes(db, name)):
        return Response(geojson, media_type=GEOJSON_TYPE)
    raise HTTPException(404, f"there is no map layer named {name}")


@router.put("/{name}", dependencies=[OPERATOR], responses=REFUSED, openapi_extra={"requestBody": GEOJSON})
def load_map_layer(
    request: Request, backend: Served, name: Name, file: Annotated[bytes, Depends(_file)]
) -> MapLayer:
    """Adds a layer, or replaces one. The body is the GeoJSON file itself."""
    try:
        features = read_layer(file, backend.host.deployment, backend.results.origin)
    except BadLayer as error:
        raise HTTPException(409, str(error)) from None
    collection = {"type": "FeatureCollection", "units": "metres", "features": features}
    data = map_layers.packed(json.dumps(collection, separators=(",", ":")).encode())
    layer = MapLayer(name=name, version=blake2s(data, digest_size=8).hexdigest(), features=len(features))

    def put(base: Base, now_ms: int) -> None:
        if len({name, *(each["name"] for each in base.store.read(map_layers.entries))}) > MOST_LAYERS:
            raise HTTPException(409, f"the map may have {MOST_LAYERS} layers: remove one first")
        map_layers.put(base.store, now_ms, layer.model_dump(), data)

    backend.change(put)
    request.state.audited = {"version": layer.version, "features": layer.features}
    return layer


@router.delete("/{name}", dependencies=[OPERATOR], responses=UNKNOWN | REFUSED)
def remove_map_layer(backend: Served, name: Name) -> MapLayer:
    def remove(base: Base, now_ms: int) -> map_layers.Entry | None:
        named = (MapLayer(**each) for each in base.store.read(map_layers.entries) if each["name"] == name)
        answer = answer_to_removal(base.store, "map layer", name, next(named, None))
        map_layers.remove(base.store, now_ms, name)
        return answer

    if entry := backend.change(remove):
        return MapLayer(**entry)
    raise HTTPException(404, f"there is no map layer named {name}")
