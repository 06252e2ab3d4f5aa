"""No part of a time is lost, in whichever column it stands, and the order of the lines vouches for it."""

import pytest

from meshjoin.scenario.importer.description import Order, Role
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, times


def mill(folder, header, lines, **options):
    text = f"{header},mm\n" + "".join(f"{line},{n}\n" for n, line in enumerate(lines))
    return imported(folder, TWO_GAUGES, {"Mill.csv": text}, **options)[0]


def clocks(*arguments, **options):
    return times(mill(*arguments, **options), layout="%d %H:%M")


def on(day, *cells):
    return [f"2026-05-{day:02} {each}" for each in cells]


def beside(*cells):
    return [f"2026-05-04,{each}" for each in cells]


@pytest.mark.parametrize(
    "spelt",
    [
        *("{} a.m.|{} p.m.", "{}am|{}pm", "{}\u202fAM|{}\u202fPM", "{} a.\xa0m.|{} p.\xa0m.", "{}a|{}p"),
        *("{}  A.M.|{}  P.M.", "AM {}|PM {}"),
    ],
)
def test_a_twelve_hour_clock_may_be_spelt_in_many_ways(tmp_path, spelt):
    am, pm = spelt.split("|")
    lines = beside(am.format("12:10"), pm.format("12:10"), pm.format("2:40"))
    assert clocks(tmp_path, "date,time", lines) == ["04 00:10", "04 12:10", "04 14:40"]


def test_or_as_people_write_it(tmp_path):
    lines = beside("midnight", "9 am", "12 noon", "2.40pm", "15:00 PM", "10PM")
    assert clocks(tmp_path, "date,time", lines) == [
        f"04 {each}" for each in ("00:00", "09:00", "12:00", "14:40", "15:00", "22:00")
    ]


@pytest.mark.parametrize(
    ("header", "halves", "options"),
    [
        ("half", "APP", {}),
        ("AM/PM", ["am", "noon", "pm"], {"skipped": ["AM_PM"]}),
        ("period", ["a.m.", "noon", "p.m."], {}),
        ("x", "APP", {"roles": {"x": Role.HALF}}),
    ],
)
def test_a_column_of_am_and_pm_is_part_of_the_time(tmp_path, header, halves, options):
    lines = beside(*map(",".join, zip(["9:10", "12:00", "2:40"], halves, strict=True)))
    assert clocks(tmp_path, f"date,time,{header}", lines, **options) == ["04 09:10", "04 12:00", "04 14:40"]


@pytest.mark.parametrize("skipped", [[], ["x"]])
@pytest.mark.parametrize("halves", ["PP", ["noon", "PM"], ["PM", "late"], ["nachm.", "nachm."]])
def test_a_column_that_may_be_one_is_asked_about_and_not_skipped(tmp_path, halves, skipped):
    lines = beside(f"2:00,{halves[0]}", f"2:40,{halves[1]}")
    with pytest.raises(ScenarioError, match=r"Mill\.csv:1: .*part of the time.* --role x=half") as refusal:
        mill(tmp_path, "date,time,x", lines, skipped=skipped)
    assert "--skip-column" not in str(refusal.value)
    assert clocks(tmp_path, "date,time,x", lines, roles={"x": Role.UNUSED}) == ["04 02:00", "04 02:40"]


def test_a_half_that_is_missing_or_contradicts_its_time_is_a_bad_line(tmp_path):
    for lines in beside("9:00,AM", "2:00,", "3:00,PM"), beside("9:00,AM", "14:00,AM", "15:00,PM"):
        with pytest.raises(ScenarioError, match=r"Mill\.csv:3: .* has no AM or PM that fits"):
            mill(tmp_path, "date,time,half", lines)


@pytest.mark.parametrize(
    ("header", "day"),
    [
        *(
            (f"Date,{each}", "2026-05-04")
            for each in ("Obs Time", "Uhrzeit", "Time (LST)", "ReadingTime", "Hour")
        ),
        ("Date,Time", "2026-05-04 00:00:00"),
        ("Sample Date,Time", "2026-05-04"),
    ],
)
def test_a_column_of_clock_times_goes_with_a_column_of_days(tmp_path, header, day):
    assert clocks(tmp_path, header, [f"{day},7:15", f"{day},18:45"], zone="+02:00") == [
        "04 05:15",
        "04 16:45",
    ]


@pytest.mark.parametrize("skipped", [[], ["At"]])
@pytest.mark.parametrize("cell", ["{}:45 PM", "2026-05-04T1{}:45"])
def test_one_with_an_unknown_header_is_asked_about_and_not_skipped(tmp_path, skipped, cell):
    lines = beside(cell.format(6), cell.format(7))
    with pytest.raises(ScenarioError, match=r"'At' may be part of the time.* --role At=time"):
        mill(tmp_path, "Date,At", lines, skipped=skipped)
    assert clocks(tmp_path, "Date,At", lines, roles={"At": Role.TIME})[0] in ("04 18:45", "04 16:45")


def test_the_time_of_a_days_peak_may_be_skipped(tmp_path):
    lines = ["2026-05-04,14:20", "2026-05-05,03:10"]
    assert clocks(tmp_path, "Date,Time of max", lines, skipped=["Time_of_max"]) == ["04 00:00", "05 00:00"]


@pytest.mark.parametrize("district", ["West", "WEST", "Est", "EST"])
def test_a_district_is_no_zone(tmp_path, district):
    lines = on(4, f"10:00,{district}", f"10:15,{district}")
    with pytest.raises(ScenarioError, match="may be the zone of the time"):
        mill(tmp_path, "time,zone", lines, zone="Europe/London")
    assert clocks(tmp_path, "time,zone", lines, zone="Europe/London", skipped=["zone"])[0] == "04 09:00"


def test_a_zone_under_another_header_is_not_skipped_for_utc(tmp_path):
    lines = on(4, "10:00,BST", "10:15,BST")
    with pytest.raises(ScenarioError, match="--role kept_in=zone"):
        mill(tmp_path, "time,kept_in", lines, skipped=["kept_in"])
    assert clocks(tmp_path, "time,kept_in", lines, roles={"kept_in": Role.ZONE})[0] == "04 09:00"
    assert clocks(tmp_path / "a", "time,zone", lines)[0] == "04 09:00"


HOURLY = [f"{hour}:00" for hour in (12, *range(1, 12))] * 2


@pytest.mark.parametrize("turn", [1, -1])
@pytest.mark.parametrize(
    ("lines", "advice"),
    [
        (on(4, "11:20", "12:35", "01:05", "02:50"), "AM and PM"),
        (on(4, "11:20", "01:05") + on(5, "11:20", "01:05"), "AM and PM"),
        (on(4, *HOURLY[1:]) + on(5, *HOURLY), "AM and PM"),
        (on(4, "12:30", "13:30", "2:30", "15:30"), "lacks its PM"),
        (on(4, "21:00", "22:00", "23:00", "00:30", "01:00") + on(5, "21:00"), "next day"),
        (on(4, "00:00", "08:00", "16:00", "00:00"), "24:00"),
        (on(4, "14:00", "15:00") + on(3, "16:00") + on(4, "17:00", "18:00"), "date is wrong"),
        ([f"2026-10-25 {at}" for at in ("00:40", "01:50", "01:35", "02:10", "14:00")], "--zone"),
        ([f"2026-11-01 {at}:00" for at in ("00", "01", "01", "02", "14")], "--zone"),
    ],
)
def test_a_time_that_steps_against_the_order_stops_the_import(tmp_path, lines, advice, turn):
    with pytest.raises(ScenarioError, match=rf"Mill\.csv:\d+: .* is not after .*{advice}.* --order any"):
        mill(tmp_path, "time", lines[::turn], skip_bad_lines=True, drop_duplicates=True)


def test_unless_the_lines_are_said_to_be_in_no_order(tmp_path):
    scenario = mill(tmp_path, "time", on(4, "11:20", "12:35", "01:05"), order=Order.ANY)
    assert measured(scenario) == {"mm": ["2", "0", "1"]}


@pytest.mark.parametrize(
    ("lines", "values"),
    [
        (on(5, "10:00", "14:00") + on(4, "10:00", "14:00"), "2301"),
        (on(4, "14:00", "14:10", "14:05", "14:15"), "0213"),
        (on(4, "15:00", "09:00", "18:00", "11:00", "20:00", "07:00"), "513024"),
        (on(5, "10:00") + on(4, "10:00") + on(6, "09:00") + on(4, "08:00") + on(5, "11:00"), "31042"),
    ],
    ids=["an older download", "a late arrival", "shuffled hours", "shuffled days"],
)
def test_lines_that_are_plainly_only_out_of_order_go_through(tmp_path, lines, values):
    assert measured(mill(tmp_path, "time", lines)) == {"mm": list(values)}


@pytest.mark.parametrize("turn", [1, -1])
@pytest.mark.parametrize("midnight", ["00:00", "12:00 AM", "24:00"])
def test_a_midnight_that_closes_its_day_is_read_so(tmp_path, midnight, turn):
    lines = on(3, midnight) + on(4, "08:00", "16:00", midnight) + on(5, "08:00", "16:00", midnight)
    expected = [f"0{day} {hour:02}:00" for day in (4, 5) for hour in (0, 8, 16)]
    assert clocks(tmp_path, "time", lines[::turn]) == [*expected, "06 00:00"]


def test_one_step_back_before_noon_is_not_taken_for_newest_first(tmp_path):
    with pytest.raises(ScenarioError, match="AM and PM"):
        mill(tmp_path, "time", on(4, "11:20", "01:05"))


def test_downloads_that_run_both_ways_leave_the_hour_that_came_twice_in_doubt(tmp_path):
    lines = [f"2026-10-{at}:00" for at in ("25 01", "25 01", "25 00", "26 05", "27 06", "28 06")]
    with pytest.raises(ScenarioError, match="came twice"):
        mill(tmp_path, "time", lines, zone="Europe/London")


@pytest.mark.parametrize("between", ["", "time,mm\n"])
def test_the_hour_that_came_twice_follows_the_order_of_its_download(tmp_path, between):
    first = "".join(
        f"2026-10-25 0{at},{mm}\n"
        for at, mm in [("3:00", 0), ("2:00", 0), ("1:00", 7), ("1:00", 0), ("0:00", 0)]
    )
    text = f"time,mm\n2026-10-24 20:00,0\n2026-10-24 19:00,0\n{between}{first}"
    scenario = imported(tmp_path, TWO_GAUGES, {"Mill.csv": text}, zone="Europe/London")[0]
    assert dict(zip(measured(scenario)["mm"], times(scenario), strict=True))["7"] == "2026-10-25 01:00"
