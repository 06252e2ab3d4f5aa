"""What the API gives of the map's layers, their limits, and the client's calls for them."""

import re

from pydantic import BaseModel, Field

from meshjoin.serve.calls import Calls
from meshjoin.serve.errors import ApiError, Refused

LAYERS_PATH = "/api/v1/map-layers/"
LAYER_NAME = "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$"
LARGEST_LAYER_BYTES = 4 << 20
TOO_LARGE = (
    f"a map layer may hold at most {LARGEST_LAYER_BYTES >> 20} MiB: clip it to the mesh, or simplify it"
)


class MapLayer(BaseModel):
    name: str
    version: str = Field(description="Changes whenever what is drawn does.")
    features: int


class MapCalls(Calls):
    def map_layers(self) -> list[MapLayer]:
        return self._parsed(list[MapLayer], self._request("GET", "/map-layers"))

    def load_map_layer(self, name: str, geojson: bytes) -> MapLayer:
        """Adds a layer to the console's map, or replaces one."""
        if len(geojson) > LARGEST_LAYER_BYTES:
            raise Refused(TOO_LARGE)
        return self._parsed(MapLayer, self._request("PUT", _path_of(name), content=geojson))

    def remove_map_layer(self, name: str) -> MapLayer:
        return self._parsed(MapLayer, self._request("DELETE", _path_of(name)))


def _path_of(name: str) -> str:
    if not re.fullmatch(LAYER_NAME, name):
        raise ApiError(f"{name!r} is not a layer's name: it may hold up to 64 letters, digits, - and _")
    return f"/map-layers/{name}"
