"""Files as telemetry and people leave them go through unasked, and those that only look like them stop."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from meshjoin.scenario.importer.description import Role
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, times

PLAIN = "%Y-%m-%d %H:%M"


def every(minutes, count=60, since="2026-03-15 06:00"):
    first = datetime.fromisoformat(since).replace(tzinfo=UTC)
    return [first + timedelta(minutes=minutes * n) for n in range(count)]


def table(moments, head="time,mm", layout=PLAIN, zone="UTC", cells="0.2"):
    return f"{head}\n" + "".join(f"{t.astimezone(ZoneInfo(zone)):{layout}},{cells}\n" for t in moments)


def mill(folder, text, name="Mill", **options):
    return imported(folder, TWO_GAUGES, {f"{name}.csv": text}, **options)[0]


def are_read(scenario, moments):
    return times(scenario) == [f"{each:{PLAIN}}" for each in sorted(set(moments))]


def delayed(moments, first, count):
    return moments[:first] + moments[first + count : 45] + moments[first : first + count] + moments[45:]


@pytest.mark.parametrize("way", [1, -1])
@pytest.mark.parametrize(("minutes", "count"), [(15, 1), (15, 8), (60, 3), (1440, 1)])
def test_lines_may_come_late(tmp_path, minutes, count, way):
    moments = delayed(every(minutes), 10, count)[::way]
    assert are_read(mill(tmp_path, table(moments)), moments)


@pytest.mark.parametrize("misspelt", ["03-15 03:05", "03-14 15:00", "02-15 15:00", "05-15 15:00"])
def test_but_not_one_that_leaves_a_gap_where_it_stands(tmp_path, misspelt):
    with pytest.raises(ScenarioError, match="is not after"):
        mill(tmp_path, table(every(15)).replace("03-15 15:00", misspelt))


@pytest.mark.parametrize(
    "clocks", ["01 13:00,01 02:00,01 15:00", "01 21:00,01 09:00,02 21:00,02 09:00,03 21:00"]
)
def test_however_few_lines_show_the_pace(tmp_path, clocks):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:3: .* is not after"):
        mill(tmp_path, "time,mm\n" + "".join(f"2026-03-{each},1\n" for each in clocks.split(",")))


@pytest.mark.parametrize(
    ("zone", "since"), [("Europe/London", "2026-10-24 22:00"), ("Australia/Lord_Howe", "2026-04-04 12:00")]
)
def test_a_late_line_does_not_hide_which_hour_came_twice(tmp_path, zone, since):
    moments = delayed(every(10, since=since), 43, 1)
    assert are_read(mill(tmp_path, table(moments, zone=zone), zone=zone), moments)


def test_times_that_state_their_offset_may_be_sorted_as_text(tmp_path):
    moments = every(15, since="2026-10-31 22:00")
    head, *lines = table(moments, layout="%Y-%m-%dT%H:%M%z", zone="America/New_York").splitlines()
    assert are_read(mill(tmp_path, "\n".join([head, *sorted(lines)])), moments)


def test_and_may_repeat_in_the_night_when_clocks_go_back(tmp_path):
    moments = every(60, 3, "2026-10-24 23:00") + every(60, 3, "2026-10-25 01:00")
    scenario = mill(tmp_path, table(moments, layout="%Y-%m-%dT%H:%MZ"), summed=["mm"])
    assert measured(scenario) == {"mm": ["0.2", "0.2", "0.4", "0.2", "0.2"]}


@pytest.mark.parametrize(
    ("units", "layout", "zone"),
    [
        (",[mm]", PLAIN, "UTC"),
        ("UTC,Millimeters", PLAIN, "UTC"),
        ("Europe/Berlin,mm/h", PLAIN, "Europe/Berlin"),
        ("mm/dd/yyyy hh:mm,in", "%m/%d/%Y %H:%M", "UTC"),
    ],
)
def test_a_line_of_units_belongs_to_the_header(tmp_path, units, layout, zone):
    moments = every(15, since="2026-03-01 06:00")
    text = "".join(table(part, f"time,rain\n{units}", layout, zone) for part in (moments[:9], moments[9:]))
    scenario = mill(tmp_path, text)
    assert are_read(scenario, moments) and list(measured(scenario)) == ["rain"]


def test_so_a_column_has_one_unit(tmp_path):
    files = {
        f"{n}.csv": table(every(15), f"time,rain\n,{unit}") for n, unit in (("Mill", "mm"), ("Ridge", "in"))
    }
    with pytest.raises(ScenarioError, match="rain is 'in' here, but 'mm'"):
        imported(tmp_path, TWO_GAUGES, files, skip_bad_lines=True)


def test_a_stations_name_is_no_unit(tmp_path):
    with pytest.raises(ScenarioError, match="this title differs"):
        mill(tmp_path, table(every(15), "time,rain\n,Ridge"))


@pytest.mark.parametrize(("header", "cell"), [("PM", "1"), ("is_pm", "TRUE"), ("Morning", "0")])
def test_a_column_of_yes_and_no_may_be_the_half_of_the_day(tmp_path, header, cell):
    text = table(every(15, 8), f"time,{header},mm", cells=f"{cell},0.2")
    with pytest.raises(ScenarioError, match="part of the time"):
        mill(tmp_path, text, skipped=[header])


def test_a_counter_is_not_summed(tmp_path):
    moments = sorted(every(15) + every(15, 1))
    text = "time,total\n" + "".join(f"{each:{PLAIN}},{100 + n}\n" for n, each in enumerate(moments))
    with pytest.raises(
        ScenarioError, match=r"Mill\.csv:3: .* would double a counter.* --running-total total"
    ):
        mill(tmp_path, text, summed=["*"])
    assert measured(mill(tmp_path, text, running_totals=["total"]))["total"][:2] == ["101", "102"]


@pytest.mark.parametrize("title", ["Station: Mill Lane", "Station: Weir\nNearest gauge: Mill"])
def test_a_title_gives_a_station_only_if_it_states_it_whole(tmp_path, title):
    with pytest.raises(ScenarioError, match="no rain station is called"):
        mill(tmp_path, table(every(15), f"{title}\ntime,mm"), "export")
    assert are_read(mill(tmp_path, table(every(15), "Rain gauge: Mill (4412)\ntime,mm"), "export"), every(15))


def test_an_unlisted_stations_lines_do_not_go_to_the_files_own(tmp_path):
    text = table(every(15), "time,device,mm", cells="Mill,0.2") + "2026-03-16 00:00,Weir,9\n"
    with pytest.raises(ScenarioError, match="may be the station"):
        mill(tmp_path, text, skipped=["device"])


@pytest.mark.parametrize(
    ("header", "first"), [("end_time", "05:59"), ("PeriodEnd", "05:59"), ("Sender", "06:00")]
)
def test_a_header_may_say_that_its_times_end_their_spans(tmp_path, header, first):
    scenario = mill(tmp_path, table(every(15), f"{header},mm"), roles={header: Role.TIME})
    assert times(scenario, layout="%H:%M")[0] == first


@pytest.mark.parametrize("end", ["", "000", "000000", ".0"])
def test_unix_times_are_in_utc_whatever_the_zone(tmp_path, end):
    rain = f"station,timestamp,mm\nMill,1773399600{end},0.2\nMill,1773399900{end},0.4"
    scenario, _ = imported(tmp_path, TWO_GAUGES, rain, zone="+01:00")
    assert times(scenario) == ["2026-03-13 11:00", "2026-03-13 11:05"]


@pytest.mark.parametrize(
    ("rain", "problem"),
    [
        ("station,time,mm\nMill,1703131100,0.2\nMill,1703131105,0.4", "time must look like"),
        (
            "station,time,mm,time,deep\nMill,2026-03-01 10:00,1,2026-03-01 10:05,2",
            "two columns have one header",
        ),
    ],
    ids=["a short year, or a Unix time", "two tables side by side"],
)
def test_what_reads_two_ways_stops_with_its_cause(tmp_path, rain, problem):
    with pytest.raises(ScenarioError, match=problem):
        imported(tmp_path, TWO_GAUGES, rain)
