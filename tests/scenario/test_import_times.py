"""An imported time is the moment that was meant, or the import stops and says why it cannot tell."""

import pytest

from meshjoin.scenario.importer.description import DateOrder
from meshjoin.scenario.model import ScenarioError
from tests.support.importing import TWO_GAUGES, imported, measured, said, times


def at(*stamps, header="time"):
    return f"station;{header};mm\n" + "".join(f"Mill;{stamp};{n}\n" for n, stamp in enumerate(stamps))


@pytest.mark.parametrize(
    "stamp",
    [
        *("2026-04-17 13:20:05", "2026/4/17 13:20:05", "17/04/2026 13:20:05", "4/17/2026 1:20:05 PM"),
        *("04/17/26 01:20:05 pm", "17.04.2026, 13:20:05", "17-Apr-2026 13:20:05", "17 April 2026 13:20:05"),
        *("Apr 17, 2026 1:20:05 PM", "2026-04-17T13:20:05,0004Z", "2026-04-17 13:20:05 UTC"),
        *("2026-04-17 08:20:05 EST", "2026-04-17 18:50:05+05:30", "2026-04-17 14:20:05 GMT+1"),
        *("2026-04-17 14:20:05 Europe/London", "2026-04-17T09:20:05-04", "20260417T092005-0400"),
    ],
)
def test_a_time_may_be_written_in_many_ways(tmp_path, stamp):
    scenario, _ = imported(tmp_path, TWO_GAUGES, at("2026-04-17T13:00Z", stamp))
    assert times(scenario, layout="%F %T.%f")[1] == "2026-04-17 13:20:05.000000"


def test_fractions_noon_and_the_end_of_the_day(tmp_path):
    stamps = [
        "2026-04-17 12:00:00.5 AM",
        "2026-04-17 00:00:01.23999",
        "2026-04-17 12:00 PM",
        "2026-04-17 24:00",
    ]
    scenario, _ = imported(tmp_path, TWO_GAUGES, at(*stamps))
    expected = ["17 00:00:00.500000", "17 00:00:01.239000", "17 12:00:00.000000", "18 00:00:00.000000"]
    assert times(scenario, layout="%d %T.%f") == expected


@pytest.mark.parametrize(("order", "day"), [(DateOrder.DMY, "2026-04-03"), (DateOrder.MDY, "2026-03-04")])
def test_a_date_that_reads_two_ways_is_never_guessed(tmp_path, order, day):
    rain = at("03/04/2026 10:00", "03/04/2026 10:15")
    with pytest.raises(ScenarioError, match=r"rain\.csv:2: .* --dates dmy or --dates mdy"):
        imported(tmp_path, TWO_GAUGES, rain)
    assert times(imported(tmp_path, TWO_GAUGES, rain, dates=order)[0])[0] == f"{day} 10:00"


def test_one_date_settles_the_order_of_a_file(tmp_path):
    scenario, remarks = imported(tmp_path, TWO_GAUGES, at("12/04/2026 23:00", "13/04/2026 00:00"))
    assert (times(scenario)[0], "day first" in said(remarks)) == ("2026-04-12 23:00", True)


def test_dates_in_both_orders_are_refused(tmp_path):
    with pytest.raises(ScenarioError, match=r"rain\.csv:4: time must look like"):
        imported(tmp_path, TWO_GAUGES, at("13/04/2026", "14/04/2026", "04/15/2026"))


@pytest.mark.parametrize(
    ("header", "cells", "zone", "utc", "remark"),
    [
        ("time", "{} {}", None, "12:00", "no zone are taken as UTC"),
        ("time", "{} {}", "Europe/Berlin", "10:00", "are in Europe/Berlin"),
        ("time", "{} {}", "-03:30", "15:30", "are in UTC-03:30"),
        ("time", "{} {}Z", "Europe/Berlin", "12:00", "in UTC (lines: 2)"),
        ("Time (UTC+2)", "{} {}", "Asia/Tokyo", "10:00", "in UTC+02:00"),
        ("Date;Time (CET)", "{};{}", None, "11:00", "in CET, which is UTC+01:00"),
        ("time;Time zone", "{} {};CST", None, "18:00", "in CST, which is UTC-06:00"),
        ("time;tz", "{} {};CST", "Asia/Shanghai", "04:00", "in CST, which is UTC+08:00"),
    ],
)
def test_the_zone_is_the_files_or_else_the_users_and_is_stated(tmp_path, header, cells, zone, utc, remark):
    rain = at(*(cells.format("2026-07-01", clock) for clock in ("12:00", "12:15")), header=header)
    scenario, remarks = imported(tmp_path, TWO_GAUGES, rain, zone=zone)
    assert times(scenario)[0] == f"2026-07-01 {utc}"
    assert remark in said(remarks)


AUTUMN = ["00:30", "01:00", "01:30", "01:00", "01:30", "02:00"]


@pytest.mark.parametrize(
    ("clocks", "in_utc", "values"),
    [
        (AUTUMN, ["05:30", "06:00", "06:30", "07:00", "07:30", "08:00"], "012345"),
        (AUTUMN[::-1], ["05:30", "06:00", "06:30", "07:00", "07:30", "08:00"], "543210"),
        (["00:00", "01:00", "01:00", "02:00"], ["05:00", "06:00", "07:00", "08:00"], "0123"),
    ],
)
def test_the_hour_that_repeats_keeps_both_sets_of_readings(tmp_path, clocks, in_utc, values):
    rain = at(*(f"2026-11-01 {clock};America/Chicago" for clock in clocks), header="dateTime;tz_cd")
    scenario, _ = imported(tmp_path, TWO_GAUGES, rain)
    assert (times(scenario, layout="%H:%M"), measured(scenario)) == (in_utc, {"mm": list(values)})


@pytest.mark.parametrize(
    ("rain", "zone", "expected"),
    [
        (at(*(f"2026-11-01 {c}" for c in sorted(AUTUMN))), "America/Chicago", r"csv:3: .* came twice"),
        (at("2026-10-25 00:30", "2026-10-25 01:30"), "Europe/London", r"csv:3: .* came twice"),
        (at("2026-03-29 00:30", "2026-03-29 01:30"), "Europe/London", r"csv:3: .* skipped .* --zone \+01:00"),
        (at("2026-03-29 00:30 IST", "2026-03-29 01:30 IST"), None, r"csv:2: the zone .* is 'IST'"),
        (
            "Saved at 10:00 UTC. All times are EST\n" + at("2026-03-29", "2026-03-30"),
            None,
            r"csv:1: .* \(EST\).* --zone",
        ),
        (at("2026-03-29", "2026-03-30"), "Europe/Lundon", "--zone must be a zone"),
        (at("2026-03-29", "2026-03-30"), "CET", "--zone must be a zone"),
        (at("2026-02-28", "2026-02-29"), None, r"csv:3: time must look like"),
    ],
)
def test_a_time_that_cannot_be_placed_is_refused(tmp_path, rain, zone, expected):
    with pytest.raises(ScenarioError, match=expected):
        imported(tmp_path, TWO_GAUGES, rain, zone=zone)


@pytest.mark.parametrize(
    ("stray", "span", "expected"),
    [
        (["2000-01-01 00:00"], {"since": "2026-01-01"}, r"csv:5: 2000-01-01 .* before .* --from"),
        ([f"2000-01-01 0{h}:00" for h in range(9)], {"since": "2026-01-01"}, "2000-01-01 08:00"),
        (["2026-05-17 10:00"], {"until": "2026-04-17 10:31"}, r"csv:5: 2026-05-17 .* after .* --until"),
    ],
)
def test_a_wrong_clock_stops_the_import_until_the_span_is_given(tmp_path, stray, span, expected):
    rain = at("2026-04-17 10:20", "2026-04-17 10:25", "2026-04-17 10:30", *stray)
    with pytest.raises(ScenarioError, match=expected):
        imported(tmp_path, TWO_GAUGES, rain)
    scenario, remarks = imported(tmp_path, TWO_GAUGES, rain, **span)
    assert measured(scenario) == {"mm": ["0", "1", "2"]}
    assert f"left out by --from or --until (lines: {len(stray)})" in said(remarks)


def test_a_long_silence_that_is_meant_is_kept(tmp_path):
    rain = at("2024-04-17 10:20", "2024-04-17 10:25", "2026-04-17 10:30")
    assert len(times(imported(tmp_path, TWO_GAUGES, rain, since="2024-01-01", until="2027-01-01")[0])) == 3


@pytest.mark.parametrize(("clock", "day"), [("00:14", 16), ("00:15", 17), ("23:00", 17)])
def test_an_import_starts_at_the_last_midnight_that_leaves_time_to_warm_up(tmp_path, clock, day):
    scenario, _ = imported(tmp_path, TWO_GAUGES, at(f"2026-04-17 {clock}", "2026-04-18"))
    assert scenario.origin.start.isoformat() == f"2026-04-{day}T00:00:00+00:00"
    assert scenario.deployment.settings.start_unix_ms == scenario.origin.start.timestamp() * 1000
