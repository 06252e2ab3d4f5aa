from datetime import UTC, datetime
from decimal import Decimal

import pyarrow.parquet as pq
import pytest

from meshjoin.emulator.virtual import simulate
from meshjoin.scenario.importer.sources import Gaps
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.topology import survey
from meshjoin.verify.verdict import verify
from tests.support.importing import TWO_GAUGES, at_the_mill, imported, measured, said, static, with_column
from tests.support.surveys import STATIONS

ALLOWED = {"may_round": ["pressure"], "gaps": Gaps.DROP, "missing": ["99999"], "skip_bad_lines": True}


def test_stations_get_metres_from_the_base_and_keep_their_names(tmp_path):
    scenario, _ = imported(tmp_path, **ALLOWED)
    places = [(s.node, s.static["station"], s.x, s.y) for s in scenario.deployment.stations]
    assert places == [(0, "Office", 0, 0), (1, "Mill", 0, 222), (2, "Ridge", 0, 445), (3, "Island", 556, 0)]
    assert scenario.deployment.stations[2].static["altitude"] == 95
    assert scenario.origin.lat_lon_of(556, 445) == pytest.approx((60.004, 10.01), abs=1e-5)


def test_readings_keep_their_real_times_and_fall_after_the_warm_up(tmp_path):
    scenario, _ = imported(tmp_path, **ALLOWED)
    ts, settings = scenario.readings[1].ts.tolist(), scenario.deployment.settings
    assert scenario.origin.start == datetime(2026, 3, 1, tzinfo=UTC)
    assert scenario.origin.time_of(ts[1]) == datetime(2026, 3, 1, 14, 5, 10, tzinfo=UTC)
    assert settings.warmup_ms <= ts[0] < ts[-1] < settings.duration_ms


def test_a_table_is_shaped_by_its_data(tmp_path):
    scenario, remarks = imported(tmp_path, **ALLOWED)
    table = scenario.deployment.settings.tables["rain"]
    assert (table.period_ms, table.burst, [column.scale for column in table.columns]) == (10_000, 3, [2, 1])
    assert scenario.readings[1].values[0].tolist() == [25, 10_133]
    assert "rain: pressure is rounded to 1 decimal places, to fit 16 bits" in remarks.changes


def test_every_line_that_was_not_used_is_listed(tmp_path):
    _, remarks = imported(tmp_path, **ALLOWED)
    places = [line.removeprefix(f"{tmp_path}/").split(": ")[0] for line in remarks.unused]
    assert sorted(places) == sorted(
        [f"stations.csv:{n}" for n in (6, 7, 8)] + [f"rain.csv:{n}" for n in range(7, 12)]
    )


def test_there_must_be_a_base(tmp_path):
    with pytest.raises(ScenarioError, match="exactly one usable station of kind base"):
        imported(tmp_path, stations=STATIONS.replace("base", "relay"), **ALLOWED)


def test_a_file_with_no_usable_reading_says_why(tmp_path):
    with pytest.raises(ScenarioError, match=r"no usable reading .*rain.csv:2: time must look like"):
        imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "1", "2").replace("2026-03-01", "Sunday"), **ALLOWED)


def test_a_survey_finds_the_weak_points(tmp_path):
    found = survey(imported(tmp_path, **ALLOWED)[0])
    assert (found.unreachable, found.single_points, found.silent_sensors) == ((3,), {1: (2,)}, (3,))
    assert found.most_hops == 2


MM = at_the_mill("mm", "0.2", "0.4")


def test_a_decimal_station_column_is_exact_and_null_where_a_station_has_none(tmp_path):
    stations = with_column("altitude,bank_m,district", "97.8,,NA", "100.25,-9999,North", "N/A,3,")
    scenario, remarks = imported(tmp_path, stations, MM)
    assert static(scenario, "altitude") == [Decimal("97.8"), Decimal("100.25"), None]
    assert static(scenario, "bank_m") == [None, None, 3]
    assert static(scenario, "district") == ["NA", "North", None]
    assert said(remarks).count("is NULL where it said") == 2


def test_a_stray_word_among_numbers_is_refused_unless_the_column_is_text(tmp_path):
    stations = with_column("altitude", "97.8", "about 100", "3")
    with pytest.raises(
        ScenarioError, match=r"csv:3: altitude is 'about 100' among numbers.* --text altitude"
    ):
        imported(tmp_path, stations, MM)
    scenario, _ = imported(tmp_path, stations, MM, text=["altitude"])
    assert static(scenario, "altitude") == ["97.8", "about 100", "3"]


def test_a_plus_sign_that_may_begin_a_telephone_number_is_asked_about(tmp_path):
    stations = with_column("phone", "", "+4412", "+4413")
    with pytest.raises(ScenarioError, match=r"csv:3: phone is '\+4412'.* --text phone"):
        imported(tmp_path, stations, MM)
    scenario, _ = imported(tmp_path, stations, MM, text=["phone"])
    assert static(scenario, "phone") == [None, "+4412", "+4413"]


@pytest.mark.parametrize("heights", [("+3", "-2", "0"), ("+3", "+2.5", "+1")])
def test_a_plus_sign_beside_a_minus_or_a_point_is_a_sign(tmp_path, heights):
    scenario, _ = imported(tmp_path, with_column("bank_m", *heights), MM)
    assert static(scenario, "bank_m") == [Decimal(height) for height in heights]


@pytest.mark.parametrize("names", [("1.1", "1.10", "1.0001"), ("007", "7", "08"), ("+1", "1", "2")])
def test_names_that_look_like_numbers_are_kept_to_the_letter(tmp_path, names):
    stations = TWO_GAUGES.replace("Office", names[0]).replace("Mill", names[1]).replace("Ridge", names[2])
    scenario, _ = imported(tmp_path, stations, MM.replace("Mill", names[1]))
    assert (static(scenario, "station"), len(scenario.readings[1].ts)) == (list(names), 2)


def test_a_station_column_whose_name_is_taken_is_kept_under_another(tmp_path):
    scenario, _ = imported(tmp_path, with_column("mm,x", "1,4", "2,5", "3,6"), MM)
    assert (static(scenario, "station_mm"), static(scenario, "station_x")) == ([1, 2, 3], [4, 5, 6])


def test_headers_may_be_spelt_in_the_usual_ways(tmp_path):
    stations = TWO_GAUGES.replace("station,kind,latitude,longitude", "Site ID,Type,lat,LON")
    rain = MM.replace("station,time,mm", "site,Timestamp,Rain (mm)")
    scenario, _ = imported(tmp_path, stations.replace("rain", "Rain"), rain)
    assert (scenario.deployment.stations[1].y, measured(scenario)) == (222, {"Rain_mm": ["0.2", "0.4"]})


def test_a_marker_is_no_reading_and_costs_no_precision(tmp_path):
    scenario, remarks = imported(
        tmp_path, TWO_GAUGES, at_the_mill("mm", "0.25", "-9999", "", "-9999.0", "1.5")
    )
    assert measured(scenario) == {"mm": ["0.25", "1.50"]}
    assert "rain: -9999 is taken as no value (cells: 2)" in remarks.changes


def test_the_user_may_say_that_a_usual_marker_is_a_value(tmp_path):
    scenario, _ = imported(
        tmp_path, TWO_GAUGES, at_the_mill("flow", "-999", "9999", "4"), missing=["9999"], usual_markers=False
    )
    assert measured(scenario) == {"flow": ["-999", "4"]}


def test_small_values_keep_all_their_places(tmp_path):
    scenario, _ = imported(tmp_path, TWO_GAUGES, at_the_mill("slope", "0.000012", "-3.2768e-2"))
    assert measured(scenario) == {"slope": ["0.000012", "-0.032768"]}


@pytest.mark.parametrize(
    ("stations", "rain", "expected"),
    [
        (TWO_GAUGES, at_the_mill("hpa", "990", "1013.2749999"), r"rain.csv:3: .* --round hpa, which keeps 1"),
        (TWO_GAUGES, at_the_mill("mm", "0.2", "9999"), r"rain.csv:3: .* --missing=9999"),
        (TWO_GAUGES, at_the_mill("mm", "1", "2", "4000000000"), r"rain.csv:4: .* a larger unit"),
        (TWO_GAUGES, at_the_mill("mm,hpa", "1,990", "2,"), r"rain.csv:3: there is no hpa.* --gaps flag"),
        (TWO_GAUGES, at_the_mill("mm,", "1,", "2,7"), r"rain.csv:3: '7' stands in a column that has no name"),
        (with_column("km2", "1", "0.1234", "2"), MM, r"stations.csv:3: km2 is 0.1234.* --round km2"),
    ],
)
def test_nothing_is_rounded_or_dropped_unasked(tmp_path, stations, rain, expected):
    with pytest.raises(ScenarioError, match=expected):
        imported(tmp_path, stations, rain)
    assert not (tmp_path / "out").exists()


def test_a_flagged_gap_keeps_the_other_values_of_its_line(tmp_path):
    rain = at_the_mill("mm,hpa", "0.2,990", "0.4,", "0.6,-9999", "0.8,jammed")
    scenario, remarks = imported(tmp_path, TWO_GAUGES, rain, gaps=Gaps.FLAG, skip_bad_lines=True)
    stored = pq.read_table(scenario.folder / "readings/rain.parquet").to_pydict()
    assert (list(map(str, stored["mm"])), stored["hpa"]) == (["0.2", "0.4", "0.6", "0.8"], [990, *[None] * 3])
    assert [c.nullable for c in scenario.deployment.settings.tables["rain"].columns] == [False, True]
    assert [line.split(". ")[0] for line in remarks.unused] == [
        f"{tmp_path}/rain.csv:5: hpa must be a number, not 'jammed'"
    ]


def test_kinds_that_share_a_file_each_get_their_own_columns(tmp_path):
    river = "\nRidge,2026-03-01T14:05:00Z,,1.25\nRidge,2026-03-01T14:05:30Z,,1.5"
    stations, both = TWO_GAUGES.replace("Ridge,rain", "Ridge,river"), at_the_mill("mm,level", "0.2,", "0.4,")
    scenario, remarks = imported(tmp_path, stations, both + river, kinds=("rain", "river"))
    assert (measured(scenario, 1), measured(scenario, 2)) == (
        {"mm": ["0.2", "0.4"]},
        {"level": ["1.25", "1.50"]},
    )
    assert remarks.unused == []
    assert scenario.deployment.settings.must_last_season


GAPPY = {
    "mean": ("SELECT avg(hpa), count(hpa), count(*), min(hpa) FROM rain", [(995, 4, 6, 990)]),
    "folded": ("SELECT avg(hpa), count(*) FROM rain WHERE hpa IS NOT NULL", [(995, 4)]),
    "low": ("SELECT DISTINCT node FROM rain WHERE hpa < 995", [(1,)]),
    "not_high": ("SELECT count(*) FROM rain WHERE NOT hpa > 995", [(2,)]),
    "gaps": ("SELECT node, mm, hpa FROM rain WHERE hpa IS NULL ORDER BY 1", [(1, 2, None), (2, 2, None)]),
    "pairs": (
        "SELECT DISTINCT a.hpa, b.hpa FROM rain a JOIN rain b ON a.node < b.node WHERE a.mm = 2 AND b.mm = 3",
        [(None, 1000)],
    ),
}


def test_a_flagged_gap_is_null_to_every_query(tmp_path):
    lines = [
        f"{station},2026-03-01T00:15:{10 * n:02}Z,{n + 1},{'' if n == 1 else hpa}"
        for station, hpa in (("Mill", 990), ("Ridge", 1000))
        for n in range(3)
    ]
    queries, window = tmp_path / "queries.sql", "WINDOW TUMBLING (SIZE 30 SECONDS)"
    queries.write_text("".join(f"CREATE QUERY {name} AS {sql} {window};" for name, (sql, _) in GAPPY.items()))
    rain = "\n".join(["station,time,mm,hpa", *lines])
    scenario, _ = imported(tmp_path, TWO_GAUGES, rain, gaps=Gaps.FLAG, queries=queries, range_m=250)
    simulate(scenario, run := tmp_path / "run")
    assert verify(scenario, run).ok
    for name, (_, expected) in GAPPY.items():
        rows = [tuple(row.values()) for row in pq.read_table(run / f"rows/{name}.parquet").to_pylist()]
        assert [row[1 : 1 + len(expected[0])] for row in rows if row[0] == rows[0][0]] == expected, name


def test_a_stray_quote_stops_the_import_before_it_swallows_readings(tmp_path):
    with pytest.raises(ScenarioError, match=r"rain\.csv:4: a quote"):
        imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "1", "2", '"3', "4", "5"))


@pytest.mark.parametrize("time", ["0001-01-01T00:00:00Z", "9999-12-31T23:59:59-01:00"])
def test_a_date_that_stands_for_unknown_is_refused(tmp_path, time):
    with pytest.raises(ScenarioError, match=r"rain\.csv:4: time must be in the years"):
        imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "1", "2") + f"\nMill,{time},3")


def test_readings_too_far_apart_for_the_clock_stop_the_import(tmp_path):
    with pytest.raises(ScenarioError, match=r"rain\.csv:4: 1970-01-01 00:00 UTC is 20,513 days before"):
        imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "1", "2") + "\nMill,1970-01-01T00:00:00Z,3")
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize(
    "time",
    ["2026-03-01 14.15", "2026-03-01T14:05.5", "2026-03-01+01:00", "2026-03-01 14-10"],
)
def test_a_time_that_python_would_misread_is_refused(tmp_path, time):
    with pytest.raises(ScenarioError, match=r"rain\.csv:4: time must look like"):
        imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "1", "2") + f"\nMill,{time},3")


@pytest.mark.parametrize(
    "time", ["20260301T140520Z", "20260301140520Z", "2026-03-01 15:05:20.000+0100", "2026-03-01T14:05:20 Z"]
)
def test_the_usual_spellings_of_a_time_are_read(tmp_path, time):
    scenario, _ = imported(tmp_path, TWO_GAUGES, at_the_mill("mm", "1", "2") + f"\nMill,{time},3")
    assert (scenario.readings[1].ts - scenario.readings[1].ts[0]).tolist() == [0, 10_000, 20_000]


def test_codes_that_would_become_one_number_are_kept_apart(tmp_path):
    scenario, remarks = imported(tmp_path, with_column("reach", "2", "1.1", "1.10"), MM)
    assert sorted(static(scenario, "reach")) == ["1.1", "1.10", "2"]
    assert "both 1.1 and 1.10" in said(remarks)


@pytest.mark.parametrize("span", ["2026-03-01 10:{}-10:{}", "20260301T10{}-10{}"])
def test_spans_of_time_are_not_taken_for_times_with_zones(tmp_path, span):
    rows = "".join(f"\nMill,{span.format(start, start + 10)},3" for start in (10, 20, 30))
    with pytest.raises(ScenarioError, match="is a span"):
        imported(tmp_path, TWO_GAUGES, "station,time,mm" + rows)
    rows = "".join(f"\nMill,2026-03-01 10:{start}-05:00,3" for start in (10, 11, 12))
    assert measured(imported(tmp_path, TWO_GAUGES, "station,time,mm" + rows)[0]) == {"mm": ["3"] * 3}
