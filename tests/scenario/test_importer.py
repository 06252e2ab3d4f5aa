from datetime import UTC, datetime

import pytest

from meshjoin.scenario.importer import Sources, import_scenario
from meshjoin.scenario.model import ScenarioError
from meshjoin.scenario.read import read_scenario
from meshjoin.scenario.topology import survey
from meshjoin.scenario.write import write_scenario

# At 60 degrees north, 0.002 degrees is 222 m northward and 111 m eastward.
STATIONS = """station,kind,latitude,longitude,altitude
Mill,rain,60.002,10,40
Office,base,60,10,12
Ridge,rain,60.004,10,95
Island,rain,60,10.01,3
Typo,rain,600,10,1
Mast,wind,60,10,1
Mill,rain,61,11,1
"""
RAIN = """station,time,mm,pressure
Mill,2026-03-01T14:05:00Z,0.25,1013.27
Mill,2026-03-01T15:05:10+01:00,1.5,1013.2
Mill,2026-03-01 14:05:20,2,1013.1
Mill,2026-03-01T14:05:24Z,2,1013.1
Ridge,2026-03-01T14:05:03Z,-1,990
Ridge,yesterday,1,990
Ridge,2026-03-01T14:05:13Z,n/a,990
Ridge,2026-03-01T14:05:03Z,7,990
Typo,2026-03-01T14:05:03Z,7,990
Ridge,2026-03-01T14:05:23Z,99999,990
"""


def imported(folder, stations=STATIONS, rain=RAIN):
    (folder / "stations.csv").write_text(stations)
    (folder / "rain.csv").write_text(rain)
    sources = Sources(folder / "stations.csv", {"rain": folder / "rain.csv"})
    scenario, remarks = import_scenario(sources, folder / "out")
    write_scenario(scenario)
    return read_scenario(folder / "out"), remarks


def test_stations_get_metres_from_the_base_and_keep_their_names(tmp_path):
    scenario, _ = imported(tmp_path)
    places = [(s.node, s.static["station"], s.x, s.y) for s in scenario.deployment.stations]
    assert places == [(0, "Office", 0, 0), (1, "Mill", 0, 222), (2, "Ridge", 0, 445), (3, "Island", 556, 0)]
    assert scenario.deployment.stations[2].static["altitude"] == 95
    assert scenario.origin.lat_lon_of(556, 445) == pytest.approx((60.004, 10.01), abs=1e-5)


def test_readings_keep_their_real_times_and_fall_after_the_warm_up(tmp_path):
    scenario, _ = imported(tmp_path)
    ts, settings = scenario.readings[1].ts.tolist(), scenario.deployment.settings
    assert scenario.origin.start == datetime(2026, 3, 1, 13, tzinfo=UTC)
    assert scenario.origin.time_of(ts[1]) == datetime(2026, 3, 1, 14, 5, 10, tzinfo=UTC)
    assert settings.warmup_ms <= ts[0] < ts[-1] < settings.duration_ms


def test_a_table_is_shaped_by_its_data(tmp_path):
    scenario, remarks = imported(tmp_path)
    table = scenario.deployment.settings.tables["rain"]
    assert (table.period_ms, table.burst, [column.scale for column in table.columns]) == (10_000, 3, [2, 1])
    assert scenario.readings[1].values[0].tolist() == [25, 10_133]
    assert remarks.rounded == ["pressure is rounded to 1 decimal places, to fit 16 bits"]


def test_every_line_that_was_not_used_is_listed(tmp_path):
    _, remarks = imported(tmp_path)
    places = [line.removeprefix(f"{tmp_path}/").split(": ")[0] for line in remarks.unused]
    assert places == [f"stations.csv:{n}" for n in (6, 7, 8)] + [f"rain.csv:{n}" for n in range(7, 12)]


def test_there_must_be_a_base(tmp_path):
    with pytest.raises(ScenarioError, match="exactly one usable station of kind base"):
        imported(tmp_path, stations=STATIONS.replace("base", "relay"))


def test_a_file_with_no_usable_reading_says_why(tmp_path):
    with pytest.raises(ScenarioError, match=r"no usable reading .*rain.csv:2: time must look like"):
        imported(tmp_path, rain=RAIN.replace("2026-03-01", "1/3/26"))


def test_a_survey_finds_the_weak_points(tmp_path):
    found = survey(imported(tmp_path)[0])
    assert (found.unreachable, found.single_points, found.silent_sensors) == ((3,), {1: (2,)}, (3,))
    assert found.most_hops == 2
