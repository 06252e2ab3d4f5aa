"""Changes to the fleet, as clients see them."""

import json
from contextlib import closing

import pytest

from meshjoin.alarms.model import Rule
from meshjoin.serve.alarm_client import AlarmClient
from meshjoin.serve.errors import ApiError, Refused
from tests.base.disk import Disk
from tests.serve.meshes import ORIGIN, VirtualMesh, eventually


def a_gauge(client):
    return next(client.rows(client.latest()[0].report))["gauge"]


@pytest.mark.slow
def test_rows_are_placed_where_their_nodes_stood_in_that_window(flooded, client):
    [old], gauge = client.latest(), a_gauge(client)
    before = client.deployment().stations[gauge]
    latitude, longitude = ORIGIN.lat_lon_of(before.x + 5, before.y)
    change = client.change_fleet(
        [{"action": "move", "node": gauge, "latitude": latitude, "longitude": longitude}]
    )
    after = client.deployment().stations[gauge]
    assert (after.x, after.y, client.status().fleet_version) == (before.x + 5, before.y, change.version)
    flooded.advance(240)
    flooded.strike_base("crash", for_s=1)
    for report, station in ((old, before), (client.latest()[0], after)):
        places = {row["gauge_longitude"] for row in client.rows(report.report) if row["gauge"] == gauge}
        features = json.loads(client.download(report.report, "geojson"))["features"]
        own = (each for each in features if each["properties"].get("gauge") == gauge)
        assert places == {each["geometry"]["coordinates"][0][0] for each in own} == {station.longitude}


@pytest.mark.slow
def test_readings_are_placed_where_they_were_taken_and_a_new_node_has_a_page(flooded, client):
    before = client.deployment().stations[a_gauge(client)]
    moving = {"action": "move", "node": before.node, "x": before.x + 5, "y": before.y}
    from_ms = client.change_fleet(
        [moving, {"action": "add", "node": 900, "kind": "rain", "x": 0, "y": 0}]
    ).from_ms
    page = "/api/v1/stations/900"
    assert flooded.http("POST", f"{page}/fetch", json={"from_ms": 0, "to_ms": from_ms}).status_code == 409
    flooded.advance(600)
    after = client.deployment().stations[before.node]
    exported = flooded.http("GET", f"/api/v1/export/readings/rain?node={before.node}&format=geojson").json()
    assert {
        (row["ts"] >= from_ms, row["node_longitude"], each["geometry"]["coordinates"][0][0])
        for each in exported["features"]
        for row in [each["properties"]]
    } == {(False, before.longitude, before.longitude), (True, after.longitude, after.longitude)}
    assert [span["state"] for span in flooded.http("GET", f"{page}/readings").json()["spans"]] == ["unknown"]
    assert 900 in [each["node"] for each in flooded.http("GET", "/api/v1/readings/latest").json()]


def test_a_replacement_takes_over_its_place_and_columns_and_is_safe_to_repeat(client):
    edits = [{"action": "replace", "node": 5, "by": 900, "battery_j": 30_000.0}]
    assert [client.change_fleet(edits)] == [client.change_fleet(edits)] == client.fleet_changes()
    stations = {station.node: station for station in client.deployment().stations}
    assert stations[900] == stations[5].model_copy(
        update={"node": 900, "retired": False, "battery_j": 30_000}
    )
    assert stations[5].retired and {5, 900} & {node.node for node in client.status().nodes} == {900}


def test_a_change_that_makes_no_sense_is_refused_whole_and_says_why(client):
    client.change_fleet([{"action": "retire", "node": 2}])
    before, place = client.deployment(), {"x": 0, "y": 0}
    for edit, reason in [
        ({"action": "retire", "node": 0}, "is the base"),
        ({"action": "retire", "node": 900}, "no node 900"),
        ({"action": "battery", "node": 2}, "has been retired"),
        ({"action": "replace", "node": 3, "by": 4}, "in service already"),
        ({"action": "add", "node": 900, "kind": "snow", **place}, "one of rain, soil, relay"),
        ({"action": "add", "node": 900, "kind": "rain", "x": 0}, "needs a place"),
        ({"action": "add", "node": 2, "kind": "relay", **place}, "use another id"),
        ({"action": "move", "node": 3, "static": {"colour": "red"}}, "no column colour"),
        ({"action": "move", "node": 3, "static": {"catchment": "1.5"}}, "a whole number"),
        ({"action": "move", "node": 3, "static": {"catchment": "NaN"}}, "a whole number"),
    ]:
        with pytest.raises(Refused, match=reason):
            client.change_fleet([{"action": "retire", "node": 1}, edit])
    assert client.deployment() == before


def test_a_change_that_the_store_has_no_room_for_is_not_made(tmp_path):
    with Disk().mounted() as disk, closing(VirtualMesh(tmp_path)) as mesh, mesh.client() as client:
        disk.fill(after_commits=1)  # the audit log's
        with pytest.raises(ApiError, match="Nothing has changed"):
            client.change_fleet([{"action": "retire", "node": 1}])
        assert (client.fleet_changes(), client.status().nodes[0].node) == ([], 1)
        assert [query.state for query in client.queries()] == ["running"]


@pytest.mark.slow
def test_to_retire_a_gauge_in_a_flood_does_not_sound_its_all_clear(flooded, client):
    desk, gauge = AlarmClient(client), a_gauge(client)
    desk.put_rule("flood", Rule(query="flood", place=["gauge"], clear_after=1))
    flooded.advance(60)
    [alarm] = eventually(lambda: [each for each in desk.alarms(kind="query") if each.place.nodes == [gauge]])
    client.change_fleet([{"action": "retire", "node": gauge}])
    flooded.advance(240)
    alarm = eventually(lambda: (now := desk.history(alarm.id).alarm).state != "active" and now)
    assert (alarm.state, alarm.waiting_for) == ("unknown", [gauge])
