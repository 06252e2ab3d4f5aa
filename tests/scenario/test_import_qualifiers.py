"""What seems to qualify a time, a position or a value is understood, or it stops the import."""

import pytest

from meshjoin.scenario.importer.description import Stamps
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, times, with_column


def sheet(header="time,mm", cells="0.2"):
    return f"{header}\n" + "".join(f"2026-03-01 1{hour}:00,{cells}\n" for hour in range(3))


def mills(folder, text, **options):
    return imported(folder, TWO_GAUGES, {"Mill.csv": text}, **options)[0]


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"{title}\n{sheet()}"
            for title in (
                *("UTC offset: +10:00", "Offset from UTC: 10 hours", "UTC + 10", "GMT (+10)", "UTC: 10"),
                *(
                    "UTCOffset: +10:00",
                    "Clock 10 h ahead of GMT",
                    "Differenz zu UTC: 10 Stunden",
                    "UTC\u221210",
                ),
            )
        ),
        *(
            sheet(f"time,{name},mm", "10,0.2")
            for name in ("UTC Offset (h)", "gmtoffset", "tz_hours", "Zone Offset", "OffsetFromUTC", "Offset")
        ),
        *(sheet(f"{header},mm") for header in ("Time (local)", "Time (UTC + 10)", "Time [UTC+9.5]")),
    ],
)
def test_a_sign_of_a_zone_stops_the_import_until_the_zone_is_given(tmp_path, text):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:1: .*--zone"):
        mills(tmp_path, text)
    assert times(mills(tmp_path, text, zone="+10:00"))[0] == "2026-03-01 00:00"


@pytest.mark.parametrize(
    "text",
    [
        f"All times are UTC\n{sheet()}",
        f"Logger z6-10 at 54.6 -3.1: read on 2026-03-02 09:15 UTC\n{sheet()}",
        *(sheet(f"{header},mm") for header in ("Timestamp (yyyy-mm-dd hh:mm)", "Time (ISO 8601)")),
        sheet("time,sensor_offset,hour,sunshine_hours,min", "1,10,3,4"),
    ],
)
def test_an_ordinary_file_goes_through(tmp_path, text):
    assert times(mills(tmp_path, text))[0] == "2026-03-01 10:00"


def test_an_empty_column_of_offsets_leaves_the_zone_to_the_option(tmp_path):
    assert times(mills(tmp_path, sheet("time,UTC Offset,mm", ",0.2"), zone="+10:00"))[0] == "2026-03-01 00:00"


@pytest.mark.parametrize(
    ("header", "clocks"),
    [("time", ["15", "1030"]), ("time", ["1500", "103000"]), ("Time (local)", ["10", "15"])],
)
def test_a_time_with_no_colon_must_be_plain_from_its_width(tmp_path, header, clocks):
    with pytest.raises(ScenarioError, match=r"Mill\.csv:2: the time in .* is unclear"):
        mills(tmp_path, f"date,{header},mm\n" + "".join(f"2026-03-01,{c},0.2\n" for c in clocks), zone="UTC")


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("hour,minute", "14,30"),
        ("HHMM", "1430"),
        ("Time (min)", "1010"),
        ("ObsTime", "1430"),
        ("hour_of_day", "9"),
        ("Hour (UTC)", "9"),
        ("time,minute", "14,30"),
    ],
)
def test_a_part_of_the_time_is_not_taken_for_a_measurement_unasked(tmp_path, header, cells):
    text = f"date,{header},mm\n" + "".join(f"2026-03-0{day},{cells},0.2\n" for day in (1, 2))
    with pytest.raises(ScenarioError, match=r"may be part of the time.*--measured"):
        mills(tmp_path, text)
    assert measured(mills(tmp_path, text, measured=["*"]))["mm"] == ["0.2", "0.2"]


@pytest.mark.parametrize(("one", "other"), [("VWC (%)", "VWC"), ("S (‰)", "S (%)"), ("T -5cm", "T 5cm")])
def test_headers_that_differ_in_a_sign_do_not_become_one_column(tmp_path, one, other):
    with pytest.raises(ScenarioError, match="would both be called"):
        imported(
            tmp_path, TWO_GAUGES, {"Mill.csv": sheet(f"time,{one}"), "Ridge.csv": sheet(f"time,{other}")}
        )


@pytest.mark.parametrize("code", ["7777", "777.7", "5555"])
def test_one_digit_over_and_over_may_be_a_code(tmp_path, code):
    with pytest.raises(ScenarioError, match=f"--missing={code}"):
        mills(tmp_path, sheet().replace("0.2", code, 1))
    assert measured(mills(tmp_path, sheet(cells="4000.5").replace("4000.5", code, 1)))["mm"][0].startswith(
        code
    )


def test_zentra_is_known_without_a_hash_before_its_count(tmp_path):
    head = "Mill,Port 1,Port 2\nRecords: 3,TEROS 11,TEROS 11\nTimestamp, Water, Water"
    assert list(measured(mills(tmp_path, sheet(head, "0.3,0.4")))) == ["Port_1_Water", "Port_2_Water"]


def test_dwds_minutes_are_read_and_a_span_of_them_only_when_asked(tmp_path):
    def minutes(*spans, **options):
        lines = "".join(f"  71;20220301100{a};20220301100{b};    3;  0.00;eor\n" for a, b in spans)
        text = f"STATIONS_ID;MESS_DATUM_BEGINN;MESS_DATUM_ENDE;QN;RS_01;eor\n{lines}"
        scenario = imported(
            tmp_path, TWO_GAUGES.replace("Mill", "00071"), text, stamps=Stamps.MOMENT, **options
        )[0]
        return list(measured(scenario)), times(scenario, layout="%H:%M")

    with pytest.raises(ScenarioError, match=r"rain\.csv:3: .* ends a span"):
        minutes((0, 0), (1, 7))
    assert minutes((0, 0), (1, 1)) == (["RS_01"], ["10:00", "10:01"])
    (tmp_path / "out").rename(tmp_path / "first")
    assert minutes((0, 0), (1, 7), skipped=["MESS_DATUM_BEGINN"]) == (["RS_01"], ["10:00", "10:07"])


@pytest.mark.parametrize(
    ("stations", "problem"),
    [
        (TWO_GAUGES.replace("60.004,10", "60.004,-10"), "csv:4: .* longitude.* the wrong sign"),
        (with_column("E/W", "W", "W", "W"), "csv:2: E_W is 'W', but the longitude is positive"),
    ],
)
def test_a_position_whose_sign_is_in_doubt_stops_the_import(tmp_path, stations, problem):
    with pytest.raises(ScenarioError, match=problem):
        imported(tmp_path, stations, {"Mill.csv": sheet()})


def test_a_header_with_an_unknown_remark_gives_way_to_a_plain_one(tmp_path):
    with pytest.raises(ScenarioError, match="--zone"):
        mills(tmp_path, sheet("Date (UTC),Time (local),mm", "2026-03-01 20:00,0.2"))
    assert times(mills(tmp_path, sheet("Time,Timestamp (ms)", "250")))[0] == "2026-03-01 10:00"


def test_a_layout_in_the_header_gives_the_order(tmp_path):
    with pytest.raises(ScenarioError, match="yyyy-dd-mm cannot be read"):
        mills(tmp_path, sheet("Date (yyyy-dd-mm),mm"))
    text = "Date (MM.DD.YYYY),mm\n07.01.2026,1\n07.02.2026,2\n"
    assert times(mills(tmp_path, text)) == ["2026-07-01 00:00", "2026-07-02 00:00"]


@pytest.mark.parametrize("header", ["Time (in UTC)", "Time (UTC/GMT)", "Time (UTC; end of interval)"])
def test_a_remark_leaves_the_headers_zone_in_force(tmp_path, header):
    assert (
        times(mills(tmp_path, sheet(f"{header},mm"), zone="Europe/Berlin", stamps=Stamps.MOMENT))[0]
        == "2026-03-01 10:00"
    )
