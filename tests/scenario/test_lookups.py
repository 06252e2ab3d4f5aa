import json
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal

import pytest

from meshjoin.deployment import Lookup, Station
from meshjoin.scenario.generate.build import generate
from meshjoin.scenario.generate.recipe import PRESETS
from meshjoin.scenario.lookups import read_lookups
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.write import write_scenario
from tests.support.known_issues import promised

SQUARE = {"type": "Polygon", "coordinates": [[[0, 0], [9.123456789, 0], [9, 9], [0, 9], [0, 0]]]}
THRESHOLDS = 'catchment,district,warning_mm\n1,"Ashby, North",6.5\n2,,\n'


def collection(*features) -> str:
    listed = [{"type": "Feature", "geometry": shape, "properties": facts} for shape, facts in features]
    return json.dumps({"type": "FeatureCollection", "features": listed})


@pytest.fixture
def tables(tmp_path):
    generate(replace(PRESETS["small"], nodes=8), tmp_path / "basin")
    (tmp_path / "basin" / "tables").mkdir()
    return tmp_path / "basin" / "tables"


def test_a_csv_file_is_typed_like_the_nodes(tables):
    (tables / "thresholds.csv").write_text(THRESHOLDS)
    (tables / "none.csv").write_text("a,b\n")
    assert read_scenario(tables.parent).deployment.lookups == {
        "thresholds": Lookup(
            ("catchment", "district", "warning_mm"), ((1, "Ashby, North", Decimal("6.5")), (2, None, None))
        ),
        "none": Lookup(("a", "b"), ()),
    }


def test_polygons_have_their_properties_and_then_their_geometry(tables):
    (tables / "zones.geojson").write_text(collection((SQUARE, {"name": "Mill", "risk": 0.1}), (SQUARE, None)))
    zones = read_scenario(tables.parent).deployment.lookups["zones"]
    assert zones.columns == ("name", "risk", "geometry")
    assert [(name, risk, json.loads(shape)) for name, risk, shape in zones.rows] == [
        ("Mill", Decimal("0.1"), SQUARE),
        (None, None, SQUARE),
    ]


def test_lookups_read_back_as_they_were_written(tables, tmp_path):
    coast = {
        "type": "MultiPolygon",
        "coordinates": [[[*([i, 0.5] for i in range(39_999)), [0, 9], [0, 0.5]]]],
    }
    (tables / "thresholds.csv").write_text(THRESHOLDS)
    (tables / "zones.geojson").write_text(collection((coast, {"id": 1})))
    first = read_scenario(tables.parent)
    write_scenario(replace(first, folder=tmp_path / "copy"))
    assert read_scenario(tmp_path / "copy").deployment.lookups == first.deployment.lookups


@pytest.mark.parametrize(
    ("file", "text", "expected"),
    [
        ("Rain.csv", THRESHOLDS, "already a table called Rain"),
        ("nodes.csv", THRESHOLDS, "already a table called nodes"),
        ("my table.csv", THRESHOLDS, "cannot be the name of a table"),
        ("t.csv", "a,A\n1,2\n", "a different name for each"),
        ("t.csv", "", "at least one column"),
        ("t.geojson", "{\n,", "t.geojson:2"),
        ("t.geojson", "[]", "FeatureCollection"),
        ("t.geojson", collection(({"type": "Point", "coordinates": [0, 0]}, {})), "feature 1: the geometry"),
        ("t.geojson", collection((SQUARE | {"coordinates": [[[0, 0], [1, 1]]]}, {})), "feature 1: each ring"),
        ("t.geojson", collection((SQUARE, {"geometry": 1})), "none may be called geometry"),
    ],
)
def test_a_bad_table_is_named(tables, file, text, expected):
    (tables / file).write_text(text)
    with pytest.raises(ScenarioError, match=expected):
        read_scenario(tables.parent)


@pytest.mark.parametrize(
    ("text", "line"),
    [
        ('a,note\n2,"upper valley\n1,town\n', 2),
        ('a,note\n2,"upper valley\n1,"town"\n3,weir\n', 2),
        ('a,note\n3,weir\n2,"\n\n1,"\n', 3),
        ('a,"note\n2,weir\n', 1),
        ('a,b,note\n1,7,"upper\n2,6\n3,5,pipe of 5"\n', 2),
        ('a,b,note,by\n1,7,"upper\n3,5,",Ann\n', 2),
        ('a,b,note\n1,7,"\n3,"\n', 2),
        ('pipe,note\n3,"upper\n5",\n', 2),
        ('zone,a\n",1\nWest\n",2\n', 2),
    ],
)
def test_a_stray_quote_is_named_and_swallows_no_row(tables, text, line):
    (tables / "t.csv").write_text(text)
    with pytest.raises(ScenarioError, match=f"t.csv:{line}: a quote"):
        read_scenario(tables.parent)


def test_a_note_may_hold_quotes_and_a_line_break(tables):
    (tables / "t.csv").write_text('a,b,note\n1,2,"the ""old""\nweir, left"\n3,4,5" pipe\n')
    rows = read_scenario(tables.parent).deployment.lookups["t"].rows
    assert rows == ((1, 2, 'the "old"\nweir, left'), (3, 4, '5" pipe'))


def with_corner(*corner) -> str:
    return collection((SQUARE | {"coordinates": [[[0, 0], corner, [9, 9], [0, 0]]]}, {}))


@pytest.mark.parametrize(
    "text",
    [
        with_corner(9, 0, 80, 0),
        with_corner(9, True),
        with_corner(10**400, 0),
        collection((SQUARE, {"name": "\ud800"})),
        "[" * 5_000,
        "9" * 5_000,
    ],
    ids=range(6),
)
def test_polygons_that_no_query_could_read_are_refused(tables, text):
    (tables / "t.geojson").write_text(text)
    with pytest.raises(ScenarioError, match=r"t\.geojson: "):
        read_scenario(tables.parent)


def test_a_geometry_keeps_nothing_that_a_query_could_fail_to_read(tables):
    (tables / "zones.geojson").write_text(
        collection((SQUARE | {"area": float("nan"), "note": "\ud83d"}, None))
    )
    [(shape,)] = read_scenario(tables.parent).deployment.lookups["zones"].rows
    assert json.loads(shape) == SQUARE


def test_values_under_a_blank_name_are_not_dropped_in_silence(tables):
    (tables / "thresholds.csv").write_text("a,,b\n1,2,3\n")
    with suppress(ScenarioError):
        lookup = read_scenario(tables.parent).deployment.lookups["thresholds"]
        promised(lookup.rows == ((1, 2, 3),), lookup)


@pytest.mark.parametrize("name", ["tables/t.csv", "nodes.csv", "faults.csv", "links.csv", "schedule.csv"])
def test_the_index_that_pandas_writes_is_refused_with_advice_in_any_file(tables, name):
    header = "node,kind,x,y,start_s,end_s,nodes,src,dst,pdr,query,submit_s,drop_s"
    (tables.parent / name).write_text(f",{header}\n0,0,base,0,0\n")
    with pytest.raises(ScenarioError, match=f"{name}:2: '0' stands in a column .*index=False"):
        read_scenario(tables.parent)


def test_commas_with_nothing_between_them_are_no_columns(tables):
    (tables / "limits.csv").write_text("a,,b,,\n1,,3,,\n4\n,,,,\n")
    lookup = read_scenario(tables.parent).deployment.lookups["limits"]
    assert lookup == Lookup(("a", "b"), ((1, 3), (4, None)))


def test_a_column_of_the_stations_codes_keeps_its_spelling_and_no_other_becomes_text(tmp_path):
    (tmp_path / "limits.csv").write_text("station,level\n1.10,1.1\n2,10.2\n")
    names = "Office", "1.1", "1.10", "2"
    stations = [Station(n, "rain", 0, 0, {"station": name, "level": "low"}) for n, name in enumerate(names)]
    rows = read_lookups(tmp_path, (), stations=stations)["limits"].rows
    assert rows == (("1.10", Decimal("1.1")), ("2", Decimal("10.2")))
    (tmp_path / "limits.csv").write_text("station,gauge\n1.10,1.10\n3.4,3.4\n3.5,2\n")
    assert read_lookups(tmp_path, (), stations=stations)["limits"].rows[0] == ("1.10", Decimal("1.1"))
    (tmp_path / "limits.csv").write_text("station,level\n2,1.1\n1,2\n")
    assert read_lookups(tmp_path, (), stations=stations)["limits"].rows[0] == ("2", Decimal("1.1"))
