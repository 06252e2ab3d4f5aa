"""A name in an export, of a column or of a place, means one thing under all of a query's texts."""

import re

import pytest

from meshjoin.serve.exports.fews import pi_xml
from meshjoin.serve.exports.model import CannotExport
from tests.support.exporting import cells, exported, results_of, rewrite, series, valley

PLAIN = "SELECT node, ts FROM rain WHERE node = 1"
CLASHING = "SELECT node, ts, mm AS node_x, 'own' AS Node_Name, 7 AS ts_utc FROM rain WHERE node = 1"


@pytest.mark.parametrize(("old", "new"), [(CLASHING, PLAIN), (PLAIN, CLASHING)])
def test_a_derived_column_gives_way_to_that_of_any_text(old, new):
    rewrite(mesh := valley(old), 250, new)
    export, gauge = exported(mesh.run_to(560), 240, 540), mesh.deployment.stations[1]
    assert set(cells(export, "node_x", "Node_Name", "ts_utc")) == {(1, "own", 7), (None, None, None)}
    assert set(cells(export, "node_x_1", "node_y", "node_name_1")) == {(gauge.x, gauge.y, "Mill")}
    assert export.positions == [("node_x_1", "node_y")]
    starts_ms = {round(1000 * time.timestamp()) - ts for ts, time in cells(export, "ts", "ts_utc_1")}
    assert starts_ms == {mesh.deployment.settings.start_unix_ms}


@pytest.mark.parametrize("alias", ["", "AS gauge"])
@pytest.mark.parametrize("columns", [("node", "station"), ("station", "node")])
def test_a_station_has_one_series_whether_a_text_groups_by_it_or_by_its_node(columns, alias):
    old, new = (f"SELECT {each} {alias}, sum(mm) AS total FROM rain GROUP BY ALL" for each in columns)
    rewrite(mesh := valley(old), 250, new)
    assert series(mesh.run_to(540), exported(mesh, 360, 480)) == {"Mill": "6.0 6.0", "Weir": "12.0 12.0"}


def test_a_later_texts_type_does_not_rename_a_place():
    select = "SELECT {} AS zone, sum(mm) AS total FROM rain"
    rewrite(mesh := valley(select.format("1")), 250, select.format("2.5"))
    file = b"".join(pi_xml(results_of(mesh.run_to(540)), exported(mesh, 360, 480), ["zone"]))
    assert re.findall(b"<locationId>(.*?)<", file) == [b"1", b"2.5"]


def test_two_places_with_one_id_are_refused():
    mesh = valley("""SELECT if(node = 1, 'a_b', 'a') AS river, if(node = 1, 'c', 'b_c') AS reach, sum(mm)
        FROM rain GROUP BY ALL""")
    with pytest.raises(CannotExport, match="several rows for one place"):
        series(mesh.run_to(360), exported(mesh, 240, 300))
