import json
from dataclasses import replace

import numpy as np
import pytest
import shapely

from meshjoin.scenario.generate.build import build_scenario, generate
from meshjoin.scenario.generate.recipe import PRESETS, Shape
from meshjoin.scenario.read import read_scenario

DEMO = replace(PRESETS["demo"], nodes=300, duration_s=400)


def features(folder, name):
    found = json.loads((folder / "map" / f"{name}.geojson").read_text())["features"]
    return [(feature["properties"], shapely.geometry.shape(feature["geometry"])) for feature in found]


def test_names_change_nothing_that_is_measured_or_where(tmp_path):
    named, plain = build_scenario(DEMO, tmp_path), build_scenario(replace(DEMO, named=False), tmp_path)
    for one, other in zip(named.deployment.stations, plain.deployment.stations, strict=True):
        assert replace(one, static={name: one.static[name] for name in other.static}) == other
    for node, trace in plain.readings.items():
        assert np.array_equal(trace.values, named.readings[node].values)
    assert named.queries[:-1] == plain.queries[:-1]


def test_no_two_stations_share_a_name_however_many_there_are(tmp_path):
    stations = build_scenario(replace(DEMO, nodes=2000), tmp_path).deployment.stations
    assert len({station.static["name"] for station in stations}) == len(stations)
    catchments = {(station.static["catchment"], station.static["catchment_name"]) for station in stations}
    assert len({name for _, name in catchments}) == len(catchments) > 16


@pytest.mark.parametrize(
    ("shape", "nodes"), [(Shape.BASIN, 5), (Shape.BASIN, 300), (Shape.GORGE, 40), (Shape.REGIONS, 40)]
)
def test_each_station_lies_in_its_own_catchment_and_the_rivers_meet(tmp_path, shape, nodes):
    generate(replace(DEMO, shape=shape, nodes=nodes), tmp_path)
    scenario, catchments = read_scenario(tmp_path), features(tmp_path, "catchments")
    for station in scenario.deployment.stations:
        point = shapely.Point(scenario.origin.lat_lon_of(station.x, station.y)[::-1])
        inside = [properties["name"] for properties, ground in catchments if ground.contains(point)]
        assert inside == [station.static["catchment_name"]]
    rivers = shapely.union_all([course.buffer(2e-5) for _, course in features(tmp_path, "rivers")])
    assert rivers.geom_type == "Polygon"
