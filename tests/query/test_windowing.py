"""Windows with an offset and a zone, as the engine and the verifier each lay them out."""

from dataclasses import replace
from datetime import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshjoin.base.catalog.queries import first_start_ms
from meshjoin.deployment import DAY_MS
from meshjoin.planner.placement import pane_ms
from meshjoin.query.model import QueryError
from meshjoin.query.pushdown.driver import plan_query
from meshjoin.query.sql.statement import read_windows
from meshjoin.query.windowing import HOUR_MS, Windowing
from meshjoin.scenario.model import ScheduledQuery
from meshjoin.verify.question import understand
from tests.support.mesh import deployment_of, summary

PLAIN = deployment_of("base", "rain soil", seconds=30 * 86_400)
TOTALS = "SELECT node, sum(mm) FROM rain GROUP BY node"
WATER_DAY = "TUMBLING (SIZE 1 DAY, OFFSET 9 HOURS, TIME ZONE 'Europe/London')"


def unix_ms(time):
    return round(datetime.fromisoformat(f"{time}Z").timestamp() * 1000)


def dated(start_unix_ms):
    return replace(PLAIN, settings=replace(PLAIN.settings, start_unix_ms=start_unix_ms))


@pytest.mark.parametrize(
    ("window", "first", "hours"),
    [
        (WATER_DAY, "2026-03-27T09:00", [24, 23, 24]),
        (WATER_DAY, "2026-10-23T08:00", [24, 25, 24]),
        ("TUMBLING (SIZE 1 DAY, OFFSET 9 HOURS)", "2026-03-27T09:00", [24, 24, 24]),
        ("TUMBLING (SIZE 6 HOURS, TIME ZONE 'america/chicago')", "2026-10-31T23:00", [6, 7, 6]),
        ("TUMBLING (SIZE 1 HOUR, TIME ZONE 'Europe/London')", "2026-10-25T00:00", [1, 1, 1]),
        ("TUMBLING (SIZE 1 HOUR, TIME ZONE 'Asia/Kathmandu')", "2026-10-25T00:15", [1, 1, 1]),
        ("TUMBLING (SIZE 1 DAY, TIME ZONE 'Australia/Lord_Howe')", "2026-04-03T13:00", [24, 24.5, 24]),
        ("TUMBLING (SIZE 1 HOUR, TIME ZONE 'Australia/Lord_Howe')", "2026-04-04T13:00", [1, 1.5, 1]),
        ("TUMBLING (SIZE 1 HOUR, TIME ZONE 'Australia/Lord_Howe')", "2026-10-03T14:30", [1, 0.5, 1]),
        ("TUMBLING (SIZE 30 MINUTES, TIME ZONE 'Australia/Lord_Howe')", "2026-04-04T14:00", [0.5] * 4),
        ("TUMBLING (SIZE 7 DAYS, OFFSET 9 HOURS, TIME ZONE 'Europe/London')", "2026-03-16T09:00", [168, 167]),
        (WATER_DAY.replace("9 HOURS", "90 MINUTES"), "2026-03-28T01:30", [24, 23]),  # a time that is skipped
        (WATER_DAY.replace("9 HOURS", "90 MINUTES"), "2026-10-24T00:30", [24, 25]),  # and that comes twice
    ],
)
def test_tumbling_windows_follow_the_clock_and_leave_no_moment_out(window, first, hours):
    began_ms = unix_ms("2026-01-01T14:45")
    windows, start_ms = read_windows(summary("q", TOTALS, window), began_ms), unix_ms(first) - began_ms
    assert windows.first_from(start_ms - 1) == start_ms
    for length in hours:
        assert windows.end_of(start_ms) == windows.after(start_ms) == start_ms + length * HOUR_MS
        start_ms = windows.after(start_ms)


@pytest.mark.parametrize(
    ("spans", "first", "hours"),
    [
        ("SIZE 1 DAY, ADVANCE BY 7 DAYS, OFFSET 6 DAYS", "2026-03-29T00:00", 23),
        ("SIZE 1 DAY, ADVANCE BY 7 DAYS, OFFSET 6 DAYS", "2026-10-24T23:00", 25),
        ("SIZE 12 HOURS, ADVANCE BY 1 DAY, OFFSET 21 HOURS", "2026-03-28T21:00", 11),
        ("SIZE 36 HOURS, ADVANCE BY 1 DAY, OFFSET 21 HOURS", "2026-10-23T20:00", 37),
        ("SIZE 30 MINUTES, ADVANCE BY 1 DAY, OFFSET 90 MINUTES", "2026-03-29T01:30", 0.5),  # which is skipped
    ],
)
def test_a_window_whose_size_is_no_multiple_of_its_advance_ends_by_the_clock_too(spans, first, hours):
    began_ms = unix_ms("2026-01-01T14:45")
    windows = read_windows(summary("q", TOTALS, f"HOPPING ({spans}, TIME ZONE 'Europe/London')"), began_ms)
    start_ms = unix_ms(first) - began_ms
    assert (end_ms := windows.end_of(start_ms)) == start_ms + hours * HOUR_MS
    assert windows.first_ending_from(end_ms) == start_ms < windows.first_ending_from(end_ms + 1)


@settings(max_examples=150, deadline=None)
@given(
    st.sampled_from(["UTC", "Europe/London", "America/Santiago", "Australia/Lord_Howe", "Africa/Casablanca"]),
    st.sampled_from(["2026-03-15T00:00", "2026-03-29T01:15", "2026-09-01T00:00", "2026-10-25T01:30"]),
    st.sampled_from([15, 60, 90, 360, 1440, 1500, 4320]),
    st.sampled_from([30, 60, 90, 120, 360, 1440, 10_080]),
    st.integers(0, 700),
    st.integers(0, 20 * DAY_MS),
    st.booleans(),
)
def test_the_verifier_owes_the_same_windows(zone, began, size, advance, quarters, submit_ms, at_once):
    spans = f"SIZE {size} MINUTES, ADVANCE BY {advance} MINUTES, OFFSET {15 * quarters % advance} MINUTES"
    sql, own = summary("q", TOTALS, f"HOPPING ({spans}, TIME ZONE '{zone}')"), dated(unix_ms(began)).settings
    windows = read_windows(sql, own.start_unix_ms)
    question = understand(ScheduledQuery("q", sql, submit_ms), own, at_once)
    start_ms, grid = first_start_ms(own, windows, submit_ms, at_once), windows.grid
    for owed_ms in question.owed_starts_ms:
        end_ms = windows.end_of(start_ms)
        assert (start_ms, end_ms) == (owed_ms, question.end_of(owed_ms))
        assert windows.first_ending_from(end_ms) == windows.last_before(start_ms + 1) == start_ms
        assert start_ms % grid.advance_ms == (end_ms - grid.size_ms) % grid.advance_ms == 0
        start_ms = windows.after(start_ms)
    assert windows.end_of(start_ms) > own.duration_ms


def test_the_mesh_sums_a_water_day_by_the_hour_and_a_plain_window_is_planned_as_ever():
    deployment = dated(unix_ms("2026-03-01T00:00"))
    assert pane_ms(plan_query(summary("q", TOTALS, WATER_DAY), deployment)) == HOUR_MS
    hourly = plan_query(summary("q", TOTALS, "TUMBLING (SIZE 1 HOUR, TIME ZONE 'Europe/Paris')"), deployment)
    assert (hourly.own_windows, hourly.windows) == (None, Windowing(HOUR_MS, HOUR_MS))


@pytest.mark.parametrize(
    ("select", "window", "problem"),
    [
        (TOTALS, "SIZE 8 DAYS", "or 7 days for totals of one table"),
        (TOTALS, "SIZE 2 DAYS, OFFSET 10 MINUTES", "whole quarter hours"),
        ("SELECT median(mm) FROM rain", "SIZE 2 DAYS", "the nodes cannot add this up"),
        ("SELECT count(*) FROM rain, soil", "SIZE 2 DAYS", "because it joins readings"),
        (TOTALS, "SIZE 1 DAY, OFFSET 24 HOURS", "the offset must be less"),
        (TOTALS, "SIZE 1 DAY, OFFSET -1 HOURS", "expected a whole number"),
        (TOTALS, "SIZE 1 DAY, TIME ZONE 'CET'", "such as 'Europe/London'"),
        (TOTALS, "SIZE 1 DAY, TIME ZONE '../zone.tab'", "such as 'Europe/London'"),
        (TOTALS, "SIZE 1 DAY, TIME ZONE 'UTC', OFFSET 9 HOURS", "OFFSET and then TIME ZONE"),
        (TOTALS, "SIZE 45 MINUTES, TIME ZONE 'Europe/London'", "change by 60 minutes"),
    ],
)
def test_what_is_refused(select, window, problem):
    with pytest.raises(QueryError, match=problem):
        plan_query(summary("q", select, f"TUMBLING ({window})"), dated(unix_ms("2026-03-01T00:00")))


def test_with_no_calendar_an_offset_counts_from_the_start_and_a_zone_is_refused():
    assert read_windows(summary("q", TOTALS, "TUMBLING (SIZE 7 DAYS, OFFSET 1 DAY)"), None).after(0) == DAY_MS
    with pytest.raises(QueryError, match="no calendar"):
        plan_query(summary("q", TOTALS, WATER_DAY), PLAIN)
