"""The part of a zone, a flag or a folder that is understood never passes for the whole."""

from unittest.mock import Mock

import pytest

from meshjoin.scenario.importer import readings
from meshjoin.scenario.importer.description import DateOrder, Stamps
from meshjoin.scenario.importer.sources import Gaps
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, at_the_mill, imported, measured, times


def july(header="time,mm", cells="1", day=1):
    return f"{header}\n" + "".join(f"2026-07-0{day} 12:{minute}0,{cells}\n" for minute in range(2))


def first_clock(folder, text, **options):
    return times(imported(folder, TWO_GAUGES, {"Mill.csv": text}, **options)[0], layout="%H:%M")[0]


def kept(folder, text, **options):
    return measured(imported(folder, TWO_GAUGES, text, gaps=Gaps.FLAG, **options)[0])


@pytest.mark.parametrize(
    ("remark", "zone", "clock"),
    [
        ("CET/CEST", "Europe/Berlin", "10:00"),
        ("MST/MDT", "America/Denver", "18:00"),
        ("BST or GMT", "Europe/London", "11:00"),
        ("MEZ, Messende", "+01:00", "11:00"),
    ],
)
def test_a_header_that_says_more_than_one_zone_needs_a_zone_that_agrees(tmp_path, remark, zone, clock):
    text = july(f'"Time ({remark})",mm')
    for other in None, "Europe/Athens":
        with pytest.raises(ScenarioError, match=r"Mill\.csv:1: .*--zone"):
            first_clock(tmp_path, text, zone=other)
    assert first_clock(tmp_path, text, zone=zone) == clock


@pytest.mark.parametrize("remark", ["CET+DST", "CET/CEDT", "GMT with daylight saving", "UTC+1/+2"])
def test_what_is_not_understood_beside_an_offset_is_not_passed_over(tmp_path, remark):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:1: .*--zone"):
        first_clock(tmp_path, july(f"Time ({remark}),mm"))


@pytest.mark.parametrize(
    ("head", "clock"),
    [
        ("Time (Etc/GMT+5)", "17:00"),
        ("Time (America/Port-au-Prince)", "16:00"),
        ("Time (CET; end of interval)", "11:00"),
        ("Time (MEZ/CET)", "11:00"),
        ("Time zone: UTC+00:00\ntime", "12:00"),
        ("Time zone: Etc/UTC\ntime", "12:00"),
        ("Times in UTC. Lat 52.3 Lon -2.5\ntime", "12:00"),
    ],
)
def test_a_zone_that_is_plain_is_read_whole(tmp_path, head, clock):
    assert first_clock(tmp_path, july(f"{head},mm"), stamps=Stamps.MOMENT) == clock


def test_an_offset_in_minutes_is_not_read_as_hours(tmp_path):
    text = july("time,mm,utc_offset", "1,-300")
    with pytest.raises(ScenarioError, match=r"Mill\.csv:2: .*'-300'.*--zone and --skip-column utc_offset"):
        first_clock(tmp_path, text)
    assert first_clock(tmp_path, text, zone="-05:00", skipped=["utc_offset"]) == "17:00"


@pytest.mark.parametrize("spans", [["09:00-09:00"], ["09:00-10:00"], ["00:00-12:00", "12:00-00:00"]])
def test_spans_that_recur_each_day_are_not_taken_for_zones(tmp_path, spans):
    text = "time,mm\n" + "".join(f"2026-07-0{day} {span},1\n" for day in (1, 2) for span in spans)
    for zone in None, "Europe/London":
        with pytest.raises(ScenarioError, match=r"Mill\.csv:2: .* span.*--zone"):
            first_clock(tmp_path, text, zone=zone)


@pytest.mark.parametrize(("clock", "zone"), [(" 09:00", "-09:00"), ("T09:00", None), (" 09:00:00", None)])
def test_a_daily_time_may_have_a_western_offset(tmp_path, clock, zone):
    text = f"time,mm\n2026-07-01{clock}-09:00,1\n2026-07-02{clock}-09:00,1\n"
    assert first_clock(tmp_path, text, zone=zone) == "18:00"


@pytest.mark.parametrize("flag", ["Temp_qc_flag", "Temp Quality Flag", "Temp_QA_QC_code"])
@pytest.mark.parametrize("columns", [{}, {"rain": ["mm"]}])
def test_a_flag_of_several_words_spares_the_other_columns(tmp_path, flag, columns):
    text = at_the_mill(f"mm,Temp,{flag}", "1,5,good", "9,6,bad", "1,5,good")
    found = kept(tmp_path, text, drop_flags=["bad"], columns=columns, skip_bad_lines=True)
    assert found == {"mm": ["1", "9", "1"]} | ({} if columns else {"Temp": ["5", None, "5"]})


def test_a_flag_of_no_known_column_drops_nothing_on_a_guess(tmp_path):
    text = at_the_mill("mm,temp,temperature_flag", "1,5,good", "9,6,bad", "1,5,good")
    with pytest.raises(ScenarioError, match=r"rain\.csv:3: .*--skip-column temperature_flag"):
        kept(tmp_path, text, drop_flags=["bad"])
    assert kept(tmp_path, text.replace("temperature", "data_quality"), drop_flags=["bad"])["mm"] == ["1", "1"]


def test_a_flag_that_is_a_number_is_dropped_on_request(tmp_path):
    text = at_the_mill("mm,qc", "1,0", "9,4", "2,0")
    with pytest.raises(ScenarioError, match=r"--drop-flag 4 .* no column of flags"):
        kept(tmp_path, text.replace("qc", "grade"), drop_flags=["4"])
    assert kept(tmp_path, text, drop_flags=["4"], keep_flags=["0"]) == {"mm": ["1", "2"]}


def test_a_linked_folder_is_read_and_only_once(tmp_path):
    for folder in "elsewhere", "rain":
        (tmp_path / folder).mkdir()
    (tmp_path / "elsewhere/Mill.csv").write_text(july())
    for link, target in {"rain/old": "elsewhere", "elsewhere/back": "rain", "rain/A": "rain/Mill"}.items():
        (tmp_path / link).symlink_to(tmp_path / target)
    assert kept(tmp_path, {"Mill/new.csv": july(cells="2", day=2)}) == {"mm": ["1", "1", "2", "2"]}


def test_a_folder_that_a_pattern_matches_is_read_and_only_once(tmp_path):
    (tmp_path / "in/later").mkdir(parents=True)
    files = [tmp_path / "in/Mill.csv", tmp_path / "in/later/Mill.csv"]
    for each in files:
        each.touch()
    for pattern in "in/*", "in/**":
        assert readings._files(tmp_path / pattern, Mock(stations=None, queries=None)) == files


@pytest.mark.parametrize("remark", ["no DST", "standard time"])
def test_words_beside_a_region_are_not_passed_over(tmp_path, remark):
    text = july(f'"Time (America/New_York, {remark})",mm')
    for zone in None, "-04:00", "America/New_York":
        with pytest.raises(ScenarioError, match=r"Mill\.csv:1: .*--zone"):
            first_clock(tmp_path, text, zone=zone)


def test_one_of_a_regions_offsets_does_not_agree_with_it(tmp_path):
    text = july("Time (Europe/London local time),mm")
    with pytest.raises(ScenarioError, match="may not mean --zone UTC"):
        first_clock(tmp_path, text, zone="UTC")
    assert first_clock(tmp_path, text, zone="Europe/London") == "11:00"


def test_a_flag_is_not_given_to_a_skipped_column_on_a_guess(tmp_path):
    text = at_the_mill("mm,sensor_id,sensor_status", "1,7,good", "42,7,bad", "2,7,good")
    with pytest.raises(ScenarioError, match="--skip-column sensor_status"):
        kept(tmp_path, text, drop_flags=["bad"], skipped=["sensor_id"])


@pytest.mark.parametrize("start", ["QC", "data", "mm_qc"])
def test_a_skipped_comment_does_not_take_the_flags_with_it(tmp_path, start):
    text = at_the_mill(f"mm,{start} flag,{start} comment", "1,good,", "55,bad,blocked", "2,good,")
    assert kept(tmp_path, text, drop_flags=["bad"], skipped=[f"{start}_comment"]) == {"mm": ["1", "2"]}


@pytest.mark.parametrize(
    "title",
    [
        "All times are Eastern Time",
        "Times are Pacific Time (PT)",
        "Mill (Central European Time)",
        "Times in IST",
        "Time: ACST",
        "All times LST",
        "All times are Eastern Time. Exported 2026-06-02 10:00 UTC",
        "Time zone: Eastern; exported 10:00 UTC",
        "Mill (UK time)",
        "Zeitangaben in Mitteleuropäischer Zeit",
    ],
)
def test_a_title_that_says_something_of_the_times_needs_a_zone(tmp_path, title):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:1: this speaks of a zone.*--zone"):
        first_clock(tmp_path, f"{title}\n{july()}")
    assert first_clock(tmp_path, f"{title}\n{july()}", zone="+01:00") == "11:00"


@pytest.mark.parametrize(
    "title",
    ["All times are UTC", "Time series of rain", "Download time: 09:30", "MET STATION EAST, LAST TEST"],
)
def test_an_ordinary_title_does_not(tmp_path, title):
    assert first_clock(tmp_path, f"{title}\n{july()}") == "12:00"


@pytest.mark.parametrize(
    ("dates", "day"), [(None, "2001-03-26"), ("dmy", "2001-03-26"), ("ymd", "2026-03-01")]
)
def test_the_order_of_dates_holds_for_a_month_in_letters(tmp_path, dates, day):
    files = {"Mill.csv": "time,mm\n26-Mar-01 12:00,1\n26-Mar-01 12:10,1\n"}
    scenario, *_ = imported(tmp_path, TWO_GAUGES, files, dates=dates and DateOrder(dates))
    assert times(scenario, layout="%Y-%m-%d")[0] == day


@pytest.mark.parametrize(
    ("head", "problem"),
    [
        ("Time (UTC),temp,mm", "header"),
        ("Time (UTC+1),mm,temp", "header"),
        ("mm,temp,Time (UTC)", "header"),
        ("Zeitpunkt,temp,mm", "header"),
        (",temp,mm", "header"),
        ("Clock changed to BST", "title"),
        ("Times in CEST\n2026-07-02 download\nTime (UTC),mm,temp", "title"),
        ("All times EST\nTime (UTC),mm,temp", "title"),
    ],
)
def test_a_second_head_that_differs_is_no_bad_line_to_leave_out(tmp_path, head, problem):
    text = july("Time (UTC),mm,temp", "1,13") + july(head, "13,1", day=2)
    with pytest.raises(ScenarioError, match=rf"Mill\.csv:4: this {problem} differs.*file of its own"):
        first_clock(tmp_path, text, skip_bad_lines=True)


def test_nor_is_another_loggers_title(tmp_path):
    def download(station, day):
        return july(f"TOA5,{station}\nTIMESTAMP,mm\nTS,mm\n,Tot", day=day)

    with pytest.raises(ScenarioError, match=r"Mill\.csv:7: this title differs"):
        first_clock(tmp_path, download("Mill", 1) + download("Weir", 2), skip_bad_lines=True)
    assert first_clock(tmp_path, download("Mill", 1) + download("Mill", 2), stamps=Stamps.MOMENT) == "12:00"


def test_a_footer_between_equal_headers_may_be_left_out(tmp_path):
    assert first_clock(tmp_path, f"{july()}End of page\n{july(day=2)}", skip_bad_lines=True) == "12:00"


def test_another_stations_title_may_not(tmp_path):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:5: this title differs"):
        first_clock(tmp_path, f"At Mill\n{july()}At Weir\n{july(day=2)}", skip_bad_lines=True)


def test_a_zone_under_the_header_is_read_among_units_and_else_needs_the_option(tmp_path):
    assert first_clock(tmp_path / "units", july("time,mm\nCEST,mm")) == "10:00"
    text = july("time,mm\nCEST,gauge")
    with pytest.raises(ScenarioError, match=r"Mill\.csv:2: this speaks of a zone"):
        first_clock(tmp_path, text, skip_bad_lines=True)
    assert first_clock(tmp_path, text, skip_bad_lines=True, zone="+02:00") == "10:00"


@pytest.mark.parametrize("again", ["\ufefftime,mm", "time,mm,", "Time,MM "])
def test_the_same_header_may_come_again_as_a_spreadsheet_writes_it(tmp_path, again):
    assert (
        first_clock(tmp_path, f"{july()}{july(again, day=2)}Date,printed by\n", skip_bad_lines=True)
        == "12:00"
    )


def test_a_headers_layout_does_not_turn_a_spreadsheets_dates_round(tmp_path):
    files = {"Mill.csv": "Time (yyyy-mm-dd hh:mm),mm\n01-Jun-26 12:00,1\n01-Jun-26 12:10,1\n"}
    assert times(imported(tmp_path, TWO_GAUGES, files)[0], layout="%Y-%m-%d")[0] == "2026-06-01"
