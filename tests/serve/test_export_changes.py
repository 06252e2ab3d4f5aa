"""What is read of the past goes by the fleet and the text of its time."""

from decimal import Decimal
from functools import reduce

import numpy as np
import pyarrow as pa
import pytest

from meshjoin.base.past.questions import Asked
from meshjoin.serve.export_client import ExportCalls
from meshjoin.serve.exports.readings import ReadingsExport
from meshjoin.serve.tally import Tally
from tests.support.exporting import MINUTE, TOTALS, cells, exported, results_of, rewrite, series, valley
from tests.support.fleet import change
from tests.support.mesh import line_of, summary


def hopping(minutes):
    return f"HOPPING (SIZE {minutes} MINUTES, ADVANCE BY 1 MINUTE)"


def readings(mesh, from_s, to_s, *names):
    table = mesh.deployment.settings.tables["rain"]
    return ReadingsExport(results_of(mesh), table, (), 1000 * from_s, 1000 * to_s, *names)


def gaps(export):
    windows = cells(export, "window_start_ms", "window_end_ms", "report")
    return [(start_ms // 1000, end_ms // 1000) for start_ms, end_ms, report in windows if not report]


@pytest.fixture(scope="module")
def moved():
    def move(fleet):
        fleet.move(1, None, {"station": "Ford"})
        fleet.move(2, None, {"station": "Mill"})

    change((mesh := valley()).run_to(400), move)
    return mesh.run_to(700)


def test_a_stations_readings_are_those_of_the_gauge_that_was_there(moved):
    nodes = {name: cells(readings(moved, 380, 430, [name]), "node") for name in ("Mill", "Weir", "Ford")}
    assert nodes == {"Mill": [(1,)] * 2 + [(2,)] * 3, "Weir": [(2,)] * 2, "Ford": [(1,)] * 3}


def test_and_so_are_its_series(moved):
    expected = {"Mill": "1.0 1.0 2.0", "Weir": "2.0 2.0", "Ford": "1.0"}
    assert series(moved, readings(moved, 380, 410)) == expected
    expected = {"Mill": "6.0 12.0", "Weir": "12.0 NaN", "Ford": "NaN 6.0"}
    assert series(moved, exported(moved, 420, 540)) == expected


def test_a_gauge_that_stood_beside_the_old_one_takes_its_series_over():
    mesh = valley()
    spare = mesh.deployment.stations[3]
    change(mesh.run_to(310), lambda fleet: fleet.add(3, "rain", (spare.x, spare.y), {"station": "Mill"}))
    change(mesh.run_to(610), lambda fleet: fleet.retire(1))
    mesh.run_to(900)
    assert series(mesh, exported(mesh, 240, 300)) == {"Mill": "6.0", "Weir": "12.0"}
    expected = {"Mill": "6.0 18.0", "Weir": "12.0 12.0", "node3": "18.0 NaN"}
    assert series(mesh, exported(mesh, 660, 780)) == expected


def test_the_newest_window_is_the_last_to_end():
    rewrite(mesh := valley(), 900, window=hopping(10), at_once=True)
    following = Tally(mesh.archive)
    mesh.run_to(1_170)
    following.catch_up()
    for tally in following, Tally(mesh.archive):
        assert (tally.newest("q").window_start, tally.newest("q").window_end) == (540_000, 1_140_000)


def test_a_column_keeps_its_name_and_a_station_its_series_through_new_texts():
    mesh = valley("SELECT node, max(mm) AS peak FROM rain WHERE node = 1 GROUP BY node")
    for at_s, item in (250, "max(mm) + 0.25"), (310, "7"), (370, "count(*)"):
        rewrite(mesh, at_s, f"SELECT node AS gauge, {item} AS Peak FROM rain WHERE node = 1 GROUP BY node")
    rewrite(mesh, 430, "SELECT node, 'high' AS peak FROM rain WHERE node = 1 GROUP BY node")
    mesh.run_to(700)
    assert cells(exported(mesh, 360, 600), "peak") == [(1,), (Decimal("1.25"),), (7,), (6,)]
    assert cells(exported(mesh, 540, 660), "Peak") == [("6",), ("high",)]
    assert series(mesh, exported(mesh, 360, 660), by="locationId parameterId type") == {
        "Mill peak instantaneous": "1.0 1.25 7 NaN",
        "Mill peak accumulative": "6",
    }


@pytest.mark.parametrize(
    "columns",
    [
        [(-(2**63), pa.int64()), (2**64 - 1, pa.uint64()), (Decimal("0.5"), pa.decimal128(5, 1))],
        [(Decimal("123456789012.3"), pa.decimal128(38, 1)), (Decimal("0.125"), pa.decimal128(38, 3))],
        [(Decimal("0.3"), pa.decimal128(5, 1)), (1 / 3, pa.float64())],
    ],
)
def test_no_digit_is_lost_on_the_way_to_a_common_type(columns):
    from meshjoin.serve.exports.texts import as_type, common_type

    common = reduce(common_type, [kind for _, kind in columns])
    for value, kind in columns:
        assert Decimal(str(as_type(pa.chunked_array([[value]], kind), common)[0])) == Decimal(str(value))


def test_of_two_windows_that_end_together_a_series_has_the_later_texts():
    rewrite(mesh := valley(window=hopping(4)), 500, window=hopping(2))
    assert series(mesh.run_to(950), exported(mesh, 660, 900))["Mill"] == "24.0 12.0 12.0 12.0"


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize(
    ("old", "new"),
    [("TUMBLING (SIZE 5 MINUTES)", MINUTE), (MINUTE, "TUMBLING (SIZE 5 MINUTES)"), (MINUTE, hopping(5))],
)
def test_a_replacement_leaves_no_gap_in_any_span(old, new, at_once):
    rewrite(mesh := valley(window=old), 610, window=new, at_once=at_once)
    change(mesh.run_to(650), lambda fleet: fleet.move(1, None, {"station": "Ford"}))
    mesh.run_to(1_250)
    for from_s, to_s in (600, 1200), (600, 780), (780, 900), (900, 1140):
        assert gaps(exported(mesh, from_s, to_s)) == []


def test_nor_does_a_change_of_the_fleet_while_both_texts_report():
    rewrite(mesh := valley(window=hopping(6)), 310)
    change(mesh.run_to(600), lambda fleet: fleet.move(1, None, {"station": "Ford"}))
    assert gaps(exported(mesh.run_to(1_100), 600, 1_080)) == []


def test_a_pause_just_after_a_change_of_the_fleet_shows_whole():
    change((mesh := valley()).run_to(365), lambda fleet: fleet.move(1, None, {"station": "Ford"}))
    mesh.run_to(370).base.catalog_api.pause(370_000, "q")
    assert gaps(exported(mesh.run_to(700), 240, 660)) == [(360, 660)]


def test_a_pause_shows_though_the_next_text_has_no_window_in_it():
    (mesh := valley()).run_to(370).base.catalog_api.pause(370_000, "q")
    mesh.base.catalog_api.submit(370_000, summary("q", TOTALS, "TUMBLING (SIZE 11 MINUTES)"), replace=True)
    assert gaps(exported(mesh.run_to(1_380), 240, 1_320)) == [(360, 660)]
    assert gaps(exported(mesh, 420, 540)) == [(420, 540)]


def test_a_total_is_accumulative_however_it_is_written():
    mesh = valley("""WITH sums AS (
        SELECT node, sum(mm) AS total, count(*) FILTER (mm > 0) AS tips, max(mm) AS peak, mm.sum() AS dotted
        FROM rain GROUP BY node)
        SELECT node, total, tips, peak, dotted,
            round(coalesce(total, 0) / 25.4, 2) AS inches, total / tips AS mean
        FROM sums WHERE node = 1""")
    assert list(series(mesh.run_to(330), exported(mesh, 240, 300), by="parameterId type")) == [
        *("total accumulative", "tips accumulative", "peak instantaneous"),
        *("dotted accumulative", "inches accumulative", "mean instantaneous"),
    ]


def test_totals_of_windows_that_overlap_are_not_to_be_added_up():
    mesh = valley(window=hopping(4)).run_to(630)
    found = series(mesh, exported(mesh, 480, 600), by="locationId type")
    assert list(found) == ["Mill instantaneous", "Weir instantaneous"]


def test_a_number_from_a_data_frame_is_in_milliseconds():
    class Asking(ExportCalls):
        def _pieces(self, subject, name, parameters):
            return parameters

    asked = Asking().export_results("q", np.int64(420_000), np.float64(600_000))
    assert (repr(asked["from_ms"]), repr(asked["to_ms"])) == ("420000", "600000")
    with pytest.raises(TypeError, match="a time must be"):
        Asking().export_readings("rain", np.datetime64("2026-03-01T12:00"))


def test_a_question_is_priced_for_what_a_retired_gauge_logged_while_in_service():
    mesh = line_of("base", "relay", "rain").running(summary("q", "SELECT node, ts FROM rain WHERE mm > 90"))
    select = "SELECT node, ts, mm FROM rain"
    _, before = mesh.run_to(400).base.past.preview(400_000, Asked(select, 0, 400_000))
    change(mesh, lambda fleet: fleet.retire(2))
    _, after = mesh.run_to(600).base.past.preview(600_000, Asked(select, 0, 590_000))
    assert (after.sources, after.readings_to_fetch, after.hottest_node) == (1, 40, 1)
    assert after.radio_j == pytest.approx(before.radio_j) and after.radio_j > 0
