"""Whoever a window waits for is found within ten minutes of its return, even if it says nothing."""

import pytest

from tests.support.known_issues import promised
from tests.support.mesh import FLASH_FLOOD, STORM, columns_of, line_of, query, summary

CATCH_UP_S = 602  # with the 2 s that are allowed around a fault's edge
HOURLY = summary("hourly", "SELECT count(*) AS n, sum(mm) AS total FROM rain", "TUMBLING (SIZE 1 HOUR)")


def test_a_dormant_probe_is_fetched_when_the_relay_in_its_way_returns():
    for away_s in (1_200, 1_500):
        mesh = columns_of("base", "rain" + " soil" * 7, "relay", "soil", seconds=3_000)
        mesh.running(query(within_m=1_000)).measure(soil=97.0)
        mesh.run_to(400).fault("sleep", 9, for_s=away_s)
        mesh.run_to(500).measure(rain=9.0)
        mesh.run_to(560).measure(rain=0.0)
        assert mesh.run_to(400 + away_s).reports(510)[-1].missing == [10]
        named = mesh.run_to(400 + away_s + CATCH_UP_S).reports(510)[-1].missing
        promised(not named, named)


def test_a_gauge_that_speaks_once_an_hour_is_fetched_when_it_returns():
    hourly = summary("hourly", "SELECT count(*) AS n, sum(mm) AS total FROM rain", "TUMBLING (SIZE 1 HOUR)")
    mesh = line_of("base", "relay", "rain", seconds=3 * 3_600).running(hourly)
    mesh.run_to(7_100).fault("sleep", 2, for_s=1_620)
    assert mesh.run_to(8_720).reports(3_600)[-1].excluded == (2,)
    named = mesh.run_to(8_720 + CATCH_UP_S).reports(3_600)[-1].missing
    promised(not named, named)


def test_a_gauge_whose_query_was_dropped_while_it_slept_is_fetched_when_it_returns():
    mesh = line_of("base", "relay", "soil", "rain", seconds=7_200).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(400).fault("sleep", 3, for_s=3_000)
    mesh.run_to(2_000).base.catalog_api.drop(mesh.simulation.now_ms, "flash_flood")
    for n in range(9):  # so that the base forgets the plan that the gauge has
        sql = summary(f"dry{n}", f"SELECT node, ts FROM soil WHERE saturation < {n}")
        assert mesh.run_to(2_060 + 60 * n).base.catalog_api.submit(mesh.simulation.now_ms, sql).admitted
    assert mesh.run_to(3_400).base.windows.incomplete_windows
    left = mesh.run_to(3_400 + CATCH_UP_S).base.windows.incomplete_windows
    promised(not left, left)


def test_gauges_that_were_written_off_are_found_one_behind_the_other():
    mesh = line_of("base", "relay", *["rain"] * 4, seconds=3 * 3_600).running(HOURLY)
    for gauge in (5, 4, 3, 2):
        mesh.run_to(7_105 - gauge).fault("sleep", gauge, for_s=1_620)
    assert mesh.run_to(8_720).reports(3_600)[-1].excluded == (2, 3, 4, 5)
    assert not mesh.run_to(8_723 + CATCH_UP_S).reports(3_600)[-1].missing


def test_a_try_that_meets_another_dead_node_on_its_way_does_not_count():
    """Nothing has shown that those relays are dead, as all is dormant."""
    mesh = line_of("base", *["relay", "relay relay"] * 5, "relay", "rain", seconds=3 * 3_600).running(HOURLY)
    mesh.run_to(7_100).fault("sleep", 17, for_s=1_700)
    assert mesh.run_to(8_790).reports(3_600)[-1].excluded == (17,)
    mesh.fault("crash", *(mesh.parent_of(relay) for relay in range(4, 17, 3)))
    assert not mesh.run_to(8_800 + CATCH_UP_S).reports(3_600)[-1].missing


def named_after(mesh, back_s):
    reports = mesh.run_to(back_s + 300).reports()
    assert any(report.window_start > 1000 * back_s and report.rows for report in reports)
    return [report.window_start for report in reports if report.window_end > 1000 * back_s and report.missing]


@pytest.mark.parametrize("asleep_s", [600, 3_605], ids=["dormant", "just after its total"])
def test_a_follower_with_an_hourly_total_is_not_named_once_it_is_back(asleep_s):
    hourly = summary("hourly", "SELECT sum(saturation) AS total FROM soil", "TUMBLING (SIZE 1 HOUR)")
    mesh = columns_of("base", "relay", "rain soil soil", seconds=7_200).running(FLASH_FLOOD, hourly)
    mesh.measure(soil=97.0)
    mesh.run_to(asleep_s).fault("sleep", 4, for_s=1_700)
    mesh.measure(rain=9.0)
    assert not named_after(mesh, asleep_s + 1_700)


def test_a_probe_that_was_dormant_when_it_was_lost_is_not_named_by_a_later_query_once_it_is_back():
    wet = summary("wet", "SELECT count(*) AS n, sum(saturation) AS total FROM soil")
    mesh = columns_of("base", "relay", "rain soil soil", seconds=3_000).running(FLASH_FLOOD)
    mesh.run_to(400).fault("sleep", 4, for_s=1_900)
    assert mesh.run_to(500).base.catalog_api.submit(mesh.simulation.now_ms, wet).admitted
    assert not named_after(mesh, 2_300)


@pytest.mark.parametrize("back_s", [1_805, 1_856])
@pytest.mark.parametrize("loses_its_way_out", [False, True])
def test_a_district_that_was_written_off_is_in_the_first_report_after_its_return(back_s, loses_its_way_out):
    wet = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8")
    mesh = columns_of("base", "relay relay", "relay relay", "rain rain", "rain", seconds=1_920).running(wet)
    mesh.measure(rain=9.0)
    way_out = next(relay for gauge in (5, 6) if (relay := mesh.parent_of(gauge)) in (3, 4))
    mesh.run_to(305).fault("partition", 5, 6, 7, for_s=back_s - 305)
    if loses_its_way_out:
        mesh.fault("crash", way_out)
    assert not named_after(mesh, back_s + 2)


@pytest.mark.parametrize("back_s", [1_825, 1_855])
def test_so_is_a_gauge_that_started_again_in_its_sleep_and_has_never_had_a_route(back_s):
    wet = summary("wet", "SELECT node, ts, mm FROM rain WHERE mm > 8")
    mesh = line_of("base", "relay", "rain", seconds=1_920).running(wet)
    mesh.measure(rain=9.0)
    mesh.run_to(305).fault("sleep", 2, for_s=back_s - 305)
    mesh.run_to(320).fault("crash", 2, for_s=20)
    assert not named_after(mesh, back_s + 2)
