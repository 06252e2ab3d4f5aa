"""A table's polygons hold the stations that its author sees inside them on a map, or it is refused."""

import csv
import json
from dataclasses import replace

import pytest
import shapely

from meshjoin.deployment import Station
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.lookups import read_lookups
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.polygons import warning_about
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from meshjoin.verify.geometry import lies_within
from tests.support.surveys import LAKES, box, polygon

FIJI = replace(LAKES, latitude=-16.8, longitude=179.999)


def parts(*outlines):
    return {"type": "MultiPolygon", "coordinates": [[outline] for outline in outlines]}


@pytest.fixture
def load(tmp_path):
    def loaded(geometry, origin=None, feature=None, **members):
        features = [{"geometry": geometry} | (feature or {})]
        (tmp_path / "t.geojson").write_text(json.dumps({"features": features} | members))
        return read_lookups(tmp_path, (), **({"origin": origin} if origin else {}))["t"]

    return loaded


def holds(lookup, x, y):
    """By the engine's arithmetic and by the verifier's."""
    shapely.prepare(shape := shapely.from_geojson(text := lookup.rows[0][-1]))
    twice = shapely.contains_xy(shape, [x, x], [y, y])  # only from the second on does it use its index
    assert set(twice) == {lies_within(x, y, text)}
    return lies_within(x, y, text)


def test_degrees_are_placed_as_the_stations_were(load):
    town = load(polygon(box(-3.11, 54.6005, -3.09, 54.61), box(-3.101, 54.6015, -3.099, 54.6025)), LAKES)
    inside = [holds(town, *LAKES.xy_of(latitude, -3.1)) for latitude in (54.6, 54.601, 54.602, 54.603)]
    assert inside == [False, True, False, True]


def test_neither_the_date_line_nor_the_far_side_of_the_earth_tears_a_polygon(load):
    isles = load(parts(box(-180, -17, -179.9, -16), box(179.9, -17, 179.99, -16), box(-9, -17, 9, -16)), FIJI)
    inside = [holds(isles, *FIJI.xy_of(-16.8, longitude)) for longitude in (179.98, 179.995, -179.99)]
    assert inside == [True, False, True]


def test_metres_stay_metres_and_a_file_may_name_its_units(load):
    assert not holds(load(polygon(box(-100, 0, 100, 300)), LAKES), 0, 301)
    small = polygon(box(-80, -80, 80, 80))
    assert not holds(load(small, LAKES, units="metres"), 0, 81)
    assert holds(load(small, LAKES, units="degrees"), 0, 81)


@pytest.mark.parametrize(
    ("geometry", "origin", "members", "reason"),
    [
        (polygon(box(54.5, -3.2, 54.7, -3.0)), LAKES, {}, "longitude first"),
        (polygon(box(-80, -80, 80, 80)), LAKES, {}, '"units"'),
        (polygon(box(3e5, 5e5, 4e5, 6e5)), LAKES, {"crs": {"properties": {"name": "EPSG:27700"}}}, "WGS 84"),
        (polygon(box(-3.2, 54.5, -3.0, 54.7)), None, {"units": "degrees"}, "no origin"),
        (polygon([[0, 0], [9, 9], [9, 0], [0, 9], [0, 0]]), None, {}, "feature 1: .*Self-intersection"),
        (polygon(box(0, 0, 9, 9), box(20, 20, 29, 29)), None, {}, "Hole lies outside"),
    ],
)
def test_polygons_whose_meaning_is_in_doubt_are_refused(load, geometry, origin, members, reason):
    with pytest.raises(ScenarioError, match=reason):
        load(geometry, origin, **members)


def test_a_station_in_two_parts_of_one_feature_is_inside_it(load, tmp_path):
    cross = parts(box(-500, 50, 500, 150), box(-100, 0, 100, 300))
    with (tmp_path / "c.csv").open("w") as file:
        csv.writer(file).writerows([["geometry"], [json.dumps(cross)]])
    for lookup in (load(cross), read_lookups(tmp_path, ())["c"]):
        assert [holds(lookup, x, y) for x, y in ((0, 111), (0, 222), (200, 222))] == [True, True, False]


def test_a_scenarios_own_polygons_may_be_in_degrees_and_are_converted_once(tmp_path):
    generate(replace(PRESETS["small"], nodes=8), tmp_path / "a")
    write_scenario(replace(read_scenario(tmp_path / "a"), folder=tmp_path / "b", origin=LAKES))
    (tmp_path / "b" / "tables").mkdir()
    text = json.dumps({"features": [{"geometry": polygon(box(-3.2, 54.5, -3.0, 54.7))}]})
    (tmp_path / "b" / "tables" / "t.geojson").write_text(text)
    write_scenario(replace(read_scenario(tmp_path / "b"), folder=tmp_path / "c"))
    assert holds(read_scenario(tmp_path / "c").deployment.lookups["t"], 0, 111)


@pytest.mark.parametrize(
    ("properties", "kept"),
    [
        ({"a": 1}, {"id": "E07", "a": 1}),
        ({"id": "E07"}, {"id": "E07"}),
        ({"ID": 4}, {"feature_id": "E07", "ID": 4}),
    ],
)
def test_a_features_id_is_a_column(load, properties, kept):
    lookup = load(polygon(box(0, 0, 9, 9)), feature={"id": "E07", "properties": properties})
    assert dict(zip(lookup.columns[:-1], lookup.rows[0], strict=False)) == kept


def test_one_stray_coordinate_does_not_turn_degrees_into_metres(load):
    near = box(-6, 50, 1.8, 58.7)
    assert holds(load(parts(near, box(-170, -90.00000000000003, 170, -60)), LAKES), 0, 111)
    with pytest.raises(ScenarioError, match='"units"'):
        load(mistyped := parts(near, box(10, 10, 20, 200)), LAKES)
    assert holds(load(mistyped, LAKES, units="metres"), 15, 111)


def test_a_polygon_round_the_base_alone_does_not_silence_the_warning(load):
    stations = [Station(0, "base", 0, 0), Station(1, "rain", 0, 111)]
    assert warning_about(load(polygon(box(-17, -35, 51, 37))), stations)
    assert not warning_about(load(polygon(box(-17, -35, 51, 137))), stations)
