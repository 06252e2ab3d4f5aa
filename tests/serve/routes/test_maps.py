import json

import pytest

from tests.serve.mapped import png, write_layer, write_tiles
from tests.serve.meshes import ORIGIN

RIVER = {"type": "LineString", "coordinates": [[-2.5, 51.5], [-2.49, 51.51]]}


def the_map(mesh):
    return mesh.http("GET", "/api/v1/map").json()


def test_a_file_can_be_added_while_the_base_runs(mesh):
    assert the_map(mesh) == {"layers": [], "tiles": None, "problems": []}
    write_layer(mesh.folder, "rivers", RIVER, name="Tarrow")
    [layer] = the_map(mesh)["layers"]
    assert (layer["name"], layer["geojson"]["features"][0]["geometry"]) == ("rivers", RIVER)


def test_a_bad_file_is_named_and_costs_only_its_own_layer(mesh):
    write_layer(mesh.folder, "rivers", RIVER)
    write_layer(mesh.folder, "grid", {"type": "Point", "coordinates": [365_000, 178_000]})
    (mesh.folder / "map" / "torn.geojson").write_text('{"type": "Featu')
    write_tiles(mesh.folder, {(0, 0, 0): "green"}, format="pbf")
    found = the_map(mesh)
    assert ([layer["name"] for layer in found["layers"]], found["tiles"]) == (["rivers"], None)
    grid, torn, tiles = found["problems"]
    assert "grid.geojson" in grid and "WGS 84" in grid and "torn.geojson" in torn and "not PNG" in tiles
    assert mesh.http("GET", "/api/v1/map/tiles/0/0/0").status_code == 404


def test_tiles_are_numbered_from_the_north_and_need_a_token(mesh):
    write_tiles(mesh.folder, {(1, 0, 1): "white", (1, 0, 0): "green", (3, 0, 0): "blue"})
    assert the_map(mesh)["tiles"] == {"min_zoom": 1, "max_zoom": 3, "attribution": "© Survey"}
    north_west = mesh.http("GET", "/api/v1/map/tiles/1/0/0")
    assert (north_west.content, north_west.headers["content-type"]) == (png("white"), "image/png")
    assert mesh.http("GET", "/api/v1/map/tiles/1/1/0").status_code == 404
    assert mesh.http("GET", "/api/v1/map/tiles/1/0/0", token="").status_code == 401


def test_a_table_of_polygons_is_turned_from_metres_into_degrees(mesh):
    square = {"type": "Polygon", "coordinates": [[[0, 0], [500, 0], [500, 300], [0, 0]]]}
    text = json.dumps({"features": [{"properties": {"zone": "east"}, "geometry": square}]})
    assert mesh.http("PUT", "/api/v1/tables/zones", json={"text": text, "format": "geojson"}).is_success
    [layer] = the_map(mesh)["layers"]
    [feature] = layer["geojson"]["features"]
    assert layer["is_table"] and feature["properties"] == {"zone": "east"}
    assert feature["geometry"]["coordinates"][0][2] == pytest.approx(ORIGIN.lat_lon_of(500, 300)[::-1])
