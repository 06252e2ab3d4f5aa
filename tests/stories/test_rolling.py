"""Joins in long and hopping windows run in the mesh, by digests."""

import pytest

from meshjoin.wire import messages as m
from tests.support.census import overdrafts
from tests.support.lateness import late_windows, placed
from tests.support.mesh import DRY, STORM, columns_of, query, summary
from tests.support.rolling_joins import EXCESS, FLOODED, WETNESS, rolling

CATCH_UP_S = 602  # with the 2 s that are allowed around a fault's edge
GAUGE, PROBE = 3, 4


def mesh_of(seconds=1_200):
    return columns_of("base", "relay relay", "rain", "soil soil", seconds=seconds)


def has_any_reading(mesh) -> bool:
    return any(mesh.has_reached_base(node, 0, round(mesh.now_s)) for node in (GAUGE, PROBE))


def requests(said) -> int:
    return sum(frame.src == 0 and "Request(" in repr(message) for frame, message in said)


def test_a_probe_speaks_until_the_last_window_with_rain_has_ended_and_then_sleeps():
    mesh = mesh_of().running(rolling("flooded", FLOODED, 600, 60), strategy="path", until_s=600)
    mesh.measure(rain=9.0)
    mesh.run_to(630).measure(**DRY)
    said = mesh.run_to(1_000).transcript()
    mesh.measure(soil=97.0)
    mesh.run_to(1_230)
    assert mesh.story_of(600) == [(2, {})] and not requests(said) and not has_any_reading(mesh)
    assert sum(frame.src == PROBE and isinstance(message, m.Wave) for frame, message in said) <= 5
    assert mesh.node(PROBE)._source.next_end_ms(1_560_000) > 10**9
    mesh.keeps_every_promise()


@pytest.mark.parametrize("kind", ["crash", "pause", "sleep", "wipe"])
@pytest.mark.parametrize("node", [0, GAUGE, PROBE])
def test_after_a_fault_digests_are_fetched_and_not_the_windows_readings(kind, node):
    texts = rolling("wetness", WETNESS, 600, 30), rolling("excess", EXCESS, 600, 300)
    mesh = mesh_of().noisy(20).sampling_late(300).running(*texts, strategy="path")
    mesh.measure(**STORM)
    mesh.run_to(880).fault(kind, node, for_s=100)
    for time_s in range(881, 1_300, 7):
        assert node == GAUGE or not overdrafts(mesh.run_to(time_s).node(GAUGE))
    assert not mesh.run_to(1_300).has_reached_base(PROBE, 0, 800)
    assert all(report.final and not report.excluded for report in mesh.reports(600))
    mesh.keeps_every_promise()


def test_a_probe_that_reboots_after_the_rain_is_asked_once_and_not_for_each_window():
    mesh = mesh_of().running(rolling("wetness", WETNESS, 600, 60), strategy="path", until_s=780)
    mesh.measure(rain=1.0)
    mesh.run_to(800).measure(**DRY)
    mesh.run_to(905).fault("crash", PROBE, for_s=5)
    said = mesh.run_to(1_000).transcript()
    mesh.run_to(1_400)
    assert not requests(said) and [gap.node for gap in mesh.reports(780)[-1].gaps] == [PROBE]
    mesh.keeps_every_promise()


def test_a_day_is_joined_hour_by_hour_and_nobody_speaks_in_between():
    mesh = mesh_of(seconds=93_360).noisy(20).running(rolling("wetness", WETNESS, 86_400, 3_600))
    mesh.measure(**STORM)
    mesh.run_to(40_000).fault("crash", GAUGE, for_s=20)
    said = mesh.run_to(89_000).transcript()
    mesh.run_to(93_630)
    assert sum(frame.dst == 0 and isinstance(message, m.Wave) for frame, message in said) == 2
    assert [len(report.gaps) for report in mesh.reports()] == [1, 1] and not has_any_reading(mesh)
    mesh.keeps_every_promise()


def test_a_crowd_that_sleeps_on_bursty_links_is_fetched_when_the_rain_comes_at_the_end_of_five_minutes():
    places = [("base", 0, 0)] + [("relay", 180 * x, 10 * y) for x in range(1, 5) for y in range(2)]
    for x in range(900, 2340, 180):
        places += [("rain", x, 0)] + [("soil", x, 5 * y - 60) for y in range(36)]
    flooded = query("flooded", "DISTINCT r.node AS gauge, s.node AS probe", size_s=300)
    mesh = placed(places, seconds=660).noisy(30).in_air(burst_ms=3_000, burst_from_ms=240_000)
    mesh.running(flooded).measure(soil=96.0)
    mesh.run_to(885).measure(rain=9.0)
    late = late_windows(mesh.run_to(961))
    assert not late, late


def test_the_totals_of_two_hours_come_within_ten_minutes_of_the_bases_return():
    totals = summary("totals", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 2 HOURS)")
    mesh = columns_of("base", "relay", "rain " * 20, seconds=14_400).sampling_every(1000, "rain")
    mesh.noisy(tenths=500).running(totals).run_to(14_340).fault("crash", 0, for_s=120)
    last = mesh.run_to(14_460 + CATCH_UP_S).reports(7200)[-1]
    assert last.status == "complete", last.missing


@pytest.mark.parametrize("kind", ["crash", "partition"])
def test_gauges_that_are_away_as_a_long_pane_ends_send_subtotals_when_they_return(kind):
    totals = summary("totals", "SELECT node, sum(mm) FROM rain GROUP BY node", "TUMBLING (SIZE 1 HOUR)")
    mesh = columns_of("base", "relay", "rain " * 6, "rain " * 6, seconds=7_200).noisy(20).running(totals)
    gauges = mesh.nodes_of("rain")
    mesh.run_to(7_140).fault(kind, *gauges, for_s=150)
    last = mesh.run_to(7_290 + CATCH_UP_S).reports(3_600)[-1]
    assert (last.rows, last.excluded) == (12, ()) and len(last.gaps) == 12 * (kind == "crash")
    assert all(gap.end_ms - gap.start_ms <= 70_000 for gap in last.gaps)
    assert not any(mesh.has_reached_base(gauge, 3_600, 7_000) for gauge in gauges)
    mesh.keeps_every_promise()


@pytest.mark.parametrize("node", [GAUGE, PROBE])
@pytest.mark.parametrize(
    ("select", "advance_s"),
    [(WETNESS, 60), (WETNESS, 1_200), (EXCESS, 300)],
    ids=["hopping", "tumbling", "bags"],
)
def test_a_source_that_is_destroyed_keeps_its_part_up_to_its_last_slice(select, advance_s, node):
    mesh = columns_of("base", "relay", "relay", "rain soil soil", seconds=2_160).noisy(20)
    mesh.running(rolling("q", select, 1_200, advance_s), strategy="path").measure(**STORM)
    mesh.run_to(1_900).fault("crash", node)
    mesh.run_to(2_000).fault("crash", 0, for_s=10)
    mesh.keeps_every_promise()
    last = mesh.reports(1_200)[-1]
    assert (last.excluded, last.gaps, last.rows) == ((), ((node, 1_800_000, 2_400_000),), 1)


@pytest.mark.parametrize("node", [GAUGE, PROBE])
def test_so_does_one_that_is_wiped(node):
    mesh = mesh_of(2_160).noisy(20).running(rolling("q", WETNESS, 1_200, 300), strategy="path")
    mesh.measure(**STORM)
    mesh.run_to(1_900).fault("wipe", node, for_s=20)
    mesh.keeps_every_promise()
    assert mesh.reports(1_200)[-1].gaps == ((node, 1_800_000, 1_920_000),)
