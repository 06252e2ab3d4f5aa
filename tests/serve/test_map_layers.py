"""The user's layers of the map, through the API and the command."""

import json
from contextlib import closing

import pytest
from typer.testing import CliRunner

from meshjoin.cli.main import app
from meshjoin.serve.errors import NotFound, Refused
from tests.support.crowded_console import rivers
from tests.support.served import VirtualMesh

BROOK = {"type": "LineString", "coordinates": [[-2.5, 51.5], [-2.49, 51.51]]}
POINT = '{"type": "Point", "coordinates": [%s]}'
BAD_FILES = {
    b"": "not JSON, at line 1",
    b"<kml/>": "Export it as GeoJSON",
    b'{"features": [], "name": "Afon Ll\xfdn"}': "not UTF-8",
    b'{"type": "Topology"}': "no GeoJSON FeatureCollection",
    b"[" * 100_000: "nested too deeply",
    b'{"features": 1}': "must be a list",
    b'{"features": [{"geometry": null}]}': "holds no shape",
    b'{"features": [{}]}': "feature 1 has no geometry",
    b'{"features": [%s0]}' % (b"0," * 5_000): "5,001 features",
    (POINT % '"a", 1').encode(): "feature 1 is no GeoJSON geometry",
    (POINT % "NaN, 1").encode(): "feature 1 is no GeoJSON geometry",
    (POINT % "1e300, 1").encode(): "nowhere on Earth",
    (POINT % "51.5, -2.5").encode(): "put longitude first",
    (POINT % "365000, 178000").encode(): "convert it to WGS 84",
}


def collection(*geometries, **properties):
    features = [{"type": "Feature", "geometry": each, "properties": properties} for each in geometries]
    return json.dumps({"type": "FeatureCollection", "features": features}, ensure_ascii=False, indent=1)


def drawn(mesh, name):
    return mesh.http("GET", f"/api/v1/map-layers/{name}", mesh.access.viewer_token).json()["features"]


def test_a_layer_is_kept_in_metres_however_it_was_saved_and_outlives_a_crash(mesh, client):
    text = collection(BROOK, NAME="Afon Llŷn", stroke="#0af", owner="private")
    layer = client.load_map_layer("rivers", text.encode())
    [feature] = drawn(mesh, "rivers")
    assert feature["properties"] == {"name": "Afon Llŷn", "stroke": "#0af"}
    assert feature["geometry"]["coordinates"] == [[0, 0], pytest.approx([693, 1112], abs=2)]
    high = {**BROOK, "coordinates": [[*each, 80.5] for each in BROOK["coordinates"]]}
    empty = {"type": "MultiPolygon", "coordinates": []}
    untidy = collection(empty, high, None, name=" Afon Llŷn", stroke="url(x)", fill="#0af")
    for saved in text.replace("\n", "\r\n").encode("utf-8-sig"), text.encode("utf-16"), untidy.encode():
        assert client.load_map_layer("rivers", saved) == layer
    mesh.strike_base("crash", 5)
    assert client.map_layers() == [layer] and drawn(mesh, "rivers") == [feature]
    assert client.remove_map_layer("rivers") == layer and client.map_layers() == []
    assert client.remove_map_layer("rivers") == layer
    with pytest.raises(NotFound):
        client.remove_map_layer("river")


def test_what_is_refused_is_told_why_and_changes_nothing(mesh, client):
    brook, path = json.dumps(BROOK).encode(), "/api/v1/map-layers/0"
    layers = [client.load_map_layer(str(number), brook) for number in range(8)]
    for file, reason in BAD_FILES.items():
        with pytest.raises(Refused, match=reason):
            client.load_map_layer("0", file)
    with pytest.raises(Refused, match="remove one first"):
        client.load_map_layer("ninth", brook)
    assert "at most 4 MiB" in mesh.http("PUT", path, content=brook.ljust(5 << 20)).text
    for content in brook, brook.ljust(1 << 20):
        assert mesh.http("PUT", path, mesh.access.viewer_token, content=content).status_code == 403
        assert mesh.http("PUT", path, "", content=content).status_code == 401
    assert client.map_layers() == layers


def test_the_commands_load_a_large_file_through_an_api_process(tmp_path):
    def meshjoin(*words):
        env = {"MESHJOIN_RUN": mesh.access.url, "MESHJOIN_TOKEN": mesh.access.operator_token}
        return CliRunner().invoke(app, ["map", *words], env=env, catch_exceptions=False).stdout

    with closing(VirtualMesh(tmp_path, processes=1)) as mesh:
        (file := tmp_path / "Rivières (2026).geojson").write_bytes(rivers(10_000))
        assert meshjoin("load", str(file)) == "Loaded Rivi_res_2026-1rjho4c. Features: 2,000.\n"
        assert len(drawn(mesh, "Rivi_res_2026-1rjho4c")) == 2_000 and "Rivi_res_2026-1rjho4c" in meshjoin(
            "list"
        )
        assert meshjoin("remove", "Rivi_res_2026-1rjho4c") == "Removed Rivi_res_2026-1rjho4c.\n"
