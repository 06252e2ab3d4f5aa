"""What a head says holds for the lines that it fits, and for no others."""

import pytest

from meshjoin.scenario.importer.description import DateOrder
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, times


def mill(folder, text, **options):
    return imported(folder, TWO_GAUGES, {"Mill.csv": text}, **options)[0]


def day_of(folder, layout, date, dates):
    text = f"Time ({layout} hh:mm),mm\n{date} 14:00,1\n{date} 14:15,2\n"
    return times(mill(folder, text, dates=dates and DateOrder(dates)), layout="%Y-%m-%d")[0]


@pytest.mark.parametrize(
    ("layout", "date", "dates", "day"),
    [
        ("yy-mmm-dd", "26-Mar-01", None, "2026-03-01"),
        ("dd-mmm-yy", "26-Mar-01", None, "2001-03-26"),
        ("yyyy-mm-dd", "6/1/26", "mdy", "2026-06-01"),
        ("yyyy-mm-dd", "6/13/2026", None, "2026-06-13"),
        ("yyyy-mm-dd", "26-Mar-01", "ymd", "2026-03-01"),
        ("mm/dd/yyyy", "6/1/26", None, "2026-06-01"),
        ("dd/mm/yyyy", "13/6/2026", "mdy", "2026-06-13"),
        ("dd/mm/yyyy", "6/13/2026", "mdy", "2026-06-13"),
        ("yy.mm.dd", "26.06.01", None, "2026-06-01"),
    ],
)
def test_a_layout_counts_where_the_dates_have_it(tmp_path, layout, date, dates, day):
    assert day_of(tmp_path, layout, date, dates) == day


@pytest.mark.parametrize(
    ("layout", "date", "dates", "advice"),
    [
        ("yyyy-mm-dd", "6/1/26", None, "Say which"),
        ("yyyy-mm-dd", "01.06.26", None, "Say which"),
        ("yyyy-mm-dd", "01-06-26", None, "Say which"),
        ("yyyy-mmm-dd", "26-Mar-01", None, "Say which"),
        ("dd.mm.yyyy", "6/1/2026", None, "Say which"),
        ("dd/mm/yyyy", "6/1/2026", "mdy", "header and --dates disagree"),
        ("dd-mmm-yy", "26-Mar-01", "ymd", "header and --dates disagree"),
    ],
)
def test_a_doubt_between_it_and_the_dates_or_the_option_stops_the_import(
    tmp_path, layout, date, dates, advice
):
    with pytest.raises(ScenarioError, match=advice):
        day_of(tmp_path, layout, date, dates)


def lines(*minutes):
    return "".join(f"2026-03-01 10:{minute}0,5\n" for minute in minutes)


@pytest.mark.parametrize("header", ["time,mm", "\ufefftime,mm", "Time,MM"])
def test_the_line_that_ends_one_download_and_begins_the_next_is_not_summed(tmp_path, header):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:5: .*Mill\.csv:3.*cannot be summed"):
        mill(tmp_path, f"time,mm\n{lines(0, 1)}{header}\n{lines(1, 2)}", summed=["mm"], skip_bad_lines=True)


def test_tips_under_each_header_are(tmp_path):
    text = f"time,mm\n{lines(0, 0)}time,mm\n{lines(1, 2, 2)}"
    assert [*map(float, measured(mill(tmp_path, text, summed=["mm"]))["mm"])] == [10, 5, 10]


def toa5(name, *minutes):
    title = f'"TOA5","{name}","CR1000","4417","CR1000.Std.32","CPU:rain.CR1","31337","Table1"\n'
    header = 'TIMESTAMP,RECORD,mm,a,b,c,d,e\nTS,RN,mm,,,,,\n"","",Tot,,,,,\n'
    return title + header + lines(*minutes).replace(",5", ",1,5,1,1,1,1,1")


def titled(title, *minutes):
    return f"{title}\nstation,time,mm\n" + lines(*minutes).replace("2026", "Mill,2026")


@pytest.mark.parametrize(
    "text",
    [
        toa5("Mill", 0, 1) + toa5("Weir", 2, 3),
        f"Logger,4417\ntime,mm\n{lines(0, 1)}Logger,4418\ntime,mm\n{lines(2, 3)}",
        f"Mill,4471\ntime,mm\n{lines(0, 1)}Weir,4472\ntime,mm\n{lines(2, 3)}",
        *(titled("UTC offset,+1", 0, 1) + titled(f"UTC offset,{to}", 2, 3) for to in ("+2", "+02:00", "0")),
    ],
    ids=["TOA5", "serial number", "name first", "offset", "offset with a colon", "no offset"],
)
def test_a_second_title_is_no_bad_line_for_having_a_number(tmp_path, text):
    with pytest.raises(ScenarioError, match="this title differs"):
        mill(tmp_path, text, skip_bad_lines=True, zone="+01:00")


@pytest.mark.parametrize(
    "text",
    [
        toa5("Mill", 0, 1) + toa5("Mill", 2, 3),
        f"Logger,4417\ntime,mm\n{lines(0, 1)}Total,10\nLogger,4417\ntime,mm\n{lines(2, 3)}",
        f"Mill,4471\ntime,mm\n{lines(0, 1)}time,mm\n{lines(2, 3)}",
        titled("Mill", 0, 1) + "Mill,,5\n" + titled("Mill", 2, 3),
    ],
    ids=["the same title", "a total", "no title", "a station that is its title"],
)
def test_but_other_lines_with_numbers_may_be_left_out(tmp_path, text):
    assert len(times(mill(tmp_path, text, skip_bad_lines=True))) == 4


@pytest.mark.parametrize("skipped", [[], ["half"]])
@pytest.mark.parametrize(("hour", "half", "meant"), [("02", "PM", "14"), ("12", "a.m.", "00")])
def test_a_column_for_the_half_of_the_day_cannot_be_skipped(tmp_path, hour, half, meant, skipped):
    text = "time,half,mm\n" + "".join(f"2026-03-01 {hour}:{minute}0,{half},5\n" for minute in range(2))
    assert times(mill(tmp_path, text, skipped=skipped)) == [
        f"2026-03-01 {meant}:{minute}0" for minute in range(2)
    ]


def test_times_that_agree_with_it_stay_as_they_are(tmp_path):
    text = "time,half,mm\n2026-03-01 11:50,AM,5\n2026-03-01 12:00,PM,5\n2026-03-01 13:00,PM,5\n"
    assert times(mill(tmp_path, text, skipped=["half"]), layout="%H") == ["11", "12", "13"]
