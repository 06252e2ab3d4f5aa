import json

import pytest

from meshjoin.serve.errors import Refused
from tests.support.catchments import square
from tests.support.commands import meshjoin

THRESHOLDS = "catchment,district,warning_mm\n1,North,6.5\n2,,7\n"


def test_a_table_is_typed_like_a_scenarios_and_outlives_a_crash(mesh, client):
    first, second = (client.load_table("limits", text) for text in ("a\n1\n", THRESHOLDS))
    mesh.strike_base("crash", for_s=5)
    table = client.table("LIMITS")
    assert first.version < second.version == table.version
    assert (table.columns, table.rows) == (
        ["catchment", "district", "warning_mm"],
        [[1, "North", 6.5], [2, None, 7.0]],
    )


@pytest.mark.parametrize(
    ("name", "text", "format", "reason"),
    [
        ("limits", "a,b\n1,2,3\n", "csv", "^limits.csv:2: 3 cells for 2 columns"),
        ("limits", "", "csv", "at least one column"),
        ("rain", THRESHOLDS, "csv", "there is already a table called rain"),
        ("zones", "{}", "geojson", "must be a GeoJSON FeatureCollection"),
    ],
)
def test_a_mistake_is_refused_with_its_line(client, name, text, format, reason):
    before = client.tables()
    with pytest.raises(Refused, match=reason):
        client.load_table(name, text, format)
    assert client.tables() == before


def test_only_an_operator_may_load_one(mesh):
    answer = mesh.http("PUT", "/api/v1/tables/limits", mesh.access.viewer_token, json={"text": THRESHOLDS})
    assert answer.status_code == 403


def test_the_commands_load_list_and_show(mesh, tmp_path, monkeypatch):
    monkeypatch.setenv("MESHJOIN_RUN", mesh.access.url)
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)
    feature = {"properties": {"zone": "West"}, "geometry": json.loads(square(0, 500))}
    (tmp_path / "areas.geojson").write_text(json.dumps({"features": [feature]}))
    said = meshjoin("table", "load", tmp_path / "areas.geojson").stdout
    assert said == "Loaded areas.\nIts columns are zone (text), geometry (text).\n"
    assert "zone (text), geometry (text)" in meshjoin("table", "list").stdout
    assert meshjoin("table", "show", "areas").stdout.splitlines()[1].startswith('West  {"type":"Polygon"')


def test_a_table_is_refused_rather_than_rounded_or_cut_short(client):
    feature = {"properties": {"slope": 0.00000000004}, "geometry": json.loads(square(0, 500))}
    before = client.tables()
    for text, format, reason in [
        ("slope\n0.0000000004\n", "csv", "slope is 0.0000000004, but a column holds 9 decimal places"),
        (json.dumps({"features": [feature]}), "geojson", "slope is 0.00000000004, but"),
        ('a,note\n2,"upper\n1,town\n', "csv", "^limits.csv:2: a quote"),
    ]:
        with pytest.raises(Refused, match=reason):
            client.load_table("limits", text, format)
    assert client.tables() == before


def test_a_rating_keeps_its_fourth_decimal_place_and_its_type(flooded, client):
    client.load_table("rating", "c\n8.512\n")
    with pytest.raises(Refused, match=r"holds 3 decimal places. For 9, .*precise"):
        client.load_table("rating", "c\n8.5123\n")
    assert client.load_table("rating", "c\n8.5123\n", types={"c": "precise"}).types == {"c": "precise"}
    select = "SELECT max(c * mm) AS flow FROM rain, rating WHERE c * c * mm > 1811.46"
    assert client.submit(f"CREATE QUERY flow AS {select} WINDOW TUMBLING (SIZE 30 SECONDS)").admitted
    flooded.advance(240)
    assert [row["flow"] for row in client.rows(client.query("flow").latest.report)] == [212.8075]
    assert client.load_table("rating", "c\n8\n").types == {"c": "precise"}


def areas(properties: object = None, corner: object = (9, 0)) -> str:
    shape = {"type": "Polygon", "coordinates": [[[0, 0], corner, [9, 9], [0, 0]]]}
    return json.dumps({"features": [{"properties": properties, "geometry": shape}]})


def test_a_malformed_table_is_refused_with_a_reason_and_changes_nothing(mesh, client):
    before = client.tables()
    for text, format, reason in [
        (areas({"": 1}), "geojson", "'' cannot be the name of a column"),
        (areas({"a\ud83d": 1}), "geojson", "cannot be the name of a column"),
        (areas({"name": "Weir \ud83d"}), "geojson", "half of a character"),
        (areas({f"p{n}": n for n in range(501)}), "geojson", "501 columns"),
        (areas(corner=[10**400, 0]), "geojson", "two or three numbers"),
        (areas(corner=[True, 0]), "geojson", "two or three numbers"),
        (areas(corner=[9, 0, 1, 2]), "geojson", "two or three numbers"),
        ("[" * 50_000, "geojson", "nested too deeply"),
        ("9" * 5_000, "geojson", "too long a number"),
        ("a\0b\n1\n", "csv", "areas.csv:1: holds a NUL"),
    ]:
        body = {"text": text, "format": format}
        answer = mesh.http("PUT", "/api/v1/tables/areas", mesh.access.operator_token, json=body)
        assert answer.status_code == 409 and reason in answer.json()["reason"], reason
    assert client.tables() == before


@pytest.mark.parametrize(("south", "is_warned"), [(51.3, False), (52.3, True)])
def test_polygons_in_degrees_hold_their_stations_or_the_operator_is_told(flooded, client, south, is_warned):
    ring = [[-2.7, south], [-2.3, south], [-2.3, south + 0.4], [-2.7, south + 0.4], [-2.7, south]]
    text = json.dumps({"features": [{"id": "Town", "geometry": {"type": "Polygon", "coordinates": [ring]}}]})
    change = client.load_table("areas", text, "geojson")
    client.submit(
        "CREATE QUERY alarm AS SELECT DISTINCT node FROM rain JOIN areas ON ST_Within(pos, geometry) "
        "WHERE mm > 8 WINDOW TUMBLING (SIZE 30 SECONDS)"
    )
    flooded.advance(240)
    gauges = sum(station.kind == "rain" for station in client.deployment().stations)
    assert client.latest("alarm")[0].rows == (0 if is_warned else gauges)
    assert bool(change.warning) == is_warned


def test_a_table_keeps_its_types_until_they_are_changed_on_purpose(mesh, client, tmp_path, monkeypatch):
    client.load_table("kept", "key,mm,code,later\n1,6.5,A,\n")
    mesh.strike_base("crash", for_s=5)
    client.load_table("kept", "key,mm,code,later\n1.0,7,1.10,3\n")
    before = client.table("kept")
    assert (before.types, before.rows) == (["integer", "decimal", "text", "integer"], [[1, 7, "1.10", 3]])
    (path := tmp_path / "kept.csv").write_text("KEY,mm\n1,6\n4b,7\n")
    with pytest.raises(Refused, match=r"^kept.csv:3: KEY is '4b', but .* integers.* --type KEY=text"):
        client.load_table("kept", path.read_text())
    with pytest.raises(Refused, match="a type is given for 'kee', which is not a column"):
        client.load_table("kept", path.read_text(), types={"kee": "text"})
    assert client.table("kept") == before
    monkeypatch.setenv("MESHJOIN_RUN", mesh.access.url)
    monkeypatch.setenv("MESHJOIN_TOKEN", mesh.access.operator_token)
    assert meshjoin("table", "load", path, "--type", "key=word").returncode == 2
    assert "KEY (text), mm (decimal)" in meshjoin("table", "load", path, "--type", "key=text").stdout
    assert client.table("kept").rows == [["1", 6], ["4b", 7]]
